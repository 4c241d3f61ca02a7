"""Follows a site that changes: by the declared moves of its antenna, and by local experts for all other changes.

Invariant: a label differs from the stored one only if it precedes a declared move. The state is not durable. It follows
from the samples and the declarations, so the first fit after a start restores it.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from sheafmesh.data.buffer import TrainingRows
from sheafmesh.data.declared_changes import LocatedChange, number_periods, select_changes
from sheafmesh.data.held_out import Sequences
from sheafmesh.model.expert_head import ExpertTable, find_expert_table
from sheafmesh.model.sensor_choice import remove_interrupted_sensors
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import Task
from sheafmesh.tasks.drift.protocols import Rotations
from sheafmesh.tasks.features import TaskFeatures, scale_task_features


@dataclass(frozen=True)
class TrackingParameters:
    """The schedule of the estimates, measured in journal/drift.md."""

    min_interval_rounds: int = 8  # Between estimates, if rows have arrived.
    # Without new rows, each interval is as long as all since the last ones, within these two limits.
    max_interval_rounds: int = 32
    max_idle_interval_rounds: int = 512
    urgent_row_count: int = 16  # Each of the first labels after a declared move causes an estimate at once.
    min_shift_change: float = 0.1  # In label columns. A smaller change of an estimate is not worth a refit.


PARAMETERS = TrackingParameters()


class Suspicion(NamedTuple):
    """From about `first_sequence` on, the labels of `task` are displaced by `shift` columns in most of the site."""

    task: str
    first_sequence: int
    shift: int


class SiteEstimate(NamedTuple):
    """By task, the `rotations` at the declared `moves`, and the answers of the local experts."""

    moves: Sequence[LocatedChange] = ()
    rotations: Mapping[str, Rotations] = {}
    expert_tables: Mapping[str, ExpertTable] = {}

    def align_samples(self, samples: SampleBatch, sequences: Sequences) -> SampleBatch:
        """Return `samples` with the labels that the antenna would measure now."""
        if not self.rotations:
            return samples
        periods = number_periods(self.moves, sequences)
        aligned = {name: item.align_labels(samples.labels[name], periods) for name, item in self.rotations.items()}
        return replace(samples, labels={**samples.labels, **aligned})

    def list_shifts(self) -> dict[str, dict[str, float]]:
        """Return the estimated shifts by the id of their declaration, and by task."""
        shifts = {name: item.list_shifts() for name, item in self.rotations.items()}
        return {
            move.change.id: {name: values[index] for name, values in shifts.items()}
            for index, move in enumerate(self.moves)
        }

    def find_suspicion(self, changes: Sequence[LocatedChange]) -> Suspicion | None:
        """Return a suspected rotation that no dismissal among `changes` covers."""
        dismissed_sequence = max((item.first_sequence for item in select_changes(changes, "dismissal")), default=0)
        for name, table in self.expert_tables.items():
            if table.rotation and table.rotation[0] >= dismissed_sequence:
                return Suspicion(name, *table.rotation)
        return None


@dataclass(frozen=True)
class SiteState:
    """`rows` are the numbers of the buffered rows, and `estimate` is from `estimated_rows`."""

    estimate: SiteEstimate = field(default_factory=SiteEstimate)
    rows: range = range(0)
    estimated_rows: range = range(0)
    age_rounds: int = PARAMETERS.max_interval_rounds
    idle_rounds: int = 0  # From the last estimate with new rows to the latest one.
    is_urgent: bool = False

    @property
    def is_estimate_due(self) -> bool:
        """Whether `update_estimate` would estimate again."""
        # The encoders of a new or wiped node are untrained at its first estimate of a move.
        first_interval_rounds = (
            PARAMETERS.min_interval_rounds if self.estimate.moves else PARAMETERS.max_interval_rounds
        )
        idle_interval_rounds = min(max(self.idle_rounds, first_interval_rounds), PARAMETERS.max_idle_interval_rounds)
        interval_rounds = idle_interval_rounds if self.rows == self.estimated_rows else PARAMETERS.min_interval_rounds
        return self.is_urgent or self.age_rounds >= interval_rounds


def start_round(state: SiteState, training_rows: TrainingRows, rows: range, is_replaced: bool) -> SiteState:
    """Advance by one round. With `is_replaced`, the samples have been edited, and the experts may rest on others."""
    moves, estimate = select_changes(training_rows.site_changes, "antenna"), state.estimate
    is_urgent = state.is_urgent or is_replaced or moves != list(estimate.moves)
    if is_replaced and estimate.expert_tables:
        estimate = estimate._replace(expert_tables={})
    if moves and rows != state.estimated_rows:
        earlier_count = int(np.count_nonzero(training_rows.sequences >= moves[-1].first_sequence))
        earlier_count -= rows.stop - state.estimated_rows.stop
        is_urgent |= earlier_count < PARAMETERS.urgent_row_count
    return replace(state, estimate=estimate, rows=rows, age_rounds=state.age_rounds + 1, is_urgent=is_urgent)


def update_estimate(
    state: SiteState,
    tasks: Mapping[str, Task],
    task_features: Mapping[str, TaskFeatures],
    training_rows: TrainingRows,
    fusion: FloatArray,
) -> SiteState:
    """Estimate again if that is due. An unchanged estimate keeps its identity, which spares frozen models a refit."""
    if not state.is_estimate_due:
        return state
    previous, samples, sequences = state.estimate, training_rows.samples, training_rows.sequences
    moves = select_changes(training_rows.site_changes, "antenna")
    has_same_moves, periods = moves == list(previous.moves), number_periods(moves, sequences)
    rotations = dict(previous.rotations) if has_same_moves else {}
    for name, features in task_features.items() if moves else ():
        rows, values, _ = remove_interrupted_sensors(features, fusion)
        inputs = scale_task_features(tasks[name], values).numpy(), samples.labels[name][rows], periods[rows]
        first_sequences = _find_last_rotations(tasks[name], features, samples.labels[name], sequences, moves)
        estimated = tasks[name].estimate_rotations(*inputs, sequences[rows].searchsorted(first_sequences))
        if estimated and not (name in rotations and _have_same_shifts(estimated, rotations[name])):
            rotations[name] = estimated
    estimate = SiteEstimate(moves, rotations)

    labels = estimate.align_samples(samples, sequences).labels
    tables = {
        name: table
        for name, features in task_features.items()
        if (table := find_expert_table(tasks[name], features, labels[name][features.rows], sequences[features.rows]))
    }
    has_same_rotations = all(item is previous.rotations.get(name) for name, item in rotations.items())
    is_unchanged = has_same_moves and has_same_rotations and not tables and not previous.expert_tables
    return SiteState(
        previous if is_unchanged else estimate._replace(expert_tables=tables),
        state.rows,
        state.rows,
        age_rounds=0,
        idle_rounds=state.idle_rounds + state.age_rounds if state.rows == state.estimated_rows else 0,
    )


def _find_last_rotations(
    task: Task, features: TaskFeatures, labels: FloatArray, sequences: Sequences, moves: Sequence[LocatedChange]
) -> Sequences:
    """Return, for each move, the first sequence of the last undeclared rotation before it, or 0.

    Against older rows, the move's estimate would include that rotation, and shift the rows that show it twice.
    """
    first_sequences, periods = np.zeros(len(moves), np.int64), number_periods(moves, sequences[features.rows])
    for period in np.unique(periods[periods < len(moves)]):
        part = features.select_rows(periods == period)
        if (table := find_expert_table(task, part, labels[part.rows], sequences[part.rows])) and table.rotation:
            first_sequences[period:] = table.rotation[0]
    return first_sequences


def _have_same_shifts(first: Rotations, second: Rotations) -> bool:
    return np.allclose(first.list_shifts(), second.list_shifts(), rtol=0, atol=PARAMETERS.min_shift_change)
