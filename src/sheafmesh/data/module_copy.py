"""Copies a user's module, so that each thread and each set of weights has an instance of its own.

Calling the factory again would not do: it may draw random constants, download weights or return a cached module.
"""

import copy
import copyreg
import gc
import weakref
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from operator import attrgetter
from types import CellType, FunctionType
from typing import Any

from torch import Tensor, nn

_CONTAINER_TYPES = (dict, list, tuple, set, nn.Module)
_PICKLE_PROTOCOL = 4


def copy_module(module: nn.Module) -> nn.Module:
    """Return a copy whose parameters share the memory of the original's. Replace their `data`; never write to it.

    Unlike `copy.deepcopy`, it rebinds lambdas and hooks to the copy, and accepts tensors with a `grad_fn`.
    """
    memo: dict[int, Any] = {}
    functions: list[FunctionType] = []
    references: dict[int, _LayerReference] = {}
    cells: dict[int, CellType] = {}
    for value in (values := list(_list_reachable_values(module))):
        if isinstance(value, nn.Parameter):
            if not nn.parameter.is_lazy(value):
                memo[id(value)] = nn.Parameter(value.data, value.requires_grad)
        elif isinstance(value, Tensor):
            if not value.is_leaf:
                memo[id(value)] = value.detach().clone()
        elif isinstance(value, FunctionType):
            functions.append(value)
            closure = tuple(cells.setdefault(id(cell), CellType()) for cell in value.__closure__ or ())
            memo[id(value)] = FunctionType(value.__code__, value.__globals__, value.__name__, None, closure)
        elif isinstance(value, weakref.ref):
            if isinstance(layer := value(), nn.Module):
                memo[id(value)] = references[id(layer)] = references.get(id(layer)) or _LayerReference(layer)
        elif type(value) is OrderedDict and not value:  # Empty hook tables take most of a generic copy's time.
            memo[id(value)] = OrderedDict()
        elif not _is_copyable(value):
            memo[id(value)] = value
    for layer in module.modules():
        if type(layer).train is not nn.Module.train:  # It may merge weights in place, as a LoRA layer does.
            memo |= {id(item): copy.deepcopy(item) for item in layer.parameters()}
    memo[id(memo)] = values  # The key under which `deepcopy` keeps originals alive.
    result = copy.deepcopy(module, memo)
    for key, reference in references.items():
        reference.layer = memo.get(key, reference.layer)
    for parameter in result.parameters():
        if not parameter.is_leaf:  # TorchScript clones its parameters, which records a gradient function.
            parameter.detach_().requires_grad_()
    for function in functions:
        for name in ("__defaults__", "__kwdefaults__", "__dict__"):
            setattr(memo[id(function)], name, copy.deepcopy(getattr(function, name), memo))
        for cell in function.__closure__ or ():
            with suppress(ValueError):  # The cell is empty.
                cells[id(cell)].cell_contents = copy.deepcopy(cell.cell_contents, memo)
    return result


@dataclass
class _LayerReference:
    """Replaces a weak reference, which `deepcopy` would leave pointing at the original."""

    layer: nn.Module

    def __call__(self) -> nn.Module:
        return self.layer


def get_layer(module: nn.Module, name: str) -> nn.Module:
    """Return `module.get_submodule(name)`, which a TorchScript module does not support."""
    layer: nn.Module = attrgetter(name)(module) if name else module
    return layer


def _list_reachable_values(module: nn.Module) -> Iterator[object]:
    """Yield each object that `module` refers to, also through the variables of nested functions and lambdas."""
    pending: list[object] = [module]
    visited_ids: set[int] = set()
    while pending:
        if id(value := pending.pop()) in visited_ids or isinstance(value, str | int | float | type | None):
            continue
        visited_ids.add(id(value))
        if isinstance(value, FunctionType):
            if "<" not in value.__code__.co_qualname:  # A global function may be compared by identity.
                continue
            pending += [value.__defaults__, value.__kwdefaults__, vars(value)]
            pending += gc.get_referents(*value.__closure__ or ())
        elif isinstance(value, _CONTAINER_TYPES):
            pending += gc.get_referents(value)
        elif _is_copyable(value):
            pending += _list_state(value) or ()
        yield value


def _list_state(value: object) -> list[object] | None:
    """Return the parts from which `deepcopy` builds a copy, such as a logger's name, or None if it cannot build one."""
    try:
        # An object with options as attributes may raise `KeyError` here, as it would in `deepcopy`.
        if getattr(value, "__deepcopy__", None) or isinstance(
            value, (*_CONTAINER_TYPES, type, FunctionType, weakref.ref)
        ):
            return []
        reduce_value = copyreg.dispatch_table.get(type(value))
        parts = reduce_value(value) if reduce_value else value.__reduce_ex__(_PICKLE_PROTOCOL)
    except Exception:  # The class is the user's choice.
        return None
    return [] if isinstance(parts, str) else list(parts[1:3])


def _is_copyable(value: object) -> bool:
    """Return False for a Python module, a lock, an open file and the like, and for its owner. Copies share those."""
    if (state := _list_state(value)) is None:
        return False
    return all(_list_state(item) is not None for part in state if isinstance(part, dict) for item in part.values())
