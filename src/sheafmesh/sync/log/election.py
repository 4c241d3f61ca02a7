"""When a holder becomes the sequencer.

An election has no votes. A holder whose head has not been extended for a timeout appends an entry in a new term,
and `BranchOrder` decides any fork. Timeouts are short just below the sequencer, where a missing entry means that
it failed, and long elsewhere, where it usually means that a link is flapping.
"""

import random
from math import floor, inf, log1p

from sheafmesh.config import NodeConfig
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.parameters import ELECTION
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.timeout import PartitionTimeout


class Election:
    """One holder's timer for its next entry. The holder sets `label_count`."""

    def __init__(
        self, config: NodeConfig, channel: Channel, timeout: PartitionTimeout, generator: random.Random
    ) -> None:
        self.label_count = 0
        self._link_count = len(config.peers)
        self._due_time = inf
        self._hop_count = 0  # That the awaited entry must travel.
        self._max_jitter = self._random_priority = 0.0
        self._awaited_position: FloodPosition | None = None
        self._timeout = timeout
        self._last_election_time = -inf
        self._node_id = config.id
        self._channel = channel
        self._generator = generator

    @property
    def append_time(self) -> float:
        """When this holder appends an entry to its head, unless another arrives first.

        Its odds of going first grow with the square of its labels times its links.
        """
        position = self._awaited_position
        priority = 2 * log1p(self.label_count * self._link_count) + self._random_priority
        jitter = self._max_jitter * max(0.0, 1 - priority / ELECTION.max_priority)
        due_time = self._due_time + jitter + self._channel.estimate_stall_rounds(self._hop_count)
        return due_time + (self._timeout.get_remaining_rounds(position) if position else 0.0)

    def record_election(self, time: float) -> None:
        """Note that this holder has started a term without a handover."""
        self._last_election_time = time

    def schedule_at(self, time: float, max_jitter: float = 0.0) -> None:
        """Append at most `max_jitter` after `time`, or after the fleet's epoch if that is later."""
        self._due_time, self._max_jitter, self._awaited_position = max(0.0, time), max_jitter, None
        self._hop_count = 0
        # An exponential tail puts few holders ahead of the others, however many there are.
        self._random_priority = self._generator.expovariate(1.0)

    def schedule_for_position(self, position: FloodPosition, is_sequencer: bool) -> None:
        """Restart the timeout for a new head."""
        successor, start_time = position.head.fields.successor, position.timeout_start_time
        round_start = max(0, floor(start_time + 0.25))
        if self._node_id == successor or (is_sequencer and successor is None):
            self.schedule_at(position.head.fields.earliest_next_time)
            return
        self._link_count = len(self._channel.port.get_live_peers())
        # A single link fails more often than the sequencer does.
        uses_short_timeout = self._link_count > 1
        # A slow mesh would otherwise fork again in every round.
        uses_short_timeout &= position.arrival_time - self._last_election_time > self._timeout.rounds
        uses_short_timeout &= self._timeout.rounds < ELECTION.flapping_timeout_rounds
        if uses_short_timeout and position.holder_depth <= 1 and position.depth <= 2 and successor is None:
            due_time = max(start_time, round_start) + ELECTION.failover_timeout_rounds
            self.schedule_at(due_time, ELECTION.failover_jitter_rounds)
        elif uses_short_timeout and position.holder_depth <= 2:
            self.schedule_at(start_time + ELECTION.backup_timeout_rounds, 1.0)
        else:
            self.schedule_at(start_time, 1.0)
            self._awaited_position = position
        self._hop_count = position.depth
