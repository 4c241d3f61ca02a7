"""`encoder.sync=gossip`: the engine's schedule and its dispatch of messages.

Mixing time grows with the square of the overlay's diameter, so copies far apart never agree; see journal/gossip.md.
"""

import math
from collections.abc import Callable, Mapping

from sheafmesh.baselines.gossip import power
from sheafmesh.baselines.gossip.holder import Holder, Step, compute_wire_bytes
from sheafmesh.baselines.gossip.messages import Beacon, decode_message
from sheafmesh.baselines.gossip.router import Router
from sheafmesh.model.state import EncoderLayout, EncoderUpdate, TrainingPlan
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.engine import EncoderStatus, SyncContext
from sheafmesh.sync.solo import SoloEngine, encode_weight_records

# Fractions of a round.
_RETRANSMISSION_PHASE = 0.65
_CLOSING_PHASE = 0.9


class GossipEngine:
    """Gossips the encoders that the node holds, and relays for the others. The durable state is the weights alone."""

    def __init__(self, context: SyncContext, time: float) -> None:
        self._sensors = sorted(context.layouts)
        self._max_stale_rounds = context.config.fleet.max_stale_rounds
        self._router = Router(context)
        self._router.finish_round(time)
        weights = self.restore_weights(context.records, context.layouts, context.initial_weights)
        self._holders = {sensor: Holder(context, sensor, weights[sensor], self._router) for sensor in weights}
        self._steps: dict[str, Step] = {}
        self._time = time

    @staticmethod
    def restore_weights(
        records: Mapping[str, bytes], layouts: Mapping[str, EncoderLayout], initial_weights: Mapping[str, FloatArray]
    ) -> dict[str, FloatArray]:
        return SoloEngine.restore_weights(records, layouts, initial_weights)

    @staticmethod
    def get_minimum_budget_bytes(layouts: Mapping[str, EncoderLayout]) -> int:
        """Return the bytes for both directions of one link of each encoder at rank 1."""
        sizes = (power.list_mean_factor_bytes(layout)[0] for layout in layouts.values())
        return math.ceil(2 * sum(map(compute_wire_bytes, sizes)))

    def get_beacon(self, peer_id: str) -> bytes:
        return self._router.get_beacon()

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        message = decode_message(payload)
        if isinstance(message, Beacon):
            self._router.receive_beacon(peer_id, message)
            return
        self._router.verify_sensor_index(message.sensor_index)
        holder = self._holders.get(self._sensors[message.sensor_index])
        if holder is not None and message.destination == self._router.address:
            holder.receive_message(peer_id, message, math.floor(time))
        elif holder is None and abs(message.round - math.floor(time)) <= 1:
            self._router.forward_message(message)

    def get_timer(self) -> float:
        round_number = math.floor(self._time)
        times = (round_number + phase for phase in (_RETRANSMISSION_PHASE, _CLOSING_PHASE, 1 + _RETRANSMISSION_PHASE))
        return next(time for time in times if time > self._time)

    def handle_timer(self, time: float) -> None:
        is_due, self._time = time >= self.get_timer(), time
        if not is_due:
            return
        round_number = math.floor(time)
        if round_number + _RETRANSMISSION_PHASE <= time < round_number + _CLOSING_PHASE:
            for holder in self._holders.values():
                holder.request_retransmissions(round_number)
            return
        if time >= round_number + _CLOSING_PHASE:
            for holder in self._holders.values():
                holder.send_loss_notices(round_number)
        self._router.finish_round(time)

    def get_training_time(self, round_number: int) -> float:
        return round_number

    def start_training(self, time: float, is_resumed: bool = False) -> Callable[[], Mapping[str, FloatArray]]:
        functions = {sensor: holder.start_step(math.floor(time)) for sensor, holder in self._holders.items()}

        def compute_weights() -> Mapping[str, FloatArray]:
            self._steps = {sensor: compute_step() for sensor, compute_step in functions.items()}
            return {sensor: step.replica.served_weights for sensor, step in self._steps.items()}

        return compute_weights

    def get_training_plan(self) -> TrainingPlan:
        weights = {sensor: step.replica.weights for sensor, step in self._steps.items()}
        return TrainingPlan(weights, has_outer_optimizer=True)

    def finish_training(self, updates: Mapping[str, EncoderUpdate], time: float) -> None:
        steps, self._steps = self._steps, {}
        for sensor, step in steps.items():
            self._holders[sensor].finish_step(step, updates.get(sensor))

    def take_records(self) -> dict[str, bytes | None]:
        return encode_weight_records({sensor: item.replica.served_weights for sensor, item in self._holders.items()})

    def confirm_records(self) -> None:
        """Nothing waits for a commit."""

    def get_status(self) -> dict[str, EncoderStatus]:
        """Report an encoder as in sync while it has a recent exchange. That does not imply that its copies agree."""
        oldest_round = math.floor(self._time) - self._max_stale_rounds
        return {
            sensor: EncoderStatus(is_in_sync=holder.last_exchange_round >= oldest_round)
            for sensor, holder in self._holders.items()
        }
