"""A sweep has the highest scores, and reaches every other beam in time."""

import numpy as np
import pytest

from sheafmesh.serving.sweeps import choose_sweep_beams


@pytest.mark.parametrize("beam_count", [1, 2, 5, 9, 64])
@pytest.mark.parametrize("sweep_size", [2, 3, 8, 63, 1000])
def test_sweep_has_distinct_beams_by_descending_score(beam_count, sweep_size):
    rng = np.random.default_rng(0)
    scores = rng.permutation(beam_count).astype(np.float32)
    beams = choose_sweep_beams(np.tile(scores, (3000, 1)), sweep_size, rng)
    ranks, size = beam_count - 1 - scores[beams], min(sweep_size, beam_count)
    assert beams.shape == (3000, size)
    assert (np.diff(ranks) > 0).all()
    assert (ranks[:, : -(-3 * size // 8)] == np.arange(-(-3 * size // 8))).all()
    assert len(np.unique(beams)) == beam_count
