"""Fits the private state of each sensor's input stage to a node's samples."""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import partial

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data import frames
from sheafmesh.data.altitude import ignore_drifting_altitude
from sheafmesh.data.frames import Float64Array, Statistics
from sheafmesh.data.label_evidence import LabelEvidence
from sheafmesh.data.magnification import find_narrow_clusters, fit_magnifications
from sheafmesh.data.origins import apply_translations, fit_translations, has_disjoint_rows
from sheafmesh.data.readings import find_usable_readings, has_variable_length
from sheafmesh.data.sites import choose_site_statistics, list_dense_statistics
from sheafmesh.data.stage import (
    LINEAR_LIMIT,
    Frame,
    InputStage,
    Translation,
    decode_translations,
    encode_scale,
    encode_state,
    list_normalized_columns,
)
from sheafmesh.data.subsampling import select_spread_indices
from sheafmesh.storage.ragged import (
    MAX_PADDING_RATIO,
    build_ragged,
    get_lengths,
    group_by_length,
    is_ragged,
    pad_readings,
    split_readings,
)
from sheafmesh.storage.types import FloatArray, Readings, SampleBatch
from sheafmesh.tasks import find_labelled_rows, get_tasks
from sheafmesh.tasks.isolation import isolate_failures

# The statistics come from evenly spaced rows with this many values in all, but from at least `MIN_STATISTICS_ROWS`.
MAX_STATISTICS_VALUES = 2**16
MIN_STATISTICS_ROWS = 16
MIN_CLUSTERED_ROWS = 512  # Replaces that minimum if the rows may form clusters.


def fit_input_state(
    config: NodeConfig,
    sensor: str,
    samples: SampleBatch,
    state: FloatArray | None = None,
    rows: NDArray[np.intp] | None = None,
    *,
    is_rounded: bool = False,
    is_rescaled: bool = False,
) -> FloatArray | None:
    """Return the sensor's state for `samples`, or for their `rows`. If `state` needs no change, it is the result.

    The state is None if the readings reach the encoder unchanged. The flags are those of `frames.choose_frame`.
    """
    scaling = config.fleet.encoders[sensor].get_scaling()
    scale_state = None if scaling.scale == 1 else encode_scale(scaling.scale)
    if state is not None and scale_state is not None and np.array_equal(state, scale_state):
        scale_state = state
    if not scaling.is_normalized:
        return scale_state
    all_rows = np.arange(len(samples)) if rows is None else rows
    rows, values, input_shape = _sample_values(config, sensor, samples.inputs[sensor], all_rows)
    if not len(values):
        return state
    statistics = frames.choose_statistics(values, input_shape)
    if len(rows) < min(MIN_CLUSTERED_ROWS, len(all_rows)) and has_disjoint_rows(values, statistics.mean.shape):
        rows, values, _ = _sample_values(config, sensor, samples.inputs[sensor], all_rows, MIN_CLUSTERED_ROWS)
        statistics = frames.choose_statistics(values, input_shape)
    get_targets = partial(_compute_targets, config, samples.labels, rows)
    current = decode_translations(state, statistics.mean.shape)
    if translations := _fit_all_translations(
        values, statistics.mean.shape, LabelEvidence(sensor, samples, rows), current
    ):
        values, statistics = apply_translations(values, statistics.mean.shape, translations)
    statistics = _refine_statistics(values, statistics, get_targets, state)
    if (
        state is not None
        and np.array_equal(translations, current)
        and frames.is_frame_current(Frame.decode_state(state), statistics, is_rounded, is_rescaled)
    ):
        return state
    frame = frames.choose_frame(statistics, is_rounded, is_rescaled)
    is_identity = (frame.scale == 1).all() and not frame.offset.any() and not translations
    if is_identity and np.nanmax(np.abs(values)) <= LINEAR_LIMIT:
        return scale_state
    return encode_state(frame, scaling.scale, translations)


def compute_input_statistics(
    config: NodeConfig, sensor: str, readings: Readings, rows: NDArray[np.intp]
) -> Statistics | None:
    """Return the statistics of `rows`, or None without a frame or a usable reading."""
    if not config.fleet.encoders[sensor].get_scaling().is_normalized:
        return None
    _, values, input_shape = _sample_values(config, sensor, readings, rows)
    return frames.choose_statistics(values, input_shape) if len(values) else None


def _sample_values(
    config: NodeConfig,
    sensor: str,
    readings: Readings,
    rows: NDArray[np.intp],
    min_row_count: int = MIN_STATISTICS_ROWS,
) -> tuple[NDArray[np.intp], Float64Array, Sequence[int]]:
    """Return some usable `rows`, some of their values that are normalised, and the shape of all those of a row."""
    definition = config.fleet.encoders[sensor]
    input_shape, stage = definition.input_shape, InputStage(config, sensor)
    rows, inputs = _sample_inputs(
        stage, readings, rows, has_variable_length(config, sensor), input_shape, min_row_count
    )
    if definition.get_scaling().raw_columns and len(rows):
        inputs = inputs[..., list_normalized_columns(definition)]
        input_shape = (*input_shape[:-1], inputs.shape[-1])
    values = _thin_values(inputs.numpy(), frames.list_feature_axes(input_shape)).astype(np.float64)
    is_usable = find_usable_readings(values, input_shape[0] == VARIABLE_LENGTH)
    return rows[is_usable], values[is_usable], input_shape


