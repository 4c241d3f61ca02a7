"""An antenna rotates when one of two sensors fails, or when it is installed."""

import numpy as np
import pytest

from benchmarks.task_study.node import VirtualNode
from sheafmesh.config import EncoderDefinition, TaskDefinition


def draw_samples(rng, row_count, rotation_beams, has_lidar):
    positions, projection = (
        rng.uniform((-1, 0.5), (1, 1), (row_count, 2)),
        np.random.default_rng(1).normal(size=(2, 16)),
    )
    beams = np.arctan2(positions[:, 1], positions[:, 0]) / np.pi * 32 + rotation_beams
    powers = np.exp(-np.square((beams[:, None] - np.arange(32) - 0.5) / 2.5)) + 1e-3
    samples = {"radar": rng.normal(np.tanh(positions @ projection), 0.02), "beam": powers}
    return samples | ({"lidar": np.sin(positions @ projection)} if has_lidar else {})


@pytest.mark.parametrize("had_lidar", [True, False])
def test_rotation_is_corrected_for_the_remaining_sensor(had_lidar):
    encoders = dict.fromkeys(("radar", "lidar"), EncoderDefinition(input_shape=(16,)))
    node, rng = VirtualNode(encoders, {"beam": TaskDefinition()}, 0), np.random.default_rng(0)
    node.add_samples(draw_samples(rng, 800, 0, had_lidar))
    node.run_rounds(12)
    node.declare_change("antenna")

    for row_count in (60, 140):
        node.add_samples(draw_samples(rng, row_count, 5, not had_lidar))
        node.run_rounds(12)

        assert node.compute_metrics(draw_samples(rng, 500, 5, False))["score"] > 70


def test_few_labels_without_the_only_informative_sensor_undo_no_correction():
    encoders = dict.fromkeys(("radar", "lidar"), EncoderDefinition(input_shape=(16,)))
    node, rng = VirtualNode(encoders, {"beam": TaskDefinition()}, 0), np.random.default_rng(0)

    def draw_stuck_samples(row_count, rotation_beams, has_lidar):
        return draw_samples(rng, row_count, rotation_beams, has_lidar) | {"radar": np.ones((row_count, 16))}

    node.add_samples(draw_stuck_samples(500, 0, True))
    node.run_rounds(12)
    node.declare_change("antenna")
    node.add_samples(draw_stuck_samples(60, 6, True))
    node.add_samples(draw_stuck_samples(10, 6, False))
    node.run_rounds(12)

    assert node.compute_metrics(draw_stuck_samples(500, 6, True))["score"] > 60
