"""One round of local training: propose a change to each encoder, and refit the heads on the served encoders."""

from collections.abc import Collection, Mapping, Set
from dataclasses import replace
from functools import partial
from operator import attrgetter

import numpy as np
import torch
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.data.scene_counts import SceneCounter
from sheafmesh.data.scene_weights import find_surplus_readings
from sheafmesh.data.stage import get_state_key
from sheafmesh.data.unit_conversion import UNIT_KEY_PREFIX, encode_factor
from sheafmesh.model.embeddings import (
    EmbeddingCache,
    PassUrgency,
    add_sensor_rows,
    remove_outdated_labels,
    select_head_rows,
)
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.fitting import create_initial_fusion, fit_input_stages
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.head_trainer import HeadResult, HeadTrainer
from sheafmesh.model.heads import HeadCoupler
from sheafmesh.model.kernel_head import STEPPED, KernelContext, get_kernel_prefix, has_kernel_head, list_kernel_sensors
from sheafmesh.model.kernel_schedule import KernelSchedule
from sheafmesh.model.parameters import LIMITS, SCALES
from sheafmesh.model.pending_fit import (
    EntryIds,
    PendingFit,
    TaskRows,
    add_fitted_weights,
    is_copied,
    select_task_keys,
)
from sheafmesh.model.progress import HeadProgress, compute_scheduled_rate
from sheafmesh.model.recall_head import fit_recall_head
from sheafmesh.model.reservoir import RequestReservoir
from sheafmesh.model.reuse import REFIT_TOLERANCE, FittedHeads, RecordingCoupler, renumber_rows
from sheafmesh.model.rows import SensorRows, TrainingSet
from sheafmesh.model.scheduling import NominalScheduler, Scheduler
from sheafmesh.model.state import (
    EncoderUpdate,
    ModelState,
    RowIndices,
    TrainingPlan,
    TrainingResult,
    UpdatePlan,
    UpdateVerdict,
)
from sheafmesh.model.statistics import limit_statistics
from sheafmesh.model.stepped import (
    SteppedEmbeddings,
    average_steps,
    has_stepped_weights,
    measure_movement,
    measure_statistics,
    needs_steps,
)
from sheafmesh.model.steps import LocalOptimizer, scale_step_count
from sheafmesh.model.verification import MAX_UNVERIFIED_RATE, UpdateVerifier
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.features import TaskFeatures

# In `ModelState.private`. The stepped weights start anew if labels were withdrawn, also while the node was stopped.
WITHDRAWALS_KEY = "rows/withdrawals"
_NO_DELTA = np.zeros(0, np.float32)


def has_new_withdrawals(private: Mapping[str, FloatArray], buffer: SampleBuffer) -> bool:
    """Return whether samples have been deleted or relabelled since `private` was fitted."""
    return WITHDRAWALS_KEY in private and not np.array_equal(private[WITHDRAWALS_KEY], _encode_withdrawals(buffer))


def _create_zeros(weights: FloatArray) -> FloatArray:
    """Unlike `np.zeros_like`, it writes to no page."""
    return np.zeros(len(weights), np.float32)


def _encode_withdrawals(buffer: SampleBuffer) -> FloatArray:
    return np.array([buffer.withdrawn_row_count % 2**24], np.float32)


