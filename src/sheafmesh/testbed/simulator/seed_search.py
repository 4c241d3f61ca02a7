"""What the seeded searches share: a seed's result, a recorded simulation, and the command for a range of seeds."""

import argparse
import logging
import math
import multiprocessing
import os
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import Finding
from sheafmesh.testbed.scenario import Scenario
from sheafmesh.testbed.simulator.recording import RecordingObserver
from sheafmesh.testbed.simulator.simulation import Simulation

MAX_PRINTED_FAILURE_COUNT = 4
PROGRESS_REPORT_COUNT = 10


@dataclass
class SeedResult:
    """`coverage` counts what the run exercised: event kinds, crash points, and the nodes' counters and refusals."""

    seed: int
    failures: list[str] = field(default_factory=list)
    coverage: Counter[str] = field(default_factory=Counter)
    worst_loss_points: float = 0.0
    """The largest `regression` of a group."""

    def add_finding(self, run: Run, finding: Finding) -> None:
        """Count a checker's finding as a failure."""
        subject = run.deployment.node_ids[finding.node] if finding.node >= 0 else "the fleet:"
        self.failures.append(f"{finding.kind}: in round {finding.round}, {subject} {finding.detail}")

    def format_failures(self) -> str:
        """Return evenly spaced failures, under the options that reproduce them."""
        kinds = ", ".join(sorted({failure.partition(":")[0] for failure in self.failures}))
        title = f"seed {self.seed} has {len(self.failures)} failures ({kinds}); "
        title += f"a group loses {self.worst_loss_points:.1f} points; " if self.worst_loss_points else ""
        title += f"reproduce them with --first-seed {self.seed} --seed-count 1"
        stride = math.ceil(len(self.failures) / MAX_PRINTED_FAILURE_COUNT) or 1
        return "\n  ".join([title, *self.failures[::stride]])


def run_to_end(simulation: Simulation, recording: RecordingObserver, result: SeedResult) -> bool:
    """Simulate the scenario and finish its record. Return False, with a failure, if a node raised an exception."""
    try:
        simulation.run_until(simulation.deployment.scenario.round_count)
    except Exception as error:
        result.failures.append("exception: " + "".join(traceback.format_exception(error, limit=-4)))
        return False
    finally:
        recording.finish_record(list(simulation.hosts.values()))
    return True


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser with the options of every search. Disjoint seed ranges can run on different machines."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    return parser


def search_seeds(
    arguments: argparse.Namespace, run_seed: Callable[[int], SeedResult], draw_scenario: Callable[[int], Scenario]
) -> None:
    """Run the seeds in `arguments`, print their failures and their coverage, and exit with 1 if any failed."""
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    if len(seeds) == 1:
        print(*draw_scenario(seeds[0]).events, sep="\n")
    else:
        logging.disable(logging.CRITICAL)
    start_seconds = time.monotonic()
    # The longest runs start first, so that no worker is left with one at the end.
    ordered_seeds = sorted(seeds, key=lambda seed: -draw_scenario(seed).round_count)
    coverage: Counter[str] = Counter()
    failed_seeds, worst_loss_points = [], 0.0
    with multiprocessing.get_context("fork").Pool(min(arguments.workers, len(seeds))) as pool:
        for finished_count, result in enumerate(pool.imap_unordered(run_seed, ordered_seeds), 1):
            if finished_count % max(1, len(seeds) // PROGRESS_REPORT_COUNT) == 0:
                print(f"{finished_count} of {len(seeds)} seeds finished", flush=True)
            coverage.update(result.coverage)
            worst_loss_points = max(worst_loss_points, result.worst_loss_points)
            if result.failures:
                failed_seeds.append(result.seed)
                print(result.format_failures(), flush=True)
    print("coverage:", ", ".join(f"{name} {count}" for name, count in sorted(coverage.items())))
    if worst_loss_points:
        print(f"the largest loss of a group is {worst_loss_points:.1f} points")
    elapsed_seconds = time.monotonic() - start_seconds
    print(f"{len(failed_seeds)} of {len(seeds)} seeds failed in {elapsed_seconds:.0f} s: {sorted(failed_seeds)}")
    sys.exit(1 if failed_seeds else 0)
