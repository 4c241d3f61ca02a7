"""A substitute for the RETAINED candidate of a node that has lost its disk during a rollout.

The other holders name the logs that they serve. If one of the node's `earlier_fleets` defines such an encoder, the node
trains it alone, from its initial weights. No weights and no definition come from a peer. A node that reaches no holder
tries the latest earlier definition.
"""

import logging
from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

from msgspec import structs

from sheafmesh.config import NodeConfig
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.state import ModelState, TrainingPlan, TrainingResult
from sheafmesh.model.trainer import Trainer
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import (
    ModelDefinition,
    apply_definition,
    compute_encoder_digest,
    describe_model,
    get_log_ids,
)
from sheafmesh.node.local_model import SharedRound, count_earned_updates
from sheafmesh.node.saved_model import SavedModel

# With these, a node with 400 samples takes its updates within the smallest reconvergence bound.
_UPDATES_PER_ROUND = 5
# A node with fewer labels than this depends on a log that has learned from this many times as many.
_SUFFICIENT_LABEL_COUNT = 200
_LOG_EVIDENCE_FACTOR = 2

_logger = logging.getLogger(__name__)


class ServedLogs(NamedTuple):
    """The logs that other holders serve. `is_incomplete` if the node has peers, but reaches no holder of a sensor."""

    log_ids: Collection[int] = ()
    is_incomplete: bool = False


class SubstituteRound(NamedTuple):
    """The fitted model, its records as RETAINED, and whether other holders are known to serve its definition."""

    result: TrainingResult
    records: Mapping[str, bytes]
    is_attested: bool


def depends_on_logs(shared: SharedRound) -> bool:
    """Return whether a substitute must be expected to score far below the logs, whatever their definitions."""
    counts = {sensor: shared.buffer.count_distinct_samples(sensor) for sensor in shared.plan.evidence}
    return all(
        count < _SUFFICIENT_LABEL_COUNT and shared.plan.evidence[sensor].learned >= _LOG_EVIDENCE_FACTOR * count
        for sensor, count in counts.items()
    )


class SubstituteModel:
    """Only the worker thread calls it."""

    def __init__(self, config: NodeConfig, digests: Mapping[str, str]) -> None:
        self._config, self._log_ids = config, set(get_log_ids(digests).values())
        self._definition: ModelDefinition | None = None
        self._model = ModelState({}, {})
        self._trainer: Trainer | None = None
        self._update_count = 0

    def train_round(self, shared: SharedRound, served: ServedLogs) -> SubstituteRound | None:
        """Fit the heads and take the updates that are due. Return None if no earlier definition applies."""
        other_ids = set(served.log_ids) - self._log_ids
        definitions = self._earlier_definitions if other_ids or served.is_incomplete else []
        attested = [item for item in definitions if other_ids & set(get_log_ids(item.digests).values())]
        definition = next(iter(attested or (definitions if served.is_incomplete else ())), None)
        if definition is None or set(get_log_ids(definition.digests).values()) <= self._log_ids:
            return None
        if self._trainer is None or definition is not self._definition:
            config = apply_definition(self._config, definition)
            self._definition, self._update_count = definition, 0
            self._model = ModelState(checkpoint.get_initial_weights(config), {}, config)
            self._trainer = Trainer(config, 0, buffer=shared.buffer)
        is_trained = self._update_count >= count_earned_updates(len(shared.buffer.samples))
        plan, model = TrainingPlan(step_count=_UPDATES_PER_ROUND * STEPS.step_count, is_frozen=is_trained), self._model
        result = self._trainer.train_round(model.encoders, model.private, shared.coupler, plan, shared.neighbor_reports)
        if not result.model.private:
            return None
        stepped = {sensor: model.encoders[sensor] + update.delta for sensor, update in result.updates.items()}
        self._update_count += _UPDATES_PER_ROUND * bool(stepped)
        self._model = ModelState({**model.encoders, **stepped}, result.model.private, model.config)
        records = checkpoint.encode_retained_model(SavedModel.create(shared.round, definition, result.model), b"")
        result = replace(result, model=replace(result.model, config=model.config))
        return SubstituteRound(result, records, bool(attested))

    @cached_property
    def _earlier_definitions(self) -> list[ModelDefinition]:
        """Those that the node can build, latest first."""
        config, definitions = self._config, []
        for fleet in reversed(config.earlier_fleets):
            sensors = tuple(sensor for sensor in config.sensors if sensor in fleet.encoders)
            earlier = structs.replace(config, fleet=structs.replace(fleet, tasks=config.fleet.tasks), sensors=sensors)
            try:
                definition = describe_model(earlier, {name: compute_encoder_digest(fleet, name) for name in sensors})
                definitions.append(describe_model(apply_definition(config, definition), definition.digests))
            except (OSError, ValueError) as error:
                _logger.warning("node %s cannot use an earlier fleet definition: %s", config.id, error)
        return definitions
