"""The bulk of a heavy-tailed distribution is a peak of its density, but no static scene."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.storage.types import SampleBatch
from tests.data.support import build_config
from tests.support import BEAM_COUNT


def count_training_rows(readings, beams, beam_count=BEAM_COUNT):
    buffer = SampleBuffer(replace(build_config(readings.shape[1:]), beam_count=beam_count))
    buffer.add_samples(SampleBatch({"sensor": readings}, {"beam": np.eye(beam_count, dtype=np.float32)[beams]}))
    return len(buffer.samples)


@pytest.mark.parametrize("has_rare_label", [False, True])
@pytest.mark.parametrize("value_count", [8, 16, 64])
@pytest.mark.parametrize("convert_values", [np.exp, lambda values: np.exp(2 * values), lambda values: values**3])
def test_independent_heavy_tailed_readings_all_train(convert_values, value_count, has_rare_label):
    for seed in range(4):
        values = np.random.default_rng(seed).normal(size=(1500, value_count))
        fractions = np.arctan2(values[:, ::2].sum(axis=1), values[:, 1::2].sum(axis=1)) / (2 * np.pi) % 1
        beams = fractions < 0.05 if has_rare_label else fractions * BEAM_COUNT

        assert count_training_rows(convert_values(values), beams.astype(int)) == 1500


@pytest.mark.parametrize("seed", range(3))
def test_burst_of_large_readings_makes_no_scene_of_rows_with_noisy_labels(seed):
    rng = np.random.default_rng(seed)
    values = rng.normal(size=(1500, 16))
    beams = (values.sum(axis=1) + rng.normal(0, 5, 1500) > 0).astype(int)
    values[700:740] += 5

    assert count_training_rows(np.exp(values), beams) == 1500


@pytest.mark.parametrize("glitches", [slice(50, None, 100), slice(900, 930), slice(2800, None)])
@pytest.mark.parametrize(("value_count", "beam_count"), [(16, 32), (8, 64)])
def test_glitches_make_no_scene_of_rows_with_many_beams(glitches, value_count, beam_count):
    readings = np.random.default_rng(0).normal(size=(3000, value_count))
    beams = (np.arctan2(readings[:, 0], readings[:, 1]) / (2 * np.pi) % 1 * beam_count).astype(int)
    readings[glitches] *= 20

    assert count_training_rows(readings, beams, beam_count) == 3000


@pytest.mark.parametrize("noise_m", [0.3, 6.0])
def test_fixed_terminal_among_scattered_vehicles_is_a_scene(noise_m):
    rng = np.random.default_rng(0)
    is_vehicle, fractions = rng.random(6000) < 0.04, rng.random(6000)
    positions = rng.normal(np.where(is_vehicle[:, None], fractions[:, None] * [200, 20], [100, 80]), noise_m)
    beams = np.where(is_vehicle, 32 * fractions, 15 + 2 * fractions).astype(int)

    assert count_training_rows(positions, beams, 32) < 600


@pytest.mark.parametrize("value_count", [2, 8])
def test_tail_with_larger_labels_makes_no_scene(value_count):
    for seed in range(4):
        rng = np.random.default_rng(seed)
        readings = np.exp(2 * rng.normal(size=(3000, value_count)))
        beams = rng.normal(2 * np.log(np.linalg.norm(readings, axis=1)) + 8, 0.7).clip(0, 31).astype(int)

        assert count_training_rows(readings, beams, 32) == 3000


@pytest.mark.parametrize("noise_m", [2, 3, 6])
def test_busy_road_beside_a_distant_one_is_no_scene(noise_m):
    for seed in range(4):
        rng = np.random.default_rng(seed)
        is_far = rng.random(4000) < 0.1
        positions = np.stack([rng.uniform(-1, 1, 4000) * np.where(is_far, 200, 30), np.where(is_far, 120, 20)], axis=1)
        beams = (32 * (1 + positions[:, 0] / np.linalg.norm(positions, axis=1))).astype(int)

        assert count_training_rows(rng.normal(positions, noise_m), beams, 64) == 4000
