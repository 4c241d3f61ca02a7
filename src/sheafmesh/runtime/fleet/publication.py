"""The operator's side of a manifest: it is built from a fleet directory, signed, and handed to one node."""

import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from sheafmesh.config import FleetDefinition, InputError, NodeConfig, convert_table, read_toml, validate_node_config
from sheafmesh.config.loading import add_fleet_settings, load_fleet_definition
from sheafmesh.control.manifest import FleetManifest, FleetRevision, SignedManifest, sign_manifest, verify_document
from sheafmesh.migrations.fleets import upgrade_fleet
from sheafmesh.node.limits import verify_peers
from sheafmesh.runtime.control_client import ControlClient
from sheafmesh.runtime.fleet import enrollment
from sheafmesh.runtime.fleet.baselines import NodeTables, keep_baselines
from sheafmesh.runtime.fleet.revisions import FIXED_FLEET_KEYS, PUBLISHED_NODE_KEYS, describe_revision
from sheafmesh.runtime.fleet.revocations import REVOCATIONS_FILENAME
from sheafmesh.storage.files import lock_directory, replace_file, sync_path


def publish_fleet(directory: Path, client: ControlClient, groups: Sequence[str] = ()) -> SignedManifest:
    """Publish the directory's `fleet.toml` and its nodes' changes. With `groups`, only they get that `fleet.toml`."""
    fleet = upgrade_fleet(load_fleet_definition(directory / enrollment.FLEET_FILENAME), {})
    revision = describe_revision(fleet)

    def build_manifest(previous: FleetManifest) -> FleetManifest:
        for key in FIXED_FLEET_KEYS:
            if (value := revision.table[key]) != (running_value := previous.stable.table[key]):
                raise InputError(f"{key} = {value!r} cannot be published; the fleet runs with {running_value!r}")
        manifest = (
            _start_canary(directory, previous, revision, groups) if groups else _replace_stable(previous, revision)
        )
        tables = _read_node_tables(directory)
        _validate_nodes(manifest, tables, client.config.settings.encoder.sync)
        return replace(manifest, nodes=_list_node_changes(directory, tables, previous.nodes))

    signed = _publish_manifest(directory, client, build_manifest, is_canary=bool(groups))
    for encoder in fleet.encoders.values():
        if encoder.pretrained_weights is not None:
            client.put_file(Path(encoder.pretrained_weights).read_bytes())
    if (path := directory / REVOCATIONS_FILENAME).exists():
        client.post_revocations(path.read_bytes())
    return signed


def end_canary(directory: Path, client: ControlClient, is_promoted: bool) -> SignedManifest:
    """Publish the canary's revision for all nodes, or return the canary's nodes to the stable one."""

    def build_manifest(previous: FleetManifest) -> FleetManifest:
        if previous.canary is None:
            raise InputError("no rollout to a group is open; `sheafmesh publish --group` starts one")
        if is_promoted:
            return FleetManifest(stable=previous.canary, nodes=previous.nodes, is_promoted=True)
        aborted_digests = tuple(log.digest for log in previous.canary.list_new_logs(previous.stable).values())
        return FleetManifest(stable=previous.stable, nodes=previous.nodes, aborted_digests=aborted_digests)

    return _publish_manifest(directory, client, build_manifest)


def _publish_manifest(
    directory: Path,
    client: ControlClient,
    build_manifest: Callable[[FleetManifest], FleetManifest],
    is_canary: bool = False,
) -> SignedManifest:
    """The previous manifest is the later of the directory's and the node's, since either may be behind."""
    fleet = load_fleet_definition(directory / enrollment.FLEET_FILENAME)
    path = directory / enrollment.MANIFEST_FILENAME
    authority = enrollment.load_authority(directory, fleet)
    if client.config.id in enrollment.read_registry(directory).list_retired_ids():
        raise InputError(f"--via: node {client.config.id} is revoked or has left the inventory; use another node")
    if (descriptor := lock_directory(directory)) is None:
        raise InputError(f"{directory} is in use by another command")
    try:
        documents = filter(None, (client.get_document(), path.read_bytes() if path.exists() else None))
        latest = max((verify_document(document, fleet.authority_key) for document in documents), default=None)
        previous = latest.decode_content() if latest else FleetManifest(stable=client.get_revision(has_files=is_canary))
        manifest = build_manifest(previous)
        signed = sign_manifest(manifest, latest.header.version + 1 if latest else 1, authority)
        replace_file(path, signed.encode_document())  # First, so that no version is signed twice.
        sync_path(directory)
        client.put_document(signed.encode_document())
        return signed
    finally:
        os.close(descriptor)


