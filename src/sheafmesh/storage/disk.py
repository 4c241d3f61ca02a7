"""The store in a data directory: exclusive ownership, atomic creation and the checks at start-up.

SQLite treats a missing, truncated or damaged write-ahead log as an interrupted transaction, and silently opens an
older state. So a separate file holds a watermark, the transaction count after the last durable transaction. It is
written after that transaction and never synced, so it is a lower bound: a database below it has lost data.

Only opening the database and the first commit may use the reserved space (`reserve.py`). On a full disk, that commit
returns the write-ahead log's space to the reserve, so a start costs only the growth of the database.

SQLite overwrites deleted rows with zeros, but keeps copies in the write-ahead log until that is emptied, and now and
then in the unused middle of a page that a row has left (`scrubbing.py`). A deletion ends only once both are erased.
"""

import logging
import os
import shutil
import sqlite3
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from sheafmesh.config import NodeConfig
from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError, DirectoryLockedError, StorageError
from sheafmesh.storage.files import lock_directory, sync_path
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.reader import connect_database, read_format_version
from sheafmesh.storage.reserve import Reserve
from sheafmesh.storage.scrubbing import scrub_table
from sheafmesh.storage.store import Store
from sheafmesh.storage.types import Commit

logger = logging.getLogger(__name__)

WATERMARK_FILENAME = "node.watermark"
WAL_CHECKPOINT_PAGES = 512
WAL_SIZE_LIMIT_BYTES = 2 * 2**20
# The count and its negation: a torn write fails the comparison and is ignored.
_WATERMARK = struct.Struct("<qq")


