"""The checks on a configuration that its field types cannot express."""

import ipaddress
import math
import re
import time
from collections import Counter
from collections.abc import Iterable, Sequence

from sheafmesh.config.classes import list_class_ids
from sheafmesh.config.schema import (
    VARIABLE_LENGTH,
    EncoderDefinition,
    FleetDefinition,
    NodeConfig,
    Peer,
    Section,
    Settings,
)
from sheafmesh.config.tables import InputError, convert_table

MAX_PEER_COUNT = 64
MAX_CANDIDATE_COUNT = 256
MAX_EPOCH_UNIX_SECONDS = 1e11
MAX_ELAPSED_ROUNDS = 4_000_000_000  # A round number takes 32 bits on the wire.
RESERVED_TASK_NAMES = ("id", "fusion")  # The array of sample ids, and the private parameters beside the heads.


class _SettingsTable(Section, frozen=True, kw_only=True):
    settings: Settings


def parse_address(address: str, field_name: str = "address") -> tuple[str, int]:
    """Split `host:port` or `[IPv6]:port`."""
    match = re.fullmatch(r"(?:\[([0-9A-Fa-f:.]+(?:%\w+)?)\]|([\w.-]{1,253})):([0-9]{1,5})", address, re.ASCII)
    if match is None or int(match[3]) > 65535:
        raise InputError(f"{field_name} = {address!r:.80}: expected host:port, with a port up to 65535")
    host = match[1] or match[2]
    if re.fullmatch(r"[0-9.]+|.*:.*", host):  # The resolver would read 10.0.1 as 10.0.0.1, and 010 as octal.
        try:
            ipaddress.ip_address(host)
        except ValueError as error:
            raise InputError(f"{field_name} = {address!r:.80}: {error}") from error
    return host, int(match[3])


