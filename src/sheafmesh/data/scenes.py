"""Finds the rows that repeat one scene: equal readings, and the noisy readings of a sensor that stands still.

A static scene is a peak in the density of the readings, in which the readings do not explain the labels, and which
lasts for many consecutive rows. No rule depends on the units, or on the fraction of the rows that the peak holds.
Noise that is too wide for a peak is found as a longer run, in which one coordinate rests and the labels vary little.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.duplicates import Digests, Matrix, compute_squared_distances
from sheafmesh.data.subsampling import select_spread_indices

Indices = NDArray[np.intp]


@dataclass(frozen=True)
class SceneParameters:
    """journal/bugs/parked-vehicle.md gives the reasons for the values."""

    min_row_count: int = 64
    probe_count: int = 64
    # A ball is a peak if one of `radius_ratio` times its radius has at most `max_growth` times its rows,
    radius_ratio: float = 2.0
    max_growth: float = 1.25
    # and this many other rows are spread more widely than that.
    min_other_row_count: int = 16
    min_static_fraction: float = 7 / 8  # Of `min_row_count` consecutive rows.
    min_surrounding_fraction: float = 0.7
    passing_variance_ratios: tuple[float, float] = (1.5, 3.0)  # Of readings and of labels, to those typical of a peak.
    # Labels with this fraction of the other rows' variance are constant.
    constant_variance_ratio: float = 0.05
    # Other labels must not correlate with those of the nearest readings. That test is weak for a reading of many
    # values, whose labels must therefore also vary less than the other rows'.
    max_label_correlation: float = 0.15
    max_small_reading_size: int = 16
    max_variance_ratio: float = 0.6
    min_explained_fraction: float = 0.05  # Beyond chance, by a linear fit on the ranks of the readings.
    min_explained_row_count: int = 16  # As a fraction of the rows, it makes that fit significant.
    # A label is atypical if its squared distance from the peak's median label is this many times the median one.
    atypical_label_ratio: float = 4.0
    # Such rows show an object if the mean rank of their readings' distances from the peak's centre differs from the
    # other rows' by this fraction of the rows, and by this many standard errors.
    min_rank_difference: float = 0.25
    min_rank_z: float = 4.0
    min_scattered_correlation: float = 0.5
    correlation_row_count: int = 256
    correlation_block_count: int = 8
    # A coordinate rests while each `min_row_count` rows are within this fraction of its range, in RMS, of their mean.
    resting_range_fraction: float = 1 / 8
    # Of any coordinate, as a deviation over its range. Normal noise has about 0.15, and a straight road 0.29.
    max_noise_spread: float = 0.2
    # Most rows of some block lie beyond this quantile of a run's deviations. Heavy tails widen only the range.
    noise_quantile: float = 0.85
    min_resting_row_count: int = 256
    min_stationary_row_count: int = 1_024
    stop_split_count: int = 2  # Such a run may consist of 2 to this power stops.


PARAMETERS = SceneParameters()


def find_scenes(reading_digests: Digests, sketches: Sequence[Matrix], label_sketches: Matrix) -> Indices:
    """Return, for each row, the index of the first row of its scene. A sensor's `sketches` are NaN if it is missing."""
    peaks = np.full(len(reading_digests), -1)
    if len(peaks) >= PARAMETERS.min_row_count + 2 * PARAMETERS.min_other_row_count:
        for points in (scalings := list(_scale_sketches(sketches))):
            _mark_peaks(points, label_sketches, peaks)
        if scalings and len(peaks) > PARAMETERS.min_resting_row_count:
            _mark_resting_runs(scalings[-1], label_sketches, peaks)
    if (peaks >= 0).any():
        _unmark_small_objects(scalings[0], label_sketches, peaks)
        _mark_outlying_repeats(label_sketches, peaks)
        is_static = _find_long_runs(peaks >= 0)
        # Readings that only ever alternate between some peaks are a distribution of well separated classes.
        if np.count_nonzero(~is_static) < PARAMETERS.min_other_row_count:
            is_static = _find_long_runs((peaks >= 0) & (np.diff(peaks, prepend=-1) == 0))
        reading_digests = np.where(is_static & (peaks >= 0), reading_digests[peaks], reading_digests)
    return find_first_rows(reading_digests)


def find_first_rows(groups: NDArray[np.integer]) -> Indices:
    """Return, for each row, the index of the first row with its value of `groups`."""
    _, first_rows, inverse = np.unique(groups, return_index=True, return_inverse=True)
    return first_rows[inverse]


