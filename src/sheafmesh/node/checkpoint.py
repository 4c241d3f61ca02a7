"""The records of a node's checkpoint, and the served model that they describe.

An engine's record and a LOCAL encoder are stored under the digest of their definition, so two versions never mix.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from enum import Enum
from typing import NamedTuple

import msgspec
import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.ensemble import add_members
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.kernel_head import STEPPED_KEY_PREFIX
from sheafmesh.model.state import ModelState
from sheafmesh.node.definition import (
    ModelDefinition,
    apply_definition,
    build_fleet,
    compute_encoder_digests,
    describe_model,
    get_layouts,
    list_redefined_tasks,
    list_usable_sensors,
)
from sheafmesh.node.engines import ENGINES
from sheafmesh.node.manifests import MANIFESTS_RECORD, encode_manifests, log_manifest_changes
from sheafmesh.node.saved_model import (
    PinnedModel,
    SavedMember,
    SavedModel,
    decode_saved_model,
    encode_arrays,
    select_private,
)
from sheafmesh.node.selection import Selection, Source, blend_models, change_encoders
from sheafmesh.node.status import EarlierModel
from sheafmesh.sheaf.records import SHEAF_RECORD
from sheafmesh.storage.types import Checkpoint, FloatArray
from sheafmesh.sync.records import ENGINE_RECORD_PREFIX, get_engine_records

OWNER_RECORD = "owner"
DEFINITION_RECORD = "definition"
SENSORS_RECORD = "sensors"
PRIVATE_RECORD = "private"
READINESS_RECORD = "readiness"
SELECTION_RECORD = "selection"
PINNED_RECORD = "pinned"
LOCAL_STATE_RECORD = "local_state"
# The RETAINED candidate as it was frozen, its sheaf, and its latest definition and heads.
RETAINED_MODEL_RECORD = "previous/model"
RETAINED_SHEAF_RECORD = "previous/sheaf"
RETAINED_PRIVATE_RECORD = "previous/private"
SUBSTITUTE_PROGRESS_RECORD = "previous/progress"
RETAINED_RECORDS = (RETAINED_MODEL_RECORD, RETAINED_SHEAF_RECORD, RETAINED_PRIVATE_RECORD, SUBSTITUTE_PROGRESS_RECORD)
_BLEND_KEYS = {key: f"{key}/blend" for key in RETAINED_RECORDS}  # Those of the earlier half of a retained blend.
# The members without their heads, which alone change with each new sample.
MEMBERS_RECORD = "ensemble/members"
MEMBER_HEADS_RECORD = "ensemble/heads"
MEMBER_WEIGHTS_RECORD = "ensemble/weights"
PENDING_MEMBERS_RECORD = "ensemble/pending"
GAINS_RECORD = "rollout_gains"
SERVING_RECORD = "serving"
_LOCAL_RECORD_PREFIX = "local/"


class ServingState(Enum):
    """Whether a commit's model is served, and otherwise whether any on this disk has been."""

    SERVING = b"serving"
    CATCHING_UP = b"catching_up"
    NEVER_SERVED = b"never_served"


class LocalEncoder(NamedTuple):
    """A LOCAL encoder's weights, and the evidence at which its log replaces it, or 0 if the log has that."""

    weights: bytes
    evidence: float

    @classmethod
    def create(cls, weights: FloatArray, evidence: float) -> "LocalEncoder":
        return cls(weights.astype("<f4").tobytes(), evidence)

    def decode_weights(self) -> FloatArray:
        return np.frombuffer(self.weights, "<f4").copy()


class LocalState(NamedTuple):
    """LOCAL's encoded heads, its remaining updates, and a checksum of the labels that have earned those.

    `withdrawn_count` samples had been deleted or relabelled when its encoders began to train.
    """

    private: bytes = encode_arrays({})
    due_update_count: float = 0.0
    label_checksum: int | None = None
    withdrawn_count: int = 0


