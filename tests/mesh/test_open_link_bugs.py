"""What links cannot tell without a signature on each request, or an authority that is online."""

import pytest

from tests.mesh.network import Network, list_peers
from tests.mesh.test_reply_limits import record_first_datagrams
from tests.mesh.test_revocation import add_revocations, sign_revocations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-uninformed-node-accepts-revoked-key.md")
def test_node_that_was_down_during_a_revocation_refuses_the_key():
    network = Network()
    network.start_node("informed", ["returning"])
    network.start_node("revoked", ["returning"])
    add_revocations(network, "informed", sign_revocations(["revoked"]))
    network.blocked_pairs = {frozenset(("informed", "returning"))}
    network.start_node("returning", ["informed", "revoked"])
    network.run_rounds(3)
    assert network.get_live_links("returning") == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-replay-flood-delays-new-links.md")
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
