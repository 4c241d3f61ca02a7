"""What a node adds to its relay if it has the sensor: it keeps the chain, contributes and may be the sequencer."""

from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from math import inf
from statistics import median_low

from sheafmesh.model.state import EncoderUpdate, UpdateVerdict
from sheafmesh.model.state_rank import choose_state_rank
from sheafmesh.sync.bound import compute_least_transfer_rounds
from sheafmesh.sync.engine import EncoderStatus, Fault, SyncContext
from sheafmesh.sync.exposure import ExposureLedger, ExposureTotal
from sheafmesh.sync.log.catchup import CatchUp, get_snapshot_key
from sheafmesh.sync.log.chain import Replay
from sheafmesh.sync.log.contributor import Contributor
from sheafmesh.sync.log.entry import GENESIS, Entry, Kind
from sheafmesh.sync.log.handover import compute_successor_score, is_successor_needed
from sheafmesh.sync.log.kept_entry import KeptEntry
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.parameters import ACTIVATION, STEP, SUMS
from sheafmesh.sync.log.relay import Participant, Relay
from sheafmesh.sync.log.restore_points import PointSummary, RevertState, select_current_points
from sheafmesh.sync.log.return_times import ReturnTimes
from sheafmesh.sync.log.schedule import compute_return_rounds
from sheafmesh.sync.log.sequencer import Sequencer
from sheafmesh.sync.log.served import ServedState, StoredReplay
from sheafmesh.sync.log.state import Role
from sheafmesh.sync.log.voter import Voter
from sheafmesh.sync.log.weights import HolderWeights
from sheafmesh.sync.outer import compute_pretrained_fraction


