"""Lets a node's job and its local steps take turns, so that only one of them has parameters and activations in memory.

The job has priority. The steps pause at the next chunk of their pass, and then hold only their vectors. Either thread
releases its parameters when it becomes idle, also if they do not take turns. journal/memory.md has the measurements.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from sheafmesh.allocator import release_free_memory
from sheafmesh.model.parameter_memory import release_parameters, suspend_parameters


class _ThreadState(threading.local):
    lock: "PassLock | None" = None  # Within `PassLock.run_steps`.


_thread = _ThreadState()


class PassLock:
    """Unless it `is_exclusive`, no thread waits. A job waits for a chunk of user code only for `timeout_seconds`."""

    def __init__(self, is_exclusive: bool, timeout_seconds: float) -> None:
        self._is_exclusive, self._timeout_seconds = is_exclusive, timeout_seconds
        self._condition = threading.Condition()
        self._is_job_active = self._are_steps_active = False

    @contextmanager
    def hold_for_job(self) -> Iterator[None]:
        """Pause the steps for the duration of the context."""
        self._acquire_for_job()
        try:
            yield
        finally:
            self._release_from_job()

    @contextmanager
    def lend_to_steps(self) -> Iterator[None]:
        """Within `hold_for_job`, let the steps run for the duration of the context."""
        if was_active := self._is_job_active:
            self._release_from_job()
        try:
            yield
        finally:
            if was_active:
                self._acquire_for_job()

    def run_steps(self, function: Callable[[], None]) -> None:
        """Call `function` once no job computes. It pauses in `yield_to_job`."""
        self._acquire_for_steps()
        _thread.lock = self
        try:
            function()
        finally:
            _thread.lock = None
            release_parameters()
            self._release_from_steps()

    def pause_steps(self) -> None:
        """Return once no job computes."""
        if self._is_job_active:
            with suspend_parameters():
                self._release_from_steps()
                self._acquire_for_steps()

    def _acquire_for_job(self) -> None:
        with self._condition:
            self._is_job_active = self._is_exclusive
            self._condition.wait_for(lambda: not (self._is_exclusive and self._are_steps_active), self._timeout_seconds)

    def _release_from_job(self) -> None:
        release_parameters()
        self._trim_heap()
        with self._condition:
            self._is_job_active = False
            self._condition.notify_all()

    def _acquire_for_steps(self) -> None:
        with self._condition:
            self._condition.wait_for(lambda: not self._is_job_active)
            self._are_steps_active = True

    def _release_from_steps(self) -> None:
        self._trim_heap()
        with self._condition:
            self._are_steps_active = False
            self._condition.notify_all()

    def _trim_heap(self) -> None:
        """The other thread's vectors are mapped, so they cannot reuse the heap's free activations."""
        if self._is_exclusive:
            release_free_memory()


def yield_to_job() -> None:
    """On the steps' thread, pause for a job that waits. Elsewhere, do nothing."""
    if _thread.lock:
        _thread.lock.pause_steps()
