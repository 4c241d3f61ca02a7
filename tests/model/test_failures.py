import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import AdapterDefinition, EncoderDefinition
from sheafmesh.model.encoders import build_mlp_encoder
from sheafmesh.model.failures import EncoderError
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.scoring import score_model
from tests.model.support import (
    build_config,
    build_position_config,
    create_encoders,
    create_trainer,
    render_samples,
    run_rounds,
    train_model,
)

BAD_VALUE = 7.0
BAD_ROWS = [0, 1, 57]


class FragileEncoder(nn.Module):
    """Fails on rows that start with `BAD_VALUE`. Batch normalisation spreads one row's NaN to all in training."""

    def __init__(self, input_shape, embedding_size, failure):
        super().__init__()
        self.failure = failure
        self.layers = nn.Sequential(build_mlp_encoder(input_shape, embedding_size), nn.BatchNorm1d(embedding_size))

    def forward(self, readings):
        is_bad = readings[:, 0, 0] == BAD_VALUE
        if is_bad.any() and (self.failure == "exception" or (self.failure == "training exception" and self.training)):
            raise IndexError("lane 7 is out of range")
        outputs = self.layers[0](readings)
        if self.failure == "NaN":
            outputs = outputs / ~is_bad[:, None] * ~is_bad[:, None]
        elif self.failure == "NaN gradient":
            outputs = outputs + (0 * outputs + ~is_bad[:, None]).sqrt()
        return self.layers[1](outputs)


def render_bad_samples(config):
    samples = render_samples(config, 100)
    samples.inputs["position"][BAD_ROWS, 0, 0] = BAD_VALUE
    return samples


@pytest.mark.parametrize("failure", ["exception", "training exception", "NaN", "NaN gradient"])
def test_bad_samples_are_isolated_counted_and_logged_once(failure, caplog):
    config = build_position_config(FragileEncoder, failure=failure)
    test_samples = render_samples(config, 1000, seed=1)
    expected = score_model(config, train_model(config, render_samples(config, 100), 40), test_samples).points

    results = run_rounds(create_trainer(config, render_bad_samples(config)), create_encoders(config), 40)

    assert all(result.updates["position"].delta.any() for result in results)
    assert score_model(config, results[-1].model, test_samples).points > expected - 5
    assert sum(result.failed_reading_count for result in results) == len(BAD_ROWS)
    assert [record.levelname for record in caplog.records if "encoder position failed" in record.message] == ["ERROR"]


@pytest.mark.parametrize("failure", ["exception", "NaN"])
def test_encoder_that_fails_on_every_sample_leaves_the_model_as_it_was(failure):
    config = build_position_config(FragileEncoder, failure=failure)
    samples = render_samples(config, 20)
    model = train_model(config, samples, 2)
    samples.inputs["position"][:, 0, 0] = BAD_VALUE

    result = create_trainer(config, samples).train_round(model.encoders, model.private, None)

    assert (result.model.private, result.updates, result.failed_reading_count) == (model.private, {}, 20)


@pytest.mark.parametrize(
    ("failure", "message"),
    [("exception", "position raised IndexError: lane 7"), ("NaN", "position gave NaN .* row 55")],
)
def test_failure_on_a_request_is_an_error_that_names_the_sensor(failure, message):
    config = build_position_config(FragileEncoder, failure=failure)
    model, readings = train_model(config, render_samples(config, 20), 1), render_bad_samples(config).inputs["position"]

    with pytest.raises(EncoderError, match=message):
        Predictor(config).predict(model, "beam", {"position": readings[2:]})
    assert np.isfinite(Predictor(config).predict(model, "beam", {"position": readings[2:57]})).all()


class InPlaceEncoder(nn.Linear):
    def __init__(self, input_shape, embedding_size):
        super().__init__(12, embedding_size)

    def forward(self, readings):
        return super().forward(torch.flatten(readings.div_(2), 1))


