"""Request and response bodies of the Open Inference Protocol, with its binary tensor and classification extensions."""

import json
import math
import re
import struct
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig, check_unique, convert_table
from sheafmesh.data.readings import (
    MAX_READING_MAGNITUDE,
    are_readings_complete,
    find_rows_with_readings,
    matches_input_shape,
)
from sheafmesh.executor.program import InputFormat, describe_inputs
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.samples.arrays import convert_readings
from sheafmesh.serving import advice
from sheafmesh.serving.beam_sets import MAX_COVERAGE, CoverageTarget
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks.beam.layout import BeamLayout

JSON_LENGTH_HEADER = "Inference-Header-Content-Length"
NODE_HEADER = "Sheafmesh-Node"

KEEP_ALIVE_HEADER = "Sheafmesh-Keep-Alive"
RETRY_HEADER = "Sheafmesh-Retry"  # From the trainer to the server: a reload has refused the request.
ROUND_HEADER = "Sheafmesh-Round"  # With the metrics of a trainer that is not ready: its durable round, if any.
MAX_JSON_BYTES = 2**20
MAX_BATCH_ROWS = 4096
MAX_CACHED_HEADERS = 64
MAX_CACHED_HEADER_BYTES = 2048
NUMPY_TYPES = {
    "BOOL": "u1",
    **{f"FP{bits}": f"<f{bits // 8}" for bits in (16, 32, 64)},
    **{f"INT{bits}": f"<i{bits // 8}" for bits in (8, 16, 32, 64)},
    **{f"UINT{bits}": f"<u{bits // 8}" for bits in (8, 16, 32, 64)},
}
_FP32 = np.dtype(NUMPY_TYPES["FP32"])
# The last byte of a float32 holds its sign and most of its exponent. With one of these, the value is a usable reading.
_USABLE_HIGH_BYTES = bytes(byte for byte in range(256) if byte & 0x7F < struct.pack("<f", MAX_READING_MAGNITUDE)[3])
# Clients write the id first. Without it, a header repeats in every request.
ID_PREFIX = re.compile(rb'\{"id": ?"([ !#-\[\]-~]{0,128})",')
_DATATYPES = {"f": "FP32", "i": "INT32", "b": "BOOL"}

Headers = tuple[tuple[str, str], ...]
JSON_HEADERS: Headers = (("Content-Type", "application/json"),)
NonNegativeInt = Annotated[int, msgspec.Meta(ge=0)]


class _Parameters(msgspec.Struct, frozen=True):
    """The parameters that the extensions define, on a request or a tensor. Others are ignored, as the protocol says."""

    binary_data_size: NonNegativeInt | None = None
    binary_data: bool | None = None
    binary_data_output: bool = False
    classification: NonNegativeInt = 0
    shared_memory_region: Literal[None] = None


class _RequestParameters(_Parameters, frozen=True):
    coverage: Annotated[float, msgspec.Meta(ge=0.5, le=MAX_COVERAGE)] = advice.DEFAULT_COVERAGE
    tolerance_db: Annotated[float, msgspec.Meta(ge=0, le=30)] = advice.DEFAULT_TOLERANCE_DB
    sweep_size: Annotated[int, msgspec.Meta(ge=2)] = advice.DEFAULT_SWEEP_SIZE


_NUMERIC_PARAMETER_TYPES = {"coverage": float, "tolerance_db": float, "sweep_size": int}


class _InputTensor(msgspec.Struct):
    name: str
    shape: list[NonNegativeInt]
    datatype: str
    data: list[Any] | None = None
    parameters: _Parameters = _Parameters()


class _RequestedOutput(msgspec.Struct):
    name: str
    parameters: _Parameters = _Parameters()


class _RequestHeader(msgspec.Struct):
    inputs: Annotated[list[_InputTensor], msgspec.Meta(min_length=1)]
    outputs: Annotated[list[_RequestedOutput], msgspec.Meta(max_length=5)] = []
    id: Annotated[str, msgspec.Meta(max_length=1024, pattern=r"^[^\ud800-\udfff]*\Z")] | None = None
    parameters: _RequestParameters = _RequestParameters()


