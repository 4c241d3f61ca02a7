"""Simulates a fleet with release 0.1.0: python score_isolated_node.py DIRECTORY

It writes `scores.json`, which has the smallest node's score when its links end, and 120 rounds later.
"""

import json
import sys
from itertools import product
from pathlib import Path

from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import create_simulation

GROUP = {"node_count": 1, "sensor_sets": ["position+radar"], "task_sets": ["beam"]}


def main():
    groups = [GROUP | {"name": f"n{count}", "sample_count_range": [count, count]} for count in (1000, 300, 80)]
    simulation, scores = create_simulation(group=groups, seed=3), []
    host, samples = simulation.hosts[2], simulation.deployment.samples.render_validation_samples(2, 0, 2000)
    for round_number in (30, 150):
        simulation.run_until(round_number + 0.99)
        scores.append(score_model(host.config, host.node.served.model, samples).points)
        simulation.blocked_links = set(product(simulation.hosts, repeat=2))
    Path(sys.argv[1], "scores.json").write_text(json.dumps(scores))


if __name__ == "__main__":
    main()
