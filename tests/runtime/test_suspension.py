"""A node's clock runs on while its machine is suspended."""

import time
from pathlib import Path

from sheafmesh.runtime.daemon import process
from sheafmesh.runtime.daemon.process import run_node
from tests.runtime.support import NodeProcess, build_config, wait_until

SUSPENDED_SECONDS = 86_400


def get_marker_path(config):
    return Path(config.data_directory).with_name("resumed")


def run_node_with_suspension(config, identity):
    """Once the marker exists, `CLOCK_BOOTTIME` leads `CLOCK_MONOTONIC`, as it does after a suspension."""
    read_clock = time.clock_gettime

    def read_resumed_clock(clock_id):
        is_advanced = clock_id == time.CLOCK_BOOTTIME and get_marker_path(config).exists()
        return read_clock(clock_id) + SUSPENDED_SECONDS * is_advanced

    time.clock_gettime = read_resumed_clock
    run_node(config, identity)


def test_node_counts_the_time_for_which_its_machine_was_suspended(tmp_path, monkeypatch):
    monkeypatch.setattr(process, "run_node", run_node_with_suspension)
    with NodeProcess(build_config(tmp_path)) as node:
        node.train_model()
        old_round = node.client.get_status()["round"]
        get_marker_path(node.config).touch()
        commit_count = node.client.get_status()["counters"]["commits"]
        wait_until(lambda: node.client.get_status()["counters"]["commits"] >= commit_count + 2)
        assert node.client.get_status()["round"] >= old_round + SUSPENDED_SECONDS / node.config.fleet.round_seconds
