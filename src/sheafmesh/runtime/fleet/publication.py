"""The operator's side of a manifest: it is built from a fleet directory, signed, and handed to one node.

Invariants: no version is signed twice, and a command builds only on a manifest that a node has confirmed.
"""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from sheafmesh.config import InputError, prefix_input_errors
from sheafmesh.config.loading import load_fleet_definition
from sheafmesh.config.site_changes import MAX_SITE_CHANGE_COUNT, SiteChange
from sheafmesh.control.manifest import (
    FleetManifest,
    FleetRevision,
    PublishedSiteChange,
    SignedManifest,
    compute_node_tag,
    sign_manifest,
    verify_document,
)
from sheafmesh.migrations.fleets import upgrade_fleet
from sheafmesh.model.encoders import verify_declarations
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.control_client import ControlClient
from sheafmesh.runtime.fleet import enrollment, transitions
from sheafmesh.runtime.fleet.enrolled_cells import read_enrolled_cells
from sheafmesh.runtime.fleet.link_removals import limit_link_removals, list_link_removals
from sheafmesh.runtime.fleet.merging import list_undone_keys
from sheafmesh.runtime.fleet.node_keys import (
    EnrolledNodes,
    list_stable_keys,
    restore_stable_adapters,
    validate_nodes,
    verify_connected,
)
from sheafmesh.runtime.fleet.revisions import FIXED_FLEET_KEYS, describe_revision
from sheafmesh.runtime.fleet.size_limit import shrink_manifest
from sheafmesh.storage.files import replace_file, sync_path

# A signed manifest whose arrival no node has confirmed.
UNCONFIRMED_FILENAME = "unconfirmed.manifest"
# The manifest of the directory's `fleet.toml`, once a `rollout` command has built on a later one.
BASE_FILENAME = "base.manifest"


def publish_fleet(
    directory: Path,
    client: ControlClient,
    groups: Sequence[str] = (),
    allows_split: bool = False,
    replaces_classes: bool = False,
) -> SignedManifest:
    """Publish the directory's `fleet.toml` and its nodes' keys. With `groups`, only they get that `fleet.toml`."""
    with _open_publication(directory, client) as publication:
        fleet = upgrade_fleet(publication.fleet, {})
        revision, nodes = describe_revision(fleet), publication.nodes
        verify_declarations(fleet)
        previous = _decode_manifest(publication.latest) or FleetManifest(
            stable=_get_running_revision(client, bool(groups))
        )
        for key in FIXED_FLEET_KEYS:
            if (value := revision.table[key]) != (running_value := previous.stable.table[key]):
                raise InputError(f"{key} = {value!r} cannot be published; the fleet runs with {running_value!r}")
        own = publication.get_own_manifest()
        if own and (keys := list_undone_keys(revision, publication.read_base_manifest() or own, previous)):
            raise InputError(
                f"{directory} is older than the fleet's manifest, whose changes to {', '.join(keys)} in fleet.toml "
                f"this would undo; use the current directory, or delete {enrollment.MANIFEST_FILENAME} to publish "
                "this one"
            )
        transitions.check_horizons(previous, revision)
        if not replaces_classes:
            transitions.check_classes(previous, revision)
        if groups:
            manifest = transitions.start_canary(previous, revision, *_resolve_groups(directory, groups))
        else:
            manifest = transitions.replace_stable(previous, revision)
        nodes.restore_lost_keys(own, previous)
        restored_ids = nodes.end_replaced_adapters(previous, revision)
        manifest = nodes.add_node_keys(manifest, previous)
        old_tables, tables = nodes.resolve_tables(previous), nodes.resolve_tables(manifest)
        loaded_ids = {
            node_id
            for node_id, table in tables.items()
            if enrollment.is_load_changed(
                previous.get_revision(node_id).table | old_tables[node_id], manifest.get_revision(node_id).table | table
            )
        }
        validate_nodes(manifest, tables | nodes.tables, client.config.settings.encoder.sync, loaded_ids)
        if not allows_split:
            verify_connected(old_tables, tables, publication.list_removed_ids())
        removals = list_link_removals(previous.link_removals, old_tables, tables, publication.get_next_version())
        manifest = replace(manifest, link_removals=limit_link_removals(removals, client.list_pending_removal_keys()))
        gaining_ids = [i for i, table in tables.items() if not set(table["sensors"]) <= set(old_tables[i]["sensors"])]
        manifest = _add_stable_keys(transitions.expire_promotions(manifest, gaining_ids), previous, nodes)
        manifest = shrink_manifest(manifest, previous, nodes.baselines)
        for node_id in restored_ids:  # Before the manifest, after which a repeated command could not tell them.
            nodes.write_restored_adapters(node_id)
        (directory / BASE_FILENAME).unlink(missing_ok=True)
        signed = publication.send_manifest(manifest, previous)
    for encoder in fleet.encoders.values():
        if encoder.pretrained_weights is not None:
            client.put_file(Path(encoder.pretrained_weights).read_bytes())
    return signed


