"""The encoders of `format_version` 1 to 4 keep their layouts, their logs and their readings."""

import numpy as np
import pytest
import torch
from msgspec.msgpack import decode, encode
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import EncoderDefinition, InputError
from sheafmesh.migrations.encoders import upgrade_encoder
from sheafmesh.migrations.fleets import upgrade_fleet
from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.model.encoders import Encoder, get_encoder_layout, get_prototype
from sheafmesh.model.prototype import EncoderSource
from sheafmesh.node.definition import compute_encoder_digest
from sheafmesh.node.saved_model import save_model
from sheafmesh.storage.types import Commit
from tests.model.idioms import Plain, ZeroOutputLayer, build_config
from tests.model.test_manifest import Preprocessing
from tests.model.test_required_declarations import FeatureEncoder, FirstStep
from tests.node.lone_node import INPUT_SIZE, LONE_CONFIG, LoneNode, change_fleet

PROBE_ROW_COUNT = 2  # Of the last pass before release 0.3.0 computed the layout.


class CachingEncoder(nn.Linear):
    def __init__(self, input_shape, embedding_size, buffer_size=1, has_cache=True):
        super().__init__(input_shape[0], embedding_size)
        self.has_cache = has_cache
        self.register_buffer("readings", torch.zeros(buffer_size))

    def forward(self, inputs):
        if self.has_cache and (self.training or self.readings.numel()):
            self.readings = inputs.detach().clone()
        return super().forward(inputs)


def build_earlier_fleet(**arguments):
    encoder = EncoderDefinition(input_shape=(INPUT_SIZE,), factory=f"{__name__}:CachingEncoder", arguments=arguments)
    return replace(LONE_CONFIG.fleet, encoders=LONE_CONFIG.fleet.encoders | {"radar": encoder}, format_version=3)


def test_cache_has_a_slot_but_never_enters_an_update():
    prototype, plain = (
        get_prototype(upgrade_fleet(build_earlier_fleet(has_cache=value), {}), "radar") for value in (True, False)
    )
    assert len(prototype.initial_weights) - len(plain.initial_weights) == PROBE_ROW_COUNT * INPUT_SIZE

    encoder = Encoder(prototype)
    for row_count in (3, PROBE_ROW_COUNT):
        encoder.bind(prototype.initial_weights, is_training=True)
        encoder.module(torch.ones(row_count, INPUT_SIZE))
        assert not np.any(encoder.read_buffer_changes())


def test_stored_model_serves_until_a_rollout_replaces_its_layout():
    old_fleet = build_earlier_fleet(buffer_size=0)
    config = replace(LONE_CONFIG, fleet=upgrade_fleet(old_fleet, {}))
    source = EncoderSource("radar", old_fleet.encoders["radar"], old_fleet.embedding_size, old_fleet.seed)
    radar = upgrade_encoder(source, 3, has_empty_slots=True).declare_scaling()
    lone = LoneNode(change_fleet(config, encoders=config.fleet.encoders | {"radar": radar}))
    assert get_encoder_layout(lone.config.fleet, "radar")[1:] == ((1, 0),)
    before = lone.run_rounds(2)[-1]
    accuracy, stored = lone.measure_accuracy(before.model), lone.store.load_checkpoint()
    encoders = {sensor: old_fleet.encoders[sensor] for sensor in config.sensors}
    definition = encode(decode(stored.records["definition"]) | {"encoders": encoders, "format_version": 3})
    lone.store.write_commit(Commit(stored.round, {"definition": definition}, ()))

    lone.store.write_commit(Commit(stored.round, upgrade_checkpoint(config, lone.store.load_checkpoint()).records, ()))
    lone.restart_node(config)
    after, *later = lone.run_rounds(3)

    assert after.sources == ("retained",)
    np.testing.assert_equal(dict(after.model.encoders), dict(before.model.encoders))
    assert min(lone.measure_accuracy(served.model) for served in (after, *later)) >= accuracy - 2
    restored = save_model(config, after).restore_fitted_state(config)
    assert lone.measure_accuracy(restored) == lone.measure_accuracy(after.model)
    lone.restart_node(config)
    lone.node.finish_rollout()
    assert "retained" not in lone.run_rounds(3)[-1].sources


@pytest.mark.parametrize("version", [2, 3, 4])
@pytest.mark.parametrize(
    ("encoder", "kind"),
    [
        *((FirstStep, kind) for kind in ("scale", "logarithm", "threshold")),
        *((FeatureEncoder, kind) for kind in ("division by 10", "division of one column", "Fourier features")),
        *((FeatureEncoder, kind) for kind in ("unit vector", "unit interval", "column mask", "mean")),
    ],
)
def test_node_without_a_stored_model_guesses_no_scaling(encoder, kind, version):
    with pytest.raises(InputError, match="upgrade --normalization sensor="):
        build_config(encoder, version=version, normalization=None, arguments={"kind": kind})


