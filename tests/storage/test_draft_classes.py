"""A node starts with a list of classes that is published only after it has received an earlier one."""

import pytest

from tests.storage.test_repeated_ingest import build_class_config
from tests.storage.test_restored_classes import add_labels, publish_classes
from tests.storage.test_unchanged_labels import load_training_classes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-draft-renaming-loses-labels.md")
def test_labels_of_a_draft_outlast_the_manifest_before_its_renaming(tmp_path):
    draft = build_class_config(tmp_path / "data", ["car", "van", "coach"])
    add_labels(draft, ["car", "van", "coach"])
    config = publish_classes(publish_classes(draft, ("car", "van")), ("car", "van", "bus"))
    load_training_classes(config)

    assert load_training_classes(publish_classes(config, ("car", "van", "coach"))) == [0, 1, 2]
