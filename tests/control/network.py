"""The control plane's state machines on a lossy network of events, without links' keys or a budget."""

import heapq
import random
from collections import Counter
from itertools import count
from math import inf

from sheafmesh.control.distribution import ManifestDistributor
from sheafmesh.control.history_queries import HistoryQueries
from sheafmesh.control.port import Lane
from sheafmesh.control.summary import FleetSummary
from sheafmesh.control.survey import Survey
from sheafmesh.mesh.blobs import MemoryBlobStore
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES, FrameType
from tests.support import AUTHORITY

MAX_MESSAGE_BYTES = 5500


class Member:
    def __init__(self, network, node_id, store=None):
        self.network, self.id, self.store = network, node_id, store or MemoryBlobStore()
        self.distributor = ManifestDistributor(AUTHORITY.public_key, self, self.store, 100_000)
        self.summary = FleetSummary(1, releases={node_id: 1})
        self.survey = Survey(
            node_id, self, lambda: self.summary, lambda: network.time, max_summary_bytes=MAX_MESSAGE_BYTES
        )
        self.history = HistoryQueries(node_id, self, lambda: network.time, MAX_MESSAGE_BYTES)

    def get_live_peers(self):
        return [peer_id for peer_id in self.network.graph[self.id] if peer_id in self.network.members]

    def send_payload(self, peer_id, frame_type, payload, lane=Lane.URGENT):
        assert len(payload) <= MAX_PAYLOAD_BYTES
        self.network.transmit_payload(self.id, peer_id, frame_type, payload)

    def get_send_time(self, lane, payload_bytes):
        return -inf

    def receive_payload(self, peer_id, frame_type, payload):
        handlers = {
            FrameType.SURVEY: self.survey,
            FrameType.MANIFEST: self.distributor,
            FrameType.HISTORY: self.history,
        }
        handlers.get(frame_type, self.distributor.transfer).receive_payload(peer_id, payload, self.network.time)

    def handle_timers(self, is_hello_due):
        time = self.network.time
        for machine in (self.survey, self.history, self.distributor):
            if time >= machine.timer:
                machine.handle_timer(time)
        self.distributor.transfer.handle_timer(time)
        if is_hello_due and (payload := self.distributor.encode_version()):
            for peer_id in self.get_live_peers():
                self.send_payload(peer_id, FrameType.MANIFEST, payload)


class Network:
    """`alter_payload` sees each payload, and returns what arrives."""

    STEPS_PER_ROUND = 100

    def __init__(self, graph, loss=0.0, seed=0):
        self.graph = {str(node): [str(peer) for peer in graph[node]] for node in graph}
        self.members = {node_id: Member(self, node_id) for node_id in self.graph}
        self.loss, self.rng, self.time = loss, random.Random(seed), 0.0
        self.blocked_directions, self.sent_bytes, self.refusals = set(), Counter(), []
        self.alter_payload = lambda sender, frame_type, payload: payload
        self._events, self._sequence, self._steps = [], count(), count(1)

    def transmit_payload(self, sender, receiver, frame_type, payload):
        self.sent_bytes[frame_type] += len(payload)
        if self.rng.random() >= self.loss and (sender, receiver) not in self.blocked_directions:
            message = (sender, receiver, frame_type, self.alter_payload(sender, frame_type, payload))
            heapq.heappush(self._events, (self.time + self.rng.uniform(0.001, 0.02), next(self._sequence), message))

    def run_rounds(self, round_count):
        for _ in range(round(round_count * self.STEPS_PER_ROUND)):
            step = next(self._steps)
            self.time = step / self.STEPS_PER_ROUND
            while self._events and self._events[0][0] <= self.time:
                sender, receiver, frame_type, payload = heapq.heappop(self._events)[2]
                try:
                    if receiver in self.members:
                        self.members[receiver].receive_payload(sender, frame_type, payload)
                except ValueError as error:
                    self.refusals.append(str(error))
            for member in self.members.values():
                member.handle_timers(step % self.STEPS_PER_ROUND == 0)
