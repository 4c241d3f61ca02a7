"""Finds, for each anchor, the sequence of experts that best explains its nearest rows, and its last credible switch.

The Viterbi algorithm maximises the experts' gains less a cost for each switch. One further state has a constant gain,
and takes the rows that no expert explains, such as random labels. Those rows are ignored. So is a last segment that is
not significant, that leaves many rows unexplained, whose rows lie beside the anchor and not around it, or whose
constant is within the tolerance of the earlier shift.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.drift.observations import Indices


@dataclass(frozen=True)
class SwitchParameters:
    """journal/site-changes.md has the effect of each."""

    noise_gain_fraction: float = 0.3  # Of the way from the mean expert's gain to the best one's.
    min_gain_fraction: float = 0.5  # The same for the last expert, on all rows since its switch.
    noise_cost_fraction: float = 0.5  # Of an expert's switch cost, which pays for the choice among many.
    min_shift_fraction: float = 0.04  # Of the shifts. A position's error causes smaller ones.
    group_shift_fraction: float = 0.125  # Experts that differ by less may show one change.
    min_z_score: float = 3.0
    # The search tries thousands of anchors, rows and experts, so a stationary site has scores of up to about 4.5.
    # One anchor with a similar expert must reach this.
    min_peak_z_score: float = 5.5
    max_distance_z_score: float = 2.5  # By which the later rows are further from the anchor than the earlier ones.
    max_tested_segment_count: int = 3


PARAMETERS = SwitchParameters()

Mask = NDArray[np.bool_]


class Evidence(NamedTuple):
    """Each anchor's nearest `rows` in order of arrival, (anchors, steps), and their squared `distances` from it.

    `counts` is each row's share of an observation, and `weights` that share after a kernel of the distance.
    """

    rows: Indices
    distances: FloatArray
    counts: FloatArray
    weights: FloatArray


class Paths(NamedTuple):
    """The (anchors, steps) `experts`, in which a step that `is_ignored` has the expert of a step that is not.

    `switch_steps` is each anchor's last step under another expert than its last, or -1 if it has not changed.
    """

    experts: Indices
    is_ignored: Mask
    switch_steps: Indices


def find_credible_paths(gains: FloatArray, evidence: Evidence, switch_cost: float, shift_count: int) -> Paths:
    """`gains` are (rows, experts), of which the first `shift_count` are shifts."""
    experts = _find_noisy_paths(gains, evidence.rows, evidence.weights, switch_cost)
    is_noise, steps = experts == gains.shape[1], np.arange(experts.shape[1])
    is_refused = np.zeros_like(is_noise)
    for _ in range(PARAMETERS.max_tested_segment_count):
        is_ignored = is_noise | is_refused
        experts = _fill_ignored_steps(experts, is_ignored)
        is_different = ~are_similar(experts, experts[:, -1:], shift_count, PARAMETERS.min_shift_fraction)
        switch_steps = np.where(is_different & ~is_ignored, steps, -1).max(axis=1, keepdims=True)
        previous_experts = np.take_along_axis(experts, switch_steps, axis=1)
        is_later = (steps > switch_steps) & ~is_refused
        z_scores = _score_switches(gains, evidence, experts[:, -1:], previous_experts, steps <= switch_steps, is_later)
        z_scores *= ~_is_within_tolerance(gains, evidence, experts[:, -1:], previous_experts, is_later, shift_count)
        is_doubtful = (switch_steps[:, 0] >= 0) & (z_scores <= PARAMETERS.min_z_score)
        if not is_doubtful.any():
            break
        is_refused = is_refused | (is_doubtful[:, None] & is_later)
    peak_experts = experts[(switch_steps[:, 0] >= 0) & (z_scores > PARAMETERS.min_peak_z_score), -1]
    has_peak = are_similar(experts[:, -1:], peak_experts, shift_count, PARAMETERS.group_shift_fraction).any(axis=1)
    return Paths(experts, is_ignored, np.where(is_doubtful | ~has_peak, -1, switch_steps[:, 0]))


def _score_switches(
    gains: FloatArray, evidence: Evidence, experts: Indices, previous_experts: Indices, earlier: Mask, later: Mask
) -> FloatArray:
    """Return the z-score of each anchor's switch to its entry of `experts`, or 0 if another test refutes it.

    `later` includes unexplained rows.
    """
    expert_gains = gains[evidence.rows, experts]
    leads = expert_gains - gains[evidence.rows, previous_experts]
    variances = np.square(np.diff(leads)).mean(axis=1) / 2  # From consecutive rows, so a change adds little to it.
    later_weights = evidence.weights * later
    lead_scores = _compute_z_scores(leads, variances, evidence.weights * earlier, later_weights)
    is_explained = np.vecdot(later_weights, expert_gains - _interpolate_gain(gains, PARAMETERS.min_gain_fraction)) > 0
    return np.where(is_explained & are_rows_near(evidence, earlier, later), lead_scores, 0)


def _is_within_tolerance(
    gains: FloatArray, evidence: Evidence, experts: Indices, previous_experts: Indices, later: Mask, shift_count: int
) -> Mask:
    """Return whether a constant of `experts` explains the `later` rows no better than a shift near the previous one.

    Those rows then only fill a gap between the labels of the earlier ones, and contradict none.
    """
    max_offset = int(PARAMETERS.min_shift_fraction * shift_count)
    near_shifts = (previous_experts + np.arange(-max_offset, max_offset + 1)) % shift_count
    near_gains = gains[evidence.rows[..., None], near_shifts[:, None]].max(axis=2)
    leads = np.vecdot(evidence.weights * later, gains[evidence.rows, experts] - near_gains)
    return np.asarray(((experts >= shift_count) & (previous_experts < shift_count))[:, 0] & (leads <= 0))


def are_rows_near(evidence: Evidence, earlier: Mask, later: Mask) -> Mask:
    """Return whether each anchor's `later` rows lie around it like its `earlier` ones, and not beside it."""
    distance_ranks = evidence.distances.argsort(axis=1).argsort(axis=1) / evidence.rows.shape[1]
    distance_scores = _compute_z_scores(distance_ranks, 1 / 12, evidence.counts * earlier, evidence.counts * later)
    return np.asarray(distance_scores < PARAMETERS.max_distance_z_score)


