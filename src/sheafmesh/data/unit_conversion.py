"""Converts the readings from after a declared change of unit to the earlier unit, which the encoders know.

The conversion is in memory. The served model applies the same factor to each request.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config.site_changes import UNIT_FACTOR_RANGE
from sheafmesh.data.declared_changes import LocatedChange, number_periods
from sheafmesh.data.duplicates import Matrix
from sheafmesh.data.sketches import standardize_labels
from sheafmesh.data.subsampling import subsample_rows
from sheafmesh.storage.ragged import build_ragged, is_ragged
from sheafmesh.storage.types import FloatArray, Readings

UNIT_KEY_PREFIX = "unit/"  # In `ModelState.private`, followed by a sensor: the result of `encode_factor`.
# The estimate uses only the first rows after a change, so it soon stops changing.
MAX_NEW_ROW_COUNT = 64
MAX_OLD_ROW_COUNT = 512
MATCHED_FRACTION = 1 / 32  # Of the earlier rows, which count as having a later row's label.
# The candidates span this many standard errors around the ratio of the norms.
CANDIDATE_SPAN = 4.0
CANDIDATE_COUNT = 81
NEIGHBOR_COUNT = 3

Indices = NDArray[np.intp]


class UnitConversion(NamedTuple):
    """A sensor's `factors` at each of its declared changes, and each row's unit over the first one."""

    factors: Mapping[LocatedChange, float]
    row_factors: Matrix

    @property
    def current_factor(self) -> float:
        """The unit of new readings over the first one."""
        return float(np.prod(list(self.factors.values())))


def plan_conversion(
    changes: Sequence[LocatedChange], sequences: NDArray[np.int64], sketches: Matrix, labels: Sequence[FloatArray]
) -> UnitConversion:
    """Estimate the factors that one sensor's `changes` omit. `sketches` are its rows', and NaN for a missing reading.

    A factor is 1 while the rows on either side of its change are missing.
    """
    periods, row_factors, factors = number_periods(changes, sequences), np.ones(len(sequences)), {}
    is_present = np.linalg.norm(sketches, axis=1) > 0
    for period, (change, _) in enumerate(changes):
        old_rows = subsample_rows(np.flatnonzero(is_present & (periods <= period)), MAX_OLD_ROW_COUNT)
        new_rows = np.flatnonzero(is_present & (periods == period + 1))[:MAX_NEW_ROW_COUNT]
        factor = change.factor or 1.0
        if change.factor is None and len(old_rows) and len(new_rows):
            rows = np.append(old_rows, new_rows)
            row_labels = np.hstack([standardize_labels(values[rows]) for values in labels], dtype=np.float64)
            factor = estimate_factor(sketches[rows] / row_factors[rows, None], row_labels, len(old_rows))
        factors[changes[period]] = factor
        row_factors[periods > period] *= factor
    return UnitConversion(factors, row_factors)


def estimate_factor(points: Matrix, labels: Matrix, old_row_count: int) -> float:
    """Return the factor by which the rows from `old_row_count` on exceed the earlier ones with the same labels.

    The ratios of their norms give a first estimate and its error, at any distance from the origin. Within that error,
    the best factor is the one under which the nearest earlier readings have the most similar labels.
    """
    old_points, new_points = np.split(points, [old_row_count])
    label_distances = _compute_distances(labels[old_row_count:], labels[:old_row_count])
    old_norms, new_norms = (np.log(np.linalg.norm(part, axis=1)) for part in (old_points, new_points))
    is_matched = label_distances <= np.quantile(label_distances, MATCHED_FRACTION, axis=1, keepdims=True) + 1e-9
    ratios = np.where(is_matched, new_norms[:, None] - old_norms, np.nan)
    centre = np.median(np.nanmedian(ratios, axis=1))
    standard_error = 1.5 * np.nanmedian(np.abs(ratios - centre)) / np.sqrt(len(new_points))

    deviations = np.linspace(-CANDIDATE_SPAN, CANDIDATE_SPAN, CANDIDATE_COUNT)
    candidates, count = np.exp(centre + standard_error * deviations), min(NEIGHBOR_COUNT, old_row_count)
    errors = np.empty(len(candidates))
    for index, factor in enumerate(candidates):
        neighbors = _compute_distances(new_points / factor, old_points).argpartition(count - 1, axis=1)[:, :count]
        errors[index] = np.take_along_axis(label_distances, neighbors, axis=1).mean()
    log_posterior = -len(new_points) * np.log(errors + 1e-9) - np.square(deviations) / 8
    posterior = np.exp(log_posterior - log_posterior.max())
    return float(np.clip(np.average(candidates, weights=posterior), *UNIT_FACTOR_RANGE))


def convert_readings(readings: Readings, row_factors: Matrix) -> Readings:
    """Return each row of `readings` over its factor, in a float dtype that holds the readings exactly."""
    if is_ragged(readings):
        rows = zip(readings, row_factors[:, None], strict=True)
        return build_ragged([convert_readings(row[None], factor)[0] for row, factor in rows])
    dtype = np.promote_types(readings.dtype, np.float32)
    return np.divide(readings, row_factors.reshape(-1, *[1] * (readings.ndim - 1)), dtype=dtype, casting="unsafe")


def encode_factor(factor: float) -> FloatArray:
    """Return `factor` and its rounding error. World coordinates need more digits than one float32 has."""
    return np.array([factor, factor - float(np.float32(factor))], np.float32)


def decode_factor(private: Mapping[str, FloatArray], sensor: str) -> float:
    """Return the factor by which a model with `private` divides the readings of `sensor`."""
    return float(np.sum(private.get(UNIT_KEY_PREFIX + sensor, 1.0), dtype=np.float64))


def _compute_distances(first: Matrix, second: Matrix) -> Matrix:
    """Return the squared distances. Both are centred, since coordinates may be far from their origin."""
    first, second = first - second.mean(axis=0), second - second.mean(axis=0)
    return np.asarray((np.vecdot(first, first)[:, None] + np.vecdot(second, second) - 2 * first @ second.T).clip(min=0))
