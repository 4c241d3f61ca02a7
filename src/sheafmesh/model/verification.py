"""Checks encoder weights on a node's own rows, with forward passes only.

Sets of weights are compared by the leave-one-out errors of ridge heads on the same rows. That tells whether the
node's own update lowers its loss, and whether the shared encoder has become worse than at the log's last good entry.

A harmful update is withheld, but proves no fault: steps have a fixed norm, so correct ones overshoot near a minimum,
and the error is only a part of what they minimise. The verifier backtracks, as a line search does, and computes the
gradient again. Only updates that also ascend that gradient are miscomputed.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from functools import partial

import numpy as np
import torch

from sheafmesh.model.cost import count_chunks
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.gradients import run_training_pass
from sheafmesh.model.objective import compute_row_errors
from sheafmesh.model.rows import Batch, SensorBatch, TrainingSet
from sheafmesh.model.scheduling import ResultT, Scheduler
from sheafmesh.model.state import EncoderUpdate, UpdateVerdict
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.isolation import USER_ERRORS

MIN_ROW_COUNT = 16
MAX_ROW_COUNT = 256
# One update in this many is verified, and each one after a failure. That costs two thirds of a local step.
VERIFICATION_INTERVAL = 4
# So is each one that enters the stepped weights at a higher rate. Three unverified ones then make up under half of
# that average, so negated ones cannot reverse its direction.
MAX_UNVERIFIED_RATE = 0.2
# An update is harmful if its negation has a lower error by this many standard errors.
HARM_STANDARD_ERRORS = 2.0
# Each harmful update scales the next steps by this factor, down to the minimum.
BACKTRACKING_FACTOR = 1 / 4
MIN_STEP_SCALE = 1 / 256
# This many consecutive harmful updates that ascend their recomputed gradient prove a fault. Pure noise gives them with
# a probability under 1e-10.
FAULTY_UPDATE_COUNT = 6
_NORM_TOLERANCE = 1.05

ForwardPass = Callable[[FloatArray, SensorBatch, int], FloatArray]
# Returns each encoder's gradient on a batch that it draws with the generator.
GradientFunction = Callable[[np.random.Generator], Mapping[str, FloatArray]]


class UpdateVerifier:
    """Computes `verdict`, `is_descending` and `error_ratio` for one node's updates."""

    def __init__(self, seed: int, scheduler: Scheduler | None = None) -> None:
        self._scheduler = scheduler
        self._rng = np.random.default_rng([seed, 1])
        self._remaining_skip_counts: Counter[str] = Counter()
        self._failure_counts: Counter[str] = Counter()
        self._descent_counts: Counter[str] = Counter()
        self._ascent_counts: Counter[str] = Counter()
        self._gradient_rng = np.random.default_rng([seed, 3])

    def take_descent(self, sensor: str) -> bool:
        """Return whether a check that covers the present update found a lower error than for the negated delta.

        Call it once for each update. A check covers its own, and those that `VERIFICATION_INTERVAL` then skips.
        """
        count = self._descent_counts[sensor]
        self._descent_counts[sensor] = max(count - 1, 0)
        return count > 0

    def get_step_scales(self) -> dict[str, float]:
        """Return the factor on the next local steps, for the sensors that have been verified."""
        counts = self._failure_counts.items()
        return {sensor: max(BACKTRACKING_FACTOR ** min(count, 16), MIN_STEP_SCALE) for sensor, count in counts}

    def cancel_skips(self) -> None:
        """Verify the next delta of each sensor, whatever remains of `VERIFICATION_INTERVAL`."""
        self._remaining_skip_counts.clear()

    def verify_delta(
        self,
        delta: FloatArray,
        samples: TrainingSet,
        sensor: str,
        start_weights: FloatArray,
        max_norm: float,
        recompute_gradients: GradientFunction,
    ) -> UpdateVerdict:
        """Return the verdict on `delta`. Correct steps cannot have changed the parameters by more than `max_norm`."""
        delta = _remove_buffer_changes(delta, samples, sensor)
        if not np.linalg.norm(delta) <= _NORM_TOLERANCE * max_norm:
            self._remaining_skip_counts[sensor] = 0
            return UpdateVerdict.FAULTY
        if not delta.any():
            return UpdateVerdict.ACCEPTED
        if self._remaining_skip_counts[sensor]:
            self._remaining_skip_counts[sensor] -= 1
            return UpdateVerdict.ACCEPTED
        # The comparison with the negated delta cancels the loss's curvature.
        weights = (operation(start_weights, delta) for operation in (np.add, np.subtract))  # One at a time.
        errors = self._run_training_passes(partial(self._compute_errors, samples, sensor, weights, _run_training))
        is_descending = errors is not None and errors[0].sum() < errors[1].sum()
        self._descent_counts[sensor] = VERIFICATION_INTERVAL if is_descending else 0
        if errors is None or errors[0].sum() <= errors[1].sum():
            self._remaining_skip_counts[sensor] = VERIFICATION_INTERVAL - 1
        if errors is None or not _is_significantly_worse(errors):
            self._failure_counts[sensor] = self._ascent_counts[sensor] = 0
            return UpdateVerdict.ACCEPTED
        self._failure_counts[sensor] += 1
        gradients = self._run_training_passes(partial(recompute_gradients, self._gradient_rng)) or {}
        if sensor in gradients:
            is_ascending = np.vdot(gradients[sensor], delta) > 0
            self._ascent_counts[sensor] = self._ascent_counts[sensor] + 1 if is_ascending else 0
        is_proven = self._ascent_counts[sensor] >= FAULTY_UPDATE_COUNT
        return UpdateVerdict.FAULTY if is_proven else UpdateVerdict.HARMFUL

    def compare_weights(
        self, update: EncoderUpdate, samples: TrainingSet, sensor: str, weights: FloatArray, good_weights: FloatArray
    ) -> EncoderUpdate:
        """Set `error_ratio` to the error of `weights` over that of `good_weights`."""
        errors = self._compute_errors(samples, sensor, (weights, good_weights), _run_evaluation)
        return update if errors is None else replace(update, error_ratio=float(errors[0].sum() / errors[1].sum()))

    def _run_training_passes(self, function: Callable[[], ResultT]) -> ResultT | None:
        return self._scheduler.run_training_passes(function) if self._scheduler else function()

    def _compute_errors(
        self, samples: TrainingSet, sensor: str, weight_pair: Iterable[FloatArray], run_pass: ForwardPass
    ) -> FloatArray | None:
        """Return the (2, rows) errors of both weight vectors on one random batch, or None if they do not compare."""
        errors = []
        try:
            if (drawn := _draw_batch(samples, sensor, self._rng)) is None:
                return None
            batch, seed = drawn
            for weights in weight_pair:
                part = batch.sensors[sensor]
                with torch.no_grad():
                    outputs = run_pass(weights, part._replace(features=part.features.clone()), seed)
                errors.append(compute_row_errors(outputs, batch.targets))
                del weights
        except USER_ERRORS:  # The training steps report an encoder or a task that fails.
            return None
        return np.stack(errors) if np.isfinite(errors).all() and np.sum(errors, axis=1).all() else None


