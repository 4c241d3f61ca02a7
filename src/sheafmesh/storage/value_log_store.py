"""The part of `DiskStore` that uses the value log (`value_log.py`).

After its first commit, the store appends new samples with ids there. Their rows stay in an open transaction until the
next other write, and the reserve grows to cover that transaction. Any other batch, and any for which the value log or
the reserve has no room, takes an ordinary transaction.
"""

import logging
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import replace
from itertools import chain
from pathlib import Path

import numpy as np

from sheafmesh.config import StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.errors import (
    CorruptStorageError,
    StorageError,
)
from sheafmesh.storage.logged_rows import AdditionWriter, inline_values
from sheafmesh.storage.reader import (
    read_manifest,
    write_manifest,
)
from sheafmesh.storage.reserve import Reserve, ResultT
from sheafmesh.storage.row_lookup import RowLookup
from sheafmesh.storage.rows import Row
from sheafmesh.storage.sample_ids import parse_source_id
from sheafmesh.storage.sample_inserter import Outcome
from sheafmesh.storage.store import SampleReceipt, Store
from sheafmesh.storage.types import SampleBatch
from sheafmesh.storage.value_log import SIZE_MASK, Addition, choose_offset, measure_entries
from sheafmesh.storage.value_log_writer import CompactionStep, ValueLogWriter
from sheafmesh.storage.watermark import WATERMARK_FILENAME, write_watermark

logger = logging.getLogger(__name__)

# Limits of one addition to the value log, and in rows also of its tail, which readers and a recovery must parse.
MAX_ADDITION_BYTES, MAX_TAIL_ROW_COUNT = 2**22, 1024
# The reserve takes four times a commit's bytes. Under random ids, a row and its eviction can change four pages.
TAIL_COMMIT_BYTES_PER_ROW = schema.PAGE_BYTES


