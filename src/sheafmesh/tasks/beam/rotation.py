"""Finds rotations of the antenna in a node's beam labels, and shifts the older labels to the present orientation.

A rotation moves every path along the beam axis by nearly the same distance, so a few new power vectors determine it.
The candidate change points cut the rows into segments. For row j in segment k, `displacement.py` measures the
displacement d_j from a held-out prediction and its scale s_j, and `orientation.py` infers the offsets from

    d_j ~ StudentT(offset_k * gain(z_j), s_j),    gain(z) = 1 - CURVATURE * z^2,

where z_j is the best beam's position on the axis, from -1 to 1. Each row is shifted by the newest offset minus its
own. The first pass predicts from the more consistent half of the rows, since a single change lies in only one half.
The second predicts from all rows, shifted by the first.

A few rows can show a turn only if they arrived after the node had a model, and the labels confirm the beam order. Four
also need a neighbour's report. Any other turn needs a significant gain in `confirmation.py`.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.beam.confirmation import compute_gain_statistic, has_angular_order
from sheafmesh.tasks.beam.displacement import (
    Displacements,
    compute_spectra,
    find_peaks,
    measure_displacements,
    shift_spectra,
)
from sheafmesh.tasks.beam.ordering import estimate_beam_order
from sheafmesh.tasks.beam.orientation import OFFSETS, Matrix, infer_orientation
from sheafmesh.tasks.drift.changepoints import ChangePoint, Segment
from sheafmesh.tasks.drift.reports import RotationPrior

# Prior odds of a turn at one change point. They bound the rate of false turns, which cost up to 50 points.
UNREPORTED_ODDS = 3e-5
REPORTED_ODDS = 2.0  # For a report weight of 1.
REPORTING_ODDS = 0.003  # Over all recent change points, for the node's own report. An error only raises others' prior.
# One drive's position error looks like a rotation, so correlated rows count only if they amount to many drives.
MIN_INDEPENDENCE = 0.5
MIN_EFFECTIVE_ROWS = 16
MIN_PASS_COUNT = 6  # Smooth drives count as a small part of one row each, so they are also counted directly.
MAX_MEASURED_ROWS = 24  # Per segment.
DEGREES_OF_FREEDOM = 16
OUTLIER_DENSITY = 0.001  # Relative to the mode. It keeps one row from overcoming UNREPORTED_ODDS.
MAX_RELIABLE_SCALE = 0.045  # Beyond it, as on an untrained encoder, the errors are not t-distributed.
CURVATURE = 0.55  # Beams are spaced evenly in the sine of the angle, so the outer ones move less.
FLAT_CURVATURES = (0.25, 0.0)  # The last is that of beams that are spaced evenly in the angle.
CURVATURE_ERROR_SCALE = 0.02
MIN_CURVATURE_GAIN = 0.5
MIN_SHIFT = 0.005
MIN_CONFIRMING_ROWS = 6  # After a turn among the initial rows.
MIN_SUPPORTING_ROWS = 4  # For any turn, and for the node's own report. Fewer may be outliers.
MIN_UNREPORTED_ROWS = 5  # For a turn without a report. In 1% of cases, 4 random labels are displaced alike.
MIN_GAIN_STATISTIC = 1.5
MIN_UNORDERED_GAIN_STATISTIC = 2.4  # Without a confirmed order, the gain is the only evidence. It takes 6 rows.
MAX_UNCONFIRMED_ROWS = 32  # More rows after a turn must confirm it, as in a batch that was loaded late.
# A row supports a turn within this many scales of its error, or this fraction of the turn.
MAX_SUPPORTING_SCALES = 3.0
MAX_SUPPORTING_FRACTION = 0.3
NO_ROWS = np.zeros(0, np.intp)


class Alignment(NamedTuple):
    """Powers in the present orientation, and the probability of a recent rotation given the node's own labels alone."""

    powers: FloatArray
    rotation_probability: float


class _History(NamedTuple):
    """Every row's segment index and peak position, and the rows that are measured with their share as evidence."""

    segments: NDArray[np.intp]
    peaks: FloatArray
    measured_rows: NDArray[np.intp]
    independences: FloatArray
    calibration_rows: NDArray[np.intp] = NO_ROWS
    curvature: float = CURVATURE


