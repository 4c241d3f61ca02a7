"""Keeps earlier models of a node with few labels, whose outputs are averaged with those of the selected candidate.

The shared encoders can move away from such a node's task, and it has too few held-out rows to detect that. In squared
error, an even mean of two models recovers three quarters of a loss and forfeits a quarter of a gain. So a member stays
until the node has a reason to expect a large gain (journal/ensemble.md).

Invariants:
- A member's encoders are frozen. Its heads are fitted to the current rows, under the candidate's drift correction.
- The members have the encoder definitions of the candidate, and none has more weight than it.
"""

import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import reduce
from typing import NamedTuple

import msgspec
import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.mixing import READINGS_ROW_COUNT, fit_weight
from sheafmesh.model.state import LogPosition, ModelState, TrainingPlan, TrainingResult
from sheafmesh.model.stepped import has_stepped_weights
from sheafmesh.model.validation import PARAMETERS as VALIDATION
from sheafmesh.model.validation import ScoredRows, TaskScore, estimate_score
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import ModelDefinition
from sheafmesh.node.local_model import SharedRound
from sheafmesh.node.member_backup import PendingMembers, has_many_withdrawals
from sheafmesh.node.retained_model import RetainedModel
from sheafmesh.node.saved_model import SavedMember, SavedModel
from sheafmesh.node.selection import Candidate, Source, compare_candidates, compute_residuals
from sheafmesh.tasks import Task, find_labelled_rows, get_tasks
from sheafmesh.tasks.drift.tracking import DriftState

CandidateFactory = Callable[[Source, TrainingResult], Candidate]


@dataclass(frozen=True)
class EnsembleParameters:
    """journal/ensemble.md gives the reasons for the values."""

    member_count: int = 2
    interval_round_count: int = 6
    """A free slot takes the candidate after this many rounds with finished local steps, in which its heads settle,"""
    max_row_count: int = 256
    """if the node has at most this many rows."""
    error_ratio: float = 0.7
    """A model supersedes another if its leave-one-out error is under this fraction of the other's."""
    label_ratio: int = 2
    evidence_ratio: int = 8
    """A member is removed once a task's labels, or a log's evidence beyond those, have grown by these factors."""
    max_shared_error: float = 0.5
    """Encoders fit a task if a head on them leaves at most this fraction of the targets' variance."""


ENSEMBLE = EnsembleParameters()


class CurrentModel(NamedTuple):
    """The candidate that serves without a pin. `scored_rows` are those of its blend, if it has one.

    `has_logs` is false if a rollout has replaced the logs of `definition`.
    """

    candidate: Candidate
    scored_rows: Mapping[str, ScoredRows]
    definition: ModelDefinition
    evidence: Mapping[str, int]
    sheaf_state: bytes
    has_logs: bool = True


class Ensemble(NamedTuple):
    """One round's members for a candidate with the encoders `digests`. Each has `weights`, by task."""

    digests: Mapping[str, str] = {}
    members: Sequence[ModelState] = ()
    weights: Mapping[str, float] = {}
    task_scores: Mapping[str, TaskScore] = {}
    records: Mapping[str, bytes] = {}


class _Member(RetainedModel):
    """`candidate` and `saved` are those of the latest `refit_heads`.

    A member that was taken before its slot was due has a `provisional_source`, for as long as that one continues it.
    """

    def __init__(self, config: NodeConfig, saved: SavedMember) -> None:
        super().__init__(config, checkpoint.encode_retained_model(saved.model, saved.sheaf_state))
        self.saved, self._is_restored = saved, saved.restored_label_count > 0
        self.candidate: Candidate
        self.provisional_source: Source | None = None
        self._drift: DriftState | None = None

    def refit_heads(self, shared: SharedRound, drift: DriftState, create_candidate: CandidateFactory) -> None:
        """Fit the heads unless the rows and their correction are those of the last call, and no steps are due."""
        previous, self._drift = self._drift, drift
        is_changed = previous is None or previous.rows != drift.rows or previous.correction is not drift.correction
        if is_changed or self._has_due_steps(shared.buffer):
            self.candidate = create_candidate(Source.RETAINED, self.fit_heads(shared, self.saved.evidence))
            model = SavedModel.create(self.saved.model.round, self.definition, self.candidate.model)
            self.saved = self.saved._replace(model=model)

    def verify_origin(self, positions: Mapping[str, LogPosition]) -> None:
        """Clear `saved.entry_ids` once a log has left one of them. A log names only its recent terms."""
        if not _is_ancestor(self.saved, positions):
            self.saved = self.saved._replace(entry_ids={})

    def limit_evidence(self, evidence: Mapping[str, int]) -> None:
        """Labels that have been withdrawn from a log no longer count for its earlier entries."""
        limited = {
            name: min(self.saved.evidence[name], evidence[name]) for name in self.saved.entry_ids if name in evidence
        }
        self.saved = self.saved._replace(evidence=self.saved.evidence | limited)

    def _plan_round(self, buffer: SampleBuffer, evidence: Mapping[str, int]) -> TrainingPlan:
        return replace(super()._plan_round(buffer, evidence), drift=self._drift)


