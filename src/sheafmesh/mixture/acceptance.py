"""The non-inferiority test that the current model must pass before a node deletes a retained one.

Weights can follow noise, since the next round corrects them. A deletion is final, so it needs a 95% lower bound.
"""

import math
from typing import NamedTuple

from sheafmesh.mixture.stacking import Gain

MIN_ROLLOUT_ROW_COUNT = 100  # Pooled rows on which new encoders must be as good as the replaced ones.
MIN_ERROR_GAIN = -0.1  # A loss is relevant below this `Gain.error_gain`,
MIN_GAIN_POINTS = -2.0  # or below this score.
ONE_SIDED_FRACTION = 0.82  # This fraction of a margin gives a lower bound with a confidence of 95%.


class Comparison(NamedTuple):
    """One candidate's score minus another's on `row_count` rows, and the 95% margin. The default is inconclusive.

    `error_gain` is the percentage by which its squared error is lower. It resolves a difference on fewer rows.
    """

    points: float = 0.0
    margin: float = math.inf
    row_count: float = 0.0
    error_gain: float = 0.0
    error_margin: float = math.inf

    @property
    def is_negative(self) -> bool:
        """Whether the score is no higher, and either it or the squared error is significantly worse."""
        return self.points < -self.margin or (self.points <= 0 and self.error_gain < -self.error_margin)

    @property
    def is_probably_negative(self) -> bool:
        """Whether it `is_negative`, or the score is worse by half the margin and the squared error is larger too."""
        return self.is_negative or (self.points < -self.margin / 2 and self.error_gain < 100 * MIN_ERROR_GAIN)

    @property
    def is_noninferior(self) -> bool:
        """Whether the lower bound of `error_gain` is no relevant loss, nor the score by more than a standard error."""
        error_bound = self.error_gain - ONE_SIDED_FRACTION * self.error_margin
        return self.points >= min(MIN_GAIN_POINTS, -self.margin / 2) and error_bound >= 100 * MIN_ERROR_GAIN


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
