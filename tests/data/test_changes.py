"""A buffer that follows the store's writes equals one that is loaded from the store."""

import numpy as np
import pytest

from sheafmesh.config import StorageSettings
from sheafmesh.data import changes
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.loading import load_training_samples
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch
from tests.support import CONFIG, create_samples

SAMPLE_IDS, SAMPLES = create_samples(100)
REPEATED_SAMPLES = SAMPLES.select_rows(np.arange(100) // 2)


def describe_buffer(buffer):
    rows = buffer.get_rows()
    return rows.sequences, rows.keys, dict(rows.samples.inputs), dict(rows.samples.labels), rows.withdrawn_row_count


def load_buffer(config, store):
    (buffer := SampleBuffer(config)).add_samples(load_training_samples(config, store))
    return buffer


def write_rows(store, rows, array_names, samples=SAMPLES, settings=None):
    selected = samples.select_rows(rows)
    batch = SampleBatch(
        *({name: item[name] for name in item if name in array_names} for item in (selected.inputs, selected.labels))
    )
    return changes.load_changed_samples(CONFIG, store, store.add_samples(SAMPLE_IDS[rows], batch, settings))


def test_evicted_rows_leave_a_buffer_that_has_room_for_them():
    store, buffer = MemoryStore(), SampleBuffer(CONFIG)
    buffer.add_samples(write_rows(store, slice(50), ["position", "beam"]))
    settings = StorageSettings(sample_limit_bytes=store.manifest.sample_bytes, sample_overflow="evict_oldest")
    assert len(buffer.samples) == 50
    buffer.add_samples(write_rows(store, slice(50, 80), ["position", "beam"], settings=settings))
    assert buffer.get_rows().sequences.tolist() == list(range(31, 81))


@pytest.mark.parametrize("samples", [SAMPLES, REPEATED_SAMPLES], ids=["distinct", "repeated"])
@pytest.mark.parametrize("has_trained", [False, True])
@pytest.mark.parametrize("late_name", ["blockage", "radar"])
def test_late_arrays_extend_their_rows_without_a_reload(samples, has_trained, late_name):
    store, buffer = MemoryStore(), SampleBuffer(CONFIG)
    buffer.add_samples(write_rows(store, slice(50), ["position", "beam"], samples))
    buffer.get_rows()
    buffer.add_samples(write_rows(store, slice(50, 70), ["position", "beam"], samples))
    if has_trained:
        buffer.get_rows()
    batch = write_rows(store, slice(55, 60), ["position", "beam", late_name], samples)
    assert len(batch) == 5 and not batch.is_replacement
    buffer.add_samples(batch)
    buffer.add_samples(write_rows(store, slice(65, 80), ["position", "beam", late_name], samples))

    np.testing.assert_equal(describe_buffer(buffer), describe_buffer(load_buffer(CONFIG, store)))
    rows = buffer.get_rows()
    assert (rows.replaced_row_count >= 70, rows.evicted_row_count) == (has_trained, 0)


def test_large_extension_is_left_to_a_reload(monkeypatch):
    monkeypatch.setattr(changes, "MAX_EXTENDED_BYTES", 1000)
    write_rows(store := MemoryStore(), slice(50), ["position", "beam"])
    assert write_rows(store, slice(50), ["position", "blockage", "beam"]) is None
