"""Builds the nodes' part of a manifest from the fleet directory, and verifies it.

Invariant: a node's published keys change only if its `node.toml` in the directory says so. A file that is missing, or
that is older than the latest manifest, changes nothing.
"""

import logging
import zlib
from collections import defaultdict
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from sheafmesh.config import (
    FleetDefinition,
    InputError,
    NodeConfig,
    convert_table,
    format_toml,
    read_toml,
    validate_node_config,
)
from sheafmesh.config.loading import add_fleet_settings, remove_obsolete_keys
from sheafmesh.config.tables import convert_to_table
from sheafmesh.control.manifest import FleetManifest, FleetRevision, compute_node_tag, group_node_keys
from sheafmesh.node.limits import verify_healing_budget, verify_peers
from sheafmesh.runtime.fleet import enrollment
from sheafmesh.runtime.fleet.baselines import (
    CHANGED_KEYS,
    HAS_ALL_KEYS,
    IS_RECREATED,
    RESTORED_VALUES,
    UNVERIFIED_VALUES,
    NodeTables,
    keep_baselines,
    write_baselines,
)
from sheafmesh.runtime.fleet.merging import is_equal, merge_node_key, merge_values
from sheafmesh.runtime.fleet.revisions import GROUPED_KEYS, LINK_KEYS, PUBLISHED_NODE_KEYS, list_node_keys
from sheafmesh.storage.files import replace_file

# The links of all nodes are published if they compress to this, which spreads within a few rounds.
MAX_LINK_BYTES = 16 * 2**10

_logger = logging.getLogger(__name__)


