"""The tests that the current model must pass before a node deletes a retained one.

Weights can follow noise, since the next round corrects them. A deletion is final, so it needs a 95% lower bound.
"""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from sheafmesh.mixture.stacking import Gain

MIN_ROLLOUT_ROW_COUNT = 100  # Pooled rows on which new encoders must be as good as the replaced ones.
MIN_ERROR_GAIN = -0.1  # A loss is relevant below this `Gain.error_gain`,
MIN_GAIN_POINTS = -2.0  # or below this score.
TOLERATED_ROW_COUNT = 2  # On few rows, two equal models differ by this many for as long as the rows stay the same.
ONE_SIDED_FRACTION = 0.82  # This fraction of a margin gives a lower bound with a confidence of 95%.


class Comparison(NamedTuple):
    """One candidate's score minus another's on `row_count` rows, and the 95% margin. The default is inconclusive.

    `error_gain` is the percentage by which its squared error is lower. It resolves a difference on fewer rows.
    A mean over tasks has each task's own comparison in `tasks`, which is the default if its rows allow none.
    """

    points: float = 0.0
    margin: float = math.inf
    row_count: float = 0.0
    error_gain: float = 0.0
    error_margin: float = math.inf
    tasks: Mapping[str, "Comparison"] = {}

    def get_task(self, task: str) -> "Comparison":
        """Return the comparison for `task` alone. One without `tasks` applies to every task."""
        return self.tasks.get(task, Comparison()) if self.tasks else self

    def list_tasks(self) -> list["Comparison"]:
        """Return each task's comparison."""
        return [*self.tasks.values()] or [self]

    def select_significant_tasks(self) -> "Comparison":
        """Return the mean over the tasks whose scores differ significantly, or over all if there is no such task.

        A task with a few positive labels has a margin above any gain, which would hide the other tasks.
        """
        items = [item for item in self.tasks.values() if abs(item.points) > item.margin]
        return average_comparisons(items) if items else self

    @property
    def is_as_good(self) -> bool:
        """Whether the score is significantly higher, or every task has rows and shows no relevant loss on them.

        With a squared error that is no larger, a loss of `TOLERATED_ROW_COUNT` rows is not relevant either.
        """
        significant = self.select_significant_tasks()
        return significant.points > significant.margin or all(
            item.row_count and item.points >= (_compute_min_points(item.row_count) if item.error_gain >= 0 else 0)
            for item in self.list_tasks()
        )

    @property
    def is_negative(self) -> bool:
        """Whether the score is no higher, and either it or the squared error is significantly worse."""
        return self.points < -self.margin or (self.points <= 0 and self.error_gain < -self.error_margin)

    @property
    def is_probably_negative(self) -> bool:
        """Whether it `is_negative`, or the score is worse by half the margin and the squared error is larger too."""
        return self.is_negative or (self.points < -self.margin / 2 and self.error_gain < 100 * MIN_ERROR_GAIN)

    @property
    def is_superior(self) -> bool:
        """Whether the squared error is significantly lower, and the score not lower by more than a standard error."""
        error_bound = self.error_gain - ONE_SIDED_FRACTION * self.error_margin
        return self.points >= min(MIN_GAIN_POINTS, -self.margin / 2) and error_bound >= 0


def _compute_min_points(row_count: float) -> float:
    return min(MIN_GAIN_POINTS, -100 * TOLERATED_ROW_COUNT / row_count)


def average_comparisons(items: Collection[Comparison]) -> Comparison:
    """Return the mean of independent comparisons, or the default if there are none."""
    if not items:
        return Comparison()
    points, margins, row_counts, error_gains, error_margins, _ = zip(*items, strict=True)
    means = [total / len(items) for total in (sum(points), math.hypot(*margins), sum(row_counts), sum(error_gains))]
    return Comparison._make([*means, math.hypot(*error_margins) / len(items), {}])


def is_favorable(gain: Gain) -> bool:
    """Return whether the current model is as good as the frozen one on the rows of `gain`."""
    return gain.row_count > 0 and gain.points >= 0 and gain.error_gain >= MIN_ERROR_GAIN


def is_conclusive(gain: Gain, is_log_trained: bool = True) -> bool:
    """Return whether `gain` has enough rows, and its lower bound is no relevant loss.

    The squared error needs far fewer rows, but a log that is still training can match it at a lower score.
    """
    points = gain.points - ONE_SIDED_FRACTION * gain.margin
    error_gain = gain.error_gain - ONE_SIDED_FRACTION * gain.error_margin
    excludes_loss = points >= MIN_GAIN_POINTS or (is_log_trained and error_gain >= MIN_ERROR_GAIN)
    return excludes_loss and gain.row_count >= MIN_ROLLOUT_ROW_COUNT
