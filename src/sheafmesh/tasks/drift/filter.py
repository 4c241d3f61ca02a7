"""Bayesian change-point detection: a function from a node's stored labels to what they would be now.

The most probable hypothesis of `hypotheses.py` is applied, and the search is repeated on the result.

| hypothesis                                      | correction                                                |
| ----------------------------------------------- | --------------------------------------------------------- |
| a rotation                                      | The earlier labels are shifted.                           |
| a local change                                  | The later labels replace the earlier ones in its area.    |
| random or stuck labels, or a change that ended  | The other labels replace these, where they cover them.    |

A task's own estimate of a rotation is applied first, unless a probable hypothesis predicts the labels better.
No state is kept, so a restart or an edit of the samples gives the same result.
journal/drift-filter.md has the measurements.
"""

import math
from collections.abc import Callable
from enum import Enum, auto
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.drift.changepoints import MIN_OLD_ROWS, SEGMENT_GROWTH
from sheafmesh.tasks.drift.familiarity import are_rows_familiar, has_familiar_run
from sheafmesh.tasks.drift.hypotheses import Hypothesis, HypothesisSearch, Kind
from sheafmesh.tasks.drift.neighbors import Indices, NeighborModel, compute_log_ratios, fit_neighbor_model
from sheafmesh.tasks.drift.reports import RotationPrior

# Prior odds at one change point, against no change. A false rotation moves every label, and other changes only some.
CHANGE_ODDS = 1e-3
ROTATION_ODDS = 3e-5
REPORTED_ROTATION_ODDS = 0.01  # For a report weight of 1.
# Fewer blocks may be outliers. A drive has about 4, and its position error looks like a rotation.
MIN_BLOCK_COUNT = 4
MIN_OLD_BLOCK_COUNT = 16  # Before a change. Fewer, as of the first drives, do not yet predict the next ones.
MIN_REPORTED_ROTATION_BLOCK_COUNT = 6  # Of fewer, three outliers would be a majority.
MIN_UNREPORTED_ROTATION_BLOCK_COUNT = 8
MIN_OLD_INFORMATION = 10.0  # Labels that the readings have never predicted cannot show a change.
# The evidence by which a task's estimate of a rotation must exceed a probable hypothesis. It was fitted to the labels,
# so it must clearly beat faulty ones. It reads whole labels, so a rotation of outcomes must clearly beat it.
ESTIMATE_EVIDENCE_MARGINS = {Kind.ROTATION: -2.0, Kind.LOCAL: 0.0, Kind.RANDOM: 3.0, Kind.STUCK: 3.0}
# A stuck receiver and an obstacle that leaves one beam give equal labels. They count as the first below this number of
# blocks. From it on, they stay as they are and correct nothing.
MIN_DOUBTFUL_STUCK_BLOCK_COUNT = 20
MIN_IDLE_BLOCK_COUNT = 56
MIN_CONSTANT_FRACTION = 0.9  # Of a run, on two adjacent outcomes.
# The frames of many interleaved users look independent, so their mean position error is significant. Over the whole
# site it reaches the labels' scatter, and in a small area 5 times that. So a change must exceed these ratios.
MIN_CHANGE_RATIOS = {Kind.ROTATION: 1.25, Kind.LOCAL: 6.0}
MAX_CHANGE_COUNT = 4
REFINED_POINT_COUNT = 13
MIN_CONTRADICTION_LOG_RATIO = math.log(3)
# A row is covered by others if their kernel mass at it is this fraction of a low quantile of that among themselves.
COVERAGE_FRACTION = 0.1
COVERAGE_QUANTILE = 0.1


class RotationModel(NamedTuple):
    """`transitions` are (rotations, outcomes, outcomes). `rotate_labels` takes each rotation's probability.

    `estimate_rotation` returns aligned labels, or its argument, and the probability of a recent rotation.
    `is_widespread` takes the labels before and after a rotation, and returns whether several areas show it.
    """

    transitions: FloatArray
    rotate_labels: Callable[[FloatArray, FloatArray], FloatArray]
    estimate_rotation: Callable[[FloatArray], tuple[FloatArray, float]]
    is_widespread: Callable[[FloatArray, FloatArray], bool]
    prior: RotationPrior


