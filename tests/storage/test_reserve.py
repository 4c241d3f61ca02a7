import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.reserve import RESERVE_BYTES, RESERVE_FILENAME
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


@pytest.mark.parametrize("head_bytes", [30_000, 600_000])
@pytest.mark.parametrize("exit_mode", ["stop", "kill"])
def test_every_start_commits_on_a_disk_that_stays_full(tmp_path, exit_mode, head_bytes):
    if not shutil.which("unshare") or run_on_small_file_system(tmp_path, "true").returncode:
        pytest.skip("mounting a tmpfs needs unprivileged user namespaces")
    arguments = ("-m", "tests.storage.full_disk", tmp_path, exit_mode, str(head_bytes))
    result = run_on_small_file_system(tmp_path, sys.executable, *arguments)
    assert result.stdout.split() == [str(index) for index in range(START_COUNT)], result.stderr
