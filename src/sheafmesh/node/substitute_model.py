"""A substitute for the RETAINED candidate of a node that has lost its disk during a rollout.

The other holders name the logs that they serve. If one of the node's `earlier_fleets` defines such an encoder, the node
fetches a snapshot of that log. Until it has one with enough evidence, it trains the encoder alone. No definition comes
from a peer. A node that reaches no holder tries the latest earlier definition.

A definition is *withdrawn* once the fleet has returned to one that preceded it. It is never a substitute.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.state import EncoderUpdate, LogEvidence, ModelState, TrainingPlan, TrainingResult
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import (
    ModelDefinition,
    apply_definition,
    get_log_ids,
    list_earlier_definitions,
)
from sheafmesh.node.local_model import (
    LOCAL,
    SharedRound,
    compute_sufficient_evidence,
    count_earned_updates,
    select_row_history,
)
from sheafmesh.node.retained_model import RetainedModel
from sheafmesh.node.saved_model import SavedModel
from sheafmesh.node.selection import (
    Candidate,
    LocalObservation,
    Selection,
    Source,
    compare_candidates,
    select_trained_source,
)
from sheafmesh.node.snapshot_transfer import LogSnapshot
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import get_tasks

# A substitute that is far from trained asks for this many times the usual steps, which the round's length limits.
_STEP_COUNT_FACTOR = 5
# A node with fewer labels than this depends on a log that has learned from this many times as many.
_SUFFICIENT_LABEL_COUNT = 200
_LOG_EVIDENCE_FACTOR = 2


class ServedLogs(NamedTuple):
    """The logs that other holders serve. `is_incomplete` if the node has peers, but reaches no holder of a sensor.

    `required_evidence` is, by sensor, that of an encoder that is as trained as their RETAINED one. The node has fetched
    `snapshots`, which are by log id.
    """

    log_ids: Collection[int] = ()
    is_incomplete: bool = False
    is_disk_outdated: bool = False
    required_evidence: Mapping[str, float] = {}
    snapshots: Mapping[int, LogSnapshot] = {}


def estimate_substitute_loss(shared: SharedRound) -> float:
    """Return the points that a node which depends on its logs must expect to lose by training alone, or else 0."""
    counts = {sensor: shared.buffer.count_distinct_samples(sensor) for sensor in shared.plan.evidence}
    depends_on_logs = all(
        count < _SUFFICIENT_LABEL_COUNT and shared.plan.evidence[sensor].learned >= _LOG_EVIDENCE_FACTOR * count
        for sensor, count in counts.items()
    )
    return 100 / math.sqrt(max([1, *counts.values()])) if depends_on_logs else 0.0


class _Progress(NamedTuple):
    """`is_better_alone` once training alone has scored better than the logs' weights."""

    due_update_count: float = 0.0
    granted_row_count: int = 0
    is_better_alone: bool = False


