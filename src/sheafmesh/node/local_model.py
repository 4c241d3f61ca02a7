"""The LOCAL candidate: encoders that the node trains on its own samples, without noise and without the log.

It has two uses. While a log has learned from fewer labels than the node has, as when its holders are too small
to contribute (`sync/privacy.py`), LOCAL replaces that sensor's encoder and trains in every round. Otherwise it replaces
all encoders and trains in some rounds, as the node would alone. It never produces an update or a sheaf message.

Encoders that have memorised wrong labels do not recover by training on. So once many labels have been withdrawn, new
encoders train beside them, and replace them when they have had all their updates. An idle LOCAL starts anew at once.

A LOCAL that had served is lost with the disk. It then trains anew, with several updates in each round.
"""

import zlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from math import inf
from typing import NamedTuple

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.budget_scheduler import BudgetScheduler
from sheafmesh.model.embeddings import EmbeddingCache
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.folding import has_narrow_input
from sheafmesh.model.heads import HeadFit
from sheafmesh.model.memory_plan import plan_memory
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.state import TrainingPlan, TrainingResult
from sheafmesh.model.trainer import Trainer
from sheafmesh.node import checkpoint
from sheafmesh.node.checkpoint import LocalEncoder, LocalState
from sheafmesh.node.private_logs import PrivateLogs
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.privacy import compute_budget
from sheafmesh.tasks.stalk import Matrix


@dataclass(frozen=True)
class LocalParameters:
    """journal/selection.md gives the reasons for the values."""

    sufficient_evidence: int = 32
    """A log is as good as LOCAL once it has learned from as many labels as the node has, or this many and half."""
    min_update_count: int = 20
    rows_per_update: int = 16
    """A set of samples earns `min_update_count` updates and one per `rows_per_update`. New rows earn their fraction."""
    retraining_fraction: float = 0.2
    """Of the rows. The encoders are replaced once this many have been deleted or relabelled."""
    interval_round_range: tuple[int, int] = (2, 32)
    """After the longest interval from a start, an idle LOCAL is fitted once in n rounds if the node has 1 / n of a
    log's evidence, since the mesh then has little to add,"""
    max_forward_round_fraction: float = 2.5e-5
    """and never if one row's forward pass takes more than this fraction of a round at the nominal speed."""
    min_sample_count: int = 150
    """With fewer, a node runs no trial, and no idle LOCAL beside a full cohort. With up to 195 samples, no trial
    selected it, even at a site that the log ignored; with 300 it gained 35 points (journal/node-cpu.md)."""
    max_postponed_round_count: int = 16
    """Late jobs postpone the fit of an idle LOCAL by at most this many rounds."""
    max_recovery_update_count: int = 16
    """In one round that is not late, after LOCAL has been lost with the disk, or while it is urgent or retrains."""
    min_recovered_fraction: float = 0.9
    """Of the samples that a lost LOCAL had. It trains at the faster rate until it has learned this many again."""


LOCAL = LocalParameters()


def count_earned_updates(row_count: int) -> int:
    """Return the number of updates with which a node trains alone on `row_count` samples."""
    return LOCAL.min_update_count + row_count // LOCAL.rows_per_update


def compute_sufficient_evidence(label_count: float) -> float:
    """Return the evidence from which a log is as good as training alone on `label_count` labels."""
    return max(min(label_count, LOCAL.sufficient_evidence), label_count / 2)


class LabelCoupler:
    """Reads the sheaf's label sections. Its head sections do not apply, since they rest on the shared encoders."""

    def __init__(self, sections: Mapping[str, Matrix | None]) -> None:
        self._sections = sections

    def couple_head(self, task: str, fit: HeadFit, labels: FloatArray) -> FloatArray:
        return fit.head

    def couple_labels(self, task: str, labels: FloatArray) -> Matrix | None:
        return self._sections.get(task)


