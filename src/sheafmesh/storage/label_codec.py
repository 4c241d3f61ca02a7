"""Converts between a task's label vectors and their stored form.

Invariant: a stored label of a classification task names its classes by id (`config/classes.py`), so it has the same
meaning in every store, backup and corrections file, and no change of configuration rewrites it. Only reads depend on
the configured classes. A label with an id that they do not list stays stored, and does not train.

Format versions before 6 stored a vector. Such a row is not rewritten: the migration records the ids of its positions.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config.classes import COMPOUND_SEPARATOR, ClassIds, find_class_index, format_index_id, index_class_ids
from sheafmesh.storage import sample_encoding
from sheafmesh.storage.sample_encoding import ClassLabel, StoredArray, StoredLabel, StoredSample
from sheafmesh.storage.types import NO_LABEL_IDS, FloatArray, LabelIds, SampleBatch

# By task and by the size of a label from before format version 6, the id of each of its values.
MigratedClassIds = Mapping[str, Mapping[int, tuple[str, ...]]]
# Most labels are one class, so a small cache converts nearly all of them.
_CACHED_LABEL_COUNT = 1024


def name_classes(label: StoredArray, ids: tuple[str, ...]) -> ClassLabel:
    """Return the vector `label`, whose values have `ids`, without its zeros."""
    order, sorted_ids = _sort_ids(ids)
    values = label.decode_values()[order]
    is_present = values != 0
    return ClassLabel(tuple(sorted_ids[is_present].tolist()), values[is_present].astype("<f4").tobytes())


@lru_cache(16)
def _sort_ids(ids: tuple[str, ...]) -> tuple[NDArray[np.intp], NDArray[np.object_]]:
    id_array = np.array(ids, np.object_)
    order = np.argsort(id_array)
    return order, id_array[order]


class ClassColumns:
    """The columns of a task's label vectors. Each holds the sum of the probabilities of its `class_ids`."""

    def __init__(self, class_ids: ClassIds) -> None:
        self.class_ids = class_ids
        self.first_ids = tuple(ids[0] for ids in class_ids)
        self._indices = index_class_ids(class_ids)
        self.expand_label = lru_cache(_CACHED_LABEL_COUNT)(self._expand_label)
        self._find_columns = lru_cache(16)(self._compute_columns)  # Labels without zeros all have the same ids.

    def narrow_label(self, label: ClassLabel | None, class_id: str) -> ClassLabel | None:
        """Return `label` with `class_id` if that is an id of its only class, and otherwise unchanged."""
        if label and class_id in self._indices and label.ids == (self.first_ids[self._indices[class_id]],):
            return ClassLabel((class_id,), label.data)
        return label

    def _expand_label(self, label: ClassLabel) -> StoredArray | None:
        """Return the vector of `label`, or None if one of its ids has no column."""
        if (columns := self._find_columns(label.ids)) is None:
            return None
        values = np.bincount(columns, label.decode_values(), len(self.class_ids))
        return StoredArray(values.shape, values.astype("<f4").tobytes())

    def _compute_columns(self, ids: tuple[str, ...]) -> NDArray[np.intp] | None:
        columns = [find_class_index(self._indices, class_id) for class_id in ids]
        return np.array(columns, np.intp) if ids and None not in columns else None


