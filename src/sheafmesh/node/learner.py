"""The part of a round that runs on the worker thread: encoder updates, training and the sheaf step."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.data.held_out import HELD_OUT_RECORD, HeldOutState
from sheafmesh.data.identity_cache import IdentityCache
from sheafmesh.data.merging import merge_batches
from sheafmesh.model.embeddings import EmbeddingCache
from sheafmesh.model.memory_plan import plan_memory
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.scheduling import Scheduler
from sheafmesh.model.state import ModelState, TrainingPlan, TrainingResult, UpdatePlan, UpdateResult
from sheafmesh.model.stepped import continue_steps
from sheafmesh.model.trainer import Trainer
from sheafmesh.model.validation import TaskScore
from sheafmesh.node import checkpoint
from sheafmesh.node.candidates import RoundCandidates
from sheafmesh.node.definition import compute_encoder_digests, get_log_ids
from sheafmesh.node.engines import STALKS
from sheafmesh.node.live_score import LiveScorer, LiveScores
from sheafmesh.node.local_model import LabelCoupler, SharedRound
from sheafmesh.node.results.measurement import ResultMeter, RoundMeasurements
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.node.site_status import SiteStatus, describe_site
from sheafmesh.node.slots import is_distant
from sheafmesh.node.snapshot_search import LogSnapshot
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.sheaf.records import SHEAF_RECORD
from sheafmesh.storage.types import FloatArray, Readings, SampleBatch

SHEAF_BUDGET_SHARE = 0.14


@dataclass(frozen=True)
class JobInput:
    """What the event loop passes to a round. Call `get_encoders` before `get_training_plan`."""

    round: int
    get_encoders: Callable[[], Mapping[str, FloatArray]]
    new_samples: Iterable[SampleBatch]
    link_secrets: Mapping[str, bytes]
    projections: Mapping[str, bytes]
    get_training_plan: Callable[[], TrainingPlan]
    is_serving: bool = True
    train_candidates: Callable[[SharedRound], RoundCandidates] | None = None
    create_snapshots: Callable[[], Mapping[int, LogSnapshot | None]] = dict
    is_in_sync: bool = False
    served_model: ModelState | None = None
    request_rows: Sequence[Mapping[str, Readings]] = ()
    served_scores: Mapping[str, TaskScore] = field(default_factory=dict)
    site_changes: Sequence[LocatedChange] = ()


@dataclass(frozen=True)
class JobResult:
    """What a round returns to the event loop. `training` is the SHARED candidate's."""

    round: int
    training: TrainingResult
    records: Mapping[str, bytes]
    projections: Mapping[str, bytes]
    link_weights: Mapping[str, float]
    fitted: RoundCandidates | None = None
    snapshots: Mapping[int, LogSnapshot | None] = field(default_factory=dict)
    live_scores: LiveScores = field(default_factory=LiveScores)
    reading_sketches: Sequence[NDArray[np.float64]] = ()  # `TrainingRows.sketches`
    is_converged: bool = False  # `TrainingPlan.is_converged`
    site: SiteStatus = field(default_factory=SiteStatus)
    measurements: RoundMeasurements = field(default_factory=RoundMeasurements)

    def get_candidates(self) -> RoundCandidates:
        """Return `fitted`, or SHARED alone if the job had no other candidates."""
        return self.fitted or RoundCandidates(self.training)


