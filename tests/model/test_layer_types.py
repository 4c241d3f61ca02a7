"""Layers with unusual state train, and give the same predictions on every thread and in the export."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import parametrizations

from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.testbed.checkers.regression import MAX_LOSS_POINTS
from sheafmesh.testbed.scoring import score_model
from tests.model.support import (
    build_position_config,
    create_encoders,
    create_trainer,
    remove_kernel_heads,
    render_samples,
    run_rounds,
)


class Recurrent(nn.LSTM):
    def forward(self, readings):
        return super().forward(readings)[0]


class Tokens(nn.Embedding):
    def forward(self, readings):
        return super().forward((8 * readings).clamp(-16, 15).long() + 16)


def build_transformer():
    return nn.Sequential(nn.Linear(4, 16), nn.TransformerEncoderLayer(16, 2, 32, batch_first=True))


LAYERS = {
    "LSTM": lambda: Recurrent(4, 16, batch_first=True),
    "transformer": build_transformer,
    "frozen transformer": lambda: build_transformer().requires_grad_(False),
    "weight norm": lambda: parametrizations.weight_norm(nn.Linear(4, 16)),
    "spectral norm": lambda: parametrizations.spectral_norm(nn.Linear(4, 16)),
    "cumulative batch norm": lambda: nn.Sequential(nn.Linear(4, 16), nn.BatchNorm1d(3, momentum=None)),
    "sparse embedding": lambda: Tokens(32, 4, sparse=True),
}


def build_encoder(input_shape, embedding_size, layer):
    return nn.Sequential(LAYERS[layer](), nn.Flatten(), nn.LazyLinear(64), nn.ReLU(), nn.Linear(64, embedding_size))


@pytest.mark.parametrize("layer", LAYERS)
def test_layer_trains_serves_and_exports(layer, tmp_path):
    buffers = {f"0.parametrizations.weight.0._{name}": "shared" for name in "uv" if layer == "spectral norm"}
    config = build_position_config(build_encoder, layer=layer, buffers=buffers)
    samples, test_samples = render_samples(config, 200), render_samples(config, 500, seed=1)
    results = run_rounds(create_trainer(config, samples), create_encoders(config), 12)
    model, inputs = results[-1].model, test_samples.inputs
    expected = Predictor(config).predict(model, "beam", inputs)

    with ThreadPoolExecutor(1) as executor:
        outputs = executor.submit(Predictor(config).predict, model, "beam", inputs).result()
    export_model(config, model, tmp_path / "model.pt2")
    exported = torch.export.load(tmp_path / "model.pt2").module()({"position": torch.from_numpy(inputs["position"])})

    before, after = (score_model(config, remove_kernel_heads(results[i].model), test_samples).points for i in (0, -1))
    assert after > before + 10
    np.testing.assert_allclose(outputs, expected, atol=1e-5)
    np.testing.assert_allclose(exported["beam"], expected, atol=1e-4)
    # On 500 rows, the sampling error of the difference is over half of MAX_LOSS_POINTS.
    score_samples = render_samples(config, 5000, seed=1)
    served_before, served_after = (score_model(config, results[i].model, score_samples).points for i in (0, -1))
    assert served_after > served_before - MAX_LOSS_POINTS