def get_initial_weights(config: NodeConfig) -> dict[str, FloatArray]:
    """Return the weights from which each of the node's encoders starts."""
    return {sensor: create_initial_weights(config.fleet, sensor) for sensor in config.sensors}


def convert_records(config: NodeConfig, digests: Mapping[str, str], checkpoint: Checkpoint) -> dict[str, bytes]:
    """Return the checkpoint's records as they apply to `config`, whose fleet has the encoders `digests`.

    If the node has a new encoder, the model that it served is retained and a rollout opens. Raise `ValueError` if the
    checkpoint belongs to another node or fleet.
    """
    _verify_owner(config, checkpoint)
    records = dict(checkpoint.records)
    stored = decode_definition(records)
    new_sensors = [sensor for sensor in config.sensors if stored.digests.get(sensor) != digests[sensor]]
    log_manifest_changes(config, records, new_sensors)
    selection, is_compared = decode_selection(records), config.settings.encoder.rollout == "compared"
    retained = decode_whole_retained_model(records).definition if selection.is_rollout_open else None
    if retained and not (is_compared and list_usable_sensors(config, retained)):
        retained = None
    if retained is None and (selection.is_rollout_open or new_sensors):
        is_retained = new_sensors and is_compared and list_usable_sensors(config, stored)
        served = _retain_served_model(config, stored, checkpoint.round, records) if is_retained else {}
        retained_keys = (*RETAINED_RECORDS, *_BLEND_KEYS.values())
        records = {key: value for key, value in records.items() if key not in retained_keys} | served
        selection = Selection(
            trained_source=selection.trained_source,
            pinned_round=selection.pinned_round,
            is_rollout_open=bool(served),
            evidence=selection.evidence,
            pre_trial_digests=selection.pre_trial_digests,
            older_pre_trial_digests=selection.older_pre_trial_digests,
            unblended_tasks=selection.unblended_tasks,
        )
    if any(sensor in stored.digests for sensor in new_sensors) or len(new_sensors) == len(config.sensors):
        # These are in the space of the replaced encoder.
        replaced_keys = (PRIVATE_RECORD, SHEAF_RECORD, LOCAL_STATE_RECORD)
        records = {key: value for key, value in records.items() if key not in replaced_keys}
        records[SENSORS_RECORD] = msgspec.json.encode([name for name in stored.digests if name not in new_sensors])
    if new_sensors:
        selection = change_encoders(selection, {sensor: digests[sensor] for sensor in config.sensors})
        # The encoders of the last configuration and of the retained model remain, so that the change can be undone.
        kept = {*digests.values(), *stored.digests.values(), *(retained or stored).digests.values()}
        records = {
            key: value
            for key, value in records.items()
            if not key.startswith((ENGINE_RECORD_PREFIX, _LOCAL_RECORD_PREFIX)) or key.split("/")[1] in kept
        }
    is_undone = retained and all(retained.digests.get(sensor) == digests[sensor] for sensor in config.sensors)
    if is_undone and decode_sensors(records) != config.sensors:
        source = Source.SHARED if records[RETAINED_SHEAF_RECORD] else Source.LOCAL
        records |= _resume_retained_model(config, digests, records, source)
        selection = replace(selection, trained_source=source)
    return records | {SELECTION_RECORD: msgspec.msgpack.encode(selection)}


def encode_configuration(config: NodeConfig, digests: Mapping[str, str]) -> dict[str, bytes]:
    """Return the records that describe the configuration, for the first commit after a start."""
    return {
        OWNER_RECORD: msgspec.json.encode(_describe_owner(config)),
        DEFINITION_RECORD: msgspec.msgpack.encode(describe_model(config, digests)),
        MANIFESTS_RECORD: encode_manifests(config),
        SENSORS_RECORD: msgspec.json.encode(config.sensors),
    }


