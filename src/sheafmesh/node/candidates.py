"""Fits a round's LOCAL and frozen models beside SHARED, and compares them. It runs on the worker thread."""

from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import partial
from math import inf
from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.data.identity_cache import IdentityCache
from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.comparison import compare_candidates, compute_task_errors, select_trained_source
from sheafmesh.mixture.pool import create_direction
from sheafmesh.mixture.records import decode_selection
from sheafmesh.mixture.selection import LARGE_LABEL_COUNT, Case, Observation, Origin, Selection, Slot, Source
from sheafmesh.mixture.stacking import ErrorModel
from sheafmesh.model.state import ModelState, TrainingResult
from sheafmesh.model.validation import ALL_SENSORS
from sheafmesh.node.definition import describe_model
from sheafmesh.node.external_record import LocalChoice
from sheafmesh.node.local_model import LocalModel, SharedRound, count_earned_updates
from sheafmesh.node.local_trial import LocalTrial, is_large_loss
from sheafmesh.node.replaced_logs import ReplacedLogs, ServedLogs
from sheafmesh.node.slots import SlotTable
from sheafmesh.node.validation_set import ValidationSet, list_validated_cases
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import SCORE_METRIC, find_labelled_rows, get_tasks

_FETCHED_SLOT_ID = 0
_MIN_MISSED_ROUND_COUNT = 6  # A holder that learns of a retraining this much later has been absent.


class RoundCandidates(NamedTuple):
    """The models that a round has fitted, and their records. `frozen` is by slot id.

    `baseline_gain` is SHARED's over training alone. `rollout_gains` are the current model's over the replaced one, on
    all scored rows and on the new samples among them. `local_reliability` is that of LOCAL's updates, once LOCAL has
    a significantly lower error than SHARED, and no significantly lower score. The labels then only look random, since
    the shared encoders have discarded what they depend on. The next three fields are from `ReplacedLogs`.
    `local_choice` belongs in the external record. `replayed_private` has the private parameters of the latest
    snapshot that has returned from the backup, in this round or before the node serves.
    """

    current: TrainingResult = TrainingResult(ModelState({}, {}), {}, None)
    frozen: Mapping[int, TrainingResult] = {}
    observation: Observation = Observation()
    records: Mapping[str, bytes] = {}
    baseline_gain: Comparison | None = None
    rollout_gains: tuple[Comparison, ...] = (Comparison(), Comparison())
    local_reliability: float = 0.0
    required_logs: Mapping[int, float] = {}
    is_fetching: bool = False
    tolerated_loss_points: float = 0.0
    local_choice: LocalChoice | None = None
    replayed_private: Mapping[str, FloatArray] = {}


