"""Decides from readings alone whether a row is unlike the node's training samples.

A reading is an outlier if the distance from its sketch to the nearest sample's exceeds a multiple of the distance that
most samples have from each other. Samples that are close in time are not compared, since the frames of one drive are
closer than a new drive is. It needs no model, so it also holds where the model is confidently wrong.
journal/radio-loop.md has the figures.
"""

import math
import threading
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.data.readings import find_present_readings, has_variable_length
from sheafmesh.data.shifts import count_shifted_rows
from sheafmesh.data.sketches import SIMILARITY_SKETCH_SIZE, compute_similarity_sketches, compute_similarity_weights
from sheafmesh.storage.ragged import split_readings
from sheafmesh.storage.types import Readings

Matrix = NDArray[np.float64]

MIN_REFERENCE_ROW_COUNT = 8
MAX_REFERENCE_ROW_COUNT = 1024
MIN_SHIFTED_ROW_COUNT = 128  # A model has not learned an input shift from fewer labels.
# A higher quantile would follow the few samples that are outliers themselves.
DISTANCE_QUANTILE = 0.9
DISTANCE_FACTOR = 3.0
MAX_EXCLUDED_NEIGHBOR_COUNT = 32  # On each side, and at most a sixteenth of the rows.
# Discrete readings have a distance of 0. These two allow for a request's rounding to float32.
MIN_DISTANCE = 1e-2
CONSTANT_SCALE_FRACTION = 1e-4
MAX_GAP_COUNT, MIN_GAP_RATIO = 4, 8.0
MIN_CLUSTER_FRACTION = 1e-6  # Of the values' magnitude. Narrower clusters are discrete values with rounding errors.
CHUNK_ROW_COUNT, REFERENCE_CHUNK_ROW_COUNT = 256, 64
# Nearly every ordinary reading is within the limit of one of these samples, and is then compared with no other.
ANCHOR_COUNT = 48
# For larger readings or batches, the arithmetic outweighs the calls that `AnchorScreen` saves.
MAX_SCREENED_VALUE_COUNT, MAX_SCREENED_ROW_COUNT = 2048, 64


class SensorReference(NamedTuple):
    """Standardised sketches of one sensor's samples, and the squared distance beyond which a reading is an outlier."""

    centre: Matrix
    scales: Matrix
    points: Matrix
    squared_norms: Matrix
    max_squared_distance: float
    anchors: Matrix  # (values, anchors): some of `points`, times -2.
    anchor_limits: Matrix  # `max_squared_distance` less each anchor's squared norm.
    narrow_reference: "SensorReference | None" = None

    def compute_squared_distances(self, points: Matrix) -> Matrix:
        """Return the (rows, samples) distances of standardised `points`."""
        return np.asarray(np.vecdot(points, points)[:, None] + self.squared_norms - 2 * points @ self.points.T)

    def find_outliers(self, sketches: Matrix) -> NDArray[np.bool_]:
        """Return whether each row of `sketches` is far from every sample."""
        points = (sketches - self.centre) / self.scales
        partial_distances = points @ self.anchors
        partial_distances += np.vecdot(points, points)[:, None]
        is_outlier = np.logical_and.reduce(partial_distances > self.anchor_limits, axis=1)
        if not len(rows := is_outlier.nonzero()[0]):
            return np.asarray(is_outlier)
        for start in range(0, len(rows), CHUNK_ROW_COUNT):
            chunk = rows[start : start + CHUNK_ROW_COUNT]
            is_outlier[chunk] = self.compute_squared_distances(points[chunk]).min(axis=1) > self.max_squared_distance
        if self.narrow_reference:
            is_outlier &= self.narrow_reference.find_outliers(sketches)
        return np.asarray(is_outlier)


def select_reference_rows(sketches: Matrix, is_translated: bool = False, narrow_rows: ArrayLike = ()) -> Matrix:
    """Return the rows for `fit_reference`, from the samples' similarity sketches in order of arrival, with NaN rows.

    The first samples after an input shift are omitted: dark frames are so alike that one would match all others.
    If the sensor `is_translated`, the model has adopted its distant samples, so they count.
    `narrow_rows` have a far smaller scale, and so their own distances. They follow the others after a NaN row.
    """
    rows = np.flatnonzero(~np.isnan(sketches[:, :1]).all(axis=1))
    shifted_count = 0 if is_translated else count_shifted_rows(sketches, MIN_SHIFTED_ROW_COUNT)
    if 0 < shifted_count < MIN_SHIFTED_ROW_COUNT:
        rows = rows[:-shifted_count]
    is_narrow = np.isin(rows, narrow_rows)
    wide, narrow = (
        sketches[part[np.linspace(0, len(part) - 1, min(len(part), MAX_REFERENCE_ROW_COUNT)).astype(np.intp)]]
        for part in (rows[~is_narrow], rows[is_narrow])
    )
    return np.vstack([wide, np.full_like(narrow[:1], np.nan), narrow])


