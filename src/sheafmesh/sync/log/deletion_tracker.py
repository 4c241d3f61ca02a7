"""Turns a holder's deletions and relabellings into deletion records and into its part of the survey.

The store's count of withdrawn samples and this tracker's record are both durable, so a crash loses or repeats no
deletion. An eviction does not raise that count, so it is no deletion.

Both outlast a wipe or a restore (`tracker_backup.py`). But on another machine, or after an earlier release, a
restored store repeats the deletions since its backup, which the log may have applied. So the deletions that a start
finds are dated at the stored entry, and a branch with a later record of the holder ignores them.
"""

import math
from collections.abc import Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.deletions import Deletion, DeletionSet
from sheafmesh.sync.log.entry import EntryFields
from sheafmesh.sync.log.labels import DeletedLabels, LabelSummary
from sheafmesh.sync.log.ledger import NAMED_FRACTION, Credit, Ledger, compute_holder_id
from sheafmesh.sync.progress import PARAMETERS

SAMPLED_SCENE_COUNT = 128
# After a retraining that erases more, the earlier models consist mostly of deleted labels, and no holder keeps one.
MAX_RETAINED_ERASED_PERCENTAGE = 66


class TrackerRecord(msgspec.Struct):
    """The counts of the latest update, and what the holder has deleted and contributed since `retraining_round`."""

    stored_count: int = 0
    withdrawn_count: int = 0
    surveyed_count: int = 0  # The part of `stored_count` that counts as evidence.
    retraining_round: int = 0
    trained_entry_count: int = 0  # It stops at `settling_step_count`.
    deleted_count: float = 0.0
    deleted_weight: float = 0.0
    # The most that the branch had learned at one time. A window of samples that turns over deletes no more than that.
    peak_count: float = 0.0
    peak_weight: float = 0.0
    deletions: list[Deletion] = []  # Also those of other holders.
    trained_round: int = 0  # Of the last entry in `trained_entry_count` or `unlimited_entry_count`.
    is_idle_since_deletion: bool = False  # Whether the holder could not contribute since its latest record.
    backdated: Deletion | None = None  # The latest record, if a branch may have a later one from before a restore.
    scene_keys: list[int] = []  # A sample of `ReadingSet.scene_keys`, if some rows repeat a scene.
    unlimited_entry_count: int = 0  # Like `trained_entry_count`, but only of entries without a limiting privacy budget.


def get_tracker_key(sensor: str) -> str:
    """Return the key of the `TrackerRecord` of `sensor`."""
    return f"{sensor}/deletions"


