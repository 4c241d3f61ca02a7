"""Loads validated configurations from files, and applies `--set` overrides."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from sheafmesh.config.overlay import Overlay, get_overlay_path, read_overlay_state
from sheafmesh.config.relayed_logs import add_relayed_logs
from sheafmesh.config.schema import (
    DEFAULT_IDENTITY_FILE,
    FLEET_FORMAT_VERSION,
    MIN_FLEET_FORMAT_VERSION,
    EncoderDefinition,
    FleetDefinition,
    NodeConfig,
    Settings,
    TaskDefinition,
    TlsFiles,
)
from sheafmesh.config.tables import InputError, convert_table, prefix_input_errors, read_toml
from sheafmesh.config.validation import validate_fleet, validate_node_config

# The definitions that `enroll` or a rollout has replaced. The field is the time of the replacement.
EARLIER_FLEET_FILENAME = "fleet.earlier-{}.toml"


def load_fleet_definition(path: Path) -> FleetDefinition:
    """Read and validate a `fleet.toml`."""
    return convert_deployed_fleet(read_toml(path), path)


def list_earlier_fleet_paths(*directories: Path) -> list[Path]:
    """Return the files of a node's earlier definitions, oldest first."""
    paths = {path for directory in directories for path in directory.glob(EARLIER_FLEET_FILENAME.format("*"))}
    return sorted(paths, key=lambda path: path.name)


def get_served_digests_path(identity_path: Path) -> Path:
    """Return the file with one line for each of `NodeConfig.served_digests`."""
    return Path(f"{identity_path}.served")


def read_served_digests(identity_path: Path) -> tuple[str, ...]:
    """Return `NodeConfig.served_digests`."""
    path = get_served_digests_path(identity_path)
    return tuple(path.read_text(errors="replace").split()) if path.is_file() else ()


def remove_obsolete_keys(node_table: dict[str, Any]) -> dict[str, Any]:
    """Return the keys of a `node.toml` without those that earlier releases wrote, and that no longer have an effect."""
    return {key: value for key, value in node_table.items() if key != "is_fleet_large"}


def load_node_config(path: Path | str) -> NodeConfig:
    """Read and validate a `node.toml`, whose `fleet` is a table or a file's path. Paths are relative to the file.

    A manifest that the node has applied replaces the fleet, and the keys that it has for this node.
    """
    path = Path(path)
    identity_file = str(read_toml(path).get("identity_file", DEFAULT_IDENTITY_FILE))
    return load_with_overlay(path, read_overlay_state(path.absolute().parent / identity_file).applied)


def load_with_overlay(path: Path, overlay: Overlay | None) -> NodeConfig:
    """Return what `load_node_config` would, if the node had applied `overlay`."""
    directory = path.absolute().parent
    table = read_toml(path)
    fleet_path, fleet_table = path, table.get("fleet")
    earlier_fleets = []
    if isinstance(fleet_table, str):
        fleet_path = directory / fleet_table
        fleet_table = read_toml(fleet_path)
    if (
        overlay
        and isinstance(fleet_table, dict)
        and overlay.belongs_to(fleet_table.get("authority_key"), table.get("id"))
    ):
        fleet_path = get_overlay_path(directory / str(table.get("identity_file", DEFAULT_IDENTITY_FILE)))
        fleet_table = overlay.fleet | {"revoked_keys": fleet_table.get("revoked_keys", ())}
        earlier_fleets = [convert_deployed_fleet(item, fleet_path) for item in overlay.earlier_fleets]
        table["replaced_settings"] = table.get("settings") if "settings" in overlay.node else None
        table = _add_default_values(table, overlay.default_keys)
        table |= overlay.node | {"encoder_histories": overlay.encoder_histories}
        table = {key: value for key, value in table.items() if value is not None}
    if fleet_table is not None:
        table["fleet"] = convert_deployed_fleet(fleet_table, fleet_path)
        table = add_fleet_settings(table, table["fleet"])
    config = convert_table(remove_obsolete_keys(table), NodeConfig, path)
    task_names = {name.lower(): name for name in config.fleet.tasks}
    config = replace(config, tasks=tuple(task_names.get(name.lower(), name) for name in config.tasks))
    with prefix_input_errors(path):
        validate_node_config(config)
    if (tls := config.tls) is not None:
        tls = TlsFiles(certificate_file=str(directory / tls.certificate_file), key_file=str(directory / tls.key_file))
    earlier_paths = list_earlier_fleet_paths(directory, (directory / config.identity_file).parent)
    return replace(
        config,
        fleet=add_relayed_logs(config.fleet, config.sensors, directory),
        tls=tls,
        earlier_fleets=(*earlier_fleets, *map(load_fleet_definition, earlier_paths)),
        published_fleet_count=len(earlier_fleets),
        served_digests=read_served_digests(directory / config.identity_file),
        data_directory=str(directory / config.data_directory),
        identity_file=str(directory / config.identity_file),
        token_file=None if config.token_file is None else str(directory / config.token_file),
        validation_file=None if config.validation_file is None else str(directory / config.validation_file),
    )


