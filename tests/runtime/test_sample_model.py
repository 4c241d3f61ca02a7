"""Under random writes and disk faults, the store, the training buffer and a restored backup equal a plain model."""

import asyncio
import shutil
from contextlib import contextmanager, suppress
from copy import deepcopy
from itertools import count

import numpy as np
import pytest

from sheafmesh.config import Settings, StorageSettings
from sheafmesh.config.paths import get_external_path
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.changes import load_changed_samples
from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.daemon import driver as driver_module
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import ALL_SAMPLES, open_reader
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.data.test_changes import describe_buffer, load_buffer
from tests.runtime.support import build_config
from tests.runtime.test_erasure import run_driver
from tests.support import create_samples

STEP_COUNT = 40
SAMPLE_IDS, SAMPLES = create_samples(4 * STEP_COUNT)
SETTINGS = Settings(storage=StorageSettings(sample_limit_bytes=1800, sample_overflow="evict_oldest"))


def read_labels(store):
    return {
        item.id: {task: row.tolist() for task, row in item.labels.items()} for item in store.list_samples(ALL_SAMPLES)
    }


class NodeModel:
    """`labels` has each sample that was ever added. `buffer` gets what the driver passes to its node."""

    def __init__(self, driver, seed):
        self.driver, self.config, self.store = driver, driver.config, driver._store
        self.rng, self.buffer = np.random.default_rng(seed), SampleBuffer(driver.config)
        self.labels, self.deleted_ids, self.evicted_ids = {}, set(), set()
        driver.node.add_samples = lambda batch, _: self.buffer.add_samples(batch)

    def list_stored_ids(self):
        return [key for key in self.labels if key not in self.deleted_ids | self.evicted_ids]

    def choose_ids(self, sample_ids):
        return [key for key in sorted(sample_ids) if self.rng.random() < 0.2]

    @contextmanager
    def fail_transactions(self):
        """Let the disk fail from a random call of the store on, before a transaction or before its commit."""
        first_index, indices = self.rng.integers(12), count()

        def wrap_method(name):
            method = getattr(self.store, name)

            def call_or_fail(*arguments):
                if next(indices) >= first_index:
                    raise StorageError("the disk fails")
                return method(*arguments)

            patch.setattr(self.store, name, call_or_fail)

        with pytest.MonkeyPatch.context() as patch, suppress(StorageError):
            wrap_method("_begin_transaction"), wrap_method("_commit_write")
            yield

    async def send_rows(self, sample_ids, tasks, restores_deleted=False):
        rows = SAMPLES.select_rows(list(map(SAMPLE_IDS.index, sample_ids)))
        batch = SampleBatch(rows.inputs, {task: rows.labels[task] for task in tasks})

        def write_rows(store):
            receipt = store.add_samples(sample_ids, batch, SETTINGS.storage, 1.0, restores_deleted)
            return receipt.evicted_count, load_changed_samples(self.config, store, receipt)

        evicted_count = await self.driver.add_samples(write_rows)
        for index, key in enumerate(sample_ids):
            labels = {task: batch.labels[task][index].tolist() for task in tasks}
            self.labels[key] = labels if restores_deleted else labels | self.labels.get(key, {})
            self.deleted_ids.discard(key)
        self.evicted_ids.update(self.list_stored_ids()[:evicted_count])

    async def add_samples(self):
        await self.send_rows(SAMPLE_IDS[len(self.labels) :][:4], ["beam"])

    async def extend_samples(self):
        if sample_ids := self.choose_ids(self.list_stored_ids()):
            await self.send_rows(sample_ids, ["blockage"])

    async def restore_sample(self):
        if sample_ids := self.choose_ids(self.deleted_ids)[-1:]:
            await self.send_rows(sample_ids, ["beam"], restores_deleted=True)

    async def delete_samples(self):
        selection = SampleSelection(ids=self.choose_ids(self.list_stored_ids()))
        await self.driver.correct_samples(lambda store: store.begin_deletion(selection))
        self.deleted_ids.update(selection.ids)
        await self.driver.erase_old_copies(timeout_seconds=0)

    async def relabel_samples(self):
        sample_ids = self.choose_ids(self.list_stored_ids())
        labels = np.eye(4, dtype=np.float32)[self.rng.integers(4, size=len(sample_ids))]
        await self.driver.correct_samples(lambda store: store.relabel_samples(sample_ids, {"beam": labels}))
        for key, label in zip(sample_ids, labels, strict=True):
            self.labels[key]["beam"] = label.tolist()
        await self.driver.erase_old_copies(timeout_seconds=0)

    async def run_step(self):
        steps = [*[self.add_samples] * 3, self.extend_samples, self.restore_sample]
        with self.fail_transactions():
            await self.rng.choice([*steps, self.delete_samples, self.relabel_samples])()
        self.driver._resume_reload()  # A commit does this, and continues the erasure.
        await self.driver.erase_old_copies()
        await asyncio.gather(*self.driver._tasks)

    def check_state(self):
        assert read_labels(self.store) == {key: self.labels[key] for key in self.list_stored_ids()}
        np.testing.assert_equal(describe_buffer(self.buffer), describe_buffer(load_buffer(self.config, self.store)))

    def check_backup(self, directory, backup_labels):
        shutil.copy(get_external_path(self.config, "corrections"), directory)
        with open_node(build_config(directory)), open_reader(directory / "data") as reader:
            restored = read_labels(reader)
        assert restored.keys() - self.evicted_ids == backup_labels.keys() - self.deleted_ids - self.evicted_ids
        for key in restored.keys() - self.evicted_ids:
            assert restored[key]["beam"] == self.labels[key]["beam"]
            assert restored[key].keys() <= self.labels[key].keys()


@pytest.mark.parametrize("seed", range(8))
def test_store_buffer_and_restored_backup_equal_the_model(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(driver_module.Node, "take_job", lambda *_: None)  # Commits would use the store too.
    monkeypatch.setattr(driver_module.Node, "take_commit", lambda *_: None)
    config = build_config(tmp_path, settings=SETTINGS)

    async def run_steps():
        async with run_driver(config) as driver:
            model, backups = NodeModel(driver, seed), {}
            for index in range(STEP_COUNT):
                await model.run_step()
                model.check_state()
                if index % 8 == 3:
                    write_backup(config, tmp_path / str(index) / "data")
                    backups[tmp_path / str(index)] = deepcopy(read_labels(model.store))
            for directory, labels in backups.items():
                model.check_backup(directory, labels)
            assert model.evicted_ids

    asyncio.run(run_steps())
