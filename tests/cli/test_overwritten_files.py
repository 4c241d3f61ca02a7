"""A logger may rewrite one path with each recording, and `ingest` needs no option for that."""

import re
from contextlib import nullcontext
from itertools import count
from pathlib import Path

import numpy as np
import pytest
from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.cli import ingest as ingest_command
from sheafmesh.runtime import client
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import NodeProcess, build_config
from tests.storage.test_corrections import wipe_store
from tests.support import create_samples

SAMPLES = create_samples(200)[1]
POSITIONS, BEAMS = np.random.default_rng(0).normal(size=SAMPLES.inputs["position"].shape), SAMPLES.labels["beam"]


@pytest.fixture
def config(tmp_path, monkeypatch):
    config = build_config(tmp_path)
    monkeypatch.setattr(ingest_command, "load_node_config", lambda _: config)
    monkeypatch.chdir(tmp_path)
    return config


def run_ingest(*arguments):
    return CliRunner().invoke(app, ["ingest", "node.toml", *arguments])


def ingest_rows(rows, *options, convert_positions=np.asarray, **other_arrays):
    np.savez("log.npz", **{"position": convert_positions(POSITIONS[rows]), "beam": BEAMS[rows], **other_arrays})
    return run_ingest("log.npz", *options)


def list_stored_rows(config):
    with open_reader(config.data_directory) as reader:
        positions = reader.export_samples(SampleSelection())[1].inputs["position"]
    return [POSITIONS.tolist().index(position) for position in positions.tolist()]


def delete_rows(config, indices):
    with open_reader(config.data_directory) as reader:
        sample_ids = reader.load_sample_ids()
    with open_node(config) as node:
        node.delete_samples(SampleSelection(ids=[sample_ids[index] for index in indices]))


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
def test_each_recording_at_a_path_can_repeat_grow_and_roll(config, monkeypatch, is_running):
    monkeypatch.setattr(client, "MAX_SAMPLE_ROWS", 7)
    with NodeProcess(config) if is_running else nullcontext():
        for start in (0, 30, 60):
            assert "Stored 10 " in ingest_rows(slice(start, start + 10)).stdout
            delete_rows(config, [-1])
            assert "Stored 0 " in ingest_rows(slice(start, start + 10)).stdout
            assert "Stored 10 " in ingest_rows(slice(start, start + 20)).stdout
            assert "--first-row-index" in ingest_rows(slice(start + 5, start + 30)).stderr
            assert "Stored 10 " in ingest_rows(slice(start + 5, start + 30), "--first-row-index=5").stdout

    assert list_stored_rows(config) == [row for row in range(90) if row % 30 != 9]


class LoggerModel:
    """A logger whose recordings start with a stop, in which all rows equal row 0. It knows each row that it wrote."""

    def __init__(self, seed):
        self.rng, self.new_rows, self.file_numbers = np.random.default_rng(seed), count(1), count()
        self.earlier_rows, self.rows, self.options = [], [], []

    def write_file(self, is_replaced):
        """The replaced files remain, so that none shares an inode with a later one."""
        if is_replaced and Path("log.npz").exists():
            Path("log.npz").rename(f"{next(self.file_numbers)}.npz")
        return ingest_rows(self.rows, *self.options)

    def add_rows(self):
        is_parked = not any(self.rows) and self.rng.random() < 0.6
        self.rows = self.rows + [0 if is_parked else next(self.new_rows) for _ in range(self.rng.integers(1, 9))]

    def start_recording(self):
        self.earlier_rows += self.rows
        self.rows, self.options = [0] * self.rng.choice([2, 9]), []
        self.add_rows()
        if self.write_file(is_replaced=True).exit_code:
            self.options = [f"--source=drive-{next(self.file_numbers)}", "--equal-rows=store"]
            assert self.write_file(is_replaced=False).exit_code == 0

    def continue_recording(self):
        """Repeat or grow the file, in place or as `rsync` does. Only that can be refused, in the first stop."""
        is_replaced, was_parked = self.rng.random() < 0.5, not any(self.rows)
        if self.rng.random() < 0.7:
            self.add_rows()
        if (result := self.write_file(is_replaced)).exit_code:
            assert is_replaced and was_parked
            self.options = [re.search(r"--source=\w+", result.stderr)[0]]
            assert self.write_file(is_replaced=False).exit_code == 0


