"""Replayed datagrams and revocations take a bounded share of the budget."""

import hashlib

import pytest
from msgspec.structs import replace

from sheafmesh.mesh import wire
from sheafmesh.mesh.revocation import REVOCATION, Revocation
from tests.mesh.network import FLEET, STEP_SECONDS, Network, list_peers
from tests.mesh.support import AUTHORITY, create_identity

MAX_REPLY_BYTES = 0.1 * FLEET.budget_bytes
HELLO_BYTES = wire.DATAGRAM_OVERHEAD_BYTES + wire.INTRODUCTION_BYTES


def record_first_datagrams(node_ids, **fields):
    """Return the first datagram of each node, none of which gets an answer."""
    network = Network()
    for node_id in node_ids:
        network.start_node(node_id, **fields)
    network.run_rounds(1.1)
    return list({node_id: data for node_id, data, _ in network.history}.values())


def replay_datagrams(network, datagrams, receiver_id, addresses, round_count):
    """Replay each datagram from four of `addresses`, ten times per round. Return the peak `window_bytes`."""
    node, peak_bytes = network.nodes[receiver_id], 0
    for _ in range(10 * round_count):
        for address_index in range(4):
            for index, data in enumerate(datagrams):
                node.receive_datagram(data, network.now, addresses[(4 * index + address_index) % len(addresses)])
        network.run_rounds(0.1)
        peak_bytes = max(peak_bytes, node.get_status(network.now).window_bytes)
    return peak_bytes


@pytest.mark.parametrize("field_name", ["candidates", "peers"])
def test_replies_to_replayed_introductions_are_bounded_in_total(field_name):
    node_ids = [f"bus-{index}" for index in range(20)]
    datagrams = record_first_datagrams(node_ids, **{field_name: list_peers(["pole"])})
    peer_ids = node_ids if field_name == "peers" else []
    network = Network()
    network.start_node("pole", peer_ids)
    network.run_rounds(3)
    peak_bytes = replay_datagrams(network, datagrams, "pole", [f"other:{port}" for port in range(80)], 3)
    periodic_bytes = 2 * len(peer_ids) * HELLO_BYTES  # The window is slightly longer than a round.
    assert 0 < peak_bytes <= periodic_bytes + MAX_REPLY_BYTES


def test_bus_becomes_a_guest_while_link_requests_are_replayed():
    datagrams = record_first_datagrams([f"bus-{index}" for index in range(70)], candidates=list_peers(["pole"]))
    network, addresses = Network(), [f"other:{port}" for port in range(4)]
    network.draw_delays = lambda: [0.1]
    network.start_node("pole")
    network.start_node("bus", candidates=list_peers(["pole"]))
    replay_datagrams(network, datagrams, "pole", addresses, 3)
    assert network.get_live_links("pole") == {"bus": "bus:1"}


def test_peer_is_found_at_a_new_address_while_its_introduction_is_replayed():
    datagrams = record_first_datagrams(["b"], peers=list_peers(["a"]))
    network, addresses = Network(), [f"other:{port}" for port in range(4)]
    network.start_node("a", ["b"])
    replay_datagrams(network, datagrams, "a", addresses, 5)
    network.start_node("b", ["a"], "b:2")
    replay_datagrams(network, datagrams, "a", addresses, 2)
    assert network.get_live_links("a") == {"b": "b:2"}


@pytest.mark.parametrize(("leaf_count", "budget_bytes"), [(1, 32_000), (9, 32_000), (2, 12_000)])
def test_revocations_spread_within_their_share_of_the_budget(leaf_count, budget_bytes):
    network, fleet = Network(), replace(FLEET, budget_bytes=budget_bytes)
    leaf_ids = [f"leaf-{index}" for index in range(leaf_count)]
    identities = {node_id: create_identity(node_id) for node_id in ["hub", *leaf_ids]}
    for node_id in identities:
        network.start_node(node_id, leaf_ids if node_id == "hub" else ["hub"], fleet=fleet)
    network.run_rounds(2)
    keys = [hashlib.sha256(b"%d" % index).digest() for index in range(60)]
    revocations = [Revocation(key, AUTHORITY.sign_revocation(key)) for key in keys]
    network.nodes["hub"].revocations.add_revocations(revocations, network.now)
    step_bytes, steps_per_round = [], round(1 / STEP_SECONDS)
    while any(len(node.revocations) < len(keys) for node in network.nodes.values()):
        assert network.now < 60
        network.history.clear()
        network.run_rounds(STEP_SECONDS)
        step_bytes.append(0)
        for _, data, address in (item for item in network.history if item[0] == "hub"):
            frames = wire.open_captured_datagram(data, identities["hub"], identities[address.split(":")[0]]).frames
            sizes = [len(payload) for kind, payload in frames if kind is wire.FrameType.REVOCATION]
            step_bytes[-1] += sum(sizes) + wire.FRAME_HEADER_BYTES * len(sizes)
            step_bytes[-1] += wire.DATAGRAM_OVERHEAD_BYTES * (0 < len(sizes) == len(frames))
    peak_bytes = max(sum(step_bytes[start : start + steps_per_round]) for start in range(len(step_bytes)))
    assert peak_bytes <= REVOCATION.budget_fraction * budget_bytes


def test_bus_becomes_a_guest_while_link_requests_are_replayed_from_ever_new_ports():
    datagrams = record_first_datagrams([f"bus-{index}" for index in range(4)], candidates=list_peers(["pole"]))
    network = Network()
    network.start_node("pole")
    network.start_node("bus", candidates=list_peers(["pole"]))
    network.path_delays["bus", "pole:1"] = [0.3]
    for port in range(250):
        network.run_rounds(0.02)
        network.nodes["pole"].receive_datagram(datagrams[port % 4], network.now, f"other:{port}")
    assert network.get_live_links("pole") == {"bus": "bus:1"}


@pytest.mark.parametrize("offset", [10, 17, None], ids=["boot_id", "time", "receiver"])
def test_changed_or_redirected_link_request_is_refused(offset):
    (datagram,) = map(bytearray, record_first_datagrams(["bus"], candidates=list_peers(["pole"])))
    if offset is not None:
        datagram[offset] ^= 1
    network, node_id = Network(), "other" if offset is None else "pole"
    network.start_node(node_id)
    network.run_rounds(2)
    network.nodes[node_id].receive_datagram(bytes(datagram), network.now, "bus:1")
    assert network.nodes[node_id].get_status(network.now).refusals == {"authentication": 1}
