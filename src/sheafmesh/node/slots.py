"""Decides when a model is frozen into a slot of the mixture, and when its labels make it leave.

    a model is frozen                           it leaves
    in its 6th and 12th round of training       once the node's labels have doubled
    before a lost fork or a switch of source    when a further one is frozen, if it has the least weight
    before a log retrains after a deletion      once that log has relearned this node's labels
    before many new labels, if it has no budget like a snapshot, but not while they train
    from LOCAL, when those models then leave    like a snapshot

Each also leaves once it has learned many of this node's labels that were since deleted, and once a log has relearned
after another holder's deletion, or has undone its weights on an operator's order. A node that has used its privacy
budget cannot teach the log again, so it keeps such a model while that has a clearly lower error, and distills it.
`mixture/selection.py` removes the slots that have no weight, and those that the current model has superseded.
"""

import dataclasses
import logging
import zlib
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer, TrainingRows
from sheafmesh.data.sketches import compute_row_digests
from sheafmesh.mixture.records import decode_selection, get_slot_keys
from sheafmesh.mixture.selection import Origin, RowBlock, Selection, Slot, Source
from sheafmesh.model.embeddings import EmbeddingCache
from sheafmesh.model.memory_plan import plan_memory
from sheafmesh.model.state import LogEvidence, ModelState, TrainingPlan
from sheafmesh.model.stepped import has_stepped_weights
from sheafmesh.node.checkpoint import ServingState, decode_serving_state
from sheafmesh.node.definition import ModelDefinition
from sheafmesh.node.encoder_history import EncoderHistory, RoundWeights
from sheafmesh.node.frozen_model import FrozenModel
from sheafmesh.node.local_model import LOCAL, SharedRound
from sheafmesh.node.saved_model import SavedModel, decode_whole_slot_model
from sheafmesh.node.slot_backup import SavedSlot, relocate_weights
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.progress import PARAMETERS as PROGRESS
from sheafmesh.tasks import find_labelled_rows

SNAPSHOT_ORIGINS = {6: Origin.FIRST_SNAPSHOT, 12: Origin.SECOND_SNAPSHOT}  # By rounds with finished local steps.
MAX_LABEL_GROWTH = 2
ROW_BLOCK_COUNT = 12
# Of an encoder's new weights from its old ones, over their norm. Anchored branches are closer.
MIN_JUMP_DISTANCE = 0.25

_logger = logging.getLogger(__name__)


class _Round(NamedTuple):
    """The current model of a round."""

    source: Source
    model: ModelState
    shared: SharedRound
    rows: TrainingRows
    embeddings: EmbeddingCache | None = None

    def remove_vectors(self) -> "_Round":
        """Return the round with no weights but those of `model`, which alone can be frozen later."""
        plan = dataclasses.replace(self.shared.plan, encoders={}, good_weights={}, newest_weights={})
        result = dataclasses.replace(self.shared.result, updates={})
        return self._replace(shared=self.shared._replace(result=result, encoders={}, plan=plan))

    @property
    def unlearning_ids(self) -> dict[str, int]:
        """Those of the logs from which the encoders come."""
        logs = self.shared.plan.evidence if self.source is Source.SHARED else {}
        return {sensor: log.unlearning_id for sensor, log in logs.items()}