class InferenceRequest(msgspec.Struct, frozen=True):
    """A validated request. `inputs[sensor]` is (row_count, *input_shape), with no infinite value."""

    id: str | None
    task: str
    output_name: str
    inputs: Mapping[str, Readings]
    row_count: int
    is_binary_output: bool
    class_count: int
    missing_row_count: int
    input_format: InputFormat
    is_complete: bool = False  # True only if every value is a usable reading.
    advice_request: advice.AdviceRequest | None = None  # None if only the task's own output is requested.
    beam_layout: BeamLayout | None = None
    # The name, byte offset and shape of each input, if the JSON header was cached: all are binary FP32.
    binary_tensors: Sequence[tuple[str, int, list[int]]] = ()

    def select_output(self, predictions: FloatArray) -> FloatArray:
        """Return the tensor `output_name` of the task's (rows, output_size) `predictions`."""
        if (layout := self.beam_layout) and predictions.shape[1:] != layout.row_shape:
            predictions = layout.select_sweeps(predictions).reshape(-1, *layout.row_shape)
        return predictions.astype(_FP32, copy=False)


def format_node_header(config: NodeConfig) -> str:
    """Return the value of `NODE_HEADER` that names this node, and no node of another fleet."""
    return f"{config.id} {config.fleet.authority_key}"


def check_json_size(data: bytes, advice: str) -> None:
    """Raise `SizeLimitError`, with `advice`, if `data` exceeds `MAX_JSON_BYTES`."""
    if len(data) > MAX_JSON_BYTES:
        raise SizeLimitError(f"{len(data)} bytes of JSON exceed the limit of {MAX_JSON_BYTES}; {advice}")


def parse_json(data: bytes) -> Any:
    """Parse JSON of at most `MAX_JSON_BYTES`. `NaN` is accepted, because tritonclient writes it."""
    check_json_size(data, "use binary tensors")
    try:
        return json.loads(data)
    except (ValueError, RecursionError) as error:
        raise InputError(f"the body is not valid JSON: {error}") from error


def are_values_usable(body: bytes, offset: int) -> bool:
    """Return True only if each float32 from `offset` on is a usable reading. Unlike NumPy, it keeps the GIL."""
    return not body[offset + 3 :: 4].translate(None, _USABLE_HIGH_BYTES)


def view_binary_tensors(layout: InferenceRequest, data: bytes) -> dict[str, Readings]:
    """Return the readings in the `data` that follows the JSON of a request with the `binary_tensors` of `layout`."""
    return {sensor: np.ndarray(shape, _FP32, data, start) for sensor, start, shape in layout.binary_tensors}


class RequestDecoder:
    """Decodes request bodies. A client repeats its JSON header in every binary request, so that is validated once."""

    def __init__(self, config: NodeConfig, tasks: Mapping[str, advice.TaskSchema]) -> None:
        self._config, self._tasks = config, tasks
        self._layouts: dict[tuple[str, bool, bytes, int], InferenceRequest] = {}

    def decode_request(self, task: str, body: bytes, json_length: str | None) -> InferenceRequest:
        """Parse a request body, whose `JSON_LENGTH_HEADER` is `json_length`, or raise `InputError`."""
        offset = _parse_json_length(len(body), json_length)
        json_data = body[:offset]
        id_match = ID_PREFIX.match(json_data)
        key = (task, not id_match, json_data[id_match.end() :] if id_match else json_data, len(body) - offset)
        if (layout := self._layouts.get(key)) and are_values_usable(body, offset):
            inputs = view_binary_tensors(layout, body[offset:])  # The copy aligns the values.
            request_id = id_match[1].decode() if id_match else layout.id
            return msgspec.structs.replace(layout, inputs=inputs, id=request_id)
        is_raw = json_length is not None and offset == 0
        table = _build_raw_header(self._config, len(body)) if is_raw else parse_json(json_data)
        header = convert_table(_parse_numeric_parameters(table), _RequestHeader, "request")
        request = _decode_request(self._config, task, self._tasks[task], header, memoryview(body)[offset:])
        is_binary = all(
            tensor.data is None and tensor.datatype == "FP32" and all(tensor.shape) for tensor in header.inputs
        )
        if is_binary and offset <= MAX_CACHED_HEADER_BYTES:
            if len(self._layouts) >= MAX_CACHED_HEADERS:
                self._layouts.clear()
            self._layouts[key] = _build_layout(request, header)
        return request


