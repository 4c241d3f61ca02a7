"""Compares the served model with the baseline, on rows that neither has trained on.

The baseline is fitted only in some rounds, and a model that has seen a drive's latest frames predicts the next ones
better. So each baseline is paired with the served model that was fitted on the same rows, and both predict the later
rows, up to a limit, until the next pair.
"""

from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from math import hypot
from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.control.figures import GAIN_SIGNS
from sheafmesh.data.buffer import TrainingRows
from sheafmesh.model.failures import EncoderError
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState, RowIndices
from sheafmesh.node.results.estimates import assign_groups, create_estimate, estimate_mean
from sheafmesh.node.results.status import Estimate
from sheafmesh.serving.outcomes import (
    COVERAGE,
    POWER_LOSS,
    SET_SIZE,
    BeamSetReplay,
    RowFigures,
    find_calibrating_rows,
    tally_rows,
)
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import SCORE_METRIC, Task, find_labelled_rows, get_tasks
from sheafmesh.tasks.beam.task import BeamTask

MAX_ROUND_ROW_COUNT = 16
MAX_PAIR_ROW_COUNT = 64
MAX_WINDOW_ROW_COUNT = 512
MAX_WINDOW_ROUNDS = 2_160
MIN_WINDOW_ROW_COUNT = 8
MIN_SET_ROW_COUNT = 48  # The sizes of fewer sets mostly reflect the worst of the rows that first calibrated them.


class Comparison(NamedTuple):
    """By figure, the baseline's estimate and the gain over it. A positive gain means that the mesh is better."""

    alone: Mapping[str, Estimate] = {}
    gain: Mapping[str, Estimate] = {}


class _Block(NamedTuple):
    """One task's rows of one round. Each pair has the served model's values, and then the baseline's."""

    round: int
    labels: FloatArray
    predictions: tuple[FloatArray, FloatArray]
    figures: tuple[RowFigures, ...]


def mask_partial_sweeps(task: Task, labels: FloatArray) -> FloatArray:
    """The beams of a partial sweep follow the served model, so it would favour that model."""
    if not isinstance(task, BeamTask):
        return labels
    is_full = find_calibrating_rows(task.layout.select_sweeps(labels), includes_best_beam=False)
    masked = np.full_like(labels, np.nan)  # The comparison needs no peaks.
    np.copyto(
        masked[:, : task.layout.score_count],
        labels[:, : task.layout.score_count],
        where=is_full.repeat(task.beam_count, axis=1),
    )
    return masked


