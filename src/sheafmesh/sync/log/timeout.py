"""How long a node waits for the next entry before it concludes that it is partitioned.

The timeout follows the gaps that the node has observed between two entries of one term. Such a gap was an outage that
ended, so a node behind a flapping link waits for it instead of forking.

Pushed entries also cross a link that works in one direction only. So the timeout and the gaps count from the last time
at which the whole path from the sequencer is known to have worked in both.
"""

from sheafmesh.sync.log.parameters import ELECTION
from sheafmesh.sync.log.state import FloodPosition


class PartitionTimeout:
    """`rounds` is the present timeout."""

    def __init__(self) -> None:
        self.rounds = ELECTION.min_partition_timeout_rounds
        self._arrival_times: dict[int, float] = {}

    def get_remaining_rounds(self, position: FloodPosition) -> float:
        """Return how much of the timeout was left when the head arrived."""
        return max(self.rounds - position.one_way_rounds, ELECTION.backup_timeout_rounds)

    def record_arrival(self, position: FloodPosition) -> None:
        """Take a new head from a neighbour."""
        term_id, time = position.head.term_id, position.arrival_time
        gap = time - self._arrival_times.pop(term_id, time)
        self._arrival_times[term_id] = position.timeout_start_time - position.one_way_rounds
        if len(self._arrival_times) > ELECTION.max_tracked_term_count:
            del self._arrival_times[next(iter(self._arrival_times))]
        # No timeout would have outlasted a gap above the maximum, so that one was a partition.
        max_rounds = ELECTION.max_partition_timeout_rounds
        gap_timeout = min(ELECTION.gap_multiple * gap, max_rounds) if gap <= max_rounds else 0.0
        decayed_rounds = self.rounds - ELECTION.timeout_decay_rounds
        self.rounds = max(ELECTION.min_partition_timeout_rounds, decayed_rounds, gap_timeout)

    def restore_minimum(self) -> None:
        """Return to the shortest timeout."""
        self.rounds = ELECTION.min_partition_timeout_rounds
