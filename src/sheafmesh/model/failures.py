"""Finds and remembers the samples on which an encoder raises an exception or gives values that are not finite."""

import logging
import threading

import numpy as np

from sheafmesh.data.duplicates import Digests
from sheafmesh.model.parameters import LIMITS
from sheafmesh.tasks.isolation import isolate_failures

__all__ = ["EncoderError", "FailedRows", "isolate_failures"]

_logger = logging.getLogger(__name__)


class EncoderError(ValueError):
    """An encoder or its input stage, which are the user's code, failed on usable readings."""


class FailedRows:
    """One sensor's failed rows, by their keys. The job and the step thread share it."""

    def __init__(self, node_id: str, sensor: str) -> None:
        self._node_id, self._sensor = node_id, sensor
        self._lock = threading.Lock()
        self._round = 0
        self._failure_rounds: dict[int, int] = {}
        self._new_reasons: list[str] = []

    def __len__(self) -> int:
        return len(self._failure_rounds)

    def add_rows(self, rows: Digests, reason: str) -> None:
        """Record that the encoder failed on `rows` in this round."""
        with self._lock:
            for row in rows.tolist():
                if row not in self._failure_rounds:
                    self._new_reasons.append(reason)
                self._failure_rounds[row] = self._round

    def get_rows(self) -> Digests:
        """Return the rows that are not yet due for another attempt at training."""
        with self._lock:
            oldest_round = self._round - LIMITS.failure_retry_rounds
            return np.array([row for row, last in self._failure_rounds.items() if last > oldest_round], np.uint64)

    def finish_round(self) -> int:
        """Log the new failures and return their count. Forget rows that no longer fail."""
        with self._lock:
            reasons, self._new_reasons = self._new_reasons, []
            self._round += 1
            oldest_round = self._round - 2 * LIMITS.failure_retry_rounds
            self._failure_rounds = {row: last for row, last in self._failure_rounds.items() if last > oldest_round}
        if reasons:
            _logger.error(
                "node %s: encoder %s failed on %d more samples, whose %s readings are not trained on: %s",
                *(self._node_id, self._sensor, len(reasons), self._sensor, reasons[0]),
            )
        return len(reasons)