class ComparisonWindow:
    """Only the worker thread calls it. It holds labels, so its owner replaces it when any is withdrawn."""

    def __init__(self, config: NodeConfig) -> None:
        self._tasks, self._predictors = get_tasks(config), (Predictor(config), Predictor(config))
        self._blocks = {name: deque[_Block]() for name in self._tasks}
        layouts = {name: task.layout for name, task in self._tasks.items() if isinstance(task, BeamTask)}
        self._replays = {name: (BeamSetReplay(layout), BeamSetReplay(layout)) for name, layout in layouts.items()}
        self._models: tuple[ModelState, ModelState] | None = None
        self._predicted_row_count = 0

    def set_models(self, served: ModelState, baseline: ModelState) -> None:
        """Predict the next rows with this pair."""
        self._models, self._predicted_row_count = (served, baseline), 0

    @property
    def has_rows(self) -> bool:
        return any(self._blocks.values())

    def add_rows(
        self, round_number: int, rows: TrainingRows, new_rows: Mapping[str, RowIndices], max_row_count: int
    ) -> None:
        """Predict up to `max_row_count` of each task's `new_rows`, which index the buffer, with both models."""
        samples, keys, _ = rows.buffered
        selected = {}
        for name, indices in new_rows.items():
            indices = indices[find_labelled_rows(mask_partial_sweeps(self._tasks[name], samples.labels[name][indices]))]
            if len(indices):  # The keys are pseudo-random.
                selected[name] = np.sort(indices[keys[indices].argsort()[:max_row_count]])
        if not (self._models and selected):
            return
        all_indices = np.unique(np.concatenate(list(selected.values())))
        inputs = samples.select_rows(all_indices).inputs
        with suppress(EncoderError, ValueError):  # Such a model would not answer a request for these rows either.
            served, baseline = (
                predictor.predict_rows(model, inputs)
                for predictor, model in zip(self._predictors, self._models, strict=True)
            )
            for name in sorted(selected.keys() & served.keys() & baseline.keys()):
                positions = all_indices.searchsorted(selected[name])
                predictions = served[name][positions], baseline[name][positions]
                labels = mask_partial_sweeps(self._tasks[name], samples.labels[name][selected[name]])
                self._add_block(name, round_number, labels, predictions)
        self._predicted_row_count += len(all_indices)
        if self._predicted_row_count >= MAX_PAIR_ROW_COUNT:
            self._models = None

    def _add_block(
        self, name: str, round_number: int, labels: FloatArray, predictions: tuple[FloatArray, FloatArray]
    ) -> None:
        if not (is_finite := np.isfinite(predictions).all(axis=(0, 2))).any():
            return
        labels, predictions = labels[is_finite], (predictions[0][is_finite], predictions[1][is_finite])
        replays = zip(self._replays.get(name, ()), predictions, strict=False)
        figures = tuple(replay.replay_rows(scores, labels) for replay, scores in replays)
        blocks = self._blocks[name]
        blocks.append(_Block(round_number, labels, predictions, figures))
        row_count = sum(len(block.labels) for block in blocks)
        while row_count > MAX_WINDOW_ROW_COUNT:
            row_count -= len(blocks.popleft().labels)

    def compare_models(self, round_number: int) -> Comparison:
        """Return the estimates of the rows that are recent in this round."""
        for blocks in self._blocks.values():
            while blocks and abs(round_number - blocks[0].round) > MAX_WINDOW_ROUNDS:
                blocks.popleft()
        estimates = {figure: self._compare_beam_figure(figure) for figure in (POWER_LOSS, SET_SIZE, COVERAGE)}
        estimates = {SCORE_METRIC: self._compare_scores(), **estimates}
        known = {figure: (alone, gain) for figure, (alone, gain) in estimates.items() if alone and gain}
        return Comparison(
            {figure: alone for figure, (alone, _) in known.items()},
            {figure: gain for figure, (_, gain) in known.items()},
        )

    def _compare_beam_figure(self, figure: str) -> tuple[Estimate | None, Estimate | None]:
        round_numbers, alone, gains = [], [], []
        for block in sorted((block for name in self._replays for block in self._blocks[name]), key=lambda b: b.round):
            served, baseline = (figures[figure] for figures in block.figures)
            if tallies := tally_rows({"alone": baseline, "gain": GAIN_SIGNS[figure] * (served - baseline)}):
                round_numbers.append(block.round)
                alone.append(tallies["alone"])
                gains.append(tallies["gain"])
        min_row_count = MIN_WINDOW_ROW_COUNT if figure == POWER_LOSS else MIN_SET_ROW_COUNT
        if sum(tally.row_count for tally in gains) < min_row_count:
            return None, None
        return estimate_mean(figure, round_numbers, alone), estimate_mean(figure, round_numbers, gains)

    def _compare_scores(self) -> tuple[Estimate | None, Estimate | None]:
        """A node's score is the mean of those of its tasks that have one."""
        pairs = (_compare_task_scores(self._tasks[name], blocks) for name, blocks in self._blocks.items())
        known = [(alone, gain) for alone, gain in pairs if alone and gain]
        if not known:
            return None, None
        return _average_estimates([alone for alone, _ in known]), _average_estimates([gain for _, gain in known])


def _compare_task_scores(task: Task, blocks: deque[_Block]) -> tuple[Estimate | None, Estimate | None]:
    """A score such as F1 is no mean over rows, so each replicate is scored anew."""
    row_counts = [len(block.labels) for block in blocks]
    if sum(row_counts) < MIN_WINDOW_ROW_COUNT:
        return None, None
    labels = np.concatenate([block.labels for block in blocks])
    predictions = np.concatenate([block.predictions for block in blocks], axis=1)
    groups, task = assign_groups(np.repeat([block.round for block in blocks], row_counts)), task.bind_population(labels)
    served, baseline = np.array(
        [
            [task.compute_metrics(values[is_kept], labels[is_kept]).get(SCORE_METRIC, np.nan) for values in predictions]
            for is_kept in (groups != group for group in range(-1, groups[-1] + 1 if groups[-1] else 0))
        ]
    ).T
    row_count = task.count_scored_rows(predictions[0], labels)
    alone, gain = (
        create_estimate(SCORE_METRIC, float(scores[0]), scores[1:].tolist(), row_count)
        for scores in (baseline, served - baseline)
    )
    return alone, gain


def _average_estimates(estimates: list[Estimate]) -> Estimate:
    mean = sum(item.mean for item in estimates) / len(estimates)
    margin = hypot(*(item.margin for item in estimates)) / len(estimates)
    return Estimate(mean, margin, max(item.row_count for item in estimates))
