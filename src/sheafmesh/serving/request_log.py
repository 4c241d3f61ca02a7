"""The recent prediction requests that had an id, so that feedback can label their readings. It is not durable."""

import secrets
from collections import OrderedDict
from collections.abc import Mapping
from itertools import count

import numpy as np
from msgspec import Struct

from sheafmesh.serving.beam_sets import CalibrationSnapshot
from sheafmesh.storage.sample_ids import FEEDBACK_BOOT_ID_BYTES, format_feedback_id
from sheafmesh.storage.types import FloatArray, Readings

MAX_AGE_SECONDS = 600.0
MAX_LOG_BYTES = 64 * 2**20
ENTRY_OVERHEAD_BYTES = 1536  # The Python objects of an entry, and of its arrays.
_FLOAT32_BYTES = 4


class LoggedRequest(Struct, gc=False):
    """`beam_counts`, `predictions` and `snapshots` are by task. There is one snapshot for each horizon.

    It `is_ambiguous` once a request with other readings has used its id. It is in no reference cycle, and a
    garbage collection that traversed the log would stop the server for milliseconds.
    """

    number: int
    arrival_seconds: float
    inputs: Mapping[str, Readings]
    size_bytes: int
    beam_counts: Mapping[str, int]
    predictions: dict[str, FloatArray] = {}
    snapshots: dict[str, list[CalibrationSnapshot]] = {}
    is_ambiguous: bool = False


class RequestLog:
    """Drops entries beyond `MAX_AGE_SECONDS` or `limit_bytes`. A row gets up to `prediction_size` predictions."""

    def __init__(self, prediction_size: int) -> None:
        self._entries: OrderedDict[str, LoggedRequest] = OrderedDict()
        self.prediction_size = prediction_size
        self.beam_counts: Mapping[str, int] = {}  # Those of the served models, which each new entry records.
        self._numbers, self._boot_id = count(), secrets.token_hex(FEEDBACK_BOOT_ID_BYTES)
        self.size_bytes, self.limit_bytes = 0, MAX_LOG_BYTES

    def add_request(self, request_id: str, inputs: Mapping[str, Readings], now: float) -> LoggedRequest:
        """Return the request's entry. A retry, or a request for another task, shares and renews an earlier one."""
        self.remove_expired_requests(now)
        if (entry := self._entries.get(request_id)) is not None:
            entry.is_ambiguous |= not _are_equal(entry.inputs, inputs)
            entry.arrival_seconds = now
            self._entries.move_to_end(request_id)
            return entry
        size_bytes = ENTRY_OVERHEAD_BYTES + 4 * len(request_id)
        for readings in inputs.values():
            size_bytes += readings.nbytes + len(readings) * self.prediction_size * _FLOAT32_BYTES
        entry = LoggedRequest(next(self._numbers), now, inputs, size_bytes, self.beam_counts)
        self._entries[request_id] = entry
        self.size_bytes += size_bytes
        while self.size_bytes > self.limit_bytes:
            self.size_bytes -= self._entries.popitem(last=False)[1].size_bytes
        return entry

    def get_request(self, request_id: str, now: float) -> LoggedRequest | None:
        """Return the entry of `request_id`, or None if it is unknown or has expired."""
        self.remove_expired_requests(now)
        return self._entries.get(request_id)

    def remove_expired_requests(self, now: float) -> None:
        """Drop the entries that are older than `MAX_AGE_SECONDS`."""
        while self._entries and next(iter(self._entries.values())).arrival_seconds < now - MAX_AGE_SECONDS:
            self.size_bytes -= self._entries.popitem(last=False)[1].size_bytes

    def list_sample_ids(self, entry: LoggedRequest) -> list[str]:
        """Return the id of each row's sample. They never recur, even if a client's request ids do after a restart."""
        row_count = len(next(iter(entry.inputs.values())))
        return [format_feedback_id(self._boot_id, entry.number, row) for row in range(row_count)]


def _are_equal(first: Mapping[str, Readings], second: Mapping[str, Readings]) -> bool:
    return first.keys() == second.keys() and all(
        np.array_equal(readings, second[sensor], equal_nan=True) for sensor, readings in first.items()
    )
