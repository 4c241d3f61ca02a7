"""Splits a forward pass into a constant part, whose results can be cached, and the rest.

The split is found by experiment, so it needs no particular module structure and survives any control flow:

1. A call of a submodule is constant if its result is the same in training mode with other weights.
2. The readings, and each tensor that a constant call returns, are features, unless the rest of the pass does not
   use their values, and a placeholder does as well.
3. The module resumes from the features by running as usual, while the constant calls return features or placeholders.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.utils._pytree import TreeSpec, tree_flatten, tree_unflatten

from sheafmesh.data.module_copy import get_layer
from sheafmesh.data.tensors import DependencyTracker, PythonReadObserver

Call = tuple[str, int]  # A submodule's name, and the number of its earlier calls in the pass.
Recording = dict[Call, tuple[list[Any], TreeSpec]]
_INPUT: Call = ("", 0)


class _Kind(Enum):
    """What stands for a tensor when the pass resumes, from the cheapest on."""

    NO_ROWS = auto()
    NAN = auto()  # For a tensor of which the module reads the row count.
    FEATURE = auto()


class _Leaf(NamedTuple):
    """A tensor in a call's result, whose first axis has `shape[0]` elements per row of readings."""

    shape: tuple[int, ...]
    dtype: torch.dtype
    kind: _Kind = _Kind.FEATURE


class _RecordingCompleteError(Exception):
    """Ends a forward pass after its last constant call."""


@dataclass(frozen=True)
class FrozenSplit:
    """The constant calls of a module, in order. Each result is a tree of `_Leaf` and of values that are no tensors."""

    results: Mapping[Call, tuple[list[Any], TreeSpec]]

    def compute_features(self, module: nn.Module, inputs: Tensor) -> Tensor:
        """Run the constant part of `module`, and return (rows, features) values."""
        recording = record_calls(module, {name for name, _ in self.results}, inputs, self._list_feature_calls())
        return torch.cat(self.select_features(recording, len(inputs)), dim=1)

    def select_features(self, recording: Recording, row_count: int) -> list[Tensor]:
        """Return each feature of `recording` as a (rows, values) matrix."""
        return [
            value.reshape(row_count, -1).float()
            for call in self._list_feature_calls()
            for leaf, value in zip(self.results[call][0], recording[call][0], strict=True)
            if _is_feature(leaf)
        ]

    def resume_pass(self, module: nn.Module, features: Tensor) -> Tensor:
        """Return the outputs of `module` from the result of `compute_features`."""
        offset = 0

        def restore_leaf(leaf: Any) -> Any:
            nonlocal offset
            if not isinstance(leaf, _Leaf):
                return leaf
            shape = (len(features) * leaf.shape[0], *leaf.shape[1:])
            if leaf.kind is _Kind.NO_ROWS:
                return features.new_empty(0, *shape[1:], dtype=leaf.dtype)
            if leaf.kind is _Kind.NAN:
                return torch.tensor(torch.nan).to(features.device, leaf.dtype).expand(shape)
            start, offset = offset, offset + torch.Size(leaf.shape).numel()
            return features[:, start:offset].to(leaf.dtype, copy=True).reshape(shape)

        results = {
            call: tree_unflatten(map(restore_leaf, leaves), tree) for call, (leaves, tree) in self.results.items()
        }
        return _run_with_results(module, results)

    def _list_feature_calls(self) -> list[Call]:
        return [call for call, (leaves, _) in self.results.items() if any(_is_feature(leaf) for leaf in leaves)]


def record_calls(
    module: nn.Module, names: Collection[str], inputs: Tensor, calls: Collection[Call] | None = None
) -> Recording:
    """Return the results of the outermost calls of the named submodules. Given `calls`, stop once those are known."""
    recording: Recording = {}

    def record_call(call: Call, run: Callable[[], Any]) -> Any:
        result = run()
        if calls is None or call in calls:
            leaves, tree = tree_flatten(result)
            recording[call] = list(map(_clone_leaf, leaves)), tree
            if calls is not None and len(recording) == len(calls):
                raise _RecordingCompleteError
        return result

    with torch.no_grad(), _intercept_calls(module, names, record_call), contextlib.suppress(_RecordingCompleteError):
        module(record_call(_INPUT, inputs.clone))
    return recording


def find_split(module: nn.Module, inputs: Tensor, first: Recording, second: Recording) -> FrozenSplit | None:
    """Return the split from two recordings of `inputs` under other weights and modes, or None if nothing is constant.

    `module` must be in evaluation mode.
    """
    results = {
        call: ([_describe_leaf(value, len(inputs)) for value in values], tree)
        for call, (values, tree) in first.items()
        if call in second and _is_constant_result(values, second[call][0], len(inputs))
    }
    if len(results) == 1:
        return None
    with torch.no_grad():
        expected = module(inputs.clone())
    split = FrozenSplit(results)
    for call, (leaves, _) in results.items():
        for index, leaf in enumerate(leaves):
            if not isinstance(leaf, _Leaf) or _is_used(module, {key: first[key] for key in results}, call, index):
                continue
            for kind in _Kind:
                if kind is _Kind.NAN and not leaf.dtype.is_floating_point:
                    continue
                leaves[index] = leaf._replace(kind=kind)
                if _is_result_equal(split, module, split.select_features(first, len(inputs)), expected):
                    break
    return split


