"""When a node asks its upstream neighbours to announce their heads again, in case an announcement was lost.

A probe goes out once when the round's entry is late, and up to `_ELECTION_PROBE_COUNT` times before an election. The
first cannot replace the others, since a busy sequencer may append its entry after it.
"""

from math import inf

from sheafmesh.mesh.budget import Priority
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.flood import ANNOUNCEMENT_LIFETIME_ROUNDS, Wave
from sheafmesh.sync.log.messages import Probe

# An entry is late this many request timeouts after its usual delay, which one late entry raises only a little.
_LATE_TIMEOUTS = 3.0
_MAX_DELAY_INCREASE_ROUNDS = 0.03
# Among so few holders one that is late sets the disagreement, and the budget has room for probes from every node.
_MAX_SMALL_FLEET_HOLDER_COUNT = 16
_ELECTION_PROBE_COUNT = 3
_ANSWER_TIMEOUTS = 1.5


class Prober:
    """One modality's probes at one node. `late_time` is when `probe_if_late` next has work."""

    def __init__(self, modality: int, channel: Channel, wave: Wave) -> None:
        self.late_time = inf
        self._modality = modality
        self._channel = channel
        self._wave = wave
        self._usual_delay = inf
        self._remaining_election_probe_count = 0

    def start_wave(self, wave: Wave) -> None:
        """Schedule the probes for the entry after a new head."""
        previous, self._wave, fields = self._wave, wave, wave.head.fields
        self.late_time, self._remaining_election_probe_count = inf, 0
        if not wave.upstream:
            return
        self._remaining_election_probe_count = _ELECTION_PROBE_COUNT
        self._usual_delay = min(wave.arrival_delay, self._usual_delay + _MAX_DELAY_INCREASE_ROUNDS)
        # If every other neighbour fetches from this node, no second announcement makes up for a lost one.
        has_one_source = len(self._channel.port.get_live_peers()) <= len(previous.served_peers) + 1
        if has_one_source or 0 < fields.mean_holder_count <= _MAX_SMALL_FLEET_HOLDER_COUNT:
            self.late_time = fields.round + 1 + self._usual_delay + _LATE_TIMEOUTS * self._channel.compute_timeout(0)

    def probe_if_late(self, time: float) -> None:
        """Probe once if the next entry has not arrived by `late_time`."""
        if time >= self.late_time:
            self.late_time = inf
            self._send_probes(time)

    def probe_before_election(self, time: float) -> float | None:
        """Probe and return until when to wait for an answer, or return None if enough probes went unanswered."""
        if not self._remaining_election_probe_count:
            return None
        self._remaining_election_probe_count -= 1
        self._send_probes(time)
        return time + _ANSWER_TIMEOUTS * self._channel.compute_timeout(0)

    def _send_probes(self, time: float) -> None:
        for peer_id in self._wave.upstream:
            self._channel.send_message(
                peer_id, Probe(self._modality), Priority.CONTROL, time + ANNOUNCEMENT_LIFETIME_ROUNDS
            )
