"""The RETAINED candidate: the model that served before a discontinuity, with frozen encoders.

Its heads are refitted in every round, so that corrected labels take effect and it is scored on the same rows as the
other candidates. Its sheaf keeps the sections of that time, since the neighbours' new ones are in another space.
A rollout retains both halves of a blend.
"""

from collections.abc import Mapping
from dataclasses import replace

import msgspec
import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.state import LogEvidence, TrainingPlan, TrainingResult
from sheafmesh.model.trainer import Trainer
from sheafmesh.model.validation import estimate_score
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import describe_model
from sheafmesh.node.engines import STALKS
from sheafmesh.node.local_model import SharedRound
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.tasks import get_tasks


class RetainedModel:
    """Only the worker thread calls it. The constructor raises `ValueError` if an encoder can no longer be built.

    `blend` is the earlier half of a retained blend.
    """

    def __init__(self, config: NodeConfig, records: Mapping[str, bytes]) -> None:
        saved = msgspec.structs.replace(checkpoint.decode_retained_model(records), blend=None)
        self._model = saved.restore_state(config)
        self._config = self._model.config or config
        self.definition = describe_model(self._config, saved.definition.digests)
        blend_records = checkpoint.select_blend_records(records)
        self.blend: RetainedModel | None = RetainedModel(config, blend_records) if blend_records else None
        self.added_row_fraction = 1.0  # Of the samples. A row without the added sensors says nothing about them.
        self._added_sensors = [sensor for sensor in config.sensors if sensor not in self._config.sensors]
        self._sheaf_state = sheaf_state = records[checkpoint.RETAINED_SHEAF_RECORD]
        # The first heads may hold sketches of samples that are deleted later, so only the latest ones are stored.
        self._records = checkpoint.encode_retained_model(msgspec.structs.replace(saved, private=b""), sheaf_state)
        self._sheaf = Sheaf(self._config, STALKS[config.settings.sheaf.mode], sheaf_state, 0, self._model.private)
        self._trainer: Trainer | None = None
        self._withdrawn_row_count = 0

    def fit_heads(self, shared: SharedRound, evidence: Mapping[str, int]) -> TrainingResult:
        """Return the model with heads for the round's samples. `evidence` is that behind its encoders."""
        buffer, plan = shared.buffer, self._plan_round(shared.buffer, evidence)
        fractions = (buffer.count_distinct_samples(name) / max(len(buffer.samples), 1) for name in self._added_sensors)
        self.added_row_fraction = min([1.0, *fractions])
        self._trainer = self._trainer or Trainer(self._config, 0, buffer=buffer)
        self._sheaf.start_round(shared.round, {}, {})
        coupler = self._sheaf if self._sheaf_state else shared.coupler  # A former LOCAL has no sheaf.
        model = self._model
        result = self._trainer.train_round(model.encoders, model.private, coupler, plan, shared.neighbor_reports)
        self._model = replace(result.model, config=self._config)
        result = replace(result, model=self._model)
        return self._blend_results(result, self.blend.fit_heads(shared, evidence)) if self.blend else result

    def encode_records(self) -> dict[str, bytes]:
        """Return the records from which the latest result of `fit_heads` is restored."""
        heads = msgspec.msgpack.encode((self.definition, encode_arrays(self._model.private)))
        blend_records = checkpoint.encode_blend_records(self.blend.encode_records()) if self.blend else {}
        return self._records | {checkpoint.RETAINED_PRIVATE_RECORD: heads} | blend_records

    def _plan_round(self, buffer: SampleBuffer, evidence: Mapping[str, int]) -> TrainingPlan:
        """After a deletion or a relabelling, one series of steps replaces the stepped weights."""
        logs = {sensor: LogEvidence(count, count) for sensor, count in evidence.items()}
        plan = TrainingPlan(is_frozen=buffer.withdrawn_row_count == self._withdrawn_row_count, evidence=logs)
        self._withdrawn_row_count = buffer.withdrawn_row_count
        return plan

    def _blend_results(self, first: TrainingResult, second: TrainingResult) -> TrainingResult:
        """Return the even blend of two results, scored on the mean of their predictions."""
        tasks, scored_rows = get_tasks(self._config), dict(first.scored_rows)
        for name in scored_rows.keys() & second.scored_rows.keys():
            rows, other = scored_rows[name], second.scored_rows[name]
            _, indices, other_indices = np.intersect1d(rows.numbers, other.numbers, return_indices=True)
            predictions = rows.predictions.copy()
            predictions[indices] = (predictions[indices] + other.predictions[other_indices]) / 2
            scored_rows[name] = rows._replace(predictions=predictions)
        scores = {name: score for name, rows in scored_rows.items() if (score := estimate_score(tasks[name], rows))}
        model = replace(first.model, blend=replace(second.model, config=None))
        return replace(first, model=model, task_scores=scores, scored_rows=scored_rows)
