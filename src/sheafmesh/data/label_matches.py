"""Tests whether two clusters of a sensor's readings each explain their own labels, and at which scale.

`origins.py` and `magnification.py` then place both clusters in one frame, so that all of their rows train.
journal/unit-changes.md has the measurements.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from sheafmesh.data import frames
from sheafmesh.data.duplicates import Matrix, compute_squared_distances
from sheafmesh.data.scenes import Indices
from sheafmesh.data.sites import MIN_GAIN_Z
from sheafmesh.data.sketches import standardize_labels
from sheafmesh.data.subsampling import subsample_rows
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import find_labelled_rows

# The newest rows cover this fraction of the earlier labels' variance that as many earlier rows cover.
MIN_LABEL_COVERAGE = 0.8
_SPACING_QUANTILE = 1 / 6  # Of the pairs of rows. Only the nearest are compared.
_MIN_TESTED_ROW_COUNT = 16
_MAX_TESTED_ROW_COUNT = 512
_NEARBY_ROW_COUNT = 16
_MAX_CLASS_COUNT = 8  # So few labels cover each other by chance.
_MAX_DETAIL_RATIO = 500.0  # Of the site's extent to a small area's. No sensor resolves a smaller one.
_BLOCK_COUNT = 8  # Consecutive rows are correlated, so a row's neighbour is taken from another block.


class LabelMatch(NamedTuple):
    """One task's standardised `labels` of all rows, and its tested rows.

    `covering_rows` are the later rows whose labels are nearest to the earlier ones, or none unless they cover those.
    """

    labels: Matrix
    later_rows: Indices
    earlier_rows: Indices
    covering_rows: Indices


def has_other_scale(sketches: Matrix, task_labels: Sequence[FloatArray], narrow: Indices, wide: Indices) -> bool:
    """Return whether each part's readings explain its labels, and `narrow` covers those of `wide` at another scale.

    The reverse counts only if all `narrow` rows came first, since a road also covers the labels of a stop on it.
    """
    if not (forward := list_label_matches(sketches, task_labels, narrow, wide)):
        return False
    backward = list_label_matches(sketches, task_labels, wide, narrow)
    directions = [forward, backward] if narrow[-1] < wide[0] else [forward]
    return bool(backward) and any(all(_shows_other_scale(sketches, item) for item in items) for items in directions)


def list_label_matches(
    sketches: Matrix, task_labels: Sequence[FloatArray], later_rows: Indices, earlier_rows: Indices
) -> list[LabelMatch]:
    """Return a match for each task whose labels of `later_rows` only their own readings explain."""
    matches = []
    for labels in task_labels:
        is_labelled = find_labelled_rows(labels)
        later, earlier = (
            subsample_rows(part[is_labelled[part]], _MAX_TESTED_ROW_COUNT) for part in (later_rows, earlier_rows)
        )
        if min(len(earlier), len(later)) >= _MIN_TESTED_ROW_COUNT:
            values = standardize_labels(labels).astype(np.float64)
            # Equal earlier labels show neither a new unit nor another road.
            if np.ptp(values[earlier], axis=0).any() and _need_own_readings(sketches, values, later, earlier):
                matches.append(LabelMatch(values, later, earlier, _match_earlier_labels(values, later, earlier)))
    return matches


def needs_feature(points: Matrix, task_labels: Sequence[FloatArray], feature_index: int) -> bool:
    """Return whether a task's labels follow twice as well from that column of `points` as from the others.

    Each column is tried alone and with an adjacent one, since a distance over all is mostly that of irrelevant ones.
    """
    starts = range(points.shape[1])
    subsets = [range(start, start + size) for size in (1, 2) for start in starts if start + size <= len(starts)]
    for labels in task_labels:
        rows = subsample_rows(np.flatnonzero(find_labelled_rows(labels)), _MAX_TESTED_ROW_COUNT)
        if len(rows) < _MIN_TESTED_ROW_COUNT:
            continue
        values = standardize_labels(labels[rows]).astype(np.float64)
        scaled = (points[rows] - points[rows].mean(axis=0)) / points[rows].std(axis=0).clip(min=1e-30)
        predictions = [
            values[_find_neighbors(compute_squared_distances(scaled[:, subset], np.arange(len(rows))))]
            for subset in subsets
        ]
        order = np.argsort([np.square(values - item).sum() for item in predictions])
        other = next(predictions[index] for index in order if feature_index not in subsets[index])
        if _explain_better(values, predictions[order[0]], other):
            return True
    return False


def _compute_distances(points: Matrix, queries: Indices, candidates: Indices) -> Matrix:
    """Return the (queries, candidates) squared distances."""
    centred = points[np.append(queries, candidates)] - points[queries].mean(axis=0)
    return compute_squared_distances(centred, np.arange(len(queries)))[:, len(queries) :]


def _match_earlier_labels(labels: Matrix, current: Indices, earlier: Indices) -> Indices:
    """Return the `current` rows whose labels are nearest to the `earlier` ones, or none unless they cover those.

    A label is covered if the nearest label of its nearest match is close to it. That also holds between beam indices
    and powers, which are far apart themselves.
    """
    rng = np.random.default_rng(0)
    own_rows, probes = np.array_split(rng.permutation(earlier), 2)
    variance = labels[probes].var(axis=0).sum()

    def find_nearest_rows(queries: Indices, candidates: Indices) -> Indices:
        distances = compute_squared_distances(labels[np.append(queries, candidates)], np.arange(len(queries)))
        distances = distances[:, len(queries) :]
        return np.asarray(candidates[(distances + 1e-6 * variance * rng.random(distances.shape)).argmin(axis=1)])

    def compute_coverage(matches: Indices) -> float:
        errors = labels[probes] - labels[find_nearest_rows(matches, probes)]
        return float(2 * variance - np.square(errors).sum(axis=1).mean())

    matches = find_nearest_rows(probes, current)
    own_coverage = compute_coverage(find_nearest_rows(probes, own_rows[: len(current)]))
    return np.unique(matches) if compute_coverage(matches) > MIN_LABEL_COVERAGE * own_coverage > 0 else matches[:0]


def _need_own_readings(points: Matrix, labels: Matrix, current: Indices, earlier: Indices) -> bool:
    """Return whether the nearest `current` readings explain those rows' labels, and twice as well as `earlier` ones."""
    rows, count = np.append(current, earlier), len(current)
    distances = compute_squared_distances(points[rows] - points[current].mean(axis=0), np.arange(count))
    own_rows, other_rows = _find_neighbors(distances[:, :count]), distances[:, count:].argmin(axis=1)
    return _explain_better(labels[current], labels[current[own_rows]], labels[earlier[other_rows]])


