import numpy as np
import pytest

from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.predictor import encode_readings
from tests.model.idioms import SHAPE, Plain, build_config


class DoubleOutput(Plain):
    def forward(self, readings):
        return super().forward(readings).double()


class HalfOutput(Plain):
    def forward(self, readings):
        return super().forward(readings).half()


def test_encoder_whose_embeddings_are_float64_is_refused():
    with pytest.raises(ValueError, match=r"encoders\.sensor\.factory .* returns torch\.float64, expected float32"):
        create_initial_weights(build_config(DoubleOutput).fleet, "sensor")


def test_half_precision_embeddings_become_float32():
    fleet = build_config(HalfOutput).fleet

    embeddings = encode_readings(fleet, "sensor", create_initial_weights(fleet, "sensor"), np.ones((2, *SHAPE)))

    assert embeddings.dtype == np.float32
