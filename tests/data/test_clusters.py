import numpy as np
import pytest

from sheafmesh.data.clusters import estimate_scene_count, find_scene_clusters
from sheafmesh.data.sketches import compute_similarity_sketches


@pytest.mark.parametrize("seed", range(3))
def test_small_object_among_lost_returns_counts_as_distinct_scenes(seed):
    """Each of 20 arrangements of trucks has 40 range images, with a car at another azimuth in each."""
    rng = np.random.default_rng(seed)
    azimuths = rng.uniform(0, 96, (800, 1))
    ranges = np.tile(rng.normal(80, 15, (20, 8, 96)), (40, 1, 1))
    ranges[:, 5:] -= 20 * (np.abs(np.arange(96) - azimuths) < 4)[:, None]
    ranges[rng.random(ranges.shape) < 0.01] = 255
    powers = np.exp(-np.square(3 * np.arange(32) - azimuths) / 100)
    sketches = compute_similarity_sketches(ranges)

    assert estimate_scene_count(sketches, find_scene_clusters(sketches, powers)) > 600
