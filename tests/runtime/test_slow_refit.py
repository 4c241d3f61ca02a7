"""The fit of the heads has no deadline, unlike the encoders' steps."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.types import SampleSelection
from sheafmesh.tasks.beam.task import BeamTask
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, build_config, wait_until
from tests.runtime.test_erasure import run_driver
from tests.runtime.test_reload import wait_for_condition
from tests.support import CONFIG, create_samples

WAITED_ROUND_COUNT = 8  # The audit allows 2.5 without a commit.


@dataclass(frozen=True, kw_only=True)
class SlowFitTask(BeamTask):
    """A fit lasts while the file `path` exists, and writes to that file."""

    path: str

    def calibrate_outputs(self, held_out_outputs, labels):
        if Path(self.path).exists():
            Path(self.path).write_text("fitting")
        while Path(self.path).exists():
            time.sleep(0.05)
        return super().calibrate_outputs(held_out_outputs, labels)


@pytest.fixture
def refitting_node(tmp_path):
    path = tmp_path / "slow"
    tasks = {"beam": TaskDefinition(factory=f"{__name__}:SlowFitTask", arguments={"path": str(path)})}
    with NodeProcess(build_config(tmp_path, fleet=replace(CONFIG.fleet, tasks=CONFIG.fleet.tasks | tasks))) as node:
        node.train_model()
        path.touch()
        node.client.delete_samples(SampleSelection(ids=create_samples(50)[0]))
        wait_until(path.read_text)
        yield node


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/busy-node-is-late.md")
def test_node_commits_during_a_long_refit_after_a_deletion(refitting_node):
    commit_count = refitting_node.client.get_status()["counters"]["commits"]
    time.sleep(WAITED_ROUND_COUNT * CONFIG.fleet.round_seconds)

    assert refitting_node.client.get_status()["counters"]["commits"] > commit_count


def test_pin_is_answered_during_a_long_refit(refitting_node):
    """The refit never ends, so any answer shows that the pin has not waited for it."""
    with ThreadPoolExecutor(1) as thread:
        pin = thread.submit(refitting_node.client.pin_model)
        try:
            pinned_round = pin.result(TIMEOUT_SECONDS)
            assert refitting_node.client.get_status()["pinned_round"] == pinned_round
        finally:
            refitting_node.kill_process()


@pytest.mark.parametrize("is_pinned", [False, True])
def test_restarted_node_awaits_the_refit_unless_a_model_is_pinned(refitting_node, tmp_path, is_pinned):
    if is_pinned:
        refitting_node.client.pin_model()
    refitting_node.kill_process()
    refitting_node.start_process()
    if not is_pinned:
        time.sleep(WAITED_ROUND_COUNT * CONFIG.fleet.round_seconds)
        assert not refitting_node.client.get_status()["is_ready"]
        (tmp_path / "slow").unlink()
    refitting_node.wait_until_ready()


def test_reload_during_the_first_job_still_awaits_the_refit(refitting_node, tmp_path):
    async def restart_and_reload():
        async with run_driver(refitting_node.config) as restarted:
            assert restarted.node.served is None
        async with run_driver(refitting_node.config, restarted.node) as driver:
            await asyncio.sleep(WAITED_ROUND_COUNT * CONFIG.fleet.round_seconds)
            is_serving = driver.node.served is not None
            (tmp_path / "slow").unlink()
            await wait_for_condition(lambda: driver.manifest.fitted_withdrawn_count == 50 and driver.node.served)
        assert not is_serving

    refitting_node.kill_process()
    asyncio.run(restart_and_reload())


@pytest.mark.parametrize("is_reload", [False, True])
def test_only_a_reload_serves_deleted_samples_within_the_stored_round(tmp_path, is_reload):
    """After a reload, the server has the deadline of that model."""
    fleet = replace(CONFIG.fleet, round_seconds=600.0, epoch_unix_seconds=int(time.time()) - 6010)
    with DiskStore(config := build_config(tmp_path, fleet=fleet)) as store:
        store.add_samples(*create_samples(50))

    async def delete_and_restart():
        async with run_driver(config) as first:
            await wait_for_condition(lambda: first.node.served)
        with DiskStore(config) as store:
            store.begin_deletion(SampleSelection(ids=create_samples(5)[0]))
        async with run_driver(config, first.node if is_reload else None) as driver:
            assert (driver.node.served is not None) == is_reload
            await wait_for_condition(lambda: driver.node.served)
            assert driver.manifest.fitted_withdrawn_count == (0 if is_reload else 5)
            assert (driver.node.served.round > first.node.served.round) != is_reload

    asyncio.run(delete_and_restart())


@pytest.mark.parametrize("has_reload", [False, True])
def test_unpin_after_a_restart_awaits_the_refit(refitting_node, tmp_path, has_reload):
    async def restart_and_unpin():
        predecessor = None
        if has_reload:
            async with run_driver(refitting_node.config) as restarted:
                await wait_for_condition(lambda: restarted.node.served)
            predecessor = restarted.node
        async with run_driver(refitting_node.config, predecessor) as driver:
            await wait_for_condition(lambda: driver.node.served)
            unpin = asyncio.create_task(driver.remove_pin())
            await asyncio.sleep(WAITED_ROUND_COUNT * CONFIG.fleet.round_seconds)
            is_pinned = driver.node.served.pinned_round is not None
            (tmp_path / "slow").unlink()
            await unpin
            assert driver.node.served.pinned_round is None
        assert is_pinned and driver.manifest.fitted_withdrawn_count == 50

    refitting_node.client.pin_model()
    refitting_node.kill_process()
    asyncio.run(restart_and_unpin())
