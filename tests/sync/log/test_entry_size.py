import pytest

from sheafmesh.sync.log import entry_size
from sheafmesh.sync.log.entry import EntryFields, StepTiming
from sheafmesh.sync.log.entry_size import compute_max_factor_bytes, is_hub_congested
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.return_times import ReturnTimes
from sheafmesh.sync.progress import Progress


def choose_size(parent, step_count, statistics, budget_bytes=8_000, punctual_weight=0):
    max_bytes = compute_max_factor_bytes(budget_bytes)
    progress = Progress(step_count)
    return int(entry_size.choose_factor_bytes(parent, progress, statistics, punctual_weight, max_bytes))


def choose_size_after_small_entry(parent_step_count, step_count, overloaded_count=0):
    parent = EntryFields(origin=0, progress=Progress(parent_step_count), next_factor_bytes=200)
    return choose_size(parent, step_count, SubtreeStatistics(holder_count=20, overloaded_count=overloaded_count))


def test_small_entries_recover_quickly_only_in_the_first_steps_and_without_overload():
    assert choose_size_after_small_entry(5, 6) > 800
    assert max(choose_size_after_small_entry(100, 101), choose_size_after_small_entry(5, 6, overloaded_count=1)) < 320


def test_restart_of_the_schedule_restores_the_initial_size():
    assert choose_size_after_small_entry(100, 3) > 1_200


def test_entries_shrink_with_the_late_part_of_the_cohort_but_only_to_half_of_the_greatest_size():
    def choose(punctual_weight):
        timing = StepTiming(cohort_weight=100)
        parent = EntryFields(origin=0, progress=Progress(30), next_factor_bytes=8000, timing=timing)
        return choose_size(parent, 31, SubtreeStatistics(50), 40_000, punctual_weight=punctual_weight)

    assert choose(100) > 8000 > choose(80) > choose(10) == choose(0) == 5067


def choose_size_for_paths(holder_count, path_delay):
    parent = EntryFields(origin=0, progress=Progress(30), next_factor_bytes=8000, mean_holder_count=holder_count)
    statistics = SubtreeStatistics(holder_count, return_times=ReturnTimes.create(0.5, path_delay, holder_count))
    return choose_size(parent, 31, statistics, 40_000)


@pytest.mark.parametrize("holder_count", [3, 100, 12_000])
def test_size_follows_the_delay_of_the_paths_and_not_the_number_of_holders(holder_count):
    sizes = [choose_size_for_paths(holder_count, path_delay) for path_delay in (50, 250, 1000, 2000)]
    assert sizes[0] > 8000 > sizes[1] > sizes[2] == sizes[3] == 2450


def test_small_entries_regain_the_reduced_size_quickly_while_the_fleet_learns_fastest():
    assert 400 < choose_size_after_small_entry(15, 16) < 830
    assert choose_size_after_small_entry(15, 16, overloaded_count=1) < 220


@pytest.mark.parametrize(("holder_count", "expected"), [(9, True), (60, True), (90, False), (5000, False)])
def test_log_yields_only_to_a_relay_whose_own_neighbors_are_many_of_its_holders(holder_count, expected):
    parent = EntryFields(origin=0, progress=Progress(30), next_factor_bytes=800, mean_holder_count=holder_count)
    statistics = SubtreeStatistics(holder_count=1, waiting_count=8)
    assert is_hub_congested(parent, statistics) == expected
    assert (choose_size(parent, 31, statistics) < 800) == expected


def test_entries_have_their_initial_size_as_soon_as_a_congestion_ends():
    parent = EntryFields(origin=0, progress=Progress(100), next_factor_bytes=120, skipped_round_count=3)
    assert choose_size(parent, 101, SubtreeStatistics(9)) > 1_200
    assert choose_size(parent, 101, SubtreeStatistics(9, max_factor_bytes=400)) == 400
