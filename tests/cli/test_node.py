"""`sheafmesh node` in the environments that service managers and containers give it."""

import subprocess
import sys
from pathlib import Path

import pytest

from sheafmesh.runtime.client import connect_node
from tests.runtime.support import TIMEOUT_SECONDS, find_free_address, wait_until

# It emulates process 1, for which Linux discards an unhandled signal, and sends SIGTERM during the start.
FIRST_PROCESS_SCRIPT = """
import os, signal
from sheafmesh.cli import main, node

signal.signal(signal.SIGTERM, signal.SIG_IGN)
os.getpid = lambda: 1
node.load_node_config = lambda _: (signal.raise_signal(signal.SIGTERM), os._exit(3))
main()
"""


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


def test_first_process_of_a_container_ends_on_sigterm_during_its_start(config_path):
    assert subprocess.call([sys.executable, "-c", FIRST_PROCESS_SCRIPT, "node", config_path]) == 0
