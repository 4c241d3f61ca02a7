"""Removes the part of a contribution's privacy noise that no reading could have caused.

The rows of the first layer's update are combinations of readings, whose adjacent values are usually correlated. The
noise is white. A Wiener filter in the cosine basis of the reading's shape therefore removes much of it. The filter
depends only on the noisy factors and their SNRs, so any peer could apply it too, and it spends no budget.
journal/stream-privacy.md has the measurements.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.fft import dctn, idctn
from scipy.ndimage import uniform_filter1d

from sheafmesh.model.state import EncoderLayout
from sheafmesh.sync.lowrank import Basis, Factor, FactorCodec
from sheafmesh.sync.privacy import PARAMETERS

MIN_VALUE_COUNT = 32
# The budget was calibrated with the quantiser's error, which has up to this fraction of a factor's variance. The filter
# leaves the quantiser less to distort, so noise of that variance is added first.
_QUANTIZATION_VARIANCE_FRACTION = 0.125
_SMOOTHED_FREQUENCY_FRACTION = 0.1
_MIN_RELATIVE_POWER = 0.03
# A nearly flat spectrum is mostly sensor noise, which a sharper filter removes too. A steep one has little of it: its
# weak frequencies are the edges of small objects, and must pass. Flatness is the geometric over the arithmetic mean.
_FLATNESS_RANGE = (0.75, 0.92)
_GAIN_EXPONENT_RANGE = (0.0, 4.5)
_SPECTRUM_DECAY = 0.9  # Of an earlier factor's weight in the spectrum, for each later one.


def find_filter_shape(layout: EncoderLayout, input_shape: Sequence[int]) -> tuple[int, ...]:
    """Return the shape of the first matrix's inputs if they are a reading, whole or pooled along its last axis, or ().

    The matrix may have one more column, for its bias.
    """
    leading_count = math.prod(input_shape[:-1])
    for value_count in (layout[0][1] - 1, layout[0][1]):
        if value_count >= MIN_VALUE_COUNT and min(input_shape) > 0:
            length, remainder = divmod(value_count, leading_count)
            if not remainder and not input_shape[-1] % length:
                return (*input_shape[:-1], length)
    return ()


class NoiseFilter:
    """One holder's filter for one encoder. Its spectrum is not durable, since a few factors renew it."""

    def __init__(self, codec: FactorCodec, input_shape: Sequence[int]) -> None:
        self._codec = codec
        self._shape = find_filter_shape(codec.layout, input_shape)
        # The signal's relative power at each frequency, summed with weights that are twice its inverse variance.
        self._power_sums = np.zeros(self._shape)
        self._weight = 0.0

    def filter_factor(self, factor: Factor, snr: float, basis: Basis, rng: np.random.Generator) -> Factor:
        """Return `factor`, which has noise at `snr`, with the input side of its first matrix filtered."""
        if not self._shape or snr >= PARAMETERS.max_snr:
            return factor
        factor = factor.copy()
        rows = self._codec.split_factor(factor, basis.shape)[0][-1][:, : math.prod(self._shape)]
        if not 0 < (deviation := float(np.sqrt(np.square(rows, dtype=np.float64).mean()))) < math.inf:
            return factor
        signal_variance, noise_variance = snr / (1 + snr), 1 / (1 + snr) + _QUANTIZATION_VARIANCE_FRACTION
        values = rows / deviation + _QUANTIZATION_VARIANCE_FRACTION**0.5 * rng.standard_normal(rows.shape, np.float32)
        axes = tuple(range(1, 1 + len(self._shape)))
        coefficients = dctn(values.reshape(len(rows), *self._shape), axes=axes, norm="ortho")
        weight = len(rows) * (signal_variance / (signal_variance + noise_variance)) ** 2
        powers = (np.square(coefficients).mean(axis=0) - noise_variance) / signal_variance
        self._power_sums = _SPECTRUM_DECAY * self._power_sums + weight * powers
        self._weight = _SPECTRUM_DECAY * self._weight + weight
        spectrum = signal_variance * _estimate_spectrum(self._power_sums / self._weight, 2 / self._weight)
        flatness = np.exp(np.log(spectrum).mean()) / signal_variance
        gains = (spectrum / (spectrum + noise_variance)) ** np.interp(flatness, _FLATNESS_RANGE, _GAIN_EXPONENT_RANGE)
        # The signal keeps its size, since a contribution's weight already falls with its SNR.
        gains *= deviation * spectrum.sum() / np.vdot(gains, spectrum)
        rows[:] = idctn(coefficients * gains, axes=axes, norm="ortho").reshape(rows.shape)
        return factor


def _estimate_spectrum(powers: NDArray[np.float64], error_variance: float) -> NDArray[np.float64]:
    """Return a smooth estimate with a mean of 1, given `powers` that each have an error of `error_variance`.

    It is a product of one profile for each axis. A profile is shrunk toward 1 as far as chance explains it.
    """
    spectrum = np.ones(())
    for axis, size in enumerate(powers.shape):
        width = int(_SMOOTHED_FREQUENCY_FRACTION * size) | 1
        profile = uniform_filter1d(np.moveaxis(powers, axis, 0).reshape(size, -1).mean(axis=1), width, mode="reflect")
        chance_variance = error_variance * size / (powers.size * width)
        shrinkage = 1 - chance_variance / max(float(profile.var()), chance_variance)
        profile = np.maximum(1 + shrinkage * (profile - profile.mean()), _MIN_RELATIVE_POWER)
        spectrum = np.multiply.outer(spectrum, profile / profile.mean())
    return spectrum
