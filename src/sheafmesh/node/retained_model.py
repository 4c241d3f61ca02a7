"""The RETAINED candidate: the model that served before a discontinuity, with frozen encoders.

Its heads are refitted in every round, so that corrected labels take effect and it is scored on the same rows as the
other candidates. Its sheaf keeps the sections of that time, since the neighbours' new ones are in another space.
A rollout retains both halves of a blend. Encoders from a lost or outdated disk are replaced by a peer's snapshot of
their log.
"""

import logging
from collections.abc import Mapping
from dataclasses import replace
from math import inf

import msgspec
import numpy as np
import safetensors.numpy

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.kernel_head import STEPPED_KEY_PREFIX
from sheafmesh.model.state import LogEvidence, TrainingPlan, TrainingResult
from sheafmesh.model.stepped import are_steps_settling
from sheafmesh.model.trainer import Trainer, has_new_withdrawals
from sheafmesh.model.validation import ScoredRows, TaskScore, estimate_score
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import describe_model, get_log_ids
from sheafmesh.node.engines import STALKS
from sheafmesh.node.local_model import SharedRound, compute_sufficient_evidence
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.node.selection import SELECTION
from sheafmesh.node.snapshot_transfer import LogSnapshot
from sheafmesh.node.stored_logs import decode_log_snapshot
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task, get_tasks

_logger = logging.getLogger(__name__)


