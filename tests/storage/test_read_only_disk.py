"""A node starts on a disk that refuses every write, serves its stored model, and writes again once it can."""

import resource
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Commit, SampleSelection
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.storage.test_disk import open_store
from tests.storage.test_reserve import run_on_small_file_system


def build_command(scenario, directory, is_killed):
    code = f"import pathlib, sys, {__name__} as tests; tests.{scenario.__name__}"
    return sys.executable, "-c", f"{code}(pathlib.Path(sys.argv[1]), {is_killed})", directory


def commit_after_writes_have_failed(directory, is_killed):
    with open_store(directory / "stopped") as store:
        store.write_commit(Commit(1, {"a": b"1"}, ()))
        shutil.copytree(directory / "stopped", directory / "killed")
    directory, limits = directory / ("killed" if is_killed else "stopped"), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    open_store(directory).close()
    with open_store(directory) as store:
        with pytest.raises(StorageError):
            store.write_commit(Commit(2, {"a": b"2"}, ()))
        with pytest.raises(StorageError):
            store.begin_deletion(SampleSelection())
        assert store.load_checkpoint().records == {"a": b"1"}
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        store.write_commit(Commit(3, {"b": b"3"}, ()))
        copy_directory = shutil.copytree(directory, directory.with_name("copy"))
    with open_store(copy_directory) as store:
        assert store.load_checkpoint().records == {"a": b"1", "b": b"3"}


@pytest.mark.parametrize("is_killed", [False, True])
def test_store_keeps_its_commits_while_every_write_fails(tmp_path, is_killed):
    command = build_command(commit_after_writes_have_failed, tmp_path, is_killed)
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def serve_from_a_read_only_file_system(directory, is_killed):
    def predict_round():
        return node.client.predict("beam", {"position": [[0, 1]]})[0]

    with NodeProcess(build_config(directory)) as node:
        node.train_model()
        if is_killed:  # Not inside a commit, after which the stored model may be an old copy.
            resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (2**15, 2**15))
            wait_until(lambda: node.client.get_status()["counters"].get("failed_commits"))
            node.kill_process()
        node.process.terminate()
        node.process.join()
        subprocess.run(["mount", "-o", "remount,bind,ro", directory], check=True)
        node.start_process()
        node.wait_until_ready()
        with open_reader(directory / "data") as reader:
            stored_round = reader.load_manifest().round
        assert predict_round() == stored_round
        assert node.send_request("DELETE", "/v1/samples?all=true")[0] == 503
        subprocess.run(["mount", "-o", "remount,bind,rw", directory], check=True)
        wait_until(lambda: predict_round() > stored_round)
        assert len(node.client.list_samples()) == 200


@pytest.mark.parametrize("is_killed", [False, True])
def test_node_serves_from_a_read_only_file_system(tmp_path, is_killed):
    if not shutil.which("unshare") or run_on_small_file_system(tmp_path, "true").returncode:
        pytest.skip("mounting a tmpfs needs unprivileged user namespaces")
    result = run_on_small_file_system(tmp_path, *build_command(serve_from_a_read_only_file_system, tmp_path, is_killed))
    assert result.returncode == 0, result.stderr
