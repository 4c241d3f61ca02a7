"""Translates a distant cluster of readings that has the labels of the oldest cluster, so that one frame resolves both.

A second road with the same beams gives the same rows as a new origin, and contradicts no earlier label. So both
clusters train. The later one is moved across the direction in which the labels of the first vary, where the heads need
the fewest labels to tell them apart (journal/bugs/new-classes-count-as-new-unit.md).

The first two features decide, or else two later ones that both have a gap. A single one may be an altitude that drifts,
so the labels of the oldest cluster must need it.
"""

from collections.abc import Callable, Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np

from sheafmesh.data.frames import PARAMETERS, Float64Array, Statistics, compute_statistics
from sheafmesh.data.label_evidence import LabelEvidence
from sheafmesh.data.scenes import Indices
from sheafmesh.data.stage import Translation, translate_readings

AXIS_COUNT = 2
MIN_CLUSTER_ROW_COUNT = 16
MIN_SPLIT_FRACTION = 1 / 32  # Of the extent of the rows. A narrower empty interval separates no clusters.
MIN_LATER_SPLIT_FRACTION = 1 / 2  # The same for the features after the first two.
# These are in standard deviations of the wider cluster.
MIN_GAP, MIN_DISTANCE = 1.0, 6.0
MIN_REMOTE_DISTANCE = 200.0  # One frame resolves neither of two such clusters, so other labels are translated too.
PLACEMENT_DISTANCE = 3.0  # Times the sum of a cluster's deviation and of that along the step.
MAX_STEP_RATIO = 1.4  # A translation is kept within this factor of that distance, since the encoder has adapted to it.
UNBOUNDED = 1e30


class _Cluster(NamedTuple):
    rows: Indices
    statistics: Statistics

    def get_box(self) -> Float64Array:
        return np.stack([item.ravel()[:AXIS_COUNT] for item in (self.statistics.minimum, self.statistics.maximum)])

    def compute_deviation(self) -> float:
        return float(np.sqrt(self.statistics.variance.ravel()[:AXIS_COUNT].sum()))


def fit_translations(
    values: Float64Array,
    feature_shape: Sequence[int],
    evidence: LabelEvidence,
    current: Sequence[Translation],
) -> list[Translation]:
    """Return a translation for each cluster of `values`, oldest first, that repeats the labels of the first cluster.

    The `current` translations are kept while they move the same clusters, and keep them apart.
    """
    other_axes = tuple(axis + 1 for axis, size in enumerate(feature_shape) if size == 1)
    points = (np.nanmedian(values, other_axes) if other_axes else values).reshape(len(values), -1)
    if translations := _fit_on_points(points[:, :AXIS_COUNT], values, feature_shape, evidence, current):
        return translations
    if len(feature_shape) > 1 or len(points) < 2 * MIN_CLUSTER_ROW_COUNT:
        return []
    ordered = np.sort(points, axis=0)[MIN_CLUSTER_ROW_COUNT - 1 : len(points) - MIN_CLUSTER_ROW_COUNT + 1]
    has_gap = np.diff(ordered, axis=0).max(axis=0) > MIN_LATER_SPLIT_FRACTION * np.ptp(ordered, axis=0)
    has_gap[:AXIS_COUNT] = False
    if has_gap.sum() == 1 and points.shape[1] <= PARAMETERS.max_element_feature_count:
        index = int(has_gap.argmax())
        is_low = points[:, index] <= ordered[np.diff(ordered[:, index]).argmax(), index]
        rows = np.flatnonzero(is_low == is_low[0])
        is_current = any(item.high[index] < UNBOUNDED / 2 for item in current)
        if is_current or evidence.select_rows(rows).needs_feature(points[rows], index):
            # The clusters are placed along the adjacent feature that varies less.
            adjacent = np.arange(index - 1, min(index + 2, len(has_gap)), 2)
            has_gap[adjacent[points[rows][:, adjacent].var(axis=0).argmin()]] = True
    if has_gap.sum() < AXIS_COUNT:
        return []
    order = np.argsort(~has_gap, kind="stable")
    current = _reorder_features(current, order)
    translations = _fit_on_points(points[:, order[:AXIS_COUNT]], values[:, order], feature_shape, evidence, current)
    return _reorder_features(translations, order.argsort())


