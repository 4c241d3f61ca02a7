"""The store in a data directory: exclusive ownership, atomic creation and the checks at start-up.

A transaction commits only once the database file has room for its pages, so the write-ahead log can always be
emptied. A commit that fails after its frames were written is removed from the log before the error is reported.

Only opening the database, the commits of a node that does not serve yet, and deletions may use the reserved space
(`reserve.py`). The log keeps what it takes, since another program could take released space, until another file
needs it.

If the disk refuses the writes that opening needs, the store is read-only, and each write first tries to open it again.

SQLite overwrites deleted rows with zeros, but keeps copies in the write-ahead log until that is emptied, and now and
then in the unused middle of a page that a row has left (`scrubbing.py`). A deletion ends only once both are erased,
and the value log's copies too.
"""

import logging
import math
import os
import shutil
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path

from sheafmesh.config import NodeConfig
from sheafmesh.storage import schema
from sheafmesh.storage.correction_file import (
    DIGEST_PARAMETERS,
    CorrectionFile,
    RecordMigration,
    refuse_record_migration,
)
from sheafmesh.storage.correction_writer import CorrectionWriter
from sheafmesh.storage.errors import (
    ActiveReaderError,
    CorruptStorageError,
    DatabaseGrowthError,
    StorageError,
    StorageFullError,
)
from sheafmesh.storage.files import (
    create_missing_file,
    disable_copy_on_write,
    ensure_temporary_directory,
    lock_data_directory,
    sync_path,
)
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.reader import (
    BUSY_TIMEOUT_SECONDS,
    attach_value_log,
    connect_database,
    connect_without_writes,
    describe_owner,
    read_format_version,
    refuse_migration,
)
from sheafmesh.storage.reserve import STEP_BYTES, Reserve, ResultT
from sheafmesh.storage.sample_history import SampleHistory
from sheafmesh.storage.scrubbing import scrub_table
from sheafmesh.storage.source_names import add_source_names, list_source_names
from sheafmesh.storage.sources import SampleKeys
from sheafmesh.storage.types import Commit, SampleSelection
from sheafmesh.storage.value_log_store import ValueLogStore
from sheafmesh.storage.watermark import WATERMARK_FILENAME, read_watermark
from sheafmesh.storage.write_ahead_log import INDEX_BYTES, WriteAheadLog

logger = logging.getLogger(__name__)

WAL_CHECKPOINT_PAGES = 512
WAL_SIZE_LIMIT_BYTES = 2 * 2**20
# Commits rewrite the same pages, so a log that holds several copies each to the database only once.
WAL_COMMIT_COUNT = 8
WAL_BYTES_PER_SAMPLE_BYTE = 2  # With its history, the indexes and partly filled pages.
WAL_BYTES_PER_TRANSACTION = 12 * schema.PAGE_BYTES  # The header, the manifest and the ends of each table and index.
MAX_WAL_CHECKPOINT_PAGES = 2**14
# A write that fails for lack of space is retried at most this often, each time with more of the reserve in the log.
RESERVED_RETRY_COUNT = 16
CORRECTION_STEP_ROW_COUNT = 4096
INDEX_FREE_SPACE_RATIO = 4  # Of the free space to the database: room for the reading index, its log and the records.
_PAGE_COUNT_OFFSET = 28  # In the database's header (sqlite.org/fileformat2.html).
MIN_STEP_FRACTION = 1 / 64  # Of a deletion's step. It fits the smallest reserve.


