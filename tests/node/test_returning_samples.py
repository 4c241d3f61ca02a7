from sheafmesh.mixture.selection import Source
from tests.node.test_replaced_logs import keep_first_definition, wipe_node
from tests.node.test_retained_snapshots import measure_points, roll_out_narrow_encoder


def test_fetched_substitute_gains_from_samples_that_return_after_it_began_to_serve(trained_fleet):
    fleet = roll_out_narrow_encoder(keep_first_definition(trained_fleet))
    host = fleet.hosts[3]
    wipe_node(fleet, host)
    fleet.run_rounds(15)
    points = measure_points(fleet, host)

    host.node.add_samples(fleet.simulation.deployment.samples.render_validation_samples(3, 0, 1000))
    fleet.run_rounds(15)

    assert host.node.served.sources == (Source.RETAINED,)
    assert measure_points(fleet, host) > points + 5
