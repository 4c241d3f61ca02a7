"""Limits how far the served outputs move beyond the entries that the holders have confirmed.

An entry moves the served weights by its averaging rate times their *gap* to the training weights. Each holder measures
that gap in output space, as a disagreement, and reports it with the entry that it serves. The sequencer tracks the
`MOVEMENT.max_tracked_count` holders with the lowest hashes, and sums the movement that each has not confirmed. It
lowers the averaging rate until the root mean square of the largest sums is within the budget. Later entries apply
the rate that it has withheld. A fleet of over `MOVEMENT.max_awaited_holder_count` holders has a limit for each entry
instead, since its confirmations are much slower than its entries.

The lower rate is an `AveragingRule`, which every release replays. The training weights are not limited.
docs/protocol.md has the rules, and journal/bug-copies-disagree-at-bound.md the measurements.
"""

import math
import statistics
import zlib
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.messages import MovementReport, SubtreeStatistics
from sheafmesh.sync.log.parameters import CATCH_UP, MOVEMENT, SUMS
from sheafmesh.sync.log.tally import decode_size, encode_size
from sheafmesh.sync.plan import compute_step_plan, limit_averaging_rate, rewind_schedule
from sheafmesh.sync.progress import Progress


def create_report(node_id: str, head: Entry, served_entry: Entry, gap: float | None) -> MovementReport | None:
    """Return one holder's report. It confirms `served_entry` only if the sequencer of `head` tracks holders."""
    confirmations = {} if head.fields.silence_counts is None else {_hash_node_id(node_id): _get_key(served_entry)}
    if gap is None:
        return MovementReport(confirmations, 1) if confirmations else None
    return MovementReport(confirmations, 1, 1, min(encode_size(gap / MOVEMENT.min_gap), MOVEMENT.max_gap_level))


def count_unlimited_entries(parent: EntryFields, progress: Progress) -> int:
    """Return `unlimited_count` for the entry after `parent`, which has `progress`."""
    if not parent.index or progress.retraining_round != parent.progress.retraining_round:
        return MOVEMENT.unlimited_entry_count
    if progress.step_count <= 1:  # The log awaits its labels, so its empty entries must not use up the count.
        return max(parent.unlimited_count - 1, MOVEMENT.untrained_entry_count)
    max_step_count = min(parent.progress.step_count - 1, progress.compute_restart_step(MOVEMENT.max_known_fraction))
    return max(parent.unlimited_count - 1, MOVEMENT.restart_entry_count * (progress.step_count <= max_step_count))


@dataclass
class _HolderRecord:
    """The index and the total movement of the entry that a holder has confirmed, and the head at its last report."""

    confirmed_index: int
    confirmed_total: float
    heard_index: int


