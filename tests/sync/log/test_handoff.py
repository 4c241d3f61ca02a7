"""A model-based test of the handoff: no loss, delay, copy or crash lets a contribution exist twice."""

import random
from collections import Counter

import msgspec
import pytest

from sheafmesh.sync.log import handoff
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.handoff import SumReceiver, SumSender
from sheafmesh.sync.log.messages import CHUNK_BYTES, Chunk, Offer, Rejection, Release, SumRequest, decode_messages

NODE_IDS = ("a", "b", "c", "root")
SEED_COUNT = 60


class Node:
    """Holds numbered contributions, and hands them to any other node. The root keeps what it gets."""

    def __init__(self, node_id, network):
        self.id, self._network, self.contributions = node_id, network, []
        channel, generator = Channel(self, 32_000), random.Random(network.generator.random())
        self.sender, self.receiver = SumSender(0, channel, generator), SumReceiver(0, channel, generator)

    def send_payload(self, peer_id, payload, priority, expiry_time):
        self._network.in_flight.append((self.id, peer_id, payload))

    def get_send_time(self, priority, payload_bytes):
        return self._network.time

    def send_contributions(self, peer_id, time):
        if not self.contributions or self.id == "root":
            return
        if time < self.sender.grant_end_time:
            contributions, self.contributions = self.contributions, []
            padding = bytes(len(contributions) % 3 * CHUNK_BYTES)
            self.sender.send_sum(msgspec.msgpack.encode((contributions, padding)), True, contributions, time)
        else:
            self.sender.send_offer(peer_id, Offer(0, 0, bytes(8), len(self.contributions)), 0.0, time)

    def receive_payload(self, peer_id, payload, time):
        match message := decode_messages(payload)[0]:
            case Offer():
                self.receiver.grant_offer(peer_id, message, time)
            case SumRequest():
                self.sender.receive_request(peer_id, message, time)
            case Rejection():
                self.receiver.receive_rejection(peer_id, message)
            case Release():
                returned = self.sender.receive_release(peer_id, message) or []
                self.contributions += returned
                self._network.released_count += len(returned)
            case Chunk() if result := self.receiver.receive_chunk(peer_id, message, time):
                self.contributions += msgspec.msgpack.decode(result[1].join_chunks())[0]
        self.receiver.send_requests(time)


class Network:
    """Delivers in any order, also to a node that has restarted since. `blocked_links` lose everything."""

    def __init__(self, seed):
        self.generator, self.time = random.Random(seed), 0.0
        self.in_flight, self.delivered, self.blocked_links = [], [], set()
        self.nodes = {node_id: Node(node_id, self) for node_id in NODE_IDS}
        self.contribution_count = self.released_count = 0

    def add_contribution(self, node_id):
        self.nodes[node_id].contributions.append(self.contribution_count)
        self.contribution_count += 1

    def deliver_payload(self, datagram):
        sender_id, receiver_id, payload = datagram
        if (sender_id, receiver_id) not in self.blocked_links:
            self.delivered.append(datagram)
            self.nodes[receiver_id].receive_payload(sender_id, payload, self.time)

    def advance_time(self, rounds):
        self.time += rounds
        for node in self.nodes.values():
            node.receiver.send_requests(self.time)

    def deliver_all(self):
        while self.in_flight:
            self.deliver_payload(self.in_flight.pop(0))

    def take_random_step(self):
        generator = self.generator
        node_id, peer_id = generator.sample(NODE_IDS, 2)
        weights = {"deliver": 50, "send": 20, "wait": 12, "lose": 6, "copy": 8, "add": 3, "withdraw": 1, "crash": 0.3}
        match generator.choices(list(weights), list(weights.values()))[0]:
            case "deliver" if self.in_flight:
                self.deliver_payload(self.in_flight.pop(generator.randrange(len(self.in_flight))))
            case "lose" if self.in_flight:
                self.in_flight.pop(generator.randrange(len(self.in_flight)))
            case "copy" if self.delivered:
                self.deliver_payload(generator.choice(self.delivered[-generator.choice([5, 500]) :]))
            case "send":
                self.nodes[node_id].send_contributions(peer_id, self.time)
            case "wait":
                self.advance_time(generator.choice([0.001, 0.005, 0.03]))
            case "add":
                self.add_contribution(node_id)
            case "withdraw":
                self.nodes[node_id].sender.withdraw_offer()
            case "crash" if node_id != "root":
                self.nodes[node_id] = Node(node_id, self)

    def count_copies(self):
        return Counter(number for node in self.nodes.values() for number in node.contributions)


def find_copy(seed):
    """Return the network after a random history, and whether a contribution ever existed twice."""
    network = Network(seed)
    for _ in range(1500):
        network.take_random_step()
        if max(network.count_copies().values(), default=0) > 1:
            return network, True
    return network, False


def test_no_history_duplicates_a_contribution():
    results = [find_copy(seed) for seed in range(SEED_COUNT)]

    assert [seed for seed, (_, has_copy) in enumerate(results) if has_copy] == []
    assert sum(network.released_count for network, _ in results) > SEED_COUNT
    assert sum(len(network.nodes["root"].contributions) for network, _ in results) > 10 * SEED_COUNT


def keep_released_grant_open(monkeypatch):
    send_requests = SumReceiver.send_requests

    def send_without_closing(receiver, time):
        grants = dict(receiver._grants)
        result = send_requests(receiver, time)
        receiver._grants = grants
        return result

    monkeypatch.setattr(SumReceiver, "send_requests", send_without_closing)


def repeat_grant_ids(monkeypatch):
    monkeypatch.setattr(handoff, "_GRANT_ID_COUNT", 1)


def keep_released_sum(monkeypatch):
    def release_again(sender, peer_id, release):
        bound = sender._find_bound_sum(peer_id, release.grant_id)
        return bound and bound.contents

    monkeypatch.setattr(SumSender, "receive_release", release_again)


@pytest.mark.parametrize("plant_bug", [keep_released_grant_open, repeat_grant_ids, keep_released_sum])
def test_model_finds_a_planted_bug(monkeypatch, plant_bug):
    plant_bug(monkeypatch)

    assert any(find_copy(seed)[1] for seed in range(SEED_COUNT))


def test_sum_returns_to_its_sender_if_the_link_fails_after_the_grant():
    network = Network(0)
    sender = network.nodes["a"]
    network.add_contribution("a")
    sender.send_contributions("b", network.time)
    network.deliver_all()
    network.blocked_links.add(("a", "b"))
    sender.send_contributions("b", network.time)
    assert not network.count_copies()

    for _ in range(20):
        network.advance_time(0.01)
        network.deliver_all()

    assert sender.contributions == [0]
