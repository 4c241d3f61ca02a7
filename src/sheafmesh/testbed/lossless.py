"""Central training with the mesh's own optimizer: local steps and low-rank entries, with no noise, loss or delay.

On small fleets it beats AdamW, because the low rank regularises (journal/references.md).
"""

from collections.abc import Iterator, Sequence

import numpy as np
import torch

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.model.fitting import create_initial_fusion, load_sensor_rows
from sheafmesh.model.reservoir import RequestReservoir
from sheafmesh.model.rows import TrainingSet
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.model.steps import LocalOptimizer, scale_step_count
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync.lossless import LosslessLog
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.testbed.pooled import PooledModel

CHECKPOINT_ROUNDS = (10, 20, 30, 45, 60)
ENTRY_BUDGET_FRACTION = 1 / 24


def train_lossless(configs: Sequence[NodeConfig], batches: Sequence[SampleBatch], seed: int) -> Iterator[PooledModel]:
    """Train on each node's batch, and yield the model of each of `CHECKPOINT_ROUNDS` for the caller to validate."""
    rng, fleet = np.random.default_rng(seed), configs[0].fleet
    torch.default_generator.manual_seed(seed)
    label_counts = {
        sensor: sum(len(batch) for config, batch in zip(configs, batches, strict=True) if sensor in config.sensors)
        for sensor in sorted({sensor for config in configs for sensor in config.sensors})
    }
    logs = {
        sensor: LosslessLog(
            get_encoder_layout(fleet, sensor),
            create_initial_weights(fleet, sensor),
            ENTRY_BUDGET_FRACTION * fleet.budget_bytes,
        )
        for sensor in label_counts
    }
    fusions = [create_initial_fusion(config) for config in configs]
    optimizers = [LocalOptimizer(rng, RequestReservoir(config)) for config in configs]
    training_sets = {
        index: TrainingSet(config, load_sensor_rows(config, batch), batch.labels, np.arange(len(batch)))
        for index, (config, batch) in enumerate(zip(configs, batches, strict=True))
        if len(batch)
    }
    for round_number in range(1, CHECKPOINT_ROUNDS[-1] + 1):
        updates: dict[str, dict[int, EncoderUpdate]] = {}
        for index, samples in training_sets.items():
            optimizer, own_logs = optimizers[index], {sensor: logs[sensor] for sensor in samples.sensors}
            step_count = max(compute_step_plan(log.progress).local_step_count for log in own_logs.values())
            weights = {sensor: log.replica.weights for sensor, log in own_logs.items()}
            optimizer.start_round(weights, fusions[index], samples, scale_step_count(step_count, len(samples.indices)))
            while optimizer.take_step() is not None:
                fusions[index] = optimizer.fusion
            for sensor, delta in optimizer.take_deltas().items():
                updates.setdefault(sensor, {})[index] = EncoderUpdate(delta, len(samples.indices))
        for sensor, sensor_updates in updates.items():
            logs[sensor].append_entry(sensor_updates)
        if round_number in CHECKPOINT_ROUNDS:
            encoders = {sensor: log.replica.served_weights for sensor, log in logs.items()}
            yield PooledModel(encoders, list(fusions), label_counts)
