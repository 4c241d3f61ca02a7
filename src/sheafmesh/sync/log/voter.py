"""A holder's part of the tally, and its durable copy of the revert orders."""

from collections.abc import Mapping

import msgspec

from sheafmesh.model.state import EncoderUpdate, UpdateVerdict
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.engine import Fault
from sheafmesh.sync.log.chain import Replay
from sheafmesh.sync.log.messages import RevertOrder
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.ranges import compute_update_size
from sheafmesh.sync.log.relay import Relay
from sheafmesh.sync.log.restore_points import RestorePoints, find_point, select_current_points
from sheafmesh.sync.log.tally import DigestTally, OrderTarget, Revert, Tally, VoteTally, encode_size
from sheafmesh.sync.snapshot import decode_snapshot


class Voter:
    """A vote is repeated in every survey until the next one, so a lost survey delays a revert by one entry."""

    def __init__(self, sensor: str, records: Mapping[str, bytes], relay: Relay) -> None:
        self._relay = relay
        self._digests, self._votes = DigestTally(), VoteTally()
        self._size_level: int | None = None
        self._point_step_counts: dict[int, int] = {}  # By entry index, for the points that this process has seen.
        self._order_key, self._earlier_orders_key = f"{sensor}/revert", f"{sensor}/earlier_reverts"
        if record := records.get(self._order_key):
            earlier = records.get(self._earlier_orders_key)
            earlier_orders = msgspec.msgpack.decode(earlier, type=list[RevertOrder]) if earlier else []
            relay.revert_orders.orders = (*earlier_orders, msgspec.msgpack.decode(record, type=RevertOrder))
        self._stored_orders = relay.revert_orders.orders

    def load_good_weights(self, replay: Replay) -> FloatArray | None:
        """Return the weights of the good entry, if the holders vote on the tip. Runs on the worker thread."""
        tip = replay.chain.tip
        point = None if tip.index % CHECKS.vote_interval else find_point(replay.points, tip.fields.checks.good_index)
        return decode_snapshot(point.snapshot, self._relay.store.codec.layout).served_weights if point else None

    def record_round(self, replay: Replay, update: EncoderUpdate | None, time: float) -> None:
        """Take a round's weights and update, and count the checks that they have failed."""
        tip = replay.chain.tip
        self._digests = DigestTally.create(tip, replay.replica.digest)
        known = self._point_step_counts | {tip.index: tip.fields.progress.step_count}
        known.setdefault(tip.fields.checks.point_index, tip.fields.progress.step_count)
        indices = (point.entry_index for point in replay.points)
        self._point_step_counts = {index: known[index] for index in indices if index in known}
        if update is None:
            return
        self.record_update(update, time)
        if update.error_ratio is not None:
            freshness = tip.fields.progress.freshness
            self._votes = VoteTally.create(tip.index, update.error_ratio, update.label_count, freshness)

    def record_update(self, update: EncoderUpdate, time: float) -> None:
        """Take the size of an update and the verdict on it. One without a delta leaves those of the last."""
        if not len(update.delta):
            return
        size = compute_update_size(update.delta, self._relay.store.codec.layout)
        self._size_level = encode_size(size) if size else None
        self._relay.inspector.is_own_update_descending = update.is_descending
        if update.verdict is UpdateVerdict.FAULTY:
            self._relay.quarantine.record_failure(Fault.HARMFUL_UPDATE, time)

    def create_tally(self, points: RestorePoints, time: float) -> Tally:
        """Return the holder's votes. Those on entries that the head's branch lacks would displace the others'.

        `points` must be ancestors of the head.
        """
        head, order = self._relay.state.position.head, self._relay.revert_orders.get_pending(time)
        points = select_current_points(points, head)
        is_recent = 0 <= head.index - self._votes.entry_index < CHECKS.vote_interval
        pending = self._relay.revert_orders.list_pending(time)
        targets = [
            OrderTarget(order.round, point.round, point.entry_id)
            for point in points
            if order
            if point.entry_id == order.entry_id
            or all(point.round <= item.point_round and point.entry_index <= item.entry_id[2] for item in pending)
        ]
        return Tally(
            self._digests if self._digests.entry_key == (head.index, head.term_id) else DigestTally(),
            self._votes if is_recent and find_point(points, head.fields.checks.good_index) else VoteTally(),
            int(self._size_level is not None),
            self._size_level or 0,
            order.round if order and any(point.entry_id == order.entry_id for point in points) else 0,
            max(targets, default=None),
        )

    def create_revert(self, point_index: int, order_round: int = 0) -> Revert:
        """Return the revert to a restore point, with that point's step count if this process has seen it."""
        return Revert(point_index, order_round, self._point_step_counts.get(point_index))

    def take_records(self) -> dict[str, bytes | None]:
        """Return the records of the orders if those have changed."""
        stored, self._stored_orders = self._stored_orders, self._relay.revert_orders.orders
        if stored == self._stored_orders:
            return {}
        *earlier, latest = self._stored_orders
        return {
            self._order_key: msgspec.msgpack.encode(latest),
            self._earlier_orders_key: msgspec.msgpack.encode(earlier) if earlier else None,
        }
