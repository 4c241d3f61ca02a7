"""SQLite reports a full and a failing disk alike if it cannot grow the index of its write-ahead log."""

import errno
import os
import sqlite3

import pytest

from sheafmesh.storage.errors import StorageError, StorageFullError
from sheafmesh.storage.schema import translate_errors


@pytest.mark.parametrize(
    ("error_number", "expected_type"),
    [(errno.EIO, StorageError), (errno.ENOSPC, StorageFullError), (None, StorageFullError)],
)
def test_failed_growth_of_the_index_means_a_full_disk_unless_writes_get_eio(
    tmp_path, monkeypatch, error_number, expected_type
):
    def refuse_write(*_):
        raise OSError(error_number, os.strerror(error_number))

    if error_number:
        monkeypatch.setattr(os, "pwrite", refuse_write)
    error = sqlite3.OperationalError("disk I/O error")
    error.sqlite_errorcode = sqlite3.SQLITE_IOERR_SHMSIZE

    with pytest.raises(StorageError) as raised, translate_errors(str(tmp_path / "node.sqlite")):
        raise error

    assert raised.type is expected_type
    assert not list(tmp_path.iterdir())
