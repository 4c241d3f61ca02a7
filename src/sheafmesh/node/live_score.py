"""The live score: how well the served model predicted each new label before anything trained on it.

A row is new if it follows every row that the buffer had in the previous job, whether or not it trains. So rows that are
loaded at a start, sent again, relabelled or reloaded are not predicted.
A task's *window* has the keys and the predictions of its
recent new rows. Their labels are read from the buffer, so a relabelling or a deletion corrects the score.

If the newest rows of a window contradict its older ones, they alone are scored (Bifet and Gavalda's adaptive
windowing). The margin counts the effective rows, of which a drive's consecutive frames have few.

A model that has just trained on a drive's previous frames predicts the next one well, even if it fails on all other
drives. So the live score can miss an input shift such as nightfall, which the readings themselves then show.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import BufferedRows, TrainingRows
from sheafmesh.data.shifts import count_shifted_rows
from sheafmesh.model.failures import EncoderError
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState, RowIndices
from sheafmesh.model.validation import ScoredRows, TaskScore, estimate_score
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import SCORE_METRIC, Task, find_labelled_rows, get_tasks
from sheafmesh.tasks.beam.layout import BeamLayout
from sheafmesh.tasks.beam.task import POWER_FRACTION_METRIC, BeamTask, get_power_fraction

LIVE_SCORE_RECORD = "live_score"
MAX_WINDOW_ROW_COUNT = 256
MIN_WINDOW_ROW_COUNT = 8
MIN_SILENT_ROW_COUNT = 256
MIN_DOUBTING_ROW_COUNT = 12  # Fewer rows contradict an estimate only by a significant difference.
# Each node tests for a drop in each round. So the intervals must be this far apart, and in proportion further on
# fewer rows than these (journal/bugs/false-live-score-drop.md).
MIN_DROP_GAP_POINTS = 10.0
DROP_ROW_COUNT = 32
# More new rows are subsampled. It bounds the cost, and spreads a fast stream's window over 8 rounds.
MAX_ROUND_ROW_COUNT = 32
# A prediction expires after as many rounds as the node had served, within this range, since a young model changes fast.
LIFETIME_ROUND_RANGE = (4, 360)
REFERENCE_LIFETIME_ROUNDS = 8_640
MAX_WITHDRAWN_RATIO = 0.5  # Of the rows that one job finds deleted or relabelled, to those that the task then has.
# The previous frame of a row's user is among this many rows, if those are this much nearer to it than random ones.
MAX_INTERLEAVED_USER_COUNT = 8
MAX_INTERLEAVED_STEP = 0.5
MAX_OBSERVATION_PATH_LENGTH = 6.0  # In the unit of `compute_steps`. It is about one drive (journal/live-score.md).
_MIN_VARIANCE = 300.0  # In squared points. A score of 100 has a margin too.
_MAX_STEP = 1e6  # Its sums fit in a float32.


class LiveScores(NamedTuple):
    """Each task's live score, and the mean of its earlier ones. `record` is the value of `LIVE_SCORE_RECORD`.

    The newest readings of `shifted_tasks` are unlike those behind a held-out score. `new_predictions` has the
    predictions of the round's new rows, and their labels.
    """

    scores: Mapping[str, TaskScore] = {}
    references: Mapping[str, TaskScore] = {}
    record: bytes = b""
    shifted_tasks: frozenset[str] = frozenset()
    new_predictions: Mapping[str, tuple[FloatArray, FloatArray]] = {}

    def select_consistent_scores(self, estimates: Mapping[str, TaskScore]) -> dict[str, TaskScore]:
        """Return the `estimates` that neither their task's live score nor an input shift contradicts."""
        return {
            task: estimate
            for task, estimate in estimates.items()
            if task not in self.shifted_tasks
            if task not in self.scores or not is_contradicted(estimate, self.scores[task])
        }

    def compute_drop(self, estimates: Mapping[str, TaskScore]) -> float | None:
        """Return the most points by which a live score is significantly below its reference or its `estimates`."""
        differences = [
            compute_significant_drop(expected.get(task, score), score)
            for task, score in self.scores.items()
            for expected in (self.references, estimates)
        ]
        return max(differences, default=None)


