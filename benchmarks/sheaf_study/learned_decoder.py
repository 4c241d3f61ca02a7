"""Rebuilds a whole beam head, up to its position, from one sector with small neural networks.

The sidelobes that fall into a sector tell where the main lobe is. A first network maps a scene's projected prediction
to its whole label, in the frame of the sector's inner edge. Each further network also sees the previous estimates,
smoothed over similar scenes. The networks for half of the senders are trained on the other half's messages and heads.
"""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor, nn

from sheaf_study.fleet import Fleet, SentProjection
from sheaf_study.location import list_beams_from_edge
from sheafmesh.model.heads import RIDGE, solve_ridge

PASS_COUNT = 4
STEP_COUNT = 2_000
BATCH_SIZE = 256
HIDDEN_SIZE = 128
LEARNING_RATE = 5e-3
SIMILARITY_SCALE = 5.0
ESTIMATE_SCALE = 4.0  # Brings label estimates to the scale of the whitened projections.


def decode_sectors(fleet: Fleet, sectors: Sequence[tuple[int, SentProjection]]) -> list[np.ndarray]:
    """Return a head, at the true position, for each (sender's index, projection) in `sectors`."""
    beams = [list_beams_from_edge(fleet[index], sent) for index, sent in sectors]
    examples = []
    for (index, sent), order in zip(sectors, beams, strict=True):
        stages = fleet[index].stages
        features = stages[-1].probe_features["beam"]
        values = stages[sent.stage_index].probe_features["beam"] @ sent.values.T
        examples.append((features, values, features @ stages[-1].fits["beam"].head[order].T))
    features, values, labels = (torch.tensor(np.array(column)).float() for column in zip(*examples, strict=True))
    torch.manual_seed(0)
    is_odd = torch.tensor([index % 2 == 1 for index, _ in sectors])
    heads = torch.where(
        is_odd[:, None, None], *(_fit_heads(features, values, labels, rows) for rows in (~is_odd, is_odd))
    )
    return [head.numpy()[np.argsort(order)] for head, order in zip(heads, beams, strict=True)]


def _fit_heads(features: Tensor, values: Tensor, labels: Tensor, is_training: Tensor) -> Tensor:
    """Return all sectors' heads. The inputs are (sectors, scenes, .), and only `labels[is_training]` are read."""
    directions = nn.functional.normalize(features - features.mean(dim=1, keepdim=True), dim=-1)
    variances, basis = torch.linalg.eigh(values.flatten(0, 1).T.cov())
    inputs = whitened = (values - values.mean(dim=(0, 1))) @ basis / (variances + 1e-4).sqrt()
    for _ in range(PASS_COUNT):
        network = _train_network(inputs[is_training].flatten(0, 1), labels[is_training].flatten(0, 1))
        estimates = network(inputs).detach()
        heads, _ = solve_ridge(features, estimates, RIDGE)
        smoothed = nn.functional.scaled_dot_product_attention(directions, directions, estimates, scale=SIMILARITY_SCALE)
        context = [features @ heads.mT, smoothed, estimates.mean(dim=1, keepdim=True).expand_as(estimates)]
        inputs = torch.cat([whitened, ESTIMATE_SCALE * torch.cat(context, dim=-1)], dim=-1)
    return heads


def _train_network(inputs: Tensor, labels: Tensor) -> nn.Module:
    network = nn.Sequential(
        nn.Linear(inputs.shape[1], HIDDEN_SIZE),
        nn.GELU(),
        nn.Linear(HIDDEN_SIZE, HIDDEN_SIZE),
        nn.GELU(),
        nn.Linear(HIDDEN_SIZE, labels.shape[1]),
    )
    optimizer = torch.optim.AdamW(network.parameters())
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, LEARNING_RATE, total_steps=STEP_COUNT)
    for rows in torch.randint(len(inputs), (STEP_COUNT, BATCH_SIZE)):
        optimizer.zero_grad()
        torch.autograd.backward(nn.functional.mse_loss(network(inputs[rows]), labels[rows]))
        optimizer.step()
        schedule.step()
    return network
