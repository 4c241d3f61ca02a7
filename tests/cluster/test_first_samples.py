"""A real node receives its samples over HTTP, so its first round may start without them."""

from sheafmesh.node.core import Node
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario


def test_empty_node_serves_in_the_round_in_which_its_first_samples_arrive():
    deployment = Deployment(parse_scenario({"parameter_count": 2000, "group": [{"name": "nodes", "node_count": 1}]}))
    round_seconds = deployment.fleet.round_seconds
    node = Node(deployment.build_node_config(0), deployment.get_identity(0), None, bytes(8), 0.0, 50 * round_seconds)
    for step in range(10):
        now = step * round_seconds / 10
        if step == 1:
            node.add_samples(deployment.samples.render_round_samples(0, 0))
        if job := node.take_job(now):
            node.finish_job(job(), now)
        if node.take_commit(now):
            node.finish_commit(now)
    assert node.served is not None
