"""Decides which model a node serves. `Selection` is the durable record of that, and `select_candidate` its transition.

    served                 condition, in order of precedence
    PINNED                 the operator has pinned a model
    RETAINED               a rollout is open: the new encoders have not yet scored as well as the earlier ones
    LOCAL                  it scores significantly better than SHARED, or no worse and the log has less evidence
    SHARED                 otherwise

After a discontinuity, which is a lost fork or a switch between LOCAL and SHARED, the chosen one is blended evenly with
RETAINED, the model from before: for `blend_round_count` rounds, or while RETAINED is better. So is LOCAL, for its
earlier tasks only, when it begins to train for a further one.

A node that has lost its RETAINED candidate with its disk opens a rollout with a substitute (substitute_model.py), if
the new encoders score worse than that, or if the other holders have not found them as good as their own.

Invariants:
- Candidates are compared only on rows on which neither has trained.
- The choice changes only in a commit, which also holds the chosen candidates.
- The choice says nothing about readiness, which `Readiness` decides first.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from enum import StrEnum
from typing import NamedTuple

import numpy as np
import torch
from msgspec import Struct
from msgspec.structs import replace

from sheafmesh.model.state import ModelState
from sheafmesh.model.validation import PARAMETERS as VALIDATION
from sheafmesh.model.validation import FitErrors, ScoredRows, TaskScore
from sheafmesh.node.gains import Gain
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import SCORE_METRIC, Task
from sheafmesh.tasks.drift.tracking import DriftState


@dataclass(frozen=True)
class SelectionParameters:
    """journal/selection.md gives the reasons for the values."""

    blend_round_count: int = 10
    min_rollout_row_count: int = 100
    passed_round_count: int = 10
    """A rollout ends after this many consecutive rounds with a pooled gain of at least 0 on `min_rollout_row_count`."""
    one_sided_fraction: float = 0.82
    """This fraction of a margin gives a lower bound with a confidence of 95%."""
    hop_discount: float = 0.8
    """The factor on the neighbours' pooled rows. A node's own rows return to it, so they count up to 2.8 times."""
    min_error_gain: float = -10.0
    """A candidate whose squared error is worse by less than this percentage counts as equal in that respect."""
    min_loss_points: float = -2.0
    """A smaller loss neither rejects a new log nor keeps an undone rollout open, even if it is significant."""
    min_evidence_fraction: float = 0.9
    """A RETAINED candidate with less than this fraction of another encoder's evidence is outdated."""
    max_older_trial_count: int = 8
    max_group_count: int = 24
    """Of the jackknife, whose groups are runs of consecutive rows."""


SELECTION = SelectionParameters()


class Source(StrEnum):
    """Where a candidate's encoders come from."""

    SHARED = "shared"
    LOCAL = "local"
    RETAINED = "retained"
    PINNED = "pinned"


class Candidate(NamedTuple):
    """A complete model: its adapters are in `model.config`, and its normalisation and heads in `model.private`."""

    source: Source
    model: ModelState
    task_scores: Mapping[str, TaskScore] = {}
    scored_rows: Mapping[str, ScoredRows] = {}
    fit_errors: Mapping[str, FitErrors] = {}
    drift: DriftState | None = None


class Comparison(NamedTuple):
    """One candidate's score minus another's on `row_count` rows, and the 95% margin. The default is inconclusive.

    `error_gain` is the percentage by which its squared error is lower. It resolves a difference on fewer rows.
    """

    points: float = 0.0
    margin: float = math.inf
    row_count: float = 0.0
    error_gain: float = 0.0
    error_margin: float = math.inf

    @property
    def is_negative(self) -> bool:
        """Whether the score is no higher, and either it or the squared error is significantly worse."""
        return self.points < -self.margin or (self.points <= 0 and self.error_gain < -self.error_margin)

    @property
    def is_probably_negative(self) -> bool:
        """Whether it `is_negative`, or the score is worse by half the margin and the squared error is larger too."""
        return self.is_negative or (self.points < -self.margin / 2 and self.error_gain < SELECTION.min_error_gain)


