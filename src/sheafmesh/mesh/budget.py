"""The byte budget: a sliding window of one round over all that a node sends.

Invariant: no interval of `round_seconds` contains more than `budget_bytes`, however late the caller sends what it was
given. A charge is timestamped at the *next* call, which follows the actual send, so it never expires early.
"""

from collections import deque
from enum import IntEnum
from math import inf


class Priority(IntEnum):
    """Traffic classes, most urgent first."""

    CONTROL = 0
    ENTRY = 1
    UPDATE = 2
    BULK = 3
    SHEAF = 4


# The share of the budget up to which each class may fill the window. The rest is headroom for the other classes.
# An entry has other sources and a sum has none, so updates may use more than entries.
_WINDOW_SHARES = (0.999, 0.98, 0.99, 0.94, 0.75)
# The window is slightly longer than a round, to cover the difference between two machines' clock rates.
_WINDOW_ROUNDS = 1.001


class BudgetWindow:
    """Accounts for the bytes sent in the last round."""

    def __init__(self, budget_bytes: int, round_seconds: float) -> None:
        self._limits = [int(share * budget_bytes) for share in _WINDOW_SHARES]
        self._window_seconds = _WINDOW_ROUNDS * round_seconds
        self._charges: deque[tuple[float, int]] = deque()
        self._unstamped_bytes = 0
        self.used_bytes = 0

    def advance_time(self, now: float) -> None:
        """Timestamp the charges made since the previous call, and release those that left the window."""
        if self._unstamped_bytes:
            self._charges.append((now + self._window_seconds, self._unstamped_bytes))
            self._unstamped_bytes = 0
        while self._charges and self._charges[0][0] <= now:
            self.used_bytes -= self._charges.popleft()[1]

    def get_free_bytes(self, priority: Priority) -> int:
        """Return how much `priority` may send now."""
        return self._limits[priority] - self.used_bytes

    def charge_bytes(self, byte_count: int) -> None:
        """Account for a datagram that is about to be sent."""
        self._unstamped_bytes += byte_count
        self.used_bytes += byte_count

    def get_release_time(self, priority: Priority, byte_count: int) -> float:
        """Return the time from which `priority` may send `byte_count` bytes."""
        missing_bytes = byte_count - self.get_free_bytes(priority)
        if missing_bytes <= 0:
            return -inf
        for expiry, charged_bytes in self._charges:
            missing_bytes -= charged_bytes
            if missing_bytes <= 0:
                return expiry
        return inf
