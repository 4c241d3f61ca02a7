"""Keeps each holder's deletions at most once in each `DeletionSum` of a survey (`labels.py`).

A node assigns its own deletions to a round once, and only one neighbour gets that sum. A subtree's sum may arrive some
entries late, so the sequencer adds those of one round over its entries.
"""

from collections import deque

from msgspec.structs import replace

from sheafmesh.sync.log.entry import GENESIS, Entry
from sheafmesh.sync.log.labels import MAX_SURVEY_ROUND_COUNT, DeletedLabels
from sheafmesh.sync.log.messages import SubtreeStatistics


def remove_deletion_sums(statistics: SubtreeStatistics) -> SubtreeStatistics:
    """Return `statistics` for a further neighbour. The first one may have received them too."""
    deleted = statistics.labels.deleted
    return _replace_deletions(statistics, deleted.replace_sums(())) if deleted else statistics


class DeletionSurvey:
    """One modality's state at one node."""

    def __init__(self) -> None:
        self._assigned_rounds: deque[int] = deque(maxlen=MAX_SURVEY_ROUND_COUNT)
        self._collected, self._collected_head = DeletedLabels(), GENESIS

    def assign_round(self, statistics: SubtreeStatistics, head: Entry) -> SubtreeStatistics:
        """Return `statistics`, in which the deletions without a round have the one after that of `head`."""
        if (deleted := statistics.labels.deleted) is None:
            return statistics
        survey_round = head.fields.round + 1
        sums = [item for item in deleted.list_sums() if item.survey_round or survey_round not in self._assigned_rounds]
        self._assigned_rounds.append(survey_round)
        sums = [item._replace(survey_round=item.survey_round or survey_round) for item in sums]
        return _replace_deletions(statistics, deleted.replace_sums(sums))

    def add_collected_sums(self, statistics: SubtreeStatistics, head: Entry) -> SubtreeStatistics:
        """Return the sequencer's `statistics` with the sums that it has collected for earlier entries of its term."""
        if (deleted := statistics.labels.deleted) is None:
            return statistics
        if self._collected_head.is_in_term_of(head):
            deleted = deleted.merge(self._collected)
        self._collected = replace(deleted, largest_holder=(0, 0), parts=())
        self._collected_head = head
        return _replace_deletions(statistics, deleted)


def _replace_deletions(statistics: SubtreeStatistics, deleted: DeletedLabels) -> SubtreeStatistics:
    return replace(statistics, labels=replace(statistics.labels, deleted=deleted))
