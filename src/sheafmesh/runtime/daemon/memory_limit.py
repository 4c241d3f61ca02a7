"""Gives a starting node the memory limit of its cgroup or its machine, unless its settings have one."""

import logging
import math
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec.structs import replace

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.model.memory_plan import plan_memory, verify_memory
from sheafmesh.model.parameters import MEBIBYTE
from sheafmesh.runtime.daemon.cpu_quota import iterate_cgroups

logger = logging.getLogger(__name__)


def read_cgroup_memory_limit(root: Path = Path("/")) -> float:
    """Return the bytes that the process's cgroup and its ancestors allow, or infinity."""
    limits = [math.inf]
    for directory, is_unified in iterate_cgroups(root):
        with suppress(OSError, ValueError):  # Without a limit, the text is "max".
            limits.append(int((directory / ("memory.max" if is_unified else "memory.limit_in_bytes")).read_text()))
    return min(limits)


def apply_memory_limit(config: NodeConfig) -> NodeConfig:
    """Return `config` with a memory limit, and a buffer that fits in it. Raise `InputError` if the model does not."""
    settings, source = config.settings, "compute.memory_limit_bytes"
    if settings.compute.memory_limit_bytes is None:
        limits = (
            (psutil.virtual_memory().total, "the machine's memory"),
            (read_cgroup_memory_limit(), "its cgroup's limit"),
        )
        limit_bytes, source = min(limits)
        settings = replace(settings, compute=replace(settings.compute, memory_limit_bytes=int(limit_bytes)))
        config = replace(config, settings=settings)
    try:
        verify_memory(config, source)
    except ValueError as error:  # Also that of an encoder which cannot be built.
        raise InputError(f"node {config.id}: {error}") from error
    if (plan := plan_memory(config)).buffer_row_count < math.inf:
        message = "node %s trains on up to %d samples, so that the heads of its tasks stay within %s"
        logger.info(message, config.id, plan.buffer_row_count, source)
    if (buffer_bytes := plan.buffer_bytes) >= settings.storage.buffer_limit_bytes:
        return config
    logger.info(
        "node %s trains on up to %d MiB of samples, to stay within %s", config.id, buffer_bytes / MEBIBYTE, source
    )
    storage = replace(settings.storage, buffer_limit_bytes=int(buffer_bytes))
    return replace(config, settings=replace(settings, storage=storage))
