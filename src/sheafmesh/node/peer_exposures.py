"""Each node keeps the totals of its neighbours' privacy accounts, so that an account outlasts the loss of its machine.

A holder with a budget reports the `ExposureTotal` of each log. Its neighbours store the latest version, and return it
in every report to that holder. A holder that gets a later version than it has reported has lost records
(`sync/exposure.py`).
"""

from collections.abc import Collection, Mapping
from math import inf

import msgspec

from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.sync.exposure import ExposureTotal

PEER_EXPOSURES_RECORD = "peer_exposures"
# Beyond this many pairs of a peer and a log, the least recently changed is dropped.
MAX_TOTAL_COUNT = 2048

_Totals = dict[tuple[str, int], ExposureTotal]


class PeerExposures:
    """`records` are those of the start's checkpoint. A neighbour with a wiped disk learns the totals again."""

    def __init__(self, records: Mapping[str, bytes]) -> None:
        stored = records.get(PEER_EXPOSURES_RECORD)
        self._totals = msgspec.msgpack.decode(stored, type=_Totals) if stored else {}
        self._has_changed = False
        self._first_report_time = inf

    def record_report(self, time: float) -> bool:
        """Note a report, and return whether it is so soon after the first that live links may not have had one."""
        self._first_report_time = min(self._first_report_time, time)
        return time < self._first_report_time + LINK_TIMEOUT_ROUNDS

    def add_totals(self, peer_id: str, totals: Mapping[int, ExposureTotal]) -> None:
        """Keep those of a peer's `totals`, by log id, that have a later version."""
        for log_id, total in totals.items():
            if (known := self._totals.get((peer_id, log_id))) is None or total.version > known.version:
                self._totals.pop((peer_id, log_id), None)
                self._totals[peer_id, log_id], self._has_changed = total, True
        while len(self._totals) > MAX_TOTAL_COUNT:
            del self._totals[next(iter(self._totals))]

    def get_totals(self, peer_id: str, log_ids: Collection[int]) -> dict[int, ExposureTotal]:
        """Return what the peer has reported for `log_ids`."""
        return {log_id: total for log_id in log_ids if (total := self._totals.get((peer_id, log_id)))}

    def take_records(self) -> dict[str, bytes]:
        """Return the record if it has changed."""
        has_changed, self._has_changed = self._has_changed, False
        return {PEER_EXPOSURES_RECORD: msgspec.msgpack.encode(self._totals)} if has_changed else {}
