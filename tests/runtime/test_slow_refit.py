"""The fit of the heads has no deadline, unlike the encoders' steps."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.storage.types import SampleSelection
from sheafmesh.tasks.beam.task import BeamTask
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, build_config, wait_until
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-busy-node-is-late.md")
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
