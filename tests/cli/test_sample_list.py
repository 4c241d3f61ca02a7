"""`samples list` shows labels in the order of the present classes."""

import json
from contextlib import nullcontext

import pytest
from typer.testing import CliRunner

from sheafmesh.cli import app, samples
from tests.runtime.support import NodeProcess, build_config
from tests.storage.test_repeated_ingest import build_class_config
from tests.storage.test_unchanged_labels import add_labels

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
