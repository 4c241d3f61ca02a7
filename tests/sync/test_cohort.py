"""The cohort has about `member_count` members in any fleet, and all holders of a small one."""

import math
from functools import reduce
from typing import NamedTuple

import msgspec
import numpy as np
import pytest

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync import cohort
from sheafmesh.sync.cohort import MAX_LEVEL, Candidate, CohortRule, CohortSummary
from sheafmesh.sync.outer import MAX_CONTRIBUTION_WEIGHT, weigh_update
from sheafmesh.sync.privacy import compute_budget

MEMBER_COUNT = cohort.PARAMETERS.member_count


class Holder(NamedTuple):
    candidate: Candidate
    hop_count: int = 0
    weight: int = 5

    def compute_probability(self, rule):
        return cohort.compute_probability(rule, self.candidate, self.hop_count)

    def record_level(self, level):
        return self._replace(candidate=self.candidate.record_level(level))


def create_holders(levels, task_index=0, weight=5):
    return [Holder(Candidate(task_index, (int(level),)), weight=weight) for level in levels]


def create_planar_fleet(holder_count, level):
    """Return holders of which `2 * h ** 2` are within `h` hops."""
    return [Holder(Candidate(0, (level,)), math.isqrt(index // 2)) for index in range(holder_count)]


def survey_holders(holders, rule=CohortRule()):  # noqa: B008
    summaries = (
        cohort.summarize_holder(item.candidate, item.compute_probability(rule), item.weight) for item in holders
    )
    return reduce(CohortSummary.merge, summaries, CohortSummary())


def choose_rule(holders, previous=CohortRule()):  # noqa: B008
    return cohort.choose_rule(survey_holders(holders, previous), previous)


def count_members(holders, rule):
    return sum(item.compute_probability(rule) for item in holders)


def sum_weights(holders, rule):
    return sum(
        item.compute_probability(rule) * item.weight * cohort.get_weight_factor(rule, item.candidate.task_index)
        for item in holders
    )


@pytest.mark.parametrize("task_counts", [(1,), (20, 3), (150, 50), (5, 0, 190)])
def test_every_holder_of_a_small_fleet_contributes_as_without_a_cohort(task_counts):
    rng = np.random.default_rng(0)
    holders = [
        holder
        for index, count in enumerate(task_counts)
        for holder in create_holders(rng.integers(1, MAX_LEVEL + 1, count), index, weight=1 + 9 * index)
    ]
    for rule in (CohortRule(), choose_rule(holders), choose_rule([item.record_level(0) for item in holders])):
        assert {item.record_level(0).record_level(MAX_LEVEL).compute_probability(rule) for item in holders} == {1}
        assert {item.compute_probability(rule) for item in holders} == {1}
        assert not rule.is_cohort_full
        assert {cohort.get_weight_factor(rule, index) for index in range(len(task_counts))} == {1}
        assert cohort.compute_spending_fraction(1.0, rule) == pytest.approx(0.08)
    assert all(cohort.is_member(1.0, "node", index) for index in range(1000))


@pytest.mark.parametrize("task_counts", [(300,), (3000, 3000), (6000, 10), (900, 0, 40, 900)])
def test_a_large_fleet_has_about_member_count_members_and_the_estimate_agrees(task_counts):
    rng = np.random.default_rng(1)
    holders = [
        holder
        for index, count in enumerate(task_counts)
        for holder in create_holders(rng.integers(0, MAX_LEVEL + 1, count), index, weight=3 + 4 * index)
    ]
    rule = choose_rule(holders)
    assert 0.9 * MEMBER_COUNT < count_members(holders, rule) <= MEMBER_COUNT
    assert rule.is_cohort_full
    expected = cohort.estimate_cohort(survey_holders(holders, rule), rule)
    assert expected == pytest.approx((count_members(holders, rule), sum_weights(holders, rule)), rel=0.02)


@pytest.mark.parametrize(("eligible_count", "is_full"), [(8, False), (50, True), (190, True)])
def test_cohort_of_a_large_log_is_full_unless_very_few_holders_can_contribute(eligible_count, is_full):
    holders = create_holders([MAX_LEVEL] * eligible_count + [0] * 800)
    assert choose_rule(holders).is_cohort_full == is_full


@pytest.mark.parametrize("punctual_fraction", [0.25, 0.5, 1.0])
def test_the_punctual_holders_fill_the_cohort(punctual_fraction):
    holders = create_holders(np.random.default_rng(3).integers(1, MAX_LEVEL + 1, 6000))
    summary = survey_holders(holders)
    rule = cohort.choose_rule(summary, CohortRule(), punctual_fraction)
    member_count = count_members(holders[: int(punctual_fraction * len(holders))], rule)
    assert member_count == pytest.approx(MEMBER_COUNT, rel=0.15)
    assert cohort.estimate_cohort(summary, rule, punctual_fraction).member_count == pytest.approx(member_count, rel=0.1)


def test_the_holders_with_most_labels_are_preferred():
    rich, poor = (cohort.compute_level(count, compute_budget(count)) for count in (100, 30))
    rule = choose_rule(create_holders([rich] * 150 + [poor] * 5000))
    assert create_holders([rich])[0].compute_probability(rule) > 0.9
    assert 0 < create_holders([poor])[0].compute_probability(rule) < 0.02


@pytest.mark.parametrize(("sample_count", "budget"), [(20, compute_budget(20)), (100, 0.5), (100, -1.0), (0, math.inf)])
def test_a_holder_without_labels_or_budget_is_never_a_member(sample_count, budget):
    (holder,) = create_holders([cohort.compute_level(sample_count, budget)])
    assert not cohort.is_member(holder.compute_probability(CohortRule()), "node", 1)


def test_levels_are_in_range():
    assert cohort.compute_level(1, math.inf) == 1
    assert cohort.compute_level(10**6, math.inf) == MAX_LEVEL


def test_the_tasks_have_equal_weights_although_the_rich_holders_have_one_task():
    rich, poor = create_holders([MAX_LEVEL] * 200, 0, weight=12), create_holders([2] * 3000, 1, weight=3)
    rule = choose_rule(rich + poor)
    assert sum_weights(rich, rule) == pytest.approx(sum_weights(poor, rule), rel=0.2)


@pytest.mark.parametrize("surveyed_level", [0, 1, 5])
def test_values_that_all_rise_after_the_survey_leave_the_cohort_bounded(surveyed_level):
    holders = create_holders([surveyed_level] * 6000)
    rule = choose_rule(holders)
    for _ in range(cohort.PARAMETERS.report_count - 1):
        holders = [item.record_level(MAX_LEVEL) for item in holders]
        assert MEMBER_COUNT <= count_members(holders, rule) <= 4 * MEMBER_COUNT


@pytest.mark.parametrize("surveyed_count", [0, 1, 100, 1000, 4000])
def test_a_survey_of_only_the_nearest_holders_leaves_the_cohort_bounded(surveyed_count):
    holders = create_planar_fleet(12_000, MAX_LEVEL)
    surveyed = [item._replace(hop_count=0) for item in holders[:surveyed_count]]
    member_count = count_members(surveyed + holders[surveyed_count:], choose_rule(surveyed))
    assert 0.9 * MEMBER_COUNT < member_count < 1.5 * MEMBER_COUNT


def test_a_survey_that_lost_most_holders_hardly_changes_the_cohort():
    holders = create_holders([6] * 6000)
    rule = choose_rule(holders)
    assert choose_rule([], rule) == rule
    assert count_members(holders, choose_rule(holders[:100], rule)) == pytest.approx(MEMBER_COUNT, rel=0.3)


def test_all_holders_contribute_again_after_the_fleet_has_shrunk():
    holders = create_holders([6] * 6000)
    rule = choose_rule(holders)
    for _ in range(20):
        rule = choose_rule(holders[:100], rule)
    assert count_members(holders[:100], rule) == 100


def test_a_task_that_the_rule_lacks_has_its_highest_threshold():
    rule = choose_rule(create_holders([6] * 3000))
    known, unknown = (create_holders([6], task_index)[0] for task_index in (0, 3))
    assert unknown.compute_probability(rule) == known.compute_probability(rule) < 0.1
    assert cohort.estimate_cohort(survey_holders([unknown]), rule).member_count == known.compute_probability(rule)


def test_summaries_merge_in_any_order_and_stay_small():
    rng = np.random.default_rng(2)
    holders = [item for task in (0, 1) for item in create_holders(rng.geometric(0.4, 3000).clip(max=10), task)]
    summary = survey_holders(holders)
    assert survey_holders(holders[4000:]).merge(survey_holders(holders[:4000][::-1])) == summary
    assert summary.holder_count == len(holders)
    for item, max_bytes in ((summary, 70), (survey_holders(holders[:1]), 20), (choose_rule(holders), 14)):
        data = msgspec.msgpack.encode(item)
        assert len(data) <= max_bytes
        assert msgspec.msgpack.decode(data, type=type(item)) == item


@pytest.mark.parametrize("fields", [[[[[1] * 12, 0, 0]]], [[[[-1], 0, 0]]], [[[[1], 0, 0]] * 9]])
def test_a_malformed_summary_is_refused(fields):
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=CohortSummary)


def test_draws_follow_the_probability_and_differ_between_entries():
    first, second = ({node for node in range(4000) if cohort.is_member(0.25, f"n{node}", index)} for index in (1, 2))
    assert len(first) == pytest.approx(1000, rel=0.1)
    assert len(first & second) == pytest.approx(250, rel=0.2)


def test_holders_with_two_tasks_are_spread_over_both():
    tasks = ("blockage", "beam")
    assert cohort.choose_task_index("node", ["blockage"], tasks) == 1
    assert np.mean([cohort.choose_task_index(f"n{node}", tasks, tasks) for node in range(1000)]) == pytest.approx(
        0.5, abs=0.05
    )


def test_a_rare_member_spends_more_at_once_up_to_a_limit():
    fractions = [cohort.compute_spending_fraction(value, CohortRule()) for value in (0.5, 0.01, 0.0)]
    assert fractions == pytest.approx([0.16, 0.6, 0.6])


def test_members_spend_faster_as_far_as_other_holders_can_replace_them():
    rules = [CohortRule(holder_count=count) for count in (200, 300, 12_000)]
    assert [cohort.compute_spending_fraction(1.0, rule) for rule in rules] == pytest.approx([0.08, 0.12, 0.2])
    assert cohort.compute_spending_fraction(0.01, rules[-1]) == pytest.approx(0.6)


@pytest.mark.parametrize("label_count", [1, 25, 100, 1000, 5000])
def test_a_task_factor_keeps_the_weight_within_the_range_that_relays_accept(label_count):
    update = EncoderUpdate(np.ones(4, np.float32), label_count)
    weight = cohort.compute_member_weight(update, math.inf)
    assert min(8 * weight, MAX_CONTRIBUTION_WEIGHT - 1) <= weigh_update(cohort.scale_weight(update, 8))[1]
    assert weigh_update(cohort.scale_weight(update, 8))[1] <= MAX_CONTRIBUTION_WEIGHT
    assert weigh_update(cohort.scale_weight(update, 1))[1] == weight