class _Prediction(msgspec.Struct, array_like=True, frozen=True):
    key: int
    last_round: int
    values: bytes


class _Window(msgspec.Struct, frozen=True):
    """`definition` is the task's, since predictions for other classes or beams cannot be scored.

    The next `unchecked_row_count` predictions can discard a `reference` that has started at a held-out score.
    """

    definition: bytes
    first_round: int | None = None
    predictions: tuple[_Prediction, ...] = ()
    reference: TaskScore | None = None
    reference_round: int = 0
    score: TaskScore | None = None
    has_input_shift: bool = False
    unchecked_row_count: int = 0
    withdrawn_row_count: int | None = None  # That of the previous job. Release 0.5.0 did not store it.
    # In the record, `predictions` is a ring that has turned by this count. New ones then change few of its pages.
    dropped_count: int = 0

    def rotate_predictions(self, step_count: int) -> "_Window":
        """Return the window whose `predictions` start `step_count` items later."""
        index = step_count % max(len(self.predictions), 1)
        return replace(self, predictions=self.predictions[index:] + self.predictions[:index])


class LiveScorer:
    """Only the worker thread calls it. `record` is the last durable `LiveScores.record`."""

    def __init__(self, config: NodeConfig, record: bytes | None) -> None:
        self._tasks, self._predictor = get_tasks(config), Predictor(config)
        self._windows = _decode_windows(config, record)
        self._rows: TrainingRows | None = None

    def score_round(
        self, round_number: int, rows: TrainingRows, model: ModelState | None, estimates: Mapping[str, TaskScore]
    ) -> LiveScores:
        """Predict the new ones of `rows` with `model`, which served before this job, and score the windows.

        Its held-out `estimates` are the first references, since faulty new rows lower the later ones too.
        """
        outputs_by_rows: dict[bytes, dict[str, FloatArray]] = {}  # Tasks with the same new rows share one pass.
        predicted_rows = {}
        for name, previous in self._windows.items():
            window = _discard_withdrawn_reference(previous, rows, name)
            if model is not None and window.first_round is None:
                window = replace(window, first_round=round_number)
            lifetime = int(np.clip(round_number - (window.first_round or 0), *LIFETIME_ROUND_RANGE))
            new_predictions = self._predict_new_rows(name, rows, model, round_number + lifetime, outputs_by_rows)
            if new_predictions:
                predicted_rows[name] = _join_labels(new_predictions, rows.buffered, name)
            if new_predictions and not window.predictions:
                window = _start_reference(window, estimates.get(name), round_number)
            if window.unchecked_row_count and new_predictions:
                window = _check_reference(self._tasks[name], window, new_predictions, rows.buffered, name)
            labelled_keys = set(rows.buffered.keys[find_labelled_rows(rows.buffered.samples.labels[name])].tolist())
            predictions = {
                item.key: item
                for item in (*window.predictions, *new_predictions)
                if 0 <= item.last_round - round_number <= LIFETIME_ROUND_RANGE[1]
                if item.key in labelled_keys  # A prediction would reveal the label of a deleted row.
            }
            dropped_count = window.dropped_count + max(len(predictions) - MAX_WINDOW_ROW_COUNT, 0)
            window = replace(
                window, predictions=tuple(predictions.values())[-MAX_WINDOW_ROW_COUNT:], dropped_count=dropped_count
            )
            if rows is not self._rows or window != previous:
                score = _score_window(self._tasks[name], window, rows.buffered, rows.samples.labels[name], name)
                # A shift that the labelled stream has shown outlasts the window, until other readings end it.
                is_shifted = (score is not None or window.has_input_shift) and any(map(has_input_shift, rows.sketches))
                window = replace(window, score=score, has_input_shift=is_shifted)
            if window.score and new_predictions:
                elapsed_round_count = abs(round_number - window.reference_round)
                reference = update_reference(window.reference, window.score, len(new_predictions), elapsed_round_count)
                if reference is not window.reference:
                    window = replace(window, reference=reference, reference_round=round_number)
            self._windows[name] = window
        self._rows = rows
        return _collect_scores(self._windows)._replace(new_predictions=predicted_rows)

    def _predict_new_rows(
        self,
        task: str,
        rows: TrainingRows,
        model: ModelState | None,
        last_round: int,
        outputs_by_rows: dict[bytes, dict[str, FloatArray]],
    ) -> list[_Prediction]:
        if model is None or self._rows is None or rows is self._rows:
            return []
        indices = find_new_rows(task, self._rows, rows)
        if not len(indices):
            return []
        samples, keys, _ = rows.buffered
        # The keys are pseudo-random. A stride would select only some of several interleaved users.
        indices = np.sort(indices[keys[indices].argsort()[:MAX_ROUND_ROW_COUNT]])
        try:
            if indices.tobytes() not in outputs_by_rows:
                inputs = samples.select_rows(indices).inputs
                outputs_by_rows[indices.tobytes()] = self._predictor.predict_rows(model, inputs)
        except (EncoderError, ValueError):  # The model would not answer a request with these sensors either.
            return []
        outputs = outputs_by_rows[indices.tobytes()].get(task, ())
        return [
            _Prediction(key, last_round, values.astype("<f4").tobytes())
            for key, values in zip(keys[indices].tolist(), outputs, strict=False)
            if np.isfinite(values).all()
        ]