def _unmark_small_objects(points: Matrix, labels: Matrix, peaks: Indices) -> None:
    """Remove the rows from a peak whose labels follow from their distance to its centre.

    A small object at a varying index has no near neighbour and no linear effect, but always adds to that distance.
    """
    for peak in np.unique(peaks[peaks >= 0]).tolist():
        rows = np.flatnonzero(peaks == peak)
        radii, squares = (
            np.square(item - np.median(item, axis=0)).sum(axis=1) for item in (points[rows], labels[rows])
        )
        if (is_atypical := squares > PARAMETERS.atypical_label_ratio * np.median(squares)).any():
            ordered = np.sort(radii)
            ranks = (ordered.searchsorted(radii) + ordered.searchsorted(radii, "right")) / (2 * len(rows))
            difference = ranks[is_atypical].mean() - ranks[~is_atypical].mean()
            standard_error = (12 * is_atypical.sum() * (1 - is_atypical.mean())) ** -0.5
            if abs(difference) > max(PARAMETERS.min_rank_difference, PARAMETERS.min_rank_z * standard_error):
                peaks[rows[is_atypical == (difference > 0)]] = -1


def _mark_outlying_repeats(labels: Matrix, peaks: Indices) -> None:
    """Add to a peak the rows among its own that have its labels. Heavy-tailed noise has moved their readings."""
    window = np.ones(PARAMETERS.min_row_count) / PARAMETERS.min_row_count
    for peak in np.unique(peaks[peaks >= 0]).tolist():
        is_member = peaks == peak
        squares = np.square(labels - labels[is_member].mean(axis=0)).sum(axis=1)
        is_among = np.convolve(is_member, window, "same") >= PARAMETERS.min_surrounding_fraction
        peaks[(peaks < 0) & is_among & (squares <= 2 * np.quantile(squares[is_member], 0.9))] = peak