def _add_default_values(table: dict[str, Any], defaults: dict[str, Any]) -> dict[str, Any]:
    """Return a node's `table` with the keys, the adapters and the single settings of `defaults` that it lacks."""
    merged = defaults | table
    for key, value in defaults.items():
        if isinstance(value, dict) and isinstance(table.get(key), dict):
            merged[key] = value | table[key] if key == "adapters" else _add_default_values(table[key], value)
    return merged


def add_fleet_settings(table: dict[str, Any], fleet: FleetDefinition) -> dict[str, Any]:
    """Return the table of a `node.toml`, with the fleet's `settings` for the keys that it lacks."""
    own = table.get("settings", {})
    if not fleet.settings or not isinstance(own, dict) or not all(isinstance(item, dict) for item in own.values()):
        return table  # The conversion refuses a value that is not a table.
    return table | {"settings": own | {name: values | own.get(name, {}) for name, values in fleet.settings.items()}}


def apply_overrides(settings: Settings, overrides: Iterable[str]) -> Settings:
    """Return `settings` with each `section.key=value` applied."""
    for override in overrides:
        table = msgspec.to_builtins(settings)
        known_keys = [f"{section}.{name}" for section, values in table.items() for name in values]
        key, separator, value = (part.strip() for part in override.partition("="))
        if not separator or key not in known_keys:
            raise InputError(f"--set {override!r}: expected KEY=VALUE with a KEY among {', '.join(known_keys)}")
        section, name = key.split(".")
        table[section][name] = value
        settings = convert_table(table, Settings, "--set", strict=False)
    return settings


def convert_fleet(table: Any, path: Path) -> FleetDefinition:
    """Convert and validate a fleet table of the file `path`, against which its relative paths resolve."""
    for key, definition_type in (("encoders", EncoderDefinition), ("tasks", TaskDefinition)):
        if isinstance(table, dict) and isinstance(table.get(key), dict):
            for name, definition in table[key].items():  # msgspec's errors omit the keys of a dictionary.
                convert_table(definition, definition_type, f"{path}: {key}.{name}")
    fleet = convert_table(table, FleetDefinition, path)
    with prefix_input_errors(path):
        validate_fleet(fleet)
    encoders = {
        sensor: replace(encoder, pretrained_weights=str(path.absolute().parent / encoder.pretrained_weights))
        for sensor, encoder in fleet.encoders.items()
        if encoder.pretrained_weights is not None
    }
    return replace(fleet, encoders=fleet.encoders | encoders)


def convert_deployed_fleet(table: Any, path: Path) -> FleetDefinition:
    """A file without `format_version` has version 2, and only earlier versions have `strict_input`."""
    if isinstance(table, dict) and table.get("format_version") not in (MIN_FLEET_FORMAT_VERSION, FLEET_FORMAT_VERSION):
        table = {"format_version": 2} | {key: value for key, value in table.items() if key != "strict_input"}
    return convert_fleet(table, path)
