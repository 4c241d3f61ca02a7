import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.reserve import RESERVE_BYTES, RESERVE_FILENAME, Reserve
from sheafmesh.storage.types import Commit
from tests.storage.full_disk import START_COUNT
from tests.support import CONFIG


def run_on_small_file_system(directory, *command):
    """Run `command` in a private mount namespace, in which `directory` is a tmpfs of 8 MiB."""
    script = 'mount -t tmpfs -o size=8m tmpfs "$0" && exec "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, directory, *command]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)


def test_space_is_reserved_before_and_after_the_first_commit(tmp_path):
    with DiskStore(replace(CONFIG, data_directory=str(tmp_path))) as store:
        assert (tmp_path / RESERVE_FILENAME).stat().st_blocks * 512 >= RESERVE_BYTES
        store.write_commit(Commit(1, {"a": b"1"}, ()))
        assert (tmp_path / RESERVE_FILENAME).stat().st_blocks * 512 >= RESERVE_BYTES


def test_reserve_leaves_the_last_free_space_to_the_commits(tmp_path, monkeypatch):
    (tmp_path / "node.sqlite").touch()
    reserve, sizes = Reserve(tmp_path), []
    for free_bytes in (4 * 2**20, 6 * 2**20, 2**30):
        monkeypatch.setattr(shutil, "disk_usage", Mock(return_value=Mock(free=free_bytes)))
        reserve.cover_commit(2**20)
        sizes.append(reserve.size_bytes - RESERVE_BYTES)

    assert sizes == [0, 2 * 2**20, 4 * 2**20]


@pytest.mark.parametrize("head_bytes", [30_000, 600_000])
@pytest.mark.parametrize("exit_mode", ["stop", "kill"])
def test_every_start_commits_on_a_disk_that_stays_full(tmp_path, exit_mode, head_bytes):
    if not shutil.which("unshare") or run_on_small_file_system(tmp_path, "true").returncode:
        pytest.skip("mounting a tmpfs needs unprivileged user namespaces")
    arguments = ("-m", "tests.storage.full_disk", tmp_path, exit_mode, str(head_bytes))
    result = run_on_small_file_system(tmp_path, sys.executable, *arguments)
    assert result.stdout.split() == [str(index) for index in range(START_COUNT)], result.stderr
