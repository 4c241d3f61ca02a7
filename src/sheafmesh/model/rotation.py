"""Finds rotations of the antenna in a node's beam labels, and shifts the older labels to the present orientation.

A rotation moves every path along the beam axis by nearly the same distance, so a few new power vectors determine it.
For each candidate change point, a ridge head fitted on the longer segment predicts the other one. Row j's displacement
d_j from its prediction is the peak of their cross-correlation. Its scale s_j grows with the mismatch that remains, and
is calibrated on the longer segment's leave-one-out predictions. The model is

    d_j ~ StudentT(shift * (1 - CURVATURE * z_j^2), s_j),    shift ~ Laplace(0, SHIFT_SCALE),

where z_j is the best beam's position on the axis, from -1 to 1, and a candidate's evidence is the log Bayes factor
against shift = 0. Powers are compressed first: a blockage changes the paths' gains and not their directions, and would
otherwise look like a shift toward the reflection. Distances are fractions of the beam axis, which is taken as cyclic,
as it is for a DFT codebook. The constants are measured in journal/drift.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.model.changepoints import ChangePoint, Segment
from sheafmesh.model.heads import RIDGE
from sheafmesh.model.ordering import estimate_beam_order
from sheafmesh.storage.types import FloatArray

# A false alarm costs a node about 50 points until its next label, so a node on its own needs strong evidence.
EVIDENCE_THRESHOLD = 6.5
CORROBORATED_THRESHOLD = 1.7
REPORT_THRESHOLD = 4.0  # A false report only lowers the neighbours' threshold.
MAX_ROTATION_COUNT = 4  # A gradual rotation is followed as several steps.
MIN_ROWS_AFTER_STEP = 3
# One drive's position error looks like a rotation, so correlated rows count only if they amount to many drives.
MIN_INDEPENDENCE = 0.5
MIN_EFFECTIVE_ROWS = 16
SATURATION_POWER = 0.1  # Relative to the best beam.
HARMONIC_COUNT = 7
CORRELATION_SIZE = 64
MAX_COMPARED_ROWS = 192
MAX_CALIBRATION_ROWS = 64
DEGREES_OF_FREEDOM = 8
CALIBRATION_QUANTILE = 0.85
QUANTILE_IN_SCALES = 1.6  # That quantile of the absolute value of the t distribution.
OUTLIER_DENSITY = 0.003  # Relative to the mode. It keeps one row from reaching EVIDENCE_THRESHOLD.
MIN_SCALE = 0.014  # Encoders have trained on the calibration rows, which understate the error on new ones.
MAX_RELIABLE_SCALE = 0.045  # Beyond it, as on an untrained encoder, the errors are not t-distributed.
MISMATCH_EXPONENT = 0.8
SHIFT_SCALE = 0.1
CURVATURE = 0.6  # Beams are spaced evenly in the sine of the angle, so the outer ones move less.
WARP_SCALE = 0.1  # The prior deviation of a linear and a quadratic term in z, relative to the shift.
REFINEMENT_COUNT = 3
LOCATION_RADIUS = 0.5  # Relative to the shorter segment.

_SHIFTS = np.linspace(-0.5, 0.5, 128, endpoint=False, dtype=np.float32)
_SHIFT_LOG_PRIORS = -np.abs(_SHIFTS) / SHIFT_SCALE - np.logaddexp.reduce(-np.abs(_SHIFTS) / SHIFT_SCALE)

Spectra = NDArray[np.complex64]


class Alignment(NamedTuple):
    """Powers in the present orientation, and the first row after the newest rotation that is worth a report."""

    powers: FloatArray
    reportable_change_point: int | None


class _Candidate(NamedTuple):
    """A change point, and the compared rows' d, s and z. Each of these rows counts `row_weight` times."""

    change_point: int
    evidence: float
    shift: float
    displacements: FloatArray
    scales: FloatArray
    positions: FloatArray
    row_weight: float


