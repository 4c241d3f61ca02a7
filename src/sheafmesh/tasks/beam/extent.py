"""Measures whether a correction of beam labels is large enough, and shown widely enough, to contradict them.

Powers are in angular order, and distances are in beams on the cyclic axis.
"""

import numpy as np

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.beam.displacement import find_peaks
from sheafmesh.tasks.features import compute_squared_distances

PROBE_ROW_COUNT = 256
ADJACENT_FRACTION = 1 / 8  # Rows this close in time may be frames of one user.
AREA_WIDTH = 0.4  # In standard deviations of the site's best beams.
MIN_AREA_COUNT = 3
MAX_FEW_ROW_COUNT = 8  # So few rows need one area less, since two of them may be near by chance.
MIN_COVERED_FRACTION = 2 / 3  # Of the old rows or beams, within an area's width of the rows that show a rotation.


def compute_change_ratio(
    features: FloatArray, powers: FloatArray, corrected: FloatArray, consistent: FloatArray
) -> float:
    """Return how far the best beams have moved, over their median distance between similar `consistent` rows."""
    peaks, (row_count, beam_count) = find_peaks(consistent), consistent.shape
    rows = np.random.default_rng(0).permutation(row_count)[:PROBE_ROW_COUNT]
    is_adjacent = np.abs(rows[:, None] - np.arange(row_count)) <= ADJACENT_FRACTION * row_count
    distances = compute_squared_distances(features[rows], features[:row_count])
    neighbors = np.where(is_adjacent, np.inf, distances).argmin(axis=1)
    scatter = float(np.median(_compute_distances(peaks[rows], peaks[neighbors], beam_count)))
    shifts = _compute_distances(find_peaks(corrected), find_peaks(powers), beam_count)
    return float(shifts @ shifts) / max(float(shifts.sum()) * scatter, 1e-12)  # Each row weighs as much as it moved.


def is_rotation_widespread(features: FloatArray, powers: FloatArray, rotated: FloatArray) -> bool:
    """Return whether the rows after a rotation show it in several areas, or in as many as the site has.

    A reflection displaces the beams of a standing user just as a rotation does, however many frames it lasts.
    So does an obstacle for all users behind it, so many rows must also cover most of the site.
    """
    peaks, rotated_peaks, beam_count = find_peaks(powers), find_peaks(rotated), powers.shape[1]
    shifts = _compute_distances(peaks, rotated_peaks, beam_count)
    old_rows = np.flatnonzero(shifts >= np.quantile(shifts[shifts >= shifts.mean()], 0.5) / 2)
    new_rows = np.arange(old_rows[-1] + 1, len(powers))
    neighbors = old_rows[compute_squared_distances(features[new_rows], features[old_rows]).argmin(axis=1)]
    errors = [_compute_distances(peaks[new_rows], item[neighbors], beam_count) for item in (peaks, rotated_peaks)]
    width = max(AREA_WIDTH * float(peaks[old_rows].std()), 1.0)
    # The change point is inexact, so a few earlier rows of other areas may be among the new ones.
    is_near = _compute_distances(peaks[new_rows, None], peaks[new_rows], beam_count) <= width
    is_supporting = is_near @ np.sign(errors[0] - errors[1]) > 0
    distances = _compute_distances(rotated_peaks[old_rows, None], peaks[new_rows[is_supporting]], beam_count)
    is_covered = np.asarray((distances <= width).any(axis=1))
    # A parked user can have most of the rows, and an outlier has a beam of its own.
    beam_rows = np.unique(rotated_peaks[old_rows].round(), return_index=True)[1]
    covered_fraction = max(is_covered.mean(), is_covered[beam_rows].mean())
    if len(new_rows) > MAX_FEW_ROW_COUNT and covered_fraction < MIN_COVERED_FRACTION:
        return False
    min_count = min(MIN_AREA_COUNT - (len(new_rows) <= MAX_FEW_ROW_COUNT), _count_areas(peaks[old_rows], width))
    return _count_areas(peaks[new_rows[is_supporting]], width) >= min_count


def _count_areas(peaks: FloatArray, width: float) -> int:
    """Return the most `peaks`, up to `MIN_AREA_COUNT`, that are all over `width` apart."""
    count = 0
    while len(peaks) and count < MIN_AREA_COUNT:
        peaks, count = peaks[peaks > peaks.min() + width], count + 1
    return count


def _compute_distances(first: FloatArray, second: FloatArray, beam_count: int) -> FloatArray:
    return np.asarray(np.abs((first - second + beam_count / 2) % beam_count - beam_count / 2))