def _parse_numeric_parameters(table: Any) -> Any:
    """Return the request `table` with numbers for numeric strings, since KServe's gRPC parameters have no float."""
    if not isinstance(table, dict) or not isinstance(parameters := table.get("parameters"), dict):
        return table
    numbers: dict[str, object] = {
        name: convert_table(parameters[name], number_type, f"request: parameters.{name}", strict=False)
        for name, number_type in _NUMERIC_PARAMETER_TYPES.items()
        if isinstance(parameters.get(name), str)
    }
    return table | {"parameters": parameters | numbers}


def _build_raw_header(config: NodeConfig, size_bytes: int) -> dict[str, Any]:
    """Return the header that a raw binary request implies: FP32 readings of the node's only sensor."""
    if len(config.sensors) > 1:
        raise InputError(
            f"{JSON_LENGTH_HEADER} = 0: a raw binary request needs a model with one input, "
            f"but this node has {', '.join(config.sensors)}"
        )
    shape = config.get_input_shape(config.sensors[0])
    free_length = size_bytes // (4 * abs(math.prod(shape)))
    # The one free axis is the reading's variable-length axis if it has one, and otherwise the batch axis.
    tensor_shape = [1, free_length, *shape[1:]] if shape[0] < 0 else [max(free_length, 1), *shape]
    tensor = {"name": config.sensors[0], "shape": tensor_shape, "datatype": "FP32"}
    return {
        "inputs": [tensor | {"parameters": {"binary_data_size": size_bytes}}],
        "parameters": {"binary_data_output": True},
    }


def _build_layout(request: InferenceRequest, header: _RequestHeader) -> InferenceRequest:
    """Return `request` without its inputs, and with their positions in the body."""
    tensors, start = [], 0
    for tensor in header.inputs:
        tensors.append((tensor.name, start, tensor.shape))
        start += _FP32.itemsize * math.prod(tensor.shape)
    return msgspec.structs.replace(request, inputs={}, missing_row_count=0, is_complete=True, binary_tensors=tensors)


@lru_cache(MAX_CACHED_HEADERS)
def _parse_json_length(body_bytes: int, json_length: str | None) -> int:
    offset = body_bytes if json_length is None else convert_table(json_length, int, JSON_LENGTH_HEADER, strict=False)
    if not 0 <= offset <= body_bytes:
        raise InputError(f"{JSON_LENGTH_HEADER} = {offset}: the body has {body_bytes} bytes")
    return offset


def _decode_request(
    config: NodeConfig, task: str, schema: advice.TaskSchema, header: _RequestHeader, binary_data: memoryview
) -> InferenceRequest:
    check_unique("inputs", (tensor.name for tensor in header.inputs))
    inputs, offset = {}, 0
    for tensor in header.inputs:
        _check_tensor(config, tensor, header.inputs[0])
        size_bytes = tensor.parameters.binary_data_size or 0
        array = _decode_tensor(tensor, binary_data[offset : offset + size_bytes])
        inputs[tensor.name] = convert_readings(tensor.name, array, config.get_input_shape(tensor.name))
        offset += size_bytes
    if offset != len(binary_data):
        raise InputError(f"the body has {len(binary_data) - offset} bytes after its last tensor")
    output_name = schema.output_name
    outputs, parameters = _list_outputs(schema, task, header), header.parameters
    advice_request = None
    if list(outputs) != [output_name]:
        target = CoverageTarget(parameters.coverage, parameters.tolerance_db)
        advice_request = advice.AdviceRequest(outputs, target, parameters.sweep_size, schema.layout)
    row_count, is_binary = header.inputs[0].shape[0], outputs.get(output_name, False)
    class_count = sum(output.parameters.classification for output in header.outputs)
    missing_row_count = row_count - int(np.count_nonzero(find_rows_with_readings(inputs)))
    input_format = describe_inputs(inputs)
    fields = (header.id, task, output_name, inputs, row_count, is_binary, class_count, missing_row_count, input_format)
    return InferenceRequest(*fields, are_readings_complete(inputs), advice_request, schema.layout)


