"""Predicts how long an entry takes from its sequencer to the holders, and until their sums are back.

A time is linear in the hops and in the mean time of one entry on an uplink. The coefficients are fitted to simulations
with a latency of 20 ms, a packet loss of 2% and no outages; journal/planner.md has the fit and its errors.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from sheafmesh.planning.fleet_model import FleetModel
from sheafmesh.planning.graphs import count_hops, find_centre, sample_sites
from sheafmesh.planning.sites import Floats, Indices

# A sequencer hands its role toward the centre while the return time leaves a job too little of the round.
_MAX_SETTLED_RETURN_ROUNDS = 0.6
_SAMPLED_SEQUENCER_COUNT = 31


class _DelayModel(NamedTuple):
    """The time for `quantile` of the holders. `queued_transfer_count` is the wait for the other logs and children."""

    quantile: float
    hop_seconds: float
    hop_transfer_count: float
    queued_transfer_count: float

    def compute_seconds(self, hops: Floats, transfer_seconds: float) -> Floats:
        """Return the time for each row of `hops`, which has the shape (sequencers, holders)."""
        path_hops = np.quantile(hops, self.quantile, axis=1)
        transfer_count = path_hops * self.hop_transfer_count + self.queued_transfer_count * (path_hops > 0)
        return np.asarray(path_hops * self.hop_seconds + transfer_count * transfer_seconds)


_ENTRY_MODEL = _DelayModel(quantile=0.9, hop_seconds=0.037, hop_transfer_count=0.8, queued_transfer_count=9)
_RETURN_MODEL = _DelayModel(quantile=0.85, hop_seconds=0.062, hop_transfer_count=2.5, queued_transfer_count=16)


class StepTimes(NamedTuple):
    """The holders' mean hops from the expected sequencer, and the times of `SensorReport`."""

    mean_hops: float
    entry_seconds: float
    return_seconds: float


def predict_step_times(model: FleetModel, matrix: csr_array, holders: Indices) -> StepTimes:
    """Return the times of the connected `holders`, under the median sequencer or else one that is central enough."""
    sequencers = [find_centre(matrix, holders), *sample_sites(holders, _SAMPLED_SEQUENCER_COUNT)]
    hops = count_hops(matrix, sequencers)
    transfer_seconds = float(model.transfer_seconds[np.isfinite(hops[0])].mean())
    hops = hops[:, holders]
    return_seconds = _RETURN_MODEL.compute_seconds(hops, transfer_seconds)

    order = np.argsort(return_seconds, kind="stable")
    settled_count = np.count_nonzero(return_seconds <= _MAX_SETTLED_RETURN_ROUNDS * model.fleet.round_seconds)
    row = order[np.clip(settled_count - 1, 0, len(order) // 2)]
    entry_seconds = _ENTRY_MODEL.compute_seconds(hops, transfer_seconds)
    return StepTimes(float(hops[row].mean()), float(entry_seconds[row]), float(return_seconds[row]))
