"""Limits how many of a machine's nodes train at once. A node that is alone on its machine never waits.

All nodes get a round's entry at about the same time. If all train at once, each is descheduled for long, often while it
holds the GIL, and its requests and datagrams wait. In turns they need no more time in all (journal/serving.md).

A lease is a name in Linux's abstract socket namespace, so it ends with its process, and carries no traffic.
"""

import os
import random
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

# Of the time that is left, so that the node which has waited longest tries most often.
_MAX_PAUSE_FRACTION = 0.06
_MIN_PAUSE_SECONDS = 0.005


@contextmanager
def lease_core(timeout_seconds: float, namespace: str) -> Iterator[bool]:
    """Wait until a core of this process has no lease, or for `timeout_seconds`. Yield whether a lease is held."""
    deadline = time.monotonic() + timeout_seconds
    names = [f"\0{namespace}/{core}" for core in os.sched_getaffinity(0)]
    with socket.socket(socket.AF_UNIX) as lease:
        while not (is_held := _bind_any_name(lease, names)) and (left_seconds := deadline - time.monotonic()) > 0:
            time.sleep(_MIN_PAUSE_SECONDS + random.uniform(0, _MAX_PAUSE_FRACTION * left_seconds))
        yield is_held


def _bind_any_name(lease: socket.socket, names: list[str]) -> bool:
    for name in names:
        with suppress(OSError):
            lease.bind(name)
            return True
    return False