def is_loopback_host(host: str) -> bool:
    """Return whether `host` is `localhost` or a loopback IP address."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def check_unique(field_name: str, values: Iterable[str]) -> None:
    """Raise `InputError` for a value that occurs twice."""
    for value, count in Counter(values).items():
        if count > 1:
            raise InputError(f"{field_name}: {value!r} occurs {count} times")


def validate_peers(
    node_id: str, peers: Sequence[Peer], field_name: str = "peers", max_count: int = MAX_PEER_COUNT
) -> None:
    """Raise `InputError` unless `peers` is a usable peer list for node `node_id`."""
    if len(peers) > max_count:
        raise InputError(f"{field_name}: {len(peers)} entries exceed the limit of {max_count}")
    check_unique(field_name, (peer.id for peer in peers))
    for index, peer in enumerate(peers):
        if peer.id == node_id:
            raise InputError(f"{field_name}[{index}].id = {peer.id!r}: a node cannot be its own peer")
        if parse_address(peer.address, f"{field_name}[{index}].address")[1] == 0:
            raise InputError(f"{field_name}[{index}].address = {peer.address!r}: the port must not be 0")


def validate_node_config(config: NodeConfig) -> None:
    """Raise `InputError` for what the field types do not exclude."""
    for field_name, values, known_names in (
        ("sensors", config.sensors, config.fleet.encoders),
        ("tasks", config.tasks, config.fleet.tasks),
    ):
        if not values:
            raise InputError(f"{field_name} = []: at least one is required")
        check_unique(field_name, values)
        for name in values:
            if name not in known_names:
                raise InputError(f"{field_name}: {name!r} is not one of the fleet's: {', '.join(known_names)}")
    for sensor, adapter in config.adapters.items():
        if sensor not in config.sensors:
            raise InputError(f"adapters: {sensor!r} is not one of this node's sensors: {', '.join(config.sensors)}")
        _validate_input_shape(f"adapters.{sensor}", adapter.input_shape)
    if not math.isfinite(config.uplink_kbps):
        raise InputError(f"uplink_kbps = {config.uplink_kbps}: expected a finite number")
    validate_peers(config.id, config.peers)
    validate_peers(config.id, config.candidates, "candidates", MAX_CANDIDATE_COUNT)
    # An id need not be in `peers`, which `PUT /v1/peers` replaces.
    check_unique("shared_antenna_peer_ids", config.shared_antenna_peer_ids)
    if config.id in config.shared_antenna_peer_ids:
        raise InputError(f"shared_antenna_peer_ids: {config.id!r} is this node's own id")
    parse_address(config.listen_address, "listen_address")
    for key, address in (("http_address", config.http_address), ("grpc_address", config.grpc_address)):
        if address is not None and not is_loopback_host(parse_address(address, key)[0]) and config.token_file is None:
            raise InputError(f"{key} = {address!r} is not a loopback address, so token_file is required")


def validate_fleet(fleet: FleetDefinition) -> None:
    """Raise `InputError` for what the field types do not exclude."""
    for field_name, key in (("authority_key", fleet.authority_key), *(("revoked_keys", k) for k in fleet.revoked_keys)):
        if not re.fullmatch(r"[0-9a-f]{64}", key):
            raise InputError(f"{field_name}: {key!r:.80} is not 64 lower-case hexadecimal digits")
    for field_name in ("epoch_unix_seconds", "round_seconds", "disagreement_threshold"):
        if not math.isfinite(getattr(fleet, field_name)):
            raise InputError(f"{field_name} = {getattr(fleet, field_name)}: expected a finite number")
    if fleet.epoch_unix_seconds > MAX_EPOCH_UNIX_SECONDS:
        raise InputError(f"epoch_unix_seconds = {fleet.epoch_unix_seconds:.0f}: expected seconds, not milliseconds")
    if (time.time() - fleet.epoch_unix_seconds) / fleet.round_seconds > MAX_ELAPSED_ROUNDS:
        raise InputError(
            f"epoch_unix_seconds = {fleet.epoch_unix_seconds:.0f}: over {MAX_ELAPSED_ROUNDS} rounds of "
            f"{fleet.round_seconds:g} s have passed since then; use a later epoch"
        )
    convert_table({"settings": fleet.settings or {}}, _SettingsTable, "")
    if not fleet.encoders:
        raise InputError("encoders: at least one is required")
    if not fleet.tasks:
        raise InputError("tasks: at least one is required")
    check_unique("tasks", (task.lower() for task in fleet.tasks))
    for task in fleet.tasks:
        if task in RESERVED_TASK_NAMES:
            raise InputError(f"tasks: the name {task!r} is reserved")
    list_class_ids(fleet.tasks)
    for sensor, encoder in fleet.encoders.items():
        if sensor == "id" or sensor in fleet.tasks:
            raise InputError(f"encoders: the sensor name {sensor!r} is reserved for sample ids and labels")
        _validate_input_shape(f"encoders.{sensor}", encoder.input_shape)
        _validate_raw_columns(f"encoders.{sensor}.raw_columns", encoder)


def _validate_raw_columns(field_name: str, encoder: EncoderDefinition) -> None:
    if not (columns := list(encoder.raw_columns or ())):
        return
    check_unique(field_name, map(str, columns))
    if not encoder.get_scaling().is_normalized:
        raise InputError(f'{field_name} = {columns}: it needs normalization = "auto"')
    if max(*columns, len(columns)) >= encoder.input_shape[-1]:
        raise InputError(
            f"{field_name} = {columns}: expected some, but not all, of the indices along the last axis of "
            f"input_shape {list(encoder.input_shape)}"
        )


def _validate_input_shape(table_name: str, shape: tuple[int, ...]) -> None:
    if not shape:
        raise InputError(f"{table_name}.input_shape = []: at least one dimension is required")
    for index, size in enumerate(shape):
        if size < 1 and (index, size) != (0, VARIABLE_LENGTH):
            raise InputError(
                f"{table_name}: input_shape[{index}] = {size}: expected at least 1, "
                f"or {VARIABLE_LENGTH} as the first size for a variable length"
            )
