"""Divides `compute.memory_limit_bytes` among what a node can size.

The processes, the encoders and their passes come first, and a node whose limit they exceed does not start. The rest
goes to optional models, and then in fixed shares to the samples and the caches. With ample memory, each of those has
its own default. journal/memory.md has the measurements behind the estimates.
"""

import math
from typing import NamedTuple

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.parameters import LIMITS, MEBIBYTE

PROCESS_BYTES = 400 * MEBIBYTE  # The three processes with their libraries' resident code, and the heads' fits.
# In copies of the encoders' weights: the log, the steps and the modules; a frozen model; an idle LOCAL.
TRAINED_COPY_COUNT, FROZEN_COPY_COUNT, LOCAL_COPY_COUNT = 12, 4, 12
CONCURRENT_PASS_COUNT = 3  # A step's forward and backward passes, and the job's embeddings.
MIN_DATA_BYTES = 32 * MEBIBYTE
MAX_SLOT_COUNT = 2
# Of the memory for data. The buffer is copied to drop rows, and a frozen model may still hold a third copy.
BUFFER_SHARE = 1 / 5
# Each of the samples that wait for a round, the request log, and two kinds of cached inputs of all sensors.
QUEUE_SHARE = 1 / 10


class MemoryPlan(NamedTuple):
    """Upper bounds, which are infinite without a limit. `cache_bytes` is for each sensor and kind of cache."""

    required_bytes: int = 0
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
    pass_bytes = min(LIMITS.chunk_activation_bytes, LIMITS.step_row_range[1] * row_bytes)
    model_bytes = TRAINED_COPY_COUNT * weight_bytes + CONCURRENT_PASS_COUNT * pass_bytes
    required_bytes = int(PROCESS_BYTES + model_bytes + MIN_DATA_BYTES)
    # One frozen model is never refused, since a rollout or a lost fork would otherwise lower the score.
    spare_bytes, slot_bytes = limit_bytes - required_bytes, MAX_SLOT_COUNT * FROZEN_COPY_COUNT * weight_bytes
    has_all_slots = spare_bytes >= slot_bytes
    spare_bytes -= slot_bytes if has_all_slots else FROZEN_COPY_COUNT * weight_bytes
    allows_idle_local = spare_bytes >= 2 * LOCAL_COPY_COUNT * weight_bytes  # The data keeps at least half.
    spare_bytes -= allows_idle_local * LOCAL_COPY_COUNT * weight_bytes
    data_bytes = MIN_DATA_BYTES + max(spare_bytes, 0)
    return MemoryPlan(
        required_bytes,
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
