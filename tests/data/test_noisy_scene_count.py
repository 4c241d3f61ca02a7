import numpy as np
import pytest

from sheafmesh.sync.privacy import PARAMETERS
from tests.data.test_duplicates import count_distinct_samples


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="many noisy scenes look like a continuous distribution")
def test_noisy_frames_of_forty_static_scenes_earn_no_unlimited_privacy_budget():
    generator = np.random.default_rng(0)
    scenes = generator.integers(40, size=1200)
    frames = generator.standard_normal((40, 256))[scenes] + 2**0.5 * generator.standard_normal((1200, 256))

    assert count_distinct_samples(frames, scenes) < PARAMETERS.unlimited_sample_count
