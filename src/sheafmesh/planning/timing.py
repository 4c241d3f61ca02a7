"""Predicts how long an entry takes from its sequencer to the holders, until their sums are back, and a heal.

A step's time is linear in the hops and in the mean time of one byte on an uplink. The coefficients are fitted to
simulations with a latency of 20 ms, a packet loss of 2% and no outages. journal/planner.md has the errors.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.planning.fleet_model import LATENCY_SECONDS, FleetModel
from sheafmesh.planning.graphs import count_hops, find_centre, sample_sites
from sheafmesh.planning.sites import Floats, Indices
from sheafmesh.sync.bound import MAX_RELAY_BRANCH_COUNT, SPARE_BUDGET_SHARE
from sheafmesh.sync.log.parameters import ENTRIES, SUMS

# A sequencer hands its role toward the centre while the return time leaves a job too little of the round.
_MAX_SETTLED_RETURN_ROUNDS = 0.6
_SAMPLED_SEQUENCER_COUNT = 31

PARTITION_ROUNDS = 15
# A hello finds the healed link, and the next entry crosses it.
_DETECTION_ROUNDS = 2


class _DelayModel(NamedTuple):
    """The time for `quantile` of the holders. `queued_transfer_count` is the wait for the other logs and children.

    `repair_seconds` is the wait for a lost datagram. A hop takes `hop_seconds`, the time of one datagram, and
    `hop_transfer_count` times that of an entry.
    """

    quantile: float
    repair_seconds: float
    hop_seconds: float
    hop_transfer_count: float
    queued_transfer_count: float

    def compute_seconds(self, hops: Floats, entry_bytes: Floats, seconds_per_byte: float) -> Floats:
        """Return the time for each row of `hops`, which has the shape (sequencers, holders)."""
        path_hops = np.quantile(hops, self.quantile, axis=1)
        hop_seconds = self.hop_seconds + (MAX_PAYLOAD_BYTES + self.hop_transfer_count * entry_bytes) * seconds_per_byte
        wait_seconds = self.repair_seconds + self.queued_transfer_count * entry_bytes * seconds_per_byte
        return np.asarray(path_hops * hop_seconds + wait_seconds * (path_hops > 0))


_ENTRY_MODEL = _DelayModel(
    quantile=0.9, repair_seconds=0.14, hop_seconds=0.03, hop_transfer_count=0, queued_transfer_count=11
)
_RETURN_MODEL = _DelayModel(
    quantile=0.85, repair_seconds=0.4, hop_seconds=0.056, hop_transfer_count=0.9, queued_transfer_count=21
)


class StepTimes(NamedTuple):
    """The holders' mean hops from the expected sequencer, and the times of `SensorReport`."""

    mean_hops: float
    entry_seconds: float
    return_seconds: float


def predict_step_times(model: FleetModel, matrix: csr_array, holders: Indices) -> StepTimes:
    """Return the times of the connected `holders`, under the median sequencer or else one that is central enough."""
    sequencers = [find_centre(matrix, holders), *sample_sites(holders, _SAMPLED_SEQUENCER_COUNT)]
    hops = count_hops(matrix, sequencers)
    seconds_per_byte = float(model.seconds_per_byte[np.isfinite(hops[0])].mean())
    hops = hops[:, holders]
    entry_bytes = _predict_entry_bytes(model, hops.mean(axis=1), seconds_per_byte)
    return_seconds = _RETURN_MODEL.compute_seconds(hops, entry_bytes, seconds_per_byte)

    order = np.argsort(return_seconds, kind="stable")
    settled_count = np.count_nonzero(return_seconds <= _MAX_SETTLED_RETURN_ROUNDS * model.fleet.round_seconds)
    row = order[np.clip(settled_count - 1, 0, len(order) // 2)]
    entry_seconds = _ENTRY_MODEL.compute_seconds(hops, entry_bytes, seconds_per_byte)
    return StepTimes(float(hops[row].mean()), float(entry_seconds[row]), float(return_seconds[row]))


def predict_heal_rounds(model: FleetModel, diameter_hops: int, branch_count: int) -> float:
    """Return the time in which one side of a partition of `PARTITION_ROUNDS` replays the other's entries.

    `branch_count` is the most parts that one site alone connects. Each needs its own copy.
    """
    missed_bytes = PARTITION_ROUNDS * len(model.layouts) * model.entry_bytes
    replay_rounds = missed_bytes / (SPARE_BUDGET_SHARE * model.fleet.budget_bytes)
    round_trip_seconds = 2 * diameter_hops * (LATENCY_SECONDS + float(model.transfer_seconds.mean()))
    copy_ratio = max(1, branch_count / MAX_RELAY_BRANCH_COUNT)
    return _DETECTION_ROUNDS + copy_ratio * replay_rounds + round_trip_seconds / model.fleet.round_seconds


def _predict_entry_bytes(model: FleetModel, mean_hops: Floats, seconds_per_byte: float) -> Floats:
    """A sequencer shrinks its entries while the holders' mean path delay is too long."""
    hop_seconds = ENTRIES.max_path_delay_rounds * model.fleet.round_seconds / np.maximum(mean_hops, 1)
    limit_bytes = (hop_seconds - LATENCY_SECONDS) / (SUMS.compact_size_ratio * seconds_per_byte)
    return np.minimum(model.entry_bytes, np.maximum(limit_bytes, ENTRIES.latency_bound_factor_bytes))
