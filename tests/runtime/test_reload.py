"""A reload changes only the configuration."""

import asyncio
import gc
import threading
import time
import weakref
from contextlib import ExitStack, asynccontextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.control.manifest import FleetManifest, FleetRevision, sign_manifest
from sheafmesh.mesh.blobs import Blob, store_content
from sheafmesh.mesh.clock import ClockState
from sheafmesh.mesh.revocation import Revocation
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.runtime.daemon import erasure, lifecycle, publisher
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.daemon.published_files import PublishedFiles
from sheafmesh.runtime.fleet.revocations import read_revocations
from sheafmesh.storage.errors import DirectoryLockedError
from sheafmesh.storage.files import lock_data_directory
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import TIMEOUT_SECONDS, build_config, wait_until
from tests.support import AUTHORITY, create_samples


async def wait_for_condition(is_true):
    while not is_true():
        await asyncio.sleep(0.01)


class ReloadableNode:
    """A lifecycle on the test's event loop."""

    def __init__(self, config, lock_descriptor):
        self.config, self.client = config, create_client(config)
        identity = AUTHORITY.issue_identity(config.id, bytes(32))
        self.lifecycle = lifecycle.NodeLifecycle(config, None, identity, None, lock_descriptor)

    @property
    def driver(self):
        return self.lifecycle._driver

    async def reload_driver(self):
        previous = self.driver
        previous.request_successor()
        await wait_for_condition(lambda: self.driver is not previous)

    async def get_status(self):
        return await asyncio.to_thread(self.client.get_status)


@pytest.fixture
def run_node(tmp_path, monkeypatch):
    monkeypatch.setattr(lifecycle, "lower_thread_priority", lambda: None)
    config = build_config(tmp_path, identity_file=str(tmp_path / "identity.key"))

    @asynccontextmanager
    async def run_lifecycle():
        with lock_data_directory(Path(config.data_directory)) as lock_descriptor:
            node = ReloadableNode(config, lock_descriptor)
            task = asyncio.create_task(node.lifecycle.run_until_stopped())
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await wait_for_condition(lambda: node.lifecycle._api)
                await asyncio.to_thread(node.client.add_samples, *create_samples(50))
                try:
                    yield node
                finally:
                    node.lifecycle._request_termination()
                    await task

    yield run_lifecycle
    gc.unfreeze()


@pytest.mark.parametrize("does_erasure_fail", [False, True])
def test_deletion_is_not_repeated(run_node, monkeypatch, does_erasure_fail):
    async def reload_during_erasure():
        async with run_node() as node:
            with ExitStack() as readers:
                reader = readers.enter_context(open_reader(node.config.data_directory))
                readers.enter_context(reader._begin_transaction())
                delete_all = create_client(node.config).delete_samples, SampleSelection()
                deletion = asyncio.create_task(asyncio.to_thread(*delete_all))
                await wait_for_condition(lambda: node.driver.manifest.sample_count == 0)
                await asyncio.to_thread(node.client.add_samples, *create_samples(7, seed=1))
                if does_erasure_fail:
                    monkeypatch.setattr(erasure, "ERASURE_TIMEOUT_SECONDS", 0)
                await node.reload_driver()
                if does_erasure_fail:
                    with pytest.raises(NodeRequestError, match=r"503.*the samples are changed"):
                        await deletion
            if not does_erasure_fail:
                assert await deletion == 50
            assert node.driver.manifest.sample_count == 7

    asyncio.run(reload_during_erasure())


def test_stored_blocks_are_not_verified_on_the_event_loop(run_node, monkeypatch):
    def record_thread(blob):
        threads.append((blob.info, threading.current_thread()))
        verify_blocks(blob)

    async def reload_with_published_file():
        async with run_node() as node:
            info = store_content(bytes(10_000), files := PublishedFiles(node.config))
            revision = FleetRevision(table={}, logs={}, files={"radar": info})
            files.write_manifest(sign_manifest(FleetManifest(stable=revision), 1, AUTHORITY))
            await node.reload_driver()
            await wait_for_condition(lambda: node.lifecycle._api.driver is node.driver)
            return info

    threads, verify_blocks = [], Blob.verify_blocks
    monkeypatch.setattr(Blob, "verify_blocks", record_thread)
    info = asyncio.run(reload_with_published_file())

    assert {thread is threading.main_thread() for item, thread in threads if item == info} == {False}


def test_manifest_that_arrives_just_before_a_reload_is_kept(run_node):
    async def reload_after_manifest():
        async with run_node() as node:
            manifest = sign_manifest(FleetManifest(stable=FleetRevision(table={}, logs={}, files={})), 1, AUTHORITY)
            node.driver.node.control.add_manifest(manifest, read_node_seconds())
            await node.reload_driver()
            await wait_for_condition(lambda: node.lifecycle._api.driver is node.driver)
            assert node.driver.node.manifest_status.version == 1

    asyncio.run(reload_after_manifest())


def test_earlier_drivers_are_freed(run_node):
    async def reload_repeatedly():
        async with run_node() as node:
            references = []
            for _ in range(3):
                references += map(weakref.ref, (node.driver, node.driver.node))
                await wait_for_condition(lambda: node.driver.node.served)
                await asyncio.to_thread(node.client.list_samples)
                await node.reload_driver()
            await wait_for_condition(lambda: not any(reference() for reference in references))

    asyncio.run(reload_repeatedly())


