"""Measures how far each beam label lies from a head's held-out prediction, along the beam axis.

Powers are compressed first: a blockage changes the paths' gains and not their directions, and would otherwise look like
a shift toward the reflection. Distances are fractions of the beam axis, which is taken as cyclic, as it is for a DFT
codebook. The constants are measured in journal/drift.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.features import RIDGE

SATURATION_POWER = 0.1  # Relative to the best beam.
HARMONIC_COUNT = 7
CORRELATION_SIZE = 64
MISMATCH_EXPONENT = 0.7
VARIANCE_EXPONENT = 0.3
CALIBRATION_QUANTILE = 0.85
QUANTILE_IN_SCALES = 1.6
MIN_SCALE = 0.014  # Encoders have trained on the calibration rows, which understate the error on new ones.
# The errors of rows that the encoders have not trained on raise all scales, against this many rows that confirm them.
PRIOR_CALIBRATION_ROW_COUNT = 3
MAX_CALIBRATION_SCALES = 3.0  # It bounds the effect of an outlier.

Spectra = NDArray[np.complex64]


class Displacements(NamedTuple):
    """Each measured row's displacement and the scale of its error, and the mean scale of the head's own rows."""

    values: FloatArray
    scales: FloatArray
    fitted_scale: float


def compute_spectra(powers: FloatArray) -> Spectra:
    """Return the lowest harmonics of the compressed `powers` (rows, beams in angular order), without their mean."""
    relative_powers = powers.clip(min=0) / powers.max(axis=1, keepdims=True).clip(min=1e-30)
    spectra = np.fft.rfft(relative_powers / (relative_powers + SATURATION_POWER))[:, : HARMONIC_COUNT + 1]
    spectra[:, 0] = 0
    return np.ascontiguousarray(spectra, np.complex64)


def shift_spectra(spectra: Spectra, shifts: FloatArray) -> Spectra:
    """Move each row along the beam axis by its entry of `shifts`."""
    phases = (-2 * np.pi * shifts[:, None] * np.arange(spectra.shape[1])).astype(np.float32)
    return np.asarray(spectra * (np.cos(phases) + 1j * np.sin(phases)), np.complex64)


def find_peaks(values: FloatArray) -> FloatArray:
    """Return each row's fractional argmax, from the parabola through its cyclic neighbours."""
    indices = values.argmax(axis=1)
    left, peak, right = values[np.arange(len(values)), (indices + np.array([[-1], [0], [1]])) % values.shape[1]]
    return np.asarray(indices + 0.5 * (right - left) / (2 * peak - left - right).clip(min=1e-30), np.float32)


def measure_displacements(
    features: FloatArray,
    spectra: Spectra,
    fitted_rows: range,
    measured_rows: NDArray[np.intp],
    calibration_rows: NDArray[np.intp],
) -> Displacements:
    """Compare `measured_rows` with a ridge head for `fitted_rows`. A row that is in both is left out of its own fit.

    A row's scale grows with the mismatch that remains after its displacement, and with the head's predictive variance.
    The factor is calibrated on the rows that are in both, of which there must be one. It rises if the fitted ones of
    `calibration_rows` have larger errors, as they do if the encoders have memorised the other rows.
    """
    count, is_calibrated = (
        len(measured_rows),
        (calibration_rows >= fitted_rows.start) & (calibration_rows < fitted_rows.stop),
    )
    measured_rows = np.append(measured_rows, calibration_rows[is_calibrated])
    fitted = slice(fitted_rows.start, fitted_rows.stop)
    is_fitted = (measured_rows >= fitted.start) & (measured_rows < fitted.stop)
    inverse = np.linalg.inv(features[fitted].T @ features[fitted] + RIDGE * np.eye(features.shape[1], dtype=np.float32))
    head = inverse @ (features[fitted].T @ spectra[fitted].view(np.float32))
    inputs, targets = features[measured_rows], spectra[measured_rows]
    variances = np.vecdot(inputs @ inverse, inputs)
    inflations = 1 / (1 - variances * is_fitted)
    predictions = targets - (targets - (inputs @ head).view(np.complex64)) * inflations[:, None]
    displacements, mismatches = _match_spectra(targets, predictions)
    spreads = (mismatches + np.median(mismatches[is_fitted]) + 1e-9) ** MISMATCH_EXPONENT
    spreads *= (variances * inflations + 1e-9) ** VARIANCE_EXPONENT
    indices = np.flatnonzero(is_fitted[:count])
    ratios = np.abs(displacements[indices]) / spreads[indices]
    factor = np.quantile(ratios, CALIBRATION_QUANTILE, method="nearest") / QUANTILE_IN_SCALES
    scales = np.hypot(factor * spreads, MIN_SCALE)
    squares = np.square(displacements[count:] / scales[count:]).clip(max=MAX_CALIBRATION_SCALES**2)
    scales *= (
        max((squares.sum() + PRIOR_CALIBRATION_ROW_COUNT) / (len(squares) + PRIOR_CALIBRATION_ROW_COUNT), 1) ** 0.5
    )
    return Displacements(displacements[:count], scales[:count], float(scales[indices].mean()))


def _match_spectra(spectra: Spectra, predictions: Spectra) -> tuple[FloatArray, FloatArray]:
    """Return the shift of each prediction that best matches its row, and the squared error that remains."""
    correlations = np.fft.irfft(spectra * predictions.conj(), CORRELATION_SIZE).astype(np.float32, copy=False)
    displacements = find_peaks(correlations) / np.float32(CORRELATION_SIZE)
    displacements -= displacements.round()
    errors = spectra.view(np.float32) - shift_spectra(predictions, displacements).view(np.float32)
    return displacements, np.vecdot(errors, errors)
