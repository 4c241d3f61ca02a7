"""A holder's weights, and the chain that its disk holds."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

from sheafmesh.sync.engine import SyncContext
from sheafmesh.sync.log.chain import Chain, Replay, replay_chain
from sheafmesh.sync.log.entry import GENESIS, EntryId
from sheafmesh.sync.log.kept_entry import KeptEntry
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.restore_points import (
    RestorePoints,
    decode_points,
    encode_point_changes,
    find_point,
    select_current_points,
)
from sheafmesh.sync.log.served import ServedState, StoredReplay, advance_served_state
from sheafmesh.sync.lowrank import FactorCodec


class HolderWeights:
    """`trained` is the newest entry's state in the last round, or None before the first. `served` is that round's.

    The node answers from `committed_entry`.
    """

    def __init__(self, sensor: str, context: SyncContext, codec: FactorCodec) -> None:
        self.trained: Replay | None = None
        self._sensor = sensor
        self._codec = codec
        self._initial_weights = context.initial_weights[sensor]
        self.served = self._stored = ServedState.decode(sensor, context.records)
        self.kept = KeptEntry(self.served)
        self.committed_entry = self.served.entry
        self._stored_points = decode_points(sensor, context.records)
        served_chain = self.served.chain.truncate_after(self.served.entry)
        self.stored_replay: StoredReplay | None = StoredReplay(served_chain, codec, self._initial_weights)
        """That of the disk at the start. It is None after the first commit."""

    @property
    def points(self) -> RestorePoints:
        return self.trained.points if self.trained else self._stored_points

    @property
    def trained_chain(self) -> Chain:
        return self.trained.chain if self.trained else self._stored.chain

    def start_replay(self, chain: Chain) -> Callable[[], Replay]:
        """Return the function, for the worker thread, that computes a round's weights from `chain`."""
        points, tip = self.points, self.trained_chain.tip
        if tip.hash not in chain.offsets and not chain.has_proven_ancestor(tip.id):
            points = tuple(point for point in points if chain.has_proven_ancestor(point.entry_id))
        return partial(self._replay_chain, chain, self.trained, points)

    def compute_served_state(self, chain: Chain, replay: Replay, round_number: float) -> ServedState:
        """Return what to serve in that round, given the `replay` of `chain`. Runs on the worker thread."""
        return advance_served_state(self.served, chain, replay, round_number, self._codec, self._initial_weights)

    def keep_point(self, replay: Replay, entry_id: EntryId) -> Replay:
        """Return `replay` with the present point `entry_id`, if it has only thinned that."""
        tip = replay.chain.tip
        points = select_current_points(tuple(item for item in self.points if item.entry_id == entry_id), tip)
        has_ancestor = replay.chain.has_proven_ancestor if self.has_lost_fork(replay) else replay.chain.has_ancestor
        if not points or find_point(replay.points, entry_id[2]) or not has_ancestor(entry_id):
            return replay
        return replace(replay, points=tuple(sorted(replay.points + points, key=lambda point: point.entry_index)))

    def has_lost_fork(self, replay: Replay) -> bool:
        """Return whether `replay` is on another branch than the last round's."""
        old, new = self.trained_chain.tip, replay.chain.tip
        return not old.is_in_term_of(new) and old.hash not in replay.chain.offsets

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record changes for the last round."""
        stored, self._stored = self._stored, self.kept.state
        stored_points, self._stored_points = self._stored_points, self.points
        point_changes = encode_point_changes(self._sensor, self.points, stored_points)
        return point_changes | self._stored.encode_changes(self._sensor, stored)

    def confirm_records(self) -> None:
        """Note that all results of `take_records` are durable."""
        self.committed_entry, self.stored_replay = self._stored.entry, None

    def take_deletion_records(self) -> dict[str, bytes | None]:
        """Return the record changes that leave the genesis chain."""
        point_changes = encode_point_changes(self._sensor, (), self._stored_points)
        return ServedState(Chain(), GENESIS).encode_changes(self._sensor, self._stored) | point_changes

    def _replay_stored_entry(self, chain: Chain) -> Replay | None:
        """Replay up to the stored served entry, from which both replays of the first round then continue."""
        if self.served.entry.hash not in chain.offsets or self.stored_replay is None:
            return None
        replay = self.stored_replay.compute_replay()
        if self.served.pending_entries:
            self.served = replace(self.served, replay=replay)
        return replay

    def _replay_chain(self, chain: Chain, previous: Replay | None, points: RestorePoints) -> Replay:
        """Repeat a replay from its snapshot if other holders differ from it, which repairs a transient fault.

        A holder has miscomputed if it still differs from a quorum, or in a dispute, without one, from itself.
        """
        previous = previous or self._replay_stored_entry(chain)
        replay = replay_chain(chain, previous, self._codec, self._initial_weights, points)
        tip = replay.chain.tip
        is_disputed = tip.fields.checks.is_disputed and tip.index % CHECKS.vote_interval == 0
        if not (replay.is_diverged or is_disputed):
            return replay
        repeated = replay_chain(chain, None, self._codec, self._initial_weights, points)
        if repeated.is_diverged:
            return replace(repeated, is_miscomputed=replay.is_confirmed or repeated.is_confirmed)
        is_different = repeated.replica.digest != replay.replica.digest
        return replace(
            repeated,
            is_confirmed=replay.is_confirmed or repeated.is_confirmed,
            is_repaired=replay.is_diverged or is_different,
            is_miscomputed=is_different and not replay.is_diverged,
        )
