import os
import shutil
import sqlite3
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import InputError
from sheafmesh.config.paths import get_external_path
from sheafmesh.runtime import backup
from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.evaluation import load_durable_model
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.storage import reader as reader_module
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import ConcurrentWriteError, CorruptStorageError, StorageError
from sheafmesh.storage.files import lock_directory
from sheafmesh.storage.reader import StoreReader, open_reader
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.storage.full_disk import fill_disk
from tests.storage.test_reserve import run_on_small_file_system
from tests.support import create_samples


def test_backup_of_a_node_that_ingests_restores_what_it_had_acknowledged(tmp_path):
    config, acknowledged_ids, is_done = build_config(tmp_path), [], threading.Event()

    def ingest_samples():
        while not is_done.is_set():
            sample_ids, batch = create_samples(3, seed=1 + len(acknowledged_ids))
            node.client.add_samples(sample_ids, batch)
            acknowledged_ids.extend(sample_ids)

    with NodeProcess(config) as node:
        node.train_model()
        saved_rounds = {model["round"] for model in wait_until(lambda: node.client.list_models()["models"])}
        (thread := threading.Thread(target=ingest_samples)).start()
        try:
            expected_ids, expected_round = wait_until(acknowledged_ids.copy), node.client.get_status()["round"]
            manifest = write_backup(config, tmp_path / "backups" / "first")
        finally:
            is_done.set()
            thread.join()
    assert manifest.round >= expected_round
    shutil.rmtree(config.data_directory)
    shutil.move(tmp_path / "backups" / "first", config.data_directory)
    assert not any((tmp_path / "backups").iterdir())
    with NodeProcess(config) as node:
        node.wait_until_ready()
        stored_ids = {sample["id"] for sample in node.client.list_samples()}
        assert len(stored_ids) == manifest.sample_count and stored_ids >= set(expected_ids)
        assert saved_rounds & {model["round"] for model in node.client.list_models()["models"]}
        batch = create_samples(100)[1]
        beams = node.client.predict("beam", {"position": batch.inputs["position"]})[1].argmax(axis=1)
        assert (beams == batch.labels["beam"].argmax(axis=1)).mean() > 0.5


def test_backup_overwrites_nothing_and_a_failed_one_leaves_nothing(tmp_path):
    config = build_config(tmp_path)
    (tmp_path / "file").touch()
    for path, message in ((tmp_path, "already exists"), (Path(config.data_directory, "copy"), "inside the data")):
        with pytest.raises(InputError, match=message):
            write_backup(config, path)
    with pytest.raises(StorageError, match="does not exist"):
        write_backup(config, tmp_path / "copy")
    assert [path.name for path in tmp_path.iterdir()] == ["file"]


def create_stopped_node(directory):
    config = build_config(directory)
    with DiskStore(config) as store:
        store.add_samples(*create_samples(200))
    return config


@pytest.fixture
def deny_index(monkeypatch):
    """Make readers fail as they do if they cannot create the index of the log."""
    connect_database = reader_module.connect_database

    def connect_without_index(uri, *arguments):
        return connect_database(uri.replace("node.sqlite", "absent") if uri.endswith("?mode=ro") else uri, *arguments)

    monkeypatch.setattr(reader_module, "connect_database", connect_without_index)


def test_read_without_locks_fails_after_another_writer(tmp_path, deny_index):
    config = create_stopped_node(tmp_path)
    with open_reader(config.data_directory) as reader:
        assert len(reader.load_sample_ids()) == 200
        with DiskStore(config) as store:
            store.add_samples(*create_samples(200, seed=1))
        with pytest.raises(ConcurrentWriteError):
            reader.load_samples()


def test_backup_without_locks_starts_again_after_another_writer(tmp_path, deny_index, monkeypatch):
    config, copy_database = create_stopped_node(tmp_path), StoreReader.copy_database

    def write_before_first_copy(reader, path):
        monkeypatch.setattr(StoreReader, "copy_database", copy_database)
        with DiskStore(config) as store:
            store.add_samples(*create_samples(2000, seed=1))
        copy_database(reader, path)

    monkeypatch.setattr(StoreReader, "copy_database", write_before_first_copy)
    assert write_backup(config, tmp_path / "copy").sample_count == 2200
    with open_reader(tmp_path / "copy") as reader:
        assert len(reader.load_samples()) == 2200


