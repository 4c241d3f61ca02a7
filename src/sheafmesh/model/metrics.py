"""Task scores in points, from 0 to 100."""

import numpy as np

from sheafmesh.config import BLOCKAGE_HORIZONS_SECONDS
from sheafmesh.storage.types import FloatArray

ONE_DECIBEL_POWER_RATIO = 10**-0.1
SCORED_HORIZON_INDEX = BLOCKAGE_HORIZONS_SECONDS.index(0.5)


def compute_points(task: str, predictions: FloatArray, labels: FloatArray) -> float:
    """Beam: the share of picks within 1 dB of the best beam. Blockage: F1 of the blocked class at 0.5 s.

    `predictions` are beam scores or blockage probabilities, with the shape of `labels`.
    """
    if task == "beam":
        picked_power = labels[np.arange(len(labels)), predictions.argmax(axis=1)]
        return 100 * float(np.mean(picked_power >= ONE_DECIBEL_POWER_RATIO * labels.max(axis=1)))
    is_predicted, is_blocked = predictions[:, SCORED_HORIZON_INDEX] > 0.5, labels[:, SCORED_HORIZON_INDEX] > 0.5
    return 200 * int((is_predicted & is_blocked).sum()) / max(int(is_predicted.sum() + is_blocked.sum()), 1)
