"""The local optimizer: gradient steps of a fixed norm, whose sum is a node's proposal for the shared encoders.

Invariants:
- A delta is the sum of a whole series of steps, however many rounds that takes. One of fewer steps is mostly the
  gradient, along which the outer optimizer overshoots (journal/learning-core.md).
- Each round moves the unfinished series onto that round's weights, so that its remaining steps are not stale.
- `take_step` may run on another thread than the other methods, and computes its gradient without the lock.
"""

import logging
import math
import operator
import threading
from collections.abc import Callable, Collection, Mapping
from functools import partial

import numpy as np

from sheafmesh.model.cost import BACKWARD_COST_RATIO
from sheafmesh.model.declarations import describe_undeclared_state
from sheafmesh.model.dense import NO_TRANSFORM, GradientTransform, is_plain_mlp
from sheafmesh.model.device import Vector, compute_norm, download_vector, upload_vector
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.failures import EncoderError, isolate_failures
from sheafmesh.model.folding import create_folding, has_narrow_input
from sheafmesh.model.gradients import compute_gradients, run_training_pass
from sheafmesh.model.memory_plan import plan_memory
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.preconditioner import Preconditioner
from sheafmesh.model.reservoir import RequestReservoir
from sheafmesh.model.rows import Batch, SensorBatch, SensorRows, TrainingSet
from sheafmesh.model.state import EncoderLayout, RowIndices
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.isolation import USER_ERRORS

_logger = logging.getLogger(__name__)


def scale_step_count(step_count: int, row_count: int) -> int:
    """Return the steps for `row_count` rows, given those for `STEPS.reference_row_count`."""
    ratio = min(row_count / STEPS.reference_row_count, STEPS.max_row_ratio)
    return max(STEPS.min_step_count, round(step_count * math.sqrt(ratio)))