class EnrolledNodes:
    """The nodes of a locked fleet directory that are not retired. `tables` has the files that exist."""

    def __init__(self, directory: Path, registry: enrollment.Registry) -> None:
        self._directory = directory
        self._ids = sorted(registry.issued_keys.keys() - registry.list_retired_ids())
        self.tables: NodeTables = {
            node_id: convert_to_table(remove_obsolete_keys(read_toml(path)))
            for node_id in self._ids
            if (path := self._get_path(node_id)).exists()
        }
        self.baselines = keep_baselines(directory, self.tables, enrollment.NODE_FILENAME)

    def resolve_tables(self, manifest: FleetManifest) -> NodeTables:
        """Return the published keys with which each node runs under `manifest`, as far as they are known."""
        ids = [node_id for node_id in self._ids if node_id in self.baselines]
        return {
            node_id: {
                key: value
                for key, value in (self.baselines[node_id] | manifest.default_keys.get(node_id, {}) | keys).items()
                if key in PUBLISHED_NODE_KEYS and value is not None
            }
            for node_id, keys in list_node_keys(manifest, ids).items()
        }

    def restore_lost_keys(self, own: FleetManifest | None, latest: FleetManifest) -> None:
        """Write to the nodes' files what `latest` has published without them. `own` is the directory's manifest."""
        own_tables = self.resolve_tables(own) if own else self.baselines
        for node_id, keys in list_node_keys(latest, self.tables).items():
            table, known, baseline = self.tables[node_id], own_tables[node_id], self.baselines[node_id]
            merged = {key: merge_node_key(key, table.get(key), known.get(key), value) for key, value in keys.items()}
            if baseline.pop(IS_RECREATED, False):
                # A value that such a file lacks, at any depth, was lost and not removed by the operator.
                merged = {key: merge_values(merged[key], None, value) for key, value in keys.items()}
                baseline.pop(HAS_ALL_KEYS, None)
            lost = {key: value for key, value in merged.items() if not is_equal(value, table.get(key))}
            for key, value in lost.items():
                restored = baseline.setdefault(RESTORED_VALUES, {})
                restored[key] = restored[key][0] if key in restored else table.get(key), value
            if lost:
                self.tables[node_id] = table = convert_to_table(table | lost)
                replace_file(self._get_path(node_id), format_toml(table).encode())
                _logger.warning("%s gets the published %s, which it had lost", self._get_path(node_id), ", ".join(lost))
        write_baselines(self._directory, self.baselines)

    def add_node_keys(self, manifest: FleetManifest, previous: FleetManifest) -> FleetManifest:
        """Return `manifest` with the keys of the nodes' files, and with those of `previous` for the other nodes.

        A key that was once in `nodes` stays there, since a node may have been installed with that value, unless the
        node's group has it. A node that is retired may still run, so it keeps its keys too. A node whose own file may
        have further keys is in no group, and so gets only those that have changed. Links above `MAX_LINK_BYTES` are in
        no group either.
        """
        nodes = {node_id: kept for node_id, keys in previous.nodes.items() if (kept := remove_obsolete_keys(keys))}
        default_keys, grouped = dict(previous.default_keys), previous.index_node_groups()
        for node_id, table in self.tables.items():
            baseline, tag = self.baselines[node_id], compute_node_tag(node_id)
            published_keys = set(nodes.get(node_id, ()))
            earlier_keys = {*published_keys, *baseline.get(CHANGED_KEYS, ())}
            earlier_defaults = default_keys.pop(node_id, {})
            if tag not in grouped and (defaults := _select_defaults(baseline, published_keys, earlier_defaults)):
                default_keys[node_id] = defaults
            if keys := [
                key
                for key in PUBLISHED_NODE_KEYS
                if key in earlier_keys or key in earlier_defaults or table.get(key) != baseline.get(key)
                if key not in default_keys.get(node_id, ())
            ]:
                nodes[node_id] = {key: table.get(key) for key in keys}
            if tag in grouped or baseline.get(HAS_ALL_KEYS):
                links = {key: table.get(key) for key in LINK_KEYS}
                grouped[tag] = {key: table[key] for key in GROUPED_KEYS if key in table} | links
                if changed_links := {key: value for key, value in nodes.pop(node_id, {}).items() if key in LINK_KEYS}:
                    nodes[node_id] = changed_links
        if len(zlib.compress(msgspec.msgpack.encode(list(grouped.values())))) > MAX_LINK_BYTES:
            grouped = {tag: {key: keys[key] for key in GROUPED_KEYS if key in keys} for tag, keys in grouped.items()}
        _report_default_keys({i: keys for i, keys in default_keys.items() if i not in previous.default_keys})
        return replace(manifest, nodes=nodes, default_keys=default_keys, node_groups=group_node_keys(grouped))

    def end_replaced_adapters(self, previous: FleetManifest, revision: FleetRevision) -> list[str]:
        """Undo in `tables` the open canary's adapters for the sensors to which `revision` gives the stable shape again.

        Return the nodes that have changed. An adapter that the operator has edited since stays.
        """
        if previous.canary is None:
            return []
        encoders, stable_encoders = revision.table["encoders"], previous.stable.table["encoders"]
        sensors = [
            sensor
            for sensor in encoders.keys() & stable_encoders.keys()
            if encoders[sensor]["input_shape"] == stable_encoders[sensor]["input_shape"]
        ]
        published, changed_ids = self.resolve_tables(replace(previous, stable_keys={})), []
        for node_id in previous.stable_keys.keys() & self.tables.keys():
            adapters, earlier = self.tables[node_id].get("adapters", {}), previous.stable_keys[node_id]
            restored = restore_stable_adapters(previous, adapters, earlier.get("adapters") or {})
            old = published[node_id].get("adapters", {})
            changes = {
                sensor: restored.get(sensor)
                for sensor in sensors
                if "adapters" in earlier and is_equal(adapters.get(sensor), old.get(sensor))
                if not is_equal(adapters.get(sensor), restored.get(sensor))
            }
            if changes:
                adapters = convert_to_table(adapters | changes)
                self.tables[node_id] = convert_to_table(self.tables[node_id] | {"adapters": adapters or None})
                changed_ids.append(node_id)
        return changed_ids

    def write_restored_adapters(self, node_id: str) -> None:
        """Write the node's table, which has its adapters from before a canary."""
        replace_file(self._get_path(node_id), format_toml(self.tables[node_id]).encode())
        _logger.warning("%s gets its adapters from before the canary", self._get_path(node_id))

    def write_stable_adapters(self, aborted: FleetManifest) -> None:
        """Remove the adapters of the `aborted` canary from the nodes' files, or the next manifest would have them."""
        for node_id, keys in aborted.stable_keys.items():
            if (table := self.tables.get(node_id)) and "adapters" in keys:
                adapters = table.get("adapters", {})
                if (restored := restore_stable_adapters(aborted, adapters, keys["adapters"] or {})) != adapters:
                    self.tables[node_id] = convert_to_table(table | {"adapters": restored or None})
                    self.write_restored_adapters(node_id)

    def _get_path(self, node_id: str) -> Path:
        return self._directory / "nodes" / node_id / enrollment.NODE_FILENAME


def _select_defaults(
    baseline: Mapping[str, Any], published_keys: Collection[str], earlier_defaults: Mapping[str, Any]
) -> dict[str, Any]:
    """Return the unverified values that no manifest has shown to be edits. The baseline may be later than those."""
    return {
        key: value
        for key, value in baseline.get(UNVERIFIED_VALUES, {}).items()
        if key not in published_keys and is_equal(value, earlier_defaults.get(key, value))
    }


