"""A node's state in one sensor's log: the head that it follows, and its role. Every transition is here.

The *head* is the greatest unexpired entry that the node has received. A relay may have only its header.
The *tip* is the last entry of a holder's chain.

    role         condition                                     appends                  sums
    RELAY        the node lacks the sensor                     never                    passes them on
    CATCHING_UP  the tip is not the head                       never                    passes them on
    FOLLOWER     the tip is the head                           after a timeout          adds its own, passes them on
    SUCCESSOR    and the head names this node as successor     when the step ends       adds its own, keeps them
    SEQUENCER    and this process appended the head            when the step ends       adds its own, keeps them

`set_flood_position` makes a holder CATCHING_UP, since its chain lacks the new head. `set_tip` ends that once the chain
has reached the head, which is at once if the head extends the tip.

Invariants:
- Each head outranks the one before it, except that a head that no holder extends expires for good.
- A holder contributes and appends only while its tip is the head, so an old or empty disk first catches up.
- A node is the sequencer only for an entry that this process appended, and only until it sees a greater head.
"""

from dataclasses import dataclass, field
from enum import Enum, auto

from sheafmesh.sync.log.entry import FRACTION_UNITS, GENESIS, Entry
from sheafmesh.sync.log.parameters import FLOOD


def compute_max_transit_rounds(path_delay: int) -> float:
    """Return how long an entry can take on a path with `path_delay` whose links are all up."""
    return FLOOD.max_transit_ratio * path_delay / FRACTION_UNITS


class Role(Enum):
    """What a node does for one sensor's log."""

    RELAY = auto()
    CATCHING_UP = auto()
    FOLLOWER = auto()
    SUCCESSOR = auto()
    SEQUENCER = auto()


@dataclass(slots=True)
class FloodPosition:
    """A node's position in the flood of one entry.

    `holder_depth` counts the holders from the sequencer (0) down to this node, and `path_delay` is the time that a sum
    takes on that path, as a `Fraction`. `fetch_depth` counts the hops up to a node that had the whole entry.
    `upstream` starts with the parent and is empty at the root. `served_peers` are sent the entry, and `finished_peers`
    have offered their sums.
    `one_way_rounds` is the greatest age of a standing request on the path, whose link may have failed upstream since.
    """

    head: Entry
    arrival_time: float
    depth: int = 0
    holder_depth: int = 0
    path_delay: int = 0
    upstream: tuple[str, ...] = ()
    is_flooded: bool = True
    served_peers: set[str] = field(default_factory=set)
    finished_peers: set[str] = field(default_factory=set)
    fetch_depth: int = 0
    one_way_rounds: int = 0
    path: bytes = b""  # See `route.py`.
    deferral_rounds: float = 0.0  # For which this node or its parent may request backlog in place of the next head.

    @property
    def arrival_delay(self) -> float:
        return max(0.0, self.arrival_time - self.head.fields.append_time)

    @property
    def transit_rounds(self) -> float:
        """The part of `arrival_delay` that the path's round trips explain. The next entry may be as much slower."""
        return min(self.arrival_delay, compute_max_transit_rounds(self.path_delay))

    @property
    def outage_rounds(self) -> float:
        """The rest of `arrival_delay`, for which the head has waited for a link."""
        return self.arrival_delay - self.transit_rounds

    @property
    def timeout_start_time(self) -> float:
        """The time from which all timeouts for the next entry count: the arrival, plus what step and path may add."""
        step_rounds = max(0.0, self.head.fields.extra_step_rounds - int(self.outage_rounds))
        return self.arrival_time + step_rounds + self.transit_rounds + self.deferral_rounds


class LogState:
    """Only these methods assign `position` and `role`."""

    def __init__(self, node_id: str, time: float) -> None:
        self.position = FloodPosition(GENESIS, time, is_flooded=False)
        self.role = Role.RELAY
        self.node_id = node_id
        self._tip: Entry | None = None
        self._appended_hash = b""

    @property
    def is_holder(self) -> bool:
        return self.role is not Role.RELAY

    @property
    def is_at_head(self) -> bool:
        """Whether the node is a holder that may contribute and append."""
        return self.role not in (Role.RELAY, Role.CATCHING_UP)

    @property
    def is_collecting(self) -> bool:
        """Whether the node expects to append the next entry, so that sums end here."""
        return self.role in (Role.SUCCESSOR, Role.SEQUENCER)

    def set_flood_position(self, position: FloodPosition) -> None:
        """Follow a head that a neighbour sent."""
        self.position = position
        self._update_role()

    def record_append(self, entry: Entry, path: bytes, time: float) -> None:
        """Follow an entry that this node has just built."""
        self._appended_hash = entry.hash
        self.set_flood_position(FloodPosition(entry, time, path=path))

    def abandon_head(self, time: float) -> None:
        """Fall back to the node's own tip, which it does not announce, at its start or after the head has expired."""
        self.set_flood_position(FloodPosition(self._tip or GENESIS, time, is_flooded=False))

    def set_tip(self, tip: Entry) -> None:
        """Take the last entry of the holder's chain. The first call makes the node a holder."""
        self._tip = tip
        self._update_role()

    def _update_role(self) -> None:
        head = self.position.head
        if self._tip is None:
            self.role = Role.RELAY
        elif self._tip.hash != head.hash:
            self.role = Role.CATCHING_UP
        elif self._appended_hash == head.hash:
            self.role = Role.SEQUENCER
        else:
            self.role = Role.SUCCESSOR if head.fields.successor == self.node_id else Role.FOLLOWER
