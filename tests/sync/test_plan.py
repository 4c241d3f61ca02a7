import pytest

from sheafmesh.migrations.logs import create_averaging_rule
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import FRESHNESS_UNITS, UNITS, Progress


def create_plan(step_count):
    return compute_step_plan(Progress(step_count, scaled_mean_weight=100 * UNITS))


def compute_averaging_rate(step_count, label_count, entry_capacity=1.0):
    root, rule = round(UNITS * label_count**0.5), create_averaging_rule(None)
    progress = Progress(step_count, root, scaled_mean_weight=40 * UNITS, averaging_rule=rule)
    return compute_step_plan(progress, entry_capacity=entry_capacity).averaging_rate


def test_first_steps_are_not_averaged_and_the_average_never_stops_while_labels_are_fresh():
    assert compute_averaging_rate(0, 0) == compute_averaging_rate(2, 60) == 1
    assert 0 < compute_averaging_rate(10**9, 100) < compute_averaging_rate(10**9, 10**6) < 0.05


def test_average_slows_early_only_for_few_labels_and_a_model_that_entries_cover():
    assert (
        5 * compute_averaging_rate(40, 800)
        < compute_averaging_rate(40, 10_000)
        == compute_averaging_rate(40, 800, entry_capacity=0.2)
    )


def test_the_rate_falls_to_a_positive_floor():
    rates = [create_plan(index).rate for index in (1, 20, 100, 10**4, 10**9)]
    assert rates[0] == 1 > rates[1] > rates[2] > rates[3] == rates[4] > 0


def test_average_follows_a_fleet_of_many_sites_whose_labels_are_not_predictable_yet():
    few_sites, many_sites = (Progress(40, 20 * UNITS, fleet_weight=weight) for weight in (40, 120))
    assert compute_step_plan(many_sites).averaging_rate > 5 * compute_step_plan(few_sites).averaging_rate


def test_average_converges_without_fresh_labels_and_follows_their_fraction():
    def compute_rate(step_count, fresh_weight):
        progress = Progress(step_count, 20 * UNITS, scaled_mean_weight=40 * UNITS)
        return compute_step_plan(progress.record_freshness(fresh_weight * FRESHNESS_UNITS, 40)).averaging_rate

    assert sum(compute_rate(step_count, 0) for step_count in range(100, 8_640)) < 0.03
    assert compute_rate(1_000, 40) == pytest.approx(4 * compute_rate(1_000, 10))


def test_stored_entries_without_freshness_keep_their_averaging_rate():
    assert compute_averaging_rate(30, 100) == pytest.approx(2.38 / 30 * (15 / 30) ** 2)
    assert compute_averaging_rate(1_000, 100) == 0.01


@pytest.mark.parametrize(("fresh_percentage", "expected_rate"), [(100, 0.01), (37, 0.37 * 0.01), (0, 2.38e-7)])
def test_stored_entries_of_release_0_4_0_keep_their_averaging_rate(fresh_percentage, expected_rate):
    rule = create_averaging_rule(fresh_percentage)
    progress = Progress(1_000, 10 * UNITS, scaled_mean_weight=40 * UNITS, averaging_rule=rule)

    assert compute_step_plan(progress).averaging_rate == pytest.approx(expected_rate)


@pytest.mark.parametrize("step_count", [100, 10**6])
def test_fleet_of_any_age_learns_fresh_labels_like_a_young_one(step_count):
    young = Progress(15, 40 * UNITS, scaled_mean_weight=100 * UNITS).record_freshness(0, 100)
    old = Progress(step_count, 40 * UNITS, scaled_mean_weight=100 * UNITS).record_freshness(100 * FRESHNESS_UNITS, 100)

    assert compute_step_plan(old).rate >= compute_step_plan(young).rate
    assert compute_step_plan(old).averaging_rate >= compute_step_plan(young).averaging_rate


def test_average_is_longer_only_for_few_fresh_labels_beside_many_learned_ones():
    def compute_rate(label_count, freshness):
        progress = Progress(10**6, round(UNITS * label_count**0.5), scaled_freshness=round(FRESHNESS_UNITS * freshness))
        return compute_step_plan(progress).averaging_rate

    assert compute_rate(1_600, 0.2) == pytest.approx(compute_rate(100, 0.2) / 3)
    assert compute_rate(1_600, 0.8) == compute_rate(100, 0.8)
    assert compute_rate(10**7, 0.01) > compute_rate(100, 0.01) / 4
