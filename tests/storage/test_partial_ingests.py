"""A file without ids is stored once although its requests interleave with others, repeat or stop."""

import numpy as np
import pytest

from sheafmesh.config import StorageSettings
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source, slice_keys
from tests.storage.test_sources import build_file, list_numbers

REQUEST_ROW_COUNT = 7
sensors = pytest.mark.parametrize("sensor", ["continuous", "discrete"])


def create_source(name, sensor):
    """The files of a discrete sensor have equal rows, so they must be declared as separate recordings."""
    return Source(name, equal_rows="store") if sensor == "discrete" else Source(name)


def list_requests(store, source, batch):
    keys = store.check_rows(source, batch)
    ranges = [(start, min(start + REQUEST_ROW_COUNT, len(batch))) for start in range(0, len(batch), REQUEST_ROW_COUNT)]
    return [(slice_keys(keys, *bounds), batch.select_rows(slice(*bounds))) for bounds in ranges]


@sensors
@pytest.mark.parametrize("second_start", [0, 400], ids=["same file", "other file"])
def test_concurrent_ingests_store_each_file_once(sensor, second_start):
    store = MemoryStore()
    files = [
        list_requests(store, create_source(str(start), sensor), build_file(range(start, start + 400), sensor))
        for start in (0, second_start)
    ]
    for requests in zip(*files, strict=True):
        for request in requests * 2:
            store.add_samples(*request)
    assert sorted(list_numbers(store)) == list(range(second_start + 400))


@sensors
def test_interrupted_ingest_is_completed_by_the_grown_file(sensor):
    store, source = MemoryStore(), create_source("log", sensor)
    for request in list_requests(store, source, build_file(range(400), sensor))[:-7]:
        store.add_samples(*request)
    store.add_samples(source, build_file(range(450), sensor))
    assert list_numbers(store) == list(range(450))


@sensors
def test_evicted_rows_are_skipped_and_later_ones_are_not(sensor):
    store, settings = MemoryStore(), StorageSettings(sample_limit_bytes=5_000, sample_overflow="evict_oldest")
    days = [(create_source(str(rows[0]), sensor), build_file(rows, sensor)) for rows in np.arange(400).reshape(4, -1)]
    counts = [len(store.add_samples(*day, settings).added) for day in days * 2]
    assert store.manifest.evicted_sample_count > 200
    assert counts == [100] * 4 + [0] * 4