def list_changes(old: Mapping[str, bytes], new: Mapping[str, bytes]) -> dict[str, bytes | None]:
    """Return the records of a commit that turns `old` into `new`."""
    deletions: dict[str, bytes | None] = dict.fromkeys(key for key in old if key not in new)
    return deletions | {key: value for key, value in new.items() if old.get(key) != value}


def decode_definition(records: Mapping[str, bytes]) -> ModelDefinition:
    """Return the definition of the model that the node trained at its last commit."""
    return msgspec.msgpack.decode(records[DEFINITION_RECORD], type=ModelDefinition)


def list_definitions(records: Mapping[str, bytes]) -> list[ModelDefinition]:
    """Return the definitions of the pinned, the retained and the trained model, as far as `records` has them."""
    models = [decode_saved_model(records[key]) for key in (PINNED_RECORD, RETAINED_MODEL_RECORD) if key in records]
    trained = [decode_definition(records)] if DEFINITION_RECORD in records else []
    return [*(model.definition for model in models), *trained]


def decode_selection(records: Mapping[str, bytes]) -> Selection:
    """Return the choice of the last commit. An empty disk has the default."""
    record = records.get(SELECTION_RECORD)
    return msgspec.msgpack.decode(record, type=Selection) if record else Selection()


def decode_serving_state(records: Mapping[str, bytes]) -> ServingState:
    """Return the state of the last commit, or that of an empty disk."""
    return ServingState(records.get(SERVING_RECORD, ServingState.NEVER_SERVED.value))


def select_selection_records(records: Mapping[str, bytes], digests: Mapping[str, str]) -> dict[str, bytes]:
    """Return the choice and the records of the candidates other than SHARED."""
    keys = (SELECTION_RECORD, PINNED_RECORD, GAINS_RECORD, LOCAL_STATE_RECORD, *RETAINED_RECORDS, *_BLEND_KEYS.values())
    keys += MEMBERS_RECORD, MEMBER_HEADS_RECORD, MEMBER_WEIGHTS_RECORD, PENDING_MEMBERS_RECORD
    return {key: records[key] for key in (*keys, *map(get_local_key, digests.values())) if key in records}


def list_private_sensors(records: Mapping[str, bytes], digests: Mapping[str, str]) -> tuple[str, ...]:
    """Return the sensors of `digests` for which the model that `records` name has other weights than the log."""
    sources = decode_selection(records).sources
    if Source.LOCAL in sources:
        return tuple(sensor for sensor, digest in digests.items() if get_local_key(digest) in records)
    return () if Source.SHARED in sources else tuple(digests)


def get_local_key(digest: str) -> str:
    """Return the key of the `LocalEncoder` for the encoder with `digest`."""
    return _LOCAL_RECORD_PREFIX + digest


def decode_sensors(records: Mapping[str, bytes]) -> tuple[str, ...]:
    """Return the sensors that the node had at its last commit, in the order of the stored fusion parameters."""
    return msgspec.json.decode(records[SENSORS_RECORD], type=tuple[str, ...])


def decode_arrays(records: Mapping[str, bytes], key: str) -> dict[str, FloatArray]:
    """Return the arrays of the record `key`, which may be absent."""
    return safetensors.numpy.load(records[key]) if key in records else {}


def has_model(records: Mapping[str, bytes]) -> bool:
    """Return whether the round of `records` names a model."""
    return bool(decode_arrays(records, PRIVATE_RECORD)) or RETAINED_MODEL_RECORD in records or PINNED_RECORD in records


def decode_private(config: NodeConfig, records: Mapping[str, bytes]) -> dict[str, FloatArray]:
    """Return the heads, and the fusion parameters of `config.sensors`; there are none before the first labels."""
    private = decode_arrays(records, PRIVATE_RECORD)
    return select_private(config, decode_sensors(records), private) if private else {}


