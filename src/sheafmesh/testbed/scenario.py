"""The scenario file: its schema, its defaults and its validation. `docs/testing/scenarios.md` is the reference."""

import math
import os
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, field

from sheafmesh.config import InputError, Name, Section, convert_table, read_toml
from sheafmesh.config.schema import MIN_FILE_BUDGET_BYTES
from sheafmesh.testbed.sizing import INPUT_SHAPES, MIN_PARAMETER_COUNT

SENSORS = tuple(INPUT_SHAPES)
TASKS = ("beam", "blockage")
DEFAULT_SENSOR_SETS = ("camera+position", "radar", "lidar+radar")
DEFAULT_SAMPLE_COUNT_RANGE = (20, 200)
SYNTHETIC_CITY_KEYS = ("parameter_count", "yaw_noise_rad", "codebook_count")
MAX_NODE_COUNT = 100_000
MAX_PARAMETER_COUNT = 100_000_000
MAX_SEED = 2**32 - 1

Label = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}\Z")]
Names = Annotated[tuple[str, ...], Meta(min_length=1)]
Round = Annotated[int, Meta(ge=0, le=1_000_000)]
Count = Annotated[int, Meta(gt=0, le=1_000_000_000)]
SampleCount = Annotated[int, Meta(ge=0, le=1_000_000)]
Positive = Annotated[float, Meta(gt=0, le=1e9)]
NonNegative = Annotated[float, Meta(ge=0, le=1e9)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
Finite = Annotated[float, Meta(ge=-1e9, le=1e9)]

EventKind = Literal[
    "partition",
    "one_way",
    "power_cut",
    "wipe",
    "crash_mid_exchange",
    "pause",
    "replay",
    "join",
    "drift",
    "dead_sensor",
    "bad_labels",
    "surge",
    "kill_sequencers",
    "clock_step",
    "full_disk",
    "restore_disk",
    "faulty_compute",
    "input_shift",
]
_KINDS_WITHOUT_FRACTION = ("partition", "one_way", "join", "surge", "kill_sequencers")
_KINDS_WITH_FACTOR = ("surge", "kill_sequencers", "clock_step", "faulty_compute", "input_shift")


class Group(Section, frozen=True, kw_only=True):
    """A set of like nodes: fixed in one area, or buses that travel several."""

    name: Label
    node_count: Count
    areas: Annotated[tuple[Label, ...], Meta(min_length=1)] = ("main-area",)
    move_interval_rounds: Count | None = None
    # None is the default of the synthetic city, or all that the node's recording has.
    sites: Names | None = None
    sensor_sets: Names | None = None
    sensor_placement: Literal["rotation", "clustered"] = "rotation"
    task_sets: Names | None = None
    sample_count_range: tuple[SampleCount, SampleCount] | None = None
    sample_rate_per_round: Annotated[float, Meta(ge=0, le=10_000)] = 0.0
    swept_beam_count: Annotated[int, Meta(ge=2, le=1_000_000)] | None = None
    uplink_kbps_range: tuple[Positive, Positive] = (200.0, 2000.0)
    outage_fraction: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    mean_outage_seconds: Annotated[float, Meta(ge=0.01, le=1e9)] = 10.0
    packet_loss: Fraction = 0.02
    latency_ms: NonNegative = 20.0
    request_rate_hz: NonNegative = 0.0

    def __post_init__(self) -> None:
        _validate_range("sample_count_range", self.sample_count_range or DEFAULT_SAMPLE_COUNT_RANGE)
        _validate_range("uplink_kbps_range", self.uplink_kbps_range)
        if self.move_interval_rounds is not None and not self.is_bus:
            raise ValueError(
                f"move_interval_rounds = {self.move_interval_rounds} needs several areas, "
                f"but areas = {list(self.areas)}"
            )

    @property
    def is_bus(self) -> bool:
        """Whether the group's nodes move between areas."""
        return len(self.areas) > 1


class ListedNode(Section, frozen=True, kw_only=True):
    """One fixed node, in place of a drawn one. A value that is None is drawn as for the rest of its group."""

    id: Name
    group: Label
    position: tuple[Fraction, Fraction] | None = None
    sensors: str | None = None
    tasks: str | None = None
    uplink_kbps: Positive | None = None
    neighbours: tuple[str, ...] = ()


class Event(Section, frozen=True, kw_only=True):
    """A fault or a change. It is active from `start_time` until `end_time`, in rounds."""

    kind: EventKind
    round_range: tuple[Round, Round]
    targets: tuple[str, ...] = ()  # Without any, an `input_shift` reaches the whole fleet.
    fraction: Fraction = 1.0
    factor: Finite | None = None
    role: Literal["holder", "relay", "sequencer"] | None = None
    sensor: str | None = None
    offset: Finite = 0.0
    noise: NonNegative = 0.0
    is_declared: bool = False

    def __post_init__(self) -> None:
        _validate_range("round_range", self.round_range)
        if self.kind in _KINDS_WITHOUT_FRACTION and self.fraction != 1:
            raise ValueError(f"kind = {self.kind!r} takes no fraction, but fraction = {self.fraction}")
        if self.role is not None and self.kind != "faulty_compute":
            raise ValueError(f"kind = {self.kind!r} takes no role, but role = {self.role!r}")
        if self.is_declared and self.kind != "drift":
            raise ValueError(f"kind = {self.kind!r} cannot be declared, but is_declared = true")
        if self.kind != "input_shift":
            if not self.targets:
                raise ValueError(f"kind = {self.kind!r} needs targets")
            for key, value in (("sensor", self.sensor), ("offset", self.offset), ("noise", self.noise)):
                if value:
                    raise ValueError(f"kind = {self.kind!r} takes no {key}, but {key} = {value!r}")
        elif self.sensor is None:
            raise ValueError("kind = 'input_shift' needs a sensor")
        if self.factor is None:
            if self.kind in _KINDS_WITH_FACTOR:
                raise ValueError(f"kind = {self.kind!r} needs a factor")
        elif self.kind not in _KINDS_WITH_FACTOR:
            raise ValueError(f"kind = {self.kind!r} takes no factor, but factor = {self.factor}")
        elif self.kind == "surge" and self.factor < 0:
            raise ValueError(f"kind = 'surge' needs factor >= 0, but factor = {self.factor}")
        elif self.kind == "kill_sequencers" and self.factor < 1:
            raise ValueError(f"kind = 'kill_sequencers' needs factor >= 1 round, but factor = {self.factor}")

    @property
    def start_time(self) -> int:
        """The start of the range's first round."""
        return self.round_range[0]

    @property
    def end_time(self) -> int:
        """The end of the range's last round."""
        return self.round_range[1] + 1


class Expectations(Section, frozen=True, kw_only=True):
    """The `[expect]` table. A condition that is None is not evaluated."""

    min_gap_closed: Finite | None = None
    min_group_gap_closed: Finite | None = None
    max_worst_decile_harm: Finite | None = None
    deadline_round: Round | None = None
    recovery_rounds: Round = 0
    max_disagreement: NonNegative | None = None
    max_p99_ms: Positive | None = None


class Scenario(Section, frozen=True, kw_only=True):
    """A scenario file. The run covers the times 0 to `round_count`, in rounds."""

    seed: Annotated[int, Meta(ge=-(2**31), le=MAX_SEED)] = 0
    dataset: str | None = None
    round_count: Annotated[int, Meta(gt=0, le=1_000_000)] = 100
    round_seconds: Positive = 10.0
    parameter_count: Annotated[int, Meta(ge=MIN_PARAMETER_COUNT, le=MAX_PARAMETER_COUNT)] = 100_000
    budget_bytes: Count = 32_000
    file_budget_bytes: Annotated[int, Meta(ge=MIN_FILE_BUDGET_BYTES)] | None = None
    max_stale_rounds: Count = 4
    job_seconds_range: tuple[Positive, Positive] | None = None
    restart_rate_per_hour: Annotated[float, Meta(ge=0, le=3600)] = 0.0
    mean_degree: Annotated[float, Meta(gt=0, le=64)] = 6.0
    bridges: tuple[tuple[str, str, Count], ...] = ()
    topologies: dict[str, Literal["geometric", "corridor", "line", "star"]] = field(default_factory=dict)
    yaw_noise_rad: Annotated[float, Meta(ge=0, le=math.pi)] = 0.03
    codebook_count: Annotated[int, Meta(gt=0, le=1000)] = 1
    groups: Annotated[tuple[Group, ...], Meta(min_length=1)] = field(name="group")
    nodes: tuple[ListedNode, ...] = field(default=(), name="node")
    events: tuple[Event, ...] = field(default=(), name="event")
    expect: Expectations = field(default_factory=Expectations)

    def __post_init__(self) -> None:
        if self.node_count > MAX_NODE_COUNT:
            raise ValueError(f"the groups' node_count values sum to {self.node_count}; the limit is {MAX_NODE_COUNT}")
        if self.job_seconds_range is not None:
            _validate_range("job_seconds_range", self.job_seconds_range)
        _validate_names(self)
        _validate_links(self)
        if self.nodes:
            _validate_listed_nodes(self)
        _validate_samples(self)
        _validate_rounds(self)

    @property
    def node_count(self) -> int:
        """The number of nodes in all groups."""
        return sum(group.node_count for group in self.groups)

    @property
    def area_sizes(self) -> dict[str, int]:
        """The number of fixed nodes in each area, in order of first mention."""
        sizes = {area: 0 for group in self.groups for area in group.areas}
        for group in self.groups:
            if not group.is_bus:
                sizes[group.areas[0]] += group.node_count
        return sizes


def load_scenario(path: Path, seed: int | None = None) -> Scenario:
    """Read a scenario file; `seed` replaces the file's. Raise `InputError` with the key and the value at fault."""
    table = _read_scenario_table(path)
    for key in SYNTHETIC_CITY_KEYS:
        if "dataset" in table and key in table:
            raise InputError(f"{path}: {key} = {table[key]!r:.80} describes the synthetic city, but dataset is set")
    return parse_scenario(table if seed is None else table | {"seed": seed}, path)


def parse_scenario(table: dict[str, Any], source: object = "scenario") -> Scenario:
    """Validate a decoded scenario file. A negative seed is read as its unsigned 32-bit value."""
    scenario = convert_table(table, Scenario, source)
    return msgspec.structs.replace(scenario, seed=scenario.seed & MAX_SEED)


def parse_name_set(key: str, text: str, choices: Sequence[str]) -> tuple[str, ...]:
    """Split a set such as `camera+radar`, in any letter case, into members of `choices`. Keep its order."""
    names = {name.lower(): name for name in choices} | {name: name for name in choices}
    members = tuple(names.get(part.strip()) or names.get(part.strip().lower(), "") for part in text.split("+"))
    if "" in members or len(set(members)) < len(members):
        raise InputError(f"{key} contains {text!r}; expected distinct names of {', '.join(choices)} joined by '+'")
    return members


def _read_scenario_table(path: Path, derived_paths: tuple[Path, ...] = ()) -> dict[str, Any]:
    """Return the file's table with `extends` and `group_overrides` resolved. `derived_paths` are the files above it."""
    table = read_toml(path)
    if isinstance(table.get("dataset"), str):
        table["dataset"] = os.path.realpath(path.parent / table["dataset"])
    if "extends" in table:
        base_name = convert_table(table.pop("extends"), str, f"{path}: extends")
        base_path, derived_paths = path.parent / base_name, (*derived_paths, path.resolve())
        if base_path.resolve() in derived_paths:
            raise InputError(f"{path}: extends = {base_name!r} forms a cycle")
        table = _read_scenario_table(base_path, derived_paths) | table
    if "group_overrides" in table:
        overrides = convert_table(table.pop("group_overrides"), dict[str, dict[str, Any]], f"{path}: group_overrides")
        groups = convert_table(table.get("group", []), list[dict[str, Any]], f"{path}: group")
        names = [str(group.get("name")) for group in groups]
        for name in overrides:
            if name not in names:
                raise InputError(f"{path}: group_overrides contains {name!r}; the groups are {names}")
        table["group"] = [group | overrides.get(name, {}) for name, group in zip(names, groups, strict=True)]
    return table


def _validate_samples(scenario: Scenario) -> None:
    """The sensors, tasks and sites of a dataset are checked when `City` reads it."""
    for index, event in enumerate(scenario.events):
        if event.kind == "drift" and scenario.dataset is not None:
            raise ValueError(f"event[{index}].kind = 'drift' needs the synthetic city, but dataset is set")
    for group in scenario.groups if scenario.dataset is None else ():
        if group.sites is not None:
            raise ValueError(f"group {group.name!r} has sites = {list(group.sites)}, but dataset is not set")
        for key, texts, choices in (("sensor_sets", group.sensor_sets, SENSORS), ("task_sets", group.task_sets, TASKS)):
            for text in texts or ():
                parse_name_set(f"group {group.name!r}: {key}", text, choices)


def _validate_range(key: str, bounds: tuple[float, float]) -> None:
    if bounds[0] > bounds[1]:
        raise ValueError(f"{key} = {list(bounds)} must be [low, high] with low <= high")


def _validate_names(scenario: Scenario) -> None:
    names = set(scenario.area_sizes)
    for group in scenario.groups:
        if group.name in names:
            raise ValueError(f"group name = {group.name!r} is already the name of a group or an area")
        names.add(group.name)
    for index, event in enumerate(scenario.events):
        for target in event.targets:
            if target not in names:
                raise ValueError(f"event[{index}].targets contains {target!r}; the names are {sorted(names)}")


def _validate_links(scenario: Scenario) -> None:
    sizes = scenario.area_sizes
    for area, size in sizes.items():
        if size == 0:
            raise ValueError(f"areas contains {area!r}, which has no fixed node for a bus to link to")
    for area in scenario.topologies:
        if area not in sizes:
            raise ValueError(f"topologies contains {area!r}; the areas are {list(sizes)}")
    link_counts: dict[frozenset[str], int] = {}
    for first, second, link_count in scenario.bridges:
        description = f"bridges contains {[first, second, link_count]}"
        if first == second or first not in sizes or second not in sizes:
            raise ValueError(f"{description}; expected two different areas of {list(sizes)}")
        pair = frozenset((first, second))
        link_counts[pair] = link_counts.get(pair, 0) + link_count
        if link_counts[pair] > sizes[first] * sizes[second]:
            raise ValueError(f"{description}, but only {sizes[first] * sizes[second]} node pairs exist")


def _validate_listed_nodes(scenario: Scenario) -> None:
    for key, value in (("bridges", scenario.bridges), ("topologies", scenario.topologies)):
        if value:
            raise ValueError(f"{key} = {value!r:.80} draws links, but the node tables list them")
    fixed_groups = {group.name: group for group in scenario.groups if not group.is_bus}
    listed_ids = {node.id for node in scenario.nodes}
    used_ids = {f"{group.name}-{rank}" for group in scenario.groups if group.is_bus for rank in range(group.node_count)}
    for index, node in enumerate(scenario.nodes):
        if node.id in used_ids:
            raise ValueError(f"node[{index}].id = {node.id!r} is already the id of another node")
        used_ids.add(node.id)
        if node.group not in fixed_groups:
            raise ValueError(f"node[{index}].group = {node.group!r}; the groups with one area are {list(fixed_groups)}")
        for name in node.neighbours:
            if name == node.id or name not in listed_ids:
                raise ValueError(f"node[{index}].neighbours contains {name!r}, which is not the id of another node")
    listed_counts = Counter(node.group for node in scenario.nodes)
    for name, group in fixed_groups.items():
        if listed_counts[name] != group.node_count:
            raise ValueError(
                f"group {name!r} has node_count = {group.node_count}, but {listed_counts[name]} node tables name it"
            )


def _validate_rounds(scenario: Scenario) -> None:
    for index, event in enumerate(scenario.events):
        if event.round_range[1] > scenario.round_count:
            raise ValueError(
                f"event[{index}].round_range = {list(event.round_range)} exceeds round_count = {scenario.round_count}"
            )
    deadline = scenario.expect.deadline_round
    if deadline is not None and deadline > scenario.round_count:
        raise ValueError(f"expect.deadline_round = {deadline} exceeds round_count = {scenario.round_count}")
