"""The part of a round that concerns the tasks: changes of the site, the fit of the heads and their scores."""

import logging
from collections.abc import Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import TrainingRows
from sheafmesh.data.duplicates import find_possible_stops, locate_rows
from sheafmesh.model import site_tracking, validation
from sheafmesh.model.expert_head import EncodedExperts, encode_expert_head
from sheafmesh.model.heads import HeadCoupler
from sheafmesh.model.kernel_head import READINGS, SHARED, STEPPED, KernelContext, KernelFit
from sheafmesh.model.mixing import compute_readings_lead
from sheafmesh.model.novelty import NoveltyTracker
from sheafmesh.model.progress import PROGRESS_KEY, HeadProgress, advance_progress
from sheafmesh.model.sensor_choice import find_outranked_sensors, find_unfused_sensors, remove_sensors
from sheafmesh.model.served_head import ServedHead, fit_served_head
from sheafmesh.model.site_tracking import SiteState
from sheafmesh.model.subset_fitting import create_subset_rows, fit_subset_heads
from sheafmesh.model.subset_heads import encode_outranked_sensors
from sheafmesh.model.unlabelled_outputs import encode_unlabelled_outputs
from sheafmesh.model.validation import ALL_SENSORS, Residuals, ScoredRows, TaskScore, UnseenRows
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import SCORE_METRIC, Task, get_tasks
from sheafmesh.tasks.features import TaskFeatures

# A large node's updates carry little noise, so its new rows start to train in groups: a single one would stand out.
ROW_GROUP_SIZE = 32
MIN_GROUPED_ROW_COUNT = 256
# The newest arrivals do not train the encoders, which would overfit them before a head is scored or shifted on them.
MAX_UNTRAINED_ROW_COUNT = 8
MAX_UNTRAINED_FRACTION = 0.2
START_ROUND_COUNT = 32  # Young encoders need every row, so they train on all that arrive in these rounds.
# An update has full weight if the heads explain this fraction of the targets' variance on held-out rows,
# or if the served heads have this skill. They can predict labels whose features the shared encoder has discarded.
RELIABLE_EXPLAINED_VARIANCE = 0.4
MIN_RELIABILITY = 0.05
# A few scored rows cannot show that skill. So a task also counts as reliable, from not at all to fully over this range
# of standard errors, if the head on the readings has a lower error on all rows than that on the shared encoders.
READINGS_LEAD_RANGE = (1.0, 3.0)
# In `ModelState.private`: the newest fitted row's sequence, in two digits that float32 holds exactly.
LAST_SEQUENCE_KEY = "rows/last_sequence"
_SEQUENCE_BASE = 2**24

_logger = logging.getLogger(__name__)

_Block = tuple[slice, FloatArray]  # Fitted rows, and their outputs from the head without them.


class HeadResult(NamedTuple):
    """The heads to serve, and what the node reports about them. `task_scores` omits a task whose score is unknown."""

    heads: Mapping[str, FloatArray]
    reliability: float
    task_scores: Mapping[str, TaskScore]
    held_out_score: float | None
    scored_rows: Mapping[str, ScoredRows]
    residuals: Mapping[str, Mapping[str, Residuals]]
    site: SiteState
    novelty: float


