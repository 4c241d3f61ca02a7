"""The Open Inference Protocol's protobuf messages, built at import, since generated code fits few protobuf versions."""

from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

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
