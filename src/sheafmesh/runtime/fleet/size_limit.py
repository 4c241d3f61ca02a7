"""Omits from a manifest that is too large what only earlier releases, or other copies of the nodes' files, need."""

import logging
from collections import defaultdict

from msgspec.structs import replace

from sheafmesh.control.manifest import FleetManifest, compute_node_tag
from sheafmesh.runtime.fleet.baselines import NodeTables
from sheafmesh.runtime.fleet.merging import is_equal
from sheafmesh.runtime.fleet.revisions import GROUPED_KEYS

_logger = logging.getLogger(__name__)


def shrink_manifest(manifest: FleetManifest, previous: FleetManifest, baselines: NodeTables) -> FleetManifest:
    """Return `manifest`, which follows `previous`, within the size limit if that is possible.

    The most frequent redundant keys go first, then the link removals of earlier manifests, and then its own.
    """
    if not manifest.is_oversized():
        return manifest
    warnings = []
    ids_by_key = _index_redundant_keys(manifest, previous, baselines)
    for (key, consequence), node_ids in sorted(ids_by_key.items(), key=lambda item: -len(item[1])):
        if not manifest.is_oversized():
            break
        nodes = {
            i: {k: v for k, v in keys.items() if k != key or i not in node_ids} for i, keys in manifest.nodes.items()
        }
        manifest = replace(manifest, nodes={node_id: keys for node_id, keys in nodes.items() if keys})
        warnings.append(
            f"the manifest has no room for {key} under the ids of {len(node_ids):,} nodes, so {consequence}"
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
) -> dict[tuple[str, str], set[str]]:
    """Return the ids by key and by the consequence of its omission, which undoes no published value."""
    grouped, ids_by_key = manifest.index_node_groups(), defaultdict(set)
    for node_id in manifest.nodes.keys() & baselines.keys():
        published, group = previous.nodes.get(node_id, {}), grouped.get(compute_node_tag(node_id))
        for key, value in manifest.nodes[node_id].items():
            is_first_value = is_equal(value, baselines[node_id].get(key)) and is_equal(value, published.get(key, value))
            if group is not None and key in GROUPED_KEYS:
                if is_equal(value, group.get(key)) and (is_first_value or key not in published):
                    ids_by_key[key, "a node of release 0.5.0 keeps its own value"].add(node_id)
            elif is_first_value:
                ids_by_key[key, "one that was installed with another value than its first keeps that"].add(node_id)
    return ids_by_key
