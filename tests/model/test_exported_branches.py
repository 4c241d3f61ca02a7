"""An encoder that reads a size or branches on a value in Python is exported with all its paths."""

import numpy as np
import pytest
import torch
from torch.nn.utils.rnn import pack_padded_sequence

from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from tests.model import idioms
from tests.model.idioms import build_config, draw_samples
from tests.model.support import train_model
from tests.model.test_answer_paths import TOLERANCE, load_exported_model


class ItemComparison(idioms.Plain):
    def forward(self, readings):
        if readings.max().item() > 50:
            readings /= 255
        return super().forward(readings)


class NestedBranches(idioms.Plain):
    def forward(self, readings):
        if readings.abs().max() > 1e6:
            raise ValueError("the readings are out of range")
        if readings.max() > 50 and not readings.isnan().any():
            readings = readings / 255
        elif readings.abs().max() < 0.1:
            readings = readings * 100
        return super().forward(readings)


class IntegerTypeTest(idioms.IntegerSize):
    scale = 2

    def forward(self, readings):
        is_integer = isinstance(self.scale, int) and type(self.scale) == int  # noqa: E721
        return super().forward(readings * int("3") if is_integer else readings)


class IntegerAsType(idioms.Plain):
    def forward(self, readings):
        return super().forward(readings * (readings > 0).to(int) if type(2) is int else readings)  # noqa: UP003


class GuardedLookup(idioms.Plain):
    def forward(self, readings):
        indices = readings.abs().long()
        if (indices > 3).any():
            indices = indices.clamp(max=3)
        return super().forward(readings + torch.arange(4.0)[indices])


class GuardedScatter(idioms.Plain):
    def forward(self, readings):
        indices, counts = readings.abs().long(), torch.zeros_like(readings, dtype=torch.int64)
        if indices.max() < 4:
            counts.scatter_add_(2, indices, torch.ones_like(indices))
            readings = readings + torch.nn.functional.embedding(indices[..., 0], torch.eye(4))
        return super().forward(readings + counts)


class ConvertedValues(idioms.Plain):
    def forward(self, readings):
        if (peak := float(readings.abs().max())) > 50 and isinstance(peak, float):
            readings = readings.to(float).div(float("255")).float()
        return super().forward(readings if int(readings.abs().max()) else 100 * readings)


class TensorComparisons(idioms.Plain):
    def forward(self, readings):
        if not torch.equal(readings, readings.clamp(-50, 50)):
            readings = readings / 255
        return super().forward(100 * readings if readings.allclose(0 * readings, atol=0.1) else readings)


class SparseProduct(idioms.SparseAttribute):
    def forward(self, readings):
        products = torch.sparse.mm(self.adjacency, readings.reshape(-1, 4).T)
        return idioms.Plain.forward(self, products.T.reshape(readings.shape))


class UnboundedLoop(idioms.Plain):
    def forward(self, readings):
        while readings.abs().max() > 50:
            readings = readings / 2
        return super().forward(readings)


class LazyOffset(idioms.Plain):
    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape, embedding_size)
        self.register_buffer("offset", torch.ones(1))

    def forward(self, readings):
        if self.offset == 0:
            self.offset.add_(5)
        return super().forward(readings + self.offset)


def train_encoder(encoder):
    config = build_config(encoder)
    return config, train_model(config, draw_samples(config, 40), 1)


@pytest.mark.parametrize(
    "encoder",
    [
        idioms.IntegerSize,
        IntegerTypeTest,
        IntegerAsType,
        idioms.ConditionalScaling,
        ItemComparison,
        NestedBranches,
        GuardedLookup,
        GuardedScatter,
        ConvertedValues,
        TensorComparisons,
        SparseProduct,
    ],
)
def test_export_answers_like_the_node_on_every_path(encoder, tmp_path):
    config, model = train_encoder(encoder)
    run_exported = load_exported_model(config, model, tmp_path)
    for scale, row_count in ((1, 5), (300, 1), (0.001, 1)):
        readings = scale * draw_samples(config, row_count, 1).inputs["sensor"]
        expected = Predictor(config).predict(model, "beam", {"sensor": readings})
        np.testing.assert_allclose(run_exported(readings), expected, atol=TOLERANCE)