class LocalOptimizer:
    """One node's steps. `fusion` is its fusion parameters after the latest one.

    `max_delta_norm` bounds the change of the parameters in any delta so far.
    """

    def __init__(self, rng: np.random.Generator, reservoir: RequestReservoir) -> None:
        self.fusion: FloatArray
        self.max_delta_norm, self._failed_step_count = 0.0, 0
        self._step_scales: Mapping[str, float] = {}
        self._cohort_factors: Mapping[str, float] = {}
        self._transforms: Mapping[str, GradientTransform] = {}
        self._fixed_sensors: Collection[str] = ()
        self._rng, self._reservoir = rng, reservoir
        self._lock = threading.Lock()
        self._samples: TrainingSet
        self._row_count = self._remaining_step_count = 0
        self._full_batch: tuple[TrainingSet, Batch | None] | None = None
        self._fixed_outputs: tuple[Batch, dict[str, FloatArray]] | None = None  # For as long as the batch is the same.
        self._start_weights: dict[str, Vector] = {}
        self._weights: dict[str, Vector] = {}
        self._deltas: dict[str, FloatArray] = {}
        self._preconditioners: dict[str, Preconditioner] = {}
        self._is_memory_scarce = False  # No pass then reads `_weights` during a job, so they change in place.
        self._last_error = ""
        self._state_errors: set[str] = set()

    @property
    def has_remaining_steps(self) -> bool:
        """Whether a series is unfinished, or has a delta that `take_deltas` has not returned."""
        with self._lock:
            return bool(self._remaining_step_count or self._deltas)

    def start_round(
        self,
        weights: Mapping[str, FloatArray],
        fusion: FloatArray,
        samples: TrainingSet,
        step_count: int,
        step_scales: Mapping[str, float] | None = None,
        fixed_sensors: Collection[str] = (),
    ) -> None:
        """Continue the series of steps from `weights`, or start one of `step_count` steps if there is none.

        `step_scales` are factors on the norm of some sensors' steps in a new series. That series does not move the
        encoders of `fixed_sensors`, whose embeddings still enter the loss.
        """
        weights = {sensor: upload_vector(values, samples.sensors[sensor].device) for sensor, values in weights.items()}
        self._is_memory_scarce = plan_memory(samples.config).has_exclusive_passes
        with self._lock:
            moved = self._subtract_start_weights()
            for sensor in moved:
                moved[sensor] += weights[sensor]
            self._start_weights, self._weights = dict(weights), {**weights, **moved}
            self.fusion = self.fusion if moved or self._deltas else fusion
            self._samples = samples
            is_new_series = not self._remaining_step_count
            if is_new_series:
                self._step_scales, self._fixed_sensors = step_scales or {}, fixed_sensors
                self._cohort_factors, self._transforms = _choose_cohort_factors(samples), _choose_transforms(samples)
            self._row_count = samples.choose_row_count(samples.get_cost(), self._is_cohort_series())
            if is_new_series:
                # A longer series than usual is not worth a later update.
                timely_step_count = int(samples.count_timely_rows(samples.get_cost()) / self._row_count)
                self._remaining_step_count = min(step_count, max(STEPS.step_count, timely_step_count))
                path_length = self._remaining_step_count * STEPS.step_norm
                self.max_delta_norm = max(self.max_delta_norm, STEPS.delta_scale * path_length)

    def take_step(self) -> float | None:
        """Take a step and return its FLOPs, or return None if none is due."""
        with self._lock:
            if not self._remaining_step_count:
                return None
            samples, weights, fusion = self._samples, self._weights, self.fusion
        indices = samples.draw_indices(self._row_count, self._rng)
        moving_rows = (rows for sensor, rows in samples.sensors.items() if sensor not in self._fixed_sensors)
        flops = sum(rows.count_flops(indices) for rows in samples.sensors.values())
        flops += BACKWARD_COST_RATIO * len(indices) * sum(rows.cost.flops for rows in moving_rows)
        try:
            if batch := self._load_batch(samples, indices):
                labelled_count, batch = len(batch.is_present), self._reservoir.extend_batch(batch, self._rng)
                flops *= len(batch.is_present) / labelled_count
            steps, fusion_gradient = self._compute_step(batch, weights, fusion) if batch else ({}, None)
        except USER_ERRORS as error:  # Encoders and tasks are the user's code.
            steps, fusion_gradient = {}, None
            self._handle_failure(samples, indices, weights, error)
            with self._lock:
                self._failed_step_count += 1
        faulty_sensors = self._restore_constants(samples) if self._remaining_step_count == 1 else []
        with self._lock:
            self._remaining_step_count -= 1
            for sensor in steps:
                steps[sensor] += self._weights[sensor]
            self._weights = self._weights | steps
            if fusion_gradient is not None:
                self.fusion = (1 - STEPS.fusion_decay) * self.fusion - STEPS.fusion_learning_rate * fusion_gradient
            if not self._remaining_step_count:
                self._finish_series(faulty_sensors)
        return flops

    def release_samples(self) -> None:
        """Drop the samples of a finished series. The next `start_round` gives new ones."""
        vars(self).pop("_samples", None)

    def take_deltas(self) -> dict[str, FloatArray]:
        """Return, once, the change that the latest finished series proposes for each encoder that it moved."""
        with self._lock:
            deltas, self._deltas = self._deltas, {}
        return deltas

    def recompute_gradients(
        self, weights: Mapping[str, FloatArray], samples: TrainingSet, rng: np.random.Generator
    ) -> dict[str, FloatArray]:
        """Return each encoder's gradient at `weights` on a new batch, or none if a pass fails. It takes no step."""
        vectors = {sensor: upload_vector(values, samples.sensors[sensor].device) for sensor, values in weights.items()}
        indices = samples.draw_indices(samples.choose_row_count(samples.get_cost()), rng)
        try:
            if (batch := samples.load_batch(indices)) is None:
                return {}
            gradients = compute_gradients(vectors, [self._reservoir.extend_batch(batch, rng)], [self.fusion])
        except USER_ERRORS:  # The steps report an encoder or a task that fails.
            return {}
        return {sensor: download_vector(gradient) for sensor, gradient in gradients.encoders.items()}

    def take_failed_step_count(self) -> int:
        """Return, once, the number of steps that were skipped because an encoder or a task failed."""
        with self._lock:
            count, self._failed_step_count = self._failed_step_count, 0
        return count

    def _is_cohort_series(self) -> bool:
        """Return whether the series moves a plain MLP for a full cohort, and no other kind of encoder."""
        moving_sensors = [sensor for sensor in self._samples.sensors if sensor not in self._fixed_sensors]
        is_plain = len(_find_plain_mlps(self._samples, moving_sensors)) == len(moving_sensors)
        return is_plain and any(sensor in self._cohort_factors for sensor in moving_sensors)

    def _compute_step(
        self, batch: Batch, weights: Mapping[str, Vector], fusion: FloatArray
    ) -> tuple[dict[str, Vector], FloatArray | None]:
        """Return each encoder's step and the gradient of `fusion`. Raise `EncoderError` if a step is not finite."""
        steps = {}
        if self._fixed_outputs is None or self._fixed_outputs[0] is not batch:
            self._fixed_outputs = batch, {}
        gradients = compute_gradients(
            weights,
            [batch],
            [fusion],
            fixed_sensors=self._fixed_sensors,
            fixed_outputs=self._fixed_outputs[1],
            transforms=self._transforms,
        )
        if not (self._full_batch and self._full_batch[1] is batch):  # No later step has these rows.
            self._fixed_outputs = None
        for sensor, gradient in gradients.encoders.items():
            norm, buffer_change = float(compute_norm(gradient)), gradients.buffer_changes.get(sensor)
            if not np.isfinite(norm) or not (buffer_change is None or np.isfinite(compute_norm(buffer_change))):
                raise EncoderError(f"the gradient or the running statistics of encoder {sensor} are not finite")
            if norm > 0:
                gradient /= norm
                self._precondition_gradient(sensor, gradient)
                scale = self._step_scales.get(sensor, 1.0) * self._cohort_factors.get(sensor, 1.0)
                gradient *= float(-STEPS.step_norm * scale / compute_norm(gradient))
                step = self._unfold_step(sensor, gradient)
                if buffer_change is not None:
                    step += buffer_change
                steps[sensor] = step
        return steps, gradients.fusions[0]

    def _unfold_step(self, sensor: str, step: Vector) -> Vector:
        if not (group_count := self._transforms.get(sensor, NO_TRANSFORM).group_count):
            return step
        layout = get_prototype(self._samples.config.fleet, sensor).weight_map.layout
        return create_folding(layout, group_count).unfold_vector(step)

    def _precondition_gradient(self, sensor: str, gradient: Vector) -> None:
        if sensor not in self._preconditioners:
            prototype = get_prototype(self._samples.config.fleet, sensor)
            layout = prototype.weight_map.layout if prototype.is_convolutional else ()
            device = self._samples.sensors[sensor].device
            self._preconditioners[sensor] = Preconditioner(layout, device, self._is_memory_scarce and device == "cpu")
        decay = STEPS.cohort_momentum if sensor in self._cohort_factors else STEPS.momentum
        self._preconditioners[sensor].transform_gradient(gradient, self._remaining_step_count == 1, decay)

    def _restore_constants(self, samples: TrainingSet) -> list[str]:
        """Return the sensors whose encoders changed a constant in this series. No stored model has that change."""
        faulty_sensors = []
        for sensor, rows in samples.sensors.items():
            if names := rows.get_encoder().restore_constants():
                faulty_sensors.append(sensor)
                if (error := f"encoders.{sensor}.{describe_undeclared_state(names)}") not in self._state_errors:
                    self._state_errors.add(error)
                    _logger.error("node %s discards its training steps: %s", samples.config.id, error)
        return faulty_sensors

    def _finish_series(self, faulty_sensors: Collection[str]) -> None:
        for sensor, difference in self._subtract_start_weights().items():
            delta = download_vector(difference)
            if np.isfinite(delta).all() and sensor not in faulty_sensors:
                scale = STEPS.delta_scale / self._cohort_factors.get(sensor, 1.0)
                self._deltas[sensor] = np.multiply(delta, scale, out=delta)
        self._start_weights, self._weights, self._full_batch, self._fixed_outputs = {}, {}, None, None

    def _subtract_start_weights(self) -> dict[str, Vector]:
        subtract: Callable[[Vector, Vector], Vector] = operator.isub if self._is_memory_scarce else operator.sub
        return {
            sensor: subtract(weights, self._start_weights[sensor])
            for sensor, weights in self._weights.items()
            if weights is not self._start_weights[sensor]
        }

    def _load_batch(self, samples: TrainingSet, indices: RowIndices) -> Batch | None:
        if indices is not samples.indices:
            return samples.load_batch(indices)
        if not self._full_batch or self._full_batch[0] is not samples:
            self._full_batch = samples, samples.load_batch(indices)
        return self._full_batch[1]

    def _handle_failure(
        self, samples: TrainingSet, indices: RowIndices, weights: Mapping[str, Vector], error: BaseException
    ) -> None:
        """Exclude the rows on which an encoder fails. If there are none, the fault is in a task or its labels."""
        self._full_batch = None
        self._reservoir.clear_rows()
        for sensor, rows in samples.sensors.items():
            if len(trainable := indices[rows.find_trainable_rows()[indices]]):
                for _ in isolate_failures(partial(_verify_rows, rows, weights[sensor]), trainable, rows.add_failure):
                    pass
        if not any(rows.failures for rows in samples.sensors.values()) and repr(error) != self._last_error:
            self._last_error = repr(error)
            message = "node %s skips training steps that fail; an encoder must mask NaN padding before its first layer"
            is_padded = any(np.ptp(rows.lengths[indices]) for rows in samples.sensors.values())
            _logger.error(message if is_padded else message.partition(";")[0], samples.config.id, exc_info=error)


