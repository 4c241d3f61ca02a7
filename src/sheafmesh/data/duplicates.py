"""Finds samples that were stored again, and estimates how many distinct scenes some readings show.

journal/sample-buffer.md has the measurements.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.sketches import DIGEST_SKETCH_SIZE
from sheafmesh.storage.types import SampleBatch

Matrix = NDArray[np.float64]
Digests = NDArray[np.uint64]

# A label or a reading with this many distinct values is a measurement, which does not recur by chance.
_MEASURED_VALUE_COUNT = 8
# So is any reading with a fraction among up to this many, where `recall_head.py` also answers the stops of a route.
MAX_RECALLED_ROW_COUNT = 192
# Other samples that all recur may be copies, or such stops. This many of each serve both,
_MAX_AMBIGUOUS_REPEATS = 3
# unless the node has fewer distinct readings than this, which are then the codes of some states.
_MIN_COPIED_READING_COUNT = 16


@dataclass(frozen=True)
class ClusterParameters:
    """The constants of `estimate_cluster_count`."""

    # Readings are near-duplicates within this fraction of the RMS distance of all readings from their median.
    near_duplicate_radius: float = 0.03
    # A row's `k` nearest rows are isolated if, after `k * straggler_fraction` more, the next is `min_gap_ratio` times
    # as far as the last, and that ratio to the power `k` reaches `min_gap_odds`, which rules out chance.
    min_gap_ratio: float = 1.5
    min_gap_odds: float = 50.0
    straggler_fraction: float = 1 / 8
    # Isolated rows are one scene if their labels vary by less than this fraction of all labels' variance,
    max_label_variance_fraction: float = 0.1
    # or if their principal components vary by less than this multiple of the white noise's variance.
    max_noise_ratio: float = 2.0
    min_other_fraction: float = 0.05
    min_noise_dimension_count: int = 16
    max_probe_rows: int = 256


PARAMETERS = ClusterParameters()


def rank_rows(groups: NDArray[np.integer], priorities: NDArray[np.number] | None = None) -> NDArray[np.intp]:
    """Return each row's rank among those with its value of `groups`, by ascending `priorities` or newest first."""
    order = np.lexsort((-np.arange(len(groups)) if priorities is None else priorities, groups))
    ranks = np.empty(len(groups), np.intp)
    ranks[order] = np.arange(len(groups)) - groups[order].searchsorted(groups[order])
    return ranks


def find_copied_rows(
    reading_digests: Digests, label_digests: Digests, samples: SampleBatch, sketches: Iterable[Matrix]
) -> NDArray[np.bool_]:
    """Return which rows are an earlier one that was stored again. They would outweigh the heads' regularisation.

    If any reading occurs with different labels, readings recur by nature, as on a fixed route, and no row is a copy.
    """
    _, first_rows, inverse = np.unique(reading_digests, return_index=True, return_inverse=True)
    is_copy = np.zeros(len(inverse), np.bool_)
    if len(first_rows) < len(inverse) and np.array_equal(label_digests, label_digests[first_rows[inverse]]):
        is_copy = _find_measured_rows(samples, sketches, first_rows)[inverse]
        for readings in samples.inputs.values() if len(first_rows) <= MAX_RECALLED_ROW_COUNT else ():
            is_copy |= np.array([(readings[row] > np.floor(readings[row])).any() for row in first_rows])[inverse]
        if len(first_rows) >= _MIN_COPIED_READING_COUNT and np.median(np.bincount(inverse)) > _MAX_AMBIGUOUS_REPEATS:
            is_copy |= rank_rows(inverse, np.arange(len(inverse))) >= _MAX_AMBIGUOUS_REPEATS
        is_copy[first_rows] = False
    return is_copy


def find_possible_stops(
    samples: SampleBatch, sketches: Iterable[Matrix], copy_counts: NDArray[np.intp]
) -> NDArray[np.intp]:
    """Return the recalled rows that may be the stops of a route. Their held-out predictions are never served."""
    rows = np.flatnonzero(copy_counts * (len(samples) <= MAX_RECALLED_ROW_COUNT))
    return rows[~_find_measured_rows(samples, sketches, rows)]


def _find_measured_rows(samples: SampleBatch, sketches: Iterable[Matrix], rows: NDArray[np.intp]) -> NDArray[np.bool_]:
    is_measured = np.zeros(len(rows), np.bool_)
    arrays: list[NDArray[np.floating]] = [*samples.labels.values(), *sketches]
    for values in arrays:
        value_counts = 1 + np.count_nonzero(np.diff(np.sort(np.abs(values[rows]).astype(np.float32))) > 0, axis=1)
        is_measured |= value_counts >= _MEASURED_VALUE_COUNT
    return is_measured


def estimate_cluster_count(sketches: Matrix, labels: Matrix) -> int:
    """Return the sum over rows of 1 / (the rows of the same scene), estimated from some of the rows.

    `sketches` and `labels` are finite, and noise that is white in the readings is white in `sketches`.
    """
    if not len(sketches):
        return 0
    deviations, probes = sketches - np.median(sketches, axis=0), _draw_probes(len(sketches))
    sizes = np.maximum(_count_near_duplicates(deviations, probes), list_cluster_sizes(deviations, labels)[-1][probes])
    return max(round(len(sketches) * float(np.mean(1 / sizes))), 1)