def align_beam_powers(
    features: FloatArray, powers: FloatArray, change_points: Sequence[ChangePoint], reported_row: int | None
) -> Alignment:
    """Return `powers` (rows, beams) as the antenna would measure them now. Without a rotation it is the same array.

    If nearby nodes have found a rotation, `reported_row` is the number of rows that had arrived by then. A change
    point up to that row needs only `CORROBORATED_THRESHOLD`.
    """
    change_points = [point for point in change_points if _is_conclusive(point.old) and _is_conclusive(point.new)]
    if not change_points:
        return Alignment(powers, None)
    order = np.arange(powers.shape[1])
    if np.count_nonzero(powers) > len(powers):  # Beam indices say nothing about the order.
        order = estimate_beam_order(powers.astype(np.float64), order)
    ordered_powers = powers[:, order]
    spectra = _compute_spectra(ordered_powers)
    peaks = (_find_peaks(ordered_powers) + 0.5) / len(order)
    shifts, reportable_points = np.zeros(len(powers), np.float32), []
    for _ in range(MAX_ROTATION_COUNT):
        shifted_spectra = _shift_spectra(spectra, shifts)
        candidates = [
            _evaluate_change_point(features, shifted_spectra, peaks + shifts, point) for point in change_points
        ]
        if reportable := _select_candidate(candidates, REPORT_THRESHOLD):
            reportable_points.append(reportable.change_point)
        best = _select_candidate(candidates, EVIDENCE_THRESHOLD)
        if best is None and reported_row is not None:
            earlier = [candidate for candidate in candidates if candidate.change_point <= reported_row]
            best = _select_candidate(earlier, CORROBORATED_THRESHOLD)
        if best is None:
            break
        step_shifts = _fit_shifts(best, peaks + shifts)
        change_point = _locate_change_point(features, shifted_spectra, step_shifts, best.change_point)
        shifts[:change_point] += step_shifts[:change_point]
        # A rotation may be gradual, so it corroborates further steps, unless too few rows have followed them.
        reported_row = len(powers) - MIN_ROWS_AFTER_STEP
    reportable_point = max(reportable_points, default=None)
    if not shifts.any():
        return Alignment(powers, reportable_point)
    aligned_powers = np.fft.irfft(_shift_spectra(np.fft.rfft(ordered_powers).astype(np.complex64), shifts), len(order))
    return Alignment(aligned_powers[:, np.argsort(order)].astype(np.float32), reportable_point)


def _is_conclusive(segment: Segment) -> bool:
    effective_row_count = segment.independence * (segment.rows.stop - segment.rows.start)
    return segment.independence >= MIN_INDEPENDENCE or effective_row_count >= MIN_EFFECTIVE_ROWS


def _select_candidate(candidates: list[_Candidate], threshold: float) -> _Candidate | None:
    """Return the best candidate, if all together have the evidence `threshold` and its most probable shift is not 0."""
    if np.logaddexp.reduce([candidate.evidence for candidate in candidates]) < threshold:
        return None
    best = max(candidates, key=lambda candidate: candidate.evidence)
    return best if best.shift else None


