"""An ONNX file gives the node's answers in ONNX Runtime, or is not written."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch

from sheafmesh.model.onnx_export import operators, verification
from sheafmesh.model.onnx_export.writer import export_onnx_model
from sheafmesh.model.predictor import Predictor
from tests.model import architectures, idioms, support, test_architectures
from tests.model.sequences import build_sequence_config, run_log
from tests.model.test_exported_branches import NestedBranches, RandomNoise, TensorComparisons
from tests.model.test_exported_sizes import Distances
from tests.model.test_packed_sequences import train_encoder

# The package turns its telemetry off before it loads the library.
InferenceSession = verification.onnxruntime.InferenceSession


class LengthBranch(idioms.Plain):
    def forward(self, readings):
        readings = readings.nan_to_num()
        return super().forward(readings if readings.shape[1] < 100 else -readings)


class Eigenvalues(idioms.Plain):
    def forward(self, readings):
        return super().forward(readings + torch.linalg.eigvalsh(readings.mT @ readings)[:, None])


def train_idiom(encoder, shape=idioms.SHAPE):
    config = idioms.build_config(encoder, shape=shape)
    return config, support.remove_kernel_heads(support.train_model(config, idioms.draw_samples(config, 40), 1))


def assert_same_answers(config, model, path, inputs, tolerance=1e-3):
    session = InferenceSession(path)
    for rows in (slice(None), slice(-1, None)):
        readings = {sensor: values[rows] for sensor, values in inputs.items()}
        for task in config.tasks:
            expected = Predictor(config).predict(model, task, readings)
            np.testing.assert_allclose(session.run([task], readings)[0], expected, atol=tolerance)


def test_default_model_answers_alike_with_missing_readings(tmp_path):
    config, path = support.build_config(), tmp_path / "model.onnx"
    model = support.train_model(config, support.render_samples(config, 100), 2)
    inputs = support.render_samples(config, 20, seed=1).inputs
    inputs["position"] = inputs["position"].astype(np.float64)
    inputs["camera"][0], inputs["position"][1], inputs["camera"][2, 1, 2, 3], inputs["position"][3, 1] = [np.nan] * 4

    export_onnx_model(config, model, path, {"camera": torch.float32})

    assert_same_answers(config, model, path, inputs)
    assert [(item.name, item.type, item.shape) for item in InferenceSession(path).get_inputs()] == [
        ("camera", "tensor(float)", ["rows", 2, 5, 32]),
        ("position", "tensor(double)", ["rows", 3, 4]),
    ]
    assert b"site-packages" not in path.read_bytes()


def test_integer_input_beside_another_sensor_answers_alike(tmp_path):
    config, path = support.build_config(), tmp_path / "model.onnx"
    model = support.train_model(config, support.render_samples(config, 100), 2)
    inputs = support.render_samples(config, 5, seed=1).inputs
    inputs = {"camera": np.abs(3 * inputs["camera"]).astype(np.uint8), "position": inputs["position"].astype(float)}

    export_onnx_model(config, model, path, {"camera": torch.uint8})

    assert_same_answers(config, model, path, inputs)


@pytest.mark.parametrize("encoder", [None, Distances])
def test_point_encoder_takes_any_length(encoder, tmp_path):
    config, model = train_idiom(encoder, shape=(-1, 4))
    export_onnx_model(config, model, tmp_path / "model.onnx")

    for length in (4, 150):
        readings = idioms.draw_samples(config, 3, seed=1, length=length).inputs["sensor"].astype(np.float64)
        readings[0, 1:] = np.nan
        assert_same_answers(config, model, tmp_path / "model.onnx", {"sensor": readings})


@pytest.mark.parametrize("architecture", architectures.ARCHITECTURES)
def test_architecture_answers_alike(architecture, tmp_path):
    config = build_sequence_config(architecture, **architecture.declarations)
    model = run_log(config, test_architectures.draw_samples(architecture, 60, seed=0), 2)[-1]
    readings = test_architectures.draw_samples(architecture, 6, seed=1).inputs["radar"].astype(np.float64)
    readings[0], readings[1], readings[2, 3, 1] = np.nan, 0, np.nan  # A dead sensor, only padding, and one gap.
    tolerance = 2e-2 if architecture.__name__ in test_architectures.HALF_PRECISION else 1e-3

    export_onnx_model(config, model, tmp_path / "model.onnx")

    assert_same_answers(config, model, tmp_path / "model.onnx", {"radar": readings}, tolerance)


@pytest.mark.parametrize("encoder", [NestedBranches, TensorComparisons])
def test_branches_on_values_answer_alike(encoder, tmp_path):
    config, model = train_idiom(encoder)
    readings = idioms.draw_samples(config, 1, seed=1).inputs["sensor"].astype(np.float64)
    export_onnx_model(config, model, tmp_path / "model.onnx")

    for scale in (0.01, 1, 200):
        assert_same_answers(config, model, tmp_path / "model.onnx", {"sensor": scale * readings})
    if encoder is NestedBranches:  # It raises for these readings.
        assert np.isnan(InferenceSession(tmp_path / "model.onnx").run(None, {"sensor": 1e7 * readings})[0]).all()


@pytest.mark.parametrize(
    ("encoder", "shape", "message"),
    [
        (LengthBranch, (-1, 4), "outputs of beam differ .* for readings of sensor with length 100"),
        (RandomNoise, (-1, 4), "the outputs of beam are random"),
        (Eigenvalues, idioms.SHAPE, "ONNX cannot hold the model: .*linalg_eigh"),
    ],
)
def test_model_that_onnx_cannot_hold_gets_no_file(encoder, shape, message, tmp_path):
    with pytest.raises(ValueError, match=message):
        export_onnx_model(*train_idiom(encoder, shape), tmp_path / "model.onnx")
    assert not list(tmp_path.iterdir())


def test_packed_sequence_of_variable_length_gets_no_file(tmp_path):
    config, model = train_encoder((-1, 4), kind="GRU", result="hidden")

    with pytest.raises(ValueError, match="unrolls the encoder of sensor for one length"):
        export_onnx_model(config, model, tmp_path / "model.onnx")


def test_wrong_conversion_gets_no_file(tmp_path, monkeypatch):
    monkeypatch.setitem(operators._DECOMPOSITIONS, torch.ops.aten.relu.default, torch.abs)

    with pytest.raises(ValueError, match="differ from the node's"):
        export_onnx_model(*train_idiom(None), tmp_path / "model.onnx")
    assert not list(tmp_path.iterdir())


def test_telemetry_is_off_before_the_library_is_imported():
    script = (
        "import os, sys, sheafmesh.model.onnx_export\n"
        "print(os.environ['ORT_DISABLE_TELEMETRY'], 'onnxruntime' in sys.modules)"
    )
    environment = os.environ | {"ORT_DISABLE_TELEMETRY": "0"}
    result = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, text=True, check=True)

    assert result.stdout.split() == ["1", "False"]
    package_path = Path(operators.__file__).parent
    paths = (path for path in package_path.parents[1].rglob("*.py") if package_path not in path.parents)
    assert not [path for path in paths if "import onnx" in path.read_text(encoding="utf-8")]
