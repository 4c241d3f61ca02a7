"""The task of docs/reference/tasks.md."""

import numpy as np

from sheafmesh.tasks import Task


class HeadingTask(Task):
    """An angle in degrees. The head regresses on its cosine and sine."""

    output_size = 1

    def __init__(self, tolerance_degrees=10):
        self.tolerance_degrees = tolerance_degrees

    def compute_targets(self, labels):
        return np.hstack([np.cos(np.radians(labels)), np.sin(np.radians(labels))])

    def convert_outputs(self, outputs):
        return outputs[:, 1:].atan2(outputs[:, :1]).rad2deg()

    def compute_metrics(self, predictions, labels):
        errors = np.abs((predictions - labels + 180) % 360 - 180)
        return {"score": 100 * np.mean(errors <= self.tolerance_degrees), "error_degrees": errors.mean()}
