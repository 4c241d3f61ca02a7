"""Chooses the frame (offset and scale) in which a node feeds a sensor's readings to the shared encoder.

Every statistic that a node estimates moves its frame away from its peers', most of all with few samples. So the frame
has as few estimated values as the readings permit. It is the first of these in which all features are well scaled:

1. the identity, which is equal on all nodes;
2. one offset and one scale from all values, which a few large readings already determine;
3. an offset and a scale for each feature.

A feature is an element of a vector, a column of a sequence or a point cloud, or a channel of an image.
`is_rounded` is the manifest's rule `rounds_frames`. See journal/normalization.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH
from sheafmesh.data.stage import LINEAR_LIMIT, Frame

Float64Array = NDArray[np.float64]


@dataclass(frozen=True)
class ScaleTest:
    """A feature fails if its half-range is below `min_amplitude`, at the significance level `error_rate`."""

    min_amplitude: float
    error_rate: float


@dataclass(frozen=True)
class FrameParameters:
    """Magnitudes and amplitudes are in units of the frame's scale."""

    identity_test: ScaleTest = ScaleTest(min_amplitude=1 / 16, error_rate=1e-5)
    # While all values together pass `identity_test`, a single feature needs only this. A limit within the spread of
    # ordinary features, such as the height of a bounding box, would put the sites of one fleet on both sides of it.
    identity_feature_test: ScaleTest = ScaleTest(min_amplitude=1 / 256, error_rate=1e-5)
    pooled_test: ScaleTest = ScaleTest(min_amplitude=1 / 4, error_rate=1e-2)
    # A feature also fails if its RMS is above `max_magnitude * (1 + magnitude_prior_count / value count)`.
    max_magnitude: float = 4.0
    magnitude_prior_count: int = 8
    # Up to this fraction of the features may fail in a frame; each of those gets its own offset and scale.
    max_failed_fraction: float = 1 / 16
    # A row is an outlier of a feature if it is `outlier_ratio` times further from the median than that quantile.
    outlier_quantile: float = 0.85
    outlier_ratio: float = 8.0
    gap_ratio: float = 32.0
    min_gap_row_count: int = 32
    # Features whose deviations are within `same_unit_ratio` may be coordinates in one unit, so they share the largest
    # as their scale. In case they are not, no scale exceeds `max_shrinkage` of the feature's own deviations,
    # unless its mean is `min_coordinate_deviations` from zero, as in degrees or UTM. A drive may be straight, so such a
    # coordinate shares its scale at any ratio with the other features in degrees, or the others in metres.
    same_unit_ratio: float = 64.0
    max_shrinkage: float = 4.0
    min_coordinate_deviations: float = 1000.0
    coordinate_scale_factor: float = 2.0
    max_degrees: float = 360.0
    max_degree_deviation: float = 0.01
    metre_range: tuple[float, float] = (1e5, 1e7)
    max_channel_count: int = 16
    min_channel_ratio: float = 16.0  # Of the deviation between channels that come first to that within them.
    max_element_feature_count: int = 32
    # A frame is kept while its offset (in scales) and the logarithm of its scale are this close to the estimate.
    hysteresis: float = 0.25


PARAMETERS = FrameParameters()


