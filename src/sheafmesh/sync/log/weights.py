"""A holder's weights, and the chain that its disk holds."""

from collections.abc import Callable
from functools import partial

from sheafmesh.sync.engine import SyncContext
from sheafmesh.sync.log.chain import Chain, Replay, replay_chain
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.restore_points import RestorePoints, decode_points, encode_point_changes
from sheafmesh.sync.lowrank import FactorCodec


class HolderWeights:
    """`trained` is the last round's state, or None before the first."""

    def __init__(self, sensor: str, context: SyncContext, codec: FactorCodec) -> None:
        self.trained: Replay | None = None
        self._sensor = sensor
        self._codec = codec
        self._initial_weights = context.initial_weights[sensor]
        self._stored_chain = Chain.decode(sensor, context.records)
        self._stored_points = decode_points(sensor, context.records)

    @property
    def points(self) -> RestorePoints:
        return self.trained.points if self.trained else self._stored_points

    @property
    def served_chain(self) -> Chain:
        return self.trained.chain if self.trained else self._stored_chain

    def start_replay(self, chain: Chain) -> Callable[[], Replay]:
        """Return the function, for the worker thread, that computes a round's weights from `chain`.

        In a dispute no majority tells which holder is wrong, so each repeats its replay, which ends a transient fault.
        """
        is_repeated = chain.tip.fields.checks.is_disputed and chain.tip.index % CHECKS.vote_interval == 0
        previous = None if is_repeated else self.trained
        return partial(replay_chain, chain, previous, self._codec, self._initial_weights, self.points)

    def has_lost_fork(self, replay: Replay) -> bool:
        """Return whether `replay` is on another branch than the last round's."""
        old, new = self.served_chain.tip, replay.chain.tip
        return not old.is_in_term_of(new) and old.hash not in replay.chain.offsets

    def take_records(self) -> dict[str, bytes | None]:
        """Return the record changes for the served chain."""
        stored_chain, self._stored_chain = self._stored_chain, self.served_chain
        stored_points, self._stored_points = self._stored_points, self.points
        point_changes = encode_point_changes(self._sensor, self.points, stored_points)
        return point_changes | self._stored_chain.encode_changes(self._sensor, stored_chain)

    def take_deletion_records(self) -> dict[str, bytes | None]:
        """Return the record changes that leave the genesis chain."""
        point_changes = encode_point_changes(self._sensor, (), self._stored_points)
        return Chain().encode_changes(self._sensor, self._stored_chain) | point_changes
