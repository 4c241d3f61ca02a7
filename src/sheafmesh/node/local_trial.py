"""Decides when LOCAL trains at its fastest rate, to find out whether the shared encoders suit the node's site.

An idle LOCAL takes too long to replace encoders that have discarded what the node's labels depend on. So a *trial*
gives it its first updates at once. A trial delays no answer: a node that joins runs it during its catch-up.
Labels that a node has had since the logs' first steps need no trial, since they have shaped the shared encoders.
"""

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.selection import MIN_OWN_ROW_COUNT
from sheafmesh.model.state import TrainingResult
from sheafmesh.node.local_model import SharedRound, compute_sufficient_evidence
from sheafmesh.sync.plan import PARAMETERS as PLAN

MIN_UPDATE_COUNT = 16  # A trial also awaits this many entries, since LOCAL would outrun a younger log.
MAX_UPDATE_COUNT = 48
ROW_GROWTH_FACTOR = 2


class LocalTrial:
    """The last trial has ended with `row_count` samples. The next is due at `ROW_GROWTH_FACTOR` times as many."""

    def __init__(self, row_count: int) -> None:
        self.row_count = row_count
        self._update_count = 0

    def start_round(self, shared: SharedRound, result: TrainingResult) -> bool:
        """Return whether a trial is due, the logs are trained, and SHARED's `result` has enough scored rows."""
        plan, buffer = shared.plan, shared.buffer
        entry_count = max((position.entry_id[2] for position in plan.positions.values()), default=0)
        is_log_new = shared.is_serving and entry_count < PLAN.full_rate_step_count
        self.row_count = len(buffer.samples) if is_log_new else min(self.row_count, len(buffer.samples))
        return (
            plan.has_peers
            and len(buffer.samples) >= ROW_GROWTH_FACTOR * self.row_count
            and any(len(rows.numbers) >= MIN_OWN_ROW_COUNT * rows.lag for rows in result.scored_rows.values())
            and entry_count >= MIN_UPDATE_COUNT
            and all(
                log.learned >= compute_sufficient_evidence(buffer.count_distinct_samples(sensor))
                and not log.is_relearning
                for sensor, log in plan.evidence.items()
            )
        )

    def record_round(self, row_count: int, update_count: int, gain: Comparison, is_local_chosen: bool) -> None:
        """Count a round of the trial, after which SHARED has `gain` over LOCAL. One without updates counts as one."""
        self._update_count += max(update_count, 1)
        is_decided = is_local_chosen or (self._update_count >= MIN_UPDATE_COUNT and gain.is_as_good)
        if is_decided or self._update_count >= MAX_UPDATE_COUNT:
            self.row_count, self._update_count = row_count, 0
