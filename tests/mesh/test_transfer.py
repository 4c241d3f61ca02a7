"""The transfer's state machine on a network of events, in which each node sends `BLOCKS_PER_ROUND` blocks a round."""

import heapq
import random
from collections import Counter
from itertools import count
from math import inf
from unittest.mock import Mock

import msgspec
import networkx as nx
import pytest

from sheafmesh.mesh.blobs import BLOCK_BYTES, BLOCK_CONTENT_BYTES, MemoryBlobStore
from sheafmesh.mesh.transfer import TRANSFER, Block, Request, Status, Transfer
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.sync.log.messages import TransferMessage, encode_messages

NAME, BLOCK_COUNT, BLOCKS_PER_ROUND = b"name", 200, 50
CONTENT = random.Random(0).randbytes(BLOCK_COUNT * BLOCK_CONTENT_BYTES)
COPY_ROUNDS = BLOCK_COUNT / BLOCKS_PER_ROUND


class Member(Transfer):
    """Its routes are its neighbours with a lower number."""

    def __init__(self, network, node_id, disk_store):
        peer_ids = sorted(network.graph[node_id])
        super().__init__(BLOCKS_PER_ROUND * BLOCK_BYTES, lambda: peer_ids, lambda: MemoryBlobStore(disk_store))
        self.network, self.id, self.disk_store = network, node_id, disk_store
        self.routes = [peer_id for peer_id in peer_ids if peer_id < node_id]
        self.content, self.next_send_time = None, -inf

    def send_payload(self, peer_id, payload, block_class, time):
        if block_class:
            self.next_send_time = time + 1 / BLOCKS_PER_ROUND
            self.network.block_counts[self.id] += 1
        self.network.transmit_payload(self.id, peer_id, payload)

    def get_send_time(self, payload_bytes, block_class, time):
        return self.next_send_time

    def get_max_bytes(self, name):
        return len(CONTENT)

    def load_content(self, name):
        return self.content if name == NAME else None

    def list_routes(self, name, time):
        return self.routes

    def finish_download(self, name, blob, time):
        self.content = b"".join(blob.iterate_content())


class Network:
    """Node 0 has the content."""

    def __init__(self, graph, requiring_ids, loss=0.0, seed=0):
        self.graph, self.loss, self.rng, self.time = graph, loss, random.Random(seed), 0.0
        self.blocked_directions, self.faulty_ids, self.block_counts, self.refusals = set(), set(), Counter(), []
        self.members = {node_id: Member(self, node_id, MemoryBlobStore()) for node_id in graph}
        self.members[0].content, self._events, self._sequence = CONTENT, [], count()
        for node_id in requiring_ids:
            self.members[node_id].set_required({NAME: None}, 0.0)

    def transmit_payload(self, sender, receiver, payload):
        if sender in self.faulty_ids and len(payload) > BLOCK_BYTES:
            payload = payload[:-1] + bytes([payload[-1] ^ 1])
        if self.rng.random() >= self.loss and (sender, receiver) not in self.blocked_directions:
            time = self.time + self.rng.uniform(0.002, 0.004)
            heapq.heappush(self._events, (time, next(self._sequence), sender, receiver, payload))

    def run_rounds(self, round_count):
        end_time = self.time + round_count
        while True:
            member = min(self.members.values(), key=lambda item: item.timer)
            event_time = self._events[0][0] if self._events else inf
            self.time = min(member.timer, event_time, end_time)
            if self.time == end_time:
                return
            if member.timer < event_time:
                member.handle_timer(self.time)
                continue
            *_, sender, receiver, payload = heapq.heappop(self._events)
            try:
                self.members[receiver].receive_payload(sender, payload, self.time)
            except ValueError:
                self.refusals.append(receiver)

    def list_complete_ids(self):
        return sorted(node_id for node_id, member in self.members.items() if member.content == CONTENT)


def test_largest_block_of_a_snapshot_fits_a_datagram():
    payload = msgspec.msgpack.encode(Block(2**32 - 1, 2**32 - 1, 127, bytes(BLOCK_BYTES)))
    assert len(encode_messages([TransferMessage(0, msgspec.Raw(payload))])) == MAX_PAYLOAD_BYTES


def test_relays_pass_blocks_on_before_they_have_all_and_then_fall_silent():
    network = Network(nx.path_graph(12), [11])
    network.run_rounds(1.1 * COPY_ROUNDS)
    assert network.list_complete_ids() == [0, 11]
    assert network.block_counts == dict.fromkeys(range(11), BLOCK_COUNT)
    assert all(member.timer == inf for member in network.members.values())


def test_neighbours_of_one_source_fetch_from_each_other():
    network = Network(nx.complete_graph(7), range(1, 7))
    network.run_rounds(2.5 * COPY_ROUNDS)
    assert network.list_complete_ids() == list(range(7))


