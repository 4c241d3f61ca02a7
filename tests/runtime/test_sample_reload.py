"""A running node reloads its samples after an edit."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from threading import current_thread

from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.runtime.client import create_client
from sheafmesh.runtime.daemon import driver as driver_module
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.types import SampleSelection
from sheafmesh.tasks.beam.task import BeamTask
from tests.runtime.support import NodeProcess, build_config, wait_until
from tests.runtime.test_erasure import run_driver
from tests.support import CONFIG, create_samples


@dataclass(frozen=True, kw_only=True)
class BlockingTask(BeamTask):
    """Blocks a reload, but not the training, while the file `path` exists. It then writes to that file."""

    path: str

    def compute_targets(self, labels):
        if not current_thread().name.startswith(("training", "step")) and Path(self.path).exists():
            Path(self.path).write_text(current_thread().name)
            while Path(self.path).exists():
                time.sleep(0.05)
        return super().compute_targets(labels)


def test_commits_continue_while_the_samples_are_reloaded(tmp_path):
    path = tmp_path / "blocked"
    tasks = {"beam": TaskDefinition(factory=f"{__name__}:BlockingTask", arguments={"path": str(path)})}
    config = build_config(tmp_path, fleet=replace(CONFIG.fleet, tasks=CONFIG.fleet.tasks | tasks))
    with ThreadPoolExecutor(1) as executor, NodeProcess(config) as node:
        node.train_model()
        path.touch()
        deletion = executor.submit(create_client(config).delete_samples, SampleSelection(ids=create_samples(1)[0]))
        wait_until(path.read_text)

        first_round = node.client.get_status()["round"]
        assert wait_until(lambda: node.client.get_status()["round"] >= first_round + 3)

        assert not deletion.done()
        path.unlink()
        assert deletion.result() == 1


def test_reload_that_the_disk_has_failed_is_repeated_without_a_request(tmp_path, monkeypatch):
    def fail_once(*arguments):
        monkeypatch.undo()
        raise StorageError("the disk fails")

    async def run_deletion():
        async with run_driver(build_config(tmp_path)) as driver:
            await driver.add_samples(lambda store: (None, store.add_samples(*create_samples(50)).added))
            monkeypatch.setattr(driver_module, "load_samples_in_steps", fail_once)
            assert await driver.correct_samples(lambda store: store.begin_deletion(SampleSelection())) == 50
            while driver.manifest.fitted_withdrawn_count != 50:
                await asyncio.sleep(0.05)

    asyncio.run(run_deletion())
