"""Storage failures. After any of them, the operation that raised it has changed nothing."""


class StorageError(Exception):
    """A read or a write failed."""


class CorruptStorageError(StorageError):
    """The stored data is damaged, truncated, or older than what was acknowledged."""


class DirectoryLockedError(StorageError):
    """Another process uses the data directory."""


class StorageFullError(StorageError):
    """The disk is full, or the samples would exceed `sample_limit_bytes`."""


class SampleConflictError(StorageError):
    """A sample id is already stored with different content."""
