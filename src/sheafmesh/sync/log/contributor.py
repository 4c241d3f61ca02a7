"""Turns a holder's local updates into contributions.

Invariants:
- An update is contributed at most once, and at most one update for each entry that was trained from.
- From the node's first peer on, unless `encoder.privacy` is off, each contribution is charged to the privacy account
  and carries the noise for that charge. Under a finite budget, an earlier commit has stored that charge.
- An earlier contribution that a budget would have limited makes the log private, in the commit of its entry or before.
  So does one that was charged to an account which then turns out to have lost records.
"""

from collections import deque
from math import inf, sqrt

from msgspec.structs import replace

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.cohort import compute_level, compute_member_weight, compute_spending_fraction
from sheafmesh.sync.engine import SyncContext
from sheafmesh.sync.exposure import EXPOSURE_KEY_SUFFIX, ExposureLedger, ExposureTotal
from sheafmesh.sync.feedback import ErrorFeedback
from sheafmesh.sync.freshness import FreshnessTracker
from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.contributions import ContributionHistory
from sheafmesh.sync.log.deletion_tracker import DeletionTracker
from sheafmesh.sync.log.entry import GENESIS, Entry
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.masking import MaskedWeightCounter
from sheafmesh.sync.log.membership import Membership
from sheafmesh.sync.log.parameters import SUMS
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.log.sums import Accumulator, Part
from sheafmesh.sync.outer import compute_entry_capacity, weigh_update
from sheafmesh.sync.plan import is_converged
from sheafmesh.sync.privacy import compute_update_budget, discount_weight


def get_private_log_key(sensor: str) -> str:
    """Return the key of the record that marks the log of `sensor` as private."""
    return f"{sensor}/private/log"


