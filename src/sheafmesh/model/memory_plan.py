"""Divides `compute.memory_limit_bytes` among what a node can size.

The processes, the encoders, one pass and heads on a few rows come first, and a node whose limit they exceed does not
start. The rest goes to concurrent and longer passes, to optional models and to the heads' further rows, and then in
fixed shares to the samples and the caches. With ample memory, each of those has its own default. journal/memory.md has
the measurements behind the estimates.
"""

import math
from typing import NamedTuple

from sheafmesh.config import NodeConfig
from sheafmesh.data.mapped_rows import MIN_ROW_BYTES
from sheafmesh.model.cost import MIN_CHUNK_ROWS
from sheafmesh.model.dense import is_plain_mlp
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.parameters import LIMITS, MEBIBYTE
from sheafmesh.model.prototype import Prototype
from sheafmesh.model.state_rank import choose_state_rank
from sheafmesh.tasks import get_tasks

PROCESS_BYTES = 380 * MEBIBYTE  # The three processes with their libraries' resident code, and the heads' fits.
PROCESS_OUTPUT_COUNT = 128  # The tasks' outputs that `PROCESS_BYTES` covers.
# For each further output: its coefficients in all models, records and programs, and each fitted row's temporary values.
OUTPUT_BYTES, OUTPUT_ROW_BYTES = 24 * 1024, 192
MIN_HEAD_ROW_COUNT = 256
HEAD_SHARE = 3 / 4  # Of the memory that the optional models leave.
# In copies of an encoder's weights: its log, its steps and its modules.
PLAIN_COPY_COUNT, DENSE_COPY_COUNT, FACTORED_COPY_COUNT = 12, 18, 9
# The same for a job beside the steps, for a frozen model, and for LOCAL.
CONCURRENT_COPY_COUNT, FROZEN_COPY_COUNT, LOCAL_COPY_COUNT = 3, 4, 12
# Of one pass's activations: the pass itself, a prediction's, and the heap that they fragment; a job beside the steps.
PASS_COPY_COUNT, CONCURRENT_PASS_COUNT = 2, 2
MIN_CHUNK_BYTES, MIN_DATA_BYTES = 24 * MEBIBYTE, 32 * MEBIBYTE
CHUNK_SHARE = 1 / 20  # Of the memory beyond the required.
MAX_SLOT_COUNT = 2
# Of the memory for data. A buffer of small rows is copied to drop some, and one of mapped rows is not.
BUFFER_SHARE, MAPPED_BUFFER_SHARE, PENDING_SHARE, REQUEST_LOG_SHARE = 1 / 5, 3 / 10, 9 / 20, 1 / 12
CACHE_SHARE = 1 / 30  # For each of two kinds of cached inputs, of all sensors.
# With less memory for data, a fragmented heap can exceed the limit. A module's passes need the heap for their speed.
COMPACT_HEAP_DATA_BYTES = 1024 * MEBIBYTE


class MemoryPlan(NamedTuple):
    """Upper bounds. Without a limit, none is below its default. `cache_bytes` is for each sensor and kind of cache.

    Only a pretrained encoder, which starts accurate, goes without a slot or without LOCAL in place of a weak log.
    """

    required_bytes: int = 0
    chunk_fraction: float = 1.0  # Of `chunk_activation_bytes`.
    buffer_bytes: float = math.inf
    buffer_row_count: float = math.inf  # Finite if the heads of many outputs cannot be fitted on all rows.
    pending_bytes: float = math.inf  # Of the samples that wait for a round.
    request_log_bytes: float = math.inf
    cache_bytes: float = math.inf
    slot_count: int = MAX_SLOT_COUNT
    allows_idle_local: bool = True
    allows_local_steps: bool = True
    has_exclusive_passes: bool = False  # The job and the local steps take turns (`pass_lock.py`).
    has_compact_heap: bool = False  # For `allocator.set_heap_block_limit`.