def test_earlier_driver_is_freed_before_its_successor_has_a_model(run_node, monkeypatch):
    async def reload_once():
        async with run_node() as node:
            await wait_for_condition(lambda: node.lifecycle._api._publisher._served)
            reference = weakref.ref(node.driver)
            monkeypatch.setattr(publisher.ModelPublisher, "_follow_driver", lambda _: None)
            await node.reload_driver()
            await wait_for_condition(lambda: reference() is None)

    asyncio.run(reload_once())


def test_reload_under_a_tight_limit_waits_for_the_step_in_progress(run_node, monkeypatch):
    async def reload_during_step():
        async with run_node() as node:
            await wait_for_condition(lambda: node.driver.node.served)
            previous, step_event = node.driver, threading.Event()
            previous.memory_plan = previous.memory_plan._replace(has_exclusive_passes=True)
            step = previous._scheduler._executor.submit(step_event.wait, TIMEOUT_SECONDS)
            monkeypatch.setattr(lifecycle, "verify_encoders", lambda _: step_states.append(step.done()))
            asyncio.get_running_loop().call_later(2, step_event.set)
            await node.reload_driver()

    step_states = []
    monkeypatch.setattr("sheafmesh.runtime.daemon.driver.STOP_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    asyncio.run(reload_during_step())

    assert step_states == [True]


def test_last_model_is_published_before_the_next_driver_starts(run_node, monkeypatch):
    def create_file_slowly(*arguments, create_file=publisher.create_model_file):
        time.sleep(0.5)
        return create_file(*arguments)

    async def reload_during_compilation():
        async with run_node() as node:
            model_publisher, previous, rounds = node.lifecycle._api._publisher, node.driver, []
            monkeypatch.setattr(lifecycle, "verify_encoders", lambda _: rounds.append(model_publisher._served.round))
            await wait_for_condition(lambda: model_publisher._served)
            await wait_for_condition(lambda: previous.node.served.round > model_publisher._served.round)
            await node.reload_driver()
            assert rounds == [previous.node.served.round]

    monkeypatch.setattr(publisher, "create_model_file", create_file_slowly)
    monkeypatch.setattr(publisher, "RELOAD_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr(publisher._FileInputs, "is_identical", lambda *_: False)
    asyncio.run(reload_during_compilation())


def test_directory_stays_locked(run_node, monkeypatch):
    verified_configs = []

    def verify_lock(config):
        with pytest.raises(DirectoryLockedError):
            open_store(config).close()
        verified_configs.append(config)

    async def reload_once():
        async with run_node() as node:
            monkeypatch.setattr(lifecycle, "verify_encoders", verify_lock)
            await node.reload_driver()

    asyncio.run(reload_once())
    assert len(verified_configs) == 1


@pytest.mark.parametrize("state", [ClockState.CONFIRMED, ClockState.UNCONFIRMED])
def test_mesh_time_continues_after_a_step_of_the_wall_clock(run_node, monkeypatch, state):
    async def reload_after_step():
        async with run_node() as node:
            (clock := node.driver.node._clock).state = state
            monkeypatch.setattr(time, "time", lambda read_time=time.time: read_time() + 86_400)
            await node.reload_driver()
            assert node.driver.node._clock.get_time(0) == pytest.approx(clock.get_time(0), abs=1e-3)
            assert node.driver.node._clock.state is state

    asyncio.run(reload_after_step())


@pytest.mark.parametrize("writable_copy_count", [0, 1])
def test_revocation_that_the_disk_refused_is_kept_and_stored_later(run_node, tmp_path, writable_copy_count):
    revocation = Revocation(key := bytes(range(32)), AUTHORITY.sign_revocation(key))
    blocked_paths = [tmp_path / "data/revocations.new", tmp_path / "identity.revocations.new"]
    del blocked_paths[2 - writable_copy_count :]

    def count_copies(config):
        read_revocations(config, (copies := []).append)
        return copies.count([revocation])

    async def reload_after_refusal():
        async with run_node() as node:
            for path in blocked_paths:
                path.mkdir()
            assert await node.driver.add_revocations([revocation]) == (1, 1, False)
            assert count_copies(node.config) == writable_copy_count
            await node.reload_driver()
            assert node.driver.node.revocations.list_revocations() == [revocation]
            for path in blocked_paths:
                path.rmdir()
            await wait_for_condition(lambda: count_copies(node.config) == 2)

    asyncio.run(reload_after_refusal())


def test_feedback_for_a_request_under_another_beam_count_is_refused(run_node):
    async def change_beam_count():
        async with run_node() as node:
            await wait_for_condition(lambda: node.driver.node.served)
            await asyncio.to_thread(wait_until, lambda: node.client.predict("beam", {"position": [[0, 1]]}, "early"))
            node.lifecycle._config = replace(node.config, beam_count=2 * node.config.beam_count)
            await node.reload_driver()

            with pytest.raises(NodeRequestError, match=r"409.*beam_count"):
                await asyncio.to_thread(node.client.send_feedback, "early", {"beam": [1]})
            assert node.driver.manifest.sample_count == 50

    asyncio.run(change_beam_count())
