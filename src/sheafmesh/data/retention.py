"""Decides which rows train. The loader, the buffer and the heads all use `order_rows`, each with its own limit.

Each output of each task keeps its own rows. Where those exceed the limit, the scenes with the most repeats give way
first, so neither a busy task nor a parked vehicle displaces the other rows. Of the rest, the newest are kept, and a
*history*: an even sample of the older ones, which thins with age. So a fast sensor's rows span many drives, and the
day's rows outlast the night. A run of equal labels gives way like a scene, so other labels outlast it at any length.
Each sensor keeps a smaller number of its own rows, so that it has a head after an outage.

The sample is a function of the rows' sequences, so a restart repeats it.
journal/streams.md has the measurements.
"""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data.duplicates import Digests, Matrix, rank_rows
from sheafmesh.data.held_out import Sequences
from sheafmesh.data.readings import find_present_readings, matches_readings
from sheafmesh.data.scenes import Indices
from sheafmesh.data.sketches import (
    DIGEST_SKETCH_SIZE,
    compute_row_digests,
    compute_similarity_sketches,
    compute_sketches,
)
from sheafmesh.storage.ragged import split_readings
from sheafmesh.storage.types import FloatArray, Readings, SampleBatch
from sheafmesh.tasks import find_labelled_rows, get_tasks

# A scene gives way down to this fraction of a limit.
MIN_SCENE_FRACTION = 1 / 32
# A run of equal labels gives way down to this fraction of a limit.
MIN_RUN_FRACTION = 1 / 2
# A sensor keeps this fraction of the buffer's limit.
MIN_SENSOR_FRACTION = 1 / 8
# The newest rows have this fraction of a limit if consecutive labels are correlated, as in a sequence of frames.
RECENT_FRACTION = 1 / 2
# Independent rows need little history, which is outdated after a lasting change.
INDEPENDENT_RECENT_FRACTION = 7 / 8
_CORRELATION_RANGE = (0.25, 0.75)
_CORRELATION_ROW_COUNT = 1_024
_MAX_CORRELATION_LAG = 64  # The frames of up to this many users may be interleaved.
# The history's density falls with this power of the age. It ends at an age of this many times the limit.
HISTORY_EXPONENT = 0.5
HISTORY_SPAN_RATIO = 32
# 2^64 over the golden ratio. Its multiples are spread evenly over the 64-bit values.
GOLDEN_INCREMENT = np.uint64(0x9E3779B97F4A7C15)


class ReadingSummary(NamedTuple):
    """The digests of whole rows, and each sensor's digests and similarity sketches, which are NaN if it is missing."""

    row_digests: Digests
    digests: Mapping[str, Digests]
    sketches: Mapping[str, Matrix]


def select_rows(
    repeat_ranks: Indices,
    label_runs: Indices,
    sequences: Sequences,
    limit: int,
    recent_fraction: float = 1.0,
    is_history: NDArray[np.bool_] | None = None,
) -> Indices:
    """Return the ascending indices of up to `limit` rows. The first two arguments are for `find_surplus_rows`."""
    rows = np.flatnonzero(~find_surplus_rows(repeat_ranks, label_runs, limit))
    if len(rows) <= limit:
        return rows
    order = order_rows(sequences[rows], limit, recent_fraction, None if is_history is None else is_history[rows])
    return np.sort(rows[order[:limit]])


def order_rows(
    sequences: Sequences, limit: int, recent_fraction: float, is_history: NDArray[np.bool_] | None = None
) -> Indices:
    """Return the indices of the ascending `sequences`, from the row that a `limit` keeps first to the last.

    Only rows that `is_history` allows may be in the history. The others follow it, newest first.
    """
    ages = sequences.max(initial=0) - sequences
    priorities = sequences.astype(np.uint64) * GOLDEN_INCREMENT / 2.0**64 * ages**HISTORY_EXPONENT
    priorities[(ages > HISTORY_SPAN_RATIO * limit) | (False if is_history is None else ~is_history)] = np.inf
    priorities[max(len(sequences) - math.ceil(recent_fraction * limit), 0) :] = 0
    return np.asarray(len(sequences) - 1 - priorities[::-1].argsort(kind="stable"))


