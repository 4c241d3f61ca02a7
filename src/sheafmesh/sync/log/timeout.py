"""How long a node waits for the next entry before it concludes that it is partitioned.

The timeout follows the gaps that the node has observed between two entries of one term. Such a gap was an outage that
ended, so a node behind a flapping link waits for it instead of forking.
"""

from sheafmesh.sync.log.entry import Entry

MIN_PARTITION_TIMEOUT_ROUNDS = 5.0
# With its jitter, this is below the smallest reconvergence bound.
_MAX_PARTITION_TIMEOUT_ROUNDS = 11.0
# A longer gap was a partition, which says nothing about flapping.
_MAX_GAP_ROUNDS = 20.0
_GAP_MULTIPLE = 3.0
# What the timeout loses with each entry that arrives.
_DECAY_ROUNDS = 0.03
_MAX_TRACKED_TERM_COUNT = 4


class PartitionTimeout:
    """`rounds` is the present timeout."""

    def __init__(self) -> None:
        self.rounds = MIN_PARTITION_TIMEOUT_ROUNDS
        self._arrival_times: dict[tuple[int, str], float] = {}

    def record_arrival(self, head: Entry, time: float) -> None:
        """Take a new head from a neighbour."""
        gap = time - self._arrival_times.pop(head.term_id, time)
        self._arrival_times[head.term_id] = time
        if len(self._arrival_times) > _MAX_TRACKED_TERM_COUNT:
            del self._arrival_times[next(iter(self._arrival_times))]
        gap_timeout = min(_GAP_MULTIPLE * gap, _MAX_PARTITION_TIMEOUT_ROUNDS) if gap <= _MAX_GAP_ROUNDS else 0.0
        self.rounds = max(MIN_PARTITION_TIMEOUT_ROUNDS, self.rounds - _DECAY_ROUNDS, gap_timeout)

    def restore_minimum(self) -> None:
        """Return to the shortest timeout."""
        self.rounds = MIN_PARTITION_TIMEOUT_ROUNDS
