"""A complete model together with its definition, so that it can be served under a later configuration."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
import safetensors.numpy

from sheafmesh.config import NodeConfig
from sheafmesh.model.ensemble import MEMBER_KEY_PREFIX, list_members, remove_member_prefix
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.kernel_head import KERNEL_KEY_PREFIX, has_kernel_head
from sheafmesh.model.state import ModelState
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
    """The model that was served in `round`. `encoders` and `private` are results of `encode_arrays`."""

    round: int
    definition: ModelDefinition
    encoders: bytes
    private: bytes
    score: float | None = None
    blend: "SavedModel | None" = None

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
            blend=cls.create(round_number, definition, model.blend) if model.blend else None,
        )

    def remove_kernel_heads(self) -> "SavedModel":
        """Return the model without its sketches of readings. Its linear heads then answer."""
        arrays = safetensors.numpy.load(self.private)
        prefixes = KERNEL_KEY_PREFIX, MEMBER_KEY_PREFIX
        private = encode_arrays({key: array for key, array in arrays.items() if not key.startswith(prefixes)})
        blend = self.blend.remove_kernel_heads() if self.blend else None
        score = None if has_kernel_head(arrays) or list_members(arrays) else self.score
        return msgspec.structs.replace(self, private=private, score=score, blend=blend)

    def restore_state(self, config: NodeConfig) -> ModelState:
        """Return the part of the model that a node with `config` can serve. Raise `ValueError` if there is none."""
        applied = apply_definition(config, self.definition)
        encoders, private = safetensors.numpy.load(self.encoders), safetensors.numpy.load(self.private)
        private = select_private(applied, list(self.definition.digests), private)
        for name in list_redefined_tasks(config, self.definition):
            private.pop(name, None)
        blend = replace(self.blend.restore_state(config), config=None) if self.blend else None
        return ModelState({sensor: encoders[sensor] for sensor in applied.sensors}, private, applied, blend)

    def restore_fitted_state(self, config: NodeConfig, allows_subset: bool = False) -> ModelState:
        """Return `restore_state`. Raise `ValueError` unless the heads get the inputs for which they were fitted.

        Another adapter may mean other readings or other units, and which one is unknown. With `allows_subset`, a
        model that has heads for subsets of its sensors may lack some.
        """
        model = self.restore_state(config)
        for sensor in self.definition.digests:
            if sensor not in model.encoders:
                if allows_subset and all(has_subset_heads(part.private) for part in (model, model.blend) if part):
                    continue
                raise ValueError(f"the model of round {self.round} needs {sensor} readings of its earlier input_shape")
            if (model.config or config).adapters.get(sensor) != self.definition.adapters.get(sensor):
                raise ValueError(f"adapters.{sensor} has changed since round {self.round}")
        return model


class SavedMember(NamedTuple):
    """A member of an ensemble with its latest heads. The other fields are from the round in which it was frozen.

    `entry_ids` names the log entry behind each encoder. It is empty unless the node's logs descend from all of them.
    `restored_label_count` is 0, or the labels on which its stepped weights trained after it returned from the backup.
    """

    model: SavedModel
    sheaf_state: bytes
    evidence: dict[str, int]
    label_counts: dict[str, int]
    withdrawn_count: int
    entry_ids: Mapping[str, tuple[int, int, int]] = {}
    restored_label_count: int = 0

    def remove_private_arrays(self) -> "SavedMember":
        """Return the member without its heads and stepped weights."""
        return self._replace(model=msgspec.structs.replace(self.model, private=encode_arrays({})))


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
    config = served.model.config or config
    digests = {sensor: compute_encoder_digest(config.fleet, sensor) for sensor in config.sensors}
    round_number = served.round if served.pinned_round is None else served.pinned_round
    return SavedModel.create(round_number, describe_model(config, digests), served.model, served.score)


def decode_saved_model(record: bytes) -> SavedModel:
    """Return the model that `msgspec.msgpack.encode` wrote."""
    return msgspec.msgpack.decode(record, type=SavedModel)


def encode_arrays(arrays: Mapping[str, FloatArray]) -> bytes:
    """Return named arrays in the safetensors format."""
    return safetensors.numpy.save({name: array.copy(order="C") for name, array in arrays.items()})


def select_private(config: NodeConfig, sensors: Sequence[str], private: dict[str, FloatArray]) -> dict[str, FloatArray]:
    """Return what applies to `config` of the heads and the fusion parameters that were fitted for `sensors`."""
    for key in [key for key in private if remove_member_prefix(key) == FUSION_KEY]:
        rows = dict(zip(sensors, private[key], strict=True))
        new_row = np.zeros_like(private[key][0])
        private = private | {key: np.array([rows.get(sensor, new_row) for sensor in config.sensors])}
    for name, task in get_tasks(config).items():
        # A head for another number of labels would give wrong answers until labels of the new size arrive.
        targets = task.compute_targets(np.eye(1, task.label_size, dtype="f4"))
        joint_targets = task.compute_targets(np.array([[1], [2]], "f4") * np.eye(1, task.label_size, dtype="f4"))
        is_size_known = not np.isnan(targets).all() and joint_targets.shape[1] == targets.size
        if name in private and is_size_known and len(private[name]) != targets.size:
            del private[name]
    return private
