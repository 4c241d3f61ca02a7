"""A complete model together with its definition, so that it can be served under a later configuration."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import safetensors.numpy

from sheafmesh.config import NodeConfig
from sheafmesh.mixture.records import get_slot_keys
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.kernel_head import KERNEL_KEY_PREFIX, STEPPED_KEY_PREFIX, has_kernel_head
from sheafmesh.model.state import Member, MemberWeights, ModelState
from sheafmesh.model.subset_heads import has_subset_heads
from sheafmesh.node.definition import (
    ModelDefinition,
    apply_definition,
    compute_encoder_digest,
    describe_model,
    list_redefined_tasks,
)
from sheafmesh.node.status import ServedModel
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import get_tasks


class SavedModel(msgspec.Struct, frozen=True, kw_only=True):
    """The model that was served in `round`. `encoders` and `private` are results of `encode_arrays`.

    A snapshot's `encoder_history` is a result of `EncoderHistory.encode_rounds`. A slot's `distilled_ids` has, by
    sensor, the `unlearning_id` of the log from whose weights its encoder was distilled. A snapshot then has its
    earlier encoders in `shared_encoders`, for the backup.
    """

    round: int
    definition: ModelDefinition
    encoders: bytes
    private: bytes
    score: float | None = None
    members: tuple[tuple["SavedModel", MemberWeights], ...] = ()
    encoder_history: tuple[bytes, ...] = ()
    distilled_ids: dict[str, int] = {}
    shared_encoders: bytes = b""

    @classmethod
    def create(
        cls, round_number: int, definition: ModelDefinition, model: ModelState, score: float | None = None
    ) -> "SavedModel":
        """Return the durable form of `model`."""
        return cls(
            round=round_number,
            definition=definition,
            encoders=encode_arrays(model.encoders),
            private=encode_arrays(model.private),
            score=score,
            members=tuple(
                (cls.create(round_number, _describe_config(item.config) if item.config else definition, item), weights)
                for item, weights in model.members
            ),
        )

    def remove_kernel_heads(self) -> "SavedModel":
        """Return the model without its sketches of readings. Its linear heads then answer."""
        arrays = safetensors.numpy.load(self.private)
        private = encode_arrays({key: array for key, array in arrays.items() if not key.startswith(KERNEL_KEY_PREFIX)})
        members = tuple((member.remove_kernel_heads(), weights) for member, weights in self.members)
        has_sketches = any(has_kernel_head(safetensors.numpy.load(member.private)) for member, _ in self.members)
        score = None if has_sketches or has_kernel_head(arrays) else self.score
        return msgspec.structs.replace(self, private=private, score=score, members=members)

    def restore_state(self, config: NodeConfig) -> ModelState:
        """Return the part of the model that a node with `config` can serve. Raise `ValueError` if there is none."""
        applied = apply_definition(config, self.definition)
        encoders, private = safetensors.numpy.load(self.encoders), safetensors.numpy.load(self.private)
        private = select_private(applied, list(self.definition.digests), private)
        for name in list_redefined_tasks(config, self.definition):
            private.pop(name, None)
        members = tuple(Member(member.restore_state(config), weights) for member, weights in self.members)
        return ModelState({sensor: encoders[sensor] for sensor in applied.sensors}, private, applied, members)

    def restore_fitted_state(self, config: NodeConfig, allows_subset: bool = False) -> ModelState:
        """Return `restore_state`. Raise `ValueError` unless the heads get the inputs for which they were fitted.

        Another adapter may mean other readings or other units, and which one is unknown. With `allows_subset`, a
        model that has heads for subsets of its sensors may lack some.
        """
        model = self.restore_state(config)
        for sensor in self.definition.digests:
            if sensor not in model.encoders:
                if allows_subset and has_subset_heads(model.private):
                    continue
                raise ValueError(f"the model of round {self.round} needs {sensor} readings of its earlier input_shape")
            if (model.config or config).adapters.get(sensor) != self.definition.adapters.get(sensor):
                raise ValueError(f"adapters.{sensor} has changed since round {self.round}")
        return model


class PinnedModel(NamedTuple):
    """The model of `round`, and its encoded `SavedModel`."""

    round: int
    model: ModelState
    record: bytes

    @classmethod
    def restore(cls, config: NodeConfig, record: bytes) -> "PinnedModel":
        """Raise `ValueError` if a node with `config` cannot serve the model without refitting it."""
        saved = decode_saved_model(record)
        return cls(saved.round, saved.restore_fitted_state(config, allows_subset=True), record)


def save_model(config: NodeConfig, served: ServedModel) -> SavedModel:
    """Return the durable form of the model that a node with `config` serves."""
    round_number = served.round if served.pinned_round is None else served.pinned_round
    return SavedModel.create(round_number, _describe_config(served.model.config or config), served.model, served.score)


def encode_slot_model(slot_id: int, saved: SavedModel, sheaf_state: bytes) -> dict[str, bytes]:
    """Return the records of a slot without its heads, which may hold sketches of samples that are deleted later."""
    fusion = {key: array for key, array in safetensors.numpy.load(saved.private).items() if key == FUSION_KEY}
    keys, saved = get_slot_keys(slot_id), msgspec.structs.replace(saved, private=encode_arrays(fusion))
    return {keys.model: msgspec.msgpack.encode(saved), keys.sheaf: sheaf_state}


def encode_slot_heads(slot_id: int, definition: ModelDefinition, private: Mapping[str, FloatArray]) -> dict[str, bytes]:
    """Return the other records of a slot, whose heads were fitted under `definition`."""
    keys, heads = get_slot_keys(slot_id), dict(private)
    stepped = {key: heads.pop(key) for key in private if key.startswith(STEPPED_KEY_PREFIX)}
    return {
        keys.stepped: encode_arrays(stepped),
        keys.heads: msgspec.msgpack.encode((definition, encode_arrays(heads))),
    }


def decode_slot_model(records: Mapping[str, bytes], slot_id: int) -> SavedModel:
    """Return the model of a slot with its latest heads."""
    keys = get_slot_keys(slot_id)
    definition, heads = msgspec.msgpack.decode(records[keys.heads], type=tuple[ModelDefinition, bytes])
    private = encode_arrays(safetensors.numpy.load(heads) | safetensors.numpy.load(records[keys.stepped]))
    return msgspec.structs.replace(decode_saved_model(records[keys.model]), definition=definition, private=private)


def decode_whole_slot_model(records: Mapping[str, bytes], slot_id: int) -> SavedModel:
    """Return `decode_slot_model`, also with the sensors that its latest heads lack. Those need a refit."""
    latest, frozen = decode_slot_model(records, slot_id), decode_saved_model(records[get_slot_keys(slot_id).model])
    definition, private = frozen.definition, safetensors.numpy.load(latest.private)
    lost_sensors = definition.digests.keys() - latest.definition.digests.keys()
    if not lost_sensors or not lost_sensors <= safetensors.numpy.load(frozen.encoders).keys():
        return latest
    if private:
        rows = dict(zip(latest.definition.digests, private[FUSION_KEY], strict=True))
        private[FUSION_KEY] = np.array([rows.get(sensor, 0 * private[FUSION_KEY][0]) for sensor in definition.digests])
        private |= safetensors.numpy.load(frozen.private)
    adapters = {sensor: adapter for sensor, adapter in definition.adapters.items() if sensor in lost_sensors}
    adapters, tasks = latest.definition.adapters | adapters, latest.definition.tasks
    definition = msgspec.structs.replace(definition, adapters=adapters, tasks=tasks)
    return msgspec.structs.replace(latest, definition=definition, private=encode_arrays(private))


def _describe_config(config: NodeConfig) -> ModelDefinition:
    return describe_model(config, {sensor: compute_encoder_digest(config.fleet, sensor) for sensor in config.sensors})


def decode_saved_model(record: bytes) -> SavedModel:
    """Return the model that `msgspec.msgpack.encode` wrote."""
    return msgspec.msgpack.decode(record, type=SavedModel)


def encode_arrays(arrays: Mapping[str, FloatArray]) -> bytes:
    """Return named arrays in the safetensors format."""
    return safetensors.numpy.save({name: array.copy(order="C") for name, array in arrays.items()})


def select_private(config: NodeConfig, sensors: Sequence[str], private: dict[str, FloatArray]) -> dict[str, FloatArray]:
    """Return what applies to `config` of the heads and the fusion parameters that were fitted for `sensors`."""
    if FUSION_KEY in private:
        rows, new_row = dict(zip(sensors, private[FUSION_KEY], strict=True)), np.zeros_like(private[FUSION_KEY][0])
        private = private | {FUSION_KEY: np.array([rows.get(sensor, new_row) for sensor in config.sensors])}
    for name, task in get_tasks(config).items():
        # A head for another number of labels would give wrong answers until labels of the new size arrive.
        targets = task.compute_targets(np.eye(1, task.label_size, dtype="f4"))
        joint_targets = task.compute_targets(np.array([[1], [2]], "f4") * np.eye(1, task.label_size, dtype="f4"))
        is_size_known = not np.isnan(targets).all() and joint_targets.shape[1] == targets.size
        if name in private and is_size_known and len(private[name]) != targets.size:
            del private[name]
    return private
