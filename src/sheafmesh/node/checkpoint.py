"""The records of a node's checkpoint, and the served model that they describe.

An engine's record and a LOCAL encoder are stored under the digest of their definition, so two versions never mix.
"""

import logging
from collections.abc import Mapping
from contextlib import suppress
from enum import Enum
from typing import NamedTuple

import msgspec
import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.mixture.records import (
    PINNED_RECORD,
    SELECTION_RECORD,
    SLOT_RECORD_PREFIX,
    decode_selection,
    get_slot_keys,
    store_selection,
)
from sheafmesh.mixture.selection import Digests, Origin, Selection, Slot, Source, build_mixture, change_encoders
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.state import ModelState
from sheafmesh.node.definition import (
    ModelDefinition,
    apply_definition,
    build_fleet,
    compute_encoder_digests,
    describe_model,
    get_layouts,
    list_earlier_definitions,
    list_redefined_tasks,
    list_usable_sensors,
)
from sheafmesh.node.engines import ENGINES
from sheafmesh.node.intermediate_models import add_intermediate_model, compute_current_weights, remove_withdrawn_models
from sheafmesh.node.manifests import MANIFESTS_RECORD, encode_manifests, log_manifest_changes
from sheafmesh.node.saved_model import (
    PinnedModel,
    SavedModel,
    decode_saved_model,
    decode_slot_model,
    decode_whole_slot_model,
    encode_arrays,
    encode_slot_heads,
    encode_slot_model,
    select_private,
)
from sheafmesh.node.withdrawals import (
    Withdrawal,
    find_withdrawal,
    is_withdrawn_by_manifest,
    list_unproven_sensors,
    start_rollback,
)
from sheafmesh.sheaf.records import SHEAF_RECORD
from sheafmesh.storage.types import Checkpoint, FloatArray
from sheafmesh.sync.records import ENGINE_RECORD_PREFIX, get_engine_records

OWNER_RECORD = "owner"
DEFINITION_RECORD = "definition"
SENSORS_RECORD = "sensors"
PRIVATE_RECORD = "private"
READINESS_RECORD = "readiness"
OUTDATED_RECORD = "outdated"
LOCAL_STATE_RECORD = "local_state"
SERVING_RECORD = "serving"
_LOCAL_RECORD_PREFIX = "local/"

_logger = logging.getLogger(__name__)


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
    own_digests = {sensor: digests[sensor] for sensor in config.sensors}
    new_sensors = [sensor for sensor in config.sensors if stored.digests.get(sensor) != digests[sensor]]
    log_manifest_changes(config, records, new_sensors)
    if _must_discard_models(config, own_digests, records):
        encoder_settings = replace(config.settings.encoder, rollout="immediate")
        config = replace(config, settings=replace(config.settings, encoder=encoder_settings))
    selection = _remove_unusable_slots(config, own_digests, records)
    selection, changes = _update_rollout(config, own_digests, selection, checkpoint.round, records)
    records |= changes
    replaced_id = selection.replaced_id
    retained = None if replaced_id is None else decode_whole_slot_model(records, replaced_id).definition
    if any(sensor in stored.digests for sensor in new_sensors) or len(new_sensors) == len(config.sensors):
        # These are in the space of the replaced encoder.
        replaced_keys = (PRIVATE_RECORD, SHEAF_RECORD, LOCAL_STATE_RECORD)
        records = {key: value for key, value in records.items() if key not in replaced_keys}
        records[SENSORS_RECORD] = msgspec.json.encode([name for name in stored.digests if name not in new_sensors])
    if new_sensors:
        # The encoders of the last configuration and of the retained models remain, so that the change can be undone.
        kept = {*digests.values(), *stored.digests.values(), *(retained or stored).digests.values()}
        kept.update(digest for slot in selection.slots.values() for digest in slot.digests.values())
        records = {
            key: value
            for key, value in records.items()
            if not key.startswith((ENGINE_RECORD_PREFIX, _LOCAL_RECORD_PREFIX)) or key.split("/")[1] in kept
        }
    is_undone = retained and all(retained.digests.get(sensor) == digests[sensor] for sensor in config.sensors)
    if is_undone and replaced_id is not None and decode_sensors(records) != config.sensors:
        is_shared = records[get_slot_keys(replaced_id).sheaf] or selection.slots[replaced_id].is_fetched
        source = Source.SHARED if is_shared else Source.LOCAL
        records |= _resume_replaced_model(config, digests, records, replaced_id, source)
        selection = replace(selection, trained_source=source)
    return store_selection(records, selection)


