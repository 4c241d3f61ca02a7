"""Erases the copies of deleted samples and replaced labels, after the correction itself is durable."""

import time

from sheafmesh.runtime.daemon.model_archive import ModelArchive
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import ActiveReaderError, CorruptStorageError, StorageError

# A correction's answer waits this long for a reader of the database to finish, or for the disk to recover.
ERASURE_TIMEOUT_SECONDS = 30.0
RETRY_INTERVAL_SECONDS = 0.25


class Erasure:
    """One attempt, in steps between which commits can run. It fails after `timeout_seconds` without progress."""

    def __init__(self, store: DiskStore, archive: ModelArchive, timeout_seconds: float | None = None) -> None:
        self._store = store
        self._archive = archive
        self._timeout_seconds = ERASURE_TIMEOUT_SECONDS if timeout_seconds is None else timeout_seconds
        self._progress_time = time.monotonic()

    def poll_readers(self) -> float | None:
        """Before a relabelling, return the seconds until the next poll, or None once no reader would block it."""
        try:
            self._store.check_readers()
        except ActiveReaderError as error:
            if time.monotonic() - self._progress_time < self._timeout_seconds:
                return RETRY_INTERVAL_SECONDS
            raise StorageError(f"{error}, which prevents an erasure; no label has changed") from error
        return None

    def run_step(self, waits_for_readers: bool = False) -> float | None:
        """Return the seconds until the next step is due, or None once no copy remains.

        With `waits_for_readers`, the timeout applies only to faults of the disk.
        """
        try:
            try:
                has_rows = self._store.continue_deletion()
            finally:
                self._store.erase_sketches(self._archive.erase_sketches)
        except CorruptStorageError:
            raise
        except StorageError as error:
            is_waiting = waits_for_readers and isinstance(error, ActiveReaderError)
            if is_waiting or time.monotonic() - self._progress_time < self._timeout_seconds:
                return RETRY_INTERVAL_SECONDS
            raise build_erasure_error(error) from error
        self._progress_time = time.monotonic()
        return 0.0 if has_rows else None


def build_erasure_error(error: StorageError) -> StorageError:
    """Return `error` with the note that the correction has taken effect."""
    return type(error)(f"{error}; the samples are changed, but old copies stay on the disk until the node erases them")
