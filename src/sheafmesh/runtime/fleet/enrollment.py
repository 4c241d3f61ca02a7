"""A fleet directory: the definition, the authority, the registry of issued keys, and one directory per node.

Invariants: nothing is written until every node's configuration is valid. A key is replaced only on request, and
the key that it replaces is revoked first. The operator's `fleet.toml` is never rewritten.
"""

import hashlib
import os
import secrets
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from sheafmesh import config as configuration
from sheafmesh.config import FleetDefinition, InputError, NodeConfig, TlsFiles, convert_table, format_toml, read_toml
from sheafmesh.config.classes import check_class_replacement
from sheafmesh.config.loading import add_fleet_settings, remove_obsolete_keys
from sheafmesh.config.relayed_logs import RELAYED_LOGS_FILENAME, hash_definition
from sheafmesh.config.schema import DEFAULT_GUEST_LINK_COUNT, MIN_FLEET_FORMAT_VERSION, Peer, RelayedLog
from sheafmesh.config.tables import convert_to_table
from sheafmesh.control.manifest import verify_document
from sheafmesh.mesh.identity import KEY_BYTES, Authority
from sheafmesh.mesh.revocation import Revocation
from sheafmesh.runtime.fleet.baselines import (
    RESTORED_VALUES,
    NodeTables,
    keep_baselines,
    read_baselines,
    write_baselines,
)
from sheafmesh.runtime.fleet.certificates import CertificateAuthority
from sheafmesh.runtime.fleet.changes import describe_changes
from sheafmesh.runtime.fleet.earlier_fleets import keep_earlier_fleets
from sheafmesh.runtime.fleet.enrolled_cells import CELLS_FILENAME, EnrolledCells, read_enrolled_cells
from sheafmesh.runtime.fleet.inventory import Inventory
from sheafmesh.runtime.fleet.merging import is_equal, merge_node_key
from sheafmesh.runtime.fleet.revisions import LINK_KEYS
from sheafmesh.runtime.fleet.revocations import REVOCATIONS_FILENAME, decode_revocations, encode_revocations
from sheafmesh.runtime.keys import load_identity, read_private_file, write_private_file
from sheafmesh.storage.files import lock_directory, replace_file, sync_path
from sheafmesh.tasks.registry import check_horizon_changes

FLEET_FILENAME = "fleet.toml"
AUTHORITY_FILENAME = "authority.key"
REGISTRY_FILENAME = "registry.toml"
MANIFEST_FILENAME = "published.manifest"
NODE_FILENAME = "node.toml"
IDENTITY_FILENAME = "identity.key"
TOKEN_FILENAME = "http.token"
ROOT_CERTIFICATE_FILENAME = "ca.crt"
ISSUED_TLS_FILES = TlsFiles(certificate_file="tls.crt", key_file="tls.key")


