"""A copy of `node.toml` has the same files as a new node, and a stopped node does not answer at `http_address`."""

import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from unittest.mock import Mock

import pytest

from sheafmesh.config import format_toml, load_node_config
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.daemon.record_file import RecordFile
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


def forget_starts(monkeypatch):
    """Give the commands the records of another machine."""
    for name in ("XDG_STATE_HOME", "SHEAFMESH_START_RECORD_PATH"):
        monkeypatch.setenv(name, str(Path("other-machine").absolute()))


@pytest.mark.parametrize("host", ["127.0.0.1", "192.0.2.7"])
def test_copy_of_a_started_directory_takes_no_command_on_another_machine(run_command, monkeypatch, host):
    enroll_node(run_command, f"{host}:{find_free_address().rpartition(':')[2]}")
    with open_store(config := load_node_config(INSTALLED_PATH)) as store:
        store.write_commit(Commit(3, {}, ()))
    RecordFile(config)
    record_start(config)
    shutil.copytree("host", "copy")
    forget_starts(monkeypatch)

    for command in ("ingest {} 1.npz", "samples delete {} --all", "samples list {}", "backup {} --output backup"):
        assert "is a copy" in run_command(command.format("copy/node.toml"), expected_status=2)
    assert "Stored 10" in run_command("ingest copy/node.toml 1.npz --installed")
    record_start(load_node_config("copy/node.toml"))
    assert "Stored 30" in run_command("ingest copy/node.toml 2.npz")


def test_moved_directory_and_one_restored_to_its_path_need_no_declaration(run_command, monkeypatch):
    enroll_node(run_command, find_free_address())
    record_start(load_node_config(INSTALLED_PATH))
    Path("host").rename("moved")
    assert "Stored 10" in run_command("ingest moved/node.toml 1.npz")

    shutil.copytree("moved", "host")
    assert "Stored 30" in run_command(f"ingest {INSTALLED_PATH} 2.npz")
    assert "last started from" in run_command("ingest moved/node.toml 2.npz", expected_status=2)
    monkeypatch.setattr("socket.gethostname", lambda: "other-machine")
    assert "is a copy" in run_command(f"ingest {INSTALLED_PATH} 2.npz", expected_status=2)


def test_directory_that_a_node_with_a_network_address_has_left_takes_no_command(run_command):
    enroll_node(run_command, "192.0.2.7:" + find_free_address().rpartition(":")[2])
    for path in (COPY_PATH, INSTALLED_PATH):
        RecordFile(config := load_node_config(path))
        record_start(config)

    assert "last started from" in run_command(f"ingest {COPY_PATH} 1.npz", expected_status=2)


def test_latest_start_of_any_user_decides(run_command, monkeypatch, tmp_path):
    enroll_node(run_command, find_free_address())
    record_start(load_node_config(COPY_PATH))
    for link_path in Path(os.environ["XDG_STATE_HOME"]).rglob("sheafmesh-node-*"):
        os.utime(link_path, (0, 0), follow_symlinks=False)
    with monkeypatch.context() as other_user:
        other_user.setenv("XDG_STATE_HOME", str(tmp_path / "other-user"))
        other_user.setattr("os.getuid", lambda: 54321)
        record_start(load_node_config(INSTALLED_PATH))

    assert "last started from" in run_command(f"ingest {COPY_PATH} 1.npz", expected_status=2)
    assert "Stored 10" in run_command(f"ingest {INSTALLED_PATH} 1.npz")


def test_copy_that_shares_an_absolute_identity_file_takes_no_command(run_command):
    enroll_node(run_command, find_free_address())
    keys = tomllib.loads((path := Path(INSTALLED_PATH)).read_text())
    path.write_text(format_toml(keys | {"identity_file": load_node_config(path).identity_file}))
    run_command(f"ingest {INSTALLED_PATH} 1.npz")
    record_start(load_node_config(path))
    shutil.copytree("host", "copy")

    for command in ("ingest {} 2.npz", "samples delete {} --all", "backup {} --output backup"):
        assert "data_directory" in run_command(command.format("copy/node.toml"), expected_status=2)
    assert "Stored 30" in run_command(f"ingest {INSTALLED_PATH} 2.npz")


def test_moved_data_directory_needs_no_declaration(run_command):
    enroll_node(run_command, find_free_address())
    run_command(f"ingest {INSTALLED_PATH} 1.npz")
    record_start(config := load_node_config(path := Path(INSTALLED_PATH)))
    Path(config.data_directory).rename("volume")
    Path(config.data_directory).symlink_to(Path("volume").absolute())
    assert "Stored 30" in run_command(f"ingest {INSTALLED_PATH} 2.npz")

    Path(config.data_directory).unlink()
    path.write_text(format_toml(tomllib.loads(path.read_text()) | {"data_directory": "../volume"}))
    assert "Deleted 40" in run_command(f"samples delete {INSTALLED_PATH} --all")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/copied-config-hides-node.md")
def test_directory_that_the_node_has_left_for_another_machine_takes_no_command(run_command, monkeypatch):
    enroll_node(run_command, find_free_address())
    record_start(load_node_config(INSTALLED_PATH))
    shutil.copytree("host", "copy")
    with monkeypatch.context() as other_machine:
        forget_starts(other_machine)
        record_start(load_node_config("copy/node.toml"))

    run_command(f"ingest {INSTALLED_PATH} 1.npz", expected_status=2)
