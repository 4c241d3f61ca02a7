"""Training with no network: shared encoders and per-node heads on the pooled samples of one or more nodes.

The objective and the head fit are the product's. The optimizer is AdamW with full-precision gradients.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.fitting import create_initial_fusion, load_sensor_rows
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.gradients import compute_gradients
from sheafmesh.model.rows import TrainingSet
from sheafmesh.model.state import LogEvidence, ModelState, TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import FloatArray, SampleBatch

# Gradient noise regularises a small fleet, so a step takes only as many nodes as give this many steps per epoch.
MIN_STEPS_PER_EPOCH = 50
MIN_NODES_PER_STEP = 2
MAX_NODES_PER_STEP = 16
ROWS_PER_NODE = 64
ROWS_PER_LONE_NODE = 256
MIN_ROWS_PER_NODE = 32  # For encoders so heavy that the rows above do not fit in one pass.
EPOCH_COUNT = 40
MIN_STEP_COUNT = 80
MAX_STEP_COUNT = 8_000
CHECKPOINT_COUNT = 5
LEARNING_RATE = 0.007  # For an encoder of REFERENCE_SIZE parameters. It falls with the cube root of the size.
REFERENCE_SIZE = 25_000
MOMENTUM_DECAY = 0.9
SQUARE_DECAY = 0.99
# Several nodes' model is an average of the iterates, with weights that grow as the step to this power, and its rate
# decays only to MIN_RATE_FACTOR. A lone node scores better without either (journal/references.md).
AVERAGING_EXPONENT = 4
MIN_RATE_FACTOR = 0.3
FUSION_LEARNING_RATE = 0.02
FUSION_DECAY = 0.01
HEAD_ROUND_COUNT = 5
# Neither of these changes a result. The optimizer's passes over one block stay in a core's cache.
OPTIMIZER_BLOCK_SIZE = 2**15
MIN_THREADED_PARAMETER_COUNT = 1_000_000


@dataclass(frozen=True, eq=False)
class PooledModel:
    """Shared encoders, every node's fusion parameters, and the number of samples behind each encoder."""

    encoders: dict[str, FloatArray]
    fusions: Sequence[FloatArray]
    label_counts: Mapping[str, int]

    def fit_node_model(
        self, node_index: int, config: NodeConfig, samples: SampleBatch, round_count: int = HEAD_ROUND_COUNT
    ) -> ModelState:
        """Return the model that a node with these encoders serves after `round_count` rounds on its `samples`.

        Without rounds, the heads are fitted once with no local steps, which is enough to rank checkpoints.
        """
        trainer, encoders = Trainer(config, node_index), {sensor: self.encoders[sensor] for sensor in config.sensors}
        trainer.add_samples(samples)
        model = ModelState(encoders, {FUSION_KEY: self.fusions[node_index]})
        evidence = {sensor: LogEvidence(self.label_counts[sensor], np.inf) for sensor in config.sensors}
        plan = TrainingPlan(is_frozen=not round_count, evidence=evidence)
        for _ in range(max(round_count, 1)):
            model = trainer.train_round(encoders, model.private, None, plan).model
        return model


class _AdamW:
    """AdamW on one flat vector (Loshchilov and Hutter). `torch.optim` would add a second of imports per process."""

    def __init__(self, weights: FloatArray, decay_per_step: float) -> None:
        self.weights, self.averaged_weights = weights.copy(), weights.copy()
        self._learning_rate = LEARNING_RATE * min(REFERENCE_SIZE / weights.size, 1) ** (1 / 3)
        self._decay_per_step = decay_per_step
        vectors = (*map(torch.from_numpy, (self.weights, self.averaged_weights)), *torch.zeros(2, weights.size))
        self._blocks = list(zip(*(vector.split(OPTIMIZER_BLOCK_SIZE) for vector in vectors), strict=True))
        self._step_count = 0

    def apply_gradient(self, gradient: FloatArray, rate_factor: float) -> None:
        self._step_count += 1
        correction = (1 - SQUARE_DECAY**self._step_count) ** 0.5 / (1 - MOMENTUM_DECAY**self._step_count)
        step_size = rate_factor * self._learning_rate * correction
        average_rate = (AVERAGING_EXPONENT + 1) / (AVERAGING_EXPONENT + self._step_count)
        gradient_blocks = torch.split(torch.from_numpy(gradient), OPTIMIZER_BLOCK_SIZE)
        for values, (weights, averaged_weights, momentum, square) in zip(gradient_blocks, self._blocks, strict=True):
            momentum.lerp_(values, 1 - MOMENTUM_DECAY)
            square.mul_(SQUARE_DECAY).addcmul_(values, values, value=1 - SQUARE_DECAY)
            weights.mul_(1 - rate_factor * self._decay_per_step)
            weights.addcdiv_(momentum, square.sqrt().add_(1e-8), value=-step_size)
            averaged_weights.lerp_(weights, average_rate)


