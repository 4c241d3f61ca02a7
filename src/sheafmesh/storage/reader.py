"""Verified reads of a node's database."""

import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Self

import msgspec

from sheafmesh.config import Peer
from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError, StorageError
from sheafmesh.storage.types import AppliedUpdate, Checkpoint, SampleBatch

BUSY_TIMEOUT_SECONDS = 2.0
PAGE_CACHE_KIB = 256


def connect_database(uri: str) -> sqlite3.Connection:
    """Open a connection with explicit transactions, which one thread at a time may use."""
    connection = sqlite3.connect(
        uri, uri=True, timeout=BUSY_TIMEOUT_SECONDS, isolation_level=None, check_same_thread=False
    )
    connection.execute(f"PRAGMA cache_size = -{PAGE_CACHE_KIB}")
    return connection


class StoreReader:
    """Read access to a store. Each method sees one consistent, durable state and verifies what it returns."""

    def __init__(self, connection: sqlite3.Connection, location: str) -> None:
        self._connection = connection
        self._location = location

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the database."""
        self._connection.close()

    def load_manifest(self) -> schema.Manifest:
        """Return the durable round and the sample totals, without reading records or samples."""
        with self._begin_transaction() as manifest:
            return manifest

    def load_checkpoint(self) -> Checkpoint | None:
        """Return the state after the latest commit, or None before the first."""
        with self._begin_transaction() as manifest:
            rows = self._connection.execute("SELECT key, checksum, value FROM records ORDER BY key").fetchall()
            records = {row[0]: schema.verify_row("records", *row) for row in rows}
            if sum(row[1] for row in rows) != manifest.record_checksum_sum:
                raise CorruptStorageError("table records does not match the manifest")
        return None if manifest.round is None else Checkpoint(manifest.round, records)

    def load_applied_updates(self, after_commit_index: int = 0) -> dict[int, tuple[AppliedUpdate, ...]]:
        """Return the retained commits' applied updates, in order, by commit index (1, 2, ... for this database)."""
        with self._begin_transaction():
            rows = self._connection.execute(
                "SELECT commit_index, checksum, value FROM applied_updates WHERE commit_index > ? ORDER BY 1",
                (after_commit_index,),
            )
            decoder = msgspec.msgpack.Decoder(tuple[AppliedUpdate, ...])
            return {row[0]: decoder.decode(schema.verify_row("applied_updates", *row)) for row in rows}

    def load_sample_ids(self) -> list[str]:
        """Return the ids of the stored samples, oldest first."""
        with self._begin_transaction():
            return [row[0] for row in self._connection.execute("SELECT id FROM samples ORDER BY sequence")]

    def load_samples(self) -> SampleBatch:
        """Return the stored samples, oldest first. A sensor or task that no sample has is absent."""
        with self._begin_transaction() as manifest:
            rows = self._connection.execute("SELECT id, checksum, value FROM samples ORDER BY sequence")
            values = [schema.verify_row("samples", *row) for row in rows]
            if len(values) != manifest.sample_count:
                raise CorruptStorageError(f"table samples has {len(values)} rows, expected {manifest.sample_count}")
        return schema.decode_samples(values)

    def load_peers(self, configured_peers: tuple[Peer, ...]) -> tuple[Peer, ...]:
        """Return the peers of the last `save_peers`, unless the configured peers have changed since that call."""
        override = self.load_manifest().peer_override
        if override is None:
            return configured_peers
        replaced_peers, peers = msgspec.msgpack.decode(override, type=tuple[tuple[Peer, ...], tuple[Peer, ...]])
        return peers if replaced_peers == configured_peers else configured_peers

    @contextmanager
    def _begin_transaction(self, mode: str = "DEFERRED") -> Iterator[schema.Manifest]:
        """Yield the manifest inside a transaction, which commits unless the block raises."""
        with schema.translate_errors(self._location):
            self._connection.execute(f"BEGIN {mode}")
            try:
                row = self._connection.execute("SELECT checksum, value FROM manifest").fetchone() or (None, None)
                yield msgspec.msgpack.decode(schema.verify_row("manifest", "", *row), type=schema.Manifest)
                self._connection.commit()
            finally:
                self._connection.rollback()


def check_format(connection: sqlite3.Connection, location: str) -> None:
    """Raise unless the database is a store of `FORMAT_VERSION`."""
    if connection.execute("PRAGMA application_id").fetchone()[0] != schema.APPLICATION_ID:
        raise CorruptStorageError("the file is empty or is not a sheafmesh database")
    version = connection.execute("PRAGMA user_version").fetchone()[0]
    if version != schema.FORMAT_VERSION:
        raise StorageError(f"{location} has format version {version}; this release reads {schema.FORMAT_VERSION}")


def open_reader(data_directory: Path | str) -> StoreReader:
    """Open a store read-only. Its node may be running, paused or stopped."""
    path = Path(data_directory).resolve() / schema.DATABASE_FILENAME
    if not path.exists():
        raise StorageError(f"{path} does not exist")
    with schema.translate_errors(str(path)):
        connection = connect_database(f"{path.as_uri()}?mode=ro")
        check_format(connection, str(path))
    return StoreReader(connection, str(path))
