"""A site changes, and the later rows lack an output or a sensor."""

import numpy as np
import pytest

from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, train_model
from tests.model.test_sensor_subsets import DEFINITIONS, create_samples


@pytest.mark.parametrize("missing_name", ["blockage", "radar"])
def test_old_complete_rows_decide_no_answer_for_which_newer_rows_exist(missing_name):
    config, inputs = build_config(("position", "radar"), ("blockage",), **DEFINITIONS), create_samples(0, 8000).inputs
    is_blocked = (inputs["position"][:, :1] > 0) == (np.arange(8000)[:, None] >= 3800)
    labels = {"blockage": is_blocked.repeat(8, axis=1).astype(np.float32)}
    (inputs | labels)[missing_name][3800:, -1] = np.nan
    model, test_inputs = train_model(config, SampleBatch(inputs, labels), 3), create_samples(1).inputs

    predictions = Predictor(config).predict(model, "blockage", test_inputs)

    assert np.mean((predictions[:, 2] > 0.5) == (test_inputs["position"][:, 0] > 0)) > 0.9


def test_history_of_consecutive_frames_decides_no_answer_for_a_sensor_that_newer_rows_lack():
    config, samples = build_config(("position", "radar"), ("blockage",), **DEFINITIONS), create_samples(0, 8000)
    inputs = samples.select_rows(np.lexsort((samples.inputs["position"][:, 0], np.arange(8000) // 100))).inputs
    is_blocked = (inputs["position"][:, :1] > 0) == (np.arange(8000)[:, None] >= 3800)
    inputs["radar"][3800:] = np.nan
    model = train_model(config, SampleBatch(inputs, {"blockage": is_blocked.repeat(8, axis=1).astype(np.float32)}), 3)
    test_inputs = create_samples(1).inputs

    predictions = Predictor(config).predict(model, "blockage", test_inputs)

    assert np.mean((predictions[:, 2] > 0.5) == (test_inputs["position"][:, 0] > 0)) > 0.9
