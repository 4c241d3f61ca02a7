"""One digest names one function: equal initial weights with any thread count, and the constants of a stored model."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.model import encoders
from sheafmesh.model.prototype import EncoderSource, build_prototype
from sheafmesh.node.saved_model import save_model
from tests.node.lone_node import INPUT_SIZE, LONE_CONFIG, LoneNode, change_fleet


class ThreadCountingEncoder(nn.Linear):
    """Its weights depend on the thread count, as the last bits of `orthogonal_` do on some CPUs."""

    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape[0], embedding_size)
        self.weight.data *= torch.get_num_threads()


def test_initial_weights_do_not_depend_on_the_thread_count():
    definition = EncoderDefinition(input_shape=(4,), factory=f"{__name__}:ThreadCountingEncoder")
    initial_count, weights = torch.get_num_threads(), []
    try:
        for thread_count in (1, 2):
            torch.set_num_threads(thread_count)
            weights.append(build_prototype(EncoderSource("radar", definition, 8, 0)).initial_weights)
            assert torch.get_num_threads() == thread_count
    finally:
        torch.set_num_threads(initial_count)

    np.testing.assert_equal(*weights)


class ProjectingEncoder(nn.Linear):
    """The class attributes stand for another version of PyTorch, or of the factory."""

    skipped_draw_count, rounding_error, name = 0, 0.0, "projection"

    def __init__(self, input_shape, embedding_size, kind):
        super().__init__(input_shape[0], embedding_size)
        torch.rand(self.skipped_draw_count)
        values = torch.randn(input_shape[0], input_shape[0]) / 3 * (1 + self.rounding_error)
        self.scratch = torch.full((input_shape[0],), float(self.skipped_draw_count) + self.rounding_error * 1e6)
        if kind == "frozen parameter":
            self.register_parameter(self.name, nn.Parameter(values, requires_grad=False))
        elif kind == "attribute":
            setattr(self, self.name, values)
        else:
            self.register_buffer(self.name, values, persistent=kind == "buffer")

    def forward(self, readings):
        return super().forward(readings @ getattr(self, self.name) + self.scratch.zero_())


@pytest.fixture(params=["frozen parameter", "buffer", "non-persistent buffer", "attribute"])
def trained(request):
    """A node's configuration, its checkpoint and its saved model."""
    arguments = {"kind": request.param}
    radar = EncoderDefinition(
        input_shape=(INPUT_SIZE,), factory=f"{__name__}:ProjectingEncoder", arguments=arguments, normalization="auto"
    )
    lone = LoneNode(change_fleet(LONE_CONFIG, encoders=LONE_CONFIG.fleet.encoders | {"radar": radar}))
    saved = save_model(lone.config, lone.run_rounds(2)[-1])
    encoders._build_prototype.cache_clear()
    yield lone.config, lone.store.load_checkpoint(), saved
    encoders._build_prototype.cache_clear()


def test_stored_model_is_refused_if_its_constants_are_drawn_differently(trained, monkeypatch):
    config, checkpoint, saved = trained
    monkeypatch.setattr(ProjectingEncoder, "skipped_draw_count", 1)

    with pytest.raises(ValueError, match="builds other frozen weights or constants"):
        upgrade_checkpoint(config, checkpoint)
    with pytest.raises(ValueError, match="builds other frozen weights or constants"):
        saved.restore_state(config)
    assert replace(saved, definition=replace(saved.definition, fingerprints={})).restore_state(config)


@pytest.mark.parametrize(("attribute", "value"), [("rounding_error", 1e-6), ("name", "renamed")])
def test_rounding_errors_and_new_names_change_no_constant(trained, monkeypatch, attribute, value):
    config, checkpoint, saved = trained
    monkeypatch.setattr(ProjectingEncoder, attribute, value)

    assert upgrade_checkpoint(config, checkpoint) == checkpoint
    assert saved.restore_state(config).encoders


class MarkedEncoder(nn.Linear):
    """`marker` only tells the device, so its value may be undefined."""

    marker_value = 0.0

    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape[0], embedding_size)
        self.register_buffer("marker", torch.full((1,), self.marker_value))
        self.register_buffer("mask", torch.full((4,), torch.finfo(torch.float64).min, dtype=torch.float64))
        self.register_buffer("projection", torch.quantize_per_tensor(torch.randn(4, 4), 0.1, 0, torch.qint8))

    def forward(self, readings):
        return super().forward(readings.to(self.marker.device) @ self.projection.dequantize() + self.mask.exp().float())


def test_fingerprint_covers_a_quantized_tensor_and_no_unread_one(monkeypatch):
    def build_fingerprint(seed):
        definition = EncoderDefinition(input_shape=(4,), factory=f"{__name__}:MarkedEncoder")
        return build_prototype(EncoderSource("radar", definition, 8, seed)).fingerprint

    stored = build_fingerprint(0)
    monkeypatch.setattr(MarkedEncoder, "marker_value", 1e-41)

    assert not stored.contradicts(build_fingerprint(0))
    assert stored.contradicts(build_fingerprint(1))
