"""The sequencer's decisions: when a holder takes the role, and what the next entry contains.

An election has no votes. A holder whose head has not been extended for a timeout appends an entry in a new term,
and the branch order settles the rest. Timeouts are short just below the sequencer, where a missing entry means that
it failed, and long elsewhere, where it usually means that a link is flapping.
"""

import random
from math import ceil, floor, log

from sheafmesh.sync.log.catchup import SNAPSHOT_REQUEST_SHARE
from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.messages import Survey
from sheafmesh.sync.log.store import MAX_SNAPSHOT_INTERVAL, ObjectStore
from sheafmesh.sync.log.sums import Part
from sheafmesh.sync.log.wave import Wave
from sheafmesh.sync.outer import build_entry_factor

BOOT_TIMEOUT_ROUNDS = 1.3
PARTITION_TIMEOUT_ROUNDS = 5.0
_BACKUP_TIMEOUT_ROUNDS = 3.0
_FAILOVER_TIMEOUT_ROUNDS = 1.15
_FAILOVER_JITTER_SHARE = 0.35

# A relay sends each modality's entry twice and its sum once. These are the bounds on one of those, in budgets.
_INITIAL_FACTOR_SHARE = 0.125
_MAX_FACTOR_SHARE = 0.125
_CATCH_UP_FACTOR_SHARE = 0.05
_MAX_LAGGING_SHARE = 0.1

_MIN_SNAPSHOT_INTERVAL = 4
_MIN_TERM_LENGTH = 3

# A holder's score as a sequencer is in tenths of a link.
_MAX_SCORE = 70
_HOP_SCORE = 4
_MIN_HANDOVER_GAIN = 18
_PLACEMENT_SMOOTHING = 0.3


class Placement:
    """Rates a holder as a sequencer: by its live links, and by the hops that the average contribution would save."""

    def __init__(self, peer_count: int) -> None:
        self._link_count = float(peer_count)
        self._saved_hops = 0.0

    def update(self, link_count: int, wave: Wave, holder_share: float) -> None:
        """Take one round's observation. `holder_share` of all holders are in this node's subtree."""
        if wave.head.index - wave.head.fields.term_start_index < _MIN_TERM_LENGTH:
            self._saved_hops = -wave.depth / 2
        self._link_count += _PLACEMENT_SMOOTHING * (link_count - self._link_count)
        self._saved_hops += _PLACEMENT_SMOOTHING * (wave.depth * (2 * holder_share - 1) - self._saved_hops)

    def get_link_score(self) -> int:
        return min(_MAX_SCORE, round(10 * self._link_count))

    def get_score(self) -> int:
        return self.get_link_score() + round(_HOP_SCORE * self._saved_hops)

    def draw_jitter(self, generator: random.Random) -> float:
        """Return a delay from 0 to 1 that is short for few holders, of any number, and only for well-linked ones."""
        random_part = max(0.0, 1 + log(1 - generator.random()) / 6)
        return (random_part + 1 - self.get_link_score() / _MAX_SCORE) / 2


def compute_append_time(wave: Wave, node_id: str, is_sequencer: bool, jitter: float) -> float:
    """Return when this holder appends an entry to the head of `wave`, unless another arrives first."""
    successor = wave.head.fields.successor
    round_start = floor(wave.arrival_time + 0.25)
    if node_id == successor or (is_sequencer and successor is None):
        return round_start + 1
    if wave.holder_depth <= 1 and wave.depth <= 2 and successor is None:
        return max(wave.arrival_time, round_start) + _FAILOVER_TIMEOUT_ROUNDS + _FAILOVER_JITTER_SHARE * jitter
    timeout = _BACKUP_TIMEOUT_ROUNDS if wave.holder_depth <= 2 else PARTITION_TIMEOUT_ROUNDS
    return wave.arrival_time + timeout + jitter


