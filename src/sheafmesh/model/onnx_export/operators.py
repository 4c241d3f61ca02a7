"""Replaces the operators that ONNX lacks, or to which ONNX Runtime gives another meaning than PyTorch."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import onnx_ir as ir
import torch
from torch import Tensor

aten = torch.ops.aten


def replace_operators(program: torch.export.ExportedProgram) -> torch.export.ExportedProgram:
    """Return an equivalent program that the converter can translate. A failed assertion gives NaN outputs there."""
    _convert_assertions(program)
    decomposed: torch.export.ExportedProgram = program.run_decompositions(_DECOMPOSITIONS)
    return decomposed


def widen_bfloat16(model: ir.Model) -> None:
    """Compute in float32 in place of bfloat16, for which ONNX Runtime has few kernels."""
    values = [value for graph in model.graphs() for value in (*graph.inputs, *graph.initializers.values())]
    for node in model.graph.all_nodes():
        values += node.outputs
        for name, attribute in list(node.attributes.items()):
            if name in ("to", "dtype") and attribute.value == ir.DataType.BFLOAT16:
                node.attributes[name] = ir.AttrInt64(name, ir.DataType.FLOAT)
            elif attribute.type == ir.AttributeType.TENSOR and attribute.value.dtype == ir.DataType.BFLOAT16:
                node.attributes[name] = ir.AttrTensor(name, ir.tensor(attribute.value.numpy().astype(np.float32)))
    for value in values:
        if value.const_value is not None and value.const_value.dtype == ir.DataType.BFLOAT16:
            value.const_value = ir.tensor(value.const_value.numpy().astype(np.float32), name=value.name)
        if value.dtype == ir.DataType.BFLOAT16:
            value.dtype = ir.DataType.FLOAT


def _convert_assertions(program: torch.export.ExportedProgram) -> None:
    """They stand for the paths on which an encoder raises. ONNX has none, so the converter would drop them."""
    graph = program.graph_module.graph
    assertions = graph.find_nodes(op="call_function", target=aten._assert_async.msg)
    output = graph.output_node()
    for assertion in assertions:
        with graph.inserting_before(output):
            for result in list(output.all_input_nodes):
                masked = graph.call_function(aten.where.ScalarOther, (assertion.args[0], result, torch.nan))
                masked.meta = dict(result.meta)
                output.replace_input_with(result, masked)
                program.graph_signature.replace_all_uses(result.name, masked.name)
        graph.erase_node(assertion)
    program.graph_module.recompile()


def _copy_sign(magnitudes: Tensor, signs: Tensor) -> Tensor:
    """ONNX cannot read a sign bit. The reciprocal gives that of a zero."""
    return torch.where((signs < 0) | (signs.reciprocal() < 0), -magnitudes.abs(), magnitudes.abs())


def _propagate_nan(reduce_values: Callable[..., Any]) -> Callable[..., Any]:
    """Whether ONNX Runtime's ReduceMax and ReduceMin return a NaN depends on its index. A NaN marks a missing value."""

    def reduce_with_nan(values: Tensor, axes: Sequence[int] = (), keepdim: bool = False) -> Any:
        if not values.is_floating_point():
            return NotImplemented
        axes = sorted(axis % values.ndim for axis in axes) or list(range(values.ndim))
        result = values
        for axis in reversed(axes):
            result = reduce_values(result, axis, keepdim).values
        return result.masked_fill(values.isnan().any(axes, keepdim), torch.nan)

    return reduce_with_nan


def _compute_distances(first: Tensor, second: Tensor, p: float = 2.0, compute_mode: int | None = None) -> Tensor:
    distances: Tensor = torch.linalg.vector_norm(first.unsqueeze(-2) - second.unsqueeze(-3), p, dim=-1)
    return distances


def _compute_attention(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attn_mask: Tensor | None = None,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    scale: float | None = None,
    enable_gqa: bool = False,
) -> Tensor:
    """PyTorch gives zeros to a query whose keys are all masked. The converter's softmax gives NaN, or the mean."""
    if enable_gqa:
        key, value = (item.repeat_interleave(query.shape[-3] // item.shape[-3], -3) for item in (key, value))
    scores = query @ key.transpose(-2, -1) * (query.shape[-1] ** -0.5 if scale is None else scale)
    if is_causal:
        attn_mask = torch.arange(query.shape[-2])[:, None] >= torch.arange(key.shape[-2])
    if attn_mask is not None:
        scores = scores.masked_fill(~attn_mask, -torch.inf) if attn_mask.dtype == torch.bool else scores + attn_mask
    weights = scores.softmax(-1).masked_fill((scores == -torch.inf).all(-1, keepdim=True), 0)
    return torch.dropout(weights, dropout_p, dropout_p > 0) @ value


_DECOMPOSITIONS: dict[Any, Callable[..., Any]] = {
    aten.cdist.default: _compute_distances,
    aten.copysign.Tensor: _copy_sign,
    aten.scaled_dot_product_attention.default: _compute_attention,
    aten.amax.default: _propagate_nan(torch.max),
    aten.amin.default: _propagate_nan(torch.min),
}
