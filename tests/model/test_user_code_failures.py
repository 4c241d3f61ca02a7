"""A failure or an outlier in a user's encoder, adapter or task costs only its own rows."""

from unittest.mock import Mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.data.adapters import get_adapter
from sheafmesh.model import embeddings, mlp
from sheafmesh.model.failures import EncoderError
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.scheduling import NominalScheduler
from sheafmesh.runtime.evaluation import evaluate_model
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import Task, get_tasks
from tests.model import idioms
from tests.model.idioms import build_config, draw_samples
from tests.model.support import create_encoders, create_trainer, run_rounds, train_model


def test_stored_reading_on_which_the_adapter_raises_costs_only_that_reading():
    config = build_config(adapter=idioms.ValidatingAdapter, shape=(2,))
    fleet = replace(config.fleet, encoders=config.fleet.encoders | {"radar": EncoderDefinition(input_shape=(16,))})
    config = replace(config, fleet=fleet, sensors=("sensor", "radar"))
    samples = draw_samples(config, 80)
    samples.inputs["sensor"][7], samples.inputs["sensor"][9] = 999, np.nan

    (result,) = run_rounds(create_trainer(config, samples), create_encoders(config), 1)

    assert result.failed_reading_count == 1
    assert "code/beam/sensor/coefficients" in result.model.private
    inputs = samples.select_rows(np.array([9])).inputs
    expected = Predictor(config).predict(result.model, "beam", {"radar": inputs["radar"]})
    np.testing.assert_allclose(Predictor(config).predict(result.model, "beam", inputs), expected, atol=1e-5)


def test_adapter_that_mixes_rows_is_refused_in_a_current_fleet():
    with pytest.raises(ValueError, match=r"adapters\.sensor.*depend on the other rows"):
        get_adapter(build_config(adapter=idioms.RowMixingAdapter), "sensor")


def test_encoder_that_calls_exit_fails_only_its_request():
    config = build_config(idioms.Exit)
    model = train_model(config, draw_samples(config, 40), 1)

    with pytest.raises(EncoderError, match="SystemExit: the reading is implausible"):
        Predictor(config).predict(model, "beam", {"sensor": np.full((1, *idioms.SHAPE), 99.0)})


class RootTask(idioms.TensorTask):
    def convert_outputs(self, outputs):
        return outputs + 0 * (0.5 - outputs[:, :1]).sqrt()


@pytest.mark.parametrize("config", [build_config(idioms.Exit), build_config(task=RootTask)], ids=["encoder", "task"])
def test_evaluation_scores_the_rows_that_the_node_answers(config):
    model, samples = train_model(config, draw_samples(config, 150), 2), draw_samples(config, 60, seed=1)
    samples.inputs["sensor"][3] = 99
    answered_indices = []
    for index, row in enumerate(samples.inputs["sensor"]):
        try:
            Predictor(config).predict(model, "beam", {"sensor": row[None]})
        except EncoderError:
            continue
        answered_indices.append(index)

    actual = evaluate_model(config, model, [samples])["beam"]

    expected = evaluate_model(config, model, [samples.select_rows(np.array(answered_indices))])["beam"]
    assert (actual.metrics, actual.row_count) == (pytest.approx(expected.metrics), len(answered_indices))
    assert actual.failed_row_count == len(samples) - len(answered_indices) > 0


def test_evaluation_reports_the_cause_if_no_row_is_answered():
    config = build_config(idioms.Exit)
    model, samples = train_model(config, draw_samples(config, 40), 1), draw_samples(config, 3)
    samples.inputs["sensor"][:] = 99

    with pytest.raises(ValueError, match="the reading is implausible"):
        evaluate_model(config, model, [samples])


class OneHotTask(idioms.TensorTask):
    def compute_targets(self, labels):
        return torch.nn.functional.one_hot(torch.tensor(labels[:, 0]).long())


def test_task_with_a_varying_target_count_keeps_or_refuses_all_labels():
    targets = get_tasks(build_config(task=OneHotTask))["beam"].compute_targets(np.float32([[0], [0], [0], [1], [2]]))

    assert np.isnan(targets).all() or not np.isnan(targets).any()


class DistanceTask(Task):
    output_size = 1

    def compute_metrics(self, predictions, labels):
        return {}


@pytest.mark.parametrize(("unit", "outlier"), [(1, 9e11), (1, 1e4), (1e11, 1)])
def test_large_targets_of_one_task_leave_the_encoder_update_of_all_tasks(unit, outlier):
    config = build_config()
    samples = draw_samples(config, 120)
    tasks = config.fleet.tasks | {"distance": TaskDefinition(factory=idioms.get_factory_name(DistanceTask))}
    config = replace(config, fleet=replace(config.fleet, tasks=tasks), tasks=tuple(tasks))

    def compute_update(distances):
        trainer = create_trainer(config, SampleBatch(samples.inputs, samples.labels | {"distance": distances}))
        return run_rounds(trainer, create_encoders(config), 1)[0].updates.get("sensor")

    distances = samples.inputs["sensor"][:, 0, :1]
    large_distances = unit * distances
    large_distances[::40] *= outlier
    expected, actual = compute_update(distances), compute_update(large_distances)

    assert actual is not None
    assert np.corrcoef(actual.delta, expected.delta)[0, 1] > 0.8
    assert actual.trained_fraction == pytest.approx(expected.trained_fraction, abs=0.1)


class RowClock(NominalScheduler):
    """A pass of `UncountedWork` in evaluation mode takes 0.001 rounds for each row, whatever its operators."""

    row_count = 0

    def start_job(self):
        super().start_job()
        RowClock.row_count = 0

    def get_time(self):
        return RowClock.row_count / 1000


class UncountedWork(idioms.Plain):
    def forward(self, readings):
        RowClock.row_count += len(readings) * (not self.training)
        return super().forward(readings)


def test_round_meets_its_deadline_with_an_encoder_whose_cost_is_not_counted():
    config, scheduler = build_config(UncountedWork), RowClock(10)
    trainer = create_trainer(config, draw_samples(config, 2000), scheduler)

    run_rounds(trainer, create_encoders(config), 3, may_defer_fit=True)

    assert LIMITS.embedding_deadline_rounds <= scheduler.get_time() < 0.5


def test_node_that_does_not_serve_yet_embeds_its_rows_in_whole_chunks(monkeypatch):
    config, embed_rows = build_config(UncountedWork), Mock(wraps=embeddings._embed_rows)
    monkeypatch.setattr(embeddings, "_embed_rows", embed_rows)

    run_rounds(create_trainer(config, draw_samples(config, 600), RowClock(10)), create_encoders(config), 1)

    assert len(embed_rows.call_args_list[0].args[2]) == 600


def test_long_reading_is_pooled_in_bounded_chunks_with_the_same_result(monkeypatch):
    encoder, lengths = mlp.build_mlp_encoder((-1, 3), 8).requires_grad_(False), []
    encoder.element_layer.register_forward_pre_hook(lambda _, inputs: lengths.append(inputs[0].shape[1]))
    points = torch.randn(1, 100_000, 3, generator=torch.Generator().manual_seed(0))
    points[0, 90_000:] = torch.nan

    actual = encoder(points)

    assert 4 * max(lengths) * encoder.element_layer.out_features <= LIMITS.chunk_activation_bytes / 8
    monkeypatch.setattr(mlp, "MAX_CHUNK_LENGTH", points.shape[1])
    torch.testing.assert_close(actual, encoder(points))
