"""Tasks: what a node predicts. Importing this package does not import PyTorch."""

from sheafmesh.tasks.base import SCORE_METRIC, Calibration, Metrics, Task, find_labelled_rows
from sheafmesh.tasks.beam.horizon_labels import build_horizon_labels
from sheafmesh.tasks.registry import create_task, get_tasks

__all__ = [
    "SCORE_METRIC",
    "Calibration",
    "Metrics",
    "Task",
    "build_horizon_labels",
    "create_task",
    "find_labelled_rows",
    "get_tasks",
]
