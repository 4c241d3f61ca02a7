"""Positive powers in dB that were stored as linear ones are corrected by a relabelling, never by an ingest."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.errors import AmbiguousSampleError, SampleConflictError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleSelection
from tests.storage.test_repeated_ingest import OTHER_BEAM, delete_rows
from tests.support import CONFIG


def build_unit_config(power_unit):
    tasks = {"beam": TaskDefinition(arguments={"power_unit": power_unit})}
    return replace(CONFIG, fleet=replace(CONFIG.fleet, tasks=tasks), tasks=("beam",))


@pytest.mark.parametrize("ids", [{}, {"id": np.arange(6)}], ids=["derived ids", "given ids"])
def test_ingest_under_db_is_refused_and_undoes_no_correction(ids):
    rng, store = np.random.default_rng(0), MemoryStore()
    arrays = {"position": rng.random((6, 2)), "beam": rng.uniform(10, 30, (6, 4)), **ids}
    store.add_samples(*validate_samples(build_unit_config("linear"), arrays))
    delete_rows(store, slice(2))
    store.relabel_samples(store.load_sample_ids()[:1], {"beam": OTHER_BEAM})
    config = build_unit_config("db")
    samples = validate_samples(config, arrays)
    expected = store.load_samples().labels["beam"]
    with pytest.raises(SampleConflictError if ids else AmbiguousSampleError):
        store.add_samples(*samples)
    np.testing.assert_array_equal(store.load_samples().labels["beam"], expected)
    store.relabel_samples(store.load_sample_ids()[1:], {"beam": samples[1].labels["beam"][3:]})
    np.testing.assert_array_equal(store.load_samples().labels["beam"], [*OTHER_BEAM, *samples[1].labels["beam"][3:]])


@pytest.mark.parametrize("ids", [{}, {"id": np.arange(6)}], ids=["no ids", "given ids"])
def test_deleting_and_ingesting_again_stores_each_row_once_in_the_new_unit(ids):
    rng, store = np.random.default_rng(0), MemoryStore()
    arrays = {"position": rng.random((6, 2)), "beam": rng.uniform(10, 30, (6, 4)), **ids}
    store.add_samples(*validate_samples(build_unit_config("linear"), arrays))
    store.delete_samples(SampleSelection())
    source = None if ids else Source("drive in dB", equal_rows="store")
    keys, batch = validate_samples(build_unit_config("db"), arrays, source)
    for _ in range(2):
        store.add_samples(keys, batch, restores_deleted=bool(ids))
        np.testing.assert_array_equal(store.load_samples().labels["beam"], batch.labels["beam"])