class UnhookedEncoder(nn.Module):
    """The first layer is called in a way that runs no forward hook with the readings."""

    def __init__(self, input_shape, embedding_size, kind):
        super().__init__()
        first = nn.Linear(input_shape[-1], 8)
        self.first = torch.jit.script(first) if kind == "script" else first
        self.last, self.kind = nn.Linear(8, embedding_size), kind

    def forward(self, readings):
        if self.kind == "functional":
            hidden = nn.functional.linear(readings, self.first.weight, self.first.bias)
        else:
            hidden = self.first(input=readings) if self.kind == "keyword" else self.first(readings)
        return self.last(hidden.tanh().mean(dim=1))


@pytest.mark.filterwarnings("ignore:`torch.jit.script` is deprecated")
@pytest.mark.parametrize("kind", ["script", "functional", "keyword"])
def test_scaling_is_not_evident_if_the_hooks_of_an_earlier_release_missed_the_first_layer(kind):
    fields = {"normalization": None, "arguments": {"kind": kind}}
    for version in (2, 3):
        with pytest.raises(InputError, match="upgrade --normalization sensor="):
            build_config(UnhookedEncoder, version=version, **fields)
    assert build_config(UnhookedEncoder, version=4, **fields).fleet.encoders["sensor"].normalization == "auto"


class TokenEncoder(nn.Embedding):
    def __init__(self, input_shape, embedding_size):
        super().__init__(8, embedding_size)

    def forward(self, readings):
        return super().forward(readings.long()).mean(dim=(1, 2))


class QuantizingEncoder(nn.Module):
    """With `has_offset`, the first forward hook is the root's, which gets the readings and not the tokens."""

    def __init__(self, input_shape, embedding_size, has_offset):
        super().__init__()
        self.tokens = nn.Embedding(8, embedding_size)
        self.offset = nn.Parameter(torch.ones(embedding_size)) if has_offset else 0

    def forward(self, readings):
        return self.tokens((readings + 4).clamp(0, 7).long()).mean(dim=(1, 2)) + self.offset


@pytest.mark.parametrize(
    ("has_offset", "version", "expected"), [(True, 2, "auto"), (True, 3, "auto"), (True, 4, "none"), (False, 3, "none")]
)
def test_tokens_that_the_hooks_of_an_earlier_release_missed_stay_normalized(has_offset, version, expected):
    config = build_config(QuantizingEncoder, version=version, normalization=None, arguments={"has_offset": has_offset})

    assert config.fleet.encoders["sensor"].normalization == expected


class PaddedEncoder(Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.offset = nn.Parameter(torch.zeros(4))

    def forward(self, readings):
        return super().forward(readings.flip(1).masked_fill(readings.isnan(), 0) + self.offset)


@pytest.mark.parametrize("version", [2, 3, 4])
@pytest.mark.parametrize(("encoder", "expected"), [(Plain, "auto"), (PaddedEncoder, "auto"), (TokenEncoder, "none")])
def test_node_without_a_stored_model_gets_the_scaling_that_follows_from_the_module(encoder, expected, version):
    fleet = build_config(encoder, version=version, normalization=None).fleet

    assert fleet.encoders["sensor"].normalization == expected
    assert get_prototype(fleet, "sensor").is_inherited


def test_tokens_after_the_first_layer_stay_normalised_in_an_earlier_fleet():
    fleet = build_config(Preprocessing, version=4, normalization=None, arguments={"kind": "tokens"}).fleet

    assert fleet.encoders["sensor"].normalization == "auto"


@pytest.mark.parametrize("version", [2, 3, 4])
def test_zero_output_layer_keeps_its_log_only_if_that_has_trained(version):
    prototype = get_prototype(build_config(ZeroOutputLayer, version=version).fleet, "sensor")

    assert prototype.module.last.weight.all()
    assert prototype.is_inherited == (version == 4)


class DividingZeroOutputLayer(ZeroOutputLayer):
    def forward(self, readings):
        return super().forward(readings / 10)


@pytest.mark.parametrize("encoder", [ZeroOutputLayer, DividingZeroOutputLayer])
def test_new_log_of_a_zero_output_layer_has_one_name_on_holders_relays_and_new_nodes(encoder):
    radar = EncoderDefinition(input_shape=(6, 4), factory=f"{encoder.__module__}:{encoder.__name__}")
    fleet = replace(LONE_CONFIG.fleet, encoders={"radar": radar}, format_version=3)
    digest = upgrade_encoder(EncoderSource("radar", radar, fleet.embedding_size, fleet.seed), 3).log_digest
    choices = [{}, {"radar": {}}, *({digest: {"normalization": value}} for value in ("auto", "none"))]

    assert len({compute_encoder_digest(upgrade_fleet(fleet, scalings), "radar") for scalings in choices}) == 1