class OutcomeModel(NamedTuple):
    """How a task's labels become outcomes, and the candidates for `NeighborModel.confusion`, narrowest first.

    No defect gives the `idle_outcome`, so a long run of it shows the site as it is. `compute_change_ratio` takes
    the labels before and after a correction, and those of some first rows without a change among them. It returns how
    far the labels have moved, over how far those of similar rows differ.
    """

    find_outcomes: Callable[[FloatArray], Indices]
    confusions: FloatArray
    rotation: RotationModel | None = None
    idle_outcome: int | None = None
    compute_change_ratio: Callable[[FloatArray, FloatArray, FloatArray], float] | None = None


class FilteredLabels(NamedTuple):
    """The fields of `CorrectedLabels`, and whether each row lies in an interval of invalid labels."""

    labels: FloatArray
    is_rotated: bool
    rotation_probability: float
    is_invalid: NDArray[np.bool_]


class _Verdict(Enum):
    CURRENT = auto()  # The labels show the site as it is now.
    INVALID = auto()
    DOUBTFUL = auto()  # They are replaced only for the search of further changes, and then restored.


def filter_labels(model: OutcomeModel, history: LabelHistory) -> FilteredLabels:
    """Correct the complete `history.labels`. If no change is probable, return the same array."""
    labels, is_rotated, rotation_probability = history.labels, False, 0.0
    is_invalid = np.zeros(len(labels), np.bool_)
    provisional: list[tuple[FloatArray, FloatArray]] = []  # The labels before and after each doubtful replacement.
    for _ in range(MAX_CHANGE_COUNT if len(labels) > MIN_OLD_ROWS else 0):
        previous = aligned = labels
        neighbors = fit_neighbor_model(history, model.find_outcomes(labels), model.confusions, ~is_invalid)
        if model.rotation and not is_rotated:
            estimate, probability = model.rotation.estimate_rotation(labels)
            aligned = _discard_small_change(model, neighbors, None, labels, estimate)
            rotation_probability = probability if aligned is estimate else 0.0
        search, best = _find_best_hypothesis(model, neighbors, is_rotated, is_estimated=aligned is not labels)
        if aligned is labels and not is_invalid.any() and _is_partial_rotation(model, best, labels):
            other_search, other = _find_best_hypothesis(model._replace(rotation=None), neighbors, is_rotated, False)
            if other.kind is Kind.LOCAL and other.stop == len(labels):
                search, best = other_search, other
        if aligned is not labels and not _refutes_estimate(search, best, model.find_outcomes(aligned)):
            labels, is_rotated = aligned, True
        elif best.log_odds <= 0:
            break
        elif model.rotation and best.rotation_probabilities is not None:
            rotated = _rotate_earlier_labels(model.rotation, best, labels)
            labels = _discard_small_change(model, neighbors, best, labels, rotated)
            is_rotated |= labels is rotated
        elif (verdict := _judge_labels(model, best, neighbors)) is _Verdict.CURRENT:
            replaced = _replace_outdated_labels(search, best.start, labels)
            # After a long run of stuck labels, an inexact change point lets a local change predict them better.
            is_stuck = _is_constant_run(model, neighbors.outcomes[best.start :]) and _has_common_replacement(
                neighbors.outcomes, model.find_outcomes(replaced[: best.start])
            )
            labels = labels if is_stuck else _discard_small_change(model, neighbors, best, labels, replaced)
        else:
            replaced = _replace_invalid_labels(search, best.start, best.stop, labels)
            labels = _discard_small_change(model, neighbors, best, labels, replaced)
            is_invalid[best.start : best.stop] = True
            if verdict is _Verdict.DOUBTFUL:
                provisional.append((previous, labels))
        if np.array_equal(labels, previous):
            break
    for before, after in reversed(provisional):
        is_restored = (before != after).any(axis=1) & (model.find_outcomes(labels) == model.find_outcomes(after))
        labels = np.where(is_restored[:, None], before, labels)
    labels = history.labels if np.array_equal(labels, history.labels) else labels
    return FilteredLabels(labels, is_rotated, rotation_probability, is_invalid)


