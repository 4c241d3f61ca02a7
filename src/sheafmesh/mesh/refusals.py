"""Counting and logging of refused input."""

import logging
from collections import Counter

_logger = logging.getLogger(__name__)

# Duplicates, delays and reboots are normal on a lossy link, so they are logged at debug level.
_ROUTINE_REASONS = frozenset({"duplicate", "stale", "order", "old_incarnation", "not_introduced"})


class RefusalError(ValueError):
    """Input that is refused whole. `reason` comes from a fixed set and labels a counter."""

    def __init__(self, reason: str, detail: str) -> None:
        super().__init__(detail)
        self.reason = reason


class RefusalLog:
    """Counts refusals by reason, and logs the 1st, 2nd, 4th, 8th and so on of each, so a flood cannot fill the log."""

    def __init__(self, node_id: str) -> None:
        self._node_id = node_id
        self.counts: Counter[str] = Counter()

    def record_refusal(self, reason: str, detail: str) -> None:
        """Count one refusal."""
        self.counts[reason] += 1
        count = self.counts[reason]
        if count.bit_count() == 1:
            level = logging.DEBUG if reason in _ROUTINE_REASONS else logging.WARNING
            _logger.log(level, "node %s refused input (%s, count %d): %s", self._node_id, reason, count, detail)
