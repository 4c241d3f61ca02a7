"""At a high frame rate, consecutive readings differ mostly by noise. That must not make them independent evidence."""

import numpy as np
import pytest

from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.drift.neighbors import fit_neighbor_model


def count_blocks(frames_per_pass, noise_deviation, occluded_frame_count=0):
    rng = np.random.default_rng(0)
    positions = np.tile(np.linspace(0, 1, frames_per_pass, endpoint=False), 8)
    features = (positions[:, None] + rng.normal(0, noise_deviation, (len(positions), 4))).astype(np.float32)
    is_occluded = np.arange(len(positions)) % frames_per_pass < occluded_frame_count
    features[is_occluded] = rng.random((is_occluded.sum(), 1))
    outcomes, is_valid = (16 * positions).astype(np.intp), np.ones(len(positions), bool)
    history = LabelHistory(features, np.eye(16, dtype=np.float32)[outcomes], ~is_valid, features)
    return fit_neighbor_model(history, outcomes, np.eye(16, dtype=np.float32)[None], is_valid).blocks[-1] + 1


@pytest.mark.parametrize("frames_per_pass", [150, 300])
def test_noisy_frames_of_the_same_passes_add_few_blocks(frames_per_pass):
    assert count_blocks(frames_per_pass, 0.05) <= 2 * count_blocks(30, 0.001)


def test_occlusions_of_a_fast_recording_add_few_blocks():
    assert count_blocks(600, 0.05, occluded_frame_count=40) <= 2 * count_blocks(600, 0.05)
