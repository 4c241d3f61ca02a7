"""Starts `sheafmesh cluster` as a user does, on scenarios with a tiny model."""

import json
import os
import subprocess
import sys
from contextlib import contextmanager

import psutil
import tomli_w

from tests.support import poll_until

TIMEOUT_SECONDS = 180


def write_scenario(directory, node_count=2, **keys):
    """Write a scenario with the areas `east` and `west`, each with `node_count` nodes."""
    groups = [
        {
            "name": f"{area}-nodes",
            "node_count": node_count,
            "areas": [area],
            "sensor_sets": ["radar+position", "position"],
            "sample_count_range": [20, 30],
            "request_rate_hz": 2,
        }
        for area in ("east", "west")
    ]
    table = {"round_seconds": 2, "parameter_count": 2000, "budget_bytes": 12_000, "bridges": [["east", "west", 2]]}
    path = directory / "scenario.toml"
    path.write_text(tomli_w.dumps(table | {"group": groups} | keys))
    return path


@contextmanager
def start_cluster(scenario_path, output_directory, *arguments):
    """Yield the launcher's process. Its output goes to the test's captured streams."""
    command = [sys.executable, "-m", "sheafmesh", "cluster", scenario_path, "--output", output_directory, *arguments]
    environment = os.environ | {"XDG_CACHE_HOME": str(scenario_path.parent / "cache")}
    with subprocess.Popen(command, env=environment) as launcher:
        try:
            yield launcher
        finally:
            launcher.kill()


def wait_until(get_value):
    """Return the first true result of `get_value`."""
    return poll_until(get_value, TIMEOUT_SECONDS)


def read_nodes(output_directory):
    """Return the entries of `nodes.json`, or none before it exists."""
    path = output_directory / "nodes.json"
    return json.loads(path.read_text()) if path.exists() else []


def is_alive(process):
    """Return whether a `psutil.Process` still executes."""
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
