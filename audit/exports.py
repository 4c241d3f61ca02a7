"""Exports copies of the nodes' disks, and records the models' predictions, embeddings and heads."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch

from audit.clients import Target
from audit.fleet import run_command
from audit.history import Recorder
from audit.samples import compute_signatures, extract_needles

EXPORT_PROCESS_COUNT = 3
PROBE_NODE_ID = "west-roof"  # It holds every sensor, so its query rows serve as the inputs of all encoders.


def export_models(directories: list[Path]) -> list[int]:
    """Write model.pt2 in each node directory, and return the exported rounds."""

    def export_model(directory: Path) -> int:
        output = run_command("export", directory / "node.toml", "--output", directory / "model.pt2").stdout
        return int(re.findall(r"round (\d+)", output)[0])

    with ThreadPoolExecutor(EXPORT_PROCESS_COUNT) as executor:
        return list(executor.map(export_model, directories))


def record_export(
    recorder: Recorder, targets: dict[str, Target], directory: Path, round_number: int, copy_time: float
) -> None:
    """Evaluate the model.pt2 in `directory`, which is a `Fleet.copy_node` result from `copy_time`."""
    source = targets[directory.name].source
    program = torch.export.load(directory / "model.pt2")
    tensors = _get_tensors(program)
    queries, probe_inputs = source.create_queries(), targets[PROBE_NODE_ID].source.create_queries()
    outputs = program.module()({sensor: torch.from_numpy(queries[sensor]) for sensor in source.input_shapes})
    recorder.write_record(
        "export",
        time=copy_time,
        node=source.node_id,
        name=directory.parent.name,
        round=round_number,
        signatures={task: compute_signatures(values.detach().numpy()) for task, values in outputs.items()},
        embeddings={
            sensor: _compute_embeddings(tensors, sensor_index, probe_inputs[sensor]).tolist()
            for sensor_index, sensor in enumerate(source.input_shapes)
        },
    )
    heads = [tensor for name, tensor in tensors.items() if name.startswith("heads.")]
    needles = [needle for head in heads for rows in (head, head.T) for needle in extract_needles(rows)]
    recorder.write_record("secret", node=source.node_id, name=f"heads of round {round_number}", needles=needles)


def load_encoder_weights(export_path: Path, sensor_index: int) -> dict[str, np.ndarray]:
    """Return the `state_dict()` of one encoder of an exported model."""
    prefix, tensors = f"encoders.{sensor_index}.", _get_tensors(torch.export.load(export_path))
    return {name.removeprefix(prefix): tensor.copy() for name, tensor in tensors.items() if name.startswith(prefix)}


def _get_tensors(program: torch.export.ExportedProgram) -> dict[str, np.ndarray]:
    return {name: tensor.detach().numpy() for name, tensor in {**program.state_dict, **program.constants}.items()}


def _compute_embeddings(tensors: dict[str, np.ndarray], sensor_index: int, readings: np.ndarray) -> np.ndarray:
    """Run the default encoder of docs/reference/models.md, an MLP with ReLU, and scale its outputs to unit length."""
    weight_names = sorted(name for name in tensors if re.fullmatch(rf"encoders\.{sensor_index}\.\d\.weight", name))
    values = readings.reshape(len(readings), -1)
    for layer_index, name in enumerate(weight_names):
        values = np.maximum(values, 0) if layer_index else values
        values = values @ tensors[name].T + tensors[name.replace("weight", "bias")]
    return values / np.linalg.norm(values, axis=1, keepdims=True)
