"""Random fault schedules: a small fleet with a small model, overlapping faults, then `QUIET_ROUNDS` without any.

A fifth of the schedules also have a cut that never heals, and so end with several stable components.
Each seed enables its own random subset of the fault kinds (swarm testing), so that frequent faults do not mask rare
ones. Each node is a group of its own, so that an event can target any subset of the nodes.
"""

import math
import random
from collections.abc import Sequence
from functools import partial
from itertools import pairwise, product
from typing import Any, NamedTuple, get_args

from msgspec.structs import replace

from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.city import City
from sheafmesh.testbed.links import LinkModel
from sheafmesh.testbed.scenario import SENSORS, EventKind, Scenario, parse_scenario
from sheafmesh.testbed.seeding import derive_seed
from sheafmesh.testbed.simulator.host import CrashPoint
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT

FAULT_ROUNDS = 24
# Long runs pass the periodic snapshots, and larger models split entries and snapshots into many chunks.
LONG_FAULT_ROUNDS = 96
LONG_RUN_PROBABILITY = 0.03
PARAMETER_COUNTS = (MIN_PARAMETER_COUNT, MIN_PARAMETER_COUNT, 6_000, 24_000)
QUIET_ROUNDS = 20
# A node with few labels sends no projection and no sum, and one with under about 430 stops sending sums.
SAMPLE_COUNT_RANGES = ((8, 24), (16, 600), (450, 600), (24, 96))
# One seed in this many has a `faulty_compute` event. The others keep the schedules that regression tests name.
FAULTY_COMPUTE_INTERVAL = 9
CLOCK_STEPS_SECONDS = (-3600, 3600, -25, 25, -4, 4)

_NETWORK_KINDS = ("partition", "one_way")
_EVENT_KINDS = [kind for kind in get_args(EventKind) if kind not in ("drift", "surge", "faulty_compute", "input_shift")]


class Fault(NamedTuple):
    """A fault of one node, of the link between two `nodes`, or of every link if `nodes` is empty."""

    start_time: float
    end_time: float
    nodes: frozenset[int]


def get_stable_time(scenario: Scenario) -> int:
    """Return the time at which a schedule's faults have ended."""
    return scenario.round_count - QUIET_ROUNDS


def draw_scenario(seed: int) -> Scenario:
    """Return the seed's fleet and events."""
    rng = random.Random(derive_seed(seed, "fault scenario"))
    fault_rounds = LONG_FAULT_ROUNDS if rng.random() < LONG_RUN_PROBABILITY else FAULT_ROUNDS
    sensors = rng.sample(SENSORS, 2)
    sample_range = random.Random(derive_seed(seed, "sample counts")).choice(SAMPLE_COUNT_RANGES)
    groups = [_draw_group(f"n{index}", sensors, sample_range, rng) for index in range(rng.randint(2, 6))]
    if rng.random() < 0.15:
        groups[-1] |= {"areas": ["main-area", "main-area"], "move_interval_rounds": rng.randint(4, 12)}
    kinds = rng.sample(_EVENT_KINDS, rng.randint(1, 5)) + list(_NETWORK_KINDS[: rng.randint(0, 2)])
    names = [group["name"] for group in groups]
    events = [_draw_event(rng.choice(kinds), names, fault_rounds, rng) for _ in range(rng.randint(1, 7))]
    if rng.random() < 0.2:
        events.append(_draw_event(rng.choice(_NETWORK_KINDS), names, fault_rounds, rng))
        events[-1]["round_range"][1] = fault_rounds + QUIET_ROUNDS
        groups[-1] |= {"areas": ["main-area"], "move_interval_rounds": None}
    if (seed + 1) % FAULTY_COMPUTE_INTERVAL == 0:
        events.append(_draw_faulty_compute(names, fault_rounds, random.Random(derive_seed(seed, "faulty compute"))))
    return parse_scenario(
        {
            "seed": seed,
            "round_count": fault_rounds + QUIET_ROUNDS,
            "parameter_count": rng.choice(PARAMETER_COUNTS),
            "budget_bytes": rng.choice((24_000, 32_000)),
            "max_stale_rounds": rng.randint(2, 5),
            "mean_degree": rng.uniform(1, 4),
            "topologies": {"main-area": rng.choice(("geometric", "geometric", "line", "star"))},
            "group": groups,
            "event": events,
        }
    )


def inject_faults(simulation: Simulation, scenario: Scenario) -> list[Fault]:
    """Add what a scenario file cannot express: enumerated crashes, and link faults, which it returns."""
    rng = random.Random(derive_seed(scenario.seed, "injected faults"))
    stable_time = get_stable_time(scenario)
    city = City(replace(scenario, round_count=simulation.deployment.scenario.round_count))
    simulation.links = links = _ErraticLinks(city, stable_time, rng)
    for _ in range(rng.choice((0, 1, 3, 8))):
        host, point = rng.choice(list(simulation.hosts.values())), rng.choice(list(CrashPoint))
        simulation.schedule_call(rng.uniform(0, stable_time - 2), host.index, partial(host.arm_crash, point))
    for host in simulation.hosts.values():
        simulation.schedule_call(stable_time - 1, host.index, partial(host.arm_crash, None))
    return links.list_faults()


