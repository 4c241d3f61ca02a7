"""Each scenario runs in a process of its own, in which its directory is a file system of 8 MiB."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from sheafmesh.runtime.ingestion import StoppedNode
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage import disk
from sheafmesh.storage.errors import StorageFullError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.reserve import RESERVE_FILENAME
from sheafmesh.storage.types import SampleSelection
from sheafmesh.storage.write_ahead_log import INDEX_BYTES
from tests.data.support import build_batch, build_config
from tests.runtime.support import NodeProcess, wait_until
from tests.runtime.support import build_config as build_node_config
from tests.storage.full_disk import build_commit, fill_disk
from tests.storage.test_disk import open_store
from tests.storage.test_repeated_ingest import build_class_config
from tests.storage.test_reserve import run_on_small_file_system
from tests.storage.test_value_log import delete_scattered_samples_on_a_full_disk


def create_large_samples():
    return list(map(str, range(100))), build_batch(np.random.default_rng(0).random((100, 6500)))


def add_samples_that_fit_only_the_log(directory):
    with open_store(directory) as store:
        free_bytes = shutil.disk_usage(directory).free
        with pytest.raises(StorageFullError):
            store.add_samples(*create_large_samples())
        assert shutil.disk_usage(directory).free >= free_bytes
    with open_store(directory) as store:
        for round_number in range(6):
            store.write_commit(build_commit(round_number, 200_000))


def ingest_a_file_that_fits_only_once(directory):
    with open_store(directory) as store:
        counts = StoppedNode(build_config((6500,)), store).add_samples(*create_large_samples())
        assert counts["added_count"] == counts["sample_count"] == 100
        store.write_commit(build_commit(0, 200_000))


def delete_all_samples(directory):
    with open_store(directory) as store:
        StoppedNode(build_config((6500,)), store).add_samples(*create_large_samples())
    with open_store(directory) as store:
        fill_disk(directory)
        assert store.delete_samples(SampleSelection()) == store.manifest.erased_sample_count == 100


def commit_until_the_node_serves(directory):
    with open_store(directory) as store:
        store.write_commit(build_commit(0, 100_000))
    fill_disk(directory)
    with open_store(directory) as store:
        for round_number in range(8):
            store.write_commit(build_commit(round_number, 100_000), uses_reserve=True)
            fill_disk(directory)


def start_beside_a_writer_that_takes_all_free_space(directory):
    def connect_database(uri, connect_original=disk.connect_database):
        connection = connect_original(uri)
        connection.set_trace_callback(lambda _: fill_disk(directory))
        return connection

    open_store(directory).close()
    fill_disk(directory)
    disk.connect_database = connect_database
    with open_store(directory) as store:
        store.write_commit(build_commit(1, 100_000))


def delete_beside_a_writer_that_takes_the_log_space(directory):
    def empty_log(store, *arguments, empty_original=disk.DiskStore._empty_log):
        empty_original(store, *arguments)
        fill_disk(directory)

    with open_store(directory) as store:
        store.add_samples(list(map(str, range(100))), build_batch(np.zeros((100, 2))))
        store.write_commit(build_commit(0, 100_000))
        disk.DiskStore._empty_log = empty_log
        for sample_id in store.load_sample_ids():
            assert store.delete_samples(SampleSelection(ids=[sample_id])) == 1
        assert (directory / RESERVE_FILENAME).stat().st_size >= 400_000


def reorder_classes(directory):
    classes, indices = ["car", "bus", "van"], np.arange(10_000) % 3
    with disk.DiskStore(config := build_class_config(directory, classes)) as store:
        arrays = {"id": np.arange(10_000), "position": np.zeros((10_000, 2)), "kind": indices}
        StoppedNode(config, store).add_samples(*validate_samples(config, arrays))
    fill_disk(directory)
    with disk.DiskStore(build_class_config(directory, classes[::-1])) as store:
        np.testing.assert_array_equal(store.load_samples().labels["kind"].argmax(axis=1), 2 - indices)
        store.write_commit(build_commit(0, 100_000))


def serve_after_the_reserve_has_run_out(directory):
    with NodeProcess(build_node_config(directory)) as node:
        node.train_model()
        for _ in range(2):
            node.process.terminate()
            node.process.join()
            os.truncate(directory / "data" / RESERVE_FILENAME, INDEX_BYTES)  # What each stop frees.
            fill_disk(directory)
            node.start_process()
            wait_until(lambda: node.client.get_status()["counters"].get("failed_commits"))
            with open_reader(directory / "data") as reader:
                assert node.client.predict("beam", {"position": [[0, 1]]})[0] == reader.load_manifest().round


@pytest.mark.parametrize(
    "scenario",
    [
        add_samples_that_fit_only_the_log,
        ingest_a_file_that_fits_only_once,
        delete_all_samples,
        commit_until_the_node_serves,
        delete_beside_a_writer_that_takes_the_log_space,
        delete_scattered_samples_on_a_full_disk,
        reorder_classes,
        start_beside_a_writer_that_takes_all_free_space,
        serve_after_the_reserve_has_run_out,
    ],
)
def test_store_commits_on_a_small_file_system(tmp_path, scenario):
    if not shutil.which("unshare") or run_on_small_file_system(tmp_path, "true").returncode:
        pytest.skip("mounting a tmpfs needs unprivileged user namespaces")
    code = f"import pathlib, sys, tests.storage.test_full_disk as tests; tests.{scenario.__name__}"
    result = run_on_small_file_system(tmp_path, sys.executable, "-c", code + "(pathlib.Path(sys.argv[1]))", tmp_path)
    assert result.returncode == 0, result.stderr


def test_store_opens_while_every_write_fails(tmp_path):
    open_store(tmp_path).close()
    code = (
        "import pathlib, resource, sys; from tests.storage.test_disk import open_store; "
        "resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)); open_store(pathlib.Path(sys.argv[1]))"
    )
    result = subprocess.run([sys.executable, "-c", code, tmp_path], cwd=Path(__file__).parents[2], capture_output=True)
    assert result.returncode == 0, result.stderr[-200:]
