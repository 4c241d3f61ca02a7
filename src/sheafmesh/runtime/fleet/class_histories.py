"""The histories of a task's class lists around a canary that replaces another.

A node replays the lists after the last occurrence of its own. In each function, `stable` is the stable revision's
history, whose last list occurs in `canary`, the open canary's history.
"""

from sheafmesh.config.schema import ClassHistory
from sheafmesh.storage.class_changes import update_class_lists
from sheafmesh.storage.types import ClassList


def extend_canary_history(stable: ClassHistory, canary: ClassHistory, names: tuple[str, ...]) -> ClassHistory:
    """Append `names`. If that would give a stable class's name to another class, undo the open canary first."""
    if stable:
        class_lists: list[ClassList] = []
        for item in (*_list_canary_changes(stable, canary), names):
            update_class_lists(class_lists, item)
        keys = dict(zip(names, map(int, class_lists[-1].keys), strict=True))
        if any(keys.get(name, index) != index for index, name in enumerate(stable[-1])):
            canary = undo_canary_history(stable, canary)
    return canary if canary[-1:] == (names,) else (*canary, names)


def undo_canary_history(stable: ClassHistory, canary: ClassHistory) -> ClassHistory:
    """Return `canary` with its changes undone in reverse order, so that it ends with the stable list."""
    return (*canary, *_list_canary_changes(stable, canary)[-2::-1])


def add_direct_change(stable: ClassHistory, canary: ClassHistory) -> ClassHistory:
    """Return `canary` such that a node with the stable list replays no replaced canary's list."""
    return (*canary, stable[-1], canary[-1]) if len(_list_canary_changes(stable, canary)) > 2 else canary


def _list_canary_changes(stable: ClassHistory, canary: ClassHistory) -> ClassHistory:
    """Return `canary` from the last occurrence of the stable list, or nothing if the task has no stable list."""
    return canary[-1 - canary[::-1].index(stable[-1]) :] if stable else ()
