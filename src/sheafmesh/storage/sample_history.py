"""What the store remembers of each sample, also after its removal: its position in time, and hashes of its arrays."""

import math
import sqlite3
from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec

from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError
from sheafmesh.storage.fingerprints import (
    MISSING_READING,
    NO_CLASSES,
    Fingerprint,
    LabelHash,
    Layout,
    contains_label,
    hash_bytes,
    hash_values,
)
from sheafmesh.storage.sample_ids import is_derived_from, is_derived_id, list_decimal_spellings

# The `layout_hash` of a sample whose id was derived from other content than it arrived with.
UNKNOWN_LAYOUT = 0
HISTORY_PAGE_SIZE = 4096  # Of the keys in one lookup, and of the histories in its answer.


class Origin(NamedTuple):
    """The file that added a sample without an id, as `file_matching.py` describes it."""

    recording: int
    position: int
    file_hash: int
    content_hash: int = 0  # As in `file_prefixes.py`.
    row: int = 0
    segment_start: int = 0  # The latest position of a file's first row, which follows no other sample.


class HistoryQuery(NamedTuple):
    """Selects the samples with a derived id and one of the index keys `keys`, whose sequence is above `after`."""

    keys: Sequence[int] = ()
    excluded_layout: int | None = None
    excluded_sensors: Sequence[str] = ()  # Samples that have one of them may be left out.
    after: int = 0
    counted_keys: Sequence[int] = ()


class SampleHistory(msgspec.Struct, array_like=True):
    """`sequence` is the sample's rowid, which no other sample ever gets."""

    sequence: int
    arrival_time: float
    layout_hash: int | None  # Of the batch from which the id was derived. None for a given id.
    is_rounded: bool = False  # Format version 1 stored the readings in float32.
    inputs: dict[str, int] = {}
    labels: dict[str, list[LabelHash]] = {}  # As they arrived in rows, in order.
    corrections: dict[str, list[LabelHash]] = {}  # The labels that replaced those, in order.
    id_hash: int | None = None  # Set once the sample is removed.
    derived_id: str | None = None  # Of a deleted sample, which a row with another derived id may restore.
    eviction_index: int | None = None
    is_legacy: bool = False  # Format version 3 or earlier stored the sample.
    alias_hash: int | None = None  # Of the id that its row has now, if that version derived one.
    first_array_counts: tuple[int, int] = (0, 0)  # The leading `inputs` and `labels` that its first batch had.
    origin: Origin | None = None

    def is_corrected(self) -> bool:
        """Return whether the sample is deleted, or was relabelled."""
        return bool(self.corrections) or (self.id_hash is not None and not self.eviction_index)

    def mark_removed(self, sample_id: str, eviction_index: int | None) -> None:
        """Record an eviction, or for None a deletion. Of a given id, only a hash remains."""
        self.id_hash, self.eviction_index = hash_bytes(sample_id.encode()), eviction_index
        self.derived_id = sample_id if is_derived_id(sample_id) and not eviction_index else None

    def matches_readings(self, row: Fingerprint) -> bool:
        """Return whether no reading of `row` differs, and the two share a sensor unless one has no reading.

        A label suffices for a removed sample, so that it stays removed if the node's sensors are replaced.
        """
        sensors = [name for name, value in row.inputs.items() if value and self.inputs.get(name)]
        if sensors:
            return all(row.inputs[name] == self.inputs[name] for name in sensors)
        has_common_label = any(label.size and self.has_label(name, label) for name, label in row.labels.items())
        has_readings = any(row.inputs.values()) and any(self.inputs.values())
        return not has_readings or (has_common_label and self.id_hash is not None)

    def list_first_arrays(self) -> tuple[tuple[str, ...], tuple[str, ...]]:
        """Return the sensors and the tasks of the sample's first batch."""
        sensor_count, task_count = self.first_array_counts
        return tuple(self.inputs)[:sensor_count], tuple(self.labels)[:task_count]

    def is_nested(self, layout: Layout) -> bool:
        """Return whether `layout` has all arrays of the sample's first batch, or only arrays that it has had."""
        names, first_names = {*layout.sensors, *layout.label_sizes}, set(chain(*self.list_first_arrays()))
        return first_names <= names or names <= {*self.inputs, *self.labels}

    def list_labels(self, task: str) -> list[LabelHash]:
        """Return every label of `task` that the sample has had."""
        return [label for label in (*self.labels.get(task, ()), *self.corrections.get(task, ())) if label.size]

    def has_label(self, task: str, label: LabelHash) -> bool:
        """Return whether the sample has or had `label`."""
        return contains_label(self.list_labels(task), label) or contains_label(self.labels.get(task, ()), label)

    def is_replaced(self, task: str, label: LabelHash) -> bool:
        """Return whether a correction has replaced or removed `label`."""
        if task not in self.corrections:
            return False
        current = self.corrections[task][-1]
        is_current = label == current or label.class_hash == current.class_hash != NO_CLASSES
        return not is_current and self.has_label(task, label)

    def list_changed_tasks(self, row: Fingerprint) -> list[str]:
        """Return the tasks for which the sample has had labels, but never that of `row`."""
        return [
            task
            for task, label in row.labels.items()
            if label.size and self.list_labels(task) and not self.has_label(task, label)
        ]

    def matches_row(self, row: Fingerprint) -> bool:
        """Return whether `row` is this sample without a correction.

        A value in place of a missing one is a correction, unless the row also has a label that was replaced.
        """
        labels = {task: label for task, label in row.labels.items() if label.size}
        is_filled = any(value and self.inputs.get(name) == MISSING_READING for name, value in row.inputs.items())
        # Format version 2 did not record for which tasks a label was missing.
        is_filled |= any(task in labels and not self.list_labels(task) for task in self.labels or labels)
        if is_filled and not any(self.is_replaced(*item) for item in labels.items()):
            return False
        return self.matches_readings(row) and not self.list_changed_tasks(row)

    def add_row(self, row: Fingerprint) -> bool:
        """Remember the arrays of `row`, and return whether any was new."""
        if not self.inputs and not self.labels:
            self.first_array_counts = len(row.inputs), len(row.labels)
        inputs = {name: value for name, value in row.inputs.items() if name not in self.inputs or value}
        is_changed = not inputs.items() <= self.inputs.items()
        self.inputs |= inputs
        for task, label in row.labels.items():
            labels = self.labels.setdefault(task, [])
            if not labels or (label.size and label not in labels):
                labels.append(label)
                is_changed = True
        return is_changed


