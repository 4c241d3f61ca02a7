"""Run random fault schedules through the deterministic simulator. Exit status 1 means that a seed failed.

python benchmarks/fault_seeds.py --seed-count 10000 --engine log
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

from functools import partial

from sheafmesh.testbed.simulator.fault_schedule import draw_scenario
from sheafmesh.testbed.simulator.fault_search import run_seed
from sheafmesh.testbed.simulator.seed_search import create_parser, search_seeds

if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--engine", choices=("log", "gossip", "none"), default="log")
    parser.add_argument("--no-operations", action="store_true", help="draw no rollouts, pins or other changes")
    parser.add_argument("--publications", action="store_true", help="draw published settings, encoders and canaries")
    arguments = parser.parse_args()
    options = {"has_operations": not arguments.no_operations, "has_publications": arguments.publications}
    search_seeds(arguments, partial(run_seed, engine=arguments.engine, **options), draw_scenario)
