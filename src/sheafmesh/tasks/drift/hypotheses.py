"""Scores hypotheses of one change in a node's labels against the hypothesis of no change.

Each hypothesis predicts every block of rows from the earlier blocks (`neighbors.py`), and a block is one observation:

    evidence = sum over blocks of mean log p(outcome | hypothesis) / p(outcome | no change)

| kind     | from its change point on                                                  |
| -------- | ------------------------------------------------------------------------- |
| ROTATION | All outcomes are shifted.                                                 |
| LOCAL    | Some area has other outcomes, as behind an obstacle.                      |
| RANDOM   | The outcomes do not depend on the readings.                               |
| STUCK    | Rows from different areas have one outcome, as with a defective receiver. |

The last three may have ended at a second change point. Only a sample of each interval between two change points is
predicted, so the cost is about linear in the rows. All rows predict it, since a sample of them would add errors.
"""

import math
from collections.abc import Mapping
from enum import Enum, auto
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.drift.neighbors import Indices, NeighborModel, compute_log_ratios

MAX_INTERVAL_ROW_COUNT = 24
END_ODDS = 0.1  # Of a change that has ended at one change point, against one that lasts.
RANDOM_TAIL_ODDS = 1e-3  # Of random labels from one change point on, after a rotation
MIN_ROTATED_BLOCK_COUNT = 8  # and at least this many blocks.
MAX_BLUR_GAIN = 0.3  # Per block. A larger gain comes from a small rotation itself.
MIN_STUCK_VARIANCE_FRACTION = 0.05  # Of the variance of all rows' points. Within one spot, one outcome is normal.


class Kind(Enum):
    """The form of a change."""

    ROTATION = auto()
    LOCAL = auto()
    RANDOM = auto()
    STUCK = auto()


class Hypothesis(NamedTuple):
    """A change of the rows from `start` to `stop`. `rotation_probabilities` is the posterior of a rotation's size."""

    kind: Kind
    start: int
    stop: int
    evidence: float
    log_odds: float
    rotation_probabilities: FloatArray | None = None


