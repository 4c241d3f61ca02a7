"""An output whose labels have stopped keeps its rows, as a task does."""

from unittest.mock import Mock

import numpy as np

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.loading import MAX_LOADED_ROWS, load_training_samples
from sheafmesh.model.embeddings import select_head_rows
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch
from tests.support import CONFIG


def test_output_without_recent_labels_reaches_the_head_after_a_restart():
    row_count = MAX_LOADED_ROWS + 500
    labels = np.zeros((row_count, 8), np.float32)
    labels[200:, 0] = np.nan
    store, buffer = MemoryStore(), SampleBuffer(CONFIG)
    batch = SampleBatch({"position": np.random.default_rng(0).random((row_count, 2))}, {"blockage": labels})
    store.add_samples(list(map(str, range(row_count))), batch)

    buffer.add_samples(load_training_samples(CONFIG, store))

    sensors, labels = (
        {"position": Mock(cost=Mock(flops=1.0), is_usable=np.ones(len(buffer.samples), np.bool_))},
        buffer.samples.labels,
    )
    rows = select_head_rows(sensors, labels, buffer.get_rows().repeat_ranks, buffer.get_rows().sequences)["blockage"]
    assert np.isfinite(labels["blockage"][rows, 0]).sum() == 200