def test_backup_of_a_damaged_sample_fails(tmp_path):
    config = create_stopped_node(tmp_path)
    connection = sqlite3.connect(Path(config.data_directory, "node.sqlite"), isolation_level=None)
    connection.execute("UPDATE samples SET checksum = checksum + 1 WHERE rowid = 7")
    connection.close()
    with pytest.raises(CorruptStorageError, match="table samples"):
        write_backup(config, tmp_path / "copy")
    assert not (tmp_path / "copy").exists()


def test_backup_keeps_the_times_of_saved_models(tmp_path):
    config = create_stopped_node(tmp_path)
    (path := Path(config.data_directory, "round-3.model")).touch()
    os.utime(path, (1e9, 1e9))
    write_backup(config, tmp_path / "copy")
    assert (tmp_path / "copy" / path.name).stat().st_mtime == 1e9


def test_backup_deletes_the_copies_of_killed_commands_only(tmp_path):
    config = create_stopped_node(tmp_path)
    for name in ("killed", "running"):
        (tmp_path / f".sheafmesh-backup-{name}" / "backup").mkdir(parents=True)
    descriptor = lock_directory(tmp_path / ".sheafmesh-backup-running")
    write_backup(config, tmp_path / "copy")
    os.close(descriptor)
    assert [path.name for path in tmp_path.glob(".sheafmesh-*")] == [".sheafmesh-backup-running"]


def test_empty_output_directory_stays_empty_until_the_backup_is_complete(tmp_path, monkeypatch):
    (directory := tmp_path / "copy").mkdir()
    config, listings = create_stopped_node(tmp_path), []
    monkeypatch.setattr(backup, "sync_path", lambda _: listings.append([path.name for path in directory.iterdir()]))
    write_backup(config, directory)
    assert "node.sqlite" in listings[-1] and listings[:-1] == [[]] * (len(listings) - 1)


def copy_to_and_from_a_mount_point(directory):
    (directory / "lost+found").mkdir()
    write_backup(create_stopped_node(directory.parent), directory)
    assert not list(directory.glob(".sheafmesh-*"))
    config = build_config(directory, data_directory=str(directory))
    DiskStore(config).close()
    fill_disk(directory)
    (directory / "filler").rename(directory / "filler.new")
    assert write_backup(config, directory.parent / "copy").sample_count == 200


def restore_on_a_full_disk(directory, deleted_count=1):
    sample_ids, batch = create_samples(19 + deleted_count)
    with open_node(config := build_config(directory)) as node:
        node.add_samples(sample_ids[:20], batch.select_rows(slice(20)))
    write_backup(config, directory.parent / "copy")
    with open_node(config) as node:
        if deleted_count > 1:
            node.add_samples(sample_ids[20:], batch.select_rows(slice(20, None)))
        node.delete_samples(SampleSelection(ids=["0-0", *sample_ids[20:]]))
    shutil.rmtree(config.data_directory)
    shutil.copytree(directory.parent / "copy", config.data_directory)
    fill_disk(directory)
    with DiskStore(config) as store:
        store.attach_corrections(get_external_path(config, "corrections"))
        assert store.manifest.sample_count == 19
    (directory / "filler").unlink()
    with open_node(config) as node:
        assert node.add_samples(sample_ids, batch)["sample_count"] == 19


def restore_many_deleted_samples_on_a_full_disk(directory):
    sample_ids, batch = create_samples(6000)
    with open_node(config := build_config(directory)) as node:
        node.add_samples(sample_ids, batch)
        write_backup(config, directory.parent / "copy")
        node.delete_samples(SampleSelection(ids=sample_ids[10:]))
    shutil.rmtree(config.data_directory)
    shutil.copytree(directory.parent / "copy", config.data_directory)
    fill_disk(directory)
    with DiskStore(config) as store:
        store.attach_corrections(get_external_path(config, "corrections"))
        assert store.load_sample_ids() == sample_ids[:10]


