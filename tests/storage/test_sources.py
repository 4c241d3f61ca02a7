"""The options and the refusals of files without ids. `test_sample_keys.py` has their model."""

import numpy as np
import pytest

from sheafmesh.config import InputError, StorageSettings
from sheafmesh.storage import sample_writer
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.storage.test_sample_keys import SENSORS


def build_file(numbers, sensor="continuous"):
    """The label is the measurement's number."""
    numbers = np.array(numbers)
    return SampleBatch({"position": np.c_[SENSORS[sensor](numbers)]}, {"speed": np.c_[numbers].astype(np.float32)})


def list_numbers(store):
    return [int(sample.labels["speed"][0]) for sample in store.list_samples(SampleSelection())]


@pytest.mark.parametrize("numbers", [range(5, 15), [*range(7), 10, 11], range(0, 14, 2)])
def test_edited_file_is_refused_and_then_adds_only_its_new_rows(numbers):
    store = MemoryStore()
    store.add_samples(Source("log"), build_file(range(10)))
    store.delete_samples(SampleSelection())
    with pytest.raises(AmbiguousSampleError, match=r"--source NAME .* --equal-rows=skip .* --first-row-index"):
        store.add_samples(Source("log", equal_rows="skip"), build_file(numbers))
    store.add_samples(Source("edited log", equal_rows="skip"), build_file(numbers))
    assert list_numbers(store) == [number for number in numbers if number >= 10]


def test_identical_recordings_are_stored_once_for_each_name():
    store, batch = MemoryStore(), build_file([1, 1, 2])
    receipts = [store.add_samples(Source(name, equal_rows="store"), batch) for name in "abab"]
    assert [(len(receipt.added), receipt.duplicate_count) for receipt in receipts] == [(3, 0)] * 2 + [(0, 3)] * 2
    assert store.add_samples(Source("c", equal_rows="skip"), batch).skipped_count == 3


def test_daily_files_of_a_discrete_sensor_are_refused_whole_and_then_stored_whole():
    store, days = MemoryStore(), [range(start, start + 82) for start in range(0, 820, 82)]
    store.add_samples(Source("day-0"), build_file(days[0], "discrete"))
    for index, numbers in enumerate(days[1:], start=1):
        with pytest.raises(AmbiguousSampleError, match="--equal-rows=store"):
            store.add_samples(Source(f"day-{index}"), build_file(numbers, "discrete"))
        assert store.manifest.sample_count == numbers.start
        store.add_samples(Source(f"day-{index}", equal_rows="store"), build_file(numbers, "discrete"))
    assert list_numbers(store) == list(range(820))


def test_export_keeps_the_keys_of_its_rows():
    store, new_store = MemoryStore(), MemoryStore()
    store.add_samples(Source("log"), build_file(range(9), "laps"))
    new_store.add_samples(*store.export_samples(SampleSelection()))
    new_store.add_samples(Source("log"), build_file(range(12), "laps"))
    assert list_numbers(new_store) == list(range(12))


def test_stream_of_files_leaves_bounded_tables(monkeypatch):
    monkeypatch.setattr(sample_writer, "MAX_EVICTION_TOMBSTONES", 20)
    store, settings = MemoryStore(), StorageSettings(sample_limit_bytes=500, sample_overflow="evict_oldest")
    for start in range(0, 500, 5):
        store.add_samples(Source(str(start), equal_rows="skip"), build_file(range(start, start + 6)), settings)
    for table, max_count in {"histories": 50, "readings": 40}.items():
        assert 0 < store._connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0] <= max_count


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"equal_rows": "store"}, "requires --source"),
        ({"first_row_index": 3}, "require --source"),
        ({"name": "a", "skipped_row_count": -1}, "--skip-rows = -1"),
        ({"equal_rows": "resume"}, "pass --skip-rows=N"),
        ({"name": "a", "first_row_index": -1}, "--first-row-index = -1"),
        ({"equal_rows": "keep"}, "--equal-rows = 'keep'"),
        ({"name": "a", "file_id": 2**63}, "file_id = 9223"),
        ({"name": ""}, "--source = ''"),
    ],
)
def test_invalid_options_are_named(fields, message):
    with pytest.raises(InputError, match=message):
        Source(**fields).check_name()


@pytest.mark.parametrize(("first_number", "first_row_index"), [(15, 25), (19, 29), (10, 20)])
def test_rolling_log_whose_index_counts_too_many_rows_is_refused(first_number, first_row_index):
    store = MemoryStore()
    store.add_samples(Source("log"), build_file(range(20)))
    store.delete_samples(SampleSelection(ids=store.load_sample_ids()[-1:]))
    batch = build_file(range(first_number, 40))

    with pytest.raises(AmbiguousSampleError, match=f"at a lower index than {first_row_index}"):
        store.add_samples(Source("log", first_row_index=first_row_index), batch)
    store.add_samples(Source("log", first_row_index=first_number), batch)

    assert list_numbers(store) == [*range(19), *range(20, 40)]


@pytest.mark.parametrize(("numbers", "first_row_index"), [([0, 1, 2], 3), ([0, 2, 2], 3), ([0, 2, 2], 9)])
def test_rolling_log_may_resume_with_the_reading_that_it_ended_with(numbers, first_row_index):
    store = MemoryStore()
    store.add_samples(Source("log"), build_file(numbers))

    assert store.add_samples(Source("log", first_row_index=first_row_index), build_file([2, 2, 3])).sample_count == 6


@pytest.mark.parametrize(("name", "message"), [("a", "has or had other readings"), ("b", "readings equal")])
def test_writer_between_the_check_and_the_insertion_is_noticed(name, message):
    store, batch = MemoryStore(), build_file([1, 2, 3])
    source = store.check_rows(Source(name), batch)
    store.add_samples(Source("a"), build_file([3, 4]))
    with pytest.raises(AmbiguousSampleError, match=message):
        store.add_samples(source, batch)
    assert list_numbers(store) == [3, 4]


def test_earlier_version_of_a_log_changes_nothing():
    store = MemoryStore()
    store.add_samples(Source("log"), build_file(range(10)))

    receipt = store.add_samples(Source("log"), build_file(range(5)))

    assert (receipt.duplicate_count, receipt.sample_count) == (5, 10)


def test_rounded_copy_is_refused_under_its_source():
    store, batch = MemoryStore(), build_file(range(1, 10))
    store.add_samples(Source("log"), batch)
    store.delete_samples(SampleSelection())

    with pytest.raises(AmbiguousSampleError, match=r"row 0: .* other readings"):
        store.add_samples(Source("log"), SampleBatch({"position": batch.inputs["position"].round(6)}, batch.labels))


def test_export_of_a_discrete_sensor_is_stored_beside_an_equal_file():
    store, other = MemoryStore(), MemoryStore()
    store.add_samples(Source("monday"), build_file(range(40), "constant"))
    other.add_samples(Source("tuesday"), build_file(range(40, 80), "constant"))

    store.add_samples(*other.export_samples(SampleSelection()))

    assert list_numbers(store) == list(range(80))
