"""What a node learns from its neighbours about the disks in its part of the mesh.

Each hello carries a `Report` with three things:

- An *attestation* for each sensor: the latest round in which a holder with a verified encoder was in sync, and its
  entry index. Every node passes on the latest one, so it crosses relays and nodes that are catching up. Its round
  stops advancing when no such holder can be reached. A holder that has the log but is not in sync, since its disk is
  outdated or its sequencer has failed, makes an *unverified* attestation, which travels separately.
  A *replacement* attestation says that the log is part of an unfinished change of encoders, so that its weights may be
  untrained. Its value is the evidence of the encoder that a holder serves meanwhile, or 0 from a node whose neighbour
  has another version of the encoder. A *retained* attestation has the id of that encoder's log.
  A *rollback* attestation answers it with that id: a verified holder's encoder has not won a rollout against that log.
- The *connected radius*: 0 at a node with a link that is down, and otherwise one more than the least of its
  neighbours'. It reaches `MAX_RADIUS_HOPS` only if no link within that distance is down, however slowly it spreads.
  A link to a peer that does not know all of the node's logs counts as down.
- The *search radius*: `MAX_RADIUS_HOPS` at a starting holder that has no attestation to follow, and otherwise one less
  than the greatest of the neighbours'. A node within it reports each increase of its connected radius at once.
- The pooled `Gain` of each comparison with a frozen model (mixture/pool.py).
- Whether the sender's identity has never served, and of which neighbours it confirms that (joining.py).
- The totals of the sender's privacy accounts, and those that it keeps for the receiver (peer_exposures.py).
- The latest `ConstantsFingerprint` that a holder has announced for each log. It is passed on like an attestation.
- Until when the sender's round numbers lead mesh time (rounds.py).
"""

import random
from collections.abc import Iterable, Mapping
from enum import IntEnum
from math import floor, inf
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import astuple, replace

from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.mixture.pool import decode_gain, encode_gain
from sheafmesh.mixture.stacking import Gain
from sheafmesh.model.constants import ConstantsFingerprint
from sheafmesh.sync.exposure import ExposureTotal

MAX_RADIUS_HOPS = 12
_DOWN_RADIUS_HOPS = -1
# An attestation ages by up to a round per hop. An older one is not passed on.
_MAX_AGE_ROUNDS = 64
# An attestation's round is sent modulo this, which takes one byte.
_ROUND_MODULUS = 128
# A report that exceeds a datagram omits gains down to this number, and then attestations.
_MIN_GAIN_COUNT = 8

_Count = Annotated[int, msgspec.Meta(ge=0)]


class Claim(IntEnum):
    """The kind of an attestation, and its index in a report."""

    UNVERIFIED = 0
    VERIFIED = 1
    REPLACEMENT = 2
    RETAINED = 3
    ROLLBACK = 4


_EncodedAttestation = tuple[_Count, _Count] | None
_LogAttestations = Annotated[
    tuple[_EncodedAttestation, ...], msgspec.Meta(min_length=len(Claim), max_length=len(Claim))
]


class Report(msgspec.Struct, array_like=True, frozen=True, omit_defaults=True):
    """`attestations` has a round and a value of each `Claim`, for each log that the sender knows."""

    radius_hops: _Count
    attestations: dict[int, _LogAttestations]
    gains: dict[int, Gain] = {}
    search_hops: Annotated[int, msgspec.Meta(ge=0, le=MAX_RADIUS_HOPS)] = 0
    is_new: bool = False
    confirmed_peers: tuple[_Count, ...] = ()
    sender_exposures: dict[int, ExposureTotal] = {}
    receiver_exposures: dict[int, ExposureTotal] = {}
    fingerprints: dict[int, tuple[_Count, _Count, tuple[float, float, float]]] = {}  # Each follows its round.
    lead_end_round: Annotated[int, msgspec.Meta(ge=0, lt=2**48)] = 0  # It is sent only if it is not 0.


class _EncodedReport(Report, frozen=True):
    gains: dict[int, bytes] = {}  # type: ignore[assignment]


class Subject(NamedTuple):
    """What an attestation is about."""

    sensor: str
    claim: Claim = Claim.VERIFIED


class Attestation(NamedTuple):
    """In `round`, a holder had the entry index `value`, or that evidence or log id for the claims of a rollout."""

    round: int
    value: int


_REPORT_DECODER = msgspec.msgpack.Decoder(_EncodedReport)


