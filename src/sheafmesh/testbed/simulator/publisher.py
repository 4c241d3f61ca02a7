"""Publishes manifests during a random fault schedule. Each node runs the daemon's `ManifestAgent` on real files.

1. By the end, every node runs the latest manifest, with that manifest's encoders.
2. A node outside a canary's group builds its encoder only after the promotion.
3. After an abort or an undo, no node ends with the canary's encoder in its served mixture.
"""

import errno
import math
import random
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import Any, get_args

from msgspec.structs import replace

from sheafmesh.config import FleetDefinition, NodeConfig, Peer, format_toml
from sheafmesh.control.manifest import FleetManifest, sign_manifest
from sheafmesh.node.core import Node
from sheafmesh.node.definition import compute_encoder_digest
from sheafmesh.runtime.daemon.manifest_agent import AGENT, AgentEnvironment, ManifestAgent
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
from sheafmesh.runtime.daemon.replaced_definition import keep_replaced_definition
from sheafmesh.runtime.fleet import transitions
from sheafmesh.runtime.fleet.revisions import describe_revision
from sheafmesh.storage.errors import StorageError
from sheafmesh.testbed.record.format import ProcessEventKind
from sheafmesh.testbed.scenario import Scenario
from sheafmesh.testbed.seeding import derive_seed
from sheafmesh.testbed.simulator.fault_schedule import Fault, get_stable_time
from sheafmesh.testbed.simulator.host import Host
from sheafmesh.testbed.simulator.observer import Observer
from sheafmesh.testbed.simulator.operation_schedule import (
    FIRST_OPERATION_TIME,
    OperatedDeployment,
    Operations,
    Rollout,
    RolloutKind,
)
from sheafmesh.testbed.simulator.simulation import Simulation

# After the faults, a node may revert two trials and wait to repeat them.
RETRY_ROUNDS = math.ceil(AGENT.trial_timeout_rounds + 3 * AGENT.retry_interval_rounds)
SEQUENCES = (
    ("settings",),
    ("unusable", "settings"),
    ("encoder",),
    ("canary", "promote"),
    ("canary", "abort"),
    ("settings", "canary", "abort"),
)
# Half of the sequences continue with one of these, by their last kind. A node that is down misses several manifests.
CONTINUATIONS = {
    "settings": (("encoder", "undo"), ("canary", "promote", "settings")),
    "encoder": (("undo",), ("undo", "settings"), ("undo", "encoder"), ("undo", "canary", "abort")),
    "promote": (("settings",), ("undo",), ("undo", "encoder")),
    "abort": (("settings",), ("canary", "abort"), ("canary", "promote")),
}
# A sequence may end with a `publish` whose request fails, and which the operator repeats. It changes no definition.
REPETITION_PROBABILITY = 0.125


