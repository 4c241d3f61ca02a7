"""The surveys that a node has collected, and the one on which a sequencer bases its entry.

A holder reports once for each entry that it follows. Its report stays under that entry's id on its whole way, and
`handoff.py` delivers it at most once. Reports for different entries are never added.

Invariant: a survey counts each holder at most once, however late its parts arrive and whichever routes they take.
"""

from collections.abc import Collection

from msgspec.structs import replace

from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.messages import MAX_SURVEY_COUNT, SubtreeStatistics, Survey
from sheafmesh.sync.log.parameters import SUMS

# An entry's index and term id.
_SurveyKey = tuple[int, int]


def _is_on_branch(key: _SurveyKey, head: Entry) -> bool:
    """Return whether a survey is for one of the last entries of the branch of `head`."""
    index, term_id = key
    expected_term_id = head.term_id if index >= head.fields.term_start_index else head.fields.previous_term_id
    return term_id == expected_term_id and 0 <= head.index - index < MAX_SURVEY_COUNT


class SurveyBuffer:
    """One modality's surveys at one node. A sequencer keeps them, so that late parts complete an earlier entry's."""

    def __init__(self, head: Entry) -> None:
        self._head = head
        self._surveys: dict[_SurveyKey, SubtreeStatistics] = {}
        self._new_parts: dict[_SurveyKey, SubtreeStatistics] = {}  # Since the last `take_surveys` or `choose_survey`.
        self._kept_keys: Collection[_SurveyKey] = ()  # The surveys that may serve again without a new part.
        self.holder_count = 0
        """The number of reports in the fullest survey."""

    def __bool__(self) -> bool:
        return bool(self._surveys)

    @property
    def flapping_count(self) -> int:
        """The most holders behind flapping links in one survey."""
        return max((survey.flapping_count for survey in self._surveys.values()), default=0)

    def set_head(self, head: Entry) -> None:
        """Drop the surveys that are too old for `head`, or for another branch."""
        self._head = head
        self._surveys = {key: survey for key, survey in self._surveys.items() if _is_on_branch(key, head)}
        self._new_parts = {key: part for key, part in self._new_parts.items() if key in self._surveys}
        self.holder_count = max((survey.holder_count for survey in self._surveys.values()), default=0)

    def add_survey(self, survey: Survey) -> None:
        """Add the reports of a subtree, unless `set_head` would drop them."""
        key = survey.entry_index, survey.term_id
        if _is_on_branch(key, self._head):
            for surveys in (self._surveys, self._new_parts):
                surveys[key] = surveys[key].merge(survey.statistics) if key in surveys else survey.statistics
            self.holder_count = max(self.holder_count, self._surveys[key].holder_count)

    def compute_total_value(self) -> int:
        """Return the value of the holders below this node. Near and far ones report for different entries."""
        parts = (part for (_, term_id), part in self._new_parts.items() if term_id == self._head.term_id)
        return sum(part.return_times.total_value for part in parts)

    def take_surveys(self) -> tuple[Survey, ...]:
        """Remove all surveys, and return them for the next hop."""
        surveys = tuple(Survey(index, term_id, survey) for (index, term_id), survey in self._surveys.items())
        self._surveys, self._new_parts, self.holder_count = {}, {}, 0
        return surveys

    def choose_survey(self) -> SubtreeStatistics:
        """Return the statistics for the next entry.

        The counts are those of the latest survey that is nearly the fullest, among those that have grown since the last
        call. That is the head's in a shallow mesh, also just after a partition, and an earlier entry's in a deep one.
        Late parts arrive irregularly, so while there are any, the choice also serves for one further entry. No survey
        of a sampled cohort's log is complete, so there all grown ones do. Older ones would hide a partition. The
        requests of the holders and relays are those of all new parts.
        """
        new_parts, self._new_parts = self._new_parts, {}
        latest = SubtreeStatistics()
        for (_, term_id), part in new_parts.items():
            # A score as a successor holds only for the sequencer of its own term.
            latest = latest.merge(part if term_id == self._head.term_id else replace(part, best_holder=None))
        keys = [key for key in self._surveys if key in new_parts or key in self._kept_keys]
        if not keys:
            return SubtreeStatistics()
        min_holder_count = SUMS.min_survey_fraction * max(self._surveys[key].holder_count for key in keys)
        key = max(key for key in keys if self._surveys[key].holder_count >= min_holder_count)
        chosen = self._surveys[key]
        has_late_parts = key[0] < self._head.index or chosen.holder_count < self.holder_count
        if self._head.fields.cohort.is_cohort_sampled:
            self._kept_keys = new_parts.keys()
        else:
            self._kept_keys = [key] if key in new_parts and (has_late_parts or self._head.fields.is_slow) else []
        return replace(
            latest,
            holder_count=chosen.holder_count,
            labels=chosen.labels,
            cohort=chosen.cohort,
            return_times=chosen.return_times,
            tally=replace(latest.tally, votes=chosen.tally.votes),
        )
