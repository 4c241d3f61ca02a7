"""The stepped weights: a moving average of where the node's local steps end.

The steps are taken for the shared encoders anyway. A second kernel head on their result adds what the fleet has not
learned from this node, and costs no bytes and no privacy (journal/kernel-head.md).
"""

import math
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import partial

import numpy as np
import torch

from sheafmesh.config import NodeConfig
from sheafmesh.data.identity_cache import IdentityCache
from sheafmesh.model.embeddings import EmbeddingCache, PassUrgency
from sheafmesh.model.kernel_head import STEPPED_KEY_PREFIX, TUNING_KEY_PREFIX, has_kernel_head
from sheafmesh.model.layers import sketch_rows
from sheafmesh.model.mixing import MEMORISED_LABEL_COUNT
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.progress import AVERAGED_ROUND_COUNT, PROGRESS_KEY, HeadProgress
from sheafmesh.model.rows import SensorRows, TrainingSet
from sheafmesh.model.scheduling import Scheduler
from sheafmesh.model.state import ModelState, RowIndices
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.features import TaskFeatures
from sheafmesh.tasks.isolation import USER_ERRORS

# A delta has a fixed norm, so a node with little left to learn would overfit. It is scaled by this factor times the
# unexplained fraction of the variance, up to `MAX_DELTA_SCALE`.
DELTA_SCALE = 3.5
MAX_DELTA_SCALE = 1.7
FOLLOWING_RATE = 0.7  # Of a served encoder's movement, over its distance from the stepped weights.
SKETCH_SIZE = 256
# Each prediction reads the stepped weights too, and each checkpoint writes them.
MAX_PARAMETER_COUNT = 2**19


def has_stepped_weights(private: Mapping[str, FloatArray]) -> bool:
    return any(key.startswith(STEPPED_KEY_PREFIX) for key in private)


def needs_steps(private: Mapping[str, FloatArray], encoders: Mapping[str, FloatArray]) -> bool:
    """Return whether the round after that of `private` averages its steps. Linear heads and large encoders do not."""
    is_linear = PROGRESS_KEY in private and not has_kernel_head(private)
    return not is_linear and sum(map(len, encoders.values())) <= MAX_PARAMETER_COUNT


def are_steps_settling(private: Mapping[str, FloatArray]) -> bool:
    """Return whether `private` has stepped weights that started anew under `AVERAGED_ROUND_COUNT` rounds ago."""
    is_recent = PROGRESS_KEY in private and int(private[PROGRESS_KEY][0]) < AVERAGED_ROUND_COUNT
    return is_recent and has_stepped_weights(private)


def continue_steps(
    model: ModelState, earlier: Mapping[str, FloatArray], label_count: float
) -> Mapping[str, FloatArray]:
    """Return the private parameters of `model`, continuing the average in `earlier`, from an ancestor of its encoders.

    That average and the kernels' tuning decay with the encoders' movement since then, as they would have in the rounds
    between. Nothing changes unless that average has settled, and the one of `model` has not. `label_count` is as in
    `measure_movement`.
    """
    private = model.private
    if not are_steps_settling(private) or not has_stepped_weights(earlier) or are_steps_settling(earlier):
        return private
    fraction = math.exp(-_measure_distance(earlier, model.encoders) * _compute_unmemorised_fraction(label_count))
    arrays = {key: earlier[key] for key in earlier if key.startswith(TUNING_KEY_PREFIX)}
    tuning_keys = [key for key, array in arrays.items() if np.shape(private.get(key, ())) == array.shape]
    for key in (*tuning_keys, *(STEPPED_KEY_PREFIX + sensor for sensor in model.encoders)):
        arrays[key] = fraction * earlier[key] + (1 - fraction) * private[key]
    progress = HeadProgress(round(fraction * int(earlier[PROGRESS_KEY][0]))).restore_unexplained_fraction(private)
    return {**private, **arrays, PROGRESS_KEY: progress.encode_array()}


def measure_movement(private: Mapping[str, FloatArray], served: Mapping[str, FloatArray], label_count: float) -> float:
    """Return how far the served encoders have moved since the round of `private`. 1 or more is a jump.

    Encoders with a small `label_count` move by memorising, so only their large movements count.
    """
    distance = _measure_distance(private, served)
    return distance * max(distance, _compute_unmemorised_fraction(label_count))


def _measure_distance(private: Mapping[str, FloatArray], served: Mapping[str, FloatArray]) -> float:
    ratios = (
        float(np.linalg.norm(_sketch_weights(weights) - reference[:SKETCH_SIZE]) / (reference[-1] + 1e-30))
        for sensor, weights in served.items()
        if (reference := private.get(f"{STEPPED_KEY_PREFIX}{sensor}/reference")) is not None
    )
    return FOLLOWING_RATE * max(ratios, default=0)


def _compute_unmemorised_fraction(label_count: float) -> float:
    return max(1 - MEMORISED_LABEL_COUNT / max(label_count, 1), 0)