def align_beam_powers(
    features: FloatArray,
    powers: FloatArray,
    change_points: Sequence[ChangePoint],
    prior: RotationPrior,
    calibration_rows: NDArray[np.intp] = NO_ROWS,
    is_numbered_by_angle: bool = False,
) -> Alignment:
    """Return `powers` (rows, beams) as the antenna would measure them now. Without a rotation it is the same array.

    The encoders have not trained on `calibration_rows`. `is_numbered_by_angle` confirms the beam order.
    """
    last_initial_turn = len(powers) - MIN_CONFIRMING_ROWS
    change_points = [
        point
        for point in change_points
        if _is_conclusive(point.old)
        and _is_conclusive(point.new)
        and not last_initial_turn < point.new.rows.start < prior.initial_row_count
    ]
    if not change_points:
        return Alignment(powers, 0.0)
    order = np.arange(powers.shape[1])
    if np.count_nonzero(powers) > len(powers):  # Beam indices say nothing about the order.
        order = estimate_beam_order(powers.astype(np.float64), order)
    ordered_powers = powers[:, order]
    indices = np.array([point.new.rows.start for point in change_points])
    history = _build_history(ordered_powers, change_points, indices)._replace(calibration_rows=calibration_rows)
    hazards = _compute_hazards(indices, prior, len(powers))
    shifts, log_likelihoods = _estimate_shifts(features, ordered_powers, history, hazards)
    is_reportable = (indices >= prior.first_recent_row) & (indices <= len(powers) - MIN_SUPPORTING_ROWS)
    probability = _compute_own_probability(log_likelihoods, is_reportable)
    is_ordered, max_shift = has_angular_order(ordered_powers), np.abs(shifts).max()
    if max_shift < MIN_SHIFT:
        return Alignment(powers, probability * is_ordered)
    shifts = _select_curvature(features, ordered_powers, history, hazards, shifts)
    max_shift = np.abs(shifts).max()
    spectra = shift_spectra(np.fft.rfft(ordered_powers).astype(np.complex64), shifts)
    aligned = np.fft.irfft(spectra, len(order)).astype(np.float32)
    shifted_rows = np.flatnonzero(np.abs(shifts) >= max_shift / 2)
    first_new_row = int(shifted_rows[-1]) + 1
    point_index = indices.searchsorted(first_new_row)
    if not is_ordered or first_new_row < max(prior.initial_row_count, len(powers) - MAX_UNCONFIRMED_ROWS):
        independence = min(_compute_share(change_points[point_index].new) / MIN_INDEPENDENCE, 1)
        statistic = compute_gain_statistic(features, ordered_powers, aligned, shifted_rows) * math.sqrt(independence)
        if statistic < (MIN_GAIN_STATISTIC if is_ordered or is_numbered_by_angle else MIN_UNORDERED_GAIN_STATISTIC):
            return Alignment(powers, 0.0)
    is_recent = len(powers) - first_new_row <= MAX_UNCONFIRMED_ROWS
    if is_recent and not _has_majority(features, ordered_powers, history, shifts, first_new_row):
        return Alignment(powers, 0.0)
    if len(powers) - first_new_row < MIN_UNREPORTED_ROWS and hazards[point_index] < UNREPORTED_ODDS:
        return Alignment(powers, probability)
    return Alignment(aligned[:, np.argsort(order)], probability)


def _select_curvature(
    features: FloatArray, powers: FloatArray, history: _History, hazards: Matrix, shifts: FloatArray
) -> FloatArray:
    """Return `shifts`, or those for a flatter codebook if they leave clearly smaller displacements."""
    spectra, rows = compute_spectra(powers), history.measured_rows

    def compute_cost(values: FloatArray) -> float:
        errors = measure_displacements(
            features, shift_spectra(spectra, values), range(len(powers)), rows, NO_ROWS
        ).values
        return float(history.independences @ np.log1p(np.square(errors / CURVATURE_ERROR_SCALE)))

    others = [
        _estimate_shifts(features, powers, history._replace(curvature=item), hazards)[0] for item in FLAT_CURVATURES
    ]
    best = min((item for item in others if np.abs(item).max() >= MIN_SHIFT), key=compute_cost, default=shifts)
    return best if compute_cost(best) < compute_cost(shifts) - MIN_CURVATURE_GAIN else shifts


def _has_majority(
    features: FloatArray, powers: FloatArray, history: _History, shifts: FloatArray, first_new_row: int
) -> bool:
    """Return whether enough rows after a turn, and most of them, fit it and fit it better than no turn."""
    rows, spectra = history.measured_rows, shift_spectra(compute_spectra(powers), shifts)
    errors, scales, _ = measure_displacements(features, spectra, range(first_new_row), rows, NO_ROWS)
    turn = np.median(shifts[:first_new_row][np.abs(shifts[:first_new_row]) >= np.abs(shifts).max() / 2])
    is_near = np.abs(errors) < np.maximum(MAX_SUPPORTING_SCALES * scales, MAX_SUPPORTING_FRACTION * abs(turn))
    is_supporting = is_near & (np.abs(errors) < np.abs(errors + turn - shifts[rows]))
    is_supporting = is_supporting[rows >= first_new_row]
    return bool(is_supporting.sum() >= MIN_SUPPORTING_ROWS and is_supporting.mean() > 0.5)


def _is_conclusive(segment: Segment) -> bool:
    effective_row_count = segment.independence * (segment.rows.stop - segment.rows.start)
    return (
        segment.independence >= MIN_INDEPENDENCE
        or effective_row_count >= MIN_EFFECTIVE_ROWS
        or segment.pass_count >= MIN_PASS_COUNT
    )


def _compute_share(segment: Segment, stride: int = 1) -> float:
    """Return the evidence of a row that stands for `stride` rows of `segment`. Each of many passes counts as one."""
    pass_share = segment.pass_count * (segment.pass_count >= MIN_PASS_COUNT) / (segment.rows.stop - segment.rows.start)
    return max(segment.independence, min(stride * pass_share, 1.0))


