from math import inf

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from sheafmesh.sync.denoising import NoiseFilter, find_filter_shape
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.privacy import PARAMETERS, add_noise

SHAPE = (8, 32)
CODEC = FactorCodec(((64, 257), (64, 65)))
BASIS = CODEC.derive_basis(b"", 0, 700)


def get_input_side(factor):
    return CODEC.split_factor(factor, BASIS.shape)[0][-1][:, :-1]


def draw_factor(rng, correlation_length):
    factor = rng.standard_normal(BASIS.shape.value_count, np.float32)
    rows = get_input_side(factor)
    smooth = gaussian_filter(rows.reshape(-1, *SHAPE), (0, correlation_length / 2, correlation_length))
    rows[:] = smooth.reshape(rows.shape) / smooth.std()
    return factor


def measure_errors(correlation_length, snr, sensor_noise=0):
    """Return the input side's mean squared error before and after the filter, and the signal's mean gain."""
    rng, noise_filter, results = np.random.default_rng(0), NoiseFilter(CODEC, SHAPE), []
    for _ in range(30):
        factor = draw_factor(rng, correlation_length)
        measured = factor.copy()
        if sensor_noise:
            get_input_side(measured)[:] = rng.normal(get_input_side(factor), sensor_noise)
        noisy = add_noise(measured, snr, CODEC, BASIS, rng)
        clean, *sides = map(get_input_side, (factor, noisy, noise_filter.filter_factor(noisy, snr, BASIS, rng)))
        results.append([*(np.square(side - clean).mean() for side in sides), np.mean(sides[1] * clean)])
    return np.mean(results, axis=0)


@pytest.mark.parametrize("snr", [0.3, 1])
def test_filter_removes_most_noise_from_noisy_readings_of_smooth_scenes(snr):
    noisy_error, filtered_error, gain = measure_errors(2, snr, sensor_noise=1.5)

    # A step is normalised, so the error counts relative to the scenes' part.
    assert (filtered_error - (gain - 1) ** 2) / gain**2 < 0.4 * noisy_error
    assert gain > 0.7
    assert filtered_error < 2 * noisy_error


@pytest.mark.parametrize("snr", [0.1, 1])
@pytest.mark.parametrize("correlation_length", [0, 2], ids=["flat spectrum", "steep spectrum"])
def test_other_readings_get_only_the_noise_that_replaces_the_quantization_error(correlation_length, snr):
    noisy_error, filtered_error, gain = measure_errors(correlation_length, snr)

    assert filtered_error == pytest.approx(noisy_error + 0.125 * (1 + noisy_error), rel=0.08)
    assert gain == pytest.approx(1, abs=0.1)


def test_other_sides_and_the_bias_are_unchanged():
    rng = np.random.default_rng(0)
    factor = draw_factor(rng, 2)

    is_changed = NoiseFilter(CODEC, SHAPE).filter_factor(factor, 1, BASIS, rng) != factor

    assert is_changed.sum() == get_input_side(is_changed).sum() > 0


@pytest.mark.parametrize(("snr", "scale"), [(inf, 1), (PARAMETERS.max_snr, 1), (1, 0)])
def test_precise_or_zero_factor_is_unchanged(snr, scale):
    rng = np.random.default_rng(0)
    factor = scale * draw_factor(rng, 2)

    np.testing.assert_array_equal(NoiseFilter(CODEC, SHAPE).filter_factor(factor, snr, BASIS, rng), factor)


@pytest.mark.parametrize(
    ("column_count", "input_shape", "expected_shape"),
    [
        (257, (8, 32), (8, 32)),
        (256, (8, 32), (8, 32)),
        (65, (8, 32), (8, 8)),
        (65, (64,), (64,)),
        (13, (3, 4), ()),
        (91, (20, 200, 10), ()),
        (66, (-1, 64), ()),
    ],
)
def test_only_a_first_matrix_that_takes_the_reading_is_filtered(column_count, input_shape, expected_shape):
    assert find_filter_shape(((16, column_count), (8, 17)), input_shape) == expected_shape