class SharedRound(NamedTuple):
    """A round of the SHARED candidate. `encoders` are the logs' weights, including those of retired logs.

    Once the job `is_late`, a fit that can wait moves to a later round. Once it `has_exceeded_round`, so does a trial.
    """

    round: int
    result: TrainingResult
    encoders: Mapping[str, FloatArray]
    plan: TrainingPlan
    buffer: SampleBuffer
    coupler: LabelCoupler
    sheaf_state: bytes
    is_serving: bool = True
    is_in_sync: bool = False
    is_late: Callable[[], bool] = bool
    has_exceeded_round: Callable[[], bool] = bool
    is_machine_busy: Callable[[], bool] = bool
    is_user_code_slow: bool = False  # An idle LOCAL, whose work no clock limits, then does not train.
    get_job_time: Callable[[], float] = float

    @property
    def has_slow_passes(self) -> bool:
        """Whether the other models must spread their steps and their passes over rounds."""
        return self.result.embeddings is not None

    def create_trainer(self, config: NodeConfig, embeddings: EmbeddingCache | None = None) -> Trainer:
        """Return the trainer of another model."""
        limits = LIMITS.other_model_rounds, LIMITS.embedding_deadline_rounds
        scheduler = BudgetScheduler(config.fleet.round_seconds, self.get_job_time, *limits)
        return Trainer(config, 0, scheduler if self.has_slow_passes else None, self.buffer, embeddings)


@dataclass
class _Successor:
    """Encoders that have never trained on the first `withdrawn_count` withdrawn samples."""

    trainer: Trainer
    optimizer: PrivateLogs
    weights: dict[str, FloatArray]
    private: Mapping[str, FloatArray]
    due_update_count: int
    withdrawn_count: int


