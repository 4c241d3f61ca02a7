"""Converts the encoder definitions of `format_version` 1 to 4, whose rules and probe results become declarations.

An upgraded encoder keeps its earlier digest as the name of its log. That digest depends on the definition alone, so
all nodes agree on it, and their logs, privacy accounts and saved models stay valid.
"""

import functools
import hashlib
from pathlib import Path

import msgspec
from msgspec.structs import replace

from sheafmesh.config.schema import EncoderDefinition, EncodingRules, InheritedEncoder
from sheafmesh.data.independence import verify_independent_rows
from sheafmesh.data.stage import decode_scale
from sheafmesh.migrations import encoder_probes
from sheafmesh.model import prototype as prototypes
from sheafmesh.model.cnn import select_factory
from sheafmesh.model.declarations import Dependence, find_unit_dependences, find_zero_weight
from sheafmesh.model.manifest import DIGEST_BYTES, EncoderManifest, hash_weights_file, resolve_buffers
from sheafmesh.model.prototype import EncoderSource, Prototype
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.isolation import is_user_factory

MLP_FACTORY = "sheafmesh.model.mlp:build_mlp_encoder"  # Under this name, it also applies to an image.
_VERSION_2_FINE_TUNING_SCALE = 1 / 256


class UpgradedEncoder(msgspec.Struct, frozen=True):
    """If `has_chosen_scaling`, each node chose from its readings. Only `evident_normalization` needs none.

    `zero_weight` has kept the encoder from training.
    """

    definition: EncoderDefinition
    manifest: EncoderManifest
    log_digest: str
    has_chosen_scaling: bool
    evident_normalization: str | None = None
    zero_weight: str | None = None
    has_logarithm: bool = False  # Of its readings, which therefore no release has centred.

    def describe_neutral_scaling(self) -> dict[str, object]:
        """Return a scaling for a node whose readings, if it has any, reach the encoder unchanged."""
        return {"normalization": self.evident_normalization or "none", "input_scale": None}

    def declare_scaling(self, **declarations: object) -> EncoderDefinition:
        """Return the definition of version 5, which continues the earlier log."""
        definition = replace(self.definition, **declarations)
        digest = replace(self.manifest, scaling=definition.get_scaling()).compute_digest()
        inherited = InheritedEncoder(log_digest=self.log_digest, manifest_digest=digest, rules=self.manifest.rules)
        return replace(definition, inherited=inherited)


def describe_state(state: FloatArray | None) -> dict[str, object]:
    """Return the declarations under which a node keeps the input `state` that a probe has chosen."""
    scale = 1.0 if state is None else decode_scale(state)
    is_normalized = state is not None and state.ndim > 1
    return {"normalization": "auto" if is_normalized else "none", "input_scale": None if scale == 1 else scale}


def has_unchanged_input(source: EncoderSource, is_before_version_4: bool) -> bool:
    """Return whether the encoder's first layer gets its readings unchanged. Raise `ValueError` on failure."""
    with source.guard_build():
        module, _, example = prototypes.create_module(source)
        return encoder_probes.find_evident_normalization(module, example, is_before_version_4) == "auto"


def find_guessed_normalization(source: EncoderSource, prototype: Prototype) -> str | None:
    """Return what release 0.5.0 guessed for an inherited encoder, or None if it refused or the module is evident."""
    module, is_version_4 = prototype.module, not prototype.manifest.rules.uses_import_seed
    with source.guard_build():
        if encoder_probes.find_evident_normalization(module, example := source.create_example(), not is_version_4):
            return None
        dependences = find_unit_dependences(module, example, max_layer_count=1).keys() - {Dependence.THRESHOLD}
    keeps_unit = prototype.is_fine_tuned or any(
        item.ndim > 1 and not item.requires_grad for item in module.parameters()
    )
    has_factor = not keeps_unit if Dependence.LOGARITHM in dependences else Dependence.GAIN in dependences
    return None if is_version_4 and has_factor else "none" if dependences else "auto"


