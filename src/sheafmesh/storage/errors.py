"""Storage failures. The operation that raised one has changed nothing, unless the message says otherwise."""

import errno


class StorageError(Exception):
    """A read or a write failed."""


class CorruptStorageError(StorageError):
    """The stored data is damaged, truncated, or older than what was acknowledged."""


class DirectoryLockedError(StorageError):
    """Another process uses the data directory."""


class ActiveReaderError(StorageError):
    """Another process reads a state of the database whose pages an erasure must overwrite."""


class ConcurrentWriteError(StorageError):
    """Another process has changed a database while it was read without locks."""


class StorageFullError(StorageError):
    """The disk is full, or the samples would exceed `sample_limit_bytes`."""


class DatabaseGrowthError(StorageFullError):
    """The disk has room for a transaction in the write-ahead log, but not for its copy in the database as well."""


class SampleConflictError(StorageError):
    """The id of row `row_index` is already stored with different content."""

    def __init__(self, row_index: int, sample_id: str, remedy: str = "") -> None:
        super().__init__(f"row {row_index}: id {sample_id!r} already names a different sample{remedy}")
        self.row_index = row_index


class AmbiguousSampleError(StorageError):
    """A row without an id may be a new sample or a known one. `reason` names the options that decide it."""

    def __init__(self, row_index: int, reason: str) -> None:
        super().__init__(f"row {row_index}: {reason}")


class SelectionSizeError(StorageError):
    """Only the first `row_count` of the selected samples fit the size limit."""

    def __init__(self, row_count: int) -> None:
        super().__init__(f"the samples exceed the size limit; page with after and limit={row_count}")


class UnknownSampleError(StorageError):
    """No stored sample has the id."""

    def __init__(self, sample_id: str) -> None:
        super().__init__(f"no stored sample has the id {sample_id!r:.140}")


def select_error_type(error: OSError) -> type[StorageError]:
    """Return the type that reports `error`."""
    return StorageFullError if error.errno in (errno.ENOSPC, errno.EDQUOT) else StorageError
