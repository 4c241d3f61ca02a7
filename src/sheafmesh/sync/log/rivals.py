"""Ends a fork between branches that grow equally fast, and whose sequencers are over a round apart.

Near its own sequencer, each such branch has a later head than the other and so outranks it. The nodes between them
report the other branch's head, a *rival*, to their sequencer. That compares it with its own entry of the same round,
which gives the same result on both sides, however late the report is. The winner raises the order of its next entry, so
that even an old head of its branch outranks the loser's latest.
"""

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import GENESIS, Entry
from sheafmesh.sync.log.messages import Announcement, RivalReport
from sheafmesh.sync.log.parameters import ELECTION, FLOOD
from sheafmesh.sync.log.state import LogState
from sheafmesh.sync.log.store import ObjectStore, put_item


class Rivals:
    """One modality's reports at one node. Each rival head is passed on at most once."""

    def __init__(self, state: LogState, channel: Channel, store: ObjectStore) -> None:
        self._state = state
        self._channel = channel
        self._store = store
        self._round_ranges: dict[int, tuple[int, int]] = {}  # The first and last reported round, by term id.
        self._lasting_rival: Announcement | None = None
        self._lead_round = -1

    def observe_head(self, rival: Announcement, time: float) -> None:
        """Take a head that a neighbour has announced or reported, and pass it upstream if it is a rival."""
        position, head = self._state.position, self._state.position.head
        if (
            rival.term_id == head.term_id
            or self._store.order.is_preferred(rival.summary, head.summary)
            or (head.fields.is_broadcast and rival.entry_index == 1)  # Their origins decide, without a lead.
            or time > rival.round + ELECTION.lead_entry_count
        ):
            return
        first_round, last_round = self._round_ranges.get(rival.term_id, (rival.round, -1))
        if rival.round <= last_round or any(entry.term_id == rival.term_id for entry in self._list_recent_entries()):
            return
        put_item(self._round_ranges, rival.term_id, (first_round, rival.round), FLOOD.max_neighbor_count)
        if position.upstream:
            self._channel.send_message(position.upstream[0], RivalReport(rival.modality, rival), time)
        elif rival.round >= first_round + ELECTION.rival_rounds:
            self._lasting_rival = rival

    def take_missing_lead(self) -> int:
        """Return by how many entries' growth the sequencer must raise the order of its next entry."""
        rival, self._lasting_rival = self._lasting_rival, None
        if rival is None or rival.round <= self._lead_round:
            return 0
        entries = [entry for entry in self._list_recent_entries() if entry.fields.round <= rival.round]
        lead_count = sum(self._store.order.is_preferred(entry.summary, rival.summary) for entry in entries)
        if not 0 < lead_count < ELECTION.lead_entry_count:
            return 0
        self._lead_round = self._state.position.head.fields.round
        return ELECTION.lead_entry_count - lead_count

    def _list_recent_entries(self) -> list[Entry]:
        """Return the head and its cached ancestors, as far back as a comparison with a rival can reach."""
        entries = [self._state.position.head]
        while len(entries) < 2 * ELECTION.lead_entry_count and entries[-1] is not GENESIS:
            if (parent := self._store.get_header(entries[-1].fields.parent)) is None:
                break
            entries.append(parent)
        return entries
