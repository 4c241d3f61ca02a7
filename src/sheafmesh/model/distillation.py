"""Copies what an encoder computes on a node's own readings into other weights, and nothing else that it has learned.

The *student* learns the *teacher's* unit embeddings of noisy convex combinations of two readings (Beyer et al.,
"Knowledge distillation: a good teacher is patient and consistent", 2022). It uses no label.
journal/bugs/earlier-model-serves-deleted-labels.md has the measurements.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import replace

import numpy as np
import torch
from torch import Tensor

from sheafmesh.model.failures import EncoderError
from sheafmesh.model.gradients import run_training_pass
from sheafmesh.model.objective import normalize_vectors
from sheafmesh.model.rows import SensorBatch, SensorRows, TrainingSet
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.isolation import USER_ERRORS, describe_error

STEP_COUNT = 600
MAX_ROUND_STEP_COUNT = 150
LEARNING_RATE = 0.005  # Of Adam, with a cosine decay to 0.
MOMENT_RATES = (0.1, 0.01)
NOISE_SCALE = 0.3  # Of each value's standard deviation. More would copy the teacher's outputs for other areas too.
MIN_HELD_OUT_ROW_COUNT = 3
MAX_ERROR_FRACTION = 0.3  # Of the variance of the teacher's embeddings, for the student's error on the held-out rows.

_logger = logging.getLogger(__name__)


class Distillation:
    """Trains the student `weights` of `sensor` over several rounds. Only the worker thread calls it."""

    def __init__(self, sensor: str, teacher: FloatArray, weights: FloatArray) -> None:
        self._sensor, self._teacher, self._weights = sensor, teacher, weights
        self._moments = np.zeros((2, len(weights)), np.float32)
        self._rng, self._step_count = np.random.default_rng(0), 0

    def train_round(self, samples: TrainingSet, is_late: Callable[[], bool]) -> FloatArray | None:
        """Take a round's steps. After the last one, return the student if the held-out rows confirm it, else None."""
        rows, is_usable = samples.sensors[self._sensor], samples.find_trainable_rows(self._sensor)
        own = replace(samples, sensors={self._sensor: rows}, indices=samples.indices[is_usable[samples.indices]])
        held_out = replace(own, indices=np.setdiff1d(np.flatnonzero(is_usable), own.indices))
        if self._step_count >= STEP_COUNT or min(len(own.indices), len(held_out.indices)) < MIN_HELD_OUT_ROW_COUNT:
            return None
        row_count = own.choose_row_count(rows.cost)
        timely_count = min(max(int(own.count_timely_rows(rows.cost) / row_count), 1), MAX_ROUND_STEP_COUNT)
        try:
            for _ in range(min(timely_count, STEP_COUNT - self._step_count)):
                self._take_step(rows, self._mix_rows(rows.load_features(own.draw_indices(row_count, self._rng))))
                if is_late():
                    break
            if rows.get_encoder().restore_constants():
                raise EncoderError("training has changed a constant")
            if self._step_count < STEP_COUNT:
                return None
            error_fraction = self._measure_error(own, held_out, row_count)
            if error_fraction <= MAX_ERROR_FRACTION:
                return self._weights
            reason = f"its error is {error_fraction:.0%} of the embeddings' variance, over {MAX_ERROR_FRACTION:.0%}"
        except USER_ERRORS as error:  # An encoder is the user's code.
            self._step_count, reason = STEP_COUNT, describe_error(error)
        message = "node %s keeps a %s encoder that has learned deleted labels, since its distillation has failed: %s"
        _logger.warning(message, samples.config.id, self._sensor, reason)
        return None

    def _mix_rows(self, features: Tensor) -> Tensor:
        """Each result stays within the range of its column, since an encoder may accept no other. NaN stays NaN."""
        if not features.is_floating_point():
            return features
        fractions = torch.from_numpy(self._rng.random((len(features), *[1] * (features.ndim - 1)))).to(features)
        noise = torch.from_numpy(self._rng.standard_normal(features.shape, np.float32)).to(features)
        mixed = features.lerp(features[self._rng.permutation(len(features)).tolist()], fractions)
        mixed += NOISE_SCALE * features.std(dim=0).nan_to_num() * noise
        return mixed.clamp(features.nan_to_num(math.inf).amin(dim=0), features.nan_to_num(-math.inf).amax(dim=0))

    def _take_step(self, rows: SensorRows, features: Tensor) -> None:
        targets = _compute_embeddings(rows, self._teacher, features)
        outputs, run_backward_pass, buffer_changes = run_training_pass(self._weights, [SensorBatch(rows, features)])
        embeddings, factors = normalize_vectors(outputs)
        gradient = run_backward_pass(factors * (embeddings * np.vecdot(embeddings, targets)[:, None] - targets))
        self._step_count += 1
        rates = np.array(MOMENT_RATES, np.float32)[:, None]
        self._moments += rates * (np.array([gradient, np.square(gradient)]) - self._moments)
        mean, mean_square = self._moments / (1 - (1 - rates) ** self._step_count)
        rate = LEARNING_RATE * (1 + math.cos(math.pi * self._step_count / STEP_COUNT)) / 2
        self._weights = self._weights - rate * mean / (np.sqrt(mean_square) + 1e-8)
        if buffer_changes is not None:
            self._weights = self._weights + buffer_changes

    def _measure_error(self, own: TrainingSet, held_out: TrainingSet, row_count: int) -> float:
        """Return the student's squared error on `held_out`, over the variance of the teacher's embeddings of `own`."""
        rows = own.sensors[self._sensor]
        own_features, features = (rows.load_features(x.draw_indices(row_count, self._rng)) for x in (own, held_out))
        variance = _compute_embeddings(rows, self._teacher, own_features).var(axis=0).sum()
        teacher, student = (_compute_embeddings(rows, weights, features) for weights in (self._teacher, self._weights))
        return float(np.square(student - teacher).sum(axis=1).mean() / (variance + 1e-30))


def _compute_embeddings(rows: SensorRows, weights: FloatArray, features: Tensor) -> FloatArray:
    encoder = rows.get_encoder()
    encoder.bind(weights)
    with torch.no_grad():
        outputs = encoder.resume_pass(features, rows.cost.get_chunk_rows())
    return normalize_vectors(outputs.cpu().numpy())[0]
