"""Run random fault schedules through the deterministic simulator. Exit status 1 means that a seed failed.

python benchmarks/fault_seeds.py --seed-count 10000 --engine log
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import argparse
import logging
import multiprocessing
import sys
import time
from collections import Counter
from functools import partial

from sheafmesh.testbed.simulator.fault_schedule import draw_scenario
from sheafmesh.testbed.simulator.fault_search import run_seed

PROGRESS_INTERVAL_SEEDS = 500


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--engine", choices=("log", "gossip", "none"), default="log")
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    if len(seeds) == 1:
        print(*draw_scenario(seeds[0]).events, sep="\n")
    else:
        logging.disable(logging.CRITICAL)
    start_seconds = time.monotonic()
    coverage: Counter[str] = Counter()
    failed_seeds = []
    with multiprocessing.get_context("fork").Pool(min(arguments.workers, len(seeds))) as pool:
        results = pool.imap_unordered(partial(run_seed, engine=arguments.engine), seeds)
        for finished_count, result in enumerate(results, 1):
            if finished_count % PROGRESS_INTERVAL_SEEDS == 0:
                print(f"{finished_count} of {len(seeds)} seeds finished", flush=True)
            coverage.update(result.coverage)
            if result.failures:
                failed_seeds.append(result.seed)
                print(result.format_failures(), flush=True)
    print("coverage:", ", ".join(f"{name} {count}" for name, count in sorted(coverage.items())))
    elapsed_seconds = time.monotonic() - start_seconds
    print(f"{len(failed_seeds)} of {len(seeds)} seeds failed in {elapsed_seconds:.0f} s: {sorted(failed_seeds)}")
    return 1 if failed_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