class HeadTrainer:
    """Call `start_round` and then `fit_heads` in each round that has samples. Only the heads' arrays are durable."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._tasks = get_tasks(config)
        self._scorers = {name: _Scorer(config.id, name, task) for name, task in self._tasks.items()}
        self._site, self._round_count = SiteState(), 0
        self._rows: TrainingRows
        self._last_start_sequence = -1  # Of the rows that arrived within `START_ROUND_COUNT`.
        self._samples = SampleBatch({}, {})
        self._keys = np.zeros(0, np.uint64)
        self._scenes = self._stops = np.zeros(0, np.intp)
        self._is_held_out = self._is_untrained = np.zeros(0, np.bool_)
        self._first_arrival = 0
        self._readings_fits: dict[str, tuple[list[FloatArray], KernelFit | None]] = {}  # With the arrays behind each.
        self._experts: dict[str, EncodedExperts] = {}
        self.progress, self.novelty = HeadProgress(), NoveltyTracker()

    def start_round(
        self, training_rows: TrainingRows, private: Mapping[str, FloatArray], movement: float
    ) -> tuple[SampleBatch, NDArray[np.intp]]:
        """Return the samples after the declared moves, and the indices of the rows on which the encoders may train.

        `private` is empty until the node has a model. `movement` is the result of `stepped.measure_movement`.
        """
        samples, sequences, previous_rows = training_rows.samples, training_rows.sequences, self._site.rows
        first_row = training_rows.added_row_count - len(samples)
        rows = range(first_row, training_rows.added_row_count)
        # After a start or a replacement of all rows, none counts as an arrival.
        is_replaced, self._first_arrival = training_rows.replaced_row_count >= previous_rows.stop, len(samples)
        if rows != previous_rows:
            self._follow_rows(training_rows, rows, is_replaced)
        if not previous_rows and LAST_SEQUENCE_KEY in private:  # Later rows arrived while the node was stopped.
            high_digit, low_digit = map(int, private[LAST_SEQUENCE_KEY])
            known_rows = np.flatnonzero(sequences <= high_digit * _SEQUENCE_BASE + low_digit)
            self.novelty.follow_rows(known_rows, len(rows))
        self._rows, self._samples = training_rows, samples
        new_row_count = len(rows) if previous_rows and is_replaced else len(rows) - self._first_arrival
        self.progress = advance_progress(private, new_row_count / max(len(rows) - new_row_count, 1), movement)
        self._site = site_tracking.start_round(self._site, training_rows, rows, is_replaced)

        self._round_count += 1
        if self._round_count <= START_ROUND_COUNT:
            self._last_start_sequence = int(sequences.max())
        later_row_count = int(np.count_nonzero(sequences > self._last_start_sequence))
        untrained_row_count = min(later_row_count, MAX_UNTRAINED_ROW_COUNT, int(MAX_UNTRAINED_FRACTION * len(rows)))
        trained_row_count = len(samples) - untrained_row_count
        if trained_row_count >= MIN_GROUPED_ROW_COUNT:
            trained_row_count -= (first_row + trained_row_count) % ROW_GROUP_SIZE
        self._is_untrained = self._is_held_out | (np.arange(len(samples)) >= trained_row_count)
        return self._site.estimate.align_samples(samples, sequences), np.flatnonzero(~self._is_untrained)

    def _follow_rows(self, training_rows: TrainingRows, rows: range, is_replaced: bool) -> None:
        """Move what is known of the last round's rows to their new numbers `rows`."""
        indices = locate_rows(self._keys, training_rows.keys)
        self.novelty.follow_rows(indices, len(rows))
        for scorer in self._scorers.values():
            scorer.renumber_arrivals(
                self._site.rows.start, np.where(is_replaced | (indices < 0), -1, indices + rows.start)
            )
        if not is_replaced:
            self._first_arrival = int(indices.max(initial=-1)) + 1
        self._is_held_out = training_rows.is_held_out
        samples, self._keys, self._scenes, *_ = training_rows
        self._stops = find_possible_stops(samples, training_rows.sketches, training_rows.copy_counts)

    def fit_heads(
        self,
        task_features: Mapping[str, TaskFeatures],
        stepped_features: Mapping[str, TaskFeatures],
        subset_features: Mapping[str, TaskFeatures],
        coupler: HeadCoupler | None,
        context: KernelContext,
        fusion: FloatArray,
        site: SiteState | None = None,
    ) -> HeadResult:
        """Fit a head for each task of `task_features`, which come from encoders that predate this round's training.

        `subset_features` also have the older rows of each rare sensor.
        """
        self._site = site or site_tracking.update_estimate(self._site, self._tasks, task_features, self._rows, fusion)
        estimate, sequences = self._site.estimate, self._rows.sequences
        samples = estimate.align_samples(self._samples, sequences)
        labels = samples.labels
        context = context._replace(untrained_rows=np.flatnonzero(self._is_untrained), row_keys=self._keys)
        heads: dict[str, FloatArray] = {}
        errors, scores, scored_rows, residuals = np.zeros(2), {}, {}, {}
        last_repeats = np.full(len(samples), -1)
        row_errors, lead_fits = np.zeros(len(samples)), []
        np.maximum.at(last_repeats, self._scenes, np.arange(len(samples)))
        last_repeats[self._stops] = len(samples)  # Their omitted repeats lie outside every block.
        for name, features in task_features.items():
            rows, scorer = features.rows, self._scorers[name]
            sources, stepped = {SHARED: features}, stepped_features.get(name)
            if (
                stepped
                and np.array_equal(stepped.rows, rows)
                and stepped.find_readings().equal(features.find_readings())
            ):
                sources[STEPPED] = stepped
            is_unfused = find_unfused_sensors(self._tasks[name], features, labels[name][rows])
            heads |= encode_outranked_sensors(
                name,
                self._config.sensors,
                find_outranked_sensors(self._tasks[name], features, labels[name][rows], is_unfused),
            )
            sources = {source: remove_sensors(item, is_unfused, fusion) for source, item in sources.items()}
            features = sources[SHARED]
            problem = [labels[name][rows], features.layers[:, :, -1].numpy(), features.find_readings().numpy()]
            previous_problem, readings_fit = self._readings_fits.get(name, (problem, None))
            is_unchanged = all(map(partial(np.array_equal, equal_nan=True), problem, previous_problem))
            context = context._replace(readings_fit=readings_fit if is_unchanged else None)
            head = fit_served_head(self._config, name, sources, samples, coupler, context, is_unfused)
            self._readings_fits[name] = problem, head.kernels.get(READINGS)
            # Encoders that have learned from far fewer labels trail the readings because they are still untrained.
            if READINGS in head.kernels and 2 * context.encoder_label_count >= len(rows):
                lead_fits.append((head.fit, head.kernels[READINGS]))
            errors, heads = errors + head.fit.compute_errors(), heads | head.encode_arrays(name)
            if table := estimate.expert_tables.get(name):
                self._experts[name] = encode_expert_head(
                    name,
                    self._config.sensors,
                    table,
                    features,
                    sequences[rows],
                    head.calibration,
                    self._experts.get(name),
                )
                heads |= self._experts[name].arrays
            arrays, subsets = self._fit_subset_heads(
                name, head, rows, labels[name], subset_features[name], fusion, is_unfused
            )
            heads |= arrays | encode_unlabelled_outputs(name, self._tasks[name], labels[name][rows])
            row_errors[rows] += np.square(head.fit.held_out_outputs - head.fit.targets).sum(axis=1)
            held_out = validation.list_blocks(self._is_held_out[rows])
            blocks = [(block, head.predict_without_block(block)) for block in held_out]
            residuals[name] = self._select_residuals(head, rows, blocks, subsets)
            inputs = _ScoringInputs(head, rows + self._site.rows.start, last_repeats[rows] - rows, features)
            scorer.predict_arrivals(inputs, int(rows.searchsorted(self._first_arrival)), self._round_count)
            if scored := scorer.select_rows(inputs, blocks, labels[name], self._site.rows.start):
                scored_rows[name] = scored
                if score := scorer.estimate_score(scored, labels[name][rows]):
                    scores[name] = score
        unexplained_fraction = float(errors[0] / errors[1]) if errors[0] < errors[1] else 1.0
        explained_fraction = 1 - unexplained_fraction
        # Encoders without label evidence have discarded no features.
        if scores and context.encoder_label_count and explained_fraction < RELIABLE_EXPLAINED_VARIANCE:
            skills = [validation.estimate_skill(self._tasks[name], scored_rows[name], scores[name]) for name in scores]
            explained_fraction = max(explained_fraction, sum(skills) / len(residuals))
        reliability = explained_fraction / RELIABLE_EXPLAINED_VARIANCE
        if lead_fits and reliability < 1:
            lead_fractions = np.interp(
                [compute_readings_lead(*fits) for fits in lead_fits], READINGS_LEAD_RANGE, (0, 1)
            )
            reliability = max(reliability, float(lead_fractions.sum()) / len(residuals))
        progress = self.progress._replace(unexplained_fraction=unexplained_fraction).encode_array()
        last_sequence = np.array(divmod(int(self._rows.sequences.max()), _SEQUENCE_BASE), np.float32)
        return HeadResult(
            heads | {PROGRESS_KEY: progress, LAST_SEQUENCE_KEY: last_sequence} if heads else heads,
            min(max(reliability, MIN_RELIABILITY), 1.0),
            scores,
            validation.compute_mean_score(scores.values()),
            scored_rows,
            residuals,
            self._site,
            self.novelty.record_errors(row_errors),
        )

    def release_readings(self) -> None:
        """Let go of the last round's readings and sketches. The next `start_round` supplies others."""
        self._rows, self._samples = self._rows.remove_readings(), SampleBatch({}, {})

    def needs_fit(self) -> bool:
        """Return whether the node is young, or an estimate of the site's changes is due."""
        return self._round_count <= START_ROUND_COUNT or self._site.is_estimate_due

    def skip_fit(self, last: HeadResult) -> HeadResult:
        """End a round in place of `fit_heads`, with the heads and the scores of `last`."""
        novelty = self.novelty.record_errors(np.zeros(len(self._samples)))
        return last._replace(site=self._site, novelty=novelty)

    def _select_residuals(
        self, head: ServedHead, rows: NDArray[np.intp], blocks: Sequence[_Block], subsets: Mapping[str, Residuals]
    ) -> dict[str, Residuals]:
        """Return the residuals on the held-out `blocks` of `rows`, and those of `subsets` on the held-out rows."""
        targets, (scale, offset), is_held_out = head.fit.targets, head.calibration, self._is_held_out[rows]
        outputs = np.concatenate([targets[:0], *(outputs for _, outputs in blocks)])
        values = (outputs - offset) / np.where(np.equal(scale, 0), 1, scale) - targets[is_held_out]
        independence, residuals = validation.estimate_independence(targets), {}
        target_variance = float(targets.var(axis=0).sum())
        for subset, item in {ALL_SENSORS: Residuals(rows[is_held_out], values.astype(np.float32)), **subsets}.items():
            is_kept, first_row = self._is_held_out[item.numbers], self._site.rows.start
            numbers = item.numbers[is_kept] + first_row
            residuals[subset] = Residuals(numbers, item.values[is_kept], independence, target_variance)
        return residuals

    def _fit_subset_heads(
        self,
        name: str,
        head: ServedHead,
        head_rows: NDArray[np.intp],
        labels: FloatArray,
        features: TaskFeatures,
        fusion: FloatArray,
        is_unfused: NDArray[np.bool_],
    ) -> tuple[dict[str, FloatArray], dict[str, Residuals]]:
        task = self._tasks[name]
        rows = create_subset_rows(task, head, features, labels[features.rows], head_rows, fusion)
        return fit_subset_heads(task, name, self._config.sensors, head, rows, fusion, is_unfused)


