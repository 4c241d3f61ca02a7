"""The sample format of `POST /v1/samples` and `sheafmesh ingest`: NumPy arrays named `id`, by sensor and by task."""

import io
import math
import re
import sys
import time
import zipfile
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError, NodeConfig, check_unique
from sheafmesh.config.classes import list_class_ids
from sheafmesh.data.readings import find_trainable_rows, has_variable_length
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.samples.archives import VALUES_SUFFIX, read_npz, unpack_arrays, write_npz
from sheafmesh.runtime.samples.arrays import convert_readings, pad_missing_rows
from sheafmesh.runtime.samples.class_order import pad_probabilities
from sheafmesh.runtime.samples.exported_classes import apply_class_order, encode_class_comment
from sheafmesh.runtime.samples.merged_classes import CLASS_ID_SUFFIX, encode_label_ids, find_label_ids
from sheafmesh.runtime.samples.normalized_powers import (
    NORMALIZED_SUFFIX,
    convert_beam_labels,
    list_beam_tasks,
    mark_normalized_labels,
)
from sheafmesh.storage.dtypes import narrow_readings
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.ragged import get_lengths, is_ragged, remove_padding
from sheafmesh.storage.sample_inserter import Outcome
from sheafmesh.storage.sources import SampleKeys, Source
from sheafmesh.storage.store import SampleReceipt
from sheafmesh.storage.types import FloatArray, LabelIds, SampleBatch, SampleSelection, SampleSummary
from sheafmesh.tasks import Task, get_tasks
from sheafmesh.tasks.beam.task import BeamTask, find_flat_rows
from sheafmesh.tasks.classification import ClassificationTask

MAX_BODY_BYTES = 16 * 2**20
MAX_SAMPLE_ROWS = 20_000
MAX_ID_LENGTH = 128
LAST_SEQUENCE_HEADER = "Sheafmesh-Last-Sequence"
_AGE_UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}
# Shorter numbers are a year or a date, and longer ones are milliseconds.
_UNIX_SECONDS = re.compile(r"(0|[0-9]{9,10})(\.[0-9]+)?")
_MAX_UNIX_SECONDS = datetime(9999, 12, 31, tzinfo=UTC).timestamp()
# `datetime.fromisoformat` takes any character between the date and the time, and reads 14.5 as 14:00:00.5.
_ISO_TIME = re.compile(
    r"\d{4}(-?)(\d\d\1\d\d|W\d\d(\1\d)?)([Tt ]\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)?( ?(Z|[-+]\d\d(:?\d\d)?))?)?", re.ASCII
)


class _ParsedTime(float):
    """Unix seconds from `build_selection`. Unlike a user's number, it cannot be a year or milliseconds."""


def get_batch_arrays(batch: SampleBatch, config: NodeConfig | None = None) -> dict[str, NDArray[Any]]:
    """Return the arrays from which `convert_samples` gives `batch`. Without `config`, labels are in the node's unit."""
    labels = mark_normalized_labels(config, batch.labels) if config else batch.labels
    return {**batch.inputs, **labels, **encode_label_ids(batch.label_ids)}


def encode_samples(sample_ids: Sequence[str], batch: SampleBatch) -> bytes:
    """Return the body of a `POST /v1/samples` request."""
    buffer = io.BytesIO()
    write_npz(buffer, {"id": np.array(sample_ids, dtype=str), **get_batch_arrays(batch)})
    return buffer.getvalue()


def encode_export(config: NodeConfig, sample_ids: Sequence[str], batch: SampleBatch) -> bytes:
    """Return an export that the node reads again. It needs a sensor and a task, even if no sample has one."""
    row_count, (name, task) = len(sample_ids), next(iter(get_tasks(config).items()))
    inputs = batch.inputs or {config.sensors[0]: np.full(row_count, np.nan, np.float32)}
    labels = batch.labels or {name: np.full((row_count, task.label_size), np.nan, np.float32)}
    arrays = {**inputs, **mark_normalized_labels(config, labels, only_decibels=True)}
    write_npz(buffer := io.BytesIO(), {"id": np.array(sample_ids, dtype=str), **arrays})
    column_ids = batch.class_ids or LabelCodec(list_class_ids(config.fleet.tasks)).list_column_ids()
    with zipfile.ZipFile(buffer, "a") as archive:
        archive.comment = encode_class_comment(column_ids)
    return buffer.getvalue()


