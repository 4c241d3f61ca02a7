"""On which readings a holder has spent its privacy budget. The account of its present readings is that of the most
exposed among them, so neither a wipe nor a deletion renews a reading's budget, and new readings have their own.

A record is the largest exposure as a double, and then a `_Record`. Earlier releases stored only the double.
"""

import math
import struct
from collections.abc import Mapping, Sequence
from typing import Annotated, NamedTuple

import msgspec

from sheafmesh.data.reading_sets import ReadingHashes, ReadingSet, merge_hashes
from sheafmesh.sync.privacy import PrivacyAccount

EXPOSURE_KEY_SUFFIX = "/exposure"
# Beyond this many, the two oldest groups are merged. All groups share the digests.
MAX_GROUP_COUNT = 4
MAX_DIGEST_COUNT = 384
# Of the encoders that a node has had, so that a return to an earlier one does not renew its budget.
MAX_EXTERNAL_ACCOUNT_COUNT = 64
MAX_EXTERNAL_BYTES = 14_000
_PREFIX = struct.Struct("<d")
_UNITS_PER_EXPOSURE = 100

_Count = Annotated[int, msgspec.Meta(ge=0, le=2**48)]


class ExposureTotal(NamedTuple):
    """A record's version and its largest exposure in hundredths. It says nothing of which readings were exposed."""

    version: _Count
    hundredths: _Count


class _Group(NamedTuple):
    """Readings that have each had at most `exposure`."""

    exposure: float
    hashes: ReadingHashes


class _Record(NamedTuple):
    """`version` grows with each change. `base_exposure` counts for every reading, since its own are not known.

    No neighbour has a later version than `reported_version`, unless this machine has lost records.
    """

    version: int = 0
    base_exposure: float = 0.0
    groups: tuple[_Group, ...] = ()
    reported_version: int = 0
    has_unverified_charges: bool = False

    @classmethod
    def decode(cls, data: bytes) -> "_Record":
        body = data[_PREFIX.size :]
        return msgspec.msgpack.decode(body, type=cls) if body else cls(0, *_PREFIX.unpack(data))

    def encode(self) -> bytes:
        return _PREFIX.pack(self.compute_exposure(self.groups)) + msgspec.msgpack.encode(self)

    def compute_exposure(self, groups: Sequence[_Group]) -> float:
        return max([self.base_exposure, *(group.exposure for group in groups)])


