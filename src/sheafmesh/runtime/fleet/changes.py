"""Describes what new configurations will do to the nodes that were enrolled with earlier ones."""

import hashlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from pathlib import Path

from sheafmesh.config import FleetDefinition, NodeConfig, convert_table, load_fleet_definition, read_toml
from sheafmesh.config.loading import remove_obsolete_keys

_LINK_FIELDS = ("epoch_unix_seconds", "round_seconds")
_OTHER_FLEET_FIELDS = ("budget_bytes", "file_budget_bytes", "max_stale_rounds", "disagreement_threshold", "settings")
_OTHER_NODE_FIELDS = ("peers", "candidates", "listen_address", "http_address", "uplink_kbps", "token_file", "tls")
_ROLLOUT = "Each serves its present model until the new one scores at least as well."


def describe_changes(nodes_directory: Path, configs: Sequence[NodeConfig]) -> dict[str, list[str]]:
    """Return each effect of replacing the files in `nodes_directory` with `configs`, and the ids that it concerns."""
    fleets: dict[bytes, tuple[FleetDefinition, set[str]]] = {}
    changes = defaultdict(list)
    for config in configs:
        fleet_path, node_path = (nodes_directory / config.id / name for name in ("fleet.toml", "node.toml"))
        if not (fleet_path.exists() and node_path.exists()):
            continue
        if (content := fleet_path.read_bytes()) not in fleets:
            old_fleet = load_fleet_definition(fleet_path)
            fleets[content] = old_fleet, find_replaced_sensors(old_fleet, config.fleet)
        required_values = {"id": config.id, "sensors": config.sensors, "tasks": config.tasks}
        old_table = required_values | remove_obsolete_keys(read_toml(node_path)) | {"fleet": fleets[content][0]}
        old = convert_table(old_table, NodeConfig, node_path)
        for description in _describe_node_changes(old, config, fleets[content][1]):
            changes[description].append(config.id)
    return changes


def find_replaced_sensors(old: FleetDefinition, new: FleetDefinition) -> set[str]:
    """Compare definitions and not digests, since an earlier factory need not be installed here."""

    @cache
    def hash_weights(path: str | None) -> bytes | None:
        return hashlib.blake2b(Path(path).read_bytes()).digest() if path and Path(path).exists() else None

    def describe_encoder(fleet: FleetDefinition, sensor: str) -> object:
        encoder = fleet.encoders[sensor]
        fields = (encoder.factory, encoder.input_shape, encoder.arguments, hash_weights(encoder.pretrained_weights))
        shared_buffers = {name: storage for name, storage in (encoder.buffers or {}).items() if "shared" in storage}
        declarations: tuple[object, ...] = (
            encoder.get_scaling(),
            encoder.pretrained_modules or (),
            shared_buffers,
            encoder.example_length,
        )
        declarations += (encoder.reinitialized_weights or (),)
        inherited = encoder.inherited and (encoder.inherited.log_digest, encoder.inherited.manifest_digest)
        return fields, declarations, inherited, fleet.seed, fleet.embedding_size, fleet.format_version

    sensors = old.encoders.keys() & new.encoders.keys()
    return {sensor for sensor in sensors if describe_encoder(old, sensor) != describe_encoder(new, sensor)}


def _describe_node_changes(old: NodeConfig, new: NodeConfig, replaced_sensors: set[str]) -> Iterator[str]:
    for name in _LINK_FIELDS:
        if getattr(old.fleet, name) != getattr(new.fleet, name):
            yield f"{name} changes. A link stays down until both ends have restarted."
    for old_section, new_section, names in (
        (old.fleet, new.fleet, _OTHER_FLEET_FIELDS),
        (old, new, _OTHER_NODE_FIELDS),
    ):
        for name in names:
            if getattr(old_section, name) != getattr(new_section, name):
                yield f"The value of {name} changes."
    if old.fleet.name != new.fleet.name:
        yield f"name changes. A node refuses to start with the data directory of fleet {old.fleet.name!r}."
    for sensor in new.fleet.encoders:
        if sensor not in new.sensors:
            if sensor in replaced_sensors or sensor not in old.fleet.encoders:
                yield f"The new {sensor} encoder is relayed. Its holders reach each other only through restarted nodes."
        elif sensor not in old.sensors or sensor not in old.fleet.encoders:
            yield f"Sensor {sensor} is added, and needs labelled readings. {_ROLLOUT}"
        elif old.get_input_shape(sensor) != new.get_input_shape(sensor):
            yield (
                f"The input_shape of {sensor} changes. Its present encoder stops serving, and its stored readings are "
                f"kept but not used, unless node.toml has an adapter from {list(old.get_input_shape(sensor))}."
            )
        elif sensor in replaced_sensors:
            yield f"The {sensor} encoder is replaced, and trains from its initial weights. {_ROLLOUT}"
    for sensor in sorted(set(old.sensors) - set(new.sensors)):
        yield f"Sensor {sensor} is removed. Its stored readings are kept."
    for task in new.tasks:
        if task not in old.tasks:
            yield f"Task {task} is added. It answers, and /v2/health/ready succeeds, once the node has labels for it."
        elif old.fleet.tasks.get(task) != new.fleet.tasks[task]:
            yield f"Task {task} is redefined. Its head is fitted again, on the stored labels that still apply."
    for task in sorted(set(old.tasks) - set(new.tasks)):
        yield f"Task {task} is removed. Its stored labels are kept."
    if old.beam_count != new.beam_count:
        yield "beam_count changes. Stored beam labels are kept but not used."
