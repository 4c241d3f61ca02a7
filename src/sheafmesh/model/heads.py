"""Private heads: ridge regression from fused features to labels, with closed-form leave-one-out predictions.

For features X (rows, embedding + 1) and targets Y (rows, outputs), the head is W = Y^T X A, (outputs, embedding + 1),
with A = (X^T X + ridge I)^-1. Row i's leverage is h_i = x_i^T A x_i, and the head fitted without that row predicts
y_i - (y_i - W x_i) / (1 - h_i). A head is stored in `ModelState.private` under its task's name.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from sheafmesh.model.fusion import BIAS_FEATURE
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Calibration, Task
from sheafmesh.tasks.base import split_target_blocks
from sheafmesh.tasks.features import RIDGE, scale_task_features
from sheafmesh.tasks.stalk import Matrix


@dataclass(frozen=True)
class HeadFit:
    """One task's ridge problem on the node's own labelled rows (`features` are scaled), and its uncoupled solution."""

    features: FloatArray
    targets: FloatArray
    ridge: float
    head: FloatArray
    held_out_outputs: FloatArray
    whitened: Matrix  # X times a root of A, so that the product of two rows is their leverage.

    @cached_property
    def gram(self) -> FloatArray:
        """X^T X + ridge I."""
        return self.features.T @ self.features + self.ridge * np.eye(self.features.shape[1], dtype=np.float32)

    def compute_errors(self) -> tuple[float, float]:
        """Return the squared leave-one-out errors of the head and of the mean target."""
        row_count = len(self.targets)
        error = float(np.square(self.held_out_outputs - self.targets).sum())
        return error, float(self.targets.var(axis=0).sum()) * row_count**3 / max(row_count - 1, 1) ** 2

    def compute_explained_variance(self) -> float:
        """Return 1 minus the ratio of `compute_errors`, or 0 if that is negative."""
        error, baseline_error = self.compute_errors()
        return 1 - error / baseline_error if error < baseline_error else 0.0

    def estimate_independence(self) -> float:
        """Return the effective fraction of the rows: 1 if they are independent, and near 0 along one trajectory."""
        centred = self.targets - self.targets.mean(axis=0)
        autocorrelation = max(float(np.vdot(centred[1:], centred[:-1]) / (np.vdot(centred, centred) + 1e-30)), 0.0)
        return (1 - autocorrelation) / (1 + autocorrelation)


class HeadCoupler(Protocol):
    """Adds what other sites have in common. The trainer calls each method at most once per task and round.

    `labels` are those of the fitted rows.
    """

    def couple_head(self, task: str, fit: HeadFit, labels: FloatArray) -> FloatArray:
        """Return the linear head to serve."""

    def couple_labels(self, task: str, labels: FloatArray) -> Matrix | None:
        """Return the section for the task's `LabelStalk`."""


def fit_task_head(task: Task, features: Tensor, labels: FloatArray) -> HeadFit:
    """Fit a head on the finite fused `features` and the stored `labels` of one or more labelled rows."""
    features = scale_task_features(task, features)
    return fit_ridge(features, torch.from_numpy(complete_targets(task, features, task.compute_targets(labels))), RIDGE)


def complete_targets(task: Task, features: Tensor, values: FloatArray) -> FloatArray:
    """Return the result `values` of `Task.compute_targets` without NaN, and smoothed. `features` are scaled."""
    targets = torch.from_numpy(values)
    if (is_missing := targets.isnan()).any():
        # Each column is fitted on its known rows. Targets that equal those outputs leave that fit unchanged.
        blocks = torch.from_numpy(split_target_blocks(values))
        heads, _ = solve_ridge(features * ~blocks[..., :1].isnan(), blocks.nan_to_num(), RIDGE)
        targets = torch.where(is_missing, features @ heads.flatten(0, 1).T, targets)
    return task.smooth_targets(targets.numpy())


def fit_ridge(features: Tensor, targets: Tensor, ridge: float) -> HeadFit:
    """Solve in the precision of `features`. A kernel's leverages are near 1, so it needs float64."""
    gram = features.T @ features
    gram.diagonal().add_(ridge)
    root = torch.linalg.cholesky_ex(gram).L
    whitened, targets = torch.linalg.solve_triangular(root.T, features, upper=True, left=False), targets.to(gram.dtype)
    products = targets.T @ whitened
    head = torch.linalg.solve_triangular(root, products, upper=False, left=False)
    outputs = targets - (targets - whitened @ products.T) / (1 - whitened.square().sum(dim=1, keepdim=True))
    features32, targets32, head32, outputs32 = (
        item.float().contiguous().numpy() for item in (features, targets, head, outputs)
    )
    return HeadFit(features32, targets32, ridge, head32, outputs32, whitened.numpy())


def calibrate_head(head: FloatArray, calibration: Calibration) -> FloatArray:
    """Return the head whose outputs are those of `head` after `calibration`."""
    calibrated = np.asarray(head * np.reshape(calibration.scale, (-1, 1)), np.float32)
    calibrated[:, -1] += calibration.offset / BIAS_FEATURE
    return calibrated


def predict_without_block(fit: HeadFit, block: slice) -> FloatArray:
    """Return the outputs for the rows `block` of the head that is fitted on all other rows of `fit`."""
    whitened, targets = fit.whitened[block], fit.targets[block]
    residuals, (row_count, size) = targets - fit.features[block] @ fit.head.T, whitened.shape
    if row_count <= size:
        residuals = np.linalg.solve(np.eye(row_count) - whitened @ whitened.T, residuals)
    else:  # The same, by Woodbury's identity.
        residuals = residuals + whitened @ np.linalg.solve(np.eye(size) - whitened.T @ whitened, whitened.T @ residuals)
    return np.asarray(targets - residuals, np.float32)


def predict_without_neighbors(fit: HeadFit, rows: NDArray[np.intp], neighbor_count: int) -> FloatArray:
    """Return the outputs for each of `rows` of the head that is fitted without it and its nearest other rows."""
    distances = np.square(fit.features).sum(axis=1) - 2 * fit.features[rows] @ fit.features.T
    distances[np.arange(len(rows)), rows] = -np.inf
    groups = distances.argpartition((0, neighbor_count), axis=1)[:, : neighbor_count + 1]
    whitened, residuals = fit.whitened[groups], (fit.targets - fit.features @ fit.head.T)[groups]
    residuals = np.linalg.solve(np.eye(neighbor_count + 1) - whitened @ whitened.mT, residuals)
    return np.asarray(fit.targets[rows] - residuals[:, 0], np.float32)


def solve_ridge(features: Tensor, targets: Tensor, ridge: float) -> tuple[Tensor, Tensor]:
    """Return the head and the leave-one-out outputs. It is differentiable, and leading axes are a batch of problems.

    A row whose features are all zero has no effect, so problems of different sizes can be padded.
    """
    gram = features.mT @ features + ridge * torch.eye(features.shape[-1], dtype=features.dtype)
    projected = features @ torch.linalg.inv(gram)
    head = targets.mT @ projected
    leverage = (projected * features).sum(dim=-1, keepdim=True)
    return head, targets - (targets - features @ head.mT) / (1 - leverage)
