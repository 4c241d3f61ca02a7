"""A node works in a container whose only writable directory is its own."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.runtime.client import create_client
from tests.runtime.support import find_free_address, wait_until

# Mounts each file system of a private namespace read-only, except for the directory $0.
MOUNT_SCRIPT = """
mount --bind "$0" "$0" && mount -o remount,bind,ro / || exit 1
for directory in /tmp /var/tmp /dev/shm; do mount -o remount,bind,ro $directory 2>/dev/null; done
exec "$@"
"""


def run_with_read_only_root(directory, *command):
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, directory, *command]
    environment = {
        name: value for name, value in os.environ.items() if name not in ("TMPDIR", "TORCHINDUCTOR_CACHE_DIR")
    }
    return subprocess.run(command, cwd=Path(__file__).parents[2], env=environment, capture_output=True, text=True)


def operate_node(directory):
    def start_command(*arguments):
        return subprocess.Popen([sys.executable, "-m", "sheafmesh", *arguments], cwd="/")

    def run_command(*arguments):
        assert start_command(*arguments).wait() == 0, arguments

    assert not any(os.access(path, os.W_OK) for path in ("/", "/tmp", "/var/tmp"))
    fleet, inventory, samples = directory / "fleet", directory / "inventory.csv", directory / "samples.npz"
    inventory.write_text(f"id,address,sensors,tasks,neighbours\nroof,{find_free_address()},position,beam,\n")
    positions = np.random.default_rng(0).random((600, 2))
    np.savez(samples, id=np.arange(600), position=positions, beam=(32 * positions[:, 0]).astype(int))
    run_command("init", fleet, "--sensor=position=2", "--round-seconds=0.5")
    run_command("enroll", fleet, inventory)
    run_command("ingest", path := fleet / "nodes/roof/node.toml", samples)
    node, client = start_command("node", path), create_client(load_node_config(path))
    try:
        wait_until(lambda: node.poll() is not None or client.get_status()["is_ready"])
        assert client.predict("beam", {"position": [[0.5, 0.5]]})[1].argmax() in range(14, 18)
        run_command("export", path, "--output", directory / "model.pt2")
        run_command("backup", path, "--output", directory / "backup")
        run_command("samples", "delete", path, "--all")
        assert not client.list_samples()
    finally:
        node.terminate()
        node.wait()


def test_node_and_its_commands_need_no_other_writable_directory(tmp_path):
    if not shutil.which("unshare") or run_with_read_only_root(tmp_path, "true").returncode:
        pytest.skip("a read-only root needs unprivileged user namespaces")
    code = f"import pathlib, sys, {__name__} as tests; tests.operate_node(pathlib.Path(sys.argv[1]))"
    result = run_with_read_only_root(tmp_path, sys.executable, "-c", code, tmp_path)
    assert result.returncode == 0, result.stderr
