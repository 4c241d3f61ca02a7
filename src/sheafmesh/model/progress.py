"""How fast a node's heads still change: the one rate of the stepped weights' average and of the kernels' tuning.

Both follow rows that the encoders memorise, so they would wander for ever. The rate is therefore summable, except for
what has changed in the rows and the encoders (journal/kernel-head.md).
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from sheafmesh.model.kernel_head import has_kernel_head
from sheafmesh.storage.types import FloatArray

PROGRESS_KEY = "heads/progress"  # In `ModelState.private`: the result of `HeadProgress.encode_array`.
AVERAGED_ROUND_COUNT = 6
MAX_STEP_COUNT = 3


class HeadProgress(NamedTuple):
    """The rounds since the heads started anew, and the targets' variance that the latest linear heads leave."""

    age_rounds: int = 0
    unexplained_fraction: float = 1.0
    rate: float = 1.0
    tuning_step_count: int | None = None  # Of a kernel that has been tuned since the start.

    def encode_array(self) -> FloatArray:
        """Return what the next round needs."""
        return np.array([self.age_rounds, self.unexplained_fraction], np.float32)

    def restore_unexplained_fraction(self, private: Mapping[str, FloatArray]) -> "HeadProgress":
        """Return the progress with the `unexplained_fraction` of `private`, if that has one."""
        return self._replace(unexplained_fraction=float(private[PROGRESS_KEY][1])) if PROGRESS_KEY in private else self


def compute_scheduled_rate(age_rounds: int) -> float:
    """Return the rate for unchanged rows and encoders."""
    return (AVERAGED_ROUND_COUNT / (AVERAGED_ROUND_COUNT + age_rounds)) ** 3


def advance_progress(private: Mapping[str, FloatArray], new_row_ratio: float, movement: float) -> HeadProgress:
    """Return the progress of the round after that of `private`.

    `new_row_ratio` is of new rows to earlier ones, and `movement` is the result of `stepped.measure_movement`. If they
    sum to 1, as after an edit of the samples or a lost fork, or if `private` has no kernel head, it starts anew.
    """
    if PROGRESS_KEY not in private or not has_kernel_head(private) or new_row_ratio + movement >= 1:
        return HeadProgress()
    age_rounds, unexplained_fraction = int(private[PROGRESS_KEY][0]) + 1, float(private[PROGRESS_KEY][1])
    rate = min(compute_scheduled_rate(age_rounds) + new_row_ratio + movement, 1)
    return HeadProgress(age_rounds, unexplained_fraction, rate, round(MAX_STEP_COUNT * rate) + (new_row_ratio > 0))
