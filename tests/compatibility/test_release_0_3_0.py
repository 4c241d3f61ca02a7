"""A fleet that release 0.3.0 trained and corrected opens whole. Never regenerate its archive."""

import numpy as np
import pytest

from sheafmesh.config import load_node_config
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.disk import DiskStore
from tests.compatibility import samples
from tests.compatibility.test_release_0_1_0 import (
    test_repeated_ingest_adds_nothing,
    test_rows_with_a_new_task_are_the_samples_of_that_release,
    test_samples_and_model_are_unchanged,
    test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy,
)

__all__ = [
    "test_repeated_ingest_adds_nothing",
    "test_rows_with_a_new_task_are_the_samples_of_that_release",
    "test_samples_and_model_are_unchanged",
    "test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy",
]
REMAINING_ROWS = np.delete(np.arange(120), np.r_[samples.DELETED_ROWS, samples.PENDING_ROWS])


@pytest.fixture
def release():
    return "0.3.0"


@pytest.mark.parametrize("node_id", samples.CORRECTED_NODE_IDS)
def test_corrections_and_an_interrupted_deletion_survive_a_repeated_ingest(nodes, node_id, tmp_path):
    config = load_node_config(tmp_path / "corrected" / node_id / "node.toml")
    sample_ids, batch = validate_samples(config, samples.create_node_arrays(node_id))
    expected = {task: labels.copy() for task, labels in batch.labels.items()}
    expected["beam"][samples.REPLACED_BEAM_ROWS] = np.eye(samples.BEAM_COUNT)[0]
    expected["blockage"][samples.REMOVED_BLOCKAGE_ROWS] = np.nan
    with DiskStore(config) as store:
        receipt = store.add_samples(sample_ids, batch)

        assert (receipt.sample_count, receipt.previously_deleted_count, receipt.duplicate_count) == (80, 50, 70)
        assert store.load_sample_ids() == [sample_ids[index] for index in REMAINING_ROWS]
        for task, labels in expected.items():
            np.testing.assert_array_equal(store.load_samples().labels[task], labels[REMAINING_ROWS])
