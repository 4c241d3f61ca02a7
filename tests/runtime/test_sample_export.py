"""A node reads its own export again, and an unedited one changes nothing."""

import io

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.runtime.samples import batches
from sheafmesh.runtime.samples.archives import read_npz, write_npz
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.storage.test_sample_identity import FULL_BATCH, GIVEN_IDS, select_arrays
from tests.support import CONFIG


def test_labels_of_two_sizes_are_not_padded():
    store = MemoryStore()
    store.add_samples(GIVEN_IDS, FULL_BATCH)
    store.add_samples(["new"], SampleBatch(FULL_BATCH.select_rows([0]).inputs, {"beam": np.ones((1, 8), np.float32)}))
    with pytest.raises(StorageError, match="beam has labels of 4 to 8 values"):
        store.export_samples(SampleSelection())


@pytest.mark.parametrize("names", [FULL_BATCH.array_names, ("position", "blockage"), ("radar", "beam")])
def test_export_fits_a_node_that_lost_a_sensor_and_a_task(names):
    config, store = replace(CONFIG, sensors=("position",), tasks=("beam",)), MemoryStore()
    store.add_samples(GIVEN_IDS, select_arrays(*names))
    body = batches.encode_export(config, *store.export_samples(SampleSelection(), array_names=("position", "beam")))

    assert store.add_samples(*batches.decode_samples(config, body)).duplicate_count == len(GIVEN_IDS)
    assert store.relabel_samples(*batches.decode_labels(config, body)) == 0


def test_arrays_may_have_the_names_of_numpy_parameters():
    write_npz(buffer := io.BytesIO(), {"file": np.arange(2), "allow_pickle": np.arange(2)})
    assert list(read_npz(buffer)) == ["file", "allow_pickle"]