def _reorder_features(translations: Sequence[Translation], order: Indices) -> list[Translation]:
    return [Translation(*(field[order] for field in item)) for item in translations]


def _fit_on_points(
    points: Float64Array,
    values: Float64Array,
    feature_shape: Sequence[int],
    evidence: LabelEvidence,
    current: Sequence[Translation],
) -> list[Translation]:
    """Return the result of `fit_translations` for `points`, which have each row's first two features."""

    def build_cluster(rows: Indices) -> _Cluster:
        return _Cluster(np.sort(rows), compute_statistics(values[rows], _list_feature_axes(feature_shape)))

    def list_moved_clusters(clusters: list[_Cluster]) -> list[_Cluster]:
        return [
            cluster
            for cluster in clusters[1:]
            if any(_covers_cluster(item, cluster) for item in current)
            or evidence.repeats_labels(cluster.rows, clusters[0].rows)
            or (
                _are_distant(cluster, clusters[0], MIN_REMOTE_DISTANCE)
                and evidence.needs_own_readings(cluster.rows, clusters[0].rows)
            )
        ]

    partitions = _list_partitions(points, np.arange(len(points)), build_cluster)
    if not partitions:
        return []
    # A site with separate areas has each at both origins, so a coarser partition is taken if all of it repeats labels.
    options = [(partition, list_moved_clusters(partition)) for partition in partitions]
    clusters, moved = next((item for item in options if len(item[1]) == len(item[0]) - 1), options[0])
    if not moved:
        return []
    covariances = [_compute_covariance(points, item) for item in (clusters[0], *moved)]
    if len(current) == len(moved) and all(map(_covers_cluster, current, moved)):
        means = [item.statistics.mean - translation.shift for item, translation in zip(moved, current, strict=True)]
        offsets = np.diff([mean.ravel()[:AXIS_COUNT] for mean in (clusters[0].statistics.mean, *means)], axis=0)
        if all(is_step_current(offset, covariances) for offset in offsets):
            return list(current)
    first_points = points[clusters[0].rows].clip(*clusters[0].get_box())
    direction = evidence.select_rows(clusters[0].rows).find_neutral_direction(first_points)
    step, translations = compute_step_length(direction, covariances) * direction, []
    for number, cluster in enumerate(moved, 1):
        margin = min(_compute_gap(cluster, other) for other in clusters if other is not cluster) / 2
        shift = (cluster.statistics.mean - clusters[0].statistics.mean).ravel()
        low, high = (np.full_like(shift, sign * UNBOUNDED) for sign in (-1, 1))
        low[:AXIS_COUNT], high[:AXIS_COUNT] = cluster.get_box()[0] - margin, cluster.get_box()[1] + margin
        shift[:AXIS_COUNT] -= number * step
        fields = np.array([low, high, shift, np.ones_like(shift)], np.float32)
        translations.append(Translation(*fields.reshape(len(fields), *feature_shape)))
    return translations


def apply_translations(
    values: Float64Array, feature_shape: Sequence[int], translations: Sequence[Translation]
) -> tuple[Float64Array, Statistics]:
    """Return the translated `values`, and statistics in which the moved rows weigh as much as the others.

    A few moved rows would be outliers otherwise.
    """
    translated = translate_readings(values, translations)
    is_moved = (np.abs(translated - values) > 0).reshape(len(values), -1).any(axis=1)
    groups = [np.flatnonzero(mask) for mask in (~is_moved, is_moved) if mask.any()]
    rows = np.concatenate([np.resize(group, max(map(len, groups))) for group in groups])
    return translated, compute_statistics(translated[rows], _list_feature_axes(feature_shape))