def decode_local_state(records: Mapping[str, bytes]) -> LocalState:
    """Return the stored state of LOCAL, or that of one that has not trained."""
    record = records.get(LOCAL_STATE_RECORD)
    return msgspec.msgpack.decode(record, type=LocalState) if record else LocalState()


def decode_local_model(
    config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]
) -> tuple[dict[str, LocalEncoder], dict[str, FloatArray]]:
    """Return the stored LOCAL encoders by sensor, and the heads. Its other sensors use the shared encoders."""
    encoders = {
        sensor: msgspec.msgpack.decode(record, type=LocalEncoder)
        for sensor in config.sensors
        if (record := records.get(get_local_key(digests[sensor])))
    }
    private = safetensors.numpy.load(decode_local_state(records).private)
    return encoders, select_private(config, decode_sensors(records), private) if private else {}


def encode_retained_model(saved: SavedModel, sheaf_state: bytes) -> dict[str, bytes]:
    """Return the records of a new RETAINED candidate."""
    return {RETAINED_MODEL_RECORD: msgspec.msgpack.encode(saved), RETAINED_SHEAF_RECORD: sheaf_state}


def encode_blend_records(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the records that make the RETAINED candidate in `records` the earlier half of a retained blend."""
    return {blend_key: records[key] for key, blend_key in _BLEND_KEYS.items() if key in records}


def select_blend_records(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the inverse of `encode_blend_records`, which is empty unless a blend is retained."""
    return {key: records[blend_key] for key, blend_key in _BLEND_KEYS.items() if blend_key in records}


def decode_retained_model(records: Mapping[str, bytes]) -> SavedModel:
    """Return the RETAINED candidate, which must exist, with its latest heads."""
    saved = decode_saved_model(records[RETAINED_MODEL_RECORD])
    if blend_records := select_blend_records(records):
        saved = replace(saved, blend=decode_retained_model(blend_records))
    if RETAINED_PRIVATE_RECORD not in records:
        return saved
    definition, private = msgspec.msgpack.decode(records[RETAINED_PRIVATE_RECORD], type=tuple[ModelDefinition, bytes])
    return replace(saved, definition=definition, private=private)


def decode_whole_retained_model(records: Mapping[str, bytes]) -> SavedModel:
    """Return `decode_retained_model`, also with the sensors that its latest heads lack. Those need a refit."""
    latest, frozen = decode_retained_model(records), decode_saved_model(records[RETAINED_MODEL_RECORD])
    definition, private = frozen.definition, safetensors.numpy.load(latest.private)
    lost_sensors = definition.digests.keys() - latest.definition.digests.keys()
    if not lost_sensors or not lost_sensors <= safetensors.numpy.load(frozen.encoders).keys():
        return latest
    if private:
        rows = dict(zip(latest.definition.digests, private[FUSION_KEY], strict=True))
        private[FUSION_KEY] = np.array([rows.get(sensor, 0 * private[FUSION_KEY][0]) for sensor in definition.digests])
        # Earlier releases kept no fusion parameters with the frozen encoders.
        private |= safetensors.numpy.load(frozen.private) if frozen.private else {}
    adapters = {sensor: adapter for sensor, adapter in definition.adapters.items() if sensor in lost_sensors}
    definition = replace(definition, adapters=latest.definition.adapters | adapters, tasks=latest.definition.tasks)
    return replace(latest, definition=definition, private=encode_arrays(private))


def encode_members(members: Sequence[SavedMember]) -> dict[str, bytes]:
    """Return the records that `decode_members` reads."""
    frozen, heads = [], []
    for member in members:
        private = safetensors.numpy.load(member.model.private)
        stepped = {key: private.pop(key) for key in list(private) if key.startswith(STEPPED_KEY_PREFIX)}
        frozen.append(member._replace(model=replace(member.model, private=encode_arrays(stepped))))
        heads.append(encode_arrays(private))
    return {MEMBERS_RECORD: msgspec.msgpack.encode(frozen), MEMBER_HEADS_RECORD: msgspec.msgpack.encode(heads)}


def decode_members(records: Mapping[str, bytes]) -> list[SavedMember]:
    """Return the earlier models that are averaged with the candidate that serves without a pin."""
    if MEMBER_HEADS_RECORD not in records:
        return []
    members = msgspec.msgpack.decode(records[MEMBERS_RECORD], type=list[SavedMember])
    for index, heads in enumerate(msgspec.msgpack.decode(records[MEMBER_HEADS_RECORD], type=list[bytes])):
        model = members[index].model
        private = encode_arrays(safetensors.numpy.load(model.private) | safetensors.numpy.load(heads))
        members[index] = members[index]._replace(model=replace(model, private=private))
    return members


def list_earlier_models(records: Mapping[str, bytes]) -> tuple[EarlierModel, ...]:
    """Describe the results of `decode_members`, if they have a weight for any task."""
    weights = msgspec.msgpack.decode(records[MEMBER_WEIGHTS_RECORD]) if MEMBER_HEADS_RECORD in records else {}
    if not any(weights.values()):
        return ()
    return tuple(
        EarlierModel(
            round=item.model.round, source=Source.SHARED if item.entry_ids else Source.RETAINED, weights=weights
        )
        for item in msgspec.msgpack.decode(records[MEMBERS_RECORD], type=list[SavedMember])
    )


def restore_model(config: NodeConfig, checkpoint: Checkpoint) -> ModelState | None:
    """Return the model that the checkpoint's selection names, or None if it has no trained heads.

    Raise `ValueError` if it cannot take the readings that `config` describes.
    """
    digests = compute_encoder_digests(config.fleet)
    records = convert_records(config, digests, checkpoint)
    return restore_selected_model(config, digests, records, restore_encoders(config, digests, records))


def restore_selected_model(
    config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes], encoders: Mapping[str, FloatArray]
) -> ModelState | None:
    """Return `restore_model`, given the converted `records` and the engine's `encoders`."""
    sources, stored = decode_selection(records).sources, decode_definition(records)
    if sources == (Source.PINNED,):
        return PinnedModel.restore(config, records[PINNED_RECORD]).model
    if any(stored.adapters.get(name) != config.adapters.get(name) for name in stored.digests if name in config.sensors):
        raise ValueError("the stored model has other adapters; run the node once with the new ones")
    if sources == (Source.RETAINED,):
        retained = decode_retained_model(records).restore_fitted_state(config)
        return _restore_ensemble(config, retained, records)
    if (sensors := decode_sensors(records)) != config.sensors:
        raise ValueError(f"the stored model has sensors {list(sensors)}; run the node once with the new ones")
    for task in set(config.tasks).intersection(list_redefined_tasks(config, stored)):
        raise ValueError(f"the stored model has another definition of task {task!r}; run the node once first")
    model = _restore_trained_model(config, digests, records, encoders)
    if Source.RETAINED in sources:
        model = blend_models(model, decode_retained_model(records).restore_state(config))
    return _restore_ensemble(config, model, records)


