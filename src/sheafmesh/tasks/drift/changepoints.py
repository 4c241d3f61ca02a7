"""Candidate change points in a node's rows, which are in order of arrival."""

import statistics
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.drift.interleaving import find_frame_lags

MIN_OLD_ROWS = 6
SEGMENT_GROWTH = 1.3
PROBE_COUNT = 15


class Segment(NamedTuple):
    """Consecutive rows, the share of them that counts as evidence, and how often they cross the site."""

    rows: slice
    independence: float
    pass_count: float


class ChangePoint(NamedTuple):
    """The rows before and after a possible change."""

    old: Segment
    new: Segment


def list_change_points(features: FloatArray, targets: FloatArray) -> list[ChangePoint]:
    """Return the candidates for more than `MIN_OLD_ROWS` rows, ascending and spaced geometrically from both ends."""
    row_count, lengths = len(features), [1]
    while (length := max(lengths[-1] + 1, round(lengths[-1] * SEGMENT_GROWTH))) <= row_count / 2:
        lengths.append(length)
    indices = sorted(index for index in {*lengths, *(row_count - size for size in lengths)} if index >= MIN_OLD_ROWS)
    lags = find_frame_lags([features])
    steps = _compute_steps(features, lags)
    max_ratio = min(float(steps.mean()), float(_compute_steps(targets, lags).mean()), 1.0)
    visits = [_list_visits(targets, probe) for probe in targets[:: max(row_count // PROBE_COUNT, 1)]]
    # A switch to another user's frame is no movement.
    crossings, *visits = (rows[lags[rows - 1] == 1] for rows in (_list_crossings(features), *visits))

    def build_segment(start: int, stop: int) -> Segment:
        # A drive crosses the site once, and again if the next one starts at the same end. The labels show which.
        crossing_count = np.count_nonzero((start < crossings) & (crossings < stop))
        visit_count = statistics.median(int(rows.searchsorted(stop) - rows.searchsorted(start + 1)) for rows in visits)
        pass_count = float(np.clip(visit_count, crossing_count / 2, crossing_count))
        return Segment(slice(start, stop), _compute_independence(steps[start : stop - 1], max_ratio), pass_count)

    return [ChangePoint(build_segment(0, index), build_segment(index, row_count)) for index in indices]


def _list_crossings(features: FloatArray) -> NDArray[np.intp]:
    """Return the rows at which the first principal component has moved from one of its outer thirds to the other."""
    centred = features - features.mean(axis=0, dtype=np.float64)
    component = centred @ np.linalg.eigh(centred.T @ centred)[1][:, -1]
    low, high = np.quantile(component, [1 / 3, 2 / 3])
    rows = np.flatnonzero((component < low) | (component > high))
    return rows[1 + np.flatnonzero(np.diff(component[rows] > high))]


def _list_visits(targets: FloatArray, probe: FloatArray) -> NDArray[np.intp]:
    """Return the rows at which `targets` return from the half furthest from `probe` to the nearest quarter."""
    distances = np.square(targets - probe).sum(axis=1)
    near, far = np.quantile(distances, [1 / 4, 1 / 2])
    near = min(near, far / 2)  # With narrow beams, most rows are equally far from `probe`.
    rows = np.flatnonzero((distances < near) | (distances > far))
    is_near = distances[rows] < near
    return rows[1 + np.flatnonzero(is_near[1:] & ~is_near[:-1])]


def _compute_steps(values: FloatArray, lags: NDArray[np.intp]) -> FloatArray:
    """Return the squared differences of consecutive frames over twice the variance, which is 1 for independent rows."""
    differences = values[1:] - values[np.arange(1, len(values)) - lags]
    return np.asarray(np.square(differences).sum(axis=1) / max(2 * float(values.var(axis=0).sum()), 1e-12))


def _compute_independence(steps: FloatArray, max_ratio: float) -> float:
    """Return (1 - r) / (1 + r), the effective share of a segment's rows for the features' lag-1 autocorrelation r.

    Consecutive rows of one drive, or of a parked vehicle, repeat one error and are little evidence. 1 - r is the von
    Neumann ratio, the mean of `steps`, and at most `max_ratio`, that of all features or all labels. Errors such as a
    position bias outlast the features, so a share under a half is discounted again.
    """
    # The first row is independent, and the margin keeps a few rows that are alike by chance from being discounted.
    ratio = min((1 + 2 * float(steps.sum())) / (len(steps) + 1), max_ratio)
    share = ratio / (2 - ratio)
    return share * min(2 * share, 1.0)