class ExposureLedger:
    """One encoder's exposures. `account` is that of the readings of the last `select_readings`.

    A machine cannot tell whether it was reinstalled or restored. So each process verifies its record by the first
    report of a neighbour, and reports no total before that. Charges from before that report await the other neighbours.
    """

    def __init__(self, data: bytes | None) -> None:
        self._record = _Record.decode(data) if data else _Record()
        self._stored = self._durable = self._record if data else None
        self._is_verified = False
        self._readings: ReadingSet | None = None
        self._matched_groups = list(self._record.groups)
        self.account = PrivacyAccount(self._record.compute_exposure(self._matched_groups))

    @property
    def has_unverified_charges(self) -> bool:
        """Whether a budget was charged that a lost record may already have spent."""
        return self._record.has_unverified_charges

    def record_limited_charge(self) -> None:
        """Note that `account` has been charged under a finite budget."""
        self._record = self._record._replace(has_unverified_charges=not self._is_verified)

    def select_readings(self, readings: ReadingSet) -> bool:
        """Take the readings behind the next update, and return whether they have another `account`."""
        if readings is self._readings:
            return False
        record, previous_groups, self._readings = self._record, self._matched_groups, readings
        if not record.version and record.base_exposure:
            groups = _limit_groups([_Group(record.base_exposure, readings.hashes)])
            record = self._record = record._replace(base_exposure=0.0, groups=groups)
        self._matched_groups = [group for group in record.groups if readings.overlaps(group.hashes)]
        if self._matched_groups == previous_groups:
            return False
        self.account = PrivacyAccount(record.compute_exposure(self._matched_groups))
        return True

    def encode_record(self) -> bytes | None:
        """Return the latest record, or None if the ledger has never had one."""
        return self._record.encode() if self._stored or self._record.version else None

    def confirm_record(self) -> None:
        """Note that the last result of `take_record` is durable."""
        self._durable = self._stored
        self.account.confirm_reservation()

    def get_total(self) -> ExposureTotal | None:
        """Return the durable total for the neighbours to keep, or None if it is 0, unverified or without a budget."""
        if not (self._durable and self.account.has_budget) or self._durable.version != self._durable.reported_version:
            return None
        exposure = self._durable.compute_exposure(self._durable.groups)
        return ExposureTotal(self._durable.version, math.ceil(exposure * _UNITS_PER_EXPOSURE)) if exposure else None

    def verify_record(self, total: ExposureTotal | None, are_reports_pending: bool) -> bool:
        """Take a neighbour's `total`. If it is of a record that this machine has lost, count it for every reading.

        Return whether the unverified charges have then spent a budget again, so that their updates must not leave.
        Otherwise they stay unverified while other neighbours' reports are pending.
        """
        record = self._record
        if total is None or total.version <= record.reported_version:
            if not (record.has_unverified_charges and are_reports_pending):
                self._record, self._is_verified = record._replace(has_unverified_charges=False), True
            return False
        self._is_verified = True
        exposure = max(record.base_exposure, total.hundredths / _UNITS_PER_EXPOSURE)
        self._record = _Record(max(record.version, total.version), exposure, record.groups, total.version)
        self.account = PrivacyAccount(max(exposure, self.account.exposure))
        return record.has_unverified_charges

    def take_record(self) -> bytes | None:
        """Reserve the account's next charge, and return the record if it has changed."""
        record, exposure = self._record, self.account.reserve_exposure()
        if exposure != record.compute_exposure(self._matched_groups):
            if self._readings is None:
                record = record._replace(base_exposure=exposure)
            else:
                # The first group keeps its hashes. It is usually the smallest, and so the most exposed.
                hashes = [group.hashes for group in self._matched_groups]
                if not hashes or not self._readings.hashes.digests.startswith(hashes[0].digests):
                    hashes[1:] = [merge_hashes(self._readings.hashes, hashes[1:])]
                others = [group for group in record.groups if group not in self._matched_groups]
                record = record._replace(groups=_limit_groups(others + [_Group(exposure, item) for item in hashes]))
                self._matched_groups = list(record.groups[-len(hashes) :])
        if record == self._stored and (record.reported_version == record.version or not self._is_verified):
            return None
        reported_version = record.version + 1 if self._is_verified else record.reported_version
        self._record = self._stored = record._replace(version=record.version + 1, reported_version=reported_version)
        return self._record.encode()


def _limit_groups(groups: list[_Group]) -> tuple[_Group, ...]:
    if len(groups) > MAX_GROUP_COUNT:
        hashes = merge_hashes(groups[1].hashes, [groups[0].hashes])
        groups = [_Group(max(groups[0].exposure, groups[1].exposure), hashes), *groups[2:]]
    return tuple(_Group(item.exposure, item.hashes.limit_digests(MAX_DIGEST_COUNT // len(groups))) for item in groups)


def merge_exposure_records(external: Mapping[str, bytes], records: Mapping[str, bytes | None]) -> dict[str, bytes]:
    """Return the ledgers to keep outside the data directory: those of both arguments, each in its later version.

    Above `MAX_EXTERNAL_BYTES`, the least recently changed keep only their largest exposure, for every reading.
    """
    merged = dict(external)
    for key, value in records.items():
        if value and key.endswith(EXPOSURE_KEY_SUFFIX):
            merged[key] = max(merged.pop(key, value), value, key=lambda data: _Record.decode(data)[:2])
    merged = dict(list(merged.items())[-MAX_EXTERNAL_ACCOUNT_COUNT:])
    for key, value in merged.items():
        if len(msgspec.msgpack.encode(merged)) <= MAX_EXTERNAL_BYTES:
            break
        record = _Record.decode(value)
        merged[key] = record._replace(base_exposure=record.compute_exposure(record.groups), groups=()).encode()
    return merged
