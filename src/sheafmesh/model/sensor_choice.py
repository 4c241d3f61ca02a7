"""Finds the sensors that a task's heads must not fuse. Each still answers the rows that have no other sensor.

- A constant sensor explains nothing, and would only deny the others the heads that were fitted for complete rows.
- A small sensor with an error that is constant along a drive, such as GPS, fits a few drives as well as an exact one,
  and then fails on others. So it is left out if another sensor alone predicts other drives as well, and gains nothing
  from it. The encoders have memorised all drives, so the test uses the labels of the nearest readings themselves.
  Without other drives, or their order, it is left out if a sensor of a few values comes near it on all rows.

journal/bugs/drifting-position.md has the measurements.
"""

from itertools import permutations, product

import numpy as np
import torch
from numpy.typing import NDArray

from sheafmesh.data.duplicates import Matrix, compute_squared_distances
from sheafmesh.data.subsampling import subsample_rows
from sheafmesh.model.fusion import fuse_embeddings
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task
from sheafmesh.tasks.features import TaskFeatures

MIN_ROW_COUNT = 8
MIN_DRIVE_ROW_COUNT = 32
MAX_TESTED_ROW_COUNT = 512
ADJACENT_FRACTION = 1 / 8  # Rows this close in time may be frames of one drive.
MAX_POSITION_SIZE = 3  # The nearest of larger readings do not show what a head can learn from them.
# Errors are fractions of that between random rows.
MAX_DRIVE_ERROR = 0.5  # Between consecutive rows of a drive.
MAX_REPLACING_ERRORS = (0.8, 0.08)  # Of the replacing sensor, for drives and for rows in no order.
MAX_ADDED_ERROR = 0.03  # Of the replacing sensor, over that of the position and that of both.
MAX_ERROR_RATIO = 1.5  # Of the replacing sensor to the position.
# Rows in no order are of a few drives if the positions lie on curves, and those that the other sensor finds alike on
# different ones. In squared distance, the 8th neighbour is 16 times as far as the 2nd on a curve, and 4 on a plane.
MIN_CURVE_DISTANCE_RATIO = 8.0
# Overlapping drives show only in the position's error. It is replaced in any order if that is this much above that of
# a sensor whose own is below this.
CLEAR_ERROR = 0.035
MIN_SINGLE_PASS_ERROR = 0.8  # Of the position, from the rows at other times.
# Of a sensor whose sketch is its reading, from the nearest rows at any time, and its ratio to a drive's positions'.
MAX_MATCHING_ERROR, MAX_FLATTERED_ERROR_RATIO = 0.4, 2.0
# The ratio must hold for these fractions of the rows with the least errors, since reflections inflate both means.
COMPARED_ROW_FRACTIONS = (0.5, 0.75, 1.0)
OUTPUT_ROW_COUNT = 8
MAX_OWN_OUTPUT_ERROR = 0.25  # As a fraction of the error of the median.
_MAX_CONSTANT_RANGE = 1e-6


def find_unfused_sensors(task: Task, features: TaskFeatures, labels: FloatArray) -> NDArray[np.bool_]:
    """Return a flag for each sensor, of which at least one is false. `labels` are those of the rows of `features`."""
    is_present, layers = features.find_readings().numpy(), features.layers.numpy()
    is_unfused, is_frequent = np.zeros(is_present.shape[1], np.bool_), is_present.sum(axis=0) >= MIN_ROW_COUNT
    if is_frequent.sum() < 2:
        return is_unfused
    for index in np.flatnonzero(is_frequent):
        is_unfused[index] = np.ptp(layers[is_present[:, index], index], axis=0).max() <= _MAX_CONSTANT_RANGE
    if is_unfused[is_frequent].all():
        return np.zeros_like(is_unfused)
    sensors = np.flatnonzero(~is_unfused & (is_present.mean(axis=0) > 1 / 2) & layers[:, :, -1].any(axis=(0, 2)))
    rows = subsample_rows(np.flatnonzero(is_present[:, sensors].all(axis=1)), MAX_TESTED_ROW_COUNT)
    is_small = layers[:, sensors, -1].any(axis=0).sum(axis=1) <= MAX_POSITION_SIZE
    if len(sensors) > 1 and is_small.any() and len(rows) >= MIN_DRIVE_ROW_COUNT:
        targets = np.nan_to_num(task.compute_targets(labels[rows]))
        is_unfused[sensors] = _find_replaceable_sensors([layers[rows, index, -1] for index in sensors], targets)
        if is_unfused[sensors].any():
            rows = np.flatnonzero(is_present[:, sensors].all(axis=1))
            readings, targets = layers[rows][:, sensors, -1], np.nan_to_num(task.compute_targets(labels[rows]))
            is_unfused[sensors] &= ~_find_sensors_with_own_output(readings, targets, is_unfused[sensors])
    return is_unfused