class ValueLogStore(Store, ABC):
    """A subclass sets these attributes, and calls `_initialize_value_log` before its first transaction."""

    _path: Path
    _reserve: Reserve
    _has_committed: bool

    def _initialize_value_log(self) -> None:
        self._value_log = ValueLogWriter(self._path)
        self._compaction_steps, self._has_unerased_evictions = deque[CompactionStep](), False
        self._tail_row_count = self._tail_bytes = self._commit_bytes = self._last_addition_number = 0

    @abstractmethod
    def _write_with_reserve(self, write: Callable[[], ResultT]) -> ResultT: ...

    @abstractmethod
    def _empty_log(self, mode: str = "TRUNCATE") -> None: ...

    @abstractmethod
    def _discard_failed_commit(self) -> None: ...

    def _update_manifest(self, **fields: object) -> None:
        with self._begin_write() as manifest:
            for name, value in fields.items():
                setattr(manifest, name, value)

    def _append_samples(
        self, sample_ids: Sequence[str], batch: SampleBatch, settings: StorageSettings, arrival_time: float
    ) -> SampleReceipt | None:
        """An erasure and a compaction rely on an empty tail, so none starts during those."""
        is_erasing = self.manifest.erased_sample_count < self.manifest.withdrawn_sample_count
        if is_erasing or self._compaction_steps or not (self._has_committed and 0 < len(batch) <= MAX_TAIL_ROW_COUNT):
            return None
        if batch.count_bytes() > MAX_ADDITION_BYTES or len(set(sample_ids)) < len(sample_ids):
            return None
        if self.manifest.has_anchors and any(map(parse_source_id, sample_ids)):  # An export needs `check_copies`.
            return None
        with self._begin_transaction("IMMEDIATE") as manifest:
            lookup = RowLookup(self._connection, manifest, self._label_codec, sample_ids, batch, False)
            if not all(map(lookup.are_rows_new, steps := list(lookup.iterate_steps()))):
                return None
        rows = list(chain.from_iterable(steps))
        if (offset := self._prepare_addition(rows, settings)) is None:
            return None
        with self._begin_transaction("IMMEDIATE") as manifest:
            self._verify_running()
            writer = AdditionWriter(self._connection, manifest)
            addition = Addition(offset, arrival_time, {row.sample_id: row.value for row in rows})
            addition = writer.apply_addition(addition, rows, settings)
            write_manifest(self._connection, manifest)
            self._commit_addition(addition, manifest)
        sequences = np.arange(manifest.last_sequence - len(rows), manifest.last_sequence) + 1
        first_stored_sequence = writer.min_sequence + 1 if addition.evicted_count else 0
        return SampleReceipt(
            added=replace(batch, sequences=sequences, first_stored_sequence=first_stored_sequence),
            evicted_count=addition.evicted_count,
            sample_count=manifest.sample_count,
            outcomes=[Outcome.ADDED] * len(rows),
        )

    def _prepare_addition(self, rows: Sequence[Row], settings: StorageSettings) -> int | None:
        """Return the offset for `rows` in the value log, or None if that or the reserve cannot have room for them."""
        size_bytes, extent = measure_entries({row.sample_id: row.value for row in rows}), self.manifest.value_log_extent
        if size_bytes > SIZE_MASK:
            return None
        has_room = extent is not None and choose_offset(extent.position, size_bytes) + size_bytes <= extent.stop
        if self._tail_row_count and (not has_room or self._tail_row_count + len(rows) > MAX_TAIL_ROW_COUNT):
            self._update_manifest()
        # The evicted values may be in the database, whose pages are then zeroed.
        tail_bytes = (self._tail_row_count + len(rows)) * TAIL_COMMIT_BYTES_PER_ROW + (
            self._tail_bytes + size_bytes
        ) // 4
        if not self._reserve.cover_commit(self._commit_bytes + tail_bytes):
            return None
        if not has_room:
            file_bytes, extent = self.manifest.value_log_bytes, None
            with schema.translate_errors(self._location), suppress(OSError):
                extent = self._value_log.allocate_extent(
                    self._connection, file_bytes, size_bytes, settings.sample_limit_bytes
                )
            if extent is not None:
                self._update_manifest(value_log_extent=extent, value_log_bytes=max(file_bytes, extent.stop))
        return None if extent is None else choose_offset(extent.position, size_bytes)

    def _commit_addition(self, addition: Addition, manifest: schema.Manifest) -> None:
        """Make the open transaction's last `addition` durable. `manifest` includes it."""
        assert manifest.value_log_extent is not None
        number = manifest.transaction_count
        try:
            self._value_log.append_addition(addition, manifest.value_log_extent.salt, number, manifest.last_sequence)
        except OSError:
            self._discard_failed_commit()
            raise
        self.manifest, self._last_addition_number = manifest, number
        self._tail_row_count += len(addition.values)
        self._tail_bytes += addition.stop - addition.offset
        self._write_watermark()

    def _read_tail(self, manifest: schema.Manifest) -> list[Addition]:
        tail = super()._read_tail(manifest)
        if manifest.transaction_count + len(tail) < self._last_addition_number:
            raise CorruptStorageError(f"the value log has lost transaction {self._last_addition_number}")
        return tail

    def _lock_values(self) -> AbstractContextManager[object]:
        """The writer reuses no space during its own transactions."""
        return nullcontext()

    def _recover_value_log(self) -> None:
        """Commit the tail, unless the disk refuses that. The first commit then does so."""
        with suppress(OSError):
            self._value_log.truncate_file(self.manifest.value_log_bytes)
        with schema.translate_errors(self._location):
            stored, value_log = read_manifest(self._connection), self._connection.value_log
            if value_log and value_log.check_tail(stored.value_log_extent, stored.transaction_count, 0):
                logger.warning("%s ends in an incomplete write of samples, which is discarded", value_log.path)
        if stored.transaction_count < self.manifest.transaction_count:
            self._commit_tail()

    def _commit_tail(self) -> None:
        try:
            self._update_manifest()
        except CorruptStorageError:
            raise
        except StorageError as error:
            logger.warning("the newest samples stay only in the value log until the disk accepts a write: %s", error)

    def _erase_values(self) -> None:
        self._value_log.erase_unused_space(self._connection)
        self._compaction_steps = deque(self._value_log.plan_compaction(self._connection))

    def _continue_compaction(self) -> bool:
        """Take one step, and return False if none was left. A failure only ends the compaction."""
        if not self._compaction_steps:
            return False
        step = self._compaction_steps.popleft()

        def move_values() -> None:
            with self._begin_write() as manifest:
                inline_values(self._connection, step.sequences)
                manifest.value_log_extent = None

        try:
            with schema.translate_errors(self._location):
                if step.sequences or self.manifest.value_log_extent:
                    self._write_with_reserve(move_values)
                    self._empty_log("RESTART")
                self._value_log.release_space(step.start, step.stop)
        except CorruptStorageError:
            raise
        except StorageError as error:
            self._compaction_steps.clear()
            logger.warning("the space of the deleted samples stays in the value log: %s", error)
        self._reserve.allocate_space()
        return True

    def _write_watermark(self) -> None:
        try:
            write_watermark(self._path.parent, self.manifest.transaction_count)
        except OSError as error:  # The transaction is durable, and the previous watermark remains a lower bound.
            logger.warning("cannot write %s: %s", WATERMARK_FILENAME, error)
