"""Beam sets reach their coverage on a stream, also after a shift, with few beams."""

import math

import numpy as np
import pytest

from sheafmesh.serving.advice import TaskSchema
from sheafmesh.serving.beam_sets import BeamSetCalibrator, CoverageTarget, select_beam_sets
from sheafmesh.serving.feedback_state import FeedbackState
from sheafmesh.tasks.beam.layout import BeamLayout

BEST_BEAM = CoverageTarget(0.95, 0)


def create_stream(errors, seed):
    """Return scores and powers of 64 beams. The scores' peak is off by Gaussian noise with the deviations `errors`."""
    rng = np.random.default_rng(seed)
    centres = rng.uniform(16, 48, (len(errors), 1))
    peaks = centres + np.c_[errors] * rng.normal(size=centres.shape)
    scores, powers = (1 / (1 + np.square(np.arange(64) - item) / 16).astype(np.float32) for item in (peaks, centres))
    return scores, powers / powers.max(axis=1, keepdims=True)


def run_stream(target, scores, powers, feedback_interval=1):
    """Return whether each set was a hit, and its size."""
    calibrator, sets = BeamSetCalibrator(), []
    for row in range(len(scores)):
        sets.append(select_beam_sets(scores[[row]], calibrator.get_threshold(target))[0])
        if row % feedback_interval == 0:
            calibrator.add_rows(scores[[row]], powers[[row]])
    return (np.array(sets) & (powers >= 10 ** (-target.tolerance_db / 10))).any(axis=1), np.sum(sets, axis=1)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("target", [BEST_BEAM, CoverageTarget(0.95, 1), CoverageTarget(0.8, 0)])
@pytest.mark.parametrize("errors", [(2, 2), (0.1, 5), (5, 2)])
def test_coverage_holds_from_50_labels_after_a_shift(errors, target, seed):
    is_hit, sizes = run_stream(target, *create_stream(np.repeat(errors, 1000), seed))
    assert is_hit[1050:].mean() == pytest.approx(target.coverage, abs=0.02)
    assert sizes.min() >= 1
    assert sizes[1050:].mean() < 5 * errors[1]


def test_coverage_follows_a_shift_with_feedback_on_a_tenth_of_the_requests():
    streams = (create_stream(np.repeat([0.1, 5], [500, 1000]), seed) for seed in range(20))
    coverages = [run_stream(BEST_BEAM, *stream, feedback_interval=10)[0][550:].mean() for stream in streams]
    assert np.mean(coverages) == pytest.approx(0.95, abs=0.02)


@pytest.mark.parametrize(("delay", "batch_size"), [(5, 1), (20, 1), (200, 1), (0, 20), (5, 20), (0, 400)])
def test_late_or_batched_feedback_keeps_the_coverage_with_small_sets(delay, batch_size):
    rng = np.random.default_rng(0)
    centres, errors = rng.uniform(16, 48, (8000, 1)), np.convolve(rng.normal(size=8039), np.ones(40), "valid") / 2
    scores, powers = (1 / (1 + np.square(np.arange(64) - item) / 16) for item in (centres + np.c_[errors], centres))
    powers /= powers.max(axis=1, keepdims=True)
    state, batches, sets = FeedbackState(), np.arange(8000).reshape(-1, batch_size), []
    state.apply_tasks({"beam": TaskSchema("scores", 64, BeamLayout(64))})
    for index, rows in enumerate(batches):
        sets.append(select_beam_sets(scores[rows], state.calibrators["beam"][0].get_threshold(BEST_BEAM)))
        state.record_prediction(state.request_log.add_request(str(index), {}, 0), "beam", scores[rows])
        if entry := state.request_log.get_request(str(index - delay), 0):
            state.calibrate_beam_sets(entry, "beam", powers[batches[index - delay]], False)

    sets = np.concatenate(sets)[2000:]
    assert (sets & (powers[2000:] == 1)).any(axis=1).mean() == pytest.approx(0.955, abs=0.02)
    assert sets.sum(axis=1).mean() < 30


def test_coverage_holds_for_scores_without_information():
    scores, powers = create_stream(np.zeros(2000), 0)
    is_hit, _ = run_stream(BEST_BEAM, np.random.default_rng(1).permuted(scores, axis=1), powers)
    assert is_hit.mean() == pytest.approx(0.95, abs=0.01)