class SlotTable:
    """Starts from a checkpoint's converted `records`. Only the worker thread calls it. `models` are by slot id.

    The `pending` slots are from the backup. They return once the logs descend from them or a rollout replaces their
    encoders, and displace those that the node has frozen since.
    They are discarded once it is in sync with other logs and has slots from those.
    The node had withdrawn `withdrawn_count` samples when a log last began to retrain.
    """

    def __init__(self, config: NodeConfig, definition: ModelDefinition, records: Mapping[str, bytes]) -> None:
        self._config, self._definition, selection = config, definition, decode_selection(records)
        self._slot_count = plan_memory(config).slot_count
        self.models: dict[int, FrozenModel] = {}
        for key, slot in selection.slots.items():
            saved = decode_whole_slot_model(records, key)
            self.models[key] = FrozenModel(config, key, slot, saved, records[get_slot_keys(key).sheaf])
        self.pending: Sequence[SavedSlot] = ()
        self.snapshot_age, self.withdrawn_count = selection.snapshot_age, selection.withdrawn_count
        self._next_id = max(self.models, default=0) + 1
        self._has_served = decode_serving_state(records) is not ServingState.NEVER_SERVED
        self._previous: _Round | None = None
        self._history = EncoderHistory()

    @property
    def replaced(self) -> FrozenModel | None:
        """The model that an open rollout replaces."""
        return next((model for model in self.models.values() if model.slot.origin is Origin.ROLLOUT), None)

    def remove_slots(self, slot_ids: Collection[int]) -> None:
        self.models = {key: model for key, model in self.models.items() if key not in slot_ids}

    def update_slots(
        self,
        selection: Selection,
        source: Source,
        model: ModelState,
        shared: SharedRound,
        has_added_task: bool = False,
        embeddings: EmbeddingCache | None = None,
    ) -> None:
        """Take the round's current `model`. `selection` is the last round's choice.

        `has_added_task` if `model` is a LOCAL whose next update will be the first for a further task. `embeddings` are
        those of its `TrainingResult`.
        """
        previous = self._previous
        current = _Round(source, model, shared, shared.buffer.get_rows().remove_readings(), embeddings)
        self._previous = current.remove_vectors()
        self._has_served |= shared.is_serving
        for item in self.models.values():
            self._update_description(item, shared)
        if previous and previous.model.private and not self.replaced:
            self._freeze_previous_model(previous, current)
        if has_added_task and model.private and not self.replaced:
            self._freeze_model(current, Origin.ADDED_TASK)
        restored_ids = self._restore_slots(current)
        if restored_ids:
            last_round = max(self.models[key].slot.round for key in restored_ids)
            later_ids = [key for key, item in self.models.items() if item.slot.round > last_round]
            self.remove_slots([key for key in later_ids if self.models[key] is not self.replaced])
        outdated_ids = [key for key, item in self.models.items() if self._is_outdated(item.slot, shared)]
        self.remove_slots(outdated_ids)
        self._record_encoders(current)
        if outdated_ids or self.replaced or not (model.private and shared.plan.evidence):
            self.snapshot_age = 0
        elif shared.result.updates and shared.is_serving and self.snapshot_age < max(SNAPSHOT_ORIGINS):
            self.snapshot_age += 1
            origin = SNAPSHOT_ORIGINS.get(self.snapshot_age)
            # A model has no stepped weights if its encoders are costly, or if the shared ones explain its labels.
            if origin and len(self.models) < self._slot_count and has_stepped_weights(model.private):
                self._freeze_model(current, origin)

        def rank_slot(key: int) -> tuple[bool, bool, bool, float]:
            origin, slot = self.models[key].slot.origin, selection.slots.get(key)
            weight = sum(sum(item.values()) for item in slot.weights.values()) if slot else np.inf
            return origin is Origin.ROLLOUT, key in restored_ids, not origin.is_snapshot, weight

        self.remove_slots(sorted(self.models, key=rank_slot)[: -max(self._slot_count, 1)])
        for item in self.models.values():
            is_due = item.slot.is_overdue and item is not self.replaced
            item.distill_encoders(self._get_retrained_logs(item.slot, shared) if is_due else {}, shared)

    def freeze_local_model(self, model: ModelState, shared: SharedRound) -> None:
        """Make a snapshot of the LOCAL `model`, which is not the current one, if a slot is free."""
        if model.private and len(self.models) < self._slot_count:
            shared = shared._replace(plan=TrainingPlan())  # It has none of the logs' evidence.
            self._freeze_model(_Round(Source.LOCAL, model, shared, shared.buffer.get_rows()), Origin.FIRST_SNAPSHOT)

    def _record_encoders(self, current: _Round) -> None:
        """Extend the next snapshot's `encoder_history`, which may hold only weights that the mesh has shared."""
        shared, encoders = current.shared, current.model.encoders
        is_shared = current.source is Source.SHARED and not shared.plan.retired_logs
        is_needed = is_shared and self.snapshot_age < max(SNAPSHOT_ORIGINS)
        is_reverted = any(position.restored_index is not None for position in shared.plan.positions.values())
        if not is_needed or is_reverted or any(log.has_lost_fork for log in shared.plan.evidence.values()):
            self._history.clear_rounds()
        if is_needed and shared.result.updates:
            start_weights = {**encoders, **shared.plan.encoders}
            self._history.add_round(RoundWeights(encoders, start_weights, shared.plan.group_counts))

    def _freeze_previous_model(self, previous: _Round, current: _Round) -> None:
        """Freeze `previous` if `current` does not continue it."""
        shared = current.shared
        logs, previous_ids = shared.plan.evidence, previous.unlearning_ids.items()
        if any(name in logs and logs[name].unlearning_id != value for name, value in previous_ids):
            if self._has_served and not _has_many_withdrawals(self.withdrawn_count, shared.buffer):
                self._freeze_model(previous, Origin.DISCONTINUITY)
            self.withdrawn_count = shared.buffer.withdrawn_row_count
        elif self._has_served and _has_jumped(previous, current):
            self._freeze_model(previous, Origin.DISCONTINUITY)
        elif self._has_served and not self.models and _may_be_overwritten(previous, current):
            self._freeze_model(previous, Origin.SECOND_SNAPSHOT)

    def _freeze_model(self, current: _Round, origin: Origin) -> None:
        if not self._slot_count:
            return
        shared, is_shared = current.shared, current.source is Source.SHARED
        has_entries = is_shared and origin.is_snapshot and not shared.plan.retired_logs
        slot = Slot(
            round=shared.round,
            origin=origin,
            digests=self._definition.digests,
            evidence={sensor: round(log.learned) for sensor, log in shared.plan.evidence.items()},
            stored_weight=sum(log.stored_weight for log in shared.plan.evidence.values()),
            label_count=_count_labels(shared.buffer),
            withdrawn_count=shared.buffer.withdrawn_row_count,
            row_blocks=_split_rows(current.rows),
            entry_ids={sensor: item.entry_id for sensor, item in shared.plan.positions.items() if has_entries},
            unlearning_ids=current.unlearning_ids,
            order_rounds=self._get_order_rounds(self._definition.digests, shared),
        )
        saved = SavedModel.create(shared.round, self._definition, current.model)
        if has_entries:
            saved = replace(saved, encoder_history=self._history.encode_rounds(current.model.encoders))
        slot_id = self._add_slot(SavedSlot(slot, saved, shared.sheaf_state if is_shared else b""))
        if current.embeddings:
            self.models[slot_id].adopt_embeddings(current.model.encoders, current.embeddings)

    def _add_slot(self, saved: SavedSlot) -> int:
        slot_id, self._next_id = self._next_id, self._next_id + 1
        self.models[slot_id] = FrozenModel(self._config, slot_id, *saved)
        return slot_id

    def _restore_slots(self, current: _Round) -> list[int]:
        """Add the pending slots that apply, and return their ids. A wipe has reset the count of withdrawn samples."""
        shared, pending, slot_ids = current.shared, [], []
        label_count = _count_labels(shared.buffer) if self.pending else 0
        for item in self.pending:
            slot = replace(
                item.slot, withdrawn_count=min(item.slot.withdrawn_count or 0, shared.buffer.withdrawn_row_count)
            )
            if _has_many_withdrawals(slot.withdrawn_count, shared.buffer) or self._has_missed_revert(slot, shared):
                continue
            is_replaced = self.replaced is not None and slot.digests == self.replaced.slot.digests
            is_current = slot.digests == self._definition.digests and _is_ancestor(slot, shared)
            if current.model.private and (is_current or is_replaced):
                slot = replace(slot, label_count=max(slot.label_count, label_count), restored_label_count=label_count)
                fleet = (self.replaced.config if self.replaced and not is_current else self._config).fleet
                try:
                    slot_ids.append(self._add_slot(relocate_weights(item._replace(slot=slot), fleet)))
                except ValueError as error:
                    _logger.warning("node %s drops its snapshot of round %d: %s", self._config.id, slot.round, error)
                    continue
                age = next(age for age, origin in SNAPSHOT_ORIGINS.items() if origin is slot.origin)
                self.snapshot_age = max(self.snapshot_age, age)
            else:
                pending.append(item._replace(slot=slot))
        self.pending = () if self.models and shared.is_in_sync else pending
        return slot_ids

    def _has_missed_revert(self, slot: Slot, shared: SharedRound) -> bool:
        """Return whether a log of the pending `slot` has applied a further order, whose point is no longer known."""
        orders = self._get_order_rounds(slot.digests, shared).items()
        return any(order_round > slot.order_rounds.get(sensor, 0) for sensor, order_round in orders)

    def _get_order_rounds(self, digests: Mapping[str, str], shared: SharedRound) -> dict[str, int]:
        """Return the round of the latest revert order of each log that has one, and whose encoder is in `digests`."""
        return {
            sensor: position.order_round
            for sensor, position in shared.plan.positions.items()
            if position.order_round and digests.get(sensor) == self._definition.digests[sensor]
        }

    def _update_description(self, model: FrozenModel, shared: SharedRound) -> None:
        """Clear `entry_ids` once a log has left one of them. A log names only its recent terms."""
        slot = model.slot
        is_log_known = shared.is_in_sync or not self.replaced  # A restored definition may begin with an empty log.
        if is_log_known and slot.digests == self._definition.digests and not _is_ancestor(slot, shared):
            model.slot = replace(slot, entry_ids={})
        if order_rounds := self._get_order_rounds(slot.digests, shared):  # `_is_outdated` judges a new order.
            model.slot = replace(model.slot, order_rounds=slot.order_rounds | order_rounds)
        logs = self._get_retrained_logs(slot, shared)
        is_overdue = bool(logs) and not any(log.is_relearning for log in logs.values())
        model.slot = replace(model.slot, is_distilled=is_overdue and not model.list_undistilled_logs(logs))
        model.slot = replace(model.slot, is_overdue=is_overdue, is_protected=_is_protected(slot, bool(logs), shared))
        if slot.withdrawn_count is None:
            model.slot = replace(model.slot, withdrawn_count=shared.buffer.withdrawn_row_count)
        if slot.restored_label_count:
            model.restart_steps(min(_count_labels(shared.buffer), slot.label_count))

    def _get_retrained_logs(self, slot: Slot, shared: SharedRound) -> dict[str, LogEvidence]:
        return {
            name: log
            for name, log in shared.plan.evidence.items()
            if slot.digests.get(name) == self._definition.digests[name]
            if slot.unlearning_ids.get(name, log.unlearning_id) != log.unlearning_id
        }

    def _is_outdated(self, slot: Slot, shared: SharedRound) -> bool:
        """The model that a rollout replaces stays, since the node may have no other trained one."""
        logs = self._get_retrained_logs(slot, shared).values()
        is_undone = any(
            name not in slot.entry_ids or slot.entry_ids[name][2] > position.restored_index
            for name, position in shared.plan.positions.items()
            if position.restored_index is not None
            if name in slot.unlearning_ids and slot.digests.get(name) == self._definition.digests[name]
        )
        return slot.origin is not Origin.ROLLOUT and (
            is_undone
            or _has_learned_withdrawn_rows(slot, shared.buffer)
            or (bool(logs) and not any(log.is_relearning or log.is_relearning_incomplete for log in logs))
            or (slot.origin.is_snapshot and _count_labels(shared.buffer) > MAX_LABEL_GROWTH * slot.label_count)
        )


