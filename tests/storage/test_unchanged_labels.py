"""A relabelling withdraws no label that keeps its class, after the number of classes has changed."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.data.loading import load_training_samples
from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.samples.batches import validate_labels, validate_samples
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleBatch
from tests.storage.test_corrections import restore_backup
from tests.storage.test_repeated_ingest import build_class_config

FIRST_NAMES = ("car", "bus", "van")


def add_labels(config, labels):
    arrays = {
        "id": np.arange(len(labels)),
        "position": np.c_[: len(labels), : len(labels)],
        config.tasks[0]: np.array(labels),
    }
    with open_node(config) as node:
        node.add_samples(*validate_samples(config, arrays))


def change_classes(config, names):
    return build_class_config(config.data_directory, list(names))


def relabel_all(config, labels):
    """Return the numbers of the changed samples, and of all withdrawn ones."""
    with open_node(config) as node, open_reader(config.data_directory) as reader:
        changed_count = node.relabel_samples(reader.load_sample_ids(), {config.tasks[0]: np.array(labels)})
        return changed_count, reader.load_manifest().withdrawn_sample_count


def load_training_classes(config):
    with open_node(config), open_reader(config.data_directory, config) as reader:
        return load_training_samples(config, reader).labels[config.tasks[0]].argmax(axis=1).tolist()


@pytest.fixture
def config(tmp_path):
    config = build_class_config(tmp_path / "data", list(FIRST_NAMES))
    add_labels(config, ["car", "bus", "van"])
    return config


@pytest.mark.parametrize(
    ("names", "labels"),
    [
        (("car", "bus", "van", "tram"), ["car", "tram", "van"]),
        (("tram", "van", "bus", "car"), ["car", "tram", "van"]),
        (("car", "van"), ["car", "car", "van"]),
    ],
)
def test_table_of_all_samples_withdraws_only_the_label_of_another_class(config, tmp_path, names, labels):
    write_backup(config, tmp_path / "backup")
    config = change_classes(config, names)
    assert [relabel_all(config, labels) for _ in range(2)] == [(1, 1), (0, 1)]
    assert load_training_classes(config) == list(map(names.index, labels))
    restore_backup(config)
    assert relabel_all(config, labels) == (0, 1)


def test_label_of_the_same_class_needs_no_space(config):
    with DiskStore(config := change_classes(config, (*FIRST_NAMES, "tram"))) as store:
        arrays = {"id": np.array(store.load_sample_ids()), "kind": np.array(FIRST_NAMES)}
        assert store.measure_relabelling(*validate_labels(config, arrays)) == 0


@pytest.mark.parametrize(
    ("factory", "task_name", "changed_count"), [("classification", "kind", 1), ("beam", "beam", 3)]
)
def test_repeated_index_without_a_name_trains_and_is_not_withdrawn(tmp_path, factory, task_name, changed_count):
    def build_config(count):
        config = build_class_config(tmp_path / "data", [])
        task = TaskDefinition(factory=factory, arguments={"beam_count" if factory == "beam" else "class_count": count})
        return replace(config, fleet=replace(config.fleet, tasks={task_name: task}), tasks=(task_name,))

    add_labels(build_config(3), [0, 1, 2])
    assert relabel_all(config := build_config(4), [0, 3, 2]) == (changed_count, 1)
    assert load_training_classes(config) == [0, 3, 2]


@pytest.mark.parametrize(
    ("label", "withdrawn_count"),
    [([1, 0, 1], 0), ([1, 0, np.nan], 0), ([0, 0, 1], 1), ([np.nan, 0, 1], 1), ([np.nan] * 3, 1)],
)
def test_relabelling_that_only_fills_missing_values_withdraws_nothing(label, withdrawn_count):
    store, partial_labels = MemoryStore(), {"blockage": np.array([[1, np.nan, np.nan]], np.float32)}
    store.add_samples(["frame"], SampleBatch({"position": np.ones((1, 2), np.float32)}, partial_labels))
    assert store.relabel_samples(["frame"], {"blockage": np.array([label], np.float32)}) == 1
    assert store.manifest.withdrawn_sample_count == withdrawn_count
