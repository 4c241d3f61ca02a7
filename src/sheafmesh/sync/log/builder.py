"""What the sequencer writes into the next entry: the step, the next factor size, snapshots and handovers."""

import random
from collections.abc import Callable
from math import ceil, floor

import numpy as np
from msgspec.structs import replace

from sheafmesh.sync.cohort import CohortRule, choose_rule, estimate_cohort
from sheafmesh.sync.log.activation import schedule_activation
from sheafmesh.sync.log.deletions import Deletion
from sheafmesh.sync.log.entry import FRACTION_UNITS, GENESIS, Entry, EntryFields, StepTiming, Term
from sheafmesh.sync.log.entry_size import choose_factor_bytes, compute_max_factor_bytes, is_hub_congested
from sheafmesh.sync.log.handover import choose_successor
from sheafmesh.sync.log.ledger import LOG_NONCE_COUNT, Credit, Ledger
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.parameters import CATCH_UP, ENTRIES
from sheafmesh.sync.log.retraining import advance_branch, choose_initial_percentage
from sheafmesh.sync.log.return_times import ReturnTimes
from sheafmesh.sync.log.schedule import choose_timing, estimate_punctual_fraction
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.log.sums import Part
from sheafmesh.sync.log.tally import Revert, advance_checks, record_revert
from sheafmesh.sync.outer import build_entry_factor, plan_folding
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import Progress

_ORIGIN_DRAW_COUNT = 1000
# Even the first entry of a term is a snapshot entry if the last one is this far back.
FORCED_SNAPSHOT_INTERVAL = CATCH_UP.max_snapshot_interval + 3