def average_steps(
    private: Mapping[str, FloatArray],
    served: Mapping[str, FloatArray],
    start_weights: Mapping[str, FloatArray],
    deltas: Mapping[str, FloatArray],
    progress: HeadProgress,
    unused_sensors: Collection[str],
    rejected_sensors: Collection[str],
) -> dict[str, FloatArray]:
    """Return the entries that follow those of `private`, or none if its heads are linear.

    Without `deltas`, as in a frozen model, the stored weights remain. `unused_sensors` have no reading that
    trains, so their weights are not averaged, and their movement is not measured. The deltas of `rejected_sensors`
    have failed verification: their stored weights remain, or become `start_weights` if the average starts anew.
    """
    if not needs_steps(private, served):
        return {}
    keys = {sensor: STEPPED_KEY_PREFIX + sensor for sensor in served}
    is_stored = all(np.shape(private.get(key, ())) == served[sensor].shape for sensor, key in keys.items())
    if not deltas:
        return {key: private[key] for key in private if key.startswith(STEPPED_KEY_PREFIX) and is_stored}
    scale = np.float32(min(DELTA_SCALE * progress.unexplained_fraction, MAX_DELTA_SCALE))
    arrays: dict[str, FloatArray] = {}
    for sensor, key in keys.items():
        if sensor in unused_sensors:
            arrays[key] = start_weights[sensor].astype("float16")
            continue
        average = stepped = start_weights[sensor] + scale * deltas.get(sensor, 0)
        if sensor in rejected_sensors:
            average = private[key] if is_stored and progress.rate < 1 else start_weights[sensor]
        elif is_stored:
            average = private[key] + progress.rate * (stepped - private[key])
        arrays[key] = average.astype("float16")
        # The delta's norm keeps the node's own update from counting as a jump.
        distance = np.linalg.norm(average - served[sensor]) + np.linalg.norm(deltas.get(sensor, 0))
        arrays[f"{key}/reference"] = np.append(_sketch_weights(served[sensor]), np.float32(distance))
    return arrays


def measure_statistics(arrays: Mapping[str, FloatArray], samples: TrainingSet) -> dict[str, FloatArray]:
    """Return a result of `average_steps` with the running statistics that its weights have on the node's readings.

    These weights are private, so they need not wait for the log's statistics.
    """
    measured = dict(arrays)
    for sensor, rows in samples.sensors.items():
        if (key := STEPPED_KEY_PREFIX + sensor) not in arrays or not (encoder := rows.get_encoder()).has_statistics:
            continue
        own = replace(samples, indices=samples.indices[samples.find_trainable_rows(sensor)[samples.indices]])
        indices = own.draw_indices(own.choose_row_count(rows.cost), np.random.default_rng(0))
        with suppress(*USER_ERRORS), torch.no_grad():  # The local steps report an encoder that fails.
            encoder.bind(weights := arrays[key].astype(np.float32), is_training=True)
            encoder.resume_pass(rows.load_features(indices), len(indices))
            weights = (weights + encoder.read_buffer_changes(statistics_rate=1.0)).astype("float16")
            measured[key] = weights if np.isfinite(weights).all() else arrays[key]
    return measured


def _sketch_weights(weights: FloatArray) -> FloatArray:
    return sketch_rows(torch.tensor(weights).float()[None], SKETCH_SIZE)[0].numpy()


class SteppedEmbeddings:
    """Caches the features under the stepped weights. It belongs to the thread that fits the heads."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._embeddings: EmbeddingCache | None = None
        self._weights = IdentityCache()  # The embeddings of the same array object stay valid.

    @property
    def is_sufficient(self) -> bool:
        """Whether the last `compute_task_features` needs no further round."""
        return self._embeddings is None or self._embeddings.is_sufficient

    def compute_task_features(
        self,
        sensors: Mapping[str, SensorRows],
        task_rows: Mapping[str, RowIndices],
        arrays: Mapping[str, FloatArray],
        fusion: FloatArray,
        scheduler: Scheduler,
        urgency: PassUrgency,
        has_served_head: bool,
    ) -> dict[str, TaskFeatures]:
        """Return the features under a result of `average_steps`, or none if they are too costly or insufficient.

        The cost only keeps a node from adding the head. One that `has_served_head` would lose accuracy without it.
        """
        row_count = max(map(len, task_rows.values()))
        round_flops = self._config.fleet.round_seconds * LIMITS.nominal_flops_per_second
        pass_flops = row_count * sum(rows.uncached_cost.flops for rows in sensors.values())
        is_affordable = pass_flops <= LIMITS.step_deadline_rounds * round_flops
        if not arrays or not (is_affordable or has_served_head):
            self._embeddings = None
            return {}
        self._embeddings = self._embeddings or EmbeddingCache(self._config, records_failures=False)
        stored = {sensor: arrays[STEPPED_KEY_PREFIX + sensor] for sensor in sensors}
        weights = {
            sensor: self._weights.get_result(sensor, [array], partial(array.astype, np.float32))
            for sensor, array in stored.items()
        }
        features = self._embeddings.compute_task_features(sensors, task_rows, weights, fusion, scheduler, urgency)
        return features if self.is_sufficient else {}
