"""Rows without ids, whose common arrays do not tell a new recording from a repeated file."""

import numpy as np
import pytest

from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sample_ids import derive_sample_ids
from sheafmesh.storage.types import SampleBatch, SampleSelection

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="rows are matched on their common arrays")


def count_added_after_deletion(*files):
    store = MemoryStore()
    for inputs in files:
        store.delete_samples(SampleSelection())
        batch = SampleBatch({name: np.c_[values] for name, values in inputs.items()}, {"beam": np.ones((2, 4), "f4")})
        receipt = store.add_samples(derive_sample_ids(batch), batch)
    return receipt.sample_count


def test_new_recording_with_an_added_sensor_and_a_constant_position_is_stored():
    assert count_added_after_deletion({"position": [1, 1]}, {"position": [1, 1], "radar": [2, 3]}) == 2


def test_new_recording_with_another_sensor_and_one_recurring_position_is_stored():
    assert (
        count_added_after_deletion({"position": [1, 2], "radar": [4, 5]}, {"position": [1, 3], "camera": [6, 7]}) == 2
    )


def test_repeated_file_with_a_replaced_sensor_and_a_constant_position_is_skipped():
    assert (
        count_added_after_deletion({"position": [1, 1], "radar": [4, 5]}, {"position": [1, 1], "camera": [6, 7]}) == 0
    )
