"""An error is true, also after a restart, and lost or damaged data is never taken for an older state."""

import errno
import os
import shutil
import sqlite3
import struct
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from sheafmesh.storage.errors import CorruptStorageError, StorageError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Commit, SampleSelection
from tests.storage.failing_disk import fail_commits
from tests.storage.test_disk import directories, load_state, open_store
from tests.support import CONFIG, create_samples

__all__ = ["directories"]


@pytest.mark.parametrize(
    "write",
    [lambda store: store.begin_deletion(SampleSelection()), lambda store: store.write_commit(Commit(9, {}, ()))],
    ids=["deletion", "commit"],
)
def test_change_whose_sync_failed_is_not_applied_after_a_kill(directories, tmp_path, write):
    expected = load_state(directories[0])
    with open_store(directories[0]) as store:
        with fail_commits(store, directories[0]), pytest.raises(StorageError, match="disk I/O error"):
            write(store)
        shutil.copytree(directories[0], tmp_path / "copy")
    assert load_state(tmp_path / "copy") == expected


def test_store_serves_nothing_while_a_restart_could_apply_a_refused_change(directories, monkeypatch):
    with open_store(directories[0]) as store:
        monkeypatch.setattr(os, "ftruncate", Mock(side_effect=OSError(errno.EROFS, "Read-only file system")))
        with fail_commits(store, directories[0]), pytest.raises(StorageError, match="a restart may still apply"):
            store.begin_deletion(SampleSelection())
        with pytest.raises(StorageError, match="a restart may still apply"):
            store.load_sample_ids()
        monkeypatch.undo()
        assert len(store.load_sample_ids()) == 30


def test_watermark_is_synced_before_a_write_returns(tmp_path, monkeypatch):
    synced_contents = []
    with open_store(tmp_path) as store:
        monkeypatch.setattr(
            os, "fdatasync", lambda descriptor: synced_contents.append(Path(f"/proc/self/fd/{descriptor}").read_bytes())
        )
        store.add_samples(*create_samples(1))
        assert (tmp_path / "node.watermark").read_bytes() in synced_contents


def test_reader_refuses_a_database_that_lost_its_log(directories):
    (directories[1] / "node.sqlite-wal").unlink()
    with pytest.raises(CorruptStorageError, match="durable transactions"):
        open_reader(directories[1])


def test_backup_can_be_copied_over_a_killed_node(directories, tmp_path):
    backup = shutil.copytree(directories[0], tmp_path / "backup")
    with open_store(directories[0]) as store:
        store.begin_deletion(SampleSelection())
        killed = shutil.copytree(directories[0], tmp_path / "copy")
    shutil.copytree(backup, killed, dirs_exist_ok=True)
    assert load_state(killed) == load_state(backup)


def test_reader_refuses_the_directory_of_another_node(directories):
    open_reader(directories[0], CONFIG).close()
    with pytest.raises(StorageError, match="belongs to node node-a"):
        open_reader(directories[0], replace(CONFIG, id="node-b"))


def test_damaged_arrival_time_selects_no_sample(tmp_path):
    arrival_time, path = 1_800_000_000.25, tmp_path / "node.sqlite"
    with open_store(tmp_path) as store:
        store.add_samples(*create_samples(3), arrival_time=arrival_time)
    path.write_bytes(path.read_bytes().replace(struct.pack(">d", arrival_time), struct.pack(">d", arrival_time / 2), 1))
    with pytest.raises(CorruptStorageError, match="table samples"), open_reader(tmp_path) as reader:
        reader.load_sample_ids(SampleSelection(until=arrival_time))
    with pytest.raises(CorruptStorageError, match="table samples"):
        open_store(tmp_path)


def test_damaged_pending_deletion_removes_no_other_sample(tmp_path):
    with open_store(tmp_path) as store:
        store.add_samples(*create_samples(3))
        store.begin_deletion(SampleSelection(ids=["0-0"]))
    with closing(sqlite3.connect(tmp_path / "node.sqlite")) as connection, connection:
        connection.execute("UPDATE pending_deletions SET sequence = 3")
    with pytest.raises(CorruptStorageError, match="table samples"):
        open_store(tmp_path)
