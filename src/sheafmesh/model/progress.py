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


class HeadProgress(NamedTuple):
    """The rounds since the heads started anew, and the targets' variance that the latest linear heads leave."""

    age_rounds: int = 0
    unexplained_fraction: float = 1.0
    rate: float = 1.0

    def encode_array(self) -> FloatArray:
        """Return what the next round needs."""
        return np.array([self.age_rounds, self.unexplained_fraction], np.float32)


def advance_progress(private: Mapping[str, FloatArray], changed_fraction: float) -> HeadProgress:
    """Return the progress of the round after that of `private`.

    From a `changed_fraction` of 1 on, as after an edit of the samples, a large batch or a lost fork, it starts anew.
    So it does while there is no kernel head, which is all that it concerns.
    """
    if PROGRESS_KEY not in private or not has_kernel_head(private) or changed_fraction >= 1:
        return HeadProgress()
    age_rounds, unexplained_fraction = int(private[PROGRESS_KEY][0]) + 1, float(private[PROGRESS_KEY][1])
    rate = (AVERAGED_ROUND_COUNT / (AVERAGED_ROUND_COUNT + age_rounds)) ** 3 + changed_fraction
    return HeadProgress(age_rounds, unexplained_fraction, min(rate, 1))
