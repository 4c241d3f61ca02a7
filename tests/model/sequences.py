"""A regression on sequences of 12 steps with 4 values, which an untrained encoder hardly predicts."""

import numpy as np

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig
from sheafmesh.config.schema import TaskDefinition
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import TrainingPlan
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync.lossless import LosslessLog
from sheafmesh.sync.plan import compute_step_plan
from tests.model.support import create_trainer

INPUT_SHAPE = (12, 4)


def build_sequence_config(factory, **declarations):
    """Return a node with the sensor `radar`, whose encoder is `factory`, and the task `speed`."""
    definition = EncoderDefinition(
        input_shape=INPUT_SHAPE, factory=f"{factory.__module__}:{factory.__name__}", **declarations
    )
    fleet = FleetDefinition(
        name="test",
        authority_key="",
        epoch_unix_seconds=0,
        encoders={"radar": definition},
        tasks={"speed": TaskDefinition(factory="regression")},
    )
    return NodeConfig(id="node", fleet=fleet, sensors=("radar",), tasks=("speed",))


def draw_sequences(row_count, seed=0):
    """The label is a nonlinear mean over the steps."""
    readings = np.random.default_rng(seed).normal(size=(row_count, *INPUT_SHAPE)).astype(np.float32)
    return SampleBatch({"radar": readings}, {"speed": np.cos(2 * readings[..., 0]).mean(axis=1, keepdims=True)})


def compute_points(predictions, labels):
    """Return the coefficient of determination, in points."""
    return 100 * (1 - float(np.mean(np.square(predictions - labels)) / labels.var()))


def score_sequences(config, model, samples=None):
    samples = samples or draw_sequences(1000, seed=1)
    return compute_points(Predictor(config).predict(model, "speed", samples.inputs), samples.labels["speed"])


def run_log(config, samples, round_count):
    """Return each round's model of a lone holder, whose updates pass through the log's outer optimizer."""
    trainer, models = create_trainer(config, samples), []
    log = LosslessLog(get_encoder_layout(config.fleet, "radar"), create_initial_weights(config.fleet, "radar"), 8000)
    for _ in range(round_count):
        step_count = compute_step_plan(log.progress).local_step_count
        plan = TrainingPlan({"radar": log.replica.weights}, step_count, has_outer_optimizer=True, has_peers=False)
        result = trainer.train_round(
            {"radar": log.replica.served_weights}, models[-1].private if models else {}, None, plan
        )
        assert not result.failed_step_count and not result.failed_reading_count
        log.append_entry({0: result.updates["radar"]})
        models.append(result.model)
    return models