def is_distant(old: FloatArray, new: FloatArray) -> bool:
    return bool(np.linalg.norm(new - old) > MIN_JUMP_DISTANCE * np.linalg.norm(old))


def _is_protected(slot: Slot, precedes_retraining: bool, shared: SharedRound) -> bool:
    """Return whether a deletion or other holders' new labels may still overwrite what the spent budget has taught."""
    logs = shared.plan.evidence.values()
    if shared.plan.is_converged or not any(log.is_budget_spent for log in logs):
        return False
    if precedes_retraining:
        return slot.origin is Origin.DISCONTINUITY
    restart_weight = (1 + PROGRESS.restart_weight_fraction) * slot.stored_weight
    return slot.is_shared and 0 < restart_weight < sum(log.stored_weight for log in logs)


def _may_be_overwritten(previous: _Round, current: _Round) -> bool:
    """Return whether other holders' new labels begin to train a log that this node has no budget to teach again."""
    old, new = (item.shared.plan.evidence.values() for item in (previous, current))
    restart_weight = (1 + PROGRESS.restart_weight_fraction) * sum(log.stored_weight for log in old)
    is_spent = previous.source is Source.SHARED and any(log.is_budget_spent for log in new)
    return is_spent and 0 < restart_weight < sum(log.stored_weight for log in new)