class CandidateTrainer:
    """Starts from a checkpoint's converted `records`."""

    def __init__(self, config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]) -> None:
        self._config, self._tasks = config, get_tasks(config)
        self._definition = describe_model(config, digests)
        self._direction = create_direction(config.id)
        self._local = LocalModel(config, digests, records)
        self._trial = LocalTrial(decode_selection(records))
        self.slots = SlotTable(config, self._definition, records)
        self._replaced_logs = ReplacedLogs(config, digests)
        self._frozen: dict[int, TrainingResult] = {}
        self._baseline_gain: Comparison | None = None
        self._local_reliability = 0.0
        self._local_model: ModelState | None = None  # This round's, unless it stands in for a weak log.
        self._cache = IdentityCache()
        self._validation: ValidationSet | None = None
        self._awaits_local, self._awaited_round_count = False, 0
        self._lost_choice = LocalChoice(0)
        self._expiring_comparisons: dict[int, Comparison] = {}

    def recover_local_model(self, choice: LocalChoice, is_awaited: bool) -> None:
        """Retrain the lost LOCAL of `choice`. If it `is_awaited`, nothing may serve before it is trained."""
        self._local.lost_row_count, self._awaits_local, self._lost_choice = choice.row_count, is_awaited, choice

    def restore_retained_choice(self, choice: LocalChoice) -> None:
        """Take from the last commit's `choice` whether the model that a rollout replaces is a selected LOCAL."""
        is_replaced = self.slots.replaced is not None and self.slots.replaced.is_private
        self._replaced_logs.local_row_count = choice.retained_row_count or choice.row_count * is_replaced

    def set_validation_samples(self, batch: SampleBatch) -> None:
        """Score the candidates on `batch`."""
        self._validation = ValidationSet(self._config, batch, self._definition.digests)

    def train_round(
        self, selection: Selection, removed_ids: Collection[int], served: ServedLogs, shared: SharedRound
    ) -> RoundCandidates:
        """Fit the round's models. The last commit has chosen `selection`, and removed the slots `removed_ids`."""
        local_task_count = len(self._local.list_fitted_tasks())
        slots, logs = self.slots, self._replaced_logs
        slots.remove_slots(removed_ids)
        replaced_digests = slots.replaced.slot.digests if slots.replaced else None
        if self._validation and self._validation.set_replaced_digests(replaced_digests):
            self._frozen = {}
        expiring_ids = _list_expiring_snapshots(selection, shared)
        expiring_ids += [key for key, item in self._expiring_comparisons.items() if item.is_negative]
        source, current, records = self._train_current_model(selection, shared, bool(expiring_ids))
        may_retain_local = slots.replaced and (slots.replaced.is_private or slots.replaced.slot.is_fetched)
        if shared.is_serving and not may_retain_local:
            logs.local_row_count = 0
        if slots.replaced:
            logs.update_encoders(slots.replaced, served, shared)
        elif fetched := logs.fetch_model(_FETCHED_SLOT_ID, served, shared, partial(self._is_worse, current)):
            slots.models[_FETCHED_SLOT_ID] = fetched
        is_retraining = source is Source.LOCAL and self._local.is_retraining
        has_added_task = source is Source.LOCAL and 0 < local_task_count < len(self._local.list_fitted_tasks())
        freezable = replace(current.model, private={}) if is_retraining else current.model
        slots.update_slots(selection, source, freezable, shared, has_added_task, current.embeddings)
        if (
            source is Source.SHARED
            and self._local_model
            and expiring_ids
            and slots.models.keys().isdisjoint(expiring_ids)
        ):
            slots.freeze_local_model(self._local_model, shared)
        # New encoders may be too untrained to estimate a change of the site.
        site, frozen, gains = None if slots.replaced else current.site, {}, RoundCandidates().rollout_gains
        replayed_private: Mapping[str, FloatArray] = {}
        for key, model in sorted(slots.models.items(), key=lambda item: item[1] is not slots.replaced):
            if is_replayed := model.needs_replay:
                model.replay_steps(shared, site, replayed_private)
            is_refitted = model.fit_heads(shared, site) or key not in self._frozen
            # A catch-up may pass the snapshots' entries in different rounds, and reach the head in a further one.
            if is_replayed or (model.slot.restored_label_count and model.slot.entry_ids and not shared.is_serving):
                replayed_private = model.result.model.private
            frozen[key] = self._apply_validation(model.result) if is_refitted else self._frozen[key]
            records |= model.records
            if model is slots.replaced:
                site = model.result.site
                gains = tuple(compare_candidates(self._tasks, current, frozen[key], flag) for flag in (False, True))
        self._frozen = frozen
        observation = self._create_observation(source, current, shared, gains[0])
        self._expiring_comparisons = _get_expiring_comparisons(observation, shared)
        return RoundCandidates(
            current,
            frozen,
            observation,
            records,
            self._baseline_gain,
            gains,
            self._local_reliability,
            logs.required_logs,
            logs.is_fetching,
            logs.tolerated_loss_points,
            self._describe_local_choice(source, current, shared),
            {} if slots.replaced else replayed_private,
        )

    def _describe_local_choice(
        self, source: Source, current: TrainingResult, shared: SharedRound
    ) -> LocalChoice | None:
        retained_row_count = self._replaced_logs.local_row_count
        if self._local.lost_row_count:
            return self._lost_choice._replace(retained_row_count=retained_row_count)
        is_selected_by_score = source is Source.LOCAL and not self._local.required_evidence
        if is_selected_by_score:
            return LocalChoice(len(shared.buffer.samples), False, _get_task_points(current), retained_row_count)
        return LocalChoice(0, retained_row_count=retained_row_count) if retained_row_count else None

    def _compare_models(self, key: Source | int, first: TrainingResult, second: TrainingResult) -> Comparison:
        compare_models = partial(compare_candidates, self._tasks, first, second)
        return self._cache.get_result(key, (first.scored_rows, second.scored_rows), compare_models)

    def _is_worse(self, current: TrainingResult, other: TrainingResult) -> bool:
        return compare_candidates(self._tasks, current, self._apply_validation(other)).points < 0

    def _train_current_model(
        self, selection: Selection, shared: SharedRound, has_expiring_slot: bool
    ) -> tuple[Source, TrainingResult, dict[str, bytes]]:
        """Return the choice of SHARED or LOCAL, that model, and the records of LOCAL if it must survive a restart."""
        result, was_log_weaker = self._apply_validation(shared.result), bool(self._local.required_evidence)
        previous = Source.LOCAL if self._awaits_local else selection.trained_source
        is_chosen, is_scored = previous is Source.LOCAL, bool(result.task_scores)
        is_trial = self._trial.start_round(shared, result) and not (self.slots.replaced or self._local.lost_row_count)
        is_urgent = is_trial or has_expiring_slot
        if is_trial and shared.is_serving and not has_expiring_slot and shared.is_machine_busy():
            # All nodes of a new fleet have their trial at once, so each takes one update a round, as if it were late.
            shared = shared._replace(is_late=lambda: True)
        previous_update_count = self._local.update_count
        local = self._local.train_round(shared, is_chosen, is_scored, is_urgent)
        self._local_model = local.model if local and not self._local.required_evidence else None
        if not local:
            return Source.SHARED, result, {}
        local, is_log_weaker = self._apply_validation(local), bool(self._local.required_evidence)
        gain = self._compare_models(Source.LOCAL, result, local)
        source = select_trained_source(previous, gain, is_log_weaker, was_log_weaker)
        is_idle = not (is_chosen or is_log_weaker or self._expiring_comparisons)
        is_early_trial, has_trial_ended = is_trial and self._trial.is_early, False
        if is_trial and not is_log_weaker:
            added_update_count = self._local.update_count - previous_update_count
            has_trial_ended = self._trial.record_round(len(shared.buffer.samples), added_update_count, gain)
        if is_early_trial and is_idle and not is_large_loss(gain, has_trial_ended and source is Source.LOCAL):
            if has_trial_ended:
                self._local.resume_wait(keeps_encoders=source is Source.LOCAL)
            return Source.SHARED, result, {}
        self._baseline_gain = gain if self._local.is_baseline and gain.row_count else None
        if self._local_reliability or (gain.points < gain.margin and gain.error_gain < -gain.error_margin):
            self._local_reliability = local.reliability
        if is_idle and source is Source.LOCAL and self._trails_snapshots(selection, result, gain):
            source = Source.SHARED
        is_relearning = any(log.is_relearning for log in shared.plan.evidence.values())
        if (has_expiring_slot or self._expiring_comparisons) and is_relearning and not is_log_weaker:
            source = previous  # The slot still serves, and a switch would displace the other one.
        if self._awaits_local:
            # New samples do not extend the wait. Failing steps give no update, so a round also counts as one.
            self._awaited_round_count += bool(local.model.private)
            update_count = max(self._awaited_round_count, self._local.update_count)
            required_count = count_earned_updates(min(len(shared.buffer.samples), self._local.lost_row_count))
            self._awaits_local = self._local.is_recovering and update_count < required_count
            self._awaits_local &= not _has_regained_scores(local, self._lost_choice)
            source = Source.LOCAL if self._awaits_local else source
        records = self._local.encode_records(local) if is_log_weaker or source is Source.LOCAL else {}
        return source, local if source is Source.LOCAL else result, records

    def _trails_snapshots(self, selection: Selection, shared: TrainingResult, gain: Comparison) -> bool:
        """Return whether LOCAL, over which `shared` has `gain`, scores less than `shared` and its weighted snapshots.

        Weights follow the squared error, in which a LOCAL with a few updates can displace a more accurate snapshot.
        Only the tasks count in which LOCAL leads significantly, unless it leads only in their mean.
        """
        tasks = [name for name, item in gain.tasks.items() if item.points < -item.margin] or [*gain.tasks]
        lead_points = -sum(gain.tasks[name].points for name in tasks)
        for key, slot in selection.slots.items():
            if slot.origin.is_snapshot and key in self._frozen and key in self.slots.models:
                scores = _get_task_points(self._frozen[key]), _get_task_points(shared)
                for name in set(tasks).intersection(slot.weights, *scores):
                    lead_points -= slot.weights[name][ALL_SENSORS] * (scores[0][name] - scores[1][name])
        return lead_points < 0

    def _create_observation(
        self, source: Source, current: TrainingResult, shared: SharedRound, rollout_gain: Comparison
    ) -> Observation:
        task_slot_ids, errors, replaced = {}, dict[Case, ErrorModel](), self.slots.replaced
        for task in self._tasks:
            fitted = {key: result for key, result in self._frozen.items() if task in result.model.private}
            if not fitted:
                continue
            base = current if task in current.model.private else next(iter(fitted.values()))
            # A user's task may derive its number of targets from the labels.
            target_count = len(base.model.private[task])
            keys = [key for key, result in fitted.items() if len(result.model.private[task]) == target_count]
            residuals = [result.residuals.get(task, {}) for result in (base, *(fitted[key] for key in keys))]
            task_slot_ids[task] = keys
            task_errors = self._cache.get_result((ErrorModel, task), residuals, partial(compute_task_errors, residuals))
            errors |= {(task, subset): item for subset, item in task_errors.items()}
        added_sensors = set(self._config.sensors).difference(replaced.config.sensors) if replaced else ()
        comparisons = {
            key: rollout_gain if model is replaced else self._compare_models(index, current, self._frozen[key])
            for index, (key, model) in enumerate(self.slots.models.items())
            if model.slot.is_retained(source)
        }
        counts = [item.expected if item.expected < inf else item.learned for item in shared.plan.evidence.values()]
        labels = shared.buffer.samples.labels
        return Observation(
            trained_source=source,
            digests=self._definition.digests,
            evidence={sensor: round(item.learned) for sensor, item in shared.plan.evidence.items()},
            stored_weight=sum(item.stored_weight for item in shared.plan.evidence.values()),
            expected_evidence=sum(counts) / max(1, len(counts)),
            snapshot_age=self.slots.snapshot_age,
            withdrawn_count=self.slots.withdrawn_count,
            pending_slots={item.slot.round: item.slot.withdrawn_count or 0 for item in self.slots.pending},
            slots={key: model.slot for key, model in self.slots.models.items()},
            task_slot_ids=task_slot_ids,
            errors=errors,
            comparisons=comparisons,
            direction=self._direction,
            current_tasks=tuple(task for task in self._tasks if task in current.model.private),
            has_readings=bool(current.model.private) and all(map(shared.buffer.count_distinct_samples, added_sensors)),
            validated_cases=frozenset(list_validated_cases(current)),
            label_counts={task: _count_varying_labels(rows) for task, rows in labels.items()},
            baseline_gain=self._baseline_gain or Comparison(),
            awaits_local=self._awaits_local,
            trial_row_count=self._trial.row_count,
            has_early_trial=self._trial.is_early,
        )

    def _apply_validation(self, result: TrainingResult) -> TrainingResult:
        return self._validation.score_result(result) if self._validation else result


