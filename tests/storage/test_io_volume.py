"""A start and a deletion skip the samples' values, and a transaction writes little more than what has changed."""

import numpy as np
import psutil
import pytest

from sheafmesh.config import StorageSettings
from sheafmesh.storage.errors import AmbiguousSampleError, CorruptStorageError
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import Commit, SampleBatch, SampleSelection
from tests.storage.test_disk import open_store


def create_rows(first_index, row_count, value_count):
    rng = np.random.default_rng(first_index)
    inputs = {sensor: rng.random((row_count, value_count), np.float32) for sensor in "abcd"}
    sample_ids = [f"sample-{index:06}" for index in range(first_index, first_index + row_count)]
    return sample_ids, SampleBatch(inputs, {"beam": rng.random((row_count, 4), np.float32)})


def count_io_bytes(function, field):
    start_bytes = getattr(psutil.Process().io_counters(), field)
    function()
    return getattr(psutil.Process().io_counters(), field) - start_bytes


def test_start_and_deletion_read_a_small_part_of_large_samples(tmp_path):
    def delete_sample():
        with open_store(tmp_path) as store:
            assert store.delete_samples(SampleSelection(ids=["sample-000007"])) == 1

    with open_store(tmp_path) as store:
        store.add_samples(*create_rows(0, 200, 10_000))
    assert count_io_bytes(delete_sample, "read_chars") < (tmp_path / "node.sqlite").stat().st_size / 10


def test_start_detects_a_damaged_index_of_ids(tmp_path):
    with open_store(tmp_path) as store:
        store.add_samples(*create_rows(0, 3, 2))
    content = (path := tmp_path / "node.sqlite").read_bytes()
    assert content.count(b"sample-000001") == 2
    for offset in (content.index(b"sample-000001"), content.rindex(b"sample-000001")):
        path.write_bytes(content[:offset] + b"t" + content[offset + 1 :])
        with pytest.raises(CorruptStorageError, match="missing from"):
            open_store(tmp_path)


def test_stream_with_ids_is_written_less_than_four_times(tmp_path):
    with open_store(tmp_path) as store:
        store.add_samples(*create_rows(0, 3000, 2))
        batches = [create_rows(3000 + 10 * index, 10, 190) for index in range(60)]
        written_bytes = count_io_bytes(lambda: [store.add_samples(*batch) for batch in batches], "write_chars")
    assert written_bytes < 4 * sum(batch.count_bytes() for _, batch in batches)


def test_rows_without_ids_are_compared_with_every_earlier_sample(tmp_path, monkeypatch):
    monkeypatch.setattr("sheafmesh.storage.store.INDEX_STEP_ROW_COUNT", 7)
    with open_store(tmp_path) as store:
        for first_index in (0, 20):
            store.add_samples(*(samples := create_rows(first_index, 20, 2)))
            assert store.count_known_rows(Source("copy"), samples[1]) == 20
            for row in range(20):
                with pytest.raises(AmbiguousSampleError):
                    store.add_samples(Source("copy"), samples[1].select_rows([row]))


def test_unchanged_record_is_not_written_again(tmp_path):
    records = {"heads": np.random.default_rng(0).bytes(500_000)}
    with open_store(tmp_path) as store:
        store.write_commit(Commit(1, records, ()))
        assert count_io_bytes(lambda: store.write_commit(Commit(2, records, ())), "write_chars") < 20_000


def test_large_record_is_written_about_once(tmp_path):
    values = [np.random.default_rng(seed).bytes(1_000_000) for seed in range(17)]
    with open_store(tmp_path) as store:
        commits = [Commit(index, {"heads": value}, ()) for index, value in enumerate(values)]
        assert count_io_bytes(lambda: list(map(store.write_commit, commits)), "write_bytes") < 1.4 * sum(
            map(len, values)
        )
        assert store.load_checkpoint().records == {"heads": values[-1]}


@pytest.mark.parametrize("sample_limit_bytes", [2**29, 10**6])
def test_record_is_written_about_once_under_a_stream(tmp_path, sample_limit_bytes):
    settings = StorageSettings(sample_limit_bytes=sample_limit_bytes, sample_overflow="evict_oldest")

    def count_stream_bytes(record_bytes):
        def write_rounds():
            for number in range(1, 25):
                store.write_commit(Commit(number, {"heads": np.random.default_rng(number).bytes(record_bytes)}, ()))
                for index in range(10):
                    store.add_samples(*create_rows(100 * number + 10 * index, 10, 190), settings)
            store._empty_log("PASSIVE")  # Otherwise the result depends on the round of the last checkpoint.

        with open_store(tmp_path / str(record_bytes)) as store:
            return count_io_bytes(write_rounds, "write_chars")

    assert count_stream_bytes(150_000) - count_stream_bytes(1) < 1.3 * 24 * 150_000
