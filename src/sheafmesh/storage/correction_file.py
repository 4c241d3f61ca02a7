"""The file beside `identity_file` that carries deletions and relabellings over a restore or a wipe of the store.

It is an SQLite database with the latest state of each corrected key. Of a deleted sample it has only hashes.

Invariant: a record is written after the store's transaction, and has the store's `correction_version` of that time. So
only an old copy of the store has a lower version than the file, and it lacks exactly the records above its own.
"""

import logging
import os
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError
from sheafmesh.storage.files import create_missing_file, disable_copy_on_write
from sheafmesh.storage.reader import connect_database
from sheafmesh.storage.sample_encoding import StoredArray
from sheafmesh.storage.sample_history import SampleHistory
from sheafmesh.storage.scrubbing import scrub_table

logger = logging.getLogger(__name__)

CORRECTIONS_EXTENSION = "corrections"
_CREATE_TABLES = (
    "CREATE TABLE IF NOT EXISTS header (owner TEXT NOT NULL, version INTEGER NOT NULL)",
    "CREATE TABLE IF NOT EXISTS corrections "
    "(id_hash INTEGER PRIMARY KEY, version INTEGER NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL)",
)


class Correction(msgspec.Struct, array_like=True):
    """A deleted sample, or a relabelled or restored one with its `labels` and the names of their classes."""

    id_hash: int
    history: SampleHistory
    labels: dict[str, StoredArray] = {}
    class_names: dict[str, tuple[str, ...]] = {}


class CorrectionFile:
    """`version` is 0 while the file has no records of `owner`. It is created with the user of `database_path`."""

    def __init__(self, path: Path, owner: str, database_path: Path) -> None:
        self._path, self._owner, self._database_path = path.absolute(), owner, database_path
        self.version = 0
        if not path.exists():
            return
        try:
            with self._connect() as connection:
                if (problem := connection.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
                    raise CorruptStorageError(" ".join(problem.split()))
                if connection.execute("SELECT 1 FROM sqlite_master").fetchone():
                    for row in connection.execute("SELECT id_hash, checksum, value FROM corrections"):
                        schema.verify_row("corrections", *row)
                    query = "SELECT coalesce(max(version), 0) FROM header WHERE owner = ?"
                    (self.version,) = connection.execute(query, (owner,)).fetchone()
        except CorruptStorageError as error:
            logger.error("%s; the store's own corrections replace it", error)

    def iterate_corrections(self, after_version: int) -> Iterator[Correction]:
        """Yield the records that a store of `after_version` lacks."""
        with self._connect() as connection:
            query = "SELECT id_hash, checksum, value FROM corrections WHERE version > ?"
            for row in connection.execute(query, (after_version,)):
                yield _decode_row(row)

    def load_corrections(self, id_hashes: Iterable[int]) -> dict[int, Correction]:
        """Return the records of those of `id_hashes` that have one."""
        if not self.version:
            return {}
        with self._connect() as connection:
            connection.execute("BEGIN")
            query = "SELECT id_hash, checksum, value FROM corrections WHERE id_hash = ?"
            return {row[0]: _decode_row(row) for key in id_hashes for row in connection.execute(query, (key,))}

    def write_corrections(self, corrections: Iterable[Correction], version: int) -> None:
        """Replace the records of their keys, in one durable transaction."""
        if not self.version:
            with schema.translate_errors(str(self._path)):
                self._path.unlink(missing_ok=True)
                create_missing_file(self._path, self._database_path)
                disable_copy_on_write(self._path)
        with self._connect() as connection:
            connection.executescript("PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON; BEGIN IMMEDIATE")
            for statement in _CREATE_TABLES:
                connection.execute(statement)
            for item in corrections:
                value = msgspec.msgpack.encode(item)
                row = item.id_hash, version, schema.compute_checksum(str(item.id_hash), value), value
                connection.execute("REPLACE INTO corrections VALUES (?, ?, ?, ?)", row)
            connection.execute("REPLACE INTO header (rowid, owner, version) VALUES (1, ?, ?)", (self._owner, version))
            connection.commit()
        self.version = version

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
