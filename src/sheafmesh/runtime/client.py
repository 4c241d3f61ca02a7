"""The client side of a node's HTTP API. It does not import PyTorch."""

import http.client
import io
import json
import logging
import math
import re
import ssl
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple, TypeVar
from urllib.parse import quote, urlencode, urlsplit

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from sheafmesh.config import InputError, NodeConfig, Peer, check_unique, load_node_config, parse_address
from sheafmesh.config.schema import PROMOTION_WAIT_ROUNDS
from sheafmesh.config.site_changes import SiteChangeKind, create_change_id
from sheafmesh.runtime.http.tensors import (
    JSON_LENGTH_HEADER,
    KEEP_ALIVE_HEADER,
    MAX_BATCH_ROWS,
    MAX_JSON_BYTES,
    NODE_HEADER,
    NUMPY_TYPES,
    format_node_header,
)
from sheafmesh.runtime.keys import load_node_token
from sheafmesh.runtime.samples.archives import unpack_arrays, write_npz
from sheafmesh.runtime.samples.arrays import (
    convert_column,
    convert_readings,
    convert_to_array,
    split_complex_values,
)
from sheafmesh.runtime.samples.batches import (
    LAST_SEQUENCE_HEADER,
    MAX_SAMPLE_ROWS,
    build_selection,
    check_source_options,
    convert_samples,
    encode_samples,
    format_time,
    get_batch_arrays,
)
from sheafmesh.runtime.samples.class_order import encode_class_order
from sheafmesh.runtime.tls import create_pinned_context
from sheafmesh.serving import advice
from sheafmesh.storage.ragged import get_lengths, is_ragged, iterate_dense_groups, pad_readings
from sheafmesh.storage.reader import ALL_SAMPLES
from sheafmesh.storage.sources import EqualRows, SampleKeys, Source
from sheafmesh.storage.types import FloatArray, Readings, SampleBatch, SampleSelection
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.base import Metrics, find_labelled_rows
from sheafmesh.tasks.beam.layout import POWERS_OUTPUT_NAME
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.guard import GuardedTask
from sheafmesh.tasks.isolation import RowIndices

__all__ = [
    "BeamAdvice",
    "NodeClient",
    "NodeRequestError",
    "SampleSelection",
    "connect_node",
    "create_client",
    "decode_inference_response",
    "encode_inference_request",
    "encode_samples",
]

RETRY_INTERVAL_SECONDS = 1.0
REQUEST_TIMEOUT_SECONDS = 30.0
REQUEST_SIZE_BYTES = 4 * 2**20
# After a request has timed out. At 200 kbps, it takes a third of the time that a node allows for a body.
SLOW_LINK_REQUEST_SIZE_BYTES = 256 * 2**10
MAX_ID_LIST_BYTES = MAX_JSON_BYTES - 1024
ResultT = TypeVar("ResultT")
_DATATYPES = {np.dtype(code): name for name, code in NUMPY_TYPES.items()} | {np.dtype(bool): "BOOL"}


class NodeRequestError(Exception):
    """A request failed. `status` is the HTTP status, or None when the node did not answer."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


class BeamAdvice(NamedTuple):
    """The durable round that answered, and a beam task's outputs, each with one entry for each row of the request.

    If the task has horizons, they are the second axis of all arrays but `is_out_of_distribution`.
    """

    round: int
    scores: FloatArray
    beam_set: NDArray[np.bool_]  # (rows, beams)
    sweep_beams: NDArray[np.int32]  # (rows, sweep_size)
    is_out_of_distribution: NDArray[np.bool_]  # (rows,)
    powers_db: FloatArray | None = None  # (rows, beams), only on request


def encode_inference_request(
    inputs: Mapping[str, Readings],
    request_id: str | None = None,
    output_names: Sequence[str] = (),
    parameters: Mapping[str, float] | None = None,
) -> tuple[bytes, dict[str, str]]:
    """Return the body and the headers of an inference request with binary tensors, each in its array's dtype."""
    tensors = []
    for name, array in inputs.items():
        if array.dtype not in _DATATYPES:
            raise InputError(f"{name}: expected numbers, got values of type {array.dtype}")
        size = {"binary_data_size": array.nbytes}
        tensors.append({"name": name, "shape": array.shape, "datatype": _DATATYPES[array.dtype], "parameters": size})
    table: dict[str, Any] = {} if request_id is None else {"id": request_id}
    table |= {"inputs": tensors, "parameters": {"binary_data_output": True, **(parameters or {})}}
    if output_names:
        table["outputs"] = [{"name": name} for name in output_names]
    header = msgspec.json.encode(table, enc_hook=_convert_numpy_value)
    return b"".join([header, *(array.tobytes() for array in inputs.values())]), {JSON_LENGTH_HEADER: str(len(header))}