class Learner:
    """Owns the state that only the worker thread touches. At most one job runs at a time."""

    def __init__(
        self,
        config: NodeConfig,
        private: Mapping[str, FloatArray],
        sheaf_state: bytes | None,
        seed: int,
        scheduler: Scheduler | None = None,
        live_score_record: bytes | None = None,
        held_out_record: bytes | None = None,
        embeddings: EmbeddingCache | None = None,
    ) -> None:
        self._live_scorer = LiveScorer(config, live_score_record)
        buffer = SampleBuffer(config, HeldOutState.decode_record(held_out_record), plan_memory(config).buffer_row_count)
        self._trainer = Trainer(config, seed, scheduler, buffer, embeddings)
        self._sheaf = Sheaf(
            config, STALKS[config.settings.sheaf.mode], sheaf_state, seed, private, self._trainer.count_scenes
        )
        self._private: Mapping[str, FloatArray] = private
        self._log_ids = get_log_ids(compute_encoder_digests(config.fleet))
        self._encoders: Mapping[str, FloatArray] = {}
        self._cache = IdentityCache()
        self._is_machine_busy: Callable[[], bool] = scheduler.is_machine_busy if scheduler else bool
        self._get_job_time: Callable[[], float] = scheduler.get_time if scheduler else float
        self._result_meter = ResultMeter(config, self._get_job_time)
        self._sheaf_budget_bytes = int(SHEAF_BUDGET_SHARE * config.fleet.budget_bytes)

    def run_round(self, job: JobInput) -> JobResult:
        """Train for one round."""
        self._add_samples(job.new_samples)
        self._trainer.buffer.set_site_changes(job.site_changes)
        self._trainer.reservoir.add_rows(job.request_rows)
        rows = self._trainer.buffer.get_rows()
        live_scores = self._live_scorer.score_round(job.round, rows, job.served_model, job.served_scores)
        encoders = job.get_encoders()
        plan = job.get_training_plan()
        self._start_sheaf_round(job, encoders, plan)
        initial_weights = {sensor: retired.initial_weights for sensor, retired in plan.retired_logs.items()}
        training = self._trainer.train_round(
            {**encoders, **initial_weights},
            self._private,
            self._sheaf,
            plan,
            job.is_serving,
            may_defer_fit=job.is_serving or job.served_model is not None,  # Also if it answers during a catch-up.
        )
        self._private = training.model.private
        projections = self._sheaf.build_messages(self._sheaf_budget_bytes)
        sheaf_state, coupler = self._sheaf.encode_state(), LabelCoupler(self._sheaf.label_sections)
        private_record = self._cache.get_result(None, [self._private], partial(encode_arrays, self._private))
        records = {checkpoint.PRIVATE_RECORD: private_record, SHEAF_RECORD: sheaf_state}
        buffer = self._trainer.buffer
        records[HELD_OUT_RECORD] = buffer.held_out.encode_record()
        shared = SharedRound(
            job.round,
            training,
            encoders,
            plan,
            buffer,
            coupler,
            sheaf_state,
            job.is_serving,
            job.is_in_sync,
            self._trainer.is_late,
            self._trainer.has_exceeded_round,
            self._is_machine_busy,
            self._trainer.is_user_code_slow(),
            self._get_job_time,
        )
        fitted = job.train_candidates(shared) if job.train_candidates else None
        if fitted:
            label_count = min((item.learned for item in plan.evidence.values()), default=0)
            self._private = continue_steps(training.model, fitted.replayed_private, label_count)
        if fitted and (reliability := fitted.local_reliability):
            updates = {
                sensor: replace(update, reliability=max(update.reliability, reliability), is_unlearned=True)
                for sensor, update in training.updates.items()
            }
            training = replace(training, updates=updates)
        link_weights, snapshots = self._sheaf.get_link_weights(), job.create_snapshots()
        sketches = buffer.get_rows().sketches
        # In a small fleet a step waits for every job, so the baseline cannot yield to that.
        is_fleet_large = bool(plan.full_cohort_sensors)
        is_busy = (
            self._trainer.is_late() if is_fleet_large else self._get_job_time() > LIMITS.optional_fit_deadline_rounds
        )
        measurements = self._result_meter.measure_round(
            job.round, self._trainer, job.served_model, live_scores, is_busy, is_fleet_large
        )
        return JobResult(
            job.round,
            training,
            records,
            projections,
            link_weights,
            fitted,
            snapshots,
            live_scores,
            sketches,
            is_converged=plan.is_converged,
            site=describe_site(rows, training.site),
            measurements=measurements,
        )

    def run_update_job(self, get_plan: Callable[[], UpdatePlan | None]) -> UpdateResult:
        """Take only the local steps, between two rounds."""
        plan = get_plan()
        return UpdateResult(self._trainer.train_updates(plan), plan.entry_hashes) if plan else UpdateResult()

    def _add_samples(self, batches: Iterable[SampleBatch]) -> None:
        """No variable of the job may keep a batch, which can be as large as the buffer."""
        for batch in merge_batches(batches):
            self._trainer.add_samples(batch)

    def _start_sheaf_round(self, job: JobInput, encoders: Mapping[str, FloatArray], plan: TrainingPlan) -> None:
        """Head sections are in the space of their encoders, so those of another branch would misdirect the heads."""
        previous, self._encoders = self._encoders or encoders, encoders
        if any(log.has_lost_fork and is_distant(previous[name], encoders[name]) for name, log in plan.evidence.items()):
            self._sheaf.remove_head_sections()
        log_nonces = {self._log_ids[sensor]: position.entry_id[0] for sensor, position in plan.positions.items()}
        self._sheaf.start_round(job.round, job.link_secrets, job.projections, job.is_serving, log_nonces)
