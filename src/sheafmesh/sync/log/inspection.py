"""One node's checks of the sums that it receives and sends, and its part in a trace.

For some entries after an automatic revert, each node compares the sums that it added with the entry that they became.
It sends a `Complaint` to the sender of one that opposed the rest. A node that gets a complaint which none of its
children explains is the source, and so is one whose own contribution opposed the rest, unless it has verified that its
update lowers its loss: its labels then differ from the others', which is no fault.
"""

import logging

from sheafmesh.sync.engine import Fault
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.messages import Complaint, SubtreeStatistics, Sum
from sheafmesh.sync.log.parameters import CHECKS, FLOOD
from sheafmesh.sync.log.quarantine import Quarantine
from sheafmesh.sync.log.ranges import (
    compute_step_size,
    compute_sum_size,
    find_sum_violation,
    find_survey_violation,
    is_opposed,
    is_sum_altered,
)
from sheafmesh.sync.log.store import ObjectStore, put_item
from sheafmesh.sync.log.sums import Accumulator, Part
from sheafmesh.sync.outer import compute_step_alignment
from sheafmesh.sync.plan import compute_step_plan

_logger = logging.getLogger(__name__)


class Inspector:
    """One modality's checks at one node."""

    def __init__(
        self, modality: int, channel: Channel, store: ObjectStore, accumulator: Accumulator, quarantine: Quarantine
    ) -> None:
        self.quarantine = quarantine
        self.is_own_update_descending = False
        self._modality = modality
        self._channel = channel
        self._store = store
        self._accumulator = accumulator
        self._refusal_times: dict[str, float] = {}
        self._complaint_times: dict[str, float] = {}
        self._opposed_senders: list[str | None] | None = None
        self._is_accused = False

    def list_refused_peers(self, time: float) -> tuple[str, ...]:
        """Return the neighbours of which this node has recently refused a sum or a survey."""
        return _list_recent_peers(self._refusal_times, time)

    def list_avoided_peers(self, time: float) -> tuple[str, ...]:
        """Return the neighbours to route around. Either end of a link with a refusal may be the faulty one."""
        return self.list_refused_peers(time) + _list_recent_peers(self._complaint_times, time)

    def admit_survey(self, peer_id: str, statistics: SubtreeStatistics, time: float) -> bool:
        """Return whether a neighbour's survey is in range."""
        if violation := find_survey_violation(statistics):
            self.record_refusal(peer_id, f"survey: {violation}", time)
        return violation is None

    def admit_sum(self, peer_id: str, part: Part, time: float) -> bool:
        """Return whether a neighbour's sum is in range."""
        if violation := self._find_violation(part):
            self.record_refusal(peer_id, f"sum: {violation}", time)
        return violation is None

    def record_refusal(self, peer_id: str, reason: str, time: float) -> None:
        """Count a refused sum or survey, and tell its sender."""
        if peer_id not in self.list_refused_peers(time):
            _logger.warning("refused from %s a %s", peer_id, reason)
        put_item(self._refusal_times, peer_id, time, FLOOD.max_neighbor_count)
        self._channel.port.count_event("refused_sums")
        self._channel.send_message(peer_id, Complaint(self._modality, is_refusal=True), time)

    def verify_sum(self, body: Sum, entry: Entry, time: float) -> bool:
        """Return whether the sum that the accumulator has just encoded on the basis of `entry` may be sent."""
        try:
            part = self._accumulator.decode_part(body, entry)
        except ValueError:
            part = None
        if part is None or is_sum_altered(part.values, [factor for _, factor in self._accumulator.last_inputs]):
            self.quarantine.record_failure(Fault.WRONG_SUM, time)
        elif self._find_violation(part):
            self.quarantine.record_failure(Fault.OUT_OF_RANGE, time)
        else:
            return True
        return False

    def verify_total(self, total: Part, time: float) -> bool:
        """Return whether the `total` that the sequencer has just taken is the sum of the accumulator's inputs."""
        if is_altered := is_sum_altered(total.values, [factor for _, factor in self._accumulator.last_inputs]):
            self.quarantine.record_failure(Fault.WRONG_STEP, time)
        return not is_altered

    def verify_step(self, entry: Entry, parent: Entry, time: float) -> bool:
        """Return whether the `entry` that this node has just built steps along its inputs, and as far as planned."""
        codec, basis, fields = self._store.codec, self._store.get_basis(parent), entry.fields
        inputs = [factor for _, factor in self._accumulator.last_inputs]
        step = codec.decode_factor(fields.factor, basis)
        plan = compute_step_plan(fields.progress, fields.weight)
        is_correct = compute_step_alignment(codec, step, inputs, basis) >= CHECKS.min_step_alignment
        is_correct &= compute_step_size(codec, step, basis) <= CHECKS.max_step_size_ratio * plan.step_size
        if not is_correct:
            self.quarantine.record_failure(Fault.WRONG_STEP, time)
        return is_correct

    def trace_entry(self, entry: Entry, time: float) -> None:
        """Find the inputs of this node's last sum that opposed the new head `entry`, if that asks for a trace."""
        total_norm, parent = entry.fields.checks.total_norm, self._accumulator.last_entry
        if total_norm and entry.fields.factor and entry.fields.parent == parent.hash:
            step = self._store.codec.decode_factor(entry.fields.factor, self._store.get_basis(parent))
            inputs = self._accumulator.last_inputs
            self._opposed_senders = [sender for sender, factor in inputs if is_opposed(factor, step, total_norm)]
            for sender_id in filter(None, self._opposed_senders):
                self._channel.send_message(sender_id, Complaint(self._modality, is_refusal=False), time)

    def finish_trace(self, time: float) -> None:
        """Decide whether this node is a source. Call it late in a round, since a complaint can overtake its entry."""
        senders = self._opposed_senders
        is_own_update_suspect = None in (senders or ()) and not self.is_own_update_descending
        if is_own_update_suspect or (self._is_accused and senders == []):
            self.quarantine.record_failure(Fault.OPPOSED_SUM, time)
        self._opposed_senders, self._is_accused = None, False

    def receive_complaint(self, peer_id: str, complaint: Complaint, time: float) -> None:
        """Count a neighbour's complaint against this node. One neighbour's refusals may be its own fault."""
        if complaint.is_refusal:
            put_item(self._complaint_times, peer_id, time, FLOOD.max_neighbor_count)
            if len(_list_recent_peers(self._complaint_times, time)) > 1:
                self.quarantine.record_failure(Fault.OUT_OF_RANGE, time)
        else:
            self._is_accused = True

    def _find_violation(self, part: Part) -> str | None:
        counts = part.weight, part.contributor_count
        size = compute_sum_size(self._store.codec, part.values, self._store.get_basis(part.entry), *counts)
        return find_sum_violation(size, *counts, part.entry.fields.checks.size_level)


def _list_recent_peers(times: dict[str, float], time: float) -> tuple[str, ...]:
    return tuple(peer_id for peer_id, event_time in times.items() if time < event_time + CHECKS.min_quarantine_rounds)
