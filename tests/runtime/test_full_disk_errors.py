"""A full disk raises `StorageFullError`, which gets status 507, also for the files outside the database."""

import errno
from unittest.mock import Mock

import pytest

from sheafmesh.runtime.fleet import revocations
from sheafmesh.storage.errors import StorageFullError
from tests.runtime.support import build_config


def test_revocations_on_a_full_disk_raise_its_error(tmp_path, monkeypatch):
    monkeypatch.setattr(revocations, "replace_file", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    with pytest.raises(StorageFullError, match="No space left"):
        revocations.write_revocations(build_config(tmp_path), [])
