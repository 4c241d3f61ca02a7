"""The scheduler of a model that trains inside the round's job, and must leave that time to commit."""

from collections.abc import Callable

from sheafmesh.model.scheduling import NominalScheduler, StepFunction


class BudgetScheduler(NominalScheduler):
    """Gives each job `round_fraction` for its steps, and as much for its embedding passes.

    Work counts by its FLOPs, or by the clock `get_job_time` if that shows more. Both are in rounds. At the end of the
    passes' budget, `get_time` is `pass_deadline`.
    """

    def __init__(
        self, round_seconds: float, get_job_time: Callable[[], float], round_fraction: float, pass_deadline: float
    ) -> None:
        super().__init__(round_seconds)
        self._get_job_time, self._round_fraction, self._pass_deadline = get_job_time, round_fraction, pass_deadline
        self.start_job()

    def start_job(self) -> None:
        self.counted_rounds = 0.0
        self._start_phase()

    def run_steps(self, take_step: StepFunction) -> None:
        while self._measure_phase() < self._round_fraction and (flops := take_step()) is not None:
            self.record_work(flops)
        self._start_phase()

    def record_work(self, flops: float) -> None:
        self.counted_rounds += flops / self._round_flops

    def get_time(self) -> float:
        return self._pass_deadline * self._measure_phase() / self._round_fraction

    def _start_phase(self) -> None:
        self._phase_start = self.counted_rounds, self._get_job_time()

    def _measure_phase(self) -> float:
        return max(self.counted_rounds - self._phase_start[0], self._get_job_time() - self._phase_start[1])
