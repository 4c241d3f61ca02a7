"""Labels that a new node stores under an enrolled list of classes outlast the manifests before its publication."""

from pathlib import Path

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
from sheafmesh.storage.types import SampleBatch
from tests.control.test_class_histories import install_labelled_nodes, list_label_names, set_classes

APPENDED_CLASSES, DRAFT_CLASSES = ["car", "van", "bus"], ["car", "van", "coach"]


def install_draft(fleet, first_classes, published_classes):
    """Publish `published_classes`, and install node d with one sample of each of `DRAFT_CLASSES`."""
    set_classes(fleet, first_classes)
    install_labelled_nodes(fleet)
    set_classes(fleet, published_classes)
    fleet.publish_fleet()
    fleet.set_row("d", neighbours="c", tasks="vehicle")
    enroll_classes(fleet, DRAFT_CLASSES)
    readings = np.arange(3, dtype=np.float32).repeat(2).reshape(3, 2)
    with open_store(load_node_config("d/node.toml")) as store:
        store.add_samples(list("xyz"), SampleBatch({"position": readings}, {"vehicle": np.eye(3, dtype=np.float32)}))


def enroll_classes(fleet, classes):
    set_classes(fleet, classes)
    fleet.enroll_nodes()
    fleet.install_nodes("d")


@pytest.mark.parametrize("is_trial_reverted", [False, True])
@pytest.mark.parametrize(
    "class_lists", [(APPENDED_CLASSES[:2], APPENDED_CLASSES), (APPENDED_CLASSES, APPENDED_CLASSES[:2])]
)
def test_labels_of_an_enrolled_draft_outlast_the_earlier_manifest(offline_fleet, class_lists, is_trial_reverted):
    install_draft(fleet := offline_fleet, *class_lists)
    path = Path("d/node.toml").absolute()
    trials = OverlayTrials(load_node_config(path), path)
    trials.begin_trial(fleet.get_overlay("d"), True)
    assert list_label_names(load_node_config(path)) == dict(enumerate(class_lists[1]))
    if is_trial_reverted:
        trials.revert_trial("the trial failed")
        assert list_label_names(load_node_config(path)) == dict(enumerate(DRAFT_CLASSES))

    fleet.publish_fleet()
    assert list_label_names(fleet.get_config("d")) == dict(enumerate(DRAFT_CLASSES))


@pytest.mark.parametrize("classes", [["car", "van", "minibus"], APPENDED_CLASSES, [*DRAFT_CLASSES, "tram"]])
def test_labels_of_an_enrolled_draft_follow_the_next_enrolled_list(offline_fleet, classes):
    install_draft(fleet := offline_fleet, APPENDED_CLASSES[:2], APPENDED_CLASSES)
    expected = dict(enumerate(DRAFT_CLASSES if "coach" in classes else classes))
    enroll_classes(fleet, classes)
    assert list_label_names(load_node_config("d/node.toml")) == expected
    assert list_label_names(fleet.get_config("d")) == dict(enumerate(APPENDED_CLASSES))

    fleet.publish_fleet()
    assert list_label_names(fleet.get_config("d")) == expected
