"""A full disk raises `StorageFullError`, which gets status 507, also for the files outside the database."""

import errno
import json
from pathlib import Path
from unittest.mock import Mock

import pytest

from sheafmesh.runtime.fleet import revocations
from sheafmesh.storage.errors import StorageFullError
from tests.runtime.support import NodeProcess, build_config
from tests.runtime.test_real_networks import enroll_triangle


def test_revocations_on_a_full_disk_raise_its_error(tmp_path, monkeypatch):
    monkeypatch.setattr(revocations, "replace_file", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    with pytest.raises(StorageFullError, match="No space left"):
        revocations.write_revocations(build_config(tmp_path), [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-failed-revocation-applies.md")
def test_revocation_that_gets_an_error_changes_nothing(tmp_path):
    config = enroll_triangle(tmp_path)[0]
    enroll_triangle(tmp_path, revoked_ids=["b"])
    with NodeProcess(config) as node:
        Path(config.data_directory, "revocations.new").mkdir()
        status, _ = node.send_request("POST", "/v1/revocations", (tmp_path / "revocations.json").read_bytes())
        assert status == 200 or json.loads(node.send_request("GET", "/v1/revocations")[1]) == {"revocations": []}