class PublishedDeployment(OperatedDeployment):
    """A node's configuration is that of its files under `directory`. `documents` are due at `times`."""

    def __init__(self, scenario: Scenario, overrides: Sequence[str], directory: Path) -> None:
        rng = random.Random(derive_seed(scenario.seed, "publications"))
        sensor = rng.choice(rng.choice(scenario.groups).sensor_sets or ()).partition("+")[0]
        rollout = Rollout(rng.choice(get_args(RolloutKind)), sensor, [], [], {})
        extended = replace(scenario, round_count=scenario.round_count + RETRY_ROUNDS)
        super().__init__(extended, overrides, Operations(rollout))
        self.kinds: tuple[str, ...] = rng.choice(SEQUENCES)
        self.times = sorted(rng.uniform(FIRST_OPERATION_TIME, get_stable_time(scenario)) for _ in self.kinds)
        self.canary_ids = tuple(rng.sample(self.node_ids, rng.randint(1, scenario.node_count - 1)))
        continuation_rng = random.Random(derive_seed(scenario.seed, "continuation"))
        if continuation_rng.random() < 0.5 and self.kinds[-1] in CONTINUATIONS:
            kinds = continuation_rng.choice(CONTINUATIONS[self.kinds[-1]])
            self.times += sorted(continuation_rng.uniform(self.times[-1], get_stable_time(scenario)) for _ in kinds)
            self.kinds += kinds
        failure_rng = random.Random(derive_seed(scenario.seed, "failed command"))
        if failure_rng.random() < REPETITION_PROBABILITY:
            self.times.append(failure_rng.uniform(self.times[-1], get_stable_time(scenario)))
            self.kinds += ("repeat",)
        self._revisions = list(map(describe_revision, self.list_fleets()))
        manifests = accumulate(self.kinds, self._build_manifest, initial=FleetManifest(stable=self._revisions[0]))
        self.documents = [
            sign_manifest(manifest, version, self._authority).encode_document()
            for version, manifest in list(enumerate(manifests))[1:]
        ]
        self.trials = []
        for index in range(scenario.node_count):
            config, path = super().build_node_config(index), directory / str(index) / "node.toml"
            path.parent.mkdir(parents=True)
            path.write_text(format_toml(config))
            self.trials.append(OverlayTrials(replace(config, data_directory=str(path.with_name("data"))), path))

    def build_node_config(self, index: int, peers: tuple[Peer, ...] = ()) -> NodeConfig:
        return replace(self.trials[index].load_config(self.trials[index].state.applied), peers=peers)

    def find_last_change(self) -> int | None:
        """Return the index of the last of `kinds` that concerns the encoders."""
        return max(
            (i for i, kind in enumerate(self.kinds) if kind not in ("settings", "unusable", "repeat")), default=None
        )

    def _build_manifest(self, previous: FleetManifest, kind: str) -> FleetManifest:
        old, new = self._revisions
        current = new if previous.stable.logs == new.logs else old
        settings = {"storage": {"buffer_limit_bytes": 2**27}}
        tasks = {name: {"factory": "missing_module:build_task"} for name in self.fleet.tasks}
        match kind:
            case "canary":
                return transitions.start_canary(previous, new, (), self.canary_ids)
            case "promote":
                return transitions.promote_canary(previous)
            case "abort":
                return transitions.abort_canary(previous)
            case "repeat":
                if previous.canary:
                    manifest = transitions.start_canary(previous, previous.canary, (), self.canary_ids)
                else:
                    manifest = transitions.replace_stable(previous, previous.stable)
                return transitions.withdraw_undelivered(manifest, previous, manifest)
        revisions = {
            "settings": replace(current, table=current.table | {"settings": settings}),
            "unusable": replace(current, table=current.table | {"tasks": tasks}),
            "encoder": new,
            "undo": old,
        }
        return transitions.replace_stable(previous, revisions[kind])


class _AgentHost:
    """Implements `AgentDriver`. The agent runs within one of the host's steps, which then carries out the outputs."""

    def __init__(self, host: Host, node: Node) -> None:
        self.node, self.config, self.stopped = node, host.config, Future[None]()
        self._host = host

    def update_node(self, function: Callable[[], object]) -> None:
        function()

    def verify_running(self) -> None:
        """A step runs only in a live process."""

    def request_successor(self) -> None:
        self.stopped.set_result(None)
        self._host.restart_process()

    def set_fallback_peers(self, peers: tuple[Peer, ...]) -> list[str]:
        raise NotImplementedError("the scenario gives the links, so no manifest removes one")

    async def run_blocking(self, function: Callable[..., Any], *arguments: object) -> Any:
        if self._host.is_disk_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        return function(*arguments)


