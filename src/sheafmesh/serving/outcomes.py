"""What the answers of a beam task cost the radio: the power that it loses, and the beams that it has to measure."""

from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.serving.advice import (
    BEAM_SET,
    DEFAULT_COVERAGE,
    DEFAULT_TOLERANCE_DB,
    AdviceOutputs,
)
from sheafmesh.serving.beam_sets import BeamSetCalibrator, CalibrationSnapshot, CoverageTarget, select_beam_sets
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import find_labelled_rows
from sheafmesh.tasks.beam.layout import BeamLayout
from sheafmesh.tasks.beam.task import MIN_POWER_RATIO, find_flat_rows

POWER_LOSS, SET_SIZE, COVERAGE, MEASURED_COUNT = "power_loss_db", "beam_set_size", "coverage", "measured_beam_count"
DEFAULT_TARGET = CoverageTarget(DEFAULT_COVERAGE, DEFAULT_TOLERANCE_DB)
# Between two calls of `take_tallies`. Older items are dropped, which bounds the work at any request rate.
MAX_PENDING_COUNT = 128

RowFigures = dict[str, NDArray[np.float64]]  # By figure, one value for each row. NaN marks a row that has none.


class Tally(NamedTuple):
    """The sum of a figure over some rows."""

    row_count: int = 0
    total: float = 0.0


Tallies = Mapping[str, Tally]


def add_tallies(left: Tallies, right: Tallies) -> dict[str, Tally]:
    """Return the tallies of the rows of both."""
    result = dict(left)
    for name, tally in right.items():
        earlier = result.get(name, Tally())
        result[name] = Tally(earlier.row_count + tally.row_count, earlier.total + tally.total)
    return result


def tally_rows(figures: RowFigures) -> dict[str, Tally]:
    """Return the tally of each figure that some row has."""
    known = {name: values[~np.isnan(values)] for name, values in figures.items()}
    return {name: Tally(len(values), float(values.sum())) for name, values in known.items() if len(values)}


def find_calibrating_rows(labels: FloatArray, includes_best_beam: bool) -> NDArray[np.bool_]:
    """Neither an outage nor a partial sweep that may lack the best beam can show a miss. Beams are the last axis."""
    is_flat = find_flat_rows(labels)  # So is a row without a label.
    return np.asarray(~is_flat if includes_best_beam else ~(is_flat | np.isnan(labels).any(axis=-1)))


def compute_power_losses(scores: FloatArray, labels: FloatArray) -> NDArray[np.float64]:
    """Return each row's loss in dB of the beam with the highest score, or NaN if its label is an index.

    The labels must include the best beam. A beam that they omit counts as the weakest one that they have.
    """
    picked_powers = labels[np.arange(len(labels)), scores.argmax(axis=1)]
    picked_powers = np.where(np.isnan(picked_powers), np.nanmin(labels, axis=1), picked_powers)
    ratios = (picked_powers / np.nanmax(labels, axis=1)).clip(min=MIN_POWER_RATIO)
    has_powers = np.count_nonzero(labels > 0, axis=1) > 1
    return np.where(has_powers, -10 * np.log10(ratios, dtype=np.float64), np.nan)


def compute_coverages(beam_sets: NDArray[np.bool_], labels: FloatArray, tolerance_db: float) -> NDArray[np.float64]:
    """Return 100 for each row whose set has a beam within `tolerance_db` of the best one, and otherwise 0."""
    is_good = labels >= np.float32(10 ** (-tolerance_db / 10))
    return np.asarray(100.0 * (beam_sets & is_good).any(axis=1))


class BeamSetReplay:
    """Computes the figures that a stream of predictions would have if it were served at `DEFAULT_TARGET`."""

    def __init__(self, layout: BeamLayout) -> None:
        self._layout, self._calibrators = layout, [BeamSetCalibrator() for _ in range(layout.sweep_count)]

    def replay_rows(self, predictions: FloatArray, labels: FloatArray) -> RowFigures:
        """Return the figures of each full sweep of the next rows. The first few calibrate, and have no set."""
        sweeps = self._layout.select_sweeps(labels)
        is_full = find_calibrating_rows(sweeps, includes_best_beam=False)
        scores, labels = self._layout.select_sweeps(predictions)[is_full], sweeps[is_full]
        thresholds = np.empty((len(scores), 1), np.float32)
        for index, sweep_index in enumerate(is_full.nonzero()[1].tolist()):
            thresholds[index] = self._calibrators[sweep_index].get_threshold(DEFAULT_TARGET)
            self._calibrators[sweep_index].add_rows(scores[index : index + 1], labels[index : index + 1])
        beam_sets, has_set = select_beam_sets(scores, thresholds), np.isfinite(thresholds[:, 0])
        return {
            POWER_LOSS: compute_power_losses(scores, labels),
            SET_SIZE: np.where(has_set, beam_sets.sum(axis=1), np.nan),
            COVERAGE: np.where(has_set, compute_coverages(beam_sets, labels, DEFAULT_TOLERANCE_DB), np.nan),
        }


