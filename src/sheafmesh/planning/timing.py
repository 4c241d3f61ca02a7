"""Predicts how long an entry takes from its sequencer to the holders, and their sums back.

Every datagram takes the quickest path, and a hop takes the latency and a multiple of one entry's time on the sender's
uplink. The multiples are fitted to simulations without outages; journal/planner.md has the fit and its errors.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from sheafmesh.planning.fleet_model import LATENCY_SECONDS, FleetModel
from sheafmesh.planning.sites import Floats, Indices

_ENTRY_TRANSFER_RATIO = 2.0
_SUM_TRANSFER_RATIO = 1.5


class StepTimes(NamedTuple):
    """Until 90% of the holders have an entry, and until the sums of 85% have returned without any time for training."""

    entry_seconds: float
    return_seconds: float


def predict_step_times(model: FleetModel, matrix: csr_array, sequencer: int, holders: Indices) -> StepTimes:
    """Return the times of `holders`, which are all connected to `sequencer`."""
    senders, receivers = matrix.nonzero()

    def compute_delays(transfer_seconds: Floats) -> Floats:
        weights = csr_array((LATENCY_SECONDS + transfer_seconds, (senders, receivers)), shape=matrix.shape)
        return np.asarray(dijkstra(weights, indices=sequencer)[holders])

    down_seconds = compute_delays(_ENTRY_TRANSFER_RATIO * model.transfer_seconds[senders])
    up_seconds = compute_delays(_SUM_TRANSFER_RATIO * model.transfer_seconds[receivers])
    return StepTimes(float(np.quantile(down_seconds, 0.9)), float(np.quantile(down_seconds + 1.3 * up_seconds, 0.85)))
