"""Rows with new ids are stored in bulk, with the results of storing them one by one."""

from unittest.mock import Mock

import numpy as np
import pytest

from sheafmesh.config import StorageSettings
from sheafmesh.storage import schema
from sheafmesh.storage.errors import StorageFullError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.row_lookup import RowLookup
from sheafmesh.storage.types import SampleBatch, SampleSelection


def create_batch(row_count, rng):
    readings = [rng.random((length, 3), np.float32) for length in rng.integers(1, 40, row_count)]
    return SampleBatch({"lidar": build_ragged(readings)}, {"beam": rng.random((row_count, 4), np.float32)})


def record_stream(seed, overflow):
    """Return each batch's receipt or refusal, and the final tables."""
    rng, settings = np.random.default_rng(seed), StorageSettings(sample_limit_bytes=50_000, sample_overflow=overflow)
    results = []
    with MemoryStore() as store:
        for number, row_count in enumerate((100, 1, 70, 130, 400, 3, 65, 1)):
            ids = [f"frame-{number}-{row}" for row in range(row_count)]
            try:
                receipt = store.add_samples(ids, create_batch(row_count, rng), settings, 1.0 + number)
            except StorageFullError:
                results.append("refused")
                continue
            results.append((receipt[1:], receipt.added.sequences.tolist(), receipt.added.first_stored_sequence))
            store.begin_deletion(SampleSelection(ids=ids[1:2]))
        tables = [store._connection.execute(f"SELECT * FROM {name}").fetchall() for name in ("samples", "histories")]
        return results, tables, store.manifest


@pytest.mark.parametrize("overflow", ["refuse", "evict_oldest"])
@pytest.mark.parametrize("seed", range(3))
def test_bulk_insertion_equals_insertion_by_row(monkeypatch, seed, overflow):
    monkeypatch.setattr(schema, "time", Mock(time_ns=lambda: 0))
    actual = record_stream(seed, overflow)
    monkeypatch.setattr(RowLookup, "are_rows_new", lambda *_: False)

    assert actual == record_stream(seed, overflow)
    assert "refused" in actual[0]


def test_statement_count_does_not_grow_with_the_rows():
    rng, counts = np.random.default_rng(0), []
    with MemoryStore() as store:
        batch = SampleBatch({"radar": rng.random((100, 8))}, {"beam": rng.random((100, 4), np.float32)})
        store.add_samples([f"old-{row}" for row in range(100)], batch)
        settings = StorageSettings(sample_limit_bytes=store.manifest.sample_bytes, sample_overflow="evict_oldest")
        for row_count in (2, 60):
            store._connection.set_trace_callback((statements := []).append)
            ids = [f"new-{row_count}-{row}" for row in range(row_count)]
            assert store.add_samples(ids, batch.select_rows(slice(row_count)), settings).evicted_count == row_count
            counts.append(len(statements))

    assert counts[0] == counts[1]