class IntegerPadding(idioms.Plain):
    def forward(self, readings):
        return super().forward(torch.nn.functional.pad(readings.nan_to_num(), (0, 0, 0, int(-readings.shape[1] % 4))))


class IntegerScaleAndType(idioms.Plain):
    def forward(self, readings):
        mask = (readings > 0).to(int) + torch.ones(4, dtype=int)
        return super().forward(readings.nan_to_num() * mask / (1 + int(readings.shape[1] // 64)))


def test_export_with_int_as_a_conversion_and_as_a_dtype_takes_long_readings(tmp_path):
    config = build_config(IntegerScaleAndType, shape=(-1, 4))
    model = train_model(config, draw_samples(config, 40), 1)
    readings = np.random.default_rng(0).normal(size=(2, 200, 4))
    expected = Predictor(config).predict(model, "beam", {"sensor": readings})
    np.testing.assert_allclose(load_exported_model(config, model, tmp_path)(readings), expected, atol=TOLERANCE)


def test_export_with_an_integer_of_the_length_takes_any_length(tmp_path):
    config = build_config(IntegerPadding, shape=(-1, 4))
    model = train_model(config, draw_samples(config, 40), 1)
    readings = draw_samples(config, 2, 1, 300).inputs["sensor"][:, :7].copy()
    expected = Predictor(config).predict(model, "beam", {"sensor": readings})
    np.testing.assert_allclose(load_exported_model(config, model, tmp_path)(readings), expected, atol=TOLERANCE)


class RandomSampling(idioms.Plain):
    def forward(self, readings):
        return super().forward(readings[:, torch.randperm(6)[:3]])


class RandomNoise(idioms.Plain):
    def forward(self, readings):
        return super().forward(readings + 0.1 * torch.randn_like(readings))


@pytest.mark.parametrize("encoder", [RandomSampling, RandomNoise])
def test_encoder_that_samples_at_random_is_exported(encoder, tmp_path):
    config = build_config(encoder, version=2)
    run_exported = load_exported_model(config, train_model(config, draw_samples(config, 40), 1), tmp_path)
    assert np.isfinite(run_exported(draw_samples(config, 3).inputs["sensor"])).all()


def test_export_raises_on_the_path_on_which_the_encoder_does(tmp_path):
    config, model = train_encoder(NestedBranches)
    with pytest.raises(RuntimeError, match="out of range"):
        load_exported_model(config, model, tmp_path)(1e8 * draw_samples(config, 1).inputs["sensor"])


@pytest.mark.parametrize("encoder", [UnboundedLoop, LazyOffset])
def test_encoder_that_no_graph_can_express_is_refused(encoder, tmp_path):
    with pytest.raises(ValueError, match="cannot trace"):
        export_model(*train_encoder(encoder), tmp_path / "model.pt2")
    assert not (tmp_path / "model.pt2").exists()


@pytest.mark.xfail(strict=True, raises=ValueError, reason="journal/bugs/export-needs-tensor-code.md")
def test_encoder_with_a_loop_on_values_is_exported(tmp_path):
    export_model(*train_encoder(UnboundedLoop), tmp_path / "model.pt2")
    assert (tmp_path / "model.pt2").exists()


class PackedSequences(idioms.Recurrent):
    def forward(self, readings):
        lengths = (~readings.isnan().any(2)).sum(1).clamp(min=1)
        packed = pack_padded_sequence(readings.nan_to_num(), lengths, batch_first=True, enforce_sorted=False)
        return self.last(self.first(packed)[1][-1])


def test_encoder_with_packed_sequences_is_exported(tmp_path):
    config = build_config(PackedSequences, shape=(-1, 4))
    export_model(config, train_model(config, draw_samples(config, 40), 1), tmp_path / "model.pt2")
    assert (tmp_path / "model.pt2").exists()
