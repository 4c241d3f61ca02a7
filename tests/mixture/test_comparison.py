"""The paired comparison of two models, and the choice of SHARED or LOCAL."""

import numpy as np
import pytest

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.comparison import compare_candidates, select_trained_source
from sheafmesh.mixture.selection import Source
from sheafmesh.model.state import ModelState, TrainingResult
from sheafmesh.model.validation import ScoredRows
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.regression import RegressionTask
from tests.support import CONFIG

TASKS = get_tasks(CONFIG)


def create_candidate(is_right, first_number=0):
    """Return a candidate that picks the best beam on the rows of `is_right`. The later half of them are arrivals."""
    identity, numbers = np.eye(TASKS["beam"].label_size, dtype=np.float32), np.arange(len(is_right))
    labels = TASKS["beam"].convert_labels(np.zeros(len(is_right), np.int64))
    predictions = identity[np.where(is_right, 0, len(identity) // 2)]
    rows = ScoredRows(numbers + first_number, predictions, labels, numbers >= len(numbers) / 2, 1)
    return TrainingResult(ModelState({}, {}), {}, None, scored_rows={"beam": rows})


@pytest.mark.parametrize("row_count", [3, 10, 100])
def test_margin_covers_the_true_difference(row_count):
    rng = np.random.default_rng(row_count)
    pairs = ([create_candidate(rng.random(row_count) < rate) for rate in (0.7, 0.5)] for _ in range(200))
    comparisons = [compare_candidates(TASKS, *pair) for pair in pairs]

    assert np.mean([abs(item.points - 20) <= item.margin for item in comparisons]) >= 0.92


def test_pairing_resolves_a_difference_that_two_separate_scores_do_not():
    is_right = np.random.default_rng(0).random(400) < 0.5
    is_improved = is_right | (np.arange(400) % 10 == 0)

    gain = compare_candidates(TASKS, create_candidate(is_improved), create_candidate(is_right))

    assert gain.points == pytest.approx(100 * (is_improved.mean() - is_right.mean()))
    assert gain.margin < gain.points < 7


def test_squared_error_resolves_a_difference_that_the_score_does_not():
    first, second = create_candidate(np.arange(40) > 0), create_candidate(np.ones(40, bool))
    rows = first.scored_rows["beam"]
    first.scored_rows["beam"] = rows._replace(predictions=rows.predictions / 2)

    gain = compare_candidates(TASKS, first, second)

    assert -gain.margin < gain.points < 0
    assert gain.error_gain < -gain.error_margin


def test_only_rows_that_both_candidates_scored_count():
    first, second = create_candidate(np.arange(40) >= 20), create_candidate(np.zeros(40, bool))

    assert compare_candidates(TASKS, first, second).points == 50
    assert compare_candidates(TASKS, first, second, is_arrivals_only=True)[:3:2] == (100, 20)
    assert compare_candidates(TASKS, first, create_candidate(np.zeros(40, bool), first_number=40)) == Comparison()


@pytest.mark.parametrize(
    ("previous", "gain", "is_log_weaker", "expected"),
    [
        (Source.SHARED, Comparison(-21, 6, 500, -40, 10), False, Source.LOCAL),
        (Source.SHARED, Comparison(-67, 63, 6, 0, 54), False, Source.SHARED),
        (Source.SHARED, Comparison(-4, 6, 500), False, Source.SHARED),
        (Source.LOCAL, Comparison(-4, 6, 500), False, Source.LOCAL),
        (Source.LOCAL, Comparison(-2, 6, 500), False, Source.SHARED),
        (Source.LOCAL, Comparison(), False, Source.LOCAL),
        (Source.SHARED, Comparison(), True, Source.LOCAL),
        (Source.LOCAL, Comparison(30, 20, 30), True, Source.SHARED),
    ],
)
def test_paired_gain_decides_and_label_evidence_breaks_ties(previous, gain, is_log_weaker, expected):
    assert select_trained_source(previous, gain, is_log_weaker) is expected


@pytest.mark.parametrize(("scale", "offset"), [(30, 0), (0.01, 0), (1, 100), ((1000, 1), 0)])
def test_regression_error_gain_does_not_depend_on_the_unit(scale, offset):
    labels, noise = np.random.default_rng(0).normal(size=(2, 200, 2))

    def compute_error_gain(scale, offset):
        candidates = []
        for deviations in ((0.1, 0.2), (0.3, 1.0)):
            columns = (np.float32(values * scale + offset) for values in (labels + noise * deviations, labels))
            rows = ScoredRows(np.arange(200), *columns, np.zeros(200, bool), 1)
            candidates.append(TrainingResult(ModelState({}, {}), {}, None, scored_rows={"angle": rows}))
        return compare_candidates({"angle": RegressionTask(output_size=2)}, *candidates).error_gain

    assert compute_error_gain(scale, offset) == pytest.approx(compute_error_gain(1, 0), abs=0.1)
    assert compute_error_gain(scale, offset) > 100
