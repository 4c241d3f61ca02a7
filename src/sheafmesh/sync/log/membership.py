"""A holder's standing in the cohort of each entry. `sync/cohort.py` has the rule."""

from math import inf

from sheafmesh.config import NodeConfig
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync import cohort
from sheafmesh.sync.cohort import Candidate, CohortSummary
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.schedule import compute_max_return_rounds
from sheafmesh.sync.log.state import FloodPosition


class Membership:
    """The contributor keeps `level` and `weight` at those of its latest update. An idle holder has no weight.

    An entry's thresholds bound only the holders that a survey has counted. The others are bounded by their distance.
    A holder whose sum would miss the step leaves its turn in a sampled cohort to the others, and keeps its budget.
    """

    def __init__(self, config: NodeConfig) -> None:
        self.level = self.weight = 0
        self._node_id = config.id
        self._log_nonce = 0
        self._surveyed_time = inf  # From which the thresholds of that log's entries have counted this holder.
        self._is_replaced = False
        self._earlier = Candidate(cohort.choose_task_index(config.id, config.tasks, config.fleet.tasks))

    @property
    def value(self) -> int:
        """The holder's value, to which its odds of being a member are in proportion."""
        return int(2**self.level) if self.level and self.weight else 0

    def get_schedule_value(self, head: Entry) -> int:
        """Return the holder's weight in the choice of the slot and of a successor.

        In a sampled cohort it is at least 1. A log whose holders cannot contribute yet is then ready when they can.
        """
        return max(self.value, int(head.fields.cohort.is_cohort_sampled))

    def start_entry(self, head: Entry, return_rounds: float) -> None:
        """Note that the holder has a new head, and that it has reported its level for the previous one.

        Its sum can be at the sequencer `return_rounds` after that entry's append.
        """
        is_late = return_rounds > compute_max_return_rounds(head.fields)
        self._is_replaced = is_late and head.fields.cohort.is_cohort_sampled
        self._earlier = self._earlier.record_level(self.level)
        if head.fields.log_nonce != self._log_nonce:
            self._log_nonce, self._surveyed_time = head.fields.log_nonce, inf

    def record_report(self, arrival_time: float) -> None:
        """Note that the holder has sent a report, which should be at the sequencer by `arrival_time`."""
        self._surveyed_time = min(self._surveyed_time, arrival_time)

    def compute_probability(self, position: FloodPosition) -> float:
        """Return the probability that the holder is a member after the head of `position`."""
        return 0.0 if self._is_replaced else self._compute_punctual_probability(position)

    def is_member(self, position: FloodPosition) -> bool:
        """Return whether the holder contributes to the step after the head of `position`."""
        return cohort.is_member(self.compute_probability(position), self._node_id, position.head.index)

    def may_become_member(self, position: FloodPosition) -> bool:
        """Return whether the holder may contribute soon. Its distance and its return time can change by then."""
        head = position.head
        probability = cohort.compute_probability(head.fields.cohort, self._earlier.record_level(self.level), 0)
        return cohort.may_become_member(probability, self._node_id, head.index)

    def scale_weight(self, update: EncoderUpdate, position: FloodPosition) -> EncoderUpdate:
        """Return `update` with the weight factor of the holder's task."""
        factor = cohort.get_weight_factor(position.head.fields.cohort, self._earlier.task_index)
        return cohort.scale_weight(update, factor)

    def summarize_holder(self, position: FloodPosition, can_contribute: bool) -> CohortSummary:
        """Return the holder's part of the survey. It does not depend on the slot, which the next entry may move."""
        if not (can_contribute and self.value):
            return cohort.summarize_holder(self._earlier.record_level(0), 0.0, 0)
        candidate = self._earlier.record_level(self.level)
        return cohort.summarize_holder(candidate, self._compute_punctual_probability(position), self.weight)

    def _compute_punctual_probability(self, position: FloodPosition) -> float:
        candidate = self._earlier.record_level(self.level)
        hop_count = 0 if position.head.fields.append_time >= self._surveyed_time else position.depth
        return cohort.compute_probability(position.head.fields.cohort, candidate, hop_count)
