"""What the sequencer writes into the next entry: the step, the next factor size, snapshots and handovers."""

import random
from collections.abc import Callable
from math import ceil, floor, inf

import numpy as np
from msgspec.structs import replace

from sheafmesh.config import FleetDefinition
from sheafmesh.sync.log.deletions import Deletion
from sheafmesh.sync.log.entry import FRACTION_UNITS, GENESIS, MAX_FRACTION, Entry, EntryFields, Term
from sheafmesh.sync.log.lag import compute_fleet_lag
from sheafmesh.sync.log.ledger import LOG_NONCE_COUNT, Credit, Ledger
from sheafmesh.sync.log.messages import CHUNK_BYTES, SubtreeStatistics
from sheafmesh.sync.log.parameters import CATCH_UP, ENTRIES, SUMS
from sheafmesh.sync.log.retraining import advance_branch
from sheafmesh.sync.log.rotation import is_handover_due
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.log.sums import Part
from sheafmesh.sync.log.tally import Revert, advance_checks, record_revert
from sheafmesh.sync.outer import build_entry_factor
from sheafmesh.sync.plan import PARAMETERS as PLAN
from sheafmesh.sync.plan import compute_step_plan, limit_freshness
from sheafmesh.sync.progress import Progress

_ORIGIN_DRAW_COUNT = 1000
# Even the first entry of a term is a snapshot entry if the last one is this far back.
FORCED_SNAPSHOT_INTERVAL = CATCH_UP.max_snapshot_interval + 3


def compute_modality_budget_bytes(fleet: FleetDefinition) -> float:
    """Return the budget divided by the number of logs that a node holds or relays."""
    return fleet.budget_bytes / len({*fleet.encoders, *(fleet.relayed_logs or ())})


