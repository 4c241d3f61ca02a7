import numpy as np
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.model.state import TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync import outer
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import Progress
from tests import support

ENTRY_BYTES = 8_000
FLEET = replace(
    support.CONFIG.fleet,
    round_seconds=10,
    embedding_size=48,
    encoders={"position": EncoderDefinition(input_shape=(2,))},
    tasks={"cell": TaskDefinition(factory="classification", arguments={"class_count": 8})},
)


def test_small_encoder_of_a_label_rich_holder_does_not_diverge():
    positions = np.random.default_rng(0).uniform(-1, 1, (8_000, 2)).astype(np.float32)
    cells = np.eye(8, dtype=np.float32)[np.floor(6 * positions).astype(int) @ [1, 3] % 8]
    trainer = Trainer(replace(support.CONFIG, fleet=FLEET, sensors=("position",), tasks=("cell",)), 0)
    trainer.add_samples(SampleBatch({"position": positions}, {"cell": cells}))
    codec, progress, private, encoded, scores = (
        FactorCodec(get_encoder_layout(FLEET, "position")),
        Progress(),
        {},
        b"",
        [],
    )
    replica = outer.Replica.create(create_initial_weights(FLEET, "position"))

    for index in range(25):
        plan = TrainingPlan(
            {"position": replica.weights}, compute_step_plan(progress).local_step_count, has_outer_optimizer=True
        )
        result = trainer.train_round({"position": replica.served_weights}, private, None, plan)
        private, basis = result.model.private, codec.derive_basis(encoded, index, ENTRY_BYTES)
        delta, weight = outer.weigh_update(result.updates["position"])
        progress = LabelSummary.from_update(result.updates["position"]).advance_progress(progress, weight)
        encoded = outer.build_entry_factor(
            codec, codec.project(delta, basis), weight, basis, compute_step_plan(progress, weight=weight)
        )
        replica = outer.apply_entry(replica, codec, encoded, basis, progress)
        scores.append(result.held_out_score)

    assert scores[-1] > max(scores) - 5
