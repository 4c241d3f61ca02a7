"""Runs a user's task so that an exception or a value that is not finite costs only the rows that cause it."""

import logging
import math
from collections.abc import Callable
from copy import deepcopy
from functools import partial
from operator import index
from statistics import mode
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import SCORE_METRIC, Calibration, Metrics, Task
from sheafmesh.tasks.drift.protocols import LabelExperts, Rotations
from sheafmesh.tasks.isolation import USER_ERRORS, describe_error, isolate_failures
from sheafmesh.tasks.stalk import LabelCode, LabelStalk, Matrix

if TYPE_CHECKING:
    from torch import Tensor

ResultT = TypeVar("ResultT")
Shape = tuple[int | None, ...]  # None matches any size.

# The square of a larger target would overflow float32 in a sum over rows.
MAX_TARGET_MAGNITUDE = 1e12
# This many single rows give the number of targets. Metrics that fail on each fail on all, so no bisection follows.
PROBE_ROW_COUNT = 16

_logger = logging.getLogger(__name__)
_logged_hooks: set[tuple[str, type[Task], str]] = set()


class GuardedTask(Task):
    """A failed row has NaN targets or predictions, and no part in the metrics. Another failed hook has its default.

    Only `convert_labels` raises an exception, which is a `ValueError`. Each hook's first failure is logged.
    """

    def __init__(self, name: str, task: Task) -> None:
        self.output_size, self.output_name = index(task.output_size), task.output_name
        self.depends_on_antenna = bool(task.depends_on_antenna)
        self._name, self._task, self._label_size = name, task, index(task.label_size)

    @property
    def task_type(self) -> type[Task]:
        """The user's class."""
        return type(self._task)

    def get_attributes(self) -> dict[str, Any]:
        """Return a shallow copy of the attributes of the user's object."""
        return dict(vars(self._task))

    @property
    def label_size(self) -> int:
        return self._label_size

    def convert_labels(self, array: NDArray[Any]) -> FloatArray:
        try:
            return _convert_result(self._task.convert_labels(array.copy()))
        except ValueError:
            raise
        except USER_ERRORS as error:
            raise ValueError(f"convert_labels raised {describe_error(error)}") from error

    def compute_targets(self, labels: FloatArray) -> FloatArray:
        def count_targets(row: NDArray[np.intp]) -> int:
            return _apply_to_rows(self._task.compute_targets, labels, row).size

        probe_rows = _select_probe_rows(np.arange(len(labels)))
        sizes = [self.call_hook("compute_targets", partial(count_targets, row), 0) for row in probe_rows]
        target_size = mode([size for size in sizes if size] or [self.output_size])
        targets = self._compute_padded_targets(labels, target_size)
        if targets is None:
            targets = self._map_rows("compute_targets", self._task.compute_targets, labels, target_size)
        if (is_too_large := np.abs(targets) > MAX_TARGET_MAGNITUDE).any():
            self._log_failure("compute_targets", f"a target is {targets[is_too_large][0]}")
            targets[is_too_large] = np.nan
        return targets

    def _compute_padded_targets(self, labels: FloatArray, row_size: int) -> FloatArray | None:
        """Return the joint targets of the rows that raise nothing, if they only pad a single row's `row_size` values.

        An encoding such as `one_hot` without `num_classes` has as many columns as its labels need.
        """
        log_failure = partial(self._log_row_failure, "compute_targets", labels)
        compute_part = partial(_apply_to_rows, self._task.compute_targets, labels)
        with np.errstate(all="ignore"):
            if not (parts := list(isolate_failures(compute_part, np.arange(len(labels)), log_failure))):
                return np.full((len(labels), row_size), np.nan, np.float32)
        rows, values = np.concatenate([part_rows for part_rows, _ in parts]), parts[0][1]
        if len(parts) > 1 or len(rows) == row_size:
            rows = np.append(rows, rows[:1]) if len(rows) == row_size else rows  # A square result may be transposed.
            values = self.call_hook("compute_targets", partial(compute_part, rows), values)
        if values.ndim != 2 or len(values) != len(rows) or values.shape[1] < max(row_size, 1):
            return None
        if np.count_nonzero(values != values.min(), axis=1).max() > row_size:
            return None
        targets = np.full((len(labels), values.shape[1]), np.nan, np.float32)
        targets[rows] = values
        return targets

    def convert_tensor(self, outputs: "Tensor") -> "Tensor":
        """Return the user's `convert_outputs` without the isolation of rows, which cannot be traced or recorded."""
        return self._task.convert_outputs(outputs).float().reshape(outputs.shape[0], self.output_size)

    def convert_outputs(self, outputs: "Tensor") -> "Tensor":
        import torch

        if torch.compiler.is_compiling() or torch.jit.is_tracing():  # type: ignore[attr-defined,no-untyped-call]
            return self.convert_tensor(outputs)

        def convert_rows(rows: FloatArray) -> Any:
            return self._task.convert_outputs(torch.from_numpy(rows))

        return torch.from_numpy(
            self._map_rows("convert_outputs", convert_rows, outputs.detach().numpy(), self.output_size)
        )

    def compute_metrics(self, predictions: FloatArray, labels: FloatArray) -> Metrics:
        def score_rows(rows: NDArray[np.intp]) -> Metrics:
            result = self._task.compute_metrics(predictions[rows], labels[rows])
            metrics = {str(name): float(value) for name, value in result.items()}
            _check_finite(metrics.get(SCORE_METRIC, 0))
            return {name: value for name, value in metrics.items() if math.isfinite(value)}

        def try_rows(rows: NDArray[np.intp]) -> Metrics | None:
            return self.call_hook("compute_metrics", lambda: score_rows(rows), None) if len(rows) else None

        rows = np.flatnonzero(np.isfinite(predictions).all(axis=1))
        if (metrics := try_rows(rows)) is not None:
            return metrics
        if all(try_rows(row) is None for row in _select_probe_rows(rows)):
            return {}
        with np.errstate(all="ignore"):
            parts = [part for part, _ in isolate_failures(score_rows, rows, lambda *_: None)]
        return try_rows(np.concatenate([rows[:0], *parts])) or {}

    def count_scored_rows(self, predictions: FloatArray, labels: FloatArray) -> int:
        return self._call_optional("count_scored_rows", lambda count: max(int(count), 0), predictions, labels)

    def calibrate_outputs(self, held_out_outputs: FloatArray, labels: FloatArray) -> Calibration:
        check = partial(_check_finite, shape=held_out_outputs.shape[1:])
        return self._call_optional("calibrate_outputs", lambda x: Calibration(*map(check, x)), held_out_outputs, labels)

    def find_labelled_outputs(self, labels: FloatArray) -> NDArray[np.bool_]:
        def check(mask: Any) -> NDArray[np.bool_]:
            return _check_finite(mask, labels.shape).astype(np.bool_)

        return self._call_optional("find_labelled_outputs", check, labels)

    def smooth_targets(self, targets: FloatArray) -> FloatArray:
        return self._call_optional("smooth_targets", partial(_check_finite, shape=targets.shape), targets)

    def get_feature_scales(self, embedding_size: int) -> FloatArray:
        check = partial(_check_finite, shape=(embedding_size,))
        return self._call_optional("get_feature_scales", check, embedding_size)

    def estimate_rotations(
        self, features: FloatArray, labels: FloatArray, periods: NDArray[np.intp], first_rows: NDArray[np.intp]
    ) -> Rotations | None:
        def check(rotations: Rotations | None) -> Rotations | None:
            if rotations is not None:
                _check_finite(rotations.list_shifts(), first_rows.shape)
                _check_finite(np.nan_to_num(rotations.align_labels(labels.copy(), periods)), labels.shape)
            return rotations

        return self._call_optional("estimate_rotations", check, features, labels, periods, first_rows)

    def create_experts(self, labels: FloatArray) -> LabelExperts | None:
        def check(experts: LabelExperts | None) -> LabelExperts | None:
            if experts is not None:
                targets = np.nan_to_num(self.compute_targets(labels[:PROBE_ROW_COUNT]))
                _check_finite(experts.compute_gains(targets, targets)[np.arange(len(targets))])
                _check_finite(experts.shift_targets(targets, experts.number_runs(targets)), targets.shape)
            return experts

        return self._call_optional("create_experts", check, labels)

    def create_label_stalk(self) -> LabelStalk | None:
        stalk = self.call_hook("create_label_stalk", self._task.create_label_stalk, None)
        return None if stalk is None else _GuardedStalk(self, stalk)

    def call_hook(self, hook: str, function: Callable[[], ResultT], default: ResultT) -> ResultT:
        """Return the result of `function`, which calls the user's `hook`, or `default` if it raises an exception."""
        try:
            with np.errstate(all="ignore"):
                return function()
        except USER_ERRORS as error:
            self._log_failure(hook, describe_error(error))
            return default

    def _call_optional(self, hook: str, check: Callable[[Any], ResultT], *arguments: Any) -> ResultT:
        """Return `check` of the user's result for copies of `arguments`, or else the result of the default hook."""
        copies = deepcopy(arguments)
        default: ResultT = getattr(Task, hook)(self, *arguments)
        return self.call_hook(hook, lambda: check(getattr(self._task, hook)(*copies)), default)

    def _map_rows(self, hook: str, function: Callable[[FloatArray], Any], values: FloatArray, size: int) -> FloatArray:
        """Return `function` of the rows of `values`, with NaN for each row that does not give `size` values."""

        def map_part(rows: NDArray[np.intp]) -> FloatArray:
            if len(rows) == size > 1:  # The shape would not reveal a transposed result.
                return np.concatenate([map_part(row) for row in rows[:, None]])
            result = _apply_to_rows(function, values, rows)
            if len(rows) > 1 and result.shape[:1] != rows.shape:
                raise ValueError(f"its result has shape {result.shape}, expected {(len(rows), size)}")
            return result.reshape(len(rows), size)

        log_failure = partial(self._log_row_failure, hook, values)
        results = np.full((len(values), size), np.nan, np.float32)
        with np.errstate(all="ignore"):
            for rows, part in isolate_failures(map_part, np.arange(len(values)), log_failure):
                results[rows] = part
        return results

    def _log_row_failure(self, hook: str, values: FloatArray, rows: NDArray[np.intp], reason: str) -> None:
        self._log_failure(hook, f"{reason}, for the row {values[rows[0]].tolist()!s:.80}")

    def _log_failure(self, hook: str, reason: str) -> None:
        if (key := (self._name, type(self._task), hook)) not in _logged_hooks:
            _logged_hooks.add(key)
            _logger.error("task %s: %s failed, and is skipped wherever it does: %s", self._name, hook, reason)