def list_replaced_definitions(
    config: NodeConfig, digests: Mapping[str, str]
) -> tuple[list[ModelDefinition], list[ModelDefinition]]:
    """Return the earlier definitions that led to `digests`, latest first, and those that a rollback has withdrawn."""
    definitions, chain = list_earlier_definitions(config), list[dict[str, str]]()
    if config.encoder_histories:
        withdrawn = [item for item in definitions if is_withdrawn_by_manifest(config, item.digests)]
        current = {name: digests[name] for name in config.sensors}
        return [item for item in definitions if item not in withdrawn and item.digests != current], withdrawn
    for item in (
        *(item.digests for item in reversed(definitions)),
        {name: digests.get(name, "") for name in config.sensors},
    ):
        chain = [*chain[: chain.index(item) if item in chain else None], item]
    return [item for item in definitions if item.digests in chain[:-1]], [
        item for item in definitions if item.digests not in chain
    ]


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
    """Return the definitions of the pinned, the frozen and the current models, as far as `records` has them."""
    keys = PINNED_RECORD, *(get_slot_keys(slot_id).model for slot_id in decode_selection(records).slots)
    models = [decode_saved_model(records[key]) for key in keys if key in records]
    trained = [decode_definition(records)] if DEFINITION_RECORD in records else []
    return [*(model.definition for model in models), *trained]


def decode_serving_state(records: Mapping[str, bytes]) -> ServingState:
    """Return the state of the last commit, or that of an empty disk."""
    return ServingState(records.get(SERVING_RECORD, ServingState.NEVER_SERVED.value))


def select_selection_records(records: Mapping[str, bytes], digests: Mapping[str, str]) -> dict[str, bytes]:
    """Return the choice and the records of the candidates other than SHARED."""
    keys = SELECTION_RECORD, PINNED_RECORD, LOCAL_STATE_RECORD, *map(get_local_key, digests.values())
    return {key: value for key, value in records.items() if key in keys or key.startswith(SLOT_RECORD_PREFIX)}


def list_private_sensors(records: Mapping[str, bytes], digests: Mapping[str, str]) -> tuple[str, ...]:
    """Return the sensors of `digests` for which the model that `records` name has other weights than the log."""
    sources = decode_selection(records).sources
    if Source.LOCAL in sources:
        return tuple(sensor for sensor, digest in digests.items() if get_local_key(digest) in records)
    return () if Source.SHARED in sources else tuple(digests)


def is_private_encoder_record(key: str) -> bool:
    """Return whether `key` is that of a LOCAL encoder, or belongs to a frozen or pinned model."""
    return key == PINNED_RECORD or key.startswith((_LOCAL_RECORD_PREFIX, SLOT_RECORD_PREFIX))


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
    return bool(decode_arrays(records, PRIVATE_RECORD)) or decode_selection(records).is_frozen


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
    selection, stored = decode_selection(records), decode_definition(records)
    if selection.pinned_round is not None:
        return PinnedModel.restore(config, records[PINNED_RECORD]).model
    if any(stored.adapters.get(name) != config.adapters.get(name) for name in stored.digests if name in config.sensors):
        raise ValueError("the stored model has other adapters; run the node once with the new ones")
    saved = {key: decode_slot_model(records, key) for key, slot in selection.slots.items() if slot.has_weight}
    if selection.is_frozen:
        frozen = {key: item.restore_fitted_state(config) for key, item in saved.items()}
        return build_mixture(selection, ModelState({}, {}), frozen) if frozen else None
    if (sensors := decode_sensors(records)) != config.sensors:
        raise ValueError(f"the stored model has sensors {list(sensors)}; run the node once with the new ones")
    for task in set(config.tasks).intersection(list_redefined_tasks(config, stored)):
        raise ValueError(f"the stored model has another definition of task {task!r}; run the node once first")
    model = _restore_trained_model(config, digests, records, encoders)
    frozen = {key: item.restore_state(config) for key, item in saved.items()}
    return build_mixture(selection, model, frozen) if model.private else None


