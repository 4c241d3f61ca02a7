"""Decides once, for all nodes, which earlier class each name of a task's published `classes` denotes."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path

from sheafmesh.config import InputError, format_toml
from sheafmesh.config.loading import CLASS_DRAFTS_FILENAME, CLASS_HISTORIES_FILENAME, read_class_histories
from sheafmesh.config.schema import ClassHistory, ClassVersion
from sheafmesh.config.validation import check_unique
from sheafmesh.storage.class_changes import update_class_lists
from sheafmesh.storage.files import replace_file
from sheafmesh.storage.types import ClassList


def add_class_version(
    history: ClassHistory,
    names: tuple[str, ...],
    is_canary: bool,
    open_names: tuple[str, ...] = (),
    index_count: int = 0,
) -> ClassHistory:
    """Return `history` with `names` as its last list. `open_names` are those of the canary that this one replaces.

    A name keeps its key in the stable list, and otherwise in the open canary's. Any other name is an edit of either
    list. Raise `InputError` if those two edits would rename different classes. `index_count` is the stable
    definition's `class_count`, if that has no names.
    """
    check_unique("classes", names)
    stable = tuple(version for version in history if not version.is_canary)
    canary = tuple(version for version in history if version.names == open_names)[-1:]
    keys = {} if stable else _name_indices(history, names[:index_count])

    def select_free_keys(candidates: dict[str, int]) -> dict[str, int]:
        missing_names = [name for name in names if name in candidates and name not in keys]
        return {name: candidates[name] for name in missing_names if candidates[name] not in keys.values()}

    for version in (*stable[-1:], *canary):
        keys |= select_free_keys(version.index_keys())
    direct, followed = (select_free_keys(_infer_keys(versions, names)) for versions in (stable, stable + canary))
    for name in direct:
        if followed.get(name, direct[name]) != direct[name]:
            raise InputError(
                f"the new name {name!r} takes the position of one class in the stable list {list(stable[-1].names)}, "
                f"and of another in the canary's {list(open_names)}; promote or abort the canary first"
            )
    keys |= followed
    keys |= select_free_keys(direct)
    # Nodes may have labels of a class that only an earlier canary had, or that returns to a former name.
    for version in reversed(history):
        keys |= select_free_keys(version.index_keys())
    new_keys = count(1 + max([-1, *keys.values(), *(key for version in history for key in version.keys)]))
    added = ClassVersion(names, tuple(keys[name] if name in keys else next(new_keys) for name in names), is_canary)
    if not any(version.names == names for version in (*stable[-1:], *canary)):
        _verify_unambiguous(history, added)
    return _append_version(history, added)


def check_renamings(earlier_lists: Sequence[tuple[str, ...]], names: tuple[str, ...], history: ClassHistory) -> None:
    """Raise `InputError` if, as an edit of each of `earlier_lists`, a new name would rename a class at another index.

    That edit may as well remove one class and add another. So may a list of another size that has only new names. A
    name of `history` is not new.
    """
    known_names = {name for item in (*earlier_lists, *(version.names for version in history)) for name in item}
    if (
        names
        and earlier_lists
        and all(earlier_lists)
        and known_names.isdisjoint(names)
        and all(len(item) != len(names) for item in earlier_lists)
    ):
        raise InputError(
            f"{names[0]!r} may be a new class, or the new name of {earlier_lists[0][0]!r}; give unrelated classes a "
            "new task name, or else first rename the classes at their indices, and then change their number"
        )
    renamings = []
    for earlier in earlier_lists:
        class_lists: list[ClassList] = []
        for item in (earlier, names):
            update_class_lists(class_lists, item)
        indices = enumerate(map(int, class_lists[-1].keys))
        renamings.append(
            [
                (earlier[old], names[new])
                for new, old in indices
                if new != old < len(earlier) and names[new] not in known_names
            ]
        )
    if renamings and all(renamings):
        old_name, new_name = renamings[0][0]
        raise InputError(
            f"{new_name!r} may be a new class, or the new name of {old_name!r} at another index; make two changes, and "
            f"let each reach the nodes: first remove {old_name!r}, or else first rename it at its index"
        )


def promote_class_version(history: ClassHistory, names: tuple[str, ...]) -> ClassHistory:
    """Return `history` with the open canary's list `names` as the stable one."""
    keys = next(version.keys for version in reversed(history) if version.names == names)
    return _append_version(history, ClassVersion(names, keys, False))


