"""A substitute for the RETAINED candidate of a node that has lost its disk during a rollout.

The other holders name the logs that they serve. If one of the node's `earlier_fleets` defines such an encoder, the node
trains it alone, from its initial weights. No weights and no definition come from a peer. A node that reaches no holder
tries the latest earlier definition.
"""

import logging
import math
from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

import msgspec
from msgspec import structs

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.state import EncoderUpdate, ModelState, TrainingPlan, TrainingResult
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import (
    ModelDefinition,
    apply_definition,
    compute_encoder_digest,
    describe_model,
    get_log_ids,
)
from sheafmesh.node.local_model import LOCAL, SharedRound, count_earned_updates
from sheafmesh.node.retained_model import RetainedModel
from sheafmesh.node.saved_model import SavedModel

# A substitute that is far from trained asks for this many times the usual steps, which the round's length limits.
_STEP_COUNT_FACTOR = 5
# A node with fewer labels than this depends on a log that has learned from this many times as many.
_SUFFICIENT_LABEL_COUNT = 200
_LOG_EVIDENCE_FACTOR = 2

_logger = logging.getLogger(__name__)


class ServedLogs(NamedTuple):
    """The logs that other holders serve. `is_incomplete` if the node has peers, but reaches no holder of a sensor."""

    log_ids: Collection[int] = ()
    is_incomplete: bool = False


def estimate_substitute_loss(shared: SharedRound) -> float:
    """Return the points that a node which depends on its logs must expect to lose by training alone, or else 0."""
    counts = {sensor: shared.buffer.count_distinct_samples(sensor) for sensor in shared.plan.evidence}
    depends_on_logs = all(
        count < _SUFFICIENT_LABEL_COUNT and shared.plan.evidence[sensor].learned >= _LOG_EVIDENCE_FACTOR * count
        for sensor, count in counts.items()
    )
    return 100 / math.sqrt(max([1, *counts.values()])) if depends_on_logs else 0.0


class SubstituteModel(RetainedModel):
    """A RETAINED candidate whose encoders train. Its samples earn updates as those of LOCAL do."""

    def __init__(self, config: NodeConfig, records: Mapping[str, bytes]) -> None:
        super().__init__(config, records)
        progress = msgspec.msgpack.decode(records[checkpoint.SUBSTITUTE_PROGRESS_RECORD], type=tuple[float, int])
        self._due_update_count, self._granted_row_count = progress
        self._round = checkpoint.decode_retained_model(records).round
        self._updates: Mapping[str, EncoderUpdate] = {}

    def fit_heads(self, shared: SharedRound, evidence: Mapping[str, int]) -> TrainingResult:
        """Apply the last round's update first."""
        stepped = {sensor: self._model.encoders[sensor] + update.delta for sensor, update in self._updates.items()}
        self._model = replace(self._model, encoders={**self._model.encoders, **stepped})
        result = super().fit_heads(shared, evidence)
        self._updates = result.updates if result.model.private else {}
        self._due_update_count -= bool(self._updates)
        return result

    def encode_records(self) -> dict[str, bytes]:
        progress = msgspec.msgpack.encode((self._due_update_count, self._granted_row_count))
        saved = SavedModel.create(self._round, self.definition, ModelState(self._model.encoders, {}))
        records = super().encode_records() | checkpoint.encode_retained_model(saved, b"")
        return records | {checkpoint.SUBSTITUTE_PROGRESS_RECORD: progress}

    def _plan_round(self, buffer: SampleBuffer, evidence: Mapping[str, int]) -> TrainingPlan:
        """A withdrawn row counts as a new one, in addition to the row that a deletion removes."""
        row_count, earned_count = len(buffer.samples), count_earned_updates(len(buffer.samples))
        granted_row_count = row_count + 2 * buffer.withdrawn_row_count
        new_fraction = max(granted_row_count - self._granted_row_count, 0) / max(row_count, 1)
        self._due_update_count = min(self._due_update_count + new_fraction * earned_count, earned_count)
        self._granted_row_count = granted_row_count
        factor = _STEP_COUNT_FACTOR if self._due_update_count > LOCAL.min_update_count else 1
        return TrainingPlan(step_count=factor * STEPS.step_count, is_frozen=self._due_update_count < 1)


class SubstituteFinder:
    """Only the worker thread calls it. `model` is the latest result of `find_model`."""

    def __init__(self, config: NodeConfig, digests: Mapping[str, str]) -> None:
        self._config, self._log_ids = config, set(get_log_ids(digests).values())
        self.model: SubstituteModel | None = None

    def find_model(self, served: ServedLogs, round_number: int) -> tuple[SubstituteModel, bool] | None:
        """Return a substitute if an earlier definition applies, and whether other holders are known to serve that."""
        other_ids = set(served.log_ids) - self._log_ids
        definitions = self._earlier_definitions if other_ids or served.is_incomplete else []
        attested = [item for item in definitions if other_ids & set(get_log_ids(item.digests).values())]
        definition = next(iter(attested or (definitions if served.is_incomplete else ())), None)
        if definition is None or set(get_log_ids(definition.digests).values()) <= self._log_ids:
            return None
        if self.model is None or self.model.definition.digests != definition.digests:
            weights = checkpoint.get_initial_weights(apply_definition(self._config, definition))
            saved = SavedModel.create(round_number, definition, ModelState(weights, {}))
            progress = {checkpoint.SUBSTITUTE_PROGRESS_RECORD: msgspec.msgpack.encode((0.0, 0))}
            self.model = SubstituteModel(self._config, checkpoint.encode_retained_model(saved, b"") | progress)
        return self.model, bool(attested)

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
