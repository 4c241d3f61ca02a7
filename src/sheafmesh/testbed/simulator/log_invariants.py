"""The invariants of `encoder.sync=log`, checked from statuses, served models and opened datagrams.

1. Nodes that report the same entry hash serve bit-identical weights.
2. No contribution counts twice: a sum goes to one neighbour only, and the weight that a node passes on, in sums and
   in entries, is covered by what it recently trained and was sent. A released sum counts as never sent.
3. In each stable component, all holders of a modality serve one entry of one sequencer among them: within the
   reconvergence bound after each fault that no other follows so soon, and again at the end.
"""

import hashlib
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import product

import networkx as nx

from sheafmesh.config import FleetDefinition
from sheafmesh.mesh.mtu import PathMtu
from sheafmesh.mesh.wire import FrameType, open_captured_datagram
from sheafmesh.model.state import TrainingResult, UpdateResult
from sheafmesh.node.definition import compute_encoder_digests, get_log_ids
from sheafmesh.node.status import NodeStatus
from sheafmesh.storage.types import Commit, FloatArray
from sheafmesh.sync.engine import EncoderStatus
from sheafmesh.sync.log.entry import Entry, Kind, ObjectKey
from sheafmesh.sync.log.messages import AnyMessage, Chunk, Release, decode_messages, decode_sum_body
from sheafmesh.sync.outer import weigh_update
from sheafmesh.testbed.checkers.catch_up import STATED_TIMEOUT_ROUNDS
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.links import LinkModel
from sheafmesh.testbed.record.format import ProcessEventKind
from sheafmesh.testbed.simulator.host import Host
from sheafmesh.testbed.simulator.observer import Observer

# A contribution is stale after `max_stale_rounds`; its sum or entry may be queued for a little longer.
CREDIT_SLACK_ROUNDS = 4
# Links still lose datagrams, so holders skip single entries. One common entry in these last rounds suffices.
FINAL_ROUND_COUNT = 6
# An entry is new for this long. Later, its sequencer sends it only to a node that is catching up.
NEW_ENTRY_ROUNDS = 2


@dataclass
class _Credit:
    time: float
    weight: int