def _draw_batch(samples: TrainingSet, sensor: str, rng: np.random.Generator) -> tuple[Batch, int] | None:
    """Return a random batch of one sensor and a seed for its passes, or None below `MIN_ROW_COUNT` trainable rows."""
    rows, is_trainable = samples.sensors[sensor], samples.find_trainable_rows(sensor)[samples.indices]
    if is_trainable.sum() < MIN_ROW_COUNT:
        return None
    samples = replace(samples, sensors={sensor: rows}, indices=samples.indices[is_trainable])
    indices = samples.draw_indices(min(samples.choose_row_count(rows.cost), MAX_ROW_COUNT), rng)
    seed, batch = int(rng.integers(2**63)), samples.load_batch(indices)
    return None if batch is None else (batch, seed)


def _run_training(weights: FloatArray, part: SensorBatch, seed: int) -> FloatArray:
    """Return the outputs whose loss the local steps lower. Passes with one `seed` share their dropout and noise."""
    with torch.random.fork_rng(devices=()):
        _seed_generators(part, seed)
        return run_training_pass(weights, [part]).outputs


def _seed_generators(part: SensorBatch, seed: int) -> None:
    torch.default_generator.manual_seed(seed)
    if part.features.is_cuda:
        torch.cuda.manual_seed_all(seed)


def _run_evaluation(weights: FloatArray, part: SensorBatch, seed: int) -> FloatArray:
    encoder = part.source.get_encoder()
    encoder.bind(weights)
    chunks = part.features.tensor_split(count_chunks(len(part.features), part.source.cost.get_chunk_rows()))
    return torch.cat([encoder.resume_pass(chunk, len(chunk)) for chunk in chunks]).cpu().numpy()


def _remove_buffer_changes(delta: FloatArray, samples: TrainingSet, sensor: str) -> FloatArray:
    """Return `delta` without running statistics, which follow the readings and not the gradient."""
    weight_map = get_prototype(samples.config.fleet, sensor).weight_map
    if all(slot.is_parameter for slot in weight_map.slots):
        return delta
    delta = delta.copy()
    for slot, view in zip(weight_map.slots, weight_map.get_views(delta), strict=True):
        if not slot.is_parameter:
            view.zero_()
    return delta


def _is_significantly_worse(errors: FloatArray) -> bool:
    """Return whether the first row of the paired `errors` exceeds the second by `HARM_STANDARD_ERRORS`."""
    differences = errors[0] - errors[1]
    return bool(differences.mean() * np.sqrt(len(differences)) > HARM_STANDARD_ERRORS * differences.std())
