"""The writes to the value log (`value_log.py`): appending, the reuse of space, and erasure.

The file consists of segments, and an extent is a run of them. A segment is reused once the database has durably removed
all of its samples, and no reader can still need them. So under `evict_oldest` the file is a ring that stops growing.
On a nearly full disk, a deletion also returns space to the file system, since commits cannot use the file's.
"""

import ctypes
import os
import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.files import create_missing_file, sync_path
from sheafmesh.storage.value_log import (
    BLOCK_BYTES,
    HEADER_BYTES,
    MAX_FILE_BYTES,
    SIZE_BITS,
    SIZE_MASK,
    VALUE_LOG_SUFFIX,
    Addition,
    Extent,
    has_readers,
    open_without_readahead,
    round_up,
)

SEGMENT_BYTES = 2**20
# A new extent costs two commits of the database. So it has room for this many additions like the one that needs it,
# and at least this fraction of the file.
EXTENT_ADDITION_COUNT, EXTENT_FILE_FRACTION, MAX_EXTENT_SEGMENT_COUNT = 32, 1 / 8, 16
# Alignment takes up to twice the samples' size. A file beyond that is fragmented by deletions, and does not grow.
MAX_SIZE_RATIO, MAX_SLACK_SEGMENT_COUNT = 2, 4 * MAX_EXTENT_SEGMENT_COUNT
MIN_FREE_SPACE_RATIO = 16  # Of the disk's free space to one growth.
# A value takes up to 1.4 times its size in the database, so moving those of a fuller segment would release nothing.
MAX_COMPACTED_FRACTION = 0.7
COMPACTION_STEP_BYTES = 2**16  # It fits the smallest reserve.
_ERASURE_STEP_BYTES = 2**16
_PUNCH_HOLE_MODE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
_MAX_FOLIO_BYTES = 2**21
_SELECT_ENTRIES = f"""
SELECT (value >> {SIZE_BITS}) - length(CAST(id AS BLOB)) - {HEADER_BYTES},
       (value >> {SIZE_BITS}) + (value & {SIZE_MASK}), rowid
FROM main.samples WHERE typeof(value) = 'integer'
"""


class CompactionStep(NamedTuple):
    """Once the values of `sequences` are in the database, no row needs the bytes from `start` to `stop`."""

    sequences: list[int]
    start: int
    stop: int


