"""Files without ids lose, double and revive no row. The model knows which measurement each row is."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.config import InputError, StorageSettings
from sheafmesh.storage import sample_writer
from sheafmesh.storage.errors import AmbiguousSampleError, SampleConflictError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch, SampleSelection

MEASUREMENT_COUNT = 2000
STATES = np.random.default_rng(0).integers(4, size=MEASUREMENT_COUNT)
# The reading of each measurement, by its number.
SENSORS = {
    "continuous": lambda numbers: numbers / 7,
    "dropouts": lambda numbers: np.where(numbers % 5, numbers / 7, np.nan),
    "discrete": lambda numbers: STATES[numbers],
    "held": lambda numbers: numbers // 6,
    "laps": lambda numbers: numbers % 5,
    "idle": lambda numbers: np.where(STATES[numbers // 4], 0, numbers),
    "constant": lambda numbers: np.ones(len(numbers)),
}


def build_file(numbers, sensor="continuous"):
    """The label is the measurement's number."""
    numbers = np.array(numbers)
    return SampleBatch({"position": np.c_[SENSORS[sensor](numbers)]}, {"speed": np.c_[numbers].astype(np.float32)})


def list_numbers(store):
    return [int(sample.labels["speed"][0]) for sample in store.list_samples(SampleSelection())]


class FileModel:
    """A user who edits files, ingests them without options, and answers a refusal truthfully."""

    def __init__(self, sensor, seed):
        self.sensor, self.rng, self.store = sensor, np.random.default_rng(seed), MemoryStore()
        self.logs, self.next_number, self.deleted, self.step_index = [], 0, set(), 0

    def run_step(self):
        self.step_index += 1
        steps = [self.repeat_log, self.grow_log, self.roll_log, self.overwrite_log, self.send_copy, self.delete_samples]
        if not self.logs or self.rng.random() < 0.15:
            self.logs.append([Source(f"log {self.step_index}"), []])
            self.grow_log(self.logs[-1])
        else:
            self.rng.choice(steps)(self.logs[self.rng.integers(len(self.logs))])

    def measure_rows(self):
        start, self.next_number = self.next_number, self.next_number + int(self.rng.integers(3, 12))
        return list(range(start, self.next_number))

    def ingest_log(self, log):
        batch, restores_deleted = build_file(log[1], self.sensor), bool(self.rng.random() < 0.1)
        try:
            self.store.add_samples(log[0], batch, restores_deleted=restores_deleted)
        except AmbiguousSampleError:
            assert self.sensor not in ("continuous", "dropouts")
            log[0] = replace(log[0], is_declared=True, equal_rows="store")
            try:
                self.store.add_samples(log[0], batch, restores_deleted=restores_deleted)
            except AmbiguousSampleError:  # The name is that of the overwritten recording.
                log[0] = replace(log[0], name=f"log {self.step_index}")
                self.store.add_samples(log[0], batch, restores_deleted=restores_deleted)
        self.deleted -= set(log[1]) if restores_deleted else set()

    def repeat_log(self, log):
        self.ingest_log(log)

    def grow_log(self, log):
        log[1] += self.measure_rows()
        self.ingest_log(log)

    def roll_log(self, log):
        count = int(self.rng.integers(1, len(log[1]) + 1))
        log[:] = replace(log[0], first_row_index=(log[0].first_row_index or 0) + count), log[1][count:]
        self.grow_log(log)

    def overwrite_log(self, log):
        log[:] = Source(log[0].name), []
        self.grow_log(log)

    def send_copy(self, log):
        """Send a joined, thinned, filtered, shuffled or resampled copy, which is refused and then skipped."""
        numbers = np.array(log[1] + self.logs[self.rng.integers(len(self.logs))][1])
        selections = [numbers, numbers[::2], numbers[STATES[numbers] > 0], self.rng.permutation(numbers)]
        numbers = [*numbers[:2], *[*selections, self.rng.choice(numbers, 20)][self.rng.integers(5)]]
        if self.sensor in ("continuous", "dropouts"):
            numbers += self.measure_rows()
        source, batch, manifest = (
            Source(f"copy {self.step_index}"),
            build_file(numbers, self.sensor),
            self.store.manifest,
        )
        with pytest.raises(AmbiguousSampleError, match="--equal-rows=skip"):
            self.store.add_samples(source, batch)
        assert self.store.load_manifest() == manifest
        restores_deleted = bool(self.rng.random() < 0.2)
        self.store.add_samples(replace(source, equal_rows="skip"), batch, restores_deleted=restores_deleted)
        self.deleted -= set(numbers) if restores_deleted else set()
        assert not len(self.store.add_samples(source, batch).added)

    def delete_samples(self, _):
        selected = [sample for sample in self.store.list_samples(SampleSelection()) if self.rng.random() < 0.3]
        self.store.begin_deletion(SampleSelection(ids=[sample.id for sample in selected]))
        if self.rng.random() < 0.5:
            self.store.continue_deletion()
        self.deleted.update(int(sample.labels["speed"][0]) for sample in selected)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("sensor", SENSORS)
def test_store_holds_each_undeleted_measurement_once(sensor, seed):
    model = FileModel(sensor, seed)
    for _ in range(60):
        model.run_step()
        expected = [number for number in range(model.next_number) if number not in model.deleted]
        assert list_numbers(model.store) == expected, f"step {model.step_index}"