def _find_long_runs(is_selected: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which rows lie in a window of `min_row_count` rows of which nearly all are selected."""
    window = np.ones(PARAMETERS.min_row_count)
    is_full = np.convolve(is_selected, window, "valid") >= PARAMETERS.min_static_fraction * len(window)
    return np.convolve(is_full, window) > 0


def _scale_sketches(sketches: Sequence[Matrix]) -> Iterator[Matrix]:
    """Yield the rows as points, with one scale for each sensor, and then with one for each value, for mixed units."""
    parts, margin = [], PARAMETERS.min_other_row_count // 2
    for values in sketches:
        ordered = np.sort(values[~np.isnan(values[:, 0])].T.copy())
        if ordered.shape[1] > 2 * margin:
            deviations = np.nan_to_num(values - ordered[:, ordered.shape[1] // 2], copy=False)
            ranges = ordered[:, -1 - margin] - ordered[:, margin]
            if ranges.any():
                parts.append((deviations[:, ranges > 0], ranges[ranges > 0]))
    if parts:
        yield np.hstack([deviations / np.linalg.norm(ranges) for deviations, ranges in parts])
        yield np.hstack([deviations / (ranges * len(ranges) ** 0.5) for deviations, ranges in parts])


def _mark_peaks(points: Matrix, labels: Matrix, peaks: Indices) -> None:
    """Set the entries of `peaks` that are -1 and lie in a static peak to the index of one row of that peak."""
    last_rank = len(points) - PARAMETERS.min_other_row_count
    probes = np.arange(0, len(points), max(len(points) // PARAMETERS.probe_count, PARAMETERS.min_row_count // 2))
    distances = compute_squared_distances(points, probes)
    ordered, ranks = np.sort(distances), np.arange(PARAMETERS.min_row_count - 1, last_rank)
    limits = PARAMETERS.radius_ratio**2 * ordered[:, ranks]
    is_peak = ordered[:, np.minimum((PARAMETERS.max_growth * ranks).astype(np.intp), last_rank)] > limits
    is_tested = peaks >= 0
    for index in sorted(np.flatnonzero(is_peak.any(axis=1)), key=lambda index: int(is_peak[index].argmax())):
        if not is_tested[probes[index]]:
            limit = limits[index, is_peak[index].argmax()]
            is_member = distances[index] <= limit
            is_tested |= is_member
            if 2 * np.count_nonzero(peaks[is_member] >= 0) > is_member.sum():
                continue  # It is a known peak and its surroundings.
            spreads = np.square(points[~is_member] - np.median(points[~is_member], axis=0)).sum(axis=1)
            if 2 * np.count_nonzero(spreads > limit) >= PARAMETERS.min_other_row_count and _has_static_labels(
                points, labels, is_member
            ):
                is_member[is_member] = ~_find_passing_rows(points[is_member], labels[is_member])
                peaks[is_member & (peaks < 0)] = probes[index]


def _find_passing_rows(points: Matrix, labels: Matrix) -> NDArray[np.bool_]:
    """Return which of a peak's rows are of drives through it: both their readings and their labels spread more."""
    window, is_passing = np.ones(PARAMETERS.min_row_count), np.ones(len(points), np.bool_)
    for values, ratio in zip((points, labels), PARAMETERS.passing_variance_ratios, strict=True):
        squares = np.square(values - values.mean(axis=0)).sum(axis=1)
        variances = np.convolve(squares, window, "same")
        is_passing &= variances > ratio * np.median(variances)
    # The window also covers the first rows after a drive, whose own labels are typical.
    return np.asarray(is_passing & (squares > 2 * np.median(squares)))


def _mark_resting_runs(points: Matrix, labels: Matrix, peaks: Indices) -> None:
    """Set `peaks` to the run's first index for the rows of each long static run that is mostly -1."""
    coordinates = points
    if points.shape[1] > PARAMETERS.max_small_reading_size:
        coordinates = points @ np.linalg.eigh(points.T @ points)[1][:, -2:]
    ranges = np.ptp(coordinates, axis=0).clip(min=1e-30)
    for run in (run for values in coordinates.T for run in _list_resting_runs(values)):
        spread = (coordinates[run].std(axis=0) / ranges).max()
        if np.mean(peaks[run] >= 0) < PARAMETERS.min_static_fraction and spread < PARAMETERS.max_noise_spread:
            variance, other_variance = (rows.var(axis=0).sum() for rows in (labels[run], np.delete(labels, run, 0)))
            # The labels of a slow drive change smoothly, so only the white part of their variance may be large.
            smooth_variance = variance - np.diff(labels[run], axis=0).var(axis=0).sum() / 2
            # Those of vehicles that park side by side follow from the readings, but have no trend.
            is_stationary = len(labels[run]) >= PARAMETERS.min_stationary_row_count and 4 * smooth_variance < variance
            is_stationary = is_stationary and spread < PARAMETERS.resting_range_fraction
            if (
                variance < PARAMETERS.max_variance_ratio * other_variance
                and smooth_variance < PARAMETERS.constant_variance_ratio * other_variance
            ):
                residuals = _subtract_stop_means(points[run], labels[run], PARAMETERS.stop_split_count * is_stationary)
                is_constant = residuals.var(axis=0).sum() < PARAMETERS.constant_variance_ratio * other_variance
                if (is_stationary and is_constant) or _are_labels_independent(points[run], residuals):
                    peaks[run] = run.start


def _subtract_stop_means(points: Matrix, labels: Matrix, split_count: int) -> Matrix:
    """Return `labels` less their mean in each part that `split_count` bisections of `points` leave.

    The readings of a few stops explain none of that. Those of a road in a smaller unit still do.
    """
    residuals: Matrix = labels - labels.mean(axis=0)
    if split_count:
        points = points - points.mean(axis=0)
        is_above = points @ np.linalg.svd(points.T @ residuals, full_matrices=False)[0][:, 0] > 0
        for part in filter(np.any, (is_above, ~is_above)):
            residuals[part] = _subtract_stop_means(points[part], labels[part], split_count - 1)
    return residuals


def _list_resting_runs(values: Matrix) -> Iterator[slice]:
    """Yield none if the range of `values` has wide gaps, since outliers may then have set it."""
    margin, size = PARAMETERS.min_other_row_count // 2, PARAMETERS.min_row_count
    ordered = np.sort(values)[margin:-margin]
    limit = PARAMETERS.resting_range_fraction * (ordered[-1] - ordered[0])
    blocks = values[: len(values) // size * size].reshape(-1, size)
    means, variances = blocks.mean(axis=1), blocks.var(axis=1)
    if np.diff(ordered).max() >= 2 * limit or variances.min() >= limit**2:
        return
    start = 0
    for stop in range(len(blocks) + 1):
        if stop == len(blocks) or variances[stop] + (means[stop] - means[start : stop + 1].mean()) ** 2 >= limit**2:
            run = slice(start * size, stop * size)
            if PARAMETERS.min_resting_row_count <= run.stop - run.start <= len(values) - 2 * size:
                deviations = np.abs(blocks - np.median(values[run]))
                if np.median(deviations, axis=1).max() > np.quantile(deviations[start:stop], PARAMETERS.noise_quantile):
                    yield run
            start = stop + 1


def _has_static_labels(points: Matrix, labels: Matrix, is_member: NDArray[np.bool_]) -> bool:
    variance, other_variance = (labels[mask].var(axis=0).sum() for mask in (is_member, ~is_member))
    if variance < PARAMETERS.constant_variance_ratio * other_variance:
        return True
    if _has_scattered_tail(points, labels, is_member):
        return False
    # The test of independence must have the power to refute it for the other rows, which it lacks for glitches.
    if variance >= PARAMETERS.max_variance_ratio * other_variance and (
        points.shape[1] > PARAMETERS.max_small_reading_size
        or _are_labels_independent(points[~is_member], labels[~is_member])
    ):
        return False
    points, labels = points[is_member], labels[is_member]
    return _are_labels_independent(points, labels) and not _has_monotonic_labels(points, labels)


def _has_scattered_tail(points: Matrix, labels: Matrix, is_member: NDArray[np.bool_]) -> bool:
    """Return whether the other rows are only ever scattered among the members, as the tail of one distribution is.

    Vehicles beside a fixed terminal are no tail: their readings clearly explain their labels, or they are separate.
    """
    if np.convolve(~is_member, np.ones(2 * PARAMETERS.min_other_row_count)).max() >= PARAMETERS.min_other_row_count:
        return False
    return int(np.count_nonzero(~is_member)) < PARAMETERS.min_row_count or (
        _are_labels_independent(points[~is_member], labels[~is_member], PARAMETERS.min_scattered_correlation)
        and not _are_other_rows_separate(points, labels, is_member)
    )


def _are_other_rows_separate(points: Matrix, labels: Matrix, is_member: NDArray[np.bool_]) -> bool:
    """Return whether most other rows are within the peak's radius of another, and have labels that its edge lacks.

    A tail is sparser than that, or continues the labels of the outermost members. The members' own labels must have
    no significant trend.
    """
    members, others = np.flatnonzero(is_member), np.flatnonzero(~is_member)
    # A busy road is separate from a distant one too. Its noisy readings explain a small part of its many beams.
    if _has_monotonic_labels(points[members], labels[members], PARAMETERS.min_explained_row_count / len(members)):
        return False
    radii = np.square(points[members] - np.median(points[members], axis=0)).sum(axis=1)
    edge = radii.argsort()[-PARAMETERS.min_row_count :]
    spacings = _compute_distances_to_others(points[others], _select_spaced_rows(len(others))).min(axis=1)
    distances = _compute_distances_to_others(labels, members[edge]).min(axis=0)
    limit = np.quantile(distances[members], PARAMETERS.noise_quantile)
    limit += PARAMETERS.constant_variance_ratio * labels[others].var(axis=0).sum()
    return bool(np.median(spacings) < radii[edge[0]] and np.median(distances[others]) > limit)


def _compute_distances_to_others(values: Matrix, probes: Indices) -> Matrix:
    """Return the squared distances of the rows at `probes` from all rows, and infinity from themselves."""
    distances = compute_squared_distances(values - values.mean(axis=0), probes)
    distances[np.arange(len(probes)), probes] = np.inf
    return distances


def _select_spaced_rows(row_count: int) -> Indices:
    return select_spread_indices(row_count, max(row_count // PARAMETERS.correlation_row_count, 1))


def _has_monotonic_labels(
    points: Matrix, labels: Matrix, min_explained_fraction: float = PARAMETERS.min_explained_fraction
) -> bool:
    """Return whether the ranks of `points` explain `labels` linearly. Differences of rows remove any common drift."""
    changes, label_changes = np.diff(points.argsort(axis=0).argsort(axis=0), axis=0), np.diff(labels, axis=0)
    fitted = changes @ np.linalg.lstsq(changes, label_changes)[0]
    chance_fraction = changes.shape[1] / len(changes)
    min_fraction = min_explained_fraction + 2 * chance_fraction
    return bool(np.vdot(fitted, fitted) > min_fraction * np.vdot(label_changes, label_changes))


def _are_labels_independent(
    points: Matrix, labels: Matrix, max_correlation: float = PARAMETERS.max_label_correlation
) -> bool:
    rows = _select_spaced_rows(len(points))
    points, labels = points[rows] - points[rows].mean(axis=0), labels[rows] - labels[0]
    labels -= labels.mean(axis=0)
    distances = compute_squared_distances(points / points.std(axis=0).clip(min=1e-30), np.arange(len(rows)))
    # The noise of both drifts, so a row's neighbour is taken from another time.
    blocks = np.arange(len(rows)) * PARAMETERS.correlation_block_count // len(rows)
    neighbors = np.where(blocks == blocks[:, None], np.inf, distances).argmin(axis=1)
    return bool(np.vdot(labels, labels[neighbors]) <= max_correlation * np.vdot(labels, labels))
