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
from sheafmesh.model.validation import ScoredRows, TaskScore, estimate_score
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import describe_model
from sheafmesh.node.engines import STALKS
from sheafmesh.node.local_model import SharedRound
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.tasks import Task, get_tasks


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

    def _plan_round(self, buffer: SampleBuffer, evidence: Mapping[str, int]) -> TrainingPlan:
        """After a deletion or a relabelling, one series of steps replaces the stepped weights."""
        logs = {sensor: LogEvidence(count, count) for sensor, count in evidence.items()}
        plan = TrainingPlan(is_frozen=buffer.withdrawn_row_count == self._withdrawn_row_count, evidence=logs)
        self._withdrawn_row_count = buffer.withdrawn_row_count
        return plan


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
