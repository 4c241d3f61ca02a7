"""The trainer's part of `POST /v1/feedback`. The server sends a group of requests, with their readings, as one."""

import asyncio
import math
import time
from collections.abc import Callable, Mapping
from functools import cache
from http import HTTPStatus
from itertools import pairwise
from typing import Any

import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.data.changes import load_changed_samples
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.http.bodies import read_body
from sheafmesh.runtime.samples import batches
from sheafmesh.runtime.samples.arrays import convert_column, pad_missing_rows
from sheafmesh.runtime.samples.class_order import check_class_order, pad_probabilities
from sheafmesh.runtime.samples.normalized_powers import NORMALIZED_SUFFIX, list_beam_tasks
from sheafmesh.runtime.server.feedback_groups import decode_arrays, encode_arrays
from sheafmesh.storage.errors import SampleConflictError, StorageFullError
from sheafmesh.storage.store import SampleReceipt, Store
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import Task, find_labelled_rows, get_tasks
from sheafmesh.tasks.beam.task import BeamTask


class FeedbackRoutes:
    """The labelled rows become samples, in one transaction."""

    def __init__(self, driver: NodeDriver, get_write_slot: Callable[[], asyncio.Semaphore]) -> None:
        self._driver, self._config = driver, driver.config
        self._get_write_slot = get_write_slot

    async def add_feedback(self, request: web.Request) -> web.Response:
        class_counts = check_class_order(self._config, request.query.get("class_order", ""))
        table, inputs = decode_arrays(await read_body(request))
        labels, ids_by_request = table["labels"], table["sample_ids"]
        all_sample_ids = [sample_id for sample_ids in ids_by_request for sample_id in sample_ids]
        request_starts = np.cumsum([0, *map(len, ids_by_request)])
        for name, task in list_beam_tasks(self._config).items():
            if name in labels and (beam_count := table["beam_counts"].get(name)) not in (None, task.beam_count):
                raise web.HTTPConflict(
                    text=f"labels.{name}: the request was for beam_count = {beam_count}, "
                    f"but the node now runs with {task.beam_count}"
                )
        converted_labels: dict[str, FloatArray] = {}

        def store_samples(store: Store) -> tuple[list[dict[str, Any]], SampleBatch | None]:
            batch = _convert_feedback(self._config, inputs, labels, class_counts)
            if table["includes_best_beam"]:
                batch = _convert_single_beams(self._config, batch)
            is_labelled = np.any(list(map(find_labelled_rows, batch.labels.values())), axis=0)
            rows = np.flatnonzero(is_labelled)
            request_rows = [slice(*bounds) for bounds in pairwise(rows.searchsorted(request_starts).tolist())]
            if any(item.start == item.stop for item in request_rows):
                raise InputError(f"labels = {labels!a:.80}: expected a label for at least one row")
            converted_labels.update(batch.labels)
            sample_ids, labelled = [all_sample_ids[row] for row in rows], batch.select_rows(rows)
            try:
                receipt = store.add_samples(sample_ids, labelled, self._config.settings.storage, time.time())
            except SampleConflictError as error:
                raise web.HTTPConflict(
                    text=f"row {rows[error.row_index]}: earlier feedback gave it another label; "
                    f"to replace that, relabel the sample {sample_ids[error.row_index]}"
                ) from error
            answers = _build_answers(self._config, labelled, sample_ids, receipt, request_rows)
            return answers, load_changed_samples(self._config, store, receipt)

        try:
            async with self._get_write_slot():
                answers = await self._driver.add_new_samples(store_samples, waits_for_job=False)
        except StorageFullError as error:  # The labels still calibrate the beam sets.
            return web.Response(
                status=HTTPStatus.INSUFFICIENT_STORAGE, body=encode_arrays(str(error), converted_labels)
            )
        return web.Response(body=encode_arrays(answers, converted_labels))