def fit_reference(sketches: Matrix) -> SensorReference | None:
    """Take the result of `select_reference_rows`. Return None for too few rows."""
    if len(sketches) < MIN_REFERENCE_ROW_COUNT:
        return None
    if len(separators := np.flatnonzero(np.isnan(sketches[:, 0]))):
        wide = fit_reference(sketches[: separators[0]])
        return wide and wide._replace(narrow_reference=fit_reference(sketches[separators[0] + 1 :]))
    low, centre, high = np.quantile(sketches, [0.1, 0.5, 0.9], axis=0)
    scales = np.where(high > low, _measure_occupied_ranges(sketches.clip(low, high)), np.ptp(sketches, axis=0))
    scales = np.where(scales > 0, scales, np.maximum(CONSTANT_SCALE_FRACTION * np.abs(centre), 1e-12))
    points = (sketches - centre) / scales
    squared_norms = np.vecdot(points, points)
    distances = _measure_neighbor_distances(points, squared_norms)
    limit = max(DISTANCE_FACTOR**2 * float(np.quantile(distances, DISTANCE_QUANTILE)), MIN_DISTANCE**2)
    anchor_rows = slice(None, None, math.ceil(len(points) / ANCHOR_COUNT))
    anchors, anchor_limits = np.ascontiguousarray(-2 * points[anchor_rows].T), limit - squared_norms[anchor_rows]
    return SensorReference(centre, scales, points, squared_norms, limit, anchors, anchor_limits)


