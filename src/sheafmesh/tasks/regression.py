"""The regression task: one or more real values, in any unit."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import PositiveInt
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import SCORE_METRIC, Calibration, Metrics, Task

# So few labels so far from all others cannot be learned, and their squared errors would decide the whole head.
MAX_OUTLIER_COUNT = 4
ROWS_PER_OUTLIER = 32
OUTLIER_RANGE_RATIO = 10.0
# Larger values mark missing data in many formats, and would overflow a float32 head.
MAX_LABEL_MAGNITUDE = 1e30


@dataclass(frozen=True, kw_only=True)
class RegressionTask(Task):
    """Labels keep the user's unit, and any of a row's values may be NaN. A head is fitted to standardised labels."""

    output_size: PositiveInt = 1
    output_name = "values"

    def compute_targets(self, labels: FloatArray) -> FloatArray:
        means, deviations = _compute_moments(labels := _clip_outliers(labels))
        return ((labels - means) / np.where(deviations > 0, deviations, 1)).astype(np.float32)

    def calibrate_outputs(self, held_out_outputs: FloatArray, labels: FloatArray) -> Calibration:
        means, deviations = _compute_moments(_clip_outliers(labels))
        return Calibration(deviations.astype(np.float32), means.astype(np.float32))

    def compute_metrics(self, predictions: FloatArray, labels: FloatArray) -> Metrics:
        """The score is the coefficient of determination in percent, at least 0, averaged over the outputs that vary.

        An output whose predictions are all NaN scores 0, and is left out of `rmse` and `mae`.
        """
        labels = _mask_markers(labels)
        if np.isnan(errors := predictions.astype(np.float64) - labels).all():
            return {}
        metrics = {"rmse": float(np.sqrt(np.nanmean(errors**2))), "mae": float(np.nanmean(np.abs(errors)))}
        deviations = self._compute_scored_deviations(labels)
        if not (is_varying := (deviations > 0) & ~np.isnan(labels).all(axis=0)).any():
            return metrics
        is_scored = is_varying & ~np.isnan(errors).all(axis=0)
        r_squared = 1 - np.nanmean(errors[:, is_scored] ** 2, axis=0) / deviations[is_scored] ** 2
        return {SCORE_METRIC: 100 * float(r_squared.clip(min=0).sum() / is_varying.sum()), **metrics}

    def bind_population(self, labels: FloatArray) -> Task:
        _, deviations = _compute_moments(_clip_outliers(labels))
        return _PopulationRegressionTask(output_size=self.output_size, min_deviations=tuple(deviations))

    def _compute_scored_deviations(self, labels: FloatArray) -> NDArray[np.float64]:
        return _compute_moments(labels)[1]


@dataclass(frozen=True, kw_only=True)
class _PopulationRegressionTask(RegressionTask):
    """Relates the errors to at least `min_deviations`. Any model has an R2 of 0 on labels that hardly vary."""

    min_deviations: tuple[float, ...]

    def _compute_scored_deviations(self, labels: FloatArray) -> NDArray[np.float64]:
        return np.maximum(super()._compute_scored_deviations(labels), self.min_deviations)


def _mask_markers(labels: FloatArray) -> FloatArray:
    return np.where(np.abs(labels) >= MAX_LABEL_MAGNITUDE, np.float32("nan"), labels)


def _clip_outliers(labels: FloatArray) -> FloatArray:
    """Move each column's isolated extreme values, such as one -9999, to the end of its other values' range."""
    clipped = _mask_markers(labels)
    for column in clipped.T:
        ordered = np.sort(column[~np.isnan(column)]).astype(np.float64)
        count = min(len(ordered) // ROWS_PER_OUTLIER, MAX_OUTLIER_COUNT)
        if count and (high := ordered[-1 - count]) > (low := ordered[count]):
            margin = OUTLIER_RANGE_RATIO * (high - low)
            for limit, is_extreme in ((low, column < low - margin), (high, column > high + margin)):
                distances = np.unique(np.abs(column[is_extreme] - limit))
                if not (distances[1:] < 2 * distances[:-1]).any():  # Similar but unequal values are measurements.
                    column[is_extreme] = limit
    return clipped


def _compute_moments(labels: FloatArray) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each column's mean and standard deviation over its known values, or 0 if it has none."""
    counts = np.maximum((~np.isnan(labels)).sum(axis=0), 1)
    means = np.nansum(labels, axis=0, dtype=np.float64) / counts
    return means, np.sqrt(np.nansum((labels - means) ** 2, axis=0) / counts)