def _decode_report(payload: bytes) -> Report:
    report = _REPORT_DECODER.decode(payload)
    gains = {key: decode_gain(gain) for key, gain in report.gains.items()}
    return replace(Report(*astuple(report)), gains=gains)


def add_exposures(
    payload: bytes, sender: dict[int, ExposureTotal], receiver: dict[int, ExposureTotal], time: float
) -> bytes:
    """Return the report `payload` with the totals for one peer. An empty `payload` stays empty."""
    if not payload or not (sender or receiver):
        return payload
    return _encode_to_fit(
        replace(_REPORT_DECODER.decode(payload), sender_exposures=sender, receiver_exposures=receiver), time
    )


def add_lead_end_round(payload: bytes, lead_end_round: int, time: float) -> bytes:
    """Return the report `payload` with `lead_end_round`. An empty `payload` stays empty."""
    if not (payload and lead_end_round):
        return payload
    return _encode_to_fit(replace(_REPORT_DECODER.decode(payload), lead_end_round=lead_end_round), time)


def _encode_to_fit(report: _EncodedReport, time: float) -> bytes:
    """Remove from `report` what exceeds a datagram: the last gains, and then other logs in each round."""
    omitted_ids = None
    exposures = report.sender_exposures, report.receiver_exposures
    tables = report.attestations, *exposures, report.fingerprints
    fields = astuple(report)[: None if report.lead_end_round else -1]
    while len(payload := msgspec.msgpack.encode(fields)) > MAX_PAYLOAD_BYTES:
        if len(report.gains) > _MIN_GAIN_COUNT:
            report.gains.popitem()
        else:
            log_ids = list(dict.fromkeys(log_id for table in tables for log_id in table))
            omitted_ids = omitted_ids or random.Random(floor(time)).sample(log_ids, len(log_ids))
            log_id = omitted_ids.pop()
            for table in tables:
                table.pop(log_id, None)
    return payload


def _decode_round(remainder: int, time: float) -> int:
    """The sender's clock may already be in the next round."""
    return floor(time) + 1 - (floor(time) + 1 - remainder) % _ROUND_MODULUS


