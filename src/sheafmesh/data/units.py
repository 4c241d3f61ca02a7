"""Finds the readings that a sensor gave in another unit than its newest ones.

Where the two kinds overlap, or are too large for `magnification.py`, no input stage resolves both. The earlier kind
then does not train. It stays in the buffer and the store, and the rule has no state: if the sensor returns to the
earlier unit, those readings train again.

A parked vehicle, a slow drive, a distant road and new classes also differ from the other readings. The labels tell them
from a change of unit, after which other readings explain the same labels (journal/unit-changes.md). Readings that
differ only in their origin all train, since they may be of a second road (`origins.py`).
"""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data import frames
from sheafmesh.data.duplicates import Matrix, compute_squared_distances
from sheafmesh.data.frames import Statistics
from sheafmesh.data.scenes import Indices
from sheafmesh.data.sites import MIN_GAIN_Z, MIN_ROW_COUNT
from sheafmesh.data.sketches import standardize_labels
from sheafmesh.data.subsampling import subsample_rows
from sheafmesh.storage.ragged import build_ragged, is_ragged
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks import find_labelled_rows

CENTRE_ROW_COUNT = 15
# The newest rows cover this fraction of the earlier labels' variance that as many earlier rows cover.
MIN_LABEL_COVERAGE = 0.8
_MAX_OUTLIER_FRACTION = 1 / 16  # A frame ignores so few distant rows, so they can train.
_SPACING_QUANTILE = 1 / 6  # Of the pairs of rows. Only the nearest are compared.
_MIN_TESTED_ROW_COUNT = 16
_MAX_TESTED_ROW_COUNT = 512
_FIRST_ROW_COUNTS = (64, 128, 256, 512)
_NEARBY_ROW_COUNT = 16
_MAX_POSITION_SIZE = 3
_MIN_GAP_RATIO = 3.0  # To the median distance between neighbours.
_MAX_GAP_RATIO = 2.0  # To the extent of the narrower part.
_MIN_RETURN_GAIN = 3.0  # In variances of the labels, times the root of the number of predicted rows.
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


def find_outdated_readings(
    readings: Readings,
    sketches: Matrix,
    task_labels: Sequence[FloatArray],
    compute_statistics: Callable[[Indices], Statistics | None],
) -> NDArray[np.bool_]:
    """Return which rows, oldest first, are in an earlier unit. `sketches` are NaN for a missing reading.

    Each task whose labels the newest readings explain must show the change. `compute_statistics` takes row indices,
    and applies the input stage's translations.
    """
    rows, is_outdated = np.flatnonzero(~np.isnan(sketches[:, :1]).all(axis=1)), np.zeros(len(sketches), np.bool_)
    for earlier, later in _list_candidates(sketches, task_labels, rows):
        probes = [readings[row] for row in np.append(subsample_rows(rows, CENTRE_ROW_COUNT), rows[-1])]
        if all(map(_is_8_bit, probes)) and any(len(np.unique(probe[probe > 0])) > 1 for probe in probes):
            break  # The format fixes their unit, so dark frames are no other unit. It does not fix a mask's one value.
        matches = list_label_matches(sketches, task_labels, later, earlier)
        if matches and all(
            _shows_other_scale(sketches, match, all)
            and _differ_in_scale(compute_statistics(match.covering_rows), compute_statistics(match.earlier_rows))
            for match in matches
        ):
            is_position = readings[0].size <= _MAX_POSITION_SIZE
            is_outdated[earlier] = not (
                is_position and _lie_side_by_side(sketches, earlier, np.setdiff1d(rows, earlier))
            )
            break
    return is_outdated


def has_other_scale(sketches: Matrix, task_labels: Sequence[FloatArray], narrow: Indices, wide: Indices) -> bool:
    """Return whether each part's readings explain its labels, and `narrow` covers those of `wide` at another scale.

    The reverse counts only if all `narrow` rows came first, since a road also covers the labels of a stop on it.
    """
    if not (forward := list_label_matches(sketches, task_labels, narrow, wide)):
        return False
    backward = list_label_matches(sketches, task_labels, wide, narrow)
    directions = [forward, backward] if narrow[-1] < wide[0] else [forward]
    return bool(backward) and any(
        all(_shows_other_scale(sketches, item, any) for item in items) for items in directions
    )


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


def remove_readings(readings: Readings, is_removed: NDArray[np.bool_]) -> Readings:
    """Return a copy of `readings` in which the rows of `is_removed` are missing."""
    if is_ragged(readings):
        missing = np.full((1, *readings[0].shape[1:]), np.nan, np.float16)
        return build_ragged([missing if flag else row for row, flag in zip(readings, is_removed, strict=True)])
    return np.where(is_removed.reshape(-1, *[1] * (readings.ndim - 1)), np.float16("nan"), readings)


