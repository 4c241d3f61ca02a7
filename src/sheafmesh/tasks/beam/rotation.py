"""Estimates by how much the antenna turned at each declared move, and shifts the earlier labels accordingly.

The declarations cut the rows into periods. A rotation moves every path along the beam axis by nearly the same distance,
so a few labels of a period determine it. For row j, `displacement.py` measures the displacement d_j from the head of
the earlier periods, and its scale s_j. The offset and the curvature have the posterior of

    d_j ~ StudentT(offset * (1 - curvature * z_j^2), s_j),

where z_j is the best beam's position on the axis, from -1 to 1. journal/site-changes.md has the measurements.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.beam.completion import complete_powers
from sheafmesh.tasks.beam.displacement import (
    Displacements,
    compute_spectra,
    find_peaks,
    measure_displacements,
    shift_spectra,
)

OFFSETS = np.linspace(-0.625, 0.625, 641)  # In fractions of the beam axis. The middle one is 0.
OFFSET_PRIOR_SCALE = 0.1
UNMOVED_PROBABILITY = 0.3  # A declaration for a group also reaches antennas that did not move.
# Beams that are spaced evenly in the sine of the angle move less at the ends of the axis. 0 is even spacing.
CURVATURES = np.array([0.55, 0.4, 0.2, 0.0])
CURVATURE_PROBABILITIES = np.array([0.5, 0.2, 0.15, 0.15])
DEGREES_OF_FREEDOM = 16
OUTLIER_DENSITY = 0.003  # Relative to the mode.
MAX_RELIABLE_SCALE = 0.1  # Beyond it, as on an untrained encoder, the errors are not t-distributed.
UTILITY_SCALE = 0.06  # Offsets that are closer than this are averaged, and others compete.
MIN_OFFSET = 0.004
MIN_FITTED_ROW_COUNT = 3
MIN_EARLIER_ROW_COUNT = 16  # With fewer earlier rows, more numerous later ones predict those instead.
# The first rows after a move are measured, and as many again that are spread over the rest of the period.
FIRST_ROW_COUNT = 48
# The rows of one area, by their predicted beam, weigh at most this much. So a standing user decides nothing.
AREA_COUNT = 24
MAX_AREA_WEIGHT = 2.0

Indices = NDArray[np.intp]


class Turn(NamedTuple):
    """One move of the antenna. `offset` is the displacement at the centre of the axis, as a fraction of the axis."""

    offset: float = 0.0
    curvature: float = 0.0

    def compute_shifts(self, peaks: FloatArray) -> FloatArray:
        """Return the displacement of the paths that were at the fractions `peaks` of the axis."""
        halfway_peaks = peaks + (1 - self.curvature / 3) * self.offset / 2
        return np.asarray(self.offset * _compute_gains(halfway_peaks, self.curvature), np.float32)


@dataclass(frozen=True)
class BeamRotations:
    """Implements `Rotations`. `turns[k]` ended the period k, and `order` lists the beams by angle.

    No row of the estimate precedes `first_period`, so nothing relates the labels of those periods to the present ones.
    """

    order: Indices
    turns: tuple[Turn, ...]
    first_period: int = 0

    def list_shifts(self) -> list[float]:
        return [turn.offset * len(self.order) for turn in self.turns]

    def align_labels(self, labels: FloatArray, periods: Indices) -> FloatArray:
        rows = np.flatnonzero((periods < len(self.turns)) & ~np.isnan(labels).all(axis=1))
        powers = labels[rows][:, self.order]
        peaks, shifts = _locate_peaks(np.nan_to_num(powers)), np.zeros(len(rows), np.float32)
        for period, turn in enumerate(self.turns):
            shifts += (periods[rows] <= period) * turn.compute_shifts(peaks + shifts)
        is_moved, aligned = shifts != 0, labels.copy()
        aligned[rows[is_moved]] = _shift_powers(powers[is_moved], shifts[is_moved])[:, self.order.argsort()]
        aligned[periods < self.first_period] = np.nan
        return aligned


def estimate_rotations(
    features: FloatArray, labels: FloatArray, periods: Indices, first_rows: Indices, order: Indices
) -> BeamRotations:
    """Estimate each move against the rows from its entry of `first_rows` on. Each row has a best beam.

    A move without a later label has the offset 0, and the next move then includes its displacement.
    """
    powers = complete_powers(labels[:, order])
    spectra, peaks, turns = compute_spectra(powers), _locate_peaks(powers), []
    for period, first_row in enumerate(first_rows):
        old_rows, new_rows = np.flatnonzero(periods <= period), np.flatnonzero(periods == period + 1)
        turns.append(_estimate_turn(features, spectra, peaks, old_rows[first_row:], new_rows))
        shifts = turns[-1].compute_shifts(peaks[old_rows])
        spectra[old_rows] = shift_spectra(spectra[old_rows], shifts)
        peaks[old_rows] += shifts
    return BeamRotations(order, tuple(turns), int(periods[0]))


def _estimate_turn(
    features: FloatArray, spectra: NDArray[np.complex64], peaks: FloatArray, old_rows: Indices, new_rows: Indices
) -> Turn:
    is_reversed = len(old_rows) < min(len(new_rows), MIN_EARLIER_ROW_COUNT)
    fitted_rows, measured_rows = (new_rows, old_rows) if is_reversed else (old_rows, new_rows)
    if len(fitted_rows) < MIN_FITTED_ROW_COUNT or not len(measured_rows):
        return Turn()
    first_rows, later_rows = np.split(measured_rows, [FIRST_ROW_COUNT])
    measured_rows = np.append(first_rows, later_rows[:: len(later_rows) // FIRST_ROW_COUNT + 1])
    displacements = measure_displacements(features, spectra, fitted_rows, measured_rows)
    posterior = _compute_posterior(displacements, peaks[measured_rows])
    offset, curvature = _select_turn(posterior)
    return Turn() if abs(offset) < MIN_OFFSET else Turn(-offset if is_reversed else offset, curvature)


def _compute_posterior(displacements: Displacements, peaks: FloatArray) -> NDArray[np.float64]:
    """Return the unnormalised posterior, (curvatures, offsets)."""
    halfway_peaks = peaks - displacements.values / np.float32(2)
    gains = np.stack([_compute_gains(halfway_peaks, curvature) for curvature in CURVATURES])
    errors = displacements.values[:, None] - gains[..., None] * OFFSETS
    squared_errors = np.square((errors - errors.round()) / displacements.scales[:, None])
    densities = (1 + squared_errors / DEGREES_OF_FREEDOM) ** (-(DEGREES_OF_FREEDOM + 1) / 2) + OUTLIER_DENSITY
    reliability = min(MAX_RELIABLE_SCALE / float(displacements.scales.mean()), 1.0) ** 2
    areas = np.floor((peaks - displacements.values) * AREA_COUNT).astype(np.intp) % AREA_COUNT
    weights = reliability * (MAX_AREA_WEIGHT / np.bincount(areas)[areas]).clip(max=1)
    log_likelihoods = weights @ np.log(densities)

    prior = np.exp(-np.abs(OFFSETS) / OFFSET_PRIOR_SCALE)
    prior *= (1 - UNMOVED_PROBABILITY) / prior.sum()
    prior[len(OFFSETS) // 2] += UNMOVED_PROBABILITY
    return np.asarray(np.exp(log_likelihoods - log_likelihoods.max()) * prior * CURVATURE_PROBABILITIES[:, None])


def _select_turn(posterior: NDArray[np.float64]) -> Turn:
    """Return the posterior mean around the offset with the largest expected utility, a Gaussian of the error."""
    utilities = np.exp(-np.square(OFFSETS / UTILITY_SCALE) / 2)
    best_offset = OFFSETS[np.convolve(posterior.sum(axis=0), utilities, "same").argmax()]
    weights = posterior * np.exp(-np.square((OFFSETS - best_offset) / UTILITY_SCALE) / 2)
    weights /= weights.sum()
    return Turn(float(weights.sum(axis=0) @ OFFSETS), float(weights.sum(axis=1) @ CURVATURES))


def _compute_gains(peaks: FloatArray, curvature: float) -> FloatArray:
    """Return the displacement per unit of offset of the beams at `peaks`, which are fractions of the cyclic axis."""
    return np.asarray(1 - curvature * (2 * (peaks % 1) - 1) ** 2, np.float32)


def _locate_peaks(powers: FloatArray) -> FloatArray:
    return np.asarray((find_peaks(powers) + 0.5) / powers.shape[1], np.float32)


def _shift_powers(powers: FloatArray, shifts: FloatArray) -> FloatArray:
    """Interpolate full sweeps. A partial sweep or a beam index moves by whole beams, and so keeps its form."""
    beam_count = powers.shape[1]
    columns = (np.arange(beam_count) - np.rint(shifts * beam_count).astype(np.intp)[:, None]) % beam_count
    shifted = np.take_along_axis(powers, columns, axis=1)
    is_sweep = ~np.isnan(powers).any(axis=1) & (np.count_nonzero(powers, axis=1) > 1)
    spectra = shift_spectra(np.fft.rfft(powers[is_sweep]).astype(np.complex64), shifts[is_sweep])
    interpolated = np.fft.irfft(spectra, beam_count).clip(min=0)
    shifted[is_sweep] = interpolated / interpolated.max(axis=1, keepdims=True).clip(min=1e-30)
    return shifted
