"""The size of a process's table of file descriptors."""

import fcntl
import os
import resource
from pathlib import Path


def reserve_descriptors(count: int) -> None:
    """Grow the table to `count` entries, or to the process's limit. Call it before starting threads.

    Linux doubles the table on demand, and in a process with threads each doubling blocks the caller for about 40 ms.
    """
    count = min(count, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    with Path(os.devnull).open() as file:
        os.close(fcntl.fcntl(file, fcntl.F_DUPFD, count - 1))
