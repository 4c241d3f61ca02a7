"""Converts the earlier models, blends and rollouts of release 0.4.0 to the slots of a mixture, with equal outputs.

That release served `base + sum(weight * (member - base))`, where `base` was one model or the even blend of two. A
converted mixture may have more than two slots, until its first trained round.
"""

import math
import zlib
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import safetensors.numpy
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.migrations.early_records import infer_replaced_digests
from sheafmesh.mixture.pool import compute_change_key
from sheafmesh.mixture.records import store_selection
from sheafmesh.mixture.selection import FINAL_ROW_COUNT, Origin, Selection, Slot, Source
from sheafmesh.mixture.stacking import Gain
from sheafmesh.model.state import MemberWeights
from sheafmesh.model.validation import ALL_SENSORS
from sheafmesh.node.definition import ModelDefinition
from sheafmesh.node.saved_model import SavedModel, encode_arrays, encode_slot_heads, encode_slot_model
from sheafmesh.node.slot_backup import SavedSlot
from sheafmesh.node.slots import SNAPSHOT_ORIGINS
from sheafmesh.storage.types import FloatArray

Arrays = dict[str, FloatArray]

_OLD_RECORD_PREFIXES = ("selection", "previous/", "ensemble/", "rollout_gains")
_MARKER_KEY_PREFIX = "rows/keys"  # Hashes of readings, which `held_out.py` removes from the other heads.
_FINAL_ROW_COUNT = 100  # Of a gain with which a node had ended its rollout.


class _OldMember(NamedTuple):
    model: SavedModel
    sheaf_state: bytes
    evidence: dict[str, int]
    label_counts: dict[str, int]
    withdrawn_count: int
    entry_ids: dict[str, tuple[int, int, int]] = {}  # noqa: RUF012
    restored_label_count: int = 0


class _OldSelection(msgspec.Struct):
    trained_source: Source = Source.SHARED
    pinned_round: int | None = None
    is_rollout_open: bool = False
    is_promoted: bool = False
    blend_round_count: int = 0
    evidence: dict[str, int] = {}
    is_substitute: bool = False
    pre_trial_digests: dict[str, str] = {}
    older_pre_trial_digests: tuple[dict[str, str], ...] = ()
    is_trial_undone: bool = False


class _Part(NamedTuple):
    """A slot, and its heads with the definition under which they were fitted."""

    saved: SavedSlot
    definition: ModelDefinition
    private: Arrays


