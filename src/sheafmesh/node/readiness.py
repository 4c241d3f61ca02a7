"""Whether a node may answer predictions after a start, and whether it may call its encoders in sync.

Each encoder of the log engine has a durable `EncoderState`. A start with a current disk keeps it. Any other start makes
a verified encoder OUTDATED, and one that the disk lacks EMPTY. The node is ready while none is OUTDATED or EMPTY.

    state        event                                                        next state
    any          in sync, and at the entry that a verified holder attests     VERIFIED
    any          in sync, and no link within `MAX_RADIUS_HOPS` is down        VERIFIED
    OUTDATED     timeout, or the reconvergence bound                          VERIFIED
    EMPTY        timeout                                                      PROVISIONAL
    PROVISIONAL  behind a verified holder, or reached by one out of sync      EMPTY
    PROVISIONAL  in sync with a log that has many holders and many entries    VERIFIED
    PROVISIONAL  it replaces the RETAINED candidate in a rollout              VERIFIED

A node whose disk is intact is *cut off* if it reaches nobody after its start, or as after a blackout only nodes that
know of no later encoders. It serves the encoders that it served before, and waits only if it reaches a verified holder
with later ones before the timeout. A node that has never served may do so from the timeout on (`joining.py`).

The timeout runs only while no holder with a better disk is reachable, and ends no download from a reachable peer. A
PROVISIONAL encoder is served but never reported as in sync: the fleet's log may lie behind a link that is down.

A new log is untrained at first. So while an encoder is being replaced and no holder serves its log, a node with an
outdated disk stays EMPTY until that log or its own RETAINED candidate has the evidence of the other holders' RETAINED.
With a RETAINED it waits at most for the reconvergence bound. Without one it waits that long, and longer only while
the log has under half of that evidence, a neighbour has another version, or the holders nearby have rejected the log.

A holder announces the constants of each encoder that is VERIFIED or OUTDATED. If another holder has other constants, a
node whose encoder is in one of those states is not in sync, and any other node's is EMPTY until they agree. If its disk
has never served, that node stops. No such node contributes to that log.
"""

import logging
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from enum import StrEnum
from importlib.metadata import version
from math import inf

import msgspec
from msgspec.structs import replace

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.mesh.clock import MeshClock
from sheafmesh.mesh.links import LinkRole
from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.mesh.transport import Transport
from sheafmesh.mixture.acceptance import MIN_GAIN_POINTS
from sheafmesh.mixture.selection import MeshState, Selection
from sheafmesh.mixture.stacking import Gain
from sheafmesh.model.encoders import get_prototype
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import get_layouts
from sheafmesh.node.external_record import CommitHistory
from sheafmesh.node.joining import JOINING_RECORD, JoiningState
from sheafmesh.node.replaced_logs import ServedLogs
from sheafmesh.node.reports import MAX_RADIUS_HOPS, Claim, ReportTable, Subject
from sheafmesh.node.rounds import decode_mesh_round
from sheafmesh.sync.bound import compute_least_transfer_rounds, compute_reconvergence_bound_rounds
from sheafmesh.sync.engine import EncoderStatus, SyncEngine

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ReadinessParameters:
    """journal/readiness.md gives the reasons for the values."""

    max_downtime_rounds: float = 4.0
    process_start_seconds: float = 5.0
    """A disk is current if the node starts at most the sum of these after the start of its last committed round."""
    timeout_rounds: float = 6.0
    """How long a node waits for a verified holder, or for a neighbour's time, before it serves what it has."""
    contact_rounds: float = 1.5
    """Within this time after its start, a node hears a running peer's hello, or the answer to its own."""
    settling_rounds: float = 1.5
    """How long an attestation or a full radius must hold. A peer announces its stored log within this time."""
    max_lag_entries: int = 2
    """How far the trained entry may be behind the attested one."""
    new_fleet_rounds: float = 8.0
    """An empty disk counts as outdated until this long after the epoch, because no other log can be much longer."""
    min_fleet_holder_count: int = 16
    min_fleet_entry_count: int = 64
    """A provisional log with this many holders and entries is the fleet's, even if some peers never start."""
    min_evidence_fraction: float = 0.9
    """An encoder is as trained as the one that other holders retain if it has this fraction of its evidence."""
    min_fitted_fraction: float = 0.9
    """A node becomes ready only with heads that were fitted on this fraction of its stored samples."""
    contradiction_rounds: float = 8.0
    """How long other constants suspend a holder's updates. A relay passes on only one fingerprint in each round."""


