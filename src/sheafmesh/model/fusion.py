"""Attention fusion of the embeddings of the sensors that are present.

With unit embeddings e_s and a node's private query q_s and bias b_s per sensor:
a = softmax over present s of (q_s . e_s + b_s), and features = [normalise(sum_s a_s e_s), BIAS_FEATURE].
"""

from collections.abc import Sequence

import torch
from torch import Tensor
from torch.nn import functional

FUSION_KEY = "fusion"  # In `ModelState.private`: (sensors, embedding + 1), in the order of `NodeConfig.sensors`.
BIAS_FEATURE = 0.5
_ABSENT_LOGIT = -1e4
MIN_NORM = 1e-6


def stack_embeddings(embeddings: Sequence[Tensor]) -> Tensor:
    """Stack the sensors' (rows, embedding) encoder outputs as unit vectors, (rows, sensors, embedding).

    An encoder that ends in `squeeze()` returns a single row without its axis.
    """
    return _normalize_vectors(torch.stack(list(map(torch.atleast_2d, embeddings)), dim=1))


def fuse_embeddings(embeddings: Tensor, is_present: Tensor | None, fusion: Tensor) -> Tensor:
    """Return the heads' features (rows, embedding + 1) from (rows, sensors, embedding) unit embeddings.

    `is_present` is (rows, sensors), or None if all are. A row with no sensor must have zero embeddings, and gets only
    the bias feature. `fusion` is (sensors, embedding + 1).
    """
    if embeddings.shape[1] == 1:
        fused = embeddings.squeeze(1)
    else:
        queries, biases = fusion.tensor_split([-1], dim=1)
        logits = torch.linalg.vecdot(embeddings, queries) + biases.T
        attention = (logits if is_present is None else logits.where(is_present, _ABSENT_LOGIT)).softmax(dim=1)
        fused = _normalize_vectors((attention.unsqueeze(2) * embeddings).sum(dim=1))
    return functional.pad(fused, (0, 1), value=BIAS_FEATURE)


def _normalize_vectors(values: Tensor) -> Tensor:
    """Like `functional.normalize`, with a backward pass of half the time."""
    return values * (values * values).sum(dim=-1, keepdim=True).add(MIN_NORM**2).rsqrt()