def _report_default_keys(default_keys: NodeTables) -> None:
    ids_by_keys = defaultdict(list)
    for node_id, keys in default_keys.items():
        ids_by_keys[", ".join(sorted(keys))].append(node_id)
    for keys_text, node_ids in ids_by_keys.items():
        _logger.warning(
            "%.300s: the directory has no record of the installed file, so each node keeps the values of its own "
            "node.toml for %s; a key's next edit in the directory replaces them",
            ", ".join(node_ids),
            keys_text,
        )


def list_stable_keys(stable: FleetRevision, table: Mapping[str, Any], earlier: Mapping[str, Any]) -> dict[str, Any]:
    """Return the keys that a canary's node must change to run `stable`. `earlier` is its table before the canary."""
    keys: dict[str, Any] = {}
    for key, known_names in (("sensors", stable.table["encoders"]), ("tasks", stable.table["tasks"])):
        names = {name.lower() for name in known_names}
        if not names.issuperset(map(str.lower, table[key])):
            keys[key] = [name for name in dict.fromkeys([*earlier.get(key, ()), *table[key]]) if name.lower() in names]
    if "sensors" in keys:
        adapters = (earlier.get("adapters") or {}) | table.get("adapters", {})
        keys["adapters"] = {sensor: item for sensor, item in adapters.items() if sensor in keys["sensors"]} or None
    return keys


def restore_stable_adapters(
    manifest: FleetManifest, adapters: Mapping[str, Any], earlier: Mapping[str, Any]
) -> dict[str, Any]:
    """Return `adapters` with the `earlier` one of each sensor whose `input_shape` the canary of `manifest` changes.

    An adapter from another shape than the stable one stays if none is known, since the node cannot have lacked it.
    """
    restored, canary_encoders = dict(adapters), (manifest.canary or manifest.stable).table["encoders"]
    for sensor, encoder in manifest.stable.table["encoders"].items():
        shape = list(encoder["input_shape"])
        if list(canary_encoders.get(sensor, encoder)["input_shape"]) == shape:
            continue
        if sensor in earlier:
            restored[sensor] = earlier[sensor]
        elif sensor in adapters and list(adapters[sensor]["input_shape"]) == shape:
            del restored[sensor]
    return restored


def validate_nodes(manifest: FleetManifest, tables: NodeTables, sync: str, loaded_ids: Collection[str] = ()) -> None:
    """Raise `InputError` if a node would reject `manifest`, under which it has the keys in `tables`.

    The nodes `loaded_ids` must also have the budget that `enroll` requires.
    """
    fleets = {
        id(revision): replace(convert_table(revision.table, FleetDefinition, "manifest"), relayed_logs=revision.logs)
        for revision in manifest.list_revisions()
    }
    for node_id, table in tables.items():
        fleet = fleets[id(manifest.get_revision(node_id))]
        try:
            table = add_fleet_settings(table | {"id": node_id, "fleet": fleet}, fleet)
            config = convert_table(table, NodeConfig, "node.toml")
            validate_node_config(config)
            if config.settings.encoder.sync != sync:
                raise InputError(f"settings.encoder.sync cannot be published; the fleet runs with {sync!r}")
            if node_id in loaded_ids:
                verify_healing_budget(config)
            verify_peers(config, config.peers)
        except ValueError as error:
            raise InputError(f"node {node_id}: {error}") from error


def verify_connected(old: NodeTables, new: NodeTables, retired_ids: Collection[str]) -> None:
    """Raise `InputError` if the links of `new` separate two of its nodes that those of `old` connect."""
    old_roots, new_roots = _find_components(old, retired_ids), _find_components(new, ())
    first_ids: dict[str, str] = {}
    for node_id in sorted(new.keys() & old.keys()):
        first_id = first_ids.setdefault(old_roots[node_id], node_id)
        if new_roots[first_id] != new_roots[node_id]:
            raise InputError(
                f"the change splits the mesh: no links would connect {first_id} and {node_id}, so that no later "
                "manifest could reach both; correct `neighbours` and enroll again, or pass --allow-split"
            )


def _find_components(tables: NodeTables, relay_ids: Collection[str]) -> dict[str, str]:
    """Return one id of each node's component. The nodes `relay_ids` have no table, but connect their neighbours."""
    neighbours = defaultdict(set)
    for node_id, table in tables.items():
        for peer in (*table.get("peers", ()), *table.get("candidates", ())):
            if peer["id"] in tables or peer["id"] in relay_ids:
                neighbours[node_id].add(peer["id"])
                neighbours[peer["id"]].add(node_id)
    roots: dict[str, str] = {}
    for root in tables:
        pending = [root]
        while pending:
            if (node_id := pending.pop()) not in roots:
                roots[node_id] = root
                pending += neighbours[node_id]
    return roots
