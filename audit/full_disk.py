"""Restarts a node without peers on a small file system that is filled before each start."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from audit.fleet import Fleet
from audit.isolated import observe_start, start_isolated_node

FULL_START_COUNT = 4
SPARE_BYTES = 2**23
PAGE_BYTES = 4096


def probe_full_disk_starts(fleet: Fleet, node_id: str) -> None:
    """Start and kill a copy of the stopped `node_id` FULL_START_COUNT times on a full disk, then once with space."""
    directory, starts = fleet.copy_node(node_id, "full_disk"), []
    mount_point = directory / "disk"
    mount_point.mkdir()
    size_bytes = sum(path.stat().st_size for path in (directory / "data").iterdir()) + SPARE_BYTES
    with _mount_private_disk(mount_point, size_bytes) as pid:
        disk_directory = Path(f"/proc/{pid}/root{mount_point}")
        shutil.copytree(directory / "data", disk_directory / "data")
        prefix = ["nsenter", f"--target={pid}", "--user", "--mount", "--preserve-credentials"]
        for start_index in range(FULL_START_COUNT + 1):
            if is_disk_full := start_index < FULL_START_COUNT:
                _fill_disk(disk_directory / "filler")
            else:
                (disk_directory / "filler").unlink()
            with start_isolated_node(fleet, node_id, directory, prefix, data_directory="disk/data") as (target, _):
                start = observe_start(target, fleet.round_seconds)
            starts.append({"name": f"start {start_index}", "is_disk_full": is_disk_full, **start})
    fleet.recorder.write_record("full_disk_starts", node=node_id, starts=starts)


@contextlib.contextmanager
def _mount_private_disk(mount_point: Path, size_bytes: int) -> Iterator[int]:
    """Mount a tmpfs in a new mount namespace, and yield the pid of the process that holds that namespace."""
    script = f'mount -t tmpfs -o size={size_bytes} tmpfs "$0" && echo mounted && exec cat'
    arguments = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, mount_point]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        if not process.stdout.readline():
            raise RuntimeError(f"could not mount a tmpfs on {mount_point}, which needs unprivileged user namespaces")
        yield process.pid


def _fill_disk(path: Path) -> None:
    with path.open("ab", buffering=0) as file:
        while shutil.disk_usage(path).free:
            file.write(bytes(PAGE_BYTES))