def _rotate_earlier_labels(rotation: RotationModel, change: Hypothesis, labels: FloatArray) -> FloatArray:
    assert change.rotation_probabilities is not None
    rotated = rotation.rotate_labels(labels[: change.start], change.rotation_probabilities)
    return np.vstack([rotated, labels[change.start :]])


def _is_partial_rotation(model: OutcomeModel, change: Hypothesis, labels: FloatArray) -> bool:
    """Return whether `change` is a probable rotation that too little of the site shows. It may be a local change."""
    if not model.rotation or change.rotation_probabilities is None or change.log_odds <= 0:
        return False
    rotated = _rotate_earlier_labels(model.rotation, change, labels)
    return not np.array_equal(rotated, labels) and not model.rotation.is_widespread(labels, rotated)


def _discard_small_change(
    model: OutcomeModel, neighbors: NeighborModel, change: Hypothesis | None, labels: FloatArray, corrected: FloatArray
) -> FloatArray:
    """Return `corrected`, or `labels` if the `change` is within their scatter, a rotation of one area, or elsewhere.

    A `change` of None is the task's own rotation.
    """
    kind, consistent = (change.kind, labels[: change.start]) if change else (Kind.ROTATION, corrected)
    if np.array_equal(labels, corrected):
        return corrected
    if not _is_among_other_rows(neighbors, change, model.find_outcomes(corrected)):
        return labels
    if model.compute_change_ratio is None or kind not in MIN_CHANGE_RATIOS:
        return corrected
    if kind is Kind.ROTATION and model.rotation and not model.rotation.is_widespread(labels, corrected):
        return labels
    return corrected if model.compute_change_ratio(labels, corrected, consistent) > MIN_CHANGE_RATIOS[kind] else labels


def _is_among_other_rows(neighbors: NeighborModel, change: Hypothesis | None, corrected: Indices) -> bool:
    """Return whether the rows of a `change` have the readings of those that they contradict."""
    rows, distances = np.arange(len(corrected)), np.abs(corrected - neighbors.outcomes)
    if not distances.any():
        return True
    moved_rows = rows[2 * distances >= np.median(distances[distances > 0])]
    if change is None or change.kind is Kind.ROTATION:
        # If an antenna has turned back, the rows before its first turn stay.
        first_rows, new_rows = rows[: moved_rows[0]], rows[change.start if change else moved_rows[-1] + 1 :]
        return all(
            are_rows_familiar(neighbors, later, earlier) or has_familiar_run(neighbors, later, earlier, corrected)
            for later, earlier in ((new_rows, moved_rows), (moved_rows, first_rows))
        )
    if moved_rows[0] >= change.start:
        return are_rows_familiar(neighbors, moved_rows, np.r_[: change.start, change.stop : len(rows)])
    return are_rows_familiar(neighbors, rows[change.start :], rows[: change.start], moved_rows)


