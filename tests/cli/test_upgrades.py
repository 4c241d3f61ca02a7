"""Versions, enrolment of an existing fleet, certificate renewal and the polling of a large fleet."""

import re
import resource
import signal
import socket
import subprocess
import sys
import tomllib
from contextlib import ExitStack
from importlib.metadata import version
from pathlib import Path

from sheafmesh.config import load_node_config
from sheafmesh.runtime.client import create_client
from sheafmesh.runtime.monitoring.polling import list_endpoints
from tests.runtime.support import find_free_address, wait_until

ROOT_DIRECTORY = Path(__file__).parents[2]
COMMAND = (sys.executable, "-m", "sheafmesh")


def run_command(*arguments, **options):
    return subprocess.run(
        [*COMMAND, *map(str, arguments)], check=True, capture_output=True, text=True, **options
    ).stdout


def enroll_addresses(directory, addresses, *options):
    if not (directory / "fleet.toml").exists():
        run_command("init", directory, "--sensor", "position=2")
    rows = [f"n{index},{address},{address},position,beam," for index, address in enumerate(addresses)]
    (directory / "inventory.csv").write_text("\n".join(["id,address,http_address,sensors,tasks,neighbours", *rows]))
    return run_command("enroll", directory, directory / "inventory.csv", *options)


def test_version_is_printed_and_heads_the_changelog():
    assert run_command("--version") == f"sheafmesh {version('sheafmesh')}\n"
    headings = re.findall(r"^## (?!Unreleased$)(.*)", (ROOT_DIRECTORY / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert headings[0] == tomllib.loads((ROOT_DIRECTORY / "pyproject.toml").read_text())["project"]["version"]
    assert len(set(headings)) == len(headings)


def test_enroll_adds_no_key_to_the_fleet_definition_of_an_earlier_release(tmp_path):
    run_command("init", tmp_path, "--sensor", "position=2")
    text = (tmp_path / "fleet.toml").read_text().partition("[tasks")[0]
    (tmp_path / "fleet.toml").write_text(text.replace("format_version = 2", "format_version = 1"))
    enroll_addresses(tmp_path, ["127.0.0.1:7401"])
    expected = tomllib.loads((tmp_path / "fleet.toml").read_text())
    assert "tasks" not in expected
    assert tomllib.loads((tmp_path / "nodes/n0/fleet.toml").read_text()) == expected


def test_retired_nodes_are_not_polled_until_they_return(tmp_path):
    addresses = [f"127.0.0.1:{port}" for port in (7401, 7402, 7403)]
    enroll_addresses(tmp_path, addresses)
    assert "Removed from the inventory" in enroll_addresses(tmp_path, addresses[:2], "--revoke", "n0")
    assert [endpoint.id for endpoint in list_endpoints(tmp_path)] == ["n1"]
    enroll_addresses(tmp_path, addresses, "--reissue", "n0")
    assert [endpoint.id for endpoint in list_endpoints(tmp_path)] == ["n0", "n1", "n2"]


def test_silent_nodes_do_not_exhaust_the_descriptors(tmp_path):
    with ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(150)]
        enroll_addresses(tmp_path, [f"127.0.0.1:{server.getsockname()[1]}" for server in servers])
        output = run_command(
            *("status", "--fleet", tmp_path, "--limit", 0),
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)),
        )
    assert output.count("timed out") == len(servers)


def test_node_ignores_sighup_and_serves_a_renewed_certificate(tmp_path):
    addresses, node_directory = [find_free_address()], tmp_path / "nodes/n0"
    enroll_addresses(tmp_path, addresses, "--tls")
    config = load_node_config(node_directory / "node.toml")
    old_client = create_client(config)
    with subprocess.Popen([*COMMAND, "node", node_directory / "node.toml"]) as process:
        try:
            wait_until(old_client.get_status)
            (node_directory / "tls.crt").write_text("incomplete")
            assert old_client.get_status()["id"] == "n0"
            (node_directory / "tls.crt").unlink()
            enroll_addresses(tmp_path, addresses, "--tls")
            process.send_signal(signal.SIGHUP)
            assert create_client(config).get_status()["id"] == "n0"
            assert process.poll() is None
        finally:
            process.kill()


def test_lowest_pytorch_has_the_operator_tags():
    """`model/recording.py` uses `Tag.reduction`, which PyTorch 2.10 added."""
    requirements = tomllib.loads((ROOT_DIRECTORY / "pyproject.toml").read_text())["project"]["dependencies"]
    (bound,) = (match for item in requirements if (match := re.match(r"torch>=(\d+)\.(\d+)", item)))

    assert tuple(map(int, bound.groups())) >= (2, 10)
