"""`baselines.json`: each node's first `node.toml`. A large fleet's manifest has only the links that changed since."""

import json
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from sheafmesh.config import InputError, convert_table, read_toml
from sheafmesh.config.tables import convert_to_table
from sheafmesh.runtime.fleet.merging import is_equal
from sheafmesh.runtime.fleet.revisions import LINK_KEYS, PUBLISHED_NODE_KEYS
from sheafmesh.storage.files import replace_file

BASELINES_FILENAME = "baselines.json"
# In a baseline: the keys outside `node_groups` that have had another value, which the node may have installed.
CHANGED_KEYS = "changed_keys"
# In a baseline: `enroll` has written a lost `node.toml` again, which lacks the operator's edits.
IS_RECREATED = "is_recreated"
# In a baseline: a key that the directory's `node.toml` lacks is removed from the node. Without this, the node's own
# file may be the only one that has it, since the directory's was lost, or since releases up to 0.5.0 allowed that.
HAS_ALL_KEYS = "has_all_keys"
# In a baseline: the values that the directory's file had when a command first saw it, and has had since. Whether they
# were installed is unknown, so they replace no value of the node's own file.
UNVERIFIED_VALUES = "unverified_values"
# In a baseline: for each key that `publish` has written back to the file, its value before and after that.
RESTORED_VALUES = "restored_values"
# `enroll` always writes these from the inventory.
_ENROLLED_KEYS = ("sensors", "tasks", *LINK_KEYS)

NodeTables = dict[str, dict[str, Any]]


def read_baselines(directory: Path) -> NodeTables:
    """Return the stored baselines by id, or raise `InputError`."""
    if not (path := directory / BASELINES_FILENAME).exists():
        return {}
    try:
        return convert_table(json.loads(path.read_bytes()), NodeTables, "")
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


def write_baselines(directory: Path, baselines: NodeTables) -> None:
    """Replace the file. Unlike msgspec, `json` keeps `inf` and `nan`."""
    replace_file(directory / BASELINES_FILENAME, json.dumps(baselines).encode())


def add_missing_baselines(directory: Path, node_filename: str) -> None:
    """Take the present file of each node without a baseline for the installed one, so that only later edits count."""
    baselines, paths = read_baselines(directory), sorted(directory.glob(f"nodes/*/{node_filename}"))
    if missing := {path.parent.name: read_toml(path) for path in paths if path.parent.name not in baselines}:
        write_baselines(directory, baselines | convert_to_table(missing))


def keep_baselines(
    directory: Path, tables: Mapping[str, Any], node_filename: str, installed_ids: Collection[str] = ()
) -> NodeTables:
    """Record that `tables` replace the nodes' files, and return all baselines. A new node's is its table.

    A node that an earlier release enrolled gets its present file, whose editable keys are `UNVERIFIED_VALUES`.
    The nodes `installed_ids` may already run from an earlier copy of their files.
    """
    baselines = read_baselines(directory)
    for node_id, table in convert_to_table(tables).items():
        path = directory / "nodes" / node_id / node_filename
        stored = convert_to_table(read_toml(path)) if path.exists() else None
        first = table if stored is None else {key: stored[key] for key in _ENROLLED_KEYS if key in stored}
        if stored is not None:
            first[UNVERIFIED_VALUES] = {key: stored[key] for key in PUBLISHED_NODE_KEYS if key in stored.keys() - first}
        is_new = stored is None and node_id not in installed_ids
        baseline = baselines.setdefault(node_id, first | {HAS_ALL_KEYS: True} if is_new else first)
        unverified = baseline.pop(UNVERIFIED_VALUES, {})
        if unverified := {key: value for key, value in unverified.items() if is_equal(value, table.get(key))}:
            baseline[UNVERIFIED_VALUES] = unverified
        tracked_keys = LINK_KEYS if baseline.get(HAS_ALL_KEYS) else PUBLISHED_NODE_KEYS
        changed_keys = {
            key for key in tracked_keys for item in (table, stored or table) if item.get(key) != baseline.get(key)
        }
        if changed_keys:
            baseline[CHANGED_KEYS] = sorted(changed_keys.union(baseline.get(CHANGED_KEYS, ())))
        if stored is None and node_id in installed_ids:
            baseline[IS_RECREATED] = True
    write_baselines(directory, baselines)
    return baselines