def decode_samples(
    config: NodeConfig, body: bytes, source: Source | None = None, class_counts: Mapping[str, int] = {}
) -> tuple[SampleKeys, SampleBatch]:
    """Parse and validate the body of a `POST /v1/samples` request, or raise `InputError`. It needs ids or `source`."""
    arrays = _decode_body(config, body, class_counts)
    if source is None:
        _check_id_array(arrays)
    return validate_samples(config, arrays, source)


def decode_labels(
    config: NodeConfig, body: bytes, class_counts: Mapping[str, int] = {}
) -> tuple[list[str], dict[str, FloatArray], LabelIds]:
    """Parse and validate the body of a `PATCH /v1/samples` request, or raise `InputError`."""
    arrays = _decode_body(config, body, class_counts)
    return *validate_labels(config, arrays), find_label_ids(config, arrays)


def _decode_body(config: NodeConfig, body: bytes, class_counts: Mapping[str, int]) -> dict[str, NDArray[Any]]:
    """`class_counts` is the result of `check_class_order`."""
    members = read_npz(io.BytesIO(body), MAX_BODY_BYTES)
    for name, array in members.items():
        if array.ndim and len(array) > MAX_SAMPLE_ROWS and not name.endswith(VALUES_SUFFIX):
            raise SizeLimitError(f"{name:.80}: {len(array)} rows exceed the limit of {MAX_SAMPLE_ROWS} per request")
        if (
            array.dtype.kind == "U"
            and np.frombuffer(array.tobytes(), f"{array.dtype.byteorder}u4").max(initial=0) > sys.maxunicode
        ):
            raise InputError(f"{name:.80}: not valid text: it has a code point above {sys.maxunicode:#x}")
    arrays = apply_class_order(io.BytesIO(body), unpack_arrays(members), list_class_ids(config.fleet.tasks))
    for name, array in arrays.items():
        # In memory, a missing row of fixed shape is as large as a present one.
        row_shape = config.get_input_shape(name) if name in config.sensors else ()
        if row_shape[:1] != (VARIABLE_LENGTH,) and array.ndim and len(array):
            row_size = array[get_lengths(array).argmax()].size if is_ragged(array) else 0
            if len(array) * max(row_size, math.prod(row_shape)) > MAX_BODY_BYTES:
                raise SizeLimitError(f"{name:.80}: {len(array)} rows expand to over {MAX_BODY_BYTES} values")
    return {name: pad_probabilities(config, name, array, class_counts) for name, array in arrays.items()}


def summarize_receipt(config: NodeConfig, batch: SampleBatch, receipt: SampleReceipt) -> dict[str, int]:
    """Return the body of the answer to a `POST /v1/samples` request that held `batch`."""
    unusable_count = int(np.count_nonzero(find_unusable_rows(config, batch)))
    return summarize_outcomes(receipt.outcomes, unusable_count, receipt.evicted_count, receipt.sample_count)


def summarize_outcomes(
    outcomes: Sequence[Outcome], unusable_count: int, evicted_count: int, sample_count: int
) -> dict[str, int]:
    """Return the counts with which a node answers a request whose rows had `outcomes`."""
    return {
        "added_count": outcomes.count(Outcome.ADDED) + outcomes.count(Outcome.RESTORED),
        "unusable_count": unusable_count,
        "extended_count": outcomes.count(Outcome.EXTENDED),
        "duplicate_count": outcomes.count(Outcome.DUPLICATE),
        "skipped_count": outcomes.count(Outcome.SKIPPED),
        "previously_evicted_count": outcomes.count(Outcome.EVICTED_BEFORE),
        "previously_deleted_count": outcomes.count(Outcome.DELETED_BEFORE),
        "evicted_count": evicted_count,
        "sample_count": sample_count,
    }


def find_unusable_rows(config: NodeConfig, batch: SampleBatch) -> NDArray[np.bool_]:
    """Return which rows of `batch` cannot train."""
    labels = dict(batch.labels)
    for name, task in list_beam_tasks(config).items():
        if name in labels:
            is_flat = find_flat_rows(task.layout.select_sweeps(labels[name])).all(axis=1, keepdims=True)
            labels[name] = np.where(is_flat, np.nan, labels[name])
    return ~find_trainable_rows(config, SampleBatch(batch.inputs, labels))


