"""Conditions that release 0.4.0 set on the end of a rollout. journal/test-review.md lists those that no longer hold."""

import pytest

from sheafmesh.mixture.pool import pool_gains
from sheafmesh.mixture.selection import MeshState, select_mixture
from tests.mixture.test_selection import NEW, is_finished, observe, run_rounds


def mark_expected_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(("error_ratio", "gain_points"), [(1, -9), (1.3**0.5, -2)], ids=["score", "error"])
def test_node_that_is_significantly_worse_on_50_rows_does_not_follow_its_neighbours(error_ratio, gain_points):
    neighbor, mesh = observe(500, 1, gain_points=5), MeshState(has_missed_rollout=True)

    assert not is_finished(observe(50, error_ratio, gain_points=gain_points), neighbor, mesh=mesh)


@mark_expected_failure("the own gain is averaged with the neighbours', and has no veto")
def test_large_gain_of_the_neighbours_does_not_outweigh_a_significant_own_loss():
    assert not is_finished(observe(50, 1, gain_points=-9), observe(500, 1, gain_points=20))


@mark_expected_failure("two held-out rows cannot overrule the neighbours")
def test_node_with_two_rows_does_not_follow_its_neighbours_to_an_encoder_that_is_worse_on_them():
    assert not is_finished(observe(2, 1.3**0.5, gain_points=-50), observe(500, 1, gain_points=4))


@mark_expected_failure("the selection does not record that the node has served in the rollout")
def test_reboot_does_not_shorten_a_rollout_in_which_the_node_has_served():
    observation = observe(50, 1)
    reports = [pool_gains(run_rounds(observe(500, 1, gain_points=1), round_count=1)[0].gains, [])]
    (selection,) = run_rounds(observation, MeshState(reports=reports), round_count=1)

    assert select_mixture(selection, observation, MeshState(has_missed_rollout=True, reports=reports)).is_rollout_open


@mark_expected_failure("only replaced sensors supplement a comparison with few rows")
def test_node_that_adds_the_same_sensor_to_others_confirms_a_gain():
    neighbor = observe(500, 0.5, {"camera": "ff"}, {"camera": "ff", "radar": NEW["radar"]}, gain_points=20)

    assert is_finished(observe(10, 0.9, {"position": NEW["position"]}, NEW, gain_points=3), neighbor)