class EnsembleTrainer:
    """Starts from a checkpoint's converted `records`. Only the worker thread calls it.

    The `pending` members return once the node can take members and the logs descend from them. They displace those
    that it has taken since, and are discarded if it is in sync with other logs.
    """

    def __init__(self, config: NodeConfig, records: Mapping[str, bytes]) -> None:
        self._config, self._tasks = config, get_tasks(config)
        self._stored = checkpoint.decode_members(records)
        self._members: list[_Member] = []
        self.pending = PendingMembers(records, self._stored)
        self._wait_round_count = ENSEMBLE.interval_round_count

    def train_round(
        self, current: CurrentModel, shared: SharedRound, may_add_member: bool, create_candidate: CandidateFactory
    ) -> Ensemble:
        """Refit the members, remove the outdated ones, and add `current` if a slot is due."""
        candidate, digests = current.candidate, current.definition.digests
        stored, self._stored = self._stored, []
        self.pending.apply_withdrawals(shared.buffer)
        members = [_Member(self._config, item) for item in stored if item.model.definition.digests == digests]
        members += [member for member in self._members if member.definition.digests == digests]
        if candidate.drift is None or not any(errors.kernel_weight for errors in candidate.fit_errors.values()):
            self._members, self._wait_round_count = [], ENSEMBLE.interval_round_count
            return Ensemble()
        if _is_eligible(candidate, shared.buffer):
            members = self._restore_members(members, current, shared)
        if members and shared.is_in_sync:
            self.pending.clear_members()
        member_count = len(members)
        members = [member for member in members if not _has_other_samples(member.saved, shared.buffer)]
        is_eligible = may_add_member and len(members) == member_count and _is_eligible(candidate, shared.buffer)
        remaining_count = self._wait_round_count - bool(shared.result.updates)
        self._wait_round_count = remaining_count if is_eligible else ENSEMBLE.interval_round_count
        has_lost_fork = any(log.has_lost_fork for log in shared.plan.evidence.values())
        for member in members:
            if current.has_logs:
                member.verify_origin(shared.plan.positions)
                member.limit_evidence(current.evidence)
            if has_lost_fork or member.provisional_source is not candidate.source:
                member.provisional_source = None
            member.refit_heads(shared, candidate.drift, create_candidate)
        self._members = [
            member for member in members if not self._is_outdated(member, current, len(shared.buffer.samples))
        ]
        # The candidate replaces the last member at once, since the next round may lose a fork.
        is_provisional = bool(members) and not self._members
        if is_eligible and (is_provisional or self._wait_round_count <= 0) and self._has_slot(candidate):
            member = _Member(self._config, _save_member(current, shared))
            member.provisional_source = candidate.source if is_provisional else None
            self._members = [*(item for item in self._members if not item.provisional_source), member]
            member.refit_heads(shared, candidate.drift, create_candidate)
            self._wait_round_count = ENSEMBLE.interval_round_count
        return self._create_ensemble(current) if self._members else Ensemble()

    def _restore_members(self, members: list[_Member], current: CurrentModel, shared: SharedRound) -> list[_Member]:
        """Return `members` with the pending ones that apply. A restored one is refitted as its samples return."""
        label_counts = _count_labels(shared.buffer)
        label_count = sum(label_counts.values())

        def is_applicable(saved: SavedMember) -> bool:
            has_logs = current.has_logs and saved.model.definition.digests == current.definition.digests
            return has_logs and _is_ancestor(saved, shared.plan.positions)

        def has_returned_labels(saved: SavedMember) -> bool:
            return 0 < saved.restored_label_count < min(label_count, sum(saved.label_counts.values()))

        def restore_member(saved: SavedMember) -> _Member:
            counts = dict(Counter(saved.label_counts) | Counter(label_counts))  # The maximum for each task.
            saved = saved._replace(label_counts=counts, restored_label_count=label_count)
            return _Member(self._config, saved.remove_private_arrays())

        members = [restore_member(item.saved) if has_returned_labels(item.saved) else item for item in members]
        if restored := list(map(restore_member, self.pending.take_members(is_applicable))):
            members = restored + sorted(members, key=lambda item: not item.saved.entry_ids)
            members = sorted(members[: ENSEMBLE.member_count], key=lambda item: item.saved.model.round)
        return members

    def _has_slot(self, candidate: Candidate) -> bool:
        is_superseded = any(_is_superseded(candidate, member.candidate) for member in self._members)
        return len(self._members) < ENSEMBLE.member_count and not is_superseded

    def _is_outdated(self, member: _Member, current: CurrentModel, row_count: int) -> bool:
        """A log's evidence may come from other tasks or sites, so the candidate must also fit the node's rows."""
        gain = compare_candidates(self._tasks, current.candidate, member.candidate)
        is_outgrown = any(
            evidence - row_count > max(ENSEMBLE.evidence_ratio * (member.saved.evidence[sensor] - row_count), row_count)
            for sensor, evidence in current.evidence.items()
            if sensor in member.saved.evidence
        )
        fits_rows = not _is_superseded(current.candidate, member.candidate) or all(
            errors.shared <= ENSEMBLE.max_shared_error for errors in current.candidate.fit_errors.values()
        )
        return (
            _is_superseded(member.candidate, current.candidate, row_count)
            or (gain.points >= 0 and gain.error_gain > gain.error_margin)
            or (is_outgrown and fits_rows and not gain.is_probably_negative)
        )

    def _create_ensemble(self, current: CurrentModel) -> Ensemble:
        """The members fade with the kernel heads, as the shared encoders come to explain the task's labels."""
        candidates = [member.candidate for member in self._members]
        weights, scores = {}, {}
        for name, errors in current.candidate.fit_errors.items():
            task, head, rows = self._tasks[name], current.candidate.model.private[name], current.scored_rows.get(name)
            if any(np.shape(item.model.private.get(name, ())) != head.shape for item in candidates):
                continue
            total = errors.kernel_weight * len(candidates) / (len(candidates) + 1)
            if rows and all(name in item.scored_rows for item in candidates):
                total, rows = _weigh_members(task, rows, [item.scored_rows[name] for item in candidates], total)
                if score := estimate_score(task, rows):
                    scores[name] = score
            weights[name] = total / len(candidates)
        records = {
            **checkpoint.encode_members([member.saved for member in self._members]),
            checkpoint.MEMBER_WEIGHTS_RECORD: msgspec.msgpack.encode(weights),
        }
        return Ensemble(current.definition.digests, [item.model for item in candidates], weights, scores, records)


