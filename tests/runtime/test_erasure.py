"""A correction's old copies are erased through faults, and neither that nor a stop makes an answer false."""

import asyncio
import errno
import http.client
import io
import shutil
import threading
from contextlib import ExitStack, asynccontextmanager, closing
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from sheafmesh.model.predictor import Predictor
from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.runtime.daemon import erasure
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.model_archive import ModelArchive
from sheafmesh.runtime.daemon.udp import DatagramSocket
from sheafmesh.runtime.evaluation import load_exportable_model
from sheafmesh.runtime.http.server import serve_http
from sheafmesh.runtime.ingestion import StoppedNode, open_node
from sheafmesh.runtime.samples.archives import write_npz
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError, StorageFullError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Commit, SampleSelection
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, build_config, wait_until
from tests.support import AUTHORITY, create_samples

SAMPLE_IDS, BATCH = create_samples(200)
FIRST_SAMPLE = SampleSelection(ids=SAMPLE_IDS[:1])


def find_in_files(config, pattern, content):
    return any(content in path.read_bytes() for path in Path(config.data_directory).glob(pattern))


def has_sketches(config):
    return find_in_files(config, "round-*.model", b"/centres/")


def has_first_reading(config):
    return find_in_files(config, "node.sqlite*", BATCH.inputs["radar"][0].tobytes() + b"\x04")


def delete_first_sample(config):
    with DiskStore(config) as store:
        return StoppedNode(config, store).delete_samples(FIRST_SAMPLE)


def relabel_stopped_node(config):
    with DiskStore(config) as store:
        StoppedNode(config, store).relabel_samples(SAMPLE_IDS[:1], {"beam": np.ones((1, 4), np.float32)})
        return store.manifest


@pytest.fixture(scope="module")
def backup_directory(tmp_path_factory):
    with NodeProcess(build_config(tmp_path_factory.mktemp("backup"))) as node:
        node.train_model()
        wait_until(lambda: has_sketches(node.config))
    return node.config.data_directory


@pytest.fixture
def config(backup_directory, tmp_path):
    config = build_config(tmp_path)
    shutil.copytree(backup_directory, config.data_directory)
    return config


@asynccontextmanager
async def run_driver(config, predecessor=None):
    identity = AUTHORITY.issue_identity(config.id, bytes(32))
    with (
        DiskStore(config) as store,
        closing(DatagramSocket(config.listen_address)) as udp_socket,
        closing(NodeDriver(config, identity, store, udp_socket, predecessor)) as driver,
    ):
        task = asyncio.create_task(driver.run_until_stopped())
        async with asyncio.timeout(TIMEOUT_SECONDS):
            yield driver
            driver.request_stop()
            await task


def test_deletion_after_a_restore_erases_the_sketches_again(config, backup_directory):
    for _ in range(2):
        shutil.copytree(backup_directory, config.data_directory, dirs_exist_ok=True)
        assert delete_first_sample(config) == 1
        assert not has_sketches(config)


def test_unreadable_saved_model_is_left_out_and_then_deleted(config, monkeypatch):
    def read_bytes(path, read_original=Path.read_bytes):
        if path.suffix == ".model":
            raise OSError(errno.EIO, "Input/output error")
        return read_original(path)

    monkeypatch.setattr(Path, "read_bytes", read_bytes)
    assert ModelArchive(config).list_models() == []
    assert delete_first_sample(config) == 1
    assert not list(Path(config.data_directory).glob("*.model"))


def test_interrupted_deletion_is_erased_after_the_start(config):
    with DiskStore(config) as store:
        store.begin_deletion(FIRST_SAMPLE)
    with DiskStore(config) as store:
        assert store.load_sample_ids() == SAMPLE_IDS[1:]
    assert has_first_reading(config)
    with NodeProcess(config):
        wait_until(lambda: not has_first_reading(config))


def test_retry_finishes_an_erasure_that_a_reader_prevented(config, monkeypatch):
    monkeypatch.setattr(erasure, "ERASURE_TIMEOUT_SECONDS", 0)
    with DiskStore(config) as store:
        node = StoppedNode(config, store)
        with open_reader(config.data_directory) as reader, reader._begin_transaction():
            with pytest.raises(StorageError, match="the samples are changed"):
                node.delete_samples(FIRST_SAMPLE)
            with pytest.raises(StorageError, match="no label has changed"):
                node.relabel_samples(SAMPLE_IDS[1:2], {"beam": np.ones((1, 4), np.float32)})
        assert node.delete_samples(FIRST_SAMPLE) == 0
        assert not has_first_reading(config)
        assert node.relabel_samples(SAMPLE_IDS[1:2], {"beam": np.ones((1, 4), np.float32)}) == 1


