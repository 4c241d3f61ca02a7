"""The Open Inference Protocol's protobuf messages, built at import, since generated code fits few protobuf versions."""

from collections.abc import Iterator
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.message import DecodeError

from sheafmesh.config import InputError
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.http.tensors import MAX_JSON_BYTES

# Of a request, apart from the values of its tensors. A field of two bytes becomes objects of hundreds of bytes.
MAX_FIELD_COUNT = 8192
_VARINT, _LENGTH_DELIMITED = 0, 2
_FIXED_BYTES_BY_WIRE_TYPE = {1: 8, 5: 4}
_TENSOR_DATA_FIELDS = ("contents", "raw_input_contents")

# Each message's fields as `name:type`, in the order of their numbers. `[]` marks a repeated field. On the wire, a map
# is a repeated entry, and a oneof is a set of optional fields.
_FIELDS = {
    "Empty": "",
    "Flag": "value:bool",
    "ModelReference": "name:string version:string",
    "ServerMetadata": "name:string version:string extensions:string[]",
    "ModelMetadata": "name:string versions:string[] platform:string inputs:Tensor[] outputs:Tensor[]",
    "Parameter": "bool:bool int:int64 str:string float:double uint:uint64",
    "Entry": "key:string value:Parameter",
    "Contents": "bool:bool[] int:int32[] int64:int64[] uint:uint32[] uint64:uint64[] fp32:float[] fp64:double[]",
    "Tensor": "name:string datatype:string shape:int64[] parameters:Entry[] contents:Contents",
    "RequestedOutput": "name:string parameters:Entry[]",
    "InferRequest": "model_name:string model_version:string id:string parameters:Entry[] inputs:Tensor[] "
    "outputs:RequestedOutput[] raw_input_contents:bytes[]",
    "InferResponse": "model_name:string model_version:string id:string parameters:Entry[] outputs:Tensor[] "
    "raw_output_contents:bytes[]",
}


def _build_message_classes() -> dict[str, Any]:
    file, field_type = descriptor_pb2.FileDescriptorProto(name="inference.proto"), descriptor_pb2.FieldDescriptorProto
    for message_name, fields in _FIELDS.items():
        message = file.message_type.add(name=message_name)
        for number, declaration in enumerate(fields.split(), 1):
            name, _, type_name = declaration.removesuffix("[]").partition(":")
            label = field_type.LABEL_REPEATED if declaration.endswith("[]") else field_type.LABEL_OPTIONAL
            field = message.field.add(name=name, number=number, label=label)
            if type_name in _FIELDS:
                field.type, field.type_name = field_type.TYPE_MESSAGE, type_name
            else:
                field.type = field_type.Type.Value(f"TYPE_{type_name.upper()}")
    return dict(message_factory.GetMessages([file], descriptor_pool.DescriptorPool()))


MESSAGES = _build_message_classes()


def parse_request(message_type: str, data: bytes) -> Any:
    """Return the message. What is not tensor data is measured first, and has the size limit of JSON."""
    message_class = MESSAGES[message_type]
    try:
        if len(data) > 2 * MAX_FIELD_COUNT:
            total_bytes = 0
            for index, size_bytes in enumerate(_iterate_field_sizes(memoryview(data), message_class.DESCRIPTOR)):
                if index >= MAX_FIELD_COUNT or (total_bytes := total_bytes + size_bytes) > MAX_JSON_BYTES:
                    raise SizeLimitError(
                        f"apart from its tensor data, the request exceeds the limit of {MAX_FIELD_COUNT} fields "
                        f"or {MAX_JSON_BYTES} bytes"
                    )
        return message_class.FromString(data)
    except DecodeError as error:
        raise InputError(f"the request is not a valid protobuf message: {error}") from error


def _iterate_field_sizes(data: memoryview, descriptor: Any) -> Iterator[int]:
    """Yield the size of each encoded field's own value, at any depth. Tensor data counts as 0."""
    while data:
        tag, data = _read_varint(data)
        field, wire_type = descriptor.fields_by_number.get((tag & 0xFFFFFFFF) >> 3), tag & 7
        if wire_type == _VARINT:
            size_bytes, data = 0, _read_varint(data)[1]
        elif wire_type == _LENGTH_DELIMITED:
            size_bytes, data = _read_varint(data)
        elif not (size_bytes := _FIXED_BYTES_BY_WIRE_TYPE.get(wire_type, 0)):
            raise DecodeError(f"unsupported wire type {wire_type}")
        value, data = data[:size_bytes], data[size_bytes:]
        if field and field.name in _TENSOR_DATA_FIELDS:
            yield 0
        elif field and field.message_type and wire_type == _LENGTH_DELIMITED:
            yield 0
            yield from _iterate_field_sizes(value, field.message_type)
        else:
            yield size_bytes


def _read_varint(data: memoryview) -> tuple[int, memoryview]:
    """Return the number at the start of `data`, and the rest."""
    value = 0
    for index, byte in enumerate(data[:10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, data[index + 1 :]
    raise DecodeError("a varint has no end")