class DiskStore(ValueLogStore):
    """Lock `config.data_directory`, then open, check and migrate its database, or create one if it never had any.

    A running node passes the `lock_descriptor` that it holds from its start to its exit.
    """

    def __init__(
        self,
        config: NodeConfig,
        migrate: schema.Migration = refuse_migration,
        lock_descriptor: int | None = None,
        migrate_record: RecordMigration = refuse_record_migration,
    ) -> None:
        self._path = Path(config.data_directory).resolve() / schema.DATABASE_FILENAME
        self._migrate_record = migrate_record
        self._corrections: CorrectionFile | None = None
        self._has_committed = self._has_failed_commit = self._uses_reserve = self._is_writable = False
        self._round_bytes = 0
        self._initialize_value_log()
        with ExitStack() as cleanup:
            with schema.translate_errors(str(self._path)):
                cleanup.enter_context(lock_data_directory(self._path.parent, lock_descriptor))
                ensure_temporary_directory(self._path.parent)
                disable_copy_on_write(self._path.parent)
                watermark = read_watermark(self._path.parent)
                self._prepare_file(watermark)
                self._reserve = Reserve(self._path.parent)
            cleanup.callback(self._reserve.allocate_space)  # Closing deletes the log and its index.
            cleanup.callback(self._create_empty_log)
            cleanup.callback(self._value_log.close)
            self._open_files = cleanup.enter_context(ExitStack())
            try:
                self._open_database()
            except CorruptStorageError:
                raise
            except StorageError as error:
                self._open_read_only()
                logger.warning("the database is read-only until the disk accepts a write: %s", error)
            super().__init__(self._connection, str(self._path))
            with schema.translate_errors(self._location):
                self._check_structure(reads_values=self._stored_version != schema.FORMAT_VERSION)
            self.check_manifest(watermark, config)
            self.manifest = self.load_manifest()
            if self._stored_version != schema.FORMAT_VERSION:
                self._write_with_reserve(partial(self._run_migration, migrate))
            if not self.manifest.owner:
                self._write_with_reserve(partial(self._update_manifest, owner=describe_owner(config)))
            with self._begin_transaction():
                self._check_totals()
                self._check_sample_count()
            self._recover_value_log()
            self.set_classes(config)
            if self.manifest.needs_vacuum:
                self._vacuum_database()
            self._cleanup = cleanup.pop_all()
        self._previous_round_manifest = self.manifest

    def write_commit(
        self, commit: Commit, withdrawn_count: int | None = None, pins_model: bool = False, uses_reserve: bool = False
    ) -> None:
        """Store a round. The first one, and one with `uses_reserve`, may use the reserved space."""
        commit_bytes = sum(len(value) for value in commit.records.values() if value)
        self._resize_log(commit_bytes + _estimate_logged_bytes(self._previous_round_manifest, self.manifest))
        self._previous_round_manifest = self.manifest
        if uses_reserve or not self._has_committed:
            self._write_with_reserve(partial(super().write_commit, commit, withdrawn_count, pins_model))
        else:
            super().write_commit(commit, withdrawn_count, pins_model)
        self._has_committed, self._commit_bytes = True, commit_bytes
        self._reserve.cover_commit(commit_bytes)

    def _prepare_lookup(self, keys: SampleKeys) -> None:
        """A row may be the sample of a postponed record."""
        if self.manifest.has_postponed_records and (file := self._corrections):
            if file.state_id and not file.is_deleted:
                self._merge_records(file, may_postpone=False)
            self._update_manifest(has_postponed_records=False)
        super()._prepare_lookup(keys)

    def _resize_log(self, round_bytes: int) -> None:
        """Let the log grow to `WAL_COMMIT_COUNT` such rounds, but only on a disk with far more free space."""
        # One round with few samples would otherwise cause a checkpoint.
        self._round_bytes = max(round_bytes, self._round_bytes - self._round_bytes // WAL_COMMIT_COUNT)
        with suppress(OSError, sqlite3.Error):
            size_bytes = min(WAL_COMMIT_COUNT * self._round_bytes, shutil.disk_usage(self._path).free // 16)
            page_count = min(max(size_bytes // schema.PAGE_BYTES, WAL_CHECKPOINT_PAGES), MAX_WAL_CHECKPOINT_PAGES)
            self._connection.execute(f"PRAGMA wal_autocheckpoint = {page_count}")
            self._connection.execute(f"PRAGMA journal_size_limit = {2 * page_count * schema.PAGE_BYTES}")

    def _write_with_reserve(self, write: Callable[[], ResultT]) -> ResultT:
        """Call `write`, which is one transaction, and move reserved space to the database's files if it needs that."""
        self._uses_reserve = True
        try:
            for _ in range(RESERVED_RETRY_COUNT):
                with suppress(StorageFullError):
                    try:
                        return write()
                    except DatabaseGrowthError:
                        self._refill_reserve()
                self._ensure_writable()
                with suppress(StorageFullError):
                    step_bytes = self._reserve.size_bytes // RESERVED_RETRY_COUNT
                    self._extend_file(self._log.descriptor, self._log.get_size() + step_bytes)
            return write()
        except StorageFullError:
            self._release_unused_pages()
            raise
        finally:
            self._uses_reserve = False
            self._reserve.allocate_space()

    def begin_deletion(self, selection: SampleSelection) -> int:
        """Delete the selected samples, if necessary with the reserved space, and return their number."""
        self._has_unerased_evictions = self.manifest.value_log_bytes > 0
        return self._write_with_reserve(partial(super().begin_deletion, selection))

    def _write_step(self, write: Callable[[float], ResultT], step_fraction: float) -> ResultT:
        """Change as many rows as the log has room for."""
        while step_fraction > MIN_STEP_FRACTION:
            with suppress(StorageFullError):
                return write(step_fraction)
            step_fraction /= 4
        return self._write_with_reserve(partial(write, step_fraction))

    def continue_deletion(self, step_fraction: float = 1.0) -> bool:
        """Also erase the copies of deleted samples and of replaced labels, once no row remains to be removed."""
        if self._write_step(super().continue_deletion, step_fraction) or self.save_corrections():
            return True
        if self.manifest.erased_sample_count < (withdrawn_count := self.manifest.withdrawn_sample_count):
            self._erase_corrected_labels()
            with schema.translate_errors(self._location):
                self._empty_log("RESTART")
                scrub_table(self._connection, self._descriptor, "samples")
                if self.manifest.has_missing_samples:  # Their histories have had labels.
                    scrub_table(self._connection, self._descriptor, "histories")
                self._erase_values()
                self._erase_log()
            self._write_with_reserve(partial(self._update_manifest, erased_sample_count=withdrawn_count))
        elif self._has_unerased_evictions:  # The deletion has selected no stored sample, so it waits for no reader.
            self._write_with_reserve(self._update_manifest)
            with schema.translate_errors(self._location):
                if not self._value_log.has_readers():
                    self._erase_values()
        self._has_unerased_evictions = False
        return self._continue_compaction()

    @property
    def needs_erasure(self) -> bool:
        """Whether `continue_deletion` or `erase_sketches` has work left."""
        return self.manifest.needs_erasure or bool(self._corrections and self.manifest.unsaved_corrections)

    def attach_corrections(self, path: Path) -> None:
        """Apply what an old copy of the store lacks of the `CorrectionFile` at `path`, and keep that file current."""
        file = CorrectionFile(path, self.manifest.owner, self._path, self._migrate_record)
        with self._begin_transaction() as manifest:
            has_own_records = bool(manifest.correction_version or list_source_names(self._connection))
        if not manifest.has_records_of(file.state_id):
            self._import_corrections(file, has_own_records)
        elif has_own_records and not file.state_id:
            with suppress(StorageError):  # The next start tries again.
                self._invalidate_records()
        self._corrections = file

    def _import_corrections(self, file: CorrectionFile, has_own_records: bool) -> None:
        source_names = file.load_source_names()

        def begin_import() -> None:
            with self._begin_write() as manifest:
                add_source_names(self._connection, source_names)
                for name in () if manifest.last_sequence else DIGEST_PARAMETERS:
                    setattr(manifest, name, getattr(file.parameters, name))

        def finish_import() -> None:
            with self._begin_write() as manifest:
                manifest.state_id = manifest.saved_state_id = file.state_id
                if is_changed and (counts := file.parameters.withdrawal_offsets):
                    manifest.continue_withdrawals(counts)
                if has_own_records:
                    manifest.mark_unsaved(0, manifest.last_sequence)

        self._write_with_reserve(begin_import)
        is_changed = self._merge_records(file, may_postpone=True)
        self._write_with_reserve(finish_import)

    def _merge_records(self, file: CorrectionFile, may_postpone: bool) -> bool:
        """Apply all records of `file`, and return whether the store lacked any.

        With `may_postpone`, a full disk only takes the corrections of the store's own samples.
        """
        with self._begin_transaction() as manifest:
            sequences = self._create_writer(manifest).map_id_hashes()
        is_changed, is_disk_full, copy_ids = False, False, list[str]()

        def apply_records(records: Sequence[SampleHistory]) -> bool:
            with self._begin_write() as manifest:
                writer = self._create_writer(manifest)
                is_changed = writer.apply_records(records, sequences, adds_absent=not is_disk_full)
                manifest.has_postponed_records |= is_disk_full
            copy_ids.extend(writer.copy_ids)
            return is_changed

        records, small_row_count = file.iterate_records(), math.ceil(MIN_STEP_FRACTION * CORRECTION_STEP_ROW_COUNT)
        while step := list(islice(records, CORRECTION_STEP_ROW_COUNT)):
            if any(record.has_unique_readings for record in step):
                self._index_samples()
            if not is_disk_full:
                try:
                    is_changed |= apply_records(step)
                    continue
                except StorageFullError:
                    if not may_postpone:
                        raise
                    is_disk_full = True
            for start in range(0, len(step), small_row_count):
                is_changed |= self._write_with_reserve(partial(apply_records, step[start : start + small_row_count]))
                self._write_step(super().continue_deletion, MIN_STEP_FRACTION)  # It frees pages for the next records.
        if copy_ids:
            logger.warning(
                "%d stored samples have the readings of samples that were deleted under other keys; delete them if "
                "they are copies: %.2000s",
                len(copy_ids),
                " ".join(copy_ids),
            )
        return is_changed

    def _index_samples(self) -> None:
        """Let a record find its copy among the samples with ids. A nearly full disk keeps its space for the records."""
        with suppress(OSError, StorageFullError):
            has_space = shutil.disk_usage(self._path).free >= INDEX_FREE_SPACE_RATIO * self._path.stat().st_size
            while has_space and self.extend_reading_index():
                pass

    def _create_writer(self, manifest: schema.Manifest) -> CorrectionWriter:
        return CorrectionWriter(self._connection, manifest, self._label_codec)

    def save_corrections(self) -> bool:
        """Copy some corrections to their file. Return False if none is left, or if a full disk postpones them."""
        if self._corrections and self._corrections.is_deleted:
            self._write_with_reserve(self._invalidate_records)
            self._corrections.state_id = 0
        if self._corrections is None or not self.manifest.unsaved_corrections:
            return False
        (first, last), *ranges = self.manifest.unsaved_corrections
        stop = min(first + CORRECTION_STEP_ROW_COUNT, last + 1)
        with self._begin_transaction() as manifest:
            records = list(self._create_writer(manifest).iterate_records(first, stop - 1))
            source_names = [] if first else list_source_names(self._connection)
        write = partial(self._corrections.write_records, records, manifest, source_names)
        try:  # The file keeps the space that it takes, and a start needs the reserve.
            self._reserve.retry_write(write, kept_bytes=self._reserve.size_bytes * 3 // 4)
        except StorageFullError as error:  # A deletion must work on a full disk.
            logger.warning("until the disk has space, a restore would undo the latest corrections: %s", error)
            return False
        finally:
            self._reserve.allocate_space()
        ranges = [(stop, last), *ranges] if stop <= last else ranges
        self._write_with_reserve(
            partial(self._update_manifest, unsaved_corrections=ranges, saved_state_id=manifest.state_id)
        )
        return True

    def _invalidate_records(self) -> None:
        """Make `save_corrections` write every record again. Sequence 0 stands for the names of the sources."""
        with self._begin_write() as manifest:
            manifest.mark_unsaved(0, manifest.last_sequence)

    def _erase_corrected_labels(self) -> None:
        """Replace at least the records that hold withdrawn labels, if a full disk has postponed the others."""
        if (file := self._corrections) is None or not file.state_id:
            return
        with self._begin_transaction() as manifest:
            writer = self._create_writer(manifest)
            unsaved = (record for bounds in manifest.unsaved_corrections for record in writer.iterate_records(*bounds))
            outdated = []
            while step := {record.get_record_id(): record for record in islice(unsaved, CORRECTION_STEP_ROW_COUNT)}:
                for record_id, saved in file.load_records(step).items():
                    if saved.missing_content and saved.missing_content != step[record_id].missing_content:
                        outdated.append(step[record_id])
        if outdated:
            try:
                self._reserve.retry_write(partial(file.write_records, outdated, manifest, []))
            finally:
                self._reserve.allocate_space()
        file.erase_old_copies()

    def check_readers(self) -> None:
        """Raise `ActiveReaderError` if a reader would block an erasure. That shows only after a write."""
        self._update_manifest()
        with schema.translate_errors(self._location):
            self._empty_log("RESTART")

    def erase_sketches(self, rewrite_models: Callable[[], None]) -> None:
        """Call `rewrite_models` if saved models may hold sketches of withdrawn samples. It may use the reserve."""
        if self.manifest.has_stale_sketches is not False:
            try:
                self._reserve.retry_write(rewrite_models)
            except StorageFullError:
                self._refill_reserve()
                self._reserve.retry_write(rewrite_models)
            finally:
                self._reserve.allocate_space()
            self._write_with_reserve(partial(self._update_manifest, has_stale_sketches=False))

    def close(self) -> None:
        """Close the database and release the directory."""
        with suppress(StorageError):
            self._discard_failed_commit()
            if self._tail_row_count:
                self._commit_tail()
        self._cleanup.close()

    def _prepare_file(self, watermark: int) -> None:
        """Create the database if the directory never had one."""
        log_path = Path(f"{self._path}-wal")
        has_log = log_path.exists() and log_path.stat().st_size > 0
        if not self._path.exists():
            if watermark or has_log:
                raise CorruptStorageError("the file is missing from a data directory that had one")
            _create_database(self._path)
        if not has_log and _is_last_page_truncated(self._path):
            raise CorruptStorageError("the file ends inside a page")
        if not watermark:
            create_missing_file(self._path.with_name(WATERMARK_FILENAME), self._path)
            sync_path(self._path.parent)

    def _open_database(self) -> None:
        """Open the database for writing, and add its files to `_open_files`."""
        try:
            with ExitStack() as cleanup:
                # Closing any descriptor of a file releases the process's locks on it, so these outlive SQLite's.
                descriptors = cleanup.enter_context(ExitStack())
                with schema.translate_errors(str(self._path)):
                    self._descriptor = os.open(self._path, os.O_RDWR)
                descriptors.callback(os.close, self._descriptor)
                connection = cleanup.enter_context(
                    closing(self._reserve.retry_write(self._open_connection, INDEX_BYTES))
                )
                with schema.translate_errors(str(self._path)):
                    self._log = descriptors.enter_context(closing(WriteAheadLog(self._path)))
                self._open_files.enter_context(cleanup.pop_all())
        finally:
            self._reserve.allocate_space()
        self._connection, self._is_writable = connection, True

    def _open_read_only(self) -> None:
        """The lock on the directory excludes other writers, so this connection needs no locks of its own."""
        with schema.translate_errors(str(self._path)):
            self._connection = self._open_files.enter_context(closing(connect_without_writes(self._path)))
            self._stored_version = read_format_version(self._connection, str(self._path))

    def _ensure_writable(self) -> None:
        """Replace a read-only connection, or raise `StorageError`."""
        if not self._is_writable:
            self._open_files.close()  # Closing it later would release the new connection's locks.
            try:
                self._open_database()
            except StorageError:
                self._open_read_only()
                raise

    def _create_empty_log(self) -> None:
        """A backup that is copied over a data directory then replaces its log, which SQLite would otherwise apply."""
        with suppress(OSError):
            create_missing_file(Path(f"{self._path}-wal"), self._path)

    def _open_connection(self) -> schema.StoreConnection:
        """Return a configured connection, which has created the log and its index."""
        with schema.translate_errors(str(self._path)), ExitStack() as cleanup:
            for suffix in ("-wal", "-shm"):  # SQLite would not report that a lack of space prevents their creation.
                create_missing_file(Path(f"{self._path}{suffix}"), self._path)
            connection = cleanup.enter_context(closing(connect_database(f"{self._path.as_uri()}?mode=rw")))
            self._stored_version = read_format_version(connection, str(self._path))
            connection.executescript(
                f"""
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = FULL;
                PRAGMA secure_delete = ON;
                PRAGMA wal_autocheckpoint = {WAL_CHECKPOINT_PAGES};
                PRAGMA journal_size_limit = {WAL_SIZE_LIMIT_BYTES};
                PRAGMA user_version;
                """
            )
            cleanup.pop_all()
        return attach_value_log(connection, self._path)

    def _run_migration(self, migrate: schema.Migration) -> None:
        with self._begin_write() as manifest:
            migrate(self._connection, manifest)

    def _vacuum_database(self) -> None:
        """Erase the removed samples in free pages. A failure does not prevent a start."""
        try:
            with schema.translate_errors(self._location):
                try:
                    self._connection.executescript("PRAGMA temp_store = DEFAULT; VACUUM")
                finally:
                    self._empty_log()
            self._update_manifest(needs_vacuum=False)
        except CorruptStorageError:
            raise
        except StorageError as error:
            logger.warning("copies of deleted samples may remain on the disk until the next start: %s", error)

    def _erase_log(self) -> None:
        """Overwrite a log that `_empty_log` has restarted. Another program could take the space of a truncated one."""
        old_header = self._log.read_header()
        self._write_with_reserve(self._update_manifest)
        if old_header.frame_count and self._log.read_header().salt == old_header.salt:
            raise ActiveReaderError(f"{self._location}: another process is reading the write-ahead log")
        self._log.erase_unused_frames()

    def _empty_log(self, mode: str = "TRUNCATE") -> None:
        """Move the log's pages to the database, in checkpoint `mode`. Waiting for a reader would delay commits."""
        self._ensure_writable()
        self._connection.rollback()  # The next write repeats the tail.
        self._connection.execute("PRAGMA busy_timeout = 0")
        try:
            if self._connection.execute(f"PRAGMA wal_checkpoint({mode})").fetchone()[0]:
                raise ActiveReaderError(f"{self._location}: another process is reading the write-ahead log")
        finally:
            self._connection.execute(f"PRAGMA busy_timeout = {round(1000 * BUSY_TIMEOUT_SECONDS)}")

    def _refill_reserve(self) -> None:
        """Allocate the reserve, with the log's space if the disk is full. A failure is not that of the last write."""
        self._reserve.allocate_space()
        with suppress(OSError, sqlite3.Error, StorageError):
            if self._reserve.get_allocated_bytes() < self._reserve.size_bytes:
                self._empty_log()
                self._reserve.allocate_space()

    def _extend_file(self, descriptor: int, size_bytes: int) -> None:
        """Allocate space at the end of a file, up to `size_bytes`. SQLite ignores zeros after its content."""
        allocate = schema.translate_errors(self._location)(partial(os.posix_fallocate, descriptor))
        start = os.fstat(descriptor).st_size
        if self._uses_reserve:
            for offset in range(start, size_bytes, STEP_BYTES):
                self._reserve.retry_write(partial(allocate, offset, min(STEP_BYTES, size_bytes - offset)))
        elif start < size_bytes:
            allocate(start, size_bytes - start)

    def _allocate_new_pages(self) -> None:
        (page_count,) = self._connection.execute("PRAGMA page_count").fetchone()
        try:
            self._extend_file(self._descriptor, page_count * schema.PAGE_BYTES)
        except StorageFullError as error:
            raise DatabaseGrowthError(str(error)) from error

    def _release_unused_pages(self) -> None:
        """Free the space of a refused transaction. Even a failed allocation keeps the blocks that it got."""
        with suppress(OSError, sqlite3.Error):
            size_bytes = self._connection.execute("PRAGMA page_count").fetchone()[0] * schema.PAGE_BYTES
            if self._is_writable and not self._has_failed_commit and os.fstat(self._descriptor).st_size > size_bytes:
                os.ftruncate(self._descriptor, size_bytes)

    def _commit_write(self, manifest: schema.Manifest) -> None:
        initial_bytes = os.fstat(self._descriptor).st_size
        try:
            self._allocate_new_pages()
            super()._commit_write(manifest)
        except (sqlite3.Error, StorageError) as error:
            self._connection.rollback()
            if not self._uses_reserve:  # Otherwise the retry needs the space.
                with suppress(OSError):
                    os.ftruncate(self._descriptor, initial_bytes)
            # After a failed write, the log lacks the transaction's last frame.
            write_error_codes = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE)
            self._has_failed_commit = (
                isinstance(error, sqlite3.Error) and error.sqlite_errorcode not in write_error_codes
            )
            self._discard_failed_commit()
            raise
        self._tail_row_count = self._tail_bytes = 0
        self._write_watermark()

    def _discard_failed_commit(self) -> None:
        """Remove a failed commit from its log. If the disk refuses that too, the error says what is unknown."""
        event = "a restart"
        try:
            self._value_log.discard_refused_addition()
            if self._has_failed_commit:
                self._log.discard_uncommitted_frames()
                self._has_failed_commit, event = False, "a power cut"
                os.fsync(self._log.descriptor)
        except OSError as error:
            raise StorageError(
                f"{self._location}: {error.strerror}; until the disk accepts a write, "
                f"{event} may still apply the last refused change"
            ) from error

    @contextmanager
    def _begin_transaction(self, mode: str = "DEFERRED") -> Iterator[schema.Manifest]:
        self._discard_failed_commit()  # No read may return a state that a restart would contradict.
        if mode == "IMMEDIATE":
            self._ensure_writable()
        try:
            with super()._begin_transaction(mode) as manifest:
                yield manifest
        except StorageFullError:
            # The next transaction reuses the log's space from its start. That of a large one is freed.
            with suppress(OSError, sqlite3.Error, StorageError):
                self._connection.execute("PRAGMA wal_checkpoint(PASSIVE)")
                if self._log.get_size() > WAL_SIZE_LIMIT_BYTES and not self._uses_reserve:
                    self._empty_log()
            raise


def _estimate_logged_bytes(earlier: schema.Manifest, later: schema.Manifest) -> int:
    """Return the most that new samples have added to the write-ahead log between two manifests."""
    row_count = later.last_sequence - earlier.last_sequence
    sample_bytes = row_count * later.sample_bytes // max(later.sample_count, 1)
    transaction_count = min(later.transaction_count - earlier.transaction_count, row_count)
    return WAL_BYTES_PER_SAMPLE_BYTE * sample_bytes + WAL_BYTES_PER_TRANSACTION * transaction_count


def _is_last_page_truncated(path: Path) -> bool:
    """A partial page beyond the header's page count is harmless: a failed allocation or a kill has left it."""
    if (size_bytes := path.stat().st_size) % schema.PAGE_BYTES == 0:
        return False
    with path.open("rb") as file:
        file.seek(_PAGE_COUNT_OFFSET)
        return not 0 < int.from_bytes(file.read(4)) * schema.PAGE_BYTES <= size_bytes


def _create_database(path: Path) -> None:
    """Create the file atomically, so that an empty or partial database always means damage."""
    temporary_path = path.with_suffix(".new")
    temporary_path.unlink(missing_ok=True)
    temporary_path.touch(mode=0o600)
    with MemoryStore() as empty_store:
        empty_store.write_copy(temporary_path)
    sync_path(temporary_path)
    temporary_path.rename(path)
    sync_path(path.parent)
    with suppress(PermissionError):  # A directory that may not be listed cannot be opened for syncing.
        sync_path(path.parent.parent)
