"""The rows of the samples in the value log (`value_log.py`), inside one transaction.

The writer applies an addition to the tables. A connection that may not write sees the tail through temporary views.
"""

import sqlite3
from collections.abc import Iterable, Iterator, Sequence

from sheafmesh.config import StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.fingerprints import hash_readings
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.rows import Row
from sheafmesh.storage.sample_encoding import decode_sample
from sheafmesh.storage.sample_history import encode_history_row
from sheafmesh.storage.sample_writer import SampleWriter, create_history, encode_sample_row
from sheafmesh.storage.statements import MAX_ROW_COUNT, insert_rows
from sheafmesh.storage.value_log import Addition, Extent

_SAMPLE_COLUMNS = "id, arrival_time, array_names, checksum, value"
_HISTORY_COLUMNS = "id_hash, eviction_index, checksum, value"


class AdditionWriter(SampleWriter):
    """Changes the tables and `manifest` as an addition does. It stores no manifest."""

    def __init__(self, connection: sqlite3.Connection, manifest: schema.Manifest) -> None:
        super().__init__(connection, manifest, LabelCodec())

    def apply_addition(
        self, addition: Addition, rows: Sequence[Row], settings: StorageSettings | None = None
    ) -> Addition:
        """Insert `rows`, which are those of `addition`, and return that with the evictions that `settings` require.

        Without `settings`, repeat the recorded evictions.
        """
        manifest, evicted_count = self._manifest, 0
        histories = [create_history(manifest, row, addition.arrival_time) for row in rows]
        for history, row in zip(histories, rows, strict=True):
            self._count_sample(history, len(row.value), sign=1)
        if settings is not None:
            evicted_count = self.enforce_limit(settings, min_sample_count=len(rows))
            addition = addition._replace(evicted_count=evicted_count)
        while evicted_count < addition.evicted_count:
            evicted_count += self._evict_samples(min(addition.evicted_count - evicted_count, MAX_ROW_COUNT), -1)
        samples = zip(histories, rows, addition.list_references(), strict=True)
        sample_rows = [encode_sample_row(history, row.sample_id, row.value, item) for history, row, item in samples]
        for start in range(0, len(rows), MAX_ROW_COUNT):
            insert_rows(self._connection, schema.SAMPLE_COLUMNS, sample_rows[start : start + MAX_ROW_COUNT])
            insert_rows(
                self._connection, "histories", list(map(encode_history_row, histories[start : start + MAX_ROW_COUNT]))
            )
        if evicted_count:
            self.expire_histories(addition.arrival_time, max_count=2 * (len(rows) + evicted_count))
        _count_addition(manifest, addition)
        return addition


def replay_tail(connection: sqlite3.Connection, manifest: schema.Manifest, tail: Sequence[Addition]) -> None:
    """Apply the additions that follow `manifest`."""
    for addition in tail:
        AdditionWriter(connection, manifest).apply_addition(addition, list(_iterate_rows(addition)))


def create_tail_views(connection: sqlite3.Connection, manifest: schema.Manifest, tail: Sequence[Addition]) -> None:
    """Hide the tables `samples` and `histories` behind views that include `tail`, and update `manifest` likewise.

    The histories do not show the tail's evictions. The rollback of the transaction removes the views.
    """
    execute = connection.execute
    execute(f"CREATE TEMP TABLE tail_samples (sequence INTEGER PRIMARY KEY, {_SAMPLE_COLUMNS}, UNIQUE (id))")
    execute(f"CREATE TEMP TABLE tail_histories (sequence INTEGER PRIMARY KEY, {_HISTORY_COLUMNS})")
    for addition in tail:
        for row, reference in zip(_iterate_rows(addition), addition.list_references(), strict=True):
            history = create_history(manifest, row, addition.arrival_time)
            manifest.add_totals(
                1, len(row.value), schema.compute_arrival_checksum(history.sequence, addition.arrival_time)
            )
            insert_rows(connection, "tail_samples", [encode_sample_row(history, row.sample_id, row.value, reference)])
            insert_rows(connection, "tail_histories", [encode_history_row(history)])
        _count_addition(manifest, addition)
    remaining_count, first_sequence = sum(addition.evicted_count for addition in tail), 0
    manifest.evicted_sample_count += remaining_count
    for table in ("main.samples", "tail_samples"):
        query = f"SELECT rowid, arrival_time, {schema.VALUE_BYTES} FROM {table} WHERE {schema.IS_STORED}"
        for sequence, arrival_time, size_bytes in execute(f"{query} ORDER BY rowid LIMIT ?", (remaining_count,)):
            manifest.add_totals(-1, -size_bytes, -schema.compute_arrival_checksum(sequence, arrival_time))
            remaining_count, first_sequence = remaining_count - 1, sequence + 1
    for table, columns, min_sequence in (
        ("samples", _SAMPLE_COLUMNS, first_sequence),
        ("histories", _HISTORY_COLUMNS, 0),
    ):
        parts = (
            f"SELECT rowid AS rowid, {columns} FROM {prefix}{table} WHERE rowid >= {min_sequence}"
            for prefix in ("main.", "tail_")
        )
        execute(f"CREATE TEMP VIEW {table} AS {' UNION ALL '.join(parts)}")


def inline_values(connection: sqlite3.Connection, sequences: Iterable[int]) -> None:
    """Move the values of those of `sequences` that are in the value log into their rows."""
    for sequence in sequences:
        query = "SELECT value FROM samples WHERE rowid = ? AND typeof(value) = 'integer'"
        for (reference,) in connection.execute(query, (sequence,)).fetchall():
            value = schema.resolve_value(connection, reference)
            connection.execute("UPDATE samples SET value = ? WHERE rowid = ?", (value, sequence))


def detach_value_log(connection: sqlite3.Connection, manifest: schema.Manifest, tail: Sequence[Addition]) -> None:
    """Make a copy of a database complete without its value log."""
    replay_tail(connection, manifest, tail)
    rows = connection.execute("SELECT rowid FROM samples WHERE typeof(value) = 'integer'")
    inline_values(connection, [sequence for (sequence,) in rows])
    manifest.value_log_extent, manifest.value_log_bytes = None, 0


def _iterate_rows(addition: Addition) -> Iterator[Row]:
    for number, (sample_id, value) in enumerate(addition.values.items()):
        sample = decode_sample(value)
        yield Row(number, sample_id, value, sample, hash_readings(sample))


def _count_addition(manifest: schema.Manifest, addition: Addition) -> None:
    assert manifest.value_log_extent is not None
    manifest.value_log_extent = Extent(addition.stop, manifest.value_log_extent.stop, manifest.value_log_extent.salt)
    manifest.transaction_count += 1