@pytest.mark.parametrize("seed", range(3))
def test_lost_blocks_are_sent_again_and_few_others(seed):
    network = Network(nx.path_graph(4), [3], 0.1, seed)
    network.run_rounds(2.5 * COPY_ROUNDS)
    assert network.list_complete_ids() == [0, 3]
    assert max(network.block_counts.values()) < 1.25 * BLOCK_COUNT


def test_damaged_block_ends_at_the_first_hop_which_takes_another_route():
    network = Network(nx.Graph([(0, 1), (0, 2), (1, 3), (2, 3), (3, 4)]), [4])
    network.faulty_ids = {1}
    network.run_rounds(COPY_ROUNDS + 2)
    assert network.list_complete_ids() == [0, 4]
    assert set(network.refusals) == {3}


@pytest.mark.parametrize("node_id", [1, 2], ids=["relay", "receiver"])
def test_restarted_node_continues_after_the_blocks_on_its_disk(node_id):
    network = Network(nx.path_graph(3), [2])
    network.run_rounds(0.75 * COPY_ROUNDS)
    network.members[node_id] = Member(network, node_id, network.members[node_id].disk_store)
    network.members[2].set_required({NAME: None}, network.time)
    network.run_rounds(0.25 * COPY_ROUNDS + 0.5)
    assert network.list_complete_ids() == [0, 2]
    assert max(network.block_counts.values()) < 1.05 * BLOCK_COUNT


@pytest.mark.parametrize("offset", [0, -1], ids=["hash", "content"])
@pytest.mark.parametrize("index", [0, 120])
def test_block_that_is_damaged_after_its_arrival_is_fetched_again(index, offset):
    network = Network(nx.path_graph(3), [1])
    network.run_rounds(1.1 * COPY_ROUNDS)
    relay = network.members[1]
    blob, relay.content = relay.streams[NAME].blob, None
    block = bytearray(blob.read_block(index))
    block[offset] ^= 1
    blob._store.write_block(blob.info.id, index, bytes(block))

    network.members[2].set_required({NAME: None}, network.time)
    network.run_rounds(2 * COPY_ROUNDS)

    assert network.list_complete_ids() == [0, 1, 2]
    assert not network.refusals


def test_full_disk_does_not_stop_a_snapshot():
    network = Network(nx.path_graph(2), [1])
    network.members[1].disk_store.write_block = Mock(side_effect=OSError)
    network.run_rounds(1.1 * COPY_ROUNDS)
    assert network.list_complete_ids() == [0, 1]


@pytest.mark.parametrize("direction", [(0, 1), (1, 0)])
def test_link_that_fails_in_one_direction_carries_one_window(direction):
    network = Network(nx.path_graph(2), [1])
    network.run_rounds(1)
    network.blocked_directions, network.block_counts = {direction}, Counter()
    network.run_rounds(20)
    assert network.block_counts[0] <= TRANSFER.window_fraction * BLOCKS_PER_ROUND
    network.blocked_directions = set()
    network.run_rounds(COPY_ROUNDS - 0.5)
    assert network.list_complete_ids() == [0, 1]


def test_other_encoding_is_taken_only_after_a_stall():
    network = Network(nx.Graph([(0, 2), (1, 2)]), [2])
    network.run_rounds(0.5)
    network.members[1].content = CONTENT[::-1]
    network.run_rounds(2)
    assert network.block_counts[1] == 0
    network.blocked_directions = {(0, 2)}
    network.run_rounds(COPY_ROUNDS + 2)
    assert network.members[2].content == CONTENT[::-1]


def test_cycle_of_relays_ends_with_the_request_that_started_it():
    network = Network(nx.Graph([(1, 2), (2, 3), (3, 1), (3, 4), (0, 5)]), [4])
    network.members[3].routes, network.members[1].routes = [2], [3]
    network.run_rounds(1)
    assert all(network.members[node_id].timer < inf for node_id in (1, 2, 3))
    network.blocked_directions = {(4, 3)}
    network.run_rounds(TRANSFER.request_lifetime_rounds + 1)
    assert all(network.members[node_id].timer == inf for node_id in (1, 2, 3))


def test_peer_can_cause_neither_unbounded_state_nor_an_oversized_download():
    member = Network(nx.path_graph(2), [1]).members[1]
    for index in range(200):
        member.receive_payload(0, msgspec.msgpack.encode(Request(bytes([index]), 0, 0, 1, 80)), 0.0)
    assert len(member.streams) == TRANSFER.max_stream_count + 1
    with pytest.raises(ValueError, match=f"size_bytes={len(CONTENT) + 1}"):
        member.receive_payload(0, msgspec.msgpack.encode(Status(NAME, bytes(16), len(CONTENT) + 1, 1, 0)), 0.0)
