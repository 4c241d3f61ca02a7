import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import traceback
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import CorruptStorageError, DirectoryLockedError, StorageError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Commit
from tests.support import CONFIG, create_samples

UNPRIVILEGED_USER_ID = 65534
FILE_SIZE_LIMIT_SCRIPT = """
import resource, sys
from msgspec.structs import replace
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import CorruptStorageError, StorageError
from sheafmesh.storage.types import Commit
from tests.support import CONFIG

store = DiskStore(replace(CONFIG, data_directory=sys.argv[1]))
store.write_commit(Commit(1, {"a": b"1"}, ()))
resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, resource.RLIM_INFINITY))
try:
    store.write_commit(Commit(2, {"a": bytes(500_000)}, ()))
except StorageError as error:
    print(isinstance(error, CorruptStorageError), store.load_checkpoint())
resource.setrlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
store.write_commit(Commit(3, {"a": bytes(500_000)}, ()))
"""


def open_store(directory, **fields):
    return DiskStore(replace(CONFIG, data_directory=str(directory), **fields))


def load_state(directory):
    with open_store(directory) as store:
        samples = store.load_samples()
        return store.load_checkpoint(), store.load_sample_ids(), samples.inputs["radar"].tobytes()


@pytest.fixture
def directories(tmp_path):
    """The data directory of a node that stopped cleanly, and that of one that was killed, with equal content."""
    with open_store(tmp_path / "stopped") as store:
        store.add_samples(*create_samples(30))
        for round_number in range(4):
            store.write_commit(Commit(round_number, {"head": np.random.default_rng(round_number).bytes(5000)}, ()))
        shutil.copytree(tmp_path / "stopped", tmp_path / "killed")
    return tmp_path / "stopped", tmp_path / "killed"


def test_killed_node_recovers_from_the_write_ahead_log(directories):
    stopped, killed = directories
    assert load_state(killed) == load_state(stopped)
    assert load_state(killed)[0].round == 3


def test_commit_writes_only_the_changed_pages_of_a_record_that_keeps_its_size(tmp_path):
    rng = np.random.default_rng(0)
    constant_part, log_path = rng.bytes(100_000), tmp_path / "node.sqlite-wal"
    with open_store(tmp_path) as store:
        store.write_commit(Commit(0, {"head": rng.bytes(100) + constant_part}, ()))
        initial_bytes = log_path.stat().st_size
        for round_number in range(1, 9):
            store.write_commit(Commit(round_number, {"head": (value := rng.bytes(100) + constant_part)}, ()))

        assert 0 < log_path.stat().st_size - initial_bytes < len(constant_part)
        assert store.load_checkpoint().records["head"] == value


@pytest.mark.parametrize("filename", ["node.sqlite", "node.sqlite-wal"])
@pytest.mark.parametrize("kept_fraction", [None, 0, 0.1, 0.5, 0.99])
def test_deleted_or_truncated_file_is_never_a_fresh_or_older_store(directories, filename, kept_fraction):
    path = directories[filename.endswith("wal")] / filename
    if kept_fraction is None:
        path.unlink()
    else:
        path.write_bytes(path.read_bytes()[: int(kept_fraction * path.stat().st_size)])
    for _ in range(2):
        with pytest.raises(CorruptStorageError, match=r"node\.sqlite"):
            load_state(path.parent)


@pytest.mark.parametrize("filename", ["node.sqlite", "node.sqlite-wal"])
def test_flipped_bit_is_detected_or_harmless(directories, tmp_path, filename):
    original = directories[filename.endswith("wal")]
    content = (original / filename).read_bytes()
    rng, detected_count = np.random.default_rng(0), 0
    expected = load_state(shutil.copytree(original, tmp_path / "expected"))
    for index, offset in enumerate(rng.integers(len(content), size=100)):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << int(rng.integers(8))
        directory = shutil.copytree(original, tmp_path / str(index))
        (directory / filename).write_bytes(damaged)
        try:
            assert load_state(directory) == expected, offset
        except StorageError:
            detected_count += 1
    assert detected_count > 20


