"""A reading with gaps trains and answers, on every path. One without any value is a missing sensor."""

from dataclasses import replace as replace_fields

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import AdapterDefinition, EncoderDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.imputation import FILL_KEY_PREFIX
from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.runtime.server.publication import get_general_signature
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from tests.model import idioms
from tests.model.compiled import Compilation, get_signature
from tests.model.support import create_encoders, create_trainer, train_model

CONFIG = idioms.build_config(shape=(idioms.BEAM_COUNT,), normalization="auto")


def draw_powers(row_count, seed):
    """Return the powers in dBm of a lobe over the beams, and the best beams."""
    generator = np.random.default_rng(seed)
    angles = generator.uniform(-0.5, idioms.BEAM_COUNT - 0.5, (row_count, 1))
    powers = -60 - np.minimum(3 * (np.arange(idioms.BEAM_COUNT) - angles) ** 2, 20)
    return powers + generator.normal(0, 0.3, powers.shape), angles[:, 0].round().astype(int)


def keep_strongest(powers, count):
    return np.where(powers >= np.sort(powers)[:, [-count]], powers, np.nan)


def build_samples(inputs, beams):
    return SampleBatch(inputs, {"beam": get_tasks(CONFIG)["beam"].convert_labels(beams)})


@pytest.mark.parametrize(("sample_value_count", "request_value_count"), [(8, 7), (7, 7), (3, 3), (8, 4)])
def test_unreported_beams_cost_little_accuracy(sample_value_count, request_value_count):
    (powers, beams), (test_powers, test_beams) = draw_powers(300, seed=0), draw_powers(500, seed=1)
    model = train_model(CONFIG, build_samples({"sensor": keep_strongest(powers, sample_value_count)}, beams), 3)

    scores = Predictor(CONFIG).predict(model, "beam", {"sensor": keep_strongest(test_powers, request_value_count)})

    assert np.mean(scores.argmax(axis=1) == test_beams) > 0.85


@pytest.mark.parametrize(
    "config",
    [
        idioms.build_config(normalization="auto"),
        idioms.build_config(idioms.Plain),
        idioms.build_config(shape=(2,), normalization="auto"),
        idioms.build_config(shape=(40, 40), normalization="auto"),
        idioms.build_config(idioms.Len, AdapterDefinition(input_shape=(4, 6), arguments={"axes": [1, 0]})),
    ],
    ids=["MLP", "user's encoder", "position", "image", "adapter"],
)
def test_programs_and_export_fill_the_gaps_as_the_node_does(config, tmp_path):
    samples, generator = idioms.draw_samples(config, 100), np.random.default_rng(0)
    samples.inputs["sensor"][generator.random(samples.inputs["sensor"].shape) < 0.1] = np.nan
    model, readings = train_model(config, samples, 2), samples.inputs["sensor"][:30].copy()
    readings[0] = np.nan
    expected = Predictor(config).predict(model, "beam", {"sensor": readings})
    signatures = [get_signature({"sensor": readings[:1]}), get_general_signature(config)]
    loaded = Compilation(config).load_model(model, signatures)
    export_model(config, model, tmp_path / "model.pt2")

    exported = torch.export.load(tmp_path / "model.pt2").module()({"sensor": torch.from_numpy(readings)})["beam"]

    np.testing.assert_allclose(exported.detach(), expected, atol=1e-3)
    for signature in signatures:
        actual = loaded.get_program("beam", signature).run_steps({"sensor": readings})[0]
        np.testing.assert_allclose(actual, expected, atol=1e-3)
    is_empty = np.isnan(readings).reshape(30, -1).all(axis=1)
    assert np.array_equal(np.isclose(expected, expected[0], atol=1e-5).all(axis=1), is_empty)


