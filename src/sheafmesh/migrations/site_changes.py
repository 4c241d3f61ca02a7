"""Turns the corrections that a release before 0.6.0 had inferred into declarations, which an operator can withdraw.

Those releases stored no correction, but fitted their heads under it. So a correction was in force if the stored model
fails on some earlier samples, and answers them once their labels are shifted or their readings are rescaled.
"""

import logging
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.config.site_changes import SiteChange
from sheafmesh.data import retention
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.data.subsampling import subsample_rows
from sheafmesh.data.unit_conversion import convert_readings, plan_conversion
from sheafmesh.model.expert_head import EXPERTS
from sheafmesh.model.failures import EncoderError
from sheafmesh.model.kernel_head import get_kernel_prefix
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.storage.reader import StoreReader
from sheafmesh.storage.types import Checkpoint, FloatArray, SampleBatch
from sheafmesh.tasks import SCORE_METRIC, find_labelled_rows, get_tasks
from sheafmesh.tasks.drift.switches import find_best_paths

# The model answers the newest rows, and a sample of the others. That bounds the time of the first start.
NEWEST_ROW_COUNT = 128
OLDER_ROW_COUNT = 256
MIN_PERIOD_ROW_COUNT = 4
SWITCH_COST = 2.0  # In rows.
MIN_GAIN_POINTS = 30.0
MIN_UNIT_RATIO = 2.0

Indices = NDArray[np.intp]

_logger = logging.getLogger(__name__)


def list_inferred_changes(
    config: NodeConfig, checkpoint: Checkpoint | None, samples: SampleBatch, store: StoreReader
) -> list[LocatedChange]:
    """Return the changes under which the checkpoint's model was fitted. `samples` are from `load_training_samples`."""
    if checkpoint is None or len(samples) < 2 * MIN_PERIOD_ROW_COUNT:
        return []
    changes = []
    with suppress(ValueError, EncoderError):  # The model does not fit `config`, so the node will not serve it either.
        model = restore_model(config, checkpoint)
        expert_prefixes = tuple(get_kernel_prefix(task, EXPERTS) for task in config.tasks)
        if model and not any(key.startswith(expert_prefixes) for key in model.private):
            audit = _ModelAudit(config, model, samples)
            changes = list(audit.list_unit_changes())
            changes += audit.list_moves(max((item.first_sequence for item in changes), default=0))
    located = []
    for number, (change, first_sequence) in enumerate(changes, 1):
        arrival_time = store.load_arrival_time(first_sequence)
        change = SiteChange(id=f"upgrade-{number}", kind=change.kind, time=arrival_time, sensor=change.sensor)
        located.append(LocatedChange(change, first_sequence))
        message = (
            "node %s: the stored model follows a change (%s), which is now declared as %s; see `sheafmesh site list`"
        )
        _logger.warning(message, config.id, change.sensor or change.kind, change.id)
    return located


