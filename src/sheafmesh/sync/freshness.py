"""Whether a holder's labels are *fresh*: they have changed so recently that the served weights may not reflect them.

Further steps on the same labels memorise them, and erode the features of holders whose privacy budgets are spent. So
the served average converges unless some labels are fresh (journal/shared-encoder.md).
"""

from sheafmesh.model.state import EncoderUpdate

FRESH_UPDATE_COUNT = 32


class FreshnessTracker:
    """Not durable: labels are fresh after each start, which also covers a holder that is new to the log."""

    def __init__(self) -> None:
        self._label_state: tuple[int, int, int] | None = None
        self._unchanged_update_count = 0

    def record_update(self, update: EncoderUpdate, has_lost_fork: bool = False) -> bool:
        """Return whether the labels behind `update` are fresh. They are new to the branch that has won a fork.

        In a full buffer only `sample_fingerprint` changes, with a probability that follows the fraction of new rows.
        """
        label_state = update.label_count, update.sample_fingerprint, update.withdrawn_count
        is_unchanged = label_state == self._label_state and not has_lost_fork
        self._label_state, self._unchanged_update_count = label_state, (self._unchanged_update_count + 1) * is_unchanged
        return self._unchanged_update_count < FRESH_UPDATE_COUNT
