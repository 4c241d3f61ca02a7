"""Fills the missing values of readings that have others, before any adapter or encoder sees them.

Each value gets its median over the node's samples, in which a missing one counts as the lowest. Occasional gaps thus
get a typical value. One that is often missing or at a noise floor, such as the power of a beam that is reported only
when it is strong, gets that floor. A value that has stopped arriving is filled in all readings, like a dead sensor's.
journal/missing-values.md has the alternatives.
"""

import math
import zlib
from collections.abc import Mapping, Sequence
from functools import reduce
from operator import or_
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from sheafmesh.data.frames import list_feature_axes
from sheafmesh.data.readings import find_present_readings, find_usable_readings
from sheafmesh.data.subsampling import select_spread_indices
from sheafmesh.storage.ragged import is_ragged
from sheafmesh.storage.types import FloatArray, Readings

FILL_KEY_PREFIX = "fill/"  # In `ModelState.private`, followed by a sensor; see `Imputation.encode_arrays`.
MAX_SEPARATE_VALUE_COUNT = 1024  # A larger reading has one fill value for each of its features, such as a channel.
# Values have a floor if their lowest third is this much narrower than the middle one. Uniform ones have 0.85.
FLOOR_WIDTH_RATIO = 0.5
# Gaps act like noise in readings of more values than this, if no set of them is in this fraction of the rows.
MAX_PATTERN_VALUE_COUNT, MIN_PATTERN_FRACTION = 32, 0.25
_MIN_STOPPED_ROW_COUNT = 8
_SAMPLED_ROW_RANGE, _MAX_SAMPLED_VALUE_COUNT = (8, 256), 2**15
# A reading with more gaps than this fraction, and than this quantile of the samples, yields to the other sensors.
MIN_TOLERATED_FRACTION, TOLERATED_QUANTILE = 0.25, 0.9


class Imputation(NamedTuple):
    """One sensor's fill `values`, which broadcast against a reading, and the most gaps that a usual reading has.

    The values that are `is_ignored` count as missing in every reading.
    """

    values: FloatArray
    max_missing_count: float
    is_ignored: NDArray[np.bool_] | None = None

    def fill_readings(self, readings: Readings) -> tuple[Readings, NDArray[np.uint64]]:
        """Return the filled readings, and for each row a number that differs if it gets other fill values."""
        tags, is_ignored = np.zeros(len(readings), np.uint64), np.False_ if self.is_ignored is None else self.is_ignored
        rows = np.flatnonzero(find_present_readings(readings)) if is_ignored.any() else find_incomplete_rows(readings)
        if not len(rows):
            return readings, tags
        filled = readings.astype(np.result_type(readings, np.float32))
        filled[rows] = np.where(np.isnan(readings[rows]) | is_ignored, self.values, readings[rows])
        tags[rows] = zlib.crc32(self.values.tobytes() + is_ignored.tobytes())
        return filled, tags

    def encode_arrays(self, sensor: str) -> dict[str, FloatArray]:
        """Return the entries of `ModelState.private`."""
        key = FILL_KEY_PREFIX + sensor
        arrays = {key: self.values, f"{key}/limit": np.array([self.max_missing_count], np.float32)}
        return arrays if self.is_ignored is None else arrays | {f"{key}/ignored": self.is_ignored.astype(np.float32)}


def find_incomplete_rows(readings: Readings) -> NDArray[np.intp]:
    """Return the indices of the readings of fixed shape that have both values and gaps."""
    if is_ragged(readings) or (is_complete := find_usable_readings(readings)).all():
        return np.zeros(0, np.intp)
    return np.flatnonzero(find_present_readings(readings) & ~is_complete)