class Selection(Struct, frozen=True, kw_only=True):
    """The choice of one round. `trained_source` is SHARED or LOCAL, and keeps being chosen while another one serves.

    `evidence` is that of each sensor's log, and during a rollout that of the log behind RETAINED.
    `has_served_retained` and `is_substitute` describe the open rollout.
    `has_finished_rollout` lasts until the encoders change again. `pre_trial_digests` are the encoders that the
    node has left, by a rollout or by declining a substitute. A further change moves them to
    `older_pre_trial_digests`. `is_trial_undone` is set in a rollout back to any of these, which withdraws the later
    encoders whatever they score. A blend's RETAINED has no heads for `unblended_tasks`.
    """

    trained_source: Source = Source.SHARED
    pinned_round: int | None = None
    is_rollout_open: bool = False
    is_promoted: bool = False
    passed_round_count: int = 0
    blend_round_count: int = 0
    evidence: dict[str, int] = {}
    has_served_retained: bool = False
    is_substitute: bool = False
    has_finished_rollout: bool = False
    pre_trial_digests: dict[str, str] = {}
    older_pre_trial_digests: tuple[dict[str, str], ...] = ()
    is_trial_undone: bool = False
    unblended_tasks: tuple[str, ...] = ()

    @property
    def unpinned_sources(self) -> tuple[Source, ...]:
        """The candidates that would serve without a pin."""
        if self.is_rollout_open:
            return (Source.RETAINED,)
        return (self.trained_source, Source.RETAINED) if self.blend_round_count else (self.trained_source,)

    @property
    def sources(self) -> tuple[Source, ...]:
        """The served candidate, or the two of a blend."""
        return self.unpinned_sources if self.pinned_round is None else (Source.PINNED,)

    @property
    def is_frozen(self) -> bool:
        """Whether the served encoders are independent of the logs."""
        return self.is_rollout_open or self.pinned_round is not None


class LocalObservation(NamedTuple):
    """`gain` is SHARED's over LOCAL. `is_log_weaker` if a log has learned from fewer labels than LOCAL.

    `replaces_blend` if LOCAL scores as well as a blend's RETAINED that has little evidence.
    """

    gain: Comparison
    is_log_weaker: bool
    replaces_blend: bool = False


class RetainedObservation(NamedTuple):
    """The trained candidate's gains over RETAINED, on all scored rows and on the new samples among them.

    The held-out rows favour retained encoders that once trained on them. New samples have no such bias, but may never
    arrive. `has_readings` is false until the trained candidate has heads and readings of each added sensor.
    `is_undone` if RETAINED has the configured encoders, and `is_blend` if it has two halves.
    `has_heads` if the trained candidate can serve. It ignores a sensor of which it has no readings.
    """

    gains: tuple[Comparison, Comparison]
    has_readings: bool
    is_validated: bool = False
    is_undone: bool = False
    is_blend: bool = False
    has_heads: bool = False


class SubstituteObservation(NamedTuple):
    """The trained candidate's gain over a substitute. `is_attested` if other holders serve that one's definition."""

    gain: Comparison
    is_attested: bool


class Observation(NamedTuple):
    """What one round's training has found. A candidate that was not fitted in that round has no observation.

    `substitute_loss_points` is the result of `estimate_substitute_loss`, or 0 without a substitute that trains alone.
    `is_substitute_fetched` if it has the logs' weights. `adopted_evidence` is that of the weights that it or RETAINED
    has taken from logs.
    """

    evidence: Mapping[str, int] = {}
    local: LocalObservation | None = None
    retained: RetainedObservation | None = None
    has_jumped: bool = False
    substitute: SubstituteObservation | None = None
    substitute_loss_points: float = 0.0
    is_substitute_fetched: bool = False
    adopted_evidence: Mapping[str, int] = {}
    unblended_tasks: tuple[str, ...] = ()


class MeshState(NamedTuple):
    """What the node knows from its peers. `pooled_gains` correspond to `RetainedObservation.gains`.

    `has_missed_rollout` if the node has started from an outdated disk, and other holders serve its new encoders.
    `is_overdue` once the reconvergence bound has passed since the start. `is_log_unproved` if other holders retain
    an encoder, and the new one is rejected or untrained. `is_log_uncompared` if they have too few rows to tell.
    `is_log_unserved` if none of them has switched to it.
    `is_retained_weak` if other holders' RETAINED has far more evidence than this node's.
    `is_isolated` if a node with an empty disk has peers, but reaches no holder that serves one of its logs.
    """

    is_catching_up: bool
    is_in_sync: bool
    has_missed_rollout: bool
    pooled_gains: tuple[Gain, ...] = (Gain(), Gain())
    is_serving: bool = False
    has_served: bool = False
    is_overdue: bool = False
    is_log_unproved: bool = False
    is_log_uncompared: bool = False
    is_isolated: bool = False
    is_retained_weak: bool = False
    is_log_unserved: bool = False


