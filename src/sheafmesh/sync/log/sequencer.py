"""Appends a holder's entries: after each step while it is the sequencer, and otherwise when its election is due."""

from functools import partial
from math import inf

from sheafmesh.config import NodeConfig
from sheafmesh.sync.log.builder import EntryBuilder
from sheafmesh.sync.log.catchup import CatchUp
from sheafmesh.sync.log.election import Election
from sheafmesh.sync.log.entry_size import compute_modality_budget_bytes
from sheafmesh.sync.log.messages import RevertOrder, SubtreeStatistics
from sheafmesh.sync.log.parameters import CHECKS, ELECTION, FLOOD, SUMS
from sheafmesh.sync.log.relay import Relay
from sheafmesh.sync.log.route import extend_path
from sheafmesh.sync.log.schedule import compute_append_time
from sheafmesh.sync.log.state import Role
from sheafmesh.sync.log.sums import Part
from sheafmesh.sync.log.tally import OrderTarget, Revert, Tally, is_revert_due
from sheafmesh.sync.log.voter import Voter


class Sequencer:
    """Every holder has one, whatever its role."""

    def __init__(
        self,
        config: NodeConfig,
        relay: Relay,
        follower: CatchUp,
        voter: Voter,
        pretrained_fraction: float,
        state_rank: int = 0,
    ) -> None:
        self._relay, self._follower, self._voter = relay, follower, voter
        self._replaced_until = -inf
        self._order: RevertOrder | None = None
        self._order_survey_count = 0
        self._was_quarantined = False  # When it began its latest entry.
        self._remaining_poll_count = 0
        self._is_step_timed = False  # The head's times do not apply after a pause or a clock step.
        self._known_statistics, self._outage_entry_count = SubtreeStatistics(), 0
        self.election = Election(config, relay.channel, relay.flood.timeout, relay.generator)
        self._builder = EntryBuilder(
            config.id,
            relay.store,
            relay.generator,
            compute_modality_budget_bytes(config.fleet),
            pretrained_fraction,
            lambda: follower.chain.terms,
            config.fleet.max_stale_rounds,
            state_rank,
        )

    def get_timer(self) -> float:
        """Return when `append_if_due` next has work.

        A quarantined holder first lets the others elect a sequencer, which is better placed than a successor.
        """
        append_time = max(self.election.append_time, self._replaced_until)
        if self._relay.state.is_collecting and self._is_step_timed:
            head = self._relay.state.position.head
            arrived_weight = self._relay.accumulator.get_punctual_weight(head)
            arrival_time = min(self._relay.echo.get_arrival_time(), head.fields.latest_next_time)
            append_time = max(append_time, arrival_time, compute_append_time(head.fields, arrived_weight))
        if not (self._was_quarantined and self._relay.state.role is Role.SEQUENCER):
            election_time = self._relay.state.position.timeout_start_time + ELECTION.min_partition_timeout_rounds + 1
            append_time = max(append_time, min(election_time, self._relay.quarantine.end_time))
        return append_time if self._relay.state.is_at_head else inf

    def restart_timeout(self, time: float) -> None:
        """Wait for a neighbour's head before appending to this node's own chain."""
        self._is_step_timed = False
        self.election.schedule_at(time + ELECTION.boot_timeout_rounds, 1.0)
        self._relay.advance_timer(self.election.append_time)

    def schedule_election(self, time: float) -> None:
        """Restart the timeout for a new head. After an expired head, the election is due at once."""
        state = self._relay.state
        if state.role is not Role.SEQUENCER:
            self._known_statistics, self._outage_entry_count = SubtreeStatistics(), 0
        self._remaining_poll_count = FLOOD.election_poll_count if state.position.upstream else 0
        self.election.schedule_for_position(state.position, state.role is Role.SEQUENCER)
        if not state.position.is_flooded:  # Without a live link, no other election can collide with this one.
            self.election.schedule_at(time, 1.0 if self._relay.channel.port.get_live_peers() else 0.0)
        self._is_step_timed = state.position.is_flooded

    def append_if_due(self, time: float) -> None:
        """Append an entry, or first poll for one that was lost."""
        if time >= self.get_timer():
            relay = self._relay
            backup_time = relay.state.position.timeout_start_time + ELECTION.backup_timeout_rounds
            if time < backup_time and not relay.state.is_collecting and relay.flood.is_head_extended():
                self.election.schedule_at(backup_time, 1.0)
            elif relay.state.is_collecting or not self._remaining_poll_count:
                self._append_entry(time)
            else:
                self._remaining_poll_count -= 1
                relay.downloader.poll_peers(relay.state.position.upstream)
                self.election.schedule_at(time + relay.channel.compute_timeout(1))

    def _update_outage(self, statistics: SubtreeStatistics, total: Part | None) -> bool:
        """Return whether most of the holders' weight is missing, for too short a time to have elected a sequencer.

        Steps without those holders would use up the rate schedule of the branch to which they return.
        """
        fields, known = self._relay.state.position.head.fields, self._known_statistics
        weight, contributor_count = (total.weight, total.contributor_count) if total else (0, 0)
        known_weight = min(known.labels.stored_weight, fields.progress.known_stored_weight)
        is_minority = 2 * statistics.labels.stored_weight < known_weight
        is_minority &= contributor_count < SUMS.sufficient_contributor_count
        is_minority &= statistics.holder_count < known.holder_count or self._outage_entry_count > 0
        # Holders return to the survey before their contributions do.
        is_minority |= self._outage_entry_count > 0 and 2 * weight < fields.progress.mean_weight
        if is_minority and self._outage_entry_count < ELECTION.max_partition_timeout_rounds:
            self._outage_entry_count += 1
        else:
            self._known_statistics, self._outage_entry_count = statistics, 0
        return self._outage_entry_count > 0

    def _choose_order_target(self, order: RevertOrder, tally: Tally) -> OrderTarget | None:
        """Return the ordered point once a holder has it, or an earlier one after `CHECKS.order_survey_count` surveys.

        Only the present survey counts, since the holders may have thinned the point of an earlier one.
        """
        self._order_survey_count = self._order_survey_count + 1 if order == self._order else 1
        self._order = order
        targets = [tally.order_target] if tally.order_target else []
        if tally.restorable_order == order.round and all(item.entry_id != order.entry_id for item in targets):
            # The tally keeps only the greatest target, which may be a point of another branch.
            targets.insert(0, OrderTarget(order.round, order.point_round, order.entry_id))
        retraining_round = self._relay.state.position.head.fields.progress.retraining_round
        for target in targets:
            # A late survey may name a point of another branch, or one that a retraining has since dropped.
            is_current = self._follower.chain.has_ancestor(target.entry_id) and target.point_round >= retraining_round
            is_due = target.entry_id == order.entry_id or self._order_survey_count >= CHECKS.order_survey_count
            if target.order_round == order.round and is_current and is_due:
                return target
        return None

    def _choose_revert(self, tally: Tally, time: float) -> Revert | None:
        """Return the revert that an operator's order or the votes demand, if a holder can compute it."""
        head, order = self._relay.state.position.head, self._relay.revert_orders.get_pending(time)
        if order is not None and (target := self._choose_order_target(order, tally)):
            return self._voter.create_revert(target.entry_id[2], order.round)
        return self._voter.create_revert(head.fields.checks.good_index) if is_revert_due(head, tally.votes) else None

    def _append_entry(self, time: float) -> None:
        relay, role, position = self._relay, self._relay.state.role, self._relay.state.position
        self._was_quarantined = relay.quarantine.get_fault(time) is not None
        if role is Role.FOLLOWER:
            self.election.record_election(time)
            relay.channel.port.count_event("elections")
        elif role is Role.SUCCESSOR:
            relay.channel.port.count_event("handovers")
        statistics = relay.echo.finish_survey(time)
        # After a partition many holders can time out together. Their entries are empty, so forks cost little.
        is_usable = relay.accumulator.discard_unusable(position.head, time) and position.is_flooded
        is_recent = role is not Role.FOLLOWER or time - position.arrival_time < ELECTION.min_partition_timeout_rounds
        total = relay.accumulator.take_total(position.head) if is_usable and is_recent else None
        if total is not None and not relay.inspector.verify_total(total, time):
            total = None
        outage_entry_count = self._outage_entry_count
        is_outage = self._update_outage(statistics, total)
        # No other holder may be able to append, so a quarantined one appends empty entries until it has a successor.
        is_quarantined = relay.quarantine.get_fault(time) is not None
        self._builder.is_outage = is_quarantined or (is_outage and role is Role.SEQUENCER)
        self._builder.revert = revert = self._choose_revert(statistics.tally, time) if role is Role.SEQUENCER else None
        if self._builder.is_outage or revert is not None:
            total = None
        has_outage_ended = not self._outage_entry_count and outage_entry_count < ELECTION.max_partition_timeout_rounds
        # One empty entry can come from a single lost survey.
        self._builder.is_resigning = is_quarantined or (has_outage_ended and outage_entry_count > 1)
        digest = statistics.tally.digests.find_majority(position.head)
        self._builder.lead_entry_count = relay.rivals.take_missing_lead()
        build_entry = partial(self._builder.build_entry, position.head, digest, role is not Role.SEQUENCER)
        entry = build_entry(total, statistics, time)
        if entry.fields.factor and not relay.inspector.verify_step(entry, position.head, time):
            entry = build_entry(None, statistics, time)
        if revert is not None:
            relay.channel.port.count_event("ordered_reverts" if revert.order_round else "reverts")
            if not revert.order_round:  # Its own steps may have done the harm.
                self._replaced_until = time + CHECKS.trace_entry_count
        relay.store.add_entry(entry)
        relay.inspector.trace_entry(entry, time)
        relay.state.record_append(entry, extend_path(relay.state.node_id, entry), time)
        relay.start_flood(time)