class ValueLogWriter:
    """Only the database's one writer may use it. Its methods raise `OSError`."""

    def __init__(self, database_path: Path) -> None:
        self._database_path, self._path = database_path, Path(f"{database_path}{VALUE_LOG_SUFFIX}")
        self._descriptor: int | None = None
        self._last_sequences: NDArray[np.int64] | None = None  # An upper bound for the samples of each segment.
        self.refused_range: tuple[int, int] | None = None  # Of an addition that is complete, although it has failed.

    def close(self) -> None:
        """Close the file."""
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def truncate_file(self, size_bytes: int) -> None:
        """Remove what lies beyond the manifest's `size_bytes`: an unfinished growth, or all before a restore."""
        if self._path.exists() and self._path.stat().st_size > size_bytes:
            os.ftruncate(self._open_file(), size_bytes)
            os.fsync(self._open_file())

    def append_addition(self, addition: Addition, salt: int, transaction_number: int, last_sequence: int) -> None:
        """Make `addition` durable. After a failure, the caller must `discard_refused_addition`."""
        descriptor, entries = self._open_file(), addition.encode_entries(salt, transaction_number)
        stop = addition.offset + len(entries)
        if self._last_sequences is not None:
            self._last_sequences[addition.offset // SEGMENT_BYTES : -(-stop // SEGMENT_BYTES)] = last_sequence
        try:
            # The kernel would read a block that is written only in part.
            self._write_bytes(addition.offset, entries + bytes(-stop % BLOCK_BYTES))
            os.fdatasync(descriptor)
        except OSError:
            self.refused_range = addition.offset, stop
            with suppress(OSError):
                if os.pread(descriptor, len(entries), addition.offset) != entries:
                    self.refused_range = None
            raise

    def discard_refused_addition(self) -> None:
        """Durably overwrite the entries in `refused_range`, which a recovery would otherwise apply."""
        if self.refused_range:
            start, stop = self.refused_range
            self._write_bytes(start, bytes(stop - start))
            os.fdatasync(self._open_file())
            self.refused_range = None

    def allocate_extent(
        self, connection: sqlite3.Connection, file_bytes: int, addition_bytes: int, sample_limit_bytes: int
    ) -> Extent | None:
        """Return unused space for an addition and its successors, or None. `connection` must have no tail."""
        needed_count = round_up(addition_bytes, SEGMENT_BYTES) // SEGMENT_BYTES
        preferred_bytes = max(EXTENT_ADDITION_COUNT * addition_bytes, int(EXTENT_FILE_FRACTION * file_bytes))
        preferred_count = round_up(preferred_bytes, SEGMENT_BYTES) // SEGMENT_BYTES
        preferred_count = max(min(preferred_count, MAX_EXTENT_SEGMENT_COUNT), needed_count)
        last_sequences = self._get_last_sequences(connection, file_bytes // SEGMENT_BYTES)
        (min_sequence,) = connection.execute("SELECT min(rowid) FROM main.samples").fetchone()
        is_free = last_sequences < (min_sequence or np.inf)
        if is_free.any() and not self.has_readers():
            for index in np.flatnonzero(is_free)[np.argsort(last_sequences[is_free], kind="stable")].tolist():
                if (count := int(np.append(is_free[index : index + preferred_count], False).argmin())) >= needed_count:
                    start, stop = index * SEGMENT_BYTES, (index + count) * SEGMENT_BYTES
                    if os.lseek(self._open_file(), start, os.SEEK_HOLE) >= stop:
                        return self._create_extent(start, stop)
                    if self._has_space(stop - start):
                        self._write_zeros(start, stop)
                        return self._create_extent(start, stop)
        growth_bytes = preferred_count * SEGMENT_BYTES
        max_bytes = min(MAX_SIZE_RATIO * sample_limit_bytes + MAX_SLACK_SEGMENT_COUNT * SEGMENT_BYTES, MAX_FILE_BYTES)
        if file_bytes + growth_bytes > max_bytes or not self._has_space(growth_bytes):
            return None
        self._grow_file(file_bytes, file_bytes + growth_bytes)
        self._last_sequences = np.pad(last_sequences, (0, preferred_count))
        return self._create_extent(file_bytes, file_bytes + growth_bytes)

    def erase_unused_space(self, connection: sqlite3.Connection) -> None:
        """Durably zero all but the entries of the stored samples. No reader may see an earlier state, or a tail."""
        if not self._path.exists():
            return
        descriptor, entries = self._open_file(), _load_entries(connection)
        starts = np.append(0, np.sort(entries[:, 1]))
        stops = np.append(np.sort(entries[:, 0]), os.fstat(descriptor).st_size)
        for start, stop in zip(starts[starts < stops].tolist(), stops[starts < stops].tolist(), strict=True):
            for offset in range(start, stop, _ERASURE_STEP_BYTES):
                if (content := os.pread(descriptor, min(stop - offset, _ERASURE_STEP_BYTES), offset)).strip(b"\0"):
                    self._write_bytes(offset, bytes(len(content)))
        os.fdatasync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        self._last_sequences = None

    def plan_compaction(self, connection: sqlite3.Connection) -> Iterator[CompactionStep]:
        """Yield the steps that release the unused space, if the disk is nearly full. Nothing may be added meanwhile."""
        if not self._path.exists() or self._has_space(SEGMENT_BYTES):
            return
        entries, file_bytes = _load_entries(connection), self._path.stat().st_size
        entries = entries[entries[:, 0].argsort()]
        segments = entries[:, 0] // SEGMENT_BYTES
        is_moved = (
            np.bincount(segments, entries[:, 1] - entries[:, 0])[segments] <= MAX_COMPACTED_FRACTION * SEGMENT_BYTES
        )
        sequences, free_start, moved_bytes = list[int](), 0, 0
        for (start, stop, sequence), moves in zip(entries.tolist(), is_moved.tolist(), strict=True):
            is_step_end = not moves or moved_bytes >= COMPACTION_STEP_BYTES
            if is_step_end and (sequences or round_up(free_start, BLOCK_BYTES) + BLOCK_BYTES <= start):
                yield CompactionStep(sequences, free_start, start)
                sequences, moved_bytes = [], 0
            if moves:
                sequences.append(sequence)
                moved_bytes += stop - start
            else:
                free_start = stop
        yield CompactionStep(sequences, free_start, file_bytes)

    def release_space(self, start: int, stop: int) -> None:
        """Return the whole blocks between the offsets to the file system. No reader may need them."""
        start, stop, self._last_sequences = round_up(start, BLOCK_BYTES), stop - stop % BLOCK_BYTES, None
        arguments = self._open_file(), _PUNCH_HOLE_MODE, ctypes.c_int64(start), ctypes.c_int64(stop - start)
        if start < stop and ctypes.CDLL(None, use_errno=True).fallocate(*arguments):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

    def has_readers(self) -> bool:
        """Return whether another connection may be reading values."""
        return self._path.exists() and has_readers(self._open_file())

    def _create_extent(self, start: int, stop: int) -> Extent:
        """Linux caches an earlier large write in a large folio, all of which a write of one block would dirty."""
        aligned_start = start - start % _MAX_FOLIO_BYTES
        size_bytes = round_up(stop - aligned_start, _MAX_FOLIO_BYTES)
        os.posix_fadvise(self._open_file(), aligned_start, size_bytes, os.POSIX_FADV_DONTNEED)
        return Extent(start, stop)

    def _get_last_sequences(self, connection: sqlite3.Connection, segment_count: int) -> NDArray[np.int64]:
        if self._last_sequences is None:
            self._last_sequences, entries = np.zeros(segment_count, np.int64), _load_entries(connection)
            indices, last_indices = entries[:, 0] // SEGMENT_BYTES, (entries[:, 1] - 1) // SEGMENT_BYTES
            for step in range(int((last_indices - indices).max(initial=-1)) + 1):
                is_covered = indices + step <= np.minimum(last_indices, segment_count - 1)
                np.maximum.at(self._last_sequences, indices[is_covered] + step, entries[is_covered, 2])
        self._last_sequences = self._last_sequences[:segment_count]  # The commit of a growth may have failed.
        return self._last_sequences

    def _grow_file(self, start: int, stop: int) -> None:
        create_missing_file(self._path, self._database_path)
        try:
            self._write_zeros(start, stop)
        except OSError:
            with suppress(OSError):
                os.ftruncate(self._open_file(), start)
            raise
        if not start:
            sync_path(self._path.parent)

    def _has_space(self, size_bytes: int) -> bool:
        return shutil.disk_usage(self._database_path).free >= MIN_FREE_SPACE_RATIO * size_bytes

    def _write_zeros(self, start: int, stop: int) -> None:
        """Space that is only allocated would need a commit of the file system's journal in each sync."""
        for offset in range(start, stop, SEGMENT_BYTES):
            self._write_bytes(offset, bytes(SEGMENT_BYTES))
        os.fsync(self._open_file())

    def _write_bytes(self, offset: int, content: bytes) -> None:
        view = memoryview(content)
        while view:
            count = os.pwrite(self._open_file(), view, offset)
            view, offset = view[count:], offset + count

    def _open_file(self) -> int:
        if self._descriptor is None:
            self._descriptor = open_without_readahead(self._path, os.O_RDWR)
        return self._descriptor


def _load_entries(connection: sqlite3.Connection) -> NDArray[np.int64]:
    """Return the start, the stop and the sequence of each entry that has a row."""
    return np.fromiter(chain.from_iterable(connection.execute(_SELECT_ENTRIES)), np.int64).reshape(-1, 3)
