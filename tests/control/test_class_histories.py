"""Stored labels keep their classes on a node that misses manifests."""

import random

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.data.loading import load_training_samples
from sheafmesh.migrations.database import open_store
from sheafmesh.storage.types import SampleBatch

FIRST_CLASSES = ["car", "bus", "bicycle"]


def set_classes(fleet, classes):
    fleet.edit_fleet(tasks={"vehicle": {"factory": "classification", "arguments": {"classes": classes}}})


def list_label_names(config):
    """Start the store, and return the class with which each of its samples trains, by that sample's reading."""
    classes = config.fleet.tasks["vehicle"].arguments["classes"]
    with open_store(config) as store:
        batch = load_training_samples(config, store)
    return {
        int(reading[0]): classes[label.argmax()]
        for reading, label in zip(batch.inputs.get("position", ()), batch.labels.get("vehicle", ()), strict=True)
        if np.isfinite(label).all()
    }


@pytest.fixture
def fleet(offline_fleet):
    """Each node has one sample of each of `FIRST_CLASSES`."""
    set_classes(offline_fleet, FIRST_CLASSES)
    for node_id, neighbours in zip("abc", ["", "a", "b"], strict=True):
        offline_fleet.set_row(node_id, neighbours=neighbours, group="test" * (node_id != "c"), tasks="vehicle")
    offline_fleet.enroll_nodes()
    offline_fleet.install_nodes()
    offline_fleet.client.config = load_node_config("a/node.toml")
    readings = np.arange(3, dtype=np.float32).repeat(2).reshape(3, 2)
    for node_id in "abc":
        with open_store(load_node_config(f"{node_id}/node.toml")) as store:
            store.add_samples(
                list("xyz"), SampleBatch({"position": readings}, {"vehicle": np.eye(3, dtype=np.float32)})
            )
    return offline_fleet


def test_class_that_is_added_after_a_missed_removal_gets_no_labels(fleet):
    for classes in (["car", "bus"], ["car", "bus", "tram"]):
        set_classes(fleet, classes)
        fleet.publish_fleet()

    assert "tram" not in list_label_names(fleet.get_config("b")).values()


def test_class_of_a_canary_after_a_missed_abort_gets_no_labels(fleet):
    set_classes(fleet, ["car", "bus"])
    fleet.publish_fleet()
    set_classes(fleet, FIRST_CLASSES)
    fleet.publish_fleet("--group test")
    assert len(list_label_names(fleet.get_config("b"))) == 3
    fleet.end_canary("abort")
    set_classes(fleet, ["car", "bus", "tram"])
    fleet.publish_fleet("--group test")

    assert "tram" not in list_label_names(fleet.get_config("b")).values()


@pytest.mark.parametrize("observed_ids", ["", "b", "c", "bc"])
def test_replaced_canary_renames_no_class(fleet, observed_ids):
    """Node b is in the canary's group, and c is not. Those of `observed_ids` apply each manifest."""
    for classes in (["car", "tram", "bicycle"], ["car", "bus", "tram"]):
        set_classes(fleet, classes)
        fleet.publish_fleet("--group test")
        for node_id in observed_ids:
            list_label_names(fleet.get_config(node_id))
    fleet.end_canary("promote")

    for node_id in "bc":
        assert list_label_names(fleet.get_config(node_id)) == {0: "car", 1: "bus", 2: "tram"}


@pytest.mark.parametrize("seed", range(12))
def test_labels_follow_their_classes_through_random_changes_that_a_node_misses(fleet, seed):
    rng, classes, expected = random.Random(seed), list(FIRST_CLASSES), dict(enumerate(FIRST_CLASSES))
    for step_index in range(6):
        kind = rng.choice(
            ["rename", "reorder", *["remove"] * 2 * (len(classes) > 2), *["add"] * 2 * (len(classes) < 4)]
        )
        index, name = rng.randrange(len(classes)), f"class{step_index}"
        if kind == "reorder":
            rng.shuffle(classes)
        elif kind == "add":
            classes.append(name)
        elif kind == "remove":
            del classes[index]
        else:
            expected = {key: name if item == classes[index] else item for key, item in expected.items()}
            classes[index] = name
        set_classes(fleet, classes)
        fleet.publish_fleet()
        for node_id in "ab" if step_index == 5 or rng.random() < 0.25 else "a":
            labels = list_label_names(fleet.get_config(node_id))
            assert labels.items() <= expected.items()
            assert labels == expected or set(classes) != set(expected.values())
