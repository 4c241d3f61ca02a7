"""File system calls that the store, enrolment and the testbed share."""

import array
import fcntl
import os
import secrets
import sqlite3
import struct
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import IO

from sheafmesh.storage.errors import DirectoryLockedError, select_error_type

PRIVATE_MODE = 0o600
# FS_IOC_GETFLAGS, FS_IOC_SETFLAGS and FS_NOCOW_FL of linux/fs.h.
_GET_FLAGS_REQUEST = 0x8000_6601 | struct.calcsize("l") << 16
_SET_FLAGS_REQUEST = 0x4000_6602 | struct.calcsize("l") << 16
_NO_COPY_ON_WRITE_FLAG = 0x0080_0000
_GET_GENERATION_REQUEST = 0x8000_7601 | struct.calcsize("l") << 16  # FS_IOC_GETVERSION


def sync_path(path: Path) -> None:
    """Make a file's content, or a directory's entries, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def disable_copy_on_write(path: Path) -> None:
    """Let Btrfs overwrite an empty file, or a directory's later files, in place. Other file systems refuse the flag.

    Otherwise every overwrite needs free space, and one through a memory map ends the process with SIGBUS.
    """
    with suppress(OSError):
        descriptor, flags = os.open(path, os.O_RDONLY), array.array("i", [0])
        try:
            fcntl.ioctl(descriptor, _GET_FLAGS_REQUEST, flags)
            if not flags[0] & _NO_COPY_ON_WRITE_FLAG:
                fcntl.ioctl(descriptor, _SET_FLAGS_REQUEST, array.array("i", [flags[0] | _NO_COPY_ON_WRITE_FLAG]))
        finally:
            os.close(descriptor)


def read_file_id(path: Path) -> int:
    """Return a number that changes if another file replaces `path`. The generation tells reused inodes apart."""
    descriptor, generation = os.open(path, os.O_RDONLY | os.O_NONBLOCK), array.array("l", [0])
    try:
        with suppress(OSError):  # tmpfs and overlayfs have none.
            fcntl.ioctl(descriptor, _GET_GENERATION_REQUEST, generation)
        return (os.fstat(descriptor).st_ino ^ generation[0] << 31) % 2**63
    finally:
        os.close(descriptor)


def copy_owner(reference_path: Path, path: Path) -> None:
    """Give `path` the owner of `reference_path` if that exists and the process may, since root may run a command."""
    with suppress(OSError):
        status = reference_path.stat()
        os.chown(path, status.st_uid, status.st_gid, follow_symlinks=False)


def create_missing_file(path: Path, reference_path: Path) -> None:
    """Create `path` with `PRIVATE_MODE` and the owner of `reference_path`. An existing file is not even opened."""
    with suppress(FileExistsError):
        path.touch(PRIVATE_MODE, exist_ok=False)
        copy_owner(reference_path, path)


def lock_directory(directory: Path) -> int | None:
    """Return a descriptor that holds an exclusive lock until it is closed, or None if `directory` is already locked."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        return None
    return descriptor


@contextmanager
def lock_data_directory(directory: Path, held_descriptor: int | None = None) -> Iterator[int]:
    """Create `directory` and yield a descriptor that locks it, or raise `StorageError`. Child processes share the lock.

    `held_descriptor` is from an enclosing call. It is used unless `directory` has been replaced since then.
    """
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        is_held = held_descriptor is not None and os.path.samestat(os.fstat(held_descriptor), directory.stat())
        descriptor = os.dup(held_descriptor) if held_descriptor is not None and is_held else lock_directory(directory)
    except OSError as error:
        raise select_error_type(error)(f"data_directory {directory}: {error}") from error
    if descriptor is None:
        raise DirectoryLockedError(f"data_directory {directory} is in use by another process")
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def ensure_temporary_directory(fallback_directory: Path) -> None:
    """Give PyTorch and SQLite `fallback_directory` if the process has no writable one, as under a read-only root."""
    try:
        tempfile.gettempdir()
    except FileNotFoundError:
        if os.access(fallback_directory, os.W_OK):
            os.environ["TMPDIR"] = name = str(fallback_directory.resolve())
            with closing(sqlite3.connect(":memory:")) as connection:  # SQLite has read the environment already.
                connection.execute("PRAGMA temp_store_directory = '{}'".format(name.replace("'", "''")))


def replace_file(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Write `path` so that a concurrent reader, or one after a power loss, finds the old content or the new."""
    with _open_replacement(temporary_path := path.with_suffix(".new"), path, mode) as file:
        copy_owner(path, temporary_path)
        file.write(content)


def write_output_file(path: Path, content: bytes) -> None:
    """Write `content` through `open_output_file`."""
    with open_output_file(path) as file:
        file.write(content)


@contextmanager
def open_output_file(path: Path) -> Iterator[IO[bytes]]:
    """Replace a file that the user names, durably and with `PRIVATE_MODE`. No other file of the user changes."""
    if path.exists() and not path.is_file():
        with path.open("wb") as device:
            yield device
        return
    path = path.resolve()
    _delete_abandoned_outputs(path.parent)
    try:
        with _open_replacement(path.with_name(f".sheafmesh-{secrets.token_hex(8)}.new"), path, PRIVATE_MODE) as file:
            with suppress(OSError):  # A network file system may have no locks.
                fcntl.flock(file, fcntl.LOCK_EX)
            yield file
        sync_path(path.parent)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from error


def _delete_abandoned_outputs(directory: Path) -> None:
    """A killed command leaves its temporary file, which may hold samples. A running one locks it before it writes."""
    for path in directory.glob(f".sheafmesh-{'[0-9a-f]' * 16}.new"):
        with suppress(OSError), path.open("rb") as file:
            if os.fstat(file.fileno()).st_size:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                path.unlink()


@contextmanager
def _open_replacement(temporary_path: Path, path: Path, mode: int) -> Iterator[IO[bytes]]:
    temporary_path.unlink(missing_ok=True)
    try:
        with os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
            temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
