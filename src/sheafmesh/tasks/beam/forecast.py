"""The beam task with horizons, or with predicted powers in dB. Each sweep is treated as a row of the plain task.

The head regresses on the plain task's targets at each horizon, and on the powers in dB. journal/beam-forecasts.md has
the alternatives.
"""

from dataclasses import dataclass, fields
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import Calibration, Metrics
from sheafmesh.tasks.beam.completion import complete_powers
from sheafmesh.tasks.beam.layout import BeamLayout
from sheafmesh.tasks.beam.sweep_hooks import SweepExperts, SweepRotations, SweepStalk
from sheafmesh.tasks.beam.task import BeamTask, find_flat_rows
from sheafmesh.tasks.drift.protocols import LabelExperts, Rotations
from sheafmesh.tasks.labels import RowError, check_horizons, check_values, convert_to_matrix
from sheafmesh.tasks.stalk import LabelStalk

POWER_ERROR_METRIC, PICK_ERROR_METRIC = "power_error_db", "pick_power_error_db"
HORIZON_METRICS = ("score", "power_loss_db", POWER_ERROR_METRIC)
MIN_RELATIVE_POWER_DB = -40.0  # A weaker beam counts as this. Its null would otherwise decide the squared error.
# The range of float32. A larger magnitude is a marker of missing data, such as -9999.
MAX_PEAK_DB = 400.0
POWER_TARGET_NORM = 0.3  # The RMS norm of a sweep's power targets. That of its score targets is about 1.7.
MIN_POWER_DEVIATION_DB = 0.1