class Statistics(NamedTuple):
    """Each feature's value count, mean, variance, minimum and maximum, without its outliers."""

    value_count: Float64Array
    mean: Float64Array
    variance: Float64Array
    minimum: Float64Array
    maximum: Float64Array

    def pool_features(self) -> "Statistics":
        """Return the statistics of all values as one feature."""
        mean = self.mean.mean(keepdims=True)
        variance = (self.variance + np.square(self.mean - mean)).mean(keepdims=True)
        extremes = self.minimum.min(keepdims=True), self.maximum.max(keepdims=True)
        return Statistics(self.value_count.sum(keepdims=True), mean, variance, *extremes)

    def find_world_coordinates(self) -> NDArray[np.bool_]:
        """Return which features vary in a small range far from zero, as degrees and UTM metres do."""
        is_far = np.square(self.mean) > PARAMETERS.min_coordinate_deviations**2 * self.variance
        return np.asarray(is_far & (self.maximum > self.minimum))

    def estimate_frame(self) -> Frame:
        """Return the frame that centres and scales each feature. A constant feature's scale is its magnitude."""
        deviation = np.sqrt(self.variance * self.value_count / np.maximum(self.value_count - 1, 1))
        ordered, is_coordinate = np.sort(deviation, axis=None), self.find_world_coordinates()
        shared_deviation = ordered[ordered.searchsorted(PARAMETERS.same_unit_ratio * deviation, "right") - 1]
        for has_unit in find_coordinate_units(np.abs(self.mean), deviation):
            largest = deviation.max(where=has_unit, initial=0)
            shared_deviation = np.maximum(shared_deviation, largest * (has_unit & is_coordinate))
        deviation = np.minimum(shared_deviation, np.where(is_coordinate, np.inf, PARAMETERS.max_shrinkage * deviation))
        scale = np.where(self.maximum > self.minimum, deviation, np.maximum(np.abs(self.mean), 1))
        return Frame(self.mean, np.maximum(scale, np.finfo(np.float32).tiny))

    def build_frame(self, is_rounded: bool) -> Frame:
        """Return `estimate_frame`, with a wider scale for world coordinates, so that a GPS error is a small change.

        If `is_rounded`, their scale is rounded up to a power of 2, and their offset to a multiple of twice that.
        """
        (offset, scale), is_coordinate = self.estimate_frame(), self.find_world_coordinates()
        if not is_rounded:
            return Frame(offset, np.where(is_coordinate, PARAMETERS.coordinate_scale_factor * scale, scale))
        scale = np.where(is_coordinate, np.exp2(np.ceil(np.log2(scale))), scale)
        return Frame(np.where(is_coordinate, 2 * scale * np.round(offset / (2 * scale)), offset), scale)

    def find_failed_features(self, frame: Frame, test: ScaleTest) -> NDArray[np.bool_]:
        """Return which features are too large in `frame`, or vary too little against 1 and against their own mean."""
        mean = np.abs(self.mean - frame.offset) / frame.scale
        magnitude = np.hypot(mean, np.sqrt(self.variance) / frame.scale)
        is_large = magnitude > PARAMETERS.max_magnitude * (1 + PARAMETERS.magnitude_prior_count / self.value_count)
        # The range of n values is below a fraction f of their distribution's with a probability of about f^(n - 1).
        range_fraction = test.error_rate ** (1 / np.maximum(self.value_count - 1, 1))
        amplitude = (self.maximum - self.minimum) / (2 * frame.scale)
        is_small = (amplitude > 0) & (amplitude < range_fraction * test.min_amplitude * np.maximum(mean, 1))
        return np.asarray(is_large | is_small)


IDENTITY = Frame(np.zeros(()), np.ones(()))


def find_coordinate_units(magnitude: Float64Array, deviation: Float64Array) -> list[NDArray[np.bool_]]:
    """Return which features may be degrees, and which may be the metres of UTM or ECEF."""
    max_deviation = np.minimum(magnitude / PARAMETERS.same_unit_ratio, PARAMETERS.max_degree_deviation)
    min_metres, max_metres = PARAMETERS.metre_range
    return [
        (magnitude <= PARAMETERS.max_degrees) & (deviation <= max_deviation),
        (min_metres <= magnitude) & (magnitude <= max_metres),
    ]


def list_feature_axes(input_shape: Sequence[int]) -> tuple[int, ...]:
    """Return the axes of a reading along which units may differ."""
    if input_shape[0] != VARIABLE_LENGTH and math.prod(input_shape) <= PARAMETERS.max_element_feature_count:
        return tuple(range(len(input_shape)))
    last_axis = len(input_shape) - 1
    if last_axis <= 1:
        return () if input_shape[-1] == VARIABLE_LENGTH else (last_axis,)
    return tuple(axis for axis in (0, last_axis) if 0 < input_shape[axis] <= PARAMETERS.max_channel_count)


