import errno
import os
import stat
from unittest.mock import Mock

import pytest

from sheafmesh.storage.files import open_output_file, write_output_file


def test_failed_write_keeps_the_earlier_file_and_its_neighbours(tmp_path, monkeypatch):
    files = {tmp_path / "export.npz": b"earlier", tmp_path / "export.new": b"unrelated"}
    for path, content in files.items():
        path.write_bytes(content)
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))

    with pytest.raises(OSError, match=r"No space left on device: .*export\.npz"):
        write_output_file(tmp_path / "export.npz", b"later")

    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == files


def test_output_is_private_and_follows_a_symbolic_link(tmp_path):
    (tmp_path / "target").write_bytes(b"earlier")
    (tmp_path / "link").symlink_to("target")
    write_output_file(tmp_path / "link", b"later")
    assert (tmp_path / "target").read_bytes() == b"later"
    assert stat.S_IMODE((tmp_path / "target").stat().st_mode) == 0o600


def test_pipe_is_written_and_not_replaced(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with os.fdopen(os.open(tmp_path / "pipe", os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe:
        write_output_file(tmp_path / "pipe", b"content")
        assert pipe.read() == b"content"


def test_temporary_file_of_a_killed_command_is_deleted_and_that_of_a_running_one_is_not(tmp_path):
    (tmp_path / f".sheafmesh-{'0' * 16}.new").write_bytes(b"samples")
    with open_output_file(tmp_path / "first") as file:
        file.write(b"first")
        file.flush()
        write_output_file(tmp_path / "second", b"second")
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"first": "first", "second": "second"}
