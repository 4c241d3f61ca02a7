"""A class that `enroll` has withdrawn is not the one that a later draft appends."""

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.migrations.database import open_store
from sheafmesh.storage.types import SampleBatch
from tests.control.test_class_histories import install_labelled_nodes, list_label_names, set_classes
from tests.control.test_enrolled_drafts import enroll_classes

PUBLISHED_CLASSES = ["car", "van", "bus"]


def test_next_draft_gets_no_labels_of_a_withdrawn_class(offline_fleet):
    set_classes(fleet := offline_fleet, PUBLISHED_CLASSES[::-1])
    install_labelled_nodes(fleet)
    set_classes(fleet, PUBLISHED_CLASSES)
    fleet.publish_fleet()
    fleet.set_row("d", neighbours="c", tasks="vehicle")
    enroll_classes(fleet, [*PUBLISHED_CLASSES, "tram"])
    readings = np.arange(4, dtype=np.float32).repeat(2).reshape(4, 2)
    with open_store(load_node_config("d/node.toml")) as store:
        store.add_samples(list("wxyz"), SampleBatch({"position": readings}, {"vehicle": np.eye(4, dtype=np.float32)}))

    for classes in (PUBLISHED_CLASSES, [*PUBLISHED_CLASSES, "bike"]):
        enroll_classes(fleet, classes)
        assert list_label_names(load_node_config("d/node.toml")) == dict(enumerate(PUBLISHED_CLASSES))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-missed-draft-renames-removed-class.md")
def test_store_that_missed_a_draft_does_not_rename_its_removed_class(offline_fleet):
    set_classes(fleet := offline_fleet, PUBLISHED_CLASSES[::-1])
    install_labelled_nodes(fleet)
    set_classes(fleet, PUBLISHED_CLASSES)
    fleet.publish_fleet()
    fleet.set_row("d", neighbours="c", tasks="vehicle")
    enroll_classes(fleet, PUBLISHED_CLASSES)
    readings = np.arange(3, dtype=np.float32).repeat(2).reshape(3, 2)
    with open_store(load_node_config("d/node.toml")) as store:
        store.add_samples(list("xyz"), SampleBatch({"position": readings}, {"vehicle": np.eye(3, dtype=np.float32)}))

    for classes in (["car", "bus"], ["car", "coach"]):
        enroll_classes(fleet, classes)

    assert list_label_names(load_node_config("d/node.toml")).get(PUBLISHED_CLASSES.index("van")) != "coach"