def compute_statistics(values: Float64Array, feature_axes: Sequence[int]) -> Statistics:
    """Summarise rows of `values`, each with at least one value per feature that is not NaN, in broadcastable arrays."""
    axes = tuple(axis + 1 for axis in range(values.ndim - 1) if axis not in feature_axes)
    values = _replace_markers(values, (0, *axes))
    is_present = ~np.isnan(values)
    counts = is_present.sum(axes, keepdims=True)
    means = np.where(is_present, values, 0).sum(axes, keepdims=True) / counts
    variances = np.square(np.where(is_present, values - means, 0)).sum(axes, keepdims=True) / counts
    median = np.sort(means, axis=0)[(len(means) - 1) // 2]
    is_inlier = _find_inliers(np.sqrt(np.square(means - median) + variances), np.abs(median))
    counts = counts * is_inlier
    value_count = counts.sum(axis=0).astype(np.float64)
    mean = median + (counts * (means - median)).sum(axis=0) / value_count
    return Statistics(
        value_count,
        mean,
        (counts * (variances + np.square(means - mean))).sum(axis=0) / value_count,
        np.where(is_inlier, np.fmin.reduce(values, axes, keepdims=True), np.inf).min(axis=0),
        np.where(is_inlier, np.fmax.reduce(values, axes, keepdims=True), -np.inf).max(axis=0),
    )


def choose_statistics(values: Float64Array, input_shape: Sequence[int]) -> Statistics:
    """Return `compute_statistics` for `list_feature_axes`, unless the features clearly lie along another short axis."""
    statistics = compute_statistics(values, feature_axes := list_feature_axes(input_shape))
    is_sequence = sum(size != 1 for size in input_shape) == 2
    for axis, size in enumerate(input_shape):
        if axis in feature_axes or not 1 < size <= PARAMETERS.max_channel_count or values.shape[axis + 1] != size:
            continue
        channels = compute_statistics(values, (axis,))
        is_separated = PARAMETERS.min_channel_ratio**2 * channels.variance.max() < statistics.variance.min()
        has_coordinates = channels.find_world_coordinates().any() and not statistics.find_world_coordinates().any()
        if has_coordinates or (is_sequence and is_separated):
            return channels
    return statistics


def _replace_markers(values: Float64Array, axes: tuple[int, ...]) -> Float64Array:
    """Replace the distant integers among fractional world coordinates, such as 0 for no fix, with the feature's median.

    One lost fix is in many rows of a trace, so those rows are too many to be outliers.
    """
    is_integer = values == values.round()
    if not is_integer.any() or is_integer.all():
        return values
    fractions = np.where(is_integer, np.nan, values)
    fractions = np.where(np.isnan(fractions).all(axes, keepdims=True), 0, fractions)
    median = np.nanmedian(fractions, axes, keepdims=True)
    limit = PARAMETERS.min_coordinate_deviations * np.nanmedian(np.abs(fractions - median), axes, keepdims=True)
    is_marker = is_integer & (limit > 0) & (limit < np.abs(median)) & (np.abs(values - median) > limit)
    return np.where(is_marker, median, values)


def _find_inliers(distances: Float64Array, magnitude: Float64Array) -> NDArray[np.bool_]:
    """Compare each row's distance from a median of this `magnitude` with a quantile of the positive distances.

    It is the lower of two. In that of the distinct distances, a marker such as (0, 0) for no fix counts once. In that
    of all rows, a quantised feature keeps its weight. World coordinates also end at the first gap beyond half the rows.
    """
    ordered, ratio = np.sort(distances, axis=0), PARAMETERS.outlier_ratio
    is_typical = np.ones(ordered.shape, np.bool_)
    for is_counted in (np.diff(ordered, axis=0, prepend=0) > 0, ordered > 0):
        ranks = np.cumsum(is_counted, axis=0)
        is_typical &= ranks <= 1 + np.ceil(PARAMETERS.outlier_quantile * (ranks[-1] - 1))
    is_gap = ordered[1:] > PARAMETERS.gap_ratio * ordered[:-1]
    is_gap &= 2 * ranks[:-1] >= ranks[-1].clip(min=PARAMETERS.min_gap_row_count)
    is_coordinate = PARAMETERS.min_coordinate_deviations * ordered[:-1] < magnitude
    # The rows beyond a gap are no outliers if they are spread far more widely, as a road is beside a fixed terminal.
    is_gap &= np.where(is_typical, ordered, 0).max(axis=0) - ordered[1:] < 2 * ratio * ordered[:-1]
    is_typical[1:] &= ~np.logical_or.accumulate(is_gap & is_coordinate, axis=0)
    return np.asarray(distances <= ratio * np.where(is_typical, ordered, 0).max(axis=0))


def is_well_scaled(statistics: Statistics) -> bool:
    """Return whether the values, taken together, need no normalisation."""
    return not statistics.pool_features().find_failed_features(IDENTITY, PARAMETERS.identity_test).any()


def choose_frame(statistics: Statistics, is_rounded: bool, is_rescaled: bool = False) -> Frame:
    """Return the frame with the fewest estimated values in which the features are well scaled.

    If `is_rescaled`, the identity is divided by the values' RMS. A new CNN learns slowly from a sparse grid otherwise.
    """
    own_frame, max_fraction = statistics.build_frame(is_rounded), PARAMETERS.max_failed_fraction
    candidates = [(statistics.pool_features().build_frame(is_rounded), PARAMETERS.pooled_test, max_fraction)]
    if is_well_scaled(statistics) and not is_rounded:
        frame = _build_rms_frame(statistics.pool_features()) if is_rescaled else IDENTITY
        candidates.insert(0, (frame, PARAMETERS.identity_feature_test, 1))
    elif is_well_scaled(statistics):
        candidates.insert(0, (IDENTITY, PARAMETERS.identity_test, max_fraction))
    for frame, test, fraction in candidates:
        is_failed = statistics.find_failed_features(frame, test)
        if is_failed.mean() <= fraction:
            return Frame(*(np.where(is_failed, own, shared) for own, shared in zip(own_frame, frame, strict=True)))
    return own_frame


def _build_rms_frame(pooled: Statistics) -> Frame:
    """The scale is no smaller than keeps the extremes within the input stage's linear range."""
    scale = np.maximum(
        np.hypot(pooled.mean, np.sqrt(pooled.variance)), np.maximum(-pooled.minimum, pooled.maximum) / LINEAR_LIMIT
    )
    return Frame(IDENTITY.offset, np.where(scale > 0, scale, 1))


def is_frame_current(frame: Frame, statistics: Statistics, is_rounded: bool, is_rescaled: bool = False) -> bool:
    """Return whether each feature of `frame` is near one of its estimates, so that noise causes no change of frame."""
    if frame.offset.shape != statistics.mean.shape:
        return False
    tolerance = PARAMETERS.hysteresis
    estimate = statistics.estimate_frame() if is_rounded else statistics.build_frame(is_rounded)
    is_near = [
        (np.abs(frame.offset - offset) <= tolerance * scale) & (np.abs(np.log(frame.scale / scale)) <= tolerance)
        for offset, scale in (choose_frame(statistics, is_rounded, is_rescaled), estimate)
    ]
    if is_rounded:  # Any rounding of the estimate is current.
        is_near.append(
            statistics.find_world_coordinates()
            & (np.abs(frame.offset - estimate.offset) <= (1 + tolerance) * frame.scale)
            & (np.abs(np.log(frame.scale / estimate.scale) - math.log(2) / 2) <= math.log(2) / 2 + tolerance)
        )
    return bool(np.any(is_near, axis=0).all())