def plan_memory(config: NodeConfig) -> MemoryPlan:
    """Return the plan for `config`, whose limit may be too low for `required_bytes`."""
    if (limit_bytes := config.settings.compute.memory_limit_bytes) is None:
        return MemoryPlan()
    device = config.settings.compute.device
    prototypes = {sensor: get_prototype(config.fleet, sensor, device) for sensor in config.sensors}
    trained_bytes = sum(_count_copies(config, *item) * item[1].initial_weights.nbytes for item in prototypes.items())
    weight_bytes = sum(item.initial_weights.nbytes for item in prototypes.values())
    modules = [item for item in prototypes.values() if not is_plain_mlp(item.module, item.weight_map)]
    row_bytes = sum(item.cost.activation_bytes for item in prototypes.values() if item.device == "cpu")

    def estimate_pass_bytes(chunk_bytes: float) -> float:
        return max(min(chunk_bytes, LIMITS.step_row_range[1] * row_bytes), MIN_CHUNK_ROWS * row_bytes)

    output_count = max(_count_outputs(config) - PROCESS_OUTPUT_COUNT, 0)
    head_row_bytes = output_count * OUTPUT_ROW_BYTES
    head_bytes = output_count * OUTPUT_BYTES + MIN_HEAD_ROW_COUNT * head_row_bytes
    fixed_bytes = PROCESS_BYTES + trained_bytes + head_bytes + MIN_DATA_BYTES
    required_bytes = int(fixed_bytes + PASS_COPY_COUNT * estimate_pass_bytes(MIN_CHUNK_BYTES))
    chunk_bytes = max(CHUNK_SHARE * (limit_bytes - required_bytes), MIN_CHUNK_BYTES) if row_bytes else math.inf
    pass_bytes = estimate_pass_bytes(chunk_bytes := min(chunk_bytes, LIMITS.chunk_activation_bytes))
    spare_bytes = limit_bytes - fixed_bytes - PASS_COPY_COUNT * pass_bytes
    # One frozen model is not refused to other encoders, since a rollout or a lost fork would lower their score.
    is_pretrained = max(prototypes.values(), key=lambda item: len(item.initial_weights)).is_fine_tuned
    slot_bytes, local_bytes = FROZEN_COPY_COUNT * weight_bytes, LOCAL_COPY_COUNT * weight_bytes
    # The other options take at most half of what remains, so that a higher limit does not shrink the buffer by much.
    slot_count = int(spare_bytes // (2 * slot_bytes) if is_pretrained else max(spare_bytes // slot_bytes, 1))
    slot_count = min(max(slot_count, 0), MAX_SLOT_COUNT)
    spare_bytes -= slot_count * slot_bytes
    module_bytes = sum(item.initial_weights.nbytes for item in modules)
    concurrent_bytes = CONCURRENT_COPY_COUNT * module_bytes + CONCURRENT_PASS_COUNT * pass_bytes
    has_exclusive_passes = bool(modules) and spare_bytes < 2 * concurrent_bytes
    spare_bytes -= 0 if has_exclusive_passes else concurrent_bytes
    allows_idle_local = spare_bytes >= 2 * local_bytes
    spare_bytes -= local_bytes * allows_idle_local
    buffer_row_count, added_row_count = math.inf, LIMITS.head_row_range[1] - MIN_HEAD_ROW_COUNT
    if added_row_count * head_row_bytes > (max_added_bytes := HEAD_SHARE * max(spare_bytes, 0)):
        added_row_count = int(max_added_bytes // head_row_bytes)
        buffer_row_count = MIN_HEAD_ROW_COUNT + added_row_count
    data_bytes = MIN_DATA_BYTES + max(spare_bytes - added_row_count * head_row_bytes, 0)
    has_large_rows = any(math.prod(config.get_input_shape(sensor)) >= MIN_ROW_BYTES for sensor in config.sensors)
    return MemoryPlan(
        required_bytes,
        chunk_fraction=chunk_bytes / LIMITS.chunk_activation_bytes,
        buffer_bytes=(MAPPED_BUFFER_SHARE if has_large_rows else BUFFER_SHARE) * data_bytes,
        buffer_row_count=buffer_row_count,
        pending_bytes=PENDING_SHARE * data_bytes,
        request_log_bytes=REQUEST_LOG_SHARE * data_bytes,
        cache_bytes=CACHE_SHARE * data_bytes / len(config.sensors),
        slot_count=slot_count,
        allows_idle_local=allows_idle_local,
        allows_local_steps=allows_idle_local or not is_pretrained,
        has_exclusive_passes=has_exclusive_passes,
        has_compact_heap=not modules and data_bytes < COMPACT_HEAP_DATA_BYTES,
    )


def _count_outputs(config: NodeConfig) -> int:
    return sum(task.output_size for task in get_tasks(config).values())


def _count_copies(config: NodeConfig, sensor: str, prototype: Prototype) -> int:
    """The log of an inherited encoder is dense."""
    if is_plain_mlp(prototype.module, prototype.weight_map):
        return PLAIN_COPY_COUNT
    rank = choose_state_rank(config.fleet, sensor, prototype.weight_map.layout, prototype.initial_weights)
    return FACTORED_COPY_COUNT if rank and not prototype.is_inherited else DENSE_COPY_COUNT


def verify_memory(config: NodeConfig, source: str) -> None:
    """Raise `ValueError` if the encoders and the heads do not fit in the limit, which `source` names."""
    limit_bytes, required_bytes = config.settings.compute.memory_limit_bytes, plan_memory(config).required_bytes
    if limit_bytes is not None and limit_bytes < required_bytes:
        has_large_heads = (output_count := _count_outputs(config)) > PROCESS_OUTPUT_COUNT
        heads, remedy = (f" and heads with {output_count} outputs", " or outputs") if has_large_heads else ("", "")
        raise ValueError(
            f"training the encoders of {', '.join(config.sensors)}{heads} needs {math.ceil(required_bytes / MEBIBYTE)} "
            f"MiB of memory, but {source} is {limit_bytes // MEBIBYTE} MiB; "
            f"raise that limit, or train fewer parameters{remedy}"
        )
