"""How suitable a holder is as the sequencer, and to whom the sequencer hands its role.

The role goes to a well-linked, central holder. In a mesh so deep that no node receives most holders' sums in time, it
rotates among distant holders instead. journal/deep-meshes.md has the measurements.
"""

import random
from math import log

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import EntryFields
from sheafmesh.sync.log.flood import Wave
from sheafmesh.sync.log.route import is_beyond_horizon

# A term is this many entries old before its sequencer hands the role over.
MIN_TERM_LENGTH = 3
# In a fleet with a horizon, a handover loses the contributions to one entry.
_LARGE_FLEET_TERM_LENGTH = 8

# A holder's score as a sequencer is in tenths of a link.
MAX_LINK_SCORE = 70
_HOP_SCORE = 4
_SMOOTHING = 0.3

# In the units of `Candidate.get_score`.
_MIN_HANDOVER_GAIN = 18

# Where fewer than this share of the holders are within the horizon, the role moves after every few entries.
_ROTATION_SHARE = 0.33
# A successor that gets the entry by this phase appends the next one on time.
_LATEST_SUCCESSOR_PHASE = 0.7
_MIN_ROTATION_LINK_SCORE = 45
# A rotation's draw is far above every other score, and so fine that the holders' ids never break a tie.
_ROTATION_SCORE_OFFSET = 1_000_000
_ROTATION_SCORE_UNITS = 10_000


def _is_rotating(head: EntryFields) -> bool:
    """Return whether most holders are beyond the horizon, so that their data counts only if the sequencer moves."""
    return head.has_sufficient_contributors and head.mean_contributor_count < _ROTATION_SHARE * head.mean_holder_count


class Candidate:
    """One holder's smoothed link count and centrality."""

    def __init__(self, peer_count: int, channel: Channel, generator: random.Random) -> None:
        self._channel = channel
        self._generator = generator
        self._link_count = float(peer_count)
        self._saved_hops = 0.0
        self.label_count = 0

    def update_score(self, wave: Wave, holder_share: float) -> None:
        """Take one round's observation. `holder_share` of all holders are in this node's subtree."""
        if wave.head.index - wave.head.fields.term_start_index < MIN_TERM_LENGTH:
            self._saved_hops = -wave.depth / 2
        self._link_count += _SMOOTHING * (len(self._channel.port.get_live_peers()) - self._link_count)
        self._saved_hops += _SMOOTHING * (wave.depth * (2 * holder_share - 1) - self._saved_hops)

    def get_link_score(self) -> int:
        """Return the score for this holder's live links."""
        return min(MAX_LINK_SCORE, round(10 * self._link_count))

    def choose_successor(self, head: EntryFields, best_holder: tuple[int, str] | None) -> str | None:
        """Return the holder to which the entry after `head` hands the role, given the best score in the survey."""
        min_term_length = _LARGE_FLEET_TERM_LENGTH if head.has_sufficient_contributors else MIN_TERM_LENGTH
        if best_holder is None or head.index + 1 - head.term_start_index < min_term_length:
            return None
        return best_holder[1] if best_holder[0] >= self.get_link_score() + _MIN_HANDOVER_GAIN else None

    def get_score(self, wave: Wave) -> int:
        """Return the link score plus the hops that the average contribution would save, or a draw for a rotation."""
        is_in_range = is_beyond_horizon(wave) and wave.arrival_delay < _LATEST_SUCCESSOR_PHASE
        if _is_rotating(wave.head.fields) and is_in_range and self.get_link_score() >= _MIN_ROTATION_LINK_SCORE:
            return self.draw_rotation_score()
        return self.get_link_score() + round(_HOP_SCORE * self._saved_hops)

    def draw_rotation_score(self) -> int:
        """Return a Gumbel variate, which is the greatest with a probability proportional to `label_count`."""
        variate = log(1 + self.label_count) - log(self._generator.expovariate(1.0) or 1.0)
        return _ROTATION_SCORE_OFFSET + round(_ROTATION_SCORE_UNITS * variate)
