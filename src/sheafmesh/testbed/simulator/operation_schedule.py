"""What an operator does during a random fault schedule: rollouts, pins, corrections, a revocation, discovered links.

The operations have a random stream of their own, so a seed has the same faults with and without them.
"""

import random
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, get_args

from msgspec.structs import replace

from sheafmesh.config import FleetDefinition, NodeConfig, Peer
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import Event, Scenario
from sheafmesh.testbed.seeding import derive_seed
from sheafmesh.testbed.simulator.fault_schedule import Fault, get_stable_time
from sheafmesh.testbed.simulator.host import format_address

OPERATION_PROBABILITY = 0.25
FIRST_OPERATION_TIME = 6
# The last restart or request is due this long before the stable time.
LAST_OPERATION_ROUNDS = 2

RolloutKind = Literal["reseeded", "wider", "narrow"]


class Rollout(NamedTuple):
    """Node i restarts with the new definition at `install_times[i]`, and with the old one again at `undo_times[i]`."""

    kind: RolloutKind
    sensor: str
    install_times: list[float]
    undo_times: list[float]
    promotion_times: dict[int, float]

    def change_fleet(self, fleet: FleetDefinition) -> FleetDefinition:
        """Return the new definition. `reseeded` replaces every encoder, and `narrow` is far worse than the old one."""
        if self.kind == "reseeded":
            return replace(fleet, seed=fleet.seed ^ 1)
        encoder = fleet.encoders[self.sensor]
        sizes = [2 * size for size in encoder.arguments["hidden_sizes"]] if self.kind == "wider" else [1]
        changed = replace(encoder, arguments=encoder.arguments | {"hidden_sizes": sizes})
        return replace(fleet, encoders=fleet.encoders | {self.sensor: changed})


class Pin(NamedTuple):
    """The model that `node` serves at `start_time` is pinned until `end_time`."""

    node: int
    start_time: float
    end_time: float


class Correction(NamedTuple):
    """`node` stores `row_count` samples with shuffled labels at `start_time`, which are corrected at `end_time`."""

    kind: Literal["deletion", "relabelling"]
    node: int
    start_time: float
    end_time: float
    row_count: int


class Revocation(NamedTuple):
    """The key of `node` is revoked in round `time`."""

    node: int
    time: int


@dataclass
class Operations:
    """`discovering_nodes` have no peers: they list every other node as a candidate."""

    rollout: Rollout | None = None
    pin: Pin | None = None
    correction: Correction | None = None
    revocation: Revocation | None = None
    discovering_nodes: set[int] = field(default_factory=set)

    def list_kinds(self) -> list[str]:
        """Return the names under which a search counts its coverage."""
        kinds = {
            "pin": self.pin,
            "revocation": self.revocation,
            "discovery": self.discovering_nodes,
            "promotion": self.rollout and self.rollout.promotion_times,
            "undone_rollout": self.rollout and self.rollout.undo_times,
        }
        names = [name for name, operation in kinds.items() if operation]
        return names + [operation.kind for operation in (self.rollout, self.correction) if operation]

    def list_faults(self, acknowledgement_times: Mapping[str, Sequence[float]]) -> list[Fault]:
        """Return when the nodes had different definitions, and when a revocation had not been delivered yet."""
        faults = []
        for times in (self.rollout.install_times, self.rollout.undo_times) if self.rollout else ():
            faults += [Fault(min(times), max(times), frozenset())] if times else []
        for name, delivery_times in acknowledgement_times.items():
            if self.revocation and name.startswith("revocation"):
                faults.append(Fault(self.revocation.time, delivery_times[0], frozenset({self.revocation.node})))
        return faults


