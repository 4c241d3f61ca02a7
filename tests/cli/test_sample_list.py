"""`samples list` shows labels in the order of the present classes."""

import json
from contextlib import closing, nullcontext

import numpy as np
import pytest
from typer.testing import CliRunner

from sheafmesh.cli import app, samples
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.samples.batches import convert_samples
from tests.runtime.support import NodeProcess, build_config
from tests.storage.test_repeated_ingest import build_class_config
from tests.storage.test_unchanged_labels import add_labels
from tests.tasks.test_beam_forecasts import build_forecast_config

NAMES = list("abcdefghij")


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(
    ("names", "expected_labels"),
    [(["new", *NAMES], ["argmax:1", "argmax:2"]), (NAMES[1:], ["unlisted:a", "argmax:0"])],
    ids=["inserted", "removed"],
)
def test_list_converts_a_label_of_an_earlier_size(tmp_path, monkeypatch, is_running, names, expected_labels):
    def build_node_config(classes):
        return build_config(tmp_path, fleet=build_class_config(tmp_path, classes).fleet, tasks=("kind",))

    def list_samples(*options):
        return CliRunner().invoke(app, ["samples", "list", "node.toml", *options], catch_exceptions=False).stdout

    add_labels(build_node_config(NAMES), ["a", "b"])
    config = build_node_config(names)
    monkeypatch.setattr(samples, "load_node_config", lambda _: config)
    with NodeProcess(config) if is_running else nullcontext():
        assert [line.partition("kind=")[2] for line in list_samples().splitlines()[1:]] == expected_labels
        assert json.loads(list_samples("--json"))["samples"][1]["labels"]["kind"] == [name == "b" for name in names]


def test_list_shows_the_best_beam_of_each_horizon(tmp_path, monkeypatch):
    forecast_config = build_forecast_config()
    config = build_config(tmp_path, fleet=forecast_config.fleet, sensors=("position",), tasks=("beam",))
    arrays = {"position": np.ones((1, 2)), "beam": np.array([[[-61, -60, -70, -70], [np.nan] * 4]])}
    with closing(open_store(config)) as store:
        store.add_samples(["a"], convert_samples(config, arrays), config.settings.storage)
    monkeypatch.setattr(samples, "load_node_config", lambda _: config)

    assert CliRunner().invoke(app, ["samples", "list", "node.toml"]).stdout.endswith("beam=argmax:1,nan\n")
