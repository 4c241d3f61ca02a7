"""Runs a hub and its leaf on the production `Node` in virtual time, and records every update that the leaf releases.

The record is taken where the leaf's contribution enters its accumulator, and is quantised as a sum. It is therefore all
that any peer can learn, whether the leaf's sums arrive or are lost, and whichever node is the sequencer. It omits the
filter of `sync/denoising.py`, which adds no information, and would only spoil the attacks' model of the noise.
"""

import heapq
import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any
from unittest import mock

import numpy as np

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig, Peer
from sheafmesh.config.schema import EncoderSettings, Settings
from sheafmesh.mesh.identity import Authority
from sheafmesh.model.folding import Folding
from sheafmesh.model.state import split_matrices
from sheafmesh.node.core import Node
from sheafmesh.sheaf.messages import Projection, decode_message
from sheafmesh.storage.types import Checkpoint, FloatArray, SampleBatch
from sheafmesh.sync.lowrank import MIN_GROUP_COUNT, FactorCodec, Subspace
from sheafmesh.sync.privacy import add_noise
from sheafmesh.testbed.scenes import INPUT_SHAPES, draw_sites, render_samples

TASKS = ("beam", "blockage")
ROUND_SECONDS = 10.0
LATENCY_SECONDS = 0.01
TRAINING_SECONDS = 0.2
PUBLIC_SAMPLE_COUNT = 6000
CONTROL_SAMPLE_COUNT = 2000


@dataclass(frozen=True)
class Case:
    """One run. The leaf restarts every `restart_interval` rounds, and stores each sample `copy_count` times.

    With `arrival_interval`, one more sample arrives every so many rounds, and only the arrivals are scored.
    `stream_rate`, `frame_noise` and `frame_count` are for the situations of `situations.py`.
    A `hidden_size` above `MIN_GROUP_COUNT` stays folded into that many groups, which gives the highest ranks.
    """

    sensor: str
    sample_count: int
    seed: int
    round_count: int = 300
    hub_sample_count: int = 200
    budget_bytes: int = 32_000
    restart_interval: int = 0
    copy_count: int = 1
    arrival_interval: int = 0
    privacy: str = "budget"
    stream_rate: float = 5.0  # Samples a round.
    frame_noise: float = 0.05  # A fifth of the synthetic camera's and radar's own noise.
    frame_count: int = 500
    hidden_size: int = 64


@dataclass(frozen=True)
class Observation:
    """One released update. For each matrix: the weights that it was trained from, its subspace and its factor."""

    weights: list[FloatArray]
    subspaces: tuple[Subspace | None, ...]
    parts: list[tuple[FloatArray, ...]]
    snr: float = math.inf
    folding: Folding | None = None


@dataclass(frozen=True)
class SectionMessage:
    """The head sections of one sheaf message, and the shared encoder of its round."""

    projections: list[Projection]
    weights: FloatArray


@dataclass(frozen=True)
class Transcript:
    """`public` and `control` are independent samples of the leaf's own site. The attacks may use `public`.

    `arrival_indices` has the number of observations before each arrival. The arrivals are the last rows of `stored`.
    The attacks estimate all of `stored`, and are scored on its `scored_rows`.
    """

    config: NodeConfig
    observations: list[Observation]
    stored: SampleBatch
    public: SampleBatch
    control: SampleBatch
    arrival_indices: list[int]
    sections: list[SectionMessage] = field(default_factory=list)
    scored_rows: slice = field(default_factory=lambda: slice(None))


class VirtualMesh:
    """Drives nodes over lossless links. Times are in seconds since the fleet's epoch."""

    def __init__(self, configs: dict[str, NodeConfig], authority: Authority, seed: int) -> None:
        self.nodes: dict[str, Node] = {}
        self._configs = configs
        self._random = random.Random(seed)
        self._identities = {name: authority.issue_identity(name, self._random.randbytes(32)) for name in configs}
        self._checkpoints: dict[str, Checkpoint] = {}
        self._external_records: dict[str, bytes] = {}
        self._timers: dict[str, float] = {}
        self._events: list[tuple[float, int, str, Node | None, Callable[[Node, float], Any]]] = []
        self._sequence = itertools.count()
        self._now = 0.0

    def start_node(self, name: str, samples: SampleBatch) -> None:
        """Start or restart a node from its last checkpoint."""
        checkpoint, boot_id = self._checkpoints.get(name), self._random.randbytes(8)
        node = Node(
            self._configs[name],
            self._identities[name],
            checkpoint,
            boot_id,
            self._now,
            self._now,
            None,
            self._external_records.get(name),
        )
        self.nodes[name], self._timers[name] = node, math.inf
        if len(samples):
            node.add_samples(samples)
        self._schedule_event(0, name, lambda node, now: None)

    def run_until(self, end_seconds: float) -> None:
        while self._events and self._events[0][0] <= end_seconds:
            self._now, _, name, node, handle_event = heapq.heappop(self._events)
            if node is not None and node is self.nodes[name]:
                handle_event(node, self._now)
                self._drain_node(name, node)
        self._now = end_seconds

    def _schedule_event(self, delay_seconds: float, name: str, handle_event: Callable[[Node, float], Any]) -> None:
        event = self._now + delay_seconds, next(self._sequence), name, self.nodes.get(name), handle_event
        heapq.heappush(self._events, event)

    def _drain_node(self, name: str, node: Node) -> None:
        while datagrams := node.datagrams_to_send(self._now):
            for data, address in datagrams:
                receiver = address.partition(".")[0]
                self._schedule_event(LATENCY_SECONDS, receiver, lambda n, now, data=data: n.receive_datagram(data, now))
        if job := node.take_job(self._now):
            self._schedule_event(TRAINING_SECONDS, name, lambda n, now: n.finish_job(job(), now))
        if commit := node.take_commit(self._now):
            self._external_records[name] = node.create_external_record(self._now)
            records = {**(self._checkpoints[name].records if name in self._checkpoints else {}), **commit.records}
            kept_records = {key: value for key, value in records.items() if value is not None}
            self._checkpoints[name] = Checkpoint(commit.round, kept_records)
            self._schedule_event(LATENCY_SECONDS, name, Node.finish_commit)
        if (timer := node.get_timer()) < self._timers[name]:
            self._timers[name] = timer

            def handle_timer(node: Node, now: float) -> None:
                if self._timers[name] == timer:
                    self._timers[name] = math.inf
                    node.handle_timer(now)

            self._schedule_event(max(timer - self._now, 0) + 1e-8, name, handle_timer)


