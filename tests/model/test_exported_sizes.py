"""An exported file accepts the row counts and lengths that the node accepts, or is not written."""

import numpy as np
import pytest
import torch
from torch import nn

from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.tasks import Task
from tests.model.idioms import BEAM_COUNT, build_config, draw_samples
from tests.model.support import train_model
from tests.model.test_answer_paths import TOLERANCE, load_exported_model

VARIABLE_SHAPE = (-1, 4)


class Convolution(nn.Module):
    kernel_size = 3

    def __init__(self, input_shape, embedding_size):
        super().__init__()
        self.first, self.last = nn.Conv1d(input_shape[1], 8, self.kernel_size), nn.Linear(8, embedding_size)

    def reduce_points(self, hidden):
        return hidden.mean(2)

    def forward(self, readings):
        return self.last(self.reduce_points(self.first(readings.nan_to_num().transpose(1, 2)).relu()))


class MaxPooling(Convolution):
    def reduce_points(self, hidden):
        return nn.MaxPool1d(2)(hidden).mean(2)


class PaddedMaxPooling(Convolution):
    def reduce_points(self, hidden):
        return nn.functional.max_pool1d(hidden, (3,), 2, padding=1).mean(2)


class GlobalAveragePooling(Convolution):
    def reduce_points(self, hidden):
        return nn.functional.avg_pool1d(hidden, kernel_size=hidden.shape[-1])[..., 0]


class GlobalMaxPooling(Convolution):
    def reduce_points(self, hidden):
        return nn.functional.max_pool1d(input=hidden, kernel_size=(hidden.shape[-1],))[..., 0]


class PooledRecurrence(Convolution):
    kernel_size = 1

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.recurrence = nn.GRU(8, 8, batch_first=True)

    def reduce_points(self, hidden):
        return self.recurrence(nn.functional.avg_pool1d(hidden, 2).transpose(1, 2))[1][0]


class PooledPointRecurrence(PooledRecurrence):
    """The pooling gets a transposed tensor, so the guard is on a stride of several values."""

    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.first = nn.Linear(input_shape[1], 8)

    def forward(self, readings):
        return self.last(self.reduce_points(self.first(readings.nan_to_num()).relu().transpose(1, 2)))


class Distances(Convolution):
    def reduce_points(self, hidden):
        return torch.cdist(hidden.transpose(1, 2), torch.eye(8)[None]).mean(1)


class LongKernel(Convolution):
    kernel_size = 15


class LoopOverPoints(Convolution):
    def reduce_points(self, hidden):
        return sum(hidden[:, :, index] for index in range(hidden.shape[2]))


class AudioKernel(Convolution):
    kernel_size = 80


class IndexTask(Task):
    output_size = 1

    def compute_targets(self, labels):
        return (labels == np.arange(BEAM_COUNT)).astype(np.float32)

    def convert_outputs(self, outputs):
        return outputs.argmax(1)

    def compute_metrics(self, predictions, labels):
        return {"score": 100 * float(np.mean(predictions == labels))}


def assert_export_matches_node(config, directory, sizes=((1, 20), (30, 41), (3, 200))):
    model = train_model(config, draw_samples(config, 40, length=30), 1)
    run_exported, predictor = load_exported_model(config, model, directory), Predictor(config)
    for row_count, length in sizes:
        inputs = draw_samples(config, row_count, seed=1, length=length).inputs
        expected = predictor.predict(model, "beam", inputs)
        np.testing.assert_allclose(run_exported(inputs["sensor"]), expected, atol=TOLERANCE)


@pytest.mark.parametrize("encoder", [MaxPooling, PaddedMaxPooling, Distances, LongKernel])
def test_export_accepts_any_length(encoder, tmp_path):
    assert_export_matches_node(build_config(encoder, shape=VARIABLE_SHAPE), tmp_path)


@pytest.mark.parametrize("encoder", [GlobalAveragePooling, GlobalMaxPooling])
def test_pooling_over_the_whole_length_is_exported_with_keyword_arguments(encoder, tmp_path):
    assert_export_matches_node(build_config(encoder, shape=VARIABLE_SHAPE), tmp_path)


@pytest.mark.filterwarnings("ignore:The tensor attributes")
@pytest.mark.parametrize("encoder", [PooledRecurrence, PooledPointRecurrence])
def test_export_accepts_a_length_that_a_pooling_reduces_to_one(encoder, tmp_path):
    assert_export_matches_node(build_config(encoder, shape=VARIABLE_SHAPE), tmp_path, ((1, 2), (3, 3), (2, 9)))


def test_task_that_returns_integer_indices_is_exported(tmp_path):
    assert_export_matches_node(build_config(task=IndexTask), tmp_path)


def test_export_that_would_accept_only_one_length_is_refused(tmp_path):
    config = build_config(LoopOverPoints, shape=VARIABLE_SHAPE)
    with pytest.raises(ValueError, match="only readings of length 8"):
        export_model(config, train_model(config, draw_samples(config, 40), 1), tmp_path / "model.pt2")
    assert not (tmp_path / "model.pt2").exists()


def test_encoder_that_needs_more_than_64_points_is_accepted():
    with pytest.raises(ValueError, match="longer than 64, declare example_length"):
        get_prototype(build_config(AudioKernel, shape=VARIABLE_SHAPE).fleet, "sensor")
    config = build_config(AudioKernel, shape=VARIABLE_SHAPE, example_length=200)
    assert get_prototype(config.fleet, "sensor").is_user_code
