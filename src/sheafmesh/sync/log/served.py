"""The entry that a holder serves (`activation.py`), its weights, and its durable records.

The disk holds one chain, from the last snapshot up to the served entry on to the newest entry, and the served entry's
index. The served weights are a second replay of that chain, so their memory does not depend on the delay.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial
from math import inf
from threading import Lock

from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.factored import have_same_served_weights
from sheafmesh.sync.log.activation import get_activation_round, select_active_entry
from sheafmesh.sync.log.chain import Chain, Replay, replay_chain
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.parameters import ACTIVATION
from sheafmesh.sync.lowrank import FactorCodec


@dataclass(frozen=True, eq=False)
class ServedState:
    """`chain` contains the served `entry`, and ends at the newest one. `replay` is None until a job has computed it.

    The last two fields compare it with the previous job's state. `switch_time` is when all holders change to these
    weights, or None if they have not changed.
    """

    chain: Chain
    entry: Entry
    replay: Replay | None = None
    has_left_branch: bool = False
    switch_time: float | None = None

    @property
    def weights(self) -> FloatArray:
        assert self.replay is not None
        return self.replay.replica.served_weights

    @property
    def pending_entries(self) -> tuple[Entry, ...]:
        """The entries after the served one."""
        return self.chain.entries[self.chain.offsets[self.entry.hash] + 1 :]

    @property
    def first_common_round(self) -> float:
        """The round from which the others serve this entry or a later one. After a snapshot it can lie ahead."""
        return min(map(get_activation_round, (self.entry, *self.pending_entries)))

    def has_active_pending_entry(self, round_number: int) -> bool:
        """Return whether a job of `round_number` would serve a later entry of `chain`."""
        return any(get_activation_round(entry) <= round_number for entry in self.pending_entries)

    def encode_changes(self, sensor: str, stored: "ServedState") -> dict[str, bytes | None]:
        """Return the record changes that turn the `stored` state into this one."""
        changes = self.chain.encode_changes(sensor, stored.chain)
        if self._encode_index() != stored._encode_index():
            changes[_get_index_key(sensor)] = self._encode_index()
        return changes

    def _encode_index(self) -> bytes | None:
        return None if self.entry == self.chain.tip else str(self.entry.index).encode()

    @classmethod
    def decode(cls, sensor: str, records: Mapping[str, bytes]) -> "ServedState":
        """Return the state that `records` hold for `sensor`. Without an index, the newest entry is served."""
        chain = Chain.decode(sensor, records)
        index = int(records.get(_get_index_key(sensor), chain.tip.index))
        return cls(chain, chain.entries[index - chain.base.index])


class StoredReplay:
    """The replay of a stored served chain. The first job and the event loop share one computation of it.

    Its entries passed their checks before they were stored, so it compares only the last digest unless that differs.
    """

    def __init__(self, chain: Chain, codec: FactorCodec, initial_weights: FloatArray) -> None:
        self._replay_chain = partial(replay_chain, chain, None, codec, initial_weights, adds_points=False)
        indices = (entry.index for entry in chain.entries if entry.fields.parent_digest is not None)
        self._last_digest_index = max(indices, default=0)
        self._replay: Replay | None = None
        self._lock = Lock()

    def compute_replay(self) -> Replay:
        """Return the state at the chain's tip, without restore points."""
        with self._lock:
            if self._replay is None:
                replay = self._replay_chain(first_verified_index=self._last_digest_index)
                self._replay = self._replay_chain() if replay.rejected else replay
            return self._replay


def decode_served_chain(sensor: str, records: Mapping[str, bytes]) -> Chain:
    """Return the stored chain up to the entry that was served when `records` were committed."""
    state = ServedState.decode(sensor, records)
    return state.chain.truncate_after(state.entry)


def advance_served_state(
    previous: ServedState,
    chain: Chain,
    trained: Replay,
    round_number: float,
    codec: FactorCodec,
    initial_weights: FloatArray,
) -> ServedState:
    """Return the state for `round_number`, after a job has replayed `chain` into `trained`."""
    history = join_chains(previous.chain, chain.truncate_after(trained.chain.tip))
    previous_offset = history.offsets.get(previous.entry.hash)
    entries = history.entries[previous_offset or 0 :]
    # A resumed round serves its stored entry, which may precede one without a delay (`kept_entry.py`).
    entry = (
        entries[0]
        if round_number == -inf and previous_offset is not None
        else select_active_entry(entries, round_number)
    )
    if entry.index >= trained.chain.base.index:  # That job has already computed the snapshot.
        history = trained.chain
    start = None if trained.is_repaired else previous.replay
    replay = _replay_to_entry(history, entry, start, trained, codec, initial_weights)
    if replay is None:  # The newest weights are the only ones that a quorum has confirmed.
        history, entry, replay = trained.chain, trained.chain.tip, trained
    pending_entries = history.entries[history.offsets[entry.hash] + 1 :]
    has_changed = previous.replay is None or not have_same_served_weights(previous.replay.replica, replay.replica)
    return ServedState(
        Chain(replay.chain.entries + pending_entries, replay.chain.snapshot),
        entry,
        replay,
        has_left_branch=previous_offset is None and not previous.entry.is_in_term_of(entry),
        switch_time=_compute_switch_time(entry, round_number) if has_changed else None,
    )


def _compute_switch_time(entry: Entry, round_number: float) -> float:
    """The commit of a snapshot that is served before its activation does not wait for that."""
    activation_round = get_activation_round(entry)
    return activation_round + ACTIVATION.switch_phase if activation_round <= round_number else -inf


def join_chains(earlier: Chain, chain: Chain) -> Chain:
    """Return `chain` with the entries of `earlier` that precede it, unless there is a gap between both."""
    parent_offset = earlier.offsets.get(chain.base.fields.parent)
    if parent_offset is None:
        return chain
    return Chain(earlier.entries[: parent_offset + 1] + chain.entries, earlier.snapshot)


def _replay_to_entry(
    history: Chain,
    entry: Entry,
    start: Replay | None,
    trained: Replay,
    codec: FactorCodec,
    initial_weights: FloatArray,
) -> Replay | None:
    """Return the state after `entry`, or None if a replay from the snapshot also differs from a quorum's digest."""
    chain = history.truncate_after(entry)
    pending_entries = history.entries[len(chain.entries) :]
    if not any(map(_changes_weights, pending_entries)):
        return Replay(chain, trained.replica)
    expected_digest = pending_entries[0].fields.parent_digest
    for previous in (start, None) if start else (None,):
        replay = replay_chain(chain, previous, codec, initial_weights, trained.points, adds_points=False)
        if replay.rejected is None and expected_digest in (None, replay.replica.digest):
            return replay
    return None


def _changes_weights(entry: Entry) -> bool:
    """The start of a retraining does too, but is never pending."""
    return bool(entry.fields.factor) or entry.is_snapshot


def _get_index_key(sensor: str) -> str:
    return f"{sensor}/served_index"
