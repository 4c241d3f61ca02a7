"""Along drives, held-out rows flatter the code head of a position, whose error changes only between drives."""

import numpy as np
import pytest

from benchmarks.task_study.node import VirtualNode
from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.model.code_head import PARAMETERS


def fit_drives(sensors, is_shuffled):
    """Return the private arrays of a node that has learned three drives past 16 beams."""
    rng = np.random.default_rng(0)
    along = np.tile(np.linspace(0.2, 15.8, 40), 3) + rng.uniform(-0.2, 0.2, 120)
    along = rng.permutation(along) if is_shuffled else along
    image = np.exp(-np.square(np.arange(32) / 2 - along[:, None]) / 2)
    readings = {name: image + rng.normal(0, 0.25, image.shape) for name in sensors}
    readings["position"] = np.column_stack([along, rng.normal(0, 0.1, 120)])
    encoders = {name: EncoderDefinition(input_shape=values.shape[1:]) for name, values in readings.items()}
    node = VirtualNode(encoders, {"beam": TaskDefinition()}, 0, 16)
    node.add_samples(readings | {"beam": along.astype(int)})
    node.run_rounds(3)
    return node.get_model().private


def test_code_head_has_a_small_weight_in_each_subset_with_a_larger_sensor():
    private = fit_drives(("camera", "position", "radar"), is_shuffled=False)
    weight = private["code/beam/position/weight"]

    assert weight == pytest.approx(PARAMETERS.max_drive_weight)
    assert private["subset/beam/weight/camera/position"] == pytest.approx(0)
    assert weight + private["subset/beam/weight/position"] > PARAMETERS.max_drive_weight


def test_weight_is_not_limited_on_independent_rows():
    private = fit_drives(("camera", "position"), is_shuffled=True)

    assert private["code/beam/position/weight"] > PARAMETERS.max_drive_weight
