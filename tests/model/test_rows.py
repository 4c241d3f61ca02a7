import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import AdapterDefinition
from sheafmesh.data.stage import Frame
from sheafmesh.model.cost import measure_cost
from sheafmesh.model.encoders import build_mlp_encoder
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.rows import SensorRows, get_row_cost
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.types import SampleBatch
from tests.data.support import build_config
from tests.model import support
from tests.model.support import create_encoders, create_trainer, run_rounds
from tests.support import BEAM_COUNT

INPUT_SHAPES = []


class ShapeRecorder(nn.Module):
    def forward(self, readings):
        INPUT_SHAPES.append(readings.shape)
        return readings


def build_recording_encoder(input_shape, embedding_size):
    return nn.Sequential(ShapeRecorder(), build_mlp_encoder(input_shape, embedding_size))


def build_recording_adapter(input_shape, encoder_input_shape):
    return nn.Sequential(ShapeRecorder(), nn.AdaptiveAvgPool2d(encoder_input_shape))


def train_rounds(config, readings, beams, round_count):
    samples = SampleBatch({"sensor": readings}, {"beam": np.eye(BEAM_COUNT, dtype=np.float32)[beams]})
    trainer, encoders = create_trainer(config, samples), create_encoders(config)
    INPUT_SHAPES.clear()
    return run_rounds(trainer, encoders, round_count)[-1]


def test_long_readings_train_and_are_predicted_without_padding_the_others():
    rng, config = np.random.default_rng(0), build_config((-1, 2), factory=f"{__name__}:build_recording_encoder")
    lengths, beams = np.where(np.arange(300) % 30, 10, 3000), rng.integers(BEAM_COUNT, size=300)
    clouds = build_ragged([rng.normal(beam, 0.1, (length, 2)) for beam, length in zip(beams, lengths, strict=True)])

    model = train_rounds(config, clouds, beams, 20).model
    predictions = Predictor(config).predict(model, "beam", {"sensor": clouds})

    assert max(shape[0] * shape[1] for shape in INPUT_SHAPES) <= lengths.sum()
    assert (predictions.argmax(axis=1) == beams)[lengths == 10].mean() > 0.95
    assert (predictions.argmax(axis=1) == beams)[lengths > 10].mean() > 0.8


def test_adapter_sees_bounded_chunks_and_each_row_once():
    adapter = AdapterDefinition(input_shape=(512, 512), factory=f"{__name__}:build_recording_adapter")
    config, rng = (
        replace(build_config((4, 4), normalization="none"), adapters={"sensor": adapter}),
        np.random.default_rng(0),
    )
    images = rng.integers(256, size=(120, 512, 512), dtype=np.uint8)
    get_row_cost(config, "sensor", 512)  # Runs all probes of the adapter.
    INPUT_SHAPES.clear()

    model = train_rounds(config, images, rng.integers(BEAM_COUNT, size=120), 2).model
    assert sum(shape[0] for shape in INPUT_SHAPES) <= len(images)
    Predictor(config).predict(model, "beam", {"sensor": images})
    assert 8 * max(shape.numel() for shape in INPUT_SHAPES) <= LIMITS.chunk_activation_bytes


@pytest.mark.parametrize(
    ("function", "input_shape", "product_flops"),
    [
        (nn.LSTM(8, 128, bidirectional=True, batch_first=True), (64, 8), 2 * 64 * 2 * 4 * 128 * (8 + 128)),
        (nn.GRU(8, 128, batch_first=True), (64, 8), 64 * 2 * 3 * 128 * (8 + 128)),
        (lambda x: nn.functional.scaled_dot_product_attention(x, x, x), (2, 512, 16), 2 * 512 * 512 * 4 * 16),
        (lambda x: nn.functional.bilinear(x, x, torch.ones(1).expand(32, 64, 64)), (64,), 2 * 32 * 64 * 64),
        (lambda x: torch.cdist(x, x, p=1), (256, 64), 2 * 256 * 256 * 64),
    ],
    ids=["LSTM", "GRU", "attention", "bilinear", "distances"],
)
def test_cost_includes_the_products_of_fused_kernels(function, input_shape, product_flops):
    assert product_flops <= measure_cost(function, torch.ones(2, *input_shape)).flops < 2 * product_flops


def test_kept_normalised_readings_equal_computed_ones_and_are_never_shared():
    config = support.build_config(("radar",), ("beam",))
    samples = support.render_samples(config, 20)
    state = Frame(np.full((1, 1), 0.3), np.full((1, 1), 0.01)).encode_state()
    kept, computed = (SensorRows(config, "radar", samples, {"input/radar": state}) for _ in range(2))
    kept.keep_normalized_readings()
    for indices in map(np.array, ([3, 1], [1, 19, 3, 4], range(20))):
        assert kept.load_features(indices).equal(computed.load_features(indices))
        kept.load_features(indices).zero_()
    kept._compute_inputs = None
    assert kept.load_features(indices).equal(computed.load_features(indices))