def write_class_histories(node_directories: Iterable[Path], histories: Mapping[str, ClassHistory]) -> None:
    """Give a manifest's `histories` to the nodes' files. A new machine opens a backup before it has a manifest."""
    if any(len(history) > 1 for history in histories.values()):
        _write_histories((directory / CLASS_HISTORIES_FILENAME for directory in node_directories), histories)


def write_class_drafts(
    directory: Path,
    node_directories: Iterable[Path],
    histories: Mapping[str, ClassHistory],
    class_names: Mapping[str, tuple[str, ...]],
) -> None:
    """Record that the unpublished lists of `class_names` follow `histories`, as canaries would.

    Otherwise a store takes such a list for one that precedes its history. The fleet `directory` keeps earlier drafts.
    """
    earlier_drafts, drafts = read_class_histories(directory / CLASS_DRAFTS_FILENAME), {}
    for task, history in histories.items():
        drafted, names = earlier_drafts.get(task, ()), class_names.get(task)
        drafted = drafted if drafted[: len(history)] == history else history
        with suppress(InputError):  # The list is ambiguous, so a store infers its classes.
            known = next((version for version in drafted if version.names == names), None)
            if known and drafted != history:  # This withdraws the last draft, so the next one is no edit of it.
                drafted = _append_version(drafted, ClassVersion(known.names, known.keys, True))
            elif names and not known and len(history) > 1:
                open_names = drafted[-1].names if drafted != history else ()
                drafted = add_class_version(drafted, names, True, open_names)
            if drafted != history:
                drafts[task] = drafted
    if drafts or (directory / CLASS_DRAFTS_FILENAME).exists():
        _write_histories((item / CLASS_DRAFTS_FILENAME for item in (directory, *node_directories)), drafts)


def _write_histories(paths: Iterable[Path], histories: Mapping[str, ClassHistory]) -> None:
    content = format_toml(histories).encode()
    for path in paths:
        if not path.exists() or path.read_bytes() != content:
            replace_file(path, content)


def _name_indices(canaries: ClassHistory, names: tuple[str, ...]) -> dict[str, int]:
    """Return the keys of the first names of stored indices. Only some nodes have applied the lists of `canaries`."""
    keys = {name: index for index, name in enumerate(names)}
    for name, key in (item for version in canaries for item in version.index_keys().items()):
        if keys.get(name, key) != key:
            raise InputError(
                f"{name!r} had index {key} in a canary, so index {keys[name]} may reorder the stored labels or correct "
                "their names; first give all nodes the canary's order to reorder, or unused names to correct"
            )
    return keys


def _verify_unambiguous(history: ClassHistory, added: ClassVersion) -> None:
    """A store identifies its version by the names, so equal lists must have equal keys."""
    for version in (item for item in history if item.names == added.names):
        for name, old_key, new_key in zip(added.names, version.keys, added.keys, strict=True):
            if old_key != new_key:
                raise InputError(
                    f"{name!r} denoted another class when the list {list(added.names)} was last published, and a node "
                    "or a backup from then could not tell the two apart; use another name or another order"
                )


def _append_version(history: ClassHistory, version: ClassVersion) -> ClassHistory:
    return history if history[-1:] == (version,) else (*history, version)


def _infer_keys(history: ClassHistory, names: tuple[str, ...]) -> dict[str, int]:
    """Return the keys of those `names` that a node which has had each list of `history` takes for earlier classes."""
    class_lists: list[ClassList] = []
    published_keys: dict[str, int] = {}
    for index, version in enumerate(history):
        update_class_lists(class_lists, version.names, history[: index + 1])
        published_keys |= zip(class_lists[-1].keys, version.keys, strict=True)
    update_class_lists(class_lists, names)
    stored_keys = zip(names, class_lists[-1].keys, strict=True)
    return {name: published_keys[key] for name, key in stored_keys if key in published_keys}