class _ScoringInputs(NamedTuple):
    """A task's served head, and the numbers of the fitted rows.

    `scene_spans` is the distance from a scene's first row to its last one, and negative for its other rows.
    """

    head: ServedHead
    row_numbers: NDArray[np.intp]
    scene_spans: NDArray[np.intp]
    features: TaskFeatures


class _Arrival(NamedTuple):
    """Rows that were predicted on arrival, and the node's last round and row number for which that is valid."""

    rows: UnseenRows
    last_round: float
    last_row_number: float


def _exclude_trained_scenes(inputs: _ScoringInputs, block: UnseenRows) -> UnseenRows:
    """Set the distance to 0, except for the first row of each scene that lies wholly in `block`."""
    spans = inputs.scene_spans.take(inputs.row_numbers.searchsorted(block.numbers), mode="clip")
    is_unseen = (spans >= 0) & (block.numbers + spans <= block.numbers.max(initial=0))
    return block._replace(distances=block.distances * is_unseen)


class _Scorer:
    """Scores one task on the rows of `validation.py`, and logs a warning when the score falls."""

    def __init__(self, node_id: str, name: str, task: Task) -> None:
        self._node_id, self._name, self._task = node_id, name, task
        self._arrivals: list[_Arrival] = []
        self._best_score = self._best_lower_bound = -np.inf

    def renumber_arrivals(self, first_row: int, new_numbers: NDArray[np.intp]) -> None:
        """The row `first_row + index` becomes `new_numbers[index]`, which is -1 if it has been removed."""
        for index, item in enumerate(self._arrivals):
            rows = item.rows._replace(numbers=new_numbers[item.rows.numbers - first_row])
            self._arrivals[index] = item._replace(rows=UnseenRows._make(column[rows.numbers >= 0] for column in rows))

    def predict_arrivals(self, inputs: _ScoringInputs, first_index: int, round_count: int) -> None:
        """Predict the fitted rows from `first_index` on, and delete the expired predictions."""
        numbers, parameters = inputs.row_numbers, validation.PARAMETERS
        if 0 < first_index < len(numbers):
            last_round = min(
                round_count + parameters.max_arrival_age_rounds, round_count * parameters.max_arrival_growth
            )
            last_row_number = numbers[0] + (numbers[first_index] - numbers[0]) * parameters.max_arrival_growth
            block = slice(first_index, len(numbers))
            rows = self._convert_block(inputs, block, inputs.head.predict_without_block(block, has_trained=True))
            self._arrivals.append(_Arrival(rows, last_round, last_row_number))
        self._arrivals = [
            item for item in self._arrivals if round_count <= item.last_round and numbers[-1] <= item.last_row_number
        ]

    def select_rows(
        self, inputs: _ScoringInputs, blocks: Sequence[_Block], labels: FloatArray, first_row: int
    ) -> ScoredRows | None:
        """Return the held-out fitted rows and the recent arrivals. `labels` start at the number `first_row`."""
        held_out = [self._convert_block(inputs, *block) for block in blocks]
        arrivals = [arrival.rows for arrival in self._arrivals]
        features, is_first = inputs.head.fit.features, inputs.scene_spans >= 0
        if np.allclose(features, features[0]):  # Only the readings then show which rows are correlated.
            features = inputs.features.layers[:, :, -1].flatten(1).numpy()
        # Beside long scenes, a few other rows may be the start of the next one.
        features = features[is_first] if is_first.sum() >= 2 * validation.PARAMETERS.reference_lag else features
        if not (held_out or arrivals):
            return None
        lag = validation.estimate_independent_lag(features)
        held_out, arrivals = ([_exclude_trained_scenes(inputs, rows) for rows in part] for part in (held_out, arrivals))
        rows = validation.select_scored_rows(held_out, arrivals, labels, first_row, lag or 1)
        return rows._replace(lag=lag or validation.UNKNOWN_LAG)

    def estimate_score(self, rows: ScoredRows, population: FloatArray) -> TaskScore | None:
        """Score the result of `select_rows`. `population` has the labels of all fitted rows."""
        if score := validation.estimate_score(self._task.bind_population(population), rows):
            self._warn_on_fall(score)
        return score

    def _convert_block(self, inputs: _ScoringInputs, block: slice, outputs: FloatArray) -> UnseenRows:
        predictions = self._task.convert_outputs(torch.from_numpy(outputs)).numpy()
        distances = validation.compute_distances(block, inputs.scene_spans >= 0)
        return UnseenRows(inputs.row_numbers[block], distances, predictions)

    def _warn_on_fall(self, score: TaskScore) -> None:
        """A score has fallen if its confidence interval lies below the best one since the last warning."""
        points = score.metrics[SCORE_METRIC]
        has_fallen = points + score.margin < self._best_lower_bound
        if has_fallen:
            message = "node %s: the %s score fell from %.1f to %.1f; check its newest labels and its sensors"
            _logger.warning(message, self._node_id, self._name, self._best_score, points)
        if has_fallen or points - score.margin > self._best_lower_bound:
            self._best_score, self._best_lower_bound = points, points - score.margin
