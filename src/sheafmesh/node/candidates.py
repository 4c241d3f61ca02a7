"""Fits a round's LOCAL and RETAINED candidates beside SHARED, and compares them. It runs on the worker thread."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import TrainingResult
from sheafmesh.model.validation import PARAMETERS as VALIDATION
from sheafmesh.model.validation import ScoredRows, TaskScore, estimate_score
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import describe_model, get_log_ids
from sheafmesh.node.ensemble_trainer import CurrentModel, Ensemble, EnsembleTrainer
from sheafmesh.node.local_model import LocalModel, SharedRound, compute_sufficient_evidence
from sheafmesh.node.retained_model import RetainedModel, score_blend
from sheafmesh.node.saved_model import SavedModel
from sheafmesh.node.selection import (
    Candidate,
    Comparison,
    LocalObservation,
    Observation,
    RetainedObservation,
    Selection,
    Source,
    SubstituteObservation,
    compare_candidates,
    count_blend_rounds,
    select_trained_source,
)
from sheafmesh.node.substitute_model import ServedLogs, SubstituteFinder, SubstituteModel, estimate_substitute_loss
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import find_labelled_rows, get_tasks

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class JumpParameters:
    """When the model from before a lost fork, or a switch between LOCAL and SHARED, is retained."""

    min_distance: float = 0.25
    """Of an encoder's new weights from its old ones, over the norm of those. Anchored branches stay closer."""
    min_evidence_fraction: float = 0.25
    """An encoder with less than this fraction of a log's evidence is kept only while it scores better."""


JUMP = JumpParameters()


class RoundCandidates(NamedTuple):
    """The candidates that a round has fitted, and their records. `baseline_gain` is SHARED's over training alone.

    `local_reliability` is that of LOCAL's updates, once LOCAL has scored significantly higher than SHARED. The labels
    then only look random, since the shared encoders have discarded what they depend on. `required_logs` has the least
    evidence of each snapshot that RETAINED or a substitute needs, by log id. `trainer_records` are stored whichever
    candidate serves.
    """

    candidates: Mapping[Source, Candidate]
    observation: Observation = Observation()
    records: Mapping[Source, Mapping[str, bytes]] = {}
    baseline_gain: Comparison | None = None
    substitute: tuple[Candidate, Mapping[str, bytes]] | None = None
    local_reliability: float = 0.0
    blend_scores: Mapping[str, TaskScore] = {}
    required_logs: Mapping[int, float] = {}
    ensemble: Ensemble = Ensemble()
    trainer_records: Mapping[str, bytes] = {}

    def retain_substitute(self) -> "RoundCandidates":
        """Return the candidates with the substitute, if one was fitted, as RETAINED."""
        if self.substitute is None:
            return self
        candidate, records = self.substitute
        candidates = {**self.candidates, Source.RETAINED: candidate}
        return self._replace(candidates=candidates, records={**self.records, Source.RETAINED: records})


class _TrainedRound(NamedTuple):
    """The chosen one of SHARED and LOCAL, the evidence behind its encoders, and its sheaf, which LOCAL lacks."""

    round: int
    candidate: Candidate
    evidence: Mapping[str, float]
    sheaf_state: bytes


