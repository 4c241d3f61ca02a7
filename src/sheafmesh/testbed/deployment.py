"""The fleet definition, identities and node configurations of a scenario. Each node's are built on demand."""

import math
from collections.abc import Callable, Sequence
from functools import cached_property

import msgspec

from sheafmesh.config import (
    MAX_PEER_COUNT,
    FleetDefinition,
    InputError,
    NodeConfig,
    Peer,
    Settings,
    apply_overrides,
)
from sheafmesh.mesh.identity import Authority, Identity
from sheafmesh.model.state import count_parameters
from sheafmesh.node.definition import get_layouts
from sheafmesh.node.limits import verify_budget
from sheafmesh.testbed.city import City
from sheafmesh.testbed.dataset import MODEL_KEYS, Dataset
from sheafmesh.testbed.plan import Plan
from sheafmesh.testbed.recorded_samples import RecordedSamples
from sheafmesh.testbed.samples import SampleSource
from sheafmesh.testbed.scenario import Scenario
from sheafmesh.testbed.scenes import build_encoder_definitions, choose_embedding_size
from sheafmesh.testbed.seeding import derive_bytes, derive_rng
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT
from sheafmesh.testbed.synthetic_samples import SyntheticSamples


class Deployment:
    """A scenario made concrete. Keys derive from the seed, so that all shards agree; they protect nothing."""

    def __init__(
        self, scenario: Scenario, overrides: Sequence[str] = (), speed: float = 1.0, epoch_unix_seconds: float = 0.0
    ) -> None:
        """`overrides` are `--set` values. `speed` divides the round's duration and multiplies the uplink rates."""
        self.scenario = scenario
        self.overrides = tuple(overrides)
        self.speed = speed
        self.settings = apply_overrides(Settings(), overrides)
        self.city = City(scenario)
        self.node_ids = [node.id for node in self.city.nodes]
        self._authority = Authority(derive_bytes(scenario.seed, "authority"))
        self._identities: dict[int, Identity] = {}
        encoders = build_encoder_definitions(scenario.parameter_count)
        if scenario.nodes:  # As in the fleet that they describe, no budget is reserved for a sensor without holders.
            held_sensors = {sensor for node in self.city.nodes for sensor in node.sensors}
            encoders = {sensor: encoder for sensor, encoder in encoders.items() if sensor in held_sensors}
        self.fleet = FleetDefinition(
            name="testbed",
            authority_key=self._authority.public_key,
            epoch_unix_seconds=epoch_unix_seconds,
            round_seconds=scenario.round_seconds / speed,
            budget_bytes=scenario.budget_bytes,
            file_budget_bytes=scenario.file_budget_bytes,
            max_stale_rounds=scenario.max_stale_rounds,
            seed=scenario.seed,
            embedding_size=choose_embedding_size(scenario.parameter_count),
            encoders=encoders,
        )
        if self.city.dataset is not None:
            self._use_dataset_model(self.city.dataset)
        for node in self.city.nodes:
            if (degree := self.city.get_max_degree(node.index)) > MAX_PEER_COUNT:
                raise InputError(f"node {node.id} would have {degree} links; the limit is {MAX_PEER_COUNT}")

    @cached_property
    def plan(self) -> Plan:
        """The timeline of faults."""
        return Plan(self.city)

    @cached_property
    def samples(self) -> SampleSource:
        """Every node's training samples, validation samples and requests."""
        return SyntheticSamples(self.city) if self.city.dataset is None else RecordedSamples(self.city)

    def verify_budgets(self) -> None:
        """Raise `InputError` if a node would refuse to start, or refuse its peers, for its budget or its uplink."""
        for index in range(len(self.node_ids)):
            try:
                verify_budget(self.build_node_config(index), self.city.get_max_degree(index))
            except ValueError as error:
                raise InputError(str(error)) from error

    def draw_min_job_rounds(self, index: int) -> float:
        """Return the least duration of each job of node `index`: log-uniform in `job_seconds_range`, or else 0."""
        if self.scenario.job_seconds_range is None:
            return 0.0
        low, high = self.scenario.job_seconds_range
        seconds = low * math.pow(high / low, derive_rng(self.scenario.seed, "job seconds", index).random())
        return seconds / self.scenario.round_seconds

    def get_identity(self, index: int) -> Identity:
        """Return the identity of node `index`."""
        if index not in self._identities:
            secret_key = derive_bytes(self.scenario.seed, "identity", index)
            self._identities[index] = self._authority.issue_identity(self.node_ids[index], secret_key)
        return self._identities[index]

    def build_peers(self, index: int, time: float, get_address: Callable[[int], str]) -> tuple[Peer, ...]:
        """Return the node's peers at `time`; `get_address` maps a neighbour's index to its `host:port`."""
        neighbors = self.city.get_neighbors(index, time)
        return tuple(Peer(id=self.node_ids[other], address=get_address(other)) for other in neighbors)

    def build_node_config(self, index: int, peers: tuple[Peer, ...] = ()) -> NodeConfig:
        """Return the node's configuration, with default addresses and paths."""
        node = self.city.nodes[index]
        config = NodeConfig(
            id=node.id,
            fleet=self.fleet,
            sensors=node.sensors,
            tasks=node.tasks,
            uplink_kbps=node.uplink_kbps * self.speed,
            group=node.group.name,
            area=None if node.group.is_bus else node.area,
            peers=peers,
            settings=self.settings,
        )
        if node.recording is None:
            return config
        site = node.recording.config
        adapters = {sensor: adapter for sensor, adapter in site.adapters.items() if sensor in node.sensors}
        return msgspec.structs.replace(config, beam_count=site.beam_count, adapters=adapters)

    def _use_dataset_model(self, dataset: Dataset) -> None:
        """Take the encoders and tasks from `model.toml`, and set `scenario.parameter_count` to the encoders' size."""
        self.fleet = msgspec.structs.replace(self.fleet, **{key: getattr(dataset.model, key) for key in MODEL_KEYS})
        try:
            parameter_count = sum(map(count_parameters, get_layouts(self.fleet).values()))
        except ValueError as error:
            raise InputError(f"{dataset.directory / 'model.toml'}: {error}") from error
        parameter_count = max(parameter_count, MIN_PARAMETER_COUNT)
        self.scenario = msgspec.structs.replace(self.scenario, parameter_count=parameter_count)