def _list_outputs(schema: advice.TaskSchema, task: str, header: _RequestHeader) -> dict[str, bool]:
    """Return whether each requested output is binary, by name."""
    default_name, *other_names = schema.list_output_names()
    check_unique("outputs", (output.name for output in header.outputs))
    outputs = {}
    for index, output in enumerate(header.outputs or [_RequestedOutput(default_name)]):
        if output.name != default_name and output.name not in other_names:
            raise InputError(
                f"outputs[{index}].name = {output.name!r:.80}: the output of model {task} is {default_name!r}, "
                f"and on request {', '.join(other_names)}"
            )
        if output.name != default_name and output.parameters.classification:
            raise InputError(f"outputs[{index}].parameters.classification applies only to {default_name!r}")
        is_binary = output.parameters.binary_data
        outputs[output.name] = header.parameters.binary_data_output if is_binary is None else is_binary
    return outputs


def _check_tensor(config: NodeConfig, tensor: _InputTensor, first_tensor: _InputTensor) -> None:
    if tensor.name not in config.sensors:
        raise InputError(f"input {tensor.name!r:.80} is not one of this node's sensors: {', '.join(config.sensors)}")
    if tensor.datatype not in NUMPY_TYPES:
        raise InputError(f"{tensor.name}: datatype {tensor.datatype!r:.80} is not one of {', '.join(NUMPY_TYPES)}")
    input_shape = list(config.get_input_shape(tensor.name))
    if not matches_input_shape(tensor.shape[1:], input_shape) or not tensor.shape[0]:
        raise InputError(f"{tensor.name}: shape {tensor.shape!r:.80}, expected a batch axis and then {input_shape}")
    if tensor.shape[0] > MAX_BATCH_ROWS:
        raise SizeLimitError(f"{tensor.name}: {tensor.shape[0]} rows exceed the limit of {MAX_BATCH_ROWS}")
    if tensor.shape[0] != first_tensor.shape[0]:
        raise InputError(f"{tensor.name}: {tensor.shape[0]} rows, but {first_tensor.name} has {first_tensor.shape[0]}")
    if (tensor.data is None) == (tensor.parameters.binary_data_size is None):
        raise InputError(f"{tensor.name}: expected exactly one of data and parameters.binary_data_size")


def _decode_tensor(tensor: _InputTensor, binary_data: memoryview) -> Readings:
    value_count = math.prod(tensor.shape)
    if tensor.data is None:
        numpy_type = np.dtype(NUMPY_TYPES[tensor.datatype])
        expected_bytes = value_count * numpy_type.itemsize
        if not tensor.parameters.binary_data_size == len(binary_data) == expected_bytes:
            raise InputError(
                f"{tensor.name}: shape {tensor.shape} of {tensor.datatype} takes {expected_bytes} bytes; "
                f"binary_data_size is {tensor.parameters.binary_data_size} and the body supplies {len(binary_data)}"
            )
        array = np.frombuffer(binary_data, numpy_type).copy()  # The copy is aligned and writable.
    else:
        array = _convert_json_data(tensor)
        if array.shape not in ((value_count,), tuple(tensor.shape)) and (array.size or value_count):
            raise InputError(f"{tensor.name}: data has shape {list(array.shape)}, but shape is {tensor.shape}")
    return array.reshape(tensor.shape)


