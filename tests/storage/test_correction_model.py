"""Under random ingests, corrections, backups, restores and wipes, a node's samples equal a plain model.

A row's identity is its reading. Files have ids or none, share paths, grow, and are corrected and restored.
"""

import shutil
from dataclasses import dataclass

import numpy as np
import pytest

from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.runtime.support import build_config

STEP_COUNT = 50


@dataclass
class Recording:
    """A file without a `path` has ids."""

    path: str | None
    numbers: list[int]


class CorrectionModel:
    """Rows have numbers. `file_labels` are those in the files, and `labels` those that the node must have."""

    def __init__(self, directory, seed):
        self.directory, self.rng = directory, np.random.default_rng(seed)
        self.config = build_config(directory, sensors=("position",), tasks=("beam",))
        self.recordings, self.backups, self.file_labels, self.labels = [], [], {}, {}
        self.stored, self.deleted = set(), set()

    def create_label(self):
        return [*self.rng.random(3, np.float32).tolist(), 1.0]

    def choose_rows(self, numbers):
        return [number for number in sorted(numbers) if self.rng.random() < 0.3]

    def read_samples(self):
        """Return the id and the label of each stored row, by its number."""
        with open_node(self.config), open_reader(self.config.data_directory) as reader:
            reader.check_contents()
            summaries = reader.list_samples(SampleSelection())
            numbers = reader.load_samples().inputs["position"][:, 0].tolist() if summaries else []
        assert len(set(numbers)) == len(numbers)
        return {key: (item.id, item.labels["beam"].tolist()) for key, item in zip(numbers, summaries, strict=True)}

    def ingest_file(self, recording, restore_deleted=False):
        """Pass `--equal-rows=skip` only after a refusal, as a user would."""
        numbers = recording.numbers
        labels = np.array([self.file_labels[number] for number in numbers], np.float32)
        batch = SampleBatch({"position": np.c_[numbers, numbers]}, {"beam": labels})
        with open_node(self.config) as node:
            try:
                keys = Source(recording.path) if recording.path else list(map(str, numbers))
                node.add_samples(keys, batch, restore_deleted)
            except AmbiguousSampleError:
                node.add_samples(Source(recording.path, equal_rows="skip"), batch, restore_deleted)
        self.stored |= set(numbers) - self.deleted

    def choose_recording(self):
        return self.recordings[self.rng.integers(len(self.recordings))]

    def append_rows(self, recording):
        for number in range(len(self.labels), len(self.labels) + self.rng.integers(1, 6)):
            self.labels[number] = self.file_labels[number] = self.create_label()
            recording.numbers.append(number)
        self.ingest_file(recording)

    def add_recording(self):
        self.recordings.append(Recording([None, "a", "a", "b"][self.rng.integers(4)], []))
        self.append_rows(self.recordings[-1])

    def grow_recording(self):
        self.append_rows(self.choose_recording())

    def repeat_recording(self):
        if (recording := self.choose_recording()).path and self.rng.random() < 0.3:
            recording.path = "moved"
        self.ingest_file(recording)

    def delete_samples(self):
        samples, numbers = self.read_samples(), set(self.choose_rows(self.stored))
        with open_node(self.config) as node:
            node.delete_samples(SampleSelection(ids=[samples[number][0] for number in numbers]))
        self.stored, self.deleted = self.stored - numbers, self.deleted | numbers

    def relabel_samples(self):
        samples = self.read_samples()
        if labels := {number: self.create_label() for number in self.choose_rows(self.stored)}:
            with open_node(self.config) as node:
                array = np.array(list(labels.values()), np.float32)
                node.relabel_samples([samples[number][0] for number in labels], {"beam": array})
            self.labels |= labels

    def restore_rows(self):
        recording = self.choose_recording()
        numbers = sorted(self.deleted.intersection(recording.numbers))
        self.file_labels |= {number: self.create_label() for number in self.choose_rows(numbers)}
        self.labels |= {number: self.file_labels[number] for number in numbers}
        self.deleted -= set(numbers)
        self.ingest_file(recording, restore_deleted=True)

    def write_backup(self):
        write_backup(self.config, path := self.directory / f"backup-{len(self.backups)}")
        self.backups.append((path, set(self.stored)))

    def lose_store(self):
        shutil.rmtree(self.config.data_directory)
        self.stored = set()
        if (index := self.rng.integers(len(self.backups) + 1)) < len(self.backups):
            shutil.copytree(self.backups[index][0], self.config.data_directory)
            self.stored = self.backups[index][1] - self.deleted

    def run_step(self):
        ingests = [self.add_recording, self.grow_recording, self.repeat_recording, self.restore_rows]
        self.rng.choice([*ingests, self.delete_samples, self.relabel_samples, self.write_backup, self.lose_store])()

    def check_state(self):
        labels = {number: label for number, (_, label) in self.read_samples().items()}
        assert labels == {number: self.labels[number] for number in self.stored}


@pytest.mark.parametrize("seed", range(8))
def test_samples_equal_the_model(tmp_path, seed):
    model = CorrectionModel(tmp_path, seed)
    model.add_recording()
    for _ in range(STEP_COUNT):
        model.run_step()
        model.check_state()
    for recording in model.recordings:
        model.ingest_file(recording)
    model.check_state()
