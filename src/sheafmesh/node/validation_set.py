"""Scores a node's models on the samples of its `validation_file`. It runs on the worker thread.

Invariant: those rows have negative numbers, so they never pair with stored samples.
"""

from collections.abc import Collection, Mapping
from dataclasses import replace

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.data.readings import find_present_readings
from sheafmesh.mixture.comparison import compute_residuals
from sheafmesh.mixture.selection import Case
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState, TrainingResult
from sheafmesh.model.validation import ALL_SENSORS, Residuals, ScoredRows, estimate_score
from sheafmesh.model.validation import PARAMETERS as VALIDATION
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import find_labelled_rows, get_tasks


class ValidationSet:
    """Has evenly spaced labelled rows of `batch`, as many as a round's embeddings may cost.

    `digests` are those of the current encoders.
    """

    def __init__(self, config: NodeConfig, batch: SampleBatch, digests: Mapping[str, str]) -> None:
        row_flops = sum(get_prototype(config.fleet, sensor).cost.flops for sensor in config.sensors)
        seconds = LIMITS.step_deadline_rounds * config.fleet.round_seconds
        row_count = max(int(seconds * LIMITS.nominal_flops_per_second / row_flops), LIMITS.min_step_rows)
        row_count, rows = min(row_count, VALIDATION.max_scored_row_count), np.zeros(0, np.intp)
        task_rows = [np.flatnonzero(find_labelled_rows(labels)) for labels in batch.labels.values()]
        for index, labelled in enumerate(sorted(task_rows, key=len)):  # Each task gets an equal part of what remains.
            remaining = np.setdiff1d(labelled, rows)
            count = min(len(remaining), (row_count - len(rows)) // (len(task_rows) - index))
            rows = np.union1d(rows, remaining[np.arange(count) * len(remaining) // max(count, 1)])
        self._batch, self._predictor, self._tasks = batch.select_rows(rows), Predictor(config), get_tasks(config)
        masks = {sensor: find_present_readings(readings) for sensor, readings in self._batch.inputs.items()}
        self._has_reading = {sensor: mask for sensor, mask in masks.items() if mask.any()}
        self._digests = digests
        self._replaced_digests: Mapping[str, str] | None = None

    def set_replaced_digests(self, digests: Mapping[str, str] | None) -> bool:
        """Take the encoders that an open rollout replaces, and return whether earlier results are now outdated."""
        has_changed, self._replaced_digests = digests != self._replaced_digests, digests
        return has_changed

    def score_result(self, result: TrainingResult) -> TrainingResult:
        """Return `result` with these rows in place of the held-out ones, for each task of which they have labels.

        In a rollout they also score each changed sensor alone. They compare the whole models only if they have every
        changed sensor, and one that the replaced model can use.
        """
        scores, scored_rows = dict(result.task_scores), dict(result.scored_rows)
        residuals = {task: dict(subsets) for task, subsets in result.residuals.items()}
        sensors, replaced = self._has_reading.keys(), self._replaced_digests or self._digests
        changed = {sensor for sensor, digest in self._digests.items() if replaced.get(sensor) != digest}
        is_comparable = changed <= sensors and not sensors.isdisjoint(replaced)
        single_sensors = sorted(changed & sensors & replaced.keys()) if len(self._digests) > 1 else []
        for subset in (ALL_SENSORS, *single_sensors):
            for name, rows in self._predict_rows(result.model, [subset] if subset else sensors).items():
                if not (score := estimate_score(self._tasks[name], rows)):
                    continue
                if subset or is_comparable:
                    values = compute_residuals(self._tasks[name], rows.labels, rows.predictions)
                    variance = float(np.nan_to_num(self._tasks[name].compute_targets(rows.labels)).var(axis=0).sum())
                    residuals.setdefault(name, {})[subset] = Residuals(rows.numbers, values, 1.0, variance)
                if not subset:
                    scores[name] = score
                    scored_rows |= {name: rows} if is_comparable else {}
        return replace(result, task_scores=scores, scored_rows=scored_rows, residuals=residuals)

    def _predict_rows(self, model: ModelState, sensors: Collection[str]) -> dict[str, ScoredRows]:
        """Return, by task, the labelled rows with a reading of `sensors` that `model` answers from those alone."""
        batch, results = self._batch, {}
        if not (inputs := {sensor: batch.inputs[sensor] for sensor in sensors if sensor in model.encoders}):
            return {}
        has_reading = np.any([self._has_reading[sensor] for sensor in sensors], axis=0)
        predictions = self._predictor.predict_rows(model, inputs)
        for name in predictions.keys() & batch.labels.keys():
            labels, outputs = batch.labels[name], predictions[name]
            rows = np.flatnonzero(has_reading & find_labelled_rows(labels) & find_labelled_rows(outputs))
            results[name] = ScoredRows(rows - len(batch), outputs[rows], labels[rows], rows >= 0, lag=1)
        return results


def list_validated_cases(result: TrainingResult) -> list[Case]:
    """Return the tasks and subsets of sensors whose residuals in `result` are from a `ValidationSet`."""
    return [
        (task, subset)
        for task, subsets in result.residuals.items()
        for subset, item in subsets.items()
        if (item.numbers < 0).any()
    ]
