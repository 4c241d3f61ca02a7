"""Run random slow paths, busy hubs and changed round lengths in the simulator. Exit status 1 means that a seed failed.

python benchmarks/topology_seeds.py --seed-count 60
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

from sheafmesh.testbed.simulator.seed_search import create_parser, search_seeds
from sheafmesh.testbed.simulator.topology_search import draw_scenario, run_seed

if __name__ == "__main__":
    search_seeds(create_parser(__doc__).parse_args(), run_seed, draw_scenario)
