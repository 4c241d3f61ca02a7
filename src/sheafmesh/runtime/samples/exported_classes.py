"""Records in an export which class each column of its labels stands for, so that it outlasts a change of `classes`.

The record has a hash of each column's class id. It is the archive's ZIP comment, so that every member is still an array
with one row per sample.
"""

import zipfile
import zlib
from collections.abc import Mapping, Sequence
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.config.classes import COMPOUND_SEPARATOR, ClassIds, find_class_index, format_index_id, index_class_ids
from sheafmesh.runtime.samples.merged_classes import CLASS_ID_SUFFIX

_COMMENT_PREFIX = "sheafmesh classes of "
_HASH_PREFIX = "\0"  # Of a class id of which only the hash is known.


def encode_class_comment(column_ids: Mapping[str, Sequence[str]]) -> bytes:
    """Return the comment of an `.npz` archive whose labels have `column_ids`, by task."""
    lines = [f"{_COMMENT_PREFIX}{task}:{','.join(map(_hash_id, ids))}" for task, ids in column_ids.items()]
    return "\n".join(lines).encode()


def read_column_ids(archive_file: IO[bytes], class_ids: Mapping[str, ClassIds]) -> dict[str, tuple[str, ...]]:
    """Return the ids of `encode_class_comment`. One that `class_ids` lacks remains a hash, which is written again."""
    with zipfile.ZipFile(archive_file) as archive:
        lines = archive.comment.decode(errors="replace").splitlines()
    column_ids = {}
    for line in lines:
        if line.startswith(_COMMENT_PREFIX):
            task, _, hashes = line.removeprefix(_COMMENT_PREFIX).partition(":")
            known_ids = _index_hashes(class_ids.get(task, ()))
            column_ids[task] = tuple(_resolve_hash(item, known_ids) for item in hashes.split(","))
    return column_ids


def apply_class_order(
    archive_file: IO[bytes], arrays: Mapping[str, NDArray[Any]], class_ids: Mapping[str, ClassIds]
) -> dict[str, NDArray[Any]]:
    """Return the `arrays` of an archive, with the labels of `encode_class_comment` in the order of `class_ids`."""
    arrays = dict(arrays)
    for task, column_ids in read_column_ids(archive_file, class_ids).items():
        labels = arrays.get(task)
        if labels is None or not class_ids.get(task) or labels.dtype.kind != "f":
            continue
        if labels.shape[1:] == (len(column_ids),) and not _is_positional(column_ids, class_ids[task]):
            arrays[task] = _convert_columns(task, labels, column_ids, class_ids[task])
            if part_ids := {class_id for ids in class_ids[task] for class_id in ids[1:]} & set(column_ids):
                ids = np.array([class_id if class_id in part_ids else "" for class_id in column_ids])
                is_one_class = np.count_nonzero(labels > 0, axis=1) == 1
                arrays[task + CLASS_ID_SUFFIX] = np.where(is_one_class, ids[(labels > 0).argmax(axis=1)], "")
    return arrays


def _is_positional(column_ids: Sequence[str], class_ids: ClassIds) -> bool:
    """Return whether only one of the export and the task has names, and no declared id relates the two."""
    index_hashes = [_hash_id(format_index_id(index)) for index in range(len(column_ids))]
    has_indices = index_hashes in (list(map(_hash_id, column_ids)), [_hash_id(ids[0]) for ids in class_ids])
    parts = COMPOUND_SEPARATOR.join(column_ids).split(COMPOUND_SEPARATOR)
    return has_indices and all(part.startswith(_HASH_PREFIX) for part in parts)


def _convert_columns(task: str, labels: NDArray[Any], column_ids: Sequence[str], class_ids: ClassIds) -> NDArray[Any]:
    indices = index_class_ids(class_ids)
    converted = np.zeros((len(labels), len(class_ids)), labels.dtype)
    for column, class_id in enumerate(column_ids):
        if (index := find_class_index(indices, class_id)) is not None:
            converted[:, index] += np.nan_to_num(labels[:, column], posinf=np.inf, neginf=-np.inf)
        elif len(rows := np.flatnonzero(labels[:, column] > 0)):
            raise InputError(
                f"{task}: row {rows[0]}: column {column} of the export is a class that the task does not list, or that "
                f"it has split since. If the class was renamed, declare its earlier name in tasks.{task}.arguments."
                "class_ids; otherwise export the samples again without those of that class"
            )
    converted[np.isnan(labels).all(axis=1)] = np.nan
    return converted


def _index_hashes(class_ids: ClassIds) -> dict[str, str]:
    """Release 0.5.1 hashed a name as a whole, also if it had `COMPOUND_SEPARATOR`."""
    return {hash_text(item): item for item in index_class_ids(class_ids) for hash_text in (_hash_part, _hash_id)}


def _resolve_hash(id_hash: str, known_ids: Mapping[str, str]) -> str:
    parts = (known_ids.get(part, _HASH_PREFIX + part) for part in id_hash.split(COMPOUND_SEPARATOR))
    return known_ids.get(id_hash) or COMPOUND_SEPARATOR.join(parts)


def _hash_id(class_id: str) -> str:
    """The parts of a compound id are hashed separately, since a later class may merge further ones."""
    return COMPOUND_SEPARATOR.join(map(_hash_part, class_id.split(COMPOUND_SEPARATOR)))


def _hash_part(text: str) -> str:
    if text.startswith(_HASH_PREFIX):
        return text.removeprefix(_HASH_PREFIX)
    return f"{zlib.crc32(text.encode()):x}"