READINESS = ReadinessParameters()


class EncoderState(StrEnum):
    """What a node knows about its copy of an encoder."""

    VERIFIED = "verified"
    OUTDATED = "outdated"
    EMPTY = "empty"
    PROVISIONAL = "provisional"


_WAITING_STATES = (EncoderState.OUTDATED, EncoderState.EMPTY)
_ESTABLISHED_STATES = (EncoderState.VERIFIED, EncoderState.OUTDATED)


class Readiness:
    """One incarnation's readiness. `now` is monotonic seconds, which stay valid when the mesh clock steps.

    `is_disk_outdated` lasts from a start without a current disk until the round after the catch-up. The node keeps
    `rollout_evidence`, `retained_log_ids` and `superseded_log_ids` equal to those of `Selector`, and `pooled_losses` to
    those of its pool.
    """

    def __init__(
        self,
        config: NodeConfig,
        records: Mapping[str, bytes],
        reports: ReportTable,
        engine: SyncEngine,
        transport: Transport,
        clock: MeshClock,
        history: CommitHistory,
        now: float,
    ) -> None:
        self._config = config
        self._engine = engine
        self._transport = transport
        self._clock = clock
        self._reports = reports
        self._history = history
        self._stored_round = decode_mesh_round(records)
        self._committed_statuses = self._job_statuses = engine.get_status()
        # The other engines have no catch-up.
        sensors = [sensor for sensor, status in self._committed_statuses.items() if status.trained_index is not None]
        self._stored_states = decode_encoder_states(records, sensors)
        self._fingerprints = {name: item for name in sensors if (item := get_prototype(config.fleet, name).fingerprint)}
        self._contradicted_sensors: set[str] = set()
        self._uncommitted_sensors: set[str] = set()  # Those that the disk may still have as unverified.
        self._contradiction_times: dict[str, float] = {}
        self._is_disk_new = checkpoint.decode_serving_state(records) is checkpoint.ServingState.NEVER_SERVED
        self._timeout_seconds = READINESS.timeout_rounds * config.fleet.round_seconds
        bound_rounds = compute_reconvergence_bound_rounds(config.fleet, get_layouts(config.fleet), 0)
        # The next commit can be up to two rounds later.
        self._outdated_deadline = now + (bound_rounds - 2) * config.fleet.round_seconds
        self._boot_seconds = self._connected_seconds = now
        self._evidence_seconds: dict[str, float] = {}
        self._announced_evidence: tuple[int, list[Subject]] = (0, [])
        self._search_hops = 0
        self._was_clock_confirmed = self._is_overdue = self._is_cut_off = self._has_all_reports = False
        self._boot_states = self._compute_boot_states()
        self._states = dict(self._boot_states)
        self._was_disk_outdated = checkpoint.OUTDATED_RECORD in records
        # A node with only guests cannot ask them, and a bus may take several rounds to ask it.
        has_only_guests = bool(config.max_guest_links) and not config.peers and not config.candidates
        self._is_disk_servable = history.is_disk_intact and not self._was_disk_outdated and not has_only_guests
        self._may_be_cut_off = self._is_disk_servable
        transfer_rounds = compute_least_transfer_rounds(config.fleet, get_layouts(config.fleet))
        self._is_catch_up_slow = transfer_rounds > READINESS.timeout_rounds
        self._joining = JoiningState(config.id, records, history)
        self.is_disk_outdated = self._was_disk_outdated or not self._is_disk_current()
        self.rollout_evidence: Mapping[str, int] = {}
        self.retained_log_ids: Mapping[str, int] = {}
        self.superseded_log_ids: Mapping[str, Collection[int]] = {}
        self.pooled_losses: Mapping[str, Gain] = {}
        self.is_fetching, self.tolerated_loss_points = False, 0.0  # As in `ReplacedLogs`.

    @property
    def is_catching_up(self) -> bool:
        """Whether an encoder awaits its log."""
        return self._has_peers() and any(
            state in _WAITING_STATES and (not self._is_cut_off or self._stored_states[sensor] is EncoderState.EMPTY)
            for sensor, state in self._states.items()
        )

    def may_contribute(self, sensor: str, now: float) -> bool:
        """Return whether no holder of the sensor's log has recently announced other constants."""
        return self._clock.get_time(now) > self._contradiction_times.get(sensor, -inf) + READINESS.contradiction_rounds

    def may_serve(self, selection: Selection) -> bool:
        """Return whether the model of `selection` may answer.

        A frozen model needs no log, and in a rollout the current model has a weight only if it improves on a frozen
        one. Both await the catch-up only on an outdated disk, and at most for the bound.
        """
        if selection.awaits_local and not selection.is_frozen:
            return False
        has_frozen_model = selection.is_frozen or selection.is_rollout_open
        is_wait_over = self._is_overdue or self._is_cut_off or not self.is_disk_outdated
        return not self.is_catching_up or (has_frozen_model and is_wait_over) or self._joining.is_admitted

    def may_serve_stored_model(self, now: float) -> bool:
        """Without a commit, an outdated disk cannot catch up. So it serves only while the node reaches nobody."""
        is_current = self._is_disk_current() and not self._was_disk_outdated
        return is_current or not self._transport.get_live_peers(now)

    def is_isolated(self, now: float) -> bool:
        """Return whether the node expects links, and has none that is up."""
        return self._has_peers() and not self._transport.get_live_peers(now)

    def detect_isolation(self, now: float) -> None:
        """Decide, before a commit, whether the node is cut off."""
        self._is_cut_off |= now >= self._get_cut_off_time() or self.is_outage_shared(now)

    def get_first_commit_time(self) -> float:
        """Return when a round may be committed. Without a current disk, the clock first awaits confirmation."""
        is_time_known = self._clock.is_confirmed or self._is_disk_current() or not self._has_peers()
        deadline = min(self._boot_seconds + self._timeout_seconds, self._get_cut_off_time())
        return max(self._clock.get_seconds(0), -inf if is_time_known or self._is_cut_off else deadline)

    def compute_max_clock_lead_rounds(self) -> float:
        """Return how far an unconfirmed clock may be ahead of mesh time, or 0 if it may activate entries.

        An activation cannot be undone. A wall clock that shows more than a restart's downtime since the last confirmed
        round may be fast, so only the time since the boot counts until a neighbour confirms it.
        """
        downtime_rounds = self._clock.get_time(self._boot_seconds) - self._clock.confirmed_round
        is_trusted = self._clock.is_confirmed or not self._has_peers() or self._is_short_downtime(downtime_rounds)
        return 0.0 if is_trusted else downtime_rounds

    def get_encoder_statuses(self, now: float) -> dict[str, EncoderStatus]:
        """Return the engine's statuses. With peers, `is_in_sync` needs a verified encoder and clock, and a link."""
        statuses = self._engine.get_status()
        statuses = statuses | {name: replace(statuses[name], is_in_sync=False) for name in self._contradicted_sensors}
        if not self._has_peers():
            return statuses
        is_connected = self._clock.is_confirmed and not self.is_isolated(now)
        unverified = self._list_unverified_sensors() if is_connected else list(statuses)
        return statuses | {name: replace(statuses[name], is_in_sync=False, head_index=None) for name in unverified}

    def encode_report(self, gains: Mapping[int, Gain], now: float) -> bytes:
        """Return the report for the neighbours; it is empty under an engine without catch-up."""
        if not self._states:
            return b""
        # A verified holder is out of sync from its sequencer's failure until the next election, and still has the log.
        can_be_reached = bool(self._transport.get_live_peers(now))
        time = self._clock.get_time(now)
        values = {
            Subject(sensor, Claim(status.head_index is not None)): status.trained_index or 0
            for sensor, status in self.get_encoder_statuses(now).items()
            if self._states[sensor] is EncoderState.OUTDATED
            or (self._states[sensor] is EncoderState.VERIFIED and (status.is_in_sync or can_be_reached))
            if sensor not in self.rollout_evidence and not status.is_behind
        }
        values |= {
            Subject(sensor, Claim.ROLLBACK): log_id
            for sensor, log_id in self.get_attested_log_ids(Claim.RETAINED, now).items()
            if Subject(sensor) in values and log_id not in self.superseded_log_ids.get(sensor, ())
        }
        evidence = dict.fromkeys(self._reports.list_replaced_sensors(time), 0)
        evidence |= {} if self.is_disk_outdated else self.rollout_evidence
        values |= {Subject(sensor, Claim.REPLACEMENT): value for sensor, value in evidence.items()}
        values |= {Subject(sensor, Claim.RETAINED): log_id for sensor, log_id in self.retained_log_ids.items()}
        joining = self._joining.is_new, self._joining.list_confirmed_peers(self._reports.get_recent_reports(time))
        fingerprints = {
            sensor: item for sensor, item in self._fingerprints.items() if self._states[sensor] in _ESTABLISHED_STATES
        }
        return self._reports.encode_report(
            self._compute_radius(now), values, gains, time, self._compute_search_radius(now), joining, fingerprints
        )

    def get_mesh_state(self, now: float) -> MeshState:
        """Return what the selection needs to know, after `finish_round`."""
        time, statuses = self._clock.get_time(now), self._engine.get_status().values()
        attested = self._reports.list_live_subjects(time)
        is_served = all(Subject(name) in attested for name in self.rollout_evidence)
        is_retained = any(Subject(name, Claim.RETAINED) in attested for name in self.rollout_evidence)
        return MeshState(
            is_catching_up=self.is_catching_up,
            is_in_sync=all(item.head_index is not None or item.trained_index is None for item in statuses),
            has_missed_rollout=self.is_disk_outdated and is_served,
            is_replaced_unserved=is_served and not is_retained,
            reports=self._reports.list_gains(time),
        )

    def list_attested_sensors(self, now: float) -> list[str]:
        """Return the sensors whose configured encoder a verified holder serves outside a rollout."""
        attested = self._reports.list_live_subjects(self._clock.get_time(now))
        return [sensor for sensor in self._states if Subject(sensor) in attested]

    def get_attested_log_ids(self, claim: Claim, now: float) -> dict[str, int]:
        """Return, by sensor, the log that the live attestation of `Claim.RETAINED` or `Claim.ROLLBACK` names."""
        time = self._clock.get_time(now)
        items = {sensor: self._reports.get_live_attestation(Subject(sensor, claim), time) for sensor in self._states}
        return {sensor: item.value for sensor, item in items.items() if item}

    def get_served_logs(self, now: float) -> ServedLogs:
        """Return what the node knows about the encoders that other holders serve in place of its unverified ones."""
        time = self._clock.get_time(now)
        attested = self._reports.list_live_subjects(time)
        empty = [
            name for name, state in self._states.items() if state in (EncoderState.EMPTY, EncoderState.PROVISIONAL)
        ]
        is_unreached = any(Subject(sensor) not in attested for sensor in empty)
        is_replaced = is_unreached or any(Subject(sensor, Claim.RETAINED) in attested for sensor in empty)
        commit_time = now + self._config.fleet.round_seconds
        return ServedLogs(
            log_ids=self._reports.list_served_log_ids(time) if is_replaced else (),
            is_disk_outdated=self.is_disk_outdated,
            is_overdue=commit_time >= self._outdated_deadline,
            required_evidence={sensor: self._get_required_evidence(sensor, now) for sensor in self._states},
            is_unreached=is_unreached and self._has_peers(),
            is_timed_out=commit_time >= self._connected_seconds + self._timeout_seconds,
            loss_points=min((gain.points for gain in self.pooled_losses.values()), default=0.0),
            retained_log_ids={
                sensor: log_id
                for sensor, log_id in self.get_attested_log_ids(Claim.RETAINED, now).items()
                if sensor in empty
            },
        )

    def verify_provisional_encoders(self) -> None:
        """Take note that the encoders are as good as the retained ones, so that serving never pauses for them."""
        for sensor, state in self._states.items():
            if state is EncoderState.PROVISIONAL:
                self._set_state(sensor, EncoderState.VERIFIED)

    def observe_mesh(self, now: float) -> bool:
        """Take note of the clock, links and reports. Return whether the neighbours need a new report at once.

        Raise `InputError` if a node that has never served would join a log whose holders have other constants.
        """
        if self._clock.is_confirmed and not self._was_clock_confirmed:
            self._was_clock_confirmed = True
            self._revise_boot_states(now)
        self._compare_constants(self._clock.get_time(now))
        self._may_be_cut_off = self._may_be_cut_off and not self._transport.get_live_peers(now)
        sensors = self._list_unverified_sensors()
        self._transport.discovery.needs_all_answers = bool(sensors)
        announced_search_hops, self._search_hops = self._search_hops, self._compute_search_radius(now)
        if not sensors and not self._search_hops:
            return False
        if self._transport.is_exchanging(now) and self._transport.get_live_peers(now):
            self._connected_seconds = now
        time, radius_hops = self._clock.get_time(now), self._compute_radius(now)
        attested = self._reports.list_live_subjects(time)
        if now >= self._boot_seconds + READINESS.contact_rounds * self._config.fleet.round_seconds:
            live_ids = set(self._transport.get_live_peers(now))
            self._has_all_reports |= bool(live_ids) and live_ids <= self._reports.get_recent_reports(time).keys()
        is_fleet_connected = radius_hops == MAX_RADIUS_HOPS and bool(self._transport.link_table.get_expected_ids())
        self._evidence_seconds = {
            sensor: self._evidence_seconds.get(sensor, now)
            for sensor in sensors
            if is_fleet_connected or Subject(sensor) in attested
        }
        is_timed_out = now >= self._boot_seconds + self._timeout_seconds
        for sensor in sensors:
            if not is_timed_out and (attestation := self._reports.get_live_attestation(Subject(sensor), time)):
                trained_index = self._committed_statuses[sensor].trained_index or 0
                self._is_cut_off &= trained_index >= attestation.value - READINESS.max_lag_entries
            if self._states[sensor] is EncoderState.PROVISIONAL and self._is_superseded(sensor, attested, now):
                self._set_state(sensor, EncoderState.EMPTY)
        (announced_hops, announced), self._announced_evidence = self._announced_evidence, (radius_hops, attested)
        has_grown = radius_hops > announced_hops or self._search_hops > announced_search_hops
        return has_grown or not set(attested) <= set(announced)

    def start_round(self) -> None:
        """Take note of the heads with which a job starts."""
        self._job_statuses = self._engine.get_status()

    def finish_round(self, log_evidence: Mapping[str, int], is_fitted: bool, now: float) -> None:
        """Advance the states for the encoders that are about to be committed, which have `log_evidence`.

        None advances unless the heads were fitted on enough of the stored samples.
        """
        self.observe_mesh(now)
        self.is_disk_outdated &= self.is_catching_up
        self._is_overdue = now >= self._outdated_deadline
        statuses = self._engine.get_status()
        self._uncommitted_sensors.update(self._list_unverified_sensors())
        for sensor in self._list_unverified_sensors():
            if sensor in self._contradicted_sensors and self._states[sensor] is EncoderState.EMPTY:
                continue
            if is_fitted and not self._is_awaiting_replacement(sensor, log_evidence.get(sensor, 0), now):
                self._set_state(sensor, self._compute_next_state(sensor, statuses[sensor], now))
        self._committed_statuses = statuses
        reports = self._reports.get_recent_reports(self._clock.get_time(now))
        start_seconds = max(self._boot_seconds, self._transport.discovery.search_end_seconds)
        is_due = self._is_catch_up_slow and is_fitted and now >= start_seconds + self._timeout_seconds
        self._joining.finish_round(reports, self.is_catching_up, is_due)

    def encode_records(self) -> dict[str, bytes | None]:
        """Return the durable form of the states."""
        states = {sensor: self._states[sensor] for sensor in self._list_unverified_sensors()}
        is_waiting = self.is_disk_outdated and self.is_catching_up and not self._is_cut_off
        return {
            checkpoint.READINESS_RECORD: msgspec.msgpack.encode(states),
            checkpoint.OUTDATED_RECORD: b"1" if is_waiting else None,
            JOINING_RECORD: self._joining.encode_record(),
        }

    def confirm_records(self) -> None:
        """Note that the last result of `encode_records` is durable."""
        self._uncommitted_sensors.clear()

    def is_verification_pending(self, sensor: str) -> bool:
        """Return whether a restart could still send the encoder back into a catch-up."""
        return sensor in self._uncommitted_sensors and self._has_peers()

    def _compare_constants(self, time: float) -> None:
        fingerprints = self._fingerprints.items()
        sensors = {name for name, item in fingerprints if self._reports.has_other_constants(name, item, time)}
        for sensor in sorted(sensors - self._contradicted_sensors):
            message = (
                f"node {self._config.id}: encoders.{sensor}: {self._config.fleet.encoders[sensor].factory} builds "
                f"other frozen weights or constants under PyTorch {version('torch')} than on another holder of its "
                "log; install the same factory and version of PyTorch on all holders"
            )
            if self._is_disk_new and self._states[sensor] not in _ESTABLISHED_STATES:
                raise InputError(message)
            _logger.error(message)
        for sensor in sensors:
            if self._states[sensor] is EncoderState.PROVISIONAL:
                self._set_state(sensor, EncoderState.EMPTY)
        self._contradicted_sensors = sensors
        self._contradiction_times |= dict.fromkeys(sensors, time)

    def _is_awaiting_replacement(self, sensor: str, log_evidence: int, now: float) -> bool:
        time, is_compared = self._clock.get_time(now), self._config.settings.encoder.rollout == "compared"
        is_waiting = is_compared and self.is_disk_outdated and self._states[sensor] is EncoderState.EMPTY
        if not is_waiting:
            return False
        if self.is_fetching or (not self.rollout_evidence and self._is_log_unproved(sensor, log_evidence, now)):
            return True
        if self._is_overdue or self._reports.get_live_attestation(Subject(sensor), time):
            return False
        if self.rollout_evidence:
            return max(self.rollout_evidence.get(sensor, 0), log_evidence) < self._get_required_evidence(sensor, now)
        return self._reports.get_live_attestation(Subject(sensor, Claim.REPLACEMENT), time) is not None

    def _is_log_unproved(self, sensor: str, log_evidence: int, now: float) -> bool:
        """A holder that serves a rejected log has been promoted, possibly on trial."""
        time = self._clock.get_time(now)
        attested = self._reports.list_live_subjects(time)
        is_rejected = self.pooled_losses.get(sensor, Gain()).points < min(MIN_GAIN_POINTS, -self.tolerated_loss_points)
        if is_rejected and Subject(sensor, Claim.RETAINED) in attested:
            return True
        # Evidence trails accuracy: it reaches half within the smallest bound, and 90% only some 10 entries later.
        is_untrained = 2 * log_evidence < self._get_required_evidence(sensor, now)
        return Subject(sensor) not in attested and (is_untrained or sensor in self._reports.list_replaced_sensors(time))

    def _get_required_evidence(self, sensor: str, now: float) -> float:
        attestation = self._reports.get_live_attestation(Subject(sensor, Claim.REPLACEMENT), self._clock.get_time(now))
        return READINESS.min_evidence_fraction * attestation.value if attestation else 0.0

    def _compute_next_state(self, sensor: str, status: EncoderStatus, now: float) -> EncoderState:
        state = self._states[sensor]
        evidence_rounds = (now - self._evidence_seconds.get(sensor, now)) / self._config.fleet.round_seconds
        is_fleet_log = (status.holder_count or 0) >= READINESS.min_fleet_holder_count
        is_fleet_log &= (status.trained_index or 0) >= READINESS.min_fleet_entry_count
        has_evidence = evidence_rounds >= READINESS.settling_rounds or (
            is_fleet_log and state is EncoderState.PROVISIONAL
        )
        is_overdue = self._is_overdue and state is EncoderState.OUTDATED and self._stored_round is not None
        if is_overdue:
            return EncoderState.VERIFIED
        if has_evidence and self._is_caught_up(sensor, status, now):
            # The first heads on an encoder that is mostly new to the node score up to 2.4 points below the second.
            committed_index = self._committed_statuses[sensor].trained_index or 0
            has_jumped = (status.trained_index or 0) > 2 * committed_index + READINESS.max_lag_entries
            return state if has_jumped else EncoderState.VERIFIED
        attested = self._reports.list_live_subjects(self._clock.get_time(now))
        if Subject(sensor) in attested or (
            state is EncoderState.EMPTY and Subject(sensor, Claim.UNVERIFIED) in attested
        ):
            return state
        waiting_since = self._connected_seconds if status.head_index is None else self._boot_seconds
        waiting_since = max(waiting_since, min(now, self._transport.discovery.search_end_seconds))
        if now < waiting_since + self._timeout_seconds and self._has_peers():
            return state
        return EncoderState.VERIFIED if state is EncoderState.OUTDATED else EncoderState.PROVISIONAL

    def _is_superseded(self, sensor: str, attested: list[Subject], now: float) -> bool:
        """An outdated holder has not announced its log yet, so it cannot be compared with this node's."""
        if Subject(sensor) in attested:
            # A longer log that is attested may be on a losing branch.
            status = self._engine.get_status()[sensor]
            return not status.is_in_sync and not self._is_caught_up(sensor, status, now)
        return Subject(sensor, Claim.UNVERIFIED) in attested

    def _is_caught_up(self, sensor: str, status: EncoderStatus, now: float) -> bool:
        time = self._clock.get_time(now)
        attestation = self._reports.get_live_attestation(Subject(sensor), time)
        if attestation is None and self._states[sensor] is not EncoderState.OUTDATED:
            attestation = self._reports.get_live_attestation(Subject(sensor, Claim.UNVERIFIED), time)
        min_index = attestation.value - READINESS.max_lag_entries if attestation else 0
        trained_index, job_head_index = status.trained_index or 0, self._job_statuses[sensor].head_index
        if status.head_index is not None and job_head_index is not None and trained_index >= job_head_index:
            # No job can return a later entry than the head at its start, however many rounds it takes.
            return status.head_index >= min_index
        return status.is_in_sync and trained_index >= min_index

    def is_outage_shared(self, now: float) -> bool:
        """Return whether the neighbours have reported, and know of no verified holder and of no later entries.

        Clocks that have resumed at their disks' last round show no outage. Those nodes wait for the fleet's time.
        """
        if self._clock.get_time(self._boot_seconds) <= (self._stored_round or 0) + READINESS.max_downtime_rounds:
            return False
        if not (self._is_disk_servable and self._has_all_reports and now < self._boot_seconds + self._timeout_seconds):
            return False
        time, statuses = self._clock.get_time(now), self._engine.get_status()
        for sensor in self._list_unverified_sensors():
            latest = self._reports.get_live_attestation(Subject(sensor, Claim.UNVERIFIED), time)
            lag_entries = latest.value - (statuses[sensor].trained_index or 0) if latest else 0
            if lag_entries > READINESS.max_lag_entries or self._reports.get_live_attestation(Subject(sensor), time):
                return False
        return True

    def _get_cut_off_time(self) -> float:
        """Return when the node counts as cut off if no link comes up. A peer that it hears has longer to answer."""
        if not self._may_be_cut_off:
            return inf
        round_seconds = self._config.fleet.round_seconds
        has_heard = bool(self._transport.link_table.list_introduced_ids())
        # `contact_rounds` includes the silent round, which precedes the last link request.
        start_seconds = max(self._boot_seconds, self._transport.discovery.search_end_seconds - round_seconds)
        return start_seconds + (READINESS.contact_rounds + LINK_TIMEOUT_ROUNDS * has_heard) * round_seconds

    def _is_disk_current(self) -> bool:
        """Return whether the fleet cannot have advanced much between the disk's last round and this boot."""
        if self._stored_round is None:
            return self._compute_disk_age() < 1
        return self._is_short_downtime(self._compute_disk_age())

    def _is_short_downtime(self, downtime_rounds: float) -> bool:
        process_start_rounds = READINESS.process_start_seconds / self._config.fleet.round_seconds
        return downtime_rounds <= READINESS.max_downtime_rounds + process_start_rounds

    def _compute_disk_age(self) -> float:
        """Return the rounds from the disk's last round, or from the epoch for an empty disk, to this boot.

        Mesh time can lead every wall clock, so the difference of two wall clock readings counts too.
        """
        boot_time, min_age_rounds = self._clock.get_boot_time(), self._history.min_disk_age_rounds
        if boot_time is not None:
            return max(boot_time - (self._stored_round or 0), min_age_rounds or 0.0)
        return min_age_rounds if min_age_rounds is not None and self._history.is_disk_intact else inf

    def _compute_boot_states(self) -> dict[str, EncoderState]:
        if self._stored_round is None and self._compute_disk_age() < READINESS.new_fleet_rounds:
            return dict.fromkeys(
                self._stored_states, EncoderState.VERIFIED if self._is_disk_current() else EncoderState.OUTDATED
            )
        changes = {EncoderState.VERIFIED: EncoderState.OUTDATED, EncoderState.PROVISIONAL: EncoderState.EMPTY}
        states = self._stored_states.items()
        return {sensor: state if self._is_disk_current() else changes.get(state, state) for sensor, state in states}

    def _revise_boot_states(self, now: float) -> None:
        """Judge the disk again by the confirmed clock. An outdated encoder is served after the timeout in any case."""
        self.is_disk_outdated = self._was_disk_outdated or not self._is_disk_current()
        is_timed_out = now >= self._boot_seconds + self._timeout_seconds
        for sensor, state in self._compute_boot_states().items():
            if state is not self._boot_states[sensor] and not (state is EncoderState.OUTDATED and is_timed_out):
                self._set_state(sensor, state)

    def _set_state(self, sensor: str, state: EncoderState) -> None:
        if state is not self._states[sensor]:
            _logger.info(
                "node %s: the %s encoder was %s and is now %s", self._config.id, sensor, self._states[sensor], state
            )
            self._states[sensor] = state

    def _list_unverified_sensors(self) -> list[str]:
        return [sensor for sensor, state in self._states.items() if state is not EncoderState.VERIFIED]

    def _has_peers(self) -> bool:
        """A node whose configured peers were removed at run time is cut off from its fleet, not standalone."""
        return bool(self._transport.link_table.get_expected_ids() or self._config.peers or self._config.max_guest_links)

    def _compute_search_radius(self, now: float) -> int:
        """A node with a connected radius has every neighbour's report, and so knows whether a holder attests."""
        time, sensors = self._clock.get_time(now), self._list_unverified_sensors()
        is_unattested = any(
            self._states[sensor] in _WAITING_STATES and not self._reports.get_live_attestation(Subject(sensor), time)
            for sensor in sensors
        )
        if is_unattested and self._compute_radius(now):
            return MAX_RADIUS_HOPS
        return self._reports.compute_search_radius(time)

    def _compute_radius(self, now: float) -> int:
        """A node without peers expects its links and its missing candidates. A guest is not expected to stay."""
        links = self._transport.link_table.links
        expected_ids = [peer_id for peer_id, link in links.items() if link.role is LinkRole.PEER]
        if not expected_ids:
            expected_ids = [peer_id for peer_id, link in links.items() if link.role is LinkRole.CANDIDATE]
            expected_ids += self._transport.discovery.list_missing_ids()
        return self._reports.compute_radius(expected_ids or links, self._clock.get_time(now))


def decode_encoder_states(records: Mapping[str, bytes], sensors: list[str]) -> dict[str, EncoderState]:
    """Return the stored state of each of `sensors`. The record omits verified encoders, and may be absent."""
    record = records.get(checkpoint.READINESS_RECORD)
    states = msgspec.msgpack.decode(record, type=dict[str, EncoderState]) if record else {}
    stored_sensors = checkpoint.decode_sensors(records) if records else ()
    return {
        sensor: states.get(sensor, EncoderState.VERIFIED) if sensor in stored_sensors else EncoderState.EMPTY
        for sensor in sensors
    }
