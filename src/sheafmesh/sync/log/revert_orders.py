"""Spreads an operator's order to revert a log, which the fleet authority has signed.

A node sends each order to all neighbours with each new head until a head has applied it or a later one, so the order
also reaches a sequencer that was cut off, and the winner of a later fork. A branch applies only the latest order. The
earlier ones that it has missed limit the point that it takes if it lacks the ordered one.
"""

from math import floor
from operator import attrgetter

from sheafmesh.mesh.identity import encode_revert_claim, is_revert_signed
from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.messages import RevertOrder
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.state import LogState

_MAX_ORDER_COUNT = 16
_get_sort_key = attrgetter("round", "entry_id")


class RevertOrders:
    """One modality's latest `orders` at one node, the oldest first."""

    def __init__(self, authority_key: str, state: LogState, channel: Channel) -> None:
        self.orders: tuple[RevertOrder, ...] = ()
        self._authority_key = authority_key
        self._state = state
        self._channel = channel

    @property
    def latest(self) -> RevertOrder | None:
        return self.orders[-1] if self.orders else None

    def list_pending(self, time: float) -> list[RevertOrder]:
        """Return the orders after the one that the head has applied, without the expired ones."""
        min_round = max(self._state.position.head.fields.checks.order_round, time - CHECKS.order_lifetime_rounds)
        return [order for order in self.orders if order.round > min_round]

    def get_pending(self, time: float) -> RevertOrder | None:
        """Return the order that the head must apply."""
        return self.latest if self.list_pending(time) else None

    def get_overdue_round(self, time: float) -> int | None:
        """Return the round of a pending order that is older than `CHECKS.order_timeout_rounds`."""
        order = self.get_pending(time)
        return order.round if order and time > order.round + CHECKS.order_timeout_rounds else None

    def get_next_round(self, time: float) -> int:
        """Return the round for a new order, which must follow every order that this node knows of."""
        applied_round = self._state.position.head.fields.checks.order_round
        return max(floor(time), applied_round + 1, self.latest.round + 1 if self.latest else 0)

    def issue_order(self, order: RevertOrder, time: float) -> None:
        """Like `add_order` for the operator, who gets a `ValueError` for an order that would have no effect."""
        known_round = self.get_next_round(0) - 1
        min_round, max_round = max(known_round, floor(time) - CHECKS.order_lifetime_rounds), self.get_next_round(time)
        if order != self.latest and not min_round < order.round <= max_round:
            raise ValueError(f"order_round = {order.round} is outside {min_round + 1} to {max_round}")
        self.add_order(order, time)

    def add_order(self, order: RevertOrder, time: float) -> None:
        """Keep and spread `order` if it is new. Raise `RefusalError` if the authority did not sign it."""
        if _get_sort_key(order) in map(_get_sort_key, self.orders):
            return
        claim = encode_revert_claim(order.modality, order.round, order.entry_id)
        if not is_revert_signed(self._authority_key, claim, order.signature):
            raise RefusalError(
                "certificate", f"this fleet's authority_key did not sign the revert of round {order.round}"
            )
        self.orders = tuple(sorted((*self.orders, order), key=_get_sort_key)[-_MAX_ORDER_COUNT:])
        if order in self.orders:
            self.send_pending(time)

    def send_pending(self, time: float) -> None:
        """Send the pending orders to all neighbours."""
        for order in self.list_pending(time):
            for peer_id in self._channel.port.get_live_peers():
                self._channel.send_message(peer_id, order, time)
