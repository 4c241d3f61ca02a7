"""The number of drives in a segment does not depend on the shape of the encoder's features."""

import numpy as np
import pytest

from sheafmesh.tasks.drift.changepoints import list_change_points


@pytest.mark.parametrize("feature_width", [0.05, 0.2, 1.0])
def test_drives_in_alternating_directions_count_as_nearly_one_pass_each(feature_width):
    drive = np.linspace(0, 1, 70)
    fractions = np.tile(np.append(drive, drive[::-1]), 10)
    features = np.exp(-np.square((fractions[:, None] - np.linspace(0, 1, 48)) / feature_width)).astype(np.float32)

    # Two consecutive drives visit an end of the road only once.
    assert 14 <= list_change_points(features, features)[0].new.pass_count <= 20
