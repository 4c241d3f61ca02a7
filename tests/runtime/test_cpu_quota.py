import asyncio
import math
import os
import subprocess
import sys
import threading

import pytest

from sheafmesh.runtime.daemon import cpu_quota
from sheafmesh.runtime.daemon.cpu_quota import read_cpu_quota

BUSY_THREAD_SCRIPT = """
import asyncio, time, zlib, uvloop
from sheafmesh.runtime.daemon.cpu_quota import pace_process

def use_cpu():
    start_seconds, start_cpu_seconds = time.monotonic(), time.process_time()
    while time.process_time() < start_cpu_seconds + 0.3:
        zlib.compress(bytes(50_000))
    return 0.3 / (time.monotonic() - start_seconds)

with pace_process(0.5):
    print(uvloop.run(asyncio.to_thread(use_cpu)))
"""


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/", {"cpu.max": "50000 100000"}, 0.5),
        ("0::/a/b", {"a/b/cpu.max": "max 100000", "a/cpu.max": "150000 100000"}, 1.5),
        ("0::/a", {}, math.inf),
        (
            "3:cpu,cpuacct:/docker/a",
            {"cpu,cpuacct/cpu.cfs_quota_us": "25", "cpu,cpuacct/cpu.cfs_period_us": "100"},
            0.25,
        ),
        ("3:cpu:/\n2:memory:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100"}, math.inf),
    ],
)
def test_quota_is_the_least_of_the_cgroup_and_its_ancestors(tmp_path, membership, files, expected):
    contents = {"proc/self/cgroup": membership} | {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in contents.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert read_cpu_quota(tmp_path) == expected


def test_busy_thread_leaves_a_part_of_the_quota():
    result = subprocess.run([sys.executable, "-c", BUSY_THREAD_SCRIPT], capture_output=True, text=True, check=True)
    assert float(result.stdout) < 0.4


@pytest.mark.parametrize(("quota_cores", "expected_count"), [(0.5, 1), (2.5, 2), (100, 64), (math.inf, 64)])
def test_usable_cores_are_whole_and_within_the_quota_and_the_affinity(monkeypatch, quota_cores, expected_count):
    monkeypatch.setattr(cpu_quota, "read_cpu_quota", lambda: quota_cores)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(64)))
    assert cpu_quota.count_usable_cores() == expected_count


def test_default_executor_follows_the_quota_and_not_the_host(monkeypatch):
    monkeypatch.setattr(cpu_quota, "read_cpu_quota", lambda: 1)
    monkeypatch.setattr(os, "cpu_count", lambda: 64)

    async def count_started_threads():
        cpu_quota.limit_default_executor()
        earlier_threads, release = set(threading.enumerate()), threading.Event()
        futures = [asyncio.get_running_loop().run_in_executor(None, release.wait) for _ in range(20)]
        started_threads = set(threading.enumerate()) - earlier_threads
        release.set()
        await asyncio.gather(*futures)
        return len(started_threads)

    assert asyncio.run(count_started_threads()) == 5