def test_running_node_refuses_a_relabelling_that_a_reader_would_keep_from_erasing(config, monkeypatch):
    monkeypatch.setattr(erasure, "ERASURE_TIMEOUT_SECONDS", 0)

    async def relabel_twice():
        async with run_driver(config) as driver, serve_http(driver, None):
            arguments = create_client(config).relabel_samples, SAMPLE_IDS[:1], {"beam": np.ones((1, 4))}
            with open_reader(config.data_directory) as reader, reader._begin_transaction():
                with pytest.raises(NodeRequestError, match=r"503.*no label has changed"):
                    await asyncio.to_thread(*arguments)
                assert driver.manifest.withdrawn_sample_count == 0
            assert await asyncio.to_thread(*arguments) == 1

    asyncio.run(relabel_twice())


@pytest.mark.parametrize("is_running", [False, True])
def test_relabelling_waits_for_a_reader_that_began_after_its_check(config, monkeypatch, is_running):
    readers, attempts = ExitStack(), []

    def relabel_samples(store, *arguments, relabel_original=DiskStore.relabel_samples):
        readers.enter_context(readers.enter_context(open_reader(config.data_directory))._begin_transaction())
        return relabel_original(store, *arguments)

    def continue_deletion(store, continue_original=DiskStore.continue_deletion):
        attempts.append(store)
        if len(attempts) == 10:
            readers.close()
        return continue_original(store)

    async def relabel_running_node():
        async with run_driver(config) as driver, serve_http(driver, None):
            await asyncio.to_thread(create_client(config).relabel_samples, SAMPLE_IDS[:1], {"beam": np.ones((1, 4))})
            return driver.manifest

    monkeypatch.setattr(erasure, "ERASURE_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(DiskStore, "relabel_samples", relabel_samples)
    monkeypatch.setattr(DiskStore, "continue_deletion", continue_deletion)
    with readers:
        manifest = asyncio.run(relabel_running_node()) if is_running else relabel_stopped_node(config)
    assert manifest.erased_sample_count == 1


def test_relabelling_gets_202_until_its_erasure_succeeds(config, monkeypatch):
    def relabel_sample():
        write_npz(body := io.BytesIO(), {"id": np.array(SAMPLE_IDS[:1]), "beam": np.ones((1, 4))})
        with closing(http.client.HTTPConnection(config.http_address)) as connection:
            connection.request("PATCH", "/v1/samples", body.getvalue())
            return (response := connection.getresponse()).status, b"erasure_error" in response.read()

    async def relabel_twice():
        async with run_driver(config) as driver, serve_http(driver, None):
            with monkeypatch.context() as faults:
                faults.setattr(erasure, "ERASURE_TIMEOUT_SECONDS", 0)
                faults.setattr(DiskStore, "continue_deletion", Mock(side_effect=StorageError("disk I/O error")))
                assert await asyncio.to_thread(relabel_sample) == (202, True)
                assert (driver.manifest.withdrawn_sample_count, driver.manifest.erased_sample_count) == (1, 0)
            assert await asyncio.to_thread(relabel_sample) == (200, False)
            assert driver.manifest.erased_sample_count == 1

    asyncio.run(relabel_twice())


def list_sketches(model):
    """Return the kernel centres on the readings, which do not depend on the encoders."""
    parts = model, *(member.model for member in model.members)
    arrays = [
        array for part in parts for key, array in part.private.items() if "/centres/" in key and "readings" in key
    ]
    return {row.tobytes() for array in arrays for row in array}


def test_stopped_node_is_exported_after_a_deletion_without_the_deleted_samples(config):
    _, before = load_exportable_model(config)
    with DiskStore(config) as store:
        StoppedNode(config, store).delete_samples(SampleSelection(ids=SAMPLE_IDS[:100]))

    _, refitted = load_exportable_model(config)

    with NodeProcess(config) as node:
        node.wait_until_ready()
        _, served = load_exportable_model(config)
    assert list_sketches(before) - list_sketches(served)
    assert list_sketches(refitted) == list_sketches(served)
    beams = [Predictor(config).predict(model, "beam", BATCH.inputs).argmax(axis=1) for model in (refitted, served)]
    assert np.mean(beams[0] == beams[1]) > 0.9


def test_stopped_node_without_samples_is_not_exported(config):
    with DiskStore(config) as store:
        StoppedNode(config, store).delete_samples(SampleSelection(ids=SAMPLE_IDS))

    with pytest.raises(ValueError, match="no labelled samples remain"):
        load_exportable_model(config)


def test_pinned_model_with_sketches_of_deleted_samples_is_not_exported(config):
    def is_refitted():
        with open_reader(config.data_directory) as reader:
            return reader.load_manifest().first_refitted_round is not None

    with NodeProcess(config) as node:
        node.wait_until_ready()
        node.client.pin_model()
    load_exportable_model(config)
    delete_first_sample(config)
    with pytest.raises(ValueError, match="holds sketches of deleted"):
        load_exportable_model(config)
    with NodeProcess(config) as node:
        wait_until(is_refitted)
        with pytest.raises(ValueError, match="unpin it"):
            load_exportable_model(config)
        node.client.remove_pin()
    load_exportable_model(config)


def test_restored_model_with_sketches_of_deleted_samples_is_not_exported(config, tmp_path):
    with NodeProcess(config) as node:
        node.wait_until_ready()
        node.client.pin_model()
    write_backup(config, tmp_path / "backup")
    with open_node(config) as stopped_node:
        stopped_node.delete_samples(FIRST_SAMPLE)
    shutil.rmtree(config.data_directory)
    shutil.move(tmp_path / "backup", config.data_directory)
    with pytest.raises(ValueError, match="holds sketches of deleted"):
        load_exportable_model(config)


def test_running_node_is_exported_after_a_deletion_and_with_a_pin_from_before_the_sample(config):
    with NodeProcess(config) as node:
        node.wait_until_ready()
        node.client.delete_samples(FIRST_SAMPLE)
        round_number, _ = load_exportable_model(config)
        wait_until(lambda: node.client.get_status()["round"] >= round_number)
        node.client.pin_model()
        node.client.add_samples(*create_samples(1, seed=1))
        node.client.delete_samples(SampleSelection(ids=["1-0"]))
        load_exportable_model(config)


def test_stopping_node_refuses_the_requests_that_have_not_begun(config):
    async def stop_during_requests():
        async with run_driver(config) as driver:
            is_released = threading.Event()
            requests = [driver.read_store(lambda _: is_released.wait(TIMEOUT_SECONDS)) for _ in range(3)]
            results = asyncio.gather(*requests, return_exceptions=True)
            await asyncio.sleep(0)
            driver.request_stop()
            is_released.set()
            return list(map(str, await results))

    assert asyncio.run(stop_during_requests()) == ["True", "the node is stopping", "the node is stopping"]


def test_stopping_node_abandons_an_addition_in_progress(config):
    async def stop_during_addition():
        async with run_driver(config) as driver:
            is_released = threading.Event()
            request = driver.read_store(lambda store: is_released.wait() and store.add_samples(*create_samples(5, 1)))
            task = asyncio.create_task(request)
            await asyncio.sleep(0)
            driver.request_stop()
            await asyncio.sleep(0.1)
            is_released.set()
            with pytest.raises(StorageError, match="the node is stopping"):
                await task
            assert driver.manifest.sample_count == len(SAMPLE_IDS)

    asyncio.run(stop_during_addition())


def test_pin_that_a_stopping_node_commits_is_acknowledged(config):
    async def stop_during_pin():
        async with run_driver(config) as driver:
            while driver.node.served is None:
                await asyncio.sleep(0.02)

            def take_commit(now, take_original=driver.node.take_commit):
                if (commit := take_original(now)) and commit.records.get("pinned"):
                    asyncio.get_running_loop().call_soon(driver.request_stop)
                return commit

            driver.node.take_commit = take_commit
            await driver.pin_model(None)
            assert driver.stopped.done()

    asyncio.run(stop_during_pin())
    with open_reader(config.data_directory) as reader:
        assert "pinned" in reader.load_checkpoint().records


def test_export_waits_for_a_running_node_whose_log_is_empty(config, monkeypatch):
    with DiskStore(config) as store:
        store.delete_samples(FIRST_SAMPLE)
        store.check_readers()
        commit = Commit(store.manifest.round + 1, {}, ())
        monkeypatch.setattr("time.sleep", lambda _: store.write_commit(commit, withdrawn_count=1))
        assert load_exportable_model(config)[0] == commit.round


def test_pin_on_a_full_disk_fails_with_the_error_of_its_commit(config, monkeypatch):
    async def pin_model():
        async with run_driver(config) as driver:
            while driver.node.served is None:
                await asyncio.sleep(0.02)
            monkeypatch.setattr(DiskStore, "write_commit", Mock(side_effect=StorageFullError("the disk is full")))
            with pytest.raises(StorageError, match="the change was not made") as error:
                await driver.pin_model(None)
        assert error.type is StorageFullError

    asyncio.run(pin_model())
