"""Makes a user's factory build the same module in every process. Its constants are neither stored nor sent."""

import random
import threading
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from sheafmesh.config import NodeConfig
from sheafmesh.data.module_copy import copy_module
from sheafmesh.tasks.factory_names import resolve_factory
from sheafmesh.tasks.isolation import USER_ERRORS

_generator_lock = threading.RLock()
# By module: the states of the generators of PyTorch, NumPy and Python after its import.
_import_states: dict[str, tuple[Any, Any, Any]] = {}


@contextmanager
def seed_global_generators(seed_text: str) -> Iterator[None]:
    """Seed the generators of PyTorch, NumPy and Python for one thread at a time, and restore them afterwards."""
    seed = zlib.crc32(seed_text.encode())
    with _generator_lock, torch.random.fork_rng(devices=[]):
        numpy_state, python_state = np.random.get_state(), random.getstate()
        torch.default_generator.manual_seed(seed)
        np.random.seed(seed)
        random.seed(seed)
        try:
            yield
        finally:
            np.random.set_state(numpy_state)
            random.setstate(python_state)


def import_factory(name: str) -> Any:
    """Return the factory `name`. Its module draws from seeded generators."""
    with seed_global_generators("import"):
        factory = resolve_factory(name)
        states = torch.get_rng_state(), np.random.get_state(), random.getstate()
        _import_states.setdefault(name.partition(":")[0], states)
    return factory


def restore_import_seeds(name: str, includes_torch: bool = False) -> None:
    """Within `seed_global_generators`, continue from the seeds that the module of the factory `name` has set."""
    import_factory(name)
    torch_state, numpy_state, python_state = _import_states[name.partition(":")[0]]
    np.random.set_state(numpy_state)
    random.setstate(python_state)
    if includes_torch:
        torch.set_rng_state(torch_state)


def import_user_modules(config: NodeConfig) -> None:
    """Import the modules of the node's factories before `get_tasks` does, which has no PyTorch to seed.

    The encoders come first, so that their constants do not depend on the node's adapters and tasks. Building a factory
    reports its errors.
    """
    fleet = config.fleet
    names = [fleet.encoders[sensor].factory for sensor in sorted(config.sensors)]
    names += [adapter.factory for adapter in config.adapters.values()]
    names += [fleet.tasks[task].factory or task for task in config.tasks]
    for name in names:
        if ":" in name:
            with suppress(*USER_ERRORS):
                import_factory(name)


def verify_equal_builds(first: nn.Module, second: nn.Module, example: Tensor) -> None:
    """Raise `ValueError` if two results of one factory differ on random inputs like `example`."""
    outputs = []
    for module in (first, second):
        with seed_global_generators("probe"), torch.no_grad():
            try:
                outputs.append(copy_module(module)(torch.rand_like(example)))
            except USER_ERRORS:  # A module may refuse random values as implausible.
                return
    if not torch.allclose(outputs[0], outputs[1], 1e-4, 1e-4, equal_nan=True):
        raise ValueError("it builds another module in each call; seed the generator of its random constants")