class DiskStore(Store):
    """Lock `config.data_directory`, then open, check and migrate its database, or create one if it never had any.

    `manifest` is that of the last durable transaction. It is replaced, never modified, so any thread may read it.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._path = Path(config.data_directory).resolve() / schema.DATABASE_FILENAME
        self._has_committed = False
        with ExitStack() as cleanup:
            with schema.translate_errors(str(self._path)):
                cleanup.callback(os.close, _lock_data_directory(self._path.parent))
                self._reserve = Reserve(self._path.parent)
            with self._reserve.release_space():
                watermark = self._open_database(cleanup)
                self._check_manifest(f"{config.id} of fleet {config.fleet.authority_key}", watermark)
                if self._format_version < schema.FORMAT_VERSION:
                    self._migrate_tables(self._format_version, (*config.sensors, *config.tasks))
                    self.manifest = self.load_manifest()
            self._resume_deletion()
            self._cleanup = cleanup.pop_all()

    def write_commit(self, commit: Commit) -> None:
        """Store a round. The first one may use the reserved space."""
        if self._has_committed:
            super().write_commit(commit)
        else:
            with self._reserve.release_space():
                super().write_commit(commit)
                self._has_committed = True
                self._reclaim_log_space()
        self._reserve.cover_commit(sum(len(value) for value in commit.records.values() if value))

    def continue_deletion(self) -> bool:
        """Also erase the copies of deleted samples and of replaced labels, once no sample remains to be deleted."""
        if super().continue_deletion():
            return True
        if self.manifest.erased_sample_count < self.manifest.withdrawn_sample_count:
            with schema.translate_errors(self._location):
                self._empty_log()
                scrub_table(self._connection, self._descriptor, "samples")
            with self._begin_write() as manifest:
                manifest.erased_sample_count = manifest.withdrawn_sample_count
        return False

    def close(self) -> None:
        """Close the database and release the directory."""
        self._cleanup.close()

    def _open_database(self, cleanup: ExitStack) -> int:
        """Open or create the database, add its files to `cleanup`, and return the watermark, or 0 if there is none."""
        path = self._path
        with schema.translate_errors(str(path)):
            self._watermark_descriptor = os.open(path.with_name(WATERMARK_FILENAME), os.O_RDWR | os.O_CREAT, 0o600)
            cleanup.callback(os.close, self._watermark_descriptor)
            watermark = self._read_watermark()
            has_log = Path(f"{path}-wal").exists()
            if not path.exists():
                if watermark or has_log:
                    raise CorruptStorageError("the file is missing from a data directory that had one")
                _create_database(path)
            if not has_log and path.stat().st_size % schema.PAGE_BYTES:
                raise CorruptStorageError("the file ends inside a page")
            # Closing any descriptor of the file releases the process's locks on it, so this one outlives SQLite's.
            self._descriptor = os.open(path, os.O_RDWR)
            cleanup.callback(os.close, self._descriptor)
            super().__init__(connect_database(f"{path.as_uri()}?mode=rw"), str(path))
            cleanup.callback(self._reserve.allocate_space)  # Closing deletes the log and its index.
            cleanup.callback(self._connection.close)
            self._configure_database()
        return watermark

    def _resume_deletion(self) -> None:
        """Finish an interrupted deletion, and erase those of earlier releases. A failure does not prevent a start."""
        try:
            while self.continue_deletion():
                pass
            if self.manifest.needs_vacuum:
                with schema.translate_errors(self._location):
                    try:
                        self._connection.execute("VACUUM")
                    finally:
                        self._empty_log()
                with self._begin_write() as manifest:
                    manifest.needs_vacuum = False
        except CorruptStorageError:
            raise
        except StorageError as error:
            logger.warning("copies of deleted samples may remain on the disk until the next start: %s", error)

    def _empty_log(self) -> None:
        if self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
            raise StorageError(f"{self._location}: another process is reading the write-ahead log")

    def _reclaim_log_space(self) -> None:
        """Empty the write-ahead log if the reserve needs its space, and the database has room for its pages."""
        # The commit is durable, so a failure here must not be reported as the commit's.
        with suppress(OSError, sqlite3.Error):
            page_count = self._connection.execute("PRAGMA page_count").fetchone()[0]
            growth_bytes = page_count * schema.PAGE_BYTES - self._path.stat().st_size
            if growth_bytes <= shutil.disk_usage(self._path).free < self._reserve.size_bytes:
                self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def _configure_database(self) -> None:
        self._format_version = read_format_version(self._connection, self._location)
        problem = self._connection.execute("PRAGMA integrity_check(1)").fetchone()[0]
        if problem != "ok":
            raise CorruptStorageError(" ".join(problem.split()))
        self._connection.executescript(
            f"""
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            PRAGMA secure_delete = ON;
            PRAGMA wal_autocheckpoint = {WAL_CHECKPOINT_PAGES};
            PRAGMA journal_size_limit = {WAL_SIZE_LIMIT_BYTES};
            """
        )

    def _check_manifest(self, owner: str, watermark: int) -> None:
        """Raise if the database lost transactions or has another owner; claim a new database for `owner`."""
        with self._begin_transaction() as manifest:
            if manifest.transaction_count < watermark:
                raise CorruptStorageError(f"it holds {manifest.transaction_count} of {watermark} durable transactions")
        if not manifest.owner:
            with self._begin_write() as manifest:
                manifest.owner = owner
        self.manifest = manifest
        if manifest.owner != owner:
            raise StorageError(f"{self._location} belongs to node {manifest.owner}, not to node {owner}")

    def _read_watermark(self) -> int:
        data = os.pread(self._watermark_descriptor, _WATERMARK.size, 0)
        count, negated_count = _WATERMARK.unpack(data.ljust(_WATERMARK.size, b"\0"))
        return count if count > 0 and count == -negated_count else 0

    @contextmanager
    def _begin_write(self) -> Iterator[schema.Manifest]:
        with super()._begin_write() as manifest:
            yield manifest
        self.manifest = manifest
        # The transaction is durable, and the previous watermark remains a valid lower bound if this write fails.
        with suppress(OSError):
            count = manifest.transaction_count
            os.pwrite(self._watermark_descriptor, _WATERMARK.pack(count, -count), 0)


def _lock_data_directory(directory: Path) -> int:
    """Create `directory` and return the descriptor that locks it. The lock ends with the process."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = lock_directory(directory)
    if descriptor is None:
        raise DirectoryLockedError(f"data_directory {directory} is in use by another process")
    return descriptor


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
