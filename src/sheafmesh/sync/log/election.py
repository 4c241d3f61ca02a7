"""When a holder becomes the sequencer.

An election has no votes. A holder whose head has not been extended for a timeout appends an entry in a new term,
and `BranchOrder` decides any fork. Timeouts are short just below the sequencer, where a missing entry means that
it failed, and long elsewhere, where it usually means that a link is flapping.
"""

import random
from math import floor, inf, log

from sheafmesh.sync.log.candidate import Candidate
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.parameters import ELECTION
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.timeout import PartitionTimeout


class Election:
    """One holder's timer for its next entry."""

    def __init__(
        self, node_id: str, candidate: Candidate, channel: Channel, timeout: PartitionTimeout, generator: random.Random
    ) -> None:
        self._append_time = inf
        self._awaited_position: FloodPosition | None = None
        self._timeout = timeout
        self._last_election_time = -inf
        self._node_id = node_id
        self._channel = channel
        self._generator = generator
        self._candidate = candidate

    @property
    def append_time(self) -> float:
        """When this holder appends an entry to its head, unless another arrives first."""
        position = self._awaited_position
        return self._append_time + (self._timeout.get_remaining_rounds(position) if position else 0.0)

    def record_election(self, time: float) -> None:
        """Note that this holder has started a term without a handover."""
        self._last_election_time = time

    def schedule_at(self, time: float) -> None:
        """Append at `time`."""
        self._append_time, self._awaited_position = time, None

    def schedule_after(self, time: float) -> None:
        """Append shortly after `time`, or after the fleet's epoch if that is later."""
        self.schedule_at(max(0.0, time) + self._draw_jitter())

    def schedule_for_position(self, position: FloodPosition, is_sequencer: bool) -> None:
        """Restart the timeout for a new head."""
        successor = position.head.fields.successor
        round_start = max(0, floor(position.arrival_time + 0.25))
        if self._node_id == successor or (is_sequencer and successor is None):
            self.schedule_at(round_start + 1)
            return
        # A single link fails more often than the sequencer does.
        uses_short_timeout = len(self._channel.port.get_live_peers()) > 1
        # A slow mesh would otherwise fork again in every round.
        uses_short_timeout &= position.arrival_time - self._last_election_time > self._timeout.rounds
        uses_short_timeout &= self._timeout.rounds < ELECTION.flapping_timeout_rounds
        if uses_short_timeout and position.holder_depth <= 1 and position.depth <= 2 and successor is None:
            due_time = max(position.arrival_time, round_start) + ELECTION.failover_timeout_rounds
            self.schedule_at(due_time + ELECTION.failover_jitter_fraction * self._draw_jitter())
        elif uses_short_timeout and position.holder_depth <= 2:
            self.schedule_after(position.arrival_time + ELECTION.backup_timeout_rounds)
        else:
            self.schedule_after(position.arrival_time)
            self._awaited_position = position

    def _draw_jitter(self) -> float:
        """Return a delay from 0 to 1 that is short for few holders, of any number, and only for well-linked ones."""
        random_part = max(0.0, 1 + log(1 - self._generator.random()) / 6)
        return (random_part + 1 - self._candidate.get_link_score() / ELECTION.max_link_score) / 2
