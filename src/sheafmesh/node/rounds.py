"""The numbering of commits.

Invariant: a round number names at most one model of a node, and the numbers never decrease. The external record
carries the first unused number over a wipe or a restore of the data directory.

A commit takes the number of its mesh round, or, if that number is used, the next unused one. The numbers are ahead of
mesh time only after a wrong wall clock. The node then skips a round now and then, until mesh time has caught up.
Commits without a model share a number only within a mesh round, since the numbers may order updates too (ledger.py).
"""

from collections.abc import Mapping
from math import ceil, floor, inf

from sheafmesh.mesh.clock import MeshClock
from sheafmesh.sync.log.parameters import ACTIVATION

# A skipped round leaves the served encoders one entry behind, so all nodes skip the same few rounds. Each follows a
# multiple of the activation period, so no node skips an activation.
_SKIP_INTERVAL_ROUNDS = 2 * ACTIVATION.period_rounds
_CONFIRMED_ROUND_RECORD = "confirmed_round"
_MESH_ROUND_RECORD = "mesh_round"


def encode_round_records(mesh_round: int, clock: MeshClock) -> dict[str, bytes | None]:
    """Return the records of a commit's mesh round, and of the last round that had a confirmed clock."""
    return {
        _MESH_ROUND_RECORD: str(mesh_round).encode(),
        _CONFIRMED_ROUND_RECORD: None if clock.is_confirmed else str(clock.confirmed_round).encode(),
    }


def decode_mesh_round(records: Mapping[str, bytes]) -> int | None:
    """Return the last commit's mesh round, if any. It is below the commit's number only after a wrong wall clock."""
    return int(records[_MESH_ROUND_RECORD]) if records else None


def decode_confirmed_round(records: Mapping[str, bytes]) -> int | None:
    """Return the last mesh round that had a confirmed clock, or None if that is the last commit's own."""
    return int(records[_CONFIRMED_ROUND_RECORD]) if _CONFIRMED_ROUND_RECORD in records else None


def compute_lead(lead_end_round: int, mesh_round: int) -> int:
    """Return how far the number of a node's `mesh_round` is ahead of it, if mesh time has caught up at the end."""
    return max(0, (lead_end_round - mesh_round) // _SKIP_INTERVAL_ROUNDS)


class RoundCounter:
    """`durable_round` is the number of the disk's last commit. That number is used if the commit holds a model."""

    def __init__(self, clock: MeshClock, durable_round: int | None, has_model: bool, first_unused_round: int) -> None:
        self._clock = clock
        self._first_unused_round = max((durable_round or 0) + has_model, first_unused_round)
        # Monotonic seconds, which stay valid when the clock steps.
        self.next_round_seconds = -inf
        self.durable_round = durable_round
        self._claimed_round = self._first_unused_round - 1
        self._claimed_mesh_round: int | None = None
        self._durable_mesh_round: int | None = None
        self.lead = 0
        """How far the number of the latest commit is ahead of its mesh round."""

    @property
    def is_first_round(self) -> bool:
        """Whether this incarnation has not scheduled a round yet."""
        return self.next_round_seconds == -inf

    def resume_after(self, mesh_round: int) -> None:
        """Train next in the round after `mesh_round`."""
        self.next_round_seconds = self._clock.get_seconds(mesh_round + 1)

    def claim_round(self, mesh_round: int) -> int:
        """Return the number for the commit of `mesh_round`, and schedule the next round."""
        round_number = max(mesh_round, self._first_unused_round)
        if round_number == self.durable_round and self._durable_mesh_round not in (None, mesh_round):
            round_number += 1
        self._claimed_round, self._claimed_mesh_round = round_number, mesh_round
        self.lead = round_number - mesh_round
        is_skipping = self.lead > 0 and mesh_round % _SKIP_INTERVAL_ROUNDS == 0
        self.resume_after(mesh_round + is_skipping)
        return round_number

    def record_commit(self, round_number: int, has_model: bool) -> None:
        """Note that the commit numbered `round_number` is durable."""
        self.durable_round, self._first_unused_round = round_number, round_number + has_model
        self._durable_mesh_round = self._claimed_mesh_round

    def compute_lead_end_round(self, now: float) -> int:
        """Return the argument of `compute_lead` for the coming commits, or 0 if their lead is at most 1."""
        mesh_round = self.get_next_round(now)
        lead = self._claimed_round + 1 - mesh_round
        return max(0, _SKIP_INTERVAL_ROUNDS * (lead + ceil(mesh_round / _SKIP_INTERVAL_ROUNDS))) if lead > 1 else 0

    def get_next_round(self, now: float) -> int:
        """Return the mesh round in which to train next."""
        return floor(self._clock.get_time(max(now, self.next_round_seconds)))