class EntryBuilder:
    """Builds one modality's entries. `modality_budget_bytes` is the budget divided by the number of modalities."""

    def __init__(self, node_id: str, store: ObjectStore, placement: Placement, modality_budget_bytes: float) -> None:
        self._placement = placement
        self._node_id = node_id
        self._store = store
        self._budget_bytes = modality_budget_bytes

    def build_entry(
        self, head: Entry, digest: int | None, is_new_term: bool, total: Part | None, survey: Survey, time: float
    ) -> Entry:
        """Return the entry after `head`, whose weights have `digest`, for the contributions `total`."""
        parent, index = head.fields, head.index + 1
        factor, weight = b"", 0
        if total is not None:
            basis = self._store.get_basis(head)
            factor = build_entry_factor(
                self._store.codec, total.values, total.weight, parent.cumulative_weight, basis, index
            )
            weight = total.weight
        term_start_index = index if is_new_term else parent.term_start_index
        is_term_established = index - term_start_index >= _MIN_TERM_LENGTH
        is_snapshot = self._is_snapshot_due(parent, survey, is_new_term)
        mean_contributor_count = (2 * parent.mean_contributor_count + (total.contributor_count if total else 0)) / 3
        mean_arrival = parent.mean_arrival
        if not is_new_term and survey.holder_count:
            mean_arrival = (mean_arrival + survey.arrival_sum // survey.holder_count) // 2
        fields = EntryFields(
            index=index,
            parent=head.hash,
            parent_digest=digest,
            round=floor(time),
            term=parent.term + is_new_term,
            term_start_index=term_start_index,
            sequencer=self._node_id,
            successor=_choose_successor(survey, self._placement.get_link_score()) if is_term_established else None,
            weight=weight,
            mean_contributor_count=ceil(mean_contributor_count),
            cumulative_weight=parent.cumulative_weight + weight + 1,
            snapshot_index=index if is_snapshot else parent.snapshot_index,
            logged_bytes=0 if is_snapshot else parent.logged_bytes + len(factor),
            next_factor_bytes=self._choose_factor_bytes(parent.next_factor_bytes, survey),
            mean_arrival=min(mean_arrival, 2**16 - 1),
            factor=factor,
        )
        return Entry.create(fields)

    def _is_snapshot_due(self, parent: EntryFields, survey: Survey, is_new_term: bool) -> bool:
        """A new term often loses to another, and a holder cannot revert past a snapshot, so it takes one late."""
        interval = parent.index + 1 - parent.snapshot_index
        if is_new_term:
            return interval >= MAX_SNAPSHOT_INTERVAL + _MIN_TERM_LENGTH
        is_worthwhile = parent.logged_bytes >= SNAPSHOT_REQUEST_SHARE * self._store.snapshot_bytes
        is_granted = survey.needs_snapshot and interval >= _MIN_SNAPSHOT_INTERVAL * (1 if is_worthwhile else 3)
        return is_granted or interval >= MAX_SNAPSHOT_INTERVAL

    def _choose_factor_bytes(self, previous_bytes: int, survey: Survey) -> int:
        """Shrink entries quickly while relays are overloaded or many holders catch up, and grow them slowly."""
        factor_bytes = previous_bytes or _INITIAL_FACTOR_SHARE * self._budget_bytes
        if survey.is_overloaded:
            factor_bytes *= 0.85
        elif survey.lagging_count > _MAX_LAGGING_SHARE * survey.holder_count:
            factor_bytes = max(0.6 * factor_bytes, min(factor_bytes, _CATCH_UP_FACTOR_SHARE * self._budget_bytes))
        else:
            factor_bytes += 0.02 * self._budget_bytes
        return max(self._store.codec.minimum_bytes, int(min(factor_bytes, _MAX_FACTOR_SHARE * self._budget_bytes)))


def _choose_successor(survey: Survey, own_score: int) -> str | None:
    score, node_id = survey.best_holder or (own_score, None)
    return node_id if score >= own_score + _MIN_HANDOVER_GAIN else None