def upgrade_encoder(source: EncoderSource, version: int, has_empty_slots: bool = False) -> UpgradedEncoder:
    """Run the probes of `version`. Up to release 0.3.0, a layout `has_empty_slots`. Raise `ValueError` on failure."""
    with source.guard_build():
        weights_digest = hash_weights_file(source.definition.pretrained_weights)
    return _upgrade_encoder(msgspec.msgpack.encode(source), version, has_empty_slots, weights_digest)


@functools.lru_cache(32)
def _upgrade_encoder(cache_key: bytes, version: int, has_empty_slots: bool, _: str | None) -> UpgradedEncoder:
    source = msgspec.msgpack.decode(cache_key, type=EncoderSource)
    old = definition = source.definition
    is_user_code = is_user_factory(old.factory)
    if version == 1:
        factory = old.factory if select_factory(old) == old.factory else MLP_FACTORY
        definition = replace(old, factory=factory, normalization=old.normalization or "none")
    rules = EncodingRules(
        has_portable_sampling=version > 1,
        uses_import_seed=version < 4,
        allows_factorization=version > 2,
        has_step_scales=version > 1,
        fine_tuning_scale=_VERSION_2_FINE_TUNING_SCALE if version == 2 else None,
        rounds_frames=version < 3,
    )
    source = replace(source, definition=definition, rules=rules)
    with source.guard_build():
        module, frozen_layers, example = prototypes.create_module(source)
        if version > 2:  # The layout depends on the buffers that this check leaves.
            verify_independent_rows(module, example)
        factory_values = encoder_probes.sample_matrices(module)
        prototypes.load_weights(module, old.pretrained_weights)
        pretrained_modules = encoder_probes.find_pretrained_modules(module, factory_values) if version > 1 else ()
        frozen_layers = prototypes.add_pretrained_statistics(module, frozen_layers, pretrained_modules)
        buffers, unused_slots = encoder_probes.find_buffer_storage(
            module, frozen_layers, example, version, has_empty_slots
        )
        zero_weight, discarded_draws = find_zero_weight(module, example)
    if version > 3:
        definition = replace(definition, reinitialized_weights=(zero_weight,) if zero_weight else None)
        rules, zero_weight = replace(rules, discarded_draws=discarded_draws), None
    for name, storage in resolve_buffers(module, {}, frozen_layers, ()).items():
        if storage == buffers.get(name):
            del buffers[name]
        elif storage.startswith("shared"):
            buffers.setdefault(name, "constant")
    if is_user_code or pretrained_modules or buffers:
        definition = replace(definition, pretrained_modules=pretrained_modules, buffers=buffers or None)
    source = replace(source, definition=definition, rules=replace(rules, unused_slots=unused_slots))
    prototype = prototypes.build_prototype(source)
    is_normalized = definition.get_scaling().is_normalized
    with source.guard_build():
        # State that the probes missed was never stored.
        buffers |= dict.fromkeys(prototypes.list_undeclared_state(definition, prototype, example), "reset")
        has_choice = is_user_code and is_normalized
        uses_hooks = version < 4 and not zero_weight  # No release that used hooks has trained the new log.
        normalization = (
            encoder_probes.find_evident_normalization(prototype.module, example, uses_hooks) if has_choice else None
        )
        has_logarithm = (
            has_choice
            and not normalization
            and Dependence.LOGARITHM in find_unit_dependences(prototype.module, example)
        )
        if has_choice and zero_weight:  # No model has learned from a choice, so the module decides for the new log.
            dependences = find_unit_dependences(prototype.module, example).keys() - {Dependence.THRESHOLD}
            normalization = normalization or ("none" if dependences else "auto")
    fields = (source.sensor, old.factory, old.input_shape, old.arguments, prototype.manifest.layout, is_normalized)
    content = msgspec.msgpack.encode((*fields, source.seed, source.embedding_size, version), order="sorted")
    content += Path(old.pretrained_weights).read_bytes() if old.pretrained_weights else b""
    return UpgradedEncoder(
        replace(definition, buffers=buffers or None),
        prototype.manifest,
        hashlib.blake2b(content, digest_size=DIGEST_BYTES).hexdigest(),
        has_choice,
        normalization,
        zero_weight,
        has_logarithm,
    )
