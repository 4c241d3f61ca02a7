"""A uniform quantiser with subtractive dither, followed by Huffman coding.

A flat vector is split into consecutive blocks, each with its own step. Value `x` has the code `c = round(x / step + d)`
and decodes to `(c - d) * step`, where the dither `d` is uniform in (-1/2, 1/2) and known to both ends. The error has
mean 0 and variance `step^2 / 12` whatever `x` is, so a small term added to a quantised sum survives requantisation.
Values that are never quantised again can do without dither, which saves up to 0.15 bits each.

Encoding: one dither seed byte (0 for none), one step index byte per block, then a raw deflate stream of the int8 codes.
At low rates each byte holds two 4-bit codes, since a Huffman code of single values then wastes 0.1 bits or more.
Quantising and decoding use only elementwise IEEE operations and integer sums, so they agree on every CPU.
"""

import hashlib
import math
import zlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

BlockSizes = Sequence[int] | NDArray[np.int64]

MAX_MAGNITUDE = 2.0**24
_MAX_CODE = 126
_MAX_PAIRED_CODE = 7
# With fewer zeros, which is above 2.3 bits per value, the larger Huffman table of pairs costs more than it saves.
_MIN_PAIRED_ZERO_SHARE = 0.33
_HUFFMAN_TABLE_BYTES = 24
_DITHER_PERIOD = 8191
# sqrt(12) standard deviations in mean magnitudes, less the half notch of `_STEPS` by which a step is rounded up.
_STEP_SEARCH_START = 4.0
# Index 0 marks a block of zeros. The other steps are a quarter of an octave apart, from 2^-44 to 2^20.
_STEPS = np.array([math.ldexp((16, 19, 23, 27)[index % 4], index // 4 - 48) for index in range(256)], np.float32)
_STEPS[0] = 0


def generate_uniform_noise(seed: str, count: int) -> FloatArray:
    """Return `count` values, uniform in (-1/2, 1/2), that depend on `seed` and not on the NumPy version."""
    octets = np.frombuffer(hashlib.shake_128(seed.encode()).digest(count), np.uint8)
    return (octets.astype(np.float32) - np.float32(127.5)) / np.float32(256)


_DITHER = np.tile(generate_uniform_noise("dither", _DITHER_PERIOD), 2)
# Row `b` holds the two codes of the byte `b`.
_CODE_PAIRS = (np.stack(np.divmod(np.arange(256), 16), axis=1) - _MAX_PAIRED_CODE).astype(np.float32)


def compute_overhead_bytes(block_count: int) -> int:
    """Return the approximate size of an encoding without its codes."""
    return 1 + block_count + _HUFFMAN_TABLE_BYTES


def encode_blocks(values: FloatArray, block_sizes: BlockSizes, relative_step: float | NDArray[np.float64]) -> bytes:
    """Encode flat `values`; a block's step is `relative_step` (a scalar, or one per block) times its mean magnitude.

    Gaussian values take about `2.4 - log2(relative_step)` bits each, and any values between 1 and 8.
    """
    return _Quantizer(values, block_sizes, is_dithered=True).encode(relative_step)


def encode_on_same_grid(values: FloatArray, previous_data: bytes) -> bytes | None:
    """Round flat `values` stochastically to the grid of `previous_data`, which is one block of the same size.

    A value that has moved by `m` steps gets an error of variance `m step^2`. Return None if that exceeds the error of
    a new dither on average, or if a value is beyond the grid.
    """
    seed, step = previous_data[0], _STEPS[previous_data[1]]
    previous_values = decode_blocks(previous_data, [len(values)])
    if not step or np.abs(values).max() > (_MAX_CODE + 0.5) * step:
        return None
    movement = (values - previous_values) / step
    if (np.abs(movement) * np.float32(2**16)).astype(np.int64).sum() > len(values) * 2**16 // 12:
        return None
    previous_codes = np.rint(previous_values / step + (_get_dither(seed, len(values)) if seed else 0))
    # Noise of 8 bits would round every movement below 1/512 step to zero.
    octets = generate_uniform_noise(f"grid/{zlib.crc32(np.ascontiguousarray(values).data)}", 2 * len(values))
    noise = octets[::2] + octets[1::2] / np.float32(256)
    return previous_data[:2] + _compress_codes(np.clip(previous_codes + np.rint(movement + noise), -127, 127))


def encode_blocks_within(
    values: FloatArray, block_sizes: BlockSizes, max_bytes: int, is_dithered: bool = True
) -> bytes:
    """Encode flat `values` in at most `max_bytes`, with nearly the finest uniform relative step that fits."""
    quantizer = _Quantizer(values, block_sizes, is_dithered)
    bits_per_value = 8 * (max_bytes - compute_overhead_bytes(len(block_sizes))) / len(values)
    # Gaussian codes have the entropy log2(1.42 (12 variance / step^2 + 1 + is_dithered)) / 2.
    level_count = math.sqrt(max(4.0 ** min(bits_per_value, 9.0) / 1.42 - 1 - is_dithered, 0.5))
    relative_step = _STEP_SEARCH_START / level_count
    for attempt in range(1, 13):
        data = quantizer.encode(relative_step)
        if len(data) <= max_bytes:
            return data
        relative_step *= 2.0 ** min(4.0, 8 * (len(data) - max_bytes) / len(values) + 0.03 * attempt**2)
    raise ValueError(f"max_bytes={max_bytes} is too small for {len(values)} values in {len(block_sizes)} blocks")


def decode_blocks(data: bytes, block_sizes: BlockSizes) -> FloatArray:
    """Invert either encoder. Time and memory are bounded by `block_sizes`; malformed `data` raises `ValueError`."""
    sizes = np.asarray(block_sizes, np.int64)
    value_count, header_bytes = int(sizes.sum()), 1 + len(sizes)
    if not header_bytes < len(data) <= header_bytes + 2 * value_count + 64:
        raise ValueError(f"{len(data)} bytes cannot encode {value_count} values in {len(sizes)} blocks")
    decompressor = zlib.decompressobj(-zlib.MAX_WBITS)
    try:
        codes = decompressor.decompress(data[header_bytes:], value_count + 1)
    except zlib.error as error:
        raise ValueError(f"quantised codes are not a deflate stream: {error}") from error
    if len(codes) not in (value_count, (value_count + 1) // 2) or not decompressor.eof or decompressor.unused_data:
        raise ValueError(f"quantised data does not hold exactly {value_count} codes")
    if len(codes) == value_count:
        values = np.frombuffer(codes, np.int8).astype(np.float32)
    else:
        values = _CODE_PAIRS.take(np.frombuffer(codes, np.uint8), axis=0).ravel()[:value_count]
    if data[0]:
        values -= _get_dither(data[0], value_count)
    values *= np.repeat(_STEPS[np.frombuffer(data, np.uint8, len(sizes), 1)], sizes)
    if (peak := float(np.abs(values).max())) > 4 * MAX_MAGNITUDE:
        raise ValueError(f"quantised magnitude {peak:.3g} exceeds {4 * MAX_MAGNITUDE:.3g}")
    return values


def _get_dither(seed: int, count: int) -> FloatArray:
    period = _DITHER[31 * seed : 31 * seed + _DITHER_PERIOD]
    return period[:count] if count <= _DITHER_PERIOD else np.resize(period, count)


def _compress_codes(codes: FloatArray) -> bytes:
    # The codes use no window, but zlib rebuilds its hash table whenever it slides one: 9 bits are 5 times slower.
    compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, memLevel=8, strategy=zlib.Z_HUFFMAN_ONLY)
    return compressor.compress(_pack_codes(codes.astype(np.int8))) + compressor.flush()


def _pack_codes(codes: NDArray[np.int8]) -> bytes:
    zero_share = 1 - np.count_nonzero(codes) / len(codes)
    if len(codes) == 1 or zero_share < _MIN_PAIRED_ZERO_SHARE or np.abs(codes).max() > _MAX_PAIRED_CODE:
        return codes.tobytes()
    nibbles = (codes + _MAX_PAIRED_CODE).view(np.uint8)
    pairs = nibbles[::2] << 4
    pairs[: len(codes) // 2] |= nibbles[1::2]
    return pairs.tobytes()


class _Quantizer:
    """A validated vector with its block statistics, which can be encoded at several steps."""

    def __init__(self, values: FloatArray, block_sizes: BlockSizes, is_dithered: bool) -> None:
        self._values = np.ascontiguousarray(values, np.float32)
        self._sizes = np.asarray(block_sizes, np.int64)
        if len(self._sizes) == 0 or self._sizes.min() < 1 or self._values.shape != (self._sizes.sum(),):
            raise ValueError(f"block_sizes {self._sizes} do not partition values of shape {self._values.shape}")
        starts = np.cumsum(self._sizes) - self._sizes
        magnitudes = np.abs(self._values)
        peaks = np.maximum.reduceat(magnitudes, starts)
        if not peaks.max() <= MAX_MAGNITUDE:
            raise ValueError(f"values must be finite and at most {MAX_MAGNITUDE:.3g} in magnitude, not {peaks.max()}")
        units = np.maximum(peaks, _STEPS[1]) / np.float32(2**20)
        fixed_point = (magnitudes / np.repeat(units, self._sizes)).astype(np.int64)
        self._means = np.add.reduceat(fixed_point, starts) / self._sizes * units
        self._minimum_steps = peaks.astype(np.float64) / _MAX_CODE
        self._seed = 1 + zlib.crc32(self._values.data) % 255 if is_dithered else 0

    def encode(self, relative_step: float | NDArray[np.float64]) -> bytes:
        step_indices = np.searchsorted(_STEPS, np.maximum(self._means * relative_step, self._minimum_steps))
        step_indices = np.minimum(step_indices, 255).astype(np.uint8)
        scaled = self._values / np.repeat(_STEPS[np.maximum(step_indices, 1)], self._sizes)
        if self._seed:
            scaled += _get_dither(self._seed, len(scaled))
        return b"".join([bytes([self._seed]), step_indices.tobytes(), _compress_codes(np.rint(scaled))])