def test_encoder_that_writes_to_its_input_changes_no_sample():
    config = build_position_config(InPlaceEncoder)
    samples = render_samples(config, 30)
    expected = samples.inputs["position"].copy()

    Predictor(config).predict_tasks(train_model(config, samples, 2), samples.inputs)

    np.testing.assert_array_equal(samples.inputs["position"], expected)


class SqueezingEncoder(InPlaceEncoder):
    def forward(self, readings):
        return super().forward(readings).squeeze()


def test_encoder_that_squeezes_its_output_predicts_one_row_as_in_a_batch():
    config = build_position_config(SqueezingEncoder)
    samples = render_samples(config, 100)
    model, readings = train_model(config, samples, 2), samples.inputs["position"]

    scores = Predictor(config).predict(model, "beam", {"position": readings[:1]})

    np.testing.assert_allclose(scores, Predictor(config).predict(model, "beam", {"position": readings})[:1], atol=1e-4)


class FragileAdapter(nn.Module):
    def __init__(self, input_shape, encoder_input_shape, failure):
        super().__init__()
        self.failure = failure

    def forward(self, readings):
        if not (readings[:, 0, 0] == BAD_VALUE).any():
            return readings
        if self.failure == "exception":
            raise ValueError("unknown record type")
        return readings[:, :1]


@pytest.mark.parametrize("failure", ["exception", "shape"])
def test_sample_that_breaks_an_adapter_is_isolated(failure):
    factory = f"{__name__}:FragileAdapter"
    adapter = AdapterDefinition(input_shape=(3, 4), factory=factory, arguments={"failure": failure})
    config = replace(build_config(("position",), ("beam",)), adapters={"position": adapter})

    (result,) = run_rounds(create_trainer(config, render_bad_samples(config)), create_encoders(config), 1)

    assert "beam" in result.model.private and "position" in result.updates
    assert result.failed_reading_count == len(BAD_ROWS)


class RowDroppingEncoder(InPlaceEncoder):
    def forward(self, readings):
        return super().forward(readings[readings[:, 0, 0] != BAD_VALUE])


def test_samples_for_which_an_encoder_returns_no_row_are_isolated():
    config = build_position_config(RowDroppingEncoder)
    samples = render_bad_samples(config)

    results = run_rounds(create_trainer(config, samples), create_encoders(config), 2)

    assert sum(result.failed_reading_count for result in results) == len(BAD_ROWS)
    assert results[-1].updates["position"].delta.any()
    with pytest.raises(EncoderError):
        Predictor(config).predict(results[-1].model, "beam", samples.inputs)


class PointEncoder(nn.Module):
    """Its gradient is NaN for a padded batch, unless it `masks_first`."""

    def __init__(self, input_shape, embedding_size, masks_first):
        super().__init__()
        self.masks_first, self.layer = masks_first, nn.Linear(input_shape[1], embedding_size)

    def forward(self, points):
        features = self.layer(points.nan_to_num() if self.masks_first else points)
        return features.masked_fill(points.isnan().any(dim=2, keepdim=True), 0).sum(dim=1)


@pytest.mark.parametrize("masks_first", [False, True])
def test_steps_that_fail_on_padding_are_counted(masks_first, caplog):
    factory, arguments = f"{__name__}:PointEncoder", {"masks_first": masks_first}
    definition = EncoderDefinition(input_shape=(-1, 3), factory=factory, arguments=arguments)
    config, rng = build_config(("lidar",), ("beam",), lidar=definition), np.random.default_rng(0)
    points = np.where(np.arange(8)[:, None] < rng.integers(4, 9, (60, 1, 1)), rng.normal(size=(60, 8, 3)), np.nan)
    samples = SampleBatch({"lidar": points}, {"beam": np.eye(32, dtype=np.float32)[rng.integers(32, size=60)]})

    (result,) = run_rounds(create_trainer(config, samples), create_encoders(config), 1)

    assert bool(result.failed_step_count) == ("mask NaN padding" in caplog.text) != masks_first
