"""The virtual duration of training and of commits, in rounds."""

import math
import random
from dataclasses import dataclass

JOB_ROUNDS = 0.03
JOB_REFERENCE_PARAMETER_COUNT = 100_000
MAX_JOB_ROUNDS = 0.25
JOB_GRID_ROUNDS = 0.03
COMMIT_ROUNDS = 0.002


@dataclass(frozen=True)
class Timing:
    """A job takes `JOB_ROUNDS` at 0.1M parameters, and above that grows with the square root of their count."""

    parameter_count: int

    def draw_job_times(self, time: float, rng: random.Random) -> tuple[float, float]:
        """Return when a job taken at `time` runs, and when the node gets its result.

        Both are rounded to a grid, so that many nodes' jobs fall in one lookahead window and run in parallel.
        """
        scale = math.sqrt(max(1.0, self.parameter_count / JOB_REFERENCE_PARAMETER_COUNT))
        finish_time = round((time + min(JOB_ROUNDS * scale, MAX_JOB_ROUNDS)) / JOB_GRID_ROUNDS) * JOB_GRID_ROUNDS
        return finish_time, finish_time

    def draw_commit_time(self, time: float, rng: random.Random) -> float:
        """Return when a commit taken at `time` is durable."""
        return time + COMMIT_ROUNDS


class ErraticTiming(Timing):
    """Widely varying durations, and jobs that run at any point of them, as a loaded machine's threads do."""

    def draw_job_times(self, time: float, rng: random.Random) -> tuple[float, float]:
        duration = max(JOB_ROUNDS / 4, MAX_JOB_ROUNDS * rng.random() ** 4)
        return time + duration * rng.random(), time + duration

    def draw_commit_time(self, time: float, rng: random.Random) -> float:
        return time + 50 * COMMIT_ROUNDS * rng.random() ** 4
