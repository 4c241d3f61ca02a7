"""Carries a node's `Selection` from commit to commit, together with the operator's requests.

Invariant: `selection` is that of the last successful commit. A request takes effect with the next commit that is
prepared, and is dropped if that commit fails.
"""

import logging
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from msgspec import structs

from sheafmesh.config import NodeConfig
from sheafmesh.mixture import pool
from sheafmesh.mixture.comparison import mix_scored_rows
from sheafmesh.mixture.records import PINNED_RECORD, decode_selection, store_selection
from sheafmesh.mixture.selection import (
    MeshState,
    RolloutVerdict,
    Selection,
    Slot,
    Source,
    build_mixture,
    evaluate_rollout,
    select_mixture,
)
from sheafmesh.mixture.stacking import Gain
from sheafmesh.model.state import ModelState
from sheafmesh.model.validation import ALL_SENSORS, TaskScore, compute_mean_score, estimate_score
from sheafmesh.node import checkpoint
from sheafmesh.node.candidates import CandidateTrainer, RoundCandidates
from sheafmesh.node.definition import get_log_ids
from sheafmesh.node.external_record import CommitHistory
from sheafmesh.node.local_model import SharedRound
from sheafmesh.node.replaced_logs import ServedLogs
from sheafmesh.node.saved_model import PinnedModel
from sheafmesh.node.slot_backup import SavedSlot, describe_backup, encode_backup, list_pending_slots
from sheafmesh.node.status import EarlierModel, MeshGain, RolloutStatus, ServedModel
from sheafmesh.node.withdrawals import list_sensors_withdrawn_by_files, list_superseded_log_ids, start_rollback
from sheafmesh.tasks import get_tasks

_logger = logging.getLogger(__name__)


class _Choice(NamedTuple):
    """What one commit holds."""

    selection: Selection
    records: Mapping[str, bytes]
    pinned_model: ModelState | None
    fitted: RoundCandidates = RoundCandidates()
    verdict: RolloutVerdict = RolloutVerdict()
    task_scores: Mapping[str, TaskScore] = {}