def fit_imputation(readings: Readings, present_rows: NDArray[np.intp]) -> Imputation:
    """Return the imputation for readings of fixed shape, from some of their one or more `present_rows`."""
    shape = readings.shape[1:]
    row_count = int(np.clip(_MAX_SAMPLED_VALUE_COUNT // math.prod(shape), *_SAMPLED_ROW_RANGE))
    spread_rows = present_rows[select_spread_indices(len(present_rows), max(len(present_rows) // row_count, 1))]
    rows = np.union1d(spread_rows, present_rows[-1:])
    values = readings[rows].astype(np.float32)
    is_missing = np.isnan(values)
    feature_axes = range(len(shape)) if math.prod(shape) <= MAX_SEPARATE_VALUE_COUNT else list_feature_axes(shape)
    axes = tuple(axis for axis in range(values.ndim) if axis - 1 not in feature_axes)
    minima = np.nan_to_num(np.fmin.reduce(values, axes, keepdims=True), nan=float(np.nanmin(values)))
    fill_values = _find_typical_values(np.where(is_missing, minima, values), axes)
    usual_count = np.quantile(is_missing.reshape(len(rows), -1).sum(axis=1), TOLERATED_QUANTILE, method="higher")
    max_missing_count = max(float(usual_count), MIN_TOLERATED_FRACTION * math.prod(shape))
    return Imputation(fill_values, max_missing_count, _find_stopped_values(is_missing))


def _find_stopped_values(is_missing: NDArray[np.bool_]) -> NDArray[np.bool_] | None:
    """Return the gaps of the newest quarter of the rows, if those all have the same ones and earlier rows have none.

    The old rows alone would decide the answers to complete requests, even if their labels are outdated.
    """
    newest = is_missing[3 * len(is_missing) // 4 :]
    has_complete_row = not is_missing.reshape(len(is_missing), -1).any(axis=1).all()
    has_stopped = len(newest) >= _MIN_STOPPED_ROW_COUNT and newest[0].any() and (newest == newest[0]).all()
    return newest[0] if has_stopped and has_complete_row else None


def _find_typical_values(values: FloatArray, axes: tuple[int, ...]) -> FloatArray:
    """Return the medians over `axes`, or the lower quartiles where the values crowd at a floor, as powers do."""
    low, quartile, third, median, two_thirds = np.quantile(
        values, (1 / 20, 1 / 4, 1 / 3, 1 / 2, 2 / 3), axes, method="lower", keepdims=True
    )[:, 0]
    has_floor = third - low < FLOOR_WIDTH_RATIO * (two_thirds - third)
    return np.asarray(np.where(has_floor, quartile, median), np.float32)


class ImputationTracker:
    """Keeps each sensor's imputation until half as many rows have arrived. A change outdates the filled rows."""

    def __init__(self) -> None:
        self._fits: dict[str, tuple[Imputation, int]] = {}  # Each with the added row count at which it ends.

    def clear_fits(self) -> None:
        """Refit all, as after a deletion: a fill value is a value of some sample."""
        self._fits = {}

    def get_imputation(
        self, sensor: str, readings: Readings, is_present: NDArray[np.bool_], added_row_count: int
    ) -> Imputation | None:
        """Return None for readings of variable length, and if none `is_present`."""
        if is_ragged(readings) or not len(rows := np.flatnonzero(is_present)):
            return None
        fit, last_row_count = self._fits.get(sensor, (None, -1))
        has_resumed = fit and fit.is_ignored is not None and not np.isnan(readings[rows[-1]][fit.is_ignored]).all()
        if added_row_count > last_row_count or has_resumed:
            self._fits[sensor] = fit_imputation(readings, rows), added_row_count + len(rows) // 2
        return self._fits[sensor][0]


def select_comparable_rows(readings: Readings, rows: NDArray[np.intp]) -> NDArray[np.intp]:
    """Return those of `rows` that have the most frequent set of gaps, or all if their gaps act like even noise.

    Other gaps make the repeats of one scene look like further scenes, which would raise the privacy budget.
    """
    if not np.isin(find_incomplete_rows(readings), rows).any():
        return rows
    patterns = np.packbits(np.isnan(readings[rows]).reshape(len(rows), -1), axis=1)
    _, pattern_indices, counts = np.unique(patterns, axis=0, return_inverse=True, return_counts=True)
    is_small = math.prod(readings.shape[1:]) <= MAX_PATTERN_VALUE_COUNT
    is_noise = not is_small and counts.max() < MIN_PATTERN_FRACTION * len(rows)
    return rows if is_noise else rows[pattern_indices == counts.argmax()]


class ReadingImputer(nn.Module):
    """Applies the imputations in `private` to a request. A reading that does not count stays incomplete.

    One without any value never counts. Nor does one with unusually many gaps, if its row has a usual reading.
    """

    def __init__(self, sensors: Sequence[str], private: Mapping[str, FloatArray]) -> None:
        super().__init__()
        self.sensors = [sensor for sensor in sensors if FILL_KEY_PREFIX + sensor in private]
        for index, key in enumerate(FILL_KEY_PREFIX + sensor for sensor in self.sensors):
            self.register_buffer(f"values_{index}", torch.tensor(private[key]))
            self.register_buffer(f"limit_{index}", torch.tensor(private[f"{key}/limit"]))
            if f"{key}/ignored" in private:
                self.register_buffer(f"is_ignored_{index}", torch.tensor(private[f"{key}/ignored"] > 0))
        self.has_ignored_values = any(f"{FILL_KEY_PREFIX}{sensor}/ignored" in private for sensor in self.sensors)

    def forward(self, inputs: Mapping[str, Tensor], other_readings: Sequence[Tensor] = ()) -> dict[str, Tensor]:
        """Each of `other_readings` tells which rows have a reading of some sensor of variable length."""
        gaps, usual_readings = {}, list(other_readings)
        for index, sensor in enumerate(self.sensors):
            missing_counts = (is_missing := inputs[sensor].isnan()).flatten(1).float().sum(dim=1)
            has_value = missing_counts < math.prod(is_missing.shape[1:])
            usual_readings.append(is_usual := has_value & (missing_counts <= self.get_buffer(f"limit_{index}")))
            gaps[sensor] = index, is_missing, has_value, is_usual
        filled = dict(inputs)
        for sensor, (index, is_missing, is_counted, is_usual) in gaps.items():
            if len(usual_readings) > 1:
                is_counted = is_usual | (is_counted & ~reduce(or_, usual_readings))
            is_ignored = getattr(self, f"is_ignored_{index}", None)
            if inputs[sensor].is_floating_point() or is_ignored is not None:
                is_replaced = is_missing if is_ignored is None else is_missing | is_ignored
                is_filled = is_replaced & is_counted.view(-1, *[1] * (is_missing.ndim - 1))
                filled[sensor] = self.get_buffer(f"values_{index}").where(is_filled, inputs[sensor])
        return filled
