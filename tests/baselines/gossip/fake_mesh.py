"""Gossip engines on an in-memory mesh with immediate delivery, programmable loss and no training."""

from collections import Counter, deque

import numpy as np

from sheafmesh.baselines.gossip.engine import GossipEngine
from sheafmesh.baselines.gossip.messages import decode_message
from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES
from sheafmesh.sync.engine import SyncContext

LAYOUT = ((24, 61), (1, 24), (12, 25))


class FakePort:
    def __init__(self, mesh, node_id):
        self.mesh, self.node_id = mesh, node_id
        self.counters = Counter()
        self.admitted = []
        self.is_admitting = True

    def get_live_peers(self):
        return list(self.mesh.graph[self.node_id])

    def send_payload(self, peer_id, payload, priority=None, expiry_time=None):
        assert len(payload) <= MAX_PAYLOAD_BYTES
        self.mesh.sent_bytes[self.node_id] += len(payload) + PAYLOAD_OVERHEAD_BYTES
        self.mesh.queue.append((self.node_id, peer_id, payload))

    def admit_update(self, peer_id, stream, update_round):
        self.admitted.append((stream, update_round))
        return self.is_admitting

    def count_event(self, name):
        self.counters[name] += 1


class FakeMesh:
    """`graph` has string nodes. Those in `holders` hold "camera", each starting from its own random weights."""

    def __init__(self, graph, holders, layout=LAYOUT, budget_bytes=32_000):
        self.graph, self.holders, self.layout = graph, list(holders), layout
        self.fleet = FleetDefinition(
            name="fleet",
            authority_key="",
            epoch_unix_seconds=0,
            budget_bytes=budget_bytes,
            encoders={"camera": EncoderDefinition(input_shape=(1,))},
        )
        self.parameter_count = sum(rows * columns for rows, columns in layout)
        self.round, self.queue, self.sent_bytes = 0, deque(), Counter()
        self.get_copy_count = lambda sender, receiver, message: 1
        self.ports = {node_id: FakePort(self, node_id) for node_id in graph}
        self.engines, self.served = {}, {}
        rng = np.random.default_rng(0)
        for node_id in graph:
            self.boot_node(node_id, {"camera": rng.normal(0, 0.1, self.parameter_count).astype("<f4").tobytes()})

    def boot_node(self, node_id, records):
        sensors = ("camera",) if node_id in self.holders else ()
        config = NodeConfig(id=node_id, fleet=self.fleet, sensors=sensors, tasks=("beam",))
        initial_weights = {sensor: np.zeros(self.parameter_count, np.float32) for sensor in sensors}
        context = SyncContext(config, {"camera": self.layout}, initial_weights, records, 0, self.ports[node_id], 0)
        self.engines[node_id] = GossipEngine(context, self.round)

    def run_rounds(self, round_count, updates=None):
        for _ in range(round_count):
            self.sent_bytes.clear()
            for node_id, engine in self.engines.items():
                self.served[node_id] = engine.start_training(self.round)()
                engine.finish_training((updates or {}).get(node_id, {}), self.round + 0.1)
            for node_id, engine in self.engines.items():
                for peer_id in self.graph[node_id]:
                    self.ports[node_id].send_payload(peer_id, engine.get_beacon(peer_id))
            self.deliver_payloads(self.round + 0.5)
            while (time := min(engine.get_timer() for engine in self.engines.values())) < self.round + 1:
                for engine in self.engines.values():
                    engine.handle_timer(time)
                self.deliver_payloads(time)
            self.round += 1

    def deliver_payloads(self, time):
        while self.queue:
            sender, receiver, payload = self.queue.popleft()
            if self.graph.has_edge(sender, receiver):
                for _ in range(self.get_copy_count(sender, receiver, decode_message(payload))):
                    self.engines[receiver].receive_payload(sender, payload, time)

    def get_weights(self):
        return np.stack(
            [np.frombuffer(self.engines[holder].take_records()["camera"], "<f4") for holder in self.holders]
        )

    def get_spread(self):
        return float(self.get_weights().std(axis=0).mean())

    def count_events(self, name):
        return sum(port.counters[name] for port in self.ports.values())