def _is_eligible(candidate: Candidate, buffer: SampleBuffer) -> bool:
    """A model has no stepped weights if its encoders are costly, or if the shared ones explain its labels."""
    return has_stepped_weights(candidate.model.private) and len(buffer.samples) <= ENSEMBLE.max_row_count


def _is_ancestor(member: SavedMember, positions: Mapping[str, LogPosition]) -> bool:
    return all(name in positions and positions[name].has_ancestor(item) for name, item in member.entry_ids.items())


def _count_labels(buffer: SampleBuffer) -> dict[str, int]:
    return {task: int(find_labelled_rows(labels).sum()) for task, labels in buffer.samples.labels.items()}


def _save_member(current: CurrentModel, shared: SharedRound) -> SavedMember:
    buffer, model = shared.buffer, SavedModel.create(shared.round, current.definition, current.candidate.model)
    positions = shared.plan.positions if current.candidate.source is Source.SHARED else {}
    entry_ids = {} if shared.plan.retired_logs else {sensor: item.entry_id for sensor, item in positions.items()}
    return SavedMember(
        model, current.sheaf_state, dict(current.evidence), _count_labels(buffer), buffer.withdrawn_row_count, entry_ids
    )


def _has_other_samples(member: SavedMember, buffer: SampleBuffer) -> bool:
    """Return whether many samples have been added or withdrawn since the member's encoders trained."""
    return has_many_withdrawals(member, buffer) or any(
        count > ENSEMBLE.label_ratio * member.label_counts.get(task, 0) for task, count in _count_labels(buffer).items()
    )


def _is_superseded(candidate: Candidate, other: Candidate, row_count: float = math.inf) -> bool:
    """Return whether `other` has a far lower error, by more than sampling on `row_count` rows explains."""
    error, other_error = (sum(errors.served for errors in item.fit_errors.values()) for item in (candidate, other))
    significant_ratio = math.exp(-VALIDATION.margin_standard_errors / math.sqrt(row_count))
    return other_error < min(ENSEMBLE.error_ratio, significant_ratio) * error


def _weigh_members(
    task: Task, rows: ScoredRows, member_rows: Sequence[ScoredRows], prior: float
) -> tuple[float, ScoredRows]:
    """Return the members' total weight, which is at most `prior`, and `rows` with the ensemble's predictions."""
    numbers = reduce(np.intersect1d, [item.numbers for item in member_rows], rows.numbers)
    if not len(numbers):
        return prior, rows
    indices, predictions = rows.numbers.searchsorted(numbers), rows.predictions.copy()
    mean = np.mean([item.predictions[item.numbers.searchsorted(numbers)] for item in member_rows], axis=0)
    residuals = np.nan_to_num(compute_residuals(task, rows.labels[indices], np.array([predictions[indices], mean])))
    precision = READINGS_ROW_COUNT * float(np.square(residuals).sum(axis=2).mean())
    total = min(fit_weight(residuals[0], residuals[1], prior, precision), prior)
    predictions[indices] += total * (mean - predictions[indices])
    return total, rows._replace(predictions=predictions)