class LocalModel:
    """Only the worker thread calls it. `required_evidence` has the sensors whose logs have less than that.

    `lost_row_count` is the number of samples of a lost LOCAL, until this one has trained on as many, and else 0.
    It has taken `update_count` updates since the start.
    """

    def __init__(self, config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]) -> None:
        self._config, self._digests = config, digests
        encoders, private = checkpoint.decode_local_model(config, digests, records)
        self._private: Mapping[str, FloatArray] = private
        self._weights = {sensor: item.decode_weights() for sensor, item in encoders.items()}
        self.required_evidence = {name: item.evidence for name, item in encoders.items() if item.evidence}
        state = checkpoint.decode_local_state(records)
        self._due_update_count, self._label_checksum = state.due_update_count, state.label_checksum
        row_flops = sum(get_prototype(config.fleet, sensor).cost.flops for sensor in config.sensors)
        round_flops = config.fleet.round_seconds * LIMITS.nominal_flops_per_second
        self._wait_round_count = LOCAL.interval_round_range[1]
        self._is_affordable = row_flops <= LOCAL.max_forward_round_fraction * round_flops
        self._is_affordable &= plan_memory(config).allows_idle_local
        self._may_take_steps = plan_memory(config).allows_local_steps
        self._trainer: Trainer | None = None
        self._withdrawn_count = state.withdrawn_count
        self._successor: _Successor | None = None
        self._optimizer = PrivateLogs(config)
        self._row_stop: int | None = None
        self._missing_update_count = inf
        self.lost_row_count = self.update_count = self._round_count = 0

    @property
    def is_recovering(self) -> bool:
        """Whether the model replaces a lost one, and has yet to train fully on the node's samples."""
        return self.lost_row_count > 0 and (self._row_stop is None or self._due_update_count >= 1)

    @property
    def is_baseline(self) -> bool:
        """Whether the model is what the node would have alone. One with fewer updates would flatter the mesh."""
        return not self.required_evidence and self._missing_update_count <= 0

    @property
    def is_retraining(self) -> bool:
        """Whether the encoders have trained on many withdrawn labels, and await their replacement."""
        return self._successor is not None

    def list_fitted_tasks(self) -> tuple[str, ...]:
        """Return the tasks that have a head."""
        return tuple(task for task in self._config.tasks if task in self._private)

    def train_round(
        self, shared: SharedRound, is_chosen: bool, is_scored: bool, is_urgent: bool = False
    ) -> TrainingResult | None:
        """Fit the heads and take an update that is due. Return None in a round in which an idle LOCAL does neither.

        A LOCAL that `is_urgent` does not wait for its interval, and takes several updates like a recovering one.
        While the node serves nothing, only a late job limits the updates of a recovery.
        """
        self._round_count += 1
        if shared.plan.full_cohort_sensors and len(shared.buffer.samples) < LOCAL.min_sample_count:
            self._wait_round_count = max(self._wait_round_count, LOCAL.interval_round_range[0])
        is_awaited = self.is_recovering and not shared.is_serving
        for _ in range(count_earned_updates(self.lost_row_count) if is_awaited else LOCAL.max_recovery_update_count):
            self._wait_round_count = -LOCAL.max_postponed_round_count if is_urgent else self._wait_round_count
            result = self._train_once(shared, is_chosen, is_scored)
            has_due_update = (self.is_recovering or is_urgent) and result and result.updates
            if not (has_due_update or self.is_retraining) or not len(shared.buffer.samples) or shared.is_late():
                break
        has_all_rows = len(shared.buffer.samples) >= LOCAL.min_recovered_fraction * self.lost_row_count
        if has_all_rows and (not self.is_recovering or self.update_count >= count_earned_updates(self.lost_row_count)):
            self.lost_row_count = 0
        return result

    def resume_wait(self, keeps_encoders: bool) -> None:
        """Resume the first wait of an idle LOCAL after a trial, unless that would be over by now."""
        if (wait_round_count := LOCAL.interval_round_range[1] - self._round_count) > 0:
            self._wait_round_count = wait_round_count
            if not keeps_encoders:
                self._discard_encoders()
                self._private = {}

    def _train_once(self, shared: SharedRound, is_chosen: bool, is_scored: bool) -> TrainingResult | None:
        plan, buffer = shared.plan, shared.buffer
        is_idle = not (is_chosen or self.required_evidence)
        if (is_idle or not self._may_take_steps) and (self._successor or self._has_many_withdrawals(buffer)):
            self._discard_encoders()
        if not self._weights:
            self._withdrawn_count = buffer.withdrawn_row_count
        self._observe_logs(shared, is_chosen)
        has_recovery_rows = self.lost_row_count > 0 and buffer.added_row_count != self._row_stop
        is_active = is_chosen or bool(self.required_evidence) or self.is_recovering or has_recovery_rows
        self._wait_round_count -= 1
        is_comparable = self._is_affordable and not shared.is_user_code_slow and plan.evidence and is_scored
        is_due = self._wait_round_count <= (-LOCAL.max_postponed_round_count if shared.is_late() else 0)
        if not is_active and not (is_due and is_comparable):
            if self._trainer:
                self._trainer.release_outdated_samples()
            return None
        min_interval, max_interval = LOCAL.interval_round_range
        ratios = (item.learned / max(buffer.count_distinct_samples(name), 1) for name, item in plan.evidence.items())
        self._wait_round_count = max(round(min([max_interval, *ratios])), min_interval)
        if self._trainer is None:
            self._trainer = shared.create_trainer(self._config, shared.result.embeddings)
            self._weights = checkpoint.get_initial_weights(self._config) | self._weights
        self._grant_updates(buffer)
        self._train_successor(shared)
        own = {sensor: self._weights[sensor] for sensor in self.required_evidence or self._config.sensors}
        is_frozen = self._due_update_count < 1 or not self._may_take_steps
        result = self._trainer.train_round(
            {**shared.result.model.encoders, **own},
            self._private,
            shared.coupler if is_active else None,
            replace(self._optimizer.create_plan(own, self.required_evidence, is_frozen), stores_weights=True),
            may_defer_fit=shared.has_slow_passes,
        )
        self._private = result.model.private
        if result.updates and len(buffer.samples):  # Without samples, they only report that to a log.
            self._due_update_count -= 1
            self._missing_update_count -= 1
            self.update_count += 1
            self._weights |= self._optimizer.apply_updates(own, result.updates, len(buffer.samples))
        return result

    def encode_records(self, result: TrainingResult) -> dict[str, bytes]:
        """Return the records from which `result.model` is restored, and its training continues."""
        state = LocalState(
            encode_arrays(result.model.private), self._due_update_count, self._label_checksum, self._withdrawn_count
        )
        return {checkpoint.LOCAL_STATE_RECORD: msgspec.msgpack.encode(state)} | {
            checkpoint.get_local_key(self._digests[sensor]): msgspec.msgpack.encode(
                LocalEncoder.create(result.model.encoders[sensor], self.required_evidence.get(sensor, 0.0))
            )
            for sensor in self.required_evidence or self._config.sensors
        }

    def _has_many_withdrawals(self, buffer: SampleBuffer) -> bool:
        withdrawn_count = buffer.withdrawn_row_count - self._withdrawn_count
        return withdrawn_count > 0 and withdrawn_count >= LOCAL.retraining_fraction * len(buffer.samples)

    def _discard_encoders(self) -> None:
        """The next fit starts from the initial weights, and earns the updates of all rows."""
        self._weights, self._private, self._trainer, self._successor = {}, {}, None, None
        self._row_stop, self._label_checksum, self._missing_update_count = None, LocalState().label_checksum, inf

    def _train_successor(self, shared: SharedRound) -> None:
        """Take one update of the encoders that are to replace those with withdrawn labels, if any are due."""
        buffer, successor = shared.buffer, self._successor
        if successor is None and len(buffer.samples) and self._has_many_withdrawals(buffer):
            successor = self._successor = _Successor(
                shared.create_trainer(self._config),
                PrivateLogs(self._config),
                checkpoint.get_initial_weights(self._config),
                {},
                count_earned_updates(len(buffer.samples)),
                buffer.withdrawn_row_count,
            )
        if successor is None:
            return
        own = {sensor: successor.weights[sensor] for sensor in self.required_evidence or self._config.sensors}
        encoders = {**shared.result.model.encoders, **own}
        plan = successor.optimizer.create_plan(own, self.required_evidence)
        plan, may_defer_fit = replace(plan, stores_weights=True), shared.has_slow_passes
        result = successor.trainer.train_round(encoders, successor.private, None, plan, may_defer_fit=may_defer_fit)
        successor.weights |= successor.optimizer.apply_updates(own, result.updates, len(buffer.samples))
        successor.private = result.model.private
        successor.due_update_count -= bool(result.updates) or not shared.has_slow_passes
        if not successor.due_update_count:
            self._trainer, self._weights, self._private = successor.trainer, successor.weights, successor.private
            self._optimizer = successor.optimizer
            self._withdrawn_count, self._successor = successor.withdrawn_count, None

    def _observe_logs(self, shared: SharedRound, is_chosen: bool) -> None:
        """Compare each log's evidence with the node's labels."""
        for sensor, retired in shared.plan.retired_logs.items():
            self._weights[sensor], self.required_evidence[sensor] = shared.encoders[sensor], retired.evidence
            self._grant_updates(shared.buffer)
            self._private, self._due_update_count = shared.result.model.private, 0
        for sensor, evidence in shared.plan.evidence.items():
            if not self._may_replace_log(sensor, shared):
                self.required_evidence.pop(sensor, None)
                continue
            update, required = shared.result.updates.get(sensor), self.required_evidence.get(sensor, 0.0)
            # A holder without a budget gives the log all that it would learn alone.
            is_limited = update and compute_budget(update.trained_fraction * update.label_count) < inf
            label_count = update.label_count if update and is_limited and self._may_take_steps else 0
            own_evidence = compute_sufficient_evidence(label_count)
            if own_evidence and (required or evidence.expected < own_evidence):
                if not required and not (is_chosen and not self.required_evidence):
                    # Those of a slow pass have their embeddings, and may trail the log's.
                    encoders = shared.result.model.encoders if shared.has_slow_passes else shared.encoders
                    self._weights[sensor] = encoders[sensor]
                    self._private = self._private if is_chosen else shared.result.model.private
                    self._due_update_count = max(self._due_update_count, LOCAL.min_update_count)
                self.required_evidence[sensor] = required = max(required, own_evidence)
            if evidence.learned >= required:
                self.required_evidence.pop(sensor, None)

    def _may_replace_log(self, sensor: str, shared: SharedRound) -> bool:
        """Return False for a reading of few values at a small node in a large log.

        Its kernel head needs no encoder, and LOCAL would give up the other sensors' section (journal/learning-rows.md).
        """
        layout = get_prototype(self._config.fleet, sensor).weight_map.layout
        is_small = len(shared.buffer.samples) < LOCAL.min_sample_count
        return not (is_small and shared.plan.evidence[sensor].is_cohort_sampled and has_narrow_input(layout))

    def _grant_updates(self, buffer: SampleBuffer) -> None:
        """All rows count as new after a deletion or a relabelling, so that the encoders unlearn the earlier labels."""
        row_count = len(buffer.samples)
        row_stop = buffer.added_row_count
        if row_stop == self._row_stop or not row_count:
            return
        checksum = zlib.crc32(b"".join(labels.tobytes() for labels in buffer.samples.labels.values()))
        update_count = count_earned_updates(row_count)
        if self._row_stop is None:
            self._missing_update_count = self._due_update_count if checksum == self._label_checksum else update_count
            self._row_stop = row_stop if checksum == self._label_checksum else 0
        new_fraction = (row_stop - self._row_stop) / row_count
        self._due_update_count = min(self._due_update_count + new_fraction * update_count, update_count)
        self._row_stop, self._label_checksum = row_stop, checksum