class CandidateTrainer:
    """Starts from a checkpoint's converted `records`."""

    def __init__(self, config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]) -> None:
        self._config, self._tasks = config, get_tasks(config)
        self._definition = describe_model(config, digests)
        self._local = LocalModel(config, digests, records)
        model_type = SubstituteModel if checkpoint.SUBSTITUTE_PROGRESS_RECORD in records else RetainedModel
        self._retained = model_type(config, records) if checkpoint.RETAINED_MODEL_RECORD in records else None
        selection = checkpoint.decode_selection(records)
        if earlier_half := self._retained.blend if self._retained and selection.is_rollout_open else self._retained:
            earlier_half.excluded_tasks = tuple(task for task in selection.unblended_tasks if task in config.tasks)
        self._substitutes = SubstituteFinder(config, digests)
        self.ensemble = EnsembleTrainer(config, records)
        self._retained_evidence: Mapping[str, float] = {}
        self._required_logs: Mapping[int, float] = {}
        self._outgrown_candidate: Candidate | None = None
        self._previous: _TrainedRound | None = None
        self._baseline_gain: Comparison | None = None
        self._local_reliability = 0.0
        self._validation: tuple[SampleBatch, Predictor] | None = None

    def set_validation_samples(self, batch: SampleBatch) -> None:
        """Score the candidates on evenly spaced labelled rows of `batch`, as many as a round's embeddings may cost."""
        row_flops = sum(get_prototype(self._config.fleet, sensor).cost.flops for sensor in self._config.sensors)
        seconds = LIMITS.step_deadline_rounds * self._config.fleet.round_seconds
        row_count = max(int(seconds * LIMITS.nominal_flops_per_second / row_flops), LIMITS.min_step_rows)
        row_count, rows = min(row_count, VALIDATION.max_scored_row_count), np.zeros(0, np.intp)
        task_rows = [np.flatnonzero(find_labelled_rows(labels)) for labels in batch.labels.values()]
        for index, labelled in enumerate(sorted(task_rows, key=len)):  # Each task gets an equal part of what remains.
            remaining = np.setdiff1d(labelled, rows)
            count = min(len(remaining), (row_count - len(rows)) // (len(task_rows) - index))
            rows = np.union1d(rows, remaining[np.arange(count) * len(remaining) // max(count, 1)])
        self._validation = batch.select_rows(rows), Predictor(self._config)

    def train_round(self, selection: Selection, served: ServedLogs, shared: SharedRound) -> RoundCandidates:
        """Fit the candidates that `selection`, which is the last round's, needs or may switch to.

        `served` is empty unless the node may need a substitute for RETAINED.
        """
        candidates = {Source.SHARED: self._create_candidate(Source.SHARED, shared.result)}
        records: dict[Source, Mapping[str, bytes]] = {}
        local = retained = substitute = fitted_substitute = None
        blend_scores: Mapping[str, TaskScore] = {}
        earlier_tasks = self._local.list_fitted_tasks()
        is_scored = bool(candidates[Source.SHARED].task_scores)
        if result := self._local.train_round(shared, selection.trained_source is Source.LOCAL, is_scored):
            candidates[Source.LOCAL] = self._create_candidate(Source.LOCAL, result)
            records[Source.LOCAL] = self._local.encode_records(result)
            gain = compare_candidates(self._tasks, candidates[Source.SHARED], candidates[Source.LOCAL])
            local = LocalObservation(
                gain, bool(self._local.required_evidence), self._replaces_blend(candidates[Source.LOCAL])
            )
            self._baseline_gain = gain if self._local.is_baseline and gain.row_count else None
            is_better = gain.points < -gain.margin and gain.error_gain < -gain.error_margin
            if self._local_reliability or is_better:
                self._local_reliability = result.reliability
        trained = candidates[select_trained_source(selection, local)]
        blend_rows = trained.scored_rows
        has_jumped = self._update_retained_model(selection, trained, shared)
        if self._retained is None and selection.trained_source is trained.source is Source.LOCAL:
            has_jumped = self._retain_earlier_tasks(earlier_tasks, trained, shared.round)
        may_be_outdated = selection.is_substitute or served.is_disk_outdated or bool(self._required_logs)
        self._required_logs, frozen = {}, self._retained
        if self._retained:
            if selection.is_rollout_open and (may_be_outdated or self._retained.adopted_evidence):
                self._adopt_snapshots(self._retained, served, shared, selection.evidence)
            result = self._retained.fit_heads(shared, selection.evidence)
            candidates[Source.RETAINED] = self._create_candidate(Source.RETAINED, result)
            records[Source.RETAINED] = self._retained.encode_records()
            blend_scores, blend_rows = score_blend(self._tasks, blend_rows, candidates[Source.RETAINED].scored_rows)
            retained = self._compare_retained(trained, candidates[Source.RETAINED], self._retained)
        if not selection.is_rollout_open and (found := self._substitutes.find_model(served, shared.round)):
            frozen, is_attested = found
            self._adopt_snapshots(frozen, served, shared, {})
            candidate = self._create_candidate(Source.RETAINED, frozen.fit_heads(shared, {}))
            if candidate.model.private:
                substitute = SubstituteObservation(compare_candidates(self._tasks, trained, candidate), is_attested)
                fitted_substitute = candidate, frozen.encode_records()
        evidence = {sensor: round(item.learned) for sensor, item in shared.plan.evidence.items()}
        is_outgrown = _is_outgrown(self._retained_evidence, evidence)
        self._outgrown_candidate = candidates.get(Source.RETAINED) if is_outgrown else None
        if retained and is_outgrown and not retained.gains[0].is_probably_negative:
            self._retained, self._retained_evidence, retained, has_jumped = None, {}, None, False
        is_fetched = isinstance(frozen, SubstituteModel) and not frozen.trained_sensors
        is_trained_alone = (substitute or selection.is_substitute) and not is_fetched
        loss_points = estimate_substitute_loss(shared) if is_trained_alone else 0.0
        adopted = dict(frozen.adopted_evidence) if frozen else {}
        observation = Observation(evidence, local, retained, has_jumped, substitute, loss_points, is_fetched, adopted)
        observation = observation._replace(unblended_tasks=self._retained.excluded_tasks if self._retained else ())
        sheaf_state = shared.sheaf_state if trained.source is Source.SHARED else b""
        served_rows = blend_rows if count_blend_rounds(selection, observation) else trained.scored_rows
        current = CurrentModel(trained, served_rows, self._definition, evidence, sheaf_state)
        if selection.is_rollout_open and self._retained:
            candidate = candidates[Source.RETAINED]
            current = CurrentModel(candidate, candidate.scored_rows, self._retained.definition, selection.evidence, b"")
            current = current._replace(has_logs=current.definition.digests == self._definition.digests)
        may_add_member = bool(evidence) and shared.is_serving and not selection.is_rollout_open
        may_add_member &= not (trained.source is Source.LOCAL and self._local.is_retraining)
        return RoundCandidates(
            candidates,
            observation,
            records,
            self._baseline_gain,
            fitted_substitute,
            self._local_reliability,
            blend_scores,
            self._required_logs,
            self.ensemble.train_round(current, shared, may_add_member, self._create_candidate),
            self.ensemble.pending.encode_records(),
        )

    def _adopt_snapshots(
        self, model: RetainedModel, served: ServedLogs, shared: SharedRound, evidence: Mapping[str, int]
    ) -> None:
        """Then require a snapshot of each encoder that has no evidence, or under half of the other holders'."""
        model.adopt_snapshots(served.snapshots, self._definition.digests, shared, evidence)
        evidence, digests = {**evidence, **model.adopted_evidence}, model.definition.digests
        count_samples = shared.buffer.count_distinct_samples
        self._required_logs = {
            log_id: max(served.required_evidence.get(sensor, 1), compute_sufficient_evidence(count_samples(sensor)))
            for sensor, log_id in get_log_ids(digests).items()
            if digests[sensor] != self._definition.digests[sensor]
            if sensor not in evidence or 2 * evidence[sensor] < served.required_evidence.get(sensor, 0)
        }

    def _update_retained_model(self, selection: Selection, trained: Candidate, shared: SharedRound) -> bool:
        """Retain the last round's model if `trained` does not continue it, and return whether that is so.

        Delete a RETAINED that `selection` does not use.
        """
        is_shared, logs = trained.source is Source.SHARED, shared.plan.evidence
        evidence = {sensor: item.learned for sensor, item in logs.items()}
        own_evidence = {} if is_shared else self._local.required_evidence
        previous, self._previous = (
            self._previous,
            _TrainedRound(shared.round, trained, evidence | own_evidence, shared.sheaf_state if is_shared else b""),
        )
        if selection.is_rollout_open:
            if self._substitutes.model:  # The last commit has opened the rollout.
                self._retained, self._retained_evidence, self._substitutes.model = self._substitutes.model, {}, None
            return False
        if self._retained and self._retained.blend:  # `trained` continues the later half.
            self._retained = self._retained.blend
        if not selection.blend_round_count:
            self._retained, self._retained_evidence = None, {}
        if previous is None:
            return False
        old, is_switched = previous.candidate.model, trained.source is not previous.candidate.source
        lost_evidence = {
            sensor: previous.evidence.get(sensor, 0.0)
            for sensor, log in logs.items()
            if (is_switched or log.has_lost_fork) and is_distant(old.encoders[sensor], trained.model.encoders[sensor])
        }
        if not old.private or not lost_evidence:
            return False
        if self._retained is None:
            saved = SavedModel.create(previous.round, self._definition, old)
            self._retained = RetainedModel(self._config, checkpoint.encode_retained_model(saved, previous.sheaf_state))
            self._retained_evidence = lost_evidence
        return True

    def _retain_earlier_tasks(self, tasks: tuple[str, ...], local: Candidate, round_number: int) -> bool:
        """Retain `local` for `tasks` if its encoders are about to train for a further one, and return whether so."""
        new_tasks = tuple(task for task in self._local.list_fitted_tasks() if task not in tasks)
        if not tasks or not new_tasks:
            return False
        saved = SavedModel.create(round_number, self._definition, local.model)
        self._retained = RetainedModel(self._config, checkpoint.encode_retained_model(saved, b""))
        self._retained.excluded_tasks = new_tasks
        return True

    def _replaces_blend(self, local: Candidate) -> bool:
        if self._outgrown_candidate is None:
            return False
        gain = compare_candidates(self._tasks, local, self._outgrown_candidate)
        return gain.row_count > 0 and gain.points >= 0

    def _compare_retained(self, trained: Candidate, retained: Candidate, model: RetainedModel) -> RetainedObservation:
        row_fraction = model.added_row_fraction
        gain, arrival_gain = (compare_candidates(self._tasks, trained, retained, flag) for flag in (False, True))
        return RetainedObservation(
            (gain._replace(row_count=row_fraction * gain.row_count), arrival_gain),
            has_readings=row_fraction > 0 and bool(trained.model.private),
            is_validated=self._validation is not None and gain.row_count > 0,
            is_undone=model.definition.digests == self._definition.digests,
            is_blend=model.blend is not None,
            has_heads=bool(trained.model.private),
        )

    def _create_candidate(self, source: Source, result: TrainingResult) -> Candidate:
        """The validation samples replace the held-out rows of each task for which they have labels."""
        scores, scored_rows = dict(result.task_scores), dict(result.scored_rows)
        if self._validation:
            batch, predictor = self._validation
            predictions = predictor.predict_rows(result.model, batch.inputs)
            for name in predictions.keys() & batch.labels.keys():
                rows = np.flatnonzero(find_labelled_rows(batch.labels[name]) & find_labelled_rows(predictions[name]))
                # Negative numbers never pair with those of stored samples.
                columns = (rows - len(batch), predictions[name][rows], batch.labels[name][rows], rows >= 0)
                if score := estimate_score(self._tasks[name], scored := ScoredRows(*columns, lag=1)):
                    scores[name], scored_rows[name] = score, scored
        return Candidate(source, result.model, scores, scored_rows, result.fit_errors, result.drift)


def is_distant(old: FloatArray, new: FloatArray) -> bool:
    return bool(np.linalg.norm(new - old) > JUMP.min_distance * np.linalg.norm(old))


def _is_outgrown(old: Mapping[str, float], new: Mapping[str, float]) -> bool:
    """Return whether each encoder of `old` has far less evidence than in `new`. It is unknown after a restart."""
    return bool(old) and all(value <= JUMP.min_evidence_fraction * new.get(name, 0) for name, value in old.items())
