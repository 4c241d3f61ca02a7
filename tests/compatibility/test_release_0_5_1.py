"""A fleet of release 0.5.1, commit 139a2c3a, passes the checks of release 0.5.0. Never regenerate its archive."""

import json
import shutil

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.migrations.database import open_store
from tests.compatibility import samples
from tests.compatibility.test_release_0_5_0 import (
    root,
    test_applied_manifest_still_replaces_the_files,
    test_backup_replaces_the_data_directory,
    test_fleet_directory_publishes_to_a_node_that_keeps_the_earlier_changes,
    test_model_of_an_open_canary_or_a_pin_is_unchanged,
    test_node_keeps_its_rollout_and_its_pin,
    test_repeated_ingest_undoes_no_correction,
    test_samples_and_model_are_unchanged,
)

__all__ = [
    "root",
    "test_applied_manifest_still_replaces_the_files",
    "test_backup_replaces_the_data_directory",
    "test_fleet_directory_publishes_to_a_node_that_keeps_the_earlier_changes",
    "test_model_of_an_open_canary_or_a_pin_is_unchanged",
    "test_node_keeps_its_rollout_and_its_pin",
    "test_repeated_ingest_undoes_no_correction",
    "test_samples_and_model_are_unchanged",
]


@pytest.fixture
def release():
    return "0.5.1"


def test_corrections_file_applies_to_a_backup_from_before_the_corrections(root):
    config = load_node_config(root / "corrected" / "roof" / "node.toml")
    shutil.rmtree(config.data_directory)
    shutil.move(root / "backup" / "data", config.data_directory)

    with open_store(config) as store:
        store.attach_corrections(root / "corrected" / "roof" / "identity.key.corrections")
        sample_ids, labels = store.load_sample_ids(), store.load_samples().labels

    backup_ids = json.loads((root / "backup" / "expected.json").read_text())["sample_ids"]
    # `create_fleet.interrupt_deletion` wrote only to the database that the backup replaces.
    remaining_rows = np.delete(np.arange(len(backup_ids)), samples.DELETED_ROWS)
    expected = samples.load_node_arrays("roof")
    expected["beam"][samples.REPLACED_BEAM_ROWS] = np.eye(samples.BEAM_COUNT)[0]
    expected["blockage"][samples.REMOVED_BLOCKAGE_ROWS] = np.nan
    assert sample_ids == [backup_ids[row] for row in remaining_rows]
    np.testing.assert_equal(labels["beam"].argmax(axis=1), expected["beam"][remaining_rows].argmax(axis=1))
    np.testing.assert_equal(labels["blockage"], expected["blockage"][remaining_rows])
