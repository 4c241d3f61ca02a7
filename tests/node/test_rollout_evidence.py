"""A rollout ends only on a comparison, and its squared errors are in the unit of the predictions."""

import numpy as np
import pytest

from sheafmesh.model.state import ModelState
from sheafmesh.model.validation import ScoredRows
from sheafmesh.node.gains import Gain
from sheafmesh.node.selection import (
    Candidate,
    Comparison,
    Observation,
    Selection,
    Source,
    SubstituteObservation,
    compare_candidates,
    select_candidate,
)
from sheafmesh.tasks.regression import RegressionTask
from tests.node.test_selection import EQUAL, MESH, ROLLOUT, run_rounds


@pytest.mark.parametrize("gain", [Comparison(), Comparison(0, 140, 2, 0, 140)], ids=["no_rows", "two_rows"])
def test_outdated_disk_does_not_follow_a_promoted_neighbour_without_a_comparison(gain):
    mesh = MESH._replace(has_missed_rollout=True, pooled_gains=(Gain(row_count=gain.row_count),) * 2)
    observation = Observation(evidence={"radar": 1000}, retained=EQUAL._replace(gains=(gain, gain)))

    assert set(run_rounds(ROLLOUT, observation, mesh, 20)) == {(Source.RETAINED,)}


def test_reboot_does_not_shorten_a_rollout_in_which_the_node_has_served():
    observation, mesh = Observation(retained=EQUAL), MESH._replace(pooled_gains=(Gain(1, 500),) * 2)
    selection = select_candidate(ROLLOUT, observation, mesh._replace(is_serving=True))

    assert select_candidate(selection, observation, mesh._replace(has_missed_rollout=True)).is_rollout_open


@pytest.mark.parametrize(("loss_points", "expected"), [(0, Source.RETAINED), (20, Source.SHARED)])
def test_label_evidence_decides_between_a_substitute_and_an_uncompared_log(loss_points, expected):
    observation = Observation(substitute=SubstituteObservation(Comparison(), True), substitute_loss_points=loss_points)

    assert select_candidate(Selection(), observation, MESH._replace(is_log_uncompared=True)).sources == (expected,)


@pytest.mark.parametrize(("is_log_unproved", "expected"), [(True, Source.RETAINED), (False, Source.SHARED)])
def test_serving_node_takes_a_substitute_only_if_the_holders_doubt_the_log(is_log_unproved, expected):
    observation = Observation(substitute=SubstituteObservation(Comparison(-6, 5, 50), True))
    mesh = MESH._replace(has_served=True, is_log_unproved=is_log_unproved)

    assert select_candidate(Selection(), observation, mesh).sources == (expected,)


@pytest.mark.parametrize(("scale", "offset"), [(30, 0), (0.01, 0), (1, 100), ((1000, 1), 0)])
def test_regression_error_gain_does_not_depend_on_the_unit(scale, offset):
    labels, noise = np.random.default_rng(0).normal(size=(2, 200, 2))

    def compute_error_gain(scale, offset):
        candidates = []
        for deviations in ((0.1, 0.2), (0.3, 1.0)):
            columns = (np.float32(values * scale + offset) for values in (labels + noise * deviations, labels))
            rows = ScoredRows(np.arange(200), *columns, np.zeros(200, bool), 1)
            candidates.append(Candidate(Source.SHARED, ModelState({}, {}), {}, {"angle": rows}))
        return compare_candidates({"angle": RegressionTask(output_size=2)}, *candidates).error_gain

    assert compute_error_gain(scale, offset) == pytest.approx(compute_error_gain(1, 0), abs=0.1)
    assert compute_error_gain(scale, offset) > 100
