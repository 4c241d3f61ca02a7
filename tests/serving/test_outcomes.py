import numpy as np
import pytest

from sheafmesh.serving.advice import TaskSchema
from sheafmesh.serving.beam_sets import CoverageTarget, select_beam_sets
from sheafmesh.serving.feedback_state import FeedbackState
from sheafmesh.serving.outcomes import add_tallies, compute_power_losses
from sheafmesh.tasks.beam.layout import BeamLayout


def test_loss_of_a_sweep_an_omitted_beam_and_an_index():
    labels = np.array([[0.5, 1, 0.1], [np.nan, 1, 0.1], [0, 1, 0]], np.float32)
    losses = compute_power_losses(np.tile(np.float32([3, 2, 1]), (3, 1)), labels)
    np.testing.assert_allclose(losses, [3.0103, 10, np.nan], rtol=1e-4)


def test_late_feedback_never_counts_more_beams_than_the_codebook_has():
    state, scores = FeedbackState(), np.float32([[4, 3, 2, 1]])
    state.apply_tasks({"beam": TaskSchema("scores", 4, BeamLayout(4))})
    calibrator, target = state.calibrators["beam"][0], CoverageTarget(0.5, 1.0)
    calibrator.add_rows(scores, scores / 4)
    beam_set = select_beam_sets(scores, calibrator.get_threshold(target))
    totals = []
    for request_count, feedback_count in ((2, 1), (1, 2), (1, 0)):
        for _ in range(request_count):
            state.outcomes.add_advice({"beam_set": beam_set})
        for _ in range(feedback_count):
            state.outcomes.add_feedback(scores, scores / 4, calibrator.get_snapshot(), includes_best_beam=False)
        totals.append(state.outcomes.take_tallies()["measured_beam_count"].total)
    assert totals == [5, 4, 4]


def test_figures_are_those_that_the_radio_saw():
    state, rng, target = FeedbackState(), np.random.default_rng(0), CoverageTarget(0.8, 3.0)
    state.apply_tasks({"beam": TaskSchema("scores", 8, BeamLayout(8))})
    tallies, hits, losses, measured_count = {}, [], [], 0
    for index in range(600):
        scores, labels = rng.random((2, 1, 8), np.float32) ** 4 + np.float32(0.01)
        labels /= labels.max()
        state.calibrators["beam"][0].get_threshold(CoverageTarget(0.99, 0.0))  # Another client's.
        beam_set = select_beam_sets(scores, state.calibrators["beam"][0].get_threshold(target))
        entry = state.request_log.add_request(str(index), {"position": np.zeros((1, 2), np.float32)}, 0.0)
        state.record_prediction(entry, "beam", scores)
        state.outcomes.add_advice({"beam_set": beam_set})
        # In turn, a full sweep, the set with two further beams, and the set without feedback.
        is_measured = beam_set | [np.ones(8, bool), np.arange(8) < 2, False][index % 3]
        measured_count += is_measured.sum()
        if index % 3 < 2:
            state.record_outcomes(entry, "beam", np.where(is_measured, labels, np.nan), includes_best_beam=False)
        if index % 3 < 2 and is_measured.all():
            state.calibrate_beam_sets(entry, "beam", labels, includes_best_beam=False)
            state.record_outcomes(entry, "beam", labels, includes_best_beam=False)  # A retry.
            hits.append((labels[beam_set] >= 10**-0.3).any())
            losses.append(-10 * np.log10(labels[0, scores.argmax()]))
        tallies = add_tallies(tallies, state.outcomes.take_tallies()) if index % 10 == 9 else tallies
    assert tallies["coverage"] == (len(hits), 100 * sum(hits))
    assert np.mean(hits) < 0.95
    assert tallies["power_loss_db"].total == pytest.approx(sum(losses), rel=1e-4)
    assert tallies["measured_beam_count"] == (600, measured_count)
