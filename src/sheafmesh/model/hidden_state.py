"""A probe that refuses an encoder whose training changes state that no node would store or share.

A node keeps only trainable parameters and shared buffers. So a copy of the module that has trained, and then got its
declared state back, must compute what an untouched copy does. A counter may matter only after many batches, so the
probe also tries each at later values.
"""

from collections import deque
from collections.abc import Collection
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn

from sheafmesh.data.factories import seed_global_generators
from sheafmesh.model.declarations import has_changed
from sheafmesh.model.manifest import DeclarationError, get_state_tensors
from sheafmesh.model.prototype import Prototype, copy_for_training, separate_frozen_parameters
from sheafmesh.model.spectral import list_spectral_vectors
from sheafmesh.tasks.isolation import USER_ERRORS

_PASS_COUNT = 3
_COUNTER_FACTORS = (1, 30, 1000, 10**6)  # On a counter's change in `_PASS_COUNT` passes.
_WEIGHT_FACTOR = 3.0  # A constraint on the weights may hold for their initial values.
_BASE_ATTRIBUTES = frozenset(vars(nn.Module()))


@torch.no_grad()
def verify_hidden_state(prototype: Prototype, declared_names: Collection[str], example: Tensor) -> None:
    """Raise `DeclarationError` if a counter, an attribute or a write to a parameter affects the encoder's outputs."""
    exempt_names = {*declared_names, *list_spectral_vectors(prototype.module)}
    counter_names = {
        name
        for name, storage in prototype.buffers.items()
        if storage == "reset" and name not in exempt_names and not name.endswith("num_batches_tracked")
    }
    message = None
    with suppress(*USER_ERRORS):  # A module may refuse these weights. The local steps report other failures.
        message = _find_fault(prototype, (), example)
        if counter_names and not message:
            message = _find_fault(prototype, counter_names, example)
    if message:
        raise DeclarationError(message)


def _find_fault(prototype: Prototype, counter_names: Collection[str], example: Tensor) -> str | None:
    (untouched := _create_copy(prototype)).eval()  # An override of `train` may return None.
    expected_evaluation = _run_pass(untouched, example)
    for factor in _COUNTER_FACTORS:
        module, changed_names = _create_trained_copy(prototype, counter_names, example, factor)
        if not changed_names and factor > 1:
            return None
        module.eval()
        is_different = _differs(_run_pass(module, example), expected_evaluation)
        if not is_different and (counters := [name for name in changed_names if name in counter_names]):
            # Only these start anew in each pass. The thread that trains keeps an attribute, as PyTorch would.
            is_different = _affects_training(prototype, counters, get_state_tensors(module), example)
        if is_different:
            return _describe_fault(prototype, changed_names, counter_names)
    return None


def _create_copy(prototype: Prototype) -> nn.Module:
    separate_frozen_parameters(module := copy_for_training(prototype.module, prototype.frozen_layers))
    for parameter in module.parameters():
        parameter.data = parameter.data * (_WEIGHT_FACTOR if parameter.requires_grad else 1)
    return module


def _create_trained_copy(
    prototype: Prototype, counter_names: Collection[str], example: Tensor, factor: int
) -> tuple[nn.Module, list[str]]:
    """Return a copy with its declared state restored, and the names of its other values that training has changed."""
    module = _create_copy(prototype)
    initial = {name: _copy_value(value) for name, value in _list_values(module).items()}
    for index in range(_PASS_COUNT):
        _run_pass(module, example * (1 + index))
    changed_names = []
    for name, value in _list_values(module).items():
        old = initial.get(name)
        if name in prototype.buffers and name not in counter_names:
            value.data = old
        elif _is_changed(value, old):
            changed_names.append(name)
            _advance_counter(module, name, value, old, factor)
    return module, changed_names


def _advance_counter(module: nn.Module, name: str, value: Any, old: Any, factor: int) -> None:
    """Multiply the change of a number, or of an integer tensor, by `factor`."""
    if type(value) in (int, float) and type(old) in (int, float):
        layer, _, attribute = name.rpartition(".")
        vars(dict(module.named_modules())[layer])[attribute] = old + factor * (value - old)
    elif isinstance(old, Tensor) and isinstance(value, Tensor) and value.dtype in (torch.int32, torch.int64):
        value.data = old + factor * (value - old) if value.shape == old.shape else value


def _affects_training(prototype: Prototype, names: Collection[str], state: dict[str, Tensor], example: Tensor) -> bool:
    module = _create_copy(prototype)
    for name, tensor in get_state_tensors(module).items():
        tensor.data = state[name].clone() if name in names else tensor.data
    return _differs(_run_pass(module, example), _run_pass(_create_copy(prototype), example))


def _list_values(module: nn.Module) -> dict[str, Any]:
    """Return the parameters, the buffers and the other attributes of all layers, by name."""
    attributes = {
        f"{path}.{name}".removeprefix("."): value
        for path, layer in module.named_modules()
        for name, value in vars(layer).items()
        if name not in _BASE_ATTRIBUTES
    }
    return attributes | dict(module.named_parameters()) | dict(module.named_buffers())


def _copy_value(value: Any) -> Any:
    if isinstance(value, Tensor):
        return value.detach().clone()
    return value.copy() if isinstance(value, list | dict | set | deque) else value


def _is_changed(value: Any, old: Any) -> bool:
    if isinstance(value, Tensor) and isinstance(old, Tensor):
        return has_changed(value, old)
    if isinstance(value, list | dict | set | deque) and type(old) is type(value):
        return len(value) != len(old)
    return value != old if isinstance(value, int | float) else value is not old


def _run_pass(module: nn.Module, example: Tensor) -> Tensor:
    with seed_global_generators("hidden state"):
        outputs: Tensor = module(example.clone())
    return outputs.clone()


def _differs(actual: Tensor, expected: Tensor) -> bool:
    tolerance = 1e-4 * float(expected.nan_to_num(0, 0, 0).abs().max())
    return not torch.allclose(actual, expected, 0, tolerance, equal_nan=True)


def _describe_fault(prototype: Prototype, changed_names: Collection[str], counter_names: Collection[str]) -> str:
    parameter_names = dict(prototype.module.named_parameters()).keys()
    if names := [name for name in changed_names if name in counter_names]:
        table = ", ".join(f'"{name}" = "reset"' for name in names)
        return (
            f"buffers: training changes {', '.join(names)}, on which the outputs depend, and nodes cannot share "
            'integers; use a floating-point buffer and declare it "shared", or declare '
            f"buffers = {{ {table} }} to start every pass from the initial value"
        )
    if names := [name for name in changed_names if name in parameter_names]:
        return (
            f"factory: a training pass overwrites the trainable {', '.join(names):.200}, which nodes change only by "
            "gradients; apply a constraint in evaluation mode too, or set requires_grad=False and declare it in buffers"
        )
    return (
        f"factory: training changes {', '.join(changed_names) or 'an attribute':.200}, on which the outputs in "
        "evaluation mode depend; nodes store no attributes, so use register_buffer and declare it in buffers"
    )