def test_reading_with_unusually_many_gaps_yields_to_another_sensor_only():
    encoders = CONFIG.fleet.encoders | {"other": EncoderDefinition(input_shape=(idioms.BEAM_COUNT,))}
    config = replace(CONFIG, fleet=replace(CONFIG.fleet, encoders=encoders), sensors=("sensor", "other"))
    powers, beams = draw_powers(200, seed=0)
    model = train_model(config, build_samples({"sensor": powers, "other": powers[:, ::-1]}, beams), 2)
    dead, sparse, usual = powers * np.nan, keep_strongest(powers, 2), keep_strongest(powers, 7)

    def predict_rows(readings, other_readings):
        return Predictor(config).predict(model, "beam", {"sensor": readings, "other": other_readings})

    np.testing.assert_array_equal(predict_rows(sparse, powers[:, ::-1]), predict_rows(dead, powers[:, ::-1]))
    assert not np.allclose(predict_rows(usual, powers[:, ::-1]), predict_rows(dead, powers[:, ::-1]), atol=1e-3)
    assert np.mean(predict_rows(sparse, dead).argmax(axis=1) == beams) > 2 / idioms.BEAM_COUNT


def test_value_that_has_stopped_is_ignored_on_every_path_until_a_sample_has_it_again(tmp_path):
    powers, beams = draw_powers(200, seed=0)
    readings = powers.copy()
    readings[100:, 3] = np.nan
    trainer, encoders = create_trainer(CONFIG, build_samples({"sensor": readings}, beams)), create_encoders(CONFIG)
    model, inputs = trainer.train_round(encoders, {}, None).model, {"sensor": powers[100:]}
    expected = Predictor(CONFIG).predict(model, "beam", {"sensor": readings[100:]})
    export_model(CONFIG, model, tmp_path / "model.pt2")

    answers = [
        Predictor(CONFIG).predict(model, "beam", inputs),
        Compilation(CONFIG).get_program(model, "beam", inputs).run_steps(inputs)[0],
        torch.export.load(tmp_path / "model.pt2").module()({"sensor": torch.tensor(powers[100:])})["beam"].detach(),
    ]
    trainer.add_samples(build_samples({"sensor": powers[:1] + 1}, beams[:1]))

    for actual in answers:
        np.testing.assert_allclose(actual, expected, atol=1e-3)
    assert f"{FILL_KEY_PREFIX}sensor/ignored" not in trainer.train_round(encoders, model.private, None).model.private


def test_fill_values_leave_with_the_samples_that_they_came_from():
    powers, beams = draw_powers(40, seed=0)
    samples = build_samples({"sensor": powers.astype(np.float32)}, beams)
    trainer, encoders = create_trainer(CONFIG, samples), create_encoders(CONFIG)
    private = trainer.train_round(encoders, {}, None).model.private
    is_source = (samples.inputs["sensor"] == private[FILL_KEY_PREFIX + "sensor"]).any(axis=1)
    remaining = samples.select_rows(np.flatnonzero(~is_source))
    trainer.add_samples(replace_fields(remaining, is_replacement=True, withdrawn_count=int(is_source.sum())))

    values = trainer.train_round(encoders, private, None).model.private[FILL_KEY_PREFIX + "sensor"]

    assert is_source.any() and (remaining.inputs["sensor"] == values).any(axis=0).all()


@pytest.mark.parametrize("value_count", [8, 24, 48, 200])
@pytest.mark.parametrize("incomplete_fraction", [0.5, 1.0])
def test_gaps_do_not_make_the_repeats_of_a_scene_count_as_distinct(value_count, incomplete_fraction):
    generator, config = np.random.default_rng(0), idioms.build_config(shape=(value_count,))
    scenes = generator.integers(0, 10, 1000)
    readings = generator.normal(-60, 5, (10, value_count))[scenes] + generator.normal(0, 0.25, (1000, value_count))
    is_missing = (generator.random(readings.shape) < 0.3) & (generator.random((1000, 1)) < incomplete_fraction)
    buffer = SampleBuffer(config)

    buffer.add_samples(build_samples({"sensor": np.where(is_missing, np.nan, readings)}, scenes % idioms.BEAM_COUNT))

    assert 0 < buffer.count_distinct_samples("sensor") <= 20
