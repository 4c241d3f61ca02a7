"""A party without a key neither moves a working link nor takes a slot."""

import pytest

from tests.mesh.network import STEP_SECONDS, Network, list_peers
from tests.mesh.test_discovery import list_link_ids


@pytest.mark.parametrize("delay_rounds", [0.02, 0.4])
@pytest.mark.parametrize("topology", ["peer", "nat", "relay", "guest"])
def test_party_that_forwards_probes_and_responses_does_not_move_a_working_link(topology, delay_rounds):
    network, address = Network(), "nat:1" if topology == "nat" else "b:1"
    network.draw_delays = lambda: [delay_rounds]
    network.relay_address = "relay:1" if topology == "relay" else None
    network.start_node("a", [] if topology == "guest" else ["b"])
    network.start_node("b", address=address, **{"candidates" if topology == "guest" else "peers": list_peers("a")})
    network.run_rounds(6)
    probe_count = 0
    for step in range(400):
        network.history.clear()
        network.run_rounds(STEP_SECONDS)
        for sender, data, destination in network.history:
            if sender == "b":
                network.nodes["a"].receive_datagram(data, network.now, f"other:{step // 100}")
            elif destination.startswith("other:"):
                probe_count += 1
                network.nodes["b"].receive_datagram(data, network.now, destination)
        assert (network.get_live_links("a"), network.get_live_links("b")) == ({"b": address}, {"a": "a:1"})
    assert probe_count >= 4


def test_recorded_datagrams_of_a_candidate_take_no_slot_of_a_restarted_bus():
    network, fields = Network(), {"candidates": list_peers(["north", "south"]), "max_candidate_links": 1}
    network.start_node("north")
    network.start_node("bus", **fields)
    network.run_rounds(4)
    del network.nodes["north"]
    network.start_node("bus", **fields)
    network.run_rounds(1.2)
    network.replay_history("north", "bus", "north:1")
    assert list_link_ids(network, "bus") == []
