"""Fresh noise on an MLP's noisy readings in the local steps.

An MLP on wide readings has enough weights to recognise each row by its sensor noise, and its update then carries that
noise to the fleet. Fresh noise of a similar size prevents this. Smooth or sparse readings get none, since their faint
detail may be the signal. journal/rounds-to-target.md has the measurements.
"""

import numpy as np
import torch

from sheafmesh.model.parameters import STEPS
from sheafmesh.model.rows import SensorBatch
from sheafmesh.storage.types import FloatArray

# The adjacent values of a narrower reading, such as a position, are usually different quantities.
_MIN_VALUE_COUNT = 64
_ESTIMATION_ROW_COUNT = 8
_MEDIAN_DIFFERENCE = 1.349  # The median magnitude of a sum of four standard normal values.
# The added noise rises from 0 to its full size over this range of the white noise's fraction of the rows' variance.
_NOISE_FRACTION_RANGE = (0.25, 0.45)


def add_sensor_noise(part: SensorBatch) -> SensorBatch:
    """Return `part` with noise from PyTorch's global generator, if its encoder is a plain MLP on noisy readings."""
    if not part.source.get_encoder().is_plain_mlp:
        return part
    if not (deviation := compute_noise_deviation(part.features[:_ESTIMATION_ROW_COUNT].flatten(1).numpy())):
        return part
    return part._replace(features=torch.randn_like(part.features).mul_(deviation).add_(part.features))


@np.errstate(all="ignore")
def compute_noise_deviation(readings: FloatArray) -> float:
    """Return the standard deviation of the noise to add to the (rows, values) `readings`, or 0.

    Differences between rows remove the background, and those between adjacent values remove smooth objects. The median
    of the result ignores edges, and estimates the readings' own white noise.
    """
    if len(readings) < 2 or readings.shape[1] < _MIN_VALUE_COUNT:
        return 0.0
    deviation = float(np.median(np.abs(np.diff(np.diff(readings, axis=0), axis=1)))) / _MEDIAN_DIFFERENCE
    if not 0 < (variance := float(readings.var(axis=0, ddof=1).mean())) < np.inf:
        return 0.0
    return deviation * float(np.interp(deviation**2 / variance, _NOISE_FRACTION_RANGE, (0, STEPS.sensor_noise)))
