"""A node without peers on a store in memory, whose accuracy depends on how well its encoders are trained."""

import numpy as np
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition
from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.stacking import compute_error_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.node import candidates
from sheafmesh.node.core import Node
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import Commit, SampleBatch
from tests.support import AUTHORITY, BEAM_COUNT, CONFIG

INPUT_SIZE = 16
SENSORS = ("lidar", "position", "radar")
ENCODER = EncoderDefinition(input_shape=(INPUT_SIZE,), arguments={"hidden_sizes": [4]})
LONE_CONFIG = replace(
    CONFIG,
    fleet=replace(CONFIG.fleet, epoch_unix_seconds=0.0, round_seconds=10.0, encoders=dict.fromkeys(SENSORS, ENCODER)),
    sensors=("position", "radar"),
    tasks=("beam",),
)
STEPS_PER_ROUND = 5


def create_noisy_samples(config, row_count, seed):
    """Two of each sensor's values give the labels, and the others are noise."""
    values = np.random.default_rng(seed).normal(size=(len(SENSORS), row_count, INPUT_SIZE)).astype(np.float32)
    values[:, :, :2] = latent = values[0, :, :2]
    labels = {
        "beam": np.eye(BEAM_COUNT, dtype=np.float32)[(latent > 0) @ [1, 2]],
        "blockage": np.repeat(latent[:, :1] > 0, 8, axis=1).astype(np.float32),
    }
    inputs = {sensor: values[SENSORS.index(sensor)] for sensor in config.sensors}
    return SampleBatch(inputs, {task: labels[task] for task in config.tasks})


def change_fleet(config, **fields):
    return replace(config, fleet=replace(config.fleet, **fields))


def change_encoder(config, sensor, **fields):
    encoders = config.fleet.encoders
    return change_fleet(config, encoders=encoders | {sensor: replace(encoders.get(sensor, ENCODER), **fields)})


class LoneNode:
    """It continues from a copy of `checkpoint`, if there is one."""

    def __init__(self, config=LONE_CONFIG, checkpoint=None):
        self.store, self._step_count = MemoryStore(), STEPS_PER_ROUND * (checkpoint.round if checkpoint else 0)
        if checkpoint:
            self.store.write_commit(Commit(checkpoint.round, dict(checkpoint.records), ()))
        self.restart_node(config)

    @property
    def now(self):
        return (self._step_count + 0.5) * LONE_CONFIG.fleet.round_seconds / STEPS_PER_ROUND

    def restart_node(self, config):
        self._step_count += STEPS_PER_ROUND
        identity, checkpoint = AUTHORITY.issue_identity(config.id, bytes(32)), self.store.load_checkpoint()
        self.config, self.node = config, Node(config, identity, checkpoint, bytes(8), self.now, self.now)
        self.node.add_samples(create_noisy_samples(config, 500, seed=0))
        self.node.set_validation_samples(create_noisy_samples(config, 500, seed=1))

    def run_rounds(self, round_count):
        """Return what the node serves after each commit of the next rounds."""
        node, served_models = self.node, []
        for _ in range(round_count * STEPS_PER_ROUND):
            self._step_count += 1
            node.handle_timer(self.now)
            if job := node.take_job(self.now):
                node.finish_job(job(), self.now)
            if commit := node.take_commit(self.now):
                self.store.write_commit(commit)
                node.finish_commit(self.now)
                served_models += [node.served] if node.served else []
        return served_models

    def measure_accuracy(self, model):
        samples = create_noisy_samples(self.config, 1000, seed=2)
        beams = Predictor(self.config).predict(model, "beam", samples.inputs).argmax(axis=1)
        return 100 * float(np.mean(beams == samples.labels["beam"].argmax(axis=1)))


def fix_comparisons(monkeypatch, gain, error_ratio=1.0, min_row_count=0):
    """Give each comparison on over `min_row_count` rows the result `gain`, and the others no rows.

    The current model's residuals are `error_ratio` times those of each frozen one.
    """

    def compare_candidates(tasks, first, *_):
        has_rows = any(len(rows.numbers) > min_row_count for rows in first.scored_rows.values())
        return gain if has_rows else Comparison()

    def compute_task_errors(models):
        row_count = int(gain.row_count) * any(len(item.numbers) > min_row_count for item in models[0].values())
        residuals = np.ones((len(models), row_count, 1))
        residuals[0] *= error_ratio
        return {"": compute_error_model(residuals, 1.0)}

    monkeypatch.setattr(candidates, "compare_candidates", compare_candidates)
    monkeypatch.setattr(candidates, "compute_task_errors", compute_task_errors)
