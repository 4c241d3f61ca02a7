"""Keeps the meaning of stored labels, which have one value per class, when a task's classes are reordered or renamed.

A class's key is its index in the task's first list, whether or not that had names. Later classes get the next numbers.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import count

import numpy as np

from sheafmesh.config.schema import ClassHistory
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample
from sheafmesh.storage.types import ClassList

# For each task, the earlier index of each of a label's values, or -1 for a class that it lacks.
Permutations = Mapping[str, list[int]]


def update_class_lists(class_lists: list[ClassList], names: tuple[str, ...], history: ClassHistory = ()) -> list[int]:
    """Make `names` the last of a task's lists, and return the permutation of its stored labels of that size.

    `history` has the task's published lists. It identifies the classes if it has `names` or the last stored list.
    Labels without a list have the order of its first stable one, which the store may have missed.
    """
    if not class_lists and any(version.names == names for version in history):
        first_names = next((item.names for item in history if not item.is_canary or item.names == names), names)
        update_class_lists(class_lists, first_names)
    keys = _translate_keys(class_lists, names, history) or _assign_keys(class_lists, names)
    known_keys = {name: key for item in class_lists for name, key in zip(item.names, item.keys, strict=True)}
    previous = next((item for item in class_lists if len(item.names) == len(names)), None)
    class_lists[:] = [item for item in class_lists if item is not previous]
    class_lists.append(ClassList(names, tuple(keys), previous.first_keys if previous else tuple(keys)))
    if previous and set(previous.keys) != set(keys):
        # Labels of a removed class must not become another's. In a larger list's size they are kept, and do not train.
        larger = next((item for item in class_lists if set(previous.keys) < set(item.keys)), None)
        if larger is None:
            all_names = {key: name for name, key in known_keys.items()} | dict(zip(keys, names, strict=True))
            larger = ClassList(tuple(all_names.values()), tuple(all_names), tuple(all_names))
            class_lists.insert(0, larger)
        return [previous.keys.index(key) if key in previous.keys else -1 for key in larger.keys]
    return compute_permutation(previous.keys if previous else keys, keys)


def _translate_keys(class_lists: list[ClassList], names: tuple[str, ...], history: ClassHistory) -> list[str] | None:
    """Return the stored keys of the classes that `history` gives to `names`, or None if it lacks both lists.

    A list that it lacks counts as an edit of the first published one that has the most of its names.
    """
    indices = {version.names: index for index, version in enumerate(history)}
    if not class_lists or indices.keys().isdisjoint(pair := (class_lists[-1].names, names)):
        return None
    for other in (item for item in pair if item not in indices):
        class_lists = list(class_lists)
        closest = max(indices, key=lambda item: len({*item} & {*other}))
        update_class_lists(class_lists, closest, history if other == names else ())
        if other == names:
            return _assign_keys(class_lists, names)
    # A stored name denotes the class that had it when the last stored list was published, or else next.
    end = indices[class_lists[-1].names] + 1
    versions = (*reversed(history[end:]), *history[:end])
    published_keys = {name: key for version in versions for name, key in version.index_keys().items()}
    stored_keys: dict[int, str] = {}
    for item in reversed(class_lists):
        for name, key in zip(item.names, item.keys, strict=True):
            if name in published_keys and key not in stored_keys.values():
                stored_keys.setdefault(published_keys[name], key)
    new_keys = _iterate_new_keys(class_lists)
    return [stored_keys.get(key) or next(new_keys) for key in history[indices[names]].keys]


def _iterate_new_keys(class_lists: list[ClassList]) -> Iterator[str]:
    return map(str, count(1 + max((int(key) for item in class_lists for key in item.keys), default=-1)))


def _assign_keys(class_lists: list[ClassList], names: tuple[str, ...]) -> list[str]:
    """A new name renames a class that left the last list: any if that has the same size, or else that at its index."""
    known_keys = {name: key for item in class_lists for name, key in zip(item.names, item.keys, strict=True)}
    last_keys = dict(enumerate(class_lists[-1].keys)) if class_lists else {}
    renamed_keys = set(last_keys.values()).difference(map(known_keys.get, names))
    free_keys = [key for key in last_keys.values() if key in renamed_keys and len(last_keys) == len(names)]
    new_keys = _iterate_new_keys(class_lists)
    keys: list[str] = []
    for index, name in enumerate(names):
        key = known_keys.get(name)
        if key is None and free_keys:
            key = free_keys.pop(0)
        elif key is None and last_keys.get(index) not in map(known_keys.get, names):
            key = last_keys.get(index)
        keys.append(next(new_keys) if key is None or key in keys else key)
    return keys


def is_ambiguous_change(class_lists: Sequence[ClassList], names: tuple[str, ...]) -> bool:
    """Return whether `names` lacks a name of the last list and has a new one, and neither is at an index of the other.

    Either may then be a class that was renamed and moved.
    """
    known_names = {name for item in class_lists for name in item.names}
    removed = {index for index, name in enumerate(class_lists[-1].names) if name not in names}
    added = {index for index, name in enumerate(names) if name not in known_names}
    return bool(removed - added and added - removed)


def rename_classes(class_list: ClassList, names: tuple[str, ...], history: ClassHistory) -> ClassList:
    """Return `class_list` with the names that its classes have in `names`, if `history` has both lists."""
    keys = {version.names: version.keys for version in history}
    if not {class_list.names, names} <= keys.keys():
        return class_list
    new_names = dict(zip(keys[names], names, strict=True))
    return class_list._replace(names=tuple(new_names.get(key, "") for key in keys[class_list.names]))


def list_class_keys(class_lists: Mapping[str, Sequence[ClassList]]) -> set[tuple[str, str, str]]:
    """Return the task, the name and the key of each class."""
    return {
        (task, *pair)
        for task, items in class_lists.items()
        for item in items
        for pair in zip(item.names, item.keys, strict=True)
    }


def align_new_keys(
    class_lists: Sequence[ClassList], initial_lists: Sequence[ClassList], other_lists: Sequence[ClassList]
) -> list[ClassList]:
    """Return `class_lists`, in which the classes that `initial_lists` lacks have their keys of `other_lists`."""
    initial_keys = {key for item in initial_lists for key in item.keys}
    other_keys = {name: key for item in other_lists for name, key in zip(item.names, item.keys, strict=True)}
    free_keys, new_keys = _iterate_new_keys([*class_lists, *other_lists]), {key: key for key in initial_keys}
    for item in reversed(class_lists):
        for name, key in zip(item.names, item.keys, strict=True):
            if key not in new_keys:
                is_free = name in other_keys and other_keys[name] not in new_keys.values()
                new_keys[key] = other_keys[name] if is_free else next(free_keys)

    def convert_keys(keys: Sequence[str]) -> tuple[str, ...]:
        return tuple(new_keys.get(key, key) for key in keys)

    return [ClassList(item.names, convert_keys(item.keys), convert_keys(item.first_keys)) for item in class_lists]


def compute_permutation(old_keys: Sequence[str], new_keys: Sequence[str]) -> list[int]:
    """Return the index in `old_keys` of each of `new_keys`, or no index if none moves. Other keys keep their order."""
    old_indices = {key: index for index, key in enumerate(old_keys)}
    free_indices = (index for key, index in old_indices.items() if key not in new_keys)
    indices = [old_indices[key] if key in old_indices else next(free_indices) for key in new_keys]
    return [] if indices == sorted(indices) else indices


def permute_labels(sample: StoredSample, permutations: Permutations) -> StoredSample:
    """Return `sample` with each label permuted that has the size of its task's permutation."""
    labels = {}
    for task, indices in permutations.items():
        if (label := sample.labels.get(task)) and label.shape == (len(indices) - indices.count(-1),):
            labels[task] = StoredArray(
                (len(indices),), np.append(label.decode_values(), np.float32(0))[indices].tobytes()
            )
    return sample._replace(labels=sample.labels | labels)