def _discard_withdrawn_reference(window: _Window, rows: TrainingRows, name: str) -> _Window:
    """Return `window` without its reference if an edit has withdrawn much of the data that the reference describes."""
    if window.withdrawn_row_count == rows.withdrawn_row_count:
        return window
    count = 0 if window.withdrawn_row_count is None else rows.withdrawn_row_count - window.withdrawn_row_count
    if count > MAX_WITHDRAWN_RATIO * find_labelled_rows(rows.buffered.samples.labels[name]).sum():
        window = replace(window, reference=None, unchecked_row_count=0)
    return replace(window, withdrawn_row_count=rows.withdrawn_row_count)


def _start_reference(window: _Window, estimate: TaskScore | None, round_number: int) -> _Window:
    """Return `window` with `estimate` in place of a missing or expired reference."""
    if window.reference and abs(round_number - window.reference_round) < REFERENCE_LIFETIME_ROUNDS:
        return window
    unchecked_row_count = DROP_ROW_COUNT if estimate else 0
    return replace(window, reference=estimate, reference_round=round_number, unchecked_row_count=unchecked_row_count)


def _check_reference(
    task: Task, window: _Window, predictions: Sequence[_Prediction], rows: BufferedRows, name: str
) -> _Window:
    """Discard the held-out reference if a partial sweep lacks its predicted beam, which is a miss for any model."""
    labels = rows.samples.labels[name]
    if isinstance(task, BeamTask) and any(
        _has_unmeasured_pick(task.layout, np.frombuffer(item.values, "<f4")[None], labels[rows.keys == item.key])
        for item in predictions
    ):
        return replace(window, reference=None, unchecked_row_count=0)
    return replace(window, unchecked_row_count=max(window.unchecked_row_count - len(predictions), 0))


def _has_unmeasured_pick(layout: BeamLayout, prediction: FloatArray, labels: FloatArray) -> bool:
    sweeps, picks = layout.select_sweeps(labels), layout.select_sweeps(prediction).argmax(axis=2, keepdims=True)
    return bool((np.isnan(np.take_along_axis(sweeps, picks, axis=2))[..., 0] & ~np.isnan(sweeps).all(axis=2)).any())


