"""What a node knew about its tasks' classes at its upgrade from format version 5 or earlier.

Later configurations and writes replace the sources of that knowledge, while backups and correction records from before
the upgrade can return at any time. So the first start keeps it in a file beside `identity_file`, which never changes.
"""

import json
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from sheafmesh.config import InputError, NodeConfig, convert_table, read_toml
from sheafmesh.config.classes import list_class_ids
from sheafmesh.config.overlay import get_overlay_path
from sheafmesh.config.paths import get_external_path, get_identity_path
from sheafmesh.storage import schema
from sheafmesh.storage.correction_file import CORRECTIONS_EXTENSION
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import copy_owner, replace_file, sync_path
from sheafmesh.storage.reader import connect_database, describe_owner

KEPT_EXTENSION = "classes.json"
# Version 5 wrote it beside `node.toml` and beside the applied manifest.
HISTORIES_FILENAME = "class-histories.toml"


class ClassList(NamedTuple):
    """The classes of a store's labels of one size. `first_keys` is the order of the first list with that size.

    A class has the same key in all lists of the stores that share a `class_key_id`.
    """

    names: tuple[str, ...]
    keys: tuple[str, ...]
    first_keys: tuple[str, ...]


class PublishedList(NamedTuple):
    """A class has the same key in all published lists of its task."""

    names: tuple[str, ...]
    keys: tuple[int, ...]
    is_canary: bool


class StoredLists(msgspec.Struct):
    """The lists of the version 5 store that last wrote the corrections file, from that file's header."""

    class_key_id: int = 0
    class_lists: dict[str, list[ClassList]] = {}  # By task. The last is the one that the node ran with.


class EarlierClasses(msgspec.Struct):
    """`configured_ids` and `histories` are by task, and `latest` has the lists of the node's last version 5 store."""

    owner: str
    configured_ids: dict[str, tuple[str, ...]]
    histories: dict[str, tuple[PublishedList, ...]]
    latest: StoredLists


def read_earlier_classes(config: NodeConfig) -> EarlierClasses:
    """Return what `keep_earlier_classes` has written, or else what the node's files say now."""
    if kept := _read_kept_classes(config):
        return kept
    class_ids = list_class_ids(config.fleet.tasks)
    configured_ids = {task: tuple(ids[0] for ids in classes) for task, classes in class_ids.items()}
    return EarlierClasses(describe_owner(config), configured_ids, _read_histories(config), _read_header_lists(config))


def keep_earlier_classes(config: NodeConfig, has_earlier_labels: bool) -> None:
    """Write the result of `read_earlier_classes` once, if the node has earlier lists or labels.

    If the disk refuses, the next start tries again.
    """
    path = get_external_path(config, KEPT_EXTENSION)
    with suppress(OSError, InputError, ValueError):
        if path.exists():
            return
        classes = read_earlier_classes(config)
        if has_earlier_labels or classes.histories or classes.latest.class_lists:
            replace_file(path, msgspec.json.encode(classes))
            copy_owner(get_identity_path(config), path)
            sync_path(path.parent)


def _read_kept_classes(config: NodeConfig) -> EarlierClasses | None:
    path = get_external_path(config, KEPT_EXTENSION)
    try:
        kept = msgspec.json.decode(path.read_bytes(), type=EarlierClasses)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}; only data from before release 0.6.0 needs the file") from error
    return kept if kept.owner == describe_owner(config) else None


def _read_header_lists(config: NodeConfig) -> StoredLists:
    """A store replaces a corrections file that is missing or damaged, so neither is an error here."""
    path = get_external_path(config, CORRECTIONS_EXTENSION).absolute()
    query = "SELECT version, checksum, value FROM header WHERE owner = ?"
    with suppress(sqlite3.Error, StorageError), closing(connect_database(f"{path.as_uri()}?mode=rw")) as connection:
        for row in connection.execute(query, (describe_owner(config),)):
            return msgspec.msgpack.decode(schema.verify_row("header", *row), type=StoredLists)
    return StoredLists()


def _read_histories(config: NodeConfig) -> dict[str, tuple[PublishedList, ...]]:
    """Return each task's longest published history among the node's files."""
    overlay_path = get_overlay_path(get_identity_path(config))
    directories = {overlay_path.parent, get_identity_path(config).parent, Path(config.data_directory).parent}
    paths = sorted(directory / HISTORIES_FILENAME for directory in directories)
    tables = {path: read_toml(path) for path in paths if path.exists()}
    if overlay_path.exists():
        applied = json.loads(overlay_path.read_bytes()).get("applied") or {}
        tables[overlay_path] = applied.get("class_histories") or {}
    histories: dict[str, tuple[PublishedList, ...]] = {}
    for path, table in tables.items():
        for task, history in convert_table(table, dict[str, tuple[PublishedList, ...]], path).items():
            histories[task] = max(history, histories.get(task, ()), key=len)
    return histories
