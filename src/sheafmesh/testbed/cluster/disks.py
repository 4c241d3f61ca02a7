"""Disk faults, applied from outside the node and without privileges."""

import ctypes
import fcntl
import mmap
import os
import resource
import shutil
import signal
import tempfile
from contextlib import suppress
from pathlib import Path

from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.schema import DATABASE_FILENAME
from sheafmesh.testbed.cluster.processes import libc

_SYS_CACHESTAT = 451


def discard_unsynced_writes(data_directory: Path) -> int:
    """Destroy what a killed node wrote but had not synced, and return the number of pages destroyed.

    The page cache knows which pages are dirty, but not what they held before, so they are zeroed. The first page of
    each dirty run is kept: it may also hold synced bytes, and a real power loss may keep any page too.
    """
    page_count = 0
    for path in filter(Path.is_file, data_directory.rglob("*")):
        # SQLite rebuilds this index after a crash, and a reader may have it mapped.
        if path.name.endswith("-shm"):
            continue
        with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            descriptor, size = file.fileno(), path.stat().st_size
            offsets = range(0, size if _count_dirty_pages(descriptor, 0, 0) else 0, mmap.PAGESIZE)
            dirty_offsets = {offset for offset in offsets if _count_dirty_pages(descriptor, offset, mmap.PAGESIZE)}
            for offset in dirty_offsets:
                if offset - mmap.PAGESIZE in dirty_offsets:
                    os.pwrite(descriptor, bytes(min(mmap.PAGESIZE, size - offset)), offset)
                    page_count += 1
    return page_count


def can_detect_unsynced_writes(directory: Path) -> bool:
    """Return whether the kernel (Linux 6.5 or later) and the file system of `directory` report dirty pages."""
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        file.write(b"0")
        return _count_dirty_pages(file.fileno(), 0, 0) > 0


def arm_kill_on_write(data_directory: Path, process_id: int) -> int:
    """Make the kernel send SIGKILL to `process_id` during the next write to a file of `data_directory`.

    Closing the returned descriptor disarms it. Raise `OSError` if the kernel lacks dnotify.
    """
    descriptor = os.open(data_directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETOWN, process_id)
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(descriptor, fcntl.F_NOTIFY, fcntl.DN_MODIFY)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def set_disk_full(process_id: int, is_full: bool) -> None:
    """Make every file write of the process fail, or succeed again, through its file size limit."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with suppress(ProcessLookupError):
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, limits[1]) if is_full else limits)


def copy_database(data_directory: Path, copy_directory: Path) -> None:
    """Make `copy_directory` a consistent backup of `data_directory`, whose node may be running."""
    erase_directory(copy_directory)
    copy_directory.mkdir()
    if (data_directory / DATABASE_FILENAME).exists():
        with open_reader(data_directory) as reader:
            reader.copy_database(copy_directory / DATABASE_FILENAME)


def erase_directory(directory: Path) -> None:
    """Remove `directory` atomically, so that a concurrent reader cannot leave a file in it."""
    if directory.exists():
        with tempfile.TemporaryDirectory(dir=directory.parent, ignore_cleanup_errors=True) as temporary_directory:
            directory.rename(Path(temporary_directory) / directory.name)


def replace_directory(directory: Path, copy_directory: Path | None) -> None:
    """Erase `directory`, then fill it from `copy_directory`, if there is one."""
    erase_directory(directory)
    if copy_directory is not None and copy_directory.exists():
        shutil.copytree(copy_directory, directory)


def _count_dirty_pages(descriptor: int, offset: int, length: int) -> int:
    """Return the dirty pages of a file range by cachestat(2), or 0 without that call. A `length` of 0 means all."""
    statistics = (ctypes.c_uint64 * 5)()
    libc.syscall(_SYS_CACHESTAT, descriptor, (ctypes.c_uint64 * 2)(offset, length), statistics, 0)
    return int(statistics[1])