def resize_label(label: StoredArray, size: int, class_lists: Sequence[ClassList]) -> StoredArray | None:
    """Return `label` for `size` classes, or None if they lack one of its own. Without names, it must be an index."""
    keys = {len(item.keys): list(map(int, item.keys)) for item in class_lists}
    if keys and label.shape[0] not in keys:  # An earlier release did not record its classes.
        return None
    old_keys, new_keys = (keys.get(length, range(length)) for length in (label.shape[0], size))
    values = {key: value for key, value in zip(old_keys, label.decode_values(), strict=True) if value}
    if not values.keys() <= set(new_keys) or (len(values) > 1 and not class_lists):
        return None
    return StoredArray((size,), np.array([values.get(key, 0) for key in new_keys], "<f4").tobytes())


def find_common_size(sizes: Collection[int], class_lists: Sequence[ClassList]) -> int | None:
    """Return the largest of several label `sizes`, if its classes include those of all the others."""
    keys = {len(item.keys): set(item.keys) for item in class_lists}
    is_covered = len(sizes) > 1 and all(size in keys and keys[size] <= keys.get(max(sizes), set()) for size in sizes)
    return max(sizes) if is_covered else None


def unify_label_sizes(
    sample: StoredSample, sizes: Mapping[str, int | None], class_lists: Mapping[str, Sequence[ClassList]]
) -> StoredSample:
    """Return `sample` with each task's label in its size from `find_common_size`."""
    labels = {
        task: resize_label(label, size, class_lists[task]) or label
        for task, label in sample.labels.items()
        if (size := sizes.get(task)) and label.shape != (size,)
    }
    return sample._replace(labels=sample.labels | labels) if labels else sample