@pytest.mark.parametrize(("seed", "is_running"), [*((seed, False) for seed in range(8)), (8, True)])
def test_node_holds_each_row_of_recordings_that_start_with_a_stop(config, monkeypatch, seed, is_running):
    monkeypatch.setattr(client, "MAX_SAMPLE_ROWS", 7)
    model = LoggerModel(seed)
    with NodeProcess(config) if is_running else nullcontext():
        for step_index in range(10):
            model.start_recording() if not step_index or model.rng.random() < 0.5 else model.continue_recording()
            assert list_stored_rows(config) == model.earlier_rows + model.rows


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
def test_recording_that_replaces_a_file_of_equal_rows_is_refused(config, monkeypatch, is_running):
    monkeypatch.setattr(client, "MAX_SAMPLE_ROWS", 7)
    with NodeProcess(config) if is_running else nullcontext():
        ingest_rows([0] * 10)
        Path("log.npz").rename("earlier.npz")
        for rows in ([0] * 5, [0] * 10, [0] * 10 + [1, 2]):
            assert "the file has replaced the one" in ingest_rows(rows).stderr
        assert "Stored 12 " in ingest_rows(rows, "--source=second", "--equal-rows=store").stdout


def test_recording_that_starts_like_one_before_the_latest_at_its_path_is_refused(config):
    for rows in ([5, 6], [0] * 10, [7, 8]):
        assert ingest_rows(rows).exit_code == 0

    assert "--source NAME" in ingest_rows([0] * 10 + [1, 2]).stderr


def test_later_recording_gains_a_sensor(config):
    ingest_rows(slice(10))
    ingest_rows(slice(10, 20))

    assert "10 stored samples gained" in ingest_rows(slice(10, 20), radar=SAMPLES.inputs["radar"][10:20]).stderr


@pytest.mark.parametrize("is_wiped", [False, True])
def test_deletions_of_all_recordings_at_a_path_hold(config, is_wiped):
    for start in (0, 10, 20):
        ingest_rows(slice(start, start + 10))
    delete_rows(config, [3, 14, 25])
    if is_wiped:
        wipe_store(config)

    for start in (20, 10, 30):
        assert ingest_rows(slice(start, start + 10)).exit_code == 0
    ingest_rows(slice(10))

    assert set(range(10, 40)) - set(list_stored_rows(config)) == {14, 25}
    assert 3 not in list_stored_rows(config)
    assert len(set(rows := list_stored_rows(config))) == len(rows)


@pytest.mark.parametrize(
    ("rows", "convert_positions", "deleted_rows"),
    [
        (np.r_[:100], np.float32, []),
        (np.r_[:100], np.float32, range(100)),
        (np.r_[5:100], np.float32, [50]),
        (np.r_[:100], lambda positions: positions.round(4), [50]),
        (np.r_[:100], lambda positions: 1000 * positions, [50]),
        (np.r_[99:-1:-1], np.asarray, [50]),
        (np.r_[100:199, 50], np.asarray, [50]),
    ],
    ids=["float32", "all deleted", "without first rows", "4 decimals", "other unit", "reversed", "one known row"],
)
def test_edited_copy_at_the_same_path_is_refused(config, rows, convert_positions, deleted_rows):
    ingest_rows(slice(100))
    delete_rows(config, deleted_rows)

    result = ingest_rows(rows, convert_positions=convert_positions)

    assert result.exit_code == 2 and "--source NAME" in result.stderr
    assert "Stored 0 " in ingest_rows(slice(100)).stdout
    with open_reader(config.data_directory) as reader:
        assert len(reader.load_sample_ids()) == 100 - len(deleted_rows)


def test_recordings_may_have_equal_labels_on_a_node_without_corrections(config):
    for start in (0, 100):
        assert "Stored 100 " in ingest_rows(slice(start, start + 100), beam=BEAMS[:100]).stdout


def test_file_that_is_sorted_in_place_adds_only_its_new_rows(config):
    ingest_rows(slice(10))
    delete_rows(config, [4])

    assert "Stored 2 " in ingest_rows(np.r_[11:-1:-1], "--equal-rows=skip").stdout
    assert list_stored_rows(config) == [0, 1, 2, 3, 5, 6, 7, 8, 9, 11, 10]


@pytest.mark.parametrize("option", ["--source=drive", "--equal-rows=store"])
def test_declared_file_starts_no_new_recording(config, option):
    ingest_rows(slice(10), option)

    assert ingest_rows(slice(10, 20), option).exit_code == 2
    assert list_stored_rows(config) == list(range(10))


def test_set_of_arrays_keeps_its_source_when_it_gains_a_file_that_sorts_first(config, tmp_path):
    (tmp_path / "added").mkdir()
    for path, array in {"position": POSITIONS, "beam": BEAMS, "added/radar": SAMPLES.inputs["radar"]}.items():
        np.save(path, array)
    run_ingest("position.npy", "beam.npy")

    assert "200 stored samples gained" in run_ingest("position.npy", "beam.npy", "added/radar.npy").stderr