def decode_live_scores(config: NodeConfig, record: bytes | None) -> LiveScores:
    """Return the scores of a stored `LiveScores.record`, which a node reports until its first commit."""
    return _collect_scores(_decode_windows(config, record))


def is_contradicted(estimate: TaskScore, live: TaskScore) -> bool:
    """Return whether `estimate` differs significantly from `live`, or its whole interval lies above that score.

    Frames of one drive take long to prove a drop, and an estimate that may be far too high is worse than none.
    """
    estimate = match_label_forms(estimate, live)
    difference = estimate.metrics[SCORE_METRIC] - live.metrics[SCORE_METRIC]
    is_above = difference > estimate.margin and live.row_count >= MIN_DOUBTING_ROW_COUNT
    return is_above or abs(difference) > math.hypot(estimate.margin, live.margin)


def match_label_forms(expected: TaskScore, live: TaskScore) -> TaskScore:
    """Return `expected` as it would be with as many beam indices among its labels as `live` has, if those are more.

    An index counts only the best beam as a hit, and powers any beam within 1 dB.
    """
    expected_fraction, live_fraction = get_power_fraction(expected.metrics), get_power_fraction(live.metrics)
    if live_fraction >= expected_fraction or "top_1" not in expected.metrics:
        return expected
    points, top_1 = expected.metrics[SCORE_METRIC], expected.metrics["top_1"]
    matched_points = top_1 + (points - top_1) * live_fraction / expected_fraction
    variances = [item * (100 - item) + _MIN_VARIANCE for item in (matched_points, points)]
    margin = expected.margin * math.sqrt(max(variances[0] / variances[1], 1))
    return TaskScore(metrics={SCORE_METRIC: matched_points}, row_count=expected.row_count, margin=margin)


def compute_gap(higher: TaskScore, lower: TaskScore) -> float:
    """Return the points by which the interval of `higher` lies above that of `lower`. It is negative otherwise."""
    return higher.metrics[SCORE_METRIC] - higher.margin - lower.metrics[SCORE_METRIC] - lower.margin


def compute_significant_drop(expected: TaskScore, live: TaskScore) -> float:
    """Return the points by which `live` is below `expected`, or 0 unless that is beyond chance in a large fleet."""
    expected = match_label_forms(expected, live)
    is_significant = compute_gap(expected, live) > MIN_DROP_GAP_POINTS * max(DROP_ROW_COUNT / live.row_count, 1)
    return expected.metrics[SCORE_METRIC] - live.metrics[SCORE_METRIC] if is_significant else 0.0


def update_reference(
    reference: TaskScore | None, live: TaskScore, new_row_count: int, elapsed_round_count: int
) -> TaskScore:
    """Return the mean live score of about `REFERENCE_LIFETIME_ROUNDS`. During a drop, `reference` stays for that long.

    The best earlier score would be too high by chance, and more so the longer that a node runs.
    """
    if reference is None or elapsed_round_count >= REFERENCE_LIFETIME_ROUNDS:
        return live
    if compute_significant_drop(reference, live):
        return reference
    weight = max(new_row_count / (reference.row_count + new_row_count), elapsed_round_count / REFERENCE_LIFETIME_ROUNDS)
    earlier, latest = (
        {**item.metrics, POWER_FRACTION_METRIC: get_power_fraction(item.metrics)} for item in (reference, live)
    )
    if "top_1" not in reference.metrics:  # Release 0.5.0 kept only the score.
        earlier = latest | dict(reference.metrics)
    names = (SCORE_METRIC, "top_1", POWER_FRACTION_METRIC) if "top_1" in latest else (SCORE_METRIC,)
    metrics = {name: (1 - weight) * earlier[name] + weight * latest[name] for name in names}
    new_margin = live.margin * math.sqrt(weight * min(weight * live.row_count / new_row_count, 1))
    margin = math.hypot((1 - weight) * reference.margin, new_margin)
    return TaskScore(metrics=metrics, row_count=round(new_row_count / weight), margin=margin)


