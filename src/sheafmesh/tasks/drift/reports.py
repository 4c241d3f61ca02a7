"""Converts the neighbours' reports to a prior on when the node's own antenna rotated.

One or two labels cannot distinguish a rotation from an outlier, so nodes diffuse one number, the fraction of nearby
nodes whose own labels show a recent rotation:

    report = own_weight * own report + (1 - own_weight) * mean of the neighbours' reports.

A rise of the neighbours' mean shows that sites changed within `recent_round_count` rounds. It is spread evenly over
those rounds, and credited to the first row that arrived after each. A report never moves a label by itself.
Rows are numbered in order of arrival, including those that the sample buffer has dropped.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class ReportParameters:
    """The constants of the diffusion, measured in journal/drift-posterior.md."""

    own_weight: float = 0.3
    recent_round_count: int = 64
    min_probability: float = 0.2  # Noisy labels of an unchanged site give less. The own report is 0 up to this value.
    # A rise from `min_report` to `full_report` has a total weight of 1. Less is one uncertain, distant node.
    min_report: float = 0.02
    full_report: float = 0.2
    min_echo_fraction: float = 0.2  # Of a node's own report, which returns in its neighbours' reports.
    echo_decay: float = 0.9  # Per round. The neighbours still return an own report after it has fallen.
    level_decay: float = 0.98  # Per round. It lets a later rise count again.


PARAMETERS = ReportParameters()


class RotationPrior(NamedTuple):
    """By row index, the weight of the reports that it is the first row after a rotation; and the oldest recent row.

    The node had the first `initial_row_count` rows before it had a model.
    """

    report_weights: Mapping[int, float] = {}
    first_recent_row: int = 0
    initial_row_count: int = 0

    def select_rows(self, rows: NDArray[np.intp]) -> "RotationPrior":
        """Return the prior for the ascending indices `rows`. A row that is not among them counts as the next one."""
        weights: defaultdict[int, float] = defaultdict(float)
        for row, weight in self.report_weights.items():
            weights[int(rows.searchsorted(row))] += weight
        return RotationPrior(weights, *rows.searchsorted([self.first_recent_row, self.initial_row_count]).tolist())


@dataclass(frozen=True)
class ReportState:
    """`row_counts` has the number of arrived rows in each recent round, and `weights` the credit by row number."""

    own_probability: float = 0.0
    neighbor_report: float = 0.0
    level: float = 0.0
    row_counts: tuple[int, ...] = ()
    weights: Mapping[int, float] = field(default_factory=dict)
    initial_row_count: int = 0
    echoed_report: float = 0.0


def reset_rows(state: ReportState, initial_row_count: int, recent_rows: range) -> ReportState:
    """Delete all credit, and spread the arrival of `recent_rows` evenly over the recent rounds."""
    round_count = PARAMETERS.recent_round_count
    row_counts = tuple(recent_rows.start + len(recent_rows) * index // round_count for index in range(round_count))
    return replace(state, level=0.0, row_counts=row_counts, weights={}, initial_row_count=initial_row_count)


def compute_report(state: ReportState) -> float:
    """Return the value from 0 to 1 to send to the neighbours."""
    return PARAMETERS.own_weight * _compute_own_report(state) + (1 - PARAMETERS.own_weight) * state.neighbor_report


def record_round(state: ReportState, rows: range, neighbor_reports: Sequence[float]) -> tuple[ReportState, float]:
    """Credit a rise of the mean of `neighbor_reports`. Return the state, and the weight that buffered `rows` gained."""
    round_count = PARAMETERS.recent_round_count
    row_counts = (*(state.row_counts or (rows.stop,) * round_count)[1:], rows.stop)
    neighbor_report = sum(neighbor_reports) / max(len(neighbor_reports), 1)
    echoed_report = max(_compute_own_report(state), PARAMETERS.echo_decay * state.echoed_report)
    echo = _compute_echo_fraction(max(len(neighbor_reports), 1)) * echoed_report
    excess = neighbor_report - echo - PARAMETERS.min_report
    level = min(max(excess, 0.0) / (PARAMETERS.full_report - PARAMETERS.min_report), 1.0)
    rise, level = level - state.level, max(level, PARAMETERS.level_decay * state.level)
    state = replace(
        state, neighbor_report=neighbor_report, level=level, row_counts=row_counts, echoed_report=echoed_report
    )
    if rise <= 0:
        return state, 0.0
    gains = {row: rise * count / round_count for row, count in Counter(row_counts).items()}
    weights = {**state.weights, **{row: state.weights.get(row, 0.0) + gain for row, gain in gains.items()}}
    state = replace(state, weights={row: weight for row, weight in weights.items() if row >= rows.start})
    return state, sum(gain for row, gain in gains.items() if row in rows)


def build_prior(state: ReportState, first_row: int) -> RotationPrior:
    """Return the prior for samples that start at the row number `first_row`, after at least one `record_round`."""
    weights = {row - first_row: weight for row, weight in state.weights.items()}
    return RotationPrior(weights, state.row_counts[0] - first_row, state.initial_row_count - first_row)


def _compute_echo_fraction(neighbor_count: int) -> float:
    """Return the fraction of the own report that returns in a clique. It would let one outlier confirm itself."""
    forwarded = 1 - PARAMETERS.own_weight
    neighbor_ratio = forwarded / (neighbor_count - forwarded * (neighbor_count - 1))
    return max(PARAMETERS.own_weight * neighbor_ratio / (1 - forwarded * neighbor_ratio), PARAMETERS.min_echo_fraction)


def _compute_own_report(state: ReportState) -> float:
    return max(state.own_probability - PARAMETERS.min_probability, 0.0) / (1 - PARAMETERS.min_probability)
