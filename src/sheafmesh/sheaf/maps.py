"""Restriction maps: matrices (rows, outputs) with orthonormal rows that project a head into a link's space."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float64]

# Sector positions that a map fit compares, evenly spaced over the beam axis: every half beam at 32 beams.
SECTOR_POSITION_COUNT = 64


def compute_polar_factor(matrix: Matrix) -> Matrix:
    """Return the nearest matrix with orthonormal rows. Leading axes are a batch."""
    left, _, right = np.linalg.svd(matrix, full_matrices=False)
    return np.asarray(left @ right)


def build_cosine_basis(size: int) -> Matrix:
    """Return the orthonormal DCT-II matrix of `size` points."""
    basis = np.cos(np.pi * np.outer(np.arange(size), np.arange(size) + 0.5) / size)
    return np.asarray(basis / np.linalg.norm(basis, axis=1, keepdims=True))


def build_sector_map(width: int, beam_count: int, inner_edge: int, side: int) -> Matrix:
    """Return all cosines over the `width` beams from `inner_edge` in direction `side` (1 or -1), and zero elsewhere.

    The axis is cyclic, as the response of a half-wavelength array is. The leading rows of sectors with different beam
    counts are comparable.
    """
    sector_map = np.zeros((width, beam_count))
    sector_map[:, (inner_edge + side * np.arange(width)) % beam_count] = build_cosine_basis(width)
    return sector_map


@lru_cache(maxsize=8)
def build_shifted_sector_maps(width: int, beam_count: int, side: int) -> Matrix:
    """Return (`SECTOR_POSITION_COUNT`, width, beams): the sector map at each position, by Fourier interpolation."""
    spectrum = np.fft.rfft(build_sector_map(width, beam_count, 0, side))
    phases = np.outer(np.arange(SECTOR_POSITION_COUNT) / SECTOR_POSITION_COUNT, np.arange(spectrum.shape[1]))
    maps = compute_polar_factor(np.fft.irfft(spectrum * np.exp(-2j * np.pi * phases)[:, None], beam_count))
    maps.flags.writeable = False
    return maps