def has_input_shift(sketches: NDArray[np.float64]) -> bool:
    """Return whether all of the newest readings are outliers among the rows of one sensor's `sketches`.

    A sensor that has had no reading for longer than those span, and than `MIN_SILENT_ROW_COUNT`, has no shift.
    """
    ages = np.flatnonzero(~np.isnan(sketches[::-1, :1]).all(axis=1))[:MIN_DOUBTING_ROW_COUNT]
    if len(ages) and ages[0] > max(ages[-1] - ages[0], MIN_SILENT_ROW_COUNT):
        return False
    return count_shifted_rows(sketches, MIN_DOUBTING_ROW_COUNT) == MIN_DOUBTING_ROW_COUNT


def score_predictions(
    task: Task, predictions: FloatArray, labels: FloatArray, population: FloatArray
) -> TaskScore | None:
    """Return the live score of `predictions` in order of arrival. `population` has all of the node's labels."""
    steps = compute_steps(labels, population)
    # Equal labels, as from a stuck receiver or of a frequent class, do not show whether the readings changed.
    is_equal = steps == 0
    steps[is_equal] = compute_steps(predictions, predictions)[is_equal]
    if len(labels) >= DROP_ROW_COUNT and steps.mean() > MAX_INTERLEAVED_STEP:
        user_steps = compute_interleaved_steps(labels)
        steps = user_steps if user_steps.mean() < MAX_INTERLEAVED_STEP else steps
    return estimate_recent_score(task.bind_population(population), predictions, labels, steps)


def estimate_recent_score(
    task: Task, predictions: FloatArray, labels: FloatArray, steps: FloatArray
) -> TaskScore | None:
    """Score the rows since the most significant change. `steps` are the result of `compute_steps`."""

    def score_rows(start: int, stop: int, uses_jackknife: bool = True) -> TaskScore | None:
        numbers = np.arange(start, stop)
        lag = compute_lag(steps[start : stop - 1])
        rows = ScoredRows(numbers, predictions[numbers], labels[numbers], numbers >= 0, lag)
        return estimate_score(task, rows, uses_jackknife)

    def compute_split_gap(start: int, uses_jackknife: bool) -> float:
        newest, older = score_rows(start, row_count, uses_jackknife), score_rows(0, start, uses_jackknife)
        return max(compute_gap(newest, older), compute_gap(older, newest)) if newest and older else 0.0

    row_count, newest_count = len(labels), MIN_WINDOW_ROW_COUNT
    score, largest_gap = score_rows(0, row_count), 0.0
    while (start := row_count - newest_count) > 0:
        # Each round tests several lengths, so the intervals must not even overlap. The jackknife only widens them.
        if compute_split_gap(start, False) > largest_gap and (gap := compute_split_gap(start, True)) > largest_gap:
            score, largest_gap = score_rows(start, row_count), gap
        newest_count *= 2
    return score


