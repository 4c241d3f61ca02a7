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
    own_lists: Sequence[ClassList], later_lists: Sequence[ClassList]
) -> list[tuple[ClassList, list[int]]]:
    """Return each of a descendant's `later_lists`, and the permutation that gives the stored labels its order.

    Return none if `own_lists` already agree with them, or if a label size has other classes in the two.
    """
    own_keys = {len(item.keys): item.keys for item in own_lists}
    if list_class_keys({"": later_lists}) <= list_class_keys({"": own_lists}) and all(
        len(item.keys) in own_keys for item in later_lists
    ):
        return []
    pairs = [(item, own_keys.get(len(item.keys), item.first_keys)) for item in later_lists]
    if any(set(item.keys) != set(keys) for item, keys in pairs):
        return []
    return [(item, compute_permutation(keys, item.keys)) for item, keys in pairs]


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
                correction.classes[task] = self._rename_classes(task, class_list)
        return correction

    def _rename_classes(self, task: str, class_list: ClassList) -> ClassList:
        """Another class may have taken a former name."""
        return rename_classes(class_list, self._manifest.class_lists[task][-1].names, self._histories.get(task, ()))

    def _map_hashes(self, task: str, lists: tuple[ClassList, ...]) -> dict[int, int]:
        if (task, lists) not in self._hash_maps:
            own_lists = self._manifest.class_lists[task]
            own_keys = {name: key for item in own_lists for name, key in zip(item.names, item.keys, strict=True)}
            self._hash_maps[task, lists] = {
                _hash_class(key): _hash_class(own_keys[name])
                for item in lists
                for name, key in zip(self._rename_classes(task, item).names, item.keys, strict=True)
                if name in own_keys
            }
        return self._hash_maps[task, lists]


def _replace_hash(label: LabelHash, hashes: Mapping[int, int]) -> LabelHash:
    class_hash = hashes.get(label.class_hash)
    return label if class_hash is None else LabelHash(label.size, class_hash, class_hash)