@dataclass(frozen=True, kw_only=True)
class BeamForecastTask(BeamTask):
    """`BeamLayout` describes the columns. A peak is NaN if the sweep is an index, or was given as relative powers."""

    horizons_seconds: tuple[float, ...] = ()
    predicts_powers: bool = False

    def __post_init__(self) -> None:
        check_horizons(self.horizons_seconds)

    @cached_property
    def plain_task(self) -> BeamTask:
        """The task of a single sweep."""
        return BeamTask(**{field.name: getattr(self, field.name) for field in fields(BeamTask)})

    @property
    def layout(self) -> BeamLayout:
        return BeamLayout(self.beam_count, self.horizons_seconds, self.predicts_powers)

    @property
    def output_size(self) -> int:  # type: ignore[override]
        return self.layout.score_count * (1 + self.predicts_powers)

    @property
    def label_size(self) -> int:
        return self.layout.score_count + self.layout.sweep_count

    def convert_labels(self, array: NDArray[Any]) -> FloatArray:
        if array.shape[1:] == (self.label_size,):
            return self._verify_stored_labels(convert_to_matrix(array, self.label_size).astype(np.float32))
        if array.ndim == 1 and array.dtype.kind == "f" and np.isnan(array).all():
            return np.full((len(array), self.label_size), np.nan, np.float32)
        sweeps = self._split_sweeps(array)
        try:
            powers = self.plain_task.convert_labels(sweeps)
            peaks = self.plain_task.compute_peaks_db(sweeps)
            expected = f"a strongest power from -{MAX_PEAK_DB:g} to {MAX_PEAK_DB:g} dB; NaN marks missing data"
            check_values(peaks, np.abs(peaks) > MAX_PEAK_DB, expected)
        except RowError as error:
            raise self._locate_error(error) from error
        return np.hstack([powers.reshape(len(array), -1), peaks.reshape(len(array), -1)])

    def _split_sweeps(self, array: NDArray[Any]) -> NDArray[Any]:
        """Return a user's powers as (sweeps, beams), or its indices as (sweeps,)."""
        layout, shape = self.layout, array.shape[1:]
        if shape in (layout.row_shape, (layout.score_count,)):
            return array.reshape(-1, self.beam_count)
        if (shape or (1,)) == (layout.sweep_count,):
            return array.ravel()
        shapes = (len(array), *layout.row_shape), (len(array), *layout.sweep_axes)
        raise ValueError(f"shape {array.shape}, expected powers of shape {shapes[0]} or indices of shape {shapes[1]}")

    def _locate_error(self, error: RowError) -> ValueError:
        row_index, horizon_index = divmod(error.row_index, self.layout.sweep_count)
        horizon = f", horizon {self.horizons_seconds[horizon_index]:g} s" if self.horizons_seconds else ""
        return ValueError(f"row {row_index}{horizon}: {error.reason}")

    def _verify_stored_labels(self, labels: FloatArray) -> FloatArray:
        sweeps, peaks = self.layout.select_sweeps(labels), labels[:, self.layout.score_count :]
        minima, maxima = np.fmin.reduce(sweeps, axis=2), np.fmax.reduce(sweeps, axis=2)
        expected = (
            f"a maximum of 1 and no negative value in each sweep, since a row of {self.label_size} values is a label "
            f"of an export; measured powers have the shape {self.layout.row_shape}"
        )
        check_values(maxima, ~np.isnan(maxima) & (maxima != 1), expected)
        check_values(minima, minima < 0, expected)
        is_invalid = (np.abs(peaks) > MAX_PEAK_DB) | (np.isnan(maxima) & ~np.isnan(peaks))
        check_values(peaks, is_invalid, f"the peak of a labelled sweep, from -{MAX_PEAK_DB:g} to {MAX_PEAK_DB:g} dB")
        return labels

    def compute_targets(self, labels: FloatArray) -> FloatArray:
        sweeps = self._flatten_sweeps(labels)
        parts = [self.plain_task.compute_targets(sweeps)]
        if self.predicts_powers:
            parts.append(self._complete_powers_db(labels))
        values = np.hstack(
            [self.layout.fill_horizons(part).reshape(len(labels), self.layout.score_count) for part in parts]
        )
        scale, offset = self._compute_calibration(labels)
        return np.asarray((values - offset) / scale, np.float32)

    def find_labelled_outputs(self, labels: FloatArray) -> NDArray[np.bool_]:
        has_sweep = ~np.isnan(self.layout.select_sweeps(labels)).all(axis=2)
        return np.hstack([has_sweep.repeat(self.beam_count, axis=1), ~np.isnan(labels[:, self.layout.score_count :])])

    def calibrate_outputs(self, held_out_outputs: FloatArray, labels: FloatArray) -> Calibration:
        return self._compute_calibration(labels)

    def _compute_calibration(self, labels: FloatArray) -> Calibration:
        """All powers share one offset and scale, so that a shift along the beams applies to their targets too."""
        layout = self.layout
        scales, offsets = [1.0], [0.0]
        if self.predicts_powers:
            powers = self._convert_to_decibels(self._flatten_sweeps(labels), labels)
            powers = powers[~np.isnan(powers)] if not np.isnan(powers).all() else np.zeros(1, np.float32)
            deviation = max(float(powers.std(dtype=np.float64)), MIN_POWER_DEVIATION_DB)
            scales.append(deviation * layout.beam_count**0.5 / POWER_TARGET_NORM)
            offsets.append(float(powers.mean(dtype=np.float64)))
        return Calibration(*(np.repeat(np.array(item, np.float32), layout.score_count) for item in (scales, offsets)))

    def _flatten_sweeps(self, values: FloatArray) -> FloatArray:
        return self.layout.select_sweeps(values).reshape(-1, self.beam_count)

    def _convert_to_decibels(self, sweeps: FloatArray, labels: FloatArray) -> FloatArray:
        """Return the absolute powers of the flattened `sweeps` of `labels`. An index has none."""
        peaks = labels[:, self.layout.score_count :].reshape(-1, 1)
        has_powers = np.count_nonzero(self._flatten_sweeps(labels) > 0, axis=1, keepdims=True) > 1
        relative_db = 10 * np.log10(sweeps.clip(min=np.float32(10 ** (MIN_RELATIVE_POWER_DB / 10))))
        return np.asarray(relative_db + np.where(has_powers, peaks, np.float32("nan")))

    def _complete_powers_db(self, labels: FloatArray) -> FloatArray:
        """Return the absolute powers of all beams. A completed sweep has a new maximum, so its scale is restored."""
        sweeps = self._flatten_sweeps(labels)
        completed = complete_powers(sweeps)
        if completed is not sweeps:
            peak_beams = np.nan_to_num(sweeps).argmax(axis=1, keepdims=True)
            completed = completed / np.take_along_axis(completed, peak_beams, axis=1).clip(min=1e-30)
        return self._convert_to_decibels(completed, labels)

    def compute_metrics(self, predictions: FloatArray, labels: FloatArray) -> Metrics:
        """Each metric is a mean over all sweeps. With several horizons, `HORIZON_METRICS` also exist for each."""
        scores, sweeps = self._flatten_sweeps(predictions), self._flatten_sweeps(labels)
        errors = np.full_like(sweeps, np.nan)
        if self.predicts_powers:
            powers = self.layout.select_powers(predictions).reshape(sweeps.shape)
            errors = np.abs(powers - self._convert_to_decibels(sweeps, labels))
        metrics = self._score_sweeps(scores, sweeps, errors)
        for index, horizon in enumerate(self.horizons_seconds if self.layout.sweep_count > 1 else ()):
            rows = slice(index, None, self.layout.sweep_count)
            part = self._score_sweeps(scores[rows], sweeps[rows], errors[rows])
            metrics |= {f"{name}_{horizon:g}s": part[name] for name in HORIZON_METRICS if name in part}
        return metrics

    def _score_sweeps(self, scores: FloatArray, sweeps: FloatArray, errors_db: FloatArray) -> Metrics:
        metrics = self.plain_task.compute_metrics(scores, sweeps)
        pick_errors_db = np.take_along_axis(errors_db, scores.argmax(axis=1, keepdims=True), axis=1)
        for name, values in ((POWER_ERROR_METRIC, errors_db), (PICK_ERROR_METRIC, pick_errors_db)):
            if not np.isnan(values).all():
                metrics[name] = float(np.nanmean(values, dtype=np.float64))
        return metrics

    def count_scored_rows(self, predictions: FloatArray, labels: FloatArray) -> int:
        """The sweeps of one row share their errors, so it counts once."""
        return int(np.count_nonzero(~find_flat_rows(self.layout.select_sweeps(labels)).all(axis=1)))

    def estimate_rotations(
        self, features: FloatArray, labels: FloatArray, periods: NDArray[np.intp], first_rows: NDArray[np.intp]
    ) -> Rotations | None:
        rotations = self.plain_task.estimate_rotations(
            features, self.layout.select_main_sweeps(labels), periods, first_rows
        )
        return rotations and SweepRotations(self.layout, rotations)

    def create_experts(self, labels: FloatArray) -> LabelExperts | None:
        experts = self.plain_task.create_experts(self.layout.select_main_sweeps(labels))
        return experts and SweepExperts(self.layout, experts)

    def create_label_stalk(self) -> LabelStalk:
        return SweepStalk(self.layout, self.plain_task.create_label_stalk())
