import zlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.sync.quantization import MAX_MAGNITUDE, decode_blocks, encode_blocks, encode_blocks_within


def draw_values(count, seed=0):
    return np.random.default_rng(seed).normal(size=count).astype(np.float32)


def test_each_block_has_the_same_relative_error():
    scales = np.repeat(np.float32([1e-6, 1, 1e4]), 1000)
    values = draw_values(3000) * scales
    errors = (decode_blocks(encode_blocks(values, [1000] * 3, 0.3), [1000] * 3) - values) / scales
    expected_error = 0.3 * np.sqrt(2 / np.pi) / np.sqrt(12)
    assert errors.reshape(3, -1).std(axis=1) == pytest.approx([expected_error] * 3, rel=0.25)


def test_a_block_of_zeros_decodes_to_zeros():
    values = np.concatenate([np.zeros(50, np.float32), draw_values(50)])
    assert not decode_blocks(encode_blocks(values, [50, 50], 0.3), [50, 50])[:50].any()


@pytest.mark.parametrize("bits_per_value", [2.5, 3, 4, 6])
def test_error_is_within_half_a_bit_of_the_gaussian_rate_distortion_bound(bits_per_value):
    values, max_bytes = draw_values(8000), int(1000 * bits_per_value)
    data = encode_blocks_within(values, [500] * 16, max_bytes)
    mean_square_error = np.mean((decode_blocks(data, [500] * 16) - values) ** 2)
    assert len(data) <= max_bytes
    assert -0.5 * np.log2(mean_square_error) > bits_per_value - 0.6


@pytest.mark.parametrize(("is_dithered", "max_error"), [(True, 0.32), (False, 0.25)])
def test_error_at_one_and_a_half_bits_is_below_that_of_a_code_for_single_values(is_dithered, max_error):
    values, block_sizes = draw_values(8001), [500] * 15 + [501]
    data = encode_blocks_within(values, block_sizes, 1550, is_dithered)
    assert len(data) <= 1550
    assert np.mean((decode_blocks(data, block_sizes) - values) ** 2) < max_error


@pytest.mark.parametrize("count", [1, 2, 3, 9])
@pytest.mark.parametrize("relative_step", [0.01, 3])
def test_any_count_of_single_or_paired_codes_decodes_within_a_step(count, relative_step):
    values = draw_values(count)
    errors = decode_blocks(encode_blocks(values, [count], relative_step), [count]) - values
    assert np.abs(errors).max() <= 0.61 * max(relative_step * np.abs(values).mean(), np.abs(values).max() / 126)


def test_a_term_far_below_the_step_survives_requantisation():
    total = decode_blocks(encode_blocks(draw_values(100_000), [100_000], 0.3), [100_000])
    term = 0.02 * draw_values(100_000, seed=1)
    change = decode_blocks(encode_blocks(total + term, [100_000], 0.3), [100_000]) - total
    assert change @ term / (term @ term) == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 2 * MAX_MAGNITUDE])
def test_a_non_finite_or_huge_value_is_refused(value):
    values = draw_values(20)
    values[13] = value
    with pytest.raises(ValueError, match="finite"):
        encode_blocks(values, [10, 10], 0.3)


def test_wrong_block_sizes_are_refused():
    with pytest.raises(ValueError, match="block_sizes"):
        encode_blocks(draw_values(20), [10, 9], 0.3)


def test_a_byte_limit_below_one_bit_per_value_is_refused():
    with pytest.raises(ValueError, match="max_bytes=50"):
        encode_blocks_within(draw_values(1000), [1000], 50)


def test_truncated_extended_and_oversized_streams_are_refused():
    data = encode_blocks(draw_values(400), [400], 0.3)
    oversized = data[:2] + zlib.compress(bytes(500_000), wbits=-15)
    for malformed in [*(data[:length] for length in range(len(data))), data + b"\0", oversized]:
        with pytest.raises(ValueError):
            decode_blocks(malformed, [400])


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 10_000), st.integers(0, 255))
def test_corrupt_data_is_refused_or_decodes_to_bounded_values(position, octet):
    data = bytearray(encode_blocks(draw_values(60), [20, 40], 0.3))
    data[position % len(data)] = octet
    try:
        values = decode_blocks(bytes(data), [20, 40])
    except ValueError:
        return
    assert values.shape == (60,)
    assert np.abs(values).max() <= 4 * MAX_MAGNITUDE