class DeletionTracker:
    """One holder's deletions. It also stores the node's `deletions`. `stored_round` is that of the stored entry."""

    def __init__(
        self,
        sensor: str,
        node_id: str,
        records: Mapping[str, bytes],
        deletions: DeletionSet,
        stored_round: int | None = None,
    ) -> None:
        self._key = get_tracker_key(sensor)
        self._holder_id = compute_holder_id(node_id)
        self._deletions = deletions
        self._stored = records.get(self._key) or msgspec.msgpack.encode(TrackerRecord())
        self._record = msgspec.msgpack.decode(self._stored, type=TrackerRecord)
        deletions.add_records(self._record.deletions)
        self._stored_round, self._stored_deletion = stored_round, deletions.get_latest(self._holder_id)

    def is_relearning(self, tip: EntryFields) -> bool:
        """Return whether the branch of `tip` has retrained, and this holder has trained from too few later entries."""
        return self._has_too_few_entries(tip, self._record.trained_entry_count)

    def is_relearning_incomplete(self, tip: EntryFields) -> bool:
        """Return `is_relearning` without the entries for which the holder had already used its privacy budget."""
        may_retain_models = tip.progress.erased_percentage <= MAX_RETAINED_ERASED_PERCENTAGE
        return may_retain_models and self._has_too_few_entries(tip, self._record.unlimited_entry_count)

    def is_retraining_new(self, tip: EntryFields) -> bool:
        """Return whether `tip` follows another retraining than the latest update did."""
        return tip.progress.retraining_round != self._record.retraining_round

    def record_update(
        self,
        update: EncoderUpdate,
        summary: LabelSummary,
        tip: EntryFields,
        has_lost_fork: bool,
        round_number: int,
        is_budget_used: bool = False,
    ) -> LabelSummary:
        """Return the holder's `summary` of `update`, which trained from `tip`, with its deletions.

        `is_budget_used` if the holder has a finite privacy budget, and has spent some of it.
        """
        record, ledger = self._record, tip.ledger
        credit = ledger.get_credit(self._holder_id)
        if self.is_retraining_new(tip):
            record.retraining_round = tip.progress.retraining_round
            record.trained_entry_count = record.unlimited_entry_count = 0
            self._limit_deleted_count(0)
        elif has_lost_fork:
            self._limit_deleted_count(credit.label_count)
        if credit.holder_id == self._holder_id:
            self._adopt_applied_record(credit.deletion, round_number)
        if withdrawn_count := self._count_withdrawn_labels(update):
            self._add_unrecorded_deletion(withdrawn_count, credit, round_number)
        if self._stored_round is not None:  # A store that has lost its corrections counts from a lower value.
            record.withdrawn_count, self._stored_round = update.withdrawn_count, None
        record.is_idle_since_deletion = not summary.holder_weight and (
            record.is_idle_since_deletion or withdrawn_count > 0
        )
        if record.is_idle_since_deletion:  # No branch has learned the labels that replace the deleted ones.
            summary = summary.limit_labels(self._deletions.get_latest(self._holder_id).remaining_count)
        record.stored_count, record.surveyed_count = update.label_count, summary.label_count
        readings, record.scene_keys = update.readings, []
        if readings and len(readings.scene_keys) < len(readings.label_keys):
            record.scene_keys = readings.scene_keys[:SAMPLED_SCENE_COUNT].tolist()
        record.withdrawn_count = max(record.withdrawn_count, update.withdrawn_count)
        is_relearning, is_unlimited = self.is_relearning(tip), self.is_relearning_incomplete(tip) and not is_budget_used
        if (is_relearning or is_unlimited) and tip.round != record.trained_round:
            record.trained_entry_count += is_relearning
            record.unlimited_entry_count += is_unlimited
            record.trained_round = tip.round
        count, weight = round(record.deleted_count), round(record.deleted_weight)
        pooled_count = count if credit is ledger.pool else 0
        deleted = DeletedLabels(record.retraining_round, weight, count, pooled_count)
        return replace(summary, reports=self._create_reports(ledger), deleted=deleted if count else None)

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record if it has changed."""
        self._record.deletions = self._deletions.list_records()
        stored, self._stored = self._stored, msgspec.msgpack.encode(self._record)
        return {} if stored == self._stored else {self._key: self._stored}

    def _has_too_few_entries(self, tip: EntryFields, entry_count: int) -> bool:
        entry_count *= not self.is_retraining_new(tip)
        return tip.progress.retraining_round > 0 and entry_count < PARAMETERS.settling_step_count

    def _count_withdrawn_labels(self, update: EncoderUpdate) -> int:
        """The store counts rows, but `label_count` has the repeats of a scene once. So the lost scenes limit those."""
        record = self._record
        withdrawn_count = max(0, min(update.withdrawn_count - record.withdrawn_count, record.stored_count))
        if not (withdrawn_count and record.scene_keys and update.readings):
            return withdrawn_count
        lost_count = float(np.isin(record.scene_keys, update.readings.label_keys, invert=True).sum())
        if len(record.scene_keys) == SAMPLED_SCENE_COUNT:  # An upper confidence limit.
            lost_count += 1 + 2 * math.sqrt(lost_count)
        max_count = math.ceil(record.stored_count * lost_count / len(record.scene_keys))
        return min(withdrawn_count, max(max_count, record.stored_count - update.label_count))

    def _limit_deleted_count(self, max_count: int) -> None:
        record = self._record
        scale = min(1.0, max_count / max(1.0, record.deleted_count))
        record.deleted_count, record.peak_count = scale * record.deleted_count, scale * record.peak_count
        scale = math.sqrt(scale)
        record.deleted_weight, record.peak_weight = scale * record.deleted_weight, scale * record.peak_weight

    def _add_unrecorded_deletion(self, withdrawn_count: int, credit: Credit, round_number: int) -> None:
        stored, latest = self._stored_deletion, self._deletions.get_latest(self._holder_id)
        if self._stored_round is not None and latest.round < max(self._stored_round, stored.round + 1):
            self._add_deletion(withdrawn_count, credit.label_count, self._stored_round)
            self._record.backdated = self._deletions.get_latest(self._holder_id)
            return
        withdrawn_count -= 0 if self._stored_round is None else latest.count_deleted_since(stored)
        if withdrawn_count > 0:
            self._add_deletion(withdrawn_count, credit.label_count, round_number)

    def _adopt_applied_record(self, applied: Deletion, round_number: int) -> None:
        """After a restore only the ledger has the latest record. Renew a backdated one that has further deletions."""
        self._deletions.add_records([applied])
        if (backdated := self._record.backdated) and applied.round >= backdated.round and applied != backdated:
            self._record.backdated = None
            if backdated.total_count > applied.total_count:
                self._deletions.add_records([replace(backdated, round=max(round_number, applied.round + 1))])

    def _add_deletion(self, withdrawn_count: int, credit_count: int, round_number: int) -> None:
        record, latest = self._record, self._deletions.get_latest(self._holder_id)
        record.backdated, fraction = None, withdrawn_count / record.stored_count
        counts = round((1 - fraction) * record.surveyed_count), latest.total_count + withdrawn_count
        self._deletions.add_records([Deletion(self._holder_id, max(round_number, latest.round + 1), *counts)])
        learned_count = min(record.surveyed_count, credit_count)
        learned_weight = math.sqrt(record.stored_count * learned_count / max(1, record.surveyed_count))
        record.peak_count = max(record.peak_count, learned_count)
        record.peak_weight = max(record.peak_weight, learned_weight)
        record.deleted_count = min(record.deleted_count + fraction * learned_count, record.peak_count)
        record.deleted_weight = min(record.deleted_weight + fraction * learned_weight, record.peak_weight)

    def _create_reports(self, ledger: Ledger) -> tuple[Credit, ...]:
        """Only a holder that is named, or large enough to be, adds its id to the survey."""
        count = self._record.surveyed_count
        is_large = count >= max(1, NAMED_FRACTION * max(ledger.label_count, ledger.present_count))
        is_named = ledger.get_credit(self._holder_id) is not ledger.pool
        return (Credit(self._deletions.get_latest(self._holder_id), 0, count),) if is_large or is_named else ()
