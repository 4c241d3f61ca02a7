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


class TaskSchema(NamedTuple):
    """What a server must know of a task, whose own code may need PyTorch."""

    output_name: str
    output_size: int
    has_beams: bool

    def list_output_names(self) -> list[str]:
        """Return the outputs that a request may name. It gets the first by default."""
        return [self.output_name, *[BEAM_SET, SWEEP_BEAMS] * self.has_beams, IS_OUT_OF_DISTRIBUTION]


def describe_tasks(config: NodeConfig) -> dict[str, TaskSchema]:
    """Return the schema of each of the node's tasks. It imports their factories."""
    return {
        name: TaskSchema(str(task.output_name), int(task.output_size), isinstance(task, BeamTask))
        for name, task in get_tasks(config).items()
    }


def compute_advice(
    config: NodeConfig,
    request: AdviceRequest,
    threshold: float | FloatArray,
    references: Mapping[str, SensorReference],
    inputs: Mapping[str, Readings],
    scores: FloatArray,
    is_complete: bool,
) -> AdviceOutputs:
    """Return the requested outputs other than the task's own. `threshold` may be (rows, 1). Any thread may call it."""
    outputs: AdviceOutputs = {}
    if BEAM_SET in request.outputs:
        outputs[BEAM_SET] = select_beam_sets(scores, threshold)
    if SWEEP_BEAMS in request.outputs:
        outputs[SWEEP_BEAMS] = choose_sweep_beams(scores, request.sweep_size, _rng)
    if IS_OUT_OF_DISTRIBUTION in request.outputs:
        is_outlier = find_out_of_distribution_rows(config, references, inputs, is_complete)
        outputs[IS_OUT_OF_DISTRIBUTION] = is_outlier[:, None]
    return outputs
