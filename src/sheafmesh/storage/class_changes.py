"""Keeps the meaning of stored labels, which have one value per class, when a task's classes are reordered or renamed.

A class's key is the first name that it had in this store.
"""

from collections.abc import Mapping, Sequence

from sheafmesh.storage.sample_encoding import StoredSample
from sheafmesh.storage.types import ClassList

# For each task, the earlier index of each of a label's values.
Permutations = Mapping[str, list[int]]


def update_class_lists(class_lists: list[ClassList], names: tuple[str, ...]) -> list[int]:
    """Make `names` the last of a task's lists, and return the permutation of its stored labels of that size.

    If the number of classes is that of an earlier list, a new name is a renaming of a class that has left it.
    """
    known_keys = {name: key for item in class_lists for name, key in zip(item.names, item.keys, strict=True)}
    previous = next((item for item in class_lists if len(item.names) == len(names)), None)
    free_keys = [key for key in previous.keys if key not in map(known_keys.get, names)] if previous else []
    keys: list[str] = []
    for name in names:
        key = known_keys[name] if name in known_keys else free_keys.pop(0) if free_keys else name
        while key in keys:
            key += "'"
        keys.append(key)
    class_lists[:] = [item for item in class_lists if item is not previous]
    class_lists.append(ClassList(names, tuple(keys), previous.first_keys if previous else tuple(keys)))
    return compute_permutation(previous.keys if previous else keys, keys)


def compute_permutation(old_keys: Sequence[str], new_keys: Sequence[str]) -> list[int]:
    """Return the index in `old_keys` of each of `new_keys`, or no index if none moves. Other keys keep their order."""
    old_indices = {key: index for index, key in enumerate(old_keys)}
    free_indices = (index for key, index in old_indices.items() if key not in new_keys)
    indices = [old_indices[key] if key in old_indices else next(free_indices) for key in new_keys]
    return [] if indices == sorted(indices) else indices


def permute_labels(sample: StoredSample, permutations: Permutations) -> StoredSample:
    """Return `sample` with each label permuted that has the size of its task's permutation."""
    labels = {
        task: label._replace(data=label.decode_values()[permutations[task]].tobytes())
        for task, label in sample.labels.items()
        if label.shape == (len(permutations.get(task, ())),)
    }
    return sample._replace(labels=sample.labels | labels)
