"""The clock from which a daemon takes the node's `now`."""

import time
from pathlib import Path


def read_node_seconds() -> float:
    """Return monotonic seconds that, unlike `time.monotonic()`, advance while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def read_host_boot_id() -> str | None:
    """Return the kernel's name for the origin of `read_node_seconds`, or None if a sandbox hides it."""
    try:
        # A container can have a time namespace, with another origin.
        offsets_path = Path("/proc/self/timens_offsets")
        return Path("/proc/sys/kernel/random/boot_id").read_text() + (
            offsets_path.read_text() if offsets_path.exists() else ""
        )
    except OSError:
        return None
