"""Reconstructs a CNN's images: it unmixes the inputs of the last layer, and maps them back with a learned decoder."""

from dataclasses import replace

import numpy as np
import torch

from benchmarks.reading_privacy import unmixing
from benchmarks.reading_privacy.capture import Transcript
from benchmarks.reading_privacy.scoring import flatten_readings
from benchmarks.reading_privacy.unmixing import Matrix
from sheafmesh.model.encoders import get_encoder, get_prototype
from sheafmesh.sync.lowrank import join_arrays

# The features change during training. A holder has spent half of its budget at this contribution.
REFERENCE_OBSERVATION_INDEX = 8
DECODER_RIDGE = 0.3


def decode_images(transcript: Transcript) -> dict[str, Matrix]:
    """Return the estimates of each attack on the feature maps."""
    ((sensor, images),) = transcript.public.inputs.items()
    weights = transcript.observations[: REFERENCE_OBSERVATION_INDEX + 1][-1].weights
    encoder = get_encoder(transcript.config.fleet, sensor)
    encoder.bind(join_arrays(weights), is_training=False)
    with torch.no_grad():
        features = encoder.module.layers[:-1](torch.from_numpy(images[:, None])).double().numpy()
    for slot in get_prototype(transcript.config.fleet, sensor).weight_map.slots:
        if slot.factorization:  # The updates are those of the reduced factor, whose inputs are the mixed planes.
            planes = features.reshape(len(features), slot.factorization.plane_count, -1)
            features = (weights[-1] @ planes).reshape(len(features), -1)
    index = next(index for index, matrix in enumerate(weights) if matrix.shape[1] == features.shape[1] + 1)
    observations = [replace(item, parts=item.parts[index:]) for item in transcript.observations]
    covariance, public = unmixing.compute_row_covariance(observations), flatten_readings(transcript.public)
    centred, row_count = features - features.mean(axis=0), len(transcript.stored)
    gram = centred.T @ centred
    decoder = np.linalg.solve(gram + DECODER_RIDGE * gram.diagonal().mean() * np.eye(len(gram)), centred.T @ public)
    mixture_weights, _ = unmixing.fit_mixture_weights(covariance, features)
    averaging = unmixing.cluster_weighted_rows(centred, mixture_weights, row_count)
    estimates = {
        "decoded ica": unmixing.unmix_by_ica(covariance, row_count, features),
        "decoded projection": unmixing.project_on_rows(averaging @ features, covariance, features),
    }
    decoded = {name: (rows - features.mean(axis=0)) @ decoder + public.mean(axis=0) for name, rows in estimates.items()}
    return decoded | {"mixture": averaging @ public}
