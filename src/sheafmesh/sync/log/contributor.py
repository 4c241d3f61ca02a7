"""Turns a holder's local updates into contributions.

Invariant: an update is contributed at most once, and at most one update for each entry that was trained from.
"""

from collections import deque
from math import inf

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.feedback import ErrorFeedback
from sheafmesh.sync.log.entry import GENESIS, Entry
from sheafmesh.sync.log.flood import Wave
from sheafmesh.sync.log.route import is_beyond_horizon
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.log.sums import Accumulator, Part
from sheafmesh.sync.outer import weigh_update

# A holder can return to an entry after a detour on another branch.
_CONTRIBUTED_HASH_COUNT = 16
# A log's first entry that no other has replaced for this long is probably the winner.
_SETTLING_ROUNDS = 0.15


class Contributor:
    """`stored_tip` is the entry on the disk, to which an earlier process may have contributed.

    A new node trains before any entry exists. A log's first entry changes no weight, so that update is kept for it.
    """

    def __init__(self, store: ObjectStore, accumulator: Accumulator, stored_tip: Entry) -> None:
        self.feedback = ErrorFeedback(store.codec)
        self._store = store
        self._accumulator = accumulator
        self._contributed_hashes = deque([stored_tip.hash], _CONTRIBUTED_HASH_COUNT)
        self._initial_update: EncoderUpdate | None = None

    def has_contributed(self, entry: Entry) -> bool:
        """Return whether the update from `entry` has been taken."""
        return entry.hash in self._contributed_hashes

    def add_update(self, base: Entry, update: EncoderUpdate | None, wave: Wave) -> None:
        """Contribute the update that was trained from `base`, an entry on the chain of `wave.head`."""
        if base is GENESIS:
            self._initial_update = update
        elif not self.has_contributed(base):
            self._contributed_hashes.append(base.hash)
            if update is not None and not is_beyond_horizon(wave):
                delta, weight = weigh_update(self.feedback.add_residual(update, self._store.get_basis(base)))
                self._accumulator.add_part(Part(base, delta, None, weight, 1, base.fields.round))

    def discard_initial_update(self) -> None:
        """Call this when training starts, since the worker thread then uses `feedback`."""
        self._initial_update = None

    def add_initial_update(self, wave: Wave, deadline: float, time: float) -> float:
        """Contribute the kept update if that is due, and return when it will be."""
        if self._initial_update is None or wave.head.index != 1:
            return inf
        due_time = min(deadline, wave.arrival_time + _SETTLING_ROUNDS)
        if time < due_time:
            return due_time
        update, self._initial_update = self._initial_update, None
        self.add_update(wave.head, update, wave)
        return inf