class HypothesisSearch:
    """Scores the ascending change `points`. Arrays are indexed by sampled row, and then by change point."""

    def __init__(self, model: NeighborModel, points: Indices) -> None:
        self.model, self.points, row_count = model, points, len(model.outcomes)
        self._bounds = bounds = np.append(points, row_count)
        parts = [range(a, b, math.ceil((b - a) / MAX_INTERVAL_ROW_COUNT)) for a, b in pairwise([0, *bounds])]
        self.rows = rows = np.concatenate(parts)
        self.strides = np.diff(rows, append=row_count).astype(np.float32)
        blocks = model.blocks[rows]
        self._outcomes = outcomes = model.outcomes[rows]
        self._shares = ((model.shares[rows] > 0) / np.bincount(blocks)[blocks]).astype(
            np.float32
        )  # Of one observation.
        self._is_after = (rows[:, None] >= points).astype(np.float32)
        # The number of blocks from each change point to each later one, and then to the end.
        self.block_counts = model.blocks[bounds - 1] + 1 - model.blocks[points, None]
        self._base = model.base[outcomes, None]
        is_new = (np.arange(row_count)[:, None] >= points).astype(np.float32)
        self._is_new, prior_mass = is_new, model.kernel.prior_mass
        self._similarities = model.kernel.compute_weights(rows, np.arange(row_count))
        self._agreements = model.confusion.T[outcomes].take(model.outcomes, axis=1)
        self._weights = self._similarities * model.shares * (model.blocks < blocks[:, None])
        self._hits = self._weights * self._agreements
        self._new_hits, self._new_mass = self._hits @ is_new, self._weights @ is_new
        self._old_hits = self._hits @ (1 - is_new) + prior_mass * self._base
        self._old_mass = self._weights @ (1 - is_new) + prior_mass
        self._mass = self._old_mass[:, :1] + self._new_mass[:, :1]
        self._unchanged = compute_log_ratios((self._old_hits + self._new_hits)[:, :1] / self._mass, self._base)
        # Random labels are of any outcome, or have the frequencies of the other rows.
        counts = np.bincount(model.outcomes, minlength=len(model.base)) - 0.5
        self._frequencies = (counts[outcomes, None] / (row_count - 1 + len(counts) / 2)).astype(np.float32)
        gains = (self._unchanged - compute_log_ratios(self._frequencies, self._base))[:, 0] * self._shares
        # The evidence that the readings predict the outcomes before each change point at all.
        self.old_information = gains @ (1 - self._is_after)

    def score_outcomes(self, outcomes: Indices, start: int) -> float:
        """Return the evidence, on the rows from `start` on, that the corrected `outcomes` have no change."""
        model = self.model
        hits = np.vecdot(self._weights, model.confusion.T[outcomes[self.rows]].take(outcomes, axis=1))[:, None]
        ratios = compute_log_ratios((hits + model.kernel.prior_mass * self._base) / self._mass, self._base)
        return float((self._shares * (self.rows >= start)) @ (ratios - self._unchanged)[:, 0])

    def find_changes(
        self, stuck_confusion: FloatArray, odds: Mapping[Kind, NDArray[np.floating]], min_block_count: int
    ) -> list[Hypothesis]:
        """Return the most probable hypothesis of each kind but `ROTATION`, for each change point's prior `odds`."""
        factors = ((self.points[:, None] < self._bounds) & (self.block_counts >= min_block_count)).astype(np.float32)
        factors[:, :-1] *= END_ODDS
        evidences = {
            Kind.LOCAL: self._sum_evidence(self._predict_local_change()),
            Kind.RANDOM: np.maximum(self._sum_evidence(self._base), self._sum_evidence(self._frequencies)),
            Kind.STUCK: self._score_stuck_labels(stuck_confusion),
        }
        resumption_evidence, hypotheses = self._score_resumptions(), []
        for kind, evidence in evidences.items():
            evidence[:, :-1] += resumption_evidence
            with np.errstate(divide="ignore"):
                log_odds = evidence + np.log(odds[kind][:, None] * factors)
            cell = np.unravel_index(log_odds.argmax(), log_odds.shape)
            start, stop = self._bounds[list(cell)].tolist()
            hypotheses.append(Hypothesis(kind, start, stop, float(evidence[cell]), float(log_odds[cell])))
        return hypotheses

    def find_rotation(self, rotations: FloatArray, odds: FloatArray) -> Hypothesis:
        """Return the most probable rotation, for transition matrices `rotations` and each change point's `odds`."""
        model, base = self.model, self._base[..., None]
        indicators = np.eye(len(model.base), dtype=np.float32)[model.outcomes]
        intervals = pairwise([0, *self.points])
        votes = np.stack([self._weights[:, a:b] @ indicators[a:b] for a, b in intervals], axis=1).cumsum(axis=1)
        identity = np.eye(len(model.base), dtype=np.float32)
        blur = identity / 2 + (np.roll(identity, 1, axis=1) + np.roll(identity, -1, axis=1)) / 4
        transitions = np.concatenate([rotations, blur[None]])
        old_hits = votes @ np.ascontiguousarray((transitions @ model.confusion).T)[self._outcomes]
        rotated = (old_hits + self._new_hits[..., None] + model.kernel.prior_mass * base) / self._mass[..., None]
        ratios = (compute_log_ratios(rotated, base) - self._unchanged[..., None]) * self._is_after[..., None]
        # Shifting some of the rows also widens a confusion that is too narrow. That gain is no evidence of a rotation.
        blur_gains = (self._shares @ ratios[..., -1]).clip(0, MAX_BLUR_GAIN * (self._shares @ self._is_after))
        ratios = ratios[..., :-1]
        # Labels that nothing predicts, as of a drive at dusk, may follow from a second change point.
        tails = self._sum_evidence(self._base)[:, -1] + math.log(RANDOM_TAIL_ODDS)
        tails = np.where(self.block_counts[:, :-1] >= MIN_ROTATED_BLOCK_COUNT, tails, -np.inf).T[..., None]
        partial = np.tensordot(self._shares * (1 - self._is_after.T), ratios, 1) + tails
        evidences = np.maximum(np.tensordot(self._shares, ratios, 1), partial.max(axis=0)) - math.log(len(rotations))
        evidences -= blur_gains[:, None]
        totals = np.logaddexp.reduce(evidences, axis=1)
        with np.errstate(divide="ignore"):
            index = int((log_odds := totals + np.log(odds)).argmax())
        rows, probabilities = (int(self.points[index]), len(model.outcomes)), np.exp(evidences[index] - totals[index])
        return Hypothesis(Kind.ROTATION, *rows, float(totals[index]), float(log_odds[index]), probabilities)

    def _sum_evidence(self, probabilities: FloatArray) -> FloatArray:
        """Return the evidence of predicted `probabilities`, indexed like `block_counts`."""
        ratios = (compute_log_ratios(probabilities, self._base) - self._unchanged) * self._is_after
        ratios *= self._shares[:, None]
        return np.column_stack([ratios.T @ (1 - self._is_after), ratios.sum(axis=0)])

    def _predict_local_change(self) -> FloatArray:
        """New rows that contradict the old ones predict alone. The others are pooled with the old ones."""
        model, prior_mass = self.model, self.model.kernel.prior_mass
        old_shares = (1 - self._is_after) * (self.strides * model.shares[self.rows])[:, None]
        old_hits = (self._similarities * self._agreements).T @ old_shares + prior_mass * model.base[
            model.outcomes, None
        ]
        old_probabilities = old_hits / (self._similarities.T @ old_shares + prior_mass)
        contradictions = self._is_new / (1 + len(model.base) * old_probabilities)
        agreements = self._is_new - contradictions
        agreeing_mass = self._weights @ agreements
        pooled = (self._old_hits + self._hits @ agreements) / (self._old_mass + agreeing_mass)
        hits = self._hits @ contradictions + (prior_mass + agreeing_mass) * pooled
        return np.asarray(hits / (prior_mass + self._new_mass))

    def _score_stuck_labels(self, confusion: FloatArray) -> FloatArray:
        def sum_intervals(values: FloatArray) -> FloatArray:
            tails = np.pad(self._is_after.T @ (values * self._shares[:, None]), ((0, 1), (0, 0)))
            return np.asarray(tails[:-1, None] - tails)

        ratios = compute_log_ratios(confusion.T[self._outcomes], self._base) - self._unchanged
        points = self.model.kernel.points[self.rows]
        counts = sum_intervals(np.ones_like(self._base)).clip(min=1e-3)
        squares = sum_intervals(np.vecdot(points, points)[:, None]) / counts
        variances = squares[..., 0] - np.square(sum_intervals(points) / counts).sum(axis=2)
        is_spread = variances >= MIN_STUCK_VARIANCE_FRACTION * self.model.kernel.points.var(axis=0).sum()
        # The choice of the outcome costs nothing here, so that equal labels are stuck ones and no local change.
        return np.where(is_spread, sum_intervals(ratios).max(axis=2), -np.inf)

    def _score_resumptions(self) -> FloatArray:
        """Return the evidence, on the rows after each interval between two change points, for omitting its rows."""
        hits = self._old_hits[:, :, None] + self._new_hits[:, None]
        resumed = hits / (self._old_mass[:, :, None] + self._new_mass[:, None])
        ratios = compute_log_ratios(resumed, self._base[..., None]) - self._unchanged[..., None]
        return np.asarray(np.tensordot(self._shares, ratios * self._is_after[:, None], 1))