def _find_neighbors(distances: Matrix) -> Indices:
    """Return each row's nearest one in another block, from their square matrix of `distances`."""
    blocks = np.arange(len(distances)) * _BLOCK_COUNT // len(distances)
    return np.asarray(np.where(blocks == blocks[:, None], np.inf, distances).argmin(axis=1))


def _explain_better(labels: Matrix, own: Matrix, other: Matrix) -> bool:
    """Return whether the predictions `own` explain `labels`, and twice as well as `other`."""
    labels, own, other = (values - labels[0] for values in (labels, own, other))  # Equal labels are then exactly 0.
    labels, own, other = (values - labels.mean(axis=0) for values in (labels, own, other))
    own_products, other_products = np.vecdot(labels, own), np.vecdot(labels, other)
    # The earlier readings nearest to far larger ones are the extremes, whose labels have large products and errors.
    own_error, other_error = (np.square(labels - values).sum() for values in (own, other))
    is_better = own_products.sum() > 2 * other_products.sum() or 2 * own_error < other_error
    return bool(is_better and own_products.sum() > MIN_GAIN_Z * np.linalg.norm(own_products))


def _sort_by_variance(points: Matrix, *parts: Indices) -> list[Indices]:
    return sorted(parts, key=lambda rows: points[rows].var(axis=0).sum())


