"""When the model of a killed node may answer again."""

import os
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.daemon import recovery_file
from sheafmesh.runtime.daemon.recovery_file import RecoveryFile
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.server.channels import Mailbox
from sheafmesh.runtime.server.publication import ModelDescription, Publication, decode_publication, finish_model_file
from sheafmesh.storage.types import Commit
from tests.runtime.support import build_config

ROUND = 7
MODEL = ModelDescription(ROUND, 0.0, {}, {}, frozenset(), withdrawn_count=0)


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(recovery_file, "DIRECTORY", tmp_path)
    monkeypatch.setattr(recovery_file, "LoadedModel", lambda *_: SimpleNamespace(has_programs=True))
    with open_store(config := build_config(tmp_path)) as store:
        store.write_commit(Commit(ROUND, {}, ()))
    write_model(config)
    return config


def write_model(config, model=MODEL, stored_round=ROUND, committed_round=None, **fields):
    with os.fdopen(os.memfd_create("model"), "r+b") as file:
        finish_model_file(file.fileno(), {}, {})
        publication = Publication(config, {}, model, stored_round, **fields)
        (recovery := RecoveryFile(config)).write_publication(publication, file.fileno())
        recovery.record_commit(committed_round or stored_round, file.fileno())


def restore_model(config):
    with closing(Mailbox()) as mailbox:
        RecoveryFile(config).restore_publication(mailbox)
        if not mailbox.read_message_id():
            return None
        _, data, descriptor = mailbox.read_message()
        os.close(descriptor)
        return decode_publication(data).previous_model


def test_model_is_restored_once(config):
    assert [restore_model(config), restore_model(config)] == [MODEL, None]


@pytest.mark.parametrize(
    "fields",
    [
        {"model": None},
        {"is_stopping": True},
        {"withdrawn_count": 1},
        {"model": MODEL._replace(round=ROUND + 1), "stored_round": ROUND + 1},
        {"model": MODEL._replace(round=ROUND - 1), "stored_round": ROUND - 1},
        {"model": MODEL._replace(withdrawn_count=1)},
    ],
    ids=["not_ready", "stopping", "unfitted_deletion", "old_disk", "commit_of_another_run", "other_withdrawals"],
)
def test_later_publication_ends_the_model(config, fields):
    write_model(config, **fields)
    assert restore_model(config) is None


def test_model_outlasts_a_commit_that_is_not_published_yet(config):
    write_model(config, model := MODEL._replace(round=ROUND - 1), ROUND - 1, committed_round=ROUND)
    assert restore_model(config) == model


def test_wiped_disk_ends_the_model(config):
    Path(config.data_directory).rename(f"{config.data_directory}.old")
    assert restore_model(config) is None


def test_changed_configuration_ends_the_model(config):
    assert restore_model(replace(config, fleet=replace(config.fleet, embedding_size=7))) is None


def test_model_expires_before_the_disk_is_outdated(config, monkeypatch):
    later_seconds = recovery_file.read_node_seconds() + 2 * config.fleet.round_seconds + 5
    monkeypatch.setattr(recovery_file, "read_node_seconds", lambda: later_seconds)
    assert restore_model(config) is None


def test_file_that_others_can_write_is_ignored(config):
    RecoveryFile(config).path.chmod(0o666)
    assert restore_model(config) is None


def test_command_on_the_stopped_node_removes_the_file(config):
    with open_node(config):
        assert not RecoveryFile(config).path.exists()


def test_start_removes_the_expired_file_of_another_node(config, tmp_path):
    os.utime(path := RecoveryFile(config).path, (0, 0))
    restore_model(replace(config, data_directory=str(tmp_path / "other")))
    assert not path.exists()
