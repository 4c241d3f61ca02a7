"""An undecided comparison ends no rollout, switches no source and removes no retained model."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.mixture.acceptance import Comparison, average_comparisons
from sheafmesh.mixture.comparison import select_trained_source
from sheafmesh.mixture.pool import pool_gains
from sheafmesh.mixture.selection import LARGE_LABEL_COUNT, MeshState, Origin, Source, evaluate_rollout
from tests.mixture.test_selection import NEW_RADAR, create_errors, is_finished, observe, run_rounds

RARE_TASK = Comparison(0, 200, 150, 0, 90)


def combine_tasks(**tasks):
    return average_comparisons([item for item in tasks.values() if item.row_count])._replace(tasks=tasks)


def create_mesh_state(*neighbors):
    return MeshState(reports=[pool_gains(run_rounds(item, round_count=1)[0].gains, []) for item in neighbors])


@pytest.mark.parametrize("rare_task", [RARE_TASK, RARE_TASK._replace(points=60), Comparison()])
@pytest.mark.parametrize("is_log_weaker", [False, True])
@pytest.mark.parametrize("previous", [Source.SHARED, Source.LOCAL])
@pytest.mark.parametrize(("sign", "expected"), [(-1, Source.LOCAL), (1, Source.SHARED)])
def test_undecided_task_does_not_hide_the_gain_of_another(sign, expected, previous, is_log_weaker, rare_task):
    gain = combine_tasks(beam=Comparison(30 * sign, 9, 150, 60 * sign, 15), blockage=rare_task)

    assert select_trained_source(previous, gain, is_log_weaker) is expected


@pytest.mark.parametrize("gain", [Comparison(), Comparison(-5, 11, 360, -12, 30)], ids=["no_rows", "wide_margin"])
@pytest.mark.parametrize(("was_log_weaker", "expected"), [(False, Source.LOCAL), (True, Source.SHARED)])
def test_undecided_comparison_keeps_only_a_local_model_that_its_score_has_selected(gain, was_log_weaker, expected):
    assert select_trained_source(Source.LOCAL, gain, False, was_log_weaker) is expected


@pytest.mark.parametrize(("error_gain", "expected"), [(3, Source.SHARED), (-3, Source.LOCAL)])
def test_difference_of_two_rows_does_not_keep_a_local_model_with_a_larger_error(error_gain, expected):
    gain = combine_tasks(beam=Comparison(0, 13, 30, 1, 11), blockage=Comparison(-6.3, 27, 30, error_gain, 18))

    assert select_trained_source(Source.LOCAL, gain, False) is expected


@pytest.mark.parametrize(("row_count", "is_compared"), [(1, False), (1, True), (40, False)])
def test_neighbor_does_not_replace_the_model_of_a_node_with_many_correlated_rows(row_count, is_compared):
    observation = observe(row_count, 1.02, label_counts={"beam": 1500})
    observation = observation if is_compared else replace(observation, comparisons={1: Comparison()})
    mesh = create_mesh_state(observe(500, 0.5, gain_points=20))

    selection = run_rounds(observation, mesh)[-1]

    assert (selection.is_rollout_open, selection.sources) == (True, (Source.RETAINED,))
    assert "too few independent" in evaluate_rollout(selection, observation, mesh).required_action


@pytest.mark.parametrize(("ratio", "expected"), [(1.15, False), (0.95, True)])
def test_gain_of_a_neighbor_does_not_offset_the_loss_of_a_node_with_many_labels(ratio, expected):
    observation = observe(40, ratio, deviation=100, label_counts={"beam": 600})

    assert is_finished(observation, observe(500, 0.4, gain_points=20)) == expected


def test_loss_in_one_task_vetoes_a_rollout_beside_an_undecided_task():
    comparison = combine_tasks(beam=Comparison(-15, 6, 200, -5, 10), blockage=RARE_TASK._replace(points=20))
    observation = replace(observe(200, 1), comparisons={1: comparison})

    assert not is_finished(replace(observation, validated_cases=frozenset({("beam", "")})))


@pytest.mark.parametrize(("baseline_points", "is_kept"), [(-5, True), (1, False)])
def test_retained_local_model_stays_while_local_scores_more(baseline_points, is_kept):
    observation = observe(50, 1.01, NEW_RADAR, origin=Origin.DISCONTINUITY)
    slots = {1: replace(observation.slots[1], unlearning_ids={})}
    observation = replace(observation, slots=slots, baseline_gain=Comparison(baseline_points, 11, 360, -5, 20))

    assert bool(run_rounds(observation)[-1].slots) == is_kept


def test_removing_evidence_never_changes_the_source():
    """Only a task that still differs significantly may change it, and only in its own direction."""
    rng = np.random.default_rng(0)
    for _ in range(2000):
        tasks = {}
        for name in "abc"[: rng.integers(1, 4)]:
            points, margin = rng.normal(0, 15), rng.uniform(1, 30)
            tasks[name] = Comparison(points, margin, 100, rng.normal(points, 10), margin)
        previous = Source(rng.choice(["shared", "local"]))
        if select_trained_source(previous, combine_tasks(**tasks), False) is not previous:
            continue
        sign = 1 if previous is Source.LOCAL else -1
        # A switch is correct once only the evidence for it remains, so each reduction also removes that.
        reduced = {
            name: Comparison()
            if rng.random() < 0.5 or sign * item.points > item.margin
            else item._replace(margin=item.margin + abs(item.points), error_margin=2 * item.error_margin)
            for name, item in tasks.items()
        }
        has_joint_evidence = sign * combine_tasks(**reduced).points > combine_tasks(**reduced).margin

        assert has_joint_evidence or select_trained_source(previous, combine_tasks(**reduced), False) is previous
        assert select_trained_source(previous, Comparison(), False) is previous


@pytest.mark.parametrize("origin", [Origin.ROLLOUT, Origin.DISCONTINUITY])
def test_removing_own_evidence_never_removes_the_retained_model_of_a_node_with_many_labels(origin):
    rng, definitions = np.random.default_rng(1), {} if origin is Origin.ROLLOUT else {"old": NEW_RADAR}

    def draw_observation(**fields):
        row_count, ratio, points = int(rng.integers(10, 400)), rng.uniform(0.4, 1.5), rng.normal(0, 10)
        return observe(row_count, ratio, origin=origin, gain_points=points, **definitions, **fields)

    for _ in range(60):
        observation = draw_observation(label_counts={"beam": int(rng.integers(LARGE_LABEL_COUNT, 3000))})
        mesh = create_mesh_state(*(draw_observation() for _ in range(rng.integers(4))))
        if not run_rounds(observation, mesh)[-1].slots:
            continue
        no_comparison = replace(observation, comparisons={1: Comparison()})
        no_rows = replace(no_comparison, errors={("beam", ""): create_errors(0, 1)})

        assert run_rounds(no_rows, mesh)[-1].slots
        assert origin is Origin.DISCONTINUITY or run_rounds(no_comparison, mesh)[-1].is_rollout_open
