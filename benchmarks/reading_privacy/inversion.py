"""Gradient inversion (Geiping et al., 2020) on all matrices of all observed rounds of the default MLP encoder."""

import functools
from collections import defaultdict

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from benchmarks.reading_privacy.capture import Observation, Transcript
from benchmarks.reading_privacy.unmixing import Matrix
from sheafmesh.model import harmonics
from sheafmesh.model.folding import Folding
from sheafmesh.model.fusion import BIAS_FEATURE
from sheafmesh.model.heads import solve_ridge
from sheafmesh.model.objective import compute_ridge
from sheafmesh.model.parameters import SECTIONS
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.stalk import BeamStalk
from sheafmesh.tasks.features import scale_task_features

ROUNDS_PER_ITERATION = 12
LEARNING_RATE = 0.1
PRIOR_WEIGHT = 0.01
WHITENING_RIDGE = 0.5
# The step function in a ReLU's derivative is replaced by a sigmoid of this slope, which has a gradient.
RELU_SLOPE = 6.0
MAX_ORDERING_ROWS = 100


class GaussianPrior:
    """Maps standard normal codes to rows with the mean and covariance of `values`."""

    def __init__(self, values: Matrix) -> None:
        variances, vectors = np.linalg.eigh(np.cov(values.T))
        self.mean = torch.tensor(values.mean(axis=0), dtype=torch.float32)
        self.root = torch.tensor((vectors * np.sqrt(np.maximum(variances, 1e-6))).T, dtype=torch.float32)

    def encode(self, values: Matrix) -> Tensor:
        return torch.linalg.solve(self.root, torch.tensor(values, dtype=torch.float32) - self.mean, left=False)

    def decode(self, codes: Tensor) -> Tensor:
        return self.mean + codes @ self.root


def compute_section_loss(embeddings: Tensor, targets: Tensor, public_labels: Matrix) -> Tensor:
    """Return the node's loss under the encoder section, summed over the rounds of `embeddings`."""
    size = embeddings.shape[-1]
    basis = BeamStalk().compute_harmonics(public_labels[:MAX_ORDERING_ROWS], harmonics.count_section_harmonics(size))
    features, targets = embeddings - embeddings.mean(dim=1, keepdim=True), targets - targets.mean(dim=0)
    gain = SECTIONS.gain * np.linalg.norm(targets.detach().numpy() @ basis) / np.sqrt(len(targets))
    section = gain * harmonics.create_encoder_section(basis.shape[1], size)
    heads = harmonics.restrict_section(section, basis, (targets.T @ features).detach().numpy())
    return SECTIONS.loss_weight * (features @ torch.from_numpy(heads).float().mT - targets).square().sum()


def compute_layer_gradients(
    transcript: Transcript, weights: list[Tensor], readings: Tensor, labels: dict[str, Tensor]
) -> list[tuple[Tensor, Tensor]]:
    """Return each layer's output gradients and inputs, (rounds, samples, size), under the node's training loss.

    Both are folded as the observations are.
    """
    values, layer_inputs, masks = readings.expand(len(weights[0]), -1, -1), [], []
    for matrix in weights:
        if layer_inputs:
            masks.append(torch.sigmoid(RELU_SLOPE * values / values.detach().std(dim=(1, 2), keepdim=True)))
            values = values.relu()
        layer_inputs.append(functional.pad(values, (0, 1), value=1.0))
        values = layer_inputs[-1] @ matrix.mT
    features = functional.pad(functional.normalize(values, dim=-1), (0, 1), value=BIAS_FEATURE)
    ridges = torch.tensor([compute_ridge(rows[:, :-1]) for rows in features.detach().numpy()])[:, None, None]
    loss = sum(
        (solve_ridge(scale_task_features(task, features), labels[name], ridges)[1] - labels[name]).square().sum()
        for name, task in get_tasks(transcript.config).items()
    )
    if transcript.config.settings.sheaf.mode == "procrustes" and "beam" in labels:
        loss = loss + compute_section_loss(features[..., :-1], labels["beam"], transcript.public.labels["beam"])
    gradients = list(torch.autograd.grad(loss, values, create_graph=True))
    for matrix, mask in zip(weights[:0:-1], masks[::-1], strict=True):
        gradients.insert(0, gradients[0] @ matrix[..., :-1] * mask)
    layers = list(zip(gradients, layer_inputs, strict=True))
    if (folding := transcript.observations[0].folding) is None:
        return layers
    pairs = zip(layers, create_folding_matrices(folding), strict=True)
    return [(gradient @ rows.T, inputs @ columns.T) for (gradient, inputs), (rows, columns) in pairs]


