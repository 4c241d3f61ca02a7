"""Checks an estimated rotation on the rows after it, with heads that were fitted without them.

The orientation model assumes that the beam order is an axis, and that errors are independent. This check assumes
neither: it compares the power that the picks would have received with and without the shift.
"""

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.features import compute_ridge_projection

MAIN_LOBE_BEAM_COUNT = 3
MIN_SKILL_FRACTION = 0.25


def has_angular_order(powers: FloatArray) -> bool:
    """Return whether the strongest beams are adjacent in most rows. Index labels never confirm an order."""
    strongest = np.argsort(powers, axis=1)[:, -MAIN_LOBE_BEAM_COUNT:]
    is_adjacent = np.ptp(strongest, axis=1) < MAIN_LOBE_BEAM_COUNT
    return bool(np.mean(is_adjacent & (np.count_nonzero(powers, axis=1) > 1)) > 0.5)


def compute_gain_statistic(
    features: FloatArray, powers: FloatArray, aligned: FloatArray, old_rows: NDArray[np.intp]
) -> float:
    """Return the z-score of the power that the rows after all `old_rows` gain if those are `aligned`.

    `old_rows` omit the rows that already have the present orientation, as after a repair, which would hide the gain.
    It is normalised by the gains' root sum of squares, so n rows give at most sqrt(n), however large their gains are.
    It is 0 if the aligned head does little better on those rows than by chance, as when their labels are random.
    """
    projection, first_new_row = compute_ridge_projection(features[old_rows].astype(np.float64)), old_rows[-1] + 1
    # An index label has no power beside its beam, so near misses would give no evidence.
    is_index = np.count_nonzero(powers, axis=1, keepdims=True) == 1
    received = powers + is_index * (np.roll(powers, 1, axis=1) + np.roll(powers, -1, axis=1)) / 2
    old_picks, picks = ((features @ (projection @ labels[old_rows])).argmax(axis=1) for labels in (powers, aligned))
    before, after = (received[np.arange(len(powers)), indices] for indices in (old_picks, picks))
    old_skill, new_skill = (
        after[rows].mean() - received[rows].mean(axis=0)[picks[:first_new_row]].mean()
        for rows in (slice(first_new_row), slice(first_new_row, None))
    )
    if new_skill < MIN_SKILL_FRACTION * old_skill:
        return 0.0
    gains = (after - before)[first_new_row:].astype(np.float64)
    return float(gains.sum() / max(np.linalg.norm(gains), 1e-30))