def restore_many_corrections_on_a_full_disk(directory):
    restore_on_a_full_disk(directory, deleted_count=6000)


def restore_many_relabelled_samples_on_a_full_disk(directory):
    """The file of corrections is on another disk, since the small one has no room for all its records."""
    sample_ids, batch = create_samples(6000)
    with open_node(config := build_config(directory, identity_file=str(directory.parent / "identity.key"))) as node:
        node.add_samples(sample_ids, SampleBatch(batch.inputs, {"beam": batch.labels["beam"] * np.nan}))
        write_backup(config, directory.parent / "copy")
        node.relabel_samples(sample_ids, batch.labels)
    shutil.rmtree(config.data_directory)
    shutil.copytree(directory.parent / "copy", config.data_directory)
    fill_disk(directory)
    with DiskStore(config) as store:
        store.attach_corrections(get_external_path(config, "corrections"))
        assert np.array_equal(store.load_samples().labels["beam"], batch.labels["beam"])


@pytest.mark.parametrize(
    "function",
    [
        copy_to_and_from_a_mount_point,
        restore_on_a_full_disk,
        restore_many_corrections_on_a_full_disk,
        restore_many_deleted_samples_on_a_full_disk,
        pytest.param(
            restore_many_relabelled_samples_on_a_full_disk,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/restored-node-exits-on-full-disk.md"
            ),
        ),
    ],
)
def test_backup_fills_a_mount_point_and_reads_a_full_disk(tmp_path, function):
    (directory := tmp_path / "volume").mkdir()
    if not shutil.which("unshare") or run_on_small_file_system(directory, "true").returncode:
        pytest.skip("mounting a tmpfs needs unprivileged user namespaces")
    code = f"import pathlib, sys, {__name__} as tests; tests.{function.__name__}(pathlib.Path(sys.argv[1]))"
    result = run_on_small_file_system(directory, sys.executable, "-c", code, directory)
    assert result.returncode == 0, result.stderr


def test_backup_to_the_working_directory_is_visible_there(tmp_path, monkeypatch):
    config = create_stopped_node(tmp_path)
    (tmp_path / "copy").mkdir()
    monkeypatch.chdir(tmp_path / "copy")
    write_backup(config, Path())
    assert Path("node.sqlite").exists()


def test_restored_model_is_not_evaluated_while_its_node_catches_up(tmp_path):
    with NodeProcess(config := build_config(tmp_path)) as node:
        node.train_model()
        backup_round = write_backup(config, tmp_path / "copy").round
        wait_until(lambda: node.client.get_status()["round"] > backup_round + 3)
        assert load_durable_model(config)[0] > backup_round
        commit_count = node.client.get_status()["counters"]["commits"]
        wait_until(lambda: node.client.get_status()["counters"]["commits"] > commit_count + 1)
    shutil.rmtree(config.data_directory)
    shutil.move(tmp_path / "copy", config.data_directory)
    assert load_durable_model(config)[0] == backup_round
    with DiskStore(config), pytest.raises(ValueError, match="restored disk"):
        load_durable_model(config)


def test_empty_output_directory_keeps_its_mode_and_owner(tmp_path):
    (directory := tmp_path / "copy").mkdir()
    directory.chmod(0o2750)
    if os.getuid() == 0:
        os.chown(directory, 54321, 54322)
    initial = directory.stat()
    write_backup(create_stopped_node(tmp_path), directory)
    status = directory.stat()
    assert (status.st_mode, status.st_uid, status.st_gid) == (initial.st_mode, initial.st_uid, initial.st_gid)


@pytest.mark.parametrize("name", ["identity.key", "keys/identity.key"])
def test_backup_refuses_an_identity_inside_the_data_directory(tmp_path, name):
    config = create_stopped_node(tmp_path)
    config = replace(config, identity_file=f"{config.data_directory}/{name}")
    with pytest.raises(InputError, match="is inside data_directory"):
        write_backup(config, tmp_path / "copy")