def test_coverage_exceeds_its_target_with_one_beam_if_the_highest_score_does():
    scores, powers = create_stream(np.where(np.arange(2000) % 50 == 49, 20, 0), 0)
    is_hit, sizes = run_stream(BEST_BEAM, scores, powers)
    assert is_hit.mean() >= 0.98
    assert set(sizes[19:]) == {1}


def test_sets_are_smaller_than_any_fixed_size_with_that_coverage():
    scores, powers = create_stream(np.repeat([0.5, 6, 0.5, 1], 500), 0)
    is_hit, sizes = run_stream(BEST_BEAM, scores, powers)
    best_ranks = np.sum(scores >= scores[np.arange(2000), powers.argmax(axis=1), None], axis=1)
    assert is_hit.mean() >= 0.94
    assert sizes.mean() < 0.7 * np.quantile(best_ranks, 0.95)


@pytest.mark.parametrize(("coverage", "row_count"), [(0.95, 19), (0.99, 99)])
def test_sets_have_all_beams_until_the_rows_can_show_the_coverage(coverage, row_count):
    _, sizes = run_stream(CoverageTarget(coverage, 0), *create_stream(np.zeros(row_count + 1), 0))
    assert sizes.tolist() == [64] * row_count + [1]


def test_new_target_has_the_threshold_of_one_that_followed_the_stream():
    followed, replayed, stream = BeamSetCalibrator(), BeamSetCalibrator(), create_stream(np.full(200, 2), 0)
    assert followed.get_threshold(BEST_BEAM) == math.inf
    for calibrator in (followed, replayed):
        calibrator.add_rows(*stream)
    thresholds = [replayed.get_threshold(CoverageTarget(0.5 + index / 50, 0)) for index in range(20)]
    assert thresholds[0] < thresholds[-1] < replayed.get_threshold(BEST_BEAM) == followed.get_threshold(BEST_BEAM)


def test_number_of_trackers_is_bounded():
    calibrator = BeamSetCalibrator()
    for coverage, tolerance_db in np.random.default_rng(0).uniform((0.5, 0), (0.99, 30), (1000, 2)):
        calibrator.get_threshold(CoverageTarget(coverage, tolerance_db))
    assert len(calibrator.get_snapshot().thresholds) <= 24


def run_bursts(scores, powers, burst_size, target_count=1):
    """Return the sets of requests with one row each, whose feedback follows after every `burst_size` requests."""
    state, entries, sets = FeedbackState(), [], []
    state.apply_tasks({"beam": TaskSchema("scores", 64, BeamLayout(64))})
    for row in range(len(scores)):
        target = CoverageTarget(0.95, 1e-6 * (row % target_count))
        sets.append(select_beam_sets(scores[[row]], state.calibrators["beam"][0].get_threshold(target))[0])
        entries.append(state.request_log.add_request(str(row), {}, 0))
        state.record_prediction(entries[-1], "beam", scores[[row]])
        if len(entries) % burst_size == 0:
            for index in range(row + 1 - burst_size, row + 1):
                state.calibrate_beam_sets(entries[index], "beam", powers[[index]], False)
    return np.array(sets)


@pytest.mark.parametrize("burst_size", [100, 500])
def test_sets_stay_small_after_a_shift_with_feedback_in_bursts(burst_size):
    scores, powers = create_stream(np.full(5000, 0.7), 0)
    scores[1000:] = np.roll(scores[1000:], 5, axis=1)

    sets = run_bursts(scores, powers, burst_size)[2000:]

    assert (sets & (powers[2000:] == 1)).any(axis=1).mean() > 0.94
    assert sets.sum(axis=1).max() < 32


