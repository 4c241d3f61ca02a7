"""The pure parts of selection: the paired comparison and the transition."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.model.state import ModelState
from sheafmesh.model.validation import ScoredRows
from sheafmesh.node.gains import Gain
from sheafmesh.node.selection import (
    SELECTION,
    Candidate,
    Comparison,
    LocalObservation,
    MeshState,
    Observation,
    RetainedObservation,
    Selection,
    Source,
    compare_candidates,
    select_candidate,
)
from sheafmesh.tasks import get_tasks
from tests.support import CONFIG

TASKS = get_tasks(CONFIG)
MESH = MeshState(is_catching_up=False, is_in_sync=True, has_missed_rollout=False)
ROLLOUT = Selection(is_rollout_open=True)
EQUAL = RetainedObservation((Comparison(0, 5, 50), Comparison()), has_readings=True)


def create_candidate(is_right, first_number=0):
    """Return a candidate that picks the best beam on the rows of `is_right`. The later half of them are arrivals."""
    identity, numbers = np.eye(TASKS["beam"].label_size, dtype=np.float32), np.arange(len(is_right))
    labels = TASKS["beam"].convert_labels(np.zeros(len(is_right), np.int64))
    predictions = identity[np.where(is_right, 0, len(identity) // 2)]
    rows = ScoredRows(numbers + first_number, predictions, labels, numbers >= len(numbers) / 2, 1)
    return Candidate(Source.SHARED, ModelState({}, {}), {}, {"beam": rows})


def run_rounds(selection, observation, mesh, round_count):
    sources = []
    for _ in range(round_count):
        selection = select_candidate(selection, observation, mesh)
        sources.append(selection.sources)
    return sources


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
    assert gain.is_negative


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
        (Source.LOCAL, Comparison(), False, Source.SHARED),
        (Source.SHARED, Comparison(), True, Source.LOCAL),
        (Source.LOCAL, Comparison(30, 20, 30), True, Source.SHARED),
    ],
)
def test_paired_gain_decides_and_label_evidence_breaks_ties(previous, gain, is_log_weaker, expected):
    observation = Observation(local=LocalObservation(gain, is_log_weaker))

    assert select_candidate(Selection(trained_source=previous), observation, MESH).sources == (expected,)


@pytest.mark.parametrize(
    ("held_out", "arrivals", "is_switched"),
    [
        (Gain(1, 200), Gain(0, 0), True),
        (Gain(1, 200, error_gain=-30), Gain(0, 0), False),
        (Gain(-5, 200), Gain(1, 200), True),
        (Gain(-5, 200), Gain(20, 10), False),
        (Gain(-0.5, 200), Gain(-0.5, 200), False),
    ],
)
def test_either_gain_ends_a_rollout_if_it_has_enough_rows(held_out, arrivals, is_switched):
    mesh = MESH._replace(pooled_gains=(held_out, arrivals))

    *earlier, last = run_rounds(ROLLOUT, Observation(retained=EQUAL), mesh, SELECTION.passed_round_count)

    assert set(earlier) == {(Source.RETAINED,)}
    assert last == (Source.SHARED if is_switched else Source.RETAINED,)


@pytest.mark.parametrize(("points", "expected"), [(1, Source.SHARED), (-1, Source.RETAINED)])
def test_validation_samples_override_the_neighbours(points, expected):
    retained = RetainedObservation((Comparison(points, 5, 40),) * 2, has_readings=True, is_validated=True)
    mesh = MESH._replace(pooled_gains=(Gain(-10 * points, 500),) * 2)

    assert run_rounds(ROLLOUT, Observation(retained=retained), mesh, 20)[-1] == (expected,)


@pytest.mark.parametrize("gain", [Comparison(-9, 5, 50), Comparison(-2, 20, 50, error_gain=-30, error_margin=20)])
def test_node_that_is_significantly_worse_does_not_follow_its_neighbours(gain):
    retained = EQUAL._replace(gains=(gain,) * 2)
    mesh = MESH._replace(has_missed_rollout=True, pooled_gains=(Gain(5, 500),) * 2)

    assert set(run_rounds(ROLLOUT, Observation(retained=retained), mesh, 20)) == {(Source.RETAINED,)}


@pytest.mark.parametrize(
    ("evidence", "points", "expected"),
    [(100, -3, Source.SHARED), (1000, 1, Source.SHARED), (1000, -3, Source.RETAINED)],
)
def test_outdated_disk_skips_the_rollout_unless_the_new_encoder_is_only_on_trial(evidence, points, expected):
    mesh = MESH._replace(has_missed_rollout=True, pooled_gains=(Gain(points, 80),) * 2)
    observation = Observation(evidence={"radar": 1000}, retained=EQUAL)

    assert select_candidate(replace(ROLLOUT, evidence={"radar": evidence}), observation, mesh).sources == (expected,)


@pytest.mark.parametrize(("error_gain", "expected"), [(5, Source.RETAINED), (30, Source.SHARED)])
def test_outdated_disk_needs_a_clear_own_gain_against_a_larger_pooled_error(error_gain, expected):
    mesh = MESH._replace(has_missed_rollout=True, pooled_gains=(Gain(1, 80, error_gain=-30),) * 2)
    retained = EQUAL._replace(gains=(Comparison(13, 40, 9, error_gain, error_margin=40),) * 2)

    selection = select_candidate(ROLLOUT, Observation(evidence={"radar": 1000}, retained=retained), mesh)

    assert selection.sources == (expected,)


def test_promotion_waits_for_the_catch_up_and_a_pin_hides_it():
    selection = replace(ROLLOUT, is_promoted=True, pinned_round=7)

    waiting = select_candidate(selection, Observation(retained=EQUAL), MESH._replace(is_catching_up=True))
    promoted = select_candidate(waiting, Observation(retained=EQUAL), MESH)

    assert (waiting.unpinned_sources, promoted.unpinned_sources) == ((Source.RETAINED,), (Source.SHARED,))
    assert waiting.sources == promoted.sources == (Source.PINNED,)


def test_local_does_not_displace_a_blend():
    observation = Observation(local=LocalObservation(Comparison(-21, 6, 500, -40, 10), False), retained=EQUAL)
    selection = select_candidate(Selection(), Observation(retained=EQUAL, has_jumped=True), MESH)

    sources = run_rounds(selection, observation, MESH, SELECTION.blend_round_count + 1)

    assert (set(sources[:-2]), sources[-1]) == ({(Source.SHARED, Source.RETAINED)}, (Source.LOCAL,))


@pytest.mark.parametrize(("error_gain", "is_extended"), [(-15, True), (0, False)])
def test_blend_lasts_while_the_losing_branch_is_better_in_score_and_error(error_gain, is_extended):
    worse = Observation(retained=EQUAL._replace(gains=(Comparison(-13, 20, 50, error_gain, 30), Comparison())))
    selection = select_candidate(Selection(), worse._replace(has_jumped=True), MESH)

    assert (set(run_rounds(selection, worse, MESH, 100)) == {(Source.SHARED, Source.RETAINED)}) == is_extended


def test_blend_ends_after_its_rounds_or_when_the_winner_is_significantly_better():
    selection = select_candidate(Selection(), Observation(retained=EQUAL, has_jumped=True), MESH)
    better = Observation(retained=EQUAL._replace(gains=(Comparison(9, 5, 50), Comparison())))

    *earlier, last = run_rounds(selection, Observation(retained=EQUAL), MESH, SELECTION.blend_round_count)

    assert (set(earlier), last) == ({(Source.SHARED, Source.RETAINED)}, (Source.SHARED,))
    assert select_candidate(selection, better, MESH).sources == (Source.SHARED,)
