"""Means over a node's recent rows, with margins of error that allow for correlated rows.

Consecutive rows are correlated, as the frames of one drive are. So a margin comes from the jackknife over a few groups
of consecutive rounds, and not from the spread of the rows.
"""

import math
from collections import deque
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from sheafmesh.node.results.status import Estimate
from sheafmesh.serving.outcomes import COVERAGE, MEASURED_COUNT, POWER_LOSS, SET_SIZE, Tallies, Tally
from sheafmesh.tasks import SCORE_METRIC

# The 97.5% quantile of Student's t, by the number of groups.
_T_QUANTILES = {3: 4.30, 4: 3.18, 5: 2.78, 6: 2.57, 7: 2.45, 8: 2.36}
MIN_GROUP_COUNT, MAX_GROUP_COUNT = min(_T_QUANTILES), max(_T_QUANTILES)
# Groups that all agree have no spread. A margin is at least the effect of `_UNSEEN_ROW_COUNT` rows with such an error.
_ROW_ERRORS = {SCORE_METRIC: 100.0, COVERAGE: 100.0, POWER_LOSS: 3.0, SET_SIZE: 1.0, MEASURED_COUNT: 1.0}
_UNSEEN_ROW_COUNT = 2
# A window has at least the first number of rounds, and up to the second while it has fewer rows than this.
WINDOW_ROUND_RANGE = (30, 360)
WINDOW_ROW_COUNT = 256


def assign_groups(round_numbers: NDArray[np.intp]) -> NDArray[np.intp]:
    """Return the group of each item of the ascending `round_numbers`. All items of a round share one."""
    distinct_rounds, ranks = np.unique(round_numbers, return_inverse=True)
    return np.asarray(ranks * min(len(distinct_rounds), MAX_GROUP_COUNT) // len(distinct_rounds), np.intp)


def create_estimate(figure: str, mean: float, replicates: Sequence[float], row_count: int) -> Estimate | None:
    """`replicates` are the figure without each group in turn. Return None if they are too few, or one is unknown."""
    if len(replicates) < MIN_GROUP_COUNT or not np.isfinite([mean, *replicates]).all():
        return None
    standard_error = math.sqrt((len(replicates) - 1) * float(np.var(replicates)))
    min_margin = _ROW_ERRORS[figure] * _UNSEEN_ROW_COUNT / (row_count + _UNSEEN_ROW_COUNT)
    return Estimate(mean, max(_T_QUANTILES[len(replicates)] * standard_error, min_margin), row_count)


def estimate_mean(figure: str, round_numbers: Sequence[int], tallies: Sequence[Tally]) -> Estimate | None:
    """Return the mean of the rows behind `tallies`, which are from the ascending `round_numbers`."""
    if not tallies:
        return None
    groups = assign_groups(np.array(round_numbers))
    counts, totals = (np.bincount(groups, column) for column in zip(*tallies, strict=True))
    if len(counts) < MIN_GROUP_COUNT:
        return None
    replicates = (totals.sum() - totals) / (counts.sum() - counts)
    return create_estimate(figure, float(totals.sum() / counts.sum()), replicates.tolist(), int(counts.sum()))


class TallyWindow:
    """The tallies of the recent rounds."""

    def __init__(self) -> None:
        self._items: dict[str, deque[tuple[int, Tally]]] = {}
        self._first_round: int | None = None

    def add_round(self, round_number: int, tallies: Tallies) -> None:
        """Add the `tallies` of a round, and drop the outdated ones. A young model changes fast, so those go sooner."""
        self._first_round = round_number if self._first_round is None else self._first_round
        for figure, tally in tallies.items():
            self._items.setdefault(figure, deque()).append((round_number, tally))
        min_age, max_age = WINDOW_ROUND_RANGE
        max_age = min(max_age, max((round_number - self._first_round) * 2 // 3, 2 * MIN_GROUP_COUNT))
        for items in self._items.values():
            row_count = sum(tally.row_count for _, tally in items)
            while items:
                age, row_count = abs(round_number - items[0][0]), row_count - items[0][1].row_count
                if age < max_age and (age < min_age or row_count < WINDOW_ROW_COUNT):
                    break
                items.popleft()

    def estimate_figures(self) -> dict[str, Estimate]:
        """Return the mean of each figure that has enough rounds."""
        estimates = {
            figure: estimate_mean(figure, [number for number, _ in items], [tally for _, tally in items])
            for figure, items in self._items.items()
        }
        return {figure: estimate for figure, estimate in estimates.items() if estimate}
