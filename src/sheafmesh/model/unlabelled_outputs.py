"""Records the regression outputs and beam powers for which a head had no label, so that they are answered with NaN.

The model itself gives them a finite value, since a NaN there means that an encoder has failed.
"""

from collections.abc import Mapping

import numpy as np

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task
from sheafmesh.tasks.beam.forecast import BeamForecastTask
from sheafmesh.tasks.regression import RegressionTask

UNLABELLED_KEY_PREFIX = "unlabelled/"  # Followed by task/output index.


def encode_unlabelled_outputs(name: str, task: Task, labels: FloatArray) -> dict[str, FloatArray]:
    """Return the entries of `ModelState.private` for a head that is fitted on `labels`."""
    if not isinstance(task, RegressionTask | BeamForecastTask):
        return {}
    indices = np.flatnonzero(np.isnan(task.compute_targets(labels)).all(axis=0))
    if isinstance(task, BeamForecastTask):  # The advice needs scores.
        indices = indices[indices >= task.layout.score_count]
    return {f"{UNLABELLED_KEY_PREFIX}{name}/{index}": np.ones(1, np.float32) for index in indices}


def find_unlabelled_outputs(private: Mapping[str, FloatArray], name: str) -> list[bool]:
    """Return whether each output of the task `name` is unlabelled, or an empty list if none is."""
    flags = [f"{UNLABELLED_KEY_PREFIX}{name}/{index}" in private for index in range(len(private.get(name, ())))]
    return flags if any(flags) else []
