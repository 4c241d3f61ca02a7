"""Stores the manifests of a node's encoders beside their weights, and reports what makes an encoder a new one."""

import logging
from collections.abc import Mapping

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import get_prototype

MANIFESTS_RECORD = "manifests"

_logger = logging.getLogger(__name__)


def encode_manifests(config: NodeConfig) -> bytes:
    """Return the record with the manifest of each of `config.sensors`."""
    return msgspec.msgpack.encode({sensor: get_prototype(config.fleet, sensor).manifest for sensor in config.sensors})


def log_manifest_changes(config: NodeConfig, records: Mapping[str, bytes], new_sensors: list[str]) -> None:
    """Name the changed fields, since an edit of a factory's code or a new release leaves `fleet.toml` as it was."""
    stored = msgspec.msgpack.decode(records[MANIFESTS_RECORD]) if MANIFESTS_RECORD in records else {}
    for sensor in filter(stored.__contains__, new_sensors):
        fields = get_prototype(config.fleet, sensor).manifest.list_changed_fields(stored[sensor]) or ["inherited"]
        _logger.warning("node %s has a new %s encoder, which differs in %s", config.id, sensor, ", ".join(fields))
