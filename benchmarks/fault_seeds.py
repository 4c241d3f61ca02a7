"""Run random fault schedules through the deterministic simulator. Exit status 1 means that a seed failed.

python benchmarks/fault_seeds.py --seed-count 10000 --engine log
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

from functools import partial

from sheafmesh.testbed.simulator.fault_schedule import draw_scenario
from sheafmesh.testbed.simulator.fault_search import run_seed, run_seed_with_early_delay
from sheafmesh.testbed.simulator.seed_search import create_parser, search_seeds

if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--engine", choices=("log", "gossip", "none"), default="log")
    parser.add_argument("--no-operations", action="store_true", help="draw no rollouts, pins or other changes")
    parser.add_argument("--publications", action="store_true", help="draw published settings, encoders and canaries")
    parser.add_argument("--early-delay", action="store_true", help="delay entries from a log's first step on")
    arguments = parser.parse_args()
    options = {"has_operations": not arguments.no_operations, "has_publications": arguments.publications}
    search_seed = run_seed_with_early_delay if arguments.early_delay else run_seed
    search_seeds(arguments, partial(search_seed, engine=arguments.engine, **options), draw_scenario)
