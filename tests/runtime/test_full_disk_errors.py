"""A full disk raises `StorageFullError`, which gets status 507, also for the files outside the database."""

import errno
import json
from pathlib import Path
from unittest.mock import Mock

import pytest

from sheafmesh.runtime.fleet import revocations
from sheafmesh.storage.errors import StorageFullError
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.runtime.test_real_networks import enroll_triangle


def test_revocations_on_a_full_disk_raise_its_error(tmp_path, monkeypatch):
    monkeypatch.setattr(revocations, "replace_file", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    with pytest.raises(StorageFullError, match="No space left"):
        revocations.write_revocations(build_config(tmp_path), [])


def test_revocation_that_cannot_be_stored_is_accepted_and_stored_later(tmp_path):
    config = enroll_triangle(tmp_path)[0]
    enroll_triangle(tmp_path, revoked_ids=["b"])
    with NodeProcess(config) as node:
        Path(config.data_directory, "revocations.new").mkdir()
        content = (tmp_path / "revocations.json").read_bytes()
        status, answer = node.send_request("POST", "/v1/revocations", content)
        assert (status, json.loads(answer)) == (202, {"added_count": 1, "revoked_count": 1, "is_durable": False})
        assert node.send_request("GET", "/v1/revocations")[1] == content
        Path(config.data_directory, "revocations.new").rmdir()
        wait_until(Path(config.data_directory, "revocations.json").exists)
        assert node.send_request("POST", "/v1/revocations", content)[0] == 200
