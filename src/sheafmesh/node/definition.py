"""What gives a model's weights their meaning. Each encoder has a digest of its own, which names its log."""

import hashlib
import logging
import os
from collections.abc import Mapping
from importlib.metadata import version
from pathlib import Path

import msgspec
from msgspec.structs import replace

from sheafmesh.config import AdapterDefinition, EncoderDefinition, FleetDefinition, NodeConfig, TaskDefinition
from sheafmesh.config.schema import RelayedLog
from sheafmesh.data.adapters import get_adapter
from sheafmesh.model.constants import ConstantsFingerprint
from sheafmesh.model.encoders import get_encoder_layout, get_prototype
from sheafmesh.model.manifest import hash_weights_file
from sheafmesh.model.state import EncoderLayout

_DIGEST_BYTES = 8
_LOG_ID_BYTES = 4

_logger = logging.getLogger(__name__)


class ModelDefinition(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The part of a node's configuration that a stored model depends on. `digests` follows the node's sensors."""

    digests: dict[str, str]
    encoders: dict[str, EncoderDefinition]
    adapters: dict[str, AdapterDefinition]
    tasks: dict[str, TaskDefinition]
    embedding_size: int
    seed: int
    format_version: int
    fingerprints: dict[str, ConstantsFingerprint] = {}  # By sensor. Releases up to 0.5.0 stored none.

    def is_equivalent(self, other: "ModelDefinition") -> bool:
        """Return whether the two are equal but for their fingerprints, which `verify_constants` compares."""
        return replace(self, fingerprints={}) == replace(other, fingerprints={})


def get_layouts(fleet: FleetDefinition) -> dict[str, EncoderLayout]:
    """Return the layout of each of the fleet's logs, sorted by name."""
    relayed = fleet.relayed_logs or {}
    names = sorted({*fleet.encoders, *relayed})
    return {name: relayed[name].layout if name in relayed else get_encoder_layout(fleet, name) for name in names}


def compute_encoder_digest(fleet: FleetDefinition, sensor: str) -> str:
    """Return the name of the sensor's log. It depends on the pretrained weights, not on their path."""
    if fleet.relayed_logs and sensor in fleet.relayed_logs:
        return fleet.relayed_logs[sensor].digest
    encoder = fleet.encoders[sensor]
    weights_digest = hash_weights_file(encoder.pretrained_weights)  # The file may have changed since the build.
    digest = replace(get_prototype(fleet, sensor).manifest, weights_digest=weights_digest).compute_digest()
    return next((log.log_digest for log in encoder.list_inherited_logs() if log.manifest_digest == digest), digest)


def compute_encoder_digests(fleet: FleetDefinition) -> dict[str, str]:
    """Return the digest of each of the fleet's encoders, sorted by sensor."""
    return {sensor: compute_encoder_digest(fleet, sensor) for sensor in sorted(fleet.encoders)}


def compute_log_digests(fleet: FleetDefinition) -> dict[str, str]:
    """Return the digest for each name of `get_layouts`. Beside the encoders' logs, a node may relay a canary's."""
    return {name: compute_encoder_digest(fleet, name) for name in get_layouts(fleet)}


def describe_logs(fleet: FleetDefinition) -> dict[str, RelayedLog]:
    """Return what a relay must know of each of the fleet's encoders."""
    layouts, digests = get_layouts(fleet), compute_encoder_digests(fleet)
    return {sensor: RelayedLog(digest=digest, layout=layouts[sensor]) for sensor, digest in digests.items()}


def get_log_ids(digests: Mapping[str, str]) -> dict[str, int]:
    """Return the number that names each encoder's log on the wire."""
    return {sensor: int.from_bytes(bytes.fromhex(digest)[:_LOG_ID_BYTES]) for sensor, digest in digests.items()}


def compute_fleet_digest(config: NodeConfig, digests: Mapping[str, str]) -> bytes:
    """Return a digest of all on which two neighbours must agree. Only gossip needs equal encoders."""
    fleet, engine = config.fleet, config.settings.encoder.sync
    fields = (fleet.epoch_unix_seconds, fleet.round_seconds, engine, digests if engine == "gossip" else None)
    return hashlib.blake2b(msgspec.json.encode(fields), digest_size=_DIGEST_BYTES).digest()


def describe_model(config: NodeConfig, digests: Mapping[str, str]) -> ModelDefinition:
    """Return the definition of the model that a node with `config` trains."""
    fleet = config.fleet
    return ModelDefinition(
        digests={sensor: digests[sensor] for sensor in config.sensors},
        encoders={sensor: fleet.encoders[sensor] for sensor in config.sensors},
        adapters=config.adapters,
        tasks=fleet.tasks,
        embedding_size=fleet.embedding_size,
        seed=fleet.seed,
        format_version=fleet.format_version,
        fingerprints={sensor: item for sensor in config.sensors if (item := get_prototype(fleet, sensor).fingerprint)},
    )


def verify_constants(fleet: FleetDefinition, definition: ModelDefinition, sensor: str) -> None:
    """Raise `ValueError` if the sensor's encoder in `fleet` has other constants than a model of `definition` had."""
    stored, built = definition.fingerprints.get(sensor), get_prototype(fleet, sensor).fingerprint
    if stored and built and stored.contradicts(built):
        raise ValueError(
            f"encoders.{sensor}: {fleet.encoders[sensor].factory} builds other frozen weights or constants than the "
            f"stored model had, under PyTorch {version('torch')}; restore the earlier factory and version of PyTorch"
        )


def has_same_input(config: NodeConfig, definition: ModelDefinition, sensor: str) -> bool:
    """Return whether the node's adapter suits the sensor's encoder in `definition`, in place of the one there."""
    return config.fleet.encoders[sensor].input_shape == definition.encoders[sensor].input_shape


def list_redefined_tasks(config: NodeConfig, definition: ModelDefinition) -> list[str]:
    """Return the tasks whose heads no longer apply. A beam's `power_unit` only says how later labels are read."""

    def describe_task(name: str, task: TaskDefinition) -> TaskDefinition:
        factory = task.factory or name
        ignored_key = "power_unit" if factory.lower() == "beam" else None
        return TaskDefinition(factory=factory, arguments={k: v for k, v in task.arguments.items() if k != ignored_key})

    tasks = {name: describe_task(name, task) for name, task in config.fleet.tasks.items()}
    return [name for name, task in definition.tasks.items() if tasks.get(name) != describe_task(name, task)]


def list_usable_sensors(config: NodeConfig, definition: ModelDefinition) -> tuple[str, ...]:
    """Return the sensors of `definition` that the node still has, and whose readings an adapter can pass on."""
    return tuple(
        sensor
        for sensor in config.sensors
        if (encoder := definition.encoders.get(sensor))
        if has_same_input(config, definition, sensor)
        or config.get_input_shape(sensor) == (definition.adapters.get(sensor) or encoder).input_shape
    )


def get_weights_copy_path(config: NodeConfig, digest: str) -> Path:
    """Return where the node keeps the `pretrained_weights` of the encoder with `digest`."""
    return Path(config.data_directory, f"pretrained-{digest}.safetensors")


def build_fleet(
    fleet: FleetDefinition, definition: ModelDefinition, encoders: dict[str, EncoderDefinition]
) -> FleetDefinition:
    """Return `fleet` with only `encoders`, and with the values of `definition` on which those depend."""
    return replace(
        fleet,
        encoders=encoders,
        relayed_logs=None,
        embedding_size=definition.embedding_size,
        seed=definition.seed,
        format_version=definition.format_version,
    )


def apply_definition(config: NodeConfig, definition: ModelDefinition) -> NodeConfig:
    """Return `config` with the encoders of `definition`, and with only the sensors whose readings they can take.

    Raise `ValueError` if there is no such sensor, or if an encoder can no longer be built as it was.
    """
    sensors = list_usable_sensors(config, definition)
    if not sensors:
        raise ValueError(f"the node no longer has {' or '.join(definition.encoders)} with the same input_shape")
    encoders = {sensor: locate_weights(config, definition, sensor) for sensor in sensors}
    fleet = build_fleet(config.fleet, definition, encoders)
    adapters = {
        sensor: adapter
        for sensor in sensors
        if (adapter := (config if has_same_input(config, definition, sensor) else definition).adapters.get(sensor))
    }
    applied = replace(config, fleet=fleet, sensors=sensors, adapters=adapters)
    for sensor in sensors:
        try:
            get_adapter(applied, sensor)
            if compute_encoder_digest(fleet, sensor) != definition.digests[sensor]:
                raise ValueError("its factory or its pretrained weights have changed")
            verify_constants(fleet, definition, sensor)
        except (OSError, ValueError) as error:
            raise ValueError(
                f"cannot build the earlier {sensor} encoder: {error}; "
                "restore its factory and its weights file, or end a rollout with the setting encoder.rollout=immediate"
            ) from error
    return applied


def list_earlier_definitions(config: NodeConfig) -> list[ModelDefinition]:
    """Return the definitions of `config.earlier_fleets` that the node can build, latest first."""
    definitions = []
    for fleet in reversed(config.earlier_fleets):
        sensors = tuple(sensor for sensor in config.sensors if sensor in fleet.encoders)
        earlier = replace(config, fleet=replace(fleet, tasks=config.fleet.tasks), sensors=sensors)
        try:
            definition = describe_model(earlier, {name: compute_encoder_digest(fleet, name) for name in sensors})
            definitions.append(describe_model(apply_definition(config, definition), definition.digests))
        except (OSError, ValueError) as error:
            _logger.warning("node %s cannot use an earlier fleet definition: %s", config.id, error)
    return definitions


def locate_weights(config: NodeConfig, definition: ModelDefinition, sensor: str) -> EncoderDefinition:
    """A stored path is absolute. Without a copy, the file may have moved with the node's directory."""
    encoder = definition.encoders[sensor]
    if encoder.pretrained_weights is None:
        return encoder
    stored_path = Path(encoder.pretrained_weights)
    moved_path = Path(config.identity_file).with_name(stored_path.name)
    paths = get_weights_copy_path(config, definition.digests[sensor]), stored_path, moved_path
    return replace(encoder, pretrained_weights=str(next(filter(os.path.isfile, paths), stored_path)))