class RetainedModel:
    """Only the worker thread calls it. The constructor raises `ValueError` if an encoder can no longer be built.

    `blend` is the earlier half of a retained blend. `adopted_evidence` has the sensors whose weights it has replaced.
    It has no heads for `excluded_tasks`.
    """

    def __init__(self, config: NodeConfig, records: Mapping[str, bytes]) -> None:
        saved = msgspec.structs.replace(checkpoint.decode_whole_retained_model(records), blend=None)
        self._model = saved.restore_state(config)
        self._config = self._model.config or config
        self.definition = describe_model(self._config, saved.definition.digests)
        blend_records = checkpoint.select_blend_records(records)
        blend_config = msgspec.structs.replace(config, sensors=self._config.sensors)
        self.blend: RetainedModel | None = RetainedModel(blend_config, blend_records) if blend_records else None
        self.added_row_fraction = 1.0  # Of the samples. A row without the added sensors says nothing about them.
        self._added_sensors = [sensor for sensor in config.sensors if sensor not in self._config.sensors]
        # The first heads may hold sketches of samples that are deleted later, so only the latest ones are stored.
        fusion = {key: array for key, array in safetensors.numpy.load(saved.private).items() if key == FUSION_KEY}
        saved = msgspec.structs.replace(saved, private=encode_arrays(fusion))
        self._records = checkpoint.encode_retained_model(saved, b"")
        self._load_sheaf(records[checkpoint.RETAINED_SHEAF_RECORD])
        self._trainer: Trainer | None = None
        self._is_restored = False  # Whether it has returned from a backup without its stepped weights.
        self.adopted_evidence: dict[str, int] = {}
        self.excluded_tasks: tuple[str, ...] = ()

    def adopt_snapshots(
        self,
        snapshots: Mapping[int, LogSnapshot],
        own_digests: Mapping[str, str],
        shared: SharedRound,
        evidence: Mapping[str, int],
    ) -> None:
        """Take the weights of each of `snapshots`, by log id, that has learned more than the encoder's `evidence`.

        An encoder that the rollout leaves unchanged follows the node's own log, once it has under half of its evidence.
        """
        for sensor, _ in self.definition.digests.items() & own_digests.items():
            fraction = SELECTION.min_evidence_fraction if sensor in self.adopted_evidence else 0.5
            learned = round(log.learned) if (log := shared.plan.evidence.get(sensor)) else 0
            is_behind = {**evidence, **self.adopted_evidence}.get(sensor, 0) < fraction * learned
            if is_behind and self._is_improved_by(sensor, learned, shared, evidence):
                self._adopt_weights(sensor, shared.encoders[sensor], learned)
        for sensor, log_id in get_log_ids(self.definition.digests).items():
            snapshot = snapshots.get(log_id)
            if snapshot and self._is_improved_by(sensor, snapshot.evidence, shared, evidence):
                try:
                    weights, sheaf_state = decode_log_snapshot(self._config, sensor, snapshot)
                except ValueError as error:
                    _logger.warning("node %s has fetched an invalid %s snapshot: %s", self._config.id, sensor, error)
                else:
                    self._adopt_weights(sensor, weights, snapshot.evidence)
                    self._load_sheaf(sheaf_state)

    def fit_heads(self, shared: SharedRound, evidence: Mapping[str, int]) -> TrainingResult:
        """Return the model with heads for the round's samples. `evidence` is that behind its encoders."""
        buffer, plan = shared.buffer, self._plan_round(shared.buffer, {**evidence, **self.adopted_evidence})
        fractions = (buffer.count_distinct_samples(name) / max(len(buffer.samples), 1) for name in self._added_sensors)
        self.added_row_fraction = min([1.0, *fractions])
        self._trainer = self._trainer or Trainer(self._config, 0, buffer=buffer)
        self._sheaf.start_round(shared.round, {}, {})
        coupler = self._sheaf if self._sheaf_state else shared.coupler  # A former LOCAL has no sheaf.
        model = self._model
        result = self._trainer.train_round(model.encoders, model.private, coupler, plan, shared.neighbor_reports)
        private = {key: array for key, array in result.model.private.items() if key not in self.excluded_tasks}
        scored_rows = {task: rows for task, rows in result.scored_rows.items() if task not in self.excluded_tasks}
        self._model = replace(result.model, private=private, config=self._config)
        result = replace(result, model=self._model, scored_rows=scored_rows)
        if self.blend is None:
            return result
        other = self.blend.fit_heads(shared, evidence)
        scores, scored_rows = score_blend(get_tasks(self._config), result.scored_rows, other.scored_rows)
        model = replace(result.model, blend=replace(other.model, config=None))
        return replace(result, model=model, task_scores=scores, scored_rows=scored_rows)

    def encode_records(self) -> dict[str, bytes]:
        """Return the records from which the latest result of `fit_heads` is restored."""
        heads = msgspec.msgpack.encode((self.definition, encode_arrays(self._model.private)))
        blend_records = checkpoint.encode_blend_records(self.blend.encode_records()) if self.blend else {}
        return self._records | {checkpoint.RETAINED_PRIVATE_RECORD: heads} | blend_records

    def _load_sheaf(self, state: bytes) -> None:
        self._sheaf_state = self._records[checkpoint.RETAINED_SHEAF_RECORD] = state
        self._sheaf = Sheaf(self._config, STALKS[self._config.settings.sheaf.mode], state, 0, self._model.private)

    def _is_improved_by(self, sensor: str, offered: float, shared: SharedRound, evidence: Mapping[str, int]) -> bool:
        sufficient_evidence = compute_sufficient_evidence(shared.buffer.count_distinct_samples(sensor))
        own_evidence = {**evidence, **self.adopted_evidence}.get(sensor, 0)
        is_replaceable = self._is_replaceable(evidence.get(sensor, inf) < sufficient_evidence)
        return is_replaceable and offered >= sufficient_evidence and offered > own_evidence

    def _is_replaceable(self, was_log_weaker: bool) -> bool:
        """A former LOCAL that was chosen over a sufficient log has scored better than that."""
        return bool(self._sheaf_state) or was_log_weaker or bool(self.adopted_evidence)

    def _adopt_weights(self, sensor: str, weights: FloatArray, evidence: int) -> None:
        """The stepped weights and the earlier half of a blend belong to the replaced weights."""
        private = {key: array for key, array in self._model.private.items() if not key.startswith(STEPPED_KEY_PREFIX)}
        self._model = replace(self._model, encoders={**self._model.encoders, sensor: weights}, private=private)
        self.adopted_evidence[sensor], self.blend = evidence, None
        saved = checkpoint.decode_retained_model(self._records)
        encoders = encode_arrays(safetensors.numpy.load(saved.encoders) | {sensor: weights})
        saved = msgspec.structs.replace(saved, encoders=encoders)
        self._records = checkpoint.encode_retained_model(saved, self._sheaf_state)

    def _plan_round(self, buffer: SampleBuffer, evidence: Mapping[str, int]) -> TrainingPlan:
        logs = {sensor: LogEvidence(count, count) for sensor, count in evidence.items()}
        return TrainingPlan(is_frozen=not self._has_due_steps(buffer), evidence=logs)

    def _has_due_steps(self, buffer: SampleBuffer) -> bool:
        """After a withdrawal, the stepped weights start anew. A first round's are too distant, so more are averaged."""
        private = self._model.private
        if not private or has_new_withdrawals(private, buffer):
            return True
        return (self._is_restored or buffer.withdrawn_row_count > 0) and are_steps_settling(private)


def score_blend(
    tasks: Mapping[str, Task], first: Mapping[str, ScoredRows], second: Mapping[str, ScoredRows]
) -> tuple[dict[str, TaskScore], dict[str, ScoredRows]]:
    """Return the scores and the rows of an even blend of two models, from the mean of their predictions."""
    scored_rows = dict(first)
    for name in first.keys() & second.keys():
        rows, other = first[name], second[name]
        _, indices, other_indices = np.intersect1d(rows.numbers, other.numbers, return_indices=True)
        predictions = rows.predictions.copy()
        predictions[indices] = (predictions[indices] + other.predictions[other_indices]) / 2
        scored_rows[name] = rows._replace(predictions=predictions)
    scores = {name: score for name, rows in scored_rows.items() if (score := estimate_score(tasks[name], rows))}
    return scores, scored_rows
