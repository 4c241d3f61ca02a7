"""Beam labels as outcomes of the change-point filter: the best beam, or its sector in a large codebook.

Powers are in angular order, and distances are fractions of the cyclic beam axis.
"""

from functools import cache
from itertools import product

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.beam.displacement import find_peaks, shift_spectra
from sheafmesh.tasks.beam.rotation import CURVATURE

MAX_SECTOR_COUNT = 64
SPREADS = np.array([0.4, 0.7, 1.2, 2.0, 3.5]) / 64
# The curvatures are those of codebooks that are spaced evenly in the angle, and in its sine.
_DISTANCES, _CURVATURES = np.array([*product(np.r_[-16:0, 1:17] / 64, (0, CURVATURE))]).T[..., None]


def find_best_sectors(powers: FloatArray) -> NDArray[np.intp]:
    """Return the outcome of each row of `powers` (rows, beams)."""
    return np.asarray(powers.argmax(axis=1) * min(powers.shape[1], MAX_SECTOR_COUNT) // powers.shape[1])


@cache
def build_confusions(beam_count: int) -> FloatArray:
    """Return a (sectors, sectors) Laplace distribution around each sector, for each of `SPREADS`."""
    positions = _list_sector_positions(beam_count)
    densities = np.exp(-_compute_distances(positions, positions) / SPREADS[:, None, None]) + 1e-6
    return np.asarray(densities / densities.sum(axis=2, keepdims=True), np.float32)


@cache
def build_rotation_transitions(beam_count: int) -> FloatArray:
    """Return (rotations, sectors, sectors) interpolation matrices, for shifts by up to a quarter of the beam axis."""
    positions = _list_sector_positions(beam_count)
    return (1 - len(positions) * _compute_distances(positions + _compute_shifts(positions), positions)).clip(min=0)


def rotate_powers(powers: FloatArray, probabilities: FloatArray) -> FloatArray:
    """Shift `powers` by the mean of the rotations of `build_rotation_transitions`, which have `probabilities`."""
    shifts = probabilities @ _compute_shifts((find_peaks(powers) + 0.5) / powers.shape[1])
    spectra = shift_spectra(np.fft.rfft(powers).astype(np.complex64), shifts)
    return np.fft.irfft(spectra, powers.shape[1]).astype(np.float32)


def _list_sector_positions(beam_count: int) -> FloatArray:
    sector_count = min(beam_count, MAX_SECTOR_COUNT)
    return np.asarray((np.arange(sector_count) + 0.5) / sector_count, np.float32)


def _compute_distances(centres: FloatArray, positions: FloatArray) -> FloatArray:
    return np.asarray(np.abs((centres[..., None] - positions + 0.5) % 1 - 0.5), np.float32)


def _compute_shifts(positions: FloatArray) -> FloatArray:
    """Return the (rotations, positions) distances by which the beams at `positions` move."""
    return np.asarray(_DISTANCES * (1 - _CURVATURES * (2 * ((positions + _DISTANCES / 2) % 1) - 1) ** 2), np.float32)
