"""Checks encoder weights on a node's own rows, with forward passes only.

Two sets of weights are compared by the leave-one-out errors of ridge heads on the same rows. That tells whether the
node's own update lowers its loss, and whether the shared encoder has become worse than at the log's last good entry.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
import torch

from sheafmesh.model.objective import compute_row_errors
from sheafmesh.model.rows import TrainingSet
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.isolation import USER_ERRORS

MIN_ROW_COUNT = 16
MAX_ROW_COUNT = 256
# One update in this many is verified, and each one after a failure. That costs two thirds of a local step.
VERIFICATION_INTERVAL = 4
# An update is harmful if its negation has a lower error by this many standard errors.
HARM_STANDARD_ERRORS = 2.0


def compute_error_pair(
    samples: TrainingSet, sensor: str, weight_pair: Sequence[FloatArray], rng: np.random.Generator
) -> FloatArray | None:
    """Return the (2, rows) errors of both weight vectors on one random batch, or None if it gives no comparison."""
    rows, is_trainable = samples.sensors[sensor], samples.find_trainable_rows(sensor)[samples.indices]
    if is_trainable.sum() < MIN_ROW_COUNT:
        return None
    samples = replace(samples, sensors={sensor: rows}, indices=samples.indices[is_trainable])
    indices = samples.draw_indices(min(samples.choose_row_count(rows.cost), MAX_ROW_COUNT), rng)
    errors, encoder = [], rows.get_encoder()
    try:
        if (batch := samples.load_batch(indices)) is None:
            return None
        for weights in weight_pair:
            encoder.bind(weights)
            with torch.no_grad():
                outputs = encoder.resume_pass(batch.sensors[sensor].features.clone(), len(indices))
            errors.append(compute_row_errors(outputs.numpy(), batch.targets))
    except USER_ERRORS:  # The training steps report an encoder or a task that fails.
        return None
    return np.stack(errors) if np.isfinite(errors).all() and np.sum(errors, axis=1).all() else None


def is_significantly_worse(errors: FloatArray) -> bool:
    """Return whether the first row of the paired `errors` exceeds the second by `HARM_STANDARD_ERRORS`."""
    differences = errors[0] - errors[1]
    return bool(differences.mean() * np.sqrt(len(differences)) > HARM_STANDARD_ERRORS * differences.std())


class UpdateVerifier:
    """Adds `is_harmful` and `error_ratio` to one node's updates."""

    def __init__(self, seed: int) -> None:
        self._rng = np.random.default_rng([seed, 1])
        self._remaining_skip_counts: dict[str, int] = {}

    def verify_update(
        self, update: EncoderUpdate, samples: TrainingSet, sensor: str, start_weights: FloatArray
    ) -> EncoderUpdate:
        """Set `is_harmful` if a check is due. The comparison with the negated delta cancels the loss's curvature."""
        if skip_count := self._remaining_skip_counts.get(sensor):
            self._remaining_skip_counts[sensor] = skip_count - 1
            return update
        weight_pair = start_weights + update.delta, start_weights - update.delta
        errors = compute_error_pair(samples, sensor, weight_pair, self._rng)
        is_descent = errors is None or errors[0].sum() <= errors[1].sum()
        self._remaining_skip_counts[sensor] = (VERIFICATION_INTERVAL - 1) * is_descent
        return replace(update, is_harmful=errors is not None and is_significantly_worse(errors))

    def compare_weights(
        self, update: EncoderUpdate, samples: TrainingSet, sensor: str, weights: FloatArray, good_weights: FloatArray
    ) -> EncoderUpdate:
        """Set `error_ratio` to the error of `weights` over that of `good_weights`."""
        errors = compute_error_pair(samples, sensor, (weights, good_weights), self._rng)
        return update if errors is None else replace(update, error_ratio=float(errors[0].sum() / errors[1].sum()))
