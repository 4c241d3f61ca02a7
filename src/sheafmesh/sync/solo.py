"""`encoder.sync=none`: each node trains its own copy of every encoder."""

from collections.abc import Callable, Mapping
from math import inf

import numpy as np

from sheafmesh.model.state import EncoderLayout, EncoderUpdate, TrainingPlan
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.engine import EncoderStatus, SyncContext


def encode_weight_records(weights: Mapping[str, FloatArray]) -> dict[str, bytes | None]:
    """Return the records that `SoloEngine.restore_weights` reads."""
    return {sensor: values.astype("<f4").tobytes() for sensor, values in weights.items()}


class SoloEngine:
    """Applies each local update as it is and exchanges nothing."""

    def __init__(self, context: SyncContext, time: float) -> None:
        self._weights = self.restore_weights(context.records, context.layouts, context.initial_weights)
        self._updates: Mapping[str, EncoderUpdate] = {}

    @staticmethod
    def restore_weights(
        records: Mapping[str, bytes], layouts: Mapping[str, EncoderLayout], initial_weights: Mapping[str, FloatArray]
    ) -> dict[str, FloatArray]:
        """Return the weights that were served when `records` were committed."""
        return {
            sensor: np.frombuffer(records[sensor], "<f4").copy() if sensor in records else weights
            for sensor, weights in initial_weights.items()
        }

    @staticmethod
    def get_minimum_budget_bytes(layouts: Mapping[str, EncoderLayout]) -> int:
        return 0

    def get_beacon(self, peer_id: str) -> bytes:
        return b""

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        raise ValueError("this node runs with encoder.sync=none")

    def get_timer(self) -> float:
        return inf

    def handle_timer(self, time: float) -> None:
        """This engine has no timers."""

    def get_training_time(self, round_number: int) -> float:
        return round_number

    def start_training(self, time: float, is_resumed: bool = False) -> Callable[[], Mapping[str, FloatArray]]:
        updates, self._updates = self._updates, {}

        def apply_updates() -> Mapping[str, FloatArray]:
            self._weights = self._weights | {
                sensor: self._weights[sensor] + updates[sensor].delta for sensor in updates
            }
            return self._weights

        return apply_updates

    def get_training_plan(self) -> TrainingPlan:
        return TrainingPlan()

    def finish_training(self, updates: Mapping[str, EncoderUpdate], time: float) -> None:
        self._updates = updates

    def take_records(self) -> dict[str, bytes | None]:
        return encode_weight_records(self._weights)

    def confirm_records(self) -> None:
        """Nothing waits for a commit."""

    def get_status(self) -> dict[str, EncoderStatus]:
        return {sensor: EncoderStatus(is_in_sync=False) for sensor in self._weights}
