"""Magnifies a narrow cluster of positions that has the labels of the other rows, and places it beside them.

A second road that is far shorter or longer gives the same rows as a change of unit. With one frame that resolves both
clusters, both train and are answered, so the node need not decide (journal/bugs/new-classes-count-as-new-unit.md).

The cluster needs an empty margin, in two adjacent features. Without one, the labels of the two clusters contradict each
other, unless a change of unit is declared.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from functools import reduce
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data import frames, origins
from sheafmesh.data.frames import Float64Array, Statistics
from sheafmesh.data.label_evidence import LabelEvidence
from sheafmesh.data.origins import AXIS_COUNT, MAX_STEP_RATIO, MIN_CLUSTER_ROW_COUNT
from sheafmesh.data.scenes import Indices
from sheafmesh.data.stage import Translation, translate_readings
from sheafmesh.data.subsampling import subsample_rows

MAX_FEATURE_COUNT = 8
MIN_GAIN = 0.75 * frames.PARAMETERS.outlier_ratio
MIN_MARGIN_RATIO = 1.25  # Of the distance from a centre to the nearest other row, to that of the cluster's furthest.
CENTRE_COUNT = 16
MAX_TESTED_CLUSTER_COUNT = 4  # For each pair of features. Each test of the labels takes milliseconds.


class NarrowCluster(NamedTuple):
    """`rows` are the only ones with a point from `low` to `high` in the `features`. Both include the `margin`."""

    rows: Indices
    features: slice
    low: Float64Array
    high: Float64Array
    margin: float


def find_narrow_clusters(
    values: Float64Array,
    feature_shape: Sequence[int],
    evidence: LabelEvidence,
    current: Sequence[Translation],
) -> list[NarrowCluster]:
    """Return the clusters that have the labels of the other rows at a smaller scale. One within another follows it.

    A cluster that one of the `current` magnifications contains needs no `evidence`.
    """
    feature_count = feature_shape[-1]
    if values.ndim > 3 or not math.prod(feature_shape) == feature_count <= MAX_FEATURE_COUNT:
        return []
    points = values.reshape(len(values), -1, feature_count)

    def iterate_clusters(rows: Indices) -> Iterator[NarrowCluster]:
        for features in _list_feature_pairs(feature_count):
            for cluster in _list_candidates(points, rows, features, current):
                others = np.setdiff1d(rows, cluster.rows)
                if MIN_CLUSTER_ROW_COUNT <= len(others) == len(rows) - len(cluster.rows) and (
                    _find_current(current, points, cluster.rows) or evidence.has_other_scale(cluster.rows, others)
                ):
                    yield cluster
                    yield from iterate_clusters(cluster.rows)
                    rows = others

    return list(iterate_clusters(np.arange(len(values))))


def fit_magnifications(
    values: Float64Array,
    feature_shape: Sequence[int],
    evidence: LabelEvidence,
    clusters: Sequence[NarrowCluster],
    translations: Sequence[Translation],
    current: Sequence[Translation],
) -> list[Translation]:
    """Return a translation for each of `clusters`, which places it beside the other rows after their `translations`.

    One of `current` is kept while it gives the cluster nearly that size and distance.
    """
    points, results = values.reshape(len(values), -1, feature_shape[-1]), []
    others = np.setdiff1d(np.arange(len(values)), np.concatenate([cluster.rows for cluster in clusters]))
    wide_points = translate_readings(values[others], translations).reshape(len(others), *points.shape[1:])
    wide = _compute_statistics(wide_points)
    row_means = np.nanmean(wide_points.clip(wide.minimum, wide.maximum), axis=1)
    for number, (rows, features, low, high, _) in enumerate(clusters, 1):
        own_points = points[reduce(np.setdiff1d, [cluster.rows for cluster in clusters[number:]], rows)]
        narrow = _compute_statistics(own_points)
        gains = np.sqrt(wide.variance / np.where(narrow.variance > 0, narrow.variance, np.inf))
        deviation = _compute_deviation(narrow, features) or math.inf  # A cluster around another may be one point.
        gain = min(max(_compute_deviation(wide, features) / deviation, 1), origins.UNBOUNDED)
        gains = np.where(gains > MIN_GAIN, np.minimum(gains, gain), 1)
        gains[features] = gain
        covariances = [
            _compute_covariance(wide_points, wide, features),
            gain**2 * _compute_covariance(own_points, narrow, features),
        ]
        target = wide.mean.copy()
        direction = evidence.select_rows(others).find_neutral_direction(row_means[:, features])
        step = origins.compute_step_length(direction, covariances) * direction
        target[features] += (number if rows[0] > others[0] else -number) * step
        bounds = np.full((2, len(target)), origins.UNBOUNDED) * [[-1], [1]]
        bounds[:, features] = low, high
        fields = np.array([*bounds, narrow.mean - target / gains, gains], np.float32)
        translation = Translation(*fields.reshape(len(fields), *feature_shape))
        if previous := _find_current(current, points, rows):
            offset = ((narrow.mean - previous.shift.ravel()) * previous.gain.ravel() - wide.mean)[features]
            if np.abs(np.log(previous.gain.ravel() / gains)).max() < math.log(
                MAX_STEP_RATIO
            ) and origins.is_step_current(offset / number, covariances):
                translation = previous
        results.append(translation)
    return results


def find_magnified_rows(sketches: Float64Array, translations: Sequence[Translation]) -> Indices:
    """Return the rows of the narrow cluster of `sketches` with the widest margin, if any `translations` magnify."""
    rows = np.flatnonzero(~np.isnan(sketches[:, :1]).all(axis=1))
    is_magnified = any(item.is_magnifying for item in translations)
    pairs = _list_feature_pairs(min(sketches.shape[1], MAX_FEATURE_COUNT)) if is_magnified else []
    clusters = [cluster for features in pairs for cluster in _list_candidates(sketches[:, None], rows, features, [])]
    return max(clusters, key=lambda cluster: cluster.margin).rows if clusters else rows[:0]


def _list_feature_pairs(feature_count: int) -> list[slice]:
    return [slice(start, start + AXIS_COUNT) for start in range(max(feature_count - AXIS_COUNT, 0) + 1)]


def _list_candidates(
    points: Float64Array, rows: Indices, features: slice, current: Sequence[Translation]
) -> list[NarrowCluster]:
    """Return the clusters of `rows` with the widest empty margins, among those that are `MIN_GAIN` times narrower."""
    if len(rows) < 2 * MIN_CLUSTER_ROW_COUNT:
        return []
    pairs = points[rows][..., features]
    centres = [*subsample_rows(np.arange(len(rows)), CENTRE_COUNT), 0, len(rows) - 1]
    for item in current:
        centres += list(np.flatnonzero(_find_contained_points(item, points[rows]).any(axis=1))[:1])
    clusters: dict[tuple[int, int], NarrowCluster] = {}
    for centre in centres:
        for inside in _list_isolated_rows(pairs, np.nanmedian(pairs[centre], axis=0)):
            if (key := (len(inside), int(inside[0]))) not in clusters:
                low, high = np.nanmin(pairs[inside], (0, 1)), np.nanmax(pairs[inside], (0, 1))
                outside = np.delete(pairs, inside, axis=0)
                margin = np.nanmin(np.maximum(low - outside, outside - high).max(axis=2)) / 2
                clusters[key] = NarrowCluster(rows[inside], features, low - margin, high + margin, margin)

    def is_narrow(cluster: NarrowCluster) -> bool:
        narrow, wide = (
            _compute_deviation(_compute_statistics(points[part]), features)
            for part in (cluster.rows, np.setdiff1d(rows, cluster.rows))
        )
        return wide > MIN_GAIN * narrow > 0

    ordered = sorted(clusters.values(), key=lambda cluster: -cluster.margin)
    return list(itertools.islice(filter(is_narrow, ordered), MAX_TESTED_CLUSTER_COUNT))


def _list_isolated_rows(points: Float64Array, centre: Float64Array) -> Iterator[Indices]:
    """Yield the rows within each square around `centre` that has an empty margin. `points` are (rows, points, axes)."""
    distances = np.abs(np.moveaxis(points - centre, 2, 0), order="C").max(axis=0)
    nearest, furthest = np.fmin.reduce(distances, axis=1), np.fmax.reduce(distances, axis=1)
    ordered = np.sort(furthest)[MIN_CLUSTER_ROW_COUNT - 1 : len(points) - MIN_CLUSTER_ROW_COUNT + 1]
    for radius in ordered[:-1][ordered[1:] > MIN_MARGIN_RATIO * ordered[:-1]]:
        if nearest[furthest > radius].min() > MIN_MARGIN_RATIO * radius > 0:
            yield np.flatnonzero(furthest <= radius)


def _find_current(current: Sequence[Translation], points: Float64Array, rows: Indices) -> Translation | None:
    """Return the translation that contains all points of `rows`, and no others."""
    is_expected = ~np.isnan(points).any(axis=2) & np.isin(np.arange(len(points)), rows)[:, None]
    return next((item for item in current if np.array_equal(_find_contained_points(item, points), is_expected)), None)


def _find_contained_points(translation: Translation, points: Float64Array) -> NDArray[np.bool_]:
    return np.asarray(((translation.low.ravel() <= points) & (points <= translation.high.ravel())).all(axis=2))


def _compute_statistics(points: Float64Array) -> Statistics:
    return Statistics(*map(np.ravel, frames.compute_statistics(points, [1])))


def _compute_deviation(statistics: Statistics, features: slice) -> float:
    return float(np.sqrt(statistics.variance[features].sum()))


def _compute_covariance(points: Float64Array, statistics: Statistics, features: slice) -> Float64Array:
    clipped = points.clip(statistics.minimum, statistics.maximum)[..., features]
    return np.atleast_2d(np.cov(clipped[~np.isnan(clipped).any(axis=2)].T))
