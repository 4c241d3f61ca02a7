"""`sheafmesh node` in the environments that service managers and containers give it."""

import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from sheafmesh.runtime.client import connect_node
from tests.runtime.support import TIMEOUT_SECONDS, find_free_address, wait_until

# It sends SIGTERM to process 1 during the start.
EARLY_STOP_SCRIPT = """
import os, signal
from sheafmesh.cli import main, node

node.load_node_config = lambda _: (os.kill(1, signal.SIGTERM), signal.pause())
main()
"""
# Process 1 inherits a child that the node did not start, as it does from a probe whose parent has exited.
ORPHAN_SCRIPT = 'sleep 1000 & exec "$@"'
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--pid", "--kill-child"]


@pytest.fixture
def container_command():
    if not shutil.which("unshare") or subprocess.call([*UNSHARE_COMMAND, "true"]):
        pytest.skip("this user cannot create a PID namespace")
    return UNSHARE_COMMAND


@pytest.fixture
def config_path(run_command):
    run_command("init node-fleet --sensor position=2 --task beam --round-seconds 0.5")
    row = f"a,{find_free_address()},position,beam,"
    Path("inventory.csv").write_text(f"id,address,sensors,tasks,neighbours\n{row}")
    run_command("enroll node-fleet inventory.csv")
    return Path("node-fleet/nodes/a/node.toml")


@pytest.mark.parametrize(
    ("redirections", "options"), [("2>&-", []), ("<&- >&- 2>&-", []), ("<&- >&- 2>&-", ["--single-process"])]
)
def test_node_serves_and_stops_with_closed_standard_descriptors(config_path, redirections, options):
    command = [sys.executable, "-m", "sheafmesh", "node", config_path, *options]
    with subprocess.Popen(["sh", "-c", f'exec "$@" {redirections}', "sh", *command]) as process:
        try:
            wait_until(lambda: process.poll() is not None or connect_node(config_path).get_status())
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()


def test_first_process_of_a_container_ends_on_sigterm_during_its_start(config_path, container_command):
    command = [*container_command, sys.executable, "-c", EARLY_STOP_SCRIPT, "node", config_path]
    assert subprocess.call(command, timeout=TIMEOUT_SECONDS) == 0


def test_first_process_of_a_container_exits_with_2_for_bad_input(tmp_path, container_command):
    command = [*container_command, sys.executable, "-m", "sheafmesh", "node", tmp_path / "missing.toml"]
    assert subprocess.call(command, timeout=TIMEOUT_SECONDS) == 2


@pytest.mark.parametrize(
    ("options", "signal_number", "expected_status"),
    [([], signal.SIGTERM, 0), (["--single-process"], signal.SIGUSR2, 128 + signal.SIGUSR2)],
)
def test_first_process_of_a_container_reaps_orphans_and_forwards_signals(
    config_path, container_command, options, signal_number, expected_status
):
    node_command = [sys.executable, "-m", "sheafmesh", "node", config_path, *options]
    with subprocess.Popen([*container_command, "sh", "-c", ORPHAN_SCRIPT, "sh", *node_command]) as process:
        try:
            wait_until(lambda: process.poll() is not None or connect_node(config_path).get_status())
            (first_process,) = psutil.Process(process.pid).children()
            (orphan,) = (child for child in first_process.children() if child.name() == "sleep")
            orphan.kill()
            wait_until(lambda: not psutil.pid_exists(orphan.pid))
            first_process.send_signal(signal_number)
            assert process.wait(TIMEOUT_SECONDS) == expected_status
        finally:
            process.kill()
