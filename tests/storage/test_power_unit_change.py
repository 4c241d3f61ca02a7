"""Positive powers in dB that were stored as linear ones are the same rows once `power_unit` is set."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.runtime.samples.batches import decode_samples, encode_samples, validate_samples
from sheafmesh.storage.memory import MemoryStore
from tests.storage.test_repeated_ingest import OTHER_BEAM, delete_rows
from tests.support import CONFIG


def build_unit_config(power_unit):
    tasks = {"beam": TaskDefinition(arguments={"power_unit": power_unit})}
    return replace(CONFIG, fleet=replace(CONFIG.fleet, tasks=tasks), tasks=("beam",))


@pytest.mark.parametrize("ids", [{}, {"id": np.arange(6)}], ids=["derived ids", "given ids"])
def test_ingest_under_db_converts_the_stored_labels_and_undoes_no_correction(ids):
    rng, store = np.random.default_rng(0), MemoryStore()
    arrays = {"position": rng.random((6, 2)), "beam": rng.uniform(10, 30, (6, 4)), **ids}
    store.add_samples(*validate_samples(build_unit_config("linear"), arrays))
    delete_rows(store, slice(2))
    store.relabel_samples(store.load_sample_ids()[:1], {"beam": OTHER_BEAM})
    config = build_unit_config("db")
    samples = validate_samples(config, arrays)
    for request in (decode_samples(config, encode_samples(*samples)), samples):
        assert store.add_samples(*request).previously_deleted_count == 3
        np.testing.assert_array_equal(
            store.load_samples().labels["beam"], [*OTHER_BEAM, *samples[1].labels["beam"][3:]]
        )
