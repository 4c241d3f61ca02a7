from tests.node.test_core import create_pair


def test_node_whose_peer_list_was_emptied_is_not_in_sync():
    simulation = create_pair()
    simulation.run_until(12)
    host = simulation.hosts[0]
    assert host.node.served.is_in_sync
    host.node.set_peers([], host.read_clock())
    simulation.run_until(40)
    assert not host.node.served.is_in_sync
