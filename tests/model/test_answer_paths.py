"""A row gets one answer on every path, with any encoder, adapter and task."""

import dataclasses
from functools import cache

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import AdapterDefinition, EncoderDefinition
from sheafmesh.data import adapters
from sheafmesh.model import encoders
from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.runtime.evaluation import evaluate_model
from sheafmesh.runtime.samples.arrays import convert_readings
from sheafmesh.runtime.server.publication import get_general_signature
from sheafmesh.tasks import get_tasks
from tests.model import idioms
from tests.model.compiled import Compilation, build_request, get_signature, submit_concurrently
from tests.model.idioms import build_config, draw_samples
from tests.model.support import create_encoders, create_trainer, remove_kernel_heads, run_rounds

pytestmark = pytest.mark.filterwarnings("ignore:.*(torch.jit|assigned during export)")

ENCODERS = [
    idioms.InPlaceAccumulator,
    idioms.NegativePadding,
    idioms.TransposedFilters,
    idioms.Squeeze,
    idioms.SqueezeBeforeNormalization,
    idioms.RowLoop,
    idioms.Lambda,
    idioms.CachedEncoding,
    idioms.ForwardHook,
    idioms.InnerForwardHook,
    idioms.KeptTensor,
    idioms.WeightNorm,
    idioms.Lock,
    idioms.WeightView,
    idioms.FrozenStatistics,
    idioms.TorchScriptBackbone,
    idioms.build_scripted_encoder,
    idioms.Len,
    idioms.WeightConstraints,
    idioms.EvaluationCache,
    idioms.MergedLowRankUpdate,
    idioms.EmptyParameters,
    idioms.ComplexFilter,
    idioms.SparseAdjacency,
    idioms.ReentrantCheckpoint,
    idioms.DoublePrecision,
]
CONFIGS = {
    "built-in MLP": build_config(normalization="auto"),
    "built-in CNN": build_config(shape=(24, 24), normalization="auto"),
    "built-in pooling": build_config(shape=(-1, 4), normalization="auto"),
    **{encoder.__name__: build_config(encoder) for encoder in ENCODERS},
    "zero output layer": build_config(idioms.ZeroOutputLayer, reinitialized_weights=("last.weight",)),
    "running minimum": build_config(idioms.RunningMinimum, buffers={"minimum": "reset"}),
    "zero final norm": build_config(idioms.ZeroFinalNorm, reinitialized_weights=("norm.weight",)),
    "in-place encoder": build_config(idioms.InPlaceScaling, shape=(2,)),
    "recurrent": build_config(idioms.Recurrent, shape=(-1, 4)),
    "global pooling": build_config(idioms.GlobalPooling, shape=(-1, 4)),
    "truncation": build_config(idioms.Truncation, shape=(-1, 4)),
    "in-place adapter": build_config(adapter=idioms.InPlaceAdapter, shape=(2,)),
    "permuting adapter": build_config(idioms.Len, AdapterDefinition(input_shape=(4, 6), arguments={"axes": [1, 0]})),
    "centroid adapter": build_config(
        adapter=AdapterDefinition(input_shape=(-1, 4), factory=idioms.get_factory_name(idioms.CentroidAdapter)),
        shape=(4,),
    ),
    "padding adapter": build_config(
        adapter=AdapterDefinition(input_shape=idioms.SHAPE, factory=idioms.get_factory_name(idioms.PaddingAdapter)),
        shape=(-1, 4),
    ),
    "squeezing task": build_config(task=idioms.SqueezingTask),
    "tensor task": build_config(task=idioms.TensorTask),
}
VARIABLE_LENGTH_NAMES = [name for name, config in CONFIGS.items() if config.get_input_shape("sensor")[0] < 0]
ROW_MIXING_CONFIGS = {
    "conditional scaling": build_config(idioms.ConditionalScaling),
    "encoder of version 2": build_config(idioms.RowMixing, version=2),
    "task": build_config(task=idioms.RowMixingTask),
}
NAMES_WITHOUT_PROGRAM = {
    "InPlaceAccumulator",
    "ComplexFilter",
    "SparseAdjacency",
    "WeightConstraints",
    "recurrent",
    "TorchScriptBackbone",
    "build_scripted_encoder",
}
TOLERANCE = 5e-4


@cache
def train_models(name):
    config = (CONFIGS | ROW_MIXING_CONFIGS)[name]
    results = run_rounds(create_trainer(config, draw_samples(config, 150)), create_encoders(config), 3)
    return config, [result.model for result in results]


def predict_concurrently(config, model, readings):
    """Return the answers to one request for each row, all of which arrive in one iteration of the event loop."""
    return np.concatenate(
        submit_concurrently(config, model, [build_request({"sensor": row[None]}) for row in readings])
    )


def load_exported_model(config, model, directory):
    export_model(config, model, directory / "model.pt2")
    module = torch.export.load(directory / "model.pt2").module()
    return lambda readings: module({"sensor": torch.from_numpy(readings)})["beam"].detach().numpy()


