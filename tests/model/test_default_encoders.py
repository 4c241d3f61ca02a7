import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import AdapterDefinition, EncoderDefinition
from sheafmesh.model.cnn import IMAGE_FACTORY, select_factory
from sheafmesh.model.encoders import build_image_encoder, build_mlp_encoder
from sheafmesh.model.export import export_model
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from tests.data.support import build_config
from tests.model.support import train_model


def draw_point_clouds(quadrants, rng):
    """Points in UTM metres around one of four corners."""
    corners = np.stack([quadrants % 2, quadrants // 2], axis=1)[:, None]
    points = (413_700, 3_698_200) + 0.1 * corners + rng.normal(0, 0.03, (len(quadrants), 20, 2))
    return np.where(np.arange(20)[:, None] < rng.integers(3, 21, (len(quadrants), 1, 1)), points, np.nan)


def draw_sequences(quadrants, rng):
    """Only the order of the steps tells the labels apart."""
    lengths, steps = rng.integers(6, 21, (len(quadrants), 1, 1)), np.arange(20)[:, None]
    directions = 2 * np.stack([quadrants % 2, quadrants // 2], axis=1)[:, None] - 1
    return np.where(steps < lengths, -70 + 10 * directions * (steps / (lengths - 1) - 0.5), np.nan)


def draw_images(quadrants, rng):
    images = rng.integers(0, 100, (len(quadrants), 2, 12, 2, 12, 3), np.uint8)
    images[np.arange(len(quadrants)), quadrants // 2, :, quadrants % 2] += 50
    return images.reshape(-1, 24, 24, 3)


@pytest.mark.parametrize(
    ("draw_readings", "config"),
    [
        (draw_point_clouds, build_config((-1, 2))),
        (draw_sequences, build_config((-1, 2))),
        (draw_images, build_config((24, 24, 3))),
        (
            draw_images,
            replace(
                build_config((3, 16, 16), factory=IMAGE_FACTORY),
                adapters={"sensor": AdapterDefinition(input_shape=(24, 24, 3), arguments={"axes": [2, 0, 1]})},
            ),
        ),
    ],
    ids=["points", "sequences", "images", "adapted images"],
)
def test_raw_readings_are_learned_and_the_export_takes_them(draw_readings, config, tmp_path):
    rng = np.random.default_rng(0)
    quadrants = rng.integers(4, size=300)
    readings = draw_readings(quadrants, rng)
    model = train_model(
        config, SampleBatch({"sensor": readings[:200]}, {"beam": np.eye(4, dtype="f4")[quadrants[:200]]}), 3
    )
    scores = Predictor(config).predict(model, "beam", {"sensor": readings[200:]})
    export_model(config, model, tmp_path / "model.pt2")
    exported = torch.export.load(tmp_path / "model.pt2").module()({"sensor": torch.from_numpy(readings[200:])})

    assert np.mean(scores.argmax(axis=1) == quadrants[200:]) > 0.9
    np.testing.assert_allclose(exported["beam"], scores, atol=1e-4)


def test_padding_changes_neither_outputs_nor_gradients():
    encoder, points = build_mlp_encoder((-1, 3), 8), torch.linspace(-1, 1, 30).reshape(2, 5, 3)
    results = []
    for readings in (points, torch.cat([points, torch.full((2, 9, 3), torch.nan)], dim=1)):
        outputs = encoder(readings)
        results.append([outputs, *torch.autograd.grad(outputs.sum(), list(encoder.parameters()))])
    torch.testing.assert_close(*results)


@pytest.mark.parametrize("shape", [(3, 224, 224), (45, 80, 3), (36, 64), (1, 2, 2)])
def test_image_encoder_stays_small(shape):
    encoder = build_image_encoder(shape, 48)
    assert encoder(torch.zeros(2, *shape)).shape == (2, 48)
    assert sum(parameter.numel() for parameter in encoder.parameters()) < 60_000


def test_only_an_image_with_the_default_encoder_gets_the_cnn():
    for shape in ((3, 64, 64), (45, 80, 3), (36, 64)):
        definition = EncoderDefinition(input_shape=shape)
        assert select_factory(definition) == IMAGE_FACTORY
        assert select_factory(replace(definition, arguments={"pool_size": 2})) == definition.factory
    for shape in ((2, 5, 32), (8, 32), (-1, 64, 64), (-1, 64), (1000,)):
        assert select_factory(EncoderDefinition(input_shape=shape)) != IMAGE_FACTORY