def list_cluster_sizes(deviations: Matrix, labels: Matrix) -> list[NDArray[np.intp]]:
    """Return the row count of each row's isolated scene, or 1 if that has no probe. `deviations` are about centred.

    A second estimate follows if further scenes show without the white noise.
    """
    probes = _draw_probes(len(deviations))
    labels = labels - labels[0]  # Equal labels then have a variance of exactly 0.
    sizes = _count_repeats(deviations, labels, probes, 0)
    signal, noise_variance = _remove_white_noise(deviations)
    if signal.size:
        # A small vehicle is below the noise too, so the frames of any fixed sensor have one large cluster: its
        # background. The clusters are static scenes only if most of the other rows are in clusters as well.
        noisy_sizes = _count_repeats(signal, labels, probes, noise_variance)
        other_fraction, single_fraction = 1 - noisy_sizes.max() / len(deviations), np.mean(noisy_sizes[probes] == 1)
        if other_fraction - single_fraction > max(single_fraction, PARAMETERS.min_other_fraction):
            return [sizes, np.maximum(sizes, noisy_sizes)]
    return [sizes]


def _draw_probes(row_count: int) -> NDArray[np.intp]:
    return np.random.default_rng(0).permutation(row_count)[: PARAMETERS.max_probe_rows]


def compute_squared_distances(points: Matrix, probes: NDArray[np.intp]) -> Matrix:
    """Return those of the rows at `probes` from all rows."""
    distances, squared_norms = -2 * points[probes] @ points.T, np.square(points).sum(axis=1)
    distances += squared_norms
    distances += squared_norms[probes, None]
    return np.maximum(distances, 0, out=distances)


def _count_near_duplicates(deviations: Matrix, probes: NDArray[np.intp]) -> NDArray[np.intp]:
    # Fewer, denser sums keep most of a sparse reading's values from being zero in nearly all rows.
    size = min(deviations.shape[1], DIGEST_SKETCH_SIZE)
    deviations = np.stack([deviations[:, start::size].sum(axis=1) for start in range(size)], axis=1)
    # A quantile is the unit, so that neither outliers nor a feature's units set the radius.
    units = np.quantile(np.abs(deviations[probes]), 0.68, axis=0)
    units = np.where(units > 0, units, np.abs(deviations).max(axis=0))
    points = deviations[:, units > 0] / units[units > 0]
    is_near = compute_squared_distances(points, probes) <= PARAMETERS.near_duplicate_radius**2 * points.shape[1]
    return np.asarray(is_near.sum(axis=1).clip(min=1))


def _remove_white_noise(deviations: Matrix) -> tuple[Matrix, float]:
    """Return the principal components above the Marchenko-Pastur edge, and the noise's variance in them together."""
    rank = min(len(deviations) - 1, deviations.shape[1])
    if rank < PARAMETERS.min_noise_dimension_count:
        return deviations[:, :0], 0
    centred, long_side = deviations - deviations.mean(axis=0), max(len(deviations) - 1, deviations.shape[1])
    eigenvalues, directions = np.linalg.eigh(centred.T @ centred / long_side)
    aspect_ratio = rank / long_side
    noise_variance = float(np.median(eigenvalues[-rank:])) / (1 - aspect_ratio / 3)
    is_signal = eigenvalues > noise_variance * (1 + aspect_ratio**0.5) ** 2
    return centred @ directions[:, is_signal], noise_variance * int(is_signal.sum())


def _count_repeats(points: Matrix, labels: Matrix, probes: NDArray[np.intp], noise_variance: float) -> NDArray[np.intp]:
    """Return the row count of the largest probed scene that contains each row, or 1 if there is none."""
    sizes, max_label_variance = (
        np.ones(len(points), np.intp),
        PARAMETERS.max_label_variance_fraction * labels.var(axis=0).sum(),
    )
    refused_clusters = set()
    # Two noisy readings of one scene have a mean squared distance of twice `noise_variance`.
    for index, members in _find_isolated_clusters(compute_squared_distances(points, probes), 2 * noise_variance):
        if len(members) > sizes[probes[index]] and (key := hash(members.tobytes())) not in refused_clusters:
            is_noise = points[members].var(axis=0).sum() < PARAMETERS.max_noise_ratio * noise_variance
            if is_noise or labels[members].var(axis=0).sum() < max_label_variance:
                sizes[members] = np.maximum(sizes[members], len(members))
            else:
                refused_clusters.add(key)
    return sizes


def _find_isolated_clusters(distances: Matrix, min_distance: float) -> Iterator[tuple[int, NDArray[np.intp]]]:
    """Yield the index of a probe and the rows inside each gap in its squared `distances`, from the outermost gap on."""
    ordered, ranks = np.sort(distances, axis=1), np.arange(1, distances.shape[1] - 1)
    next_ranks = np.minimum(ranks + 1 + (PARAMETERS.straggler_fraction * ranks).astype(np.intp), len(ranks) + 1)
    min_ratios = np.maximum(PARAMETERS.min_gap_odds ** (1 / ranks), PARAMETERS.min_gap_ratio)
    is_gap = ordered[:, next_ranks] > np.square(min_ratios) * np.maximum(ordered[:, ranks], min_distance)
    for index in np.flatnonzero(is_gap.any(axis=1)).tolist():
        runs = np.flatnonzero(np.diff(is_gap[index], prepend=False, append=False)).reshape(-1, 2)
        for start, stop in runs[::-1]:
            edge = ordered[index, ranks[start] : next_ranks[stop - 1] + 1]
            radius = edge[np.argmax(np.diff(edge) / np.maximum(edge[1:], np.finfo(float).tiny))]
            yield index, np.flatnonzero(distances[index] <= radius)


def locate_rows(earlier_keys: Digests, keys: Digests) -> NDArray[np.intp]:
    """Return the index of each of `earlier_keys` among `keys`, or -1."""
    indices = np.full(len(earlier_keys), -1)
    _, earlier_rows, rows = np.intersect1d(earlier_keys, keys, return_indices=True)
    indices[earlier_rows] = rows
    return indices
