"""`relayed-logs.toml`, beside `node.toml`: what `enroll` has built, so that a node without the sensor need not.

Its keys are hashes of definitions, so an entry never applies to a definition that was edited since.
"""

import hashlib
from collections.abc import Collection
from pathlib import Path

import msgspec
from msgspec.structs import replace

from sheafmesh.config.schema import FleetDefinition, RelayedLog
from sheafmesh.config.tables import convert_table, read_toml

RELAYED_LOGS_FILENAME = "relayed-logs.toml"


def hash_definition(fleet: FleetDefinition, sensor: str) -> str:
    """Return the key of an encoder. A weights file counts by its name, which `enroll` never gives to other weights."""
    encoder = fleet.encoders[sensor]
    encoder = replace(encoder, pretrained_weights=encoder.pretrained_weights and Path(encoder.pretrained_weights).name)
    fields = (sensor, encoder, fleet.seed, fleet.embedding_size, fleet.format_version)
    return hashlib.blake2b(msgspec.json.encode(fields, order="sorted"), digest_size=8).hexdigest()


def add_relayed_logs(fleet: FleetDefinition, sensors: Collection[str], directory: Path) -> FleetDefinition:
    """Return `fleet` with the file's logs for its encoders other than `sensors`, unless a manifest has set them."""
    path = directory / RELAYED_LOGS_FILENAME
    if fleet.relayed_logs is not None or not path.exists():
        return fleet
    logs = convert_table(read_toml(path), dict[str, RelayedLog], path)
    keys = {sensor: hash_definition(fleet, sensor) for sensor in fleet.encoders if sensor not in sensors}
    return replace(fleet, relayed_logs={sensor: logs[key] for sensor, key in keys.items() if key in logs} or None)
