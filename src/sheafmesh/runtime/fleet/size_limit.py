"""Omits from a manifest that is too large the keys that only other copies of the nodes' files need, and removals."""

import logging
from collections import defaultdict

from msgspec.structs import replace

from sheafmesh.control.manifest import FleetManifest
from sheafmesh.runtime.fleet.baselines import NodeTables
from sheafmesh.runtime.fleet.merging import is_equal

_logger = logging.getLogger(__name__)


def shrink_manifest(manifest: FleetManifest, previous: FleetManifest, baselines: NodeTables) -> FleetManifest:
    """Return `manifest`, which follows `previous`, within the size limit if that is possible.

    The most frequent redundant keys go first, then the link removals of earlier manifests, and then its own.
    """
    if not manifest.is_oversized():
        return manifest
    warnings = []
    ids_by_key = _index_redundant_keys(manifest, previous, baselines)
    for key, node_ids in sorted(ids_by_key.items(), key=lambda item: -len(item[1])):
        if not manifest.is_oversized():
            break
        nodes = {
            i: {k: v for k, v in keys.items() if k != key or i not in node_ids} for i, keys in manifest.nodes.items()
        }
        manifest = replace(manifest, nodes={node_id: keys for node_id, keys in nodes.items() if keys})
        warnings.append(
            f"the manifest has no room for {key} under the ids of {len(node_ids):,} nodes, so one that was installed "
            "with another value than its first keeps that"
        )
    if manifest.is_oversized():
        earlier_keys = {item.key for item in previous.link_removals}
        removals = tuple(item for item in manifest.link_removals if item.key not in earlier_keys)
        if removals != manifest.link_removals:
            warnings.append("the manifest has no room for the links that earlier ones removed, so no node keeps those")
        manifest = replace(manifest, link_removals=removals)
        if manifest.is_oversized():
            warnings.append("the manifest has no room for the links that it removes, so those end at once")
            manifest = replace(manifest, link_removals=())
    for warning in () if manifest.is_oversized() else warnings:
        _logger.warning(warning)
    return manifest


def _index_redundant_keys(
    manifest: FleetManifest, previous: FleetManifest, baselines: NodeTables
) -> dict[str, set[str]]:
    """Return, by key, the nodes for which it has only had its first value. Its omission undoes no published one."""
    ids_by_key = defaultdict(set)
    for node_id in manifest.nodes.keys() & baselines.keys():
        published = previous.nodes.get(node_id, {})
        for key, value in manifest.nodes[node_id].items():
            if is_equal(value, baselines[node_id].get(key)) and is_equal(value, published.get(key, value)):
                ids_by_key[key].add(node_id)
    return ids_by_key
