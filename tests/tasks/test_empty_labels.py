"""A column without any value has no row shape, and stands for missing labels of any size."""

import numpy as np
import pytest

from sheafmesh.tasks.blockage import BlockageTask


@pytest.mark.parametrize("column", [[np.nan, np.nan], ["", "nan"]])
def test_column_without_values_gives_missing_labels(column):
    task = BlockageTask()
    np.testing.assert_array_equal(task.convert_labels(np.array(column)), np.full((2, task.label_size), np.nan))


def test_column_with_a_value_needs_every_horizon():
    with pytest.raises(ValueError, match=r"shape \(2,\)"):
        BlockageTask().convert_labels(np.array([np.nan, 1]))
