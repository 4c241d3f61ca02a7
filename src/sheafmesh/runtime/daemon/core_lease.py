"""Limits how many of a machine's nodes train at once. A node that is alone on its machine never waits.

All nodes get a round's entry at about the same time. If all train at once, each is descheduled for long, often while it
holds the GIL, and its requests and datagrams wait. In turns they need no more time in all (journal/serving.md).

A lease is a name in Linux's abstract socket namespace, so it ends with its process, and carries no traffic. A node
may use one name for each core, and more as it waits, so that those which time out do not all start at once.
"""

import os
import random
import select
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

# Of the time that is left, so that the node which has waited longest tries most often.
_MAX_PAUSE_FRACTION = 0.06
_MIN_PAUSE_SECONDS = 0.005


@contextmanager
def lease_core(timeout_seconds: float, get_namespace: Callable[[], str]) -> Iterator[float]:
    """Wait for a lease among the processes that have the same cores, or for `timeout_seconds`. Yield the wait.

    Each namespace has its own leases. It is read before each attempt, so a waiting job can change to a shorter queue.
    """
    start_time, cores = time.monotonic(), frozenset(os.sched_getaffinity(0))
    with socket.socket(socket.AF_UNIX) as lease:
        while (left_seconds := start_time + timeout_seconds - time.monotonic()) > _MIN_PAUSE_SECONDS:
            lease_count = int(len(cores) * timeout_seconds / left_seconds)
            if _bind_any_name(lease, f"\0{get_namespace()}/{hash(cores)}", lease_count):
                break
            # `time.sleep` fails with EINVAL under libfaketime.
            select.select([], [], [], _MIN_PAUSE_SECONDS + random.uniform(0, _MAX_PAUSE_FRACTION * left_seconds))
        yield time.monotonic() - start_time


def _bind_any_name(lease: socket.socket, prefix: str, count: int) -> bool:
    for index in range(count):
        with suppress(OSError):
            lease.bind(f"{prefix}/{index}")
            return True
    return False
