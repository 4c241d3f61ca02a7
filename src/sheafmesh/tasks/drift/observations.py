"""Groups a node's rows into observations, since the frames of one drive repeat its errors and are little evidence."""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.drift.interleaving import find_frame_lags

# Rows are frames of a drive where the median squared step in a window is below this fraction of the points' variance.
# For independent rows the median is about that variance.
STEP_WINDOW_ROW_COUNT = 9
MAX_FRAME_STEP = 1 / 8
MIN_FRAME_GAP = 2  # Noise moves single frames out of a neighbourhood.

Indices = NDArray[np.intp]


class Neighborhoods(NamedTuple):
    """For each anchor, its nearest rows in order of arrival and their squared distances. Both are (anchors, rows)."""

    rows: Indices
    distances: FloatArray

    @classmethod
    def find_nearest(cls, distances: FloatArray, row_count: int) -> "Neighborhoods":
        """Take the (anchors, rows) squared `distances`."""
        row_count = min(row_count, distances.shape[1])
        rows = np.sort(distances.argpartition(row_count - 1, axis=1)[:, :row_count], axis=1)
        return cls(rows, np.take_along_axis(distances, rows, axis=1))

    def share_weights(self, weights: FloatArray, frame_gaps: Indices, label_runs: Indices | None = None) -> FloatArray:
        """Return `weights`, scaled to a sum of at most 1 over each pass through a neighbourhood, or run of labels."""
        starts_observation = np.diff(self.rows, prepend=0) > frame_gaps[self.rows]
        if label_runs is not None:
            starts_observation &= np.diff(label_runs[self.rows], prepend=0) > 0
        starts_observation[:, 0] = True
        observations = starts_observation.cumsum().reshape(self.rows.shape)
        totals = np.bincount(observations.ravel(), weights.ravel())
        return np.asarray(weights / totals[observations].clip(min=1), np.float32)


def find_frame_gaps(points: FloatArray) -> Indices:
    """Return how many rows before each row a frame of the same drive may be, or 0 if the row is independent."""
    centred = points - points.mean(axis=0)
    variance = max(float(centred.var(axis=0).sum()), 1e-30)
    lags = np.append(0, find_frame_lags([centred / np.float32(np.sqrt(variance))]))
    steps = np.square(centred - centred[np.arange(len(points)) - lags]).sum(axis=1) / variance
    windows = sliding_window_view(np.pad(steps, STEP_WINDOW_ROW_COUNT // 2, "reflect"), STEP_WINDOW_ROW_COUNT)
    return np.where(np.median(windows, axis=1) < MAX_FRAME_STEP, lags.clip(min=MIN_FRAME_GAP), 0)