class LabelCodec:
    """`class_ids` are those of the configured classification tasks. Labels of other tasks are stored as they are."""

    def __init__(
        self, class_ids: Mapping[str, ClassIds] = {}, migrated_class_ids: MigratedClassIds | None = None
    ) -> None:
        self.columns = {task: ClassColumns(ids) for task, ids in class_ids.items()}
        self._migrated_class_ids = {task: ids for task, ids in (migrated_class_ids or {}).items() if task in class_ids}
        self._name_classes = lru_cache(_CACHED_LABEL_COUNT)(name_classes)

    def encode_labels(
        self, task: str, labels: FloatArray, label_ids: LabelIds = NO_LABEL_IDS
    ) -> Iterator[StoredLabel | None]:
        """Yield the stored form of each row of `labels`, or None if it has no value."""
        rows = sample_encoding.encode_labels(labels)
        if task not in self.columns:
            return rows
        ids = self.columns[task].first_ids
        if labels.shape[1] != len(ids):
            raise ValueError(f"labels of task {task} have {labels.shape[1]} values, expected {len(ids)}")
        named_rows = (row and self._name_classes(row, ids) for row in rows)
        if task in label_ids:
            return map(self.columns[task].narrow_label, named_rows, label_ids[task].tolist())
        return named_rows

    def encode_samples(self, batch: SampleBatch) -> Iterator[bytes]:
        """Yield the database value of each row of `batch`."""
        labels = {task: self.encode_labels(task, rows, batch.label_ids) for task, rows in batch.labels.items()}
        return sample_encoding.encode_samples(batch, labels)

    def decode_sample(self, value: bytes) -> StoredSample:
        """Return the sample of a database value. A label from before format version 6 gets its recorded ids."""
        sample = sample_encoding.decode_sample(value)
        for task, ids_by_size in self._migrated_class_ids.items():
            label = sample.labels.get(task)
            if isinstance(label, StoredArray) and (ids := ids_by_size.get(label.shape[0])):
                sample.labels[task] = self._name_classes(label, ids)
        return sample

    def are_labels_equal(self, task: str, first: StoredLabel | None, second: StoredLabel | None) -> bool:
        """Return whether two labels of decoded samples train alike. The ids of one class count as equal."""
        if first == second:
            return True
        if task not in self.columns or not (isinstance(first, ClassLabel) and isinstance(second, ClassLabel)):
            return False
        vector = self.columns[task].expand_label(first)
        return vector is not None and vector == self.columns[task].expand_label(second)

    def is_part_label(self, task: str, label: StoredLabel | None) -> bool:
        """Return whether a result of `encode_labels` names one part of a merged class."""
        return isinstance(label, ClassLabel) and not set(label.ids) <= set(self.columns[task].first_ids)

    def expand_labels(self, sample: StoredSample) -> StoredSample:
        """Return a decoded `sample` with each label as a vector of the configured classes.

        A label with an unlisted id remains a `ClassLabel`. So does any other vector of a classification task, such as
        one from when the task was a regression: its positions get ids that include its size.
        """
        if not self.columns:
            return sample
        labels = dict(sample.labels)
        for task, label in sample.labels.items():
            if columns := self.columns.get(task):
                if isinstance(label, StoredArray):
                    label = self._name_classes(label, _list_unknown_ids(label.shape[0]))
                labels[task] = columns.expand_label(label) or label
        return StoredSample(sample.inputs, labels)

    def add_unlisted_ids(self, unlisted_ids: Mapping[str, Collection[str]]) -> "LabelCodec":
        """Return the codec of an export: each task has a further column for each of `unlisted_ids` that lacks one."""
        class_ids = {task: columns.class_ids for task, columns in self.columns.items()}
        for task, ids in unlisted_ids.items():
            indices = index_class_ids(class_ids.get(task, ()))
            new_ids = sorted(class_id for class_id in set(ids) if find_class_index(indices, class_id) is None)
            class_ids[task] = (*class_ids.get(task, ()), *((class_id,) for class_id in new_ids))
        return LabelCodec(class_ids)

    def widen_labels(self, sample: StoredSample) -> StoredSample:
        """Return a result of `expand_labels` with the further columns of this result of `add_unlisted_ids`."""
        labels = dict(sample.labels)
        for task in self.columns.keys() & labels.keys():
            label, column_count = labels[task], len(self.columns[task].class_ids)
            if isinstance(label, ClassLabel):
                labels[task] = self.columns[task].expand_label(label) or _pad_vector(label, column_count)
            elif label.shape[0] < column_count:
                labels[task] = _pad_vector(label, column_count)
        return StoredSample(sample.inputs, labels)

    def list_column_ids(self) -> dict[str, tuple[str, ...]]:
        """Return the id of each column, by task."""
        return {task: columns.first_ids for task, columns in self.columns.items()}

    def list_dense_forms(self, task: str, label: StoredLabel, sizes: Collection[int]) -> set[StoredArray]:
        """Return the vectors that an earlier release may have stored for `label`, in its own size and in `sizes`.

        A class may have had any index then.
        """
        vector = self.columns[task].expand_label(label) if isinstance(label, ClassLabel) else label
        if vector is None:
            return set()
        values, forms = vector.decode_values(), {vector}
        for size in {len(values), *sizes}:
            rows = [np.pad(values, (0, size))[:size]]
            if isinstance(label, ClassLabel) and label.ids[0] != format_index_id(int(values.argmax())):
                rows += list(np.eye(size, dtype="<f4"))
            forms.update(StoredArray((size,), row.tobytes()) for row in rows)
        return forms


def is_narrowed_by(stored: ClassLabel, label: ClassLabel) -> bool:
    """Return whether `label` would be `stored` if the classes of that one's compound ids were merged."""
    columns = ClassColumns(tuple((class_id, *class_id.split(COMPOUND_SEPARATOR)) for class_id in stored.ids))
    merged = columns.expand_label(label)
    return merged is not None and merged.data == stored.data


def collect_unlisted_ids(samples: Iterable[StoredSample]) -> dict[str, set[str]]:
    """Return, by task, the ids of the labels that `LabelCodec.expand_labels` has not made vectors."""
    ids: dict[str, set[str]] = {}
    for sample in samples:
        for task, label in sample.labels.items():
            if isinstance(label, ClassLabel):
                ids.setdefault(task, set()).update(label.ids)
    return ids


def _pad_vector(label: StoredLabel, size: int) -> StoredArray:
    return StoredArray((size,), label.data.ljust(size * label.dtype.itemsize, b"\0"))


@lru_cache(16)
def _list_unknown_ids(size: int) -> tuple[str, ...]:
    return tuple(f"{format_index_id(index)}/{size}" for index in range(size))
