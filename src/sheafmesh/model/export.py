"""Writes a node's model as a `torch.export` program, which loads without this package or the encoders' source."""

import copy
import io
from pathlib import Path

import torch
from torch import Tensor, nn

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import get_encoder
from sheafmesh.model.fusion import FUSION_KEY, fuse_embeddings, stack_embeddings
from sheafmesh.model.heads import convert_outputs, scale_features
from sheafmesh.model.predictor import MAX_READING_MAGNITUDE
from sheafmesh.model.state import ModelState


class _ExportedModel(nn.Module):
    """`Predictor.predict_tasks` as a module. It takes every sensor of the node; a row of NaN is a missing reading."""

    def __init__(self, config: NodeConfig, model: ModelState) -> None:
        super().__init__()
        self.sensors = config.sensors
        self.tasks = [task for task in config.tasks if task in model.private]
        self.encoders = nn.ModuleList(_copy_encoder(config, model, sensor) for sensor in self.sensors)
        self.heads = nn.ParameterList(torch.tensor(model.private[task]) for task in self.tasks)
        self.fusion = nn.Parameter(torch.tensor(model.private[FUSION_KEY]))

    def forward(self, inputs: dict[str, Tensor]) -> dict[str, Tensor]:
        embeddings, presence = [], []
        for sensor, encoder in zip(self.sensors, self.encoders, strict=True):
            outputs = encoder(inputs[sensor])
            is_in_range = (inputs[sensor].abs() <= MAX_READING_MAGNITUDE).flatten(1).all(dim=1)
            is_usable = is_in_range & outputs.isfinite().all(dim=1)
            embeddings.append(torch.where(is_usable.unsqueeze(1), outputs, 0))
            presence.append(is_usable)
        features = fuse_embeddings(stack_embeddings(embeddings), torch.stack(presence, dim=1), self.fusion)
        return {
            task: convert_outputs(task, scale_features(task, features) @ head.T)
            for task, head in zip(self.tasks, self.heads, strict=True)
        }


def export_model(config: NodeConfig, model: ModelState, output_path: Path) -> None:
    """Write `model` for `torch.export.load(output_path).module()({sensor: readings, ...})`, at any row count.

    Raise `ValueError`, and write nothing, if the model has no head or an encoder cannot be traced.
    """
    if not any(task in model.private for task in config.tasks):
        raise ValueError(f"the model has no head for {' or '.join(config.tasks)}; it needs labelled samples")
    module = _ExportedModel(config, model).eval().requires_grad_(False)
    example = {sensor: torch.zeros(2, *config.fleet.encoders[sensor].input_shape) for sensor in config.sensors}
    row_axis = {0: torch.export.Dim.DYNAMIC}
    content = io.BytesIO()
    try:
        program = torch.export.export(module, (example,), dynamic_shapes=(dict.fromkeys(example, row_axis),))
    except Exception as error:  # An encoder is the user's code.
        raise ValueError(f"torch.export cannot trace the encoders of {', '.join(config.sensors)}: {error}") from error
    torch.export.save(program, content)
    try:
        output_path.write_bytes(content.getvalue())
    except OSError as error:
        raise ValueError(f"cannot write {output_path}: {error.strerror}") from error


def _copy_encoder(config: NodeConfig, model: ModelState, sensor: str) -> nn.Module:
    encoder = get_encoder(config.fleet, sensor)
    encoder.bind(model.encoders[sensor])
    module = copy.deepcopy(encoder.module)
    for parameter in module.parameters():
        parameter.data = parameter.data.contiguous()
    return module
