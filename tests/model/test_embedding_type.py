import pytest

from sheafmesh.model.encoders import create_initial_weights
from tests.model.idioms import Plain, build_config


class DoubleOutput(Plain):
    def forward(self, readings):
        return super().forward(readings).double()


class HalfOutput(Plain):
    def forward(self, readings):
        return super().forward(readings).half()


@pytest.mark.parametrize(("encoder", "type_name"), [(DoubleOutput, "float64"), (HalfOutput, "float16")])
def test_encoder_whose_embeddings_are_not_float32_is_refused(encoder, type_name):
    with pytest.raises(ValueError, match=f"encoders.sensor.factory .* returns torch.{type_name}, expected float32"):
        create_initial_weights(build_config(encoder).fleet, "sensor")
