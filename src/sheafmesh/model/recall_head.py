"""Answers a reading that the node has stored repeatedly with its stored label.

Equal samples may be copies of one measurement, or repeats of an exact state. Copies must train once, or they defeat the
heads' regularisation and their leave-one-out estimates. A state must get its label, which one row cannot enforce. So
they train once, and near each such row j the outputs y become (y + sum_j w_j y_j) / (1 + sum_j w_j), with

    w_j = (its copies that do not train) * exp(-DECAY * sum over sensors of d_j / the least d between two rows),

for squared distances d in the layers of `layers.py`. A new measurement is as far from the rows as they are from each
other, so it keeps y.
"""

from collections.abc import Mapping, Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from sheafmesh.data.duplicates import MAX_RECALLED_ROW_COUNT
from sheafmesh.model.kernel_head import get_kernel_prefix
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task
from sheafmesh.tasks.features import TaskFeatures

# Its centres are sketches of readings, so it has the keys of a kernel head, and is erased with those.
RECALL = "recall"
DECAY = 24.0  # 400 copies have half of the weight at half of the least distance.
_ROUNDING_FRACTION = 1e-10  # Of a row's squared norm. Rows within that distance are equal.


def fit_recall_head(
    task: Task, name: str, sensors: Sequence[str], features: TaskFeatures, labels: FloatArray, counts: NDArray[np.intp]
) -> dict[str, FloatArray]:
    """Return the entries of `ModelState.private`, given each row's label and the `counts` of its omitted copies.

    There are none without copies, or for more than `MAX_RECALLED_ROW_COUNT` rows.
    """
    is_copied = counts > 0
    if not is_copied.any() or len(counts) > MAX_RECALLED_ROW_COUNT:
        return {}
    targets = task.compute_targets(labels)
    scale, offset = task.calibrate_outputs(np.nan_to_num(targets), labels)
    arrays = {
        "outputs": (scale * np.nan_to_num(targets) + offset)[is_copied],
        "counts": (counts[:, None] * ~np.isnan(targets))[is_copied],
    }
    for sensor, rows in zip(sensors, features.layers.flatten(2).unbind(1), strict=True):
        distances = torch.pdist(rows.double()).square()
        distances = distances[distances > _ROUNDING_FRACTION * rows.square().sum(dim=1).max()]
        arrays[f"precision/{sensor}"] = np.array([DECAY / float(distances.min()) if len(distances) else 0])
        arrays[f"centres/{sensor}"] = rows.numpy()[is_copied]
    return {get_kernel_prefix(name, RECALL) + key: array.astype(np.float32) for key, array in arrays.items()}


class RecallHead(nn.Module):
    """Applies the result of `fit_recall_head` for the task `name`, if it `is_fitted`."""

    outputs: Tensor
    counts: Tensor
    centres: Tensor  # (centres, sensors, layers * size)
    precisions: Tensor

    def __init__(self, name: str, sensors: Sequence[str], private: Mapping[str, FloatArray]) -> None:
        super().__init__()
        prefix = get_kernel_prefix(name, RECALL)
        self.is_fitted = all(f"{prefix}centres/{sensor}" in private for sensor in sensors)
        if self.is_fitted:
            arrays = {field: private[prefix + field] for field in ("outputs", "counts")}
            arrays["centres"] = np.stack([private[f"{prefix}centres/{sensor}"] for sensor in sensors], axis=1)
            arrays["precisions"] = np.concatenate([private[f"{prefix}precision/{sensor}"] for sensor in sensors])
            for field, array in arrays.items():
                self.register_buffer(field, torch.tensor(array))

    def forward(self, outputs: Tensor, layers: Tensor, is_present: Tensor | None) -> Tensor:
        """Take the other heads' `outputs`, and the layers and the presence of the model's `sensors`."""
        if not self.is_fitted:
            return outputs
        rows, centres = layers.flatten(2).transpose(0, 1).double(), self.centres.transpose(0, 1).double()
        distances = (rows * rows).sum(dim=2, keepdim=True) + (centres * centres).sum(dim=2)[:, None]
        exponents = (distances - 2 * rows @ centres.mT).float().clamp(min=0) * self.precisions[:, None, None]
        exponents = exponents if is_present is None else exponents.where(is_present.T[..., None], 0)
        similarities = (-exponents.sum(dim=0)).exp()
        return (outputs + similarities @ (self.counts * self.outputs)) / (1 + similarities @ self.counts)