def find_outranked_sensors(
    task: Task, features: TaskFeatures, labels: FloatArray, is_unfused: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return whether each unfused sensor predicts far better than each fused one, (sensors, sensors)."""
    is_present, layers = features.find_readings().numpy(), features.layers.numpy()
    is_outranked = np.zeros((len(is_unfused),) * 2, np.bool_)
    for pair in product(np.flatnonzero(is_unfused), np.flatnonzero(~is_unfused)) if (~is_unfused).sum() > 1 else ():
        rows = subsample_rows(np.flatnonzero(is_present[:, pair].all(axis=1)), MAX_TESTED_ROW_COUNT)
        if len(rows) >= MIN_DRIVE_ROW_COUNT and layers[rows, pair[1], -1].any():
            targets = np.nan_to_num(task.compute_targets(labels[rows]))
            own, other = (
                _compute_nearest_errors(_compute_distances(layers[rows, index, -1]), targets).mean() for index in pair
            )
            is_outranked[pair] = other > MAX_FLATTERED_ERROR_RATIO * own + MAX_ADDED_ERROR
    return is_outranked


def remove_interrupted_sensors(features: TaskFeatures, fusion: FloatArray) -> TaskFeatures:
    """Return `features` without the sensors that have failed or were added late, or itself if there are none.

    With them, the rows before a move of the antenna would not predict those after it.
    """
    is_present = features.find_readings().numpy()
    is_continuous = is_present[-MIN_ROW_COUNT:].any(axis=0) & is_present[: (len(is_present) + 1) // 2].any(axis=0)
    return remove_sensors(features, np.asarray(~is_continuous & is_present.any(axis=0)), fusion)


def remove_sensors(features: TaskFeatures, is_unfused: NDArray[np.bool_], fusion: FloatArray) -> TaskFeatures:
    """Return `features` without the sensors of `is_unfused`, except in the rows that have no other."""
    if not is_unfused.any():
        return features
    is_present = features.find_readings()
    is_used = is_present & torch.from_numpy(~is_unfused)
    is_used = is_used.where(is_used.any(dim=1, keepdim=True), is_present)
    layers = features.layers * is_used[..., None, None]
    return TaskFeatures(features.rows, fuse_embeddings(layers[:, :, 0], is_used, torch.tensor(fusion)), layers)


def _find_replaceable_sensors(readings: list[FloatArray], targets: FloatArray) -> NDArray[np.bool_]:
    rows, is_replaceable = np.arange(len(targets)), np.zeros(len(readings), np.bool_)
    if (targets == targets[0]).all():
        return is_replaceable
    is_adjacent = np.abs(rows[:, None] - rows) <= ADJACENT_FRACTION * len(rows)

    def find_neighbors(distances: Matrix) -> NDArray[np.intp]:
        return np.asarray(np.where(is_adjacent, np.inf, distances).argmin(axis=1))

    def compute_error(distances: Matrix) -> float:
        return float(_compute_neighbor_errors(targets, find_neighbors(distances)).mean())

    distances = list(map(_compute_distances, readings))
    errors, sizes = list(map(compute_error, distances)), [int(item.any(axis=0).sum()) for item in readings]
    is_drive = np.square(np.diff(targets, axis=0)).mean() < MAX_DRIVE_ERROR * 2 * targets.var(axis=0).mean()
    for own, other in permutations(range(len(readings)), 2):
        if sizes[own] <= MAX_POSITION_SIZE < sizes[other] and errors[other] < MAX_REPLACING_ERRORS[not is_drive]:
            matched_distances = distances[own][rows, find_neighbors(distances[other])]
            max_error = min(errors[own], compute_error(distances[own] + distances[other])) + MAX_ADDED_ERROR
            if errors[other] <= min(max_error, MAX_ERROR_RATIO * errors[own]):
                is_clear = errors[other] < CLEAR_ERROR < errors[own] - errors[other]
                is_replaceable[own] |= is_drive or is_clear or _are_shuffled_drives(distances[own], matched_distances)
        if sizes[own] <= MAX_POSITION_SIZE < sizes[other] < readings[other].shape[1]:
            # One pass, or curves in no order, do not show which frames are of other drives.
            is_curved = _compute_curve_ratio(distances[own]) > MIN_CURVE_DISTANCE_RATIO
            if errors[own] > MIN_SINGLE_PASS_ERROR if is_drive else is_curved:
                is_replaceable[own] |= _matches_position(distances[own], distances[other], targets)
    return is_replaceable


def _compute_neighbor_errors(targets: FloatArray, neighbors: NDArray[np.intp]) -> FloatArray:
    return np.asarray(np.square(targets - targets[neighbors]).sum(axis=1) / max(2 * targets.var(axis=0).sum(), 1e-30))


def _compute_nearest_errors(distances: Matrix, targets: FloatArray) -> FloatArray:
    return _compute_neighbor_errors(targets, np.where(np.eye(len(targets)), np.inf, distances).argmin(axis=1))


def _compute_distances(readings: FloatArray) -> Matrix:
    """Return the squared distances between the rows, over their mean."""
    distances = compute_squared_distances(readings - readings.mean(axis=0, dtype=np.float64), np.arange(len(readings)))
    return np.asarray(distances / max(distances.mean(), 1e-30))


def _matches_position(own_distances: Matrix, other_distances: Matrix, targets: FloatArray) -> bool:
    """Return whether the other sensor predicts as well from all other rows, which flatter a drive's positions."""
    indices = np.ceil(np.multiply(COMPARED_ROW_FRACTIONS, len(targets))).astype(np.intp) - 1
    own_errors, other_errors, joint_errors = (
        np.sort(_compute_nearest_errors(item, targets)).cumsum()[indices] / (indices + 1)
        for item in (own_distances, other_distances, own_distances + other_distances)
    )
    max_errors = np.minimum(MAX_MATCHING_ERROR, MAX_FLATTERED_ERROR_RATIO * np.minimum(own_errors, joint_errors))
    return bool((other_errors <= max_errors).all())


def _find_sensors_with_own_output(
    readings: FloatArray, targets: FloatArray, is_replaceable: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return which sensors predict an output that no remaining one does. A rare one hardly shows in the mean error.

    `readings` are (rows, sensors, values). Each output is tested on the rows in which it is far from its median.
    """
    deviations = np.abs(targets - np.median(targets, axis=0))
    groups = [subsample_rows(np.flatnonzero(item > item.max() / 2), OUTPUT_ROW_COUNT) for item in deviations.T]
    rows, columns = np.concatenate(groups), np.repeat(np.arange(len(groups)), list(map(len, groups)))
    probes, indices = np.unique(rows, return_inverse=True)
    is_adjacent = np.abs(probes[:, None] - np.arange(len(targets))) <= ADJACENT_FRACTION * len(targets)
    errors = []
    for item in readings.transpose(1, 0, 2):
        distances = compute_squared_distances(item - item.mean(axis=0, dtype=np.float64), probes)
        neighbors = np.where(is_adjacent, np.inf, distances).argmin(axis=1)[indices]
        errors.append(np.bincount(columns, np.square(targets[rows, columns] - targets[neighbors, columns])))
    fractions = np.array(errors) / np.bincount(columns, np.square(deviations[rows, columns])).clip(min=1e-30)
    is_unexplained = fractions[~is_replaceable].min(axis=0) > 1 - MAX_OWN_OUTPUT_ERROR
    is_unexplained &= np.bincount(columns) >= OUTPUT_ROW_COUNT / 2
    return np.asarray((fractions[:, is_unexplained] < MAX_OWN_OUTPUT_ERROR).any(axis=1))


def _are_shuffled_drives(distances: Matrix, matched_distances: Matrix) -> bool:
    nearest = np.median(np.sort(distances)[:, 1])
    return bool(
        min(_compute_curve_ratio(distances), matched_distances.mean() / max(nearest, 1e-30)) > MIN_CURVE_DISTANCE_RATIO
    )


def _compute_curve_ratio(distances: Matrix) -> float:
    _, _, second, *_, eighth = np.median(np.sort(distances)[:, :9], axis=0)
    return float(eighth / max(second, 1e-30))
