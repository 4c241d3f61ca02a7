"""A fleet that release 0.2.0 enrolled and trained passes the checks of release 0.1.0. Never regenerate its archive."""

import asyncio
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.mesh.identity import Authority
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.udp import DatagramSocket
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageFullError
from tests.compatibility.test_release_0_1_0 import (
    test_only_samples_that_never_trained_stay_held_out,
    test_repeated_ingest_adds_nothing,
    test_samples_and_model_are_unchanged,
    test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy,
)
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, find_free_address

__all__ = [
    "test_only_samples_that_never_trained_stay_held_out",
    "test_repeated_ingest_adds_nothing",
    "test_samples_and_model_are_unchanged",
    "test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy",
]


@pytest.fixture
def release():
    return "0.2.0"


def test_pin_from_a_file_is_stored_after_a_failed_first_commit(nodes, monkeypatch):
    config = replace(nodes["roof"][0], listen_address=find_free_address(), peers=())
    pin_path = Path(config.data_directory, "pinned.model")
    pin_path.write_bytes(pin_path.with_name("round-58.model").read_bytes())
    identity, attempts = Authority(bytes(32)).issue_identity(config.id, bytes(32)), []

    def write_commit(store, *arguments, write_original=DiskStore.write_commit, **options):
        attempts.append(arguments[0])
        if len(attempts) == 1:
            raise StorageFullError("the disk is full")
        write_original(store, *arguments, **options)

    async def run_until_committed():
        with (
            open_store(config) as store,
            closing(DatagramSocket(config.listen_address)) as udp_socket,
            closing(NodeDriver(config, identity, store, udp_socket)) as driver,
        ):
            task = asyncio.create_task(driver.run_until_stopped())
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while len(attempts) < 3:
                    await asyncio.sleep(0.05)
                driver.request_stop()
                await task

    monkeypatch.setattr(DiskStore, "write_commit", write_commit)
    asyncio.run(run_until_committed())
    pin_path.unlink(missing_ok=True)

    with NodeProcess(replace(config, http_address=config.listen_address)) as process:
        process.wait_until_ready()
        assert process.client.get_status()["pinned_round"] == 58
