"""The database format: tables, row encodings and checksums."""

import sqlite3
import zlib
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.storage.errors import CorruptStorageError, StorageError, StorageFullError
from sheafmesh.storage.types import FloatArray, SampleBatch

DATABASE_FILENAME = "node.sqlite"
FORMAT_VERSION = 1
APPLICATION_ID = 0x53484D31
# Each transaction rewrites a few partly changed pages; this size writes 15% less than 4096 (journal/storage.md).
PAGE_BYTES = 2048

# Checksums precede the large columns, so that summing them reads no overflow pages.
CREATE_TABLES = f"""
PRAGMA page_size = {PAGE_BYTES};
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {FORMAT_VERSION};
CREATE TABLE manifest (checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE records (key TEXT PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE applied_updates (commit_index INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE samples (sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, checksum INTEGER NOT NULL,
                      value BLOB NOT NULL);
"""


class Manifest(msgspec.Struct):
    """The single row that every transaction rewrites. Its totals expose missing and outdated rows."""

    owner: str
    transaction_count: int = 0
    commit_count: int = 0
    round: int | None = None
    record_checksum_sum: int = 0
    sample_count: int = 0
    sample_bytes: int = 0
    evicted_sample_count: int = 0
    peer_override: bytes | None = None


class StoredArray(NamedTuple):
    """One sample's reading or label, as little-endian float32 in row-major order."""

    shape: tuple[int, ...]
    data: bytes


class StoredSample(NamedTuple):
    """One sample, without its missing readings and labels."""

    inputs: dict[str, StoredArray]
    labels: dict[str, StoredArray]


_SAMPLE_DECODER = msgspec.msgpack.Decoder(StoredSample)


def compute_checksum(key: str, value: bytes) -> int:
    """Return the CRC-32 of a row's key and value."""
    return zlib.crc32(value, zlib.crc32(key.encode()))


def verify_row(table: str, key: object, checksum: object, value: object) -> bytes:
    """Return `value` if it matches `checksum`. A damaged row may hold any SQLite type in any column."""
    if not isinstance(value, bytes) or compute_checksum(str(key), value) != checksum:
        raise CorruptStorageError(f"checksum mismatch in table {table}, row {key!r}")
    return value


def encode_sample(batch: SampleBatch, row_index: int) -> bytes:
    """Encode one row canonically, so that equal samples give equal bytes."""

    def encode_arrays(arrays: Mapping[str, FloatArray]) -> dict[str, StoredArray]:
        rows = ((name, arrays[name][row_index]) for name in sorted(arrays))
        return {
            name: StoredArray(row.shape, row.astype("<f4", copy=False).tobytes())
            for name, row in rows
            if not np.isnan(row).any()
        }

    return msgspec.msgpack.encode(StoredSample(encode_arrays(batch.inputs), encode_arrays(batch.labels)))


def decode_samples(values: list[bytes]) -> SampleBatch:
    """Stack encoded samples. A name that no sample has is absent; one that some lack has NaN rows."""
    inputs: dict[str, FloatArray] = {}
    labels: dict[str, FloatArray] = {}
    for row_index, value in enumerate(values):
        for arrays, stored_arrays in zip((inputs, labels), _SAMPLE_DECODER.decode(value), strict=True):
            for name, (shape, data) in stored_arrays.items():
                if name not in arrays:
                    arrays[name] = np.full((len(values), *shape), np.nan, np.float32)
                if arrays[name].shape[1:] != shape:
                    raise StorageError(f"stored samples of {name} have shapes {arrays[name].shape[1:]} and {shape}")
                arrays[name][row_index] = np.frombuffer(data, "<f4").reshape(shape)
    return SampleBatch(inputs, labels)


@contextmanager
def translate_errors(location: str) -> Iterator[None]:
    """Raise SQLite and file system failures as `StorageError`, with `location` in the message."""
    try:
        yield
    except (CorruptStorageError, UnicodeDecodeError) as error:
        raise CorruptStorageError(f"{location} is corrupt: {error}") from error
    except sqlite3.Error as error:
        primary_code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
        if primary_code == sqlite3.SQLITE_FULL:
            raise StorageFullError(f"{location}: {error}") from error
        # The statements are constant, so SQLITE_ERROR means a damaged schema.
        if primary_code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR):
            raise CorruptStorageError(f"{location} is corrupt: {error}") from error
        raise StorageError(f"{location}: {error}") from error
    except OSError as error:
        raise StorageError(f"{location}: {error}") from error