def describe_samples(summaries: Sequence[SampleSummary]) -> list[dict[str, Any]]:
    """Return the JSON values of `summaries`. An unknown time and a missing label value are None."""
    return [
        {
            "id": sample_id,
            # Rounded down, so that the time selects its own sample as `since`.
            "arrival_time": datetime.fromtimestamp(math.floor(1e3 * seconds) / 1e3, UTC).isoformat(
                timespec="milliseconds"
            )
            if seconds
            else None,
            "sequence": sequence,
            "sensors": sensors,
            "labels": {task: [None if v != v else v for v in values.tolist()] for task, values in labels.items()},
            **({"unlisted_labels": unlisted_labels} if unlisted_labels else {}),
        }
        for sample_id, seconds, sensors, labels, sequence, unlisted_labels in summaries
    ]


def build_selection(
    ids: Sequence[str | int] | None, since: float | str | None, until: float | str | None
) -> SampleSelection:
    """Return a selection. A time is Unix seconds, ISO 8601 text or an age such as `2h`."""
    sample_ids = None if ids is None else list(map(str, ids))
    for sample_id in sample_ids or ():
        if not sample_id.isprintable():
            raise InputError(f"id = {sample_id!a:.140}: expected printable characters")
    return SampleSelection(ids=sample_ids, since=_parse_time("since", since), until=_parse_time("until", until))


def format_time(value: float | None) -> float | str | None:
    """Return a selection's time in a form that `build_selection` accepts, if that function has produced it."""
    if not isinstance(value, _ParsedTime):
        return value
    if _UNIX_SECONDS.fullmatch(str(value)):
        return float(value)
    return datetime.fromtimestamp(min(value, _MAX_UNIX_SECONDS), UTC).isoformat()


def parse_time(name: str, value: float | str) -> float:
    """Return the Unix seconds of a time that `build_selection` accepts. An `InputError` names the field `name`."""
    return _parse_seconds(name, str(value).strip())


def _parse_time(name: str, value: float | str | None) -> float | None:
    return None if value is None else _ParsedTime(parse_time(name, value))


def _parse_seconds(name: str, text: str) -> float:
    if match := re.fullmatch(r"([0-9]{1,9}(?:\.[0-9]+)?)([smhd])", text):
        return max(time.time() - float(match[1]) * _AGE_UNIT_SECONDS[match[2]], 0.0)
    if _UNIX_SECONDS.fullmatch(text):
        return float(text)
    try:
        if not _ISO_TIME.fullmatch(text):
            raise ValueError("not ISO 8601")
        return max(datetime.fromisoformat(text).timestamp(), 0.0)
    except (ValueError, OverflowError) as error:
        raise InputError(
            f"{name} = {text!r:.80}: expected a time such as 2025-03-01T14:00:00Z, Unix seconds, or an age such as 2h"
        ) from error


def validate_samples(
    config: NodeConfig, arrays: Mapping[str, NDArray[Any]], source: Source | None = None
) -> tuple[SampleKeys, SampleBatch]:
    """Convert named arrays to keys and a batch, or raise an `InputError` that names the first bad row.

    The keys are the array `id`, or else `source`.
    """
    check_source_options(arrays, source := source or Source())
    return _convert_ids(arrays["id"]) if "id" in arrays else source, convert_samples(config, arrays)


def check_source_options(arrays: Mapping[str, object], source: Source) -> None:
    """Raise `InputError` if `source` has options, which the ids in `arrays` would override."""
    if "id" in arrays and source != Source():
        raise InputError("the rows have ids, so --source, --first-row-index, --skip-rows and --equal-rows do not apply")


def convert_samples(config: NodeConfig, arrays: Mapping[str, NDArray[Any]]) -> SampleBatch:
    """Return the readings and the labels of named arrays, or raise `InputError`."""
    _check_arrays(config, arrays)
    if not arrays.keys() & set(config.sensors):
        raise InputError(f"at least one sensor array is required: {', '.join(config.sensors)}")
    inputs = {}
    for sensor in filter(arrays.__contains__, config.sensors):
        readings = convert_readings(sensor, arrays[sensor], config.get_input_shape(sensor))
        readings = readings if is_ragged(readings) else narrow_readings(readings)
        inputs[sensor] = remove_padding(readings) if has_variable_length(config, sensor) else readings
    return SampleBatch(inputs, _convert_label_arrays(config, arrays), label_ids=find_label_ids(config, arrays))