def _judge_labels(model: OutcomeModel, change: Hypothesis, neighbors: NeighborModel) -> _Verdict:
    """Return the verdict on the rows of a probable `change` that is no rotation."""
    blocks = neighbors.blocks
    is_lasting = change.stop == len(blocks)
    if change.kind is Kind.STUCK:
        # Equal labels do not show how long their blocks are, so those count as at least as long as the earlier ones.
        old_count = blocks[change.start]
        block_count = min(blocks[-1] + 1 - old_count, (len(blocks) - change.start) * old_count // change.start)
        if not is_lasting or block_count < MIN_DOUBTFUL_STUCK_BLOCK_COUNT:
            return _Verdict.INVALID
        is_idle = np.bincount(neighbors.outcomes[change.start :]).argmax() == model.idle_outcome
        return _Verdict.CURRENT if is_idle and block_count >= MIN_IDLE_BLOCK_COUNT else _Verdict.DOUBTFUL
    if change.kind is Kind.LOCAL and is_lasting:
        return _Verdict.CURRENT
    # If features predict labels badly, the encoders may be at fault, and they need those labels to learn.
    return _Verdict.DOUBTFUL if neighbors.kernel.has_features else _Verdict.INVALID


def _is_constant_run(model: OutcomeModel, outcomes: Indices) -> bool:
    """Return whether nearly all `outcomes` are alike, and not idle."""
    counts = np.bincount(outcomes)
    is_constant = np.convolve(counts, [1, 1]).max() >= MIN_CONSTANT_FRACTION * len(outcomes)
    return bool(is_constant and counts.argmax() != model.idle_outcome)


def _has_common_replacement(outcomes: Indices, replacements: Indices) -> bool:
    """Return whether most of the first `outcomes` would be replaced by one and the same other outcome."""
    changed = replacements[replacements != outcomes[: len(replacements)]]
    return bool(2 * np.bincount(changed).max(initial=0) > len(replacements))


def _find_best_hypothesis(
    model: OutcomeModel, neighbors: NeighborModel, is_rotated: bool, is_estimated: bool
) -> tuple[HypothesisSearch, Hypothesis]:
    """Search change points that are spaced geometrically in age, and then densely around those of a probable change."""

    first_row = neighbors.blocks.searchsorted(MIN_BLOCK_COUNT)

    def search_points(points: Indices) -> tuple[HypothesisSearch, Hypothesis]:
        search = HypothesisSearch(neighbors, np.unique(points.clip(first_row, len(neighbors.blocks) - 1)))
        old_counts = neighbors.blocks[search.points]
        is_calibrated = (old_counts >= MIN_OLD_BLOCK_COUNT) & (search.old_information >= MIN_OLD_INFORMATION)
        odds = dict.fromkeys((Kind.LOCAL, Kind.RANDOM), CHANGE_ODDS * is_calibrated)
        odds[Kind.STUCK] = CHANGE_ODDS * (old_counts >= MIN_BLOCK_COUNT)
        hypotheses = search.find_changes(model.confusions[0], odds, MIN_BLOCK_COUNT)
        if model.rotation:
            prior = RotationPrior() if is_rotated else model.rotation.prior
            rotation_odds = _compute_rotation_odds(search, prior, is_estimated) * is_calibrated
            hypotheses.append(search.find_rotation(model.rotation.transitions, rotation_odds))
        best = max(hypotheses, key=lambda item: item.log_odds)
        if best.kind is Kind.STUCK:  # Against no change, it pays for the choice of its outcome.
            best = best._replace(log_odds=best.log_odds - math.log(len(neighbors.base)))
        return search, best

    ages = [1]
    while ages[-1] <= neighbors.blocks[-1]:
        ages.append(max(ages[-1] + 1, round(ages[-1] * SEGMENT_GROWTH)))
    search, best = search_points(neighbors.blocks.searchsorted(neighbors.blocks[-1] + 1 - np.array(ages)))
    if best.log_odds <= 0:
        return search, best
    bounds = np.concatenate([search.points[:1], search.points, [len(neighbors.blocks)]])
    indices = search.points.searchsorted([row for row in (best.start, best.stop) if row < bounds[-1]])
    dense = np.linspace(bounds[indices], bounds[indices + 2], REFINED_POINT_COUNT).round().astype(np.intp)
    return search_points(np.append(search.points, dense))


def _compute_rotation_odds(search: HypothesisSearch, prior: RotationPrior, is_estimated: bool) -> FloatArray:
    """Return each change point's prior odds. With an estimate, only the rotation's size and start are uncertain."""
    points, block_counts = search.points, search.block_counts[:, -1]
    if is_estimated:
        return np.asarray(CHANGE_ODDS * (block_counts >= MIN_BLOCK_COUNT), np.float32)
    odds = ROTATION_ODDS * (block_counts >= MIN_UNREPORTED_ROTATION_BLOCK_COUNT)
    for row, weight in prior.report_weights.items():
        if points[0] <= row <= points[-1]:
            odds[np.abs(points - row).argmin()] += REPORTED_ROTATION_ODDS * weight
    return np.asarray(odds * (block_counts >= MIN_REPORTED_ROTATION_BLOCK_COUNT), np.float32)


def _refutes_estimate(search: HypothesisSearch, best: Hypothesis, aligned_outcomes: Indices) -> bool:
    """Return whether `best` is probable, and predicts the labels better than an estimated rotation does."""
    min_evidence = best.evidence + ESTIMATE_EVIDENCE_MARGINS[best.kind]
    return best.log_odds > 0 and search.score_outcomes(aligned_outcomes, best.start) < min_evidence


def _replace_outdated_labels(search: HypothesisSearch, start: int, labels: FloatArray) -> FloatArray:
    """Replace each label before `start` whose later neighbours mostly contradict the earlier rows, by their mean."""
    model, rows, is_new = search.model, search.rows, (search.rows >= start) & (search.model.shares[search.rows] > 0)
    votes, weights = _compute_votes(search, np.arange(start), is_new)
    outcomes, prior_mass = model.outcomes[rows], model.kernel.prior_mass
    hits, base = weights * model.confusion.T[outcomes[is_new]][:, outcomes], model.base[outcomes[is_new]]
    new_ratios, old_ratios = (
        compute_log_ratios((hits @ mask + prior_mass * base) / (weights @ mask + prior_mass), base)
        for mask in (is_new, rows < start)
    )
    if not (is_contradicting := new_ratios - old_ratios > MIN_CONTRADICTION_LOG_RATIO).any():
        return labels
    # The frames of standing users cover less than the few isolated rows beside them do.
    votes *= _compute_votes(search, np.arange(start), is_new, is_contradicting)[0].any(axis=1, keepdims=True)
    votes *= is_contradicting
    indices, result = np.flatnonzero(votes.sum(axis=1) > 0.5), labels.copy()
    result[indices] = votes[indices] @ labels[rows[is_new]] / votes[indices].sum(axis=1, keepdims=True)
    return result


def _replace_invalid_labels(search: HypothesisSearch, start: int, stop: int, labels: FloatArray) -> FloatArray:
    """Replace each label from `start` to `stop` that its neighbours among the other rows contradict, by the nearest.

    Their mean would be wider than any measured label.
    """
    model, is_valid = (
        search.model,
        ((search.rows < start) | (search.rows >= stop)) & (search.model.shares[search.rows] > 0),
    )
    votes, _ = _compute_votes(search, np.arange(start, stop), is_valid)
    outcomes, valid_rows = model.outcomes[start:stop], search.rows[is_valid]
    probabilities = np.vecdot(votes, model.confusion.T[outcomes][:, model.outcomes[valid_rows]])
    indices, result = np.flatnonzero(votes.any(axis=1) & (probabilities < model.base[outcomes])), labels.copy()
    donors = np.setdiff1d(np.flatnonzero(model.shares), np.arange(start, stop))
    result[start + indices] = labels[donors[model.kernel.compute_distances(start + indices, donors).argmin(axis=1)]]
    return result


def _compute_votes(
    search: HypothesisSearch,
    rows: Indices,
    is_source: NDArray[np.bool_],
    is_reference: NDArray[np.bool_] | slice = slice(None),
) -> tuple[FloatArray, FloatArray]:
    """Return the (rows, sources) weights, which sum to 1 for a row that the sources cover and to 0 for any other.

    The sources are those of `search.rows` at `is_source`. The second result is their weights of all `search.rows`.
    Coverage is relative to that of the sources at `is_reference`.
    """
    kernel, sources, blocks = search.model.kernel, search.rows[is_source], search.model.blocks
    weights = kernel.compute_weights(sources, search.rows) * search.strides
    weights *= blocks[sources, None] != blocks[search.rows]
    min_mass = (
        COVERAGE_FRACTION * np.quantile((weights @ is_source)[is_reference], COVERAGE_QUANTILE) + kernel.prior_mass
    )
    votes = kernel.compute_weights(rows, sources) * search.strides[is_source]
    mass = votes.sum(axis=1, keepdims=True)
    return votes * (mass >= min_mass) / mass, weights
