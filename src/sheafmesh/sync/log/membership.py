"""A holder's standing in the cohort of each entry. `sync/cohort.py` has the rule."""

from math import inf

from sheafmesh.config import NodeConfig
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync import cohort
from sheafmesh.sync.cohort import Candidate, CohortSummary
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.state import FloodPosition

# A report that leaves on time is in the next entry's survey, and a late one in that of the entry after it.
_LATE_REPORT_ENTRY_COUNT = 2


class Membership:
    """The contributor keeps `level` and `weight` at those of its latest update. An idle holder has no weight.

    An entry's thresholds bound only the holders that a survey has counted. The others are bounded by their distance.
    """

    def __init__(self, config: NodeConfig) -> None:
        self.level = self.weight = 0
        self._node_id = config.id
        self._log_nonce = 0
        self._surveyed_index = inf  # The first entry of that log whose thresholds have counted this holder.
        self._earlier = Candidate(cohort.choose_task_index(config.id, config.tasks, config.fleet.tasks))

    @property
    def value(self) -> int:
        """The holder's value, to which its odds of being a member are in proportion."""
        return int(2**self.level) if self.level and self.weight else 0

    def start_entry(self, head: Entry) -> None:
        """Note that the holder has a new head, and that it has reported its level for the previous one."""
        self._earlier = self._earlier.record_level(self.level)
        if head.fields.log_nonce != self._log_nonce:
            self._log_nonce, self._surveyed_index = head.fields.log_nonce, inf

    def record_report(self, head: Entry, is_late: bool) -> None:
        """Note that the holder has reported for `head`."""
        self._surveyed_index = min(self._surveyed_index, head.index + (_LATE_REPORT_ENTRY_COUNT if is_late else 1))

    def compute_probability(self, position: FloodPosition) -> float:
        """Return the probability that the holder is a member after the head of `position`."""
        candidate = self._earlier.record_level(self.level)
        hop_count = 0 if position.head.index >= self._surveyed_index else position.depth
        return cohort.compute_probability(position.head.fields.cohort, candidate, hop_count)

    def is_member(self, position: FloodPosition) -> bool:
        """Return whether the holder contributes to the step after the head of `position`."""
        return cohort.is_member(self.compute_probability(position), self._node_id, position.head.index)

    def scale_weight(self, update: EncoderUpdate, position: FloodPosition) -> EncoderUpdate:
        """Return `update` with the weight factor of the holder's task."""
        factor = cohort.get_weight_factor(position.head.fields.cohort, self._earlier.task_index)
        return cohort.scale_weight(update, factor)

    def summarize_holder(self, position: FloodPosition, can_contribute: bool) -> CohortSummary:
        """Return the holder's part of the survey."""
        if not (can_contribute and self.value):
            return cohort.summarize_holder(self._earlier.record_level(0), 0.0, 0)
        candidate = self._earlier.record_level(self.level)
        return cohort.summarize_holder(candidate, self.compute_probability(position), self.weight)
