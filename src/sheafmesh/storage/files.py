"""File system calls that the store, enrolment and the testbed share."""

import fcntl
import os
import secrets
from pathlib import Path

PRIVATE_MODE = 0o600


def sync_path(path: Path) -> None:
    """Make a file's content, or a directory's entries, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def lock_directory(directory: Path) -> int | None:
    """Return a descriptor that holds an exclusive lock until it is closed, or None if `directory` is already locked."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        return None
    return descriptor


def replace_file(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Write `path` so that a concurrent reader, or one after a power loss, finds the old content or the new."""
    _write_and_rename(path.with_suffix(".new"), path, content, mode)


def write_output_file(path: Path, content: bytes) -> None:
    """Replace a file that the user names, durably and with `PRIVATE_MODE`. No other file in its directory changes."""
    if path.exists() and not path.is_file():  # A pipe or a device.
        path.write_bytes(content)
        return
    path = path.resolve()
    try:
        _write_and_rename(path.with_name(f".sheafmesh-{secrets.token_hex(8)}.new"), path, content, PRIVATE_MODE)
        sync_path(path.parent)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from error


def _write_and_rename(temporary_path: Path, path: Path, content: bytes, mode: int) -> None:
    temporary_path.unlink(missing_ok=True)
    try:
        with os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