class _GuardedStalk:
    """A failed method returns what it would for labels that have nothing to share."""

    def __init__(self, task: GuardedTask, stalk: LabelStalk) -> None:
        self._task, self._stalk = task, stalk

    def align_section(self, received: Matrix, section: Matrix | None) -> Matrix | None:
        shape = (None, None) if section is None else section.shape
        return self._compute_matrix("align_section", shape, received, section)

    def compute_contribution(self, labels: FloatArray) -> Matrix | None:
        return self._compute_matrix("compute_contribution", (None, None), labels)

    def compute_harmonics(self, labels: FloatArray, count: int) -> Matrix | None:
        return self._compute_matrix("compute_harmonics", (self._count_targets(labels), None), labels, count)

    def encode_labels(self, labels: FloatArray, section: Matrix | None) -> list[LabelCode]:
        def encode() -> list[LabelCode]:
            shape = (self._count_targets(labels),)
            return [
                LabelCode(
                    _check_matrix(codes, (len(labels),)),
                    _check_matrix(centres, shape),
                    np.broadcast_to(_convert_result(log_weights, np.float64), shape).copy(),
                )
                for codes, centres, log_weights in self._stalk.encode_labels(*deepcopy((labels, section)))
            ]

        return self._task.call_hook("encode_labels", encode, [])

    def _count_targets(self, labels: FloatArray) -> int:
        return int(self._task.compute_targets(labels[_select_probe_rows(np.arange(len(labels)))[:, 0]]).shape[1])

    def _compute_matrix(self, hook: str, shape: Shape, *arguments: object) -> Matrix | None:
        def compute() -> Matrix | None:
            matrix = getattr(self._stalk, hook)(*deepcopy(arguments))
            return None if matrix is None else _check_matrix(matrix, shape)

        return self._task.call_hook(hook, compute, None)


