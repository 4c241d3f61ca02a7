"""How long a node waits for the next entry before it concludes that it is partitioned.

The timeout follows the gaps that the node has observed between two entries of one term. Such a gap was an outage that
ended, so a node behind a flapping link waits for it instead of forking.
"""

from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.parameters import ELECTION


class PartitionTimeout:
    """`rounds` is the present timeout."""

    def __init__(self) -> None:
        self.rounds = ELECTION.min_partition_timeout_rounds
        self._arrival_times: dict[int, float] = {}

    def record_arrival(self, head: Entry, time: float) -> None:
        """Take a new head from a neighbour."""
        gap = time - self._arrival_times.pop(head.term_id, time)
        self._arrival_times[head.term_id] = time
        if len(self._arrival_times) > ELECTION.max_tracked_term_count:
            del self._arrival_times[next(iter(self._arrival_times))]
        gap_timeout = (
            min(ELECTION.gap_multiple * gap, ELECTION.max_partition_timeout_rounds)
            if gap <= ELECTION.max_gap_rounds
            else 0.0
        )
        self.rounds = max(
            ELECTION.min_partition_timeout_rounds, self.rounds - ELECTION.timeout_decay_rounds, gap_timeout
        )

    def restore_minimum(self) -> None:
        """Return to the shortest timeout."""
        self.rounds = ELECTION.min_partition_timeout_rounds
