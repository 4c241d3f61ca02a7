"""The nodes of a scenario, their links over time, and the nodes that each event selects.

Times are mesh times: fractional rounds since the fleet epoch. Nodes are addressed by their index in `City.nodes`.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from sheafmesh.config import InputError, prefix_input_errors
from sheafmesh.testbed.dataset import Dataset, Recording
from sheafmesh.testbed.scenario import (
    DEFAULT_SAMPLE_COUNT_RANGE,
    DEFAULT_SENSOR_SETS,
    SENSORS,
    TASKS,
    Event,
    Group,
    ListedNode,
    Scenario,
    parse_name_set,
)
from sheafmesh.testbed.seeding import derive_rng
from sheafmesh.testbed.topology import Edge, Positions, build_area, draw_cluster_scores

DEFAULT_MOVE_INTERVAL_ROUNDS = 20


@dataclass(frozen=True)
class CityNode:
    """One node. `area` and `position` (in the area's unit square) are those of its site, where a bus starts.

    With a dataset, its samples are the rows of `recording.train` from `first_row` on.
    """

    index: int
    id: str
    group: Group
    area: str
    position: tuple[float, float]
    sensors: tuple[str, ...]
    tasks: tuple[str, ...]
    initial_sample_count: int
    uplink_kbps: float
    recording: Recording | None = None
    first_row: int = 0


class BusStop(NamedTuple):
    """A bus's location and links from `time` until its next stop. The first stop's time is minus infinity."""

    time: float
    area: str
    position: tuple[float, float]
    neighbors: tuple[int, ...]


class City:
    """Everything about the fleet that the scenario and its seed determine, except samples and faults."""

    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self._members = _list_members(scenario)
        self._positions: Positions = np.zeros((scenario.node_count, 2))
        self._listed_nodes = _index_listed_nodes(scenario, self._members)
        self.edges = self._place_listed_nodes() if scenario.nodes else self._build_areas() + self._build_bridges()
        """The links between fixed nodes."""
        self.bus_stops = self._build_bus_stops()
        """Each bus's stops in time order."""
        self.dataset = None if scenario.dataset is None else Dataset(Path(scenario.dataset))
        self._site_use_counts: Counter[tuple[str, ...]] = Counter()
        self.nodes: list[CityNode] = []
        for group in scenario.groups:
            with prefix_input_errors(f"group {group.name!r}"):
                self.nodes += self._build_nodes(group)
        for index, listed_node in self._listed_nodes.items():
            with prefix_input_errors(f"node {listed_node.id!r}"):
                self.nodes[index] = _apply_listed_values(self.nodes[index], listed_node)
        self._allocate_rows()
        self.index_by_id = {node.id: node.index for node in self.nodes}
        self._link_intervals = self._build_link_intervals()

    def get_neighbors(self, index: int, time: float) -> list[int]:
        """Return the nodes that are linked to node `index` at `time`, in ascending order."""
        return sorted(other for other in self._link_intervals[index] if self.is_linked(index, other, time))

    def list_all_neighbors(self, index: int) -> list[int]:
        """Return the nodes that are linked to node `index` at any time."""
        return list(self._link_intervals[index])

    def get_max_degree(self, index: int) -> int:
        """Return the largest number of links that node `index` has at one time."""
        change_times = {time for times in self._link_intervals[index].values() for time in times}
        return max((len(self.get_neighbors(index, time)) for time in change_times), default=0)

    def is_linked(self, index: int, other: int, time: float) -> bool:
        """Return whether the two nodes have a link at `time`, whatever its outages and faults."""
        return bisect_right(self._link_intervals[index].get(other, ()), time) % 2 == 1

    def get_location(self, index: int, time: float) -> tuple[str, tuple[float, float]]:
        """Return the area and the position of node `index` at `time`."""
        stops = self.bus_stops.get(index)
        location = stops[bisect_right(stops, time, key=lambda stop: stop.time) - 1] if stops else self.nodes[index]
        return location.area, location.position

    def is_target(self, event: Event, index: int, time: float) -> bool:
        """Return whether `event.targets` names the node's group, or its area at `time`, and it has any `sensor`."""
        node = self.nodes[index]
        if event.sensor is not None and event.sensor not in node.sensors:
            return False
        return not event.targets or not {node.group.name, self.get_location(index, time)[0]}.isdisjoint(event.targets)

    def list_targets(self, event: Event) -> list[int]:
        """Return the targets at the start of `event`."""
        return [node.index for node in self.nodes if self.is_target(event, node.index, event.start_time)]

    def draw_targets(self, event_index: int) -> list[int]:
        """Return the event's `fraction` of its targets, rounded up and drawn from the seed."""
        event = self.scenario.events[event_index]
        targets = self.list_targets(event)
        target_count = math.ceil(round(event.fraction * len(targets), 9))
        order = derive_rng(self.scenario.seed, "targets", event_index).permutation(len(targets))
        return sorted(targets[position] for position in order[:target_count])

    def draw_arrivals(self, index: int, group: Group) -> NDArray[np.int64]:
        """Return the numbers of new samples of node `index` in rounds 1 to `round_count` - 1."""
        rng = derive_rng(self.scenario.seed, "arrivals", index)
        return rng.poisson(group.sample_rate_per_round, self.scenario.round_count - 1)

    def _place_listed_nodes(self) -> list[Edge]:
        """Set the positions of the listed nodes, and return the links that either end names."""
        rng = derive_rng(self.scenario.seed, "listed positions")
        indices = {node.id: index for index, node in self._listed_nodes.items()}
        edges: set[Edge] = set()
        for index, node in self._listed_nodes.items():
            self._positions[index] = node.position or rng.random(2)
            edges.update((min(index, indices[name]), max(index, indices[name])) for name in node.neighbours)
        return sorted(edges)

    def _build_areas(self) -> list[Edge]:
        edges = []
        for area in self.scenario.area_sizes:
            members = self._members[area]
            topology = self.scenario.topologies.get(area, "geometric")
            rng = derive_rng(self.scenario.seed, "area", area)
            self._positions[members], area_edges = build_area(topology, len(members), self.scenario.mean_degree, rng)
            edges += [(members[first], members[second]) for first, second in area_edges]
        return edges

    def _build_bridges(self) -> list[Edge]:
        rng = derive_rng(self.scenario.seed, "bridges")
        edges: set[Edge] = set()
        for first_area, second_area, link_count in self.scenario.bridges:
            expected_count = len(edges) + link_count
            while len(edges) < expected_count:
                ends = [
                    self._members[area][rng.integers(len(self._members[area]))] for area in (first_area, second_area)
                ]
                edges.add((min(ends), max(ends)))
        return sorted(edges)

    def _build_bus_stops(self) -> dict[int, list[BusStop]]:
        trees = {area: KDTree(self._positions[self._members[area]]) for area in self.scenario.area_sizes}
        buses = [
            (group, index) for group in self.scenario.groups if group.is_bus for index in self._members[group.name]
        ]
        return {index: self._draw_route(group, index, trees) for group, index in buses}

    def _draw_route(self, group: Group, index: int, trees: dict[str, KDTree]) -> list[BusStop]:
        rng = derive_rng(self.scenario.seed, "route", index)
        interval = group.move_interval_rounds or DEFAULT_MOVE_INTERVAL_ROUNDS
        cycle = group.areas + group.areas[-2:0:-1]
        first_step = int(rng.integers(len(cycle)))
        move_times = np.arange(rng.uniform(0, interval), self.scenario.round_count, interval).tolist()
        stops = []
        for step, time in enumerate([-math.inf, *move_times], first_step):
            area = cycle[step % len(cycle)]
            members = self._members[area]
            x, y = rng.random(2).tolist()
            link_count = min(max(int(self.scenario.mean_degree // 2), 1), len(members))
            nearest = np.atleast_1d(trees[area].query((x, y), link_count)[1])
            stops.append(BusStop(time, area, (x, y), tuple(sorted(members[rank] for rank in nearest))))
        self._positions[index] = stops[0].position
        return stops

    def _build_nodes(self, group: Group) -> list[CityNode]:
        rng = derive_rng(self.scenario.seed, "group", group.name)
        members = self._members[group.name]
        task_ranks = rng.permutation(len(members))
        sample_counts = _draw_log_uniform(group.sample_count_range or DEFAULT_SAMPLE_COUNT_RANGE, len(members), rng)
        uplinks_kbps = _draw_log_uniform(group.uplink_kbps_range, len(members), rng)
        recordings = self._assign_recordings(group)
        sensor_sets, task_sets = [], []
        for rank, recording in enumerate(recordings):
            sensor_texts, task_texts = group.sensor_sets or DEFAULT_SENSOR_SETS, group.task_sets or ("+".join(TASKS),)
            sensors: tuple[str, ...] = SENSORS
            tasks: tuple[str, ...] = TASKS
            prefix = ""
            if recording is not None:
                sensors, tasks, prefix = recording.config.sensors, recording.config.tasks, f"site {recording.name!r}: "
                sensor_texts, task_texts = (
                    group.sensor_sets or ("+".join(sensors),),
                    group.task_sets or ("+".join(tasks),),
                )
            sensor_sets.append(parse_name_set(f"{prefix}sensor_sets", sensor_texts[rank % len(sensor_texts)], sensors))
            task_sets.append(
                parse_name_set(f"{prefix}task_sets", task_texts[task_ranks[rank] % len(task_texts)], tasks)
            )
        if group.sensor_placement == "clustered":
            sensor_sets = _cluster_cameras(sensor_sets, self._positions[members], rng)
        return [
            CityNode(
                index=index,
                id=f"{group.name}-{rank}",
                group=group,
                area=self.bus_stops[index][0].area if group.is_bus else group.areas[0],
                position=tuple(self._positions[index].tolist()),
                sensors=sensor_sets[rank],
                tasks=tuple(sorted(task_sets[rank])),
                initial_sample_count=round(sample_counts[rank]),
                uplink_kbps=uplinks_kbps[rank],
                recording=recordings[rank],
            )
            for rank, index in enumerate(members)
        ]

    def _assign_recordings(self, group: Group) -> list[Recording | None]:
        """Give each node the next site. A group continues the rotation of earlier groups with the same sites."""
        if self.dataset is None:
            return [None] * group.node_count
        names = tuple(self.dataset.match_sites(group.sites or ("*",)))
        first_rank = self._site_use_counts[names]
        self._site_use_counts[names] += group.node_count
        return [self.dataset.get_recording(names[(first_rank + rank) % len(names)]) for rank in range(group.node_count)]

    def _allocate_rows(self) -> None:
        """Give the nodes of each site disjoint runs of rows. Those without a `sample_count_range` share the rest."""
        site_nodes: defaultdict[Recording, list[CityNode]] = defaultdict(list)
        for node in self.nodes:
            if node.recording is not None:
                if not set(node.sensors) <= set(node.recording.config.sensors):
                    raise InputError(
                        f"sensor_placement = 'clustered' gives node {node.id} the sensors {list(node.sensors)}, "
                        f"but site {node.recording.name!r} has {list(node.recording.config.sensors)}"
                    )
                site_nodes[node.recording].append(node)
        for recording, nodes in site_nodes.items():
            arrival_counts = [int(self.draw_arrivals(node.index, node.group).sum()) for node in nodes]
            fixed_counts = [node.initial_sample_count for node in nodes if node.group.sample_count_range]
            spare_count = len(recording.train) - sum(arrival_counts) - sum(fixed_counts)
            if spare_count < 0:
                raise InputError(
                    f"{recording.directory / 'train.npz'} has {len(recording.train)} rows, but its {len(nodes)} nodes "
                    f"need {sum(fixed_counts)} for sample_count_range and {sum(arrival_counts)} for "
                    f"sample_rate_per_round with seed {self.scenario.seed}"
                )
            first_row = 0
            for node, arrival_count in zip(nodes, arrival_counts, strict=True):
                is_fixed = node.group.sample_count_range is not None
                count = node.initial_sample_count if is_fixed else spare_count // (len(nodes) - len(fixed_counts))
                self.nodes[node.index] = replace(node, initial_sample_count=count, first_row=first_row)
                first_row += count + arrival_count

    def _build_link_intervals(self) -> list[dict[int, list[float]]]:
        """Return, for each node and neighbour, the ascending times at which their link appears and disappears."""
        intervals: list[dict[int, list[float]]] = [{} for _ in self.nodes]
        for first, second in self.edges:
            intervals[first][second] = intervals[second][first] = [-math.inf]
        for bus, stops in self.bus_stops.items():
            for stop, end_time in zip(stops, [*(stop.time for stop in stops[1:]), math.inf], strict=True):
                for neighbor in stop.neighbors:
                    intervals[neighbor][bus] = intervals[bus].setdefault(neighbor, [])
                    intervals[bus][neighbor] += [stop.time, end_time]
        return intervals


def _list_members(scenario: Scenario) -> dict[str, list[int]]:
    """Return the node indices of each group, and the fixed nodes' indices of each area."""
    members: dict[str, list[int]] = defaultdict(list)
    first_index = 0
    for group in scenario.groups:
        members[group.name] += range(first_index, first_index + group.node_count)
        if not group.is_bus:
            members[group.areas[0]] += members[group.name]
        first_index += group.node_count
    return members


def _index_listed_nodes(scenario: Scenario, members: dict[str, list[int]]) -> dict[int, ListedNode]:
    """Return the listed nodes by index. Those of a group keep their order."""
    unused_indices = {group.name: iter(members[group.name]) for group in scenario.groups}
    return {next(unused_indices[node.group]): node for node in scenario.nodes}


def _apply_listed_values(node: CityNode, listed_node: ListedNode) -> CityNode:
    site = node.recording.config if node.recording else None
    sensors, tasks = node.sensors, node.tasks
    if listed_node.sensors is not None:
        sensors = parse_name_set("sensors", listed_node.sensors, site.sensors if site else SENSORS)
    if listed_node.tasks is not None:
        tasks = tuple(sorted(parse_name_set("tasks", listed_node.tasks, site.tasks if site else TASKS)))
    uplink_kbps = listed_node.uplink_kbps or node.uplink_kbps
    return replace(node, id=listed_node.id, sensors=sensors, tasks=tasks, uplink_kbps=uplink_kbps)


def _cluster_cameras(
    sensor_sets: list[tuple[str, ...]], positions: Positions, rng: np.random.Generator
) -> list[tuple[str, ...]]:
    """Return the same sets, reordered so that the nodes with a camera are close together."""
    sensor_sets = sorted(sensor_sets, key=lambda sensors: "camera" in sensors)
    return [sensor_sets[rank] for rank in draw_cluster_scores(positions, rng).argsort().argsort()]


def _draw_log_uniform(bounds: tuple[float, float], count: int, rng: np.random.Generator) -> list[float]:
    """Draw from inclusive `bounds`. A lower bound of 0 shifts the distribution by 1, so that its logarithm exists."""
    shift = 1 if bounds[0] == 0 else 0
    values = np.exp(rng.uniform(math.log(bounds[0] + shift), math.log(bounds[1] + shift), count)) - shift
    return [float(value) for value in values.clip(*bounds)]
