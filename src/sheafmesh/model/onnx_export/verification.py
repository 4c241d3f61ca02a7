"""Compares a converted model's answers in ONNX Runtime with PyTorch's.

The conversion can be silently wrong: it drops the program's guards on sizes, and ONNX leaves the treatment of NaN to
the runtime. So the probes have missing values, and the sizes on each side of a guard.
"""

import math
from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise
from typing import Any

import numpy as np
import onnxruntime
import torch
from torch import Tensor

from sheafmesh.config import VARIABLE_LENGTH
from sheafmesh.model.export import TracedModel, draw_readings, evaluate_guard
from sheafmesh.model.network import NodeModel
from sheafmesh.tasks.isolation import USER_ERRORS

# Relative to the greatest output of a task, or to 1.
TOLERANCE = 1e-3
HALF_PRECISION_TOLERANCE = 2e-2
PT2_ADVICE = "export a .pt2 file instead"
_ROW_COUNT = 8
# Guards are evaluated at these row counts and lengths.
_SIZES = (*range(1, 130), *(2**exponent + offset for exponent in range(8, 17) for offset in (0, 1)))
_MAX_BOUNDARY_COUNT = 4  # A guard on a remainder has one at every size.
_MAX_PROBE_VALUE_COUNT = 2**24
_FATAL_LOG_SEVERITY = 4

Probe = tuple[str, dict[str, Tensor]]


@torch.no_grad()
def verify_answers(content: bytes, traced: TracedModel, module: NodeModel, probes: Iterable[Probe]) -> None:
    """Raise `ValueError` unless the ONNX model in `content` has the outputs of `module` wherever that has any."""
    options = onnxruntime.SessionOptions()
    options.log_severity_level, options.intra_op_num_threads = _FATAL_LOG_SEVERITY, torch.get_num_threads()
    try:
        session = onnxruntime.InferenceSession(content, options, providers=["CPUExecutionProvider"])
    except Exception as error:  # ONNX Runtime's exceptions have no other common base.
        raise ValueError(f"ONNX Runtime cannot load the model: {error!s:.300}; {PT2_ADVICE}") from error
    tolerance = HALF_PRECISION_TOLERANCE if _has_half_precision(traced) else TOLERANCE
    for description, inputs in probes:
        try:
            expected = module(inputs)
        except USER_ERRORS:  # The node has no answer either.
            continue
        try:
            actual = session.run(list(expected), {sensor: values.numpy() for sensor, values in inputs.items()})
        except Exception as error:
            raise ValueError(f"ONNX Runtime fails for {description}: {error!s:.300}; {PT2_ADVICE}") from error
        for (task, expected_values), actual_values in zip(expected.items(), actual, strict=True):
            if _is_close(actual_values, expected_values.numpy(), tolerance):
                continue
            if not _is_close(module(inputs)[task].numpy(), expected_values.numpy(), tolerance):
                raise ValueError(f"the outputs of {task} are random, so a conversion cannot be checked; {PT2_ADVICE}")
            raise ValueError(
                f"ONNX Runtime's outputs of {task} differ from the node's by more than {tolerance:g} "
                f"for {description}; {PT2_ADVICE}"
            )


def _is_close(actual: np.ndarray, expected: np.ndarray, tolerance: float) -> bool:
    scale = np.abs(expected).max(initial=1, where=np.isfinite(expected))
    return actual.shape == expected.shape and np.allclose(actual, expected, 0, tolerance * scale, equal_nan=True)


def _has_half_precision(traced: TracedModel) -> bool:
    graphs = (item.graph for item in traced.program.graph_module.modules() if isinstance(item, torch.fx.GraphModule))
    dtypes = {getattr(node.meta.get("val"), "dtype", None) for graph in graphs for node in graph.nodes}
    return not dtypes.isdisjoint((torch.float16, torch.bfloat16))


def draw_probes(traced: TracedModel, module: NodeModel) -> Iterator[Probe]:
    """Yield inputs with their descriptions. Call it before the conversion, which may fix the program's symbols."""
    stages = dict(zip(module.sensors, module.stages, strict=True))

    def draw_inputs(row_count: int, lengths: Mapping[str, int]) -> dict[str, Tensor]:
        shapes = _get_input_shapes(traced, row_count, lengths)
        if row_count > _ROW_COUNT and sum(map(math.prod, shapes.values())) > _MAX_PROBE_VALUE_COUNT:
            raise ValueError(f"the model branches at {row_count} rows, which are too many to check; {PT2_ADVICE}")
        return {name: draw_readings(shapes[name], stages.get(name)).to(x.dtype) for name, x in traced.example.items()}

    yield "readings of zeros", traced.example
    for row_count in sorted({1, _ROW_COUNT, *_find_guard_boundaries(traced, None)}):
        yield f"{row_count} rows", draw_inputs(row_count, {})
    for sensor, example in traced.example.items():
        if example.is_floating_point():
            inputs = draw_inputs(_ROW_COUNT, {})
            rows = inputs[sensor].view(_ROW_COUNT, -1)
            rows[0] = rows[1, 0] = rows[2, -1] = rows[3, rows.shape[1] // 2] = torch.nan
            rows[4, 0], rows[5] = torch.inf, 0
            yield f"missing values of {sensor}", inputs
        if traced.shapes[sensor][0] == VARIABLE_LENGTH:
            for length in sorted({0, 1, 2 * example.shape[1] + 1, *_find_guard_boundaries(traced, sensor)}):
                yield f"readings of {sensor} with length {length}", draw_inputs(2, {sensor: length})


def _get_input_shapes(traced: TracedModel, row_count: int, lengths: Mapping[str, int]) -> dict[str, tuple[int, ...]]:
    return {name: (row_count, lengths.get(name, x.shape[1]), *x.shape[2:]) for name, x in traced.example.items()}


def get_size_symbol(traced: TracedModel, sensor: str, axis: int) -> Any:
    """Return the SymPy expression of a variable axis of the sensor's input. It is a number once a pass has fixed it."""
    program = traced.program
    placeholders = [node for node in program.graph.nodes if node.name in program.graph_signature.user_inputs]
    return placeholders[list(traced.shapes).index(sensor)].meta["val"].shape[axis].node.expr


def _find_guard_boundaries(traced: TracedModel, sensor: str | None) -> set[int]:
    """Return the first lengths of `sensor`, or else row counts, between which the program starts or ends to apply."""
    program = traced.program
    symbol = get_size_symbol(traced, sensor, 1) if sensor else get_size_symbol(traced, next(iter(traced.shapes)), 0)
    value_range = program.range_constraints[symbol]

    def is_accepted(size: int) -> bool:
        shapes = _get_input_shapes(traced, 2, {sensor: size}) if sensor else _get_input_shapes(traced, size, {})
        inputs = {name: torch.empty(shape, device="meta") for name, shape in shapes.items()}
        is_in_range = bool(value_range.lower <= size <= value_range.upper)
        return is_in_range and all(evaluate_guard(code, inputs) for code in program._guards_code)

    flags = {size: is_accepted(size) for size in _SIZES}
    boundaries = [pair for pair in pairwise(_SIZES) if flags[pair[0]] != flags[pair[1]]]
    return {size for pair in boundaries[:_MAX_BOUNDARY_COUNT] for size in pair}
