"""A second road in a local frame, whose labels have the same beams as the first road's."""

import numpy as np
import pytest

from tests.data.test_units import draw_samples, list_training_sequences


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-new-classes-count-as-new-unit.md")
def test_first_road_keeps_training_beside_a_distant_road_with_the_same_beams():
    sequences = list_training_sequences(draw_samples(600, 0), draw_samples(200, 1, offset=30))

    assert np.sum(sequences < 600) > 300
