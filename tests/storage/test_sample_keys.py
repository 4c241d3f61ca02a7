"""A node holds each measurement that it was given once, with its latest label, unless that measurement is deleted.

The model knows which measurement each row is. Its user ingests without options wherever the readings could show the
truth, and answers a refusal with the remedy that the message names. journal/sample-keys.md maps the fixed bugs to the
steps that cover them.
"""

import re
import shutil
from contextlib import contextmanager
from dataclasses import dataclass, replace
from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest

from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.ingestion import SampleFile, add_file_samples
from sheafmesh.runtime.samples.file_sources import list_fallback_sources
from sheafmesh.storage import disk, row_lookup
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.sample_ids import format_source_id
from sheafmesh.storage.source_names import find_source_id
from sheafmesh.storage.sources import Source, slice_keys
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.runtime.support import build_config

STEP_COUNT = 70
STATES = np.random.default_rng(0).integers(4, size=2000)
# The reading of each measurement, by its number.
SENSORS = {
    "continuous": lambda numbers: numbers / 7,
    "dropouts": lambda numbers: np.where(numbers % 5, numbers / 7, np.nan),
    "discrete": lambda numbers: STATES[numbers],
    "held": lambda numbers: numbers // 6,
    "laps": lambda numbers: numbers % 5,
    "idle": lambda numbers: np.where(STATES[numbers // 4], 0, numbers),
    "constant": lambda numbers: np.ones(len(numbers)),
}


@dataclass
class Recording:
    """A file, which has ids if it has no `source`. With `is_extended`, the node reads a second sensor and task."""

    source: Source | None
    numbers: list[int]
    is_extended: bool = False


class KeyModel:
    """`file_labels` are those in the files, and `labels` those that the node must have.

    A measurement's revision counts the edits of its reading. `stored` has the revisions that the node must have.
    """

    def __init__(self, directory, sensor, seed):
        self.directory, self.sensor, self.rng = directory, sensor, np.random.default_rng(seed)
        self.config, self.corrections_path = build_config(directory), directory / "corrections"
        self.clock = count(1.0)
        self.has_distinct_readings = sensor in ("continuous", "dropouts")
        self.recordings, self.backups, self.exports, self.file_images = [], [], [], []
        self.file_labels, self.labels, self.revisions = {}, {}, {}
        self.stored, self.deleted, self.corrected, self.name_count = {}, set(), set(), 0

    @contextmanager
    def open_store(self):
        """Like a command, finish the erasures before the store closes."""
        with open_store(self.config) as store:
            store.attach_corrections(self.corrections_path)
            yield store
            while store.continue_deletion():
                pass

    def create_source(self):
        self.name_count += 1
        return Source(f"file:///{self.name_count}.csv")

    def choose_item(self, items):
        return items[self.rng.integers(len(items))]

    def choose_rows(self, numbers):
        return [number for number in sorted(numbers) if self.rng.random() < 0.3]

    def compute_readings(self, numbers):
        revisions = np.array([self.revisions[number] for number in numbers])
        return np.c_[SENSORS[self.sensor](np.array(numbers)) + 1000.0 * revisions]

    def build_batch(self, numbers, is_extended=False):
        """The task `number` identifies the measurement, and is never corrected."""
        inputs = {"position": self.compute_readings(numbers)}
        labels = {"number": np.c_[numbers], "speed": np.c_[[self.file_labels[number] for number in numbers]]}
        if is_extended:
            inputs["radar"], labels["zone"] = -inputs["position"], labels["number"] % 3
        return SampleBatch(inputs, {task: rows.astype(np.float32) for task, rows in labels.items()})

    def has_known_reading(self, numbers):
        """Return whether the node remembers the reading of one of `numbers`, as it does for a corrected sample."""
        known = [number for number in numbers if number in self.stored or number in self.corrected]
        return bool(known) and not np.isnan(self.compute_readings(known)).all()

    def read_samples(self):
        with self.open_store() as store:
            store.check_contents()
            samples = store.list_samples(SampleSelection())
        by_number = {int(sample.labels["number"][0]): sample for sample in samples}
        assert len(by_number) == len(samples)
        return by_number

    def send_rows(self, keys, batch, restores_deleted=False):
        """Send a file whole, or check it and send it in parts, as a client does."""
        with self.open_store() as store:
            starts = range(0, len(batch), row_count := self.choose_item([4, len(batch)]))
            parts = [
                (slice_keys(keys, at, at + row_count), batch.select_rows(slice(at, at + row_count))) for at in starts
            ]
            for part in parts if isinstance(keys, Source) and len(parts) > 1 else ():
                store.check_rows(*part, restores_deleted)
            for part in parts:
                store.add_samples(*part, arrival_time=next(self.clock), restores_deleted=restores_deleted)

    def read_refusal(self, source, numbers):
        """Return the message with which the file is refused. `check_state` then verifies that nothing has changed."""
        with pytest.raises(AmbiguousSampleError) as refusal:
            self.send_rows(source, self.build_batch(numbers))
        self.check_state()
        return str(refusal.value)

    def ingest_recording(self, recording, restores_deleted=False):
        numbers = recording.numbers
        batch = self.build_batch(numbers, recording.is_extended)
        try:
            self.send_rows(recording.source or list(map(str, numbers)), batch, restores_deleted)
        except AmbiguousSampleError as error:
            assert not self.has_distinct_readings and "--equal-rows=store" in str(error)
            recording.source = replace(recording.source, equal_rows="store")
            self.send_rows(recording.source, batch, restores_deleted)
        self.stored |= {number: self.revisions[number] for number in numbers if number not in self.deleted}
        if recording.is_extended:
            samples = self.read_samples()
            assert all("zone" in samples[number].labels for number in numbers if number in samples)

    def measure_rows(self):
        numbers = list(range(len(self.labels), len(self.labels) + self.rng.integers(2, 9)))
        for number in numbers:
            self.labels[number] = self.file_labels[number] = int(self.rng.integers(2))
            self.revisions[number] = 0
        return numbers

    def add_recording(self):
        self.recordings.append(Recording(self.choose_item([None, *[self.create_source()] * 3]), self.measure_rows()))
        self.ingest_recording(self.recordings[-1])

    def repeat_file(self, recording):
        self.ingest_recording(recording)

    def grow_log(self, recording):
        recording.numbers += self.measure_rows()
        self.ingest_recording(recording)

    def add_arrays(self, recording):
        recording.is_extended = True
        self.ingest_recording(recording)

    def roll_log(self, recording):
        """The log loses its first rows."""
        lost_count = int(self.rng.integers(1, len(recording.numbers) + 1))
        lost, recording.numbers = recording.numbers[:lost_count], recording.numbers[lost_count:] + self.measure_rows()
        if recording.source:
            if self.has_comparable_rows(lost, recording.numbers):
                assert "--first-row-index" in self.read_refusal(recording.source, recording.numbers)
            recording.source = replace(recording.source, first_row_index=recording.source.first_row_index + len(lost))
        self.ingest_recording(recording)

    def has_comparable_rows(self, old_numbers, new_numbers):
        """Return whether the node can see that a file has other measurements at the same indices."""
        pairs = zip(old_numbers, new_numbers, strict=False)
        if self.sensor == "continuous":
            return any(self.has_known_reading([old]) for old, _ in pairs)
        return any(old in self.stored and old not in self.corrected for old, _ in pairs)

    def overwrite_file(self, recording):
        numbers = self.measure_rows()
        if recording.source and self.has_comparable_rows(recording.numbers, numbers):
            assert "--source NAME" in self.read_refusal(recording.source, numbers)
        self.recordings.append(Recording(self.create_source(), numbers))
        self.ingest_recording(self.recordings[-1])

    def reuse_path(self, recording):
        """Overwrite the file and ingest it without options. The earlier recording remains under its source's id."""
        if self.sensor != "continuous" or not recording.source or recording.source.first_row_index:
            return
        if not recording.source.name.startswith("file:"):  # A source's id is no path.
            return
        numbers = self.measure_rows()
        if self.has_comparable_rows(recording.numbers, numbers):
            path, batch = recording.source.name, self.build_batch(numbers)
            with self.open_store() as store:
                recording.source = Source(
                    format_source_id(find_source_id(store._connection, store.manifest.owner, path))
                )
            fallback_sources = list_fallback_sources(Source(path), [path], batch)
            file = SampleFile(path, Source(path), batch, fallback_sources)
            add_file_samples(SimpleNamespace(add_samples=self.send_rows), file, restore_deleted=False)
            self.stored |= dict.fromkeys(numbers, 0)
            self.recordings.append(Recording(Source(fallback_sources[0].name), numbers))
            self.check_state()

    def move_file(self, recording):
        if recording.source and self.has_known_reading(recording.numbers):
            message = self.read_refusal(self.create_source(), recording.numbers)
            if self.has_distinct_readings:
                recording.source = replace(recording.source, name=re.search(r"--source=(\w+)", message)[1])
        self.ingest_recording(recording)

    def send_copy(self, recording):
        """Send a joined, thinned, shuffled or resampled copy, which is refused and then skipped."""
        numbers = np.array(recording.numbers + self.choose_item(self.recordings).numbers)
        numbers = self.choose_item([numbers, numbers[::2], self.rng.permutation(numbers), self.rng.choice(numbers, 20)])
        numbers = [number for number in numbers.tolist() if number in self.stored or number in self.deleted]
        if not self.has_known_reading(numbers):
            return
        source = self.create_source()
        assert "--equal-rows=skip" in self.read_refusal(source, numbers)
        for options in (replace(source, equal_rows="skip"), source):
            self.send_rows(options, self.build_batch(numbers))

    def send_rounded_copy(self, recording):
        """Send the file with two decimals under another name. Its stored rows show a copy of a corrected source."""
        numbers, source = recording.numbers, recording.source
        comparable = [number for number in numbers if number in self.stored and number % 7]
        if self.sensor != "continuous" or not source or len(comparable) < 4 or self.corrected.isdisjoint(numbers):
            return
        batch = self.build_batch(numbers)
        copy = SampleBatch({"position": batch.inputs["position"].round(2)}, batch.labels)
        with self.open_store() as store, pytest.raises(AmbiguousSampleError, match="another precision"):
            store.add_samples(replace(self.create_source(), first_row_index=source.first_row_index), copy)

    def restore_rows(self, recording):
        """Correct some deleted rows in their file, and store all of them again."""
        numbers = sorted(self.deleted.intersection(recording.numbers))
        self.file_labels |= {number: int(self.rng.integers(2, 100)) for number in self.choose_rows(numbers)}
        for number in self.choose_rows(numbers) if self.sensor == "continuous" else ():
            self.revisions[number] += 1
        self.labels |= {number: self.file_labels[number] for number in numbers}
        self.deleted -= set(numbers)
        self.ingest_recording(recording, restores_deleted=True)

    def delete_samples(self):
        samples, numbers = self.read_samples(), self.choose_rows(self.stored)
        self.stored = {number: revision for number, revision in self.stored.items() if number not in numbers}
        self.deleted.update(numbers)
        self.corrected.update(numbers)
        with self.open_store() as store:
            store.begin_deletion(SampleSelection(ids=[samples[number].id for number in numbers]))
            if self.rng.random() < 0.3:
                self.copy_store(store)

    def relabel_samples(self):
        """A label of NaN removes the stored one."""
        samples = self.read_samples()
        labels = {number: self.choose_item([np.nan, *range(100, 104)]) for number in self.choose_rows(self.stored)}
        with self.open_store() as store:
            array = np.array(list(labels.values()), np.float32).reshape(-1, 1)
            store.relabel_samples([samples[number].id for number in labels], {"speed": array})
        self.labels |= labels
        self.corrected.update(labels)

    def copy_store(self, store):
        (path := self.directory / f"backup-{len(self.backups)}").touch()
        store.copy_database(path)
        self.backups.append((path, dict(self.stored)))

    def save_copies(self):
        """Write a backup, an export, and an image of the corrections file."""
        with self.open_store() as store:
            self.copy_store(store)
            if self.stored:
                self.exports.append((store.export_samples(SampleSelection()), dict(self.stored)))
        if self.corrections_path.exists():
            self.file_images.append(self.corrections_path.read_bytes())

    def select_current(self, revisions):
        """Return the measurements of a backup or an export that are neither deleted nor edited."""
        return {
            key: value for key, value in revisions.items() if key not in self.deleted and value == self.revisions[key]
        }

    def ingest_export(self):
        if self.exports:
            (sample_ids, batch), revisions = self.choose_item(self.exports)
            self.send_rows(sample_ids, batch)
            self.stored |= self.select_current(revisions)

    def lose_store(self):
        """Wipe the data directory, or restore any backup."""
        shutil.rmtree(self.config.data_directory)
        self.stored = {}
        if backup := self.choose_item([None, *self.backups]):
            (directory := self.directory / "data").mkdir()
            shutil.copy(backup[0], directory / "node.sqlite")
            self.stored = self.select_current(backup[1])

    def lose_corrections_file(self):
        """Move the store to a machine without that file, or with an outdated one."""
        self.corrections_path.unlink(missing_ok=True)
        if image := self.choose_item([None, *self.file_images]):
            self.corrections_path.write_bytes(image)

    def run_step(self):
        file_steps = [self.repeat_file, self.grow_log, self.add_arrays, self.roll_log, self.overwrite_file]
        file_steps += [self.reuse_path, self.move_file, self.send_copy, self.restore_rows, self.restore_rows]
        other_steps = [self.add_recording, self.save_copies, self.ingest_export, self.lose_corrections_file]
        other_steps += [self.delete_samples, self.relabel_samples, self.lose_store] * 2
        step = self.choose_item(file_steps + other_steps)
        step(self.choose_item(self.recordings)) if step in file_steps else step()
        for recording in self.recordings if step == self.lose_store else self.recordings[-1:]:
            self.send_rounded_copy(recording)
        return step.__name__

    def check_state(self):
        samples = self.read_samples()
        assert sorted(samples) == sorted(self.stored)
        labels = {number: sample.labels.get("speed", [np.nan])[0] for number, sample in samples.items()}
        np.testing.assert_equal(labels, {number: self.labels[number] for number in self.stored})
        if numbers := [number for number in samples if "position" in samples[number].sensors]:
            with self.open_store() as store:
                selection = SampleSelection(ids=[samples[number].id for number in numbers])
                readings = store.export_samples(selection)[1].inputs["position"]
            np.testing.assert_equal(readings, self.compute_readings(numbers))


@pytest.mark.parametrize(("seed", "sensor"), list(enumerate([*SENSORS, "continuous", "continuous", "discrete"])))
def test_node_holds_each_undeleted_measurement_once_with_its_latest_label(tmp_path, monkeypatch, seed, sensor):
    monkeypatch.setattr(disk, "CORRECTION_STEP_ROW_COUNT", 64)
    monkeypatch.setattr(row_lookup, "MAX_ROW_COUNT", 3)
    model = KeyModel(tmp_path, sensor, seed)
    model.add_recording()
    for step_index in range(STEP_COUNT):
        print(step_index, model.run_step())
        model.check_state()
    for recording in model.recordings:
        model.ingest_recording(recording)
    model.check_state()