def _measure_neighbor_distances(points: Matrix, squared_norms: Matrix) -> Matrix:
    """Return each point's squared distance from the nearest one that is not close in time.

    The whole matrix and its temporary copies would stay in the server's heap, at 30 MiB.
    """
    indices, minima = np.arange(len(points)), []
    excluded_count = min(len(points) // 16, MAX_EXCLUDED_NEIGHBOR_COUNT)
    for rows in np.array_split(indices, math.ceil(len(points) / REFERENCE_CHUNK_ROW_COUNT)):
        distances = squared_norms[rows, None] + squared_norms - 2 * points[rows] @ points.T
        distances[np.abs(rows[:, None] - indices) <= excluded_count] = np.inf
        minima.append(distances.min(axis=1))
    return np.concatenate(minima)


def _measure_occupied_ranges(values: Matrix) -> Matrix:
    """Return each column's range without its widest gaps, if those lie between clusters such as distant roads."""
    steps = np.sort(np.diff(np.sort(values, axis=0), axis=0), axis=0)
    ranges = steps.cumsum(axis=0)
    is_gap = steps[-MAX_GAP_COUNT:] > MIN_GAP_RATIO * (remainders := ranges[-MAX_GAP_COUNT - 1 : -1])
    is_gap &= remainders > MIN_CLUSTER_FRACTION * np.abs(values).max(axis=0)
    return np.asarray(np.where(is_gap, remainders, ranges[-1]).min(axis=0))


class ReferenceCache:
    """The references for the latest result of `get_sketches`. A node whose clients never ask for them fits none."""

    def __init__(self, get_sketches: Callable[[], Mapping[str, Matrix]]) -> None:
        self._get_sketches, self._lock = get_sketches, threading.Lock()
        self._sketches: Mapping[str, Matrix] = {}
        self._references: dict[str, SensorReference] | None = None

    @property
    def is_used(self) -> bool:
        """Whether `get_references` has been called, so that a change of the samples needs `refresh_references`."""
        return self._references is not None

    def get_references(self) -> Mapping[str, SensorReference]:
        """Return the reference of each sensor that has enough samples. Only the first call fits them."""
        return self.refresh_references() if self._references is None else self._references

    def refresh_references(self) -> Mapping[str, SensorReference]:
        """Fit the references again if the samples have changed. It takes milliseconds, and any thread may call it."""
        with self._lock:
            sketches = self._get_sketches()
            is_current = all(np.array_equal(rows, self._sketches.get(name, ())) for name, rows in sketches.items())
            if self._references is None or not is_current:
                self._references = {name: item for name, rows in sketches.items() if (item := fit_reference(rows))}
            self._sketches = sketches
            return self._references


class AnchorScreen:
    """Compares complete readings of `value_counts` with the anchors of all their sensors in a few NumPy calls."""

    def __init__(self, references: Mapping[str, SensorReference], value_counts: Mapping[str, int]) -> None:
        self._references, self._value_counts = dict(references), value_counts
        self._padded_count = SIMILARITY_SKETCH_SIZE * math.ceil(max(value_counts.values()) / SIMILARITY_SKETCH_SIZE)
        self._weights = list[Matrix]()
        self._centres = np.zeros((len(value_counts), 1, SIMILARITY_SKETCH_SIZE))
        self._anchors = np.zeros((len(value_counts), SIMILARITY_SKETCH_SIZE, ANCHOR_COUNT))
        self._limits = np.full((len(value_counts), 1, ANCHOR_COUNT), -np.inf)
        for index, (sensor, value_count) in enumerate(value_counts.items()):
            reference = references[sensor]
            size, anchor_count = reference.anchors.shape
            self._weights.append(compute_similarity_weights(value_count) / np.resize(reference.scales, value_count))
            self._centres[index, 0, :size] = reference.centre / reference.scales
            self._anchors[index, :size, :anchor_count] = reference.anchors
            self._limits[index, 0, :anchor_count] = reference.anchor_limits

    def is_built_from(self, references: Mapping[str, SensorReference], value_counts: Mapping[str, int]) -> bool:
        """Return whether the constructor had these arguments."""
        return value_counts == self._value_counts and all(
            references[key] is self._references[key] for key in value_counts
        )

    def accepts_rows(self, inputs: Mapping[str, Readings], row_count: int) -> bool:
        """Return whether each reading is near an anchor, so that no row is an outlier."""
        products = np.zeros((len(self._weights), row_count, self._padded_count))
        for sensor, weights, output in zip(self._value_counts, self._weights, products, strict=True):
            np.multiply(inputs[sensor].reshape(row_count, -1), weights, out=output[:, : len(weights)])
        points = np.add.reduce(products.reshape(len(products), row_count, -1, SIMILARITY_SKETCH_SIZE), axis=2)
        points -= self._centres
        margins = self._limits - points @ self._anchors
        return bool((np.maximum.reduce(margins, axis=2) >= np.vecdot(points, points)).all())


_screens: dict[tuple[str, ...], AnchorScreen] = {}  # The latest for each set of sensors.


def _passes_screen(
    config: NodeConfig, references: Mapping[str, SensorReference], inputs: Mapping[str, Readings]
) -> bool:
    """Return True only if no row of the complete `inputs` is an outlier."""
    if not 0 < (row_count := len(next(iter(inputs.values())))) <= MAX_SCREENED_ROW_COUNT:
        return False
    value_counts = {sensor: rows.size // row_count for sensor, rows in inputs.items() if sensor in references}
    if not (screen := _screens.get(key := tuple(value_counts))) or not screen.is_built_from(references, value_counts):
        if not 0 < max(value_counts.values(), default=0) <= MAX_SCREENED_VALUE_COUNT:
            return False
        if any(has_variable_length(config, sensor) for sensor in value_counts):
            return False
        screen = _screens[key] = AnchorScreen(references, value_counts)
    return screen.accepts_rows(inputs, row_count)


def find_out_of_distribution_rows(
    config: NodeConfig,
    references: Mapping[str, SensorReference],
    inputs: Mapping[str, Readings],
    is_complete: bool = False,
) -> NDArray[np.bool_]:
    """Return whether each row has an outlier among its readings, or no usable reading with a reference.

    `is_complete` asserts that every value of `inputs` is usable.
    """
    row_count = len(next(iter(inputs.values())))
    if is_complete and _passes_screen(config, references, inputs):
        return np.zeros(row_count, np.bool_)
    is_compared, is_outlier = np.zeros((2, row_count), np.bool_)
    for sensor in inputs.keys() & references.keys():
        is_variable = has_variable_length(config, sensor)
        if is_complete and not is_variable:
            is_outlier |= references[sensor].find_outliers(compute_similarity_sketches(inputs[sensor]))
            is_compared.fill(True)
        elif (is_usable := find_present_readings(inputs[sensor])).any():
            readings = inputs[sensor][is_usable]
            sketches = compute_similarity_sketches(split_readings(readings) if is_variable else readings)
            is_outlier[is_usable] |= references[sensor].find_outliers(sketches)
            is_compared |= is_usable
    return np.asarray(is_outlier | ~is_compared)
