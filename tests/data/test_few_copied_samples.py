"""Copies on a node that has fewer than 16 distinct readings."""

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config


def count_training_rows(reading_size, labels):
    """Return the rows that train after 50 copies of one random reading for each row of `labels`."""
    buffer = SampleBuffer(build_config(("radar",), ("beam",), radar=EncoderDefinition(input_shape=(reading_size,))))
    readings = np.random.default_rng(0).normal(size=(len(labels), reading_size))
    batch = SampleBatch({"radar": readings}, {"beam": labels})
    buffer.add_samples(batch.select_rows(np.tile(np.arange(len(labels)), 50)))
    return len(buffer.samples)


@pytest.mark.parametrize(("reading_size", "has_powers"), [(2, True), (200, False), (2, False)])
def test_copies_of_few_measured_samples_train_once(reading_size, has_powers):
    labels = np.random.default_rng(1).random((12, 32), np.float32) if has_powers else np.eye(12, 32, dtype=np.float32)

    assert count_training_rows(reading_size, labels) == 12
