"""The definition of a replaced encoder, from a holder, for a node that has it in no file and in no manifest.

It travels like a snapshot, under an id of its own. Nobody has signed it, so it may name neither user code nor a file.
"""

from collections.abc import Mapping

import msgspec
import torch
from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.config.validation import validate_fleet
from sheafmesh.model.encoders import build_image_encoder, build_mlp_encoder
from sheafmesh.model.prototype import EncoderSource
from sheafmesh.node.definition import ModelDefinition, compute_encoder_digests, describe_model, get_log_ids
from sheafmesh.node.snapshot_search import LogSnapshot

_MAX_DEFINITION_BYTES = 4096
_MAX_PARAMETER_COUNT = 2**24
_FACTORIES = {f"sheafmesh.model.encoders:{item.__name__}": item for item in (build_image_encoder, build_mlp_encoder)}


def get_definition_id(log_id: int) -> int:
    """Return the id under which a search finds the log's definition. The function is its own inverse."""
    return log_id ^ 0xFFFFFFFF


def encode_definition(definition: ModelDefinition, sensor: str) -> LogSnapshot | None:
    """Return the answer to such a search, unless no node would accept it."""
    source = EncoderSource(sensor, definition.encoders[sensor], definition.embedding_size, definition.seed)
    return LogSnapshot(msgspec.msgpack.encode(source), 0) if _is_built_in(source) else None


def decode_definitions(
    config: NodeConfig, log_ids: Mapping[str, int], downloads: Mapping[int, LogSnapshot]
) -> ModelDefinition:
    """Return the definition with the encoders of `log_ids`, which are by sensor. Raise `ValueError` if invalid."""
    fleet = replace(
        config.fleet, encoders={name: config.fleet.encoders[name] for name in config.sensors}, relayed_logs=None
    )
    for sensor, log_id in log_ids.items():
        source = _decode_source(downloads[get_definition_id(log_id)].data, fleet.encoders[sensor].input_shape)
        encoders = fleet.encoders | {sensor: source.definition}
        fleet = replace(fleet, encoders=encoders, embedding_size=source.embedding_size, seed=source.seed)
    if (fleet.embedding_size, fleet.seed) != (config.fleet.embedding_size, config.fleet.seed) and len(log_ids) < len(
        config.sensors
    ):
        raise ValueError(f"embedding_size or seed differs, but only {sorted(log_ids)} are replaced")
    validate_fleet(fleet)
    digests = compute_encoder_digests(fleet)
    if not log_ids.items() <= get_log_ids(digests).items():
        raise ValueError(f"the definitions have the digests {digests}, and not the log ids {dict(log_ids)}")
    return describe_model(replace(config, fleet=fleet), digests)


def _is_built_in(source: EncoderSource) -> bool:
    return source.definition.factory in _FACTORIES and source.definition.pretrained_weights is None


def _decode_source(data: bytes, input_shape: tuple[int, ...]) -> EncoderSource:
    if len(data) > _MAX_DEFINITION_BYTES:
        raise ValueError(f"{len(data)} bytes exceed the limit of {_MAX_DEFINITION_BYTES}")
    source = msgspec.msgpack.decode(data, type=EncoderSource)
    encoder = source.definition
    if not _is_built_in(source) or encoder.input_shape != input_shape:
        raise ValueError(f"expected a built-in factory, no pretrained_weights and input_shape {list(input_shape)}")
    try:
        with torch.device("meta"):
            module = _FACTORIES[encoder.factory](input_shape, source.embedding_size, **encoder.arguments)
    except (TypeError, RuntimeError, ArithmeticError) as error:
        raise ValueError(f"arguments = {encoder.arguments!a:.200}: {error}") from error
    if (count := sum(parameter.numel() for parameter in module.parameters())) > _MAX_PARAMETER_COUNT:
        raise ValueError(f"{count} parameters exceed the limit of {_MAX_PARAMETER_COUNT}")
    return source