def _convert_json_data(tensor: _InputTensor) -> NDArray[np.float64]:
    """Convert a flat or nested list of numbers, in which null is NaN."""
    try:
        values = np.array(tensor.data, dtype=object)
        if values.ndim > len(tensor.shape) or not {type(v) for v in values.flat} <= {float, int, bool, type(None)}:
            raise ValueError(f"expected numbers, flat or nested as {tensor.shape}")
        return values.astype(np.float64)
    except (ValueError, OverflowError) as error:
        raise InputError(f"{tensor.name}: data: {error}") from error


def encode_inference_response(
    request: InferenceRequest,
    values: FloatArray,
    round_number: int,
    is_in_sync: bool,
    advice_outputs: Mapping[str, NDArray[Any]] | None = None,
) -> tuple[bytes, Headers]:
    """Return the body and the headers that answer `request` with `values`, of shape (row_count, outputs)."""
    response = (request.task, round_number, is_in_sync, request.missing_row_count)
    values = request.select_output(values)
    if request.is_binary_output and not (request.class_count or request.advice_request):
        json_data, headers = _encode_plain_header(*response, request.output_name, values.shape)
        if request.id is not None:
            json_data = b'{"id":%b,%b' % (msgspec.json.encode(request.id), json_data[1:])
            headers = build_binary_headers(len(json_data))
        return json_data + values.tobytes(), headers
    arrays = {**(advice_outputs or {}), request.output_name: values}
    formats = (
        request.advice_request.outputs if request.advice_request else {request.output_name: request.is_binary_output}
    )
    outputs, binary_parts = [], []
    for name, is_binary in formats.items():
        output, data = _encode_tensor(arrays[name], request.class_count * (name == request.output_name), is_binary)
        outputs.append({"name": name, **output})
        binary_parts += [data] * is_binary
    json_data = _encode_response_json(request.id, *response, outputs)
    return b"".join([json_data, *binary_parts]), build_binary_headers(len(json_data)) if binary_parts else JSON_HEADERS


def _encode_tensor(values: NDArray[Any], class_count: int, is_binary: bool) -> tuple[dict[str, Any], bytes]:
    """Return an output's JSON fields, and its binary data."""
    datatype, shape, labels = _DATATYPES[values.dtype.kind], values.shape, []
    if class_count:
        values = values.reshape(-1, shape[-1])
        indices = np.argsort(-values, axis=1, kind="stable")[:, : min(class_count, values.shape[1])]
        labels = [f"{values[row, index]:f}:{index}" for row in range(len(values)) for index in indices[row]]
        datatype, shape = "BYTES", (*shape[:-1], indices.shape[1])
    if not is_binary:
        return {"datatype": datatype, "shape": shape, "data": labels or values.ravel().tolist()}, b""
    data = b"".join(struct.pack("<I", len(label)) + label.encode() for label in labels) or values.tobytes()
    return {"datatype": datatype, "shape": shape, "parameters": {"binary_data_size": len(data)}}, data


@lru_cache(MAX_CACHED_HEADERS)
def _encode_plain_header(
    task: str, round_number: int, is_in_sync: bool, missing_row_count: int, name: str, shape: tuple[int, ...]
) -> tuple[bytes, Headers]:
    """Return the JSON, without an id, and the headers of a response with one binary FP32 output."""
    parameters = {"binary_data_size": _FP32.itemsize * math.prod(shape)}
    output = {"name": name, "datatype": "FP32", "shape": shape, "parameters": parameters}
    data = _encode_response_json(None, task, round_number, is_in_sync, missing_row_count, [output])
    return data, build_binary_headers(len(data))


def build_binary_headers(json_length: int) -> Headers:
    """Return the headers of a response whose binary tensors follow `json_length` bytes of JSON."""
    return ("Content-Type", "application/octet-stream"), (JSON_LENGTH_HEADER, str(json_length))


def _encode_response_json(
    request_id: str | None, task: str, round_number: int, is_in_sync: bool, missing_row_count: int, outputs: list[Any]
) -> bytes:
    parameters = {"encoders_in_sync": is_in_sync, "prior_row_count": missing_row_count}
    header = {"model_name": task, "model_version": str(round_number), "parameters": parameters}
    if request_id is not None:
        header["id"] = request_id
    return msgspec.json.encode({**header, "outputs": outputs})