@pytest.mark.parametrize("name", CONFIGS)
def test_encoder_trains_and_all_paths_give_the_same_answers(name, tmp_path):
    config, models = train_models(name)
    samples = draw_samples(config, 30, seed=1)
    readings, original_readings = samples.inputs["sensor"], samples.inputs["sensor"].copy()
    assert np.linalg.norm(models[-1].encoders["sensor"] - models[0].encoders["sensor"]) > 0.1

    compilation, signatures = Compilation(config), [get_signature({"sensor": readings[:1]})]
    signatures += [get_general_signature(config)] * (name not in VARIABLE_LENGTH_NAMES)
    for model in models:
        expected = Predictor(config).predict(model, "beam", samples.inputs)
        loaded = compilation.load_model(model, signatures)
        programs = [loaded.get_program("beam", signature) for signature in signatures]
        assert all(programs) == (name not in NAMES_WITHOUT_PROGRAM)
        for program in filter(None, programs):
            np.testing.assert_allclose(program.run_steps(samples.inputs)[0], expected, atol=TOLERANCE)
    answers = {
        "concurrent requests": predict_concurrently(config, model, readings),
        "float64": Predictor(config).predict(model, "beam", {"sensor": readings.astype(np.float64)}),
        "beside a missing row": Predictor(config).predict(
            model, "beam", {"sensor": np.concatenate([readings[:1] * np.nan, readings])}
        )[1:],
        "export": (run_exported := load_exported_model(config, model, tmp_path))(readings),
        "export of single rows": np.concatenate([run_exported(row[None]) for row in readings]),
    }
    for function in (encoders._build_prototype, encoders._create_encoder, adapters._build_adapter):
        function.cache_clear()
    answers["restart"] = Predictor(config).predict(model, "beam", samples.inputs)

    for path, actual in answers.items():
        np.testing.assert_allclose(actual, expected, atol=TOLERANCE, err_msg=path)
    metrics = get_tasks(config)["beam"].compute_metrics(expected, samples.labels["beam"])
    assert evaluate_model(config, model, [samples])["beam"].metrics == pytest.approx(metrics)
    assert metrics["score"] > 60
    np.testing.assert_array_equal(readings, original_readings)


class DoubleCnn(torch.nn.Sequential):
    def __init__(self, input_shape, embedding_size):
        super().__init__(torch.nn.Conv2d(1, 32, 3), torch.nn.Flatten(), torch.nn.Linear(32 * 14 * 14, embedding_size))
        self.double()

    def forward(self, readings):
        return super().forward(readings.double()[:, None]).float()


@pytest.mark.parametrize(
    "config",
    [
        build_config(idioms.SparseAttribute, normalization="auto"),
        build_config(idioms.GlobalConstant),
        build_config(DoubleCnn, shape=(16, 16)),
    ],
)
def test_encoder_with_unusual_tensors_trains_in_every_round(config):
    results = run_rounds(create_trainer(config, draw_samples(config, 60)), create_encoders(config), 3)
    assert all(result.updates["sensor"].delta.any() for result in results)


@pytest.mark.parametrize("name", VARIABLE_LENGTH_NAMES)
def test_export_answers_like_the_node_for_any_length_and_for_missing_points(name, tmp_path):
    config, (*_, model) = train_models(name)
    run_exported, clouds = (
        load_exported_model(config, model, tmp_path),
        draw_samples(config, 3, 1, 300).inputs["sensor"],
    )
    incomplete = clouds[:, :5].copy()
    incomplete[0, :, 3] = incomplete[1, 4, 0] = np.nan

    for readings in [incomplete, *(clouds[:, :length].copy() for length in (0, 1, 2, 20, 300))]:
        expected = Predictor(config).predict(model, "beam", {"sensor": convert_readings("sensor", readings, (-1, 4))})
        np.testing.assert_allclose(run_exported(readings), expected, atol=TOLERANCE, err_msg=str(readings.shape))


def test_export_of_a_retained_model_takes_and_ignores_an_added_sensor(tmp_path):
    config, (*_, model) = train_models("built-in MLP")
    fleet = replace(config.fleet, encoders={**config.fleet.encoders, "added": EncoderDefinition(input_shape=(-1, 3))})
    readings = draw_samples(config, 3, seed=1).inputs["sensor"]

    export_model(
        replace(config, fleet=fleet, sensors=("added", "sensor")),
        dataclasses.replace(model, config=config),
        tmp_path / "model.pt2",
    )

    inputs = {"added": torch.ones(3, 7, 3), "sensor": torch.from_numpy(readings)}
    actual = torch.export.load(tmp_path / "model.pt2").module()(inputs)["beam"]
    np.testing.assert_allclose(actual, Predictor(config).predict(model, "beam", {"sensor": readings}), atol=TOLERANCE)


@pytest.mark.parametrize("factory", [idioms.EvaluationCache, idioms.MergedLowRankUpdate])
def test_tensors_derived_in_evaluation_mode_follow_new_weights(factory):
    config, models = train_models(factory.__name__)
    encoder, readings = encoders.get_encoder(config.fleet, "sensor"), torch.ones(2, *idioms.SHAPE)
    for model in reversed(models):
        encoder.bind(model.encoders["sensor"])
        actual = encoder.module(readings)

    encoder.bind(model.encoders["sensor"], is_training=True)

    torch.testing.assert_close(actual, encoder.module(readings))


@pytest.mark.parametrize("name", ROW_MIXING_CONFIGS)
def test_request_is_not_answered_from_the_rows_of_concurrent_requests(name):
    config, (*_, model) = train_models(name)
    readings = draw_samples(config, 8, seed=1).inputs["sensor"]
    readings[0] *= 255
    model = remove_kernel_heads(model)  # The head on the readings could take all the weight from such an encoder.

    expected = [Predictor(config).predict(model, "beam", {"sensor": row[None]})[0] for row in readings]

    np.testing.assert_allclose(predict_concurrently(config, model, readings), expected, atol=TOLERANCE)
