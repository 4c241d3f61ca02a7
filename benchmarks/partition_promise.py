"""Simulate a scenario and print the verdicts of the fourth promise's two checkers. It scores no model.

    python -m benchmarks.partition_promise scenarios/city-1000-partition.toml --seeds 1 2 --random-updates --workers 4

With `--random-updates`, whole nodes run with the log's real arithmetic, but train nothing, which is 10 times faster.
"""

import argparse
import contextlib
import logging
import sys
import tempfile
from collections import Counter
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from benchmarks.log_protocol import replace_learner
from sheafmesh.testbed.checkers.agreement import list_excesses
from sheafmesh.testbed.checkers.reconvergence import evaluate_heals
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.models import ModelObserver
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.simulator.recording import RecordingObserver
from sheafmesh.testbed.simulator.runner import run_simulation


def replace_models(stack):
    """Let recorded nodes run without training. One that serves any model counts as answering."""

    def request_prediction(observer, host, round_number):
        return host.node.served and host.node.served.round, False

    replace_learner(stack)
    stack.enter_context(mock.patch.object(RecordingObserver, "_request_prediction", request_prediction))
    stack.enter_context(mock.patch.object(ModelObserver, "_score_node", lambda *_: None))


def check_seed(arguments, seed):
    """Print the verdicts, and return whether both checkers have passed."""
    scenario = load_scenario(arguments.scenario, seed)
    scenario = replace(scenario, round_count=arguments.rounds or scenario.round_count, expect=type(scenario.expect)())
    with tempfile.TemporaryDirectory() as directory:
        run_simulation(Deployment(scenario, []), arguments.scenario.stem, Path(directory), arguments.workers)
        run = Run([Path(directory)])
        heals, excesses = evaluate_heals(run), list(list_excesses(run))
    violations = Counter((item.round, item.sensor) for item in excesses if not item.is_exempt)
    for heal in heals:
        print(f"seed {seed} reconvergence {heal.verdict}: {heal.heal_rounds} rounds; {heal.reason}")
    exempt_count = len(excesses) - violations.total()
    print(f"seed {seed} agreement: {violations.total()} violations, {exempt_count} exempt", *violations, flush=True)
    return not violations and all(heal.verdict == "passed" for heal in heals)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--random-updates", action="store_true")
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(ModelObserver, "_score_node", lambda *_: None))
        if arguments.random_updates:
            replace_models(stack)
        results = [check_seed(arguments, seed) for seed in arguments.seeds]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
