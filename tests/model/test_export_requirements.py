"""The limit of docs/guarantees.md: a node serves encoders that the format of `torch.export` cannot hold."""

import numpy as np
import pytest
import torch

from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from tests.model import idioms
from tests.model.idioms import SHAPE, build_config, draw_samples
from tests.model.support import train_model
from tests.model.test_answer_paths import TOLERANCE, load_exported_model
from tests.model.test_exported_branches import LazyOffset, UnboundedLoop


class NumPyCall(idioms.Plain):
    def forward(self, readings):
        return super().forward(torch.from_numpy(np.sort(readings.numpy(), axis=1)))


class PointLoop(idioms.Plain):
    def forward(self, readings):
        return super().forward(torch.stack([point.nan_to_num() for point in readings.unbind(1)], dim=1))


class MaskedAssignment(idioms.Plain):
    def forward(self, readings):
        is_present, points = ~readings.isnan().any(2), torch.zeros_like(readings)
        points[is_present] = readings[is_present].tanh()
        return super().forward(points)


@pytest.mark.parametrize(
    ("encoder", "shape"),
    [
        *((encoder, SHAPE) for encoder in (NumPyCall, UnboundedLoop, LazyOffset, idioms.SparseAttribute)),
        (PointLoop, (-1, 4)),
    ],
)
def test_encoder_that_pytorch_cannot_export_is_served_and_gets_no_file(encoder, shape, tmp_path):
    axes = dict.fromkeys(range(1 + (shape[0] < 0)), torch.export.Dim.DYNAMIC)
    module, example = encoder(shape, 16).eval(), torch.rand(2, *SHAPE)
    module(example)
    with pytest.raises((RuntimeError, TypeError, ValueError)):
        torch.export.save(torch.export.export(module, (example,), dynamic_shapes=(axes,)), tmp_path / "plain.pt2")
    config = build_config(encoder, shape=shape)
    model = train_model(config, samples := draw_samples(config, 40), 1)

    assert np.isfinite(Predictor(config).predict(model, "beam", samples.inputs)).all()
    with pytest.raises(ValueError, match=r"cannot trace|would accept only"):
        export_model(config, model, tmp_path / "model.pt2")
    assert not (tmp_path / "model.pt2").exists()


def test_assignment_through_a_mask_of_the_points_is_exported(tmp_path):
    config = build_config(MaskedAssignment, shape=(-1, 4))
    model = train_model(config, draw_samples(config, 40), 1)
    run_exported = load_exported_model(config, model, tmp_path)
    for row_count, length in ((1, 1), (3, 9), (2, 200)):
        readings = np.random.default_rng(0).normal(size=(row_count, length, 4))
        readings[1:, 5:] = np.nan
        expected = Predictor(config).predict(model, "beam", {"sensor": readings})
        np.testing.assert_allclose(run_exported(readings), expected, atol=TOLERANCE)
