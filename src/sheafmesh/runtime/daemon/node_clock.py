"""The clock from which a daemon takes the node's `now`."""

import time


def read_node_seconds() -> float:
    """Return monotonic seconds that, unlike `time.monotonic()`, advance while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
