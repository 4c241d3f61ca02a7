"""What the store remembers of each sample, also after its removal: its position in time, and hashes of its arrays."""

import sqlite3
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import cycle, islice

import msgspec

from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError
from sheafmesh.storage.fingerprints import (
    NO_CLASSES,
    Fingerprint,
    LabelHash,
    contains_label,
    hash_bytes,
    hash_values,
)
from sheafmesh.storage.sample_ids import NO_SOURCE, is_digest_id, list_spellings, normalize_timestamp
from sheafmesh.storage.statements import MAX_ROW_COUNT, delete_rows, format_placeholders, insert_rows

_ANCHOR_INTERVAL = 4
_MAX_ZERO_COUNT = 9  # After the decimal point of an id, as in a time with nanoseconds.
_ANCHOR_SALT = hash_values("anchor")


class SampleHistory(msgspec.Struct, array_like=True):
    """`sequence` is the sample's rowid, which no other sample ever gets."""

    sequence: int
    arrival_time: float
    source_id: int = NO_SOURCE
    is_rounded: bool = False  # The readings were stored and hashed in float32.
    inputs: dict[str, int] = {}
    labels: dict[str, list[LabelHash]] = {}  # As they arrived in rows, in order.
    corrections: dict[str, list[LabelHash]] = {}  # The labels that replaced those, in order.
    id_hash: int | None = None  # Set once the sample is removed.
    eviction_index: int | None = None
    has_unknown_labels: bool = False  # It was relabelled, and the replaced labels have no hashes.
    has_unknown_id: bool = False  # Its id is a digest, although its row may have had an integer id.
    is_alias: bool = False  # The key's row was skipped as a copy, and never stored.
    original_sequence: int | None = None  # Of the sample that an alias is paired with.
    paired_source_id: int = NO_SOURCE  # The latest source with an alias of this sample.
    is_restored: bool = False  # It was stored again after a deletion.
    rounded_inputs: dict[str, int] = {}  # For `rounded_copies.py`: the float readings of a source's row, in float32.
    # The remaining fields are for `correction_writer.py`.
    record_id: int = 0  # Of its record, if that does not follow from `sequence` and `arrival_time`.
    other_id_hashes: list[int] = []  # Of the keys that it has, or had, besides its id.
    is_imported: bool = False  # It comes from a record, so the store may lack all other samples of its file.
    is_missing: bool = False  # It was stored until a restore or a wipe, and a row with its readings stores it again.
    is_ambiguous: bool = False  # Another sample had its content, so a new recording may have that under its key too.
    has_recurring_readings: bool = False  # Another sample had its readings, or that is unknown.
    equal_source_ids: list[int] = []  # The other sources that had its readings. None of their rows is this sample.
    has_uncorrected_copy: bool = False  # Another sample had its content, and was neither deleted nor relabelled.
    # The lineage and the version of its latest correction. They are 0 if release 0.5.0 wrote the history last.
    lineage: int = 0
    correction_version: int = 0
    has_assigned_lineage: bool = False  # Release 0.5.0 made that correction, so its lineage differs between stores.
    had_digest_id: bool = False  # It is removed, and had the id that a release before 0.5.0 gave a row without one.
    correction_unix_microseconds: int = 0  # It orders only corrections of stores that lacked each other's.
    timestamp_hash: int | None = None  # Of its id in any unit, if the store knew no other unit when it was added.

    @property
    def is_deleted(self) -> bool:
        """Whether the sample was removed, and not by an eviction, a restore or a wipe."""
        return self.id_hash is not None and not self.eviction_index and not self.is_missing

    def get_record_id(self) -> int:
        """Return the key of the sample in the corrections file. An id is no such key: it may name other content."""
        return self.record_id or hash_values(self.sequence, self.arrival_time)

    def copy_lineage(self, record: "SampleHistory") -> None:
        """Identify the latest correction with that of `record`."""
        self.lineage, self.correction_version = record.lineage, record.correction_version
        self.has_assigned_lineage = record.has_assigned_lineage
        self.correction_unix_microseconds = record.correction_unix_microseconds

    def add_id_hashes(self, id_hashes: Iterable[int]) -> None:
        """Extend `other_id_hashes`."""
        self.other_id_hashes = sorted({*self.other_id_hashes, *id_hashes})

    def mark_removed(self, sample_id: str, eviction_index: int | None) -> None:
        """Record an eviction, or for None a deletion. Of the id, only a hash remains."""
        self.id_hash, self.eviction_index = hash_bytes(sample_id.encode()), eviction_index
        self.had_digest_id = is_digest_id(sample_id)

    def matches_readings(self, row: Fingerprint) -> bool:
        """Return whether no reading of `row` differs, and the two share a sensor unless one has no reading.

        A common label suffices too, so that a sample keeps its key if the node's sensors are replaced.
        """
        sensors = [name for name, value in row.inputs.items() if value and self.inputs.get(name)]
        if sensors:
            return all(row.inputs[name] == self.inputs[name] for name in sensors)
        has_common_label = any(label.size and self.has_label(name, label) for name, label in row.labels.items())
        has_readings = any(row.inputs.values()) and any(self.inputs.values())
        return not has_readings or has_common_label

    def shares_reading(self, row: Fingerprint) -> bool:
        """Return whether `row` has a reading of the sample, and none that differs."""
        return any(value and self.inputs.get(name) for name, value in row.inputs.items()) and self.matches_readings(row)

    def list_labels(self, task: str) -> list[LabelHash]:
        """Return every label of `task` that the sample has had."""
        return [label for label in (*self.labels.get(task, ()), *self.corrections.get(task, ())) if label.size]

    def has_label(self, task: str, label: LabelHash) -> bool:
        """Return whether the sample has or had `label`."""
        if self.has_unknown_labels:
            return True
        return contains_label(self.list_labels(task), label) or contains_label(self.labels.get(task, ()), label)

    def is_replaced(self, task: str, label: LabelHash) -> bool:
        """Return whether a correction has replaced or removed `label`."""
        if task not in self.corrections:
            return False
        current = self.corrections[task][-1]
        is_current = label == current or label.class_hash == current.class_hash != NO_CLASSES
        return self.has_unknown_labels or (not is_current and self.has_label(task, label))

    def list_changed_tasks(self, row: Fingerprint) -> list[str]:
        """Return the tasks for which the sample has had labels, but never that of `row`."""
        return [
            task
            for task, label in row.labels.items()
            if label.size and self.list_labels(task) and not self.has_label(task, label)
        ]

    def add_row(self, row: Fingerprint) -> bool:
        """Remember the arrays of `row`, and return whether any was new."""
        inputs = {name: value for name, value in row.inputs.items() if name not in self.inputs or value}
        is_changed = not inputs.items() <= self.inputs.items()
        self.inputs |= inputs
        for task, label in row.labels.items():
            labels = self.labels.setdefault(task, [])
            if not labels or (label.size and label not in labels):
                labels.append(label)
                is_changed = True
        return is_changed


