"""Print where the time of a traced run went: each phase's quantiles, the nodes' states, and the limits.

python -m benchmarks.time_profile.summary runs/profile [OTHER SHARDS]
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import argparse
import math
from pathlib import Path

import numpy as np

from benchmarks.time_profile.events import MACHINE_COLUMNS, Kind
from benchmarks.time_profile.phases import Phase, Trace, list_phases
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.report.expectations import find_rounds_to_target
from sheafmesh.testbed.report.measurements import measure_group_latency, measure_load_delay
from sheafmesh.testbed.report.reference_rounds import train_references
from sheafmesh.testbed.report.scores import build_score_sets

TAIL_QUANTILE = 0.9


def print_phase(trace: Trace, phase: Phase) -> None:
    """Print the quantiles, and how the nodes after the 90% differ from the others."""
    quantiles = np.quantile(phase.seconds, [0.5, TAIL_QUANTILE, 0.99, 1], method="higher")
    print(f"\n{phase.name}: {len(phase.seconds):,} values, {np.isinf(phase.seconds).sum():,} unfinished")
    print("  50%, 90%, 99%, last, in seconds:", ", ".join(f"{value:.2f}" for value in quantiles))
    is_last = (phase.seconds > quantiles[1]) | np.isinf(phase.seconds)
    if is_last.any() and not is_last.all():
        attributes = {name: values[phase.nodes] for name, values in trace.node_attributes.items()} | phase.attributes
        for name, values in attributes.items():
            print(
                f"  {name}: {np.nanmean(values[is_last]):.3g} among the last, {np.nanmean(values[~is_last]):.3g} before"
            )


def print_states(trace: Trace, end_seconds: float) -> None:
    """Print the shares of the nodes' time until `end_seconds`. Only the link and the storage overlap other states."""
    cycles = trace.cycles
    is_counted = (cycles.previous_commit >= 0) & (cycles.commit <= end_seconds)
    round_start = np.floor(cycles.request / trace.round_seconds) * trace.round_seconds
    entry_wait_start = np.maximum(round_start, cycles.previous_commit)
    states = {
        "computing the round's job": np.minimum(cycles.job_cpu, cycles.job_end - cycles.job_start),
        "in the job, but off the CPU": np.maximum(cycles.job_end - cycles.job_start - cycles.job_cpu, 0),
        "committing": cycles.commit - cycles.job_end,
        "waiting for a core of the shared machine": cycles.job_start - cycles.request,
        "waiting for the round's entries": cycles.request - entry_wait_start,
        "waiting for the next round": entry_wait_start - cycles.previous_commit,
        "(overlapping) all CPU of the process": cycles.cpu,
        "(overlapping) on the storage thread": cycles.storage,
    }
    total_seconds = (cycles.commit - cycles.previous_commit)[is_counted].sum()
    print(f"\nshares of the nodes' time until second {end_seconds:g}")
    for name, seconds in states.items():
        print(f"  {name}: {seconds[is_counted].sum() / total_seconds:.2%}")
    print(f"  (overlapping) sending: {np.mean(trace.compute_sending_seconds(end_seconds)) / end_seconds:.2%}")
    means = np.array(
        [rows[(rows[:, 0] > 0) & (rows[:, 0] < 1000 * end_seconds), 1:].mean(0) for rows in trace.machines]
    )
    print("  machines' cores:", ", ".join(f"{n} {x:.1f}%" for n, x in zip(MACHINE_COLUMNS, means.mean(0), strict=True)))
    print("  busy cores, least, median and greatest machine:", np.quantile(means.sum(1), [0, 0.5, 1]).round(1), "%")


def print_limits(trace: Trace, end_seconds: float) -> None:
    """Print the time that each resource needs for the work that was done until `end_seconds`."""
    commits, appends = (trace.select_events(kind, end_seconds) for kind in (Kind.COMMIT, Kind.APPEND))
    cpu_seconds = np.bincount(commits[:, 0], commits[:, 4]) / 1000
    sent_bytes = trace.compute_sent_bytes(end_seconds)
    byte_rate = trace.run.scenario.budget_bytes / trace.round_seconds
    print(f"\nwork until second {end_seconds:g}, as the mean and the greatest of the nodes")
    for name, seconds in {
        "CPU": cpu_seconds,
        "storage": np.bincount(commits[:, 0], commits[:, 5]) / 1000,
        "bytes at the uplink's rate": trace.compute_sending_seconds(end_seconds),
        "bytes at the budget's rate": sent_bytes / byte_rate,
    }.items():
        print(f"  {name}: {seconds.mean():.1f} s, {seconds.max():.1f} s")
    for sensor_index, sensor in enumerate(trace.sensors):
        rows = appends[(appends[:, 3] == sensor_index) & np.isin(appends[:, 6], trace.main_hashes)]
        steps = rows[rows[:, 4] > 0]
        print(
            f"  {sensor}: {trace.holder_counts[sensor_index]:,} holders, {len(rows)} entries that most of them had, "
            f"{len(steps)} steps with {steps[:, 5].sum():,} bytes; contributors: {steps[:, 4].tolist()}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="+")
    directories = parser.parse_args().directories
    run = Run(directories)
    trace, score_sets = Trace(run, directories), build_score_sets(run, train_references(run.deployment))
    target_round = find_rounds_to_target(run, score_sets)
    end_seconds = (target_round or run.scenario.round_count) * trace.round_seconds
    print(f"rounds to the target: {target_round} of {run.scenario.round_count}")
    gaps = (f"{number}: {scores.compute_gap_closed() or math.nan:.2f}" for number, scores in score_sets.items())
    print("gap closed by round:", ", ".join(gaps))
    print_limits(trace, end_seconds)
    print_states(trace, end_seconds)
    for phase in list_phases(trace, score_sets, end_seconds):
        print_phase(trace, phase)
    print("\npredictions")
    for name, latency in (measure_group_latency(run) | {"the generator's delay": measure_load_delay(run)}).items():
        print(f"  {name}: {latency}")


if __name__ == "__main__":
    main()
