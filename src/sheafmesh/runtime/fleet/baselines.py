"""`baselines.json`: each node's first `node.toml`. A manifest carries only what has changed since."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from sheafmesh.config import InputError, read_toml
from sheafmesh.config.tables import convert_to_table
from sheafmesh.storage.files import replace_file

BASELINES_FILENAME = "baselines.json"
# `enroll` always writes these from the inventory.
_ENROLLED_KEYS = ("sensors", "tasks", "listen_address", "peers", "candidates")

NodeTables = dict[str, dict[str, Any]]


def keep_baselines(directory: Path, tables: Mapping[str, Any], node_filename: str) -> NodeTables:
    """Return all baselines. A new node's is its table in `tables`.

    A node that an earlier release enrolled gets its present file, without the keys that may have been edited since.
    """
    path = directory / BASELINES_FILENAME
    try:
        baselines = msgspec.json.decode(path.read_bytes(), type=NodeTables) if path.exists() else {}
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error
    if new_ids := tables.keys() - baselines.keys():
        for node_id in sorted(new_ids):
            node_path = directory / "nodes" / node_id / node_filename
            if node_path.exists():
                baselines[node_id] = {
                    key: value for key, value in read_toml(node_path).items() if key in _ENROLLED_KEYS
                }
            else:
                baselines[node_id] = convert_to_table(tables[node_id])
        replace_file(path, msgspec.json.encode(baselines))
    return baselines