class LogInvariants(Observer):
    """Collects violations in `failures`. It must observe the whole fleet."""

    def __init__(self, deployment: Deployment, fleets: Sequence[FleetDefinition]) -> None:
        """`fleets` lists every definition that a node has during the run."""
        self.failures: list[str] = []
        self._deployment = deployment
        log_ids = [get_log_ids(compute_encoder_digests(fleet)) for fleet in fleets]
        self._sensors = {log_id: sensor for fleet_ids in log_ids for sensor, log_id in fleet_ids.items()}
        self._weight_digests: dict[tuple[str, str | None], tuple[bytes, str]] = {}
        self._trained_entries: defaultdict[int, set[tuple[str, str | None]]] = defaultdict(set)
        self._job_encoders: dict[int, Mapping[str, FloatArray]] = {}
        self._credits: defaultdict[tuple[int, str], deque[_Credit]] = defaultdict(deque)
        self._initial_credits: dict[tuple[int, str], _Credit] = {}
        self._spent_entries: set[bytes] = set()
        self._chunks: defaultdict[tuple[int, int, ObjectKey], dict[int, bytes]] = defaultdict(dict)
        self._paths: defaultdict[tuple[int, int], PathMtu] = defaultdict(PathMtu)
        self._first_training_times: dict[str | None, float] = {}
        self._sum_receivers: dict[ObjectKey, int] = {}
        self._received_sums: dict[tuple[int, int], tuple[int, _Credit]] = {}  # Weights, by receiver and grant id.
        self._released_grants: set[tuple[int, int]] = set()
        self._served: defaultdict[str, list[tuple[float, str, EncoderStatus]]] = defaultdict(list)

    def observe_served_round(self, host: Host, time: float) -> None:
        status = host.get_status()
        # A holder without samples follows the log, but never serves.
        if status is None or host.node is None or (host.node.served is None and status.sample_count):
            return
        served, job_encoders = host.node.served, self._job_encoders.pop(host.index, {})
        for sensor, encoder in status.encoders.items():
            self._served[sensor].append((time, host.id, encoder))
            if served and sensor not in served.private_sensors:
                self._check_replica(host, time, sensor, status, served.model.encoders[sensor].tobytes())
            elif served and job_encoders:
                self._check_replica(host, time, sensor, status, job_encoders[sensor].tobytes())

    def observe_commit(self, host: Host, time: float, commit: Commit) -> None:
        if not (host.node and host.node.is_commit_trained):
            self._job_encoders.pop(host.index, None)

    def _check_replica(self, host: Host, time: float, sensor: str, status: NodeStatus, weights: bytes) -> None:
        entry_hash, digest = status.encoders[sensor].entry_hash, hashlib.sha256(weights).digest()
        key = (status.encoder_digests[sensor], entry_hash)
        expected_digest, other_id = self._weight_digests.setdefault(key, (digest, host.id))
        if digest != expected_digest:
            self._add_failure("replica", time, f"{host.id} and {other_id} differ at {sensor} entry {entry_hash}")

    def observe_process_event(self, host: Host, time: float, kind: ProcessEventKind) -> None:
        if kind == "start":
            self._trained_entries.pop(host.index, None)

    def observe_training(self, host: Host, time: float, result: TrainingResult) -> None:
        status = host.get_status()
        assert status is not None
        self._job_encoders[host.index] = result.model.encoders
        for sensor, update in result.updates.items():
            entry = (sensor, status.encoders[sensor].trained_hash)
            self._first_training_times.setdefault(entry[1], time)
            credit = _Credit(time, weigh_update(update)[1])
            if status.encoders[sensor].trained_index == 0:
                # A node keeps its latest update from the initial weights for a log's first entry. No next
                # job replaces it while the first commit waits for a neighbour's time.
                credit.time += STATED_TIMEOUT_ROUNDS
                if replaced_credit := self._initial_credits.get((host.index, sensor)):
                    replaced_credit.weight = 0
                self._initial_credits[host.index, sensor] = credit
            elif entry in self._trained_entries[host.index]:
                continue
            self._trained_entries[host.index].add(entry)
            self._credits[host.index, sensor].append(credit)

    def observe_updates(self, host: Host, time: float, result: UpdateResult) -> None:
        for sensor, update in result.updates.items():
            if (entry := (sensor, result.entry_hashes[sensor])) not in self._trained_entries[host.index]:
                self._trained_entries[host.index].add(entry)
                self._credits[host.index, sensor].append(_Credit(time, weigh_update(update)[1]))

    def observe_datagram(self, sender: int, receiver: int, data: bytes, time: float, is_delivered: bool) -> None:
        for mesh_time, message in self._list_messages(sender, receiver, data):
            if isinstance(message, Chunk):
                self._observe_chunk(sender, receiver, message, mesh_time, time)
            elif isinstance(message, Release) and (sender, message.grant_id) not in self._released_grants:
                self._released_grants.add((sender, message.grant_id))
                self._observe_release(sender, receiver, message, time)

    def _observe_release(self, sender: int, receiver: int, release: Release, time: float) -> None:
        """What has expired of the sum's own credit covers its release. That part is stale, so it is not returned."""
        sensor = self._sensors[release.modality]
        weight, credit = self._received_sums.get((sender, release.grant_id), (0, _Credit(time, 0)))
        if self._is_expired(credit, time):
            weight -= credit.weight
        self._spend_credit(sender, sensor, weight, time)
        self._credits[receiver, sensor].append(_Credit(time, weight))

    def _observe_chunk(self, sender: int, receiver: int, chunk: Chunk, mesh_time: float, time: float) -> None:
        kind = chunk.key[0]
        sensor, sender_id = self._sensors[chunk.modality], self._deployment.node_ids[sender]
        if kind is Kind.SUM and self._sum_receivers.setdefault(chunk.key, receiver) != receiver:
            self._add_failure("double_count", time, f"{sender_id} sent one {sensor} sum to two neighbours")
        content, grant = self._assemble_object(sender, chunk), (receiver, chunk.key[1])
        if content is not None and kind is Kind.SUM and grant not in self._released_grants:
            factors = decode_sum_body(content).factors
            credit = _Credit(time, factors.weight if factors else 0)
            self._received_sums[grant] = credit.weight, credit
            self._spend_credit(sender, sensor, credit.weight, time)
            self._credits[receiver, sensor].append(credit)
        elif content is not None and kind is Kind.ENTRY:
            entry = Entry.decode(content)
            if entry.fields.sequencer == sender_id and self._is_new_entry(entry, mesh_time, time):
                self._spent_entries.add(entry.hash)
                self._spend_credit(sender, sensor, entry.fields.weight, time)

    def check_convergence(self, quiet_times: Sequence[float], bound_rounds: int) -> None:
        """Check invariant 3 after a run with no fault but plain loss for `bound_rounds` after each of `quiet_times`."""
        end_time = self._deployment.scenario.round_count
        windows = [*((time, time + bound_rounds) for time in quiet_times), (end_time - FINAL_ROUND_COUNT, end_time)]
        nodes = self._deployment.city.nodes
        cases = [(window, part) for window in windows for part in list_components(self._deployment, window[0])]
        for (window, component), sensor in product(cases, self._deployment.fleet.encoders):
            holder_ids = {nodes[index].id for index in component if sensor in nodes[index].sensors}
            servers: defaultdict[tuple[str | None, str | None], set[str]] = defaultdict(set)
            for time, node_id, status in self._served[sensor]:
                if window[0] <= time <= window[1] and node_id in holder_ids and status.sequencer in holder_ids:
                    servers[status.sequencer, status.entry_hash].add(node_id)
            if holder_ids and holder_ids not in servers.values():
                detail = f"the {sensor} holders {sorted(holder_ids)} shared no sequencer and entry since {window[0]}"
                self._add_failure("convergence", window[1], detail)

    def _is_new_entry(self, entry: Entry, mesh_time: float, time: float) -> bool:
        """The sender's clock may have stepped back since it appended the entry, so the testbed's time counts too."""
        age_rounds = max(mesh_time - entry.fields.round, time - self._first_training_times.get(entry.hash.hex(), time))
        return age_rounds < NEW_ENTRY_ROUNDS and entry.hash not in self._spent_entries

    def _list_messages(self, sender: int, receiver: int, data: bytes) -> Iterator[tuple[float, AnyMessage]]:
        get_identity = self._deployment.get_identity
        try:
            packet = open_captured_datagram(data, get_identity(sender), get_identity(receiver))
        except ValueError:
            return  # A bare introduction has no frames.
        receive_fragment = self._paths[sender, receiver].receive_fragment
        frames = (receive_fragment(frame[1]) if frame[0] is FrameType.FRAGMENT else frame for frame in packet.frames)
        for frame_type, payload in filter(None, frames):
            messages = decode_messages(payload) if frame_type is FrameType.SYNC else ()
            yield from ((packet.time, message) for message in messages)

    def _assemble_object(self, sender: int, chunk: Chunk) -> bytes | None:
        """Return an object when the sender has sent its last missing chunk; a repeated chunk returns None."""
        chunks = self._chunks[sender, chunk.modality, chunk.key]
        if chunk.chunk_index in chunks:
            return None
        chunks[chunk.chunk_index] = chunk.data
        return b"".join(data for _, data in sorted(chunks.items())) if len(chunks) == chunk.chunk_count else None

    def _spend_credit(self, index: int, sensor: str, weight: int, time: float) -> None:
        credits = self._credits[index, sensor]
        while credits and weight:
            spent = 0 if self._is_expired(credits[0], time) else min(weight, credits[0].weight)
            weight, credits[0].weight = weight - spent, credits[0].weight - spent
            if weight or not credits[0].weight:
                credits.popleft()
        if weight:
            node_id = self._deployment.node_ids[index]
            self._add_failure("double_count", time, f"{node_id} passed on {weight} more {sensor} weight than it got")

    def _is_expired(self, credit: _Credit, time: float) -> bool:
        return credit.time < time - self._deployment.scenario.max_stale_rounds - CREDIT_SLACK_ROUNDS

    def _add_failure(self, kind: str, time: float, detail: str) -> None:
        self.failures.append(f"{kind}: at time {time:.2f}, {detail}")


def list_components(deployment: Deployment, time: float) -> list[list[int]]:
    """Return the sets of nodes that links with two working directions connect at `time`, each in ascending order."""
    city, links = deployment.city, LinkModel(deployment.city)
    graph = nx.empty_graph(len(city.nodes))
    for node in city.nodes:
        for other in city.get_neighbors(node.index, time):
            if links.is_reachable(node.index, other, time) and links.is_reachable(other, node.index, time):
                graph.add_edge(node.index, other)
    return [sorted(component) for component in nx.connected_components(graph)]
