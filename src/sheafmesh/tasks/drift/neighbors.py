"""Predicts a label from the rows with similar readings, by kernel regression. It is the likelihood of `hypotheses.py`.

A label is reduced to its *outcome*, such as the best beam. A *block* is a run of consecutive rows with similar
readings, such as a part of one drive, or of simultaneous ones. Its rows share their errors, so they never
predict each other.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.drift.interleaving import find_frame_lags
from sheafmesh.tasks.features import compute_squared_distances

Indices = NDArray[np.intp]

# A block ends at this step or path length, over the typical distance between two random rows.
MAX_BLOCK_STEP = 0.3
MAX_BLOCK_PATH_LENGTH = 1.0
STEP_WINDOW_SIZE = 7  # A step counts as at least the median of these, since independent rows can be near by chance.
# At a high frame rate, a step is mostly noise. Rows then move less than the distance within the second of these lags,
# and the distance at the third is at least the ratio times that at the first.
SLOW_LAGS = (1, 16, 64)
SLOW_WINDOW_SIZE = 32
MAX_SLOW_DISTANCE = 0.5
MIN_TRAVEL_RATIO = 1.5
MAX_NOISY_RATIO = 4.0  # Of the distances at the second and the first lag. Without noise it is 16.
RATE_WINDOW_SIZE = 256  # A recording is fast while over a quarter of this many preceding rows are slow.
# The kernels' widths, over the root mean square distance between two rows, and their exponents.
KERNEL_SHAPES = ((0.025, 1.5), (0.08, 1.5), (0.08, 3.0), (0.25, 3.0), (0.25, 6.0), (0.8, 12.0))
OUTLIER_PROBABILITY = 0.05
SELECTION_ROW_COUNT = 96
# These rows together weigh as much as `PRIOR_ROW_COUNT` held-out rows, which the encoders cannot have memorised.
PRIOR_ROW_COUNT = 8
MAX_HELD_OUT_ROW_COUNT = 48
# The encoders have trained on the labels, which inflates the information that their features have about them.
FEATURE_INFORMATION_DISCOUNT = 0.3
# Readings are dissimilar beyond this multiple of the lower quartile of a row's squared distances.
MAX_SKETCH_DISTANCE_RATIO = 2.0


@dataclass(frozen=True)
class Kernel:
    """k(d) = (1 + (d / width)^2)^-exponent, for the distance d between two of `points`.

    An encoder can map unfamiliar readings, such as night frames, onto the features of familiar ones. So if `points`
    are features, the `sketches` of the readings keep such rows apart.
    """

    points: FloatArray
    sketches: FloatArray | None = None
    width: float = 1.0
    exponent: float = 1.0

    @property
    def has_features(self) -> bool:
        """Whether `points` are features, and not sketches."""
        return self.sketches is not None

    @property
    def prior_mass(self) -> float:
        """The weight of an unrelated row."""
        return float((1 + self.width**-2) ** -self.exponent)

    def compute_distances(self, rows: Indices, columns: Indices) -> FloatArray:
        """Return the (rows, columns) squared distances."""
        distances = compute_squared_distances(self.points[rows], self.points[columns])
        if self.sketches is not None:
            probes = self.sketches[:: max(len(self.sketches) // SELECTION_ROW_COUNT, 1)]
            scales = [
                np.sort(compute_squared_distances(self.sketches[indices], probes))[:, len(probes) // 4] + 1e-6
                for indices in (rows, columns)
            ]
            ratios = compute_squared_distances(self.sketches[rows], self.sketches[columns]) / np.minimum.outer(*scales)
            distances += (ratios - MAX_SKETCH_DISTANCE_RATIO).clip(min=0)
        return distances

    def convert_distances(self, distances: FloatArray) -> FloatArray:
        """Return the weights for squared `distances`. The floor avoids subnormal numbers, which are slow."""
        logarithms = -self.exponent * np.log(1 + distances / self.width**2)
        return np.asarray(np.exp(logarithms.clip(min=-50)), np.float32)

    def compute_weights(self, rows: Indices, columns: Indices) -> FloatArray:
        """Return the (rows, columns) weights."""
        return self.convert_distances(self.compute_distances(rows, columns))


class NeighborModel(NamedTuple):
    """`confusion[a, b]` is the probability of the outcome b beside a row with a, and `base` that without a neighbour.

    `outcomes`, `blocks` and `shares` have a value for each row. A block's shares sum to 1, less its invalid rows'.
    """

    kernel: Kernel
    confusion: FloatArray
    base: FloatArray
    outcomes: Indices
    blocks: Indices
    shares: FloatArray


def fit_neighbor_model(
    history: LabelHistory, outcomes: Indices, confusions: FloatArray, is_valid: NDArray[np.bool_]
) -> NeighborModel:
    """Select the kernel, and one of `confusions`, under which earlier blocks best predict the valid `outcomes`."""
    features = _normalize_points(history.features)
    sketches = _normalize_points(history.features[:, :0] if history.sketches is None else history.sketches)
    spaces = [(Kernel(features, sketches), FEATURE_INFORMATION_DISCOUNT)] + [(Kernel(sketches), 1.0)] * bool(
        sketches.size
    )
    blocks = _assign_blocks([kernel.points for kernel, _ in spaces], outcomes)
    outcome_count, shares = confusions.shape[1], (is_valid / np.bincount(blocks)[blocks]).astype(np.float32)
    indicators = np.eye(outcome_count, dtype=np.float32)[outcomes]
    bases = (indicators.mean(axis=0) @ confusions + 1 / outcome_count) / 2
    rows = np.unique(np.linspace(len(outcomes) // 4, len(outcomes) - 1, SELECTION_ROW_COUNT).astype(np.intp))
    held_out = history.find_calibration_rows()
    held_out = held_out[held_out >= len(outcomes) // 4]
    held_out = held_out[:: len(held_out) // MAX_HELD_OUT_ROW_COUNT + 1]
    row_weights = np.append(np.full(len(rows), PRIOR_ROW_COUNT / len(rows)), np.ones(len(held_out)))
    rows = np.append(rows, held_out)
    base, earlier_shares, candidates = bases[:, outcomes[rows]], shares * (blocks < blocks[rows, None]), []
    for space, discount in spaces:
        distances = space.compute_distances(rows, np.arange(len(outcomes)))
        for width, exponent in KERNEL_SHAPES:
            kernel = replace(space, width=width, exponent=exponent)
            votes = (kernel.convert_distances(distances) * earlier_shares) @ indicators
            hits = np.einsum("ia,cai->ci", votes, confusions[:, :, outcomes[rows]]) + kernel.prior_mass * base
            information = compute_log_ratios(hits / (votes.sum(axis=1) + kernel.prior_mass), base) @ (
                row_weights * is_valid[rows]
            )
            candidates.append((discount * information.max(), kernel, information.argmax()))
    _, kernel, index = max(candidates, key=lambda item: item[0])
    return NeighborModel(kernel, confusions[index], bases[index], outcomes, blocks, shares)


def compute_log_ratios(probabilities: FloatArray, base: FloatArray) -> FloatArray:
    """Return the log likelihood ratios of predicted `probabilities` to `base`, which outliers follow."""
    return np.log(OUTLIER_PROBABILITY + (1 - OUTLIER_PROBABILITY) * probabilities / base, dtype=np.float32)


def _assign_blocks(spaces: list[FloatArray], outcomes: Indices) -> Indices:
    """Return each row's block number. Rows move as slowly as in the slowest of `spaces`, or as their `outcomes`."""
    lags = find_frame_lags(spaces)
    steps = np.stack(
        [_compute_steps(points, np.ones_like(lags)) for points in (outcomes[:, None].astype(np.float32), *spaces)]
        + [_compute_steps(points, lags) / lags for points in spaces]
    )
    padded = np.pad(steps, ((0, 0), (STEP_WINDOW_SIZE // 2,) * 2), mode="reflect")
    windows = sliding_window_view(padded, STEP_WINDOW_SIZE, axis=1)
    speeds, jumps = windows.clip(max=1).mean(axis=-1), np.maximum(steps, np.median(windows, axis=-1))
    is_constant = ~windows[0].any(axis=-1)  # As from a stuck receiver. It does not show whether the readings changed.
    speeds[0, is_constant] = jumps[0, is_constant] = _estimate_fast_recording_speeds(spaces)[is_constant]
    is_start = jumps.min(axis=0) >= MAX_BLOCK_STEP
    is_start |= np.diff(speeds.min(axis=0).cumsum() // MAX_BLOCK_PATH_LENGTH, prepend=0) > 0
    return np.append(0, is_start.cumsum())


def _estimate_fast_recording_speeds(spaces: list[FloatArray]) -> FloatArray:
    """Return the least slow speed of `spaces`. It is interpolated over occlusions and the starts of passes."""
    speeds: FloatArray = np.min([_compute_slow_speeds(points) for points in spaces], axis=0)
    if len(slow_rows := np.flatnonzero(np.isfinite(speeds))):
        bounds = np.arange(len(speeds))[:, None] - [RATE_WINDOW_SIZE, 0]
        rows = np.flatnonzero(np.diff(slow_rows.searchsorted(bounds)) > RATE_WINDOW_SIZE / 4)
        speeds[rows] = np.interp(rows, slow_rows, speeds[slow_rows])
    return speeds


def _compute_slow_speeds(points: FloatArray) -> FloatArray:
    """Return each step's length without its noise where the rows travel slowly, and infinity elsewhere.

    Independent rows from a small area are near each other too, but their distance does not grow with the lag.
    """
    if len(points) <= 2 * SLOW_LAGS[-1]:
        return np.full(len(points) - 1, np.inf, np.float32)

    def compute_median_distances(lag: int) -> FloatArray:
        padding = lag + SLOW_WINDOW_SIZE - 2
        padded = np.pad(
            _compute_steps(points, np.full(len(points) - lag, lag)),
            (padding // 2, padding - padding // 2),
            mode="reflect",
        )
        return np.asarray(np.median(sliding_window_view(padded, SLOW_WINDOW_SIZE), axis=-1))

    short, medium, long = map(compute_median_distances, SLOW_LAGS)
    long = np.pad(long, SLOW_LAGS[-1] // 2, mode="edge")
    long = np.minimum(long[: len(short)], long[-len(short) :])  # At such an area's edge, it grows in one direction.
    is_noisy = medium < np.minimum(MAX_SLOW_DISTANCE, MAX_NOISY_RATIO * short)
    return np.where(is_noisy & (long > MIN_TRAVEL_RATIO * short), medium / SLOW_LAGS[1], np.inf)


def _compute_steps(points: FloatArray, lags: Indices) -> FloatArray:
    """Return the distances of the last rows from those `lags` before them, in two principal components.

    Noise would lengthen a path in more.
    """
    rows = np.arange(len(points) - len(lags), len(points))
    components = points @ np.linalg.eigh(points.T @ points).eigenvectors[:, -2:]
    shuffled = np.random.default_rng(0).permutation(components)
    steps = np.linalg.norm(components[rows] - components[rows - lags], axis=1)
    random_steps = np.linalg.norm(np.diff(shuffled, axis=0), axis=1)
    return np.asarray(steps / max(np.median(random_steps), random_steps.mean() / 2, 1e-12))


def _normalize_points(values: FloatArray) -> FloatArray:
    varying = values[:, np.ptp(values, axis=0) > 0].astype(np.float64)
    return np.asarray((varying - varying.mean(axis=0)) / np.sqrt(2 * varying.var(axis=0).sum()), np.float32)