@pytest.mark.parametrize("numbers", [range(5, 15), [*range(7), 10, 11], range(0, 14, 2), range(5)])
def test_edited_file_is_refused_and_then_adds_only_its_new_rows(numbers):
    store = MemoryStore()
    store.add_samples(Source("log"), build_file(range(10)))
    store.delete_samples(SampleSelection())
    for is_declared in (False, True):
        with pytest.raises(AmbiguousSampleError, match="--first-row-index"):
            store.add_samples(Source("log", is_declared), build_file(numbers))
    store.add_samples(Source("log", equal_rows="skip"), build_file(numbers))
    assert list_numbers(store) == [number for number in numbers if number >= 10]


def test_identical_recordings_are_stored_once_for_each_name():
    store, batch = MemoryStore(), build_file([1, 1, 2])
    receipts = [store.add_samples(Source(name, True, equal_rows="store"), batch) for name in "abab"]
    assert [(len(receipt.added), receipt.duplicate_count) for receipt in receipts] == [(3, 0)] * 2 + [(0, 3)] * 2
    assert store.add_samples(Source("c", equal_rows="skip"), batch).skipped_count == 3


def test_daily_files_of_a_discrete_sensor_are_refused_whole_and_then_stored_whole():
    store, days = MemoryStore(), [range(start, start + 82) for start in range(0, 820, 82)]
    store.add_samples(Source("day-0"), build_file(days[0], "discrete"))
    for index, numbers in enumerate(days[1:], start=1):
        with pytest.raises(AmbiguousSampleError, match="--equal-rows=store with --source"):
            store.add_samples(Source(f"day-{index}"), build_file(numbers, "discrete"))
        assert store.manifest.sample_count == numbers.start
        store.add_samples(Source(f"day-{index}", True, equal_rows="store"), build_file(numbers, "discrete"))
    assert list_numbers(store) == list(range(820))


@pytest.mark.parametrize(("name", "error_type"), [("a", SampleConflictError), ("b", AmbiguousSampleError)])
def test_writer_between_the_comparison_and_the_insertion_is_noticed(name, error_type):
    store, batch = MemoryStore(), build_file([1, 2, 3])
    source = store.resolve_source(Source(name), batch)
    store.add_samples(Source("a"), build_file([3, 4]))
    with pytest.raises(error_type):
        store.add_samples(source, batch)
    assert list_numbers(store) == [3, 4]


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
    for table, max_count in {"histories": 50, "readings": 40, "sources": 9}.items():
        assert 0 < store._connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0] <= max_count


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"name": "a", "equal_rows": "store"}, "requires --source"),
        ({"first_row_index": 3}, "requires --source"),
        ({"name": "a", "first_row_index": -1}, "--first-row-index = -1"),
        ({"equal_rows": "keep"}, "--equal-rows = 'keep'"),
        ({"is_declared": True}, "--source = ''"),
    ],
)
def test_invalid_options_are_named(fields, message):
    with pytest.raises(InputError, match=message):
        Source(**fields)


@pytest.mark.parametrize(
    ("remedy", "expected_count"), [(Source("drive", first_row_index=0), 140), (Source("2", True, None, "store"), 180)]
)
def test_other_file_that_starts_with_the_equal_rows_of_the_earlier_file_is_refused(remedy, expected_count):
    store, batch = MemoryStore(), build_file([0] * 40 + list(range(1, 101)))
    store.add_samples(Source("drive", file_id=1), build_file([0] * 40))
    with pytest.raises(AmbiguousSampleError, match=r"--first-row-index=0.*--equal-rows=store"):
        store.add_samples(Source("drive", file_id=2), batch)
    assert store.add_samples(remedy, batch).sample_count == expected_count


@pytest.mark.parametrize(("numbers", "file_id"), [([0] * 40, 1), ([0] * 39 + [500], 2), ([0], 2)])
def test_log_grows_in_its_file_or_after_rows_that_identify_it(numbers, file_id):
    store = MemoryStore()
    store.add_samples(Source("log", file_id=1), build_file(numbers))
    receipt = store.add_samples(Source("log", file_id=file_id), build_file([*numbers, 0, 1, 2]))
    assert receipt.sample_count == len(numbers) + 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-new-recording-repeats-earlier-file.md")
def test_new_recording_that_starts_with_the_whole_earlier_file_keeps_its_first_rows():
    """A logger that truncates its file keeps the `file_id`."""
    store, source = MemoryStore(), Source("drive", file_id=1)
    store.add_samples(source, build_file([0] * 40))
    assert store.add_samples(source, build_file([0] * 40 + list(range(1, 101)))).sample_count == 180


@pytest.mark.parametrize(("first_number", "first_row_index"), [(15, 25), (19, 29), (10, 20)])
def test_rolling_log_whose_index_counts_too_many_rows_is_refused(first_number, first_row_index):
    store = MemoryStore()
    store.add_samples(Source("log"), build_file(range(20)))
    store.delete_samples(SampleSelection(ids=store.load_sample_ids()[-1:]))
    batch = build_file(range(first_number, 40))

    with pytest.raises(AmbiguousSampleError, match=f"pass --first-row-index={first_number},"):
        store.add_samples(Source("log", first_row_index=first_row_index), batch)
    store.add_samples(Source("log", first_row_index=first_number), batch)

    assert list_numbers(store) == [*range(19), *range(20, 40)]


@pytest.mark.parametrize(("numbers", "first_row_index"), [([0, 1, 2], 3), ([0, 2, 2], 3), ([0, 2, 2], 9)])
def test_rolling_log_may_resume_with_the_reading_that_it_ended_with(numbers, first_row_index):
    store = MemoryStore()
    store.add_samples(Source("log"), build_file(numbers))

    assert store.add_samples(Source("log", first_row_index=first_row_index), build_file([2, 2, 3])).sample_count == 6
