"""The inputs of a task's head."""

from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import Task

if TYPE_CHECKING:
    from torch import Tensor

RIDGE = 0.1  # The penalty on a head's weights, for features of unit length.
OTHER_TASK_FEATURE_SCALE = 0.2


class TaskFeatures(NamedTuple):
    """The ascending indices of the samples that a task's head is fitted on, and their fused features.

    `layers` are the kernel's inputs, (rows, sensors, layers, embedding), which are 0 for a missing reading.
    """

    rows: NDArray[np.intp]
    values: "Tensor"
    layers: "Tensor"

    def find_readings(self) -> "Tensor":
        """Return whether each row has a reading of each sensor."""
        return self.layers[:, :, 0].any(dim=2)

    def select_rows(self, is_selected: NDArray[np.bool_]) -> "TaskFeatures":
        """Return the features of the rows at which `is_selected` is true."""
        if is_selected.all():
            return self
        indices = np.flatnonzero(is_selected).tolist()
        return TaskFeatures(self.rows[indices], self.values[indices], self.layers[indices])


def scale_task_features(task: Task, features: "Tensor") -> "Tensor":
    """Return the inputs of the task's head, from fused features (..., embedding + 1) that end with the bias."""
    return features * features.new_tensor([*task.get_feature_scales(features.shape[-1] - 1).tolist(), 1.0])


def compute_squared_distances(first: FloatArray, second: FloatArray) -> FloatArray:
    """Return the squared Euclidean distance of each row of `first` from each row of `second`."""
    return np.asarray((np.vecdot(first, first)[:, None] + np.vecdot(second, second) - 2 * first @ second.T).clip(min=0))


def partition_features(embedding_size: int, *, favors_first_quarter: bool) -> FloatArray:
    """Return feature scales of 1 on the first quarter of the embedding or on the rest, and smaller ones elsewhere.

    Beams need many narrow features and blockage a few broad ones, so one ridge penalty on all of them costs few-label
    nodes 4 points (journal/head-fitting.md).
    """
    is_favored = (np.arange(embedding_size) < embedding_size // 4) == favors_first_quarter
    return np.where(is_favored, np.float32(1), np.float32(OTHER_TASK_FEATURE_SCALE))