class OperatedDeployment(Deployment):
    """`fleets` holds the definition of each node that does not have the scenario's.

    A revocation is a permanent partition in `scenario`, which the checkers read. The links must not enforce it.
    """

    def __init__(self, scenario: Scenario, overrides: Sequence[str], operations: Operations) -> None:
        if revocation := operations.revocation:
            round_range, targets = (revocation.time, scenario.round_count), (scenario.groups[revocation.node].name,)
            cut = Event(kind="partition", round_range=round_range, targets=targets)
            scenario = replace(scenario, events=(*scenario.events, cut))
        super().__init__(scenario, overrides)
        self.operations = operations
        self.fleets: dict[int, FleetDefinition] = {}

    def list_fleets(self) -> list[FleetDefinition]:
        """Return every definition that a node has during the run."""
        rollout = self.operations.rollout
        return [self.fleet, rollout.change_fleet(self.fleet)] if rollout else [self.fleet]

    def sign_revocation(self, index: int) -> tuple[bytes, bytes]:
        """Return the public key of node `index`, and the authority's signature on its revocation."""
        public_key = self.get_identity(index).public_key_bytes
        return public_key, self._authority.sign_revocation(public_key)

    def build_peers(self, index: int, time: float, get_address: Callable[[int], str]) -> tuple[Peer, ...]:
        peers = super().build_peers(index, time, get_address)
        discovering_nodes = self.operations.discovering_nodes
        return tuple(peer for peer in peers if not {index, self.city.index_by_id[peer.id]} & discovering_nodes)

    def build_node_config(self, index: int, peers: tuple[Peer, ...] = ()) -> NodeConfig:
        config = replace(super().build_node_config(index, peers), fleet=self.fleets.get(index, self.fleet))
        if index in self.fleets:  # `enroll` keeps the definition that it replaces.
            config = replace(config, earlier_fleets=tuple(self.list_fleets()[: 1 + (config.fleet == self.fleet)]))
        if self.operations.discovering_nodes:
            config = replace(config, max_guest_links=len(self.operations.discovering_nodes))
        if index not in self.operations.discovering_nodes:
            return config
        others = [(other, node_id) for other, node_id in enumerate(self.node_ids) if other != index]
        candidates = tuple(Peer(id=node_id, address=format_address(other)) for other, node_id in others)
        # With fewer slots than neighbours, the links would differ from those that the checkers assume.
        return replace(config, candidates=candidates, max_candidate_links=len(candidates))


def draw_operations(scenario: Scenario) -> Operations:
    """Return the operations for a result of `draw_scenario`. Each kind is drawn independently."""
    rng = random.Random(derive_seed(scenario.seed, "operations"))
    operations, nodes = Operations(), range(scenario.node_count)
    last_time = get_stable_time(scenario) - LAST_OPERATION_ROUNDS

    def draw_interval() -> list[float]:
        return sorted(rng.uniform(FIRST_OPERATION_TIME, last_time) for _ in range(2))

    if rng.random() < OPERATION_PROBABILITY:
        operations.rollout = _draw_rollout(scenario, draw_interval(), last_time, rng)
    if rng.random() < OPERATION_PROBABILITY:
        operations.pin = Pin(rng.choice(nodes), *draw_interval())
    if rng.random() < OPERATION_PROBABILITY:
        kind: Literal["deletion", "relabelling"] = "deletion" if rng.random() < 0.5 else "relabelling"
        start_time, end_time = draw_interval()
        operations.correction = Correction(kind, rng.choice(nodes), start_time, end_time, rng.choice((5, 100, 1500)))
    if rng.random() < OPERATION_PROBABILITY and not any(group.is_bus for group in scenario.groups):
        operations.revocation = Revocation(rng.choice(nodes), rng.randrange(last_time))
    if rng.random() < OPERATION_PROBABILITY:
        operations.discovering_nodes = set(rng.sample(nodes, rng.randint(1, 2)))
    return operations


def _draw_rollout(scenario: Scenario, interval: list[float], last_time: float, rng: random.Random) -> Rollout:
    start_time, end_time = interval
    install_times = [rng.uniform(start_time, end_time) for _ in scenario.groups]
    undo_times = [rng.uniform(end_time, last_time) for _ in scenario.groups] if rng.random() < 0.25 else []
    promoted_node = rng.randrange(scenario.node_count)
    promotion_times = {promoted_node: rng.uniform(end_time, last_time)} if rng.random() < 0.25 else {}
    sensor = rng.choice(rng.choice(scenario.groups).sensor_sets or ()).partition("+")[0]
    return Rollout(rng.choice(get_args(RolloutKind)), sensor, install_times, undo_times, promotion_times)