def _evaluate_change_point(features: FloatArray, spectra: Spectra, peaks: FloatArray, point: ChangePoint) -> _Candidate:
    is_forward = 2 * point.old.rows.stop >= len(features)
    fitted, compared = (point.old, point.new) if is_forward else (point.new, point.old)
    row_count = compared.rows.stop - compared.rows.start
    rows = slice(compared.rows.start, compared.rows.stop, math.ceil(row_count / MAX_COMPARED_ROWS))
    displacements, scales = _measure_displacements(features, spectra, fitted.rows, fitted.gram, rows)
    positions = _convert_to_positions(peaks[rows] - displacements / 2)
    displacements = displacements if is_forward else -displacements
    # The last factor is for the fitted segment's own error, which is common to all compared rows.
    row_weight = compared.independence * (1 - row_count / len(features))
    row_weight *= min(MAX_RELIABLE_SCALE / float(scales.mean()), 1.0) ** 2
    residuals = displacements[:, None] - (1 - CURVATURE * positions**2)[:, None] * _SHIFTS
    log_likelihoods = row_weight * _compute_log_densities(residuals / scales[:, None]).sum(axis=0)
    log_posteriors = log_likelihoods - log_likelihoods[len(_SHIFTS) // 2] + _SHIFT_LOG_PRIORS
    evidence, shift = float(np.logaddexp.reduce(log_posteriors)), float(_SHIFTS[log_posteriors.argmax()])
    return _Candidate(point.old.rows.stop, evidence, shift, displacements, scales, positions, row_weight)


def _locate_change_point(features: FloatArray, spectra: Spectra, shifts: FloatArray, estimate: int) -> int:
    """Return the first row that does not need its entry of `shifts`, among the rows around the `estimate`."""
    radius = math.ceil(LOCATION_RADIUS * min(estimate, len(features) - estimate))
    rows = slice(estimate - radius, min(estimate + radius, len(features) - 1))
    fitted_rows = np.r_[: rows.start, rows.stop : len(features)]
    aligned = np.concatenate([_shift_spectra(spectra[: rows.start], shifts[: rows.start]), spectra[rows.start :]])
    gram = features[fitted_rows].T @ features[fitted_rows]
    displacements, scales = _measure_displacements(features, aligned, fitted_rows, gram, rows)
    gains = _compute_log_densities((displacements + shifts[rows]) / scales)
    gains -= _compute_log_densities(displacements / scales)
    return int(rows.start + np.argmax(np.cumsum([0, *gains])))


def _compute_log_densities(errors: NDArray[np.floating]) -> FloatArray:
    densities = (1 + np.square(errors) / DEGREES_OF_FREEDOM) ** (-(DEGREES_OF_FREEDOM + 1) / 2)
    return np.asarray(np.log(densities + OUTLIER_DENSITY))


def _measure_displacements(
    features: FloatArray, spectra: Spectra, fitted_rows: slice | NDArray[np.intp], gram: FloatArray, rows: slice
) -> tuple[FloatArray, FloatArray]:
    """Return d and s of `rows`, under a head for `fitted_rows`, whose Gram matrix is `gram`."""
    inputs, targets = features[fitted_rows], spectra[fitted_rows].view(np.float32)
    inverse = np.linalg.inv(gram + RIDGE * np.eye(features.shape[1], dtype=np.float32))
    head = inverse @ (inputs.T @ targets)
    inputs, targets = inputs[-MAX_CALIBRATION_ROWS:], targets[-MAX_CALIBRATION_ROWS:]
    held_out_outputs = targets - (targets - inputs @ head) / (1 - np.vecdot(inputs @ inverse, inputs))[:, None]
    predictions = np.concatenate([held_out_outputs, features[rows] @ head]).view(np.complex64)
    displacements, mismatches = _match_spectra(np.concatenate([targets.view(np.complex64), spectra[rows]]), predictions)
    count = len(inputs)
    spreads = (mismatches + np.sort(mismatches[:count])[count // 2] + 1e-9) ** MISMATCH_EXPONENT
    ratios = np.sort(np.abs(displacements[:count]) / spreads[:count])
    factor = ratios[int(CALIBRATION_QUANTILE * (count - 1) + 0.5)] / QUANTILE_IN_SCALES
    return displacements[count:], np.hypot(factor * spreads[count:], MIN_SCALE)


def _match_spectra(spectra: Spectra, predictions: Spectra) -> tuple[FloatArray, FloatArray]:
    """Return the shift of each prediction that best matches its row, and the squared error that remains."""
    correlations = np.fft.irfft(spectra * predictions.conj(), CORRELATION_SIZE).astype(np.float32, copy=False)
    displacements = _find_peaks(correlations) / np.float32(CORRELATION_SIZE)
    displacements -= displacements.round()
    errors = spectra.view(np.float32) - _shift_spectra(predictions, displacements).view(np.float32)
    return displacements, np.vecdot(errors, errors)


def _fit_shifts(candidate: _Candidate, peaks: FloatArray) -> FloatArray:
    """Return the shift of each row, were it old. Reweighted least squares adds small linear and quadratic terms."""
    old_positions = _convert_to_positions(peaks + candidate.shift / 2)

    def build_basis(positions: FloatArray) -> FloatArray:
        centred = positions - old_positions.mean()
        return np.column_stack([1 - CURVATURE * positions**2, centred, centred**2])

    basis, coefficients = build_basis(candidate.positions), np.array([candidate.shift, 0, 0])
    warp_scale = WARP_SCALE * (abs(candidate.shift) + SHIFT_SCALE / 3)
    prior_precision = np.diag(np.array([0.25, warp_scale, warp_scale]) ** -2)
    for _ in range(REFINEMENT_COUNT):
        variances = DEGREES_OF_FREEDOM * candidate.scales**2 + np.square(candidate.displacements - basis @ coefficients)
        weighted = basis.T * (candidate.row_weight * (DEGREES_OF_FREEDOM + 1) / variances)
        coefficients = np.linalg.solve(weighted @ basis + prior_precision, weighted @ candidate.displacements)
    return np.asarray(build_basis(old_positions) @ coefficients, np.float32)


def _compute_spectra(powers: FloatArray) -> Spectra:
    """Return the lowest harmonics of the compressed powers, without their mean."""
    relative_powers = powers.clip(min=0) / powers.max(axis=1, keepdims=True).clip(min=1e-30)
    spectra = np.fft.rfft(relative_powers / (relative_powers + SATURATION_POWER))[:, : HARMONIC_COUNT + 1]
    spectra[:, 0] = 0
    return np.ascontiguousarray(spectra, np.complex64)


def _shift_spectra(spectra: Spectra, shifts: FloatArray) -> Spectra:
    phases = (-2 * np.pi * shifts[:, None] * np.arange(spectra.shape[1])).astype(np.float32)
    return np.asarray(spectra * (np.cos(phases) + 1j * np.sin(phases)), np.complex64)


def _find_peaks(values: FloatArray) -> FloatArray:
    """Return each row's fractional argmax, from the parabola through its cyclic neighbours."""
    indices = values.argmax(axis=1)
    left, peak, right = values[np.arange(len(values)), (indices + np.array([[-1], [0], [1]])) % values.shape[1]]
    return np.asarray(indices + 0.5 * (right - left) / (2 * peak - left - right).clip(min=1e-30), np.float32)


def _convert_to_positions(peaks: NDArray[np.floating]) -> FloatArray:
    return np.asarray(2 * (peaks % 1) - 1, np.float32)