def _fit_all_translations(
    values: Float64Array, feature_shape: Sequence[int], evidence: LabelEvidence, current: Sequence[Translation]
) -> list[Translation]:
    """Return the translations of distant clusters, and then those of narrow ones."""
    shifts, magnifications = ([item for item in current if item.is_magnifying == flag] for flag in (False, True))
    clusters = find_narrow_clusters(values, feature_shape, evidence, magnifications)
    rows = np.delete(np.arange(len(values)), [row for cluster in clusters for row in cluster.rows])
    translations = fit_translations(values[rows], feature_shape, evidence.select_rows(rows), shifts)
    if clusters:
        translations += fit_magnifications(values, feature_shape, evidence, clusters, translations, magnifications)
    return translations


def _refine_statistics(
    values: Float64Array,
    statistics: Statistics,
    get_targets: Callable[[], list[Float64Array]],
    state: FloatArray | None,
) -> Statistics:
    """Apply the rules for world coordinates that depend on the labels."""
    current = Frame.decode_state(state) if state is not None and state.shape[1:] == statistics.mean.shape else None
    if dense_statistics := list_dense_statistics(values, statistics):
        statistics = choose_site_statistics(values, get_targets(), [statistics, *dense_statistics], current)
    return ignore_drifting_altitude(values, statistics, get_targets, current)


def _compute_targets(
    config: NodeConfig, labels: Mapping[str, FloatArray], rows: NDArray[np.intp]
) -> list[Float64Array]:
    """Return an array without columns and each task's centred targets, with 0 for those of `rows` that lack a label."""
    parts = [np.zeros((len(rows), 0))]
    for name, task in get_tasks(config).items():
        if name in labels and (is_labelled := find_labelled_rows(labels[name][rows])).any():
            targets = np.ma.masked_invalid(task.compute_targets(labels[name][rows[is_labelled]]))
            parts.append(np.zeros((len(rows), targets.shape[1])))
            parts[-1][is_labelled] = targets.anom(axis=0).filled(0)
    return parts


def _sample_inputs(
    stage: InputStage,
    readings: Readings,
    all_rows: NDArray[np.intp],
    is_variable_length: bool,
    input_shape: Sequence[int],
    min_row_count: int,
) -> tuple[NDArray[np.intp], Tensor]:
    """Return evenly spaced usable rows and their adapted readings, without those on which the adapter raises."""
    value_count = (
        sum(row.size for row in readings) / max(len(readings), 1)
        if is_ragged(readings)
        else math.prod(readings.shape[1:])
    )
    value_count = max(value_count, abs(math.prod(input_shape)))
    row_count = max(int(MAX_STATISTICS_VALUES / value_count), min_row_count)
    rows = all_rows[select_spread_indices(len(all_rows), max(len(all_rows) // row_count, 1))]
    if not find_usable_readings(readings[rows], is_variable_length).all():
        rows = all_rows[find_usable_readings(readings, is_variable_length)[all_rows]]
        rows = rows[select_spread_indices(len(rows), max(len(rows) // row_count, 1))]

    def adapt_rows(indices: NDArray[np.intp]) -> Readings:
        with torch.no_grad():
            return stage.adapt_readings(torch.from_numpy(pad_readings(readings[indices]))).numpy()

    groups = [rows[group] for group in group_by_length(get_lengths(readings[rows]))]
    chunk_count = 1 + int(len(rows) * value_count) // (4 * MAX_STATISTICS_VALUES)
    chunks = [chunk for group in groups for chunk in np.array_split(group, chunk_count)]
    results = [item for chunk in chunks for item in isolate_failures(adapt_rows, chunk, lambda *_: None)]
    if not results:
        return rows[:0], torch.empty(0, 1)
    rows, parts = np.concatenate([indices for indices, _ in results]), [values for _, values in results]
    if input_shape[0] != VARIABLE_LENGTH:
        return rows, torch.from_numpy(np.concatenate(parts))
    # Thinning the long rows bounds the padding, and their weight in the statistics.
    unpadded = np.concatenate(list(map(split_readings, parts)))
    max_length = MAX_PADDING_RATIO * max(int(np.median(get_lengths(unpadded))), 1)
    thinned = build_ragged([row[:: len(row) // (max_length + 1) + 1] for row in unpadded])
    return rows, torch.from_numpy(pad_readings(thinned))


def _thin_values(values: Readings, feature_axes: Sequence[int]) -> Readings:
    """Return every third index of the longest axes that are not features, until few enough values remain."""
    axes = [axis for axis in range(1, values.ndim) if axis - 1 not in feature_axes]
    while values.size > 4 * MAX_STATISTICS_VALUES and any(values.shape[axis] > 1 for axis in axes):
        axis = max(axes, key=lambda axis: values.shape[axis])
        values = values.take(range(0, values.shape[axis], 3), axis)
    return values
