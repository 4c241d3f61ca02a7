"""A declared `power_unit` applies to every row of a user, and never to the labels that a node has converted."""

from contextlib import nullcontext

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from sheafmesh.cli import app, ingest, samples
from sheafmesh.config import InputError
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.runtime.samples.batches import convert_samples
from tests.runtime.support import NodeProcess, build_config
from tests.storage.test_power_unit_change import build_unit_config

CONFIG = build_unit_config("db")
DECIBELS = np.array([[0, 1, 0.5, 0], [20, 30, np.nan, 10], [-70, -60, -80, -90], [3, 2, 1, 0], [5, 6, 7, 8]])
LABELS = 10 ** ((DECIBELS - np.nanmax(DECIBELS, axis=1, keepdims=True)) / 10)


def convert_powers(powers, **arrays):
    return convert_samples(CONFIG, {"position": np.ones((len(powers), 2)), "beam": powers, **arrays}).labels["beam"]


@pytest.mark.parametrize("row_count", [1, 5])
def test_row_with_a_maximum_of_one_is_in_the_declared_unit_if_its_marker_says_so(row_count):
    labels = convert_powers(DECIBELS[:row_count], **{"beam:is_normalized": np.zeros(row_count, np.bool_)})
    np.testing.assert_allclose(labels, LABELS[:row_count], rtol=1e-5)


def test_row_that_is_the_same_label_in_either_unit_needs_no_marker():
    powers = np.array([[1, np.nan, np.nan, np.nan], [1, 1, 1, 1]])
    np.testing.assert_equal(convert_powers(powers), convert_powers(powers - 60))


def test_marker_selects_the_stored_labels():
    marker = np.arange(5) % 2 == 0
    labels = convert_powers(np.where(marker[:, None], LABELS, DECIBELS), **{"beam:is_normalized": marker})
    np.testing.assert_allclose(labels, LABELS, rtol=1e-5)


@pytest.mark.parametrize(
    ("powers", "arrays", "message"),
    [
        (LABELS, {}, "add the boolean array beam:is_normalized"),
        (LABELS[2:3], {}, "row 0: .* add the boolean array beam:is_normalized"),
        (np.r_[DECIBELS[2:], LABELS[2:]], {}, "row 3: .* add the boolean array beam:is_normalized"),
        (DECIBELS, {"beam:is_normalized": np.ones(5, np.bool_)}, "row 1: got 30, .* to false"),
        (LABELS, {"beam:is_normalized": np.ones(5)}, "got float64 .* expected booleans"),
    ],
)
def test_missing_or_wrong_marker_is_refused(powers, arrays, message):
    with pytest.raises(InputError, match=message):
        convert_powers(powers, **arrays)


@pytest.mark.parametrize("is_running", [False, True])
def test_commands_convert_powers_once(tmp_path, monkeypatch, is_running):
    config = replace(build_config(tmp_path), fleet=CONFIG.fleet, tasks=CONFIG.tasks)
    for module in (ingest, samples):
        monkeypatch.setattr(module, "load_node_config", lambda _: config)

    def run_and_check(expected, command, *arguments):
        arguments = [*command.split(), "node.toml", *map(str, arguments)]
        assert CliRunner().invoke(app, arguments, catch_exceptions=False).exit_code == 0
        with open_store_reader(config) as reader:
            np.testing.assert_allclose(reader.load_samples().labels["beam"], expected, rtol=1e-5)

    np.savez(path := tmp_path / "a.npz", id=np.arange(5), position=np.eye(5, 2), beam=DECIBELS + 2)
    np.savez(reversed_path := tmp_path / "b.npz", id=np.arange(5), beam=DECIBELS[::-1] + 2)
    with NodeProcess(config) if is_running else nullcontext():
        run_and_check(LABELS, "ingest", path)
        run_and_check(LABELS, "samples export", "--output", export_path := tmp_path / "export.npz")
        run_and_check(LABELS, "ingest", export_path, "--id-column", "id")
        run_and_check(LABELS[::-1], "samples relabel", reversed_path)
        np.savez(path, **{name: array[:1] for name, array in np.load(export_path).items()})
        run_and_check([LABELS[0], *LABELS[-2::-1]], "samples relabel", path)