def compute_recent_fraction(labels: FloatArray) -> float:
    """Return a task's `recent_fraction`, from the largest correlation of its newest `labels` at any short lag.

    The correlation is relative to the variance of all labels, so it is 1 for a run of equal ones.
    """
    labels = np.nan_to_num(labels[find_labelled_rows(labels)]).astype(np.float64)
    row_count = min(int(RECENT_FRACTION * len(labels)), _CORRELATION_ROW_COUNT)  # None of these is of a history.
    if row_count < 2 or not (variance := labels.var(axis=0).sum()):
        return RECENT_FRACTION
    newest = labels[-row_count:] - labels[-1]
    lags = range(1, min(_MAX_CORRELATION_LAG, row_count // 2) + 1)
    squares = np.vecdot(newest, newest)
    semivariances = [
        ((squares[lag:] + squares[:-lag]).sum() / 2 - np.vdot(newest[lag:], newest[:-lag])) / (row_count - lag)
        for lag in lags
    ]
    # The largest of many estimates is too high by chance.
    correlation = 1 - min(semivariances[0] / variance, min(semivariances) / variance + 3 / math.sqrt(row_count))
    return float(np.interp(correlation, _CORRELATION_RANGE, (INDEPENDENT_RECENT_FRACTION, RECENT_FRACTION)))


def number_label_runs(labels: FloatArray) -> Indices:
    """Return, for each row, the ascending number of its run of equal `labels`."""
    values = np.nan_to_num(labels)
    return np.cumsum(np.any(values != np.concatenate([values[:1], values[:-1]]), axis=1), dtype=np.intp)


def list_output_rows(is_labelled: NDArray[np.bool_]) -> list[Indices]:
    """Return the rows of each column of `Task.find_labelled_outputs`, once for columns that are equal."""
    masks = {mask.tobytes(): mask for mask in is_labelled.T}
    return list(map(np.flatnonzero, masks.values()))


def list_sensor_rows(is_labelled: NDArray[np.bool_], sensor_masks: Collection[NDArray[np.bool_]]) -> list[Indices]:
    """Return the part of each of `list_output_rows` that has a sensor, for each sensor that some of its rows lack."""
    return [rows[mask[rows]] for rows in list_output_rows(is_labelled) for mask in sensor_masks if not mask[rows].all()]


def find_surplus_rows(repeat_ranks: Indices, label_runs: Indices, limit: int) -> NDArray[np.bool_]:
    """Return which rows exceed `limit` as repeats of a scene or of a label, whatever their age.

    `repeat_ranks` are within a scene, whose highest go first. `label_runs` are from `number_label_runs`.
    """
    is_surplus = _find_surplus_ranks(repeat_ranks, limit, MIN_SCENE_FRACTION)
    runs = label_runs[~is_surplus]
    run_ranks = runs.searchsorted(runs, "right") - 1 - np.arange(len(runs))
    is_surplus[~is_surplus] = _find_surplus_ranks(run_ranks, limit, MIN_RUN_FRACTION)
    return is_surplus


def _find_surplus_ranks(ranks: Indices, limit: int, min_fraction: float) -> NDArray[np.bool_]:
    fitting_rank_count = int(np.bincount(ranks).cumsum().searchsorted(limit, "right"))
    return ranks >= max(fitting_rank_count, min_fraction * limit, 1)


def rank_proportionally(scenes: Indices, label_digests: Digests, row_keys: Digests) -> Indices:
    """Return ranks within `scenes` of which every prefix has the scene's label frequencies. New rows change few."""
    strata = label_digests + scenes.astype(np.uint64)
    _, inverse, counts = np.unique(strata, return_inverse=True, return_counts=True)
    ranks = rank_rows(strata, row_keys * GOLDEN_INCREMENT)  # The keys of a prefix must stay uniform for later choices.
    return rank_rows(scenes, (ranks + strata * GOLDEN_INCREMENT / 2.0**64) / counts[inverse])


def select_trainable_samples(config: NodeConfig, batch: SampleBatch) -> tuple[Indices, SampleBatch]:
    """Return the indices of the rows with a usable reading and a label, and those rows with all of the node's arrays.

    Raise `ValueError` for a wrong shape.
    """
    inputs = {sensor: _get_readings(config, sensor, batch) for sensor in config.sensors}
    labels = {task: _get_labels(config, task, batch) for task in config.tasks}
    has_reading = np.any([find_present_readings(inputs[name]) for name in inputs.keys() & batch.inputs.keys()], axis=0)
    rows = np.flatnonzero(has_reading & np.any(list(map(find_labelled_rows, labels.values())), axis=0))
    is_whole = len(rows) == len(batch) and batch.inputs.keys() >= inputs.keys()
    return rows, SampleBatch(inputs, labels) if is_whole else SampleBatch(inputs, labels).select_rows(rows)


def summarize_readings(inputs: Mapping[str, Readings]) -> ReadingSummary:
    """Return the summary of one or more rows."""
    projections, sketches = {}, {}
    for sensor, readings in inputs.items():
        is_usable = find_present_readings(readings)[:, None]
        projections[sensor] = np.where(is_usable, compute_sketches(readings, DIGEST_SKETCH_SIZE), np.nan)
        sketches[sensor] = np.where(is_usable, compute_similarity_sketches(readings), np.nan)
    digests = {sensor: compute_row_digests([values]) for sensor, values in projections.items()}
    return ReadingSummary(compute_row_digests(projections.values()), digests, sketches)


def _get_readings(config: NodeConfig, sensor: str, batch: SampleBatch) -> Readings:
    shape, readings = config.get_input_shape(sensor), batch.inputs.get(sensor)
    if readings is None:
        readings = np.broadcast_to(np.float16("nan"), (len(batch), *map(abs, shape)))
    if len(readings) != len(batch) or not matches_readings(readings, shape):
        raise ValueError(f"samples of {sensor!r} must have shape {(len(batch), *shape)}, got {readings.shape}")
    return split_readings(readings) if shape[0] == VARIABLE_LENGTH else readings


def _get_labels(config: NodeConfig, name: str, batch: SampleBatch) -> FloatArray:
    """A label from which the task computes no target counts as missing."""
    task = get_tasks(config)[name]
    shape = (len(batch), task.label_size)
    labels = np.array(batch.labels[name] if name in batch.labels else np.full(shape, np.nan), np.float32)
    if labels.shape != shape:
        raise ValueError(f"samples of {name!r} must have shape {shape}, got {labels.shape}")
    if len(rows := np.flatnonzero(find_labelled_rows(labels))):
        labels[rows[~find_labelled_rows(task.compute_targets(labels[rows]))]] = np.nan
    return labels