class Holder(Participant):
    """The chain advances on the event loop; its weights are computed once per round on the worker thread."""

    def __init__(self, sensor: str, context: SyncContext, relay: Relay, time: float) -> None:
        self._node_id = context.config.id
        self._relay = relay
        self._state = relay.state
        self._weights = HolderWeights(sensor, context, relay.store.codec)
        snapshot_rounds = compute_least_transfer_rounds(context.config.fleet, context.layouts)
        get_snapshot_blob = partial(relay.snapshots.get_blob, relay.modality)
        self._follower = CatchUp(self._weights.trained_chain, relay.store, snapshot_rounds, get_snapshot_blob)
        self._head_time = time
        pretrained_fraction = compute_pretrained_fraction(context.initial_weights[sensor])
        self.voter = Voter(sensor, context.records, relay)
        rank = choose_state_rank(context.config.fleet, sensor, context.layouts[sensor], context.initial_weights[sensor])
        self._sequencer = Sequencer(context.config, relay, self._follower, self.voter, pretrained_fraction, rank)
        self._contributor = Contributor(sensor, context, relay.store, relay.accumulator, self._follower.chain.tip)
        self._labels, self._labels_expiry_time = LabelSummary(), -inf
        self._labels_entry_id = GENESIS.id
        self._contribution_time = inf
        self._has_restarted = self._follower.chain.tip is not GENESIS
        self.last_update: EncoderUpdate | None = None
        """That of the last round, without its delta."""
        self._uses_snapshot = False  # In its present catch-up.
        self._arrival_delays: deque[float] = deque(maxlen=STEP.delay_sample_count)
        self._state.set_tip(self._follower.chain.tip)
        self._state.abandon_head(time)
        relay.set_participant(self)
        self.restart_timeout(time)

    def restart_timeout(self, time: float) -> None:
        """Postpone the election after a start, a pause or a clock step."""
        self._sequencer.restart_timeout(time)

    def run_due_work(self, time: float) -> None:
        self._sequencer.append_if_due(time)
        deadline = self._relay.echo.deadline
        self._contribution_time = self._contributor.add_initial_update(self._state.position, deadline, time)

    def get_timer(self) -> float:
        return min(self._contribution_time, self._sequencer.get_timer())

    def is_contribution_pending(self) -> bool:
        return self._state.is_at_head and not self._contributor.has_contributed(self._state.position.head)

    def extend_statistics(self, statistics: SubtreeStatistics, time: float) -> SubtreeStatistics:
        if self._relay.quarantine.is_contributing_suspended(time):
            return statistics
        position = self._state.position
        is_trained = self._state.is_at_head and time < self._labels_expiry_time
        labels = self._labels if is_trained else LabelSummary()
        membership = self._contributor.membership
        return_rounds = self._estimate_return_rounds(median_low(self._arrival_delays or [0.0]))
        path_delay = self._relay.echo.router.path_delay
        membership.record_report(time + compute_return_rounds(path_delay))
        # The points of a holder that is catching up may be those of a lost branch.
        points = self._weights.points if self._state.is_at_head else ()
        points = tuple(point for point in points if self._follower.chain.has_ancestor(point.entry_id))
        own_statistics = SubtreeStatistics(
            holder_count=1,
            needs_snapshot=self._follower.needs_snapshot,
            is_serving_early=self._weights.served.first_common_round > time + ACTIVATION.max_snapshot_delay_rounds,
            best_holder=self._score_as_successor(time),
            tally=self.voter.create_tally(points, time),
            labels=labels if self._follower.chain.has_ancestor(self._labels_entry_id) else labels.remove_deletions(),
            cohort=membership.summarize_holder(position, is_trained),
            return_times=ReturnTimes.create(
                return_rounds, path_delay, membership.get_schedule_value(position.head) * is_trained
            ),
        )
        return statistics.merge(own_statistics)

    def _estimate_return_rounds(self, arrival_delay: float) -> float:
        way_up_rounds = compute_return_rounds(self._relay.echo.router.path_delay)
        return arrival_delay + self._relay.channel.training_rounds + way_up_rounds

    def _score_as_successor(self, time: float) -> tuple[int, str] | None:
        relay, position = self._relay, self._state.position
        is_candidate = self._state.role is Role.FOLLOWER and is_successor_needed(position.head.fields)
        if not is_candidate or relay.quarantine.get_fault(time):
            return None
        subtree_value = relay.echo.surveys.compute_total_value() + self._contributor.membership.get_schedule_value(
            position.head
        )
        link_count = len(relay.channel.port.get_live_peers())
        score = compute_successor_score(position.head.fields, subtree_value, position.path_delay, link_count)
        return (score, self._node_id) if score else None

    def handle_new_head(self, time: float) -> None:
        return_rounds = self._estimate_return_rounds(self._state.position.arrival_delay)
        self._contributor.membership.start_entry(self.head, return_rounds)
        if self._state.position.is_flooded:
            if self._has_restarted and not self._arrival_delays and self.head.fields.extra_step_rounds:
                self._contributor.skip_entry(self.head)  # The last process may have contributed to this long step.
            self._arrival_delays.append(self._state.position.arrival_delay)
        if self._relay.snapshots.get_progress_time(self._relay.modality) >= self._head_time:
            self._follower.record_progress()
        self._head_time = time
        self._follower.record_head(self._state.position.head)
        self._follow_head(time)
        self._sequencer.schedule_election(time)

    def handle_backlog(self, is_complete: bool, time: float) -> None:
        if not is_complete:
            self._follower.record_progress()
        elif self._state.role is Role.CATCHING_UP:
            self._follow_head(time)

    def get_training_window(self, round_number: int) -> tuple[bool, float]:
        """Return whether this round's entry has arrived or cannot be used, and its contribution's deadline."""
        if not self._state.is_at_head:
            behind_since = self._follower.behind_since
            return (False, behind_since + SUMS.gap_repair_rounds) if behind_since >= round_number else (True, inf)
        is_recent = self._state.position.arrival_time >= round_number - 1 + SUMS.latest_training_phase
        is_ready = is_recent and self.is_contribution_pending()
        if not (is_ready and self._state.position.upstream):
            return is_ready, inf
        # A job from the last round's late entry would serve that one, and contribute too late, in this round too.
        if self._relay.downloader.next_entry_time < (wait_end_time := round_number + SUMS.gap_repair_rounds):
            return False, wait_end_time
        return True, self._relay.echo.deadline

    def start_replay(self, serving_round: float) -> Callable[[], tuple[Replay, ServedState]]:
        """Return the function that computes the present chain's newest weights, and those of `serving_round`."""
        chain = self._follower.chain
        compute_weights = self._weights.start_replay(chain)
        self._contributor.discard_initial_update()

        def prepare_round() -> tuple[Replay, ServedState]:
            self._contributor.feedback.compute_residual()
            replay = compute_weights()
            return replay, self._weights.compute_served_state(chain, replay, serving_round)

        return prepare_round

    @property
    def head(self) -> Entry:
        return self._state.position.head

    def needs_update(self) -> bool:
        """Return whether a delta from the head may be contributed.

        It always may if all holders are members, since the job may give this one its first labels or budget.
        """
        position, membership = self._state.position, self._contributor.membership
        is_cohort_sampled = position.head.fields.cohort.is_cohort_sampled
        if not (self.last_update and (is_cohort_sampled or 0 < membership.compute_probability(position) < 1)):
            return True
        return self.is_contribution_pending() and membership.is_member(position)

    def get_update_deadline(self) -> float | None:
        """Return when this member's sum is due, if it lacks an update and the sequencer may wait for one."""
        position, membership = self._state.position, self._contributor.membership
        if not (self.last_update and membership.weight and self.is_contribution_pending()):
            return None
        fields = position.head.fields
        if not (fields.extra_step_rounds and position.is_flooded and membership.is_member(position)):
            return None
        return min(self._relay.echo.deadline, fields.append_time + fields.timing.slot_rounds)

    def start_update(self, needs_update: bool) -> Callable[[], Replay | None]:
        """Return the function that gives the head's weights, or the last round's unless this holder `needs_update`.

        It gives None if the head does more than continue the last round's training.
        """
        trained = self._weights.trained
        if not needs_update or trained is None:
            return lambda: trained
        compute_weights = self._weights.start_replay(self._follower.chain)

        def prepare_update() -> Replay | None:
            self._contributor.feedback.compute_residual()
            replay, old = compute_weights(), trained.chain
            has_jumped = self._weights.has_lost_fork(replay) or self.is_retraining_new(replay)
            is_reverted = replay.chain.base.fields.checks.restored_index and replay.chain.base != old.base
            is_faulty = replay.is_diverged or replay.is_miscomputed or replay.rejected is not None
            return None if has_jumped or is_reverted or is_faulty else replay

        return prepare_update

    def finish_update(self, base: Entry, update: EncoderUpdate, time: float) -> None:
        """Contribute an update that was trained from `base` between two rounds."""
        self.voter.record_update(update, time)
        self._contribute_update(base, update, time)

    def is_idle(self, weights: Replay) -> bool:
        """Return whether an update from `weights` would be discarded. Runs on the worker thread."""
        return self._contributor.is_idle(weights.chain.tip)

    def is_relearning(self, weights: Replay) -> bool:
        """Return whether `weights` are retraining and lack this holder's labels. Runs on the worker thread."""
        return self._contributor.deletion_tracker.is_relearning(weights.chain.tip.fields)

    def is_relearning_incomplete(self, weights: Replay) -> bool:
        """Return whether `weights` may lack this holder's labels since a retraining. Runs on the worker thread."""
        return self._contributor.deletion_tracker.is_relearning_incomplete(weights.chain.tip.fields)

    def is_retraining_new(self, weights: Replay) -> bool:
        """Return whether `weights` follow another retraining than the last round's. Runs on the worker thread."""
        old, new = self._weights.trained_chain.tip, weights.chain.tip
        return old.fields.progress.retraining_round != new.fields.progress.retraining_round

    def find_restored_index(self, weights: Replay) -> int | None:
        """Return the point of an order that `weights` follow and the last round's did not. Runs on the worker thread.

        It is 0 if a later snapshot hides the revert's entry. A holder that had no log has nothing to undo.
        """
        old, base = self._weights.trained_chain.tip, weights.chain.base
        if old is GENESIS or weights.chain.tip.fields.checks.order_round <= old.fields.checks.order_round:
            return None
        is_ordered = not base.fields.checks.trace_end_index  # A voted revert starts a trace.
        return base.fields.checks.restored_index if is_ordered else 0

    def finish_training(self, weights: Replay, served: ServedState, update: EncoderUpdate | None, time: float) -> None:
        """Take the round's newest `weights` and the `served` ones, and contribute its update."""
        previous, self._weights.served = self._weights.trained, served
        if order := self._relay.revert_orders.get_pending(time):
            weights = self._weights.keep_point(weights, order.entry_id)
        if weights.is_repaired or (weights.is_diverged and (previous is None or previous.rejected != weights.rejected)):
            self._relay.channel.port.count_event("replica_drifts")
        if weights.is_miscomputed:
            self._relay.quarantine.record_failure(Fault.WRONG_WEIGHTS, time)
        self.voter.record_round(weights, update, time)
        has_lost_fork, self._weights.trained = self._weights.has_lost_fork(weights), weights
        base = weights.chain.tip
        self.last_update = update and replace(update, delta=update.delta[:0].copy())
        if update is not None:
            self._sequencer.election.label_count = update.label_count
            is_at_head = self._state.is_at_head and self._state.position.is_flooded
            is_at_head &= self._state.position.head.index - base.index <= SUMS.max_sync_lag
            self._labels = self._contributor.summarize_labels(
                update, weights.chain, self._state.position, has_lost_fork, is_at_head, time
            )
            self._labels_entry_id, self._labels_expiry_time = base.id, time + SUMS.label_lifetime_rounds
        self._follower.take_replay(weights, served.chain)
        if weights.rejected is not None:
            self._relay.snapshots.remove_snapshot(self._relay.modality, get_snapshot_key(weights.chain.base))
            self._follow_head(time)
        self._relay.wake_transfers()
        self._contribute_update(base, update, time)

    @property
    def kept_entry(self) -> KeptEntry:
        """What the next commit serves. Select it after each `finish_training`."""
        return self._weights.kept

    @property
    def stored_replay(self) -> StoredReplay | None:
        """The replay of the disk's served chain, until the first commit."""
        return self._weights.stored_replay

    def _contribute_update(self, base: Entry, update: EncoderUpdate | None, time: float) -> None:
        if base.hash in self._follower.chain.offsets and self._state.is_at_head:
            is_withheld = self._relay.quarantine.is_contributing_suspended(time) or (
                update is not None and update.verdict is not UpdateVerdict.ACCEPTED
            )
            self._contributor.add_update(base, None if is_withheld else update, self._state.position)
        self._relay.run_due_work(time)

    def take_records(self) -> Mapping[str, bytes | None]:
        """Return the changed durable records."""
        return self._weights.take_records() | self._contributor.take_records() | self.voter.take_records()

    def confirm_records(self) -> None:
        """Note that all results of `take_records` are durable."""
        self._weights.confirm_records()
        self._contributor.confirm_records()

    def verify_account(self, total: ExposureTotal | None, are_reports_pending: bool) -> None:
        """Take what a neighbour has kept of this holder's privacy account."""
        self._contributor.verify_account(total, are_reports_pending)

    def describe_restore_points(self, log_id: int, time: float) -> RevertState:
        """Return the points of the trained chain."""
        checks = self._weights.trained_chain.tip.fields.checks
        points = tuple(
            PointSummary(point.round, point.entry_id, point.entry_index == checks.good_index)
            for point in select_current_points(self._weights.points, self._state.position.head)
        )
        restored_index = self._weights.trained_chain.base.fields.checks.restored_index
        next_round = self._relay.revert_orders.get_next_round(time)
        return RevertState(log_id, next_round, checks.order_round, points, restored_index)

    @property
    def ledger(self) -> ExposureLedger:
        """The privacy accounts of this encoder."""
        return self._contributor.ledger

    @property
    def is_log_private(self) -> bool:
        """Whether the log has updates without the noise that a peer would have required."""
        return self._contributor.is_log_private

    def take_deletion_records(self) -> dict[str, bytes | None]:
        """Return the record changes that delete a private log. The holder must not be used afterwards."""
        return self._weights.take_deletion_records() | {self._contributor.private_log_key: None}

    def get_status(self, time: float) -> EncoderStatus:
        """Describe the served entry, and how far the last round's chain is from the head."""
        position = self._state.position
        served, trained = self._weights.committed_entry, self._weights.trained_chain.tip
        is_head_recent = position.is_flooded and time - position.timeout_start_time <= SUMS.max_sync_lag + 1
        is_connected = not self._relay.channel.port.has_peers() or bool(self._relay.channel.port.get_live_peers())
        is_on_chain = self._state.is_at_head and trained.hash in self._follower.chain.offsets
        is_trained_recent = position.head.index - trained.index <= SUMS.max_sync_lag
        is_following = is_connected and is_head_recent and is_on_chain and not self._relay.downloader.is_branch_overdue
        is_serving_early = served.is_snapshot and self._weights.served.first_common_round > time
        return EncoderStatus(
            is_in_sync=is_following and is_trained_recent,
            head_index=position.head.index if is_following else None,
            is_behind=not self._state.is_at_head,
            sequencer=position.head.fields.sequencer if position.is_flooded else None,
            term=position.head.fields.term,
            entry_index=served.index,
            entry_hash=served.hash.hex(),
            trained_index=trained.index,
            trained_hash=trained.hash.hex(),
            needs_snapshot=self._uses_snapshot or is_serving_early,
            snapshot_fraction=self._relay.snapshots.get_downloaded_fraction(self._relay.modality),
            depth=position.depth,
            holder_count=position.head.fields.mean_holder_count,
        )

    def _follow_head(self, time: float) -> None:
        """Move the chain toward the head, and request what is missing."""
        catch_up, downloader, old_tip = self._follower, self._relay.downloader, self._follower.chain.tip
        keys = catch_up.follow_head(self._state.position.head, time)
        downloader.own_keys = [key for key in keys if key[0] is Kind.ENTRY]
        # Each snapshot entry rounds the weights of all holders, so a faulty one waits for the periodic ones.
        downloader.needs_snapshot = catch_up.needs_snapshot and not self._relay.quarantine.get_fault(time)
        self._state.set_tip(catch_up.chain.tip)
        if old_tip is not GENESIS and old_tip.hash not in catch_up.chain.offsets:
            self._relay.channel.port.count_event("branch_switches")
        snapshot_key = next((key for key in keys if key[0] is Kind.SNAPSHOT), None)
        self._uses_snapshot = bool(keys) and (self._uses_snapshot or catch_up.needs_snapshot or bool(snapshot_key))
        self._relay.snapshots.require_snapshot(self._relay.modality, snapshot_key, time)
