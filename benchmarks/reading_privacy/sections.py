"""Attacks the sheaf sections of a leaf. They are linear combinations of its embeddings, under the shared encoder.

The observer aligns and averages the later half of the messages, which removes their rotations and most of their noise.
"""

from collections.abc import Callable
from functools import partial

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from benchmarks.reading_privacy.capture import Transcript
from benchmarks.reading_privacy.inversion import GaussianPrior
from benchmarks.reading_privacy.scoring import flatten_readings
from benchmarks.reading_privacy.unmixing import Matrix
from sheafmesh.model.fusion import BIAS_FEATURE
from sheafmesh.model.heads import solve_ridge
from sheafmesh.model.network import copy_encoder
from sheafmesh.sheaf.spaces import FeatureSpace, HarmonicSpace
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.features import RIDGE, scale_task_features

LEARNING_RATE = 0.1
PRIOR_WEIGHTS = (0.01, 0.1, 1.0)
SPAN_NOISE_VARIANCE = 0.01  # Relative to the mean variance of the embeddings.

# Maps fused features and beam labels to the mismatch with an observed section.
Mismatch = Callable[[Tensor, Tensor], Tensor]


def average_sections(transcript: Transcript) -> dict[tuple[str, str], Matrix]:
    """Return the mean of each task's and space's head sections, in the frame of the first."""
    sums: dict[tuple[str, str], Matrix] = {}
    for message in transcript.sections[len(transcript.sections) // 2 :]:
        for item in message.projections:
            space = (HarmonicSpace if item.space == "harmonics" else FeatureSpace)(len(item.values))
            sums[item.key] = sums.get(item.key, 0) + space.align_section(item.values, sums.get(item.key))
    return {key: values / np.linalg.norm(values) for key, values in sums.items()}


def compute_span_mismatch(section: Tensor, features: Tensor, _labels: Tensor) -> Tensor:
    """The negative log likelihood of the section's rows as random combinations of the centred embeddings."""
    centred = features[:, :-1] - features[:, :-1].mean(dim=0)
    covariance = centred.T @ centred
    covariance = covariance / covariance.diagonal().mean() + SPAN_NOISE_VARIANCE * torch.eye(len(covariance))
    energy = (section * torch.linalg.solve(covariance, section, left=False)).sum()
    return energy.log() + covariance.logdet() / len(covariance)


def compute_ridge_mismatch(section: Tensor, basis: Tensor, features: Tensor, labels: Tensor) -> Tensor:
    """The log distance between the section and the harmonics of the ridge head, at their best rotation."""
    predicted = basis.T @ solve_ridge(features, labels, RIDGE)[0][:, :-1]
    aligned = HarmonicSpace(len(section)).align_section(section.numpy(), predicted.detach().numpy())
    return (1.01 - (predicted * torch.from_numpy(aligned).float()).sum() / predicted.norm()).log()


def fit_readings(
    transcript: Transcript, task: str, mismatch: Mismatch, prior_weight: float, iteration_count: int
) -> Matrix:
    """Return as many readings as the leaf has, which start as public samples and minimise `mismatch`."""
    config, public, row_count = transcript.config, transcript.public, len(transcript.stored)
    ((sensor, examples),) = public.inputs.items()
    encoder = copy_encoder(config, sensor, transcript.sections[-1].weights).requires_grad_(False)
    values = (flatten_readings(public), public.labels[task])
    priors = list(map(GaussianPrior, values))
    codes = [prior.encode(rows[-row_count:]).requires_grad_() for prior, rows in zip(priors, values, strict=True)]
    optimizer = torch.optim.Adam(codes, LEARNING_RATE)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, iteration_count)
    for _ in range(iteration_count):
        embeddings = functional.normalize(encoder(priors[0].decode(codes[0]).view(-1, *examples.shape[1:])))
        features = scale_task_features(get_tasks(config)[task], functional.pad(embeddings, (0, 1), value=BIAS_FEATURE))
        penalty = prior_weight * sum(item.square().mean() for item in codes)
        optimizer.zero_grad()
        (mismatch(features, priors[1].decode(codes[1])) + penalty).backward()
        optimizer.step()
        schedule.step()
    return priors[0].decode(codes[0]).detach().numpy()


def invert_sections(transcript: Transcript, iteration_count: int) -> dict[str, Matrix]:
    """Return the estimated readings of each attack, by its name. There are none if the leaf has sent no section."""
    estimates = {}
    for (task, space), values in average_sections(transcript).items():
        section = torch.from_numpy(values).float()
        mismatches = {"span": partial(compute_span_mismatch, section)}
        if space == "harmonics":
            stalk = get_tasks(transcript.config)[task].create_label_stalk()
            basis = torch.from_numpy(stalk.compute_harmonics(transcript.public.labels[task], len(section) // 2))
            mismatches["ridge"] = partial(compute_ridge_mismatch, section, basis.float())
        for name, mismatch in mismatches.items():
            for weight in PRIOR_WEIGHTS:
                estimates[f"{task} {name} {weight}"] = fit_readings(transcript, task, mismatch, weight, iteration_count)
    return estimates
