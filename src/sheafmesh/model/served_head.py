"""All that a node serves for one task: the linear head after coupling and calibration, and the code head."""

from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model import heads
from sheafmesh.model.code_head import CodeFit, fit_code_head, list_code_sensors
from sheafmesh.model.heads import HeadCoupler, HeadFit
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import Calibration, get_tasks
from sheafmesh.tasks.features import TaskFeatures


class ServedHead(NamedTuple):
    """`coupled_head` is `fit.head` after the sheaf's pull."""

    fit: HeadFit
    coupled_head: FloatArray
    calibration: Calibration
    code: CodeFit | None

    def encode_arrays(self, task: str) -> dict[str, FloatArray]:
        """Return the entries of `ModelState.private`."""
        arrays = {task: heads.calibrate_head(self.coupled_head, self.calibration)}
        return arrays | self.code.encode_arrays(task) if self.code else arrays

    def predict_without_block(self, block: slice) -> FloatArray:
        """Return the outputs for the fitted rows `block`, without their own labels' effect on the fits."""
        fit, (scale, offset) = self.fit, self.calibration
        outputs = heads.predict_without_block(fit, block) + fit.features[block] @ (self.coupled_head - fit.head).T
        outputs = outputs * scale + offset
        if self.code:
            outputs += self.code.model.weight * np.nan_to_num(self.code.held_out_outputs[block] - outputs)
        return np.asarray(outputs, np.float32)


def fit_served_head(
    config: NodeConfig, name: str, features: TaskFeatures, samples: SampleBatch, coupler: HeadCoupler | None = None
) -> ServedHead:
    """Fit the task `name` on the rows of `samples` that `features` lists."""
    task, labels = get_tasks(config)[name], samples.labels[name][features.rows]
    fit, code = heads.fit_task_head(task, features.values, labels), None
    if label_stalk := task.create_label_stalk():
        section = coupler.couple_labels(name, labels) if coupler else None
        readings = {sensor: samples.inputs[sensor][features.rows] for sensor in list_code_sensors(config)}
        if readings:
            code = fit_code_head(config, label_stalk.encode_labels(labels, section), fit, readings)
    coupled_head = coupler.couple_head(name, fit, labels) if coupler else fit.head
    return ServedHead(fit, coupled_head, task.calibrate_outputs(fit.held_out_outputs, labels), code)
