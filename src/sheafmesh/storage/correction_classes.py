"""Gives the records of the corrections file and a restored store the same classes.

Stores with one `class_key_id` descend from each other, so a key denotes the same class in both, whatever its names.
Between other stores, such as those of a replaced machine and of its successor, only the names identify a class.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from sheafmesh.config.schema import ClassHistory
from sheafmesh.storage import schema
from sheafmesh.storage.class_changes import compute_permutation, list_class_keys, rename_classes
from sheafmesh.storage.correction_file import Correction
from sheafmesh.storage.fingerprints import LabelHash, hash_label
from sheafmesh.storage.sample_encoding import StoredArray
from sheafmesh.storage.types import ClassList


def list_class_replacements(
    initial_lists: Sequence[ClassList], own_lists: Sequence[ClassList], later_lists: Sequence[ClassList]
) -> list[tuple[list[ClassList], list[int]]]:
    """Return the steps from `own_lists` to a descendant's `later_lists`: each has the lists and a label permutation.

    The store has inferred `own_lists` from `initial_lists` at its opening. Return no step if they agree with
    `later_lists`, or if none of those has all classes of a stored label size.
    """
    own, later = ({len(item.keys): item for item in lists} for lists in (own_lists, later_lists))
    if list_class_keys({"": later_lists}) <= list_class_keys({"": own_lists}) and later.keys() <= own.keys():
        return []
    if initial_lists and all(set(item.keys) == set(own[len(item.keys)].keys) for item in initial_lists):
        own = {size: own[size] for size in (len(item.keys) for item in initial_lists)}  # No label has another size.
    steps = []
    for size in sorted(later, reverse=True):  # A larger size needs its final order before labels move to it.
        keys = own[size].keys if size in own else later[size].first_keys
        target = next((later[n] for n in sorted(later) if n >= size and set(keys) <= set(later[n].keys)), None)
        if target is None and size in own:
            return []
        if target is None or target is later[size]:
            permutation = compute_permutation(keys, later[size].keys) if target else []
        else:
            permutation = [keys.index(key) if key in keys else -1 for key in target.keys]
        own[size] = later[size]
        others = [item for item in own.values() if item not in later_lists]
        steps.append(([*others, *(item for item in later_lists if item in own.values())], permutation))
    return steps


def _hash_class(key: str) -> int:
    """Return the `class_hash` of a label that is one class."""
    return hash_label(StoredArray((1,), np.ones(1, "<f4").tobytes()), (key,)).class_hash


class ClassTranslator:
    """Converts records to the classes of the store of `manifest`. `file_lists` are those of the file's header."""

    def __init__(
        self,
        manifest: schema.Manifest,
        histories: Mapping[str, ClassHistory],
        file_lists: Mapping[str, Sequence[ClassList]],
    ) -> None:
        self._manifest, self._histories, self._file_lists = manifest, histories, file_lists
        self._hash_maps: dict[tuple[str, tuple[ClassList, ...]], dict[int, int]] = {}

    def convert_record(self, correction: Correction) -> Correction:
        """Give the record's classes their present names, and its hashes of single classes the store's keys."""
        is_same_keys = correction.class_key_id == self._manifest.class_key_id
        for task, own_lists in self._manifest.class_lists.items():
            class_list = correction.classes.get(task)
            if not is_same_keys:
                lists = (class_list,) if class_list else tuple(self._file_lists.get(task, ()))
                hashes = self._map_hashes(task, lists)
                for labels in (correction.history.labels, correction.history.corrections):
                    if task in labels:
                        labels[task] = [_replace_hash(label, hashes) for label in labels[task]]
            if class_list and is_same_keys:
                names = dict(zip(own_lists[-1].keys, own_lists[-1].names, strict=True))
                correction.classes[task] = class_list._replace(names=tuple(names.get(k, "") for k in class_list.keys))
            elif class_list:
                renamed = self._rename_classes(task, class_list)
                correction.classes[task] = renamed._replace(keys=self._convert_removed_keys(task, class_list, renamed))
        return correction

    def _rename_classes(self, task: str, class_list: ClassList) -> ClassList:
        """Another class may have taken a former name."""
        return rename_classes(class_list, self._manifest.class_lists[task][-1].names, self._histories.get(task, ()))

    def _find_own_keys(self, task: str, class_list: ClassList) -> dict[str, str]:
        """Return the store's key for each key of another store's `class_list` whose class is in any stored list."""
        own_keys: dict[str, str] = {}
        for item in self._manifest.class_lists[task]:
            names = rename_classes(class_list, item.names, self._histories.get(task, ())).names
            own_keys |= {
                key: item.keys[item.names.index(name)]
                for name, key in zip(names, class_list.keys, strict=True)
                if name in item.names
            }
        return own_keys

    def _convert_removed_keys(self, task: str, class_list: ClassList, renamed: ClassList) -> tuple[str, ...]:
        """Give each class that the last list lacks the store's key. An unknown one may be renamed at its key."""
        own_keys, current = self._find_own_keys(task, class_list), self._manifest.class_lists[task][-1]
        return tuple(
            key if name in current.names else own_keys.get(key, key if key in current.keys else "")
            for name, key in zip(renamed.names, renamed.keys, strict=True)
        )

    def _map_hashes(self, task: str, lists: tuple[ClassList, ...]) -> dict[int, int]:
        if (task, lists) not in self._hash_maps:
            self._hash_maps[task, lists] = {
                _hash_class(key): _hash_class(own_key)
                for item in lists
                for key, own_key in self._find_own_keys(task, item).items()
            }
        return self._hash_maps[task, lists]


def _replace_hash(label: LabelHash, hashes: Mapping[int, int]) -> LabelHash:
    class_hash = hashes.get(label.class_hash)
    return label if class_hash is None else LabelHash(label.size, class_hash, class_hash)
