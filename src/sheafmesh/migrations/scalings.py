"""Reads the input scalings that a node chose under an earlier release, without converting its database.

A model without an input state shows a choice of raw readings only if the node has readings that needed one.
A file beside `identity_file` keeps the choices, which a rollback or a wipe needs after their model is gone.
Release 0.5.0 stored a guess like a choice, so a scaling that equals its guess yields to a declared one.
"""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.schema import MIN_FLEET_FORMAT_VERSION
from sheafmesh.data import frames
from sheafmesh.data.normalization import compute_input_statistics, fit_input_state
from sheafmesh.data.stage import get_state_key
from sheafmesh.migrations.database import read_newest_readings, read_records
from sheafmesh.migrations.encoders import describe_state, find_guessed_normalization, has_unchanged_input
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.prototype import EncoderSource
from sheafmesh.model.subset_heads import list_trained_sensors
from sheafmesh.node.definition import ModelDefinition, build_fleet, locate_weights
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import copy_owner, replace_file
from sheafmesh.storage.schema import DATABASE_FILENAME
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks.isolation import is_user_factory

# The keys `normalization` and `input_scale` of each encoder. They are empty if any scaling suits the node, because it
# lacks the sensor or its readings needed no change. An encoder whose scaling is unknown has no entry.
Scalings = Mapping[str, Mapping[str, object]]

_RECORD_PATTERNS = ("definition", "private", "local_state", "previous/private*", "slot/*/heads")


class PossibleGuess(dict[str, object]):
    """A scaling that equals the guess of release 0.5.0, and that no record of an earlier release confirms."""


class _KeptScaling(msgspec.Struct):
    normalization: Literal["auto", "none"] | None = None
    input_scale: float | None = None
    is_possible_guess: bool = False

    def describe_scaling(self) -> Mapping[str, object]:
        scaling: dict[str, object] = {"normalization": self.normalization, "input_scale": self.input_scale}
        return {} if self == _KeptScaling() else PossibleGuess(scaling) if self.is_possible_guess else scaling


def read_stored_scalings(config: NodeConfig) -> tuple[ModelDefinition | None, Scalings]:
    """Return the node's stored definition, if it has one, and the scalings that it has chosen, by digest.

    Raise `InputError` if the database or the file of the choices cannot be read.
    """
    kept = _read_kept_scalings(config)
    if not Path(config.data_directory, DATABASE_FILENAME).exists():
        return None, kept
    scalings: dict[str, Mapping[str, object]] = {}
    try:
        models = list(_decode_models(read_records(config, _RECORD_PATTERNS)))
        for definition, private in models:
            for sensor, digest in definition.digests.items():
                if (
                    digest not in scalings
                    and (scaling := _read_scaling(config, definition, sensor, private)) is not None
                ):
                    is_guess = scaling != kept.get(digest) and _equals_guess(config, definition, sensor, scaling)
                    scalings[digest] = PossibleGuess(scaling) if is_guess else scaling
    except StorageError as error:
        raise InputError(str(error)) from error
    choices = {digest: scaling for digest, scaling in scalings.items() if scaling and scaling != kept.get(digest)}
    return models[0][0] if models else None, scalings | kept | choices


def keep_scalings(config: NodeConfig, scalings: Scalings) -> None:
    """Write a result of `read_stored_scalings`. If the disk refuses, the next start tries again."""
    if scalings != _read_kept_scalings(config):
        flags = {key: {"is_possible_guess": True} for key, item in scalings.items() if isinstance(item, PossibleGuess)}
        content = msgspec.json.encode({digest: {**item, **flags.get(digest, {})} for digest, item in scalings.items()})
        with suppress(OSError):
            replace_file(_get_kept_path(config), content)
            copy_owner(Path(config.identity_file), _get_kept_path(config))


def _get_kept_path(config: NodeConfig) -> Path:
    return Path(f"{config.identity_file}.scalings.json")


def _read_kept_scalings(config: NodeConfig) -> dict[str, Mapping[str, object]]:
    try:
        kept = msgspec.json.decode((path := _get_kept_path(config)).read_bytes(), type=dict[str, _KeptScaling])
    except (FileNotFoundError, NotADirectoryError):
        return {}
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}; without the file, the node has only its stored model's scalings") from error
    return {digest: item.describe_scaling() for digest, item in kept.items()}


