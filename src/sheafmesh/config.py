"""The fleet definition and the node configuration."""

import ipaddress
import math
import re
import tomllib
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
import msgspec.inspect
import tomli_w
from msgspec import Meta, Struct, field
from msgspec.structs import replace

Task = Literal["beam", "blockage"]
BLOCKAGE_HORIZONS_SECONDS = (0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8)

PositiveInt = Annotated[int, Meta(gt=0)]
PositiveFloat = Annotated[float, Meta(gt=0)]
Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,47}\Z")]

MAX_PEER_COUNT = 64
MAX_EPOCH_UNIX_SECONDS = 1e11
ValueT = TypeVar("ValueT")


class InputError(ValueError):
    """Bad input from a user. The message is one line that names the field and the value."""


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An immutable configuration table that refuses unknown keys."""


class EncoderDefinition(Section, frozen=True, kw_only=True):
    """One sensor's encoder: `factory(input_shape, embedding_size, **arguments)` returns an `nn.Module`."""

    input_shape: tuple[PositiveInt, ...]
    factory: str = "sheafmesh.model.encoders:build_mlp_encoder"
    arguments: dict[str, Any] = {}
    pretrained_weights: str | None = None


class FleetDefinition(Section, frozen=True, kw_only=True):
    """What all nodes of a fleet have in common."""

    format_version: Literal[1] = 1
    name: Name
    authority_key: str
    revoked_keys: tuple[str, ...] = ()
    epoch_unix_seconds: float
    round_seconds: PositiveFloat = 10.0
    budget_bytes: PositiveInt = 32_000
    max_stale_rounds: PositiveInt = 4
    disagreement_threshold: PositiveFloat = 0.05
    seed: Annotated[int, Meta(ge=0)] = 0
    embedding_size: PositiveInt = 48
    encoders: dict[Name, EncoderDefinition]


class EncoderSettings(Section, frozen=True, kw_only=True):
    """Encoder agreement."""

    sync: Literal["log", "gossip", "none"] = "log"


class SheafSettings(Section, frozen=True, kw_only=True):
    """Coupling of heads."""

    # "frozen" (maps never learned) and "gradient" (the published update) are baselines: they gain less, and "frozen"
    # keeps a head private only if its beams are numbered by angle. See journal/sheaf-formulation.md.
    mode: Literal["procrustes", "frozen", "gradient", "off"] = "procrustes"


class TrainingSettings(Section, frozen=True, kw_only=True):
    """Local training."""


class StorageSettings(Section, frozen=True, kw_only=True):
    """The limit on stored samples."""

    sample_limit_bytes: PositiveInt = 256 * 2**20
    # "evict_oldest" lets a node ingest forever. It is off because it deletes acknowledged samples (each response
    # counts them); turn it on where samples stream in and old ones lose their value. See journal/storage.md.
    sample_overflow: Literal["refuse", "evict_oldest"] = "refuse"


class Settings(Section, frozen=True, kw_only=True):
    """The values that `--set KEY=VALUE` overrides."""

    encoder: EncoderSettings = field(default_factory=EncoderSettings)
    sheaf: SheafSettings = field(default_factory=SheafSettings)
    training: TrainingSettings = field(default_factory=TrainingSettings)
    storage: StorageSettings = field(default_factory=StorageSettings)


class Peer(Section, frozen=True, kw_only=True):
    """A neighbour and its UDP address, as `host:port`."""

    id: Name
    address: str


class NodeConfig(Section, frozen=True, kw_only=True):
    """One node."""

    id: Name
    fleet: FleetDefinition
    sensors: tuple[Name, ...]
    tasks: tuple[Task, ...]
    beam_count: PositiveInt = 32
    uplink_kbps: PositiveFloat = 500.0
    peers: tuple[Peer, ...] = ()
    listen_address: str = "127.0.0.1:7400"
    http_address: str = "127.0.0.1:8000"
    data_directory: str = "data"
    identity_file: str = "identity.key"
    token_file: str | None = None
    settings: Settings = field(default_factory=Settings)


def read_toml(path: Path) -> dict[str, Any]:
    """Parse a TOML file, or raise `InputError`."""
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: not valid UTF-8 TOML: {error}") from error


def convert_table(table: Any, value_type: type[ValueT], source: object, *, strict: bool = True) -> ValueT:
    """Convert parsed data to `value_type`, or raise an `InputError` that names `source`, the field and its value."""
    try:
        return msgspec.convert(table, value_type, strict=strict)
    except (msgspec.ValidationError, UnicodeError) as error:
        reason, _, location = str(error).partition(" - at `$")
        location = location.strip(".`")
        value = table
        for key in re.findall(r"[^.\[\]]+", location.replace("[...]", "[*]")):
            if isinstance(value, dict) and key in value:
                value = value[key]
            elif isinstance(value, list | tuple) and key.isdigit():
                value = value[int(key)]
            else:
                value = {}
        if "matching regex '^[A-Za-z0-9]" in reason:
            reason += " (a short name of ASCII letters, digits, '_', '.' and '-')"
        if reason.startswith("Invalid enum value"):
            reason = f"expected one of {', '.join(_list_choices(value_type, location))}"
        assignment = "" if isinstance(value, dict) else f" = {value!r:.80}"
        raise InputError(": ".join(filter(None, (str(source), location + assignment, reason)))) from error