class Selector:
    """Starts from a checkpoint's converted `records`. It belongs to the event loop, and `trainer` to the worker."""

    def __init__(self, config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]) -> None:
        self._config, self._own_digests = config, {sensor: digests[sensor] for sensor in config.sensors}
        selection, pinned_model = decode_selection(records), None
        if selection.pinned_round is not None:
            try:
                pinned_model = PinnedModel.restore(config, records[PINNED_RECORD]).model
            except ValueError as error:
                _logger.error("node %s answers no prediction until it is unpinned: %s", config.id, error)
        self._log_ids = get_log_ids(self._own_digests)
        own_records = checkpoint.select_selection_records(records, digests)
        self._durable = self._committing = _Choice(selection, own_records, pinned_model)
        self._requested_pin: tuple[PinnedModel | None] | None = None
        self._is_promotion_requested = self._is_promotion_deferrable = self._is_request_committing = False
        self._backup = dict[int, Slot](), encode_backup({}, {})
        served = self._replaced_slot.digests if self._replaced_slot else {}
        self._withdrawn_sensors = list_sensors_withdrawn_by_files(config, self._own_digests, served)
        self.trainer = CandidateTrainer(config, digests, records)

    @property
    def selection(self) -> Selection:
        return self._durable.selection

    @property
    def has_pending_request(self) -> bool:
        """Whether a request is neither durable nor dropped yet."""
        return self._requested_pin is not None or self._is_promotion_requested or self._is_request_committing

    @property
    def has_requested_pin(self) -> bool:
        """Whether a pin or its removal is in no commit yet."""
        return self._requested_pin is not None

    @property
    def prepared_selection(self) -> Selection:
        """The choice of the latest `prepare_commit`."""
        return self._committing.selection

    @property
    def rollout_evidence(self) -> dict[str, int]:
        """For each sensor in an open rollout, the evidence of its replaced encoder, or 0 if there is none."""
        slot, digests = self._replaced_slot, self._own_digests.items()
        return {
            name: slot.evidence.get(name, 0) for name, digest in digests if slot and slot.digests.get(name) != digest
        }

    @property
    def retained_log_ids(self) -> dict[str, int]:
        """The log of each encoder that an open rollout replaces, unless that is withdrawn or fetched."""
        slot = self._replaced_slot
        is_announced = slot and not slot.is_fetched and self.selection.rollback_evidence is None
        log_ids = get_log_ids(slot.digests) if slot and is_announced else {}
        return {sensor: log_ids[sensor] for sensor in self.rollout_evidence if sensor in log_ids}

    @property
    def superseded_log_ids(self) -> dict[str, set[int]]:
        """By sensor, the logs of the encoders that the configured one has replaced here without a rollback."""
        return list_superseded_log_ids(self._config, self._own_digests, self.selection)

    @property
    def _replaced_slot(self) -> Slot | None:
        return None if (slot_id := self.selection.replaced_id) is None else self.selection.slots[slot_id]

    @property
    def has_new_heads(self) -> bool:
        """Whether the last commit's current model has heads."""
        return bool(self._durable.fitted.observation.current_tasks)

    def restore_slots(self, backup: Sequence[SavedSlot], is_disk_intact: bool) -> None:
        """Take the slots of the backup. Call it before the first job."""
        self.trainer.slots.pending = list_pending_slots(backup, self.selection, is_disk_intact)

    def recover_local_model(self, history: CommitHistory) -> None:
        """Retrain LOCAL if the node has lost it with its disk. Call it before the first job."""
        if (choice := history.local_choice) is None:
            return
        self.trainer.restore_retained_choice(choice)
        if choice.is_lost and choice.row_count:
            has_stored_local = history.is_disk_intact or self.selection.trained_source is Source.LOCAL
            is_awaited = self.selection.awaits_local or not has_stored_local
            self.trainer.recover_local_model(choice, is_awaited)

    def get_prepared_backup(self) -> bytes | None:
        """Return the backup for the latest `prepare_commit`, or None while the stored one must remain."""
        choice = self._committing
        if choice.selection.pending_slots or not choice.fitted.observation.digests:
            return None
        if (slots := describe_backup(choice.selection)) != self._backup[0]:
            self._backup = slots, encode_backup(slots, choice.records)
        return self._backup[1]

    def request_pin(self, pinned: PinnedModel | None) -> None:
        """Pin a model, or remove the pin for None."""
        self._requested_pin = (pinned,)

    def request_promotion(self, is_deferrable: bool) -> bool:
        """End the rollout once the new encoders are ready, whatever they score. Return whether one is open.

        Unless `is_deferrable`, the request is dropped if the next commit cannot end the rollout.
        """
        self._is_promotion_deferrable = is_deferrable
        self._is_promotion_requested = self.selection.is_rollout_open
        return self._is_promotion_requested

    def pool_gains(self, reports: Sequence[pool.Gains]) -> dict[int, Gain]:
        """Return the gains for this node's report.

        The key of a *loss* is the id of a new log, and its points are the measured ones, however uncertain. It only
        keeps a node that lacks the replaced encoder from serving that log.
        """
        gain = self._durable.fitted.rollout_gains[0]
        points = min([gain.points, *(item.points for item in gain.list_tasks() if item.is_negative)])
        loss = Gain(gain.row_count, points=min(points, 0.0))
        losses = {self._log_ids[sensor]: loss for sensor in self.retained_log_ids}
        return pool.pool_gains(self.selection.gains | self.selection.final_gains | losses, reports)

    def pool_losses(self, reports: Sequence[pool.Gains]) -> dict[str, Gain]:
        """Return the neighbours' loss from each sensor's encoder."""
        return {sensor: pool.pool_neighbor_gains([log_id], reports) for sensor, log_id in self._log_ids.items()}

    def prepare_training(self, served: ServedLogs) -> Callable[[SharedRound], RoundCandidates]:
        """Return the function that fits a round's models. A slot that a failed commit has added is kept."""
        removed_ids = self._durable.fitted.frozen.keys() - self.selection.slots.keys()
        served = ServedLogs() if self._config.settings.encoder.rollout == "immediate" else served
        return partial(self.trainer.train_round, self.selection, removed_ids, served)

    def prepare_commit(
        self,
        fitted: RoundCandidates,
        mesh: MeshState,
        attested_sensors: Collection[str] = (),
        withdrawn_log_ids: Mapping[str, int] = {},
    ) -> dict[str, bytes | None]:
        """Choose the weights of `fitted`, and return the record changes.

        Other holders serve the configured encoders of `attested_sensors`, and attest a rollback from
        `withdrawn_log_ids`, which are by sensor. Together, those confirm a rollback in the files.
        """
        previous, pinned_model, observation = self.selection, self._durable.pinned_model, fitted.observation
        pin_record = self._durable.records.get(PINNED_RECORD)
        if self._withdrawn_sensors and all(name in attested_sensors for name in self.rollout_evidence):
            previous = self._confirm_rollback(previous, withdrawn_log_ids)
        self._is_request_committing = self.has_pending_request
        if self._requested_pin:
            pinned_round, pinned_model, pin_record = self._requested_pin[0] or (None, None, None)
            previous = structs.replace(previous, pinned_round=pinned_round)
        if is_promotion_requested := self._is_promotion_requested:
            previous = structs.replace(previous, is_promoted=previous.is_rollout_open)
        self._requested_pin, self._is_promotion_requested = None, False
        selection = select_mixture(previous, observation, mesh)
        if is_promotion_requested and not self._is_promotion_deferrable:
            selection = structs.replace(selection, is_promoted=False)
        verdict = evaluate_rollout(selection, observation, mesh)
        records = store_selection(fitted.records, selection) | ({PINNED_RECORD: pin_record} if pin_record else {})
        self._committing = _Choice(
            selection, records, pinned_model, fitted, verdict, self._score_mixture(selection, fitted)
        )
        return checkpoint.list_changes(self._durable.records, records)

    def prepare_pin_commit(
        self, restore_model: Callable[[Mapping[str, bytes]], ModelState | None]
    ) -> tuple[ModelState, dict[str, bytes | None]] | None:
        """Return the model and the record changes of a commit that adds only the requested pin to the durable one.

        Before the first job's commit, `restore_model` gives the selected model for the changed records. Without a
        model, the result is None and the request stays pending.
        """
        assert self._requested_pin is not None
        pinned_round, pinned_model, pin_record = self._requested_pin[0] or (None, None, None)
        selection = structs.replace(self.selection, pinned_round=pinned_round)
        records = {key: value for key, value in self._durable.records.items() if key != PINNED_RECORD}
        records = store_selection(records, selection) | ({PINNED_RECORD: pin_record} if pin_record else {})
        choice = self._durable._replace(selection=selection, records=records, pinned_model=pinned_model)
        is_in_memory = pinned_model is not None or choice.fitted.observation.digests
        if (model := self._get_chosen_model(choice) if is_in_memory else restore_model(records)) is None:
            return None
        self._committing, self._requested_pin, self._is_request_committing = choice, None, True
        return model, checkpoint.list_changes(self._durable.records, records)

    def _confirm_rollback(self, selection: Selection, withdrawn_log_ids: Mapping[str, int]) -> Selection:
        if (slot := self._replaced_slot) is None or selection.rollback_evidence is not None or selection.is_promoted:
            return selection
        log_ids = get_log_ids(slot.digests)
        if any(withdrawn_log_ids.get(name) != log_ids.get(name) for name in self._withdrawn_sensors):
            return selection
        replaced_sensors = [name for name in self.rollout_evidence if name in slot.digests]
        unproven_sensors = tuple(name for name in replaced_sensors if name not in self._withdrawn_sensors)
        return start_rollback(selection, self._own_digests, None, unproven_sensors)

    def finish_commit(self, is_durable: bool) -> None:
        """Take the outcome of the commit from `prepare_commit`."""
        self._is_request_committing = False
        if is_durable:
            if (sources := self._committing.selection.sources) != self.selection.sources:
                _logger.info("node %s selects the model: %s", self._config.id, " and ".join(sources))
            self._durable = self._committing

    def get_model(self) -> ModelState | None:
        """Return the model that the last commit names, or None if it has no head."""
        return self._get_chosen_model(self._durable)

    def has_prepared_model(self) -> bool:
        """Return whether the commit from `prepare_commit` names a model."""
        return self._get_chosen_model(self._committing) is not None

    @staticmethod
    def _get_chosen_model(choice: _Choice) -> ModelState | None:
        if choice.selection.pinned_round is not None:
            return choice.pinned_model
        frozen = {key: result.model for key, result in choice.fitted.frozen.items()}
        model = build_mixture(choice.selection, choice.fitted.current.model, frozen)
        return model if model.private else None

    def create_served_model(self, round_number: int, model: ModelState, is_log_in_sync: bool) -> ServedModel:
        """Describe `model`, which the commit of `round_number` names."""
        sources, pinned_round = self.selection.sources, self.selection.pinned_round
        score = compute_mean_score(self.get_task_scores().values()) if pinned_round is None else None
        earlier_models = tuple(
            EarlierModel(
                round=slot.round,
                source=Source.SHARED if slot.entry_ids else Source.RETAINED,
                weights={task: weights[ALL_SENSORS] for task, weights in slot.weights.items()},
            )
            for slot in self.selection.slots.values()
            if slot.has_weight and pinned_round is None
        )
        is_in_sync = is_log_in_sync and sources == (Source.SHARED,)
        private_sensors = checkpoint.list_private_sensors(self._durable.records, self._own_digests)
        return ServedModel(
            round_number, model, is_in_sync, score, pinned_round, sources, private_sensors, earlier_models
        )

    def get_task_scores(self) -> Mapping[str, TaskScore]:
        """Return the scores of the mixture that serves, or that would serve without the pin."""
        return self._durable.task_scores

    def get_mesh_gain(self) -> MeshGain | None:
        """Return the trained candidate's gain over training alone, which is 0 for LOCAL."""
        if (gain := self._durable.fitted.baseline_gain) is None:
            return None
        return MeshGain(points=gain.points * (self.selection.trained_source is Source.SHARED), margin=gain.margin)

    def get_rollout_status(self) -> RolloutStatus | None:
        """Return the progress of the open rollout, if there is one."""
        if (slot := self._replaced_slot) is None:
            return None
        gain, arrivals = self._durable.verdict.gain, self._durable.fitted.rollout_gains[1]
        return RolloutStatus(
            sensors=tuple(self.rollout_evidence),
            added_sensors=tuple(sensor for sensor in self.rollout_evidence if sensor not in slot.digests),
            previous_round=slot.round,
            gain=gain.points if gain.row_count else None,
            row_count=round(gain.row_count),
            arrival_gain=arrivals.points if arrivals.row_count else None,
            arrival_row_count=round(arrivals.row_count),
            score=compute_mean_score(self._durable.fitted.current.task_scores.values()),
            required_action=self._durable.verdict.required_action,
        )

    def _score_mixture(self, selection: Selection, fitted: RoundCandidates) -> dict[str, TaskScore]:
        scores = {}
        for name, task in get_tasks(self._config).items():
            slots = selection.slots.items()
            parts = [
                (fitted.frozen[key], slot.weights[name][ALL_SENSORS]) for key, slot in slots if name in slot.weights
            ]
            parts.append((fitted.current, 1 - sum(weight for _, weight in parts)))
            parts = sorted((part for part in parts if part[1] > 1e-6), key=lambda part: -part[1])
            rows = [(item.scored_rows[name], weight) for item, weight in parts if name in item.scored_rows]
            score = estimate_score(task, mix_scored_rows(rows)) if rows[1:] else parts[0][0].task_scores.get(name)
            if score:
                scores[name] = score
        return scores
