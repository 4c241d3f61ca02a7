"""An output whose labels have stopped keeps its rows, as a task does."""

from unittest.mock import Mock

import numpy as np

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.loading import MAX_LOADED_ROWS, load_training_samples
from sheafmesh.model.embeddings import remove_outdated_labels, select_head_rows
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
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
    repeat_ranks, sequences = buffer.get_rows().repeat_ranks, buffer.get_rows().sequences
    rows = select_head_rows(get_tasks(CONFIG), sensors, labels, repeat_ranks, sequences)["blockage"]
    assert np.isfinite(labels["blockage"][rows, 0]).sum() == 200


def test_partial_sweeps_train_like_full_ones_whichever_beams_they_have_measured():
    rng, row_count, tasks = np.random.default_rng(0), 9000, get_tasks(CONFIG)
    powers = rng.random((row_count, tasks["beam"].label_size), np.float32)
    is_measured = rng.random(powers.shape) < np.linspace(0.05, 1, powers.shape[1])
    sensors = {"position": Mock(cost=Mock(flops=1e9), is_usable=np.ones(row_count, np.bool_))}
    batch_rows, head_rows = [], []
    for labels in (powers, np.where(is_measured | (np.arange(powers.shape[1]) > 1), powers, np.nan)):
        buffer = SampleBuffer(CONFIG)
        buffer.add_samples(SampleBatch({"position": np.random.default_rng(1).random((row_count, 2))}, {"beam": labels}))
        rows = buffer.get_rows()
        sensors["position"].is_usable = np.ones(len(rows.keys), np.bool_)
        np.testing.assert_array_equal(
            remove_outdated_labels(tasks, sensors, rows).samples.labels["beam"], rows.samples.labels["beam"]
        )
        batch_rows.append(rows.sequences)
        head_rows.append(
            select_head_rows(tasks, sensors, {"beam": rows.samples.labels["beam"]}, rows.repeat_ranks, rows.sequences)[
                "beam"
            ]
        )
    np.testing.assert_array_equal(*batch_rows)
    np.testing.assert_array_equal(*head_rows)