def restore_encoders(
    config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]
) -> dict[str, FloatArray]:
    """Return the engine's weights in `records`, whichever candidate serves."""
    return ENGINES[config.settings.encoder.sync].restore_weights(
        get_engine_records(records, digests), get_layouts(config.fleet), get_initial_weights(config)
    )


def _restore_ensemble(config: NodeConfig, model: ModelState, records: Mapping[str, bytes]) -> ModelState | None:
    """Return `model` with its members, or None if it has no heads."""
    if model.private and (members := [item.model.restore_state(config) for item in decode_members(records)]):
        return add_members(model, members, msgspec.msgpack.decode(records[MEMBER_WEIGHTS_RECORD]))
    return model if model.private else None


def _restore_trained_model(
    config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes], encoders: Mapping[str, FloatArray]
) -> ModelState:
    if decode_selection(records).trained_source is Source.SHARED:
        return ModelState(encoders, decode_private(config, records))
    local_encoders, private = decode_local_model(config, digests, records)
    return ModelState({**encoders, **{name: item.decode_weights() for name, item in local_encoders.items()}}, private)


def _retain_served_model(
    config: NodeConfig, definition: ModelDefinition, round_number: int, records: Mapping[str, bytes]
) -> dict[str, bytes]:
    """Return the records that make the stored model of `definition` the RETAINED candidate, if it has heads.

    A node that was still catching up from an empty disk has an untrained model, which it never served.
    """
    if decode_serving_state(records) is ServingState.NEVER_SERVED:
        return {}
    applied = apply_definition(config, definition)
    with suppress(ValueError):  # A lost sensor may return, but its factory need not have been kept.
        fleet, sensors = build_fleet(config.fleet, definition, definition.encoders), tuple(definition.digests)
        applied = apply_definition(replace(config, fleet=fleet, sensors=sensors, adapters={}), definition)
    encoders = restore_encoders(applied, definition.digests, records)
    model = _restore_trained_model(applied, definition.digests, records, encoders)
    selection = decode_selection(records)
    # The definition keeps the sensors that the node has lost, since the heads were fitted with them.
    fitted_config = replace(applied, sensors=tuple(definition.digests))
    model = ModelState(model.encoders, select_private(fitted_config, applied.sensors, dict(model.private)))
    # The sheaf's sections are in the space of the shared encoders.
    sheaf_state = records.get(SHEAF_RECORD, b"") if selection.trained_source is Source.SHARED else b""
    saved = SavedModel.create(round_number, definition, model)
    blend_records = encode_blend_records(records) if len(selection.unpinned_sources) > 1 else {}
    return encode_retained_model(saved, sheaf_state) | blend_records if model.private else {}


