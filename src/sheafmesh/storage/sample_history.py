"""What the store remembers of each sample, also after its removal: its key, its corrections and hashes of its readings.

| state | `id_hash` | other fields |
| stored | None | The table `samples` has its row. |
| evicted | set | `eviction_index` |
| deleted | set | None of the others. |
| missing | set | `missing_content`. It was corrected, and then lost in a wipe or a restore. |
| alias | set | `is_alias` and `eviction_index`. The key's row was skipped, or is the sample `original_sequence`. |
"""

import sqlite3
from collections.abc import Collection, Iterable, Iterator, Sequence

import msgspec

from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError
from sheafmesh.storage.fingerprints import ReadingHashes, hash_id, hash_values
from sheafmesh.storage.sample_encoding import StoredLabel
from sheafmesh.storage.sample_ids import NO_SOURCE, is_digest_id, list_spellings
from sheafmesh.storage.statements import MAX_ROW_COUNT, delete_rows, format_placeholders, insert_rows


class CorrectedContent(msgspec.Struct, array_like=True):
    """The labels of a sample's corrected tasks, without the removed ones, and the sensors that it has readings of."""

    labels: dict[str, StoredLabel]
    sensors: list[str]


class SampleHistory(msgspec.Struct, array_like=True):
    """`sequence` is the sample's rowid, which no other sample ever gets. A version of 0 stands for no correction."""

    sequence: int
    arrival_time: float
    source_id: int = NO_SOURCE
    inputs: ReadingHashes = {}
    id_hash: int | None = None
    eviction_index: int | None = None
    deletion_version: int = 0
    restoration_version: int = 0
    label_versions: dict[str, int] = {}  # Of the corrected tasks, whose labels no row changes.
    record_id: int = 0  # In the corrections file, if that does not follow from `sequence` and `arrival_time`.
    missing_content: CorrectedContent | None = None
    is_alias: bool = False
    is_imported: bool = False  # It comes from a record, so its id is free for other readings.
    original_sequence: int | None = None
    other_id_hashes: list[int] = []  # Of the sample's other keys.
    # These three fields describe samples that releases before 0.5.0 have stored.
    is_rounded: bool = False  # The readings were stored and hashed in float32.
    had_digest_id: bool = False  # It is removed, and its id may have been a digest.
    has_unknown_id: bool = False  # Its id is a digest, although its row may have had an integer id.
    # The remaining fields carry the corrections of a source's row over to its copies under other keys.
    rounded_inputs: ReadingHashes = {}  # `hash_rounded_readings`, once the sample is corrected.
    is_anchor: bool = False  # The reading index has its `rounded_inputs`.
    has_unique_readings: bool = False  # In a record: its store knew no other sample with these readings.
    file_id: int = 0  # In the row `FILE_ID_ROW_INDEX` of a source: the `Source.file_id` with which it was stored.

    @property
    def is_deleted(self) -> bool:
        """Whether the sample was removed, and not by an eviction, a restore or a wipe."""
        return self.id_hash is not None and not self.eviction_index and self.missing_content is None

    def get_record_id(self) -> int:
        """Return the key of the sample in the corrections file. An id is no such key: it may name other content."""
        return self.record_id or hash_values(self.sequence, self.arrival_time)

    def add_id_hashes(self, id_hashes: Iterable[int]) -> None:
        """Extend `other_id_hashes`."""
        self.other_id_hashes = sorted({*self.other_id_hashes, *id_hashes})

    def mark_removed(self, sample_id: str, eviction_index: int | None) -> None:
        """Record an eviction, or for None a deletion. Of the id, only a hash remains."""
        self.id_hash, self.eviction_index = hash_id(sample_id), eviction_index
        self.had_digest_id = is_digest_id(sample_id)

    def matches_readings(self, readings: ReadingHashes) -> bool:
        """Return whether none of `readings` differs from the sample's.

        Readings of only other sensors match a source's row, whose file the node may read with other sensors than
        before. Under an id, they may be another sample that reuses it.
        """
        sensors = readings.keys() & self.inputs.keys()
        if sensors:
            return all(readings[sensor] == self.inputs[sensor] for sensor in sensors)
        return not (readings and self.inputs) or self.source_id != NO_SOURCE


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

    def follow_aliases(self, history: SampleHistory) -> SampleHistory:
        """Return the sample that an alias stands for, if the store has it, or else `history`."""
        while history.original_sequence and self.has_history(history.original_sequence):
            history = self.load_history(history.original_sequence)
        return history

    def iterate_originals(self, after_sequence: int, last_sequence: int) -> Iterator[SampleHistory]:
        """Yield the histories in a range of sequences that are not aliases."""
        query = "SELECT rowid, checksum, value FROM histories WHERE rowid > ? AND rowid <= ?"
        for row in self._execute(query, (after_sequence, last_sequence)):
            if not (history := decode_history_row(*row)).is_alias:
                yield history

    def find_stored(self, sample_id: str) -> SampleHistory | None:
        """Return the history of the row of the table `samples` that has `sample_id`."""
        row = self._execute("SELECT rowid FROM samples WHERE id = ?", (sample_id,)).fetchone()
        return None if row is None else self.load_history(row[0])

    def find_removed(self, id_hash: int) -> list[SampleHistory]:
        """Return the histories with `id_hash`, newest first."""
        query = "SELECT rowid, checksum, value FROM histories WHERE id_hash = ? ORDER BY rowid DESC"
        return [decode_history_row(*row) for row in self._execute(query, (id_hash,))]

    def find_all(self, sample_id: str) -> list[SampleHistory]:
        """Return the histories of all samples that have or had `sample_id`, the stored one first."""
        stored = self.find_stored(sample_id)
        return ([stored] if stored else []) + self.find_removed(hash_id(sample_id))

    def resolve_id(self, sample_id: str, id_formats: Collection[str] = ()) -> str:
        """Return `sample_id`, or another spelling of its number or time if the store only knows that."""
        spellings = list_spellings(sample_id, id_formats)
        if not self.has_any_id(spellings):
            return sample_id
        return next(filter(self.find_all, (sample_id, *spellings)))

    def has_any_id(self, sample_ids: Sequence[str]) -> bool:
        """Return whether `find_all` has a result for any of `sample_ids`."""
        for start in range(0, len(sample_ids), MAX_ROW_COUNT):
            ids = sample_ids[start : start + MAX_ROW_COUNT]
            marks = format_placeholders(len(ids))
            query = (
                f"SELECT 1 FROM samples WHERE id IN {marks} UNION ALL SELECT 1 FROM histories WHERE id_hash IN {marks}"
            )
            if self._execute(query, (*ids, *map(hash_id, ids))).fetchall():
                return True
        return False

    def save_history(self, history: SampleHistory) -> None:
        """Insert or replace `history`."""
        self.save_histories([history])

    def save_histories(self, histories: Sequence[SampleHistory]) -> None:
        """Insert or replace 1 to `MAX_ROW_COUNT` histories."""
        rows = list(map(encode_history_row, histories))
        if len(rows) == 1:
            self._execute("REPLACE INTO histories VALUES (?, ?, ?, ?, ?)", rows[0])
        else:
            delete_rows(self._connection, "histories", [history.sequence for history in histories])
            insert_rows(self._connection, "histories", rows)

    def delete_evicted(self, last_eviction_index: int, max_count: int) -> list[SampleHistory]:
        """Delete and return the first `max_count` histories that were evicted up to `last_eviction_index`."""
        query = "SELECT rowid, checksum, value FROM histories WHERE eviction_index <= ? ORDER BY eviction_index LIMIT ?"
        rows = self._execute(query, (last_eviction_index, max_count)).fetchall()
        for start in range(0, len(rows), MAX_ROW_COUNT):
            delete_rows(self._connection, "histories", [row[0] for row in rows[start : start + MAX_ROW_COUNT]])
        return [decode_history_row(*row) for row in rows]


def encode_history_row(history: SampleHistory) -> tuple[object, ...]:
    """Return the columns of the table `histories`."""
    value = msgspec.msgpack.encode(history)
    checksum = schema.compute_checksum(str(history.sequence), value)
    return history.sequence, history.id_hash, history.eviction_index, checksum, value


def decode_history_row(sequence: int, checksum: object, value: object) -> SampleHistory:
    """Return the verified history in the columns of a row, which are None if it is missing."""
    if checksum is None and value is None:
        raise CorruptStorageError(f"table histories lacks row {sequence}")
    return decode_history(schema.verify_row("histories", sequence, checksum, value))


decode_history = msgspec.msgpack.Decoder(SampleHistory).decode