class Contributor:
    """`stored_tip` is the entry on the disk, to which an earlier process may have contributed.

    A new node trains before any entry exists. A log's first entry changes no weight, so that update is kept for it.
    """

    def __init__(
        self, sensor: str, context: SyncContext, store: ObjectStore, accumulator: Accumulator, stored_tip: Entry
    ) -> None:
        self.feedback = ErrorFeedback(store.codec)
        self.membership = Membership(context.config)
        self._store = store
        self._accumulator = accumulator
        self._contributed_hashes = deque([stored_tip.hash], SUMS.contributed_hash_count)
        self._initial_update: EncoderUpdate | None = None
        self._port = context.port
        self._is_protected = context.config.settings.encoder.privacy != "off"
        self._record_key = sensor + EXPOSURE_KEY_SUFFIX
        record = context.records.get(self._record_key)
        self._has_had_peers = record is not None or context.port.has_peers()
        self.ledger = ExposureLedger(record)
        self._contributions = ContributionHistory(sensor, context.records, stored_tip, self.ledger.account.exposure)
        self.deletion_tracker = DeletionTracker(
            sensor, context.config.id, context.records, store.order.deletions, stored_tip.fields.round
        )
        self._freshness = FreshnessTracker(sensor, context.records)
        self._entry_capacity, self._is_spent = 0.0, False  # As of the latest survey.
        self._masking = MaskedWeightCounter(sensor, context.records, stored_tip)
        self.private_log_key = get_private_log_key(sensor)
        self.is_log_private = self._is_private_record_stored = self.private_log_key in context.records

    def compute_snr(self, update: EncoderUpdate, base: Entry, position: FloodPosition) -> float:
        """Return the signal-to-noise ratio at which `update` may be contributed. It is 0 if it may not."""
        self._has_had_peers |= self._port.has_peers()
        if not update.label_count:
            self.membership.level = 0
            return 0.0
        if not (self._is_protected and self._has_had_peers):
            self.membership.level = compute_level(update.label_count, inf)
            return inf
        account = self.ledger.account
        sample_count = update.trained_fraction * update.label_count
        self.membership.level = compute_level(sample_count, account.record_samples(update))
        account.needs_reservation = self.membership.may_become_member(position)
        probability = self.membership.compute_probability(position)
        spending_fraction = compute_spending_fraction(probability, position.head.fields.cohort)
        return account.compute_snr(update, self._store.get_basis(base), spending_fraction)

    def summarize_labels(
        self,
        update: EncoderUpdate,
        chain: Chain,
        position: FloodPosition,
        has_lost_fork: bool,
        is_at_head: bool,
        time: float,
    ) -> LabelSummary:
        """Return the holder's part of the survey. Call it once for each update, with the chain that it trained from."""
        if update.readings and self.ledger.select_readings(update.readings):
            self.feedback = ErrorFeedback(self._store.codec)  # Its residual is of the earlier readings.
            if not self.ledger.account.exposure:
                self._contributions.clear_contributions()
        snr = self.compute_snr(update, chain.tip, position)
        self._entry_capacity = compute_entry_capacity(self._store.get_basis(chain.tip))
        self._is_spent = not snr
        # A wiped holder's labels may be those that the log has lost, so only unlearned ones count.
        masked_weight = self._masking.record_update(update.label_count, chain.tip, is_at_head) * update.is_unlearned
        is_masked = chain.tip.fields.progress.is_restart_weight(masked_weight)
        is_retraining = self.deletion_tracker.is_retraining_new(chain.tip.fields)
        step_count = chain.tip.fields.progress.step_count
        has_lost_steps = has_lost_fork or is_retraining or chain.tip.fields.checks.restored_index > 0
        freshness = self._freshness.record_update(update, has_lost_steps, is_masked, step_count)
        self.membership.weight = 0 if self.is_idle(chain.tip) else compute_member_weight(update, snr)
        remaining_budget = self.ledger.account.compute_remaining_budget() if 0 < snr < inf else snr
        fraction = self._contributions.compute_label_fraction(chain, remaining_budget)
        summary = LabelSummary.from_update(update, snr, fraction > 0, freshness, fraction)
        spent_fraction = 1.0 if self._contributions.is_empty and self.ledger.account.is_spent else fraction
        summary = replace(
            summary,
            masked_weight=min(masked_weight, summary.holder_weight),
            spent_weight=0 if snr else int(sqrt(spent_fraction * update.label_count)),
        )
        is_budget_used = snr < inf and self.ledger.account.has_budget and self.ledger.account.exposure > 0
        return self.deletion_tracker.record_update(
            update, summary, chain.tip.fields, has_lost_fork, int(time), is_budget_used
        )

    def is_idle(self, tip: Entry) -> bool:
        """Return whether the log at `tip` has no use for this holder's steps. Any thread may call it."""
        if self._freshness.is_fresh or not self._entry_capacity:
            return False
        return is_converged(tip.fields.progress, self._entry_capacity) or (self._is_spent and not tip.fields.weight)

    def take_records(self) -> dict[str, bytes | None]:
        """Return the changed records. The account's exists only if the node has ever had a peer."""
        records = (
            self.deletion_tracker.take_records() | self._freshness.take_records() | self._contributions.take_records()
        )
        records |= self._masking.take_records()
        if self.is_log_private and not self._is_private_record_stored:
            self._is_private_record_stored, records[self.private_log_key] = True, b"1"
        if self._has_had_peers and (record := self.ledger.take_record()):
            records[self._record_key] = record
        return records

    def confirm_records(self) -> None:
        """Note that all results of `take_records` are durable."""
        self.ledger.confirm_record()

    def verify_account(self, total: ExposureTotal | None, are_reports_pending: bool) -> None:
        """Take what a neighbour has kept of this holder's account."""
        self.is_log_private |= self.ledger.verify_record(total, are_reports_pending)

    def has_contributed(self, entry: Entry) -> bool:
        """Return whether the update from `entry` has been taken."""
        return entry.hash in self._contributed_hashes

    def skip_entry(self, entry: Entry) -> None:
        """Contribute no update from `entry`."""
        self._contributed_hashes.append(entry.hash)

    def add_update(self, base: Entry, update: EncoderUpdate | None, position: FloodPosition) -> None:
        """Contribute the update that was trained from `base`, an entry on the chain of `position.head`."""
        if update is not None and not len(update.delta) and not self.has_contributed(base):
            self.feedback = ErrorFeedback(self._store.codec)  # As for any holder that is no member.
        if update is not None and (self.is_idle(base) or not update.delta.any()):
            update = None
        if base is GENESIS:
            self._initial_update = update
        elif not self.has_contributed(base):
            self._contributed_hashes.append(base.hash)
            if update is not None and (snr := self.compute_snr(update, base, position)):
                if self.membership.is_member(position):
                    self._contribute_update(base, update, snr, position)
                else:  # The residual would be of an entry that is long past.
                    self.feedback = ErrorFeedback(self._store.codec)

    def _contribute_update(self, base: Entry, update: EncoderUpdate, snr: float, position: FloodPosition) -> None:
        basis, has_budget = self._store.get_basis(base), compute_update_budget(update) < inf
        if snr < inf:
            if has_budget and not (snr := self.ledger.account.limit_snr(snr, basis)):
                return
            self._contributions.add_contribution(base, self.ledger.account.charge_contribution(snr, basis))
            if has_budget:
                self.ledger.record_limited_charge()
        elif self._is_protected and has_budget:
            self.is_log_private = True
        update = self.membership.scale_weight(discount_weight(update, snr), position)
        delta, weight = weigh_update(self.feedback.add_residual(update, basis))
        self._accumulator.add_part(Part(base, delta, None, weight, 1, base.fields.round, snr))

    def discard_initial_update(self) -> None:
        """Call this when training starts, since the worker thread then uses `feedback`."""
        self._initial_update = None

    def add_initial_update(self, position: FloodPosition, deadline: float, time: float) -> float:
        """Contribute the kept update if that is due, and return when it will be."""
        if self._initial_update is None or position.head.index != 1:
            return inf
        due_time = min(deadline, position.arrival_time + SUMS.settling_rounds)
        if time < due_time:
            return due_time
        update, self._initial_update = self._initial_update, None
        self.add_update(position.head, update, position)
        return inf