def has_disjoint_rows(values: Float64Array, feature_shape: Sequence[int]) -> bool:
    """Return whether all values of a feature in some rows exceed those in all other rows, as with two clusters."""
    axes = tuple(axis + 1 for axis, size in enumerate(feature_shape) if size == 1)
    low, high = (item.reduce(values, axes).reshape(len(values), -1)[:, :AXIS_COUNT] for item in (np.fmin, np.fmax))
    return bool((np.sort(high, axis=0)[:-1] < np.sort(low, axis=0)[1:]).any())


def _list_feature_axes(feature_shape: Sequence[int]) -> list[int]:
    return [axis for axis, size in enumerate(feature_shape) if size > 1]


def _list_partitions(
    points: Float64Array, rows: Indices, build_cluster: Callable[[Indices], _Cluster]
) -> list[list[_Cluster]]:
    """Return the finest and the coarsest clusters of `rows` that are far apart in pairs, each with the oldest first."""
    count = MIN_CLUSTER_ROW_COUNT
    if len(rows) < 2 * count:
        return []
    orders = points[rows].argsort(axis=0)
    ordered = np.take_along_axis(points[rows], orders, axis=0)[count - 1 : len(rows) - count + 1]
    gaps = np.diff(ordered, axis=0)
    if not gaps.max() > MIN_SPLIT_FRACTION * np.ptp(ordered, axis=0).max():
        return []
    index, axis = np.unravel_index(gaps.argmax(), gaps.shape)
    halves = list(map(build_cluster, np.split(rows[orders[:, axis]], [count + index])))
    parts = [part for half in halves for part in (_list_partitions(points, half.rows, build_cluster) or [[half]])[0]]
    return [
        sorted(items, key=lambda item: item.rows[0])
        for items in ([parts, halves] if len(parts) > len(halves) else [halves])
        if all(_are_distant(*pair) for pair in combinations(items, 2))
    ]


def _are_distant(first: _Cluster, second: _Cluster, min_distance: float = MIN_DISTANCE) -> bool:
    deviation = max(first.compute_deviation(), second.compute_deviation())
    distance = np.linalg.norm((first.statistics.mean - second.statistics.mean).ravel()[:AXIS_COUNT])
    return bool(_compute_gap(first, second) > MIN_GAP * deviation > 0 and distance > min_distance * deviation)


def _compute_gap(first: _Cluster, second: _Cluster) -> float:
    """Return the widest interval between the clusters' boxes along an axis. It is negative if they overlap."""
    (first_low, first_high), (second_low, second_high) = first.get_box(), second.get_box()
    return float(np.maximum(first_low - second_high, second_low - first_high).max())


def _compute_covariance(points: Float64Array, cluster: _Cluster) -> Float64Array:
    """A large reading varies more within a row than between the rows' `points`, so the diagonal is the values'."""
    covariance = np.atleast_2d(np.cov(points[cluster.rows].clip(*cluster.get_box()).T))
    np.fill_diagonal(covariance, np.maximum(covariance.diagonal(), cluster.statistics.variance.ravel()[:AXIS_COUNT]))
    return covariance


def compute_step_length(direction: Float64Array, covariances: Sequence[Float64Array]) -> float:
    """Return the distance at which clusters with `covariances` are placed along the unit vector `direction`."""
    lengths = [np.sqrt(item.trace()) + np.sqrt(abs(direction @ item @ direction)) for item in covariances]
    return PLACEMENT_DISTANCE * float(max(lengths))


def is_step_current(step: Float64Array, covariances: Sequence[Float64Array]) -> bool:
    """Return whether `step` has nearly the length at which clusters with `covariances` are placed in its direction."""
    length = max(float(np.linalg.norm(step)), 1e-300)
    return 1 / MAX_STEP_RATIO < length / compute_step_length(step / length, covariances) < MAX_STEP_RATIO


def _covers_cluster(translation: Translation, cluster: _Cluster) -> bool:
    low, high, box = translation.low.ravel()[:AXIS_COUNT], translation.high.ravel()[:AXIS_COUNT], cluster.get_box()
    return bool(((low <= box) & (box <= high)).all())