def _get_task_points(result: TrainingResult) -> dict[str, float]:
    return {task: score.metrics[SCORE_METRIC] for task, score in result.task_scores.items()}


def _has_regained_scores(local: TrainingResult, lost: LocalChoice) -> bool:
    """Return whether the lower bound of each task's score has reached the score of the `lost` LOCAL."""
    bounds = {task: score.metrics[SCORE_METRIC] - score.margin for task, score in local.task_scores.items()}
    return bool(lost.task_points) and all(bounds.get(task, -inf) >= points for task, points in lost.task_points.items())


def _count_varying_labels(labels: FloatArray) -> int:
    """Return the number of labelled rows, or 0 if all are equal, since any encoder then predicts them."""
    rows = labels[find_labelled_rows(labels)]
    return len(rows) if len(rows) and (np.fmax.reduce(rows) > np.fmin.reduce(rows)).any() else 0


def _list_expiring_snapshots(selection: Selection, shared: SharedRound) -> list[int]:
    """Return the weighted snapshots of a node with many labels that leave once a retrained log has relearned.

    They offset what the log memorises, and its later snapshots cannot. So LOCAL must be ready to take their place.
    """
    logs = shared.plan.evidence.items()
    if selection.is_rollout_open or any(log.is_budget_spent and log.is_relearning_incomplete for _, log in logs):
        return []
    return [
        key
        for key, slot in selection.slots.items()
        if slot.origin.is_snapshot and slot.has_weight and slot.label_count >= LARGE_LABEL_COUNT
        if not slot.is_overdue
        if any(slot.unlearning_ids.get(sensor, log.unlearning_id) != log.unlearning_id for sensor, log in logs)
    ]


def _get_expiring_comparisons(observation: Observation, shared: SharedRound) -> dict[int, Comparison]:
    """Return the comparisons with the slots from before a retraining that the node has missed.

    Those have learned deleted labels, and leave soon. The log may never regain their score, so LOCAL must be ready.
    """

    def is_expiring(slot: Slot) -> bool:
        return slot.origin is not Origin.ROLLOUT and any(
            slot.unlearning_ids.get(sensor, log.unlearning_id) != log.unlearning_id
            and slot.round >= log.unlearning_id + _MIN_MISSED_ROUND_COUNT
            and log.is_relearning
            for sensor, log in shared.plan.evidence.items()
        )

    return {key: item for key, item in observation.comparisons.items() if is_expiring(observation.slots[key])}