@pytest.mark.parametrize(("burst_size", "row_count"), [(30, 1), (100, 1), (1, 50)])
def test_coverage_holds_if_a_harder_client_has_later_feedback_or_more_rows(burst_size, row_count):
    """Two clients take turns with `row_count` rows. The first sends each row and its feedback at once."""
    is_second = np.arange(10_000) // row_count % 2 == 1
    scores, powers = create_stream(np.where(is_second, 4, 0.5), 0)
    calibrator, pending, sets, start = BeamSetCalibrator(), [], [], 0
    while start < len(scores):
        rows = slice(start, start + (row_count if is_second[start] else 1))
        sets.append(select_beam_sets(scores[rows], calibrator.get_threshold(BEST_BEAM)))
        feedback = scores[rows], powers[rows], calibrator.get_snapshot()
        if is_second[start]:
            pending.append(feedback)
        else:
            calibrator.add_rows(*feedback)
        if len(pending) == burst_size:
            while pending:
                calibrator.add_rows(*pending.pop(0))
        start = rows.stop

    assert (np.concatenate(sets) & (powers == 1)).any(axis=1)[3000:].mean() == pytest.approx(0.95, abs=0.01)


def test_one_very_late_feedback_does_not_delay_the_response_to_a_shift():
    scores, powers = create_stream(np.repeat([0.5, 5], [3000, 1000]), 0)
    calibrator, sets = BeamSetCalibrator(), []
    first_snapshot = calibrator.get_snapshot()
    for row in range(len(scores)):
        sets.append(select_beam_sets(scores[[row]], calibrator.get_threshold(BEST_BEAM))[0])
        calibrator.add_rows(scores[[row]], powers[[row]], first_snapshot if row == 2800 else calibrator.get_snapshot())

    assert (np.array(sets) & (powers == 1)).any(axis=1)[3100:].mean() == pytest.approx(0.95, abs=0.02)


@pytest.mark.parametrize("seed", range(3))
def test_few_late_feedbacks_do_not_delay_the_response_of_the_others_to_a_shift(seed):
    scores, powers = create_stream(np.repeat([0.7, 3], [1500, 500]), seed)
    calibrator, pending, sets = BeamSetCalibrator(), {}, []
    for row in range(len(scores)):
        sets.append(select_beam_sets(scores[[row]], calibrator.get_threshold(BEST_BEAM))[0])
        feedback = scores[[row]], powers[[row]], calibrator.get_snapshot()
        pending.setdefault(row + 1000 * (row % 20 == 0), []).append(feedback)
        for feedback in pending.pop(row, []):
            calibrator.add_rows(*feedback)

    assert (np.array(sets) & (powers == 1)).any(axis=1)[1500:].mean() > 0.86


@pytest.mark.parametrize("target_count", [9, 1000])
def test_many_targets_keep_their_coverage_with_late_feedback(target_count):
    rng, (scores, powers) = np.random.default_rng(0), create_stream(np.zeros(6000), 0)
    shifts = np.repeat(rng.integers(-14, 14, 200) * (rng.random(200) < 0.3), 30)
    scores = np.take_along_axis(scores, (np.arange(64) + shifts[:, None]) % 64, axis=1)

    sets = run_bursts(scores, powers, 50, target_count)[1000:]

    assert (sets & (powers[1000:] == 1)).any(axis=1).mean() == pytest.approx(0.955, abs=0.02)


def test_feedback_for_a_request_of_a_replaced_calibrator_does_not_calibrate():
    (scores, powers), state = create_stream(np.zeros(60), 0), FeedbackState()

    def serve_request(row):
        threshold = state.calibrators["beam"][0].get_threshold(BEST_BEAM)
        state.record_prediction(entry := state.request_log.add_request(str(row), {}, 0), "beam", scores[[row]])
        return entry, threshold

    state.apply_tasks({"beam": TaskSchema("scores", 64, BeamLayout(64))})
    for row in range(30):
        state.calibrate_beam_sets(serve_request(row)[0], "beam", powers[[row]], False)
    entries = {row: serve_request(row)[0] for row in range(30, 40)}
    for beam_count in (32, 64):
        state.apply_tasks({"beam": TaskSchema("scores", beam_count, BeamLayout(beam_count))})
    for row, entry in entries.items():
        state.calibrate_beam_sets(entry, "beam", powers[[row]], False)

    for row in range(40, 60):
        entry, threshold = serve_request(row)
        assert (threshold < math.inf) == (row == 59)
        state.calibrate_beam_sets(entry, "beam", powers[[row]], False)


@pytest.mark.parametrize("value", [0, -1, 1e30])
def test_equal_scores_give_a_set(value):
    assert select_beam_sets(np.full((2, 4), value, np.float32), 0).tolist() == [[True, False, False, False]] * 2