def end_canary(directory: Path, client: ControlClient, is_promoted: bool) -> SignedManifest:
    """Publish the canary's revision for all nodes, or return the canary's nodes to the stable one."""
    with _open_publication(directory, client) as publication:
        previous = _decode_manifest(publication.latest)
        publication.keep_base_manifest()
        if previous is None or previous.canary is None:
            return publication.repeat_canary_end(is_promoted)
        if is_promoted:
            publication.verify_canary_shown(previous.canary)
            manifest = transitions.promote_canary(previous)
        else:
            aborted = _add_stable_keys(previous, previous, publication.nodes)
            manifest = transitions.abort_canary(aborted)
        validate_nodes(manifest, publication.nodes.resolve_tables(manifest), client.config.settings.encoder.sync)
        publication.nodes.restore_lost_keys(publication.get_own_manifest(), previous)
        signed = publication.send_manifest(manifest, previous)
        if not is_promoted:
            publication.nodes.write_stable_adapters(aborted)
        return signed


def publish_site_change(
    directory: Path, client: ControlClient, change: SiteChange, groups: Sequence[str] = ()
) -> SignedManifest:
    """Declare `change` for the nodes of `groups`, or for all. It replaces a published one with its id."""
    change.verify_time(time.time())

    def add_change(previous: FleetManifest) -> list[PublishedSiteChange]:
        change.verify_sensor({sensor: None for revision in previous.list_revisions() for sensor in revision.logs})
        node_ids = _resolve_groups(directory, groups)[1] if groups else []
        others = [item for item in previous.site_changes if item.change.id != change.id]
        if len(others) >= MAX_SITE_CHANGE_COUNT:
            raise InputError(f"the manifest has {len(others)} declarations, which is the limit; withdraw the oldest")
        return [*others, PublishedSiteChange(change, b"".join(map(compute_node_tag, node_ids)))]

    return _replace_site_changes(directory, client, add_change)


def withdraw_site_change(directory: Path, client: ControlClient, change_id: str) -> SignedManifest:
    """Publish the latest manifest without the declaration `change_id`."""

    def remove_change(previous: FleetManifest) -> list[PublishedSiteChange]:
        change_ids = [item.change.id for item in previous.site_changes]
        if change_id not in change_ids:
            raise InputError(
                f"the manifest does not declare {change_id!r:.80}; its declarations: {', '.join(change_ids) or 'none'}"
            )
        return [item for item in previous.site_changes if item.change.id != change_id]

    return _replace_site_changes(directory, client, remove_change)


def _replace_site_changes(
    directory: Path, client: ControlClient, list_changes: Callable[[FleetManifest], list[PublishedSiteChange]]
) -> SignedManifest:
    """All else stays as in the latest manifest, so this publishes no edit of `fleet.toml`."""
    with _open_publication(directory, client) as publication:
        if (previous := _decode_manifest(publication.latest)) is None:
            raise InputError(f"the fleet has no manifest yet; run `sheafmesh publish {directory} --via CONFIG` first")
        manifest = replace(previous, site_changes=tuple(list_changes(previous)))
        publication.keep_base_manifest()
        publication.nodes.restore_lost_keys(publication.get_own_manifest(), previous)
        return publication.send_manifest(manifest, previous)