class Registry(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Each enrolled node's current public key, all revoked keys, and the ids that have left the inventory.

    It outlives the node directories.
    """

    revoked_keys: list[str] = []
    issued_keys: dict[str, str] = {}
    removed_ids: list[str] = []

    def list_revoked_ids(self) -> set[str]:
        """Return the nodes whose current key is revoked."""
        revoked_keys = set(self.revoked_keys)
        return {node_id for node_id, key in self.issued_keys.items() if key in revoked_keys}

    def list_retired_ids(self) -> set[str]:
        """Return the nodes that are revoked or have left the inventory."""
        return self.list_revoked_ids() | set(self.removed_ids)


@dataclass(frozen=True)
class EnrollmentResult:
    """The configurations written, the ids that got a new key, and the inventory's ids that are revoked.

    `changes` has each effect on enrolled nodes, and the ids that it concerns.
    """

    configs: list[NodeConfig]
    issued_ids: list[str]
    revoked_ids: list[str]
    changes: dict[str, list[str]]


def create_fleet(directory: Path, fields: dict[str, Any]) -> None:
    """Write a new authority, and a fleet definition with `fields`."""
    authority = Authority.generate()
    fleet = convert_table({**fields, "authority_key": authority.public_key}, FleetDefinition, "")
    configuration.validate_fleet(fleet)
    for filename in (FLEET_FILENAME, AUTHORITY_FILENAME, REGISTRY_FILENAME):
        if (directory / filename).exists():
            raise InputError(f"{directory / filename} already exists; a fleet is never overwritten")
    directory.mkdir(parents=True, exist_ok=True)
    write_private_file(directory / AUTHORITY_FILENAME, authority.seed)
    _write_toml(directory / FLEET_FILENAME, fleet)


def enroll_nodes(
    directory: Path,
    inventory: Inventory,
    revoked_ids: Sequence[str] = (),
    reissued_ids: Sequence[str] = (),
    is_tls_enabled: bool = False,
    is_dry_run: bool = False,
    replaces_classes: bool = False,
) -> EnrollmentResult:
    """Write `directory/nodes/ID/` for each node of `inventory` whose key is not revoked, or is in `reissued_ids`.

    With `is_tls_enabled`, each node that has no `tls` table gets one, and a certificate from the fleet's authority.
    Once the fleet has such nodes, so does each new or returning one. With `is_dry_run`, nothing is written.
    """
    if (descriptor := lock_directory(directory)) is None:
        raise InputError(f"{directory} is in use by another enroll")
    try:
        return _enroll_nodes(
            directory, inventory, revoked_ids, reissued_ids, is_tls_enabled, is_dry_run, replaces_classes
        )
    finally:
        os.close(descriptor)


@contextmanager
def lock_fleet_directory(directory: Path) -> Iterator[None]:
    """Exclude other commands. Raise `InputError` if one runs, or if `directory` is not a fleet's."""
    configuration.load_fleet_definition(directory / FLEET_FILENAME)  # Its error names a wrong directory.
    if (descriptor := lock_directory(directory)) is None:
        raise InputError(f"{directory} is in use by another command")
    try:
        yield
    finally:
        os.close(descriptor)


def _check_task_changes(earlier_paths: Sequence[Path], fleet: FleetDefinition, replaces_classes: bool) -> None:
    distinct_paths = {path.read_bytes(): path for path in earlier_paths if path.exists()}.values()
    earlier_tasks = [configuration.load_fleet_definition(path).tasks for path in distinct_paths]
    check_horizon_changes(earlier_tasks, fleet.tasks)
    if not replaces_classes:
        check_class_replacement(earlier_tasks, fleet.tasks)


def _enroll_nodes(
    directory: Path,
    inventory: Inventory,
    revoked_ids: Sequence[str],
    reissued_ids: Sequence[str],
    is_tls_enabled: bool,
    is_dry_run: bool,
    replaces_classes: bool,
) -> EnrollmentResult:
    fleet = configuration.load_fleet_definition(directory / FLEET_FILENAME)
    authority = load_authority(directory, fleet)
    registry = _load_registry(directory, fleet, authority, [*revoked_ids, *reissued_ids])
    for node_id in reissued_ids:
        if node_id not in inventory.nodes or node_id in revoked_ids:
            raise InputError(f"--reissue {node_id!r}: the node must be in the inventory, and not in --revoke")
    fleet = replace(fleet, revoked_keys=tuple(registry.revoked_keys))
    excluded_ids = registry.list_revoked_ids() - set(reissued_ids)
    node_ids = [node_id for node_id in inventory.nodes if node_id not in excluded_ids]
    cells = read_enrolled_cells(directory)
    tables = [_build_node_table(directory, inventory, i, excluded_ids, cells.get(i)) for i in node_ids]
    _check_default_http_addresses(tables, inventory, registry.issued_keys.keys())
    removed_ids, baselines = sorted(registry.issued_keys.keys() - inventory.nodes.keys()), read_baselines(directory)
    for table in (table for table in tables if table["listen_address"].startswith("[::]:")):
        path = directory / "nodes" / table["id"] / NODE_FILENAME
        old_table = read_toml(path) if path.exists() else baselines.get(table["id"], {})
        _keep_ipv4_wildcard(table, inventory.nodes[table["id"]].address, old_table, cells.get(table["id"]))
    restored_values = _keep_restored_values(tables, baselines, inventory, {*excluded_ids, *removed_ids})
    issued_ids = [node_id for node_id in node_ids if node_id not in registry.issued_keys or node_id in reissued_ids]
    tls_table = msgspec.to_builtins(ISSUED_TLS_FILES)
    has_tls = (directory / ROOT_CERTIFICATE_FILENAME).exists() or any(table.get("tls") == tls_table for table in tables)
    retired_ids = read_registry(directory).list_retired_ids()  # Without the revocations of this run.
    for table in tables:
        is_joining = table["id"] in retired_ids or not (directory / "nodes" / table["id"] / NODE_FILENAME).exists()
        if is_tls_enabled or (has_tls and is_joining):
            table.setdefault("tls", tls_table)
    fleet_table = read_toml(directory / FLEET_FILENAME) | {"revoked_keys": fleet.revoked_keys}
    configs = [
        _validate_node_table(table, fleet, inventory, _has_new_load(directory / "nodes", table, fleet_table))
        for table in tables
    ]
    changes = describe_changes(directory / "nodes", configs)
    for node_id, values in restored_values.items():
        description = f"The inventory lacks the published {', '.join(values)}, which node.toml keeps. Update it."
        changes.setdefault(description, []).append(node_id)
    if newly_removed_ids := sorted(set(removed_ids) - registry.list_retired_ids()):
        changes["Removed from the inventory and from `status --fleet`. A key is valid until --revoke."] = (
            newly_removed_ids
        )
    if exposed_ids := _list_exposed_ids(directory / "nodes", configs, revoked_ids, reissued_ids):
        changes["The token_file holds the token of a revoked node. Replace it, and restart the node."] = exposed_ids
    registry.removed_ids = removed_ids
    result = EnrollmentResult(configs, issued_ids, sorted(excluded_ids & inventory.nodes.keys()), changes)
    logs = _describe_logs(fleet) if configs else {}
    if (manifest_path := directory / MANIFEST_FILENAME).exists():
        with configuration.prefix_input_errors(str(manifest_path)):
            manifest = verify_document(manifest_path.read_bytes(), fleet.authority_key).decode_content()
        manifest.check_not_aborted(logs)
    else:  # Otherwise `publish` compares the tasks with those that the nodes run.
        earlier_paths = [directory / "nodes" / node_id / FLEET_FILENAME for node_id in node_ids]
        _check_task_changes(earlier_paths, fleet, replaces_classes)
    if is_dry_run:
        return result

    _write_toml(directory / REGISTRY_FILENAME, registry)
    if registry.revoked_keys:
        write_revoked_keys(directory, registry, authority)
    sync_path(directory)
    keep_earlier_fleets([directory / "nodes" / node_id / FLEET_FILENAME for node_id in node_ids], fleet)
    tables_by_id = {table["id"]: table for table in tables}
    baselines = keep_baselines(directory, tables_by_id, NODE_FILENAME, set(node_ids) - set(issued_ids))
    if restored_ids := [node_id for node_id in node_ids if baselines[node_id].pop(RESTORED_VALUES, None)]:
        kept = {i: baselines[i] | {RESTORED_VALUES: restored_values[i]} for i in restored_ids if i in restored_values}
        write_baselines(directory, baselines | kept)
    for table, config in zip(tables, configs, strict=True):
        node_directory = directory / "nodes" / config.id
        if config.id in reissued_ids:  # Before the key, so that an interrupted run leaves the node revoked.
            (node_directory / TOKEN_FILENAME).unlink(missing_ok=True)
            if config.tls == ISSUED_TLS_FILES:
                (node_directory / ISSUED_TLS_FILES.certificate_file).unlink(missing_ok=True)
        _write_node_files(node_directory, table, fleet_table, config, logs)
        if config.id not in registry.issued_keys or config.id in reissued_ids:
            registry.issued_keys[config.id] = _issue_key(node_directory, config, authority)
    _write_toml(directory / REGISTRY_FILENAME, registry)
    _issue_certificates(directory, CertificateAuthority(fleet.name, authority.seed), inventory, configs, issued_ids)
    for node_id, table in tables_by_id.items():
        node = inventory.nodes[node_id]
        earlier_addresses = _list_earlier_http_addresses(cells.get(node_id), node.address, table["http_address"])
        cells[node_id] = msgspec.convert(node, EnrolledCells, from_attributes=True)
        cells[node_id].public_key = registry.issued_keys[node_id]
        cells[node_id].earlier_http_addresses = earlier_addresses or None
    _write_toml(directory / CELLS_FILENAME, cells)
    sync_path(directory)
    return result


def read_registry(directory: Path) -> Registry:
    """Return the registry of a fleet directory. It is empty before the first enrolment."""
    path = directory / REGISTRY_FILENAME
    return convert_table(read_toml(path), Registry, path) if path.exists() else Registry()


def read_revoked_keys(directory: Path, fleet: FleetDefinition) -> Registry:
    """Return the registry, with the keys that `fleet` and the directory's revocations add to it."""
    registry = read_registry(directory)
    revoked_keys = {*registry.revoked_keys, *fleet.revoked_keys}
    if (path := directory / REVOCATIONS_FILENAME).exists():
        revoked_keys |= {key.hex() for key, _ in decode_revocations(path.read_bytes())}
    return replace(registry, revoked_keys=sorted(revoked_keys))


def write_revoked_keys(directory: Path, registry: Registry, authority: Authority) -> bytes:
    """Sign the registry's revoked keys, and write and return the content of the directory's revocations."""
    keys = map(bytes.fromhex, registry.revoked_keys)
    content = encode_revocations(Revocation(key, authority.sign_revocation(key)) for key in keys)
    replace_file(directory / REVOCATIONS_FILENAME, content)
    return content


def load_authority(directory: Path, fleet: FleetDefinition) -> Authority:
    """Return the authority of the fleet `directory`, or raise `InputError`."""
    if not (directory / AUTHORITY_FILENAME).exists():
        raise InputError(
            f"{directory / AUTHORITY_FILENAME} does not exist; name the fleet directory of `sheafmesh init`"
        )
    authority = Authority(read_private_file(directory / AUTHORITY_FILENAME))
    if len(authority.seed) != KEY_BYTES or authority.public_key != fleet.authority_key:
        raise InputError(f"{directory / AUTHORITY_FILENAME} does not match authority_key in {FLEET_FILENAME}")
    return authority


def _load_registry(
    directory: Path, fleet: FleetDefinition, authority: Authority, revoked_ids: Sequence[str]
) -> Registry:
    """Return the registry, with the keys of `revoked_ids` revoked. It may be a backup, so the other files add to it."""
    registry_path, nodes_directory = directory / REGISTRY_FILENAME, directory / "nodes"
    if not registry_path.exists():
        for path in nodes_directory.glob(f"*/{FLEET_FILENAME}"):
            if not path.with_name(IDENTITY_FILENAME).exists():
                raise InputError(
                    f"{registry_path} is missing, so the key of node {path.parent.name!r} is unknown; restore the "
                    "file, or create it empty to issue new keys to the nodes whose keys no other file records"
                )
    registry = read_revoked_keys(directory, fleet)
    revoked_keys = set(registry.revoked_keys)
    for path in {path.read_bytes(): path for path in nodes_directory.glob(f"*/{FLEET_FILENAME}")}.values():
        revoked_keys |= set(read_toml(path).get("revoked_keys", ()))
    recorded_keys = {node_id: cells.public_key for node_id, cells in read_enrolled_cells(directory).items()}
    for node_id in sorted({*recorded_keys, *(path.name for path in nodes_directory.glob("*"))}):
        path = nodes_directory / node_id / IDENTITY_FILENAME
        is_unknown = node_id not in registry.issued_keys or registry.issued_keys[node_id] in revoked_keys
        if is_unknown and (key := _read_certified_key(path, node_id, authority) or recorded_keys.get(node_id)):
            registry.issued_keys[node_id] = key
    for node_id in revoked_ids:
        if node_id not in registry.issued_keys:
            raise InputError(f"node {node_id!r} has no key in {registry_path}")
    return replace(registry, revoked_keys=sorted(revoked_keys | {registry.issued_keys[i] for i in revoked_ids}))


def _read_certified_key(path: Path, node_id: str, authority: Authority) -> str | None:
    """Return the public key of an identity file, or None unless `authority` has issued one there for `node_id`."""
    if not _has_content(path):
        return None
    identity = load_identity(path)
    return identity.public_key if authority.issue_identity(node_id, identity.secret_key) == identity else None


def _has_content(path: Path) -> bool:
    return path.exists() and path.stat().st_size > 0


def _list_exposed_ids(
    nodes_directory: Path, configs: Sequence[NodeConfig], revoked_ids: Sequence[str], reissued_ids: Sequence[str]
) -> list[str]:
    """Return the nodes that keep a token which a revoked or reissued node had."""

    def read_token(node_id: str, filename: str | None) -> bytes:
        path = nodes_directory / node_id / (filename or "")
        return path.read_bytes().strip() if path.is_file() else b""

    paths = filter(Path.exists, (nodes_directory / i / NODE_FILENAME for i in (*revoked_ids, *reissued_ids)))
    tokens = {read_token(path.parent.name, read_toml(path).get("token_file")) for path in paths} - {b""}
    kept_configs = (item for item in configs if item.id not in reissued_ids or item.token_file != TOKEN_FILENAME)
    return [config.id for config in kept_configs if tokens and read_token(config.id, config.token_file) in tokens]


def _build_node_table(
    directory: Path, inventory: Inventory, node_id: str, excluded_ids: set[str], cells: EnrolledCells | None
) -> dict[str, Any]:
    """Return the existing `node.toml`, if any, with the inventory's values in place of its own.

    A manifest can change a node's port but not its `http_address`, so that keeps its value once the fleet has one.
    """
    node, node_directory = inventory.nodes[node_id], directory / "nodes" / node_id
    table: dict[str, Any] = {
        "id": node.id,
        "fleet": FLEET_FILENAME,
        "http_address": _get_default_http_address(node.address),
    }
    if (node_directory / NODE_FILENAME).exists():
        old_table = remove_obsolete_keys(read_toml(node_directory / NODE_FILENAME))
        cleared_values = {key: getattr(cells, key, None) for key in old_table if getattr(node, key, None) is None}
        if cells and not cells.http_address and not (directory / MANIFEST_FILENAME).exists():
            cleared_values["http_address"] = _get_default_http_address(cells.address)
        table |= {key: value for key, value in old_table.items() if value != cleared_values.get(key)}
    candidates = inventory.list_candidates(node_id)
    inventory_values = {
        "id": node.id,
        "sensors": node.sensors,
        "tasks": node.tasks,
        "beam_count": node.beam_count,
        "uplink_kbps": node.uplink_kbps,
        "group": node.group,
        "area": node.area,
        "listen_address": inventory.get_listen_address(node_id),
        "http_address": node.http_address,
        "peers": [peer for peer in inventory.list_peers(node_id) if peer.id not in excluded_ids],
        "candidates": candidates and [peer for peer in candidates if peer.id not in excluded_ids],
    }
    table |= {key: value for key, value in inventory_values.items() if value is not None}
    if not inventory_values["peers"] and not inventory_values["candidates"] and node_id in inventory.candidate_ids:
        table.setdefault("max_guest_links", DEFAULT_GUEST_LINK_COUNT)  # Nothing else tells the node that it has links.
    http_host, _ = configuration.parse_address(str(table["http_address"]), f"line {node.line_number}: http_address")
    if not configuration.is_loopback_host(http_host):
        table.setdefault("token_file", TOKEN_FILENAME)
    return table


def _keep_ipv4_wildcard(
    table: dict[str, Any], address: str, old_table: Mapping[str, Any], cells: EnrolledCells | None
) -> None:
    """Give `table` the IPv4 wildcard of `old_table`, unless `address` or a link has a new host or an IPv6 literal.

    A manifest has no room for a changed `listen_address` of every node with a host name.
    """

    def list_hosts(own_address: str, item: Mapping[str, Any]) -> set[str]:
        links = convert_to_table({key: item.get(key) for key in ("peers", "candidates")})
        peer_lists = convert_table(links, dict[str, list[Peer]], Path("nodes", table["id"], NODE_FILENAME)).values()
        addresses = own_address, *(peer.address for peers in peer_lists for peer in peers)
        return {text.rpartition(":")[0] for text in addresses}

    if str(old_table.get("listen_address")).startswith("0.0.0.0:"):
        hosts, old_hosts = list_hosts(address, table), list_hosts(cells.address if cells else address, old_table)
        if hosts <= old_hosts and not any(host.startswith("[") for host in hosts):
            table["listen_address"] = table["listen_address"].replace("[::]", "0.0.0.0")


def _get_default_http_address(address: str) -> str:
    return f"127.0.0.1:{configuration.parse_address(address)[1]}"


def _check_default_http_addresses(
    tables: Sequence[dict[str, Any]], inventory: Inventory, enrolled_ids: Collection[str]
) -> None:
    """Raise `InputError` if a new node's default is the `http_address` of a node whose port has moved on its host."""
    kept_ids: dict[tuple[str, str], str] = {}
    for table in sorted(tables, key=lambda table: table["id"] not in enrolled_ids):
        node, http_address = inventory.nodes[table["id"]], table["http_address"]
        key = configuration.parse_address(node.address)[0], http_address
        if http_address != _get_default_http_address(node.address):
            kept_ids[key] = node.id
        elif node.id not in enrolled_ids and not node.http_address and key in kept_ids:
            raise InputError(
                f"line {node.line_number}: node {kept_ids[key]} keeps {http_address} as its http_address on that host; "
                f"give node {node.id} another port, or an http_address"
            )


def _list_earlier_http_addresses(cells: EnrolledCells | None, address: str, http_address: str) -> list[str]:
    """Return `earlier_http_addresses` for a node that was enrolled with `cells`, and now gets the two addresses."""
    if cells is None or cells.http_address or http_address != _get_default_http_address(address):
        return []
    addresses = [*(cells.earlier_http_addresses or ()), _get_default_http_address(cells.address)]
    return [item for item in dict.fromkeys(addresses) if item != http_address]


def _keep_restored_values(
    tables: Sequence[dict[str, Any]], baselines: NodeTables, inventory: Inventory, retired_ids: set[str]
) -> NodeTables:
    """Add to `tables` the published changes that an older inventory lacks. Return those `RESTORED_VALUES` by id."""
    kept: NodeTables = {}
    for table in tables:
        for key, (old, restored) in baselines.get(table["id"], {}).get(RESTORED_VALUES, {}).items():
            if key in ("peers", "candidates") and restored:
                restored = [peer for peer in restored if peer["id"] not in retired_ids]
            if key in LINK_KEYS or getattr(inventory.nodes[table["id"]], key, None) is not None:
                value = convert_to_table(table.get(key))
                if (merged := merge_node_key(key, value, old, restored)) is not None and not is_equal(merged, value):
                    table[key] = merged
                    kept.setdefault(table["id"], {})[key] = old, restored
    return kept


def _has_new_load(nodes_directory: Path, table: dict[str, Any], fleet_table: dict[str, Any]) -> bool:
    """Return whether a node is new, or has further links or sensors or other byte limits than at its last enrolment.

    Only then must it have the budget for a heal, so that no revocation fails for what an earlier release accepted.
    """
    paths = [nodes_directory / table["id"] / name for name in (FLEET_FILENAME, NODE_FILENAME)]
    if not all(path.exists() for path in paths):
        return True
    return is_load_changed(read_toml(paths[0]) | read_toml(paths[1]), fleet_table | table)


def is_load_changed(old: Mapping[str, Any], new: Mapping[str, Any]) -> bool:
    """Return `_has_new_load` for two unions of a node's `fleet.toml` and `node.toml`."""
    limit_keys = "budget_bytes", "round_seconds", "max_stale_rounds", "uplink_kbps", "max_candidate_links"
    return any(old.get(key) != new.get(key) for key in limit_keys) or any(
        len(new.get(key, ())) > len(old.get(key, ())) for key in ("peers", "candidates", "encoders")
    )


def _validate_node_table(
    table: dict[str, Any], fleet: FleetDefinition, inventory: Inventory, has_new_load: bool
) -> NodeConfig:
    from sheafmesh.migrations.fleets import upgrade_fleet
    from sheafmesh.node.limits import verify_healing_budget, verify_peers  # `create_fleet` needs no PyTorch.
    from sheafmesh.tasks import get_tasks

    try:
        config = convert_table(add_fleet_settings({**table, "fleet": fleet}, fleet), NodeConfig, NODE_FILENAME)
        configuration.validate_node_config(config)
        get_tasks(config)
        upgraded = replace(config, fleet=upgrade_fleet(fleet, {key: {} for key in fleet.encoders}))
        if has_new_load:
            verify_healing_budget(upgraded)
        verify_peers(upgraded, config.peers)
    except ValueError as error:
        raise InputError(f"node {table['id']} (line {inventory.nodes[table['id']].line_number}): {error}") from error
    return config


def _write_node_files(
    node_directory: Path,
    table: dict[str, Any],
    fleet_table: dict[str, Any],
    config: NodeConfig,
    logs: dict[str, RelayedLog],
) -> None:
    """Write all but the identity. The directory is self-contained, so it can be copied to the node's machine."""
    node_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    encoders = dict(fleet_table["encoders"])
    for sensor, encoder in config.fleet.encoders.items():
        if encoder.pretrained_weights is not None:
            filename = _copy_weights(Path(encoder.pretrained_weights), node_directory, sensor)
            encoders[sensor] = encoders[sensor] | {"pretrained_weights": filename}
    _write_toml(node_directory / FLEET_FILENAME, fleet_table | {"encoders": encoders})
    deployed = msgspec.convert(fleet_table | {"encoders": encoders}, FleetDefinition) if logs else config.fleet
    if relayed := {hash_definition(deployed, name): log for name, log in logs.items() if name not in config.sensors}:
        _write_toml(node_directory / RELAYED_LOGS_FILENAME, relayed)
    _write_toml(node_directory / NODE_FILENAME, table)
    if config.token_file == TOKEN_FILENAME and not _has_content(node_directory / TOKEN_FILENAME):
        (node_directory / TOKEN_FILENAME).unlink(missing_ok=True)
        write_private_file(node_directory / TOKEN_FILENAME, secrets.token_urlsafe().encode())


def _describe_logs(fleet: FleetDefinition) -> dict[str, RelayedLog]:
    """An earlier format is converted by building its encoders, so its nodes need them all."""
    from sheafmesh.model.encoders import verify_declarations  # Imports PyTorch.
    from sheafmesh.node.definition import describe_logs

    if fleet.format_version < MIN_FLEET_FORMAT_VERSION:
        return {}
    verify_declarations(fleet)
    return describe_logs(fleet)


def _copy_weights(path: Path, node_directory: Path, sensor: str) -> str:
    """Return the name of the copy. A name never gets other weights, since the node may still serve its file."""
    content, copy_path = path.read_bytes(), node_directory / f"{sensor}.safetensors"
    if copy_path.read_bytes() != content if copy_path.exists() else (node_directory / FLEET_FILENAME).exists():
        copy_path = node_directory / f"{sensor}.{hashlib.blake2b(content, digest_size=4).hexdigest()}.safetensors"
    if not copy_path.exists():
        replace_file(copy_path, content)
    return copy_path.name


def _issue_key(node_directory: Path, config: NodeConfig, authority: Authority) -> str:
    """Return the public key of a new identity file, or of one that an interrupted run left unregistered."""
    path = node_directory / Path(config.identity_file).name
    if (key := _read_certified_key(path, config.id, authority)) and key not in config.fleet.revoked_keys:
        return key
    path.unlink(missing_ok=True)
    identity = authority.issue_identity(config.id)
    write_private_file(path, identity.to_bytes())
    return identity.public_key


def _issue_certificates(
    directory: Path,
    authority: CertificateAuthority,
    inventory: Inventory,
    configs: Sequence[NodeConfig],
    issued_ids: Sequence[str],
) -> None:
    """Write a certificate for each node with `ISSUED_TLS_FILES` that lacks one or that got a new mesh key."""
    for config in (config for config in configs if config.tls == ISSUED_TLS_FILES):
        if not (directory / ROOT_CERTIFICATE_FILENAME).exists():
            replace_file(directory / ROOT_CERTIFICATE_FILENAME, authority.create_root_certificate())
        certificate_path = directory / "nodes" / config.id / ISSUED_TLS_FILES.certificate_file
        if config.id in issued_ids or not certificate_path.exists():
            addresses = filter(None, (inventory.nodes[config.id].address, config.http_address, config.grpc_address))
            hosts = ["localhost", "127.0.0.1", "::1", *(configuration.parse_address(item)[0] for item in addresses)]
            certificate, key = authority.issue_certificate(config.id, hosts)
            certificate_path.unlink(missing_ok=True)
            (key_path := certificate_path.with_name(ISSUED_TLS_FILES.key_file)).unlink(missing_ok=True)
            write_private_file(key_path, key)
            replace_file(certificate_path, certificate)


def _write_toml(path: Path, section: object) -> None:
    replace_file(path, format_toml(section).encode())