def _may_be_detail(points: Matrix, match: LabelMatch) -> bool:
    """Return whether the narrower part of `match` may be a small area of the site, in the same unit.

    At the edge of an obstacle, such an area has all labels of the site, and only its own readings resolve them.
    """
    labels = match.labels
    narrow, wide = _sort_by_variance(points, match.later_rows, match.earlier_rows)
    narrow_extent, wide_extent = (
        np.quantile(
            np.linalg.norm(points[rows] - np.median(points[rows], axis=0), axis=1), frames.PARAMETERS.outlier_quantile
        )
        for rows in (narrow, wide)
    )
    if wide_extent > _MAX_DETAIL_RATIO * narrow_extent > 0:
        return False
    distances = np.square(points[wide] - np.median(points[narrow], axis=0)).sum(axis=1)
    nearby = wide[distances.argsort()[:_NEARBY_ROW_COUNT]]
    # The run's ends are inexact, so each part may have a few rows of the other.
    middle = len(nearby) // 2
    radius = np.sort(_compute_distances(points, nearby[[middle]], wide)[0])[len(nearby) - 1]
    is_inside = np.sort(distances)[middle] <= 2 * radius
    if is_inside and len(_match_earlier_labels(labels, nearby, narrow)):
        return True
    # The site's rows may have missed a small or a new obstacle. So a few classes must also have the same layout.
    frequencies = np.unique(labels[wide], axis=0, return_counts=True)[1] / len(wide)
    return bool(frequencies @ frequencies > 1 / _MAX_CLASS_COUNT) and not _have_same_layout(
        points, labels, narrow, wide
    )


def _have_same_layout(points: Matrix, labels: Matrix, first: Indices, second: Indices) -> bool:
    """Return whether the nearest `second` rows predict the `first` labels, once each part has its own frame."""
    first, second = (_remove_outliers(points, rows) for rows in (first, second))
    parts = [points[rows] - points[rows].mean(axis=0) for rows in (first, second)]
    centred = labels[first] - labels[first].mean(axis=0)
    for axis in (None, 0):  # The features have one unit, or each has its own.
        scaled = np.vstack([part / part.std(axis=axis).clip(min=1e-30) for part in parts])
        distances = _compute_distances(scaled, np.arange(len(first)), np.arange(len(first), len(scaled)))
        errors = labels[first] - labels[second[distances.argmin(axis=1)]]
        if np.square(errors).sum() < np.square(centred).sum():  # That is half the error of random rows.
            return True
    return False


def _remove_outliers(points: Matrix, rows: Indices) -> Indices:
    distances = np.linalg.norm(points[rows] - np.median(points[rows], axis=0), axis=1)
    return np.asarray(
        rows[distances <= frames.PARAMETERS.outlier_ratio * np.quantile(distances, frames.PARAMETERS.outlier_quantile)]
    )


def _shows_other_scale(points: Matrix, match: LabelMatch) -> bool:
    return any(_compare_spacings(points, match)) and not _may_be_detail(points, match)


def _compare_spacings(points: Matrix, match: LabelMatch) -> list[bool]:
    """Return whether the parts differ in a low quantile of their distances, and in that for equal label changes.

    A change of unit alters both. Many roads in one part distort the first, and roads with unequal beams the second.
    """
    curves = []
    for rows in (match.covering_rows, match.earlier_rows):
        if len(rows := rows[np.unique(points[rows], axis=0, return_index=True)[1]]) < 2:
            return [False]
        pairs = np.triu_indices(len(rows), 1)
        distances, differences = (
            compute_squared_distances(values[rows] - values[rows[0]], np.arange(len(rows)))[pairs]
            for values in (points, match.labels)
        )
        order = distances.argsort()[: math.ceil(_SPACING_QUANTILE * len(distances))]
        means = differences[order].cumsum() / np.arange(1, len(order) + 1) / max(differences.mean(), 1e-30)
        curves.append((distances[order], means))
    level = min(means[-1] for _, means in curves)
    spacings = [distances[[-1, np.flatnonzero(means <= level).max(initial=0)]] for distances, means in curves]
    return list(np.max(spacings, axis=0) > (frames.PARAMETERS.outlier_ratio / 2) ** 2 * np.min(spacings, axis=0))
