"""The transition of the durable choice: the weights of the slots, and the end of a rollout."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.pool import create_direction, pool_gains
from sheafmesh.mixture.selection import (
    SETTLING_ROUND_COUNT,
    MeshState,
    Observation,
    Origin,
    Selection,
    Slot,
    Source,
    change_encoders,
    select_mixture,
)
from sheafmesh.mixture.stacking import compute_error_model

OLD, NEW = {"radar": "aa", "position": "bb"}, {"radar": "cc", "position": "dd"}
OLD_RADAR, NEW_RADAR = {"radar": "aa"}, {"radar": "cc"}
MESH = MeshState()


def create_errors(row_count, ratio):
    """The current model's residuals are `ratio` times the frozen one's."""
    return compute_error_model(np.ones((2, row_count, 1)) * np.reshape([ratio, 1], (2, 1, 1)), 1.0)


def observe(row_count, ratio, old=OLD_RADAR, new=NEW_RADAR, task="beam", origin=Origin.ROLLOUT, subsets=(), **fields):
    errors = {(task, subset): create_errors(row_count, value) for subset, value in {"": ratio, **dict(subsets)}.items()}
    slot = Slot(
        round=1,
        origin=origin,
        digests=old,
        evidence=dict.fromkeys(old, 1000),
        entry_ids={"radar": (1, 1, 1)} if origin.is_snapshot else {},
        unlearning_ids={"radar": 0},
    )
    points, error_gain = fields.pop("gain_points", 0), 100 * errors[task, ""].get_gain(0).error_gain
    margin = fields.pop("deviation", 25) * 2 / max(row_count, 1e-9) ** 0.5 + 200 / max(row_count, 1e-9) ** 2
    fields["comparisons"] = {} if origin.is_snapshot else {1: Comparison(points, margin, row_count, error_gain, margin)}
    fields["direction"] = create_direction(f"node-{row_count}")
    defaults = {"evidence": dict.fromkeys(new, 1000), "current_tasks": (task,), "has_readings": True}
    return Observation(digests=new, slots={1: slot}, task_slot_ids={task: [1]}, errors=errors, **defaults | fields)


def run_rounds(observation, mesh=MESH, round_count=2 * SETTLING_ROUND_COUNT, **fields):
    """Return the choices, up to the first one without a slot."""
    selections = [Selection(slots=observation.slots, **fields)]
    while len(selections) <= round_count and selections[-1].slots:
        selections.append(select_mixture(selections[-1], observation, mesh))
    return selections[1:]


def is_finished(observation, *neighbors, mesh=MESH, **fields):
    reports = [pool_gains(run_rounds(item, round_count=1)[0].gains, []) for item in neighbors]
    return not run_rounds(observation, mesh._replace(reports=reports), **fields)[-1].is_rollout_open


def test_rollout_ends_after_consecutive_rounds_in_which_the_new_encoders_are_as_good():
    assert [item.is_rollout_open for item in run_rounds(observe(200, 1))] == [True] * (SETTLING_ROUND_COUNT - 1) + [
        False
    ]


@pytest.mark.parametrize(
    "observation",
    [observe(41, 0.9), observe(200, 1.15), observe(200, 1, gain_points=-3), observe(200, 0.5, has_readings=False)],
    ids=["few_rows", "larger_error", "lower_score", "no_readings"],
)
def test_rollout_stays_open(observation):
    assert not is_finished(observation)


@pytest.mark.parametrize("mesh", [MeshState(is_catching_up=True), MeshState(is_in_sync=False)])
def test_rollout_does_not_end_on_an_outdated_copy_of_the_new_log(mesh):
    assert not is_finished(observe(200, 0.5), mesh=mesh)


def test_new_encoders_that_are_worse_have_no_weight_and_better_ones_serve_before_the_rollout_ends():
    worse, better = (run_rounds(observe(50, ratio))[-1] for ratio in (1.5, 0.5))

    assert (worse.sources, worse.is_frozen, better.is_rollout_open) == ((Source.RETAINED,), True, True)
    assert (better.sources, better.is_frozen) == ((Source.SHARED,), False)


def test_loss_with_one_sensor_alone_keeps_the_replaced_model_for_those_requests():
    selection = run_rounds(observe(200, 0.5, OLD, OLD | NEW_RADAR, subsets={"radar": 2}))[-1]

    assert selection.is_rollout_open
    assert selection.slots[1].weights == {"beam": {"": 0, "radar": pytest.approx(1)}}


@pytest.mark.parametrize(("ratio", "expected"), [(0.8, True), (1.2, False)])
def test_node_without_rows_follows_its_neighbours(ratio, expected):
    assert is_finished(observe(0, 1), observe(500, ratio)) == expected


def test_node_that_is_much_worse_on_its_own_rows_does_not_follow_its_neighbours():
    assert not is_finished(observe(6, 1.5, gain_points=-50), observe(500, 0.95, gain_points=4))


@pytest.mark.parametrize(("ratio", "expected"), [(0.9, True), (1.1, False)])
def test_validation_samples_override_the_neighbours(ratio, expected):
    observation = observe(40, ratio, validated_cases=frozenset({("beam", "")}))

    assert is_finished(observation, observe(500, 1 / ratio**9)) == expected


@pytest.mark.parametrize(
    "neighbor",
    [
        observe(500, 0.5, {"position": "dd"}, NEW),
        observe(500, 0.5, OLD, NEW),
        observe(500, 0.5, NEW | OLD_RADAR, NEW),
        observe(500, 0.5, {"radar": "ee"}),
        observe(500, 0.5, task="blockage"),
    ],
    ids=["added_sensor", "second_new_encoder", "second_sensor", "other_old_encoder", "other_task"],
)
def test_other_comparison_does_not_end_a_rollout(neighbor):
    assert not is_finished(observe(0, 1), neighbor)


@pytest.mark.parametrize(("position_ratio", "expected"), [(0.9, True), (1.1, False), (None, False)])
def test_node_without_rows_follows_the_worst_of_its_encoders_on_nodes_with_one_sensor(position_ratio, expected):
    neighbors = [observe(500, 0.5)]
    neighbors += [observe(500, position_ratio, {"position": "bb"}, {"position": "dd"})] if position_ratio else []

    assert is_finished(observe(0, 1, OLD, NEW), *neighbors) == expected


def test_node_that_has_finished_keeps_reporting_enough_rows_for_its_neighbours():
    report = pool_gains(run_rounds(observe(100, 0.9))[-1].final_gains, [])

    assert not run_rounds(observe(0, 1), MeshState(reports=[report]))[-1].is_rollout_open


@pytest.mark.parametrize(
    ("neighbor_row_count", "ratio", "expected"), [(500, 0.9, True), (500, 1.2, False), (2, 0.9, False)]
)
def test_outdated_disk_skips_the_rollout_unless_the_new_encoder_is_only_on_trial(neighbor_row_count, ratio, expected):
    neighbor, mesh = observe(neighbor_row_count, ratio), MeshState(has_missed_rollout=True)

    assert is_finished(observe(2, 1), neighbor, mesh=mesh, round_count=1) == expected


def test_promotion_waits_for_the_catch_up_and_a_pin_hides_it():
    observation = observe(200, 2)

    waiting = run_rounds(observation, MeshState(is_catching_up=True), is_promoted=True, pinned_round=7)[-1]
    promoted = select_mixture(waiting, observation, MESH)

    assert (waiting.has_current_model, promoted.has_current_model, promoted.slots) == (False, True, {})
    assert waiting.sources == promoted.sources == (Source.PINNED,)


@pytest.mark.parametrize(("evidence", "expected"), [(500, True), (499, False)])
def test_rollback_withdraws_better_encoders_once_the_earlier_log_has_half_of_its_evidence(evidence, expected):
    observation = observe(200, 2, NEW_RADAR, OLD_RADAR, evidence={"radar": evidence})
    finished = Selection(history=((OLD_RADAR, {"radar": 1000}),))

    selection = change_encoders(finished, OLD_RADAR, observation.slots[1], is_withdrawal=True)

    assert select_mixture(selection, observation, MESH).is_rollout_open != expected


@pytest.mark.parametrize(("row_count", "ratio", "min_weight"), [(0, 1, 0.5), (6, 0.95, 0.4), (50, 1.5, 0.99)])
def test_lost_branch_keeps_its_weight_unless_the_winner_is_clearly_better(row_count, ratio, min_weight):
    selection = run_rounds(observe(row_count, ratio, NEW_RADAR, origin=Origin.DISCONTINUITY), round_count=100)[-1]

    assert selection.slots[1].weights["beam"][""] >= min_weight
    assert Source.RETAINED in selection.sources


@pytest.mark.parametrize(("row_count", "ratio", "expected"), [(6, 1.05, True), (6, 0.95, False), (0, 1, False)])
def test_overdue_slot_stays_only_while_it_has_the_lower_error(row_count, ratio, expected):
    observation = observe(row_count, ratio, NEW_RADAR, origin=Origin.DISCONTINUITY)
    observation = replace(observation, slots={1: replace(observation.slots[1], is_overdue=True)})

    assert bool(run_rounds(observation)[-1].slots) == expected


@pytest.mark.parametrize("is_protected", [False, True])
@pytest.mark.parametrize(("target_variance", "expected"), [(5, True), (100, False)])
def test_overdue_slot_has_weight_only_if_its_gain_is_a_relevant_part_of_the_variance(
    target_variance, expected, is_protected
):
    observation = observe(18, 1.4, NEW_RADAR, origin=Origin.DISCONTINUITY)
    errors = compute_error_model(np.ones((2, 18, 1)) * np.reshape([1.4, 1], (2, 1, 1)), 1.0, target_variance)
    slot = replace(observation.slots[1], is_overdue=True, is_protected=is_protected)
    selections = run_rounds(replace(observation, slots={1: slot}, errors={("beam", ""): errors}))

    assert (Source.RETAINED in selections[0].sources) == expected
    assert bool(selections[-1].slots) == (expected or is_protected)


@pytest.mark.parametrize(("error_ratio", "expected"), [(1.4, True), (0.95, False)])
def test_distilled_slot_has_weight_for_any_gain(error_ratio, expected):
    observation = observe(18, error_ratio, NEW_RADAR, origin=Origin.DISCONTINUITY)
    errors = compute_error_model(np.ones((2, 18, 1)) * np.reshape([error_ratio, 1], (2, 1, 1)), 1.0, 100)
    slot = replace(observation.slots[1], is_overdue=True, is_distilled=True)
    selections = run_rounds(replace(observation, slots={1: slot}, errors={("beam", ""): errors}))

    assert (Source.RETAINED in selections[-1].sources) == expected


def test_protected_slot_stays_without_weight_and_serves_once_it_is_better():
    observation = observe(50, 0.7, NEW_RADAR, origin=Origin.DISCONTINUITY)
    observation = replace(observation, slots={1: replace(observation.slots[1], is_overdue=True, is_protected=True)})
    selection = run_rounds(observation)[-1]
    assert selection.slots and selection.sources == (Source.SHARED,)

    observation = replace(observation, errors={("beam", ""): create_errors(50, 1.5)})
    assert select_mixture(selection, observation, MESH).slots[1].weights["beam"][""] > 0.9


def test_lost_branch_stops_serving_at_once_and_leaves_later_if_the_winner_is_clearly_better():
    selections = run_rounds(observe(50, 0.7, NEW_RADAR, origin=Origin.DISCONTINUITY))

    assert {item.sources for item in selections} == {(Source.SHARED,)}
    assert (len(selections), selections[-1].slots) == (SETTLING_ROUND_COUNT, {})


@pytest.mark.parametrize(("evidence", "expected"), [(1000, 0.5), (4000, 0.2), (20_000, 0)])
def test_prior_of_a_snapshot_fades_with_the_evidence_of_the_logs(evidence, expected):
    observation = observe(0, 1, NEW_RADAR, origin=Origin.FIRST_SNAPSHOT, evidence={"radar": evidence})

    assert run_rounds(observation)[0].slots[1].weights["beam"][""] == pytest.approx(expected)


@pytest.mark.parametrize(("expected_evidence", "expected"), [(0, 0.5), (2000, 0.5), (4000, 0.2), (20_000, 0)])
def test_prior_of_a_snapshot_fades_with_the_evidence_that_a_new_log_will_reach(expected_evidence, expected):
    observation = observe(0, 1, NEW_RADAR, origin=Origin.FIRST_SNAPSHOT, evidence={"radar": 600})
    observation = replace(observation, expected_evidence=expected_evidence)

    assert run_rounds(observation)[0].slots[1].weights["beam"][""] == pytest.approx(expected)


@pytest.mark.parametrize(
    ("frozen_weight", "stored_weight", "expected"),
    [(100, 100, 0.5), (100, 80, 0.5), (100, 105, 0.31), (100, 120, 0), (0, 120, 0.5)],
)
def test_prior_of_a_snapshot_fades_as_the_holders_store_more_labels(frozen_weight, stored_weight, expected):
    observation = observe(0, 1, NEW_RADAR, origin=Origin.FIRST_SNAPSHOT, stored_weight=stored_weight)
    observation = replace(observation, slots={1: replace(observation.slots[1], stored_weight=frozen_weight)})

    assert run_rounds(observation)[0].slots[1].weights["beam"][""] == pytest.approx(expected, abs=0.01)


def test_each_task_has_its_own_weights():
    observation = observe(50, 0.5, NEW_RADAR, origin=Origin.DISCONTINUITY, current_tasks=("beam", "blockage"))
    errors = {**observation.errors, ("blockage", ""): create_errors(50, 2)}
    observation = replace(observation, errors=errors, task_slot_ids={"beam": [1], "blockage": [1]})

    assert run_rounds(observation)[-1].slots[1].weights == {"beam": {"": 0}, "blockage": {"": pytest.approx(1)}}


def test_slot_keeps_its_stored_weight_while_there_are_no_rows():
    observation = observe(0, 1, NEW_RADAR, origin=Origin.FIRST_SNAPSHOT)
    stored = Selection(slots={1: replace(observation.slots[1], weights={"beam": {"": 0.2}})})

    assert select_mixture(stored, observation, MESH).slots[1].weights["beam"][""] == pytest.approx(0.2)


@pytest.mark.parametrize(("evidence", "expected"), [(4000, 0.5), (8000, 0.2), (20_000, 0)])
def test_prior_of_a_lost_branch_fades_once_the_winner_has_far_more_evidence(evidence, expected):
    observation = observe(0, 1, NEW_RADAR, origin=Origin.DISCONTINUITY, evidence={"radar": evidence})

    assert run_rounds(observation)[0].slots[1].weights["beam"][""] == pytest.approx(expected, abs=0.001)


@pytest.mark.parametrize(("frozen_position_evidence", "expected"), [(1000, 0.5), (32, 0)])
def test_prior_of_a_local_model_fades_once_a_late_log_has_outgrown_it(frozen_position_evidence, expected):
    observation = observe(0, 1, NEW, NEW, origin=Origin.DISCONTINUITY, evidence={"radar": 4000, "position": 2500})
    slot = replace(observation.slots[1], evidence={"radar": 1500, "position": frozen_position_evidence})
    observation = replace(observation, slots={1: slot})

    assert run_rounds(observation)[0].slots[1].weights["beam"][""] == pytest.approx(expected, abs=0.001)


@pytest.mark.parametrize(
    ("row_count", "source", "is_reported"),
    [(5, Source.SHARED, True), (4, Source.SHARED, False), (50, Source.LOCAL, False)],
)
def test_node_reports_nothing_about_a_local_model_or_a_few_rows(row_count, source, is_reported):
    observation = observe(row_count, 1.2, NEW_RADAR, origin=Origin.DISCONTINUITY, trained_source=source)

    assert bool(run_rounds(observation)[0].gains) == is_reported


def test_rollout_does_not_end_on_41_rows_that_a_relay_returns():
    observation, report = observe(41, 0.9), {}
    selection = Selection(slots=observation.slots)
    for _ in range(50):
        selection = select_mixture(selection, observation, MeshState(reports=[report]))
        report = pool_gains({}, [pool_gains(selection.gains, [report])])

        assert selection.is_rollout_open
