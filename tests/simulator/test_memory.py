import pytest

from sheafmesh.testbed.simulator.memory import create_leak_simulation, measure_node_bytes


@pytest.mark.parametrize("engine", ["log", "gossip"])
def test_node_next_to_a_dead_neighbour_stops_growing(engine):
    simulation = create_leak_simulation(engine, has_dead_neighbor=True)
    sizes = []
    for round_number in range(130, 260, 8):
        simulation.run_until(round_number)
        sizes.append(measure_node_bytes(simulation.hosts[2].node))
    assert max(sizes[8:]) < 1.1 * max(sizes[:8])


def test_measurement_sees_a_growing_queue():
    simulation = create_leak_simulation("none", has_dead_neighbor=False)
    simulation.run_until(1)
    node = simulation.hosts[0].node
    size_before = measure_node_bytes(node)
    batch = simulation.deployment.samples.render_validation_samples(0, 0, 1000)
    node.add_samples(batch)
    assert measure_node_bytes(node) > size_before + batch.inputs["radar"].nbytes