def select_candidate(previous: Selection, observation: Observation, mesh: MeshState) -> Selection:
    """Return the choice of a round. `previous` is the last one, with the operator's requests applied."""
    trained_source = select_trained_source(previous, observation.local)
    retained, has_jumped = observation.retained, observation.has_jumped
    if observation.substitute and _is_substitute_required(observation.substitute, observation, mesh):
        return Selection(
            trained_source=trained_source,
            pinned_round=previous.pinned_round,
            is_rollout_open=True,
            evidence=dict(observation.adopted_evidence),
            has_served_retained=True,
            is_substitute=True,
        )
    if retained and previous.is_rollout_open:
        # A substitute serves only for as long as the node would open a rollout for it.
        is_sufficient = previous.is_substitute and not _is_substitute_preferred(retained.gains[0], observation, mesh)
        is_log_trained = _has_evidence(previous, observation, SELECTION.min_evidence_fraction)
        has_passed = retained.has_readings and (is_sufficient or any(list_passed_gains(retained, mesh, is_log_trained)))
        rollout = replace(
            previous,
            trained_source=trained_source,
            passed_round_count=previous.passed_round_count + 1 if has_passed else 0,
            evidence={**previous.evidence, **observation.adopted_evidence},
            has_served_retained=previous.has_served_retained or (mesh.is_serving and not mesh.has_missed_rollout),
        )
        if not _is_rollout_finished(rollout, observation, retained, mesh):
            return rollout
        has_jumped |= retained.is_undone and retained.is_blend
    # A substitute may be needed again if the holders reject the log later.
    is_final = previous.is_rollout_open and (previous.is_promoted or not previous.is_substitute)
    return Selection(
        trained_source=trained_source,
        pinned_round=previous.pinned_round,
        blend_round_count=count_blend_rounds(previous, observation._replace(has_jumped=has_jumped)),
        unblended_tasks=observation.unblended_tasks,
        evidence=dict(observation.evidence),
        has_finished_rollout=previous.has_finished_rollout or is_final,
        pre_trial_digests=previous.pre_trial_digests if previous.is_promoted or not is_final else {},
        older_pre_trial_digests=previous.older_pre_trial_digests,
    )


def count_blend_rounds(previous: Selection, observation: Observation) -> int:
    """Return the `blend_round_count` of a round's choice without an open rollout."""
    trained_source = select_trained_source(previous, observation.local)
    retained, has_jumped = observation.retained, observation.has_jumped
    has_jumped |= previous.blend_round_count > 0 and previous.unblended_tasks != observation.unblended_tasks
    blend_round_count = SELECTION.blend_round_count if has_jumped else previous.blend_round_count - 1
    gain = retained.gains[0] if retained else Comparison()
    # The loss from a further task grows with each update, so it is not yet significant when the blend would end.
    has_further_task = bool(observation.unblended_tasks) and trained_source is Source.LOCAL
    is_worse = gain.is_probably_negative or (has_further_task and gain.points < 0)
    is_extended = previous.blend_round_count > 0 and is_worse
    return max(blend_round_count, int(is_extended)) if retained and gain.points <= gain.margin else 0


def change_encoders(previous: Selection, digests: dict[str, str]) -> Selection:
    """Return `previous` for a node that starts with the new encoders `digests`."""
    latest, older = previous.pre_trial_digests, previous.older_pre_trial_digests
    if latest and latest != digests:
        latest, older = {}, (*older, latest)[-SELECTION.max_older_trial_count :]
    if digests in older:  # A later change to a withdrawn definition is a new trial.
        older = older[: older.index(digests) + 1]
    return replace(
        previous,
        is_promoted=False,
        passed_round_count=0,
        pre_trial_digests=latest,
        older_pre_trial_digests=older,
        is_trial_undone=digests in (latest, *older),
    )


def blend_models(trained: ModelState, retained: ModelState) -> ModelState:
    """Return the even blend. If `retained` is a blend itself, `trained` continues its later half."""
    return ModelState(trained.encoders, trained.private, blend=retained.blend or retained)


def list_passed_gains(retained: RetainedObservation, mesh: MeshState, is_log_trained: bool = True) -> list[bool]:
    """Return for each gain whether it speaks for the new encoders. A validation file overrides the neighbours."""
    if retained.is_validated:
        return [own.points >= 0 for own in retained.gains]
    return [
        is_favorable(pooled)
        and pooled.row_count >= SELECTION.min_rollout_row_count
        and excludes_loss(pooled, is_log_trained)
        and not own.is_negative
        for own, pooled in zip(retained.gains, mesh.pooled_gains, strict=True)
    ]


