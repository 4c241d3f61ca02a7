"""Decides in which rounds a settled node renews the large parts of its kernel heads.

The centres and the stepped weights are nine tenths of the heads' bytes, and hardly change from one round to the next.
A round that *holds* them still fits the coefficients to all rows and to the current encoders. Its record then differs
from the stored one in few pages. journal/node-writes.md has the measurements.
"""

from collections.abc import Mapping

from sheafmesh.model.kernel_head import STEPPED_KEY_PREFIX
from sheafmesh.model.progress import MAX_STEP_COUNT, HeadProgress, compute_scheduled_rate
from sheafmesh.model.reuse import REFIT_TOLERANCE
from sheafmesh.storage.types import FloatArray

# They are renewed once `HeadProgress.rate` sums to this. The stepped weights then lag by half of their time constant.
MAX_HELD_RATE = 0.5
# In a slot of the mixture only the tuning and the choice of the centres lag, so those fits hold from their start.
MAX_FROZEN_HELD_RATE = 1.0
# With 300 to 500 rows, holding lost 0.3 to 0.5 points. With 800 to 2,900 it lost under 0.2.
MIN_ROW_COUNT = 1024


class KernelSchedule:
    """The state of one trainer's holding. After a restart, the stepped weights continue from the stored ones."""

    def __init__(self) -> None:
        self.average: Mapping[str, FloatArray] = {}
        """The latest result of `stepped.average_steps`, while the heads use earlier weights."""
        self._held_rate = 0.0
        self._is_holding = self._was_holding = False

    def start_fit(self, progress: HeadProgress, row_count: int, is_frozen: bool) -> None:
        """Decide whether the fit holds."""
        is_settled = is_frozen or compute_scheduled_rate(progress.age_rounds) < REFIT_TOLERANCE
        rate, self._was_holding = self._held_rate + progress.rate, self._is_holding
        max_rate = MAX_FROZEN_HELD_RATE if is_frozen else MAX_HELD_RATE
        self._is_holding = is_settled and row_count >= MIN_ROW_COUNT and rate < max_rate
        self._held_rate = rate if self._is_holding else 0.0

    def get_step_count(self, progress: HeadProgress) -> int | None:
        """Return the fit's tuning steps. One that holds has none, and the next one makes up for that."""
        if progress.tuning_step_count is None or not (self._is_holding or self._was_holding):
            return progress.tuning_step_count
        return 0 if self._is_holding else MAX_STEP_COUNT + 1

    def select_stepped_weights(
        self, average: Mapping[str, FloatArray], private: Mapping[str, FloatArray]
    ) -> Mapping[str, FloatArray]:
        """Return `average`, with the weights of the last fit's `private` in place of its own if this fit holds."""
        keys = [key for key in average if "/" not in key.removeprefix(STEPPED_KEY_PREFIX)]
        is_held = self._is_holding and all(key in private for key in keys)
        self.average = average if is_held else {}
        return {**average, **{key: private[key] for key in keys}} if is_held else average
