"""The outer optimizer of encoders that a node trains on its own samples alone."""

from collections.abc import Collection, Mapping
from dataclasses import replace

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import get_encoder_layout
from sheafmesh.model.state import EncoderUpdate, TrainingPlan
from sheafmesh.node import checkpoint
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.log.entry_size import compute_max_factor_bytes, compute_modality_budget_bytes
from sheafmesh.sync.lossless import LosslessLog
from sheafmesh.sync.plan import compute_step_plan


class PrivateLogs:
    """Gives untrained encoders that replace all the logs a private log each, as those of a node without peers have.

    A log's first entries would erase trained weights. So other encoders, also restored ones, add their updates as is.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._logs: dict[str, LosslessLog] = {}

    def create_plan(
        self, weights: Mapping[str, FloatArray], replaced_sensors: Collection[str], is_frozen: bool = False
    ) -> TrainingPlan:
        """Return the plan for an update of the served `weights`."""
        fleet = self._config.fleet
        if any(weights.get(sensor) is not log.replica.served_weights for sensor, log in self._logs.items()):
            self._logs = {}
        if not (self._logs or is_frozen) and set(replaced_sensors) >= set(self._config.sensors):
            initial_weights = checkpoint.get_initial_weights(self._config)
            if all(np.array_equal(weights[sensor], values) for sensor, values in initial_weights.items()):
                entry_bytes = compute_max_factor_bytes(compute_modality_budget_bytes(fleet))
                self._logs = {
                    sensor: LosslessLog(get_encoder_layout(fleet, sensor), values, entry_bytes)
                    for sensor, values in weights.items()
                }
        if not self._logs or is_frozen:
            return TrainingPlan(
                is_frozen=is_frozen, unneeded_sensors=frozenset(self._config.sensors).difference(weights)
            )
        step_count = max(compute_step_plan(log.progress).local_step_count for log in self._logs.values())
        start_weights = {sensor: log.replica.weights for sensor, log in self._logs.items()}
        return TrainingPlan(start_weights, step_count, has_outer_optimizer=True, has_peers=False)

    def apply_updates(
        self, weights: Mapping[str, FloatArray], updates: Mapping[str, EncoderUpdate], row_count: int
    ) -> dict[str, FloatArray]:
        """Return the served weights after `updates`. All `row_count` rows count as labels, since none is released."""
        weights = dict(weights)
        for sensor in weights.keys() & updates.keys():
            if log := self._logs.get(sensor):
                log.append_entry({0: replace(updates[sensor], label_count=row_count)})
            weights[sensor] = log.replica.served_weights if log else weights[sensor] + updates[sensor].delta
        return weights
