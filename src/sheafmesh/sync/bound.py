"""The number of rounds within which encoder copies must agree again after a heal."""

from collections.abc import Mapping
from math import ceil

from sheafmesh.config import FleetDefinition
from sheafmesh.mesh.blobs import BLOCK_CONTENT_BYTES
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES
from sheafmesh.model.state import EncoderLayout, count_parameters
from sheafmesh.sync.log.parameters import CATCH_UP, ELECTION

# A hello per round finds the healed link, and the next entry crosses it.
_DETECTION_ROUNDS = 2.0
# The partition timeout of stable links with its jitter, for a heal that finds a side without a sequencer.
_ELECTION_ROUNDS = ELECTION.min_partition_timeout_rounds + 1
# The request for a snapshot goes up, the snapshot entry comes down, and the caught-up weights are committed.
_SNAPSHOT_REQUEST_ROUNDS = 4.0
# The smallest models take the most.
_MAX_SNAPSHOT_BYTES_PER_PARAMETER = 0.7
# What live entries at their catch-up size, sums, hellos and projections leave of the budget.
SPARE_BUDGET_SHARE = 0.4
# A relay on the catch-up path sends each snapshot to this many neighbours.
_SNAPSHOT_COPY_COUNT = 2
# A *hub* has more branches that need their own copy than the whole budget could serve in the time of those two.
MAX_RELAY_BRANCH_COUNT = round(_SNAPSHOT_COPY_COUNT / SPARE_BUDGET_SHARE)
# What a congested hub sends to each branch: a hello in each round, and each log's small entries with their messages.
BRANCH_HELLO_BYTES = 170
_BRANCH_ENTRY_BYTES = 800
# Backlog may fill 94% of the budget, less a quarter of the projections' share.
_MAX_HUB_BUDGET_SHARE = 0.905
_MIN_HUB_BUDGET_SHARE = 0.56
_WIRE_BYTES_PER_SNAPSHOT_BYTE = (MAX_PAYLOAD_BYTES + PAYLOAD_OVERHEAD_BYTES) / BLOCK_CONTENT_BYTES
_HOP_SECONDS = 0.15


def compute_reconvergence_bound_rounds(
    fleet: FleetDefinition,
    layouts: Mapping[str, EncoderLayout],
    diameter_hops: int,
    waiting_rounds: float = 0.0,
    branch_count: int = 0,
) -> int:
    """Return detection + election + catch-up bytes / spare budget + depth x hop latency + `waiting_rounds`.

    `waiting_rounds` is the time that link outages add to the transfers of `list_transfer_rounds`.
    `branch_count` is the most healed parts of the mesh that one node alone connects. Each gets its own copy.
    """
    transfer_rounds = list_transfer_rounds(fleet, layouts)
    if branch_count > MAX_RELAY_BRANCH_COUNT:
        snapshot_bytes = compute_backlog_bytes(layouts) / _SNAPSHOT_COPY_COUNT
        hub_rounds = compute_hub_transfer_rounds(fleet, snapshot_bytes, len(layouts), branch_count)
        transfer_rounds = *transfer_rounds[:-1], max(transfer_rounds[-1], hub_rounds)
    path_rounds = len(transfer_rounds) * diameter_hops * _HOP_SECONDS / fleet.round_seconds
    fixed_rounds = _DETECTION_ROUNDS + _ELECTION_ROUNDS + _SNAPSHOT_REQUEST_ROUNDS
    return ceil(fixed_rounds + sum(transfer_rounds) + path_rounds + waiting_rounds)


def compute_hub_transfer_rounds(
    fleet: FleetDefinition, snapshot_bytes: float, log_count: int, branch_count: int
) -> float:
    """Return the time in which a congested hub sends `snapshot_bytes` to each of `branch_count` neighbours."""
    entry_interval = min(CATCH_UP.congested_interval, fleet.max_stale_rounds)
    usual_bytes = branch_count * (BRANCH_HELLO_BYTES + _BRANCH_ENTRY_BYTES * log_count / entry_interval)
    spare_share = max(_MIN_HUB_BUDGET_SHARE, _MAX_HUB_BUDGET_SHARE - usual_bytes / fleet.budget_bytes)
    return _WIRE_BYTES_PER_SNAPSHOT_BYTE * branch_count * snapshot_bytes / (spare_share * fleet.budget_bytes)


def list_transfer_rounds(fleet: FleetDefinition, layouts: Mapping[str, EncoderLayout]) -> tuple[float, ...]:
    """Return the link time of what crosses the mesh in turn: the new head, a snapshot's request, and the snapshot."""
    return 0.0, 0.0, compute_backlog_bytes(layouts) / (SPARE_BUDGET_SHARE * fleet.budget_bytes)


def compute_backlog_bytes(layouts: Mapping[str, EncoderLayout]) -> float:
    """Return how much backlog a relay can send within the bound, beside its usual traffic."""
    return _SNAPSHOT_COPY_COUNT * _MAX_SNAPSHOT_BYTES_PER_PARAMETER * sum(map(count_parameters, layouts.values()))


def compute_least_transfer_rounds(fleet: FleetDefinition, layouts: Mapping[str, EncoderLayout]) -> float:
    """Return the link time of typical snapshots of all encoders at the whole budget."""
    return CATCH_UP.snapshot_bytes_per_parameter * sum(map(count_parameters, layouts.values())) / fleet.budget_bytes