def compute_max_factor_bytes(modality_budget_bytes: float) -> float:
    """Return the size that a log's factors reach unless links or relays limit it."""
    return ENTRIES.factor_budget_fraction * modality_budget_bytes - ENTRIES.factor_overhead_bytes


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
        is_fleet_large: bool = False,
        max_stale_rounds: int = CATCH_UP.congested_interval,
    ) -> None:
        self._congested_interval = min(CATCH_UP.congested_interval, max_stale_rounds)
        self._is_fleet_large = is_fleet_large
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
        mean_lag = compute_fleet_lag(parent, statistics)
        if total is not None:
            weight, contributor_count = total.weight, total.contributor_count
        deletions = self._store.order.deletions
        progress, ledger = advance_branch(parent, statistics.labels, weight, deletions, floor(time), self.is_outage)
        is_retraining = progress.retraining_round != parent.progress.retraining_round
        checks = advance_checks(head, statistics.tally, progress.step_count, is_retraining)
        if total is not None and checks.trace_end_index:
            checks = replace(checks, total_norm=ceil(np.linalg.norm(total.values)))
        if self.revert is not None:  # The schedule repeats the steps that the revert undoes.
            checks, step_count = record_revert(checks, index, self.revert), self.revert.step_count
            if step_count is None:  # Each entry since the point may have been a step.
                step_count = progress.step_count - (head.index - self.revert.point_index)
            progress = replace(progress, step_count=min(progress.step_count, max(1, step_count)))
        support_growth = 1 + round(progress.training_fraction * statistics.labels.label_count)
        support = parent.support + (1 + parent.skipped_round_count + self.lead_entry_count) * support_growth
        ledger = self._add_lead(ledger, progress, statistics.labels.label_count)
        progress = limit_freshness(progress, mean_lag / FRACTION_UNITS)
        plan = compute_step_plan(progress, mean_lag / FRACTION_UNITS, weight)
        if total is not None:
            basis = self._store.get_basis(head)
            factor = build_entry_factor(self._store.codec, total.values, weight, basis, plan, self._pretrained_fraction)
        term_start_index = index if is_new_term else parent.term_start_index
        is_snapshot = self.revert is not None or self._is_snapshot_due(parent, statistics, is_new_term)
        if is_new_term:
            # The first entry of a term has few contributors, whatever the size of the fleet.
            contributor_count = parent.mean_contributor_count
        if head is GENESIS and self._is_fleet_large:  # Sums from beyond the horizon would delay the second entry.
            contributor_count = SUMS.sufficient_contributor_count
        mean_path_delay, mean_holder_count = _update_statistics_means(
            parent, SubtreeStatistics() if is_new_term else statistics
        )
        if head.index == 1 and self._is_fleet_large:  # The first survey has only the nearest holders.
            mean_path_delay = 0
        best_holder, origin = statistics.best_holder, self._choose_origin(head, time)
        term_nonce = self._generator.getrandbits(32) if is_new_term else parent.term_nonce
        if head is GENESIS:
            ledger = Ledger(Credit(Deletion(term_nonce % LOG_NONCE_COUNT)))
        is_stationary = progress.training_fraction < ENTRIES.max_stationary_fraction
        successor = best_holder[1] if best_holder and not is_new_term and is_handover_due(parent) else None
        is_next_entry_awaited = is_new_term or successor is not None or (statistics.needs_snapshot and not is_snapshot)
        is_majority_waiting = statistics.is_congested and 2 * statistics.lagging_count > statistics.holder_count
        skips_rounds = (is_majority_waiting or _yields_to_backlog(parent, statistics)) and not is_next_entry_awaited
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
            mean_contributor_count=_update_mean(parent.mean_contributor_count, contributor_count),
            mean_holder_count=mean_holder_count,
            progress=progress,
            support=support,
            snapshot_index=index if is_snapshot else parent.snapshot_index,
            logged_bytes=0 if is_snapshot else parent.logged_bytes + len(factor),
            next_factor_bytes=self._choose_factor_bytes(parent, progress, statistics, plan.max_rate),
            mean_path_delay=mean_path_delay,
            mean_lag=mean_lag,
            factor=factor,
            term_nonce=term_nonce,
            ledger=ledger,
            previous_term_id=head.term_id if is_new_term else parent.previous_term_id,
            recent_terms=self._get_terms()[-ENTRIES.snapshot_term_count :] if is_snapshot else (),
            holder_count=statistics.holder_count,
            restores_anchor=is_snapshot and is_stationary and self.is_step_deferred(parent, statistics),
            is_resigning=self.is_resigning and not is_new_term,
            checks=checks,
            skipped_round_count=self._congested_interval - 1 if skips_rounds else 0,
        )
        return Entry.create(fields)

    def is_step_deferred(self, parent: EntryFields, statistics: SubtreeStatistics) -> bool:
        """Return whether the entry after `parent` must be empty, to leave a relay's budget to its backlog.

        Every holder that downloads a snapshot also needs its entry, whose size `parent` set before the request.
        """
        if not _yields_to_backlog(parent, statistics):
            return statistics.overloaded_count > 0 and self._is_snapshot_granted(parent, statistics)
        return parent.next_factor_bytes > self._store.codec.minimum_bytes

    def _add_lead(self, ledger: Ledger, progress: Progress, label_count: int) -> Ledger:
        """Return `ledger` with the evidence that `lead_entry_count` further entries on `label_count` labels give."""
        expected = ledger
        for _ in range(self.lead_entry_count):
            previous, progress = progress, progress.record_labels(label_count)
            expected = expected.grow_credits(label_count, int(previous.evidence), int(progress.evidence))
            ledger = replace(ledger, lead_count=max(ledger.lead_count, expected.label_count))
        return ledger

    def _choose_origin(self, head: Entry, time: float) -> int:
        """The random part orders logs that start in the same thousandth of a round."""
        if head is GENESIS:
            return int(time * FRACTION_UNITS) * _ORIGIN_DRAW_COUNT + self._generator.randrange(1, _ORIGIN_DRAW_COUNT)
        return head.fields.origin if head.index < ENTRIES.new_log_entry_count else 0

    def _is_snapshot_due(self, parent: EntryFields, statistics: SubtreeStatistics, is_new_term: bool) -> bool:
        """A new term often loses to another, and a holder cannot revert past a snapshot, so it takes one late."""
        interval = parent.index + 1 - parent.snapshot_index
        if is_new_term:
            return interval >= FORCED_SNAPSHOT_INTERVAL
        # Its rounding moves the outputs about as far as the disagreement threshold, so no holder should miss it.
        is_complete = (
            statistics.labels.stored_weight >= ENTRIES.complete_survey_fraction * parent.progress.known_stored_weight
        )
        is_early = is_complete and parent.mean_lag > 0 and interval >= ENTRIES.early_snapshot_interval
        return self._is_snapshot_granted(parent, statistics) or is_early or interval >= CATCH_UP.max_snapshot_interval

    def _is_snapshot_granted(self, parent: EntryFields, statistics: SubtreeStatistics) -> bool:
        logged_fraction = parent.logged_bytes / self._store.snapshot_bytes
        # Each leaf of a congested relay would otherwise fetch the last snapshot and all entries after it.
        saves_copies = logged_fraction >= CATCH_UP.congested_snapshot_fraction and _yields_to_backlog(
            parent, statistics
        )
        is_worthwhile = saves_copies or logged_fraction >= CATCH_UP.snapshot_request_fraction
        min_interval = ENTRIES.min_snapshot_interval * (1 if is_worthwhile else 3)
        is_needed = statistics.needs_snapshot or saves_copies
        return is_needed and parent.index + 1 - parent.snapshot_index >= min_interval

    def _choose_factor_bytes(
        self, parent: EntryFields, progress: Progress, statistics: SubtreeStatistics, max_rate: float
    ) -> int:
        """Increase the size gradually, and decrease it in proportion to the late sums and the overloaded links."""
        if _yields_to_backlog(parent, statistics):
            return self._store.codec.minimum_bytes
        max_bytes, holder_count = self._max_factor_bytes, max(1, statistics.holder_count, parent.mean_holder_count)
        is_lagging = statistics.lagging_count > ENTRIES.max_lagging_fraction * holder_count
        is_early = progress.step_count < ENTRIES.full_size_step_count
        factor_bytes, increase_bytes = float(parent.next_factor_bytes), ENTRIES.increase_fraction * max_bytes
        # A new log has not been overloaded yet, so it must find the limit slowly.
        if progress.step_count <= PLAN.full_rate_step_count and not (statistics.overloaded_count or parent.origin):
            increase_bytes += ENTRIES.early_recovery_fraction * (max_bytes - factor_bytes - increase_bytes)
        else:  # Overload is reported several entries late, so a small size grows in proportion to itself.
            increase_bytes *= min(1.0, factor_bytes / (ENTRIES.initial_factor_fraction * max_bytes))
            if is_early and not statistics.overloaded_count:
                missing_bytes = ENTRIES.reduced_factor_fraction * max_bytes - factor_bytes
                increase_bytes = max(increase_bytes, ENTRIES.early_recovery_fraction * missing_bytes)
        factor_bytes = min(max_bytes, factor_bytes + increase_bytes)
        if not parent.next_factor_bytes or (is_early and progress.step_count < parent.progress.step_count):
            factor_bytes = max(factor_bytes, ENTRIES.initial_factor_fraction * max_bytes)
        if max_rate < ENTRIES.min_full_size_rate or (is_lagging and not is_early):
            factor_bytes = min(factor_bytes, ENTRIES.catch_up_factor_fraction * max_bytes)
        # Smaller entries do not mend failing links, so only a relay's budget takes them below `reduced_bytes`.
        reduced_bytes = min(factor_bytes, ENTRIES.reduced_factor_fraction * max_bytes)
        late_fraction = 1.0 if is_lagging else statistics.late_count / holder_count
        factor_bytes = max(reduced_bytes, factor_bytes * (1 - late_fraction))
        if holder_count >= SUMS.sufficient_contributor_count or (self._is_fleet_large and parent.origin):
            factor_bytes = min(reduced_bytes, _limit_by_depth(parent, statistics))
            if parent.origin:  # The floods of the first election overload relays, whatever the size.
                return max(self._store.codec.minimum_bytes, int(factor_bytes))
        if statistics.max_factor_bytes is None:
            factor_bytes *= 1 - ENTRIES.overload_gain * min(1.0, statistics.overloaded_count / holder_count)
        factor_bytes = min(factor_bytes, statistics.max_factor_bytes or factor_bytes)
        return max(self._store.codec.minimum_bytes, int(factor_bytes))