class SubstituteModel(RetainedModel):
    """A RETAINED candidate whose `trained_sensors` lack the weights of a log. Its samples earn updates as in LOCAL.

    When it takes a log's weights, a copy continues to train alone, and replaces them if it would as LOCAL.
    """

    def __init__(
        self, config: NodeConfig, records: Mapping[str, bytes], step_count_factor: int = _STEP_COUNT_FACTOR
    ) -> None:
        super().__init__(config, records)
        self._step_count_factor = step_count_factor
        progress = msgspec.msgpack.decode(records[checkpoint.SUBSTITUTE_PROGRESS_RECORD], type=_Progress)
        self._due_update_count, self._granted_row_count, self._is_better_alone = progress
        self._copy: SubstituteModel | None = None
        self._round = checkpoint.decode_retained_model(records).round
        self._updates: Mapping[str, EncoderUpdate] = {}
        self.trained_sensors = list(self._config.sensors)

    def fit_heads(self, shared: SharedRound, evidence: Mapping[str, int]) -> TrainingResult:
        """Apply the last round's update first."""
        stepped = {sensor: self._model.encoders[sensor] + update.delta for sensor, update in self._updates.items()}
        self._model = replace(self._model, encoders={**self._model.encoders, **stepped})
        result = super().fit_heads(shared, evidence)
        updates = result.updates if result.model.private else {}
        self._updates = {sensor: update for sensor, update in updates.items() if sensor in self.trained_sensors}
        self._due_update_count -= bool(updates)
        return self._compare_copy(self._copy, shared, result) if self._copy and result.model.private else result

    def _compare_copy(self, copy: "SubstituteModel", shared: SharedRound, result: TrainingResult) -> TrainingResult:
        """Return the better of `result` and the copy's next one. The copy ends when it wins or has no updates left."""
        alone = copy.fit_heads(shared, {})
        pair = [Candidate(Source.RETAINED, item.model, scored_rows=item.scored_rows) for item in (result, alone)]
        gain = compare_candidates(get_tasks(self._config), pair[0], pair[1])
        self._is_better_alone = select_trained_source(Selection(), LocalObservation(gain, False)) is Source.LOCAL
        if not self._is_better_alone:
            self._copy = copy if copy._due_update_count >= 1 else None
            return result
        self._model, self._trainer, self._updates, self._copy = copy._model, copy._trainer, copy._updates, None
        self._due_update_count, self.trained_sensors = copy._due_update_count, copy.trained_sensors
        self._load_sheaf(b"")
        return alone

    def encode_records(self) -> dict[str, bytes]:
        progress = msgspec.msgpack.encode((self._due_update_count, self._granted_row_count, self._is_better_alone))
        saved = SavedModel.create(self._round, self.definition, ModelState(self._model.encoders, {}))
        records = super().encode_records() | checkpoint.encode_retained_model(saved, self._sheaf_state)
        return records | {checkpoint.SUBSTITUTE_PROGRESS_RECORD: progress}

    def _is_replaceable(self, was_log_weaker: bool) -> bool:
        return not self._is_better_alone

    def _adopt_weights(self, sensor: str, weights: FloatArray, evidence: int) -> None:
        """Heads for weights that were trained alone start anew. Updates now train only private arrays."""
        if not self.adopted_evidence:
            self._copy = SubstituteModel(self._config, self.encode_records(), step_count_factor=1)
        super()._adopt_weights(sensor, weights, evidence)
        if sensor in self.trained_sensors:
            fusion = {key: array for key, array in self._model.private.items() if key == FUSION_KEY}
            self._model = replace(self._model, private=select_row_history(self._model.private) | fusion)
        self._updates, self._due_update_count = {}, max(self._due_update_count, LOCAL.min_update_count)

    def _plan_round(self, buffer: SampleBuffer, evidence: Mapping[str, int]) -> TrainingPlan:
        """A withdrawn row counts as a new one, in addition to the row that a deletion removes."""
        row_count, earned_count = len(buffer.samples), count_earned_updates(len(buffer.samples))
        granted_row_count = row_count + 2 * buffer.withdrawn_row_count
        new_fraction = max(granted_row_count - self._granted_row_count, 0) / max(row_count, 1)
        self._due_update_count = min(self._due_update_count + new_fraction * earned_count, earned_count)
        self._granted_row_count = granted_row_count
        self.trained_sensors = [
            sensor
            for sensor in self._config.sensors
            if self._is_better_alone
            or evidence.get(sensor, 0) < compute_sufficient_evidence(buffer.count_distinct_samples(sensor))
        ]
        if not self.trained_sensors:
            logs = {sensor: LogEvidence(count, count) for sensor, count in evidence.items()}
            return TrainingPlan(is_frozen=self._due_update_count < 1, has_outer_optimizer=True, evidence=logs)
        factor = self._step_count_factor if self._due_update_count > LOCAL.min_update_count else 1
        return TrainingPlan(step_count=factor * STEPS.step_count, is_frozen=self._due_update_count < 1)


class SubstituteFinder:
    """Only the worker thread calls it. `model` is the latest result of `find_model`."""

    def __init__(self, config: NodeConfig, digests: Mapping[str, str]) -> None:
        self._config, self._log_ids = config, set(get_log_ids(digests).values())
        self._digests = {sensor: digests[sensor] for sensor in config.sensors}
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
            progress = {checkpoint.SUBSTITUTE_PROGRESS_RECORD: msgspec.msgpack.encode(_Progress())}
            self.model = SubstituteModel(self._config, checkpoint.encode_retained_model(saved, b"") | progress)
        return self.model, bool(attested)

    @cached_property
    def _earlier_definitions(self) -> list[ModelDefinition]:
        """Those that are not withdrawn, latest first."""
        definitions, history = list_earlier_definitions(self._config), list[dict[str, str]]()
        for digests in (*(item.digests for item in reversed(definitions)), self._digests):
            history = history[: history.index(digests) + 1] if digests in history else [*history, digests]
        return [item for item in definitions if item.digests in history[:-1]]
