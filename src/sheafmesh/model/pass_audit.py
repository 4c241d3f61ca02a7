"""Finds what a recording would store as a constant, although it differs between passes.

Such a value has left PyTorch's operators, as it may in TorchScript, or comes from a random generator, a clock or
state outside PyTorch.
"""

import gc
import os
import random
import sys
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache, partial
from inspect import getattr_static
from types import (
    BuiltinFunctionType,
    FrameType,
    MappingProxyType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any, NoReturn

import numpy as np
from torch import ScriptFunction, ScriptMethod, Tensor, jit, nn
from torch.overrides import TorchFunctionMode

from sheafmesh.data.tensors import get_address

# These hand a tensor's memory to other code without an operator.
_EXPORT_METHODS = frozenset(
    {"numpy", "tolist", "data_ptr", "const_data_ptr", "storage", "untyped_storage", "apply_", "map_", "map2_"}
    | {"__array__", "__dlpack__", "__deepcopy__", "__reduce_ex__"}
)
# A caller such as `torch.FloatTensor(list)` hides their operators from the recorder.
_CONVERSION_METHODS = frozenset(
    {"item", "__bool__", "__complex__", "__float__", "__format__", "__index__", "__int__", "__repr__"}
)
# These read the tensors in a sequence without an operator. So does an index that contains a sequence.
_CONSTRUCTORS = frozenset({"tensor", "as_tensor", "asarray", "new", "new_tensor", "sparse_coo_tensor"})
_INDEX_METHODS = frozenset({"__getitem__", "__setitem__"})
# These read the values of their second argument without an operator.
_SPLIT_PARAMETERS = {"tensor_split": "tensor_indices_or_sections", "_pad_packed_sequence": "batch_sizes"}
_TRUSTED_PACKAGES = frozenset({"torch", "numpy", "sheafmesh", *sys.stdlib_module_names})
_NONDETERMINISTIC_MODULES = frozenset({"random", "numpy.random", "secrets", "uuid", "time", "datetime"})
_GENERATOR_TYPES = (random.Random, np.random.Generator, np.random.RandomState, np.random.BitGenerator)
_SCRIPT_TYPES = (ScriptFunction, ScriptMethod, jit.ScriptModule)


class PassAudit(TorchFunctionMode):
    """`refusals` has each reason for which one pass cannot be repeated, even if a user's code caught its exception.

    The recorder fills the two dictionaries by address, and `weights_by_id` with the copy of each tensor of the module.
    """

    def __init__(self) -> None:
        super().__init__()
        self.refusals: list[str] = []
        self.input_dependent: dict[int, Tensor] = {}
        self.weight_dependent: dict[int, Tensor] = {}
        self.weights_by_id: dict[int, Tensor] = {}
        self._import_depth = 0
        self._global_states: dict[FrameType, list[object]] = {}  # At the start of each running function of a user.

    def refuse_pass(self, reason: str) -> NoReturn:
        """Note `reason`, and raise it as a `ValueError`."""
        self.refusals.append(reason)
        raise ValueError(reason)

    @contextmanager
    def observe_pass(self) -> Iterator[None]:
        """Observe the current thread, and raise `ValueError` at the end if `refusals` has an entry."""
        previous_profiler = sys.getprofile()
        sys.setprofile(self._inspect_frame)
        try:
            with self:
                yield
        finally:
            sys.setprofile(previous_profiler if callable(previous_profiler) else None)
            if self.refusals:  # TorchScript replaces the exception of `refuse_pass` with one without the reason.
                raise ValueError(self.refusals[0])

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = func.__name__, kwargs or {}
        if name in _CONSTRUCTORS:
            read = [item for item in (*args, *kwargs.values()) if isinstance(item, Sequence)]
        elif name in _INDEX_METHODS:
            indices = args[1] if isinstance(args[1], tuple) else args[1:2]
            read = [item for item in indices if isinstance(item, Sequence)]
        elif name in _SPLIT_PARAMETERS:
            read = [*args[1:2], kwargs.get(_SPLIT_PARAMETERS[name])]
        else:
            read = args[:1] if name in _CONVERSION_METHODS else []
        if name in _EXPORT_METHODS or self._has_variable(read):
            self.refuse_pass(f"{name} reads without an operator, and may select a code path by the inputs' values")
        return func(*args, **kwargs)

    def _has_variable(self, value: Any) -> bool:
        if isinstance(value, Tensor):
            address = get_address(self.weights_by_id.get(id(value), value))
            return address in self.input_dependent or address in self.weight_dependent
        return isinstance(value, Sequence) and not isinstance(value, str) and any(map(self._has_variable, value))

    def _inspect_frame(self, frame: FrameType, event: str, callee: object) -> None:
        """Inspect each function of a user when it returns, so that its local variables are set."""
        if frame.f_code.co_name == "_find_and_load":
            self._import_depth += (event == "call") - (event == "return")
        elif self._import_depth:
            return
        elif event == "c_call" and isinstance(getattr(callee, "__self__", None), random.Random):
            self.refusals.append(f"{frame.f_code.co_qualname} calls a random generator")
        elif event in ("call", "return") and not is_trusted_module(frame.f_globals.get("__name__", "")):
            names = frame.f_code.co_names
            state = list_state(list(map(frame.f_globals.get, names)), names)
            if event == "call":
                self._global_states[frame] = state
                return
            roots = [*frame.f_locals.values(), *map(frame.f_globals.get, names)]
            objects, name = _list_reachable_objects(roots, names), frame.f_code.co_qualname
            if any(map(_is_nondeterministic, objects)):
                self.refusals.append(f"{name} refers to a random generator or a clock")
            if any(isinstance(value, _SCRIPT_TYPES) for value in objects):
                self.refusals.append(f"{name} refers to TorchScript, which may read values without an operator")
            if not is_same_state(self._global_states.pop(frame, state), state):
                self.refusals.append(f"{name} changes a global variable, which outlives the pass")


@cache
def is_trusted_module(module_name: str) -> bool:
    """Return whether the module is not a user's."""
    return module_name.partition(".")[0] in _TRUSTED_PACKAGES


def list_state(roots: list[Any], names: Sequence[str] = ()) -> list[object]:
    """Return what `roots` hold through containers and a user's objects. Of a module or a class, only `names` count."""
    state: list[object] = []
    visited_ids: set[int] = set()
    while roots:
        value = roots.pop()
        state.append(value.tobytes() if isinstance(value, np.ndarray) else value)
        if id(value) in visited_ids:
            continue
        visited_ids.add(id(value))
        roots += _list_container_items(value)
        if isinstance(value, ModuleType | type):
            if not is_trusted_module(value.__module__ if isinstance(value, type) else value.__name__):
                roots += map(vars(value).get, names)
        elif isinstance(value, SimpleNamespace) or not is_trusted_module(type(value).__module__):
            roots += getattr(value, "__dict__", {}).values()
    return state


def is_same_state(first: list[object], second: list[object]) -> bool:
    """Compare two results of `list_state`."""
    return len(first) == len(second) and all(
        old is new or (isinstance(old, bytes) and isinstance(new, bytes) and old == new)
        for old, new in zip(first, second, strict=True)
    )


def _list_container_items(value: object) -> list[Any]:
    """Return the values in a built-in container, or an empty list for any other object."""
    if isinstance(value, dict | MappingProxyType):
        return list(value.values())
    return list(value) if isinstance(value, list | tuple | deque | set | frozenset) else []


def _get_attribute(owner: object, name: str) -> object:
    """Return the attribute or None. No property runs."""
    value = getattr_static(owner, name, None)
    if isinstance(value, MemberDescriptorType) and isinstance(owner, value.__objclass__):
        with suppress(AttributeError):  # The slot is empty.
            return value.__get__(owner)
    return value.__func__ if isinstance(value, staticmethod) else value


def _list_reachable_objects(roots: list[Any], names: Sequence[str]) -> list[Any]:
    """Return `roots`, and all that their items and their attributes among `names` lead to."""
    objects: dict[int, Any] = {}
    while roots:
        if id(value := roots.pop()) in objects or isinstance(value, Tensor | int | float | str | None):
            continue
        objects[id(value)] = value
        roots += [_get_attribute(value, name) for name in names] + _list_container_items(value)
        if isinstance(value, MethodType | BuiltinFunctionType):
            roots.append(value.__self__)
        elif isinstance(value, nn.Module):
            roots += value.children()
        elif isinstance(value, partial):
            roots += [value.func, value.args, value.keywords]
        elif isinstance(value, Iterator):
            roots += gc.get_referents(value)
    return list(objects.values())


def _is_nondeterministic(value: object) -> bool:
    module_name = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", None)
    is_in_module = ".".join(str(module_name).split(".")[:2]) in _NONDETERMINISTIC_MODULES
    return is_in_module or isinstance(value, _GENERATOR_TYPES) or value is os.urandom