def verify_split(split: FrozenSplit, module: nn.Module, inputs: Tensor) -> bool:
    """Return whether features of other `inputs` than the split was found on can be reordered and reused by row."""
    try:
        with torch.no_grad():
            features, expected = split.compute_features(module, inputs), module(inputs[1:].flip(0))
            module(inputs.clone())  # A resumed pass must not rely on what a hook has kept from the last one.
    except Exception:  # The module is the user's code.
        return False
    return _is_result_equal(split, module, [features[1:].flip(0)], expected)


def has_fixed_shapes(split: FrozenSplit, module: nn.Module, inputs: Tensor) -> bool:
    """Return whether zero padding in `inputs` leaves the features' shapes unchanged. A module may skip the padding."""
    names, padded = {name for name, _ in split.results}, inputs.clone()
    padded[1, padded.shape[1] // 2 :] = 0

    def list_shapes(rows: Tensor) -> list[torch.Size]:
        return [features.shape for features in split.select_features(record_calls(module, names, rows), 1)]

    try:
        return list_shapes(inputs) == list_shapes(padded)
    except Exception:  # The module is the user's code.
        return False


def _run_with_results(module: nn.Module, results: Mapping[Call, Any]) -> Tensor:
    names = {name for name, _ in results}
    with _intercept_calls(module, names, lambda call, run: results[call] if call in results else run()):
        outputs: Tensor = module(results[_INPUT])
    return outputs


def _is_used(module: nn.Module, recording: Recording, call: Call, index: int) -> bool:
    """Return whether a recorded tensor affects the outputs other than through the recorded calls.

    Equal outputs cannot show that: a mask may be all true for the probe and for a placeholder.
    """
    copies = {key: [_clone_leaf(leaf) for leaf in leaves] for key, (leaves, _) in recording.items()}
    results = {key: tree_unflatten(copies[key], tree) for key, (_, tree) in recording.items()}
    tracker = DependencyTracker(copies[call][index])
    try:
        with torch.no_grad(), tracker, PythonReadObserver(tracker):
            outputs = _run_with_results(module, results)
    except Exception:  # The module is the user's code, and may need a side effect of a recorded call.
        return True
    return tracker.may_affect(outputs)


def _clone_leaf(leaf: Any) -> Any:
    return leaf.clone() if isinstance(leaf, Tensor) else leaf


def _is_result_equal(split: FrozenSplit, module: nn.Module, features: list[Tensor], expected: Tensor) -> bool:
    try:
        with torch.no_grad():
            outputs = split.resume_pass(module, torch.cat(features, dim=1))
        return bool((outputs - expected).abs().max() <= 1e-4 * expected.abs().max())
    except Exception:  # The module is the user's code, and may refuse a placeholder.
        return False


def _is_feature(leaf: Any) -> bool:
    return isinstance(leaf, _Leaf) and leaf.kind is _Kind.FEATURE


def _describe_leaf(value: Any, row_count: int) -> Any:
    return _Leaf((len(value) // row_count, *value.shape[1:]), value.dtype) if isinstance(value, Tensor) else value


def _is_constant_result(values: list[Any], other_values: list[Any], row_count: int) -> bool:
    return len(values) == len(other_values) and all(
        value.ndim > 0 and len(value) % row_count == 0 and not value.is_complex() and torch.equal(value, other)
        if isinstance(value, Tensor)
        else value is other
        for value, other in zip(values, other_values, strict=True)
    )


@contextlib.contextmanager
def _intercept_calls(
    module: nn.Module, names: Collection[str], handler: Callable[[Call, Callable[[], Any]], Any]
) -> Iterator[None]:
    """Pass each outermost call of the named submodules to `handler`, with the function that would run it."""
    call_counts: Counter[str] = Counter()
    is_nested = False

    def run_call(name: str, forward: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
        nonlocal is_nested
        if is_nested:
            return forward(*arguments, **keywords)
        call_counts[name] += 1
        is_nested = True
        try:
            return handler((name, call_counts[name] - 1), partial(forward, *arguments, **keywords))
        finally:
            is_nested = False

    with contextlib.ExitStack() as stack:
        for name in filter(None, names):
            layer = get_layer(module, name)
            attributes = vars(layer)
            if "forward" in attributes:
                stack.callback(attributes.__setitem__, "forward", attributes["forward"])
            else:
                stack.callback(attributes.pop, "forward")
            attributes["forward"] = partial(run_call, name, layer.forward)
        yield