def upgrade_mixture(config: NodeConfig, stored: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return a checkpoint's records with the slots and the `Selection` of a mixture."""
    if "selection" not in stored:
        return dict(stored)
    old, digests = decode(stored["selection"], type=_OldSelection), decode(stored["definition"])["digests"]
    records = {key: value for key, value in stored.items() if not key.startswith(_OLD_RECORD_PREFIXES)}
    parts = _list_parts(old, stored, tuple(decode(stored["definition"])["tasks"]))
    for slot_id, part in enumerate(parts, 1):
        records |= encode_slot_model(slot_id, part.saved.model, part.saved.sheaf_state)
        records |= encode_slot_heads(slot_id, part.definition, part.private)
    if "pinned" in records:
        records["pinned"] = move_members(records["pinned"])
    replaced = parts[-1].saved.slot.digests if old.is_rollout_open else infer_replaced_digests(stored)
    chain = [item for item in (*old.older_pre_trial_digests, old.pre_trial_digests, replaced) if item]
    chain = chain[: chain.index(digests)] if digests in chain else chain
    selection = Selection(
        trained_source=old.trained_source,
        pinned_round=old.pinned_round,
        slots={slot_id: part.saved.slot for slot_id, part in enumerate(parts, 1)},
        has_current_model=not old.is_rollout_open,
        evidence=old.evidence,
        snapshot_age=list(SNAPSHOT_ORIGINS)[count - 1] if (count := len(_decode_members(stored))) else 0,
        pending_slots=decode(stored["ensemble/pending"], type=dict[int, int]) if "ensemble/pending" in stored else {},
        is_promoted=old.is_promoted,
        history=tuple((item, {}) for index, item in enumerate(chain) if item not in chain[:index]),
        rollback_evidence=old.evidence if old.is_rollout_open and old.is_trial_undone else None,
        final_gains={} if old.is_rollout_open else _convert_final_gains(stored, replaced, digests, config.tasks),
    )
    return store_selection(records, selection)


def move_members(record: bytes) -> bytes:
    """Return a saved model whose `members` are the other half of its blend and the models among its heads."""
    fields = decode(record)
    if "members" in fields:
        return record
    saved, own = msgspec.convert(fields, SavedModel), {}
    arrays: dict[str, dict[str, Arrays]] = {}
    for key, array in safetensors.numpy.load(saved.private).items():
        if key.startswith("member/"):
            _, index, field, name = key.split("/", 3)
            if not name.startswith(_MARKER_KEY_PREFIX):
                arrays.setdefault(index, {"encoders": {}, "private": {}})[field][name] = array
        else:
            own[key] = array
    members, tasks = [], tuple(saved.definition.tasks)
    for _, item in sorted(arrays.items()):
        keys = {task: key for task in tasks if (key := f"member_weight/{task}") in item["private"]}
        weights = {task: {ALL_SENSORS: item["private"].pop(key).item()} for task, key in keys.items()}
        encoded = {field: encode_arrays(values) for field, values in item.items()}
        members.append((replace(saved, score=None, **encoded), weights))
    if fields.get("blend"):
        blend = msgspec.convert(fields["blend"], SavedModel)
        shared_tasks = _list_blended_tasks(tasks, own, safetensors.numpy.load(blend.private))
        members.append((blend, _divide_remainder(shared_tasks, [weights for _, weights in members], 2)))
    return encode(replace(saved, private=encode_arrays(own), members=tuple(members)))


def convert_members(record: bytes) -> list[SavedSlot]:
    """Return the slots of an encoded list of earlier models."""
    members = decode(record, type=list[_OldMember])
    return [_convert_member(member, origin) for member, origin in zip(members, SNAPSHOT_ORIGINS.values(), strict=False)]


def _convert_member(member: _OldMember, origin: Origin) -> SavedSlot:
    slot = Slot(
        round=member.model.round,
        origin=origin,
        digests=member.model.definition.digests,
        evidence=member.evidence,
        label_count=max(member.label_counts.values(), default=0),
        withdrawn_count=member.withdrawn_count,
        entry_ids=member.entry_ids,
        unlearning_ids=dict.fromkeys(member.model.definition.digests if member.sheaf_state else (), 0),
        restored_label_count=member.restored_label_count,
    )
    return SavedSlot(slot, member.model, member.sheaf_state)


def _decode_members(stored: Mapping[str, bytes]) -> list[SavedSlot]:
    return convert_members(stored["ensemble/members"]) if "ensemble/heads" in stored else []


def _list_parts(old: _OldSelection, stored: Mapping[str, bytes], tasks: Sequence[str]) -> list[_Part]:
    """Return the members, then the earlier half of a blend, and then the model that a rollout replaces."""
    parts: list[_Part] = []
    for index, saved in enumerate(_decode_members(stored)):
        private = safetensors.numpy.load(saved.model.private)
        private |= safetensors.numpy.load(decode(stored["ensemble/heads"])[index])
        weights = {task: {ALL_SENSORS: weight} for task, weight in decode(stored["ensemble/weights"]).items()}
        parts.append(_Part(saved._replace(slot=replace(saved.slot, weights=weights)), saved.model.definition, private))

    def add_part(part: _Part, own_tasks: Sequence[str], divisor: int) -> None:
        weights = _divide_remainder(own_tasks, [item.saved.slot.weights for item in parts], divisor)
        parts.append(part._replace(saved=part.saved._replace(slot=replace(part.saved.slot, weights=weights))))

    if old.is_rollout_open:
        replaced = _decode_retained(old, stored, Origin.ROLLOUT, "")
        tasks = [task for task in replaced.definition.tasks if task in replaced.private]
        if "previous/model/blend" in stored:
            half = _decode_retained(old, stored, Origin.DISCONTINUITY, "/blend")
            add_part(half, _list_blended_tasks(tasks, replaced.private, half.private), 2)
        add_part(replaced, tasks, 1)
    elif old.blend_round_count and "previous/model" in stored:
        half = _decode_retained(old, stored, Origin.DISCONTINUITY, "")
        heads = stored["private"] if old.trained_source is Source.SHARED else decode(stored["local_state"])[0]
        add_part(half, _list_blended_tasks(tasks, safetensors.numpy.load(heads), half.private), 2)
    return parts


def _decode_retained(old: _OldSelection, stored: Mapping[str, bytes], origin: Origin, suffix: str) -> _Part:
    model = decode(stored[f"previous/model{suffix}"], type=SavedModel)
    definition, private = model.definition, model.private
    if record := stored.get(f"previous/private{suffix}"):
        definition, private = decode(record, type=tuple[ModelDefinition, bytes])
    progress = decode(stored[key]) if (key := f"previous/progress{suffix}") in stored else (0, 0)
    sheaf_state = stored.get(f"previous/sheaf{suffix}", b"")
    slot = Slot(
        round=model.round,
        origin=origin,
        digests=definition.digests,
        evidence=old.evidence,
        label_count=progress[1],
        unlearning_ids=dict.fromkeys(definition.digests if sheaf_state else (), 0),
        is_fetched=old.is_substitute and origin is Origin.ROLLOUT,
        due_update_count=math.floor(progress[0]),
    )
    saved = SavedSlot(slot, replace(model, private=model.private or encode_arrays({})), sheaf_state)  # Empty in 0.3.0.
    return _Part(saved, definition, safetensors.numpy.load(private) if private else {})


def _list_blended_tasks(tasks: Sequence[str], first: Arrays, second: Arrays) -> list[str]:
    return [task for task in tasks if task in first and task in second and len(first[task]) == len(second[task])]


def _divide_remainder(tasks: Sequence[str], others: Sequence[MemberWeights], divisor: int) -> MemberWeights:
    """Return, for each of `tasks`, the weight that `others` leave over `divisor`."""
    totals = {task: sum(item[task][ALL_SENSORS] for item in others if task in item) for task in tasks}
    return {task: {ALL_SENSORS: (1 - total) / divisor} for task, total in totals.items()}


def _convert_final_gains(
    stored: Mapping[str, bytes], replaced: Mapping[str, str], digests: Mapping[str, str], tasks: Sequence[str]
) -> dict[int, Gain]:
    """Return the gains with which the node has ended its rollout, for the neighbours whose rollouts are open."""
    gains = decode(stored["rollout_gains"]) if "rollout_gains" in stored else {}
    checksum = zlib.crc32(encode((replaced, digests, sorted(tasks)), order="sorted"))
    for points, row_count, *_ in (gains[key] for key in (checksum, checksum ^ 1) if key in gains):
        if points >= 0 and row_count >= _FINAL_ROW_COUNT:
            keys = (compute_change_key(task, replaced, digests, digests) for task in tasks)
            return dict.fromkeys(keys, Gain(FINAL_ROW_COUNT, points=points))
    return {}