def _build_answers(
    config: NodeConfig, batch: SampleBatch, sample_ids: list[str], receipt: SampleReceipt, request_rows: list[slice]
) -> list[dict[str, Any]]:
    """Return each request's answer. The group's evictions are divided in proportion to the rows."""
    is_unusable, answers = batches.find_unusable_rows(config, batch).tolist(), []
    for rows in request_rows:
        earlier_count, evicted_count = (receipt.evicted_count * row // len(batch) for row in (rows.start, rows.stop))
        counts = sum(is_unusable[rows]), evicted_count - earlier_count, receipt.sample_count
        answers.append({**batches.summarize_outcomes(receipt.outcomes[rows], *counts), "sample_ids": sample_ids[rows]})
    return answers


def _convert_feedback(
    config: NodeConfig, inputs: Mapping[str, Any], labels: Mapping[str, Any], class_counts: Mapping[str, int]
) -> SampleBatch:
    tasks, row_count = get_tasks(config), len(next(iter(inputs.values())))
    columns: dict[str, list[NDArray[Any]]] = {}
    for name, rows in labels.items():
        if name not in tasks:
            raise InputError(f"labels: {name!a:.80} is not one of this node's tasks: {', '.join(tasks)}")
        if not isinstance(rows, list):
            raise InputError(f"labels.{name} = {rows!a:.80}: expected a list with one item for each request row")
        if len(rows) != row_count:
            raise InputError(f"labels.{name}: {len(rows)} items, expected one for each of the {row_count} request rows")
        columns[name] = [
            pad_probabilities(config, name, array, class_counts) for array in _convert_forms(name, rows, tasks[name])
        ]
    # A reload may have removed a sensor since the request.
    readings = {name: inputs[name] for name in config.sensors if name in inputs}
    # Measured powers are never the normalised labels of an export.
    readings |= {name + NORMALIZED_SUFFIX: np.zeros(row_count, np.bool_) for name in list_beam_tasks(config)}
    batch = batches.convert_samples(config, readings | {name: arrays[0] for name, arrays in columns.items()})
    merged, label_ids = dict(batch.labels), dict(batch.label_ids)
    for name, arrays in columns.items():
        for array in arrays[1:]:
            converted = batches.convert_samples(config, readings | {name: array})
            merged[name] = np.where(np.isnan(converted.labels[name]), merged[name], converted.labels[name])
            label_ids |= converted.label_ids
    return SampleBatch(batch.inputs, merged, label_ids=label_ids)


def _convert_single_beams(config: NodeConfig, batch: SampleBatch) -> SampleBatch:
    """Return `batch` with the index of the best beam in place of each sweep that has only that beam's power."""
    labels = dict(batch.labels)
    for name, task in list_beam_tasks(config).items():
        if name in labels:
            sweeps, peaks = task.layout.select_sweeps(labels[name]), labels[name][:, task.layout.score_count :]
            is_single = np.count_nonzero(~np.isnan(sweeps), axis=2, keepdims=True) == 1
            sweeps = np.where(is_single, np.nan_to_num(sweeps), sweeps)
            labels[name] = np.hstack([sweeps.reshape(len(sweeps), -1), peaks])
    return SampleBatch(batch.inputs, labels, label_ids=batch.label_ids)


def _convert_forms(name: str, rows: list[Any], task: Task) -> list[NDArray[Any]]:
    """Return one array for each form of label among `rows`. With horizons, each sweep has a form of its own."""
    horizons = task.layout.horizons_seconds if isinstance(task, BeamTask) else ()
    if not horizons:
        labels = [_expand_row(f"{name}: row {index}", row, task) for index, row in enumerate(rows)]
        return [convert_column(name, items) for items in _split_forms(labels)]
    sweeps = []
    for index, row in enumerate(rows):
        if row is not None and not (isinstance(row, list) and len(row) == len(horizons)):
            raise InputError(
                f"{name}: row {index}: got {row!a:.80}, expected a list with one item for each of the horizons "
                f"{list(horizons)}: an index, powers or null"
            )
        for horizon, sweep in zip(horizons, row or [None] * len(horizons), strict=True):
            sweeps.append(_expand_sweep(f"{name}: row {index}, horizon {horizon:g} s", sweep, task))
    arrays = (pad_missing_rows(name, convert_column(name, items)) for items in _split_forms(sweeps))
    return [array.reshape(len(rows), len(horizons), *array.shape[1:]) for array in arrays]


def _expand_sweep(location: str, sweep: Any, task: Task) -> Any:
    """Return `_expand_row` for the label of one horizon, whose errors could not be located in the joint array."""
    if isinstance(sweep, list) and len(sweep) != _count_values(task):
        raise InputError(f"{location}: got {len(sweep)} powers, expected {_count_values(task)}")
    return _expand_row(location, sweep, task)


def _count_values(task: Task) -> int:
    """Return the number of values that an object of values by index can hold."""
    return task.beam_count if isinstance(task, BeamTask) else task.label_size


def _split_forms(rows: list[Any]) -> list[list[Any]]:
    """Return `rows` once for each form of label (a number, a name or a list), with None in place of the others."""
    forms = [type(row) if isinstance(row, str | list) else float for row in rows]
    present_forms = dict.fromkeys(form for form, row in zip(forms, rows, strict=True) if row is not None) or [float]
    return [[row if form is kept else None for form, row in zip(forms, rows, strict=True)] for kept in present_forms]


def _expand_row(location: str, row: Any, task: Task) -> Any:
    """Return an object of values by index as a list, with NaN for each index that it lacks."""
    if isinstance(task, BeamTask) and isinstance(row, bool):
        raise InputError(f"{location}: got {str(row).lower()}, expected a beam index or powers")
    if not isinstance(row, dict):
        return row
    indices, values = _map_index_keys(size := _count_values(task)), [math.nan] * size
    for key, value in row.items():
        if key not in indices:
            raise InputError(f"{location}: got the key {key!a:.80}, expected an index from 0 to {size - 1}")
        if isinstance(value, (int, float)):
            values[indices[key]] = value
        elif value is not None:
            raise InputError(f"{location}: got {value!a:.80} for the index {key}, expected a number")
    return values


@cache
def _map_index_keys(label_size: int) -> dict[str, int]:
    return {str(index): index for index in range(label_size)}