def decode_inference_response(body: bytes, headers: Mapping[str, str]) -> tuple[int, FloatArray]:
    """Return the durable round and the (rows, outputs) values of the answer to `encode_inference_request`."""
    round_number, outputs = _decode_outputs(body, headers)
    return round_number, outputs[0]


def _decode_outputs(body: bytes, headers: Mapping[str, str]) -> tuple[int, list[NDArray[Any]]]:
    offset = int(headers[JSON_LENGTH_HEADER])
    header, outputs = msgspec.json.decode(body[:offset]), []
    for output in header["outputs"]:
        data = body[offset : (offset := offset + output["parameters"]["binary_data_size"])]
        dtype = np.dtype(bool if output["datatype"] == "BOOL" else NUMPY_TYPES[output["datatype"]])
        outputs.append(np.frombuffer(data, dtype).reshape(output["shape"]))
    return int(header["model_version"]), outputs


def _convert_numpy_value(value: Any) -> Any:
    if not isinstance(value, np.ndarray | np.generic):
        raise InputError(f"got {value!r:.80}, expected numbers, strings, lists or dictionaries")
    return value.tolist()


def _convert_label(value: Any) -> Any:
    """Return plain values, whose keys `json` accepts. It writes -inf, which msgspec would turn into null."""
    if isinstance(value, Mapping):
        return {str(key): _convert_label(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_convert_label, value))
    return value if value is None or type(value) in (bool, int, float, str) else _convert_numpy_value(value)


def _convert_texts(rows: Any) -> NDArray[Any]:
    """Return the labels `rows` as text if none has another type, and otherwise an empty numeric array."""
    if isinstance(rows, list) and all(isinstance(row, str | None) for row in rows):
        return np.array([row or "" for row in rows], str)
    return np.empty(0)