def is_favorable(gain: Gain) -> bool:
    """Return whether the new encoders are as good as the retained ones on the pooled rows."""
    return gain.row_count > 0 and gain.points >= 0 and gain.error_gain >= SELECTION.min_error_gain


def excludes_loss(gain: Gain, is_log_trained: bool = True) -> bool:
    """Return whether the lower bound of `gain` is no relevant loss.

    The squared error needs far fewer rows, but a log that is still training can match it at a lower score.
    """
    points = gain.points - SELECTION.one_sided_fraction * gain.margin
    error_gain = gain.error_gain - SELECTION.one_sided_fraction * gain.error_margin
    return points >= SELECTION.min_loss_points or (is_log_trained and error_gain >= SELECTION.min_error_gain)


def has_final_weight(pooled: Gain) -> bool:
    """Return whether a pooled gain has at least the weight that it gets from a neighbour that has switched."""
    return pooled.row_count >= SELECTION.hop_discount * SELECTION.min_rollout_row_count


def compare_candidates(
    tasks: Mapping[str, Task], first: Candidate, second: Candidate, is_arrivals_only: bool = False
) -> Comparison:
    """Return the score of `first` minus that of `second`, on the rows that both have scored, as a mean over tasks."""
    results = [
        result
        for name, task in tasks.items()
        if name in first.scored_rows and name in second.scored_rows
        if (result := _compare_rows(task, first.scored_rows[name], second.scored_rows[name], is_arrivals_only))
    ]
    if not results:
        return Comparison()
    points, margins, row_counts, error_gains, error_margins = zip(*results, strict=True)
    totals = sum(points), math.hypot(*margins), sum(row_counts), sum(error_gains), math.hypot(*error_margins)
    return Comparison(*(total / len(results) for total in totals))


def select_trained_source(previous: Selection, local: LocalObservation | None) -> Source:
    """Choose SHARED or LOCAL. A served LOCAL needs half the margin, which prevents oscillation."""
    is_local = previous.trained_source is Source.LOCAL
    # LOCAL is compared with SHARED alone, which is at its worst during a blend.
    if local is None or (previous.blend_round_count and not (is_local or local.is_log_weaker or local.replaces_blend)):
        return Source.SHARED
    gain = local.gain
    threshold = gain.margin if local.is_log_weaker else -gain.margin / 2 if is_local else -gain.margin
    # A few rows give a significant score by chance, so a switch on the score alone needs a lower error too.
    is_confirmed = local.is_log_weaker or is_local or gain.error_gain < -gain.error_margin / 2
    return Source.LOCAL if gain.points < threshold and is_confirmed else Source.SHARED


def _is_substitute_required(substitute: SubstituteObservation, observation: Observation, mesh: MeshState) -> bool:
    if mesh.is_catching_up:
        return mesh.is_overdue and substitute.is_attested
    if mesh.has_served:
        # A test that is repeated in every round is soon significant by chance, so it cannot overrule the holders.
        is_doubtful = mesh.is_log_unproved or mesh.is_log_uncompared or not substitute.is_attested
        return is_doubtful and substitute.gain.is_negative and substitute.gain.points < SELECTION.min_loss_points
    return _is_substitute_preferred(substitute.gain, observation, mesh, substitute.is_attested)


def _is_substitute_preferred(
    gain: Comparison, observation: Observation, mesh: MeshState, is_attested: bool = True
) -> bool:
    """Where no comparison is conclusive, the earlier encoder is the safer one only if the node can train it alone."""
    can_train_alone = not observation.substitute_loss_points
    if is_attested and (mesh.is_log_unproved or (mesh.is_log_unserved and observation.is_substitute_fetched)):
        return True
    if is_attested and mesh.is_log_uncompared and can_train_alone:
        return gain.points <= gain.margin
    if not can_train_alone:
        return gain.is_negative
    return gain.is_probably_negative or (mesh.is_isolated and gain.points < 0)


