"""The sans-I/O node. A driver feeds it datagrams, timers and results, and carries out what it returns.

After each input the driver drains `datagrams_to_send`, `take_job` and `take_commit`, and re-arms `get_timer`.
`now` is always monotonic seconds. A round passes through four phases:

    IDLE -> TRAINING -> TRAINED -> COMMITTING -> IDLE

If many samples are stored during the job of a node that is about to be ready, TRAINED -> REPEATING -> TRAINING fits
them first. A node that is still catching up commits the round, and becomes ready in a later one.
A stored model that is frozen needs no job, so a start commits its round at once. The first job, which is the slowest,
follows that commit without a wait. It belongs to the next round, and its result is EARLY until that begins.

Invariants:
- A round is reported, its model served and its projections sent only after its commit has succeeded.
- The committed round never decreases and names one model, whatever the clock does.
- A commit holds a round's heads together with the encoders that they were fitted to and the high-water marks.
- A serving node commits newly active encoders when the other holders do (`sync/log/activation.py`), unless a pin, a
  promotion or a withdrawal of samples is waiting.
- Nothing in a round waits for a peer, except that a first commit may wait for a neighbour's time or the epoch.
- The model that a commit's `Selection` names is served only if `Readiness` allows it. The node trains, commits and
  relays meanwhile.
"""

import logging
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from enum import Enum, auto
from functools import partial
from math import floor, inf

from msgspec import structs

from sheafmesh.config import NodeConfig, Peer
from sheafmesh.control.plane import CONTROL_FRAME_TYPES, ControlPlane
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.data.held_out import HELD_OUT_RECORD
from sheafmesh.data.readings import find_trainable_rows
from sheafmesh.mesh.blobs import BlobStore, MemoryBlobStore
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.clock import MeshClock
from sheafmesh.mesh.identity import Identity
from sheafmesh.mesh.links import LinkTable
from sheafmesh.mesh.refusals import RefusalError, RefusalLog
from sheafmesh.mesh.transfer import TRANSFER
from sheafmesh.mesh.transport import Transport
from sheafmesh.mesh.wire import FrameHandler, FrameType
from sheafmesh.mixture.selection import Selection
from sheafmesh.model.embeddings import EmbeddingCache
from sheafmesh.model.reservoir import MAX_GENERATION_ROW_COUNT, list_reservoir_sensors
from sheafmesh.model.scheduling import Scheduler
from sheafmesh.model.state import ModelState, UpdateResult
from sheafmesh.model.validation import compute_mean_margin, compute_mean_score
from sheafmesh.node import checkpoint as records
from sheafmesh.node.definition import (
    compute_encoder_digests,
    compute_fleet_digest,
    compute_log_digests,
    describe_model,
    get_layouts,
    get_log_ids,
)
from sheafmesh.node.engines import ENGINES
from sheafmesh.node.exchange import Exchange
from sheafmesh.node.external_record import CommitHistory, HostTime
from sheafmesh.node.lateness import LatenessMonitor
from sheafmesh.node.learner import JobInput, JobResult, Learner
from sheafmesh.node.ledger import MARKS_RECORD, UpdateLedger, encode_time_base, select_marks
from sheafmesh.node.limits import compute_max_link_count, verify_budget
from sheafmesh.node.live_score import LIVE_SCORE_RECORD, decode_live_scores
from sheafmesh.node.peer_exposures import PeerExposures
from sheafmesh.node.readiness import READINESS, Readiness
from sheafmesh.node.reports import Claim, ReportTable, add_exposures, add_lead_end_round
from sheafmesh.node.results.ledger import ResultLedger, compute_live_estimate
from sheafmesh.node.rounds import RoundCounter, decode_confirmed_round, decode_mesh_round, encode_round_records
from sheafmesh.node.saved_model import PinnedModel
from sheafmesh.node.selector import Selector
from sheafmesh.node.site_status import SiteStatus
from sheafmesh.node.slot_backup import SavedSlot
from sheafmesh.node.snapshot_search import SnapshotSearch
from sheafmesh.node.status import LinkStatus, ManifestStatus, MeshGain, NodeStatus, ServedModel
from sheafmesh.node.stored_logs import StoredLogs
from sheafmesh.node.summary import summarize_status
from sheafmesh.sheaf.records import SHEAF_RECORD
from sheafmesh.storage.types import Checkpoint, Commit, FloatArray, Readings, SampleBatch
from sheafmesh.sync.engine import SyncContext
from sheafmesh.sync.exposure import merge_exposure_records
from sheafmesh.sync.log.engine import LogEngine
from sheafmesh.sync.log.tracker_backup import restore_trackers, update_tracker_backups
from sheafmesh.sync.records import get_engine_key, get_engine_records
from sheafmesh.tasks import SCORE_METRIC

__all__ = ["JobResult", "Node"]

# A served model that no commit has replaced for this long, as on a full disk, is no longer in sync.
_IN_SYNC_LIFETIME_ROUNDS = 2.0
# The stored model serves once the first job has taken this long. Both use one replay of the stored logs.
_FIRST_JOB_TIMEOUT_ROUNDS = 0.4
# Once a job has taken this long, a pin gets a commit of its own. Each such commit uses one of those rounds' numbers.
_PIN_TIMEOUT_ROUNDS = 2.0

_logger = logging.getLogger(__name__)


class _Phase(Enum):
    IDLE = auto()
    TRAINING = auto()
    EARLY = auto()
    TRAINED = auto()
    REPEATING = auto()
    COMMITTING = auto()


