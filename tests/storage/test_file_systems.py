"""A store survives the ways in which file systems refuse space, and a command that root runs."""

import errno
import multiprocessing
import os
import shutil
import subprocess
from contextlib import suppress

import pytest

from sheafmesh.migrations.scalings import keep_scalings
from sheafmesh.runtime.daemon.record_file import RecordFile
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import CorruptStorageError, StorageFullError
from sheafmesh.storage.files import replace_file
from sheafmesh.storage.schema import DATABASE_FILENAME, PAGE_BYTES
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import build_config
from tests.storage.full_disk import build_commit
from tests.storage.test_disk import open_store
from tests.support import create_samples

VOLUME_BYTES = 320 * 2**20
OTHER_USER_ID = 65534


def test_partial_page_is_corruption_only_inside_the_database(tmp_path):
    with open_store(tmp_path) as store:
        store.add_samples(*create_samples(50))
    size_bytes = (path := tmp_path / DATABASE_FILENAME).stat().st_size
    os.truncate(path, size_bytes + 5 * PAGE_BYTES // 2)
    with open_store(tmp_path) as store:
        store.add_samples(*create_samples(50, seed=1))
        store.check_contents()
        assert len(store.load_samples()) == 100
    os.truncate(path, path.stat().st_size - PAGE_BYTES // 2)
    with pytest.raises(CorruptStorageError, match="inside a page"):
        open_store(tmp_path)


def test_refused_write_returns_the_space_that_it_took_from_the_reserve(tmp_path, monkeypatch):
    def allocate_partly(descriptor, offset, size_bytes, allocate=os.posix_fallocate):
        if not os.path.samestat(os.fstat(descriptor), path.stat()):
            return allocate(descriptor, offset, size_bytes)
        allocate(descriptor, initial_bytes, PAGE_BYTES // 2)
        raise OSError(errno.ENOSPC, "No space left on device")

    with open_store(tmp_path) as store:
        store.add_samples(*create_samples(5000))
    initial_bytes = (path := tmp_path / DATABASE_FILENAME).stat().st_size
    with open_store(tmp_path) as store:
        monkeypatch.setattr(os, "posix_fallocate", allocate_partly)
        with pytest.raises(StorageFullError):
            store.begin_deletion(SampleSelection())
        assert path.stat().st_size == initial_bytes
    monkeypatch.undo()
    with open_store(tmp_path) as store:
        assert len(store.load_samples()) == 5000


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")
def test_root_leaves_the_files_to_their_owner(tmp_path):
    open_store(tmp_path).close()
    for path in tmp_path.iterdir():
        if path.name != DATABASE_FILENAME:
            path.unlink()
    (tmp_path / "round-1.model").touch()
    for path in tmp_path.iterdir():
        os.chown(path, OTHER_USER_ID, OTHER_USER_ID)
    with open_store(tmp_path) as store:
        store.add_samples(*create_samples(5))
        replace_file(tmp_path / "round-1.model", b"erased")
    assert {path.stat().st_uid for path in tmp_path.iterdir()} == {OTHER_USER_ID}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")
def test_root_leaves_the_kept_scalings_to_the_owner_of_the_identity(tmp_path):
    (path := tmp_path / "identity.key").touch()
    os.chown(path, OTHER_USER_ID, OTHER_USER_ID)
    keep_scalings(build_config(tmp_path, identity_file=str(path)), {"digest": {"normalization": "none"}})
    assert (tmp_path / "identity.key.scalings.json").stat().st_uid == OTHER_USER_ID


@pytest.fixture(params=["xfs", "btrfs"])
def volume(request, tmp_path):
    image_path, directory = tmp_path / "image", tmp_path / "volume"
    directory.mkdir()
    with image_path.open("wb") as image:
        image.truncate(VOLUME_BYTES)
    for command in ([f"mkfs.{request.param}", "-q", image_path], ["mount", "-o", "loop", image_path, directory]):
        if not shutil.which(command[0]) or subprocess.run(command, capture_output=True).returncode:
            pytest.skip(f"a {request.param} volume needs its mkfs and permission for a loop mount")
    if request.param == "btrfs" and tuple(map(int, os.uname().release.split(".")[:2])) < (6, 17):
        subprocess.run(["umount", directory], check=True)
        pytest.skip("an earlier Linux may need free space for every write through a memory map")
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)
    image_path.unlink()


def fill_volume(directory):
    for block_bytes in (2**20, 2**16, 2**12, 2**12):
        with suppress(OSError), (directory / f"filler-{os.urandom(8).hex()}").open("wb", buffering=0) as file:
            while True:
                file.write(bytes(block_bytes))
        subprocess.run(["sync", "--file-system", directory], check=True)


def write_on_a_full_volume(directory):
    config = build_config(directory)
    with DiskStore(config) as store:
        store.add_samples(*create_samples(200))
        store.write_commit(build_commit(1, 30_000))
        RecordFile(config).write_record(b"1")
        fill_volume(directory)
        assert store.delete_samples(SampleSelection(ids=["0-1"])) == 1
    fill_volume(directory)
    with DiskStore(config) as store:
        RecordFile(config).write_record(b"2")
        store.write_commit(build_commit(2, 30_000))
        assert len(store.load_samples()) == 199


def test_full_volume_allows_a_deletion_and_the_commit_of_a_start(volume):
    process = multiprocessing.get_context("spawn").Process(target=write_on_a_full_volume, args=(volume,))
    process.start()  # SIGBUS would end it.
    process.join()
    assert process.exitcode == 0