def record_contributions(node: Node, sensor: str, observations: list[Observation]) -> None:
    """Append each of the node's own contributions to `observations`."""
    holder = node._engine._holders[sensor]
    codec, accumulator, add_part = (
        holder._relay.store.codec,
        holder._relay.accumulator,
        holder._relay.accumulator.add_part,
    )

    def record_part(part: Any) -> None:
        if part.encoded is None:
            basis = holder._relay.store.get_basis(part.entry)
            factor = add_noise(codec.project(part.values, basis), part.snr, codec, basis, accumulator._noise_rng)
            factor = codec.decode_factor(codec.encode_sum(factor, basis), basis)
            weights = split_matrices(holder._weights.trained.replica.weights, codec.layout)
            parts = codec.split_factor(factor, basis.shape)
            folding = basis.shape.folding if basis.shape.folding.group_count else None
            observations.append(Observation(weights, basis.subspaces, parts, part.snr, folding))
        add_part(part)

    accumulator.add_part = record_part


def record_sections(node: Node, sensor: str, messages: list[SectionMessage]) -> None:
    """Append each sheaf message of the node that has a head's section to `messages`."""
    send_projections = node._exchange.send_projections

    def record_projections(round_number: int, payloads: dict[str, bytes]) -> None:
        for payload in payloads.values():
            projections = decode_message(payload).projections
            if projections := [item for item in projections if item.space != "labels" and item.values.size]:
                messages.append(SectionMessage(projections, node._result.training.model.encoders[sensor]))
        send_projections(round_number, payloads)

    node._exchange.send_projections = record_projections


def capture_transcript(case: Case) -> Transcript:
    """Run the two nodes with the default encoders of all four sensors, at the case's `hidden_size`."""
    group_count = MIN_GROUP_COUNT if case.hidden_size > MIN_GROUP_COUNT else 0
    with mock.patch.object(FactorCodec, "choose_group_count", return_value=group_count):
        return _run_nodes(case)


def _run_nodes(case: Case) -> Transcript:
    arguments = {"hidden_sizes": [case.hidden_size] * 2}
    rng, authority, peer_ids = np.random.default_rng(case.seed), Authority(bytes(32)), {"hub": "leaf", "leaf": "hub"}
    fleet = FleetDefinition(
        name="privacy",
        authority_key=authority.public_key,
        epoch_unix_seconds=0,
        budget_bytes=case.budget_bytes,
        encoders={
            name: EncoderDefinition(input_shape=shape, arguments=arguments) for name, shape in INPUT_SHAPES.items()
        },
    )
    configs = {
        name: NodeConfig(
            id=name,
            fleet=fleet,
            sensors=(case.sensor,),
            tasks=TASKS,
            settings=Settings(encoder=EncoderSettings(privacy=case.privacy)),
            peers=(Peer(id=peer, address=f"{peer}.invalid:1"),),
        )
        for name, peer in peer_ids.items()
    }
    hub_site, leaf_site = draw_sites(case.seed, "area", rng.uniform(size=(2, 2)), 0.03, 1, list(peer_ids))
    arrival_rounds = (
        range(case.arrival_interval, case.round_count, case.arrival_interval) if case.arrival_interval else ()
    )
    stored, public, control = (
        render_samples(leaf_site, (case.sensor,), TASKS, count, rng)
        for count in (case.sample_count + len(arrival_rounds), PUBLIC_SAMPLE_COUNT, CONTROL_SAMPLE_COUNT)
    )
    mesh, observations, sections = VirtualMesh(configs, authority, case.seed), [], []
    mesh.start_node("hub", render_samples(hub_site, (case.sensor,), TASKS, case.hub_sample_count, rng))
    arrival_indices: list[int] = []
    for round_number in range(case.round_count):
        stored_count = case.sample_count + len(arrival_indices)
        if round_number % (case.restart_interval or case.round_count) == 0:
            mesh.start_node("leaf", stored.select_rows(np.tile(np.arange(stored_count), case.copy_count)))
            record_contributions(mesh.nodes["leaf"], case.sensor, observations)
            record_sections(mesh.nodes["leaf"], case.sensor, sections)
        if round_number in arrival_rounds:
            mesh.nodes["leaf"].add_samples(stored.select_rows(np.array([stored_count])))
            arrival_indices.append(len(observations))
        mesh.run_until((round_number + 1) * ROUND_SECONDS)
    return Transcript(configs["leaf"], observations, stored, public, control, arrival_indices, sections)
