"""Writes a node's model as a `torch.export` program, which loads without this package or the encoders' source."""

import io
from pathlib import Path

import torch

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data.readings import create_example_readings
from sheafmesh.model.network import NodeModel, copy_encoder
from sheafmesh.model.state import ModelState
from sheafmesh.storage.files import write_output_file


def export_model(config: NodeConfig, model: ModelState, output_path: Path) -> None:
    """Write `model` for `torch.export.load(output_path).module()({sensor: readings, ...})`, at any row count.

    Raise `ValueError`, and write nothing, if the model has no head or an encoder cannot be traced.
    """
    config = model.config or config
    if not any(task in model.private for task in config.tasks):
        raise ValueError(f"the model has no head for {' or '.join(config.tasks)}; it needs labelled samples")
    encoders = {sensor: copy_encoder(config, sensor, model.encoders[sensor]) for sensor in config.sensors}
    module = NodeModel(config, encoders, model.private, config.tasks, model.blend).eval().requires_grad_(False)
    shapes = {sensor: config.get_input_shape(sensor) for sensor in config.sensors}
    example = {sensor: torch.from_numpy(create_example_readings(shape, 2)).double() for sensor, shape in shapes.items()}
    dynamic_axes = {
        sensor: dict.fromkeys(range(1 + (shape[0] == VARIABLE_LENGTH)), torch.export.Dim.DYNAMIC)
        for sensor, shape in shapes.items()
    }
    try:
        program = torch.export.export(module, (example,), dynamic_shapes=(dynamic_axes,))
    except Exception as error:  # An encoder is the user's code.
        raise ValueError(f"torch.export cannot trace the encoders of {', '.join(config.sensors)}: {error}") from error
    _remove_dtype_assertions(program)
    content = io.BytesIO()
    torch.export.save(program, content)
    write_output_file(output_path, content.getvalue())


def _remove_dtype_assertions(program: torch.export.ExportedProgram) -> None:
    """Tracing asserts the example's dtype before each cast, but the input stages take readings of any real dtype."""
    graph = program.graph_module.graph
    for node in graph.find_nodes(op="call_function", target=torch.ops.aten._assert_tensor_metadata.default):
        graph.erase_node(node)
    program.graph_module.recompile()
