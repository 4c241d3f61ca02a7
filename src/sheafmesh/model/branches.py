"""Traces user code that branches on a tensor's values: the graph computes every path, and selects one result."""

import re
from collections.abc import Callable
from typing import Any
from unittest import mock

import torch
from torch import Tensor
from torch.fx.experimental.proxy_tensor import get_proxy_mode
from torch.fx.experimental.symbolic_shapes import free_unbacked_symbols
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map, tree_map_only

MAX_PATH_COUNT = 32
_LOOKUP_PATTERN = re.compile("[gs]etitem|embedding|gather|index|one_hot|put|scatter|take")


def trace_branches(function: Callable[..., Any], *arguments: Any) -> Any:
    """Return the tensors of `function(*arguments)`. A path that raises becomes an assertion in the graph."""
    pending_prefixes: list[list[bool]] = [[]]
    results, errors = [], []
    for prefix in pending_prefixes:
        path = _Path(prefix)
        try:
            result = path.call_function(function, arguments)
            results.append((path.is_taken, result))
        except Exception as error:  # `function` runs the user's code.
            errors.append(error)
            torch._assert_async(~path.is_taken, f"{type(error).__name__}: {error}"[:200])
        pending_prefixes += ([*path.choices[:index], True] for index in range(len(prefix), len(path.choices)))
        if len(pending_prefixes) > MAX_PATH_COUNT:
            raise ValueError(f"branches on values give more than {MAX_PATH_COUNT} paths")
    if not results:
        raise errors[0]
    _, merged = results.pop()
    for is_taken, result in results:
        merged = tree_map(lambda new, old, mask=is_taken: None if new is None else new.where(mask, old), result, merged)
    return merged


class _Path(TorchFunctionMode):
    """Answers the conditions with `prefix`, and then with False. `is_taken` is whether all those answers are right."""

    def __init__(self, prefix: list[bool]) -> None:
        super().__init__()
        self._prefix = iter(prefix)
        self.choices: list[bool] = []
        self.is_taken = torch.ones((), dtype=torch.bool)

    def call_function(self, function: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        evaluate_symbol = torch.SymBool.__bool__

        def evaluate_condition(condition: torch.SymBool) -> bool:
            # It is no branch if an operator checks its own sizes, or if it does not depend on the result of `item`.
            if get_proxy_mode() is None or not free_unbacked_symbols(condition):
                return bool(evaluate_symbol(condition))  # type: ignore[no-untyped-call]
            return self._choose_branch(torch.ops.aten.scalar_tensor(condition, dtype=torch.bool))

        # The tracer does not unwind its stack of modules after an exception.
        proxy_mode = get_proxy_mode()
        assert proxy_mode is not None
        with (
            self,
            mock.patch.object(torch.SymBool, "__bool__", evaluate_condition),
            mock.patch.dict(proxy_mode.tracer.module_stack),
        ):
            return function(*arguments)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if self.choices and _LOOKUP_PATTERN.search(getattr(func, "__name__", "")):
            # An operator that writes needs its destination itself. Only these take indices as their first argument.
            start = int(not func.__name__.startswith(("embedding", "one_hot")))
            operands, kwargs = tree_map_only(Tensor, self._mask_indices, (args[start:], kwargs))
            args = (*args[:start], *operands)
        if func in (torch.equal, Tensor.equal):
            return args[0].shape == args[1].shape and self._choose_branch((args[0] == args[1]).all())
        if func in (torch.allclose, Tensor.allclose):
            return self._choose_branch(torch.isclose(*args, **(kwargs or {})).all())
        return self._choose_branch(args[0]) if func is Tensor.__bool__ else func(*args, **(kwargs or {}))

    def _mask_indices(self, tensor: Tensor) -> Tensor:
        """Return zeros for integers unless the path is taken, since a condition may have guarded their range."""
        return tensor * self.is_taken if tensor.dtype in (torch.int32, torch.int64) else tensor

    def _choose_branch(self, condition: Tensor) -> bool:
        if len(self.choices) >= MAX_PATH_COUNT:
            raise ValueError(f"a path has more than {MAX_PATH_COUNT} conditions")
        self.choices.append(choice := next(self._prefix, False))
        self.is_taken = self.is_taken & (condition.reshape(()).bool() == choice)
        return choice
