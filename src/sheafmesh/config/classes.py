"""The ids under which the labels of a classification task are stored.

A class's id is its case-folded name, unless the task's `class_ids` declares others. A class without a name has the id
of its index. Ids depend only on the task's definition, and never on an earlier one.

A class with several declared ids merges those classes. Its new labels may be of any of them, so they get a compound id
such as `bus|van`, which belongs only to a class that has all its parts.
"""

import json
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Annotated

from msgspec import Meta, Struct

from sheafmesh.config.schema import TaskDefinition
from sheafmesh.config.tables import InputError, convert_table

# For each class of a task, in order, the ids of its labels. New labels get the first.
ClassIds = tuple[tuple[str, ...], ...]
# An integer is the index that the class had while the task had a `class_count` and no names.
DeclaredId = Annotated[str, Meta(min_length=1)] | Annotated[int, Meta(ge=0)]
DeclaredIds = DeclaredId | Annotated[tuple[DeclaredId, ...], Meta(min_length=1)]

INDEX_ID_PREFIX = "#"
COMPOUND_SEPARATOR = "|"
MAX_CLASS_COUNT = 2**20  # A request of the largest size holds only four labels of that many values.


class _ClassArguments(Struct):
    class_count: Annotated[int, Meta(le=MAX_CLASS_COUNT)] = 0
    classes: tuple[str, ...] = ()
    class_ids: dict[str, DeclaredIds] = {}


def format_index_id(index: int) -> str:
    """Return the id of the class at `index` of a task without names."""
    return f"{INDEX_ID_PREFIX}{index}"


def list_index_ids(class_count: int) -> tuple[str, ...]:
    """Return the ids of the classes of a task without names."""
    return tuple(map(format_index_id, range(class_count)))


def format_declared_id(class_id: str) -> str:
    """Return the TOML value that declares `class_id`."""
    index_text = class_id.removeprefix(INDEX_ID_PREFIX)
    return index_text if index_text != class_id and index_text.isdecimal() else _quote_text(class_id)


def list_class_names(tasks: Mapping[str, TaskDefinition]) -> dict[str, tuple[str, ...]]:
    """Return the case-folded `classes` of each classification task that has names."""
    arguments = _convert_arguments(tasks)
    return {task: tuple(name.casefold() for name in item.classes) for task, item in arguments.items() if item.classes}


def list_class_ids(tasks: Mapping[str, TaskDefinition]) -> dict[str, ClassIds]:
    """Return the ids of each classification task, or raise `InputError` for an invalid `class_ids`."""
    return {task: _resolve_class_ids(task, arguments) for task, arguments in _convert_arguments(tasks).items()}


def index_class_ids(class_ids: ClassIds) -> dict[str, int]:
    """Return the index of each id's class."""
    return {class_id: index for index, ids in enumerate(class_ids) for class_id in ids}


def find_class_index(indices: Mapping[str, int], class_id: str) -> int | None:
    """Return the class of `class_id` in a result of `index_class_ids`, or None if the id is unlisted."""
    if class_id in indices:
        return indices[class_id]
    part_indices = {indices.get(part) for part in class_id.split(COMPOUND_SEPARATOR)}
    return part_indices.pop() if len(part_indices) == 1 else None


def check_class_replacement(
    earlier_definitions: Sequence[Mapping[str, TaskDefinition]], tasks: Mapping[str, TaskDefinition]
) -> None:
    """Raise `InputError` if a task both loses and gains an id, which is what an undeclared renaming looks like.

    `earlier_definitions` are the tasks that nodes run. A task with the ids of one of them was accepted before.
    """
    earlier_ids = [list_class_ids(definition) for definition in earlier_definitions]
    arguments = _convert_arguments(tasks)
    for task, class_ids in list_class_ids(tasks).items():
        earlier_lists = [ids[task] for ids in earlier_ids if task in ids]
        if index_class_ids(class_ids).keys() not in [index_class_ids(item).keys() for item in earlier_lists]:
            for earlier in earlier_lists:
                _check_task_ids(task, earlier, class_ids, arguments[task].classes)


def _check_task_ids(task: str, earlier: ClassIds, class_ids: ClassIds, names: Sequence[str]) -> None:
    earlier_indices, indices = index_class_ids(earlier), index_class_ids(class_ids)
    single_ids = [item for ids in earlier for item in ids[1:] or ids]
    dropped_ids = [format_declared_id(item) for item in single_ids if find_class_index(indices, item) is None]
    added_indices = [index for index, ids in enumerate(class_ids) if earlier_indices.keys().isdisjoint(ids)]
    if not (dropped_ids and added_indices):
        return
    added_names = [_quote_text(names[index]) for index in added_indices] if names else []
    remedy = "To keep those labels, keep `classes`."
    if names:
        example = f"class_ids = {{ {added_names[0]} = {dropped_ids[0]} }}"
        remedy = f"To rename a class, declare its id in the task's arguments, as in {example}."
    raise InputError(
        f"tasks.{task}: this change drops the class ids {', '.join(dropped_ids):.200} and adds "
        f"{', '.join(added_names) or 'classes without names':.200}. Labels of a dropped id stay stored, but do not "
        f"train. {remedy} To replace the classes, repeat the command with --replace-classes."
    )


def _convert_arguments(tasks: Mapping[str, TaskDefinition]) -> dict[str, _ClassArguments]:
    return {
        name: convert_table(task.arguments, _ClassArguments, f"tasks.{name}.arguments")
        for name, task in tasks.items()
        if (task.factory or name).lower() == "classification"
    }


def _resolve_class_ids(task: str, arguments: _ClassArguments) -> ClassIds:
    field_name = f"tasks.{task}.arguments.class_ids"
    names = [name.casefold() for name in arguments.classes]
    for name, count in Counter(names).most_common(1):
        if count > 1:
            raise InputError(f"tasks.{task}.arguments.classes: {name!r:.80} occurs {count} times, in any letter case")
    declared_ids: dict[str, tuple[str, ...]] = {}
    for name, value in arguments.class_ids.items():
        if name.casefold() not in names:
            raise InputError(f"{field_name}: {name!r:.80} is not one of the classes {list(arguments.classes)!s:.200}")
        if name.casefold() in declared_ids:
            raise InputError(f"{field_name}: the class {name!r:.80} occurs twice")
        items = value if isinstance(value, tuple) else (value,)
        ids = tuple(sorted(set(map(_normalize_id, items))))
        declared_ids[name.casefold()] = (COMPOUND_SEPARATOR.join(ids), *ids) if len(ids) > 1 else ids
    if not names:
        return tuple((class_id,) for class_id in list_index_ids(arguments.class_count))
    class_ids = tuple(declared_ids.get(name, (name,)) for name in names)
    owners: dict[str, str] = {}
    for name, ids in zip(names, class_ids, strict=True):
        for class_id in ids:
            if owners.setdefault(class_id, name) != name:
                raise InputError(
                    f"{field_name}: the classes {owners[class_id]!r:.80} and {name!r:.80} both have the id "
                    f"{format_declared_id(class_id):.80}; declare another id for the class that has no labels yet"
                )
    return class_ids


def _normalize_id(value: str | int) -> str:
    return format_index_id(value) if isinstance(value, int) else value.casefold()


def _quote_text(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
