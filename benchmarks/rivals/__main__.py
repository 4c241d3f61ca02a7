"""Tune the rivals of the log engine, and compare them with it.

    python -m benchmarks.rivals tune choco --output results/tuning
    python -m benchmarks.rivals compare scenarios/district.toml --output results/district

Both reuse the runs that they find in `--output`.
"""

import argparse
import os
from pathlib import Path

from benchmarks.rivals.comparison import REPORT_SEEDS, print_comparison
from benchmarks.rivals.tuning import SEARCH_SPACES, tune_method
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    tune, compare = commands.add_parser("tune"), commands.add_parser("compare")
    tune.add_argument("method", choices=SEARCH_SPACES)
    tune.add_argument("--scenario", type=Path, default=Path("scenarios/district.toml"))
    tune.add_argument("--passes", type=int, default=3)
    compare.add_argument("scenario", type=Path)
    compare.add_argument("--seeds", type=int, nargs="+", default=REPORT_SEEDS)
    for command in (tune, compare):
        command.add_argument("--output", type=Path, required=True)
        command.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    if options.command == "tune":
        tune_method(options.method, options.scenario, options.passes, options.output, options.processes)
    else:
        print_comparison(options.scenario, options.seeds, options.output, options.processes)


if __name__ == "__main__":
    main()
