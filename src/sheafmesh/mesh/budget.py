"""The byte budget: a sliding window of one round over all that a node sends.

Invariant: no interval of `round_seconds` contains more than `budget_bytes`, however late the caller sends what it was
given. A charge is timestamped at the *next* call, which follows the actual send, so it never expires early.

Each class but control traffic *reserves* a share while it has to wait, so that the others cannot starve it.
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
# Projections are limited where they are built.
_WINDOW_SHARES = (0.999, 0.98, 0.99, 0.94, 0.99)
# The window is slightly longer than a round, to cover the difference between two machines' clock rates.
_WINDOW_ROUNDS = 1.001
# A reservation outlasts the next round's entries, which would otherwise take the bytes that the window releases.
_RESERVATION_ROUNDS = 2.0
# A large reservation that nobody waits for would delay entries, which then become backlog themselves.
_BRIEF_RESERVATION_ROUNDS = 0.3
# The reservations that each class leaves free. Backlog ignores that of entries, whose next one may be rounds away.
_BINDING_RESERVATIONS = {
    Priority.CONTROL: (),
    Priority.ENTRY: (Priority.UPDATE, Priority.BULK, Priority.SHEAF),
    Priority.UPDATE: (Priority.ENTRY, Priority.BULK, Priority.SHEAF),
    Priority.BULK: (Priority.UPDATE, Priority.SHEAF),
    Priority.SHEAF: (),
}


class BudgetWindow:
    """Accounts for the bytes sent in the last round."""

    def __init__(self, budget_bytes: int, round_seconds: float) -> None:
        self._limits = [int(share * budget_bytes) for share in _WINDOW_SHARES]
        self._window_seconds = _WINDOW_ROUNDS * round_seconds
        self._reservation_seconds = _RESERVATION_ROUNDS * round_seconds
        self._charges: deque[tuple[float, Priority, int]] = deque()
        self._unstamped_charges: list[tuple[Priority, int]] = []
        self._class_bytes = [0] * len(Priority)
        self.used_bytes = 0
        self._reservations: dict[Priority, tuple[float, int]] = {}
        self._lasting_reservations: dict[Priority, tuple[float, int]] = {}  # Without their brief parts.
        self._reservation_end = inf  # No reservation ends earlier.

    def advance_time(self, now: float) -> None:
        """Timestamp the charges made since the previous call, and release those that left the window."""
        if self._unstamped_charges:
            for priority, byte_count in self._unstamped_charges:
                self._charges.append((now + self._window_seconds, priority, byte_count))
            self._unstamped_charges.clear()
        while self._charges and self._charges[0][0] <= now:
            _, priority, byte_count = self._charges.popleft()
            self._class_bytes[priority] -= byte_count
            self.used_bytes -= byte_count
        if now >= self._reservation_end:
            items = (*self._lasting_reservations.items(), *self._reservations.items())
            self._reservations = {key: item for key, item in items if item[0] > now}
            self._reservation_end = min((end for end, _ in self._reservations.values()), default=inf)

    def reserve_bytes(self, priority: Priority, byte_count: int, now: float, brief_bytes: int = 0) -> None:
        """Keep `byte_count` bytes of the window for `priority`, including those that it has already used.

        A further `brief_bytes` stay reserved only while the caller keeps waiting, and so repeats this call.
        """
        lasting = now + self._reservation_seconds, byte_count
        brief = now + _BRIEF_RESERVATION_ROUNDS * self._window_seconds, byte_count + brief_bytes
        self._lasting_reservations[priority], self._reservations[priority] = lasting, brief if brief_bytes else lasting
        self._reservation_end = min(self._reservation_end, self._reservations[priority][0])

    def get_used_bytes(self, priority: Priority) -> int:
        """Return how much of the window `priority` has."""
        return self._class_bytes[priority]

    def get_free_bytes(self, priority: Priority) -> int:
        """Return how much `priority` may send now."""
        return self._compute_free_bytes(priority, self._class_bytes, self.used_bytes)

    def charge_bytes(self, byte_count: int, priority: Priority = Priority.CONTROL) -> None:
        """Account for a datagram that is about to be sent."""
        self._unstamped_charges.append((priority, byte_count))
        self._class_bytes[priority] += byte_count
        self.used_bytes += byte_count

    def get_release_time(self, priority: Priority, byte_count: int) -> float:
        """Return the time from which `priority` may send `byte_count` bytes."""
        if byte_count <= self.get_free_bytes(priority):
            return -inf
        class_bytes, used_bytes = self._class_bytes.copy(), self.used_bytes
        for expiry, charged_priority, charged_bytes in self._charges:
            class_bytes[charged_priority] -= charged_bytes
            used_bytes -= charged_bytes
            if byte_count <= self._compute_free_bytes(priority, class_bytes, used_bytes):
                return expiry
        return inf

    def _compute_free_bytes(self, priority: Priority, class_bytes: list[int], used_bytes: int) -> int:
        free_bytes, own_bytes, other_bytes = self._limits[priority] - used_bytes, 0, 0
        binding = _BINDING_RESERVATIONS[priority]
        for other, (_, reserved_bytes) in self._reservations.items():
            if (unused_bytes := reserved_bytes - class_bytes[other]) > 0:
                if other in binding:
                    other_bytes += unused_bytes
                elif other is priority is Priority.UPDATE:
                    own_bytes = unused_bytes
        # A sum may use its reservation even if those of the others would leave it nothing.
        return max(free_bytes - other_bytes, min(free_bytes, own_bytes)) if own_bytes else free_bytes - other_bytes