def compute_lag(steps: FloatArray) -> int:
    """Return the number of consecutive rows that count as one, at most half of them, for the `steps` between them.

    That is (1 + r) / (1 - r) for the lag-1 autocorrelation r, and 1 - r is the squared mean step. A smooth path is less
    correlated than that, so `MAX_OBSERVATION_PATH_LENGTH` bounds the result.
    """
    step = (1 + float(steps.sum())) / (len(steps) + 1)
    return max(min(round(min(2 / step**2 - 1, MAX_OBSERVATION_PATH_LENGTH / step)), (len(steps) + 1) // 2), 1)


def compute_steps(values: FloatArray, population: FloatArray) -> FloatArray:
    """Return each row's distance from its predecessor, over the mean distance between random rows of `population`."""
    points, others = _convert_values(values), _convert_values(population)
    first, second = np.random.default_rng(0).integers(len(population), size=(2, MAX_WINDOW_ROW_COUNT))
    unit = np.linalg.norm(others[first] - others[second], axis=1).mean()
    steps = np.linalg.norm(np.diff(points, axis=0), axis=1) / max(unit, 1e-12)
    return np.asarray(steps.clip(max=_MAX_STEP), np.float32)


def _convert_values(values: FloatArray) -> NDArray[np.float64]:
    """The square of a float32 overflows from 1.8e19."""
    return np.nan_to_num(values.astype(np.float32)).astype(np.float64)


def compute_interleaved_steps(values: FloatArray) -> FloatArray:
    """Return each row's least distance from the previous few, over its mean for the rows in random order.

    All are 1 if that distance is mostly 0, as for a few classes.
    """

    def compute_least_distances(rows: FloatArray) -> NDArray[np.float64]:
        points, distances = _convert_values(rows), np.full(len(rows), np.inf)
        for lag in range(1, MAX_INTERLEAVED_USER_COUNT + 1):
            distances[lag:] = np.minimum(distances[lag:], np.linalg.norm(points[lag:] - points[:-lag], axis=1))
        return distances[1:]

    random_distances = compute_least_distances(np.random.default_rng(0).permutation(values))
    if not np.median(random_distances):
        return np.ones(len(random_distances), np.float32)
    return np.asarray(compute_least_distances(values) / random_distances.mean(), np.float32)


def _decode_windows(config: NodeConfig, record: bytes | None) -> dict[str, _Window]:
    stored, windows = msgspec.msgpack.decode(record, type=dict[str, _Window]) if record else {}, {}
    for name, task in get_tasks(config).items():
        empty = _Window(msgspec.msgpack.encode((config.fleet.tasks[name], task.output_size), order="sorted"))
        window = stored[name] if name in stored and stored[name].definition == empty.definition else empty
        windows[name] = window.rotate_predictions(window.dropped_count)
    return windows


def _collect_scores(windows: Mapping[str, _Window]) -> LiveScores:
    return LiveScores(
        {name: window.score for name, window in windows.items() if window.score},
        {name: window.reference for name, window in windows.items() if window.reference},
        msgspec.msgpack.encode({name: item.rotate_predictions(-item.dropped_count) for name, item in windows.items()}),
        frozenset(name for name, window in windows.items() if window.has_input_shift),
    )


def find_new_rows(task: str, previous: TrainingRows, rows: TrainingRows) -> RowIndices:
    """Return the buffered rows with a label of `task` that follow all those of `previous`."""
    samples, keys, is_copy = rows.buffered
    indices = np.flatnonzero(find_labelled_rows(samples.labels[task]) & ~is_copy)
    known_keys = previous.buffered.keys[find_labelled_rows(previous.buffered.samples.labels[task])]
    known = indices[np.isin(keys[indices], known_keys)]
    if len(known):
        return np.asarray(indices[indices > known[-1]])
    return indices if rows.replaced_row_count == previous.replaced_row_count else known


def _join_labels(predictions: Sequence[_Prediction], rows: BufferedRows, name: str) -> tuple[FloatArray, FloatArray]:
    """Return the values and the labels of those `predictions` whose rows have a label, in the order of the rows."""
    labels, values = rows.samples.labels[name], {item.key: item.values for item in predictions}
    indices = np.flatnonzero(find_labelled_rows(labels) & np.isin(rows.keys, np.array(list(values), np.uint64)))
    return np.array([np.frombuffer(values[key], "<f4") for key in rows.keys[indices].tolist()]), labels[indices]


def _score_window(
    task: Task, window: _Window, rows: BufferedRows, training_labels: FloatArray, name: str
) -> TaskScore | None:
    predictions, labels = _join_labels(window.predictions, rows, name)
    if not len(labels):
        return None
    population = training_labels[find_labelled_rows(training_labels)]  # A parked vehicle's repeats would dominate.
    return score_predictions(task, predictions, labels, population if len(population) else labels)