def _decode_models(records: Mapping[str, bytes]) -> Iterator[tuple[ModelDefinition, dict[str, FloatArray]]]:
    """Yield the definition and the heads of the trained model, and then those of the frozen ones."""
    if "definition" not in records:
        return
    decode, definition = msgspec.msgpack.decode, msgspec.msgpack.decode(records["definition"], type=ModelDefinition)
    models: list[Any] = [(definition, records.get("private", b""))]
    if "local_state" in records:
        models.append((definition, decode(records["local_state"])[0]))
    models += [decode(value, type=tuple[ModelDefinition, bytes]) for key, value in records.items() if "/" in key]
    for definition, private in models:
        yield definition, safetensors.numpy.load(private) if private else {}


def _read_scaling(
    config: NodeConfig, definition: ModelDefinition, sensor: str, private: Mapping[str, FloatArray]
) -> Mapping[str, object] | None:
    encoder, is_converted = definition.encoders[sensor], definition.format_version >= MIN_FLEET_FORMAT_VERSION
    is_inherited = any(log.log_digest == definition.digests[sensor] for log in encoder.list_inherited_logs())
    if not is_user_factory(encoder.factory) or (is_converted and not is_inherited):
        return None
    if (state := private.get(get_state_key(sensor))) is not None:
        declared = {"normalization": encoder.normalization, "input_scale": encoder.input_scale}
        return declared if is_converted else describe_state(state)
    tasks = [task for task in definition.tasks if task in private]
    if sensor not in config.sensors or not any(list_trained_sensors(private, task, [sensor]) for task in tasks):
        return None
    if (readings := read_newest_readings(config, sensor)) is None:
        return None
    normalized = replace(config.fleet.encoders[sensor], normalization="auto", input_scale=None, raw_columns=None)
    config = replace(config, fleet=replace(config.fleet, encoders=config.fleet.encoders | {sensor: normalized}))
    samples, is_rounded = SampleBatch({sensor: readings}, {}), definition.format_version < 3
    try:
        statistics = compute_input_statistics(config, sensor, readings, np.arange(len(readings)))
        if statistics is None:
            return None
        if fit_input_state(config, sensor, samples, is_rounded=is_rounded) is None:
            return {}
    except ValueError:  # The adapter cannot be built, which the node reports.
        return None
    if is_converted and encoder.get_scaling().is_normalized:  # The readings have arrived since the last fit.
        return None
    # An encoder that gets its readings unchanged was given raw ones only if they had about unit range.
    if not frames.is_well_scaled(statistics) and _has_unchanged_input(config, definition, sensor):
        return None
    return describe_state(None)


def _equals_guess(config: NodeConfig, definition: ModelDefinition, sensor: str, scaling: Mapping[str, object]) -> bool:
    if definition.format_version < MIN_FLEET_FORMAT_VERSION or not scaling or scaling["input_scale"]:
        return False
    encoder = locate_weights(config, definition, sensor)
    try:
        prototype = get_prototype(build_fleet(config.fleet, definition, {sensor: encoder}), sensor)
        source = EncoderSource(sensor, encoder, definition.embedding_size, definition.seed)
        return scaling["normalization"] == find_guessed_normalization(source, prototype)
    except (OSError, ValueError):  # The factory or its weights are gone, so no model with this encoder runs.
        return False


def _has_unchanged_input(config: NodeConfig, definition: ModelDefinition, sensor: str) -> bool:
    encoder = locate_weights(config, definition, sensor)
    logs = [log for log in encoder.list_inherited_logs() if log.log_digest == definition.digests[sensor]]
    is_before_version_4 = logs[0].rules.uses_import_seed if logs else definition.format_version < 4
    source = EncoderSource(sensor, encoder, definition.embedding_size, definition.seed)
    try:
        return has_unchanged_input(source, is_before_version_4)
    except ValueError:  # The factory is gone, so no model with this encoder runs.
        return False
