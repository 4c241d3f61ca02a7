"""Disk faults that are applied from outside a process."""

import mmap
import os
import signal
import subprocess
import sys

import pytest

from sheafmesh.testbed.cluster import disks

# Writes its argument's file after a line arrives on stdin.
WRITER_PROGRAM = "import os, sys; f = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); input(); os.write(f, b'data')"


def start_writer(path):
    command = [sys.executable, "-c", WRITER_PROGRAM, path]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE)


@pytest.mark.parametrize("name", ["log", "snapshots/log"])
def test_power_cut_destroys_unsynced_pages_and_keeps_every_synced_byte(tmp_path, name):
    if not disks.can_detect_unsynced_writes(tmp_path):
        pytest.skip("the kernel or the file system does not report dirty pages")
    synced, unsynced = b"s" * (2 * mmap.PAGESIZE + 100), b"u" * 2**21
    (path := tmp_path / name).parent.mkdir(exist_ok=True)
    with path.open("wb", buffering=0) as file:
        file.write(synced)
        os.fsync(file.fileno())
        assert disks.discard_unsynced_writes(tmp_path) == 0
        file.write(unsynced)
    assert disks.discard_unsynced_writes(tmp_path) > 0
    content = path.read_bytes()
    assert content.startswith(synced)
    assert content.count(b"u") < len(unsynced)


@pytest.mark.parametrize("is_disarmed", [False, True])
def test_armed_process_dies_in_its_next_write(tmp_path, is_disarmed):
    with start_writer(tmp_path / "file") as writer:
        descriptor = disks.arm_kill_on_write(tmp_path, writer.pid)
        if is_disarmed:
            os.close(descriptor)
        writer.communicate(b"\n")
    if not is_disarmed:
        os.close(descriptor)
    assert writer.returncode == (0 if is_disarmed else -signal.SIGKILL)
    assert (tmp_path / "file").read_bytes() == b"data"


def test_full_disk_fails_writes(tmp_path):
    with start_writer(tmp_path / "file") as writer:
        disks.set_disk_full(writer.pid, True)
        assert b"File too large" in writer.communicate(b"\n")[1]
    assert (tmp_path / "file").read_bytes() == b""