def _limit_by_depth(parent: EntryFields, statistics: SubtreeStatistics) -> float:
    """Return the factor size for the mesh's depth in time. The smoothed delay would lag, and shrink it too far."""
    if not statistics.path_delay_sum:
        return inf
    max_delay_sum = ENTRIES.max_mean_path_delay_rounds * FRACTION_UNITS * statistics.holder_count
    return max(CHUNK_BYTES, parent.next_factor_bytes * max_delay_sum / statistics.path_delay_sum)


def _yields_to_backlog(parent: EntryFields, statistics: SubtreeStatistics) -> bool:
    """Small entries in the first steps of the rate schedule would lower the fleet's final accuracy."""
    return statistics.is_congested and parent.progress.step_count >= ENTRIES.full_size_step_count


def _update_statistics_means(parent: EntryFields, statistics: SubtreeStatistics) -> tuple[int, int]:
    """Return `mean_path_delay` and `mean_holder_count` for the entry after `parent`."""
    if not statistics.holder_count:
        return parent.mean_path_delay, parent.mean_holder_count
    path_delay = max(1, statistics.path_delay_sum // statistics.holder_count)
    mean_path_delay = (parent.mean_path_delay + path_delay) // 2 if parent.mean_path_delay else path_delay
    holder_count = _update_mean(parent.mean_holder_count, statistics.holder_count)
    # The mean is rounded up, so that one incomplete survey does not lower it. It would never reach a lower count.
    if holder_count == parent.mean_holder_count > max(statistics.holder_count, parent.holder_count):
        holder_count -= 1
    return min(mean_path_delay, MAX_FRACTION), holder_count


def _update_mean(mean: int, count: int) -> int:
    return ceil((2 * mean + count) / 3) if mean else count