def list_faults(run: Run) -> list[Fault]:
    """Return when a node was down or paused, a disk was full, or a cut was in force that heals later.

    The bound makes no allowance for the other events: replay, bad labels, bus moves, and a wrong clock after its boot.
    """
    faults = []
    for node, up_intervals in run.up_intervals.items():
        intervals = [(end, start) for (_, end), (start, _) in pairwise([(-math.inf, -math.inf), *up_intervals])]
        intervals += run.deployment.plan.full_disk_intervals.get(node, ())
        faults += [Fault(start, end, frozenset({node})) for start, end in intervals]
    for event in run.scenario.events:
        if event.kind == "faulty_compute":
            nodes = frozenset(run.deployment.city.list_targets(event))
            faults.append(Fault(event.start_time, event.end_time + CHECKS.min_quarantine_rounds, nodes))
        if event.kind in _NETWORK_KINDS:
            end_time = event.start_time if event.end_time > run.scenario.round_count else event.end_time
            targets = set(run.deployment.city.list_targets(event))
            pairs = product(targets, set(range(run.scenario.node_count)) - targets)
            faults += [Fault(event.start_time, end_time, frozenset(pair)) for pair in pairs]
    return faults


def list_quiet_times(scenario: Scenario, faults: Sequence[Fault], bound_rounds: int) -> list[float]:
    """Return the stable time, and the end of each fault that `bound_rounds` without a fault follow."""
    end_times = {max(0.0, end) for _, end, _ in faults} | {get_stable_time(scenario)}
    return sorted(
        time
        for time in end_times
        if time == get_stable_time(scenario)
        or not any(start < time + bound_rounds and end > time for start, end, _ in faults)
    )


class _ErraticLinks(LinkModel):
    """Until the stable time: extra loss, duplication, long delays, and outages of single directions."""

    def __init__(self, city: City, stable_time: int, rng: random.Random) -> None:
        super().__init__(city)
        self._rng = rng
        self._stable_time = stable_time
        self._loss, self._duplication, self._delay = (rng.choice((0, 0, 0.05, 0.3)) for _ in range(3))
        self._outages = []
        for _ in range(rng.choice((0, 2, 6)) if city.edges else 0):
            start_time = rng.uniform(-1, self._stable_time)
            self._outages.append((tuple(rng.sample(rng.choice(city.edges), 2)), start_time, rng.expovariate(1 / 5)))

    def list_faults(self) -> list[Fault]:
        """Return when datagrams are lost or delayed. Duplication is not a fault for the reconvergence bound."""
        end_time = self._stable_time
        faults = [Fault(start, min(start + length, end_time), frozenset(link)) for link, start, length in self._outages]
        return faults + ([Fault(-math.inf, end_time, frozenset())] if self._loss or self._delay else [])

    def transmit_datagram(self, sender: int, receiver: int, datagram_bytes: int, time: float) -> tuple[float, ...]:
        arrival_times, rng = super().transmit_datagram(sender, receiver, datagram_bytes, time), self._rng
        if time >= self._stable_time:
            return arrival_times
        is_down = any(
            link == (sender, receiver) and 0 <= time - start < length for link, start, length in self._outages
        )
        if is_down or rng.random() < self._loss:
            return ()
        if rng.random() < self._duplication:
            arrival_times *= 2
        return tuple(arrival + (rng.random() < self._delay) * 8 * rng.random() ** 4 for arrival in arrival_times)


def _draw_group(name: str, sensors: list[str], sample_range: tuple[int, int], rng: random.Random) -> dict[str, Any]:
    return {
        "name": name,
        "node_count": 1,
        "sensor_sets": [rng.choice((sensors[0], sensors[0], sensors[1], "+".join(sensors)))],
        "task_sets": [rng.choice(("beam", "beam", "blockage", "beam+blockage"))],
        "sample_count_range": sample_range,
        "sample_rate_per_round": rng.choice((0, 0.3)),
        "latency_ms": rng.choice((5, 20, 20, 100)),
    }


def _draw_faulty_compute(names: list[str], fault_rounds: int, rng: random.Random) -> dict[str, Any]:
    """Return an event of one faulty node. Its quarantine may last into the quiet rounds."""
    first_round = rng.randint(2, fault_rounds // 2)
    event = {"kind": "faulty_compute", "round_range": [first_round, min(first_round + 10, fault_rounds - 2)]}
    role, factor = rng.choice(("holder", "relay", "sequencer")), rng.choice((-10, -1, 30))
    return event | {"targets": names if role == "sequencer" else rng.sample(names, 1), "role": role, "factor": factor}


def _draw_event(kind: str, names: list[str], fault_rounds: int, rng: random.Random) -> dict[str, Any]:
    first_round = rng.choice((0, *range(fault_rounds - 2)))
    last_round = min(first_round + rng.choice((0, 1, 3, 6, fault_rounds // 2, fault_rounds - 6)), fault_rounds - 2)
    target_count = rng.randint(1, len(names) - (kind in _NETWORK_KINDS))
    if kind in ("clock_step", "bad_labels", "join"):
        target_count = rng.choice((1, 1, target_count))
    event = {"kind": kind, "round_range": [first_round, last_round], "targets": rng.sample(names, target_count)}
    if kind in ("replay", "crash_mid_exchange"):
        return event | {"fraction": rng.uniform(0.1, 0.8)}
    if kind == "clock_step":
        return event | {"factor": rng.choice(CLOCK_STEPS_SECONDS)}
    return event | {"factor": rng.randint(2, 8)} if kind == "kill_sequencers" else event
