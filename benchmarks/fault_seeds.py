"""Run random fault schedules through the deterministic simulator. Exit status 1 means that a seed failed.

python -m benchmarks.fault_seeds --seed-count 10000 --engine log

With `--random-updates` the nodes train nothing, so no answer is scored. A seed then takes a tenth of the time.
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

from contextlib import ExitStack
from functools import partial

from benchmarks.partition_promise import replace_models
from sheafmesh.testbed.simulator.fault_schedule import draw_scenario
from sheafmesh.testbed.simulator.fault_search import run_seed, run_seed_with_early_delay
from sheafmesh.testbed.simulator.seed_search import create_parser, search_seeds


def run_without_training(search_seed, seed):
    """Operations compare models, so the seed has none. One with faulty arithmetic trains, since that is its fault."""
    with ExitStack() as stack:
        if all(event.kind != "faulty_compute" for event in draw_scenario(seed).events):
            replace_models(stack)
        return search_seed(seed, has_operations=False)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--engine", choices=("log", "gossip", "none"), default="log")
    parser.add_argument("--no-operations", action="store_true", help="draw no rollouts, pins or other changes")
    parser.add_argument("--publications", action="store_true", help="draw published settings, encoders and canaries")
    parser.add_argument("--early-delay", action="store_true", help="delay entries from a log's first step on")
    parser.add_argument("--random-updates", action="store_true", help="check only the protocol and the storage")
    arguments = parser.parse_args()
    options = {"has_operations": not arguments.no_operations, "has_publications": arguments.publications}
    search_seed = run_seed_with_early_delay if arguments.early_delay else run_seed
    search_seed = partial(search_seed, engine=arguments.engine, **options)
    if arguments.random_updates:
        search_seed = partial(run_without_training, search_seed)
    search_seeds(arguments, search_seed, draw_scenario)
