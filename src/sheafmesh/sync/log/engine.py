"""The log engine: a `Relay` per sensor, a `Holder` for each that the node has, and the timing of training."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from math import inf

from sheafmesh.data.lazy_mapping import LazyMapping
from sheafmesh.model.state import (
    EncoderLayout,
    EncoderUpdate,
    LogEvidence,
    LogPosition,
    RetiredLog,
    TrainingPlan,
    UpdatePlan,
)
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.bound import compute_backlog_bytes
from sheafmesh.sync.engine import EncoderStatus, FaultStatus, SyncContext
from sheafmesh.sync.exposure import EXPOSURE_KEY_SUFFIX, ExposureTotal
from sheafmesh.sync.log.activation import JobForecast
from sheafmesh.sync.log.chain import Replay
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Entry, EntryId
from sheafmesh.sync.log.holder import Holder
from sheafmesh.sync.log.messages import RevertOrder, TransferMessage, decode_messages, encode_messages
from sheafmesh.sync.log.parameters import CATCH_UP, FLOOD, SUMS
from sheafmesh.sync.log.relay import Relay
from sheafmesh.sync.log.restore_points import RevertState
from sheafmesh.sync.log.served import ServedState, StoredReplay, decode_served_chain
from sheafmesh.sync.log.snapshots import SnapshotTransfer
from sheafmesh.sync.log.store import create_codec, put_item
from sheafmesh.sync.log.update_jobs import UpdateJobs
from sheafmesh.sync.log.upload import Uploader
from sheafmesh.sync.plan import compute_step_plan

# Within this many entries, a log has a step from all holders that contribute, and their label count.
_SURVEY_ENTRY_COUNT = 6


class LogEngine:
    """Implements `SyncEngine`."""

    def __init__(self, context: SyncContext, time: float) -> None:
        fleet = context.config.fleet
        uplink_bytes_per_round = context.config.uplink_kbps * 1000 / 8 * fleet.round_seconds
        self._channel = Channel(context.port, fleet.budget_bytes, uplink_bytes_per_round)
        self._uploader = Uploader(self._channel, compute_backlog_bytes(context.layouts))
        self.snapshots = SnapshotTransfer(self._channel, self._uploader, context.snapshot_store)
        sensors = sorted(context.layouts)
        self._relays = [
            Relay(context.log_ids[sensor], sensor, context, self._channel, self._uploader, self.snapshots, time)
            for sensor in sensors
        ]
        self._relays_by_id = {context.log_ids[name]: relay for name, relay in zip(sensors, self._relays, strict=True)}
        self._holders = {
            sensor: Holder(sensor, context, relay, time)
            for sensor, relay in zip(sensors, self._relays, strict=True)
            if sensor in context.config.sensors
        }
        self._stored_replays = {name: item.stored_replay for name, item in self._holders.items() if item.stored_replay}
        self._update_jobs = UpdateJobs(self._holders, self._channel)
        self._empty_context = replace(context, records={})
        self._retired_logs: dict[str, RetiredLog] = {}
        self._deletion_records: dict[str, bytes | None] = {}
        self._weights: dict[str, Replay] = {}
        self._served: dict[str, ServedState] = {}
        self._unneeded_sensors: frozenset[str] = frozenset()
        self.kept_entry_ids: Mapping[str, EntryId] = {}
        """The job's `TrainingResult.kept_entry_ids`. Set them before `finish_training`."""
        self.max_clock_lead_rounds = 0.0
        """How far the mesh time may be ahead of the other holders'. Set it before `start_training`."""
        self._forecast = JobForecast()
        self._time = time
        self._training_start_time = time
        self._had_peers = False

    @staticmethod
    def restore_weights(
        records: Mapping[str, bytes], layouts: Mapping[str, EncoderLayout], initial_weights: Mapping[str, FloatArray]
    ) -> dict[str, FloatArray]:
        """Return the weights that were served when `records` were committed."""
        restored = {}
        for sensor, weights in initial_weights.items():
            stored = StoredReplay(decode_served_chain(sensor, records), create_codec(layouts[sensor]), weights)
            restored[sensor] = stored.compute_replay().replica.served_weights
        return restored

    def compute_stored_weights(self) -> dict[str, FloatArray]:
        """Return `restore_weights` for the records of the start, from the first job's replay. Empty after a commit."""
        return {sensor: item.compute_replay().replica.served_weights for sensor, item in self._stored_replays.items()}

    @staticmethod
    def get_minimum_budget_bytes(layouts: Mapping[str, EncoderLayout]) -> int:
        message_bytes = (
            create_codec(layout).minimum_bytes + SUMS.message_overhead_bytes for layout in layouts.values()
        )
        return SUMS.messages_per_modality * sum(message_bytes)

    def get_beacon(self, peer_id: str) -> bytes:
        announcements = [announcement for relay in self._relays if (announcement := relay.get_announcement(peer_id))]
        return encode_messages(announcements) if announcements and not self._is_muted() else b""

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        messages = [] if self._is_muted(has_heard_peer=True) else decode_messages(payload)
        self._advance_time(time)
        put_item(self._channel.reception_times, peer_id, time, FLOOD.max_neighbor_count)
        for message in messages:
            if isinstance(message, TransferMessage):
                self.snapshots.receive_payload(peer_id, bytes(message.payload), time)
            # A peer with another fleet.toml has logs that this node does not know.
            elif relay := self._relays_by_id.get(message.modality):
                relay.receive_message(peer_id, message, time)
        self._uploader.send_chunks(time)

    def get_timer(self) -> float:
        timer = min(self._uploader.timer, self.snapshots.timer)
        for relay in self._relays:
            if relay.timer < timer:
                timer = relay.timer
        return inf if self._is_muted() else timer

    def handle_timer(self, time: float) -> None:
        self._advance_time(time)
        for relay in self._relays:
            if time >= relay.timer and not self._is_muted():
                relay.run_due_work(time)
        self._uploader.send_chunks(time)
        if time >= self.snapshots.timer and not self._is_muted():
            self.snapshots.handle_timer(time)

    def get_training_time(self, round_number: int) -> float:
        """Train when every modality has this round's entry, or in time for the first contribution that is due."""
        is_all_ready, due_time = True, inf
        for holder in self._holders.values():
            is_ready, deadline = holder.get_training_window(round_number)
            is_all_ready, due_time = is_all_ready and is_ready, min(due_time, deadline)
        if is_all_ready:
            return round_number
        job_rounds = self._channel.training_rounds
        margin = min(SUMS.job_margin_factor * job_rounds + 0.01, job_rounds + SUMS.max_job_margin_rounds)
        latest_time = round_number + min(SUMS.latest_training_phase, SUMS.latest_job_end_phase - margin)
        return max(round_number, min(due_time - margin, latest_time))

    def is_update_awaited(self) -> bool:
        """Return whether a sequencer may be waiting for this node's next update."""
        return self._update_jobs.get_deadline() is not None

    def start_update_job(self, round_number: int, time: float) -> Callable[[], UpdatePlan | None] | None:
        """Return an update job's first part if one should precede the job of `round_number` (`update_jobs.py`)."""
        if (deadline := self._update_jobs.get_deadline()) is None or self._is_muted() or not self._had_peers:
            return None
        if not self._update_jobs.is_worthwhile(deadline, round_number, self.get_training_time(round_number), time):
            return None
        return self._update_jobs.start_job()

    def finish_update_job(self, updates: Mapping[str, EncoderUpdate], time: float) -> None:
        """Take the updates of the job from `start_update_job`."""
        self._advance_time(time)
        self._update_jobs.finish_job(updates, time)
        self._uploader.send_chunks(time)

    def start_training(self, time: float, is_resumed: bool = False) -> Callable[[], Mapping[str, FloatArray]]:
        self._advance_time(time)
        self._training_start_time, self._had_peers = time, self._channel.port.has_peers()
        serving_round = -inf if is_resumed else self._forecast.choose_serving_round(time - self.max_clock_lead_rounds)
        self._unneeded_sensors = frozenset(name for name, holder in self._holders.items() if not holder.needs_update())
        functions = {sensor: holder.start_replay(serving_round) for sensor, holder in self._holders.items()}

        def replay_chains() -> dict[str, FloatArray]:
            for sensor, compute_weights in functions.items():
                self._weights[sensor], self._served[sensor] = compute_weights()
            return {sensor: served.weights for sensor, served in self._served.items()}

        return replay_chains

    def get_training_plan(self) -> TrainingPlan:
        tips = [item.chain.tip for item in self._weights.values()]
        step_count = max(compute_step_plan(tip.fields.progress).local_step_count for tip in tips)
        weights = {sensor: item.replica.weights for sensor, item in self._weights.items()}
        is_limited = self._had_peers and self._empty_context.config.settings.encoder.privacy != "off"
        evidence, positions = {}, {}
        for sensor, item in self._weights.items():
            tip = item.chain.tip
            progress = tip.fields.progress
            if self._had_peers and self._holders[sensor].is_log_private:
                weights[sensor] = self._empty_context.initial_weights[sensor]
                self._retired_logs[sensor] = RetiredLog(tip.fields.ledger.label_count, weights[sensor])
            else:
                holder, served = self._holders[sensor], self._served[sensor]
                learned = served.entry.fields.ledger.label_count
                expected = _predict_evidence(tip) if is_limited else inf
                has_jumped = served.has_left_branch or holder.is_retraining_new(item)
                evidence[sensor] = LogEvidence(
                    learned,
                    expected,
                    has_jumped,
                    progress.retraining_round,
                    holder.is_relearning(item),
                    served.entry.fields.progress.known_stored_weight,
                    holder.is_relearning_incomplete(item),
                    holder.ledger.account.is_spent,
                    tip.fields.cohort.is_cohort_sampled,
                )
                restored_index, order_round = holder.find_restored_index(item), tip.fields.checks.order_round
                can_serve = partial(holder.kept_entry.can_serve, served)
                positions[sensor] = LogPosition(
                    served.entry.id, item.chain.has_ancestor, restored_index, order_round, can_serve
                )
        replays = {name: self._weights[name] for name in evidence}
        voters = {name: self._holders[name].voter for name in evidence}
        return TrainingPlan(
            weights,
            step_count,
            has_outer_optimizer=True,
            is_converged=all(self._holders[sensor].is_idle(item) for sensor, item in self._weights.items()),
            evidence=evidence,
            positions=positions,
            good_weights=LazyMapping(replays, lambda name: voters[name].load_good_weights(replays[name])),
            newest_weights=LazyMapping(replays, lambda name: replays[name].replica.served_weights),
            retired_logs=dict(self._retired_logs),
            has_peers=self._had_peers,
            unneeded_sensors=self._unneeded_sensors,
            full_cohort_sensors=frozenset(
                sensor for sensor, item in self._weights.items() if item.chain.tip.fields.cohort.is_cohort_full
            ),
            group_counts={name: item.chain.tip.fields.progress.group_count for name, item in self._weights.items()},
        )

    def finish_training(self, updates: Mapping[str, EncoderUpdate], time: float) -> None:
        self._advance_time(time)
        kept_entry_ids, self.kept_entry_ids = self.kept_entry_ids, {}
        self._forecast.record_job(abs(time - self._training_start_time))
        training_rounds = min(abs(time - self._training_start_time), 1.0)
        self._channel.training_rounds += 0.4 * (training_rounds - self._channel.training_rounds)
        is_congested = self._uploader.update_congestion(time) > 0
        # If most holders are beyond its neighbours, a busy node's delays add to those of other relays.
        holder_count = max(relay.state.position.head.fields.mean_holder_count for relay in self._relays)
        is_on_long_paths = holder_count > 2 * (1 + len(self._channel.port.get_live_peers()))
        is_congested |= is_on_long_paths and self._channel.was_recently_busy(time)
        is_congested |= self._channel.is_busy() and self._uploader.has_backlog(time)
        self._channel.port.set_projection_fraction(1 / CATCH_UP.congested_interval if is_congested else 1.0)
        for sensor, holder in self._holders.items():
            if self._retired_logs.pop(sensor, None):
                self._restart_private_log(sensor, time)
            else:
                holder.finish_training(self._weights[sensor], self._served[sensor], updates.get(sensor), time)
                holder.kept_entry.select_entry(self._served[sensor], kept_entry_ids.get(sensor))
        self._uploader.send_chunks(time)
        self.snapshots.update_streams(time)

    def get_switch_time(self) -> float:
        """Return when the holders commit the last job's weights. One commit has all logs, so the latest one decides."""
        switch_times = (served.switch_time for served in self._served.values())
        return max((time for time in switch_times if time is not None), default=-inf)

    def has_missed_activation(self, round_number: int) -> bool:
        """Return whether the last job's chains have a later entry that is active in that round."""
        return any(served.has_active_pending_entry(round_number) for served in self._served.values())

    def take_records(self) -> dict[str, bytes | None]:
        records, self._deletion_records = self._deletion_records, {}
        for holder in self._holders.values():
            records |= holder.take_records()
        return records

    def confirm_records(self) -> None:
        self._stored_replays = {}
        for holder in self._holders.values():
            holder.confirm_records()

    def get_status(self) -> dict[str, EncoderStatus]:
        return {sensor: holder.get_status(self._time) for sensor, holder in self._holders.items()}

    def list_faults(self) -> dict[str, FaultStatus]:
        """Return the findings by sensor, for the logs that have any."""
        log_ids = self._empty_context.log_ids.items()
        statuses = {sensor: self._relays_by_id[log_id].get_fault_status(self._time) for sensor, log_id in log_ids}
        return {sensor: status for sensor, status in statuses.items() if status != FaultStatus()}

    def describe_restore_points(self) -> dict[str, RevertState]:
        """Return the restore points of each encoder that the node holds."""
        log_ids, holders = self._empty_context.log_ids, self._holders.items()
        return {sensor: holder.describe_restore_points(log_ids[sensor], self._time) for sensor, holder in holders}

    def add_revert_order(self, order: RevertOrder) -> None:
        """Keep and spread an operator's order, or raise `ValueError`. The next commit stores it."""
        self._relays_by_id[order.modality].revert_orders.issue_order(order, self._time)

    def list_exposure_totals(self) -> dict[int, ExposureTotal]:
        """Return the totals of the privacy accounts that have a budget, by log id."""
        log_ids = self._empty_context.log_ids
        return {log_ids[name]: total for name, holder in self._holders.items() if (total := holder.ledger.get_total())}

    def restore_exposure_totals(self, totals: Mapping[int, ExposureTotal], are_reports_pending: bool) -> None:
        """Take the results of `list_exposure_totals` that a neighbour has kept."""
        for sensor, holder in self._holders.items():
            holder.verify_account(totals.get(self._empty_context.log_ids[sensor]), are_reports_pending)

    def _is_muted(self, has_heard_peer: bool = False) -> bool:
        """Return whether a peer could fetch a log that is private, or that the neighbours' reports may make private.

        The next round of training replaces a private log.
        """
        port = self._channel.port
        for holder in self._holders.values():
            if holder.ledger.has_unverified_charges and (has_heard_peer or port.get_live_peers()):
                return True
            if holder.is_log_private and port.has_peers():
                return True
        return False

    def _restart_private_log(self, sensor: str, time: float) -> None:
        """Start again from genesis. The old weights span few readings, so only the private model keeps them."""
        self._deletion_records |= self._holders[sensor].take_deletion_records()
        log_id = self._empty_context.log_ids[sensor]
        self._relays_by_id[log_id] = relay = Relay(
            log_id, sensor, self._empty_context, self._channel, self._uploader, self.snapshots, time
        )
        self._relays = list(self._relays_by_id.values())
        record = self._holders[sensor].ledger.encode_record()  # The account is of the readings, and not of the log.
        context = replace(self._empty_context, records={sensor + EXPOSURE_KEY_SUFFIX: record} if record else {})
        self._holders[sensor] = Holder(sensor, context, relay, time)

    def _advance_time(self, time: float) -> None:
        if not 0 <= time - self._time <= SUMS.max_call_gap_rounds and max(time, self._time) > 1:
            for holder in self._holders.values():
                holder.restart_timeout(time)
        elif self._time < (timer := self.get_timer()) <= time:
            self._channel.record_timer_delay(time - timer)
        self._time = time


def _predict_evidence(tip: Entry) -> float:
    """Return the evidence that the log will reach. One with many entries that are no steps may take no more."""
    progress = tip.fields.progress
    if tip.index < _SURVEY_ENTRY_COUNT:
        return inf
    is_stalled = tip.index - progress.step_count >= _SURVEY_ENTRY_COUNT
    return max(tip.fields.ledger.label_count, 0 if is_stalled else progress.mean_label_count)