def restore_encoders(
    config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]
) -> dict[str, FloatArray]:
    """Return the engine's weights in `records`, whichever candidate serves."""
    return ENGINES[config.settings.encoder.sync].restore_weights(
        get_engine_records(records, digests), get_layouts(config.fleet), get_initial_weights(config)
    )


def _restore_trained_model(
    config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes], encoders: Mapping[str, FloatArray]
) -> ModelState:
    if decode_selection(records).trained_source is Source.SHARED:
        return ModelState(encoders, decode_private(config, records))
    local_encoders, private = decode_local_model(config, digests, records)
    return ModelState({**encoders, **{name: item.decode_weights() for name, item in local_encoders.items()}}, private)


def _must_discard_models(config: NodeConfig, digests: Digests, records: Mapping[str, bytes]) -> bool:
    """Return whether the node gives up a stored model that it cannot build, since no manifest reaches it unstarted.

    It does if a manifest has replaced that model since the checkpoint, as after a restore, or if its own file says so.
    """
    stored, histories = decode_definition(records), config.encoder_histories or {}
    changed = [sensor for sensor, digest in digests.items() if stored.digests.get(sensor, digest) != digest]
    is_replaced = changed and all(
        name in histories and histories[name].digests[-1] == digests[name] for name in changed
    )
    own_settings = (config.replaced_settings or {}).get("encoder")
    if not (is_replaced or (isinstance(own_settings, dict) and own_settings.get("rollout") == "immediate")):
        return False
    slots = [decode_whole_slot_model(records, key).definition for key in decode_selection(records).slots]
    try:
        for definition in (stored, *slots):
            if list_usable_sensors(config, definition):
                apply_definition(config, definition)
    except ValueError as error:
        _logger.error("node %s discards its stored model: %s", config.id, error)
        return True
    return False


def _update_rollout(
    config: NodeConfig, digests: Digests, selection: Selection, round_number: int, records: Mapping[str, bytes]
) -> tuple[Selection, dict[str, bytes]]:
    """Return the choice of a node that starts with the encoders `digests`, and the records that this changes.

    A superseded model leaves at once. The last trained one takes its slot. Without that the disk counts as outdated, so
    that the node fetches the model that other holders retain, and serves no unproven encoder meanwhile.
    A withdrawal ends no comparison that is open for another sensor, whose better encoder only the slot has.
    A further change in an open rollout also freezes the last trained model, if that has weight and is not withdrawn.
    """
    stored, slot, changes, superseded = decode_definition(records), None, dict[str, bytes](), None
    has_changed = not digests.items() <= stored.digests.items()

    def is_withdrawn(model: Digests) -> bool:
        return find_withdrawal(config, digests, selection, model, stored.digests) is not Withdrawal.NONE

    is_reviewed = selection.is_rollout_open and bool(has_changed or config.encoder_histories)
    if is_reviewed:
        selection = remove_withdrawn_models(selection, digests, is_withdrawn)
    if is_reviewed and selection.replaced_id is not None:
        served = selection.slots[selection.replaced_id].digests
        withdrawal = find_withdrawal(config, digests, selection, served, stored.digests)
        unproven = list_unproven_sensors(config, digests, selection, served, stored.digests)
        if any(stored.digests.get(sensor) != served[sensor] for sensor in unproven):
            withdrawal = Withdrawal.NONE
        if withdrawal is not Withdrawal.SUPERSEDED:
            if withdrawal is Withdrawal.ROLLED_BACK and (has_changed or selection.rollback_evidence is None):
                return start_rollback(selection, digests, None, unproven), {}
            if not has_changed:
                return selection, {}
            is_intermediate = served not in (digests, stored.digests) and list_usable_sensors(config, stored)
            if is_intermediate and compute_current_weights(selection) and not is_withdrawn(stored.digests):
                slot, changes = _freeze_current_model(config, stored, round_number, selection, records)
            if slot:
                return add_intermediate_model(selection, digests, slot), changes
            return change_encoders(selection, digests, None, False), {}
        selection, superseded = _remove_all_slots(selection), served
    if has_changed:
        withdrawal = find_withdrawal(config, digests, selection, stored.digests, stored.digests)
        if withdrawal is Withdrawal.SUPERSEDED:
            superseded = stored.digests
        elif config.settings.encoder.rollout == "compared" and list_usable_sensors(config, stored):
            slot, changes = _freeze_current_model(config, stored, round_number, selection, records)
        if withdrawal is Withdrawal.ROLLED_BACK:
            unproven = list_unproven_sensors(config, digests, selection, stored.digests, stored.digests)
            selection = start_rollback(selection, digests, slot, unproven)
        else:
            selection = change_encoders(selection, digests, slot, False)
    if superseded and slot is None and config.settings.encoder.rollout == "compared":
        states = {sensor: "empty" for sensor, digest in digests.items() if superseded.get(sensor) != digest}
        changes[READINESS_RECORD] = msgspec.msgpack.encode(_decode_encoder_states(records) | states)
        changes[OUTDATED_RECORD] = b"1"
    return selection, changes


