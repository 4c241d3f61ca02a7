"""Soft state that spreads through the mesh: a notice lasts while some node keeps raising it.

    entry    key (4) | tag of the node that has raised it (4) | age in 1/256 rounds (2)

Hellos repeat the entries, and a fresher one is passed on at once. An age only grows on its way, so a notice expires
everywhere after its last origin has stopped, whatever the nodes' clocks say and whichever of them restart.
"""

import struct
from collections.abc import Collection
from math import ceil, inf

from sheafmesh.mesh.wire import compute_sender_tag

NOTICE_KEY_BYTES = 4
RENEWAL_INTERVAL_ROUNDS = 6.0
LIFETIME_ROUNDS = 20.0
# A node only needs to know whether a notice has no origin, one, or several.
MAX_ORIGIN_COUNT = 2
# An entry that is fresher by less is the echo of a known one, or one of many origins.
_MIN_GAIN_ROUNDS = RENEWAL_INTERVAL_ROUNDS / 2
_MAX_ENTRY_COUNT = 64
_TICKS_PER_ROUND = 256
_ENTRY = struct.Struct(f"!{NOTICE_KEY_BYTES}s4sH")


class NoticeTable:
    """Keeps only notices with one of the keys of `set_keys`. Times are in monotonic rounds."""

    def __init__(self, node_id: str) -> None:
        self._tag = compute_sender_tag(node_id)
        self._origin_times: dict[bytes, dict[bytes, float]] = {}
        self._renewal_times: dict[bytes, float] = {}

    def set_keys(self, keys: Collection[bytes]) -> None:
        self._origin_times = {key: self._origin_times.get(key, {}) for key in keys}
        self._renewal_times = {key: time for key, time in self._renewal_times.items() if key in keys}

    def raise_notice(self, key: bytes, time: float) -> bool:
        """Raise or renew this node's notice if that is due. Return whether the neighbours must get it."""
        if time < self._renewal_times.get(key, -inf):
            return False
        self._renewal_times[key] = time + RENEWAL_INTERVAL_ROUNDS
        return self._add_origin(key, self._tag, time, time)

    def count_origins(self, key: bytes, time: float) -> int:
        """Return how many nodes raise the notice, up to `MAX_ORIGIN_COUNT`."""
        return len(self._select_live_origins(key, time))

    def encode_entries(self, time: float) -> bytes:
        entries = [
            _ENTRY.pack(key, tag, ceil(max(0.0, time - origin_time) * _TICKS_PER_ROUND))
            for key in self._origin_times
            for tag, origin_time in self._select_live_origins(key, time).items()
        ]
        return b"".join(entries[:_MAX_ENTRY_COUNT])

    def receive_entries(self, data: bytes, time: float) -> bool:
        """Return whether a neighbour's entries have news for the others. An incomplete entry is skipped."""
        has_news = False
        for key, tag, age_ticks in _ENTRY.iter_unpack(data[: len(data) - len(data) % _ENTRY.size]):
            has_news |= self._add_origin(key, tag, time - age_ticks / _TICKS_PER_ROUND, time)
        return has_news

    def _select_live_origins(self, key: bytes, time: float) -> dict[bytes, float]:
        return {tag: item for tag, item in self._origin_times.get(key, {}).items() if time - item < LIFETIME_ROUNDS}

    def _add_origin(self, key: bytes, tag: bytes, origin_time: float, time: float) -> bool:
        # One that is about to expire may be the echo of one that just has.
        if key not in self._origin_times or time - origin_time >= LIFETIME_ROUNDS - _MIN_GAIN_ROUNDS:
            return False
        origins = self._select_live_origins(key, time)
        is_full = len(origins) >= MAX_ORIGIN_COUNT and tag not in origins
        replaced_tag = min(origins, key=origins.__getitem__) if is_full else tag
        if origin_time - origins.pop(replaced_tag, -inf) < _MIN_GAIN_ROUNDS:
            return False
        self._origin_times[key] = origins | {tag: origin_time}
        return True
