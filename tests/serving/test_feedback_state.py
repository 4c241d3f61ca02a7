"""A reload keeps the requests and the calibration, unless a task's beam count changes."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.serving.advice import describe_tasks
from sheafmesh.serving.beam_sets import CoverageTarget
from sheafmesh.serving.feedback_state import FeedbackState
from tests.support import CONFIG


@pytest.mark.parametrize(("beam_count", "expected_threshold"), [(4, 0), (8, math.inf)])
def test_calibration_continues_only_with_the_same_beam_count(beam_count, expected_threshold):
    state, first_beam = FeedbackState(), np.zeros(10, np.intp)
    state.apply_tasks(describe_tasks(CONFIG))
    entries = [state.request_log.add_request(name, {"position": np.ones((10, 2))}, 0) for name in "ab"]
    for entry in entries:
        entry.predictions["beam"] = np.eye(4, dtype=np.float32)[first_beam]
    state.calibrate_beam_sets(entries[0], "beam", np.eye(4, dtype=np.float32)[first_beam], False)
    state.apply_tasks(describe_tasks(replace(CONFIG, beam_count=beam_count)))
    entry = state.request_log.get_request("b", 1)
    state.calibrate_beam_sets(entry, "beam", np.eye(beam_count, dtype=np.float32)[first_beam], False)
    assert state.calibrators["beam"][0].get_threshold(CoverageTarget(0.95, 0)) == expected_threshold


@pytest.mark.parametrize("includes_best_beam", [False, True])
def test_sweeps_of_an_outage_do_not_calibrate(includes_best_beam):
    state = FeedbackState()
    state.apply_tasks(describe_tasks(CONFIG))
    entry = state.request_log.add_request("a", {"position": np.ones((40, 2))}, 0)
    state.record_prediction(entry, "beam", np.eye(4, dtype=np.float32)[np.zeros(40, np.intp)])

    state.calibrate_beam_sets(entry, "beam", np.ones((40, 4), np.float32), includes_best_beam)

    assert state.calibrators["beam"][0].get_threshold(CoverageTarget(0.95, 0)) == math.inf
