import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.model.encoders import (
    build_mlp_encoder,
    create_initial_weights,
    get_encoder,
    get_encoder_layout,
)
from sheafmesh.model.state import ModelState, TrainingPlan
from sheafmesh.sync import outer
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import Progress
from sheafmesh.testbed.scoring import score_model
from tests.model.support import (
    build_position_config,
    create_trainer,
    render_samples,
    train_model,
)


def build_encoder(input_shape, embedding_size):
    backbone = nn.Sequential(build_mlp_encoder(input_shape, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 64))
    return nn.Sequential(backbone, nn.Linear(64, embedding_size))


@pytest.fixture(scope="module")
def trained_state():
    config = build_position_config(build_encoder)
    encoder = get_encoder(config.fleet, "position")
    encoder.bind(train_model(config, render_samples(config, 2000), 40).encoders["position"])
    return {
        name: tensor.clone(memory_format=torch.contiguous_format)
        for name, tensor in encoder.module.state_dict().items()
    }


def build_pretrained_config(state, directory):
    safetensors.torch.save_file(state, directory / "weights")
    config = build_position_config(build_encoder)
    definition = replace(
        config.fleet.encoders["position"], pretrained_modules=("",), pretrained_weights=str(directory / "weights")
    )
    return replace(config, fleet=replace(config.fleet, encoders={"position": definition}))


def run_lone_node(config, samples, round_count):
    """Return each round's model under the log's outer optimizer."""
    trainer, weights = create_trainer(config, samples), create_initial_weights(config.fleet, "position")
    codec, replica, progress = (
        FactorCodec(get_encoder_layout(config.fleet, "position")),
        outer.Replica.create(weights),
        Progress(),
    )
    models, factor = [ModelState({}, {})], b""
    for index in range(round_count):
        plan = TrainingPlan({"position": replica.weights}, has_outer_optimizer=True)
        result = trainer.train_round({"position": replica.served_weights}, models[-1].private, None, plan)
        models.append(result.model)
        delta, weight = outer.weigh_update(result.updates["position"])
        basis, progress = (
            codec.derive_basis(factor, index, 4000),
            progress.record_step(weight, weight, weight).record_labels(len(samples)),
        )
        factor = outer.build_entry_factor(
            codec,
            codec.project(delta, basis),
            weight,
            basis,
            compute_step_plan(progress, weight=weight),
            pretrained_fraction=outer.compute_pretrained_fraction(weights),
        )
        replica = outer.apply_entry(replica, codec, factor, basis, progress)
    return models[1:]


@pytest.mark.parametrize("row_count", [30, 100])
def test_few_labels_leave_a_pretrained_encoder_as_good_as_it_came(trained_state, tmp_path, row_count):
    config = build_pretrained_config(trained_state, tmp_path)
    test_samples, encoder = render_samples(config, 1000, seed=1), get_encoder(config.fleet, "position")

    models = run_lone_node(config, render_samples(config, row_count, seed=2), 100)

    first, *others = (score_model(config, model, test_samples).points for model in models[::3])
    assert min(others) > first - 2
    assert not torch.equal(encoder.module[0][3].weight, trained_state["0.3.weight"])
    assert torch.equal(encoder.module[0][1].running_var, trained_state["0.1.running_var"])
