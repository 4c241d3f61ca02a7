import numpy as np
import pytest

from sheafmesh.config import Peer, StorageSettings
from sheafmesh.storage import store as store_module
from sheafmesh.storage.errors import CorruptStorageError, SampleConflictError, StorageError, StorageFullError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import AppliedUpdate, Checkpoint, Commit, SampleBatch
from tests.support import create_samples


def test_commits_write_and_delete_records():
    store = MemoryStore()
    assert store.load_checkpoint() is None
    store.write_commit(Commit(0, {"a": b"1", "b": b"2", "empty": b""}, ()))
    store.write_commit(Commit(3, {"a": b"3", "b": None, "absent": None}, ()))
    assert store.load_checkpoint() == Checkpoint(3, {"a": b"3", "empty": b""})


def test_round_may_repeat_but_not_decrease():
    store = MemoryStore()
    store.write_commit(Commit(5, {}, ()))
    store.write_commit(Commit(5, {"a": b"1"}, ()))
    with pytest.raises(StorageError, match="round 4 is below the durable round 5"):
        store.write_commit(Commit(4, {"a": b"2"}, ()))
    assert store.load_checkpoint() == Checkpoint(5, {"a": b"1"})


def test_applied_updates_are_ordered_and_bounded(monkeypatch):
    monkeypatch.setattr(store_module, "RETAINED_COMMIT_COUNT", 3)
    store = MemoryStore()
    updates = {i: (AppliedUpdate("z", "sheaf", i, i), AppliedUpdate("a", "sheaf", i, i)) for i in range(1, 6)}
    for index, applied_updates in updates.items():
        store.write_commit(Commit(index, {}, applied_updates))
    assert store.load_applied_updates() == {index: updates[index] for index in (3, 4, 5)}
    assert store.load_applied_updates(after_commit_index=4) == {5: updates[5]}


def test_full_disk_changes_nothing_and_recovers():
    store = MemoryStore()
    store.write_commit(Commit(1, {"a": b"1"}, ()))
    store._connection.execute("PRAGMA max_page_count = 1")
    large_commit = Commit(2, {"a": b"2", "b": bytes(50_000)}, ())
    with pytest.raises(StorageFullError):
        store.write_commit(large_commit)
    with pytest.raises(StorageFullError):
        store.add_samples(*create_samples(500))
    assert (store.load_checkpoint(), store.load_sample_ids()) == (Checkpoint(1, {"a": b"1"}), [])
    store._connection.execute("PRAGMA max_page_count = 1000000")
    store.write_commit(large_commit)
    assert store.load_checkpoint() == Checkpoint(2, large_commit.records)


def test_image_is_an_independent_copy():
    store = MemoryStore()
    store.write_commit(Commit(1, {}, ()))
    image = store.copy_image()
    store.write_commit(Commit(2, {}, ()))
    assert MemoryStore(image).load_checkpoint().round == 1


def test_samples_are_idempotent_by_id():
    store, (sample_ids, batch) = MemoryStore(), create_samples(5)
    store.add_samples(sample_ids[:3], batch.select_rows(slice(3)))
    receipt = store.add_samples(sample_ids, batch)
    assert (receipt.duplicate_count, receipt.sample_count) == (3, 5)
    np.testing.assert_array_equal(receipt.added.inputs["radar"], batch.inputs["radar"][3:])
    np.testing.assert_array_equal(store.load_samples().labels["beam"], batch.labels["beam"])


def test_reused_id_refuses_the_whole_batch():
    store = MemoryStore()
    store.add_samples(*create_samples(1))
    with pytest.raises(SampleConflictError, match="row 1: id '0-0'"):
        store.add_samples(["new", "0-0"], create_samples(2, seed=1)[1])
    assert store.load_sample_ids() == ["0-0"]


def test_absent_sensor_equals_a_nan_reading():
    store, (sample_ids, batch) = MemoryStore(), create_samples(2)
    batch.inputs["radar"][0] = np.nan
    store.add_samples(sample_ids, batch)
    without_radar = SampleBatch({"position": batch.inputs["position"]}, batch.labels).select_rows([0])
    assert store.add_samples(sample_ids[:1], without_radar).duplicate_count == 1
    assert np.isnan(store.load_samples().inputs["radar"]).all(axis=(1, 2)).tolist() == [True, False]


@pytest.fixture
def full_store():
    store = MemoryStore()
    store.add_samples(*create_samples(4))
    return store


def test_sample_limit_refuses_new_samples_but_not_retries(full_store):
    settings = StorageSettings(sample_limit_bytes=full_store.load_manifest().sample_bytes)
    with pytest.raises(StorageFullError, match="sample_limit_bytes"):
        full_store.add_samples(*create_samples(1, seed=1), settings)
    assert full_store.add_samples(*create_samples(4), settings).duplicate_count == 4
    assert full_store.load_sample_ids() == create_samples(4)[0]


def test_eviction_is_counted_and_never_takes_the_new_samples(full_store):
    limit_bytes = full_store.load_manifest().sample_bytes
    settings = StorageSettings(sample_limit_bytes=limit_bytes, sample_overflow="evict_oldest")
    assert full_store.add_samples(*create_samples(3, seed=1), settings).evicted_count == 3
    with pytest.raises(StorageFullError):
        full_store.add_samples(*create_samples(5, seed=2), settings)
    assert full_store.load_sample_ids() == ["0-3", "1-0", "1-1", "1-2"]
    assert full_store.load_manifest().evicted_sample_count == 3


def test_saved_peers_hold_until_the_configured_peers_change():
    store = MemoryStore()
    first, second, third = ((Peer(id=name, address="127.0.0.1:1"),) for name in "abc")
    store.save_peers(first, second)
    assert store.load_peers(first) == second
    assert store.load_peers(third) == third


@pytest.mark.parametrize("table", ["records", "samples"])
def test_missing_row_is_detected(table):
    store = MemoryStore()
    store.write_commit(Commit(1, {"a": b"1", "b": b"2"}, ()))
    store.add_samples(*create_samples(2))
    store._connection.execute(f"DELETE FROM {table} WHERE rowid = 1")
    with pytest.raises(CorruptStorageError, match=f"table {table}"):
        store.load_checkpoint() if table == "records" else store.load_samples()
