"""Converts a traced model to ONNX, and writes the file only if ONNX Runtime gives the node's answers."""

import logging
import warnings
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

import onnx_ir as ir
import torch
from onnx_ir.passes.common import ClearMetadataAndDocStringPass, NameFixPass
from onnxscript import optimizer

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.model.export import TracedModel, build_module, list_output_names, trace_model
from sheafmesh.model.onnx_export.operators import replace_operators, widen_bfloat16
from sheafmesh.model.onnx_export.verification import PT2_ADVICE, draw_probes, get_size_symbol, verify_answers
from sheafmesh.model.state import ModelState
from sheafmesh.storage.files import write_output_file

OPSET_VERSION = 20


def export_onnx_model(
    config: NodeConfig, model: ModelState, output_path: Path, dtypes: Mapping[str, torch.dtype] | None = None
) -> None:
    """Write a graph with one input for each sensor, of `dtypes` or else float64, and `list_output_names`.

    Raise `ValueError`, and write nothing, if the model cannot be converted or the result answers differently.
    """
    traced, module = trace_model(config, model, dtypes), build_module(config, model)
    probes = list(draw_probes(traced, module))
    try:
        with _silence_exporter():
            content = _convert_program(traced, list_output_names(module))
    except Exception as error:  # The graph has the operators of the user's code, and the converter has no common type.
        raise ValueError(f"ONNX cannot hold the model: {_describe_cause(error)}; {PT2_ADVICE}") from error
    verify_answers(content, traced, module, probes)
    write_output_file(output_path, content)


def _convert_program(traced: TracedModel, output_names: list[str]) -> bytes:
    converted = torch.onnx.export(
        replace_operators(traced.program),
        input_names=list(traced.shapes),
        output_names=output_names,
        opset_version=OPSET_VERSION,
        optimize=False,  # Its fusion of bounds into Clip can lose a constant. ONNX Runtime fuses operators itself.
        verbose=False,
    )
    assert converted is not None
    for sensor, shape in traced.shapes.items():
        if shape[0] == VARIABLE_LENGTH and get_size_symbol(traced, sensor, axis=1).is_number:
            raise ValueError(f"the converter unrolls the encoder of {sensor} for one length, as for a packed sequence")
    optimizer.inline(converted.model)
    widen_bfloat16(converted.model)
    optimizer.fold_constants(converted.model)
    optimizer.remove_unused_nodes(converted.model)
    _name_axes(converted.model.graph, traced)
    # The nodes' metadata are stack traces, with the paths of this machine.
    ir.passes.Sequential(NameFixPass(), ClearMetadataAndDocStringPass())(converted.model)
    return bytes(converted.model_proto.SerializeToString())


def _name_axes(graph: ir.Graph, traced: TracedModel) -> None:
    """Replace the tracer's symbols in the shapes of the inputs and the outputs."""
    for value, (sensor, shape) in zip(graph.inputs, traced.shapes.items(), strict=True):
        value.shape = ir.Shape(["rows", *(f"{sensor}_length" if size == VARIABLE_LENGTH else size for size in shape)])
    for value in graph.outputs:
        value.shape = value.shape and ir.Shape(["rows", *value.shape[1:]])


def _describe_cause(error: BaseException) -> str:
    while error.__cause__ is not None:
        error = error.__cause__
    return str(error).strip().partition("\n")[0][:300] or type(error).__name__


@contextmanager
def _silence_exporter() -> Iterator[None]:
    """The exporter warns of packages that the model does not use, and of its own deprecated calls."""
    loggers = [logging.getLogger(name) for name in ("torch.onnx", "onnxscript", "onnx_ir")]
    levels = [logger.level for logger in loggers]
    for logger in loggers:
        logger.setLevel(logging.ERROR)
    try:
        with warnings.catch_warnings(action="ignore"):
            yield
    finally:
        for logger, level in zip(loggers, levels, strict=True):
            logger.setLevel(level)
