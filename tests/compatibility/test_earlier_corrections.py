"""The deletions and relabellings of earlier releases hold, including a deletion that was interrupted."""

import tarfile
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition, load_node_config
from sheafmesh.migrations.database import open_store, open_store_reader
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.sources import Source
from tests.compatibility import samples
from tests.storage.old_formats import (
    validate_repeated_samples,
)

# The archive, the directory in it, and the deleted rows.
STORES = {
    "0.1.0 corrected by 0.2.0": ("corrected-by-0.2.0", "0.1.0", np.r_[samples.DELETED_ROWS]),
    "0.2.0": ("corrected-by-0.2.0", "0.2.0", np.r_[samples.DELETED_ROWS]),
    "0.3.0": ("release-0.3.0", "corrected", np.r_[samples.DELETED_ROWS, samples.PENDING_ROWS]),
    "0.4.0": ("release-0.4.0", "corrected", np.r_[samples.DELETED_ROWS, samples.PENDING_ROWS]),
}


@pytest.fixture(params=samples.CORRECTED_NODE_IDS)
def node_id(request):
    return request.param


@pytest.fixture(params=STORES)
def corrected_node(request, node_id, tmp_path):
    """The node's configuration, and the indices of its remaining rows."""
    name, directory, deleted_rows = STORES[request.param]
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return load_node_config(tmp_path / directory / node_id / "node.toml"), np.delete(np.arange(120), deleted_rows)


def ingest_and_check(config, remaining_rows, tasks):
    arrays = samples.load_node_arrays(config.id) | {"speed": np.ones(120)}
    fleet = replace(config.fleet, tasks={**config.fleet.tasks, "speed": TaskDefinition(factory="regression")})
    arrays = {name: array for name, array in arrays.items() if name in tasks or name not in fleet.tasks}
    config = replace(config, fleet=fleet, tasks=tasks)
    sample_ids, batch = validate_repeated_samples(config, arrays)
    with open_store(config) as store:
        assert store.add_samples(sample_ids, batch).sample_count == len(remaining_rows)
        stored = store.load_samples()
    batch.labels["beam"][samples.REPLACED_BEAM_ROWS] = np.eye(samples.BEAM_COUNT)[0]
    if "blockage" in tasks:
        batch.labels["blockage"][samples.REMOVED_BLOCKAGE_ROWS] = np.nan
    for task, labels in batch.labels.items():
        np.testing.assert_allclose(stored.labels[task], labels[remaining_rows], rtol=1e-6)


def test_reader_lists_no_deleted_sample(corrected_node):
    config, remaining_rows = corrected_node
    with open_store_reader(config) as reader:
        assert len(reader.load_sample_ids()) == len(reader.load_samples()) == len(remaining_rows)


@pytest.mark.parametrize("first_tasks", [("beam", "blockage"), ("beam", "blockage", "speed")])
def test_repeated_ingests_undo_no_correction(corrected_node, first_tasks):
    for tasks in (first_tasks, ("beam",), ("beam", "blockage", "speed")):
        ingest_and_check(*corrected_node, tasks)


@pytest.mark.parametrize("node_id", ["roof"])
def test_first_ingest_without_a_removed_task_undoes_no_correction(corrected_node):
    ingest_and_check(*corrected_node, ("beam",))


@pytest.mark.parametrize("node_id", ["pole"])
@pytest.mark.parametrize("corrected_node", list(STORES)[:-1], indirect=True)
def test_file_without_ids_is_refused_until_it_has_been_ingested_with_its_removed_task(corrected_node):
    with pytest.raises(AmbiguousSampleError, match=r"row 15: .* blockage"):
        ingest_and_check(*corrected_node, ("beam",))
    for tasks in (("beam", "blockage"), ("beam",)):
        ingest_and_check(*corrected_node, tasks)
    assert count_added(corrected_node[0], samples.load_test_arrays(50), array_count=3) == 50


def count_added(config, arrays, array_count, source=None):
    """The fourth array is the task `blockage`."""
    with open_store(config) as store:
        return len(store.add_samples(*validate_samples(config, dict(list(arrays.items())[:array_count]), source)).added)


@pytest.mark.parametrize("node_id", ["pole"])
@pytest.mark.parametrize(("array_count", "source"), [(4, None), (3, Source("new", equal_rows="store"))])
def test_new_file_needs_a_declaration_only_without_a_removed_task(corrected_node, array_count, source):
    assert count_added(corrected_node[0], samples.load_test_arrays(50), array_count, source) == 50


@pytest.mark.parametrize("node_id", ["pole"])
@pytest.mark.parametrize("array_count", [3, 4])
def test_wholly_deleted_file_is_refused(corrected_node, array_count):
    arrays = {name: array[samples.DELETED_ROWS] for name, array in samples.load_node_arrays("pole").items()}
    with pytest.raises(AmbiguousSampleError, match="--equal-rows=skip"):
        count_added(corrected_node[0], arrays, array_count)


def test_deleted_samples_can_be_restored(corrected_node):
    config, _ = corrected_node
    sample_ids, batch = validate_repeated_samples(config, samples.load_node_arrays(config.id))
    with open_store(config) as store:
        store.add_samples(sample_ids, batch, restores_deleted=True)
        assert not store.continue_deletion()
        assert store.add_samples(sample_ids, batch).sample_count == len(store.load_samples()) == 120