class _ModelAudit:
    """Compares a model's answers with the labels of the samples."""

    def __init__(self, config: NodeConfig, model: ModelState, samples: SampleBatch) -> None:
        rows, self._samples = retention.select_trainable_samples(config, samples)
        assert samples.sequences is not None
        self._sequences, self._tasks = samples.sequences[rows], get_tasks(config)
        self._model, self._predictor = model, Predictor(config)

    def list_moves(self, min_sequence: int) -> Iterator[LocatedChange]:
        """Find the best sequence of shifts from the model's answers to the labels from `min_sequence` on."""
        for name, task in self._tasks.items():
            rows = np.flatnonzero(find_labelled_rows(self._samples.labels[name]) & (self._sequences >= min_sequence))
            experts = task.create_experts(self._samples.labels[name][rows]) if len(rows) else None
            if experts is None or experts.shift_count < 2 or name not in self._model.private:
                continue
            rows = np.append(subsample_rows(rows[:-NEWEST_ROW_COUNT], OLDER_ROW_COUNT), rows[-NEWEST_ROW_COUNT:])
            labels, outputs = (
                self._samples.labels[name][rows],
                self._predict_rows(self._samples.select_rows(rows))[name],
            )
            outputs, shift_count = np.nan_to_num(outputs), experts.shift_count
            gains = experts.compute_gains(np.nan_to_num(task.compute_targets(labels)), outputs)[:, :shift_count]
            steps, costs = np.arange(len(rows))[None], np.full(shift_count, SWITCH_COST, np.float32)
            (shifts,) = find_best_paths(gains, steps, np.ones(steps.shape, np.float32), costs)
            shifted_outputs = experts.shift_targets(outputs, shifts)
            periods = np.split(steps[0], np.flatnonzero(np.diff(shifts)) + 1)
            are_moved = [
                len(period) >= MIN_PERIOD_ROW_COUNT
                and self._score_rows(name, shifted_outputs[period], labels[period])
                > self._score_rows(name, outputs[period], labels[period]) + MIN_GAIN_POINTS
                for period in periods
            ]
            while are_moved and are_moved[-1]:  # The model has not followed the newest labels.
                are_moved.pop()
            for index in range(1, len(are_moved)):
                if are_moved[index - 1] or are_moved[index]:
                    first_sequence = int(self._sequences[rows[periods[index][0]]])
                    yield LocatedChange(SiteChange(id="move", kind="antenna", time=0), first_sequence)

    def list_unit_changes(self) -> Iterator[LocatedChange]:
        """Test the largest step in the norm of each sensor's readings."""
        for sensor, sketches in retention.summarize_readings(self._samples.inputs).sketches.items():
            norms = np.linalg.norm(sketches, axis=1)
            rows = np.flatnonzero(norms > 0)
            if len(rows) < 2 * MIN_PERIOD_ROW_COUNT:
                continue
            levels = np.log(norms[rows])
            stop = _find_step(levels, levels.mean())
            stop = _find_step(levels, (np.median(levels[:stop]) + np.median(levels[stop:])) / 2)
            if abs(np.median(levels[:stop]) - np.median(levels[stop:])) < np.log(MIN_UNIT_RATIO):
                continue
            change = SiteChange(id="unit", kind="unit", time=0, sensor=sensor)
            located = LocatedChange(change, int(self._sequences[rows[stop]]))
            factor = plan_conversion(
                [located], self._sequences, sketches, list(self._samples.labels.values())
            ).current_factor
            earlier = self._samples.select_rows(subsample_rows(rows[:stop], OLDER_ROW_COUNT))
            stored = replace(earlier, inputs={sensor: earlier.inputs[sensor]})
            readings = convert_readings(earlier.inputs[sensor], np.full(len(earlier), 1 / factor))
            converted = replace(earlier, inputs={sensor: readings})
            if self._score_batch(converted) > self._score_batch(stored) + MIN_GAIN_POINTS:
                yield located

    def _predict_rows(self, batch: SampleBatch) -> dict[str, FloatArray]:
        return self._predictor.predict_rows(self._model, batch.inputs)

    def _score_batch(self, batch: SampleBatch) -> float:
        scores = [self._score_rows(name, item, batch.labels[name]) for name, item in self._predict_rows(batch).items()]
        return max(scores, default=0.0)

    def _score_rows(self, name: str, predictions: FloatArray, labels: FloatArray) -> float:
        rows = np.flatnonzero(find_labelled_rows(labels) & np.isfinite(predictions).all(axis=1))
        return (
            self._tasks[name].compute_metrics(predictions[rows], labels[rows]).get(SCORE_METRIC, 0.0)
            if len(rows)
            else 0.0
        )


def _find_step(levels: NDArray[np.float64], middle_level: np.floating) -> int:
    """Return the index that best separates the `levels` on one side of `middle_level` from those on the other."""
    sums = np.cumsum(levels - middle_level)
    return int(np.abs(2 * sums[:-1] - sums[-1]).argmax()) + 1