class EntryBuilder:
    """Builds one modality's entries. `modality_budget_bytes` is the budget divided by the number of modalities.

    `get_terms` returns `Chain.terms` of the head.
    """

    def __init__(
        self,
        node_id: str,
        store: ObjectStore,
        generator: random.Random,
        modality_budget_bytes: float,
        pretrained_fraction: float,
        get_terms: Callable[[], tuple[Term, ...]] = tuple,
        max_stale_rounds: int = CATCH_UP.congested_interval,
        state_rank: int = 0,
    ) -> None:
        self._state_rank = state_rank  # Of a new log.
        self._congested_interval = min(CATCH_UP.congested_interval, max_stale_rounds)
        self._max_stale_rounds = max_stale_rounds
        self._get_terms = get_terms
        self._pretrained_fraction = pretrained_fraction
        self.lead_entry_count = 0
        self.revert: Revert | None = None
        self.is_outage = self.is_resigning = False
        self._generator = generator
        self._node_id = node_id
        self._store = store
        self._max_factor_bytes = compute_max_factor_bytes(modality_budget_bytes)

    def build_entry(
        self,
        head: Entry,
        digest: int | None,
        is_new_term: bool,
        total: Part | None,
        statistics: SubtreeStatistics,
        time: float,
    ) -> Entry:
        """Return the entry after `head`, whose weights have `digest`, for the contributions `total`.

        Its order is that which the branch would have after `lead_entry_count` further entries.
        """
        parent, index = head.fields, head.index + 1
        factor, weight, contributor_count = b"", 0, 0
        is_snapshot = self.revert is not None or self._is_snapshot_due(parent, statistics, is_new_term)
        if is_hub_snapshot := is_snapshot and is_hub_congested(parent, statistics):
            total = None  # Each neighbour of the hub needs this entry, whose size was set before the congestion.
        if total is not None:
            weight, contributor_count = total.weight, total.contributor_count
        deletions = self._store.order.deletions
        is_handover = parent.successor == self._node_id
        is_election = is_new_term and not is_handover
        step_rounds = 1 if is_election else max(1, min(floor(time) - parent.round, ceil(parent.timing.max_step_rounds)))
        progress, ledger = advance_branch(
            parent, statistics.labels, weight, deletions, floor(time), self.is_outage, step_rounds
        )
        is_retraining = progress.retraining_round != parent.progress.retraining_round
        if is_retraining:
            progress = replace(progress, initial_percentage=choose_initial_percentage(self._store.codec.layout))
        checks = advance_checks(head, statistics.tally, progress.step_count, is_retraining)
        if total is not None and checks.trace_end_index:
            checks = replace(checks, total_norm=ceil(np.linalg.norm(total.values)))
        if self.revert is not None:  # The schedule repeats the steps that the revert undoes.
            checks, step_count = record_revert(checks, index, self.revert), self.revert.step_count
            if step_count is None:  # Each entry since the point may have been a step.
                step_count = progress.step_count - (head.index - self.revert.point_index)
            progress = replace(progress, step_count=min(progress.step_count, max(1, step_count)))
        support_growth = 1 + round(progress.training_fraction * statistics.labels.label_count)
        support_rounds = max(step_rounds, 1 + parent.skipped_round_count)
        support = parent.support + (support_rounds + self.lead_entry_count) * support_growth
        ledger = self._add_lead(ledger, progress, statistics.labels.label_count)
        plan = compute_step_plan(progress, weight)
        if total is not None:
            basis = self._store.get_basis(head)
            factor = build_entry_factor(self._store.codec, total.values, weight, basis, plan, self._pretrained_fraction)
        term_start_index = index if is_new_term else parent.term_start_index
        mean_holder_count = parent.mean_holder_count if is_new_term else _update_holder_count(parent, statistics)
        cohort, timing = self._plan_step(parent, statistics, weight, is_election, is_handover, time)
        origin = self._choose_origin(head, time)
        term_nonce = self._generator.getrandbits(32) if is_new_term else parent.term_nonce
        if head is GENESIS:
            ledger = Ledger(Credit(Deletion(term_nonce % LOG_NONCE_COUNT)))
        successor = None if is_new_term else choose_successor(parent, statistics)
        is_next_entry_awaited = is_new_term or successor is not None or (statistics.needs_snapshot and not is_snapshot)
        skips_rounds = is_hub_congested(parent, statistics) and not is_next_entry_awaited
        punctual_weight = total.weight - total.late_weight if total else parent.timing.cohort_weight
        factor_bytes = choose_factor_bytes(parent, progress, statistics, punctual_weight, self._max_factor_bytes)
        progress = plan_folding(self._store.codec, parent.progress, progress, factor_bytes, self._pretrained_fraction)
        fields = EntryFields(
            index=index,
            origin=origin,
            parent=head.hash,
            parent_digest=digest,
            round=floor(time),
            term=parent.term + is_new_term,
            term_start_index=term_start_index,
            sequencer=self._node_id,
            successor=successor,
            weight=weight,
            contributor_count=contributor_count,
            mean_holder_count=mean_holder_count,
            progress=progress,
            support=support,
            snapshot_index=index if is_snapshot else parent.snapshot_index,
            logged_bytes=0 if is_snapshot else parent.logged_bytes + len(factor),
            next_factor_bytes=max(self._store.codec.minimum_bytes, int(factor_bytes)),
            factor=factor,
            term_nonce=term_nonce,
            ledger=ledger,
            previous_term_id=head.term_id if is_new_term else parent.previous_term_id,
            recent_terms=self._get_terms()[-ENTRIES.snapshot_term_count :] if is_snapshot else (),
            holder_count=statistics.holder_count,
            restores_anchor=is_hub_snapshot and progress.training_fraction < ENTRIES.max_stationary_fraction,
            is_resigning=self.is_resigning and not is_new_term,
            checks=checks,
            skipped_round_count=self._congested_interval - 1 if skips_rounds else 0,
            timing=timing,
            cohort=cohort,
            handover_count=0 if is_election else parent.handover_count + is_handover,
            state_rank=self._state_rank if head is GENESIS else parent.state_rank,
        )
        is_snapshot_awaited = statistics.is_serving_early or (is_snapshot and statistics.needs_snapshot)
        return Entry.create(schedule_activation(parent, fields, is_snapshot_awaited))

    def _plan_step(
        self,
        parent: EntryFields,
        statistics: SubtreeStatistics,
        weight: int,
        is_election: bool,
        is_handover: bool,
        time: float,
    ) -> tuple[CohortRule, StepTiming]:
        """Return who contributes to the next step, and when. An elected holder has surveyed only its own subtree."""
        if is_election:
            rule, return_times, cohort_weight = parent.cohort, ReturnTimes(), float(parent.timing.cohort_weight)
        else:
            rule, return_times = choose_rule(statistics.cohort, parent.cohort), statistics.return_times
            cohort_weight = estimate_cohort(statistics.cohort, rule).weight
        is_early = parent.progress.step_count < ENTRIES.early_step_count
        timing = choose_timing(
            parent.timing, return_times, cohort_weight, time, self._max_stale_rounds, rule.is_cohort_sampled, is_early
        )
        if is_election or not rule.is_cohort_sampled:
            return rule, timing
        # A successor is closer to the holders than the return times show.
        fraction = 1.0 if is_handover else estimate_punctual_fraction(timing, return_times)
        rule = choose_rule(statistics.cohort, parent.cohort, fraction)
        # While labels arrive, more holders pass than a survey shows.
        cohort_weight = max(estimate_cohort(statistics.cohort, rule, fraction).weight, (weight + parent.weight) / 2)
        return rule, replace(timing, cohort_weight=round(cohort_weight))

    def _add_lead(self, ledger: Ledger, progress: Progress, label_count: int) -> Ledger:
        """Return `ledger` with the evidence that `lead_entry_count` further entries on `label_count` labels give."""
        expected = ledger
        for _ in range(self.lead_entry_count):
            previous, progress = progress, progress.record_labels(label_count)
            expected = expected.grow_credits(label_count, int(previous.evidence), int(progress.evidence))
            ledger = replace(ledger, lead_count=max(ledger.lead_count, expected.label_count))
        return ledger

    def _choose_origin(self, head: Entry, time: float) -> int:
        """The random part orders logs that start in the same thousandth of a round.

        An established log outranks every new one. A fleet's steps are slower than those of a few isolated holders, so
        its log is established with its last entry that may precede their age limit, or once its cohort is sampled.
        """
        if head is GENESIS:
            return int(time * FRACTION_UNITS) * _ORIGIN_DRAW_COUNT + self._generator.randrange(1, _ORIGIN_DRAW_COUNT)
        first_round = head.fields.origin // (_ORIGIN_DRAW_COUNT * FRACTION_UNITS)
        age_rounds = max(head.index, floor(time + head.fields.extra_step_rounds) - first_round)
        is_new = age_rounds < ENTRIES.new_log_rounds and not head.fields.cohort.is_cohort_sampled
        return head.fields.origin if is_new else 0

    def _is_snapshot_due(self, parent: EntryFields, statistics: SubtreeStatistics, is_new_term: bool) -> bool:
        """A new term often loses to another, and a holder cannot revert past a snapshot, so it takes one late."""
        interval = parent.index + 1 - parent.snapshot_index
        if is_new_term:
            return interval >= FORCED_SNAPSHOT_INTERVAL
        is_worthwhile = parent.logged_bytes >= CATCH_UP.snapshot_request_fraction * self._store.snapshot_bytes
        min_interval = ENTRIES.min_snapshot_interval * (1 if is_worthwhile else 3)
        # Each neighbour of a congested hub would otherwise fetch its own copy of those entries.
        is_needed = statistics.needs_snapshot or (is_worthwhile and is_hub_congested(parent, statistics))
        return interval >= (min_interval if is_needed else CATCH_UP.max_snapshot_interval)


def _update_holder_count(parent: EntryFields, statistics: SubtreeStatistics) -> int:
    """Return `mean_holder_count` for the entry after `parent`."""
    mean_count, holder_count = parent.mean_holder_count, statistics.holder_count
    if not (mean_count and holder_count):
        return mean_count or holder_count
    new_mean_count = ceil((2 * mean_count + holder_count) / 3)
    # The mean is rounded up, so that one incomplete survey does not lower it. It would never reach a lower count.
    return new_mean_count - (new_mean_count == mean_count > max(holder_count, parent.holder_count))
