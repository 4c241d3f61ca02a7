"""Maximum a posteriori inversion of the default MLP's factors, through the node's local steps and error feedback.

`inversion` matches one gradient and weighs all rounds equally. This estimator repeats the node's computation, and
weighs each factor by its signal-to-noise ratio (SNR), which a peer can derive from the public schedule.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from benchmarks.reading_privacy.capture import Observation, Transcript
from benchmarks.reading_privacy.inversion import (
    GaussianPrior,
    compute_layer_gradients,
    compute_whitenings,
    create_folding_matrices,
)
from benchmarks.reading_privacy.unmixing import Matrix
from sheafmesh.model.folding import has_narrow_input
from sheafmesh.model.parameters import STEPS
from sheafmesh.sync.feedback import RESIDUAL_DECAY


@dataclass(frozen=True)
class UnrollingParameters:
    """journal/reading-privacy-review.md has the effect of each."""

    # The node takes 4 to 20. Beyond 4, the estimate converges too slowly.
    step_count: int = 4
    rounds_per_iteration: int = 6
    learning_rate: float = 0.1
    # The weight of the Gaussian prior, relative to a likelihood without model error.
    prior_weight: float = 4.0
    # The variance of the model's error and of quantisation, relative to the signal.
    model_error: float = 0.5


PARAMETERS = UnrollingParameters()
WHITENING = 0.0  # The leaf's, which is 0 outside a full cohort.


def whiten_gradient(gradient: Tensor, inputs: Tensor) -> Tensor:
    """Return a layer's (rounds, samples, outputs) `gradient` after the whitening of `GradientTransform`."""
    gram = inputs @ inputs.mT
    scales = WHITENING / gram.diagonal(dim1=1, dim2=2).mean(dim=1)[:, None, None]
    return torch.linalg.solve(torch.eye(gram.shape[1]) + scales * gram, gradient)


def normalize_matrices(matrices: list[Tensor]) -> list[Tensor]:
    """Scale each round's (rounds, rows, columns) `matrices` to a joint norm of 1."""
    norms = sum(matrix.square().sum(dim=(1, 2), keepdim=True) for matrix in matrices).sqrt()
    return [matrix / norms for matrix in matrices]


class UnrolledModel:
    """Predicts the factors of a transcript from candidate readings. Residuals come from the latest predictions."""

    def __init__(self, transcript: Transcript, parameters: UnrollingParameters) -> None:
        self._transcript, self._parameters = transcript, parameters
        self._whitenings = compute_whitenings(transcript.observations)
        self._residuals: dict[tuple[int, int], Tensor] = {}

    def compute_deltas(self, batch: Sequence[Observation], readings: Tensor, labels: dict[str, Tensor]) -> list[Tensor]:
        """Return each matrix's (rounds, rows, columns) change. The weights between steps count as constants."""
        weights = [torch.from_numpy(np.stack(item)) for item in zip(*(item.weights for item in batch), strict=True)]
        folding = batch[0].folding
        layout = folding.folded_layout if folding else [matrix.shape[1:] for matrix in weights]
        deltas = [torch.zeros(len(batch), *shape) for shape in layout]
        momenta = list(deltas)
        for _ in range(self._parameters.step_count):
            changes = [delta.detach() for delta in deltas]
            if folding:
                pairs = zip(changes, create_folding_matrices(folding), strict=True)
                changes = [rows.T @ change @ columns for change, (rows, columns) in pairs]
            moved = [matrix + change for matrix, change in zip(weights, changes, strict=True)]
            layers = compute_layer_gradients(self._transcript, moved, readings, labels)
            if WHITENING and has_narrow_input(layout):
                layers[1:] = [(whiten_gradient(gradient, inputs), inputs) for gradient, inputs in layers[1:]]
            gradients = [gradient.mT @ inputs for gradient, inputs in layers]
            gradients = normalize_matrices(gradients)
            momenta = [STEPS.momentum * old + new for old, new in zip(momenta, gradients, strict=True)]
            steps = normalize_matrices(
                [STEPS.momentum * old + new for old, new in zip(momenta, gradients, strict=True)]
            )
            deltas = [delta - STEPS.step_norm * step for delta, step in zip(deltas, steps, strict=True)]
        return deltas

    def compute_log_likelihood(self, indices: Sequence[int], readings: Tensor, labels: dict[str, Tensor]) -> Tensor:
        """Return the log likelihood of each observation at the ascending `indices`, up to a constant."""
        batch = [self._transcript.observations[index] for index in indices]
        deltas, totals = self.compute_deltas(batch, readings, labels), []
        for row, (index, item) in enumerate(zip(indices, batch, strict=True)):
            total = torch.zeros(())
            for matrix_index, observed_sides in enumerate(item.parts):
                for side, predicted in enumerate(self._project_delta(index, matrix_index, deltas[matrix_index][row])):
                    is_input = side == len(observed_sides) - 1
                    whitening = self._whitenings[matrix_index, is_input]
                    observed = torch.from_numpy(observed_sides[side]) @ whitening
                    cosine = functional.cosine_similarity((predicted @ whitening).flatten(), observed.flatten(), dim=0)
                    noise = 1 / item.snr
                    precision = math.sqrt(1 + noise) / (noise + self._parameters.model_error)
                    total = total + observed.numel() * precision * cosine
            totals.append(total)
        return torch.stack(totals)

    def _project_delta(self, index: int, matrix_index: int, delta: Tensor) -> list[Tensor]:
        subspace = self._transcript.observations[index].subspaces[matrix_index]
        if subspace is None:
            return [delta]
        left, right = map(torch.from_numpy, subspace)
        delta = delta + self._residuals.get((index, matrix_index), 0)
        remainder = delta.detach() - left.T @ (left @ delta.detach())
        self._residuals[index + 1, matrix_index] = RESIDUAL_DECAY * (remainder - remainder @ right.T @ right)
        return [right @ delta.T, left @ delta]


def invert_local_steps(
    transcript: Transcript,
    readings: Matrix,
    labels: dict[str, Matrix],
    iteration_count: int,
    parameters: UnrollingParameters = UnrollingParameters(),
) -> Matrix:
    """Return the most probable readings, starting from `readings` and `labels`."""
    public, observations = transcript.public, transcript.observations
    priors = {name: GaussianPrior(values) for name, values in public.labels.items()}
    reading_prior = GaussianPrior(next(iter(public.inputs.values())).reshape(len(public), -1))
    reading_codes = reading_prior.encode(readings).requires_grad_()
    label_codes = {name: priors[name].encode(values).requires_grad_() for name, values in labels.items()}
    codes = [reading_codes, *label_codes.values()]
    optimizer = torch.optim.Adam(codes, parameters.learning_rate)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, iteration_count)
    model, rng = UnrolledModel(transcript, parameters), np.random.default_rng(0)
    probabilities = np.array([math.sqrt(min(item.snr, 1)) for item in observations])
    probabilities /= probabilities.sum()
    for _ in range(iteration_count):
        indices = np.sort(rng.choice(len(observations), parameters.rounds_per_iteration, p=probabilities))
        current_labels = {name: priors[name].decode(item).clamp(-0.1, 1.1) for name, item in label_codes.items()}
        likelihoods = model.compute_log_likelihood(
            indices.tolist(), reading_prior.decode(reading_codes), current_labels
        )
        penalty = parameters.prior_weight * sum(item.square().sum() for item in codes) / 2
        optimizer.zero_grad()
        (penalty - (likelihoods / torch.from_numpy(probabilities[indices])).mean()).backward()
        optimizer.step()
        schedule.step()
    return reading_prior.decode(reading_codes).detach().numpy()
