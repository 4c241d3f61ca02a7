"""Chooses the scale of world coordinates of which a part lie close together, and the others far around them.

The dense part may be a site beside a distant drive, or a fixed terminal beside a road. The coordinates do not tell
which, so the scale is the one whose grid cells explain most of the labels.
"""

from collections.abc import Sequence

import numpy as np

from sheafmesh.data import frames
from sheafmesh.data.frames import Float64Array, Statistics
from sheafmesh.data.stage import LINEAR_LIMIT, Frame

MIN_ROW_COUNT = 32
# A dense part extends to `DENSE_WIDTH_RATIO` times the shortest interval that holds one of these fractions of the rows.
DENSE_FRACTIONS = (1 / 2, 1 / 8)
DENSE_WIDTH_RATIO = 16.0
MIN_SCALE_RATIO = 4.0  # Of all rows to a dense part.
CELL_SIZES = (1 / 4, 1 / 16)  # In standard deviations.
MIN_GAIN_Z = 4.0  # For a change of scale, after which the encoder must adapt.


def list_dense_statistics(values: Float64Array, statistics: Statistics) -> list[Statistics]:
    """Return the statistics of each dense part of the coordinates in `values`, if `statistics` are far wider."""
    points, results = compute_points(values, statistics), []
    ordered, columns = np.sort(points, axis=0), np.arange(points.shape[1])
    feature_axes = [axis for axis, size in enumerate(statistics.mean.shape) if size > 1]
    for count in (int(fraction * len(points)) for fraction in DENSE_FRACTIONS if len(points) > MIN_ROW_COUNT):
        starts = (ordered[count:] - ordered[:-count]).argmin(axis=0)
        low, centre, high = (ordered[starts + offset, columns] for offset in (0, count // 2, count))
        is_coordinate = (high > low) & (frames.PARAMETERS.min_coordinate_deviations * (high - low) < np.abs(centre))
        is_dense = (np.abs(points - centre) <= DENSE_WIDTH_RATIO * (high - low))[:, is_coordinate].all(axis=1)
        if MIN_ROW_COUNT <= is_dense.sum() < len(points):
            dense = frames.compute_statistics(values[is_dense], feature_axes)
            is_wider = statistics.estimate_frame().scale > MIN_SCALE_RATIO * dense.estimate_frame().scale
            if (is_wider & dense.find_world_coordinates()).any():
                results.append(dense)
    return results


def choose_site_statistics(
    values: Float64Array, task_targets: Sequence[Float64Array], candidates: Sequence[Statistics], current: Frame | None
) -> Statistics:
    """Return the candidate nearest to the `current` frame, or else the first, unless another is significantly better.

    The last of `candidates` is of a dense part. `task_targets` are each task's centred ones of the rows of
    `values`, and 0 without a label. Each task is tested on its own rows, and the most significant one decides.
    """
    points, is_coordinate = compute_points(values, candidates[0]), candidates[-1].find_world_coordinates().ravel()
    estimates, best = [statistics.estimate_frame() for statistics in candidates], 0
    if current is not None:
        best = int(np.argmin([np.abs(np.log(frame.scale / current.scale)).sum() for frame in estimates]))
    scaled_points = [((points - offset.ravel()) / scale.ravel())[:, is_coordinate] for offset, scale in estimates]
    task_errors = [
        [np.square(_compute_cell_residuals(scaled[rows], targets[rows])).sum(axis=1) for scaled in scaled_points]
        for targets in task_targets
        if (rows := targets.any(axis=1)).any()
    ]
    for index in range(len(candidates)):
        task_gains = [errors[best] - errors[index] for errors in task_errors]
        scores = [gains.sum() / max(np.linalg.norm(gains), 1e-30) for gains in task_gains]
        if max(scores, default=0) > max(MIN_GAIN_Z, -min(scores, default=0)):
            best = index
    return candidates[best]


def compute_points(values: Float64Array, statistics: Statistics) -> Float64Array:
    """Return each row's mean of each feature of `statistics`, (rows, features)."""
    axes = tuple(axis + 1 for axis, size in enumerate(statistics.mean.shape) if size == 1)
    return np.asarray(np.nanmean(values, axes)).reshape(len(values), -1)


def _compute_cell_residuals(scaled_points: Float64Array, targets: Float64Array) -> Float64Array:
    """Return the centred `targets` less the mean of the other rows of their cell, on the best grid of `CELL_SIZES`."""

    def compute_residuals(cell_size: float) -> Float64Array:
        cells = (scaled_points.clip(-LINEAR_LIMIT, LINEAR_LIMIT) / cell_size).round()
        _, inverse, counts = np.unique(cells, axis=0, return_inverse=True, return_counts=True)
        sums = np.zeros((len(counts), targets.shape[1]))
        np.add.at(sums, inverse, targets)
        return np.asarray(targets - (sums[inverse] - targets) / (counts[inverse, None] - 1).clip(min=1))

    return min(map(compute_residuals, CELL_SIZES), key=lambda residuals: float(np.linalg.norm(residuals)))
