"""A label that names one part of a merged class trains as that part after a split."""

import io
from contextlib import nullcontext

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.cli import ingest as ingest_command
from sheafmesh.cli import samples as samples_commands
from sheafmesh.config import InputError, TaskDefinition
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.runtime.http.feedback import _convert_feedback
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import decode_samples, encode_export, validate_samples
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.runtime.support import NodeProcess, build_config
from tests.storage import test_repeated_ingest

CLASSES = ["car", "bus", "van"]


def build_class_config(directory, classes):
    """It has a free address, at which no other test's node answers."""
    fleet = test_repeated_ingest.build_class_config(directory, classes).fleet
    return build_config(directory, fleet=fleet, tasks=("kind",))


def merge_classes(config, name="large"):
    arguments = {"classes": ["car", name], "class_ids": {name: ["bus", "van"]}}
    tasks = {"kind": TaskDefinition(factory="classification", arguments=arguments)}
    return replace(config, fleet=replace(config.fleet, tasks=tasks))


def list_trained_classes(config):
    with open_store_reader(config) as reader:
        labels = [item.labels.get("kind") for item in reader.list_samples(SampleSelection())]
    return " ".join("-" if label is None else CLASSES[label.argmax()] for label in labels)


def build_arrays(labels):
    return {"id": np.arange(len(labels)), "position": np.ones((len(labels), 2)), "kind": np.array(labels)}


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
def test_commands_keep_the_named_class(tmp_path, monkeypatch, is_running):
    merged_config = merge_classes(config := build_class_config(tmp_path, CLASSES))
    for module in (samples_commands, ingest_command):
        monkeypatch.setattr(module, "load_node_config", lambda _: merged_config)
    rows = [
        f"{index},{index},0,{name}\n" for index, name in enumerate(["car", " Van", "bus", "large", "1", "car", "bus"])
    ]
    (path := tmp_path / "log.csv").write_text("id,position_0,position_1,kind\n" + "".join(rows))

    with NodeProcess(merged_config) if is_running else nullcontext():
        for arguments in (f"ingest node.toml {path}", "samples relabel node.toml --id=5 --id=2 --label=kind=van"):
            assert CliRunner().invoke(app, arguments).exit_code == 0

    assert list_trained_classes(config) == "car van van - - van bus"


def test_name_of_the_merged_class_stands_for_all_its_parts(tmp_path):
    merged_config = merge_classes(config := build_class_config(tmp_path, CLASSES), name="bus")
    with open_node(merged_config) as node:
        node.add_samples(*validate_samples(merged_config, build_arrays(["bus", "van"])))

    assert list_trained_classes(config) == "- van"


def test_earlier_export_keeps_its_classes(tmp_path):
    merged_config = merge_classes(config := build_class_config(tmp_path, CLASSES))
    labels = np.array([*np.eye(3), [0, 0.5, 0.5]], np.float32)
    body = encode_export(config, list("abcd"), SampleBatch({"position": np.ones((4, 2))}, {"kind": labels}))
    with open_node(merged_config) as node:
        node.add_samples(*decode_samples(merged_config, body))

    assert list_trained_classes(config) == "car bus van -"


def test_feedback_keeps_the_named_class(tmp_path):
    merged_config = merge_classes(config := build_class_config(tmp_path, CLASSES))
    batch = _convert_feedback(merged_config, {"position": np.ones((3, 2))}, {"kind": [0, "van", 1]}, {})
    with open_node(merged_config) as node:
        node.add_samples(list("abc"), batch)

    assert list_trained_classes(config) == "car van -"


def test_id_of_another_class_changes_no_label(tmp_path):
    merged_config = merge_classes(config := build_class_config(tmp_path, CLASSES))
    np.savez(file := io.BytesIO(), **build_arrays([0, 1, 1]), **{"kind:class_id": ["van", "car", "tram"]})
    with open_node(merged_config) as node:
        node.add_samples(*decode_samples(merged_config, file.getvalue()))

    assert list_trained_classes(config) == "car - -"
    with pytest.raises(InputError, match="kind:class_id: got int64"):
        validate_samples(merged_config, build_arrays([1]) | {"kind:class_id": np.array([1])})