def _choose_cohort_factors(samples: TrainingSet) -> dict[str, float]:
    """Return the factor on the norm of the steps, for the sensors that take longer ones."""
    return dict.fromkeys(_find_plain_mlps(samples, samples.full_cohort_sensors), STEPS.cohort_step_factor)


def _choose_transforms(samples: TrainingSet) -> dict[str, GradientTransform]:
    """Return those of the plain MLPs. Steps outside the entry's folding would fit what it cannot carry."""
    transforms = {}
    for sensor, layout in _find_plain_mlps(samples, samples.sensors).items():
        is_whitened = sensor in samples.full_cohort_sensors and has_narrow_input(layout)
        transforms[sensor] = GradientTransform(samples.group_counts.get(sensor, 0), STEPS.whitening * is_whitened)
    return transforms


def _find_plain_mlps(samples: TrainingSet, sensors: Collection[str]) -> dict[str, EncoderLayout]:
    """Return the layouts of those encoders of `sensors` that are plain MLPs."""
    prototypes = {sensor: get_prototype(samples.config.fleet, sensor) for sensor in sensors}
    return {
        sensor: item.weight_map.layout
        for sensor, item in prototypes.items()
        if is_plain_mlp(item.module, item.weight_map)
    }


def _verify_rows(rows: SensorRows, weights: Vector, indices: RowIndices) -> None:
    """Raise an exception if the encoder cannot train on the rows at `indices`."""
    indices = np.resize(indices, max(len(indices), 2))  # Batch normalisation needs a second row.
    outputs, run_backward_pass, changes = run_training_pass(weights, [SensorBatch(rows, rows.load_features(indices))])
    results = (outputs, run_backward_pass(np.ones_like(outputs)), changes)
    if not all(values is None or np.isfinite(download_vector(values)).all() for values in results):
        raise EncoderError("the outputs, gradients or running statistics are not finite")