def _start_canary(
    directory: Path, previous: FleetManifest, revision: FleetRevision, groups: Sequence[str]
) -> FleetManifest:
    groups_by_id = {i: cells.group for i, cells in enrollment.read_enrolled_cells(directory).items() if cells.group}
    known_groups = {group.lower(): group for group in groups_by_id.values()}
    for group in groups:
        if group.lower() not in known_groups:
            choices = ", ".join(sorted(known_groups.values())) or "none; add the column `group`, and enroll again"
            raise InputError(f"--group {group!r:.80}: the enrolled groups are {choices:.300}")
    if revision == previous.stable:
        raise InputError("--group: fleet.toml is what the fleet already runs")
    names = {group.lower() for group in groups}
    return FleetManifest(
        stable=previous.stable,
        canary=revision,
        canary_groups=tuple(known_groups[name] for name in sorted(names)),
        canary_ids=tuple(sorted(node_id for node_id, group in groups_by_id.items() if group.lower() in names)),
        is_promoted=previous.is_promoted,
    )


def _replace_stable(previous: FleetManifest, revision: FleetRevision) -> FleetManifest:
    """`fleet.toml` still holds a canary's definition, so an ordinary change must not spread that."""
    if previous.canary:
        options = " ".join(f"--group {group}" for group in previous.canary_groups)
        raise InputError(f"a rollout is open: publish with {options}, or end it with `sheafmesh rollout promote|abort`")
    previous.check_not_aborted(revision.logs)
    is_promoted = previous.is_promoted and revision.logs == previous.stable.logs
    return FleetManifest(stable=revision, is_promoted=is_promoted, aborted_digests=previous.aborted_digests)


def _read_node_tables(directory: Path) -> NodeTables:
    registry = enrollment.read_registry(directory)
    node_ids = sorted(registry.issued_keys.keys() - registry.list_retired_ids())
    paths = {node_id: directory / "nodes" / node_id / enrollment.NODE_FILENAME for node_id in node_ids}
    return {node_id: read_toml(path) for node_id, path in paths.items() if path.exists()}


def _validate_nodes(manifest: FleetManifest, tables: NodeTables, sync: str) -> None:
    """Refuse what a node would reject, as far as the fleet directory shows it."""
    fleets = {
        id(revision): replace(convert_table(revision.table, FleetDefinition, "manifest"), relayed_logs=revision.logs)
        for revision in manifest.list_revisions()
    }
    for node_id, table in tables.items():
        fleet = fleets[id(manifest.get_revision(node_id))]
        try:
            config = convert_table(add_fleet_settings(table | {"fleet": fleet}, fleet), NodeConfig, "node.toml")
            validate_node_config(config)
            if config.settings.encoder.sync != sync:
                raise InputError(f"settings.encoder.sync cannot be published; the fleet runs with {sync!r}")
            verify_peers(config, config.peers)
        except ValueError as error:
            raise InputError(f"node {node_id}: {error}") from error


def _list_node_changes(directory: Path, tables: NodeTables, published: NodeTables) -> dict[str, dict[str, Any]]:
    """A key that was published once stays in the manifest, since a node may have been deployed with that value."""
    baselines, changes = keep_baselines(directory, tables, enrollment.NODE_FILENAME), {}
    for node_id, table in tables.items():
        baseline, earlier = baselines[node_id], published.get(node_id, {})
        if keys := [key for key in PUBLISHED_NODE_KEYS if key in earlier or table.get(key) != baseline.get(key)]:
            changes[node_id] = {key: table.get(key) for key in keys}
    return changes
