"""Treats the newest rows of a whole site as one anchor's, since a rotation displaces all of them alike.

An anchor sees an eighth of the rows. The site needs that much fewer labels to show a shift, and to tell its rows from
those of another road. An anchor still takes the site's shift only if its own later rows support it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.drift.observations import Indices, Neighborhoods
from sheafmesh.tasks.drift.switches import Evidence, Paths, are_rows_near, are_similar, find_credible_paths, wrap_shifts

WINDOW_ROW_COUNT = 256  # With more rows since a switch, each anchor has enough of its own.
SWITCH_COST = 2.0
# With fewer, the test of the road has too little power. One drive is one observation, since it repeats its errors.
MIN_OBSERVATION_COUNT = 12
# An anchor's shift differs from the site's by at most this fraction of the shifts, at this cost per squared column.
MAX_DEVIATION_FRACTION = 0.125
DEVIATION_COST = 0.02

Mask = NDArray[np.bool_]


class SiteSwitch(NamedTuple):
    """From `first_row` on, the site's rows show another shift. The arrays have each row's state in the site's path."""

    first_row: int
    row_experts: Indices
    is_ignored: Mask

    def match_experts(self, experts: Indices, shift_count: int) -> Mask:
        """Return which of `experts` are shifts near the site's last one."""
        return are_similar(experts, self.row_experts[-1:], shift_count, MAX_DEVIATION_FRACTION)


def find_site_switch(
    gains: FloatArray, distances: FloatArray, frame_gaps: Indices, label_runs: Indices
) -> SiteSwitch | None:
    """`gains` are (rows, shifts), and `distances` are the squared (anchors, rows) ones."""
    rows = np.arange(len(gains))[-WINDOW_ROW_COUNT:]
    site = Neighborhoods(rows[None], distances[:, rows].mean(axis=0, keepdims=True))
    weights = site.share_weights(np.ones(site.rows.shape, np.float32), frame_gaps, label_runs)
    paths = find_credible_paths(gains, Evidence(*site, weights, weights), SWITCH_COST, gains.shape[1])
    experts, is_ignored, first_step = paths.experts[0], paths.is_ignored[0], int(paths.switch_steps[0]) + 1
    if not first_step or (weights[0] * ~is_ignored)[first_step:].sum() < MIN_OBSERVATION_COUNT:
        return None
    padding = int(rows[0]), 0
    return SiteSwitch(int(rows[first_step]), np.pad(experts, padding, "edge"), np.pad(is_ignored, padding))


def adopt_site_switch(
    paths: Paths, switch: SiteSwitch, gains: FloatArray, evidence: Evidence, shift_count: int
) -> Paths:
    """Also switch each anchor whose later rows fit a shift near the site's better than the anchor's last expert."""
    anchors, is_changed = np.arange(len(evidence.rows)), paths.switch_steps >= 0
    is_later, is_ignored = evidence.rows >= switch.first_row, switch.is_ignored[evidence.rows]
    row_weights = np.zeros((len(anchors), len(gains)), np.float32)
    np.put_along_axis(row_weights, evidence.rows, evidence.weights * ~is_ignored, axis=1)
    totals = row_weights[:, switch.first_row :] @ gains[switch.first_row :]

    shifts = np.flatnonzero(switch.match_experts(np.arange(shift_count), shift_count))
    costs = DEVIATION_COST * wrap_shifts(shifts - switch.row_experts[-1], shift_count) ** 2
    best_shifts = shifts[(totals[:, shifts] - costs).argmax(axis=1)]

    site_experts = switch.row_experts[evidence.rows.clip(max=switch.first_row - 1)]
    earlier_experts = np.where(is_changed[:, None], paths.experts, site_experts)
    last_experts = earlier_experts[:, -1]
    has_switched = (
        is_changed & is_later[anchors, paths.switch_steps + 1] & switch.match_experts(last_experts, shift_count)
    )
    is_adopted = (totals[anchors, best_shifts] > totals[anchors, last_experts]) & ~has_switched & ~is_later[:, 0]
    is_adopted &= are_rows_near(evidence, ~is_later, is_later)
    return Paths(
        np.where(is_adopted[:, None], np.where(is_later, best_shifts[:, None], earlier_experts), paths.experts),
        np.where(is_adopted[:, None] & is_later, is_ignored, paths.is_ignored),
        np.where(is_adopted, (~is_later).sum(axis=1) - 1, paths.switch_steps),
    )