def _list_choices(value_type: type, location: str) -> list[str]:
    """Return the values that the literal or enumeration at `location`, such as `a.b[0]`, allows."""
    info: Any = msgspec.inspect.type_info(value_type)
    for key in re.findall(r"\[[^\]]*\]|[^.\[]+", location):
        info = getattr(info, "types", [info])[0]  # The first member of an optional type.
        if key.startswith("["):
            info = getattr(info, "item_type", None) or getattr(info, "value_type", None)
        else:
            info = next((item.type for item in getattr(info, "fields", ()) if item.encode_name == key), None)
    info = getattr(info, "types", [info])[0]
    if isinstance(info, msgspec.inspect.EnumType):
        return [str(member.value) for member in info.cls]
    return [str(value) for value in getattr(info, "values", ["the documented values"])]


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


def validate_peers(node_id: str, peers: Sequence[Peer]) -> None:
    """Raise `InputError` unless `peers` is a usable peer list for node `node_id`."""
    if len(peers) > MAX_PEER_COUNT:
        raise InputError(f"peers: {len(peers)} entries exceed the limit of {MAX_PEER_COUNT}")
    check_unique("peers", (peer.id for peer in peers))
    for index, peer in enumerate(peers):
        if peer.id == node_id:
            raise InputError(f"peers[{index}].id = {peer.id!r}: a node cannot be its own peer")
        if parse_address(peer.address, f"peers[{index}].address")[1] == 0:
            raise InputError(f"peers[{index}].address = {peer.address!r}: the port must not be 0")


def validate_node_config(config: NodeConfig) -> None:
    """Raise `InputError` for what the field types do not exclude."""
    for field_name, values in (("sensors", config.sensors), ("tasks", config.tasks)):
        if not values:
            raise InputError(f"{field_name} = []: at least one is required")
        check_unique(field_name, values)
    for sensor in config.sensors:
        if sensor not in config.fleet.encoders:
            raise InputError(f"sensors: {sensor!r} is not one of the fleet's: {', '.join(config.fleet.encoders)}")
    if not math.isfinite(config.uplink_kbps):
        raise InputError(f"uplink_kbps = {config.uplink_kbps}: expected a finite number")
    validate_peers(config.id, config.peers)
    parse_address(config.listen_address, "listen_address")
    http_host, _ = parse_address(config.http_address, "http_address")
    if config.token_file is None and not is_loopback_host(http_host):
        raise InputError(f"http_address = {config.http_address!r} is not a loopback address, so token_file is required")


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
    if not fleet.encoders:
        raise InputError("encoders: at least one is required")
    for sensor, encoder in fleet.encoders.items():
        if sensor in ("id", "beam", "blockage"):
            raise InputError(f"encoders: the sensor name {sensor!r} is reserved for sample ids and labels")
        if not encoder.input_shape:
            raise InputError(f"encoders.{sensor}.input_shape = []: at least one dimension is required")


def _convert_fleet(table: Any, path: Path) -> FleetDefinition:
    """Convert and validate a fleet table of the file `path`, against which its relative paths resolve."""
    if isinstance(table, dict) and isinstance(table.get("encoders"), dict):
        for sensor, encoder in table["encoders"].items():  # msgspec's errors omit the keys of a dictionary.
            convert_table(encoder, EncoderDefinition, f"{path}: encoders.{sensor}")
    fleet = convert_table(table, FleetDefinition, path)
    try:
        validate_fleet(fleet)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    encoders = {
        sensor: replace(encoder, pretrained_weights=str(path.absolute().parent / encoder.pretrained_weights))
        for sensor, encoder in fleet.encoders.items()
        if encoder.pretrained_weights is not None
    }
    return replace(fleet, encoders=fleet.encoders | encoders)


def load_fleet_definition(path: Path) -> FleetDefinition:
    """Read and validate a `fleet.toml`."""
    return _convert_fleet(read_toml(path), path)


def load_node_config(path: Path | str) -> NodeConfig:
    """Read and validate a `node.toml`, whose `fleet` is a table or a file's path. Paths are relative to the file."""
    path = Path(path)
    directory = path.absolute().parent
    table = read_toml(path)
    if isinstance(table.get("fleet"), str):
        table["fleet"] = load_fleet_definition(directory / table["fleet"])
    elif "fleet" in table:
        table["fleet"] = _convert_fleet(table["fleet"], path)
    config = convert_table(table, NodeConfig, path)
    try:
        validate_node_config(config)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    return replace(
        config,
        data_directory=str(directory / config.data_directory),
        identity_file=str(directory / config.identity_file),
        token_file=None if config.token_file is None else str(directory / config.token_file),
    )


def format_toml(section: object) -> str:
    """Return a configuration as TOML, without its None values."""

    def remove_none(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: remove_none(item) for key, item in value.items() if item is not None}
        return value

    return tomli_w.dumps(remove_none(msgspec.to_builtins(section)))