def validate_labels(config: NodeConfig, arrays: Mapping[str, NDArray[Any]]) -> tuple[list[str], dict[str, FloatArray]]:
    """Return the ids and the labels of named arrays, whose readings are ignored, or raise `InputError`."""
    _check_id_array(arrays)
    sample_ids = _convert_ids(arrays["id"])
    check_unique("id", sample_ids)
    _check_arrays(config, arrays)
    return sample_ids, _convert_label_arrays(config, arrays)


def _check_id_array(arrays: Mapping[str, NDArray[Any]]) -> None:
    if "id" not in arrays:
        raise InputError(f"the array 'id' is required; got {', '.join(map(repr, arrays)):.200}")


def _check_arrays(config: NodeConfig, arrays: Mapping[str, NDArray[Any]]) -> None:
    """Check the names and the row counts."""
    known_names = ("id", *config.sensors, *config.tasks)
    row_count = next((len(arrays[name]) for name in known_names if name in arrays and arrays[name].ndim), 0)
    marker_names = [name + NORMALIZED_SUFFIX for name in list_beam_tasks(config)]
    marker_names += [name + CLASS_ID_SUFFIX for name in config.tasks]
    for name, array in arrays.items():
        if name not in known_names and name not in marker_names:
            raise InputError(f"array {name!r:.80} is not one of this node's: {', '.join(known_names)}")
        if array.shape[:1] != (row_count,):
            raise InputError(f"{name}: shape {array.shape}, expected {row_count} rows")
    if arrays and not row_count:
        raise InputError("there are no rows")


def _convert_label_arrays(config: NodeConfig, arrays: Mapping[str, NDArray[Any]]) -> dict[str, FloatArray]:
    labels = {
        name: _convert_labels(name, task, arrays[name], arrays.get(name + NORMALIZED_SUFFIX))
        for name, task in get_tasks(config).items()
        if name in arrays
    }
    if not labels:
        raise InputError(f"at least one label array is required: {', '.join(config.tasks)}")
    return labels


def _convert_ids(array: NDArray[Any]) -> list[str]:
    if array.ndim == 1 and array.dtype.kind == "f":
        is_exact = (array == array.round()) & (np.abs(array) < 2.0 ** (min(np.finfo(array.dtype).nmant, 52) + 1))
        if not is_exact.all():
            row_index = is_exact.argmin()
            raise InputError(f"id: row {row_index}: got {array[row_index]}, expected an exact integer or a string")
        array = array.astype(np.int64)
    if array.ndim != 1 or array.dtype.kind not in "iuUS" or not array.nbytes:
        raise InputError(f"id: expected one or more strings or integers, got shape {array.shape} of {array.dtype}")
    try:
        # A cast of the array would allocate 128 strings of its width, before their lengths are checked.
        sample_ids = [item.decode("ascii") if isinstance(item, bytes) else str(item) for item in array.tolist()]
    except (ValueError, SystemError) as error:
        raise InputError(f"id: not valid text: {error}") from error
    for row_index, sample_id in enumerate(sample_ids):
        if not 0 < len(sample_id) <= MAX_ID_LENGTH or not sample_id.isprintable():
            raise InputError(
                f"id: row {row_index}: got {sample_id[:80]!a}, expected 1 to {MAX_ID_LENGTH} printable characters"
            )
    return sample_ids


def _convert_labels(name: str, task: Task, array: NDArray[Any], marker: NDArray[Any] | None) -> FloatArray:
    is_boolean = is_ragged(array) and all(row.dtype == bool and row.shape in ((0,), (1,)) for row in array)
    array = pad_missing_rows(name, array)
    if is_boolean:
        array = array[:, 0]
        if isinstance(task, ClassificationTask) and task.classes:  # A number would be an index, and not a name.
            array = np.where(np.isnan(array), "", (array == 1).astype(str))
    try:
        if isinstance(task, BeamTask):
            return convert_beam_labels(name, task, array, marker)
        labels = np.asarray(task.convert_labels(array), np.float32)
    except ValueError as error:
        raise InputError(f"{name}: {error}") from error
    if labels.shape != (len(array), task.label_size):
        raise InputError(
            f"{name}: convert_labels returned shape {labels.shape}, expected {(len(array), task.label_size)}"
        )
    return labels
