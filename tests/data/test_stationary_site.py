"""On a site that does not change, no order of the rows, no unit of a label and no further row loses a class."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.embeddings import select_head_rows
from sheafmesh.model.fitting import load_sensor_rows
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from tests.data.support import build_config

CLASS_COUNT = 6
TASKS = {
    "vehicle": TaskDefinition(factory="classification", arguments={"class_count": CLASS_COUNT}),
    "rate": TaskDefinition(factory="regression"),
}
ORDERS = {
    "random": lambda rng, classes: rng.permutation(len(classes)),
    "by_class": lambda rng, classes: rng.permutation(CLASS_COUNT)[classes].argsort(kind="stable"),
    "two_recordings": lambda rng, classes: (classes >= CLASS_COUNT / 2).argsort(kind="stable"),
    "two_recordings_reversed": lambda rng, classes: (classes < CLASS_COUNT / 2).argsort(kind="stable"),
    "interleaved": lambda rng, classes: classes.argsort(kind="stable").reshape(2, -1).T.ravel(),
}


def create_site(seed):
    """Return a configuration, and readings whose magnitudes differ by up to 1,000 between their classes."""
    rng = np.random.default_rng(seed)
    config, row_count = build_config((size := int(rng.choice([2, 4, 32])),)), int(rng.choice([1200, 6000, 12000]))
    classes = rng.choice(CLASS_COUNT, row_count, p=rng.dirichlet(np.full(CLASS_COUNT, 4)))
    means = np.sort(10 ** rng.uniform(0, 3, CLASS_COUNT))[:, None] * rng.uniform(0.5, 1.5, (CLASS_COUNT, size))
    readings = means[classes] * rng.normal(1, 0.1, (row_count, size))
    labels = {"vehicle": np.eye(CLASS_COUNT, dtype=np.float32)[classes], "rate": rng.normal(5, 1, (row_count, 1))}
    config = replace(config, fleet=replace(config.fleet, tasks=TASKS), tasks=tuple(TASKS))
    return config, SampleBatch({"sensor": readings}, labels)


def iterate_head_sequences(config, samples):
    """Yield the row count so far and the sequences in the head of `vehicle`, after each of four batches."""
    buffer = SampleBuffer(config)
    for batch_rows in np.array_split(np.arange(len(samples)), 4):
        buffer.add_samples(samples.select_rows(batch_rows))
        rows = buffer.get_rows()
        sensors = load_sensor_rows(config, rows.samples)
        head_rows = select_head_rows(
            get_tasks(config), sensors, rows.samples.labels, rows.repeat_ranks, rows.sequences
        )["vehicle"]
        np.testing.assert_array_equal(rows.samples.labels["vehicle"], samples.labels["vehicle"][rows.sequences])
        yield batch_rows[-1] + 1, rows.sequences[head_rows]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("seed", range(6))
def test_every_class_keeps_rows_in_the_head(seed, order):
    config, samples = create_site(seed)
    samples = samples.select_rows(ORDERS[order](np.random.default_rng(seed), samples.labels["vehicle"].argmax(axis=1)))

    for row_count, sequences in iterate_head_sequences(config, samples):
        counts, head_counts = (samples.labels["vehicle"][rows].sum(axis=0) for rows in (slice(row_count), sequences))
        assert (head_counts >= np.minimum(counts // 50, 16)).all()


@pytest.mark.parametrize("seed", range(6))
def test_unit_of_another_task_changes_no_class_count(seed):
    config, samples = create_site(seed)
    samples = samples.select_rows(
        ORDERS["by_class"](np.random.default_rng(0), samples.labels["vehicle"].argmax(axis=1))
    )
    rescaled = SampleBatch(samples.inputs, {**samples.labels, "rate": 2.0**20 * samples.labels["rate"]})

    results = zip(iterate_head_sequences(config, samples), iterate_head_sequences(config, rescaled), strict=True)

    for (_, expected), (_, sequences) in results:
        # The labels' digests choose among the repeats of a scene, so the rows themselves may differ.
        counts, expected_counts = (samples.labels["vehicle"][rows].sum(axis=0) for rows in (sequences, expected))
        np.testing.assert_allclose(counts, expected_counts, rtol=0.1)
