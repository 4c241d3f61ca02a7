"""A copy of `node.toml` has the same files as a new node, and a stopped node does not answer at `http_address`."""

import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from sheafmesh.config import load_node_config
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.daemon.start_record import record_start
from sheafmesh.storage.types import Commit
from tests.cli.test_copied_config import COPY_PATH, INSTALLED_PATH, enroll_node
from tests.runtime.support import NodeProcess, find_free_address


@pytest.mark.parametrize("copy_path", [COPY_PATH, "copy/node.toml"])
def test_ingest_refuses_a_copied_config_while_the_node_is_stopped(run_command, copy_path):
    enroll_node(run_command, find_free_address())
    shutil.copytree("fleet/nodes/roof", "copy")
    with NodeProcess(load_node_config(INSTALLED_PATH)):
        run_command(f"ingest {INSTALLED_PATH} 1.npz")

    assert "last started from" in run_command(f"ingest {copy_path} 2.npz", expected_status=2)
    assert not Path(copy_path).with_name("data").exists()
    assert "Stored 30" in run_command(f"ingest {INSTALLED_PATH} 2.npz")


def test_store_that_was_filled_before_the_installation_takes_no_further_command(run_command):
    enroll_node(run_command, find_free_address())
    run_command(f"ingest {COPY_PATH} 1.npz")
    with NodeProcess(load_node_config(INSTALLED_PATH)):
        pass

    for command in ("ingest {} 2.npz", "samples delete {} --all", "samples list {}", "backup {} --output backup"):
        assert "last started from" in run_command(command.format(COPY_PATH), expected_status=2)
    shutil.rmtree("host")
    assert "Stored 30" in run_command(f"ingest {COPY_PATH} 2.npz")


def test_restored_backup_needs_no_declaration(run_command):
    enroll_node(run_command, "192.0.2.7:" + find_free_address().rpartition(":")[2])
    with open_store(load_node_config(INSTALLED_PATH)) as store:
        store.write_commit(Commit(3, {}, ()))

    assert "Stored 10" in run_command(f"ingest {INSTALLED_PATH} 1.npz")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-copied-config-hides-node.md")
def test_ingest_refuses_a_copied_config_of_a_node_that_runs_under_another_user(run_command, monkeypatch, tmp_path):
    enroll_node(run_command, find_free_address())
    record_start(load_node_config(INSTALLED_PATH))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-user"))

    run_command(f"ingest {COPY_PATH} 1.npz", expected_status=2)


def test_start_without_a_home_writes_nothing_to_the_working_directory(run_command, monkeypatch):
    enroll_node(run_command, find_free_address())
    for name in ("XDG_STATE_HOME", "HOME"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr("pwd.getpwuid", Mock(side_effect=KeyError))

    record_start(load_node_config(INSTALLED_PATH))

    assert not Path("~").exists()


def test_directory_that_the_node_has_left_takes_no_command(run_command):
    enroll_node(run_command, find_free_address())
    run_command(f"ingest {COPY_PATH} 1.npz")
    for path in (COPY_PATH, INSTALLED_PATH):
        with NodeProcess(load_node_config(path)):
            pass

    for command in ("ingest {} 2.npz", "samples delete {} --all", "backup {} --output backup"):
        assert "last started from" in run_command(command.format(COPY_PATH), expected_status=2)
    assert "Deleted 10" in run_command(f"samples delete {COPY_PATH} --all --installed")
    with NodeProcess(load_node_config(COPY_PATH)):
        record_start(load_node_config(INSTALLED_PATH))
        assert "Stored 30" in run_command(f"ingest {COPY_PATH} 2.npz")


def test_start_of_a_copy_that_finds_the_ports_in_use_is_not_recorded(run_command):
    enroll_node(run_command, find_free_address())
    with NodeProcess(load_node_config(INSTALLED_PATH)):
        command = [sys.executable, "-m", "sheafmesh", "node", "--single-process", COPY_PATH]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)

    assert "Address already in use" in result.stderr
    assert "last started from" in run_command(f"ingest {COPY_PATH} 1.npz", expected_status=2)
    assert "Stored 10" in run_command(f"ingest {INSTALLED_PATH} 1.npz")
