"""Checks an estimated rotation on the rows after it, with heads that were fitted without them.

The orientation model assumes that the beam order is an axis, and that errors are independent. This check assumes
neither: it compares the power that the picks would have received with and without the shift.
"""

import numpy as np

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.features import compute_ridge_projection

MAIN_LOBE_BEAM_COUNT = 3


def has_angular_order(powers: FloatArray) -> bool:
    """Return whether the strongest beams are adjacent in most rows. Index labels never confirm an order."""
    strongest = np.argsort(powers, axis=1)[:, -MAIN_LOBE_BEAM_COUNT:]
    is_adjacent = np.ptp(strongest, axis=1) < MAIN_LOBE_BEAM_COUNT
    return bool(np.mean(is_adjacent & (np.count_nonzero(powers, axis=1) > 1)) > 0.5)


def compute_gain_statistic(features: FloatArray, powers: FloatArray, aligned: FloatArray, first_new_row: int) -> float:
    """Return the z-score of the power that the rows from `first_new_row` on gain if the older ones are `aligned`.

    It is normalised by the gains' root sum of squares, so n rows give at most sqrt(n), however large their gains are.
    """
    old, new = features[:first_new_row].astype(np.float64), features[first_new_row:]
    projection = compute_ridge_projection(old)
    # An index label has no power beside its beam, so near misses would give no evidence.
    is_index = np.count_nonzero(powers, axis=1, keepdims=True) == 1
    received = powers + is_index * (np.roll(powers, 1, axis=1) + np.roll(powers, -1, axis=1)) / 2
    before, after = (
        received[np.arange(first_new_row, len(powers)), (new @ (projection @ labels[:first_new_row])).argmax(axis=1)]
        for labels in (powers, aligned)
    )
    gains = (after - before).astype(np.float64)
    return float(gains.sum() / max(np.linalg.norm(gains), 1e-30))