class MovementLimiter:
    """One holder's state as a sequencer. Call `record_survey` and then `limit_entry` for each entry that it appends."""

    def __init__(self, disagreement_threshold: float) -> None:
        self._budget = MOVEMENT.budget_fraction * disagreement_threshold
        self._gap: float | None = None
        self._last_hash = b""
        self._head_index = 0
        self._total = 0.0  # The sum of the movements up to the head.
        self._history: dict[int, tuple[int, float]] = {}  # The index and the total of each recent entry, by key.
        self._records: dict[int, _HolderRecord] = {}
        self._inherited_records: list[_HolderRecord] = []  # Of unidentified holders, the latest heard last.
        self._reporter_hashes: set[int] = set()
        self._is_snapshot_pending = self._is_snapshot_requested = False
        self._reported_survey_count = 0
        self._withheld_rate = 0.0  # Of the head.
        self._awaits_confirmations = True

    def record_survey(self, head: Entry, survey: SubtreeStatistics) -> None:
        """Take the survey of `head`, and remove the holders that have timed out."""
        report = survey.movement or MovementReport()
        survey_count = min(head.fields.reported_survey_count + 1, MOVEMENT.min_reported_survey_count)
        self._reported_survey_count = survey_count if report.holder_count == survey.holder_count else 0
        self._is_snapshot_requested = survey.needs_snapshot or survey.is_congested
        self._withheld_rate = head.fields.withheld_rate
        if head.hash != self._last_hash:
            self._inherit_records(head)
        self._head_index, self._reporter_hashes, self._is_snapshot_pending = (
            head.index,
            set(report.confirmations),
            False,
        )
        if report.gap_count:
            level = min(round(report.gap_level_sum / report.gap_count), MOVEMENT.max_gap_level)
            self._gap = MOVEMENT.min_gap * decode_size(level)
        self._history[_get_key(head)] = head.index, self._total
        min_index = head.index - MOVEMENT.max_unconfirmed_entry_count
        self._history = {key: item for key, item in self._history.items() if item[0] >= min_index}
        for holder_hash, key in report.confirmations.items():
            self._record_confirmation(holder_hash, key)
        hashes = sorted(key for key, record in self._records.items() if self._is_tracked(record))
        self._records = {key: self._records[key] for key in hashes[: MOVEMENT.max_tracked_count]}
        self._inherited_records = list(filter(self._is_tracked, self._inherited_records))
        self._awaits_confirmations = head.fields.mean_holder_count <= MOVEMENT.max_awaited_holder_count
        if not self._awaits_confirmations:
            self._records, self._inherited_records = {}, []

    def defer_snapshot(self, head: Entry, is_congested: bool = False) -> bool:
        """Return whether a due snapshot must wait, since its rounding takes the whole budget.

        It does not wait if a holder that disagrees already may have requested it, or if a relay `is_congested`.
        """
        interval = head.index + 1 - head.fields.snapshot_index
        if is_congested or interval >= CATCH_UP.max_snapshot_interval + MOVEMENT.holder_timeout_entry_count:
            return False
        reporters = [self._records.get(holder_hash) for holder_hash in self._reporter_hashes]
        if self._is_snapshot_requested:
            max_distance = self._budget * math.sqrt(self._get_group_size()) * (1 + 1e-9)
            agreeing = [item for item in reporters if item and self._total - item.confirmed_total <= max_distance]
            is_replaying = any(head.index - item.confirmed_index > SUMS.max_sync_lag for item in agreeing)
            # A request can overtake its holder's survey.
            is_replaying |= any(
                head.index - item.confirmed_index > CATCH_UP.always_replayed_count
                and self._total - item.confirmed_total <= max_distance
                for item in self._list_records()
            )
            return is_replaying and len(agreeing) == len(reporters)
        # Training restarts from the served weights. A label stream has withheld movement for longer than it can wait.
        is_withheld = self._withheld_rate and not head.fields.progress.freshness
        if is_withheld and interval < CATCH_UP.max_snapshot_interval + MOVEMENT.holder_timeout_entry_count // 2:
            return True
        records, tolerated_count = self._list_records(), self._get_group_size() // 2
        if sum(item.heard_index < head.index for item in records) > tolerated_count:
            return True
        self._is_snapshot_pending = sum(item.confirmed_total < self._total for item in records) > tolerated_count
        return self._is_snapshot_pending

    def limit_entry(self, entry: Entry, entry_capacity: float, encode_zero_step: Callable[[], bytes]) -> Entry:
        """Return `entry`, which follows the surveyed head, with an averaging rate within the remaining budget."""
        fields = entry.fields
        holder_count = max(fields.holder_count, fields.mean_holder_count, len(self._list_records()))
        if self._gap is None or holder_count < 2:
            self._last_hash = b""
            if not self._withheld_rate or fields.checks.restored_index or fields.unlimited_count:
                return entry
            return Entry.create(self._set_averaging_rate(fields, 1.0, entry_capacity, encode_zero_step)[0])
        if fields.checks.restored_index or fields.unlimited_count:
            # A holder that lacks this entry disagrees, however little the next ones move. One that has confirmed the
            # head may get this entry just before its link fails.
            self._records = {
                key: item for key, item in self._records.items() if item.confirmed_index == self._head_index
            }
            self._history, self._inherited_records = {}, []
        else:
            step_rate = compute_step_plan(fields.progress).rate * fields.progress.training_fraction
            gap = math.hypot(self._gap, MOVEMENT.step_gap * step_rate)
            max_rate = 0.0 if entry.is_snapshot or self._is_snapshot_pending else self._compute_allowance() / gap
            fields, rate = self._set_averaging_rate(fields, max_rate, entry_capacity, encode_zero_step)
            self._total += gap * rate
        if entry.is_snapshot:  # It discards the training weights' lead, however fresh the labels are.
            progress = rewind_schedule(fields.progress, fields.withheld_rate)
            fields = replace(fields, progress=progress, withheld_rate=fields.withheld_rate * bool(progress.freshness))
        self._total += self._budget * entry.is_snapshot
        silences = Counter(self._head_index - record.heard_index for record in self._list_records())
        silence_counts = bytes(silences[count] for count in range(1 + max(silences, default=-1)))
        survey_count = self._reported_survey_count
        is_periodic = entry.is_snapshot and not (self._is_snapshot_requested or fields.checks.restored_index)
        fields = replace(
            fields,
            silence_counts=silence_counts,
            reported_survey_count=survey_count,
            is_snapshot_fine=is_periodic and survey_count == MOVEMENT.min_reported_survey_count,
        )
        entry = Entry.create(fields)
        self._last_hash = entry.hash
        return entry

    def _set_averaging_rate(
        self, fields: EntryFields, max_rate: float, entry_capacity: float, encode_zero_step: Callable[[], bytes]
    ) -> tuple[EntryFields, float]:
        """Return `fields` with the planned and the withheld rate applied up to `max_rate`, and the applied rate."""
        plan = compute_step_plan(fields.progress, entry_capacity=entry_capacity)
        planned_rate = plan.averaging_rate if fields.factor else 0.0
        due_rate = planned_rate + self._withheld_rate * (1 - planned_rate)
        is_gap_growing = fields.index - fields.snapshot_index <= MOVEMENT.gap_growth_entry_count
        rate = min(planned_rate if is_gap_growing else due_rate, max_rate)
        if not fields.factor and (rate < MOVEMENT.min_withheld_rate or fields.term_start_index == fields.index):
            return replace(fields, withheld_rate=self._withheld_rate), 0.0
        if rate != planned_rate:
            factor = fields.factor or encode_zero_step()
            logged_bytes = fields.logged_bytes + len(factor) - len(fields.factor)
            progress = limit_averaging_rate(fields.progress, rate)
            fields = replace(fields, factor=factor, logged_bytes=logged_bytes, progress=progress)
        withheld_rate = min((due_rate - rate) / (1 - rate) if rate < due_rate else 0.0, MOVEMENT.max_withheld_rate)
        return replace(fields, withheld_rate=withheld_rate * (withheld_rate >= MOVEMENT.min_withheld_rate)), rate

    def _inherit_records(self, head: Entry) -> None:
        """Start a term. The previous sequencer may still spend the budget on another branch, so none is left."""
        self._total, self._history, self._records = 0.0, {}, {}
        if self._gap is None and head.fields.silence_counts is not None:
            self._gap = MOVEMENT.default_gap
        self._inherited_records = [
            _HolderRecord(head.index - silence, -self._budget, head.index - silence)
            for silence, count in reversed(list(enumerate(head.fields.silence_counts or b"", 1)))
            for _ in range(count)
        ][-MOVEMENT.max_tracked_count :]

    def _record_confirmation(self, holder_hash: int, key: int) -> None:
        record, confirmed = self._records.get(holder_hash), self._history.get(key)
        if confirmed and (record is None or confirmed[0] > record.confirmed_index):
            self._records[holder_hash] = _HolderRecord(*confirmed, self._head_index)
            if record is None and self._inherited_records:
                self._inherited_records.pop()
        elif record:
            record.heard_index = self._head_index

    def _is_tracked(self, record: _HolderRecord) -> bool:
        return (
            self._head_index - record.heard_index < MOVEMENT.holder_timeout_entry_count
            and self._head_index - record.confirmed_index <= MOVEMENT.max_unconfirmed_entry_count
        )

    def _list_records(self) -> list[_HolderRecord]:
        return [*self._records.values(), *self._inherited_records]

    def _get_group_size(self) -> int:
        """Return 1 while every holder is tracked. A sample cannot limit the distance of each holder."""
        count = len(self._list_records())
        return int(MOVEMENT.group_fraction * count) if count >= MOVEMENT.max_tracked_count else 1

    def _compute_allowance(self) -> float:
        """Return the movement after which the slowest group's root mean square distance equals the budget."""
        if not self._awaits_confirmations:
            return self._budget / MOVEMENT.covered_entry_count
        records, group_size = self._list_records(), self._get_group_size()
        min_index = self._head_index - MOVEMENT.outlier_timeout_entry_count
        recent_records = [record for record in records if record.heard_index > min_index]
        if len(records) - len(recent_records) < group_size:
            records = recent_records
        distances = sorted(self._total - record.confirmed_total for record in records)[-group_size:] or [0.0]
        mean = statistics.fmean(distances)
        variance = statistics.fmean((distance - mean) ** 2 for distance in distances)
        return max(0.0, math.sqrt(max(0.0, self._budget**2 - variance)) - mean)


def _hash_node_id(node_id: str) -> int:
    return zlib.crc32(node_id.encode()) % 2**16


def _get_key(entry: Entry) -> int:
    return int.from_bytes(entry.hash[:2])
