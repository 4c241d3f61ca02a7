"""`enroll` accepts what plain PyTorch trains, and a node trains, serves and exports what `enroll` accepts."""

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.model.encoders import verify_declarations
from sheafmesh.model.export import export_model
from sheafmesh.model.network import copy_encoder
from sheafmesh.model.predictor import Predictor, encode_readings
from sheafmesh.runtime.server.publication import get_general_signature
from tests.model import architectures
from tests.model.compiled import Compilation
from tests.model.sequences import (
    INPUT_SHAPE,
    build_sequence_config,
    compute_points,
    draw_sequences,
    run_log,
    score_sequences,
)
from tests.model.support import remove_kernel_heads

ROW_COUNT, ROUND_COUNT, PLAIN_STEP_COUNT = 300, 8, 120
MAX_DEFICIT_POINTS, MIN_ENCODER_GAIN_POINTS = 10, 10
HALF_PRECISION = {"LowRankAdapter", "BFloat16Network", "Float16Transformer", "AutocastNetwork"}
# PyTorch answers for these, since the executor lacks one of their operators or dtypes.
WITHOUT_PROGRAM = HALF_PRECISION | {"UNet", "TemporalConvolution", "BidirectionalLstm", "GraphNetwork"}


def draw_samples(architecture, row_count, seed):
    samples = draw_sequences(row_count, seed)
    if architecture.has_padding:
        readings = samples.inputs["radar"]
        readings[::2, 8:] = 0
        samples.labels["speed"][::2, 0] = np.cos(2 * readings[::2, :8, 0]).mean(axis=1)
    return samples


def run_plain_module(module, readings):
    is_cast = isinstance(module, architectures.BFloat16Network)
    return module(torch.tensor(readings, dtype=torch.bfloat16 if is_cast else None)).float()


def score_plain_training(architecture, samples, test_samples):
    """Return the score after about as many steps as the node takes, with a linear head."""
    torch.manual_seed(0)
    module, head, labels = architecture(INPUT_SHAPE, 48), nn.Linear(48, 1), torch.tensor(samples.labels["speed"])
    # The default epsilon is 0 in float16.
    optimizer = torch.optim.Adam([*module.parameters(), *head.parameters()], 0.01, eps=1e-4)
    for step in range(PLAIN_STEP_COUNT):
        rows = slice(step % 3, None, 3)
        optimizer.zero_grad()
        outputs = head(run_plain_module(module, samples.inputs["radar"][rows]))
        nn.functional.mse_loss(outputs, labels[rows]).backward()
        optimizer.step()
    with torch.no_grad():
        predictions = head(run_plain_module(module.eval(), test_samples.inputs["radar"]))
    return compute_points(predictions.numpy(), test_samples.labels["speed"])


@pytest.mark.parametrize("architecture", architectures.ARCHITECTURES)
def test_architecture_is_enrolled_trained_served_and_exported(architecture, tmp_path):
    config = build_sequence_config(architecture, **architecture.declarations)
    samples, test_samples = draw_samples(architecture, ROW_COUNT, seed=0), draw_samples(architecture, 300, seed=1)
    tolerance = 2e-2 if architecture.__name__ in HALF_PRECISION else 1e-3
    readings = test_samples.inputs["radar"][:6].copy()

    verify_declarations(config.fleet)

    first, *_, model = run_log(config, samples, ROUND_COUNT)
    plain_points = score_plain_training(architecture, samples, test_samples)
    first_points, last_points = (score_sequences(config, remove_kernel_heads(x), test_samples) for x in (first, model))
    assert last_points > first_points + MIN_ENCODER_GAIN_POINTS
    assert score_sequences(config, model, test_samples) > max(np.nan_to_num(plain_points) - MAX_DEFICIT_POINTS, 50)

    plain = architecture(INPUT_SHAPE, config.fleet.embedding_size).eval()
    plain.load_state_dict(copy_encoder(config, "radar", model.encoders["radar"]).state_dict())
    embeddings = encode_readings(config.fleet, "radar", model.encoders["radar"], readings)
    np.testing.assert_allclose(embeddings, run_plain_module(plain, readings).detach(), tolerance, tolerance)

    readings[0], readings[1], readings[2, 3, 1] = np.nan, 0, np.nan  # A dead sensor, only padding, and one gap.
    expected = Predictor(config).predict(model, "speed", {"radar": readings})
    single_rows = [Predictor(config).predict(model, "speed", {"radar": row[None]}) for row in readings]
    np.testing.assert_allclose(np.concatenate(single_rows), expected, atol=tolerance)
    signature = get_general_signature(config)
    program = Compilation(config).load_model(model, [signature], samples.inputs).get_program("speed", signature)
    assert bool(program) == (architecture.__name__ not in WITHOUT_PROGRAM)
    if program:
        np.testing.assert_allclose(program.run_steps({"radar": readings})[0], expected, atol=tolerance)

    export_model(config, model, tmp_path / "model.pt2")
    exported = torch.export.load(tmp_path / "model.pt2").module()
    for rows in (slice(None), slice(5, 6)):
        actual = exported({"radar": torch.from_numpy(readings[rows])})["speed"].detach()
        np.testing.assert_allclose(actual, expected[rows], atol=tolerance)
