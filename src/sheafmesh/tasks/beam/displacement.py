"""Measures how far each beam label lies from a head's prediction, along the beam axis.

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
MIN_SCALE = 0.014  # Encoders have trained on the fitted rows, which understate the error on new ones.

Spectra = NDArray[np.complex64]


class Displacements(NamedTuple):
    """Each measured row's displacement, and the scale of its error."""

    values: FloatArray
    scales: FloatArray


def compute_spectra(powers: FloatArray) -> Spectra:
    """Return the lowest harmonics of the compressed `powers` (rows, beams in angular order), without their mean."""
    powers = powers - powers.min(axis=1, keepdims=True)  # A receiver's noise floor would saturate every beam.
    relative_powers = powers / powers.max(axis=1, keepdims=True).clip(min=1e-30)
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
    features: FloatArray, spectra: Spectra, fitted_rows: NDArray[np.intp], measured_rows: NDArray[np.intp]
) -> Displacements:
    """Compare `measured_rows` with a ridge head for the other, `fitted_rows`.

    A row's scale grows with the mismatch that remains after its displacement, and with the head's predictive variance.
    The factor is calibrated on the leave-one-out errors of `fitted_rows`.
    """
    fitted_features = features[fitted_rows]
    inverse = np.linalg.inv(fitted_features.T @ fitted_features + RIDGE * np.eye(features.shape[1], dtype=np.float32))
    head = inverse @ (fitted_features.T @ spectra[fitted_rows].view(np.float32))

    rows = np.append(fitted_rows, measured_rows)
    is_fitted = np.arange(len(rows)) < len(fitted_rows)
    inputs, targets = features[rows], spectra[rows]
    variances = np.vecdot(inputs @ inverse, inputs)
    inflations = 1 / (1 - variances * is_fitted)
    predictions = targets - (targets - (inputs @ head).view(np.complex64)) * inflations[:, None]
    displacements, mismatches = _match_spectra(targets, predictions)

    spreads = (mismatches + np.median(mismatches[is_fitted]) + 1e-9) ** MISMATCH_EXPONENT
    spreads *= (variances * inflations + 1e-9) ** VARIANCE_EXPONENT
    ratios = np.abs(displacements[is_fitted]) / spreads[is_fitted]
    factor = np.quantile(ratios, CALIBRATION_QUANTILE, method="nearest") / QUANTILE_IN_SCALES
    return Displacements(displacements[~is_fitted], np.hypot(factor * spreads[~is_fitted], MIN_SCALE))


def _match_spectra(spectra: Spectra, predictions: Spectra) -> tuple[FloatArray, FloatArray]:
    """Return the shift of each prediction that best matches its row, and the squared error that remains."""
    correlations = np.fft.irfft(spectra * predictions.conj(), CORRELATION_SIZE).astype(np.float32, copy=False)
    displacements = find_peaks(correlations) / np.float32(CORRELATION_SIZE)
    displacements -= displacements.round()
    errors = spectra.view(np.float32) - shift_spectra(predictions, displacements).view(np.float32)
    return displacements, np.vecdot(errors, errors)