class Trainer:
    """Holds a node's samples and what it has computed from them. Nothing in it needs to survive a restart.

    Without a `scheduler`, it uses no thread and no clock. `buffer` is another trainer's, with at least these sensors.
    `training_set` is that of the latest round, or None if that had no samples. `embeddings` are from the result of
    a trainer with the same encoders' definition.
    """

    def __init__(
        self,
        config: NodeConfig,
        seed: int,
        scheduler: Scheduler | None = None,
        buffer: SampleBuffer | None = None,
        embeddings: EmbeddingCache | None = None,
    ) -> None:
        self._config = config
        self._scheduler = scheduler or NominalScheduler(config.fleet.round_seconds)
        self.buffer = buffer or SampleBuffer(config)
        self._head_trainer = HeadTrainer(config)
        self._rng = np.random.default_rng(seed)
        self.reservoir = RequestReservoir(config)
        self._optimizer = LocalOptimizer(self._rng, self.reservoir)
        self._verifier = UpdateVerifier(seed, scheduler)
        self._embeddings = embeddings.copy_rows() if embeddings else EmbeddingCache(config)
        self._fitted_embeddings = embeddings
        self._stepped = SteppedEmbeddings(config)
        self._sensors: dict[str, SensorRows] = {}
        self._scene_counter = SceneCounter()
        self._surplus: dict[str, NDArray[np.bool_]] = {}
        self._head_rows: dict[str, RowIndices] = {}
        self.training_set: TrainingSet | None = None
        self._loaded_samples: SampleBatch | None = None
        self._input_states: dict[str, FloatArray] = {}
        self._unit_factors: dict[LocatedChange, float] = {}
        self._stepped_sensors: list[str] = []  # Those of the latest updates.
        self._stepped_withdrawn_counts: dict[str, int] = {}  # At each sensor's latest delta.
        self._fusion = create_initial_fusion(config)  # After the latest round's steps.
        self._novelty = 0.0  # Since the latest updates.
        self._last_fit: FittedHeads | None = None
        self._pending_fit: PendingFit | None = None
        self._kernel_schedule = KernelSchedule()
        self._unfitted_fusion: FloatArray | None = None  # After the steps of the rounds that kept `_last_fit`.

    def add_samples(self, batch: SampleBatch) -> None:
        """Add samples for the following rounds."""
        self.buffer.add_samples(batch)
        if batch.is_replacement:
            self.reservoir.clear_rows()

    def share_inputs(self, other: "Trainer") -> None:
        """Use the inputs that `other` has prepared in its round on the same buffer, with their frozen features."""
        self._follow_unit_conversions()
        self._sensors, self._input_states = other._sensors, other._input_states
        self._loaded_samples, self._surplus = other._loaded_samples, {}

    def release_outdated_samples(self) -> None:
        """In a round without `train_round`, let go of samples that the buffer has replaced, unless steps need them."""
        is_outdated = self._loaded_samples is not None and self._loaded_samples is not self.buffer.samples
        if is_outdated and not self._optimizer.has_remaining_steps:
            self._sensors = {sensor: rows.remove_readings() for sensor, rows in self._sensors.items()}
            self._loaded_samples = self.training_set = None
            self._optimizer.release_samples()
            self._head_trainer.release_readings()

    @property
    def has_pending_fit(self) -> bool:
        """Whether the latest round has kept earlier heads, and the next continues a fit on the rows of its start."""
        return self._pending_fit is not None

    @property
    def has_sufficient_embeddings(self) -> bool:
        """Whether no time limit has cut the embedding passes of the latest fit short."""
        return self._embeddings.is_sufficient and self._stepped.is_sufficient

    def count_scenes(self, task: str, rows: slice) -> float:
        """Return the number of distinct scenes in a slice of the rows on which this round fits the task's head."""
        return self._scene_counter.count_slice(self.buffer.get_rows(), task, self._head_rows[task], rows)

    def is_late(self) -> bool:
        """Return whether the job has passed `optional_fit_deadline_rounds`, or keeps a log's step waiting."""
        return self._scheduler.get_time() > LIMITS.optional_fit_deadline_rounds or self._scheduler.is_job_awaited()

    def is_user_code_slow(self) -> bool:
        """Return `EmbeddingCache.is_user_code_slow`, which the encoders' counted cost may not show."""
        return self._embeddings.is_user_code_slow()

    def has_exceeded_round(self) -> bool:
        """Return whether the job has taken longer than a round."""
        return self._scheduler.get_time() > 1

    def train_round(
        self,
        encoders: Mapping[str, FloatArray],
        private: Mapping[str, FloatArray],
        coupler: HeadCoupler | None,
        plan: TrainingPlan | None = None,
        is_serving: bool = True,
        may_defer_fit: bool = False,
    ) -> TrainingResult:
        """Fit heads for `encoders`, given the previous round's `private` parameters, which may be empty.

        The updates are changes to `plan.encoders`, or to `encoders` for a sensor that is not in it. A sensor has none
        if no series of steps has ended since the last round. Only a node that `is_serving` reuses heads. If it
        `may_defer_fit`, a round whose passes take too long keeps the heads of `private` (`pending_fit.py`).
        """
        config, buffer, plan = self._config, self.buffer, plan or TrainingPlan()
        if not len(buffer.samples):
            self.training_set = self._pending_fit = None
            return TrainingResult(ModelState(encoders, {}), self._create_empty_updates(encoders), None)
        torch.default_generator.manual_seed(int(self._rng.integers(2**63)))
        self._scheduler.start_job()
        label_count = min((item.learned for item in plan.evidence.values()), default=0)
        movement = 1.0 if has_new_withdrawals(private, buffer) else measure_movement(private, encoders, label_count)
        is_idle = plan.is_converged and buffer.samples is self._loaded_samples and movement < 1
        fitted_private = self._load_samples(private) | {WITHDRAWALS_KEY: _encode_withdrawals(buffer)}
        current_rows = remove_outdated_labels(get_tasks(config), self._sensors, buffer.get_rows())
        corrected, indices = self._head_trainer.start_round(current_rows, private, movement)
        progress = self._head_trainer.progress
        if has_new_withdrawals(private, buffer):  # The next round may withdraw more, so this one's scale must be right.
            progress = progress.restore_unexplained_fraction(private)
        if plan.keeps_tuning and progress.tuning_step_count is None:
            progress = progress._replace(tuning_step_count=1)
        training_set, unthinned_sensors = self._create_training_set(corrected, indices, plan)
        self.training_set, start_weights = training_set, {**encoders, **plan.encoders}
        fusion = private.get(FUSION_KEY, create_initial_fusion(config))
        if self._unfitted_fusion is not None and self._last_fit and private is self._last_fit.private:
            fusion = self._unfitted_fusion
        fixed_sensors = frozenset() if plan.is_frozen or needs_steps(private, encoders) else plan.unneeded_sensors
        if not (plan.is_frozen or is_idle):
            step_count = (
                scale_step_count(plan.step_count, len(indices)) if plan.has_outer_optimizer else plan.step_count
            )
            fusion = self._take_steps(start_weights, fusion, training_set, step_count, fixed_sensors)
        self._fusion = fusion
        entry_ids = {sensor: position.entry_id for sensor, position in plan.positions.items()}
        urgency = self._choose_urgency(private, plan) if may_defer_fit else PassUrgency.REQUIRED
        if self._fitted_embeddings and not self._last_fit and has_new_withdrawals(private, buffer):
            urgency = PassUrgency.IMMEDIATE  # As without a reload: the earlier rows stand in for those that it misses.
        self._pending_fit = self._pending_fit if urgency is PassUrgency.DEFERRABLE else None
        if is_serving and plan.site is None and (fitted := self._reuse_heads(encoders, private, coupler)):
            deltas, verdicts = self._take_deltas(training_set, start_weights, plan)
            self._unfitted_fusion = fusion
            if self._last_fit and not is_copied(encoders):
                self._last_fit = self._last_fit._replace(encoders=encoders, entry_ids=entry_ids)
        else:
            rows = buffer.get_rows()
            fit = self._pending_fit or self._start_fit(encoders, entry_ids, progress, private, plan)
            # The rows that arrived in an earlier round of the fit still count as new.
            progress = fit.progress = max(progress, fit.progress, key=attrgetter("rate"))
            task_rows, subset_rows = fit.locate_rows(rows.keys)
            subset_features = self._embeddings.compute_task_features(
                self._sensors, subset_rows, fit.encoders, fusion, self._scheduler, urgency
            )
            if progress.rate > MAX_UNVERIFIED_RATE and has_stepped_weights(private):
                self._verifier.cancel_skips()
            deltas, verdicts = self._take_deltas(training_set, start_weights, plan)
            unused_sensors = [
                name for name in self._sensors if not training_set.find_trainable_rows(name)[indices].any()
            ]
            rejected_sensors = [name for name, verdict in verdicts.items() if verdict is not UpdateVerdict.ACCEPTED]
            fit.average = average_steps(
                {**private, **fit.average}, encoders, start_weights, deltas, progress, unused_sensors, rejected_sensors
            )
            fit.average = measure_statistics(fit.average, training_set) if deltas else fit.average
            stepped_features = self._compute_stepped_features(fit, task_rows, fusion, urgency, private)
            if stepped_features is None:
                private, fitted = self._keep_last_fit(encoders)
                self._pending_fit, self._unfitted_fusion = fit, fusion
            else:
                task_features = {
                    task: features.select_rows(is_head_row)
                    for task, features in subset_features.items()
                    if (is_head_row := np.isin(features.rows, task_rows[task])).any()
                }
                self._head_rows = {task: features.rows for task, features in task_features.items()}
                self._head_trainer.progress = self._head_trainer.progress._replace(age_rounds=progress.age_rounds)
                recorder = RecordingCoupler(coupler) if coupler else None
                tuning_step_count = self._kernel_schedule.get_step_count(progress)
                context = KernelContext({**private, **self._input_states}, tuning_step_count, label_count)
                fitted = self._head_trainer.fit_heads(
                    task_features, stepped_features, subset_features, recorder, context, fusion, plan.site
                )
                if any(list_kernel_sensors(get_kernel_prefix(name, STEPPED), fitted.heads) for name in config.tasks):
                    fitted_private |= fit.stepped_weights or {}
                for name, features in task_features.items():
                    labels, counts = corrected.labels[name][features.rows], current_rows.copy_counts[features.rows]
                    fitted_private |= fit_recall_head(
                        get_tasks(config)[name], name, config.sensors, features, labels, counts
                    )
                if fitted.heads:
                    fitted_private |= {FUSION_KEY: fusion, **fitted.heads}
                    private = add_fitted_weights(fitted_private, fit.encoders, encoders)
                self._last_fit = FittedHeads(
                    private, fitted, rows.remove_readings(), recorder, fit.encoders, fit.entry_ids
                )
                is_reusable = self._embeddings.is_slow() and not self._unit_factors
                self._fitted_embeddings = self._embeddings.copy_rows() if is_reusable else None
                self._pending_fit = self._unfitted_fusion = None
        novelty = self._novelty + fitted.novelty
        self._novelty = 0.0 if deltas or fixed_sensors else novelty
        if is_idle:  # The logs' surveys still need the labels.
            deltas = {sensor: _create_zeros(encoders[sensor]) for sensor in self._stepped_sensors}
        deltas |= {
            name: _NO_DELTA for name in sorted(fixed_sensors - deltas.keys()) if buffer.count_distinct_samples(name)
        }
        self._stepped_sensors = list(deltas) or self._stepped_sensors
        unmoved = {name: _create_zeros(encoders[name]) for name in self._list_unreported_sensors(deltas, plan)}
        deltas |= {sensor: delta for sensor, delta in unmoved.items() if buffer.count_distinct_samples(sensor)}
        updates = {
            sensor: EncoderUpdate(
                delta,
                buffer.count_distinct_samples(sensor),
                fitted.reliability,
                buffer.compute_fingerprint(sensor),
                0.0 if sensor in unthinned_sensors else training_set.compute_trained_fraction(sensor),
                buffer.count_withdrawn_samples(sensor),
                buffer.get_reading_set(sensor),
                novelty=novelty,
                verdict=verdicts.get(sensor, UpdateVerdict.ACCEPTED),
                is_descending=len(delta) > 0 and self._verifier.take_descent(sensor),
            )
            for sensor, delta in deltas.items()
        }
        for sensor in sorted(updates.keys() & plan.good_weights.keys()):
            if (good_weights := plan.good_weights[sensor]) is not None:
                newest_weights = plan.newest_weights.get(sensor, encoders[sensor])
                updates[sensor] = self._verifier.compare_weights(
                    updates[sensor], training_set, sensor, newest_weights, good_weights
                )
        kept = self._last_fit if self._last_fit and not is_copied(encoders) else None
        return TrainingResult(
            ModelState(kept.encoders if kept else encoders, private),
            self._create_empty_updates(unmoved) | updates,
            fitted.held_out_score,
            fitted.task_scores,
            sum(rows.failures.finish_round() for rows in self._sensors.values()),
            fitted.scored_rows,
            fitted.residuals,
            fitted.site,
            reliability=fitted.reliability,
            failed_step_count=self._optimizer.take_failed_step_count(),
            kept_entry_ids=kept.entry_ids if kept and kept.entry_ids != entry_ids else {},
            embeddings=self._fitted_embeddings,
        )

    def _take_steps(
        self,
        weights: Mapping[str, FloatArray],
        fusion: FloatArray,
        samples: TrainingSet,
        step_count: int,
        fixed_sensors: Set[str],
    ) -> FloatArray:
        """Take the steps that fit before the deadline, and return the fusion after them. One sensor has no fusion."""
        if len(weights) == 1 and fixed_sensors and not self._optimizer.has_remaining_steps:
            return fusion
        step_count, step_scales = self._scheduler.limit_step_count(step_count), self._verifier.get_step_scales()
        self._optimizer.start_round(weights, fusion, samples, step_count, step_scales, fixed_sensors)
        self._scheduler.run_steps(self._optimizer.take_step)
        return self._optimizer.fusion

    def _choose_urgency(self, private: Mapping[str, FloatArray], plan: TrainingPlan) -> PassUrgency:
        """A fit can wait if `private` is this trainer's last one, and may go on serving."""
        last, pending = self._last_fit, self._pending_fit
        if not (last and last.result.heads and private is last.private):
            return PassUrgency.REQUIRED
        if has_new_withdrawals(private, self.buffer):
            return PassUrgency.IMMEDIATE
        has_left_branch = bool(plan.retired_logs) or any(log.has_lost_fork for log in plan.evidence.values())
        has_left_branch |= any(position.restored_index is not None for position in plan.positions.values())
        has_lost_rows = pending is not None and not pending.has_most_rows(self.buffer.get_rows().keys)
        has_weights = plan.stores_weights or is_copied(last.encoders)
        has_weights = has_weights or all(
            sensor in plan.positions
            and sensor in fit.entry_ids
            and plan.positions[sensor].can_serve(fit.entry_ids[sensor])
            for fit in (last, pending or last)
            for sensor in last.encoders
        )
        return PassUrgency.REQUIRED if has_left_branch or has_lost_rows or not has_weights else PassUrgency.DEFERRABLE

    def _start_fit(
        self,
        encoders: Mapping[str, FloatArray],
        entry_ids: EntryIds,
        progress: HeadProgress,
        private: Mapping[str, FloatArray],
        plan: TrainingPlan,
    ) -> PendingFit:
        rows, schedule = self.buffer.get_rows(), self._kernel_schedule
        average = schedule.average if self._last_fit and private is self._last_fit.private else {}
        schedule.start_fit(progress, len(rows.keys), is_frozen=plan.is_frozen and plan.site is not None)
        tasks = get_tasks(self._config)
        task_rows = select_head_rows(tasks, self._sensors, rows.samples.labels, rows.repeat_ranks, rows.sequences)
        subset_rows = add_sensor_rows(tasks, self._sensors, rows, task_rows)
        head_keys, subset_keys = select_task_keys(task_rows, rows.keys), select_task_keys(subset_rows, rows.keys)
        return PendingFit(encoders, head_keys, subset_keys, progress, average, entry_ids)

    def _keep_last_fit(self, encoders: Mapping[str, FloatArray]) -> tuple[Mapping[str, FloatArray], HeadResult]:
        """Return the private parameters and the result of a round that defers its fit."""
        last = self._last_fit
        assert last is not None
        private = add_fitted_weights(last.private, last.encoders, encoders)
        self._last_fit = last._replace(private=private)
        return private, self._head_trainer.skip_fit(renumber_rows(last.result, last.rows, self.buffer.get_rows()))

    def _compute_stepped_features(
        self,
        fit: PendingFit,
        task_rows: TaskRows,
        fusion: FloatArray,
        urgency: PassUrgency,
        private: Mapping[str, FloatArray],
    ) -> dict[str, TaskFeatures] | None:
        """Return the features under the stepped weights, or None if `fit` continues in the next round."""
        may_wait = urgency is PassUrgency.DEFERRABLE
        if may_wait and not self._embeddings.is_sufficient:
            return None
        if fit.stepped_weights is None:
            fit.stepped_weights = self._kernel_schedule.select_stepped_weights(fit.average, private)
        features = self._stepped.compute_task_features(
            self._sensors,
            task_rows,
            fit.stepped_weights,
            fusion,
            self._scheduler,
            urgency,
            has_stepped_weights(private),
        )
        return None if may_wait and not self._stepped.is_sufficient else features

    def train_updates(self, plan: UpdatePlan) -> dict[str, EncoderUpdate]:
        """Return the updates of `plan`. There are none while a series of steps is unfinished, or if this one is."""
        if (samples := self.training_set) is None or self._optimizer.has_remaining_steps:
            return {}
        torch.default_generator.manual_seed(int(self._rng.integers(2**63)))
        self._scheduler.start_job()
        step_count = scale_step_count(plan.step_count, len(samples.indices))
        fixed_sensors = plan.encoders.keys() - plan.last_updates.keys()
        self._take_steps(plan.encoders, self._fusion, samples, step_count, fixed_sensors)
        verified_plan = TrainingPlan(good_weights=dict.fromkeys(plan.last_updates))
        deltas, verdicts = self._take_deltas(samples, plan.encoders, verified_plan)
        return {
            sensor: replace(
                plan.last_updates[sensor],
                delta=deltas[sensor],
                verdict=verdict,
                is_descending=self._verifier.take_descent(sensor),
            )
            for sensor, verdict in verdicts.items()
        }

    def _take_deltas(
        self, samples: TrainingSet, start_weights: Mapping[str, FloatArray], plan: TrainingPlan
    ) -> tuple[dict[str, FloatArray], dict[str, UpdateVerdict]]:
        """Return the deltas of the finished steps, and the verdicts on those of the sensors in `plan.good_weights`."""
        deltas, max_norm = self._optimizer.take_deltas(), self._optimizer.max_delta_norm
        recompute = partial(self._optimizer.recompute_gradients, start_weights, samples)
        for sensor in deltas.keys() & plan.positions.keys() if plan.has_peers else ():
            if plan.positions[sensor].entry_id[2] >= SCALES.settling_entry_count:
                weight_map = get_prototype(self._config.fleet, sensor).weight_map
                limit_statistics(weight_map, start_weights[sensor], deltas[sensor])
        return deltas, {
            name: self._verifier.verify_delta(deltas[name], samples, name, start_weights[name], max_norm, recompute)
            for name in sorted(deltas.keys() & plan.good_weights.keys())
        }

    def _reuse_heads(
        self, encoders: Mapping[str, FloatArray], private: Mapping[str, FloatArray], coupler: HeadCoupler | None
    ) -> HeadResult | None:
        """Return this round's result with the heads of `private`, or None if they need a refit (`reuse.py`)."""
        last = self._last_fit
        if not (last and last.result.heads and private is last.private):
            return None
        if self._pending_fit or self.buffer.get_rows().keys is not last.rows.keys:
            return None
        rate = compute_scheduled_rate(self._head_trainer.progress.age_rounds)
        is_settled = not has_kernel_head(private) or rate < REFIT_TOLERANCE
        is_pull_same = bool(coupler) == bool(last.coupler) and not (last.coupler and last.coupler.has_pull_changed)
        if not (is_settled and is_pull_same) or self._head_trainer.needs_fit():
            return None
        if not self._embeddings.measure_change(self._sensors, encoders) < REFIT_TOLERANCE:
            return None
        if coupler and last.coupler:
            last.coupler.repeat_calls(coupler)
        return self._head_trainer.skip_fit(last.result)

    def _create_training_set(
        self, samples: SampleBatch, indices: RowIndices, plan: TrainingPlan
    ) -> tuple[TrainingSet, list[str]]:
        """Leave the surplus repeats of a scene out of steps whose result may reach a peer.

        A node without peers trains on them. Also return the sensors that have any, whose updates earn no budget.
        """
        weights, unthinned_sensors = self._head_trainer.novelty.compute_row_weights(), []
        has_section = plan.has_outer_optimizer and plan.has_peers and self._config.settings.sheaf.mode == "procrustes"
        training_set = TrainingSet(self._config, self._sensors, samples.labels, indices, {}, weights, has_section)
        training_set = replace(
            training_set, full_cohort_sensors=plan.full_cohort_sensors, group_counts=plan.group_counts
        )
        if plan.has_outer_optimizer and self._config.settings.encoder.privacy != "off":
            for sensor in self._sensors:
                if sensor not in self._surplus:
                    self._surplus[sensor] = find_surplus_readings(self.buffer, sensor)
                if not self._surplus[sensor].any():
                    continue
                if plan.has_peers:
                    training_set = training_set.remove_readings(sensor, self._surplus[sensor])
                else:
                    unthinned_sensors.append(sensor)
        return training_set, unthinned_sensors

    def _create_empty_updates(self, encoders: Mapping[str, FloatArray]) -> dict[str, EncoderUpdate]:
        """Return updates without labels, which report that all samples were deleted."""
        return {
            name: EncoderUpdate(_create_zeros(weights), 0, withdrawn_count=self.buffer.count_withdrawn_samples(name))
            for name, weights in encoders.items()
        }

    def _list_unreported_sensors(self, deltas: Collection[str], plan: TrainingPlan) -> list[str]:
        """Return the sensors of the plan's logs that the finished steps did not move, but that need an update.

        Those have no readings, or no delta since a withdrawal. A log learns of a withdrawal only from an update.
        """
        counts = {sensor: self.buffer.count_withdrawn_samples(sensor) for sensor in sorted(plan.good_weights)}
        self._stepped_withdrawn_counts |= {sensor: count for sensor, count in counts.items() if sensor in deltas}
        return [
            sensor
            for sensor, count in counts.items()
            if sensor not in deltas and (deltas or not self._optimizer.has_remaining_steps)
            if count != self._stepped_withdrawn_counts.get(sensor, 0) or not self.buffer.count_distinct_samples(sensor)
        ]

    def _load_samples(self, private: Mapping[str, FloatArray]) -> dict[str, FloatArray]:
        """Return the input stages' states, the units' factors and the imputations for the buffered samples."""
        config, rows = self._config, self.buffer.get_rows()
        samples, keys, scenes, *_ = rows
        state_keys = {get_state_key(sensor) for sensor in config.sensors}
        if samples is not self._loaded_samples:
            self._surplus = {}
            self._follow_unit_conversions()
            states = {key: private[key] for key in state_keys if key in private} | self._input_states
            self._loaded_samples, self._input_states = (
                samples,
                fit_input_stages(config, samples, states, np.unique(scenes)),
            )
            for sensor in config.sensors:
                cache_keys, previous = keys + rows.imputation_tags.get(sensor, np.uint64(0)), self._sensors.get(sensor)
                sensor_rows = SensorRows(config, sensor, samples, self._input_states, cache_keys, previous)
                self._sensors = self._sensors | {sensor: sensor_rows}  # The steps' thread may read the earlier mapping.
        factors = {sensor: item.current_factor for sensor, item in rows.unit_conversions.items()}
        arrays = self._input_states | {UNIT_KEY_PREFIX + name: encode_factor(item) for name, item in factors.items()}
        for sensor in filter(rows.imputations.__contains__, config.sensors):
            imputation = rows.imputations[sensor]  # A request is filled before its conversion, so in the current unit.
            arrays |= imputation._replace(values=imputation.values * factors.get(sensor, 1.0)).encode_arrays(sensor)
        return arrays

    def _follow_unit_conversions(self) -> None:
        """Discard what was computed from readings under other factors, since the rows' keys do not show those."""
        if (factors := self.buffer.get_rows().get_unit_factors()) != self._unit_factors:
            self._unit_factors, self._sensors, self._pending_fit = factors, {}, None
            self._fitted_embeddings = None
            self._embeddings, self._stepped = EmbeddingCache(self._config), SteppedEmbeddings(self._config)