def _interpolate_gain(gains: FloatArray, fraction: float) -> float:
    """Return the gain at `fraction` of the way from the mean expert's to the best one's."""
    return float((1 - fraction) * gains.mean() + fraction * gains.max(axis=1).mean())


def _find_noisy_paths(gains: FloatArray, rows: Indices, weights: FloatArray, switch_cost: float) -> Indices:
    """Like `find_best_paths`, with the state of unexplained rows as a last expert."""
    noise_gain = _interpolate_gain(gains, PARAMETERS.noise_gain_fraction)
    all_gains = np.pad(gains, ((0, 0), (0, 1)), constant_values=noise_gain)
    costs = switch_cost * np.append(np.ones(gains.shape[1]), PARAMETERS.noise_cost_fraction)
    return find_best_paths(all_gains, rows, weights, costs.astype(np.float32))


def find_best_paths(gains: FloatArray, rows: Indices, weights: FloatArray, costs: FloatArray) -> Indices:
    """Return the best expert for each of the (anchors, steps) `rows`. `costs` are of a switch to each expert."""
    anchors = np.arange(len(rows))
    scores = np.zeros((len(rows), gains.shape[1]), np.float32)
    history = []
    for step_rows, step_weights in zip(rows.T, weights.T, strict=True):
        best_experts = scores.argmax(axis=1)
        switched_scores = scores[anchors, best_experts, None] - costs
        history.append((switched_scores > scores, best_experts))
        scores = np.maximum(scores, switched_scores) + step_weights[:, None] * gains[step_rows]
    paths, experts = np.empty_like(rows), scores.argmax(axis=1)
    for step, (has_switched, best_experts) in reversed(list(enumerate(history))):
        paths[:, step] = experts
        experts = np.where(has_switched[anchors, experts], best_experts, experts)
    return paths


def are_similar(first: Indices, second: Indices, shift_count: int, shift_fraction: float) -> Mask:
    """Return whether two experts are both shifts or both constants, and within `shift_fraction` of the shifts."""
    distances = np.abs(wrap_shifts(first - second, shift_count))
    return np.asarray((first // shift_count == second // shift_count) & (distances <= shift_fraction * shift_count))


def wrap_shifts(shifts: Indices, shift_count: int) -> Indices:
    """Return the cyclic `shifts` with the least magnitude."""
    return (shifts + shift_count // 2) % shift_count - shift_count // 2


def _fill_ignored_steps(experts: Indices, is_ignored: Mask) -> Indices:
    """Give each ignored step the expert of the last other step before it, or else of the first, or else 0."""
    first_steps = (~is_ignored).argmax(axis=1, keepdims=True)
    sources = np.maximum.accumulate(np.where(is_ignored, first_steps, np.arange(experts.shape[1])), axis=1)
    return np.take_along_axis(np.where(is_ignored, 0, experts), sources, axis=1)


def _compute_z_scores(
    values: NDArray[np.floating], variances: FloatArray | float, earlier: FloatArray, later: FloatArray
) -> FloatArray:
    """Return by how many standard errors the mean of `values` under the weights `later` exceeds that under `earlier`.

    A weight below 1 counts as that fraction of an observation.
    """
    earlier_counts, later_counts = earlier.sum(axis=1) + 1e-9, later.sum(axis=1) + 1e-9
    differences = np.vecdot(later, values) / later_counts - np.vecdot(earlier, values) / earlier_counts
    return np.asarray(differences / np.sqrt(variances * (1 / earlier_counts + 1 / later_counts) + 1e-9))
