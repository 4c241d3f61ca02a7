"""Revocations spread through the mesh."""

import hashlib
from itertools import pairwise

import pytest

from sheafmesh.mesh.identity import Authority
from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.mesh.revocation import REVOCATION, Revocation
from tests.mesh.network import FLEET, Network, list_peers
from tests.mesh.support import AUTHORITY, create_identity

RING_IDS = "abcdef"


def sign_revocations(node_ids, authority=AUTHORITY):
    keys = [create_identity(node_id).public_key_bytes for node_id in node_ids]
    return sorted(Revocation(key, authority.sign_revocation(key)) for key in keys)


def start_ring_node(network, node_id):
    pairs = [pair for pair in pairwise(RING_IDS + RING_IDS[0]) if node_id in pair]
    network.start_node(node_id, [other_id for pair in pairs for other_id in pair if other_id != node_id])


def add_revocations(network, node_id, revocations):
    return network.nodes[node_id].revocations.add_revocations(revocations, network.now)


@pytest.fixture
def ring():
    network = Network()
    for node_id in RING_IDS:
        start_ring_node(network, node_id)
    network.run_rounds(2.6)
    return network


def test_revocation_cuts_every_link_of_the_key_without_waiting_for_hellos(ring):
    assert [add_revocations(ring, "a", sign_revocations("f")) for _ in range(2)] == [1, 0]
    ring.run_rounds(0.4)
    assert [list(ring.get_live_links(node_id)) for node_id in "ae"] == [["b"], ["d"]]
    ring.run_rounds(4)
    assert [len(ring.get_live_links(node_id)) for node_id in RING_IDS] == [1, 2, 2, 2, 1, 0]
    assert ring.nodes["e"].get_status(ring.now).refusals["revoked"] > 0


def test_revocations_merge_after_a_partition_and_reach_a_wiped_node(ring):
    ring.blocked_pairs = {frozenset("cd"), frozenset("fa")}
    add_revocations(ring, "a", sign_revocations("x"))
    add_revocations(ring, "e", sign_revocations("y"))
    ring.run_rounds(5)
    assert [len(ring.nodes[node_id].revocations) for node_id in RING_IDS] == [1] * 6
    ring.blocked_pairs = {frozenset("fa")}
    start_ring_node(ring, "f")
    ring.run_rounds(3)
    for node in ring.nodes.values():
        assert node.revocations.list_revocations() == sign_revocations("xy")


def test_large_overlapping_sets_converge_within_the_byte_allowance():
    network = Network()
    keys = [hashlib.sha256(b"%d" % index).digest() for index in range(400)]
    keys += [bytes(31) + bytes([index]) for index in range(30)]  # More than one message of a single bucket.
    revocations = [Revocation(key, AUTHORITY.sign_revocation(key)) for key in keys]
    for node_id, peer_id, start in (("a", "b", 0), ("b", "a", 1)):
        network.start_node(node_id, [peer_id])
        add_revocations(network, node_id, revocations[::3] + revocations[1 + start :: 3])
    network.run_rounds(1.6)
    for _ in range(20):
        network.run_rounds(1)
        assert network.nodes["a"].get_status(network.now).window_bytes < 0.25 * FLEET.budget_bytes
    assert [node.revocations.list_revocations() for node in network.nodes.values()] == [sorted(revocations)] * 2
    network.history.clear()
    network.run_rounds(2)
    assert max(len(data) for _, data, _ in network.history) < 4 * REVOCATION.bucket_count


def test_revoked_guest_loses_its_slot_and_gets_no_other():
    network = Network()
    network.start_node("a", ["b"])
    network.start_node("b", ["a"])
    network.start_node("bus", candidates=list_peers("ab"), max_candidate_links=1)
    network.run_rounds(3)
    assert "bus" in network.get_live_links("a")
    add_revocations(network, "b", sign_revocations(["bus"]))
    network.run_rounds(8)
    assert [[link.peer_id for link in network.nodes[i].get_status(network.now).links] for i in "ab"] == [["b"], ["a"]]


def test_only_the_authority_revokes(ring):
    identity = create_identity("b")
    certificate = Revocation(identity.public_key_bytes, identity.signature)
    for forged in (certificate, *sign_revocations("b", Authority(bytes(32)))):
        with pytest.raises(RefusalError, match="did not sign"):
            add_revocations(ring, "a", [*sign_revocations("f"), forged])
        with pytest.raises(RefusalError, match="did not sign"):
            ring.nodes["a"].revocations.receive_payload("f", b"\x02" + b"".join(forged), ring.now)
    assert (len(ring.nodes["a"].revocations), len(ring.get_live_links("a"))) == (0, 2)


@pytest.mark.parametrize("payload", [b"", b"\x01short", b"\x02short", b"\x03"])
def test_malformed_message_is_refused(ring, payload):
    with pytest.raises(RefusalError, match="is invalid"):
        ring.nodes["a"].revocations.receive_payload("b", payload, ring.now)


def test_node_cannot_tell_that_it_missed_a_revocation_and_enforces_it_with_its_first_informed_neighbour():
    networks = unchanged, changed = Network(), Network()
    for network in networks:
        network.start_node("informed", ["returning"])
        network.start_node("other", ["returning"])
        if network is changed:
            add_revocations(network, "informed", sign_revocations(["other"]))
        network.blocked_pairs = {frozenset(("informed", "returning"))}
        network.start_node("returning", ["informed", "other"])
        network.run_rounds(3)
    expected, actual = ([item for item in network.history if item[0] == "other"] for network in networks)
    assert actual == expected
    assert list(unchanged.get_live_links("returning")) == ["other"]
    changed.blocked_pairs = set()
    changed.run_rounds(2)
    assert list(changed.get_live_links("returning")) == ["informed"]


@pytest.mark.parametrize("phase_rounds", [0, 0.3, 0.7])
def test_keys_of_the_receivers_links_precede_a_large_set(phase_rounds):
    network = Network()
    for node_id, peer_ids in (("a", "b"), ("b", "ac"), ("c", "b")):
        network.start_node(node_id, list(peer_ids))
    network.run_rounds(2.6 + phase_rounds)
    assert list(network.get_live_links("b")) == ["a", "c"]
    keys = [bytes(2) + hashlib.sha256(b"%d" % index).digest()[2:] for index in range(600)]  # They sort first.
    add_revocations(
        network, "a", [Revocation(key, AUTHORITY.sign_revocation(key)) for key in keys] + sign_revocations("c")
    )
    network.run_rounds(2)

    assert list(network.get_live_links("b")) == ["a"]
    assert len(network.nodes["b"].revocations) < len(keys)