class ReportTable:
    """The latest attestations and the neighbours' reports. An attestation is live if it is recent or advancing."""

    def __init__(self, log_ids: Mapping[str, int], recent_rounds: float) -> None:
        self._log_ids = log_ids
        self._subjects = sorted(Subject(sensor, claim) for sensor in log_ids for claim in Claim)
        self._recent_rounds = recent_rounds
        self._reports: dict[str, tuple[Report, float]] = {}
        self._live_times: dict[Subject, float] = {}
        self._attestations: dict[Subject, Attestation] = {}
        self._fingerprints: dict[str, tuple[int, ConstantsFingerprint]] = {}  # By sensor, with their rounds.

    def receive_report(self, peer_id: str, payload: bytes, time: float) -> Report:
        """Merge and return a neighbour's report. Raise `ValueError`, with nothing changed, if it is invalid."""
        report = _decode_report(payload)
        is_complete = all(log_id in report.attestations for log_id in self._log_ids.values())
        self._reports[peer_id] = (report if is_complete else replace(report, radius_hops=_DOWN_RADIUS_HOPS), time)
        for subject in self._subjects:
            items = report.attestations.get(self._log_ids[subject.sensor])
            if items is None or (item := items[subject.claim]) is None:
                continue
            attestation, known = Attestation(_decode_round(item[0], time), item[1]), self._attestations.get(subject)
            if known is None or attestation.round > known.round:
                self._attestations[subject] = attestation
                if known is not None or floor(time) - attestation.round <= self._recent_rounds:
                    self._live_times[subject] = time
        for sensor, log_id in self._log_ids.items():
            if announced := report.fingerprints.get(log_id):
                round_number = _decode_round(announced[0], time)
                if sensor not in self._fingerprints or round_number >= self._fingerprints[sensor][0]:
                    self._fingerprints[sensor] = round_number, ConstantsFingerprint(*announced[1:])
        return report

    def has_other_constants(self, sensor: str, own: ConstantsFingerprint, time: float) -> bool:
        """Return whether a neighbour's report has a fingerprint for the sensor's log that contradicts `own`."""
        items = (report.fingerprints.get(self._log_ids[sensor]) for report in self.get_recent_reports(time).values())
        return any(own.contradicts(ConstantsFingerprint(*item[1:])) for item in items if item)

    def get_live_attestation(self, subject: Subject, time: float) -> Attestation | None:
        """Return the attestation of `subject` if its holder was reachable in the last `recent_rounds`."""
        is_live = time - self._live_times.get(subject, -inf) <= self._recent_rounds
        return self._attestations[subject] if is_live else None

    def list_live_subjects(self, time: float) -> list[Subject]:
        """Return the subjects that have a live attestation."""
        return [subject for subject in self._subjects if self.get_live_attestation(subject, time)]

    def compute_radius(self, peer_ids: Iterable[str], time: float) -> int:
        """Return the connected radius. A link counts as down if it has not recently carried a report."""
        reports = self.get_recent_reports(time)
        radii = [reports[peer_id].radius_hops if peer_id in reports else _DOWN_RADIUS_HOPS for peer_id in peer_ids]
        return min([MAX_RADIUS_HOPS, *(radius + 1 for radius in radii)])

    def compute_search_radius(self, time: float) -> int:
        """Return the search radius of a node that is not starting."""
        return max([1, *(report.search_hops for report in self.get_recent_reports(time).values())]) - 1

    def get_recent_reports(self, time: float) -> dict[str, Report]:
        """Return each peer's latest report, unless its link has timed out since."""
        self._reports = {key: item for key, item in self._reports.items() if abs(time - item[1]) < LINK_TIMEOUT_ROUNDS}
        return {peer_id: report for peer_id, (report, _) in self._reports.items()}

    def has_other_encoder(self, peer_id: str) -> bool:
        """Return whether the peer and this node each know a log that the other does not, as during a replacement."""
        own_ids = set(self._log_ids.values())
        peer_ids = self._reports[peer_id][0].attestations.keys() if peer_id in self._reports else own_ids
        return not (own_ids <= peer_ids or own_ids >= peer_ids)

    def list_replaced_sensors(self, time: float) -> set[str]:
        """Return the sensors whose log is unknown to a live peer that `has_other_encoder`."""
        return {
            sensor
            for peer_id, report in self.get_recent_reports(time).items()
            if self.has_other_encoder(peer_id)
            for sensor, log_id in self._log_ids.items()
            if log_id not in report.attestations
        }

    def list_served_log_ids(self, time: float) -> set[int]:
        """Return the logs whose encoders holders serve, by the neighbours' reports. This node need not know them."""
        log_ids = set()
        for report in self.get_recent_reports(time).values():
            for log_id, items in report.attestations.items():
                if retained := items[Claim.RETAINED.value]:
                    log_ids.add(retained[1])
                elif items[Claim.VERIFIED.value]:
                    log_ids.add(log_id)
        return log_ids

    def list_gains(self, time: float) -> list[dict[int, Gain]]:
        """Return the gains in each neighbour's report."""
        return [report.gains for report in self.get_recent_reports(time).values()]

    def encode_report(
        self,
        radius_hops: int,
        own_values: Mapping[Subject, int],
        gains: Mapping[int, Gain],
        time: float,
        search_hops: int = 0,
        joining: tuple[bool, tuple[int, ...]] = (False, ()),
        own_fingerprints: Mapping[str, ConstantsFingerprint] = {},
    ) -> bytes:
        """Return this node's report. `own_values` has what it attests itself, and `joining` the fields of that.

        It fits in a datagram: the last of `gains` are omitted, and then other attestations in each round.
        """
        own = {subject: Attestation(floor(time), value) for subject, value in own_values.items()}
        latest = self._attestations | own
        items = [
            (item.round % _ROUND_MODULUS, item.value) if item and time - item.round < _MAX_AGE_ROUNDS else None
            for item in map(latest.get, self._subjects)
        ]
        log_ids = [self._log_ids[subject.sensor] for subject in self._subjects[:: len(Claim)]]
        columns = [items[claim :: len(Claim)] for claim in Claim]
        attestations = dict(zip(log_ids, zip(*columns, strict=True), strict=True))
        encoded_gains = {key: encode_gain(gain) for key, gain in gains.items()}
        announced = self._fingerprints | {sensor: (floor(time), item) for sensor, item in own_fingerprints.items()}
        fingerprints = {
            self._log_ids[sensor]: (round_number % _ROUND_MODULUS, *fingerprint)
            for sensor, (round_number, fingerprint) in announced.items()
            if time - round_number < _MAX_AGE_ROUNDS
        }
        report = _EncodedReport(radius_hops, attestations, encoded_gains, search_hops, *joining)
        return _encode_to_fit(replace(report, fingerprints=fingerprints), time)
