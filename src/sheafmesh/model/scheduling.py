"""When a round's local steps run, and how much work fits in the round's job.

The job waits for the steps only until a deadline. Steps that miss it go on until the next job, so an encoder of any
cost trains while its node commits every round. Times are fractions of a round since the job started.
"""

import concurrent.futures
import time
from collections import deque
from collections.abc import Callable
from typing import Protocol, TypeVar

from sheafmesh.model.parameters import LIMITS, STEPS
from sheafmesh.model.pass_lock import PassLock, yield_to_job

# Takes one local step and returns its FLOPs, or returns None if no step is due.
ResultT = TypeVar("ResultT")
StepFunction = Callable[[], float | None]

# A machine is busy if one of the node's latest jobs has waited for a core. One job alone may have been first in line.
BUSY_MACHINE_JOB_COUNT = 4
MIN_BUSY_WAIT_ROUNDS = 0.01


class Scheduler(Protocol):
    """Its methods are called by one job at a time, in this order."""

    def start_job(self) -> None:
        """Set the time to 0."""

    def limit_step_count(self, step_count: int) -> int:
        """Return how many of the planned steps a new series may take."""

    def run_steps(self, take_step: StepFunction) -> None:
        """Call `take_step` until it returns None, and return then or at the step deadline."""

    def record_work(self, flops: float) -> None:
        """Account for work that the job has done itself."""

    def run_training_passes(self, function: Callable[[], ResultT]) -> ResultT | None:
        """Call `function` where the steps run. Return None if a step is in progress, or if it takes over a round."""

    def get_time(self) -> float:
        """Return the time."""

    def is_machine_busy(self) -> bool:
        """Return whether other nodes' jobs compete for this machine's cores."""

    def is_job_awaited(self) -> bool:
        """Return whether a log's step waits for an update that cannot leave before the job has ended."""


class NominalScheduler:
    """Runs the steps in the caller's thread, and derives time from their FLOPs. It is deterministic."""

    def __init__(self, round_seconds: float) -> None:
        self._round_flops = round_seconds * LIMITS.nominal_flops_per_second
        self._take_step: StepFunction | None = None
        self._time = self._step_time = 0.0

    def start_job(self) -> None:
        self._advance_steps(1.0)
        self._time, self._step_time = 0.0, max(self._step_time - 1, 0.0)

    def limit_step_count(self, step_count: int) -> int:
        return step_count

    def run_steps(self, take_step: StepFunction) -> None:
        self._take_step = take_step
        self._advance_steps(LIMITS.step_deadline_rounds)
        self._time = min(self._step_time, LIMITS.step_deadline_rounds)

    def record_work(self, flops: float) -> None:
        self._time += flops / self._round_flops

    def run_training_passes(self, function: Callable[[], ResultT]) -> ResultT | None:
        return function()

    def get_time(self) -> float:
        return self._time

    def is_machine_busy(self) -> bool:
        return False

    def is_job_awaited(self) -> bool:
        return False

    def _advance_steps(self, deadline: float) -> None:
        while self._take_step and self._step_time < deadline and (flops := self._take_step()) is not None:
            self._step_time += flops / self._round_flops


class ThreadScheduler:
    """Runs the steps on a thread of their own, and reads the real clock.

    With `has_exclusive_passes`, the steps pause while `run_job` computes (`pass_lock.py`).
    """

    def __init__(self, round_seconds: float, has_exclusive_passes: bool = False) -> None:
        self._round_seconds = round_seconds
        self._pass_lock = PassLock(has_exclusive_passes, LIMITS.embedding_deadline_rounds * round_seconds)
        self._executor = concurrent.futures.ThreadPoolExecutor(1, "steps")
        self._futures: list[concurrent.futures.Future[None]] = []
        self._start_seconds = time.monotonic()
        self._is_stopped = False
        self.core_wait_seconds = 0.0  # Before the current job.
        self.has_awaited_update = False  # The event loop may set it during a job.
        self._recent_wait_seconds: deque[float] = deque(maxlen=BUSY_MACHINE_JOB_COUNT)

    def run_job(self, job: Callable[[], ResultT]) -> ResultT:
        """Call `job`, which is the only user of the other methods."""
        with self._pass_lock.hold_for_job():
            return job()

    def start_job(self) -> None:
        self._start_seconds = time.monotonic()
        self._recent_wait_seconds.append(self.core_wait_seconds)

    def limit_step_count(self, step_count: int) -> int:
        """A job that has waited past the step deadline takes no more than the usual steps, which others wait for."""
        is_late = self.core_wait_seconds > LIMITS.step_deadline_rounds * self._round_seconds
        return min(step_count, STEPS.step_count) if is_late else step_count

    def run_steps(self, take_step: StepFunction) -> None:
        def take_steps() -> None:
            while not self._is_stopped and take_step() is not None:
                yield_to_job()

        # One call may run and one may wait, since the running one can be about to return.
        if len(self._futures) < 2:
            self._futures.append(self._executor.submit(self._pass_lock.run_steps, take_steps))
        timeout_seconds = (LIMITS.step_deadline_rounds - self.get_time()) * self._round_seconds
        with self._pass_lock.lend_to_steps():
            finished, pending = concurrent.futures.wait(self._futures, max(timeout_seconds, 0))
        self._futures = list(pending)
        for future in finished:
            future.result()

    def record_work(self, flops: float) -> None:
        """The clock has measured it."""

    def run_training_passes(self, function: Callable[[], ResultT]) -> ResultT | None:
        if not all(future.done() for future in self._futures):
            return None
        results: list[ResultT] = []
        future = self._executor.submit(self._pass_lock.run_steps, lambda: results.append(function()))
        with self._pass_lock.lend_to_steps():
            pending = concurrent.futures.wait([future], self._round_seconds).not_done
        if pending:
            self._futures.append(future)
            return None
        future.result()
        return results[0]

    def get_time(self) -> float:
        return (time.monotonic() - self._start_seconds) / self._round_seconds

    def is_machine_busy(self) -> bool:
        return max(self._recent_wait_seconds, default=0.0) > MIN_BUSY_WAIT_ROUNDS * self._round_seconds

    def is_job_awaited(self) -> bool:
        return self.has_awaited_update

    def stop_steps(self) -> None:
        """Start no further step. Any thread may call this."""
        self._is_stopped = True

    def get_stop_future(self) -> concurrent.futures.Future[None]:
        """After `stop_steps`, return a future that resolves once the step in progress has ended."""
        return self._executor.submit(lambda: None)
