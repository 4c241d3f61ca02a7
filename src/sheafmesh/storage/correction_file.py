"""The file beside `identity_file` that carries deletions and relabellings over a restore or a wipe of the store.

It is an SQLite database with the latest state of each corrected sample. Of a deleted sample it has only hashes.

Invariant: a record is written after the store's transaction, and has the lineage and the `correction_version` of its
correction, also if another store copies it. A lineage is one opening of a store, so no restore of the store or of the
file can continue it. A store thus lacks exactly the records above its `lineage_versions`.
"""

import hashlib
import logging
import os
import sqlite3
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError
from sheafmesh.storage.files import create_missing_file, disable_copy_on_write
from sheafmesh.storage.reader import connect_database
from sheafmesh.storage.reference_rows import ReferenceReading
from sheafmesh.storage.sample_encoding import StoredLabel
from sheafmesh.storage.sample_history import SampleHistory
from sheafmesh.storage.scrubbing import scrub_table

logger = logging.getLogger(__name__)

CORRECTIONS_EXTENSION = "corrections"
_CREATE_TABLES = (
    "CREATE TABLE IF NOT EXISTS header (owner TEXT NOT NULL, version INTEGER NOT NULL, "
    "checksum INTEGER NOT NULL, value BLOB NOT NULL)",
    "CREATE TABLE IF NOT EXISTS corrections (record_id INTEGER PRIMARY KEY, version INTEGER NOT NULL, "
    "sequence INTEGER NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL)",
)
_REPLACE_RECORD = "REPLACE INTO corrections VALUES (?, ?, ?, ?, ?)"
_SELECT_RECORD = "SELECT rowid, checksum, value FROM corrections WHERE rowid = ?"
# The fields of the manifest without which an empty store cannot compare rows with the records' hashes.
HASH_PARAMETERS = (
    "digest_layouts",
    "digest_label_sizes",
    "id_formats",
    "has_unknown_ids",
)


class Correction(msgspec.Struct, array_like=True):
    """A deleted sample, or a relabelled or restored one with its `labels`.

    `name_hash` is the name of the sample's source, if that was the latest source of its name. With
    `has_unique_readings`, it is a row without a given id, and its store had no other sample with its readings.
    One record of each source has its `reference_readings`.
    """

    id_hash: int
    history: SampleHistory
    name_hash: int | None = None
    has_unique_readings: bool = False
    labels: dict[str, StoredLabel] = {}
    classes: dict[str, Any] = {}  # Only in a record of format version 5.
    reference_readings: list[ReferenceReading] = []
    removed_sensors: list[str] = []  # The sample was restored without their readings.

    def list_id_hashes(self) -> list[int]:
        """Return the hashes of all keys of the sample, that of its id first."""
        return list(dict.fromkeys([self.id_hash, *self.history.other_id_hashes]))


class CorrectionFile:
    """`version` is 0 while the file has no records of `owner`. It is created with the user of `database_path`.

    `parameters` has the lineages and the `HASH_PARAMETERS` of the store that last wrote the file before it was opened.
    Its `withdrawal_offsets` are that store's lifetime withdrawals.
    """

    def __init__(self, path: Path, owner: str, database_path: Path, verifies_records: bool = True) -> None:
        self._path, self._owner, self._database_path = path.absolute(), owner, database_path
        self.version, self.parameters = 0, schema.Manifest(owner)
        self._kept_rows: dict[int, tuple[int, int, int, int, bytes]] = {}  # Of `discard_records`, until a write.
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
                    self.version, self.parameters = row[0], msgspec.msgpack.decode(value, type=schema.Manifest)

    @property
    def is_deleted(self) -> bool:
        """Whether the file has been removed since it was opened or written."""
        with schema.translate_errors(str(self._path)):
            return bool(self.version) and not self._path.exists()

    def iterate_corrections(self, lineage_versions: Mapping[int, int]) -> Iterator[Correction]:
        """Yield the records that a store of `lineage_versions` lacks, oldest first."""
        with self._connect() as connection:
            for row in connection.execute("SELECT rowid FROM corrections ORDER BY version, sequence"):
                item = _decode_row(connection.execute(_SELECT_RECORD, row).fetchone())
                if item.history.correction_version > lineage_versions.get(item.history.lineage, 0):
                    yield item

    def load_corrections(self, record_ids: Iterable[int]) -> dict[int, Correction]:
        """Return the records of those of `record_ids` that have one."""
        if not self.version or self.is_deleted:
            return {key: _decode_row((key, *row[3:])) for key in record_ids if (row := self._kept_rows.get(key))}
        with self._connect() as connection:
            connection.execute("BEGIN")
            return {key: _decode_row(row) for key in record_ids for row in connection.execute(_SELECT_RECORD, (key,))}

    def discard_records(self, kept_ids: Iterable[int]) -> None:
        """Make the next write replace the file. It then has only its own records, and those of `kept_ids`."""
        with self._connect() as connection:
            query = "SELECT * FROM corrections WHERE rowid = ?"
            self._kept_rows = {key: row for key in kept_ids for row in connection.execute(query, (key,))}
        self.version, self.parameters = 0, schema.Manifest(self._owner)

    def write_corrections(self, corrections: Iterable[Correction], manifest: schema.Manifest) -> None:
        """Replace the records of their samples, in one durable transaction. `manifest` is that of their store.

        A record without a lineage gets the store's latest.
        """
        version = manifest.correction_version
        if not self.version:
            with schema.translate_errors(str(self._path)):
                self._path.unlink(missing_ok=True)
                create_missing_file(self._path, self._database_path)
                disable_copy_on_write(self._path)
        with self._connect() as connection:
            connection.executescript("PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON; BEGIN IMMEDIATE")
            for statement in _CREATE_TABLES:
                connection.execute(statement)
            connection.executemany(_REPLACE_RECORD, self._kept_rows.values())
            for item in corrections:
                if not item.history.lineage:
                    item.history.lineage, item.history.correction_version = manifest.get_latest_lineage(), version
                    item.history.has_assigned_lineage = True
                record_id, value = item.history.get_record_id(), msgspec.msgpack.encode(item)
                row = record_id, version, item.history.sequence, schema.compute_checksum(str(record_id), value), value
                connection.execute(_REPLACE_RECORD, row)
            names = "owner", "lineage_versions", *HASH_PARAMETERS
            fields = {name: getattr(manifest, name) for name in names}
            value = msgspec.msgpack.encode(fields | {"withdrawal_offsets": dict(manifest.count_lifetime_withdrawals())})
            connection.execute(
                "REPLACE INTO header (rowid, owner, version, checksum, value) VALUES (1, ?, ?, ?, ?)",
                (self._owner, version, schema.compute_checksum(str(version), value), value),
            )
            connection.commit()
        self.version, self._kept_rows = version, {}

    def erase_old_copies(self) -> None:
        """Overwrite what SQLite has left of replaced records."""
        if self.version:
            with self._connect() as connection:
                descriptor = os.open(self._path, os.O_RDWR)
                try:
                    scrub_table(connection, descriptor, "corrections")
                finally:
                    os.close(descriptor)

    @contextmanager
    def _connect(self) -> Iterator[sqlite3.Connection]:
        with (
            schema.translate_errors(str(self._path)),
            closing(connect_database(f"{self._path.as_uri()}?mode=rw")) as connection,
        ):
            yield connection


def _decode_row(row: tuple[int, int, bytes]) -> Correction:
    return msgspec.msgpack.decode(schema.verify_row("corrections", *row), type=Correction)
