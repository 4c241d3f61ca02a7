"""Random schedules for what the fleets of `fault_search.py` lack: slow paths, busy hubs and changed round lengths.

The log's and the serving invariants apply. Also, sections must flow from every node that has enough labels.
"""

import random
from collections import defaultdict
from functools import partial
from itertools import pairwise
from typing import Any

from msgspec.structs import replace

from sheafmesh.config import NodeConfig, Peer
from sheafmesh.node.definition import get_layouts
from sheafmesh.node.exchange import SHEAF_STREAM
from sheafmesh.storage.types import Commit
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import SENSORS, Scenario, parse_scenario
from sheafmesh.testbed.seeding import derive_seed
from sheafmesh.testbed.simulator.host import Host
from sheafmesh.testbed.simulator.log_invariants import LogInvariants
from sheafmesh.testbed.simulator.observer import Observer, combine_observers
from sheafmesh.testbed.simulator.seed_search import SeedResult
from sheafmesh.testbed.simulator.serving_invariants import ServingInvariants
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT

KINDS = ("slow_path", "hub", "round_length")
STABLE_TIME = 16
ROUND_COUNT = 40
LABEL_COUNT = 600
MAX_SECTION_GAP_ROUNDS = 8


class _SectionFlow(Observer):
    """Records when each node applies a section of each neighbour."""

    def __init__(self) -> None:
        self._times: defaultdict[tuple[str, str], list[float]] = defaultdict(list)

    def observe_commit(self, host: Host, time: float, commit: Commit) -> None:
        for update in commit.applied_updates:
            if update.stream == SHEAF_STREAM and time > STABLE_TIME:
                self._times[update.peer_id, host.id].append(time)

    def list_failures(self, deployment: Deployment) -> list[str]:
        """Describe each link from a node with labels that carried no section for `MAX_SECTION_GAP_ROUNDS`."""
        city, failures = deployment.city, []
        for sender in (node for node in city.nodes if node.initial_sample_count >= LABEL_COUNT):
            for receiver in (city.nodes[index] for index in city.get_neighbors(sender.index, STABLE_TIME)):
                times = [STABLE_TIME, *self._times[sender.id, receiver.id], ROUND_COUNT]
                if (gap_rounds := max(end - start for start, end in pairwise(times))) > MAX_SECTION_GAP_ROUNDS:
                    failures.append(f"sections: {receiver.id} applied none of {sender.id} for {gap_rounds:.0f} rounds")
        return failures


class _RetimedDeployment(Deployment):
    """A node's next start multiplies `round_seconds` by its item of `round_factors`."""

    def __init__(self, scenario: Scenario) -> None:
        self.round_factors: dict[int, float] = {}
        super().__init__(scenario)

    def build_node_config(self, index: int, peers: tuple[Peer, ...] = ()) -> NodeConfig:
        config = super().build_node_config(index, peers)
        round_seconds = self.round_factors.get(index, 1.0) * config.fleet.round_seconds
        return replace(config, fleet=replace(config.fleet, round_seconds=round_seconds))


def draw_scenario(seed: int) -> Scenario:
    """Return the seed's fleet and events. The seeds cycle through `KINDS`."""
    rng = random.Random(derive_seed(seed, "topology scenario"))
    keys = (_draw_slow_path, _draw_hub, _draw_line)[seed % len(KINDS)](rng)
    return parse_scenario({"seed": seed, "round_count": ROUND_COUNT, "parameter_count": MIN_PARAMETER_COUNT} | keys)


def run_seed(seed: int) -> SeedResult:
    """Simulate the seed's schedule with default settings."""
    kind, deployment = KINDS[seed % len(KINDS)], _RetimedDeployment(draw_scenario(seed))
    log, serving, sections = LogInvariants(deployment, [deployment.fleet]), ServingInvariants(), _SectionFlow()
    simulation = Simulation(deployment, combine_observers(log, serving, sections))

    def restart_host(host: Host, round_factor: float) -> None:
        deployment.round_factors[host.index] = round_factor
        host.kill_process()
        host.start_process()

    if kind == "round_length":
        round_factor = random.Random(derive_seed(seed, "round length")).choice((0.25, 0.5, 2.0))
        for host in list(simulation.hosts.values())[1:]:
            simulation.schedule_call(4.3, host.index, partial(restart_host, host, round_factor))
            simulation.schedule_call(STABLE_TIME - 6.3 + 2 * host.index, host.index, partial(restart_host, host, 1.0))
    simulation.run_until(ROUND_COUNT)
    diameter_hops = deployment.scenario.node_count - 1
    bound_rounds = compute_reconvergence_bound_rounds(deployment.fleet, get_layouts(deployment.fleet), diameter_hops)
    log.check_convergence([STABLE_TIME], bound_rounds)
    result = SeedResult(seed, log.failures + serving.failures + sections.list_failures(deployment))
    result.coverage.update({f"kind.{kind}": 1, "served_rounds": serving.served_round_count})
    return result


def _create_group(name: str, sensors: str, label_count: int, **keys: Any) -> dict[str, Any]:
    return {"name": name, "node_count": 1, "sensor_sets": [sensors], "sample_count_range": [label_count] * 2} | keys


def _draw_slow_path(rng: random.Random) -> dict[str, Any]:
    """Return two holders and the relays between them, whose links have up to the latency that the bound assumes."""
    keys = {"latency_ms": rng.choice((100, 120)), "uplink_kbps_range": [2000, 2000]}
    west_count, east_count = rng.choice(((LABEL_COUNT, LABEL_COUNT), (0, 0), (0, 90), (0, LABEL_COUNT)))
    groups = [
        _create_group("west", "camera", west_count, **keys),
        _create_group("relay", "radar", 0, node_count=rng.randint(3, 4), **keys),
        _create_group("east", "camera", east_count, **keys),
    ]
    kind, targets = rng.choice((("partition", ["west"]), ("power_cut", ["west", "relay", "east"])))
    event = {"kind": kind, "targets": targets, "round_range": [rng.choice((0, 8)), STABLE_TIME - 1]}
    return {"round_seconds": 1, "topologies": {"main-area": "line"}, "group": groups, "event": [event]}


def _draw_hub(rng: random.Random) -> dict[str, Any]:
    """Return a star that one link joins to a larger area."""
    sensors = "+".join(rng.sample(SENSORS, rng.choice((2, 4))))
    groups = [
        _create_group("hub", sensors, LABEL_COUNT, areas=["star"]),
        _create_group("leaf", sensors, 20, areas=["star"], node_count=rng.randint(3, 6)),
        _create_group("other", sensors, 0, areas=["town"], node_count=rng.randint(12, 30)),
    ]
    keys = {"parameter_count": 24_000, "budget_bytes": 32_000, "bridges": [["star", "town", 1]]}
    return keys | {"topologies": {"star": "star"}, "group": groups}


def _draw_line(rng: random.Random) -> dict[str, Any]:
    group = _create_group("n", rng.choice(SENSORS), LABEL_COUNT, node_count=rng.randint(3, 4))
    return {"topologies": {"main-area": "line"}, "group": [group]}