def test_lost_watermark_write_is_harmless(directories):
    stopped, killed = directories
    (killed / "node.watermark").write_bytes(b"\xff" * 9)
    assert load_state(killed) == load_state(stopped)


def test_directory_has_one_writer_and_any_number_of_readers(tmp_path):
    with open_store(tmp_path) as store, open_reader(tmp_path) as reader:
        with pytest.raises(DirectoryLockedError, match="in use by another process"):
            open_store(tmp_path)
        store.write_commit(Commit(7, {}, ()))
        assert reader.load_manifest().round == 7
    open_store(tmp_path).close()


def test_other_nodes_directory_is_refused(directories):
    with pytest.raises(StorageError, match="belongs to node node-a"):
        open_store(directories[0], id="node-b")


def test_newer_format_is_refused(directories):
    with (directories[0] / "node.sqlite").open("r+b") as file:
        file.seek(60)  # user_version in the SQLite header
        file.write((7).to_bytes(4))
    with pytest.raises(StorageError, match="format version 7; this release reads 1 to 6"):
        open_store(directories[0])


def test_database_files_are_private(directories):
    assert {path.stat().st_mode & 0o777 for path in directories[1].iterdir()} == {0o600}


def test_failed_write_system_call_is_reported_and_the_store_recovers(tmp_path):
    command = [sys.executable, "-c", FILE_SIZE_LIMIT_SCRIPT, str(tmp_path)]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=True)
    assert result.stdout == "False Checkpoint(round=1, records={'a': b'1'})\n"
    with open_store(tmp_path) as store:
        assert store.load_checkpoint().round == 3


def test_every_transaction_is_synced(tmp_path):
    synchronous_full = 2  # In WAL mode, a lower level loses committed transactions in a power cut.
    with open_store(tmp_path) as store:
        assert store._connection.execute("PRAGMA synchronous").fetchone() == (synchronous_full,)


def run_without_privileges(function):
    """Return whether `function` returns true in a child process to which file permissions apply."""
    if (pid := os.fork()) == 0:
        try:
            if os.getuid() == 0:
                os.setuid(UNPRIVILEGED_USER_ID)
            os._exit(0 if function() else 1)
        finally:
            traceback.print_exc()
            os._exit(1)
    return os.waitpid(pid, 0)[1] == 0


@pytest.mark.parametrize(("index", "has_index_file"), [(0, False), (1, True), (1, False)])
def test_read_only_copy_can_be_read(directories, index, has_index_file):
    def read_round():
        with open_reader(copy) as reader:
            return reader.load_checkpoint().round == 3 and len(reader.load_samples()) == 30

    with tempfile.TemporaryDirectory() as copy:
        ignored = shutil.ignore_patterns(*([] if has_index_file else ["*-shm"]))
        shutil.copytree(directories[index], copy, ignore=ignored, dirs_exist_ok=True)
        for path in (*Path(copy).iterdir(), Path(copy)):
            path.chmod(0o555)
        assert run_without_privileges(read_round)


def test_store_is_created_under_a_parent_that_cannot_be_listed():
    with tempfile.TemporaryDirectory() as parent:
        Path(parent).chmod(0o333)
        assert run_without_privileges(lambda: open_store(Path(parent, "data")).add_samples(*create_samples(1)))


def test_sqlite_needs_no_serialize(tmp_path, monkeypatch):
    class OldConnection(sqlite3.Connection):
        serialize = deserialize = None

    monkeypatch.setattr(sqlite3, "connect", partial(sqlite3.connect, factory=OldConnection))
    with open_store(tmp_path) as store:
        assert store.load_checkpoint() is MemoryStore(MemoryStore().copy_image()).load_checkpoint() is None
