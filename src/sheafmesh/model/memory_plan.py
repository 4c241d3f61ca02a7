"""Divides `compute.memory_limit_bytes` among what a node can size.

The processes, the encoders and their passes come first, and a node whose limit they exceed does not start. The rest
goes to longer passes and optional models, and then in fixed shares to the samples and the caches. With ample memory,
each of those has its own default. journal/memory.md has the measurements behind the estimates.
"""

import math
from typing import NamedTuple

from sheafmesh.config import NodeConfig
from sheafmesh.model.cost import MIN_CHUNK_ROWS
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.parameters import LIMITS, MEBIBYTE

PROCESS_BYTES = 400 * MEBIBYTE  # The three processes with their libraries' resident code, and the heads' fits.
# In copies of the encoders' weights: the log, the steps and the modules; a frozen model; an idle LOCAL.
TRAINED_COPY_COUNT, FROZEN_COPY_COUNT, LOCAL_COPY_COUNT = 12, 4, 12
# Of one pass's activations: a step's two passes, the job's embeddings, their inputs, and the heap that they fragment.
PASS_COPY_COUNT = 6
MIN_CHUNK_BYTES, MIN_DATA_BYTES = 24 * MEBIBYTE, 32 * MEBIBYTE
CHUNK_SHARE = 1 / 14  # Of the memory beyond the required.
MAX_SLOT_COUNT = 2
# Of the memory for data. The buffer is copied to drop rows, and a frozen model may still hold a third copy.
BUFFER_SHARE = 1 / 5
# Each of the samples that wait for a round, the request log, and two kinds of cached inputs of all sensors.
QUEUE_SHARE = 1 / 10


class MemoryPlan(NamedTuple):
    """Upper bounds. Without a limit, none is below its default. `cache_bytes` is for each sensor and kind of cache."""

    required_bytes: int = 0
    chunk_fraction: float = 1.0  # Of `chunk_activation_bytes`.
    buffer_bytes: float = math.inf
    queue_bytes: float = math.inf
    cache_bytes: float = math.inf
    slot_count: int = MAX_SLOT_COUNT
    allows_idle_local: bool = True


def plan_memory(config: NodeConfig) -> MemoryPlan:
    """Return the plan for `config`, whose limit may be too low for `required_bytes`."""
    if (limit_bytes := config.settings.compute.memory_limit_bytes) is None:
        return MemoryPlan()
    device = config.settings.compute.device
    prototypes = [get_prototype(config.fleet, sensor, device) for sensor in config.sensors]
    weight_bytes = sum(item.initial_weights.nbytes for item in prototypes)
    row_bytes = sum(item.cost.activation_bytes for item in prototypes if item.device == "cpu")

    def estimate_bytes(chunk_bytes: float) -> float:
        pass_bytes = max(min(chunk_bytes, LIMITS.step_row_range[1] * row_bytes), MIN_CHUNK_ROWS * row_bytes)
        return PROCESS_BYTES + TRAINED_COPY_COUNT * weight_bytes + PASS_COPY_COUNT * pass_bytes + MIN_DATA_BYTES

    required_bytes = int(estimate_bytes(MIN_CHUNK_BYTES))
    chunk_bytes = max(CHUNK_SHARE * (limit_bytes - required_bytes), MIN_CHUNK_BYTES) if row_bytes else math.inf
    chunk_bytes = min(chunk_bytes, LIMITS.chunk_activation_bytes)
    # One frozen model is never refused, since a rollout or a lost fork would otherwise lower the score.
    spare_bytes = limit_bytes - estimate_bytes(chunk_bytes)
    slot_bytes = MAX_SLOT_COUNT * FROZEN_COPY_COUNT * weight_bytes
    has_all_slots = spare_bytes >= slot_bytes
    spare_bytes -= slot_bytes if has_all_slots else FROZEN_COPY_COUNT * weight_bytes
    allows_idle_local = spare_bytes >= 2 * LOCAL_COPY_COUNT * weight_bytes  # The data keeps at least half.
    spare_bytes -= allows_idle_local * LOCAL_COPY_COUNT * weight_bytes
    data_bytes = MIN_DATA_BYTES + max(spare_bytes, 0)
    return MemoryPlan(
        required_bytes,
        chunk_fraction=chunk_bytes / LIMITS.chunk_activation_bytes,
        buffer_bytes=BUFFER_SHARE * data_bytes,
        queue_bytes=QUEUE_SHARE * data_bytes,
        cache_bytes=QUEUE_SHARE * data_bytes / len(config.sensors),
        slot_count=MAX_SLOT_COUNT if has_all_slots else 1,
        allows_idle_local=allows_idle_local,
    )


def verify_memory(config: NodeConfig, source: str) -> None:
    """Raise `ValueError` if the encoders do not fit in the limit, which `source` names."""
    limit_bytes, required_bytes = config.settings.compute.memory_limit_bytes, plan_memory(config).required_bytes
    if limit_bytes is not None and limit_bytes < required_bytes:
        raise ValueError(
            f"training the encoders of {', '.join(config.sensors)} needs {math.ceil(required_bytes / MEBIBYTE)} MiB of "
            f"memory, but {source} is {limit_bytes // MEBIBYTE} MiB; "
            "raise that limit, or train fewer parameters"
        )
