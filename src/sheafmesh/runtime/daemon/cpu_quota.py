"""Sizes thread pools by a container's CPU quota, and keeps the training process below it.

Once a cgroup has used its quota, Linux stops all its processes until the period of usually 100 ms ends. Priorities
do not apply, so a burst of training would stop the server too. The trainer therefore takes short pauses of its own.
"""

import asyncio
import ctypes
import math
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

TRAINING_QUOTA_FRACTION = 0.7
_CHECK_INTERVAL_CPU_SECONDS = 0.004
_WAITING_THREAD_COUNT, _MAX_THREAD_COUNT = 4, 32  # As in the default of `ThreadPoolExecutor`.
_MAX_PAUSE_SECONDS = 0.1  # A pause also delays this process's datagrams.


def iterate_cgroups(root: Path) -> Iterator[tuple[Path, bool]]:
    """Yield the directory of each of the process's cgroups and their ancestors, and whether it is of version 2."""
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            for group in (path := Path(name.lstrip("/")), *path.parents):
                yield root / "sys/fs/cgroup" / controllers / group, not controllers


def read_cpu_quota(root: Path = Path("/")) -> float:
    """Return the cores that the process's cgroup and its ancestors allow, or infinity."""
    quotas = [math.inf]
    for directory, is_unified in iterate_cgroups(root):
        filenames = ("cpu.max",) if is_unified else ("cpu.cfs_quota_us", "cpu.cfs_period_us")
        with suppress(OSError, ValueError):  # Without a limit, the quota is "max" or -1.
            quota, period = map(int, " ".join((directory / filename).read_text() for filename in filenames).split())
            quotas.append(quota / period if quota > 0 else math.inf)
    return min(quotas)


def count_usable_cores() -> int:
    """Return the number of threads that can run at once under this process's affinity and CPU quota."""
    return max(math.floor(min(read_cpu_quota(), len(os.sched_getaffinity(0)))), 1)


def limit_default_executor() -> None:
    """Size the running loop's thread pool by the usable cores. Python sizes it by the host's."""
    thread_count = min(count_usable_cores() + _WAITING_THREAD_COUNT, _MAX_THREAD_COUNT)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(thread_count, "asyncio"))


@contextmanager
def pace_process(quota_cores: float) -> Iterator[None]:
    """Limit this process to `TRAINING_QUOTA_FRACTION` of `quota_cores`. The main thread must run an event loop."""
    if quota_cores >= len(os.sched_getaffinity(0)):
        yield
        return
    sleep_with_gil = ctypes.PyDLL(None).usleep  # Every other thread stops after its current operator.
    last_cpu_seconds, last_seconds, is_pausing = time.process_time(), time.monotonic(), False

    def pause_threads(*_: object) -> None:
        nonlocal last_cpu_seconds, last_seconds, is_pausing
        if is_pausing:  # A long operator causes further signals.
            return
        cpu_seconds, is_pausing = time.process_time(), True
        due_seconds = last_seconds + (cpu_seconds - last_cpu_seconds) / (TRAINING_QUOTA_FRACTION * quota_cores)
        last_cpu_seconds = cpu_seconds
        deadline = min(due_seconds, time.monotonic() + _MAX_PAUSE_SECONDS)
        while (last_seconds := time.monotonic()) < deadline:
            sleep_with_gil(math.ceil(1e6 * (deadline - last_seconds)))
        is_pausing = False

    signal.signal(signal.SIGPROF, pause_threads)
    signal.siginterrupt(signal.SIGPROF, False)
    signal.setitimer(signal.ITIMER_PROF, _CHECK_INTERVAL_CPU_SECONDS, _CHECK_INTERVAL_CPU_SECONDS)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
