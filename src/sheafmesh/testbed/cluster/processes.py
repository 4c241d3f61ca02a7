"""Forked processes that cannot outlive their parent."""

import ctypes
import os
import resource
import signal
import sys
import traceback
from collections.abc import Callable, Collection
from contextlib import suppress
from itertools import pairwise

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_FIRST_OWN_DESCRIPTOR = 3

libc = ctypes.CDLL(None, use_errno=True)


def fork_process(name: str, function: Callable[[], None], kept_descriptors: Collection[int] = ()) -> int:
    """Run `function` in a child and return its process id. Call it on the main thread.

    The kernel sends the child SIGKILL when its parent dies, also if the child is stopped. Of the parent's descriptors
    it keeps the standard streams and `kept_descriptors`. It exits with status 1 if `function` raises.
    """
    parent_id = os.getpid()
    sys.stdout.flush()
    sys.stderr.flush()
    if process_id := os.fork():
        return process_id
    exit_status = 1
    try:
        set_parent_death_signal()
        libc.prctl(_PR_SET_NAME, name.encode())
        signal.set_wakeup_fd(-1)
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGCHLD):
            signal.signal(signal_number, signal.SIG_DFL)
        bounds = [_FIRST_OWN_DESCRIPTOR - 1, *sorted(kept_descriptors), resource.getrlimit(resource.RLIMIT_NOFILE)[0]]
        for low, high in pairwise(bounds):
            os.closerange(low + 1, high)
        if os.getppid() == parent_id:
            function()
            exit_status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        with suppress(OSError):
            sys.stderr.flush()
        os._exit(exit_status)


def set_parent_death_signal() -> None:
    """Make the kernel send this process SIGKILL when the thread that forked it ends."""
    libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def send_signal(process_id: int, signal_number: int) -> None:
    """Signal a process that may have exited. A `process_id` of 0 stands for none."""
    if process_id > 0:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def raise_descriptor_limit() -> None:
    """Raise the soft limit on open files to the hard limit; a shard holds several sockets for each node."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


class WorkerError(Exception):
    """A process of the testbed itself failed."""


class WorkerPool:
    """The launcher's children. Each leads a process group, which holds its descendants and gets no Ctrl-C."""

    def __init__(self) -> None:
        libc.prctl(_PR_SET_CHILD_SUBREAPER, 1)
        self._names: dict[int, str] = {}

    def start_worker(self, name: str, function: Callable[[], None], kept_descriptors: Collection[int] = ()) -> None:
        """Fork a worker. `name` is its process name and its role in `is_running`."""

        def run_worker() -> None:
            os.setpgid(0, 0)
            function()

        process_id = fork_process(name, run_worker, kept_descriptors)
        self._names[process_id] = name
        os.setpgid(process_id, process_id)

    def is_running(self, name: str | None = None) -> bool:
        """Return whether any worker, or any called `name`, is running. Raise `WorkerError` if one has failed."""
        for process_id, worker_name in list(self._names.items()):
            result = os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            if result is None:
                continue
            self._remove_worker(process_id)
            if result.si_status:
                cause = "exit status" if result.si_code == os.CLD_EXITED else "signal"
                raise WorkerError(f"testbed process {worker_name} ({process_id}) ended with {cause} {result.si_status}")
        return any(name in (None, worker_name) for worker_name in self._names.values())

    def close(self) -> None:
        """Kill and reap every worker and its descendants."""
        for process_id in self._names:
            os.killpg(process_id, signal.SIGKILL)
        for process_id in list(self._names):
            self._remove_worker(process_id)

    def _remove_worker(self, process_id: int) -> None:
        """Kill and reap a process group. Its leader is not reaped yet, so the id cannot have been reused."""
        os.killpg(process_id, signal.SIGKILL)
        del self._names[process_id]
        with suppress(ChildProcessError):
            while True:
                os.waitpid(-process_id, 0)