class Node:
    """One incarnation of a node. `boot_id` is 8 random bytes, from which all of its randomness derives.

    `external_record` is the last result of `create_external_record` that an earlier incarnation made durable.
    Incarnations with the same `host_boot_id` read `now` from the same clock. A snapshot's download continues from the
    blocks in `snapshot_store`. After a reload, the stopped `predecessor` supplies the mesh time and the revocations.
    With `has_unfitted_withdrawals`, the stored model has learned withdrawn samples, so it serves before the first job's
    commit only if it is pinned or a commit fails.
    """

    def __init__(
        self,
        config: NodeConfig,
        identity: Identity,
        checkpoint: Checkpoint | None,
        boot_id: bytes,
        now: float,
        unix_time: float,
        scheduler: Scheduler | None = None,
        external_record: bytes | None = None,
        blob_store: BlobStore | None = None,
        host_boot_id: str | None = None,
        snapshot_store: BlobStore | None = None,
        predecessor: "Node | None" = None,
        has_unfitted_withdrawals: bool = False,
    ) -> None:
        fleet = config.fleet
        if identity.node_id != config.id:
            raise ValueError(f"identity_file belongs to node {identity.node_id!r}, but id is {config.id!r}")
        self._digests = digests = compute_encoder_digests(fleet)
        log_ids = get_log_ids(digests)
        stored = records.convert_records(config, digests, checkpoint) if checkpoint else {}
        verify_budget(config, len(config.peers))
        seed = int.from_bytes(boot_id) >> 1
        self._config = config
        wall_time = (unix_time - fleet.epoch_unix_seconds) / fleet.round_seconds
        self._clock = MeshClock(
            fleet.round_seconds, wall_time, decode_mesh_round(stored), now, decode_confirmed_round(stored)
        )
        if predecessor and encode_time_base(predecessor._config.fleet) == encode_time_base(fleet):
            self._clock.continue_from(predecessor._clock)
            wall_time = self._clock.get_time(now)
        private = records.decode_private(config, stored)
        self._selector = Selector(config, digests, stored)
        had_model = checkpoint is not None and records.has_model(checkpoint.records)
        self._host_boot_id = host_boot_id
        history = CommitHistory(config, checkpoint, external_record, boot_id, unix_time, self._get_host_time(now))
        self._history = history
        self._selector.recover_local_model(history)
        history.records = merge_exposure_records(history.records, stored)
        trackers = restore_trackers(history.tracker_backups, stored)
        history.tracker_backups = update_tracker_backups(history.tracker_backups, {**stored, **trackers}, config.id)
        durable_round = checkpoint.round if checkpoint else None
        self._rounds = RoundCounter(self._clock, durable_round, had_model, history.first_unused_round)
        link_table = LinkTable(fleet, compute_fleet_digest(config, digests), identity, boot_id, config.candidates)
        link_table.set_peers(config.peers)
        self._transport = Transport(config, link_table, self._clock, compute_max_link_count(config), now)
        self.revocations = self._transport.revocations
        if predecessor and predecessor._config.fleet.authority_key == fleet.authority_key:
            self.revocations.add_revocations(predecessor.revocations.list_revocations(), now)
        self._refusals = RefusalLog(config.id)
        self._ledger = UpdateLedger(fleet.max_stale_rounds, select_marks(fleet, stored), self._clock.confirmed_round)
        self._exchange = Exchange(self._transport, self._clock, self._ledger, self._refusals, now)
        context = SyncContext(
            config,
            get_layouts(fleet),
            records.get_initial_weights(config),
            get_engine_records({**stored, **history.records, **trackers}, digests),
            seed,
            self._exchange,
            identity.derive_secret_seed(boot_id),
            get_log_ids(compute_log_digests(fleet)),
            snapshot_store,
        )
        self._shared_log_ids = list(context.log_ids.values())
        self._engine = ENGINES[config.settings.encoder.sync](context, self._clock.get_time(now))
        self._stored_logs = logs = StoredLogs(config, digests, stored)
        self._snapshots = SnapshotSearch(
            self._exchange, self._exchange.send_snapshot_payload, logs.has_log, fleet.budget_bytes, snapshot_store
        )
        self._snapshot_store = snapshot_store
        self._reports = ReportTable(log_ids, READINESS.timeout_rounds)
        self._peer_exposures = PeerExposures(stored)
        self._readiness = Readiness(
            config, stored, self._reports, self._engine, self._transport, self._clock, history, now
        )
        self._live_score_record = stored.get(LIVE_SCORE_RECORD)
        self._stored_live_scores = decode_live_scores(config, self._live_score_record)
        self.results = ResultLedger()
        self._learner = Learner(
            config,
            private,
            stored.get(SHEAF_RECORD),
            seed,
            scheduler,
            self._live_score_record,
            stored.get(HELD_OUT_RECORD),
            predecessor._get_embeddings(config, digests) if predecessor else None,
        )
        self._frame_handlers: dict[FrameType, FrameHandler] = {
            FrameType.SYNC: self._engine.receive_payload,
            FrameType.SHEAF: self._receive_projection,
            FrameType.READINESS: self._receive_report,
            FrameType.SNAPSHOT: self._snapshots.receive_payload,
            **{kind: partial(self._receive_control_frame, kind) for kind in CONTROL_FRAME_TYPES},
        }
        self.control = ControlPlane(
            config,
            self._transport,
            self._clock,
            blob_store or MemoryBlobStore(),
            lambda now: summarize_status(self.get_status(now), config),
        )
        self.manifest_status = ManifestStatus()  # The driver keeps it current.
        self.site_changes: Sequence[LocatedChange] = ()  # So it does these, which apply from the next job on.
        self._announce_rollout()
        self._has_served = records.decode_serving_state(stored) is not records.ServingState.NEVER_SERVED

        self._phase = _Phase.IDLE
        self._new_samples: list[SampleBatch] = []
        self.reservoir_sensors = list_reservoir_sensors(config)
        self._request_rows: deque[Mapping[str, Readings]] = deque(maxlen=MAX_GENERATION_ROW_COUNT)
        self._pending_sample_bytes = 0
        self._has_new_labels = False
        self._sample_count = self._fitted_sample_count = 0
        conversions = records.list_changes(checkpoint.records if checkpoint else {}, stored)
        # Only a trained round stores the configuration. Until then, each start repeats the conversion.
        self._uncommitted_records = conversions | records.encode_configuration(config, digests)
        self._uncommitted_records |= encode_time_base(fleet)
        self._result: JobResult
        self._commit = Commit(0, conversions, ())
        self._committed_result: JobResult | None = None
        self._in_sync_deadline = now
        self._lateness = LatenessMonitor(config.id, fleet.round_seconds)
        self.served: ServedModel | None = None
        self._resumed_model: ModelState | None = None
        self._suspended_phase = _Phase.IDLE  # That which follows the commit of `_resumed_model`.
        self._is_job_early = self._has_job_withdrawals = self._is_update_job_running = False
        # The disk may be an old copy, so its round is reported only if no later one can exist yet.
        is_unchanged = had_model and records.decode_definition(stored).is_equivalent(describe_model(config, digests))
        is_unchanged = is_unchanged and records.decode_sensors(stored) == config.sensors
        was_serving = records.decode_serving_state(stored) is records.ServingState.SERVING
        # What serves if the first job is late, or if commits fail from the start.
        self._fallback = (
            Checkpoint(durable_round or 0, stored) if is_unchanged and was_serving and history.is_disk_intact else None
        )
        # For an unpin, until the first job's commit.
        self._stored_records = stored if self._fallback and not has_unfitted_withdrawals else None
        self._pin_deadline, self._job_round = inf, 0
        self._has_commit_failed = False
        awaits_refit = has_unfitted_withdrawals and self._selector.selection.pinned_round is None
        self._fallback_deadline = inf if awaits_refit else now + _FIRST_JOB_TIMEOUT_ROUNDS * fleet.round_seconds
        is_stored_model_current = is_unchanged and not history.has_later_commit and not awaits_refit
        if checkpoint and checkpoint.round == floor(wall_time) and is_stored_model_current:
            # The engine keeps this replay for the next round.
            encoders = self._engine.start_training(wall_time, is_resumed=True)()
            self._engine.finish_training({}, wall_time)
            self._rounds.resume_after(checkpoint.round)
            if model := self._restore_model(stored, encoders):
                self.served = self._selector.create_served_model(checkpoint.round, model, is_log_in_sync=False)
        elif checkpoint and self._selector.selection.is_frozen and not awaits_refit:
            self._resumed_model = self._restore_model(stored, {})
            self._phase = _Phase.TRAINED if self._resumed_model else _Phase.IDLE

    @property
    def log_engine(self) -> LogEngine | None:
        """The engine, under `encoder.sync = "log"`."""
        return self._engine if isinstance(self._engine, LogEngine) else None

    def add_samples(self, batch: SampleBatch, stored_count: int | None = None) -> None:
        """Use durable samples from the next round on. A node's first samples are trained on at once.

        `stored_count` is the number of samples in the store, if that is not the sum of all batches.
        """
        self._new_samples = [batch] if batch.is_replacement else [*self._new_samples, batch]
        self._pending_sample_bytes = 0 if batch.is_replacement else self._pending_sample_bytes + batch.count_bytes()
        self._has_new_labels |= self.served is None and bool(find_trainable_rows(self._config, batch).any())
        self._sample_count = self._sample_count + len(batch) if stored_count is None else stored_count
        if batch.is_replacement:
            self._request_rows.clear()

    def add_request_readings(self, inputs: Mapping[str, Readings]) -> None:
        """Offer the rows of prediction requests to the next round, if they have all `reservoir_sensors`."""
        if (sensors := self.reservoir_sensors) and inputs.keys() >= set(sensors):
            for row in range(len(inputs[sensors[0]])):
                self._request_rows.append({sensor: inputs[sensor][row : row + 1].copy() for sensor in sensors})

    def count_pending_sample_bytes(self) -> int:
        """Return the memory of the added samples that wait for the next round."""
        return self._pending_sample_bytes

    def set_peers(self, peers: Sequence[Peer], now: float) -> None:
        """Replace the neighbours. Raise `ValueError`, with nothing changed, if the list is unusable."""
        verify_budget(self._config, len(peers))
        known_ids = set(self._transport.link_table.links)
        self._transport.link_table.set_peers(peers)
        for peer in peers:
            if peer.id not in known_ids:
                self._transport.request_hello(peer.id, now)

    def set_validation_samples(self, batch: SampleBatch) -> None:
        """Score and select the candidates on `batch`, which is never trained on. Call it before the first job."""
        self._selector.trainer.set_validation_samples(batch)

    def restore_slots(self, backup: Sequence[SavedSlot]) -> None:
        """Take the slots of `slot_backup.py`, for a wiped or restored disk. Call it before the first job."""
        self._selector.restore_slots(backup, self._history.is_disk_intact)

    def get_slot_backup(self) -> bytes | None:
        """Return what to back up once the result of `take_commit` is durable, or None if the backup must remain."""
        return self._selector.get_prepared_backup()

    def finish_rollout(self, is_deferrable: bool = True) -> bool:
        """Request that the new encoders serve once ready, whatever they score. Return whether there are any."""
        return self._selector.request_promotion(is_deferrable)

    def find_promotion_obstacle(self) -> str | None:
        """Return why the next commit could not end the open rollout, if there is one."""
        if not self._selector.selection.is_rollout_open:
            return None
        if self._readiness.is_catching_up:
            return "the new encoders are still catching up with their logs"
        return None if self._selector.has_new_heads else "the new encoders have no labelled readings yet"

    def set_pinned_model(self, pinned: PinnedModel | None) -> None:
        """Request that `pinned` serves, or the selected model for None."""
        self._selector.request_pin(pinned)

    @property
    def has_pending_request(self) -> bool:
        """Whether a pin or a promotion awaits the next commit. It is durable after that, or dropped if that fails."""
        return self._selector.has_pending_request

    @property
    def is_converged(self) -> bool:
        """Whether the served model is on the shared encoders, and those have stopped training."""
        result = self._committed_result
        return bool(result and result.is_converged and self.served and not self.served.private_sensors)

    @property
    def needs_new_boot_id(self) -> bool:
        """Whether the driver must start another incarnation, because this one is running out of nonces."""
        return self._transport.link_table.needs_new_boot_id

    def receive_datagram(self, data: bytes, now: float, source_address: str | None = None) -> None:
        """Process a datagram, or count and log its refusal. Without `source_address`, no link follows its peer."""
        time_before = self._advance_time(now)
        try:
            peer_id, frames = self._transport.receive_frames(data, now, source_address)
        except RefusalError as error:
            self._refusals.record_refusal(error.reason, str(error))
            peer_id, frames = "", ()
        time = self._clock.get_time(now)
        if time < time_before:
            self._engine.handle_timer(time)
        for frame_type, payload in frames:
            try:
                self._frame_handlers[frame_type](peer_id, payload, time)
            except ValueError as error:
                reason = error.reason if isinstance(error, RefusalError) else "invalid_payload"
                message = f"{frame_type.name.lower()} payload from peer {peer_id!r}: {error}"
                self._refusals.record_refusal(reason, message)
        self._update_readiness(now)

    def get_timer(self) -> float:
        """Return the monotonic second at which the driver must call `handle_timer`."""
        mesh_timer = min(self._engine.get_timer(), self._snapshots.timer)
        timer = min(self._transport.get_timer(), self.control.get_timer(), self._clock.get_seconds(mesh_timer))
        if self._is_pin_waiting():
            timer = min(timer, self._pin_deadline)
        if self._phase is _Phase.TRAINING and self._fallback:
            return min(timer, self._fallback_deadline)
        if self._phase is _Phase.EARLY:
            return min(timer, self._rounds.next_round_seconds)
        if self._phase is _Phase.TRAINED:
            return min(timer, self._get_commit_time())
        return min(timer, self._clock.get_seconds(self._get_training_time()))

    def handle_timer(self, now: float) -> None:
        """Run what is due."""
        time = self._advance_time(now)
        if (
            self.served
            and self.served.is_in_sync
            and (now > self.served.in_sync_deadline or self._readiness.is_isolated(now))
        ):
            self.served = replace(self.served, is_in_sync=False)
        if time >= self._engine.get_timer():
            self._engine.handle_timer(time)
        if time >= self._snapshots.timer:
            self._snapshots.handle_timer(time)
        if now >= self.control.get_timer():
            self.control.handle_timer(now)
        if self._phase is _Phase.EARLY:
            self.finish_job(self._result, now)
        if self._phase is _Phase.TRAINING and self._fallback and now >= self._fallback_deadline:
            self._fallback_deadline = now + _FIRST_JOB_TIMEOUT_ROUNDS * self._config.fleet.round_seconds
            self._serve_stored_model(now)

    def datagrams_to_send(self, now: float) -> list[tuple[bytes, str]]:
        """Return datagrams and their addresses. After sending them, call again with a new `now`."""
        if self._transport.has_hellos_due(now):
            self._advance_time(now)
            control_payloads = self.control.get_hello_payloads()
            self._transport.queue_hellos(self._engine.get_beacon, self._prepare_reports(now), control_payloads, now)
        return self._transport.take_datagrams(now)

    def take_job(self, now: float) -> Callable[[], JobResult] | None:
        """Return the round's training if it is due. Run it off the event loop, then call `finish_job`."""
        time = self._advance_time(now)
        if time < self._get_training_time():
            return None
        self._phase, self._job_round = _Phase.TRAINING, max(0, floor(time))
        self._pin_deadline = now + _PIN_TIMEOUT_ROUNDS * self._config.fleet.round_seconds
        self._has_job_withdrawals = any(batch.is_replacement for batch in self._new_samples)
        new_samples, self._new_samples, self._has_new_labels = deque(self._new_samples), [], False
        self._pending_sample_bytes = 0
        self._fitted_sample_count = self._sample_count
        self._readiness.start_round()
        if self.served:
            self._lateness.start_job(now)
        served_logs = self._readiness.get_served_logs(now)._replace(snapshots=self._snapshots.downloads)
        if self.log_engine:
            self.log_engine.max_clock_lead_rounds = self._readiness.compute_max_clock_lead_rounds()
        job = JobInput(
            self._job_round,
            self._engine.start_training(time),
            (new_samples.popleft() for _ in range(len(new_samples))),  # The buffer's copy then frees each batch.
            self._exchange.get_link_secrets(),
            self._exchange.take_projections(),
            self._engine.get_training_plan,
            self.served is not None and not self._readiness.is_catching_up,
            self._selector.prepare_training(served_logs),
            self._stored_logs.prepare_snapshots(self._snapshots.list_pending_log_ids()),
            self._are_logs_in_sync(now),
            self.served.model if self.served else None,
            list(self._request_rows),
            self._selector.get_task_scores(),
            site_changes=self.site_changes,
        )
        self._request_rows.clear()
        return partial(self._learner.run_round, job)

    def finish_job(self, result: JobResult, now: float) -> None:
        """Take the result of the function from `take_job`."""
        if self._phase is not _Phase.EARLY:  # Its result passes here twice.
            self.results.add_round(result.round, result.measurements)
        self._result = result
        if self._resumed_model:
            self._suspended_phase = _Phase.EARLY
            return
        if self._is_job_early and now < self._rounds.next_round_seconds:
            self._phase = _Phase.EARLY
            return
        # An early job lacks the samples that arrived before its round. Only a correction may delay that round.
        if self._is_job_early and any(self._phase is _Phase.EARLY or item.is_replacement for item in self._new_samples):
            self._engine.finish_training({}, self._advance_time(now))
            self._phase, self._is_job_early = _Phase.REPEATING, False
            return
        updates = {
            name: item for name, item in result.training.updates.items() if self._readiness.may_contribute(name, now)
        }
        if self.log_engine:
            self.log_engine.kept_entry_ids = result.training.kept_entry_ids
        self._engine.finish_training(updates, self._advance_time(now))
        self._exchange.count_event("trained_rounds")
        self._exchange.counters["failed_readings"] += result.training.failed_reading_count
        self._exchange.counters["failed_steps"] += result.training.failed_step_count
        self._phase, self._is_job_early = _Phase.TRAINED, False

    def take_update_job(self, now: float) -> Callable[[], UpdateResult] | None:
        """Return local steps that cannot wait for the next round. Run them off the loop, then `finish_update_job`."""
        is_worker_free = self._phase in (_Phase.IDLE, _Phase.TRAINED, _Phase.COMMITTING) and not self._resumed_model
        if self._is_update_job_running or not (is_worker_free and self._committed_result and self.log_engine):
            return None
        if any(batch.is_replacement for batch in self._new_samples):  # The last round's rows may have been deleted.
            return None
        next_round = max(self._rounds.get_next_round(now), self._job_round + 1)
        if (get_plan := self.log_engine.start_update_job(next_round, self._advance_time(now))) is None:
            return None
        self._is_update_job_running = True
        return partial(self._learner.run_update_job, get_plan)

    def finish_update_job(self, result: UpdateResult, now: float) -> None:
        """Take the result of the function from `take_update_job`."""
        self._is_update_job_running = False
        self._exchange.count_event("update_jobs")
        if self.log_engine and not any(batch.is_replacement for batch in self._new_samples):
            updates = {name: item for name, item in result.updates.items() if self._readiness.may_contribute(name, now)}
            self.log_engine.finish_update_job(updates, self._advance_time(now))

    def take_commit(self, now: float) -> Commit | None:
        """Return the round's transaction.

        Write `create_external_record` and then the transaction durably, and call `finish_commit` or `fail_commit`.
        """
        if self._is_pin_waiting() and now >= self._pin_deadline:
            self._prepare_pin_commit(now)
        is_fitted = (
            self.served
            or self._resumed_model
            or self._fitted_sample_count >= READINESS.min_fitted_fraction * self._sample_count
        )
        if self._phase is _Phase.TRAINED and not is_fitted and self._may_serve():
            self._phase = _Phase.REPEATING
        if self._phase is not _Phase.TRAINED or now < self._get_commit_time():
            return None
        current_round = max(0, floor(self._advance_time(now)))
        if self._has_first_job_missed_activation(now):
            self._phase = _Phase.REPEATING
            return None
        self._readiness.detect_isolation(now)
        self._in_sync_deadline = now + _IN_SYNC_LIFETIME_ROUNDS * self._config.fleet.round_seconds
        commit_id_record = self._history.begin_commit()
        if self._resumed_model:
            changes = {**self._commit.records, **commit_id_record}
            if self._committed_result:  # The running job's commit takes the next number.
                current_round = min(self._job_round, current_round)
            # Without the mesh round, the disk would look outdated after a few starts that each end before a job does.
            elif (selection := self._selector.prepared_selection).is_frozen:
                changes |= encode_round_records(current_round, self._clock) | self._encode_serving_state(selection)
            self._commit = Commit(self._rounds.claim_round(current_round), changes, ())
            self._phase = _Phase.COMMITTING
            return self._commit
        # A first round may have waited for the clock. It is committed under the round in which it is reported.
        mesh_round = current_round if self._committed_result is None else min(self._result.round, current_round)
        for key, value in self._engine.take_records().items():
            self._uncommitted_records[get_engine_key(self._digests, key)] = value
        history, changed = self._history, self._uncommitted_records
        history.records = merge_exposure_records(history.records, changed)
        history.tracker_backups = update_tracker_backups(history.tracker_backups, changed, self._config.id)
        self._uncommitted_records |= self._result.records
        if (live_score_record := self._result.live_scores.record) != self._live_score_record:
            self._uncommitted_records[LIVE_SCORE_RECORD] = self._live_score_record = live_score_record
        self._uncommitted_records[MARKS_RECORD] = self._ledger.encode_marks(current_round)
        self._uncommitted_records |= encode_round_records(mesh_round, self._clock)
        selection_changes = self._select_candidate(bool(is_fitted), now)
        self._uncommitted_records |= self._readiness.encode_records() | commit_id_record
        self._uncommitted_records |= self._peer_exposures.take_records()
        round_number = self._rounds.claim_round(mesh_round)
        self._commit = Commit(round_number, self._uncommitted_records | selection_changes, self._ledger.take_updates())
        self._phase = _Phase.COMMITTING
        return self._commit

    def _get_commit_time(self) -> float:
        """Return the monotonic second from which the finished job may be committed."""
        commit_time = self._readiness.get_first_commit_time()
        has_withdrawals = self._has_job_withdrawals or any(batch.is_replacement for batch in self._new_samples)
        is_requested = self._selector.has_pending_request or self._resumed_model is not None
        is_starting = self._committed_result is None or self._readiness.is_catching_up or self._has_new_labels
        if has_withdrawals or is_requested or is_starting or not self.log_engine:
            return commit_time
        return max(commit_time, self._clock.get_seconds(self.log_engine.get_switch_time()))

    def _has_first_job_missed_activation(self, now: float) -> bool:
        """A first job takes the round of its commit, and no other job runs in that round.

        That round precedes the job's own if a neighbour has corrected a fast clock.
        """
        if self._committed_result or self._resumed_model or not self.log_engine:
            return False
        time = self._clock.get_time(now)
        serving_round = floor(time - self._readiness.compute_max_clock_lead_rounds())
        return floor(time) <= self._result.round + 1 and self.log_engine.has_missed_activation(serving_round)

    def _is_pin_waiting(self) -> bool:
        """After a failed commit, only a job's commit has all the changes that the disk lacks."""
        is_serving = self.served is not None and not self._has_commit_failed
        return self._phase is _Phase.TRAINING and is_serving and self._selector.has_requested_pin

    def _prepare_pin_commit(self, now: float) -> None:
        """Suspend the job's phase for a commit of the requested pin, unless only the job can supply the model."""

        def restore_model(changed: Mapping[str, bytes]) -> ModelState | None:
            if self._stored_records is None or not self._readiness.may_serve_stored_model(now):
                return None
            stored = {**self._stored_records, **changed}
            return self._restore_model(stored, self._restore_encoders(stored))

        self._pin_deadline = now + self._config.fleet.round_seconds
        if now >= self._readiness.get_first_commit_time() and (
            prepared := self._selector.prepare_pin_commit(restore_model)
        ):
            self._resumed_model, changes = prepared
            conversions = {} if self._committed_result else self._commit.records
            self._commit = Commit(self._commit.round, {**conversions, **changes}, ())
            self._suspended_phase, self._phase = self._phase, _Phase.TRAINED

    @property
    def is_commit_trained(self) -> bool:
        """Whether the commit from `take_commit` has the latest job's model, and not a stored or a pinned one."""
        return self._resumed_model is None

    def create_external_record(self, unix_time: float, now: float | None = None) -> bytes:
        """Return what must be durable outside the data directory before the result of `take_commit` is written.

        `now` must be read together with `unix_time`. It defaults to the time of the last event.
        """
        has_model = self._resumed_model is not None or self._selector.has_prepared_model()
        return self._history.create_record(
            self._commit.round, has_model, unix_time, self._get_host_time(self._exchange.now if now is None else now)
        )

    def create_failure_record(self, external_record: bytes) -> bytes:
        """Return what should replace `external_record` if its commit fails."""
        return self._history.create_failure_record(external_record)

    def finish_commit(self, now: float) -> None:
        """Report the committed round, serve its model and send its projections."""
        time, self._phase = self._advance_time(now), _Phase.IDLE
        self._history.finish_commit()
        self._fallback, self._has_commit_failed = None, False
        if model := self._resumed_model:
            self._rounds.record_commit(self._commit.round, has_model=True)
            self._selector.finish_commit(is_durable=True)
            resumed = self._selector.create_served_model(self._commit.round, model, is_log_in_sync=False)
            resumed = replace(resumed, score=None) if self.is_estimate_contradicted else resumed
            self.served, self._resumed_model = resumed if self._may_serve() else None, None
            self._phase, self._is_job_early = self._suspended_phase, self._committed_result is None
            return
        result = self._result
        is_late = self._committed_result is not None and floor(time) > result.round
        if is_late:
            self._exchange.count_event("late_rounds")
        self._lateness.record_commit(is_late, now)
        self._exchange.count_event("commits")
        self._committed_result, self._stored_records = result, None
        self._selector.finish_commit(is_durable=True)
        self._announce_rollout()
        model = self._selector.get_model()
        self._rounds.record_commit(self._commit.round, model is not None)
        self._uncommitted_records.clear()
        self._engine.confirm_records()
        self._readiness.confirm_records()
        self._stored_logs.apply_changes(self._commit.records)
        self._snapshots.add_snapshots(result.snapshots, time)
        self._snapshots.set_required_logs(result.get_candidates().required_logs, time)
        if self._exchange.counters["commits"] % TRANSFER.cache_lifetime_rounds == 0:
            self._delete_unused_snapshots()
        is_in_sync = self._are_logs_in_sync(now)
        served = self._selector.create_served_model(self._commit.round, model, is_in_sync) if model else None
        served = replace(served, score=None) if served and self.is_estimate_contradicted else served
        self.served = replace(served, in_sync_deadline=self._in_sync_deadline) if served and self._may_serve() else None
        self._exchange.send_projections(result.round, result.projections)

    def fail_commit(self, reason: str, now: float) -> None:
        """Keep serving the last durable round; the next commit includes this one's changes."""
        _logger.error("node %s could not commit round %d: %s", self._config.id, self._commit.round, reason)
        self._exchange.count_event("failed_commits")
        self._selector.finish_commit(is_durable=False)
        self._ledger.requeue_updates(self._commit.applied_updates)
        self._phase = self._suspended_phase if self._resumed_model else _Phase.IDLE
        self._resumed_model, self._has_commit_failed = None, True
        self._serve_stored_model(now)

    def _serve_stored_model(self, now: float) -> None:
        """Serve the disk's model under its own round. If a later one may have served, commit it under a new round."""
        if not self._fallback or self.served or not (self._may_serve() and self._readiness.may_serve_stored_model(now)):
            return
        needs_commit, stored = not self._history.is_disk_latest, self._fallback.records
        if needs_commit and (self._has_commit_failed or now < self._readiness.get_first_commit_time()):
            return
        model = self._restore_model(stored, self._restore_encoders(stored))
        if model and needs_commit:
            self._resumed_model, self._suspended_phase, self._phase = model, self._phase, _Phase.TRAINED
        elif model:
            self.served = self._selector.create_served_model(self._fallback.round, model, is_log_in_sync=False)

    @property
    def is_estimate_contradicted(self) -> bool:
        """Whether the live score shows that held-out rows no longer represent the node's new samples."""
        live = self._committed_result.live_scores if self._committed_result else self._stored_live_scores
        return len(live.select_consistent_scores(estimates := self._selector.get_task_scores())) < len(estimates)

    def get_status(self, now: float) -> NodeStatus:
        """Return what the node reports about itself."""
        result, table, outbox = self._committed_result, self._transport.link_table, self._transport.outbox
        link_weights = result.link_weights if result else {}
        live, estimates = result.live_scores if result else self._stored_live_scores, self._selector.get_task_scores()
        task_scores = live.select_consistent_scores(estimates)
        is_consistent = not self.is_estimate_contradicted
        held_out_scores = task_scores.values() if is_consistent else ()
        private_sensors = self.served.private_sensors if self.served else ()
        served = self.served
        unavailable_tasks = tuple(task for task in self._config.tasks if not (served and served.has_task(task)))
        is_catching_up = self._readiness.is_catching_up or self._selector.selection.awaits_local
        results = self.results.get_results(compute_live_estimate(live, len(self._config.tasks)))
        gain, held_out_gain = results.gain.get(SCORE_METRIC), self._selector.get_mesh_gain() if is_consistent else None
        return NodeStatus(
            id=self._config.id,
            round=self._rounds.durable_round if result or self.served else None,
            round_lead=self._rounds.lead,
            is_ready=self.served is not None,
            unavailable_tasks=unavailable_tasks,
            is_catching_up=is_catching_up and self.served is None,
            is_clock_confirmed=self._clock.is_confirmed,
            sensors=self._config.sensors,
            tasks=self._config.tasks,
            sample_count=self._sample_count,
            held_out_score=compute_mean_score(held_out_scores),
            held_out_score_margin=compute_mean_margin(held_out_scores, len(self._config.tasks)),
            task_scores=task_scores,
            budget_bytes=self._config.fleet.budget_bytes,
            window_bytes=outbox.window.used_bytes,
            links=tuple(
                LinkStatus(
                    peer_id=peer_id,
                    address=link.path.address,
                    is_up=table.is_up(link, now),
                    sheaf_weight=link_weights.get(peer_id),
                )
                for peer_id, link in table.links.items()
            ),
            encoders={
                sensor: structs.replace(
                    status,
                    is_private=sensor in private_sensors,
                    is_in_sync=status.is_in_sync
                    and not (self._has_commit_failed or self._readiness.is_verification_pending(sensor)),
                )
                for sensor, status in self._readiness.get_encoder_statuses(now).items()
            },
            faults=self.log_engine.list_faults() if self.log_engine else {},
            encoder_digests=self._digests,
            served_sources=self.served.sources if self.served else (),
            earlier_models=self.served.earlier_models if self.served else (),
            rollout=self._selector.get_rollout_status(),
            pinned_round=self._selector.selection.pinned_round,
            late_round_fraction=self._lateness.compute_late_fraction(now),
            mesh_gain=MeshGain(points=gain.mean, margin=gain.margin) if gain else held_out_gain,
            results=results,
            sensor_faults=dict(self.results.measurements.sensor_faults),
            live_score=compute_mean_score(live.scores.values()),
            live_score_margin=compute_mean_margin(live.scores.values(), len(self._config.tasks)),
            live_score_drop=live.compute_drop(estimates),
            has_input_shift=bool(live.shifted_tasks),
            site=result.site if result else SiteStatus(),
            live_task_scores=dict(live.scores),
            manifest=self.manifest_status,
            refusals=dict(self._refusals.counts),
            counters={
                **self._exchange.counters,
                "sent_bytes": outbox.sent_bytes,
                "dropped_frames": outbox.dropped_count,
            },
        )

    def _get_embeddings(self, config: NodeConfig, digests: Mapping[str, str]) -> EmbeddingCache | None:
        """Return those of the last commit, if a node with `config` computes the same from the same weights."""
        is_same = describe_model(self._config, self._digests).is_equivalent(describe_model(config, digests))
        is_same &= (config.sensors, config.adapters) == (self._config.sensors, self._config.adapters)
        return self._committed_result.training.embeddings if self._committed_result and is_same else None

    def _delete_unused_snapshots(self) -> None:
        transfers = [self._snapshots, *([self.log_engine.snapshots] if self.log_engine else [])]
        blob_ids = [item.blob.info.id for transfer in transfers for item in transfer.streams.values() if item.blob]
        if self._snapshot_store:
            with suppress(OSError):
                self._snapshot_store.delete_other_blobs(blob_ids)

    def _get_host_time(self, now: float) -> HostTime | None:
        return HostTime(self._host_boot_id, now) if self._host_boot_id else None

    def _receive_control_frame(self, frame_type: FrameType, peer_id: str, payload: bytes, time: float) -> None:
        self.control.receive_frame(peer_id, (frame_type, payload), self._exchange.now)

    def _receive_projection(self, peer_id: str, payload: bytes, time: float) -> None:
        """Ignore a peer with another encoder, whose heads are in an unrelated space."""
        if not self._reports.has_other_encoder(peer_id):
            self._exchange.receive_projection(peer_id, payload)

    def _are_logs_in_sync(self, now: float) -> bool:
        return all(status.is_in_sync for status in self._readiness.get_encoder_statuses(now).values())

    def _may_serve(self) -> bool:
        return self._readiness.may_serve(self._selector.selection)

    def _restore_encoders(self, stored: Mapping[str, bytes]) -> dict[str, FloatArray]:
        """Return the engine's weights in `stored`, which has the logs of the start."""
        weights = self.log_engine.compute_stored_weights() if self.log_engine else {}
        return weights or records.restore_encoders(self._config, self._digests, stored)

    def _restore_model(self, stored: Mapping[str, bytes], encoders: Mapping[str, FloatArray]) -> ModelState | None:
        """Return the stored model if it may serve. `Selector` has logged why a pinned one cannot."""
        with suppress(ValueError):
            if self._may_serve():
                return records.restore_selected_model(self._config, self._digests, stored, encoders)
        return None

    def _select_candidate(self, is_fitted: bool, now: float) -> dict[str, bytes | None]:
        """Decide which model the round's commit names and whether it serves, and return the record changes for that."""
        fitted = self._result.get_candidates()
        self._history.local_choice = fitted.local_choice
        self._readiness.is_fetching = fitted.is_fetching
        self._readiness.tolerated_loss_points = fitted.tolerated_loss_points
        self._readiness.pooled_losses = self._selector.pool_losses(self._reports.list_gains(self._clock.get_time(now)))
        self._readiness.finish_round(fitted.observation.evidence, is_fitted, now)
        mesh, attested_sensors = self._readiness.get_mesh_state(now), self._readiness.list_attested_sensors(now)
        withdrawn_log_ids = self._readiness.get_attested_log_ids(Claim.ROLLBACK, now)
        changes = self._selector.prepare_commit(fitted, mesh, attested_sensors, withdrawn_log_ids)
        selection = self._selector.prepared_selection
        if self._selector.selection.is_rollout_open and not selection.is_rollout_open:
            self._readiness.verify_provisional_encoders()
        return changes | self._encode_serving_state(selection)

    def _encode_serving_state(self, selection: Selection) -> dict[str, bytes]:
        state = records.ServingState.CATCHING_UP if self._has_served else records.ServingState.NEVER_SERVED
        if self._readiness.may_serve(selection):
            state, self._has_served = records.ServingState.SERVING, True
        return {records.SERVING_RECORD: state.value}

    def _announce_rollout(self) -> None:
        self._readiness.rollout_evidence = self._selector.rollout_evidence
        self._readiness.retained_log_ids = self._selector.retained_log_ids
        self._readiness.superseded_log_ids = self._selector.superseded_log_ids

    def _receive_report(self, peer_id: str, payload: bytes, time: float) -> None:
        report = self._reports.receive_report(peer_id, payload, time)
        self._peer_exposures.add_totals(peer_id, report.sender_exposures)
        is_contact_new = self._peer_exposures.record_report(time)
        if self.log_engine:
            peer_ids = self._transport.link_table.get_expected_ids()
            are_reports_pending = is_contact_new and not self._reports.compute_radius(peer_ids, time)
            self.log_engine.restore_exposure_totals(report.receiver_exposures, are_reports_pending)
        self._ledger.set_lead_end_round(peer_id, report.lead_end_round)

    def _prepare_reports(self, now: float) -> Callable[[str], bytes]:
        """Return the function that gives a peer's report."""
        time, log_ids = self._clock.get_time(now), self._shared_log_ids
        payload = self._readiness.encode_report(self._selector.pool_gains(self._reports.list_gains(time)), now)
        payload = add_lead_end_round(payload, self._rounds.compute_lead_end_round(now), time)
        totals = self.log_engine.list_exposure_totals() if self.log_engine else {}
        return lambda peer_id: add_exposures(
            payload, dict(totals), self._peer_exposures.get_totals(peer_id, log_ids), time
        )

    def _update_readiness(self, now: float) -> None:
        """Pass on news that neighbours may be waiting for, and stop serving if the node has turned out to be behind."""
        if self._readiness.observe_mesh(now):
            get_report, expiry_time = self._prepare_reports(now), self._clock.get_time(now) + 1
            for peer_id in self._transport.get_live_peers(now):
                frame = (FrameType.READINESS, get_report(peer_id))
                self._transport.send_frame(peer_id, frame, Priority.CONTROL, expiry_time, now)
        if self.served and not self._may_serve():
            self.served = None

    def _advance_time(self, now: float) -> float:
        """Set the time at which the engine's calls to its port take effect, and return the mesh time."""
        self._exchange.now = now
        return self._clock.get_time(now)

    def _get_training_time(self) -> float:
        """A first round starts at once, even before the epoch, so that the node answers soon."""
        if self._is_update_job_running:
            return inf
        if self._phase is not _Phase.IDLE:
            return -inf if self._phase is _Phase.REPEATING else inf
        has_model = self.served or (self._committed_result and self._committed_result.training.model.private)
        if self._is_job_early or (not has_model and (self._has_new_labels or self._rounds.is_first_round)):
            return -inf
        next_round = self._rounds.get_next_round(self._exchange.now)
        if not self.served and self._readiness.is_outage_shared(self._exchange.now):
            return next_round  # The node can serve after this round, and no entry is worth waiting for.
        return self._engine.get_training_time(next_round)