def _list_sensors(inputs: Mapping[str, int]) -> tuple[str, ...]:
    return tuple(sorted(name for name, reading_hash in inputs.items() if reading_hash))


def _compute_index_keys(sensors: tuple[str, ...], inputs: Mapping[str, int]) -> list[int]:
    """Return the keys in `readings` that a sample with readings of exactly `sensors` has if it agrees with `inputs`."""
    if not sensors:
        return [] if any(inputs.values()) else [0]
    sensors_hash = hash_values(sensors)
    return [sensors_hash ^ inputs[name] for name in sensors if inputs.get(name)]


def hash_timestamp(sample_id: str) -> int | None:
    """Return a hash that a timestamp id has in all units, and that is the hash of no id. Return None for other ids."""
    return hash_values("timestamp", text) if (text := normalize_timestamp(sample_id)) else None


def is_anchor(rounded_hash: int) -> bool:
    """Return whether the table `readings` has this value of `rounded_inputs`."""
    return rounded_hash % _ANCHOR_INTERVAL == 0


def _list_anchor_keys(history: SampleHistory) -> list[int]:
    return [value ^ _ANCHOR_SALT for value in history.rounded_inputs.values() if is_anchor(value)]


class HistoryTable:
    """The histories in a database, inside one transaction."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection, self._execute = connection, connection.execute

    def has_history(self, sequence: int) -> bool:
        """Return whether the store remembers the sample. It forgets one long after its eviction."""
        return self._execute("SELECT 1 FROM histories WHERE rowid = ?", (sequence,)).fetchone() is not None

    def load_history(self, sequence: int) -> SampleHistory:
        """Return the history of a sample that is or was stored."""
        row = self._execute("SELECT checksum, value FROM histories WHERE rowid = ?", (sequence,)).fetchone()
        return decode_history_row(sequence, *(row or (None, None)))

    def iterate_originals(self, after_sequence: int, last_sequence: int) -> Iterator[SampleHistory]:
        """Yield the histories in a range of sequences that are not aliases."""
        query = "SELECT rowid, checksum, value FROM histories WHERE rowid > ? AND rowid <= ?"
        for row in self._execute(query, (after_sequence, last_sequence)):
            if not (history := _decode_history(schema.verify_row("histories", *row))).is_alias:
                yield history

    def find_stored(self, sample_id: str) -> SampleHistory | None:
        """Return the history of the row of the table `samples` that has `sample_id`."""
        row = self._execute("SELECT rowid FROM samples WHERE id = ?", (sample_id,)).fetchone()
        return None if row is None else self.load_history(row[0])

    def find_removed(self, sample_id: str) -> list[SampleHistory]:
        """Return the histories of the removed samples that had `sample_id`, newest first."""
        return self.find_by_id_hash(hash_bytes(sample_id.encode()))

    def find_by_id_hash(self, id_hash: int) -> list[SampleHistory]:
        """Like `find_removed`, for the hash of an id."""
        query = "SELECT rowid FROM histories WHERE id_hash = ? ORDER BY rowid DESC"
        return [self.load_history(row[0]) for row in self._execute(query, (id_hash,))]

    def find_all(self, sample_id: str) -> list[SampleHistory]:
        """Return the histories of all samples that have or had `sample_id`."""
        stored = self.find_stored(sample_id)
        return ([stored] if stored else []) + self.find_removed(sample_id)

    def resolve_id(self, sample_id: str) -> str:
        """Return `sample_id`, or another spelling of its number if only that is known."""
        return sample_id if self.find_all(sample_id) else next(iter(self.list_known_spellings(sample_id)), sample_id)

    def resolve_timestamp(self, sample_id: str) -> str:
        """Like `resolve_id`, but only for a timestamp, whose spellings are one id whatever a row's content."""
        return self.resolve_id(sample_id) if normalize_timestamp(sample_id) else sample_id

    def list_known_spellings(self, sample_id: str, id_formats: Collection[str] = ()) -> list[str]:
        """Return the other spellings of `sample_id` that a sample has or had. One query excludes all of a new id's."""
        spellings = list_spellings(sample_id, _MAX_ZERO_COUNT, id_formats)
        return list(filter(self.find_all, spellings)) if self.has_any_id(spellings) else []

    def has_any_id(self, sample_ids: Sequence[str]) -> bool:
        """Return whether `find_all` has a result for any of `sample_ids`."""
        for start in range(0, len(sample_ids), MAX_ROW_COUNT):
            ids = sample_ids[start : start + MAX_ROW_COUNT]
            marks, id_hashes = format_placeholders(len(ids)), [hash_bytes(item.encode()) for item in ids]
            query = (
                f"SELECT 1 FROM samples WHERE id IN {marks} UNION ALL SELECT 1 FROM histories WHERE id_hash IN {marks}"
            )
            if self._execute(query, (*ids, *id_hashes)).fetchall():
                return True
        return False

    def find_equal_samples(
        self,
        row: Fingerprint,
        sensor_sets: Sequence[tuple[str, ...]],
        excluded_source_id: int | None,
        min_source_id: int = NO_SOURCE,
    ) -> Iterator[int]:
        """Yield the sequences of the samples that have the readings of `row`, for all sensors that both have.

        A leapfrog join intersects the sensors' index ranges, so the rarest reading bounds the number of lookups.
        """
        query = (
            "SELECT source_id, sequence FROM readings WHERE key = ? AND (source_id, sequence) >= (?, ?) "
            "ORDER BY source_id, sequence LIMIT 1"
        )
        for sensors in sensor_sets:
            keys, position, match_count = _compute_index_keys(sensors, row.inputs), (min_source_id, 0), 0
            for key in cycle(keys):
                if (found := self._execute(query, (key, *position)).fetchone()) is None:
                    break
                position, match_count = found, match_count + 1 if found == position else 1
                if found[0] == excluded_source_id:
                    position, match_count = (found[0], 2**63 - 1), 0
                elif match_count == len(keys):
                    yield found[1]
                    position, match_count = (found[0], found[1] + 1), 0

    def find_anchors(self, rounded_hash: int, max_count: int) -> list[int]:
        """Return the sequences of samples that have `rounded_hash`, which must be an anchor."""
        query = "SELECT sequence FROM readings WHERE key = ? LIMIT ?"
        return [row[0] for row in self._execute(query, (rounded_hash ^ _ANCHOR_SALT, max_count))]

    def index_readings(self, history: SampleHistory, sensor_sets: list[tuple[str, ...]]) -> None:
        """Let `find_equal_samples` find the sample, and add its set of sensors to `sensor_sets`."""
        if (sensors := _list_sensors(history.inputs)) not in sensor_sets:
            sensor_sets.append(sensors)
        for key in _compute_index_keys(sensors, history.inputs) + _list_anchor_keys(history):
            self._execute("INSERT INTO readings VALUES (?, ?, ?)", (key, history.source_id, history.sequence))

    def unindex_readings(self, history: SampleHistory, inputs: Mapping[str, int]) -> None:
        """Undo the `index_readings` of a sample that had `inputs` then."""
        query = "DELETE FROM readings WHERE key = ? AND source_id = ? AND sequence = ?"
        for key in _compute_index_keys(_list_sensors(inputs), inputs) + _list_anchor_keys(history):
            self._execute(query, (key, history.source_id, history.sequence))

    def save_history(self, history: SampleHistory) -> None:
        """Insert or replace `history`."""
        self.save_histories([history])

    def save_histories(self, histories: Sequence[SampleHistory]) -> None:
        """Insert or replace 1 to `MAX_ROW_COUNT` histories."""
        rows = []
        for history in histories:
            value = msgspec.msgpack.encode(history)
            checksum = schema.compute_checksum(str(history.sequence), value)
            rows.append((history.sequence, history.id_hash, history.eviction_index, checksum, value))
        if len(rows) == 1:
            self._execute("REPLACE INTO histories VALUES (?, ?, ?, ?, ?)", rows[0])
        else:
            delete_rows(self._connection, "histories", [history.sequence for history in histories])
            insert_rows(self._connection, "histories", rows)

    def load_source(self, name_hash: int) -> tuple[int, int] | None:
        """Return the id and the row count of the latest source of a name."""
        row = self._execute("SELECT checksum, value FROM sources WHERE rowid = ?", (name_hash,)).fetchone()
        return row and _decode_source(schema.verify_row("sources", name_hash, *row))

    def save_source(self, name_hash: int, source_id: int, row_count: int, last_sequence: int) -> None:
        """Make `source_id` the latest source of a name. Its row count never decreases."""
        if (latest := self.load_source(name_hash)) and latest[0] == source_id:
            row_count = max(row_count, latest[1])
        value = msgspec.msgpack.encode((source_id, row_count))
        self._execute(
            "REPLACE INTO sources VALUES (?, ?, ?, ?)",
            (name_hash, last_sequence, schema.compute_checksum(str(name_hash), value), value),
        )

    def find_name_hashes(self, source_ids: Collection[int], min_sequence: int) -> dict[int, int]:
        """Return the names whose latest source is one of `source_ids`, and has a row from `min_sequence` on."""
        query = "SELECT rowid, checksum, value FROM sources WHERE last_sequence >= ? ORDER BY last_sequence"
        rows = self._execute(query, (min_sequence,))
        sources = ((_decode_source(schema.verify_row("sources", *row))[0], row[0]) for row in rows)
        return dict(islice((item for item in sources if item[0] in source_ids), len(source_ids)))

    def delete_evicted(self, last_eviction_index: int, max_count: int, indexed_sequence: int) -> None:
        """Delete all that remains of the first `max_count` samples that were evicted up to `last_eviction_index`.

        The table `readings` has no sample after `indexed_sequence`.
        """
        query = "SELECT rowid, checksum, value FROM histories WHERE eviction_index <= ? ORDER BY eviction_index LIMIT ?"
        while rows := self._execute(query, (last_eviction_index, min(max_count, MAX_ROW_COUNT))).fetchall():
            histories = [decode_history_row(*row) for row in rows]
            for history in histories:
                if history.sequence <= indexed_sequence:
                    self.unindex_readings(history, history.inputs)
            sequences, max_count = [history.sequence for history in histories], max_count - len(rows)
            delete_rows(self._connection, "histories", sequences)
            self._execute(f"DELETE FROM sources WHERE last_sequence IN {format_placeholders(len(rows))}", sequences)


def decode_history_row(sequence: int, checksum: object, value: object) -> SampleHistory:
    """Return the verified history in the columns of a row, which are None if it is missing."""
    if checksum is None and value is None:
        raise CorruptStorageError(f"table histories lacks row {sequence}")
    return _decode_history(schema.verify_row("histories", sequence, checksum, value))


_decode_history = msgspec.msgpack.Decoder(SampleHistory).decode
_decode_source = msgspec.msgpack.Decoder(tuple[int, int]).decode