class Publisher(Observer):
    """Collects violations in `failures`. `change_times` has when each node first ran other encoders."""

    def __init__(self, deployment: PublishedDeployment, acknowledgement_times: dict[str, list[float]]) -> None:
        self.failures: list[str] = []
        self.change_times = [math.inf] * len(deployment.node_ids)
        self.simulation: Simulation
        self._deployment = deployment
        self._acknowledgement_times = acknowledgement_times
        self._rng = random.Random(derive_seed(deployment.scenario.seed, "publisher"))
        self._agents: dict[int, tuple[ManifestAgent, _AgentHost]] = {}
        self._acknowledged_version = 0
        self._last_reload_time = -math.inf

    def list_faults(self) -> list[Fault]:
        """Return when the nodes may have had different encoders."""
        start_time = min(self.change_times)
        return [Fault(start_time, self._last_reload_time, frozenset())] if start_time < math.inf else []

    def observe_process_event(self, host: Host, time: float, kind: ProcessEventKind) -> None:
        trials = self._deployment.trials[host.index]
        if kind in ("exit", "unprovoked_exit") and not self._agents[host.index][1].stopped.done():
            trials.count_process_start()
        if kind != "start" or host.node is None:
            return
        if checkpoint := host.store.load_checkpoint():
            keep_replaced_definition(host.config, checkpoint.records)
        if host.index in self._agents and host.config.fleet != self._agents[host.index][1].config.fleet:
            self._last_reload_time = time
        driver = _AgentHost(host, host.node)
        environment = AgentEnvironment(host.read_clock, driver.run_blocking, self._rng)
        self._agents[host.index] = ManifestAgent(driver, trials, environment), driver
        if self._has_new_encoder(host.config.fleet, host.config.sensors):
            self.change_times[host.index] = min(self.change_times[host.index], time)
            is_for_all = {"encoder", "promote"} & set(self._deployment.kinds[: self._count_due_manifests()])
            if host.id not in self._deployment.canary_ids and not is_for_all:
                self._add_failure(host, "runs the canary's encoder outside its group")

    def observe_round(self, round_number: int, hosts: Sequence[Host]) -> None:
        for host in hosts:
            for step in range(round(1 / AGENT.poll_interval_rounds)):
                time = round_number + step * AGENT.poll_interval_rounds
                poll_manifest = partial(self._run_agent, host, ManifestAgent.poll_manifest)
                self.simulation.schedule_call(time, host.index, poll_manifest)
        host = self._rng.choice(hosts)
        self.simulation.schedule_call(round_number, host.index, partial(self._run_agent, host, self._send_manifest))
        self._follow_promotion(hosts)
        for host in hosts if round_number == self._deployment.scenario.round_count else ():
            self._check_final_state(host)

    def _run_agent(self, host: Host, function: Callable[[ManifestAgent], Coroutine[None, None, None]]) -> None:
        def run_coroutine(node: Node) -> None:
            with suppress(StopIteration):
                function(self._agents[host.index][0]).send(None)
                raise RuntimeError("the agent waits for an event loop")

        host.send_request(run_coroutine)

    async def _send_manifest(self, agent: ManifestAgent) -> None:
        if (version := self._count_due_manifests()) > self._acknowledged_version:
            with suppress(StorageError):
                await agent.add_document(self._deployment.documents[version - 1])
                self._acknowledged_version = version

    def _count_due_manifests(self) -> int:
        return sum(time <= self.simulation.time for time in self._deployment.times)

    def _follow_promotion(self, hosts: Sequence[Host]) -> None:
        """A promotion may cost any number of points, so `check_answers` needs its start and its end."""
        deployment = self._deployment
        if "promote" in deployment.kinds and (rollout := deployment.operations.rollout):
            index = deployment.kinds.index("promote")
            rollout.promotion_times.update(dict.fromkeys(range(len(hosts)), deployment.times[index]))
            statuses = [host.get_status() for host in hosts]
            if all(item and item.manifest.applied_version > index and not item.rollout for item in statuses):
                self._acknowledgement_times.setdefault("finished promotion", [self.simulation.time])

    def _check_final_state(self, host: Host) -> None:
        kinds, status = self._deployment.kinds, host.get_status()
        assert status and host.node
        if (status.manifest.applied_version, status.manifest.state) != (len(kinds), "applied"):
            self._add_failure(host, f"ends with {status.manifest}")
        last_change = None if (index := self._deployment.find_last_change()) is None else kinds[index]
        if last_change == "promote" and status.rollout:
            self._add_failure(host, "has not ended a promoted rollout")
        if last_change in ("abort", "undo") and (served := host.node.served):
            models = [served.model, *(member.model for member in served.model.members)]
            if any(self._has_new_encoder((item.config or host.config).fleet, list(item.encoders)) for item in models):
                self._add_failure(host, "serves the withdrawn encoder")

    def _has_new_encoder(self, fleet: FleetDefinition, sensors: Sequence[str]) -> bool:
        old_fleet = self._deployment.fleet
        return any(compute_encoder_digest(fleet, name) != compute_encoder_digest(old_fleet, name) for name in sensors)

    def _add_failure(self, host: Host, detail: str) -> None:
        self.failures.append(f"publication: at time {self.simulation.time:.2f}, {host.id} {detail}")
