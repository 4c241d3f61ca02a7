"""A process's table of file descriptors."""

import fcntl
import os
import resource
import sys
from pathlib import Path


def open_standard_descriptors() -> None:
    """Give /dev/null to each closed one of 0 to 2, so that no socket or file takes its number and gets log lines."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
    sys.stdout = sys.stdout or os.fdopen(1, "w", closefd=False)
    sys.stderr = sys.stderr or os.fdopen(2, "w", closefd=False)


def reserve_descriptors(count: int) -> None:
    """Grow the table to `count` entries, or to the process's limit. Call it before starting threads.

    Linux doubles the table on demand, and in a process with threads each doubling blocks the caller for about 40 ms.
    """
    count = min(count, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    with Path(os.devnull).open() as file:
        os.close(fcntl.fcntl(file, fcntl.F_DUPFD, count - 1))