class _Publication:
    """One command's view of the manifests. `latest` is the later of the directory's and the node's."""

    def __init__(self, directory: Path, client: ControlClient) -> None:
        self._directory, self._client = directory, client
        self.fleet = load_fleet_definition(directory / enrollment.FLEET_FILENAME)
        self._authority = enrollment.load_authority(directory, self.fleet)
        self._registry = enrollment.read_revoked_keys(directory, self.fleet)
        if client.config.id in self._registry.list_retired_ids():
            raise InputError(f"--via: node {client.config.id} is revoked or has left the inventory; use another node")
        if self._registry.revoked_keys and client.get_public_key() in self._registry.revoked_keys:
            raise InputError(f"--via: node {client.config.id} still runs with a revoked key; use another node")
        if self._registry.revoked_keys:  # First, so that no refusal of the manifest leaves a key valid.
            client.post_revocations(enrollment.write_revoked_keys(directory, self._registry, self._authority))
        self.nodes = EnrolledNodes(directory, self._registry)
        self._published, self._unconfirmed = map(self._read_file, (enrollment.MANIFEST_FILENAME, UNCONFIRMED_FILENAME))
        self._remote = verify_document(item, self.fleet.authority_key) if (item := client.get_document()) else None
        self.latest = max(filter(None, (self._published, self._remote)), default=None)
        if self._remote and not (self._published or self._unconfirmed) and client.is_cut_off():
            raise InputError(
                f"--via: node {client.config.id} has no link up, and {directory} has no "
                f"{enrollment.MANIFEST_FILENAME}, so the fleet's latest manifest is unknown; use another node"
            )

    def get_own_manifest(self) -> FleetManifest | None:
        """Return the last manifest that was built from this directory, and that has reached a node."""
        return _decode_manifest(self._get_own_document())

    def get_next_version(self) -> int:
        return max((item.header.version for item in (self.latest, self._unconfirmed) if item), default=0) + 1

    def keep_base_manifest(self) -> None:
        """Record that `fleet.toml` is older than the latest manifest, if it is."""
        own, path = self._get_own_document(), self._directory / BASE_FILENAME
        if own and own != self.latest and not path.exists():
            replace_file(path, own.encode_document())

    def read_base_manifest(self) -> FleetManifest | None:
        """Return the manifest that `keep_base_manifest` has recorded."""
        return _decode_manifest(self._read_file(BASE_FILENAME))

    def list_removed_ids(self) -> set[str]:
        """Return the nodes that have left the inventory, and keep their links until a manifest ends those."""
        return set(self._registry.removed_ids) - self._registry.list_revoked_ids()

    def verify_canary_shown(self, canary: FleetRevision) -> None:
        """Raise `InputError` unless `canary` is the one that `rollout status` shows through this node."""
        assert self.latest is not None
        if (remote := _decode_manifest(self._remote)) is None or remote.canary != canary:
            raise InputError(
                f"--via: node {self._client.config.id} lacks the canary of manifest {self.latest.header.version}; "
                "use a node that has it, or `publish --group` again"
            )
        incomplete_ids = self._client.list_incomplete_file_ids() if canary.files else []
        for sensor, info in canary.files.items():
            if info.id.hex() in incomplete_ids and info not in remote.stable.files.values():
                raise InputError(
                    f"--via: node {self._client.config.id} lacks a part of the canary's {sensor} weights file; "
                    "wait for it, or `publish --group` again if its upload has failed"
                )

    def repeat_canary_end(self, is_promoted: bool) -> SignedManifest:
        """Finish an abort or a promotion whose command has failed. Raise `InputError` if there is none."""
        earlier = _decode_manifest(self._published if self._is_unconfirmed_delivered() else self._remote)
        if self.latest and earlier and earlier.canary:
            latest = self.latest.decode_content()
            if latest.stable == (earlier.canary if is_promoted else earlier.stable):
                signed = self._deliver_manifest(self.latest)
                if not is_promoted:
                    self.nodes.write_stable_adapters(earlier)
                return signed
        raise InputError("no rollout to a group is open; `sheafmesh publish --group` starts one")

    def send_manifest(self, manifest: FleetManifest, previous: FleetManifest) -> SignedManifest:
        """Sign and deliver `manifest`, which follows `previous`."""
        if self._unconfirmed and (self.latest is None or self._unconfirmed > self.latest):
            manifest = transitions.withdraw_undelivered(manifest, previous, self._unconfirmed.decode_content())
        signed = sign_manifest(manifest, self.get_next_version(), self._authority)
        if self._is_unconfirmed_delivered():
            self._confirm_manifest()
        return self._deliver_manifest(signed)

    def _deliver_manifest(self, signed: SignedManifest) -> SignedManifest:
        replace_file(self._directory / UNCONFIRMED_FILENAME, signed.encode_document())
        sync_path(self._directory)
        self._client.put_document(signed.encode_document())
        self._confirm_manifest()
        return signed

    def _confirm_manifest(self) -> None:
        (self._directory / UNCONFIRMED_FILENAME).replace(self._directory / enrollment.MANIFEST_FILENAME)
        sync_path(self._directory)

    def _get_own_document(self) -> SignedManifest | None:
        return self._unconfirmed if self._is_unconfirmed_delivered() else self._published

    def _is_unconfirmed_delivered(self) -> bool:
        return self._unconfirmed is not None and self._unconfirmed == self._remote

    def _read_file(self, filename: str) -> SignedManifest | None:
        path = self._directory / filename
        with prefix_input_errors(path):
            return verify_document(path.read_bytes(), self.fleet.authority_key) if path.exists() else None


