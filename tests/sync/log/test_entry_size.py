import random
from unittest.mock import Mock

from sheafmesh.sync.log.builder import EntryBuilder
from sheafmesh.sync.log.entry import EntryFields
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.progress import Progress


def choose_factor_bytes(parent_step_count, step_count, overloaded_count=0):
    builder = EntryBuilder("a", Mock(codec=Mock(minimum_bytes=100)), random.Random(0), 8_000, 0.0)
    parent = EntryFields(origin=0, progress=Progress(parent_step_count), next_factor_bytes=200)
    statistics = SubtreeStatistics(holder_count=20, overloaded_count=overloaded_count)
    return builder._choose_factor_bytes(parent, Progress(step_count), statistics, max_rate=1.0)


def test_small_entries_recover_quickly_only_in_the_first_steps_and_without_overload():
    assert choose_factor_bytes(5, 6) > 800
    assert max(choose_factor_bytes(100, 101), choose_factor_bytes(5, 6, overloaded_count=1)) < 320


def test_restart_of_the_schedule_restores_the_initial_size():
    assert choose_factor_bytes(100, 3) > 1_200


def test_large_fleet_has_smaller_entries_the_deeper_its_mesh_is():
    builder = EntryBuilder("a", Mock(codec=Mock(minimum_bytes=100)), random.Random(0), 40_000, 0.0)

    def choose_size(holder_count, path_delay):
        parent = EntryFields(origin=0, progress=Progress(30), next_factor_bytes=8000, mean_path_delay=5000)
        statistics = SubtreeStatistics(holder_count, path_delay_sum=holder_count * path_delay)
        return builder._choose_factor_bytes(parent, Progress(31), statistics, max_rate=1.0)

    assert choose_size(50, 900) > 8000 > choose_size(500, 50) > choose_size(500, 900) > choose_size(500, 4000) == 1095
    assert choose_size(500, 300) == choose_size(500, 50)


def test_new_log_has_the_initial_size_until_a_survey_shows_a_large_fleet():
    builder = EntryBuilder("a", Mock(codec=Mock(minimum_bytes=100)), random.Random(0), 8_000, 0.0)
    initial_bytes = builder._choose_factor_bytes(EntryFields(), Progress(), SubtreeStatistics(1), max_rate=1.0)
    first_entry = EntryFields(index=1, origin=1, next_factor_bytes=initial_bytes)

    def choose_size(holder_count):
        return builder._choose_factor_bytes(first_entry, Progress(1), SubtreeStatistics(holder_count), max_rate=1.0)

    assert choose_size(20) >= initial_bytes > 1_200
    assert choose_size(100) < 830


def test_new_log_of_a_large_fleet_has_half_of_the_greatest_size():
    store = Mock(codec=Mock(minimum_bytes=100))
    builder = EntryBuilder("a", store, random.Random(0), 40_000, 0.0, is_fleet_large=True)
    assert builder._choose_factor_bytes(EntryFields(), Progress(), SubtreeStatistics(1), max_rate=1.0) == 5067


def test_small_entries_regain_the_reduced_size_quickly_while_the_fleet_learns_fastest():
    assert 400 < choose_factor_bytes(15, 16) < 830
    assert choose_factor_bytes(15, 16, overloaded_count=1) < 220
