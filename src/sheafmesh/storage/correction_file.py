"""The file beside `identity_file` that carries deletions and relabellings over a restore or a wipe of the store.

It is an SQLite database with the latest state of each corrected sample. Of a deleted sample it has only hashes. It is
written after the store and before the answer, since a deletion must succeed on a disk that has no room for its records.

The file has the `state_id` of the store that last wrote it, and each correction draws a new one. So a store that knows
the file's id has all its records, and the file lacks only its `unsaved_corrections`. Any other store merges them all.
"""

import hashlib
import logging
import os
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec

from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError, StorageError
from sheafmesh.storage.files import create_missing_file, disable_copy_on_write
from sheafmesh.storage.reader import connect_database
from sheafmesh.storage.sample_history import SampleHistory, decode_history
from sheafmesh.storage.scrubbing import scrub_table
from sheafmesh.storage.source_names import add_source_names, list_source_names

logger = logging.getLogger(__name__)

CORRECTIONS_EXTENSION = "corrections"
# The header's `version` is the `state_id`. That of a record is 0, unless release 0.5.1 has written it.
_CREATE_TABLES = (
    "CREATE TABLE IF NOT EXISTS header (owner TEXT NOT NULL, version INTEGER NOT NULL, "
    "checksum INTEGER NOT NULL, value BLOB NOT NULL)",
    "CREATE TABLE IF NOT EXISTS corrections (record_id INTEGER PRIMARY KEY, version INTEGER NOT NULL, "
    "sequence INTEGER NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL)",
)
_SELECT_RECORD = "SELECT version, rowid, checksum, value FROM corrections WHERE rowid = ?"
# The fields of the manifest without which an empty store cannot recognise the rows of earlier releases' deletions.
DIGEST_PARAMETERS = ("digest_layouts", "digest_label_sizes", "id_formats", "has_unknown_ids")

# Converts a record of release 0.5.1. It also returns the hash of the name of the sample's source, if that is known.
RecordMigration = Callable[[bytes], tuple[SampleHistory, int | None]]


def refuse_record_migration(value: bytes) -> tuple[SampleHistory, int | None]:
    """The `RecordMigration` of a caller that expects the current format."""
    raise StorageError(f"the corrections file needs a migration to format {schema.FORMAT_VERSION}")