def _remove_all_slots(selection: Selection) -> Selection:
    return replace(selection, slots={}, has_current_model=True, is_promoted=False, rollback_evidence=None)


def _remove_unusable_slots(config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]) -> Selection:
    """Return the stored choice without the slots that `config` cannot serve, or whose rollout it ends."""
    selection, is_compared, slots = decode_selection(records), config.settings.encoder.rollout == "compared", {}
    for key, slot in selection.slots.items():
        definition = decode_whole_slot_model(records, key).definition
        usable = {sensor: definition.digests[sensor] for sensor in list_usable_sensors(config, definition)}
        if usable and (is_compared or (usable == digests and slot.origin is not Origin.ROLLOUT)):
            slots[key] = replace(slot, digests=usable)
    if slots.keys() == selection.slots.keys() or selection.replaced_id in slots:
        return replace(selection, slots=slots)
    return _remove_all_slots(selection)


def _freeze_current_model(
    config: NodeConfig,
    definition: ModelDefinition,
    round_number: int,
    selection: Selection,
    records: Mapping[str, bytes],
) -> tuple[Slot | None, dict[str, bytes]]:
    """Return the slot for the stored model of `definition` and its records, if that model has heads.

    A node that was still catching up from an empty disk has an untrained model, which it never served.
    """
    if decode_serving_state(records) is ServingState.NEVER_SERVED:
        return None, {}
    applied = apply_definition(config, definition)
    with suppress(ValueError):  # A lost sensor may return, but its factory need not have been kept.
        fleet, sensors = build_fleet(config.fleet, definition, definition.encoders), tuple(definition.digests)
        applied = apply_definition(replace(config, fleet=fleet, sensors=sensors, adapters={}), definition)
    encoders = restore_encoders(applied, definition.digests, records)
    model = _restore_trained_model(applied, definition.digests, records, encoders)
    # The definition keeps the sensors that the node has lost, since the heads were fitted with them.
    fitted_config = replace(applied, sensors=tuple(definition.digests))
    model = ModelState(model.encoders, select_private(fitted_config, applied.sensors, dict(model.private)))
    # The sheaf's sections are in the space of the shared encoders.
    sheaf_state = records.get(SHEAF_RECORD, b"") if selection.trained_source is Source.SHARED else b""
    saved = SavedModel.create(round_number, definition, model)
    slot_id, tasks = max(selection.slots, default=0) + 1, [task for task in definition.tasks if task in model.private]
    slot = Slot(
        round=round_number,
        origin=Origin.ROLLOUT,
        digests={sensor: definition.digests[sensor] for sensor in list_usable_sensors(config, definition)},
        evidence=selection.evidence,
        weights={task: {} for task in tasks},
    )
    slot_records = encode_slot_model(slot_id, saved, sheaf_state) | encode_slot_heads(
        slot_id, definition, model.private
    )
    return slot if tasks else None, slot_records


def _resume_replaced_model(
    config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes], slot_id: int, source: Source
) -> dict[str, bytes]:
    """Return the records with which `source` continues the model in `slot_id`, after a change has been undone."""
    model = decode_whole_slot_model(records, slot_id).restore_state(config)
    resumed_states = {sensor: "empty" for sensor in config.sensors if sensor not in decode_sensors(records)}
    changes = {
        SENSORS_RECORD: msgspec.json.encode(config.sensors),
        READINESS_RECORD: msgspec.msgpack.encode(_decode_encoder_states(records) | resumed_states),
        PRIVATE_RECORD: encode_arrays(model.private),
        SHEAF_RECORD: records[get_slot_keys(slot_id).sheaf],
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