def _list_candidates(
    points: Matrix, task_labels: Sequence[FloatArray], rows: Indices
) -> Iterator[tuple[Indices, Indices]]:
    """Yield the parts of `rows` that may be in an earlier unit, each with later rows that may show it.

    A parked vehicle or a run of equal labels would dominate all later rows. So the first ones after the change are
    tested too, and the rows before that run, unless the sensor has since returned to the earlier unit.
    """
    parts = []
    for is_earlier in _list_deviating_runs(points[rows]):
        run = rows[is_earlier]
        older, newer = rows[rows < run[0]], rows[rows > run[-1]]
        # Rows near the origin look alike in any unit, so a few of them after the run show no return to the older unit.
        if len(older) <= len(newer) or any(_shows_return(points, labels, older, run, newer) for labels in task_labels):
            yield run, rows[~is_earlier]
        prefix = rows[: np.flatnonzero(is_earlier)[-1] + 1]
        parts += [run, *(prefix[mask] for mask in _list_deviating_runs(points[prefix]))]
    for earlier in parts:
        later, newest = rows[rows > earlier[-1]], rows[-CENTRE_ROW_COUNT:]
        first_distances, earlier_distances = (
            _compute_distances(points, newest, part).min(axis=1)
            for part in (later[:MIN_ROW_COUNT], subsample_rows(earlier, _MAX_TESTED_ROW_COUNT))
        )
        if np.mean(first_distances < earlier_distances) > 1 / 2:
            yield from ((earlier, later[:count]) for count in _FIRST_ROW_COUNTS if count < len(later))


def _shows_return(points: Matrix, labels: FloatArray, *parts: Indices) -> bool:
    """Return whether the first of three `parts` predicts the third's labels clearly better than the second does."""
    is_labelled = find_labelled_rows(labels)
    older, run, newer = (subsample_rows(part[is_labelled[part]], _MAX_TESTED_ROW_COUNT) for part in parts)
    if not min(len(older), len(run), len(newer)):
        return False
    values = standardize_labels(labels).astype(np.float64)
    older_error, run_error = (
        np.square(values[newer] - values[part[_compute_distances(points, newer, part).argmin(axis=1)]]).sum()
        for part in (older, run)
    )
    return bool(run_error - older_error > _MIN_RETURN_GAIN * math.sqrt(len(newer)) * values[run].var(axis=0).sum())


def _compute_distances(points: Matrix, queries: Indices, candidates: Indices) -> Matrix:
    """Return the (queries, candidates) squared distances."""
    centred = points[np.append(queries, candidates)] - points[queries].mean(axis=0)
    return compute_squared_distances(centred, np.arange(len(queries)))[:, len(queries) :]


def _list_deviating_runs(points: Matrix) -> Iterator[NDArray[np.bool_]]:
    """Yield a mask of the run that is furthest from the newest `points`, and then of the one closest to the oldest.

    The first is in a larger unit or at another origin, and the second in a smaller unit.
    """
    if len(points) < 2 * MIN_ROW_COUNT:
        return
    for sign, centre_points in ((1, points[-CENTRE_ROW_COUNT:]), (-1, points[:CENTRE_ROW_COUNT])):
        distances = np.linalg.norm(points - np.median(centre_points, axis=0), axis=1)
        levels = sign * np.log(distances.clip(min=distances.min(where=distances > 0, initial=1e30)))
        sums = np.append(0, np.cumsum(levels - levels.mean()))
        stop = int(np.argmax(sums - np.minimum.accumulate(sums)))
        run = slice(int(sums[: stop + 1].argmin()), stop)
        min_count = max(MIN_ROW_COUNT, _MAX_OUTLIER_FRACTION * len(points) * sign)
        if stop < len(points) and min_count <= stop - run.start <= len(points) - MIN_ROW_COUNT:
            # Half the ratio leaves the decision to `_differ_in_scale`, and still spares most rounds the label tests.
            ratio = math.exp(np.median(levels[run]) - np.median(np.delete(levels, run)))
            if ratio > frames.PARAMETERS.outlier_ratio / 2:
                yield np.isin(np.arange(len(points)), np.arange(run.start, stop))


def _is_8_bit(reading: Readings) -> bool:
    """A missing row widens a column of `uint8` to `float16`."""
    return reading.dtype in (np.uint8, np.float16) and np.array_equal(reading, reading.round().clip(0, 255))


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


def _lie_side_by_side(points: Matrix, *parts: Indices) -> bool:
    """Return whether the narrower of two `parts` lies outside the wider one, but too near to it for `magnification.py`.

    Its labels then contradict none, and one frame resolves both, as for a side road.
    """
    narrow, wide = _sort_by_variance(points, *(subsample_rows(rows, _MAX_TESTED_ROW_COUNT) for rows in parts))
    distances = _compute_distances(points, wide, wide)
    spacing = np.median(distances[np.arange(len(wide)), _find_neighbors(distances)])
    gap = np.median(_compute_distances(points, narrow, wide).min(axis=1))
    extent = np.median(_compute_distances(points, narrow, narrow).max(axis=1))
    return bool(_MIN_GAP_RATIO**2 * spacing < gap < _MAX_GAP_RATIO**2 * extent)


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


def _shows_other_scale(points: Matrix, match: LabelMatch, combine_tests: Callable[[list[bool]], bool]) -> bool:
    """`combine_tests` is `all` for a verdict that removes readings, and `any` for one that only magnifies them."""
    return combine_tests(_compare_spacings(points, match)) and not _may_be_detail(points, match)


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


def _differ_in_scale(first: Statistics | None, second: Statistics | None) -> bool:
    """Return whether the readings behind one of the statistics would be outliers of the other's at the same origin."""
    if first is None or second is None:
        return False
    is_coordinate = first.find_world_coordinates() & second.find_world_coordinates()
    is_compared = is_coordinate | ~is_coordinate.any()  # The altitude of a level road varies less in any unit.
    low, high = sorted(float(item.variance[is_compared].mean()) for item in (first, second))
    return high > frames.PARAMETERS.outlier_ratio**2 * low
