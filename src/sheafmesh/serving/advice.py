"""The optional outputs of a prediction, on which a radio acts."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.serving.beam_sets import CoverageTarget, select_beam_sets
from sheafmesh.serving.outliers import SensorReference, find_out_of_distribution_rows
from sheafmesh.serving.sweeps import choose_sweep_beams
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.layout import POWERS_OUTPUT_NAME, BeamLayout
from sheafmesh.tasks.beam.task import BeamTask

BEAM_SET, SWEEP_BEAMS, IS_OUT_OF_DISTRIBUTION = "beam_set", "sweep_beams", "is_out_of_distribution"
DEFAULT_COVERAGE = 0.95
DEFAULT_TOLERANCE_DB = 1.0  # That of the beam task's score.
DEFAULT_SWEEP_SIZE = 8

AdviceOutputs = dict[str, NDArray[Any]]

_rng = np.random.default_rng()  # It has a lock of its own.


class AdviceRequest(NamedTuple):
    """Whether each requested output is binary, by name and in the request's order, and the outputs' parameters."""

    outputs: Mapping[str, bool]
    target: CoverageTarget
    sweep_size: int
    layout: BeamLayout | None


class TaskSchema(NamedTuple):
    """What a server must know of a task, whose own code may need PyTorch. Only a beam task has a `layout`."""

    output_name: str
    output_size: int
    layout: BeamLayout | None

    @property
    def output_shape(self) -> tuple[int, ...]:
        """The shape of one row of the default output."""
        return self.layout.row_shape if self.layout else (self.output_size,)

    def list_output_names(self) -> list[str]:
        """Return the outputs that a request may name. It gets the first by default."""
        beam_names = [*[POWERS_OUTPUT_NAME] * self.layout.has_powers, BEAM_SET, SWEEP_BEAMS] if self.layout else []
        return [self.output_name, *beam_names, IS_OUT_OF_DISTRIBUTION]


def describe_tasks(config: NodeConfig) -> dict[str, TaskSchema]:
    """Return the schema of each of the node's tasks. It imports their factories."""
    return {
        name: TaskSchema(
            str(task.output_name), int(task.output_size), task.layout if isinstance(task, BeamTask) else None
        )
        for name, task in get_tasks(config).items()
    }


def compute_advice(
    config: NodeConfig,
    request: AdviceRequest,
    thresholds: FloatArray,
    references: Mapping[str, SensorReference],
    inputs: Mapping[str, Readings],
    predictions: FloatArray,
    is_complete: bool,
) -> AdviceOutputs:
    """Return the requested outputs other than the task's own. Any thread may call it.

    `thresholds` are those of the beam sets: (sweeps,) or (rows, sweeps).
    """
    outputs: AdviceOutputs = {}
    if layout := request.layout:
        scores, shape = layout.select_sweeps(predictions), (len(predictions), *layout.sweep_axes, -1)
        if POWERS_OUTPUT_NAME in request.outputs:
            outputs[POWERS_OUTPUT_NAME] = layout.select_powers(predictions).reshape(shape)
        if BEAM_SET in request.outputs:
            outputs[BEAM_SET] = select_beam_sets(scores, thresholds[..., None]).reshape(shape)
        if SWEEP_BEAMS in request.outputs:
            beams = choose_sweep_beams(scores.reshape(-1, layout.beam_count), request.sweep_size, _rng)
            outputs[SWEEP_BEAMS] = beams.reshape(shape)
    if IS_OUT_OF_DISTRIBUTION in request.outputs:
        is_outlier = find_out_of_distribution_rows(config, references, inputs, is_complete)
        outputs[IS_OUT_OF_DISTRIBUTION] = is_outlier[:, None]
    return outputs
