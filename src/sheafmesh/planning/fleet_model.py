"""What the planner must know of the fleet's model and budget: how many links a site can have, and a hop's duration."""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from itertools import cycle

import numpy as np
from msgspec.structs import replace

from sheafmesh.config import MAX_PEER_COUNT, FleetDefinition, InputError, NodeConfig, Peer
from sheafmesh.model.state import count_parameters
from sheafmesh.node.definition import get_layouts
from sheafmesh.node.limits import compute_healing_budget_bytes, verify_healing_budget
from sheafmesh.runtime.fleet.inventory import InventoryNode
from sheafmesh.sync.log.entry_size import compute_max_factor_bytes, compute_modality_budget_bytes
from sheafmesh.sync.log.parameters import FLOOD
from sheafmesh.testbed.scenario import SENSORS
from sheafmesh.testbed.sizing import build_encoder_definitions, choose_embedding_size

# The inventory has no latencies. This is the scenario's default of 20 ms, with its mean jitter.
LATENCY_SECONDS = 0.025
# With hundreds of sites, the busiest relays keep entries at about this fraction of their greatest size.
_USUAL_SIZE_FRACTION = 0.5


def map_names(names: Iterable[str], synthetic_names: Sequence[str]) -> dict[str, str]:
    """Return a name of the synthetic city for each of `names`: its own if possible, or else first the unused ones."""
    names = sorted(set(names))
    substitutes = cycle(sorted(synthetic_names, key=lambda name: name in names))
    return {name: name if name in synthetic_names else next(substitutes) for name in names}


def create_assumed_fleet(nodes: Sequence[InventoryNode], parameter_count: int) -> FleetDefinition:
    """Return a fleet with the default budget, whose encoders are those of a scenario with `parameter_count`."""
    encoders = build_encoder_definitions(parameter_count)
    sensors = map_names((sensor for node in nodes for sensor in node.sensors), SENSORS)
    return FleetDefinition(
        name="assumed",
        authority_key="",
        epoch_unix_seconds=0,
        embedding_size=choose_embedding_size(parameter_count),
        encoders={sensor: encoders[synthetic_sensor] for sensor, synthetic_sensor in sensors.items()},
    )


class FleetModel:
    """A fleet definition, applied to the inventory's rows. The arrays are by site."""

    def __init__(self, fleet: FleetDefinition, nodes: Sequence[InventoryNode]) -> None:
        """Raise `InputError` for a row whose budget or uplink cannot carry its own neighbours, or a first one."""
        self.fleet = fleet
        self.layouts = get_layouts(fleet)
        self.parameter_count = sum(map(count_parameters, self.layouts.values()))
        config = NodeConfig(id="site", fleet=fleet, sensors=(), tasks=())
        self.required_bytes = [compute_healing_budget_bytes(config, count) for count in range(MAX_PEER_COUNT + 1)]
        """The least budget with which `enroll` accepts a site, by its number of links."""

        self.uplinks_kbps = np.array([node.uplink_kbps or config.uplink_kbps for node in nodes])
        self.seconds_per_byte = 8 / (1000 * self.uplinks_kbps)
        self.round_bytes = np.minimum(fleet.budget_bytes, self.uplinks_kbps * 1000 / 8 * fleet.round_seconds)
        self.link_limits = np.array(list(map(self.compute_link_limit, self.round_bytes)))
        max_factor_bytes = compute_max_factor_bytes(compute_modality_budget_bytes(fleet))
        self.entry_bytes = _USUAL_SIZE_FRACTION * max_factor_bytes + FLOOD.entry_header_bytes
        self.transfer_seconds = self.entry_bytes * self.seconds_per_byte
        self.max_candidate_links = config.max_candidate_links
        for node, uplink_kbps, link_limit in zip(nodes, self.uplinks_kbps, self.link_limits, strict=True):
            link_count = max(1, len(node.neighbours) + min(config.max_candidate_links, len(node.candidates or ())))
            if link_count > link_limit:
                _refuse_row(node, replace(config, id=node.id, uplink_kbps=float(uplink_kbps)), link_count)

    def compute_link_limit(self, round_bytes: float) -> int:
        """Return the most links of a site that can send `round_bytes` in a round."""
        return bisect_right(self.required_bytes, round_bytes) - 1


def _refuse_row(node: InventoryNode, config: NodeConfig, link_count: int) -> None:
    try:
        verify_healing_budget(replace(config, peers=(Peer(id="peer", address=""),) * link_count))
    except ValueError as error:
        raise InputError(f"line {node.line_number}: {error}") from error
    raise InputError(f"line {node.line_number}: node {node.id!r} has {link_count} links; the limit is {MAX_PEER_COUNT}")