def _is_rollout_finished(
    rollout: Selection, observation: Observation, retained: RetainedObservation, mesh: MeshState
) -> bool:
    if mesh.is_catching_up or not (retained.has_readings or (rollout.is_promoted and retained.has_heads)):
        return False
    gain = retained.gains[0]
    has_proved = mesh.is_in_sync and rollout.passed_round_count >= SELECTION.passed_round_count
    is_worse = gain.is_negative and gain.points < SELECTION.min_loss_points
    is_resumed = retained.is_undone and (retained.is_blend or observation.has_jumped or not is_worse)
    # The earlier logs may be lost, or on holders that the node cannot reach. It has deleted those of older trials.
    is_trained = _has_evidence(rollout, observation, 0.5)
    is_trained &= bool(rollout.pre_trial_digests) or min(observation.evidence.values(), default=0) > 0
    is_resumed |= rollout.is_trial_undone and is_trained
    is_outdated = mesh.has_missed_rollout and not rollout.has_served_retained
    is_superseded = is_outdated and _is_superseded(rollout, observation, mesh, gain)
    return rollout.is_promoted or has_proved or is_resumed or is_superseded


def _is_superseded(previous: Selection, observation: Observation, mesh: MeshState, gain: Comparison) -> bool:
    """Another holder may serve the new encoders only on trial, so a pooled gain with its final weight must agree.

    That gain is over the other holders' RETAINED. If this node's has less evidence, its own gain suffices,
    which must be clear unless the pooled error agrees.
    """
    has_less_evidence = any(
        previous.evidence.get(sensor, 0) < SELECTION.min_evidence_fraction * evidence
        for sensor, evidence in observation.evidence.items()
    )
    pooled = mesh.pooled_gains[0]
    has_weight = has_final_weight(pooled)
    has_pooled_error = has_weight and pooled.error_gain >= SELECTION.min_error_gain
    has_lower_error = gain.row_count > 0 and (has_pooled_error or gain.error_gain > gain.error_margin / 2)
    is_own_better = has_less_evidence and gain.points >= 0 and has_lower_error
    return is_own_better or (has_weight and is_favorable(pooled) and not gain.is_negative)


def _has_evidence(rollout: Selection, observation: Observation, fraction: float) -> bool:
    """Return whether each log has at least `fraction` of the evidence behind RETAINED."""
    return all(count >= fraction * rollout.evidence.get(sensor, 0) for sensor, count in observation.evidence.items())


def compute_residuals(task: Task, labels: FloatArray, predictions: FloatArray) -> FloatArray:
    """Return each row's difference from the prediction of a perfect head, with each output at unit scale."""
    targets = task.compute_targets(labels)
    scale, offset = task.calibrate_outputs(np.nan_to_num(targets), labels)
    expected = task.convert_outputs(torch.tensor(scale * targets + offset, dtype=torch.float32)).numpy()
    unit = np.where(np.equal(scale, 0), 1, scale) if expected.shape == targets.shape else 1
    return np.asarray((predictions - expected) / unit)


def _compare_rows(task: Task, first: ScoredRows, second: ScoredRows, is_arrivals_only: bool) -> Comparison | None:
    """The variance is the jackknife's, plus that of one row for each candidate on which only it is right."""
    _, rows, other_rows = np.intersect1d(first.numbers, second.numbers, assume_unique=True, return_indices=True)
    if is_arrivals_only:
        is_arrival = first.is_arrival[rows] & second.is_arrival[other_rows]
        rows, other_rows = rows[is_arrival], other_rows[is_arrival]
    labels, pair = first.labels[rows], (first.predictions[rows], second.predictions[other_rows])
    lag = max(first.lag, second.lag)
    group_count = min(len(rows) // lag, SELECTION.max_group_count)

    if group_count <= 1:
        return None
    errors = np.nansum(np.square(compute_residuals(task, labels, np.array(pair))), axis=-1)

    def compute_gains(is_selected: np.ndarray) -> tuple[float, float]:
        metrics = [task.compute_metrics(item[is_selected], labels[is_selected]) for item in pair]
        score, other_score = (float(item.get(SCORE_METRIC, math.nan)) for item in metrics)
        error, other_error = errors[:, is_selected].sum(axis=1).tolist()
        return score - other_score, 200 * (other_error - error) / max(error + other_error, 1e-30)

    points, error_gain = compute_gains(np.ones(len(rows), np.bool_))
    if not math.isfinite(points):
        return None
    groups = np.arange(len(rows)) * group_count // len(rows)
    replicates = np.nan_to_num([compute_gains(groups != index) for index in range(group_count)])
    trial_counts = np.array([max(1, *(task.count_scored_rows(item, labels) for item in pair)), len(rows)]) / lag
    variances = (group_count - 1) * replicates.var(axis=0) + 2 * (100 / trial_counts) ** 2
    margin, error_margin = (VALIDATION.margin_standard_errors * np.sqrt(variances)).tolist()
    return Comparison(points, margin, len(rows), error_gain, error_margin)