def _has_jumped(previous: _Round, current: _Round) -> bool:
    """Return whether `current` does not continue `previous`."""
    old, new, is_switched = previous.model, current.model, current.source is not previous.source
    return any(
        (is_switched or log.has_lost_fork) and is_distant(old.encoders[sensor], new.encoders[sensor])
        for sensor, log in current.shared.plan.evidence.items()
    )


def _is_ancestor(slot: Slot, shared: SharedRound) -> bool:
    positions = shared.plan.positions
    return all(name in positions and positions[name].has_ancestor(item) for name, item in slot.entry_ids.items())


def _has_many_withdrawals(earlier_count: int | None, buffer: SampleBuffer) -> bool:
    """Return whether `retraining_fraction` of the rows have been deleted or relabelled since `earlier_count` had."""
    return buffer.withdrawn_row_count - (earlier_count or 0) >= max(LOCAL.retraining_fraction * len(buffer.samples), 1)


def _has_learned_withdrawn_rows(slot: Slot, buffer: SampleBuffer) -> bool:
    """Rows that arrived after `slot` was frozen do not count. Each row of a changed block may have been withdrawn."""
    if not _has_many_withdrawals(slot.withdrawn_count, buffer):
        return False
    blocks = _describe_blocks(buffer.get_rows(), [block.last_sequence for block in slot.row_blocks])
    changed_count = sum(old.row_count for old, new in zip(slot.row_blocks, blocks, strict=True) if old != new)
    return not blocks or changed_count >= LOCAL.retraining_fraction * len(buffer.samples)


def _describe_blocks(rows: TrainingRows, last_sequences: Sequence[int]) -> tuple[RowBlock, ...]:
    digests = compute_row_digests(rows.samples.labels.values())
    indices = np.searchsorted(last_sequences, rows.sequences)
    parts = [(sequence, digests[indices == index]) for index, sequence in enumerate(last_sequences)]
    return tuple(RowBlock(sequence, len(part), zlib.crc32(part.tobytes())) for sequence, part in parts)


def _split_rows(rows: TrainingRows) -> tuple[RowBlock, ...]:
    """Return blocks of equal size, or none if the encoders may also have learned evicted rows."""
    parts = [] if rows.evicted_row_count else np.array_split(np.sort(rows.sequences), ROW_BLOCK_COUNT)
    return _describe_blocks(rows, [int(part[-1]) for part in parts if len(part)])


def _count_labels(buffer: SampleBuffer) -> int:
    """Return those of the task that has the most."""
    return max((int(find_labelled_rows(labels).sum()) for labels in buffer.samples.labels.values()), default=0)
