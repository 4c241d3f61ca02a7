"""Decides when LOCAL trains at its fastest rate, to find out whether the shared encoders suit the node's site.

An idle LOCAL takes too long to replace encoders that have discarded what the node's labels depend on. So a *trial*
gives it its first updates at once. A trial delays no answer: a node that joins runs it during its catch-up.

Labels that a node has had since the logs' first steps get an *early* trial. Those logs are still learning, and LOCAL
often leads them by a few points. So an early trial selects it only for a large loss. After a smaller significant
one, LOCAL keeps its updates for the comparisons of an idle one. Otherwise the trial leaves no trace.
"""

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.selection import MIN_OWN_ROW_COUNT, Selection
from sheafmesh.model.state import TrainingResult
from sheafmesh.node.local_model import LOCAL, SharedRound, compute_sufficient_evidence
from sheafmesh.sync.plan import PARAMETERS as PLAN
from sheafmesh.tasks import SCORE_METRIC

MIN_UPDATE_COUNT = 16  # A trial also awaits this many entries, since LOCAL would outrun a younger log.
MAX_UPDATE_COUNT = 48
ROW_GROWTH_FACTOR = 2
LARGE_LOSS_POINTS = 10.0


class LocalTrial:
    """The last trial has ended with `row_count` samples, or it `is_early` and has yet to end.

    The next is due at `ROW_GROWTH_FACTOR` times as many samples, or after a rollback, since the restored encoders'
    LOCAL has been deleted.
    """

    def __init__(self, selection: Selection) -> None:
        self.row_count = selection.trial_row_count if selection.rollback_evidence is None else 0
        self.is_early = selection.has_early_trial
        self._update_count = 0

    def start_round(self, shared: SharedRound, result: TrainingResult) -> bool:
        """Return whether a trial is due, the logs are trained, and SHARED's `result` has enough scored rows."""
        plan, buffer, row_count = shared.plan, shared.buffer, len(shared.buffer.samples)
        entry_count = max((position.entry_id[2] for position in plan.positions.values()), default=0)
        is_log_new = shared.is_serving and entry_count < PLAN.full_rate_step_count
        self.row_count = row_count if is_log_new else min(self.row_count, row_count)
        has_doubled = row_count >= ROW_GROWTH_FACTOR * self.row_count
        self.is_early = (self.is_early or is_log_new) and not has_doubled
        is_comparable = (
            plan.has_peers
            and row_count >= LOCAL.min_sample_count
            and any(len(rows.numbers) >= MIN_OWN_ROW_COUNT * rows.lag for rows in result.scored_rows.values())
            and entry_count >= MIN_UPDATE_COUNT
            and all(
                log.learned >= compute_sufficient_evidence(buffer.count_distinct_samples(sensor))
                and not log.is_relearning
                for sensor, log in plan.evidence.items()
            )
        )
        if is_comparable and not self._update_count:
            scores = (score.metrics[SCORE_METRIC] for score in result.task_scores.values())
            self.is_early &= any(points < 100 - LARGE_LOSS_POINTS for points in scores)
        # An update of LOCAL has no deadline, and could keep the node from ever committing the log's latest entries.
        return is_comparable and (has_doubled or self.is_early) and not shared.has_exceeded_round()

    def record_round(self, row_count: int, update_count: int, gain: Comparison) -> bool:
        """Count a round of the trial, after which SHARED has `gain` over LOCAL. Return whether the trial has ended.

        A round without updates counts as one.
        """
        self._update_count += max(update_count, 1)
        has_small_loss = all(item.points > -LARGE_LOSS_POINTS / 2 for item in gain.list_tasks())
        is_shared_adequate = gain.is_as_good or (self.is_early and has_small_loss)
        is_decided = self._update_count >= MIN_UPDATE_COUNT and is_shared_adequate
        if has_ended := is_decided or self._update_count >= MAX_UPDATE_COUNT:
            self.row_count, self.is_early, self._update_count = row_count, False, 0
        return has_ended


def is_large_loss(gain: Comparison, has_trial_ended: bool) -> bool:
    """Return whether some task's loss exceeds `LARGE_LOSS_POINTS`. Until the trial has ended, its lower bound must."""
    return any(
        item.points + (0 if has_trial_ended else item.margin) < -LARGE_LOSS_POINTS and item.points < -item.margin
        for item in gain.list_tasks()
    )