class CorrectionFile:
    """`state_id` is 0 while the file has no records of `owner`. It is created with the user of `database_path`.

    `parameters` has the `DIGEST_PARAMETERS` of the store that last wrote the file before it was opened. Its
    `withdrawal_offsets` are that store's lifetime withdrawals.
    """

    def __init__(
        self,
        path: Path,
        owner: str,
        database_path: Path,
        migrate_record: RecordMigration = refuse_record_migration,
        verifies_records: bool = True,
    ) -> None:
        self._path, self._owner, self._database_path = path.absolute(), owner, database_path
        self._migrate_record = migrate_record
        self.state_id, self.parameters = 0, schema.Manifest(owner)
        if not path.exists():
            return
        with suppress(CorruptStorageError):
            self._read_header(verifies_records)
            return
        # SQLite reports a failed read as corruption, so the file is read without it, and then verified again.
        with schema.translate_errors(str(self._path)), self._path.open("rb") as file:
            hashlib.file_digest(file, "blake2b")
        try:
            self._read_header(verifies_records)
        except CorruptStorageError as error:
            logger.error("%s; the store's own corrections replace it", error)

    def _read_header(self, verifies_records: bool) -> None:
        with self._connect() as connection:
            if verifies_records and (problem := connection.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
                raise CorruptStorageError(" ".join(problem.split()))
            if connection.execute("SELECT 1 FROM sqlite_master").fetchone():
                query = "SELECT rowid, checksum, value FROM corrections"
                for row in connection.execute(query) if verifies_records else ():
                    schema.verify_row("corrections", *row)
                query = "SELECT version, checksum, value FROM header WHERE owner = ?"
                for row in connection.execute(query, (self._owner,)):
                    value = schema.verify_row("header", *row)
                    self.state_id, self.parameters = row[0], msgspec.msgpack.decode(value, type=schema.Manifest)

    @property
    def is_deleted(self) -> bool:
        """Whether the file has been removed since it was opened or written."""
        with schema.translate_errors(str(self._path)):
            return bool(self.state_id) and not self._path.exists()

    def iterate_records(self) -> Iterator[SampleHistory]:
        """Yield all records, in the order of their samples."""
        with self._connect() as connection:
            for row in connection.execute("SELECT rowid FROM corrections ORDER BY sequence"):
                yield self._decode_row(*connection.execute(_SELECT_RECORD, row).fetchone())

    def load_records(self, record_ids: Iterable[int]) -> dict[int, SampleHistory]:
        """Return the records of those of `record_ids` that have one."""
        if not self.state_id or self.is_deleted:
            return {}
        with self._connect() as connection:
            connection.execute("BEGIN")
            rows = (row for record_id in record_ids for row in connection.execute(_SELECT_RECORD, (record_id,)))
            return {row[1]: self._decode_row(*row) for row in rows}

    def load_source_names(self) -> list[tuple[int, int]]:
        """Return the `list_source_names` of the stores that have written the file, the most recent first."""
        with self._connect() as connection:
            names = list_source_names(connection) if _has_source_names(connection) else []
            query = "SELECT rowid, checksum, value FROM corrections WHERE rowid = ?"
            for row in connection.execute("SELECT rowid FROM corrections WHERE version > 0 ORDER BY version DESC"):
                value = schema.verify_row("corrections", *connection.execute(query, row).fetchone())
                record, name_hash = self._migrate_record(value)
                if name_hash is not None:
                    names.append((name_hash, record.source_id))
        return list(dict.fromkeys(names))

    def write_records(
        self, records: Iterable[SampleHistory], manifest: schema.Manifest, source_names: list[tuple[int, int]]
    ) -> None:
        """Replace the records of their samples and add `source_names`, in one durable transaction.

        `manifest` is that of their store.
        """
        if not self.state_id:
            with schema.translate_errors(str(self._path)):
                self._path.unlink(missing_ok=True)
                create_missing_file(self._path, self._database_path)
                disable_copy_on_write(self._path)
        state_id = manifest.state_id
        with self._connect() as connection:
            connection.executescript("PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON; BEGIN IMMEDIATE")
            for statement in _CREATE_TABLES:
                connection.execute(statement)
            if source_names:
                connection.execute(schema.CREATE_SOURCE_NAMES)
                add_source_names(connection, source_names)
            for record in records:
                record_id, value = record.get_record_id(), msgspec.msgpack.encode(record)
                row = record_id, record.sequence, schema.compute_checksum(str(record_id), value), value
                connection.execute("REPLACE INTO corrections VALUES (?, 0, ?, ?, ?)", row)
            fields = {name: getattr(manifest, name) for name in ("owner", *DIGEST_PARAMETERS)}
            value = msgspec.msgpack.encode(fields | {"withdrawal_offsets": dict(manifest.count_lifetime_withdrawals())})
            connection.execute(
                "REPLACE INTO header (rowid, owner, version, checksum, value) VALUES (1, ?, ?, ?, ?)",
                (self._owner, state_id, schema.compute_checksum(str(state_id), value), value),
            )
            connection.commit()
        self.state_id = state_id

    def erase_old_copies(self) -> None:
        """Overwrite what SQLite has left of replaced records."""
        if self.state_id:
            with self._connect() as connection:
                descriptor = os.open(self._path, os.O_RDWR)
                try:
                    scrub_table(connection, descriptor, "corrections")
                finally:
                    os.close(descriptor)

    def _decode_row(self, version: int, record_id: int, checksum: int, value: bytes) -> SampleHistory:
        value = schema.verify_row("corrections", record_id, checksum, value)
        return self._migrate_record(value)[0] if version else decode_history(value)

    @contextmanager
    def _connect(self) -> Iterator[sqlite3.Connection]:
        with (
            schema.translate_errors(str(self._path)),
            closing(connect_database(f"{self._path.as_uri()}?mode=rw")) as connection,
        ):
            yield connection


def _has_source_names(connection: sqlite3.Connection) -> bool:
    return connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'source_names'").fetchone() is not None
