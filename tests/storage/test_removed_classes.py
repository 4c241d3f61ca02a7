"""A relabelling outlasts a restore or a wipe that happens while its class is removed."""

import pytest

from sheafmesh.runtime.backup import write_backup
from sheafmesh.runtime.daemon.record_file import get_external_path
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleSelection
from tests.storage.test_corrections import restore_backup, wipe_store
from tests.storage.test_repeated_ingest import build_class_config
from tests.storage.test_restored_classes import (
    FIRST_NAMES,
    REORDERED_NAMES,
    add_labels,
    load_class_indices,
    publish_classes,
    relabel_sample,
)

LISTS_WITHOUT_BUS = [("car", "van"), ("van", "car"), ("car", "tram", "van"), ("van", "tram", "bike", "car")]
ROW_LABELS = ["car", "van"]


def load_class_names(config):
    load_class_indices(config)
    with open_reader(config.data_directory) as reader:
        names = {len(item.names): item.names for item in reader.load_manifest().class_lists["kind"]}
        labels = [item.labels.get("kind") for item in reader.list_samples(SampleSelection())]
    return [None if label is None else names[len(label)][label.argmax()] for label in labels]


def remove_bus(config, names):
    """Publish a list without the class, and then the classes `names`."""
    for published_names in (("car", "van"), names):
        load_class_indices(config := publish_classes(config, published_names))
    return config


@pytest.fixture
def config(tmp_path):
    config = publish_classes(build_class_config(tmp_path / "data", list(FIRST_NAMES)), FIRST_NAMES)
    add_labels(config, ROW_LABELS)
    write_backup(config, tmp_path / "backup")
    return config


@pytest.mark.parametrize("names", LISTS_WITHOUT_BUS)
@pytest.mark.parametrize("lose_store", [restore_backup, wipe_store])
def test_relabelling_to_a_removed_class_returns_with_that_class(config, lose_store, names):
    relabel_sample(config, 0, "bus")
    lose_store(config := remove_bus(config, names))
    add_labels(config, ROW_LABELS)
    config = publish_classes(config, (*names, "bus"))
    for _ in range(2):
        add_labels(config, ROW_LABELS)
        assert load_class_names(config) == ["bus", "van"]
        wipe_store(config)


@pytest.mark.parametrize("names", LISTS_WITHOUT_BUS)
def test_backup_gets_the_relabelling_of_a_replaced_machine_to_a_removed_class(config, names):
    wipe_store(config := publish_classes(config, REORDERED_NAMES))
    get_external_path(config, "corrections").unlink()
    add_labels(config, ROW_LABELS)
    relabel_sample(config, 0, "bus")
    restore_backup(config := remove_bus(config, names))
    load_class_indices(config)
    add_labels(config := publish_classes(config, (*names, "bus")), ROW_LABELS)
    assert load_class_names(config) == ["bus", "van"]


@pytest.mark.parametrize("is_published", [False, True])
def test_added_class_takes_no_labels_of_a_removed_one_if_an_earlier_list_had_its_size(tmp_path, is_published):
    config = build_class_config(tmp_path / "data", ["car", "bus"])
    for names in (("car", "bus"), ("car", "bus", "van"), ("bus", "tram")):
        config = publish_classes(config, names) if is_published else build_class_config(tmp_path / "data", list(names))
        if names == ("car", "bus"):
            add_labels(config, ["car", "bus"])
        assert load_class_names(config) == ["car", "bus"]
