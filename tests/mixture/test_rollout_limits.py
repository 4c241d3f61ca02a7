"""The conditions for the end of a rollout, and for the deletion of a lost branch."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.pool import pool_gains
from sheafmesh.mixture.selection import (
    SETTLING_ROUND_COUNT,
    MeshState,
    Origin,
    Selection,
    Source,
    change_encoders,
    evaluate_rollout,
    select_mixture,
)
from tests.mixture.test_selection import MESH, NEW, NEW_RADAR, OLD, OLD_RADAR, is_finished, observe, run_rounds


@pytest.mark.parametrize(("error_ratio", "gain_points"), [(1, -9), (1.3**0.5, -2)], ids=["score", "error"])
def test_node_that_is_significantly_worse_on_50_rows_does_not_follow_its_neighbours(error_ratio, gain_points):
    neighbor, mesh = observe(500, 1, gain_points=5), MeshState(has_missed_rollout=True)

    assert not is_finished(observe(50, error_ratio, gain_points=gain_points), neighbor, mesh=mesh)


def test_large_gain_of_the_neighbours_does_not_outweigh_a_significant_own_loss():
    assert not is_finished(observe(50, 1, gain_points=-9), observe(500, 1, gain_points=20))


def test_reboot_does_not_shorten_a_rollout_in_which_the_node_has_served():
    observation = observe(50, 1)
    reports = [pool_gains(run_rounds(observe(500, 1, gain_points=1), round_count=1)[0].gains, [])]
    (selection,) = run_rounds(observation, MeshState(reports=reports), round_count=1)

    assert select_mixture(selection, observation, MeshState(has_missed_rollout=True, reports=reports)).is_rollout_open


def test_node_that_adds_the_same_sensor_to_others_confirms_a_gain():
    neighbor = observe(500, 0.5, {"camera": "ff"}, {"camera": "ff", "radar": NEW["radar"]}, gain_points=20)

    assert is_finished(observe(10, 0.9, {"position": NEW["position"]}, NEW, gain_points=3), neighbor)
    assert not is_finished(observe(10, 1, {"position": NEW["position"]}, NEW, gain_points=-1), neighbor)


def test_small_mean_loss_keeps_a_rollout_open():
    assert not is_finished(observe(5000, 1, gain_points=-0.5))


@pytest.mark.parametrize(
    ("deviation", "evidence", "expected"), [(25, 1000, True), (150, 1000, False), (25, 800, False), (10, 800, True)]
)
def test_lower_bound_must_exclude_a_loss(deviation, evidence, expected):
    """The bound on the squared error suffices only for a log with 90% of the replaced one's evidence."""
    assert is_finished(observe(200, 1, deviation=deviation, evidence={"radar": evidence})) == expected


@pytest.mark.parametrize(
    ("observation", "expected"),
    [
        (observe(200, 1, gain_points=1, deviation=150), "too few independent"),
        (observe(200, 1.1, gain_points=1), "worse for the task beam:"),
        (observe(200, 0.5, OLD, OLD | NEW_RADAR, subsets={"radar": 2}, gain_points=9), "beam with only radar"),
    ],
)
def test_rollout_that_stays_open_with_a_positive_gain_names_the_cause(observation, expected):
    verdict = evaluate_rollout(Selection(slots=observation.slots), observation, MESH)

    assert not is_finished(observation)
    assert verdict.gain.points > 0
    assert expected in verdict.required_action


def test_lost_branch_stays_for_a_sensor_that_it_predicts_better():
    observation = observe(30, 0.95, NEW, NEW, origin=Origin.DISCONTINUITY, subsets={"radar": 2})

    assert run_rounds(observation)[-1].slots[1].weights["beam"]["radar"] > 0.9


@pytest.mark.parametrize(("radar_ratio", "expected"), [(2, False), (1, True)])
def test_rollback_of_one_sensor_does_not_force_a_worse_new_encoder_of_another(radar_ratio, expected):
    observation = observe(200, 1.5, OLD, NEW, subsets={"radar": radar_ratio, "position": 2})
    selection = change_encoders(Selection(), NEW, observation.slots[1], True, ("radar",))
    observation = replace(observation, slots=selection.slots)

    assert select_mixture(selection, observation, MESH).is_rollout_open != expected


@pytest.mark.parametrize(("row_count", "subsets"), [(200, {"position": 2}), (3, {"radar": 1, "position": 2})])
def test_rollback_of_one_sensor_does_not_force_an_unmeasured_encoder_of_another(row_count, subsets):
    observation = observe(row_count, 1.5, OLD, NEW, subsets=subsets)
    selection = change_encoders(Selection(), NEW, observation.slots[1], True, ("radar",))

    assert select_mixture(selection, replace(observation, slots=selection.slots), MESH).is_rollout_open


@pytest.mark.parametrize(
    ("restored_evidence", "growth_factor", "mesh", "is_ended"),
    [
        (None, 1, MESH, True),
        ({}, 1, MESH, True),
        (None, 1.05, MESH, False),
        (None, 0, MESH, False),
        (None, 1, MESH._replace(is_in_sync=False), False),
        ({"radar": 900}, 1, MESH, False),
    ],
    ids=["wiped", "migrated", "still learning", "untrained", "cut off", "known evidence"],
)
def test_rollback_to_a_log_of_unknown_evidence_ends_once_that_stops_growing(
    restored_evidence, growth_factor, mesh, is_ended
):
    observation = observe(200, 2, NEW_RADAR, OLD_RADAR)
    history = () if restored_evidence is None else ((OLD_RADAR, restored_evidence),)
    slot = replace(observation.slots[1], evidence={"radar": 1000})
    selection = change_encoders(Selection(history=history), OLD_RADAR, slot, is_withdrawal=True)

    for round_number in range(1, SETTLING_ROUND_COUNT + 2):
        assert selection.is_rollout_open
        evidence = {"radar": round(200 * growth_factor**round_number)}
        selection = select_mixture(selection, replace(observation, slots=selection.slots, evidence=evidence), mesh)

    assert selection.is_rollout_open != is_ended


def test_new_encoders_get_no_weight_for_a_gain_within_its_standard_error():
    assert run_rounds(observe(30, 0.9, deviation=150))[-1].sources == (Source.RETAINED,)


@pytest.mark.parametrize(
    ("row_count", "ratio", "is_kept"), [(30, 0.95, False), (30, 0.99, True), (30, 1.01, True), (4, 0.99, True)]
)
def test_lost_branch_with_a_weight_leaves_only_if_the_winner_is_significantly_better(row_count, ratio, is_kept):
    selections = run_rounds(observe(row_count, ratio, NEW_RADAR, origin=Origin.DISCONTINUITY))

    assert Source.RETAINED in selections[0].sources
    assert bool(selections[-1].slots) == is_kept


@pytest.mark.parametrize(("ratio", "has_weight"), [(0.9, True), (1.2, False)])
def test_new_encoders_keep_their_weight_until_they_are_worse(ratio, has_weight):
    (selection,) = run_rounds(observe(30, 0.5, deviation=150), round_count=1)
    assert Source.SHARED in selection.sources

    selection = select_mixture(selection, observe(30, ratio, deviation=150), MESH)

    assert (Source.SHARED in selection.sources) == has_weight