def _build_history(powers: FloatArray, change_points: Sequence[ChangePoint], indices: NDArray[np.intp]) -> _History:
    """A segment is as independent as the rows from it to the nearer end of the history."""
    row_count = len(powers)
    segments = indices.searchsorted(np.arange(row_count), "right")
    parts = [range(a, b, math.ceil((b - a) / MAX_MEASURED_ROWS)) for a, b in pairwise([0, *indices, row_count])]
    rows = np.concatenate(parts)
    sides = [point.old for point in change_points if 2 * point.old.rows.stop <= row_count] or [change_points[0].old]
    sides += [point.new for point in change_points[len(sides) - 1 :]]
    independences = [_compute_share(side, part.step) for side, part in zip(sides, parts, strict=True)]
    peaks = (find_peaks(powers) + 0.5) / powers.shape[1]
    return _History(segments, peaks, rows, np.array(independences, np.float32)[segments[rows]])


def _compute_hazards(indices: NDArray[np.intp], prior: RotationPrior, row_count: int) -> Matrix:
    """Return the prior probability of a turn at each of `indices`. A report counts for the nearest one."""
    odds = np.full(len(indices), UNREPORTED_ODDS)
    for row, weight in prior.report_weights.items():
        if indices[0] <= row <= row_count - MIN_SUPPORTING_ROWS:
            odds[np.abs(indices - row).argmin()] += REPORTED_ODDS * weight
    return np.asarray(odds / (1 + odds))


def _compute_own_probability(log_likelihoods: FloatArray, is_recent: NDArray[np.bool_]) -> float:
    """Return the probability of a turn at a recent change point. It ignores reports, which would amplify themselves."""
    if not is_recent.any():
        return 0.0
    hazards = np.where(is_recent, REPORTING_ODDS / is_recent.sum(), UNREPORTED_ODDS)
    orientation = infer_orientation(log_likelihoods[0], hazards, log_likelihoods[1])
    return min(float(orientation.turn_probabilities[is_recent].sum()), 1.0)


def _estimate_shifts(
    features: FloatArray, powers: FloatArray, history: _History, hazards: Matrix
) -> tuple[FloatArray, FloatArray]:
    """Return every row's shift, and the log likelihoods (2, segments, offsets) of measured and of random labels."""
    spectra, rows, row_count = compute_spectra(powers), history.measured_rows, len(powers)
    halves = range(row_count // 2), range(row_count // 2, row_count)
    measurements = (measure_displacements(features, spectra, half, rows, history.calibration_rows) for half in halves)
    shifts, _ = _fit_shifts(min(measurements, key=lambda item: item.fitted_scale), history, hazards)
    spectra = shift_spectra(spectra, shifts)
    remaining = measure_displacements(features, spectra, range(row_count), rows, history.calibration_rows)
    return _fit_shifts(remaining._replace(values=remaining.values - shifts[rows]), history, hazards)


def _fit_shifts(displacements: Displacements, history: _History, hazards: Matrix) -> tuple[FloatArray, FloatArray]:
    """Infer the offsets. Return every row's shift, and the log likelihoods."""
    segments = history.segments[history.measured_rows]
    gains = _compute_gains(history.peaks[history.measured_rows] - displacements.values / 2, history.curvature)
    weights = history.independences * min(MAX_RELIABLE_SCALE / float(displacements.scales.mean()), 1.0) ** 2
    errors = displacements.values[:, None] - gains[:, None] * OFFSETS
    # A random label's peak is as far from its prediction as those of two unrelated rows are from each other.
    scales = np.stack([displacements.scales, np.sqrt(np.square(displacements.scales) + 2 * history.peaks.var())])
    log_densities = _compute_log_densities((errors - errors.round()) / scales[..., None])
    log_densities = weights[:, None] * (log_densities - np.log(scales / scales[0])[..., None])
    log_likelihoods = np.add.reduceat(log_densities, segments.searchsorted(np.arange(len(hazards) + 1)), axis=1)
    offsets = infer_orientation(log_likelihoods[0], hazards, log_likelihoods[1]).offsets
    distances = (offsets[-1] - offsets)[history.segments]
    halfway_peaks = history.peaks + (1 - history.curvature / 3) * distances / 2
    return (distances * _compute_gains(halfway_peaks, history.curvature)).astype(np.float32), log_likelihoods


def _compute_log_densities(errors: FloatArray) -> FloatArray:
    densities = (1 + np.square(errors) / DEGREES_OF_FREEDOM) ** (-(DEGREES_OF_FREEDOM + 1) / 2)
    return np.asarray(np.log(densities + OUTLIER_DENSITY))


def _compute_gains(peaks: NDArray[np.floating], curvature: float) -> FloatArray:
    """Return the displacement per unit of offset of the beams at `peaks`, which are fractions of the cyclic axis."""
    return np.asarray(1 - curvature * (2 * (peaks % 1) - 1) ** 2, np.float32)
