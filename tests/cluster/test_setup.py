"""The steps before a shard starts: capacity, directories, host assignment and the agreement on an epoch."""

import asyncio
import os
import re
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from unittest.mock import MagicMock

import psutil
import pytest

from sheafmesh.cli.demo import DEMO_SCENARIO_PATH, DEMO_SPEED
from sheafmesh.config import InputError
from sheafmesh.testbed.city import City
from sheafmesh.testbed.cluster import capacity, rendezvous, session
from sheafmesh.testbed.cluster.agent import NodeAgent
from sheafmesh.testbed.cluster.capacity import Machine, verify_capacity
from sheafmesh.testbed.cluster.options import DEFAULT_HOST_PORT, ClusterOptions, parse_hosts
from sheafmesh.testbed.cluster.shard import assign_hosts, reserve_port
from sheafmesh.testbed.scenario import load_scenario, parse_scenario

SMALL_MACHINE = Machine(core_count=2, memory_bytes=64 * 2**30)


def build_scenario(node_count):
    return parse_scenario({"group": [{"name": "nodes", "node_count": node_count, "request_rate_hz": 0.1}]})


def test_every_remedy_in_a_refusal_fits(tmp_path):
    def verify_run(node_count, **keys):
        options = ClusterOptions(name="test", output_directory=tmp_path, **keys)
        verify_capacity(build_scenario(node_count), options, SMALL_MACHINE)

    with pytest.raises(InputError, match="too small: 1,000 nodes") as refusal:
        verify_run(1000)
    pattern = r"at most (\d+) such nodes fit; all fit at --speed ([\d.]+) or less; --hosts needs (\d+)"
    max_node_count, max_speed, host_count = re.search(pattern, str(refusal.value)).groups()
    verify_run(int(max_node_count))
    verify_run(1000, speed=float(max_speed))
    verify_run(1000, hosts=tuple(("127.0.0.1", 7600 + index) for index in range(int(host_count))))
    with pytest.raises(InputError):
        verify_run(int(max_node_count) + 1)


def test_district_at_speed_5_is_refused_on_3_cores_and_the_demo_fits_on_2(tmp_path):
    options = ClusterOptions(name="test", output_directory=tmp_path, speed=DEMO_SPEED)
    verify_capacity(load_scenario(DEMO_SCENARIO_PATH), options, SMALL_MACHINE)
    district = load_scenario(Path(__file__).parents[2] / "scenarios" / "district.toml")
    with pytest.raises(InputError, match=r"need 5\.1 cores.* all fit at --speed 2\.93 or less"):
        verify_capacity(district, replace(options, speed=5), SMALL_MACHINE._replace(core_count=3))


@pytest.mark.parametrize(
    ("percentage", "load_average", "expected_core_count"), [(75, 40, 4), (100, 40, 2), (100, 0.5, 16), (0, 40, 16)]
)
def test_cores_that_stay_busy_are_not_counted(monkeypatch, tmp_path, percentage, load_average, expected_core_count):
    monkeypatch.setattr(capacity, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(16)))
    monkeypatch.setattr(os, "getloadavg", lambda: (load_average, 0, 0))
    monkeypatch.setattr(psutil, "cpu_percent", lambda *_, **__: [percentage] * 16 + [100] * 16)
    machine = capacity.measure_machine()
    assert (machine.core_count, machine.busy_core_count) == (expected_core_count, 16 - expected_core_count)


def test_hosts_take_a_default_port_and_equal_shares():
    assert parse_hosts("localhost, 127.0.0.1:7601") == (("localhost", DEFAULT_HOST_PORT), ("127.0.0.1", 7601))
    with pytest.raises(InputError, match="--hosts entry"):
        parse_hosts("localhost,,")
    assert sorted(Counter(assign_hosts(City(build_scenario(100)), 3)).values()) == [33, 33, 34]


def test_no_host_spans_two_areas_under_external_partitions():
    groups = [{"name": f"{area}-nodes", "node_count": count, "areas": [area]} for area, count in (("a", 70), ("b", 30))]
    city = City(parse_scenario({"group": groups, "bridges": [["a", "b", 1]]}))
    counts = Counter(zip(assign_hosts(city, 4, True), (node.area for node in city.nodes), strict=True))
    assert counts == {(0, "a"): 24, (1, "a"): 23, (2, "a"): 23, (3, "b"): 30}


def test_directories_of_a_running_cluster_or_of_the_user_are_not_erased(tmp_path):
    options = ClusterOptions(name="test", output_directory=tmp_path)
    with ExitStack() as locks:
        session.claim_directories(options, locks)
        (options.nodes_directory / "node-0").mkdir()
        with pytest.raises(InputError, match="in use"):
            session.claim_directories(options, locks)
    (options.nodes_directory / session.MARKER_FILENAME).unlink()
    with ExitStack() as locks, pytest.raises(InputError, match="not from a cluster run"):
        session.claim_directories(options, locks)
    assert (options.nodes_directory / "node-0").exists()
    (options.nodes_directory / session.MARKER_FILENAME).touch()
    with ExitStack() as locks:
        session.claim_directories(options, locks)
    assert not (options.nodes_directory / "node-0").exists()


def start_rendezvous(run_digests):
    with ExitStack() as reservations, ThreadPoolExecutor(len(run_digests)) as executor:
        hosts = [("127.0.0.1", reserve_port(socket.SOCK_STREAM, reservations)) for _ in run_digests]
        return [
            executor.submit(rendezvous.agree_on_epoch, hosts, index, digest, 100.0 * index, 60.0)
            for index, digest in enumerate(run_digests)
        ]


def test_shards_agree_on_an_epoch_that_suits_the_slowest():
    start_seconds = time.time()
    (epoch_unix_seconds,) = {future.result() for future in start_rendezvous(["run"] * 3)}
    assert epoch_unix_seconds >= start_seconds + 200


def test_shards_of_different_runs_are_both_refused():
    for future in start_rendezvous(["run", "another run"]):
        with pytest.raises(InputError, match="shards 0 and 1 differ"):
            future.result()


def test_small_area_gets_a_host_of_its_own_under_external_partitions():
    groups = [{"name": f"{area}-nodes", "node_count": count, "areas": [area]} for area, count in (("a", 4), ("b", 1))]
    city = City(parse_scenario({"group": groups, "bridges": [["a", "b", 1]]}))
    assert assign_hosts(city, 2, True) == [0, 0, 0, 0, 1]
    with pytest.raises(InputError, match="a host for each of 2 areas"):
        assign_hosts(city, 1, True)


def test_resumed_agent_knows_that_the_disk_was_replaced(tmp_path):
    shard, recorder = MagicMock(), MagicMock()
    shard.get_node_directory.return_value, shard.get_data_directory.return_value = tmp_path, tmp_path / "data"
    asyncio.run(NodeAgent(shard, 0, 0, None, recorder).note_replaced_disk())
    for is_disk_kept in (False, True):
        asyncio.run(NodeAgent(shard, 0, 0, None, recorder).inspect_disk())
        assert recorder.submit_call.call_args.args[-1] == is_disk_kept
