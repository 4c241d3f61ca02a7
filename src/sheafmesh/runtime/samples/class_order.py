"""Ensures that a client and a running node mean the same class by a label's index."""

from collections.abc import Mapping
from typing import Any

from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.storage.fingerprints import get_class_names, hash_values


def encode_class_order(config: NodeConfig | None, arrays: Mapping[str, NDArray[Any]]) -> dict[str, str]:
    """Return the query parameter `class_order`, if `arrays` has numeric labels of a task with class names."""
    items = [
        f"{task}:{len(names)}:{hash_values(names)}"
        for task, names in (get_class_names(config) if config else {}).items()
        if names and task in arrays and arrays[task].dtype.kind not in "US"
    ]
    return {"class_order": ",".join(items)} if items else {}


def check_class_order(config: NodeConfig, class_order: str) -> None:
    """Raise `InputError` if the client has as many classes as the node, but other ones or in another order."""
    hashes = {key: value for key, _, value in (item.rpartition(":") for item in class_order.split(","))}
    for task, names in get_class_names(config).items():
        if hashes.get(f"{task}:{len(names)}") not in (None, str(hash_values(names))):
            raise InputError(
                f"{task}: the node runs with the classes {list(names)!s:.200}, but the client has others; "
                "restart whichever has the earlier fleet.toml"
            )