def _resume_retained_model(
    config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes], source: Source
) -> dict[str, bytes]:
    """Return the records with which `source` continues the RETAINED candidate, after a change has been undone."""
    model = decode_whole_retained_model(records).restore_state(config)
    resumed_states = {sensor: "empty" for sensor in config.sensors if sensor not in decode_sensors(records)}
    changes = {
        SENSORS_RECORD: msgspec.json.encode(config.sensors),
        READINESS_RECORD: msgspec.msgpack.encode(_decode_encoder_states(records) | resumed_states),
        PRIVATE_RECORD: encode_arrays(model.private),
        SHEAF_RECORD: records[RETAINED_SHEAF_RECORD],
        LOCAL_STATE_RECORD: msgspec.msgpack.encode(LocalState(encode_arrays(model.private))),
    }
    if source is Source.LOCAL:
        stored, _ = decode_local_model(config, digests, records)
        for sensor, weights in model.encoders.items():
            encoder = LocalEncoder.create(weights, stored[sensor].evidence if sensor in stored else 0.0)
            changes[get_local_key(digests[sensor])] = msgspec.msgpack.encode(encoder)
    return changes


def _decode_encoder_states(records: Mapping[str, bytes]) -> dict[str, str]:
    return msgspec.msgpack.decode(records[READINESS_RECORD], type=dict[str, str]) if READINESS_RECORD in records else {}


def _describe_owner(config: NodeConfig) -> dict[str, str]:
    return {"id": config.id, "fleet.name": config.fleet.name, "encoder.sync": config.settings.encoder.sync}


def _verify_owner(config: NodeConfig, checkpoint: Checkpoint) -> None:
    stored = msgspec.json.decode(checkpoint.records[OWNER_RECORD])
    for name, value in _describe_owner(config).items():
        if stored[name] != value:
            raise ValueError(
                f"data_directory {config.data_directory!r} holds a checkpoint with {name} {stored[name]!r}, "
                f"but the configuration has {value!r}; restore that value or use another data_directory"
            )