@contextmanager
def _open_publication(directory: Path, client: ControlClient) -> Iterator[_Publication]:
    with enrollment.lock_fleet_directory(directory):
        yield _Publication(directory, client)


def _get_running_revision(client: ControlClient, needs_files: bool) -> FleetRevision:
    """A node need not have the weights files of other nodes' sensors."""
    try:
        return client.get_revision(True)
    except NodeRequestError:
        if needs_files:
            raise
        return client.get_revision(False)


def _decode_manifest(signed: SignedManifest | None) -> FleetManifest | None:
    return signed.decode_content() if signed else None


def _resolve_groups(directory: Path, groups: Sequence[str]) -> tuple[list[str], list[str]]:
    """Return the enrolled names of `groups`, and their nodes' ids."""
    groups_by_id = {i: cells.group for i, cells in read_enrolled_cells(directory).items() if cells.group}
    known_groups = {group.lower(): group for group in groups_by_id.values()}
    for group in groups:
        if group.lower() not in known_groups:
            choices = ", ".join(sorted(known_groups.values())) or "none; add the column `group`, and enroll again"
            raise InputError(f"--group {group!r:.80}: the enrolled groups are {choices:.300}")
    names = {group.lower() for group in groups}
    node_ids = sorted(node_id for node_id, group in groups_by_id.items() if group.lower() in names)
    return [known_groups[name] for name in sorted(names)], node_ids


def _add_stable_keys(manifest: FleetManifest, previous: FleetManifest, nodes: EnrolledNodes) -> FleetManifest:
    """Return `manifest` with the keys that the nodes need for its stable revision, if it has a canary."""
    tables = nodes.resolve_tables(replace(manifest, stable_keys={}))
    earlier_tables, stable_keys, canary_ids = nodes.resolve_tables(previous), {}, set(manifest.canary_ids)
    for node_id, table in tables.items() if manifest.canary else ():
        earlier = earlier_tables[node_id] | previous.stable_keys.get(node_id, {})
        if manifest is previous and node_id not in previous.stable_keys:  # An earlier release has started the canary.
            earlier = nodes.baselines[node_id]
        keys = list_stable_keys(manifest.stable, table, earlier) if node_id in canary_ids else {}
        adapters = keys.get("adapters", table.get("adapters")) or {}
        if manifest is not previous or node_id in previous.stable_keys or not previous.histories:
            restored = restore_stable_adapters(manifest, adapters, earlier.get("adapters") or {})
            keys |= {"adapters": restored or None} if restored != adapters else {}
        if keys:
            stable_keys[node_id] = keys
    unknown = {i: keys for i, keys in previous.stable_keys.items() if manifest.canary and i not in tables}
    return replace(manifest, stable_keys=stable_keys | unknown)
