"""Finds the published changes that an older copy of the fleet directory lacks, by a three-way merge."""

from typing import Any

import msgspec

from sheafmesh.control.manifest import FleetManifest, FleetRevision

_ITEMIZED_KEYS = ("sensors", "tasks", "peers", "candidates")


def merge_values(edited: Any, base: Any, latest: Any) -> Any:
    """Return `edited` with each value of `latest` that it has not changed since `base`. None is an absent value."""
    if is_equal(edited, base):
        return latest
    if is_equal(latest, base) or not all(isinstance(item, dict | None) for item in (edited, base, latest)):
        return edited
    tables = [item or {} for item in (edited, base, latest)]
    merged = {key: merge_values(*(table.get(key) for table in tables)) for key in tables[0] | tables[2]}
    return {key: value for key, value in merged.items() if value is not None} or (edited if not edited else None)


def merge_node_key(key: str, edited: Any, base: Any, latest: Any) -> Any:
    """Return `merge_values` for a key of `node.toml`. The lists that the inventory gives merge item by item."""
    if key not in _ITEMIZED_KEYS or is_equal(edited, base) or is_equal(latest, base):
        return merge_values(edited, base, latest)
    tables = (
        {str(item.get("id") if isinstance(item, dict) else item): item for item in items}
        for items in (value if isinstance(value, list) else [] for value in (edited, base, latest))
    )
    return list((merge_values(*tables) or {}).values()) or edited


def is_equal(first: Any, second: Any) -> bool:
    """Return whether two values of a table are equal, where `nan` equals itself."""
    return first == second or len({msgspec.msgpack.encode(item, order="sorted") for item in (first, second)}) == 1


def list_undone_keys(revision: FleetRevision, base: FleetManifest, latest: FleetManifest) -> list[str]:
    """Return the keys of `fleet.toml` in which `revision`, an edit of one of `base`, lacks a change of `latest`."""
    if base.list_revisions() == latest.list_revisions():
        return []
    edited, published = _describe_keys(revision), _describe_keys(latest.list_revisions()[-1])
    return sorted(
        {
            key
            for table in map(_describe_keys, base.list_revisions())
            for key in edited | published
            if not is_equal(merge_values(edited.get(key), table.get(key), published.get(key)), edited.get(key))
        }
    )


def _describe_keys(revision: FleetRevision) -> dict[str, Any]:
    """Return the revision's table, where each encoder also has its digest, which covers its weights file."""
    encoders = revision.table["encoders"]
    return revision.table | {
        "encoders": {name: encoders[name] | {"digest": revision.logs[name].digest} for name in encoders}
    }