def _select_probe_rows(rows: NDArray[np.intp]) -> NDArray[np.intp]:
    """Return evenly spaced `rows`, each as an array of one."""
    return rows[:: max(len(rows) // PROBE_ROW_COUNT, 1), None]


def _convert_result(values: Any, dtype: type[np.floating[Any]] = np.float32) -> NDArray[Any]:
    """Return a hook's array, tensor or list as a new array."""
    return np.array(values.detach().double().numpy() if hasattr(values, "detach") else values, dtype)


def _apply_to_rows(function: Callable[[FloatArray], Any], values: FloatArray, rows: NDArray[np.intp]) -> FloatArray:
    """Return `function` of `values[rows]`. A single row that fails is passed twice, as `squeeze()` removes its axis."""
    try:
        return _convert_result(function(values[rows]))
    except USER_ERRORS:
        if len(rows) > 1:
            raise
        return np.split(_convert_result(function(values[rows.repeat(2)])), 2)[0]


def _check_matrix(values: Any, shape: Shape) -> Matrix:
    """Return `values` as float64. Raise `ValueError` unless they are finite and have `shape`."""
    _check_finite(matrix := _convert_result(values, np.float64))
    if matrix.ndim != len(shape) or any(
        size not in (None, actual) for size, actual in zip(shape, matrix.shape, strict=True)
    ):
        raise ValueError(f"its result has shape {matrix.shape}, expected {shape}")
    return matrix


def _check_finite(values: Any, shape: tuple[int, ...] | None = None) -> FloatArray:
    """Return `values` as float32, broadcast to `shape`. Raise `ValueError` if one is not finite."""
    array = _convert_result(values)
    if not np.isfinite(array).all():
        raise ValueError(f"its result contains {array[~np.isfinite(array)][0]}")
    return array if shape is None else np.broadcast_to(array, shape).copy()