def select_layout_hash(sample_id: str, value: bytes, layout: Layout) -> int | None:
    """Return the `layout_hash` of a sample that arrives in a batch with `layout`."""
    if not is_derived_id(sample_id):
        return None
    return layout.hash if is_derived_from(sample_id, value) else UNKNOWN_LAYOUT


def compute_missing_key(sensor: str, has_reading: bool) -> int:
    """Return the index key of a missing reading, in a sample that has another reading or none."""
    return hash_values(sensor, has_reading)


def _compute_group(history: SampleHistory) -> int:
    """Return the column `layout_hash` of a sample's index rows. Samples of one group have the same sensors."""
    return hash_values(history.layout_hash, sorted(history.inputs))


class HistoryTable:
    """The histories in a database, inside one transaction."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute
        self._group_members: dict[int, SampleHistory] = {}

    def has_history(self, sequence: int) -> bool:
        """Return whether the store remembers the sample. It forgets one long after its eviction."""
        return self._execute("SELECT 1 FROM histories WHERE rowid = ?", (sequence,)).fetchone() is not None

    def load_history(self, sequence: int) -> SampleHistory:
        """Return the history of a sample that is or was stored."""
        row = self._execute("SELECT checksum, value FROM histories WHERE rowid = ?", (sequence,)).fetchone()
        if row is None:
            raise CorruptStorageError(f"table histories lacks row {sequence}")
        return _decode_history(schema.verify_row("histories", sequence, *row))

    def find_stored(self, sample_id: str) -> SampleHistory | None:
        """Return the history of the row of the table `samples` that has `sample_id`."""
        row = self._execute("SELECT rowid FROM samples WHERE id = ?", (sample_id,)).fetchone()
        return None if row is None else self.load_history(row[0])

    def find_removed(self, sample_id: str) -> list[SampleHistory]:
        """Return the histories of the removed samples that had `sample_id`, newest first."""
        query = "SELECT rowid FROM histories WHERE id_hash = ? ORDER BY rowid DESC"
        return [self.load_history(row[0]) for row in self._execute(query, (hash_bytes(sample_id.encode()),))]

    def find_all(self, sample_id: str) -> list[SampleHistory]:
        """Return the histories of all samples that have or had `sample_id`."""
        stored = self.find_stored(sample_id)
        return ([stored] if stored else []) + self.find_removed(sample_id)

    def resolve_id(self, sample_id: str) -> str:
        """Return `sample_id`, or another spelling of its number if only that is known."""
        spellings = [sample_id, *list_decimal_spellings(sample_id, max_zero_count=9)]
        return next(filter(self.find_all, spellings), sample_id)

    def count_samples(self, index_key: int) -> int:
        """Return the number of samples with `index_key`, up to `HISTORY_PAGE_SIZE`."""
        query = "SELECT count(*) FROM (SELECT 1 FROM reading_hashes WHERE reading_hash = ? LIMIT ?)"
        return int(self._execute(query, (index_key, HISTORY_PAGE_SIZE)).fetchone()[0])

    def find_sequences(self, query: HistoryQuery) -> Iterator[int]:
        """Yield the selected samples, once for each of their keys. Of an excluded group, only one index row is read."""
        select = "SELECT layout_hash, sequence FROM reading_hashes WHERE reading_hash = ? AND layout_hash"
        for key in set(query.keys):
            group = -math.inf
            while row := self._execute(f"{select} > ? ORDER BY layout_hash LIMIT 1", (key, group)).fetchone():
                group = row[0]
                if not self._is_excluded(query, *row):
                    rows = self._execute(f"{select} = ? AND sequence > ?", (key, group, query.after))
                    yield from (sequence for _, sequence in rows)

    def _is_excluded(self, query: HistoryQuery, group: int, sequence: int) -> bool:
        if group not in self._group_members:
            if _compute_group(history := self.load_history(sequence)) != group:  # The row says nothing of its sensors.
                return history.layout_hash == group == query.excluded_layout
            self._group_members[group] = history
        member = self._group_members[group]
        has_excluded_sensor = not member.inputs.keys().isdisjoint(query.excluded_sensors)
        return has_excluded_sensor or member.layout_hash == query.excluded_layout

    def find_page(self, query: HistoryQuery) -> list[SampleHistory]:
        """Return the first histories of `find_sequences`, with those of pending deletions marked as removed."""
        histories = list(map(self.load_history, sorted(set(self.find_sequences(query)))[:HISTORY_PAGE_SIZE]))
        for history in histories:
            statement = f"SELECT id FROM samples WHERE rowid = ? AND NOT {schema.IS_STORED}"
            for (sample_id,) in self._execute(statement, (history.sequence,)):
                history.mark_removed(sample_id, None)
        return histories

    def load_recording_end(self, recording: int) -> Origin:
        """Return the origin of the last sample of `recording`, with the position -1 if it has none."""
        rows = self._execute("SELECT sequence FROM reading_hashes WHERE reading_hash = ?", (hash_values(recording),))
        origins = [self.load_history(sequence).origin for (sequence,) in rows]
        return max(filter(None, origins), default=Origin(recording, -1, 0))

    def save_recording_end(self, recording: int, sequence: int) -> None:
        """Index the last sample of `recording` under its hash, in place of the previous one."""
        key = hash_values(recording)
        self._execute("DELETE FROM reading_hashes WHERE reading_hash = ?", (key,))
        self._execute("INSERT INTO reading_hashes VALUES (?, ?, ?)", (sequence, key, UNKNOWN_LAYOUT))

    def mark_file_sent(self, content_hash: int, sequence: int) -> None:
        """Make `count_samples` of `content_hash` positive, for as long as the store remembers the sample `sequence`."""
        if not self.count_samples(content_hash):
            self._execute("INSERT INTO reading_hashes VALUES (?, ?, ?)", (sequence, content_hash, UNKNOWN_LAYOUT))

    def save_history(self, history: SampleHistory) -> None:
        """Insert or replace `history`."""
        sequence, value = history.sequence, msgspec.msgpack.encode(history)
        self._execute(
            "REPLACE INTO histories VALUES (?, ?, ?, ?, ?)",
            (sequence, history.id_hash, history.eviction_index, schema.compute_checksum(str(sequence), value), value),
        )
        if history.layout_hash is not None:
            query = (
                "INSERT INTO reading_hashes VALUES (?1, ?2, ?3) "
                "ON CONFLICT (sequence, reading_hash) DO UPDATE SET layout_hash = ?3 WHERE layout_hash != ?3"
            )
            group, has_reading = _compute_group(history), any(history.inputs.values())
            for name, reading_hash in history.inputs.items():
                self._execute(query, (sequence, reading_hash or compute_missing_key(name, has_reading), group))

    def delete_evicted(self, last_eviction_index: int) -> None:
        """Delete all that remains of the samples that were evicted up to `last_eviction_index`."""
        for query in (
            "DELETE FROM reading_hashes WHERE sequence IN (SELECT rowid FROM histories WHERE eviction_index <= ?)",
            "DELETE FROM histories WHERE eviction_index <= ?",
            "DELETE FROM tombstones WHERE eviction_index <= ?",
        ):
            self._execute(query, (last_eviction_index,))


_decode_history = msgspec.msgpack.Decoder(SampleHistory).decode
