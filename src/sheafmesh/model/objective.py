"""The encoders' training objective: the squared leave-one-out error of ridge heads fitted on the same rows.

The gradient flows through the closed-form fit (Bertinetto et al., "Meta-learning with differentiable closed-form
solvers"). The loss therefore rewards embeddings from which few labels give a good head, and it does not depend on any
node's stored head or beam ordering, so the gradients of different nodes add up coherently.
"""

from collections.abc import Mapping

import torch
from torch import Tensor

from sheafmesh.model.fusion import fuse_embeddings
from sheafmesh.model.heads import RIDGE, scale_features, solve_ridge

MODALITY_DROPOUT = 0.4
ALIGNMENT_WEIGHT = 0.2


def compute_loss(embeddings: Tensor, is_present: Tensor, fusion: Tensor, labels: Mapping[str, Tensor]) -> Tensor:
    """Return the loss summed over rows. Leading axes are a batch of nodes.

    `embeddings` is (..., rows, sensors, embedding), of unit length or zero, `is_present` is (..., rows, sensors), and
    `labels[task]` is (..., rows, outputs) with NaN in unlabelled rows. Dropout uses PyTorch's global generator.
    """
    features = fuse_embeddings(embeddings, _drop_modalities(is_present), fusion)
    loss = ALIGNMENT_WEIGHT * _compute_alignment_loss(embeddings, is_present)
    for task, task_labels in labels.items():
        is_labelled = (task_labels.isfinite().all(dim=-1) & is_present.any(dim=-1)).unsqueeze(-1)
        targets = task_labels.nan_to_num(0, 0, 0) * is_labelled
        _, outputs = solve_ridge(scale_features(task, features) * is_labelled, targets, RIDGE)
        loss = loss + (outputs - targets).square().sum()
    return loss


def _drop_modalities(is_present: Tensor) -> Tensor:
    """Drop each reading with probability `MODALITY_DROPOUT`, but keep at least one in each row."""
    draws = torch.rand(is_present.shape) * is_present
    return is_present & ((draws > MODALITY_DROPOUT) | (draws == draws.amax(dim=-1, keepdim=True)))


def _compute_alignment_loss(embeddings: Tensor, is_present: Tensor) -> Tensor:
    """Return the squared distances of the present unit embeddings from their row's mean, summed."""
    counts = is_present.sum(dim=-1)
    sums = (embeddings * is_present.unsqueeze(-1)).sum(dim=-2)
    return (counts - sums.square().sum(dim=-1) / counts.clamp(min=1)).sum()