class _Feedback(NamedTuple):
    scores: FloatArray
    labels: FloatArray
    snapshot: CalibrationSnapshot


class OutcomeLog:
    """Collects the sets that a server has answered, and the feedback. Any thread may call `add_advice`.

    A radio counts as measuring each set that it asked for, and the further beams that its feedback reports.
    Each horizon of a request counts as a row.
    """

    def __init__(self) -> None:
        self._set_counts: deque[tuple[int, int, int]] = deque()  # The sets, the beams in them, and all beams.
        self._feedback: deque[tuple[bool, _Feedback]] = deque(maxlen=MAX_PENDING_COUNT)
        self._feedback_row_count, self._further_beam_count = 0, 0.0

    def add_advice(self, outputs: AdviceOutputs) -> None:
        if (beam_sets := outputs.get(BEAM_SET)) is not None:
            set_count = beam_sets.size // beam_sets.shape[-1]
            self._set_counts.append((set_count, int(np.count_nonzero(beam_sets)), beam_sets.size))

    def add_feedback(
        self, scores: FloatArray, labels: FloatArray, snapshot: CalibrationSnapshot, includes_best_beam: bool
    ) -> None:
        """Take the `scores` that were served at `snapshot`, and their labels. A row of NaN scores has been counted."""
        rows = slice(-MAX_PENDING_COUNT, None)
        self._feedback.append((includes_best_beam, _Feedback(scores[rows].copy(), labels[rows].copy(), snapshot)))
        self._feedback_row_count += len(scores)

    def take_tallies(self) -> dict[str, Tally]:
        """Return the figures of what has been added since the last call."""
        groups = defaultdict[tuple[int, CoverageTarget | None, bool], list[_Feedback]](list)
        for includes_best_beam, item in self._feedback:
            groups[item.scores.shape[1], item.snapshot.latest_target, includes_best_beam].append(item)
        tallies: dict[str, Tally] = {}
        for (_, target, includes_best_beam), items in groups.items():
            tallies = add_tallies(tallies, _tally_feedback(items, target, includes_best_beam))
        sampled_row_count = max(sum(len(item.scores) for _, item in self._feedback), 1)
        further_count = tallies.pop(MEASURED_COUNT, Tally()).total
        self._further_beam_count += further_count * self._feedback_row_count / sampled_row_count
        self._feedback.clear()
        self._feedback_row_count = 0
        return tallies | self._take_set_tallies()

    def _take_set_tallies(self) -> dict[str, Tally]:
        """Feedback may belong to an earlier call's requests. The beams that exceed these wait for the next call."""
        if not (sets := [self._set_counts.popleft() for _ in range(len(self._set_counts))]):
            return {}
        row_count, set_total, beam_total = map(sum, zip(*sets, strict=True))
        measured_total = min(set_total + self._further_beam_count, beam_total)
        self._further_beam_count = min(set_total + self._further_beam_count - measured_total, beam_total)
        return {SET_SIZE: Tally(row_count, set_total), MEASURED_COUNT: Tally(row_count, measured_total)}


def _tally_feedback(items: Sequence[_Feedback], target: CoverageTarget | None, includes_best_beam: bool) -> Tallies:
    """`MEASURED_COUNT` has only the beams that a row's set lacks."""
    scores, labels = np.concatenate([item.scores for item in items]), np.concatenate([item.labels for item in items])
    is_new = find_labelled_rows(labels) & ~np.isnan(scores[:, 0])
    has_best_beam = is_new & find_calibrating_rows(labels, includes_best_beam)
    figures = {POWER_LOSS: compute_power_losses(scores[has_best_beam], labels[has_best_beam])}
    if target:
        thresholds = [item.snapshot.thresholds[target] for item in items]
        row_thresholds = np.repeat(np.array(thresholds, np.float32), [len(item.scores) for item in items])
        beam_sets = select_beam_sets(scores, row_thresholds[:, None])
        figures[COVERAGE] = compute_coverages(beam_sets, labels, target.tolerance_db)[has_best_beam]
        is_measured = ~np.isnan(labels) | includes_best_beam
        figures[MEASURED_COUNT] = (is_measured & ~beam_sets)[is_new].sum(axis=1, dtype=np.float64)
    return tally_rows(figures)
