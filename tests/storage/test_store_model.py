"""Random operations and faults leave the store equal to a plain model, which knows the source of every row."""

import shutil
import sqlite3
from contextlib import nullcontext
from dataclasses import dataclass, field

import numpy as np
import pytest

from sheafmesh.storage import sample_writer
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.sample_ids import format_row_id
from sheafmesh.storage.source_names import find_source_id
from sheafmesh.storage.sources import Source, slice_keys
from sheafmesh.storage.types import Commit, SampleBatch, SampleSelection
from tests.storage.failing_disk import fail_commits
from tests.storage.test_disk import open_store

FILE_COUNT, FILE_ROW_COUNT, STEP_COUNT = 4, 8, 150
ERROR_CODES = (sqlite3.SQLITE_IOERR_FSYNC, sqlite3.SQLITE_IOERR_WRITE)


@dataclass
class ModelSample:
    id: str
    arrival_time: float
    sensors: set = field(default_factory=set)
    labels: dict = field(default_factory=dict)
    replaced_tasks: set = field(default_factory=set)  # Those whose label in the file was replaced or removed.
    is_deleted: bool = False


class StoreModel:
    """Files with an even index have ids and late labels. In the last file, four rows have equal readings."""

    def __init__(self, directory, seed):
        self.rng, self.root, self.step_index = np.random.default_rng(seed), directory, 0
        self.directory = directory / "0"
        self.store = open_store(self.directory)
        self.samples, self.requests, self.beam_count = {}, [], 4
        self.readings = self.rng.random((FILE_COUNT, FILE_ROW_COUNT, 2))
        self.readings[-1, -4:] = self.readings[-1, -1]
        self.classes = {task: self.rng.integers(2, size=(FILE_COUNT, FILE_ROW_COUNT)) for task in ("beam", "speed")}
        self.classes["speed"][1::2] = self.classes["beam"][1::2]

    def run_step(self):
        self.step_index += 1
        steps = [self.queue_file, self.delete_samples, self.relabel_sample, self.continue_deletion, self.commit_round]
        self.rng.choice([*steps, *[self.send_request] * 3, self.restart_store])()

    def apply_write(self, write):
        """Return whether `write` succeeded. One in five fails."""
        is_failing = self.rng.random() < 0.2
        with (
            fail_commits(self.store, self.directory, self.rng.choice(ERROR_CODES)) if is_failing else nullcontext(),
            pytest.raises(StorageError, match="disk I/O error") if is_failing else nullcontext(),
        ):
            write()
        return not is_failing

    def encode_label(self, task, classes):
        return np.eye(self.beam_count if task == "beam" else 4, dtype=np.float32)[classes]

    def queue_file(self):
        """Start the ingest of a file with some of its arrays, in two requests."""
        index = self.rng.integers(FILE_COUNT)
        sensors, tasks = ["position", "radar"][: self.rng.integers(1, 3)], self.rng.permutation(list(self.classes))
        labels = {
            str(task): self.encode_label(task, self.classes[task][index]) for task in tasks[self.rng.integers(2) :]
        }
        if index % 2 == 0 and len(labels) == 2:
            labels["speed"][self.rng.random(FILE_ROW_COUNT) < 0.5] = np.nan
        batch = SampleBatch(dict.fromkeys(sensors, self.readings[index]), labels)
        ids = Source(f"file {index}") if index % 2 else [f"{index}-{row}" for row in range(FILE_ROW_COUNT)]
        parts = np.split(np.arange(FILE_ROW_COUNT), [self.rng.integers(1, FILE_ROW_COUNT)])
        self.requests.append((index, ids, batch, bool(self.rng.random() < 0.3), [], parts))

    def send_request(self):
        self.requests = [request for request in self.requests if request[-1]]
        if not self.requests:
            return
        index, keys, batch, restores_deleted, resolved, parts = self.requests[self.rng.integers(len(self.requests))]
        if parts[0][0] == 0:  # A client compares the whole file before its first request.
            resolved[:] = [self.store.check_rows(keys, batch) if index % 2 else keys]
        source_id = find_source_id(self.store._connection, self.store.manifest.owner, f"file {index}")
        ids = [format_row_id(source_id, row) for row in range(FILE_ROW_COUNT)] if index % 2 else keys
        part_keys = slice_keys(resolved[0], int(parts[0][0]), int(parts[0][-1]) + 1)
        arguments = part_keys, batch.select_rows(parts[0]), None, self.step_index, restores_deleted
        if not self.apply_write(lambda: self.store.add_samples(*arguments)):
            return
        for row in parts.pop(0):
            sample = self.samples.setdefault((index, row), ModelSample(ids[row], self.step_index))
            labels = {task: rows[row].tolist() for task, rows in batch.labels.items() if not np.isnan(rows[row]).any()}
            if sample.is_deleted and restores_deleted:
                sample.is_deleted, sample.sensors, sample.labels = False, set(), {}
                sample.replaced_tasks -= labels.keys()
            sample.sensors |= batch.inputs.keys()
            sample.labels |= {task: labels[task] for task in labels.keys() - sample.replaced_tasks}
            if "beam" in labels and "beam" in sample.labels:  # A corrected index takes the new size too.
                sample.labels["beam"] = self.encode_label("beam", np.argmax(sample.labels["beam"])).tolist()

    def list_stored(self):
        return [sample for sample in self.samples.values() if not sample.is_deleted]

    def delete_samples(self):
        if self.rng.random() < 0.8:
            selected = [sample for sample in self.list_stored() if self.rng.random() < 0.2]
            selection = SampleSelection(ids=[sample.id for sample in selected])
        else:
            selection = SampleSelection(since=int(self.rng.integers(self.step_index)))
            selected = [sample for sample in self.list_stored() if sample.arrival_time >= selection.since]
        if self.apply_write(lambda: self.store.begin_deletion(selection)):
            for sample in selected:
                sample.is_deleted = True

    def relabel_sample(self):
        if not (candidates := [(sample, task) for sample in self.list_stored() for task in sorted(sample.labels)]):
            return
        sample, task = candidates[self.rng.integers(len(candidates))]
        label = self.encode_label(task, self.rng.integers(2, 4, size=1)) * np.float32(self.rng.choice([1, np.nan]))
        if self.apply_write(lambda: self.store.relabel_samples([sample.id], {task: label})):
            sample.replaced_tasks.add(task)
            sample.labels[task] = label[0].tolist()
            if np.isnan(label).any():
                del sample.labels[task]

    def continue_deletion(self):
        self.store.continue_deletion()

    def commit_round(self):
        self.apply_write(lambda: self.store.write_commit(Commit(self.step_index, {}, ())))

    def restart_store(self):
        """Kill the node, and sometimes change its `beam_count`, after which it refuses the queued requests."""
        self.directory = shutil.copytree(self.directory, self.root / str(self.step_index))
        self.store.close()
        self.store = open_store(self.directory)
        if self.rng.random() < 0.3:
            self.beam_count, self.requests = int(self.rng.integers(4, 7)), []


@pytest.mark.parametrize("seed", range(20))
def test_store_equals_its_model(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(sample_writer, "DELETION_STEP_ROW_COUNT", 2)
    model = StoreModel(tmp_path, seed)
    for _ in range(STEP_COUNT):
        model.run_step()
        actual = [
            (item.id, item.arrival_time, set(item.sensors), {task: row.tolist() for task, row in item.labels.items()})
            for item in model.store.list_samples(SampleSelection())
        ]
        expected = [(item.id, item.arrival_time, item.sensors, item.labels) for item in model.list_stored()]
        assert actual == expected, f"step {model.step_index}"
        assert model.store.manifest.sample_count == len(expected)
    model.store.close()
