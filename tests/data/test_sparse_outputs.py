"""A restart keeps the older rows of an output that has few recent labels."""

import numpy as np

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.loading import MAX_LOADED_ROWS, load_training_samples
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch
from tests.support import CONFIG


def test_few_recent_labels_do_not_hide_the_older_ones():
    row_count = MAX_LOADED_ROWS + 1000
    labels = np.zeros((row_count, 8), np.float32)
    labels[300:-2, 0] = labels[600:, 1] = np.nan
    store, buffer = MemoryStore(), SampleBuffer(CONFIG)
    batch = SampleBatch({"position": np.random.default_rng(0).random((row_count, 2))}, {"blockage": labels})
    store.add_samples(list(map(str, range(row_count))), batch)

    buffer.add_samples(load_training_samples(CONFIG, store))

    assert np.isfinite(buffer.samples.labels["blockage"][:, :2]).sum(axis=0).tolist() == [302, 600]
