"""The rows that a kernel head takes as its centres, on a node that has more rows than centres."""

import numpy as np
import pytest

from sheafmesh.model.state import TrainingPlan
from tests.model.support import build_config, create_encoders, create_trainer, render_samples


@pytest.mark.parametrize("rows", [slice(0, 610), slice(3, 600)], ids=["added", "evicted"])
def test_few_changed_rows_replace_few_centres(rows):
    config = build_config(("position",), ("beam",))
    samples = render_samples(config, 610)

    def fit_centres(selected):
        trainer = create_trainer(config, samples.select_rows(selected))
        private = trainer.train_round(create_encoders(config), {}, None, TrainingPlan(is_frozen=True)).model.private
        offsets, scales = private["kernel/beam/shared/frame/position"][:, 0]
        return private["kernel/beam/shared/centres/position"][:, 0] / scales + offsets

    before, after = fit_centres(slice(600)), fit_centres(rows)

    distances = np.sort(np.linalg.norm(after[:, None] - before, axis=2))
    assert np.mean(distances[:, 0] < distances[:, 1] / 2) > 0.9


def test_rows_that_lack_a_sensor_are_no_centres():
    config = build_config(("camera", "position"), ("beam",))
    samples = render_samples(config, 60)
    samples.inputs["position"][:10] = np.nan

    private = create_trainer(config, samples).train_round(create_encoders(config), {}, None).model.private

    assert len(private["kernel/beam/shared/centres/position"]) == 50
