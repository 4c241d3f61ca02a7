"""A node begins a rollout while it is cut off, and later reaches the fleet's log of the new encoder."""

from msgspec.structs import replace

from sheafmesh.mixture import selection
from sheafmesh.node.readiness import EncoderState
from tests.sync.log.support import block_downloads


def test_node_whose_provisional_encoder_has_a_weight_serves_it_throughout_the_catch_up(trained_fleet, monkeypatch):
    monkeypatch.setattr(selection, "_may_have_weight", lambda *_: True)
    fleet = trained_fleet
    simulation, host = fleet.simulation, fleet.hosts[0]
    larger = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96, 96]})
    for other_host in fleet.hosts[1:]:
        fleet.change_encoders(other_host, radar=larger)
        other_host.node.finish_rollout()
    fleet.run_rounds(6)
    simulation.blocked_links |= {link for index in (1, 2, 3) for link in ((0, index), (index, 0))}
    fleet.change_encoders(host, radar=larger)
    fleet.run_rounds(9)
    assert host.node._readiness._states["radar"] is EncoderState.PROVISIONAL
    assert host.get_status().rollout
    assert not host.node._selector.selection.is_frozen

    simulation.blocked_links.clear()
    block_downloads(simulation, sender_index=1)
    states = set()
    for _ in range(100):
        simulation.run_until(simulation.time + 0.05)
        states.add(host.node._readiness._states["radar"])
        assert host.node.served
        assert not host.node._selector.selection.is_frozen
    assert EncoderState.EMPTY in states
