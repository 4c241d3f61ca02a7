import sqlite3
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.ingestion import StoppedNode
from sheafmesh.storage import sample_writer, schema
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Commit, SampleBatch, SampleSelection
from tests.data.support import build_batch, build_config
from tests.storage.old_formats import (
    SKIPPING_SOURCE,
    derive_old_ids,
    downgrade_database,
)

GENERATOR = np.random.default_rng(0)
# Uneven sizes make SQLite rebuild pages, which leaves copies of rows that `secure_delete` does not erase.
READINGS = build_ragged([GENERATOR.random(GENERATOR.integers(2, 30)) for _ in range(3000)])
DELETED_INDICES = GENERATOR.permutation(3000)[:2400]
BATCH = build_batch(READINGS)
SAMPLE_IDS = np.arange(3000).astype(str)


@pytest.fixture
def config(tmp_path):
    return replace(build_config((-1,)), data_directory=str(tmp_path))


def count_readings_on_disk(directory, indices):
    content = b"".join(path.read_bytes() for path in directory.iterdir() if not path.name.endswith("-shm"))
    return sum(READINGS[index][:2].tobytes() in content for index in indices)


def test_no_file_holds_a_deleted_reading(config, tmp_path):
    with DiskStore(config) as store:
        store.write_commit(Commit(1, {}, ()))
        store.add_samples(SAMPLE_IDS.tolist(), BATCH)
        for indices in np.split(DELETED_INDICES, 24):
            store.delete_samples(SampleSelection(ids=SAMPLE_IDS[indices].tolist()))
            assert count_readings_on_disk(tmp_path, indices) == 0
        assert count_readings_on_disk(tmp_path, DELETED_INDICES) == 0
    with DiskStore(config) as store:
        assert count_readings_on_disk(tmp_path, DELETED_INDICES) == 0
        remaining = BATCH.select_rows(np.setdiff1d(np.arange(3000), DELETED_INDICES))
        assert derive_old_ids(store.load_samples()) == derive_old_ids(remaining)


def test_sqlite_alone_leaves_copies_which_a_resumed_deletion_erases(config, tmp_path):
    with DiskStore(config) as store:
        store.add_samples(SAMPLE_IDS.tolist(), BATCH)
        for indices in np.split(DELETED_INDICES, 24):
            store.begin_deletion(SampleSelection(ids=SAMPLE_IDS[indices].tolist()))
            assert store.continue_deletion()
    assert 0 < count_readings_on_disk(tmp_path, DELETED_INDICES) < 100
    with DiskStore(config) as store:
        assert store.manifest.needs_erasure
        assert not store.continue_deletion()
        assert count_readings_on_disk(tmp_path, DELETED_INDICES) == 0


def test_no_file_holds_a_replaced_label(config, tmp_path):
    labels = np.random.default_rng(1).random(BATCH.labels["beam"].shape, np.float32)
    with DiskStore(config) as store:
        store.add_samples(SAMPLE_IDS.tolist(), SampleBatch(BATCH.inputs, {"beam": labels}))
        StoppedNode(config, store).relabel_samples(SAMPLE_IDS.tolist(), BATCH.labels)
        content = b"".join(path.read_bytes() for path in tmp_path.glob("node.sqlite*"))
    assert not any(row[:4].tobytes() in content for row in labels)


def test_deletion_is_not_acknowledged_while_a_reader_keeps_the_readings_in_the_log(config, tmp_path):
    with DiskStore(config) as store:
        store.add_samples(SAMPLE_IDS[:9].tolist(), BATCH.select_rows(slice(9)))
        with (
            open_reader(tmp_path) as reader,
            reader._begin_transaction(),
            pytest.raises(StorageError, match="is reading"),
        ):
            store.delete_samples(SampleSelection())
        assert store.delete_samples(SampleSelection()) == 0
        assert count_readings_on_disk(tmp_path, range(9)) == 0


def test_commits_run_during_a_deletion_which_survives_a_restart(config, monkeypatch):
    monkeypatch.setattr(sample_writer, "DELETION_STEP_ROW_COUNT", 100)
    with DiskStore(config) as store:
        store.add_samples(SAMPLE_IDS.tolist(), BATCH)
        assert store.begin_deletion(SampleSelection()) == 3000
        store.write_commit(Commit(1, {}, ()))
        assert store.continue_deletion()
        assert store.add_samples(["new"], build_batch([[1.0]])).sample_count == 1
    with DiskStore(config) as store:
        assert (store.load_checkpoint().round, store.load_sample_ids()) == (1, ["new"])
        assert store.add_samples(SAMPLE_IDS.tolist(), BATCH).previously_deleted_count == 3000


def delete_as_format_version_2(store, path, row_count):
    """Leave the oldest samples in free pages, and the tables and the manifest as that version had them."""
    store._connection.execute("PRAGMA secure_delete = OFF")
    sample_ids = store.load_sample_ids()[:row_count]
    store._update_manifest(sample_count=store.manifest.sample_count - row_count)
    downgrade_database(store, 2, sample_ids)
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("PRAGMA secure_delete = OFF")
        connection.executemany("DELETE FROM samples WHERE id = ?", zip(sample_ids))


@pytest.mark.parametrize("deleted_count", [2000, 3000])
def test_deletions_of_format_version_2_are_erased_and_remembered(config, tmp_path, deleted_count):
    with DiskStore(config) as store:
        store.add_samples(derive_old_ids(BATCH), BATCH)
        delete_as_format_version_2(store, tmp_path / schema.DATABASE_FILENAME, deleted_count)
    assert count_readings_on_disk(tmp_path, range(deleted_count)) > deleted_count / 2

    with open_store(config) as store:
        assert count_readings_on_disk(tmp_path, range(deleted_count)) == 0
        batch = SampleBatch(BATCH.inputs, {**BATCH.labels, "speed": np.ones((3000, 1), np.float32)})
        receipt = store.add_samples(SKIPPING_SOURCE, batch)
    assert (receipt.previously_deleted_count, receipt.extended_count) == (deleted_count, 3000 - deleted_count)
