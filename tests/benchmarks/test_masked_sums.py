"""The arithmetic of `benchmarks.masked_sums`."""

import numpy as np
import pytest

from benchmarks.masked_sums import count_pooled_samples, sum_masked_factors
from sheafmesh.model.state import EncoderUpdate


def test_masks_cancel_and_leave_only_the_rounding_errors():
    rng = np.random.default_rng(0)
    factors, steps = rng.normal(size=(5, 1000)), np.full(1000, 0.4)

    assert np.abs(sum_masked_factors(list(factors), steps, 6, rng) - factors.sum(axis=0)).max() <= 5 * 0.2


@pytest.mark.parametrize(("label_counts", "expected"), [((20, 20, 20, 20), 60), ((500, 10, 10), 20), ((90, 90), 0)])
def test_pool_counts_the_samples_that_its_largest_holder_cannot_subtract(label_counts, expected):
    updates = [EncoderUpdate(np.zeros(1, np.float32), count) for count in label_counts]

    assert count_pooled_samples(updates) == pytest.approx(expected)