class NodeClient:
    """A blocking client of the node at `url`. Its methods raise `NodeRequestError`.

    An `https` URL is verified with `tls_context`, or else with the system's authorities. With `config`, any other
    node refuses the requests.
    """

    def __init__(
        self,
        url: str,
        token: str | None = None,
        tls_context: ssl.SSLContext | None = None,
        config: NodeConfig | None = None,
    ) -> None:
        try:
            self._url = urlsplit(url if "://" in url else f"{'https' if tls_context else 'http'}://{url}")
            if tls_context and self._url.scheme != "https":
                raise ValueError("expected https://host:port for a node with a certificate")
            if self._url.scheme not in ("http", "https") or not self._url.hostname or self._url.port == 0:
                raise ValueError("expected http://host:port")
        except ValueError as error:
            raise InputError(f"URL {url!r}: {error}") from error
        self.url = self.location = self._url.geturl()
        self.config = config
        self._tls_context = tls_context
        self._headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self._headers[KEEP_ALIVE_HEADER] = "true"
        if config is not None:
            self._headers[NODE_HEADER] = format_node_header(config)

    def get_status(self) -> Any:
        """Return the parsed body of `GET /v1/status`."""
        return self.request_json("GET", "/v1/status")

    def ingest(
        self,
        arrays: Mapping[str, ArrayLike],
        restore_deleted: bool = False,
        *,
        source: str | None = None,
        first_row_index: int | None = None,
        equal_rows: EqualRows = "refuse",
        skip_rows: int = 0,
    ) -> dict[str, int]:
        """Store samples durably, and return the node's counts. `arrays` are named by sensor and task, and `id`.

        The keyword parameters apply to rows without `id`, like the options of `sheafmesh ingest`.
        """
        row_source = Source(source, first_row_index or 0, equal_rows, skip_rows)
        return self._post_samples(_convert_arrays(arrays), row_source, restore_deleted)

    def add_samples(self, sample_ids: SampleKeys, batch: SampleBatch, restore_deleted: bool = False) -> dict[str, int]:
        """Like `ingest`, for a validated `batch`."""
        arrays = get_batch_arrays(batch, self.config)
        if isinstance(sample_ids, Source):
            return self._post_samples(_convert_arrays(arrays), sample_ids, restore_deleted, is_converted=True)
        arrays = _convert_arrays({"id": sample_ids, **arrays})
        return self._post_samples(arrays, Source(), restore_deleted, is_converted=True)

    def relabel_samples(
        self, sample_ids: Sequence[str], labels: Mapping[str, ArrayLike], *, is_converted: bool = False
    ) -> int:
        """Replace the labels of the tasks in `labels`, and return the number of samples that changed.

        With `is_converted`, the tasks of `config` have converted them, so the node must have the same definitions.
        """
        arrays = _convert_arrays({"id": sample_ids, **labels})
        class_order = encode_class_order(self.config, arrays, is_converted)
        if _count_request_rows(_measure_rows(arrays), MAX_SAMPLE_ROWS, SLOW_LINK_REQUEST_SIZE_BYTES) < len(sample_ids):
            # A refusal of a later request would leave the earlier ones applied.
            with _convert_input_errors():
                check_unique("id", arrays["id"].tolist())
            self._check_relabelling(arrays, class_order)
        path = f"/v1/samples?{urlencode(class_order)}".removesuffix("?")
        return self._send_rows("PATCH", path, arrays)["changed_count"]

    def _check_relabelling(self, arrays: Mapping[str, NDArray[Any]], class_order: dict[str, str]) -> None:
        """Raise if the node would refuse any request of a relabelling."""
        path = f"/v1/samples?{urlencode({'dry_run': 'true'} | class_order)}"
        send_part = partial(self._send_part, "PATCH", path, is_stored=False)
        total_bytes = 0
        for counts in _send_in_parts(send_part, arrays, MAX_SAMPLE_ROWS):
            total_bytes += (added_bytes := counts["added_bytes"])
            if added_bytes > 0 and total_bytes > counts.get("available_bytes", total_bytes):
                raise NodeRequestError(
                    f"{self.url}: the labels would add at least {total_bytes} bytes, and storage.sample_limit_bytes "
                    f"leaves {counts['available_bytes']}; no label has changed",
                    http.client.INSUFFICIENT_STORAGE,
                )

    def delete_samples(self, selection: SampleSelection) -> int:
        """Delete the selected samples, and return their number."""
        parts = _split_selection(selection)
        for part in parts[1:]:  # No sample is before time 0, so this only raises for an unknown id.
            self.request_json("DELETE", "/v1/samples", _encode_selection(replace(part, until=0)))
        bodies = (_encode_selection(part, all=part == ALL_SAMPLES) for part in parts)
        return sum(self.request_json("DELETE", "/v1/samples", body)["deleted_count"] for body in bodies)

    def list_samples(self, selection: SampleSelection = ALL_SAMPLES) -> list[dict[str, Any]]:
        """Return the id, the time of arrival, the sensors and the labels of the selected samples, oldest first."""
        samples: list[dict[str, Any]] = []
        for part in _split_selection(selection):
            while page := self.request_json("GET", "/v1/samples", _encode_selection(part))["samples"]:
                samples += page
                part = replace(part, after_sequence=page[-1]["sequence"])
        return sorted(samples, key=itemgetter("sequence"))

    def iterate_export_pages(self, selection: SampleSelection) -> Iterator[bytes]:
        """Yield the selected samples as the `.npz` archives of `GET /v1/samples/export`."""
        row_limit = MAX_SAMPLE_ROWS
        for part in _split_selection(selection):
            while True:
                try:
                    query = _encode_selection(part, limit=row_limit)
                    page, headers = self._send_request("GET", "/v1/samples/export", query, {})
                except NodeRequestError as error:
                    if error.status != http.client.REQUEST_ENTITY_TOO_LARGE or row_limit == 1:
                        raise
                    row_limit = max(row_limit // 4, 1)
                    continue
                if LAST_SEQUENCE_HEADER not in headers:
                    break
                yield page
                part = replace(part, after_sequence=int(headers[LAST_SEQUENCE_HEADER]))

    def list_models(self) -> Any:
        """Return the parsed body of `GET /v1/models`."""
        return self.request_json("GET", "/v1/models")

    def pin_model(self, round_number: int | None = None) -> int:
        """Pin the saved model of `round_number`, or the served model, durably. Return the model's round."""
        body = msgspec.json.encode({"round": round_number})
        return int(self.request_json("PUT", "/v1/models/pin", body)["pinned_round"])

    def remove_pin(self) -> None:
        """Let the node serve its latest model again."""
        self.request_json("DELETE", "/v1/models/pin")

    def finish_rollout(self) -> None:
        """Let the node serve its new encoders, whatever they score."""
        self.request_json("POST", "/v1/models/promote")

    def list_restore_points(self) -> Any:
        """Return `encoders` of `GET /v1/models/restore-points`."""
        return self.request_json("GET", "/v1/models/restore-points")["encoders"]

    def add_revert_order(self, sensor: str, order_round: int, entry_id: Sequence[int], signature: bytes) -> None:
        """Hand the node an order that the fleet's authority has signed, and wait until it is durable."""
        body = {"sensor": sensor, "order_round": order_round, "entry_id": entry_id, "signature": signature.hex()}
        self.request_json("POST", "/v1/models/revert", msgspec.json.encode(body))

    def declare_site_change(
        self,
        kind: SiteChangeKind,
        *,
        time: float | str | None = None,
        first_sample_id: str | int | None = None,
        sensor: str | None = None,
        factor: float | None = None,
        change_id: str | None = None,
    ) -> Any:
        """Declare durably that the "antenna" moved, or that the "unit" of `sensor` changed. Return the declaration.

        That happened at `time`, just before the sample `first_sample_id`, or by default now. A repeated call with one
        `change_id` declares one change.
        """
        if not all(math.isfinite(value) for value in (time, factor) if isinstance(value, float)):
            raise InputError(f"time = {time}, factor = {factor}: expected finite values")  # JSON would have null.
        body = {"kind": kind, "time": time, "first_sample_id": first_sample_id, "sensor": sensor, "factor": factor}
        path = f"/v1/site-changes/{quote(change_id or create_change_id(kind), safe='')}"
        return self.request_json("PUT", path, msgspec.json.encode(body, enc_hook=_convert_numpy_value))

    def withdraw_site_change(self, change_id: str) -> None:
        """Withdraw a declaration durably."""
        self.request_json("DELETE", f"/v1/site-changes/{quote(change_id, safe='')}")

    def list_site_changes(self) -> Any:
        """Return the parsed body of `GET /v1/site-changes`."""
        return self.request_json("GET", "/v1/site-changes")

    def set_peers(self, peers: Sequence[Peer]) -> None:
        """Replace the node's peers durably."""
        self.request_json("PUT", "/v1/peers", msgspec.json.encode({"peers": peers}))

    def predict(
        self, task: str, inputs: Mapping[str, ArrayLike], request_id: str | None = None, *, output: str | None = None
    ) -> tuple[int, FloatArray]:
        """Return the last durable round that answered, and the (rows, outputs) values.

        With a unique `request_id`, the rows form one request, which `send_feedback` can label. `output` selects
        another than the task's default output, such as "powers_db". A beam task's horizons are the second axis.
        """
        output_names = [] if output is None else [output]
        if request_id is not None:
            return decode_inference_response(*self._send_whole_request(task, inputs, request_id, output_names))
        arrays = {name: self._convert_readings(task, name, values) for name, values in inputs.items()}
        _count_rows(arrays)
        row_indices, answers = [], []
        for indices, group in iterate_dense_groups(arrays):
            row_indices.append(indices)
            answers += _send_in_parts(partial(self._send_prediction, task, output_names), group, MAX_BATCH_ROWS)
        return answers[-1][0], np.concatenate([values for _, values in answers])[np.concatenate(row_indices).argsort()]

    def advise_beams(
        self,
        task: str,
        inputs: Mapping[str, ArrayLike],
        request_id: str | None = None,
        *,
        coverage: float = advice.DEFAULT_COVERAGE,
        tolerance_db: float = advice.DEFAULT_TOLERANCE_DB,
        sweep_size: int = advice.DEFAULT_SWEEP_SIZE,
        includes_powers: bool = False,
    ) -> BeamAdvice:
        """Return the outputs of a beam task for one request. docs/operations/radio.md describes them."""
        parameters = {"coverage": coverage, "tolerance_db": tolerance_db, "sweep_size": sweep_size}
        output_names = BeamAdvice._fields[1 : None if includes_powers else -1]
        response = self._send_whole_request(task, inputs, request_id, output_names, parameters)
        round_number, (scores, beam_set, sweep_beams, is_outlier, *powers_db) = _decode_outputs(*response)
        return BeamAdvice(round_number, scores, beam_set, sweep_beams, is_outlier[:, 0], *powers_db)

    def send_feedback(self, request_id: str, labels: Mapping[str, Any], includes_best_beam: bool = False) -> Any:
        """Store labels for a recent request durably, and return the counts of `ingest` and the `sample_ids`.

        `labels` has, by task, one item for each row: a label, a dictionary of the measured values by index, or None.
        For a beam task with horizons, a row is a list with one such item for each horizon.
        An expired `request_id` raises `NodeRequestError` with the status 404.
        """
        body = {"id": request_id, "labels": _convert_label(labels), "includes_best_beam": bool(includes_best_beam)}
        arrays = {task: _convert_texts(_convert_label(rows)) for task, rows in labels.items()}
        return self.request_json("POST", self._add_class_order("/v1/feedback", arrays), json.dumps(body).encode())

    def evaluate(self, arrays: Mapping[str, ArrayLike]) -> dict[str, Metrics]:
        """Return each labelled task's metrics on `arrays`, which are as for `ingest`. They are not stored.

        Rows on which the model fails are left out, with a warning.
        """
        if self.config is None:
            raise InputError("evaluate needs the node's tasks: create the client with connect_node('node.toml')")
        batch = convert_samples(self.config, _convert_arrays(arrays))
        tasks, metrics = get_tasks(self.config), {}
        for name, labels in batch.labels.items():
            if (is_labelled := find_labelled_rows(labels)).any():
                if class_order := encode_class_order(self.config, {name: labels}):
                    self.request_json("GET", f"/v2/models/{name}?{urlencode(class_order)}")
                indices, predictions = self._predict_rows(name, batch.inputs, np.flatnonzero(is_labelled))
                if class_order and predictions.shape[1] != labels.shape[1]:
                    raise NodeRequestError(f"{name}: the node runs with more classes than the client; connect again")
                # A user's task may convert its outputs to any size.
                if not isinstance(tasks[name], GuardedTask) and predictions.shape[1] != tasks[name].output_size:
                    raise NodeRequestError(
                        f"{name}: the node answers with {predictions.shape[1]} values, but the client's configuration "
                        f"has {tasks[name].output_size}; connect again with the node's current node.toml"
                    )
                metrics[name] = tasks[name].compute_metrics(predictions, labels[indices])
        return metrics

    def _predict_rows(
        self, task: str, inputs: Mapping[str, Readings], indices: RowIndices
    ) -> tuple[RowIndices, FloatArray]:
        """Return those of `indices` on which the node's model does not fail, and their values."""
        pending, results, errors = [indices], [], []
        for part in pending:
            try:
                results.append((part, self._predict_columns(task, {name: rows[part] for name, rows in inputs.items()})))
            except NodeRequestError as error:
                if error.status != http.client.INTERNAL_SERVER_ERROR:
                    raise
                if len(part) > 1:
                    pending.extend(np.array_split(part, 2))
                else:
                    errors.append(error)
        if not results:
            raise errors[0]
        if errors:
            logging.getLogger(__name__).warning("%d of %d rows are left out: %s", len(errors), len(indices), errors[0])
        return np.concatenate([part for part, _ in results]), np.concatenate([values for _, values in results])

    def _predict_columns(self, name: str, inputs: Mapping[str, Readings]) -> FloatArray:
        """Return the (rows, output_size) predictions that the task's `compute_metrics` takes."""
        task = get_tasks(self.config)[name] if self.config else None
        outputs = [None, POWERS_OUTPUT_NAME] if isinstance(task, BeamTask) and task.layout.has_powers else [None]
        parts = [self.predict(name, inputs, output=output)[1] for output in outputs]
        return np.hstack([values.reshape(len(values), -1) for values in parts])

    def _convert_readings(self, task: str, name: str, values: ArrayLike) -> Readings:
        array, shapes = convert_to_array(name, values), {}
        if self.config is not None:
            shapes = {sensor: self.config.get_input_shape(sensor) for sensor in self.config.sensors}
        elif is_ragged(array) or array.dtype.kind == "c" or array.ndim == 1:  # Their tensors depend on the shape.
            tensors = self.request_json("GET", f"/v2/models/{task}")["inputs"]
            shapes = {tensor["name"]: tuple(tensor["shape"][1:]) for tensor in tensors}
        array = convert_readings(name, array, shapes[name]) if name in shapes else array
        return array.astype(array.dtype.newbyteorder("="), copy=False)

    def _send_whole_request(
        self, task: str, inputs: Mapping[str, ArrayLike], *options: Any
    ) -> tuple[bytes, dict[str, str]]:
        """`options` are the further arguments of `encode_inference_request`."""
        arrays = {name: self._convert_readings(task, name, values) for name, values in inputs.items()}
        _count_rows(arrays)
        dense_arrays = {name: split_complex_values(pad_readings(rows)) for name, rows in arrays.items()}
        return self._send_inference_request(task, *encode_inference_request(dense_arrays, *options))

    def _send_prediction(
        self, task: str, output_names: Sequence[str], start: int, inputs: Mapping[str, Readings]
    ) -> tuple[int, FloatArray]:
        arrays = {name: split_complex_values(rows) for name, rows in inputs.items()}
        request = encode_inference_request(arrays, output_names=output_names)
        return decode_inference_response(*self._send_inference_request(task, *request))

    def _send_inference_request(self, task: str, body: bytes, headers: dict[str, str]) -> tuple[bytes, dict[str, str]]:
        path, scores = f"/v2/models/{task}/infer", {task: np.empty(0)}
        ordered_path = self._add_class_order(path, scores)
        try:
            return self._send_request("POST", ordered_path, body, headers)
        except NodeRequestError as error:
            if error.status != http.client.BAD_REQUEST or ordered_path == path:
                raise
            # The node may lack the last classes, as outside a canary that appends them. It then checks the others.
            class_count = self.request_json("GET", f"/v2/models/{task}")["outputs"][0]["shape"][-1]
            if (shorter_path := self._add_class_order(path, scores, class_count)) == ordered_path:
                raise
        return self._send_request("POST", shorter_path, body, headers)

    def _add_class_order(
        self, path: str, arrays: Mapping[str, NDArray[Any]], max_class_count: int | None = None
    ) -> str:
        """Return `path` with the query that makes a node with another order of the classes in `arrays` refuse it."""
        query = urlencode(encode_class_order(self.config, arrays, max_class_count=max_class_count))
        return f"{path}?{query}" if query else path

    def _post_samples(
        self, arrays: Mapping[str, NDArray[Any]], source: Source, restore_deleted: bool, is_converted: bool = False
    ) -> dict[str, int]:
        check_source_options(arrays, source)
        query = urlencode({"restore_deleted": restore_deleted, **encode_class_order(self.config, arrays, is_converted)})
        if "id" in arrays:
            return self._send_rows("POST", f"/v1/samples?{query}", arrays)
        source.check_name()
        source, max_row_count = self._check_rows(f"/v1/samples/compare?{query}", arrays, source)
        return self._send_rows("POST", f"/v1/samples?{query}", arrays, source, max_row_count)

    def _check_rows(self, path: str, arrays: Mapping[str, NDArray[Any]], source: Source) -> tuple[Source, int]:
        """Have the node check all rows before it stores any. Return a named source, and a request's largest size."""
        named_source = source

        def check_part(start: int, part: Mapping[str, NDArray[Any]]) -> int:
            nonlocal named_source
            answer = self._send_part("POST", path + _encode_source(named_source, start), start, part, is_stored=False)
            named_source = replace(source, name=source.name or answer["source"])
            return _count_rows(part)

        row_counts = _send_in_parts(check_part, arrays, MAX_SAMPLE_ROWS, is_addition=True)
        return named_source, max(row_counts)

    def _send_part(self, method: str, path: str, start: int, part: Mapping[str, NDArray[Any]], is_stored: bool) -> Any:
        write_npz(body := io.BytesIO(), part, max_padding_bytes=0)
        round_seconds = self.config.fleet.round_seconds if self.config else 0
        deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS + 2 * round_seconds
        while True:
            try:
                return self.request_json(method, path, body.getvalue())
            except NodeRequestError as error:  # After a 429 nothing is stored, and the node's next round makes room.
                if error.status != http.client.TOO_MANY_REQUESTS or time.monotonic() >= deadline:
                    raise _renumber_row(error, start, is_stored) from error
            time.sleep(RETRY_INTERVAL_SECONDS)

    def _send_rows(
        self,
        method: str,
        path: str,
        arrays: Mapping[str, NDArray[Any]],
        source: Source | None = None,
        max_row_count: int | None = None,
    ) -> dict[str, int]:
        """Send the rows in as many requests as their size needs, and return the summed counts."""

        def send_part(start: int, part: Mapping[str, NDArray[Any]]) -> Any:
            query = _encode_source(source, start) if source else ""
            return self._send_part(method, path + query, start, part, is_stored=True)

        totals: Counter[str] = Counter()
        for counts in _send_in_parts(send_part, arrays, max_row_count or MAX_SAMPLE_ROWS, is_addition=method == "POST"):
            del totals["sample_count"]
            if erasure_error := counts.pop("erasure_error", None):
                logging.getLogger(__name__).warning("%s: %s", self.url, erasure_error)
            totals.update(counts)
        return dict(totals)

    def request_json(
        self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None
    ) -> Any:
        """Return the parsed body of the answer to any request."""
        try:
            return json.loads(self._send_request(method, path, body, headers or {})[0])
        except ValueError as error:
            raise NodeRequestError(f"{self.url}{path}: the response is not JSON: {error}") from error

    def _send_request(
        self, method: str, path: str, body: bytes | None, headers: Mapping[str, str]
    ) -> tuple[bytes, dict[str, str]]:
        # A pin or a promotion is answered after the next commit, which is less than two rounds away.
        wait_rounds = 2 * path.startswith("/v1/models/") + (PROMOTION_WAIT_ROUNDS + 2) * (path == "/v1/models/promote")
        wait_seconds = wait_rounds * self.config.fleet.round_seconds if self.config else 0
        timeout_seconds = REQUEST_TIMEOUT_SECONDS + wait_seconds
        connection = (
            http.client.HTTPSConnection(self._url.netloc, timeout=timeout_seconds, context=self._tls_context)
            if self._url.scheme == "https"
            else http.client.HTTPConnection(self._url.netloc, timeout=timeout_seconds)
        )
        try:
            connection.request(method, self._url.path.rstrip("/") + path, body, {**self._headers, **headers})
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise NodeRequestError(f"no answer from {self.url}: {error}") from error
        finally:
            connection.close()
        if response.status not in (http.client.OK, http.client.ACCEPTED):
            is_json = response.headers.get_content_type() == "application/json"
            reason = json.loads(content).get("error") if is_json else response.reason
            if response.status == http.client.NOT_FOUND and reason in ("Not Found", "404: Not Found"):
                reason = f"{reason}; the node has no route {path.partition('?')[0]}, so it may run an earlier release"
            raise NodeRequestError(f"{self.url} answered {response.status}: {reason}", response.status)
        return content, dict(response.headers)


@contextmanager
def _convert_input_errors() -> Iterator[None]:
    """Report bad input as the node would have."""
    try:
        yield
    except InputError as error:
        raise NodeRequestError(str(error), http.client.BAD_REQUEST) from error


def _encode_source(source: Source, start: int) -> str:
    """Return the further query parameters of the part of a source's rows that begins at row `start`."""
    parameters: dict[str, object] = {"equal_rows": source.equal_rows, "skip_rows": source.skipped_row_count}
    if source.name is not None:
        parameters |= {
            "source": source.name,
            "first_row_index": source.first_row_index + start,
            "is_later_part": start > 0,
        }
    if source.replaced_name is not None:
        parameters["replaced_source"] = source.replaced_name
    if source.file_id:
        parameters |= {"file_id": source.file_id, "first_differing_index": source.first_differing_index}
    return f"&{urlencode(parameters)}"


def _convert_arrays(arrays: Mapping[str, ArrayLike]) -> dict[str, NDArray[Any]]:
    return unpack_arrays({name: convert_column(name, values) for name, values in arrays.items()})


def _count_rows(arrays: Mapping[str, NDArray[Any]]) -> int:
    row_counts = {name: len(array) if array.ndim else 0 for name, array in arrays.items()}
    row_count = min(row_counts.values(), default=0)
    if not row_count or row_count != max(row_counts.values()):
        raise InputError(f"expected arrays with the same positive number of rows, got {row_counts}")
    return row_count


def _measure_rows(arrays: Mapping[str, NDArray[Any]]) -> NDArray[np.int64]:
    """Return the bytes of each row."""
    row_bytes = np.zeros(_count_rows(arrays), np.int64)
    for array in arrays.values():
        if is_ragged(array) and get_lengths(array).any():
            sizes = np.array([row.nbytes for row in array])
            row_bytes += np.maximum(sizes, sizes[sizes > 0].min())  # The node pads a missing row of fixed shape.
        else:
            row_bytes += array.nbytes // len(array)
    return row_bytes


def _count_request_rows(row_bytes: NDArray[np.int64], max_row_count: int, max_bytes: int) -> int:
    return max(int(row_bytes[:max_row_count].cumsum().searchsorted(max_bytes, "right")), 1)


def _send_in_parts(
    send_part: Callable[[int, Mapping[str, NDArray[Any]]], ResultT],
    arrays: Mapping[str, NDArray[Any]],
    max_row_count: int,
    is_addition: bool = False,
) -> list[ResultT]:
    """Call `send_part` with the index of the first row and the arrays of each request. It must be safe to retry."""
    row_bytes, max_bytes = _measure_rows(arrays), REQUEST_SIZE_BYTES
    results, start = [], 0
    while start < len(row_bytes):
        stop, start_time = start + _count_request_rows(row_bytes[start:], max_row_count, max_bytes), time.monotonic()
        try:
            results.append(send_part(start, {name: array[start:stop] for name, array in arrays.items()}))
            start = stop
        except NodeRequestError as error:
            if is_addition and stop - start > 1 and _has_too_many_rows(error):
                max_row_count = (stop - start) // 2
                continue
            is_unanswered = error.status is None and time.monotonic() - start_time >= REQUEST_TIMEOUT_SECONDS
            max_bytes = SLOW_LINK_REQUEST_SIZE_BYTES
            can_shrink = start + _count_request_rows(row_bytes[start:], max_row_count, max_bytes) < stop
            if not (can_shrink and (is_unanswered or error.status == http.client.REQUEST_TIMEOUT)):
                raise
    return results


def _has_too_many_rows(error: NodeRequestError) -> bool:
    """Only the node knows the size of a missing reading, and it evicts no row of the request that it stores."""
    is_evicting = error.status == http.client.INSUFFICIENT_STORAGE and "'evict_oldest'" in str(error)
    return is_evicting or error.status == http.client.REQUEST_ENTITY_TOO_LARGE


def _renumber_row(error: NodeRequestError, start: int, is_stored: bool) -> NodeRequestError:
    """Make the error of a request that began at row `start` name the row of the whole input."""
    message = re.sub(r"\brow ([0-9]+):", lambda match: f"row {start + int(match[1])}:", str(error), count=1)
    progress = f" (the first {start} rows are stored, and sending them again is safe)" if start and is_stored else ""
    return NodeRequestError(message + progress, error.status)


def _split_selection(selection: SampleSelection) -> list[SampleSelection]:
    """Return selections that each fit in a request. Times are validated here, because JSON writes NaN as null."""
    with _convert_input_errors():
        if isinstance(selection.ids, str | bytes):
            raise InputError(f"ids = {selection.ids!r:.140}: expected a list of ids")
        parsed = build_selection(selection.ids, format_time(selection.since), format_time(selection.until))
    parsed = replace(parsed, after_sequence=selection.after_sequence)
    return [replace(parsed, ids=ids) for ids in _split_ids(list(dict.fromkeys(parsed.ids)))] if parsed.ids else [parsed]


def _split_ids(ids: list[str]) -> list[list[str]]:
    if len(ids) == 1 or len(msgspec.json.encode(ids)) <= MAX_ID_LIST_BYTES:
        return [ids]
    return _split_ids(ids[: len(ids) // 2]) + _split_ids(ids[len(ids) // 2 :])


def _encode_selection(selection: SampleSelection, **parameters: int) -> bytes:
    since, until = format_time(selection.since), format_time(selection.until)
    table = {"id": selection.ids, "since": since, "until": until, "after": selection.after_sequence}
    return msgspec.json.encode({key: value for key, value in (table | parameters).items() if value is not None})


def connect_node(config_path: Path | str, url: str | None = None) -> NodeClient:
    """Return `create_client` for the node whose `node.toml` is at `config_path`."""
    return create_client(load_node_config(config_path), url)


def get_api_address(config: NodeConfig) -> tuple[str, int]:
    """Return the host and the port of `http_address`, with loopback in place of a wildcard."""
    host, port = parse_address(config.http_address)
    return {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host), port


def create_client(config: NodeConfig, url: str | None = None) -> NodeClient:
    """Return a client with the node's token and certificate, for `url` or else for the node on this machine."""
    host, port = get_api_address(config)
    url = url or (f"[{host}]:{port}" if ":" in host else f"{host}:{port}")
    tls_context = None if config.tls is None else create_pinned_context(config.tls.certificate_file)
    return NodeClient(url, load_node_token(config), tls_context, config)
