"""A command that gets a copy of `node.toml` reaches the node, or fails."""

import json
import shutil
import socket
import tomllib
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition, format_toml, load_node_config, parse_address
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime import client as client_module
from sheafmesh.runtime import ingestion
from sheafmesh.runtime.daemon.record_file import RecordFile
from tests.runtime.support import NodeProcess, find_free_address
from tests.support import create_samples

COPY_PATH, INSTALLED_PATH = "fleet/nodes/roof/node.toml", "host/node.toml"


def enroll_node(run_command, address):
    Path("inventory.csv").write_text(
        f"id,address,sensors,tasks,neighbours,beam_count\nroof,{address},position,beam,,4\n"
    )
    run_command("enroll fleet inventory.csv")
    shutil.copytree("fleet/nodes/roof", "host")
    for seed, row_count in ((1, 10), (2, 30)):
        sample_ids, batch = create_samples(row_count, seed)
        np.savez(f"{seed}.npz", id=sample_ids, position=batch.inputs["position"], beam=batch.labels["beam"])


@pytest.mark.parametrize("has_url", [False, True])
def test_commands_reach_the_running_node_and_not_the_store_beside_the_copy(run_command, monkeypatch, has_url):
    enroll_node(run_command, address := find_free_address())
    run_command(f"ingest {COPY_PATH} 1.npz")
    target = f"{COPY_PATH} --url {address}" if has_url else COPY_PATH
    monkeypatch.setattr(client_module, "MAX_SAMPLE_ROWS", 7)
    with NodeProcess(load_node_config(INSTALLED_PATH)) as node:
        run_command(f"ingest {target} 2.npz")
        assert len(node.client.list_samples()) == 30
        for options in ("", " --json"):
            assert run_command(f"samples list {target}{options}") == run_command(
                f"samples list {INSTALLED_PATH}{options}"
            )
        run_command(f"samples export {target} --output remote.npz")
        run_command(f"samples export {INSTALLED_PATH} --output local.npz")
        np.testing.assert_equal(dict(np.load("remote.npz")), dict(np.load("local.npz")))
        assert "of 30 samples" in run_command(f"samples relabel {target} --since 1h --label beam=0")
        assert "does not use" in run_command(f"backup {COPY_PATH} --output backup", 2)
        assert "Deleted 30" in run_command(f"samples delete {target} --all")
        assert node.client.list_samples() == []
    assert len(json.loads(run_command(f"samples list {COPY_PATH} --json --installed"))["samples"]) == 10


def test_correction_creates_no_store(run_command):
    enroll_node(run_command, find_free_address())
    for command in ("delete {} --all", "relabel {} 1.npz"):
        assert "does not exist" in run_command(f"samples {command.format(COPY_PATH)}", 1)
    assert not Path("fleet/nodes/roof/data").exists()


def test_fleet_directory_takes_no_samples_for_a_node_of_another_machine(run_command):
    port = find_free_address().rpartition(":")[2]
    enroll_node(run_command, f"192.0.2.7:{port}")
    assert "another machine" in run_command(f"ingest {COPY_PATH} 1.npz", 2)
    assert not Path("fleet/nodes/roof/data").exists()
    assert "pass --installed" in run_command(f"ingest {INSTALLED_PATH} 1.npz", 2)
    assert not Path("host/data").exists()
    assert "Stored 10" in run_command(f"ingest {INSTALLED_PATH} 1.npz --installed")
    for command in ("list {}", "export {} --output out.npz", "relabel {} --since 1h --label beam=0", "delete {} --all"):
        assert "pass --installed" in run_command(f"samples {command.format(INSTALLED_PATH)}", 2)
        run_command(f"samples {command.format(INSTALLED_PATH)} --installed")
    assert "pass --installed" in run_command(f"backup {INSTALLED_PATH} --output backup", 2)
    run_command(f"backup {INSTALLED_PATH} --output backup --installed")
    RecordFile(load_node_config(INSTALLED_PATH))  # As a start does.
    assert "Stored 30" in run_command(f"ingest {INSTALLED_PATH} 2.npz")


def test_fleet_directory_takes_no_samples_once_the_identity_has_moved(run_command):
    enroll_node(run_command, find_free_address())
    Path("fleet/nodes/roof/identity.key").unlink()
    assert "lacks the identity_file" in run_command(f"ingest {COPY_PATH} 1.npz", 2)


def test_listener_that_does_not_answer_may_be_the_node(run_command, monkeypatch):
    enroll_node(run_command, address := find_free_address())
    monkeypatch.setattr(client_module, "REQUEST_TIMEOUT_SECONDS", 0.2)
    with socket.create_server(parse_address(address)):
        assert "no answer" in run_command(f"ingest {COPY_PATH} 1.npz", 1)
    assert not Path("fleet/nodes/roof/data").exists()


def test_command_waits_for_the_holder_of_the_lock(run_command, monkeypatch):
    enroll_node(run_command, find_free_address())
    store = open_store(load_node_config(INSTALLED_PATH))
    monkeypatch.setattr(ingestion.time, "sleep", lambda _: store.close())
    assert "Stored 10" in run_command(f"ingest {INSTALLED_PATH} 1.npz")


def test_second_command_names_the_lock(run_command, monkeypatch):
    enroll_node(run_command, find_free_address())
    monkeypatch.setattr(ingestion, "LOCK_TIMEOUT_SECONDS", 0)
    with open_store(load_node_config(INSTALLED_PATH)):
        assert "is in use by another process" in run_command(f"ingest {INSTALLED_PATH} 1.npz", 1)


@pytest.mark.parametrize("argument", ['power_unit = "db"', "drift_correction = false"])
def test_copy_with_another_unit_changes_no_label(run_command, argument):
    fleet = tomllib.loads((path := Path("fleet/fleet.toml")).read_text())
    fleet["tasks"]["beam"] = {"arguments": (arguments := {"power_unit": "linear"})}
    path.write_text(format_toml(fleet))
    enroll_node(run_command, find_free_address())
    config = load_node_config(INSTALLED_PATH)
    tasks = config.fleet.tasks | {"beam": TaskDefinition(arguments=arguments | tomllib.loads(argument))}
    np.savez("powers.npz", id=["a"], position=[[0.0, 1.0]], beam=[[20.0, 30.0, 40.0, 20.0]])
    with NodeProcess(replace(config, fleet=replace(config.fleet, tasks=tasks))) as node:
        node.client.ingest({"id": ["a"], "position": [[0.0, 1.0]], "beam": [0]})
        is_refused = "power_unit" in argument
        for command in ("samples relabel", "ingest"):
            output = run_command(f"{command} {COPY_PATH} powers.npz", 2 if is_refused else 0)
            assert ("another definition" in output) == is_refused
        assert np.argmax(node.client.list_samples()[0]["labels"]["beam"]) == (0 if is_refused else 2)
