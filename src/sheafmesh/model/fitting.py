"""Fits a node's heads on its own samples, for fixed encoders."""

from collections.abc import Mapping

import numpy as np
import torch

from sheafmesh.config import NodeConfig
from sheafmesh.model.drift import count_current_rows
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.heads import HeadFit, fit_head, scale_features
from sheafmesh.model.predictor import Predictor, find_finite_rows
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray, SampleBatch

# A head is fitted on as many of the newest rows as one forward pass of this many multiplications covers, within limits.
FORWARD_MULTIPLICATION_COUNT = 100_000_000
MIN_HEAD_ROWS = 1_024
MAX_HEAD_ROWS = 4_096


def fit_heads(
    config: NodeConfig, encoders: Mapping[str, FloatArray], fusion: FloatArray, samples: SampleBatch
) -> dict[str, HeadFit]:
    """Fit a head for each task that has labels, on that task's newest rows. A fit's rows stay in sample order."""
    parameter_count = sum(encoders[sensor].size for sensor in config.sensors)
    max_row_count = min(max(FORWARD_MULTIPLICATION_COUNT // parameter_count, MIN_HEAD_ROWS), MAX_HEAD_ROWS)
    task_rows = {
        task: rows[-max_row_count:]
        for task, labels in samples.labels.items()
        if len(rows := np.flatnonzero(find_finite_rows(labels)))
    }
    if not task_rows:
        return {}
    used_rows = np.unique(np.concatenate(list(task_rows.values())))
    inputs = samples.inputs if len(used_rows) == len(samples) else samples.select_rows(used_rows).inputs
    features = Predictor(config).compute_features(ModelState(encoders, {FUSION_KEY: fusion}), inputs)
    fits = {}
    for task, rows in task_rows.items():
        task_features = scale_features(task, features[torch.from_numpy(used_rows.searchsorted(rows))])
        targets = torch.from_numpy(samples.labels[task][rows])
        # Old blockage labels stay useful after a change, and dropping them costs a point (journal/drift.md).
        row_count = count_current_rows(task_features, targets) if task == "beam" else len(rows)
        fits[task] = fit_head(task, task_features[-row_count:], targets[-row_count:])
    return fits