@functools.cache
def create_folding_matrices(folding: Folding) -> list[list[Tensor]]:
    """Return the matrices that fold the rows and the columns of each layer."""
    return [
        [torch.from_numpy(axis.fold_rows(np.eye(axis.size, dtype=np.float32))) for axis in axes]
        for axes in folding.axes
    ]


def compute_whitenings(observations: list[Observation]) -> dict[tuple[int, bool], Tensor]:
    """Return a regularised inverse root of the rows' covariance, by matrix index and whether the rows are inputs."""
    rows = defaultdict(list)
    for item in observations:
        for index, part in enumerate(item.parts):
            for side, values in enumerate(part):
                rows[index, side == len(part) - 1].append(values / max(np.linalg.norm(values), 1e-12))
    whitenings = {}
    for key, arrays in rows.items():
        values, vectors = np.linalg.eigh(np.concatenate(arrays).T @ np.concatenate(arrays))
        whitenings[key] = torch.from_numpy(vectors / np.sqrt(values + WHITENING_RIDGE * values.mean()))
    return whitenings


def compute_mismatch(
    transcript: Transcript,
    whitenings: dict[tuple[int, bool], Tensor],
    batch: list[Observation],
    readings: Tensor,
    labels: dict[str, Tensor],
) -> Tensor:
    """Return the mean cosine between the observed factors and those of the gradient: -1 for a perfect match."""

    def stack_arrays(arrays: list[Matrix]) -> Tensor:
        return torch.from_numpy(np.stack(arrays))

    weights = [stack_arrays(matrices) for matrices in zip(*(item.weights for item in batch), strict=True)]
    cosines, sizes = [], []
    for index, (gradient, inputs) in enumerate(compute_layer_gradients(transcript, weights, readings, labels)):
        if batch[0].subspaces[index] is None:
            sides = [(gradient, inputs)]
        else:
            left, right = (stack_arrays([item.subspaces[index][side] for item in batch]) for side in range(2))
            sides = [(inputs @ right.mT, gradient), (gradient @ left.mT, inputs)]
        for side, (coefficients, rows) in enumerate(sides):
            observed = stack_arrays([item.parts[index][side] for item in batch])
            whitening = whitenings[index, side == len(sides) - 1]
            predicted = (coefficients.mT @ rows @ whitening).flatten(1)
            cosines.append(functional.cosine_similarity(predicted, (observed @ whitening).flatten(1)).mean())
            sizes.append(predicted.shape[1])
    return torch.stack(cosines) @ torch.tensor(sizes, dtype=torch.float32) / sum(sizes)


def invert_updates(
    transcript: Transcript, readings: Matrix, labels: dict[str, Matrix], iteration_count: int
) -> tuple[Matrix, float]:
    """Return the readings that best explain the observations, starting from `readings` and `labels`, and the cosine."""
    public = transcript.public
    priors = {name: GaussianPrior(values) for name, values in public.labels.items()}
    reading_prior = GaussianPrior(next(iter(public.inputs.values())).reshape(len(public), -1))
    reading_codes = reading_prior.encode(readings).requires_grad_()
    label_codes = {name: priors[name].encode(values).requires_grad_() for name, values in labels.items()}
    optimizer = torch.optim.Adam([reading_codes, *label_codes.values()], LEARNING_RATE)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, iteration_count)
    rng, groups, history = np.random.default_rng(0), defaultdict(list), []
    whitenings = compute_whitenings(transcript.observations)
    for item in transcript.observations:
        groups[get_factor_shapes(item)].append(item)
    for _ in range(iteration_count):
        group = groups[get_factor_shapes(transcript.observations[rng.integers(len(transcript.observations))])]
        batch = [group[index] for index in rng.permutation(len(group))[:ROUNDS_PER_ITERATION]]
        current_labels = {name: priors[name].decode(codes).clamp(-0.1, 1.1) for name, codes in label_codes.items()}
        mismatch = compute_mismatch(transcript, whitenings, batch, reading_prior.decode(reading_codes), current_labels)
        penalty = reading_codes.square().mean() + sum(codes.square().mean() for codes in label_codes.values())
        optimizer.zero_grad()
        (mismatch + PRIOR_WEIGHT * penalty).backward()
        optimizer.step()
        schedule.step()
        history.append(-mismatch.item())
    return reading_prior.decode(reading_codes).detach().numpy(), float(np.mean(history[-30:]))


def get_factor_shapes(observation: Observation) -> tuple[tuple[int, ...], ...]:
    return tuple(part[0].shape for part in observation.parts)