def train_pooled(
    configs: Sequence[NodeConfig], batches: Sequence[SampleBatch], decay_epochs: float, seed: int, extra_count: int = 0
) -> Iterator[PooledModel]:
    """Train on each node's batch, and yield `CHECKPOINT_COUNT` evenly spaced models for the caller to validate.

    Up to `extra_count` more follow at the same interval and the last rate, for a caller whose score still rises.
    Weight decay shrinks the encoders by a factor of e every `decay_epochs` passes over the samples.
    """
    rng = np.random.default_rng(seed)
    torch.default_generator.manual_seed(seed)
    fleet = configs[0].fleet
    sensors = [sensor for sensor in fleet.encoders if any(sensor in config.sensors for config in configs)]
    fusions = [create_initial_fusion(config) for config in configs]
    row_counts = np.array([len(batch) for batch in batches])
    label_counts = {name: int(row_counts @ [name in config.sensors for config in configs]) for name in sensors}
    if not row_counts.any():
        yield PooledModel({sensor: create_initial_weights(fleet, sensor) for sensor in sensors}, fusions, label_counts)
        return
    is_lone = len(configs) == 1
    max_rows, min_rate_factor = (ROWS_PER_LONE_NODE, 0.0) if is_lone else (ROWS_PER_NODE, MIN_RATE_FACTOR)
    training_sets = [
        TrainingSet(config, load_sensor_rows(config, batch), batch.labels, np.arange(len(batch)))
        for config, batch in zip(configs, batches, strict=True)
    ]
    max_rows = min(max_rows, max(min(rows.get_cost().get_chunk_rows() for rows in training_sets), MIN_ROWS_PER_NODE))
    # A node with more rows than one draw holds is drawn more often, so that every row is used about equally often.
    frequencies = np.maximum(row_counts / max_rows, 1) * (row_counts > 0)
    node_count = np.clip(frequencies.sum() // MIN_STEPS_PER_EPOCH, MIN_NODES_PER_STEP, MAX_NODES_PER_STEP)
    nodes_per_step = 1 if is_lone else int(node_count)
    steps_per_epoch = frequencies.sum() / nodes_per_step
    step_count = int(np.clip(EPOCH_COUNT * steps_per_epoch, MIN_STEP_COUNT, MAX_STEP_COUNT))
    decay_per_step = 1 / (decay_epochs * steps_per_epoch)
    optimizers = {sensor: _AdamW(create_initial_weights(fleet, sensor), decay_per_step) for sensor in sensors}
    weights = {sensor: optimizer.weights for sensor, optimizer in optimizers.items()}
    results = weights if is_lone else {sensor: optimizer.averaged_weights for sensor, optimizer in optimizers.items()}
    interval = step_count // CHECKPOINT_COUNT
    extra_count = min(extra_count, (MAX_STEP_COUNT - step_count) // interval)
    extra_steps = np.arange(step_count, step_count + extra_count * interval).reshape(extra_count, interval)

    def take_step(step: int, map_sensors: Callable[..., Iterable[Any]]) -> None:
        nodes = rng.choice(len(configs), nodes_per_step, p=frequencies / frequencies.sum())
        draws = [(node, training_sets[node].draw_indices(max_rows, rng)) for node in nodes]
        drawn = [(node, batch) for node, indices in draws if (batch := training_sets[node].load_batch(indices))]
        if not drawn:
            return
        drawn_fusions = [fusions[node] for node, _ in drawn]
        gradients = compute_gradients(weights, [batch for _, batch in drawn], drawn_fusions, map_sensors)
        for (node, _), gradient in zip(drawn, gradients.fusions, strict=True):
            fusions[node] = (1 - FUSION_DECAY) * fusions[node] - FUSION_LEARNING_RATE * len(nodes) * gradient
        for sensor, change in gradients.buffer_changes.items():
            weights[sensor] += change
        rate_factor = min(max(2 * (1 - step / step_count), min_rate_factor), 1)

        def apply_gradient(sensor: str) -> None:
            optimizers[sensor].apply_gradient(gradients.encoders[sensor], rate_factor)

        list(map_sensors(apply_gradient, gradients.encoders))

    is_threaded = not is_lone and _can_use_threads(training_sets, weights)
    for steps in (*np.array_split(np.arange(step_count), CHECKPOINT_COUNT), *extra_steps):
        with ThreadPoolExecutor(len(sensors), initializer=torch.set_num_threads, initargs=(1,)) as executor:
            for step in steps:
                take_step(step, executor.map if is_threaded else map)
        yield PooledModel({sensor: values.copy() for sensor, values in results.items()}, list(fusions), label_counts)


def _can_use_threads(training_sets: Sequence[TrainingSet], weights: Mapping[str, FloatArray]) -> bool:
    """Return whether a thread for each encoder saves time and keeps the result: their passes draw no random number."""
    sources = (source for rows in training_sets for source in rows.sensors.values())
    is_large = sum(values.size for values in weights.values()) >= MIN_THREADED_PARAMETER_COUNT
    return is_large and all(source.get_encoder().is_plain_mlp and not source.has_pixel_noise for source in sources)
