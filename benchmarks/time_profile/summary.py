"""Print, as Markdown, where the time of a traced run went: its limits, its phases, its nodes' states and its logs.

python -m benchmarks.time_profile.summary SHARD... [--references FILE] [--end-round N]
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import argparse
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from benchmarks.time_profile.events import CPU_STATES, Kind
from benchmarks.time_profile.phases import Phase, Trace, list_phases
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.report.expectations import find_rounds_to_target
from sheafmesh.testbed.report.measurements import measure_group_latency, measure_load_delay
from sheafmesh.testbed.report.reference_file import read_reference_file
from sheafmesh.testbed.report.reference_rounds import train_references
from sheafmesh.testbed.report.scores import SYSTEMS, ScoreSet, build_score_sets

TAIL_QUANTILE = 0.9
# An attribute explains a phase's tail if its mean there differs from the others' by this fraction.
MIN_ATTRIBUTE_DIFFERENCE = 0.1

Row = tuple[object, ...]


def print_table(header: Row, rows: Iterable[Row]) -> None:
    for row in (header, ("---",) * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def format_quantiles(values: ArrayLike, quantiles: Sequence[float], decimal_count: int = 1) -> str:
    if not np.size(values):
        return "none"
    results = np.quantile(values, quantiles, method="higher")
    return ", ".join("never" if math.isinf(value) else f"{value:,.{decimal_count}f}" for value in results)


def list_limit_rows(trace: Trace, end_seconds: float) -> Iterator[Row]:
    """Yield the time that each resource needs for the work that was done until `end_seconds`, if nobody waits."""
    commits = trace.select_events(Kind.COMMIT, end_seconds)
    cpu_seconds, storage_seconds = (np.bincount(commits[:, 0], commits[:, column]) / 1000 for column in (4, 5))
    budget_seconds = trace.compute_sent_bytes(end_seconds) * trace.round_seconds / trace.run.scenario.budget_bytes
    sending_seconds = trace.compute_sending_seconds(end_seconds)
    limits = {
        "its bytes at the budget's rate, on the mean node": (budget_seconds.mean(), budget_seconds.max()),
        "its bytes at the uplinks' rates, on the mean node": (sending_seconds.mean(), sending_seconds.max()),
        f"its CPU time on the {trace.core_count} cores": (cpu_seconds.sum() / trace.core_count, cpu_seconds.max()),
        "its time on the storage thread, on the mean node": (storage_seconds.mean(), storage_seconds.max()),
    }
    yield "Least time for the same work, spread evenly", f"{max(seconds for seconds, _ in limits.values()):.0f} s"
    for name, (seconds, max_seconds) in limits.items():
        yield f"- {name}; on the busiest node alone", f"{seconds:.0f} s; {max_seconds:.0f} s"


def list_state_rows(trace: Trace, end_seconds: float) -> Iterator[Row]:
    """Yield the shares of the nodes' time until `end_seconds`. Only the link and the storage overlap other states."""
    cycles = trace.cycles
    is_counted = (cycles.previous_commit >= 0) & (cycles.commit <= end_seconds)
    round_start = np.floor(cycles.request / trace.round_seconds) * trace.round_seconds
    entry_wait_start = np.maximum(round_start, cycles.previous_commit)
    states = {
        "Computing the round's job": np.minimum(cycles.job_cpu, cycles.job_end - cycles.job_start),
        "In that job, but off the CPU": np.maximum(cycles.job_end - cycles.job_start - cycles.job_cpu, 0),
        "Committing to the disk": cycles.commit - cycles.job_end,
        "Waiting for a core of the shared machine": cycles.job_start - cycles.request,
        "Waiting for the round's entries": cycles.request - entry_wait_start,
        "Waiting for the next round": entry_wait_start - cycles.previous_commit,
        "Beside those: all CPU of the process": cycles.cpu,
        "Beside those: on the storage thread": cycles.storage,
    }
    total_seconds = (cycles.commit - cycles.previous_commit)[is_counted].sum()
    for name, seconds in states.items():
        yield name, f"{seconds[is_counted].sum() / total_seconds:.1%}"
    update_seconds = trace.select_events(Kind.UPDATE, end_seconds)[:, 4].sum() / 1000
    yield "Beside those: training between rounds", f"{update_seconds / total_seconds:.1%}"
    yield "Beside those: sending", f"{np.mean(trace.compute_sending_seconds(end_seconds)) / end_seconds:.1%}"


def list_machine_rows(trace: Trace, end_seconds: float) -> Iterator[Row]:
    readings = [rows[(rows[:, 0] > 0) & (rows[:, 0] < 1000 * end_seconds)] for rows in trace.machines]
    means = np.array([rows[:, 2:].mean(axis=0) for rows in readings])
    yield "Busy cores", f"{format_quantiles(means.sum(axis=1), [0, 0.5, 1], 0)}%"
    for name, percentages in zip(CPU_STATES, means.T, strict=True):
        yield f"- {name}", f"{format_quantiles(percentages, [0, 0.5, 1], 0)}%"
    peaks = [rows[:, 1].max() for rows in trace.machines]
    yield "Peak memory in the whole run", f"{format_quantiles(peaks, [0, 0.5, 1], 0)}%"


def list_main_rows(trace: Trace, phases: Sequence[Phase], end_seconds: float) -> Iterator[Row]:
    yield from list_limit_rows(trace, end_seconds)
    yield "**Phases: when half, 90% and the last had finished**", ""
    for phase in phases:
        unfinished = f"; {np.isinf(phase.seconds).mean():.1%} never did" if np.isinf(phase.seconds).any() else ""
        yield phase.name, f"{format_quantiles(phase.seconds, [0.5, TAIL_QUANTILE, 1])} s{unfinished}"
    yield "**Predictions: the median, and the slowest 1% from**", ""
    latencies = measure_group_latency(trace.run) | {"The load generator's own delay": measure_load_delay(trace.run)}
    for name, latency in latencies.items():
        if latency is not None:
            quantiles = ("never" if value is None else f"{value:.1f}" for value in (latency.p50_ms, latency.p99_ms))
            yield name, f"{', '.join(quantiles)} ms; {latency.failure_count} of {latency.request_count:,} failed"
    yield "**The nodes' time**", ""
    yield from list_state_rows(trace, end_seconds)
    yield f"**The least, the median and the greatest of {len(trace.machines)} machines**", ""
    yield from list_machine_rows(trace, end_seconds)


def list_tail_rows(trace: Trace, phases: Sequence[Phase]) -> Iterator[Row]:
    """Yield how the nodes that finished a phase after the 90% differ from the others."""
    for phase in phases:
        is_last = (phase.seconds > np.quantile(phase.seconds, TAIL_QUANTILE, method="higher")) | np.isinf(phase.seconds)
        if is_last.all() or not is_last.any():
            continue
        attributes = {name: values[phase.nodes] for name, values in trace.node_attributes.items()} | phase.attributes
        means = {
            name: (np.nanmean(values[is_last]), np.nanmean(values[~is_last])) for name, values in attributes.items()
        }
        differences = [
            f"{name}: {last:.3g} against {others:.3g}"
            for name, (last, others) in means.items()
            if abs(last - others) > MIN_ATTRIBUTE_DIFFERENCE * abs(others)
        ]
        yield phase.name, "; ".join(differences) or "in nothing that was measured"


def list_log_rows(trace: Trace, end_seconds: float) -> Iterator[Row]:
    appends = trace.select_events(Kind.APPEND, end_seconds)
    for sensor_index, (sensor, holder_count) in enumerate(zip(trace.sensors, trace.holder_counts, strict=True)):
        steps = trace.select_steps(sensor_index, end_seconds)
        if holder_count:
            yield (
                sensor,
                f"{holder_count:,}",
                f"{len(steps)}; {np.count_nonzero(appends[:, 3] == sensor_index)}",
                format_quantiles(np.diff(steps[:, 2]) / 1000, [0.5, 1]),
                format_quantiles(steps[:, 4], [0, 0.5, 1], 0),
                format_quantiles(steps[:, 5], [0.5], 0),
            )


def list_cohort_rows(trace: Trace, end_seconds: float) -> Iterator[Row]:
    """Yield how each log's members fared. The step after an entry has the updates that were trained from it."""
    plans, contributions = (trace.select_events(kind, end_seconds) for kind in (Kind.PLAN, Kind.CONTRIBUTION))
    for sensor_index, sensor in enumerate(trace.sensors):
        steps = trace.select_steps(sensor_index, end_seconds)
        step_plans = plans[np.isin(plans[:, 6], steps[:, 6])]
        members = contributions[np.isin(contributions[:, 6], step_plans[:, 5])]
        if len(members):
            yield (
                sensor,
                format_quantiles(step_plans[:, 3] / 1000, [0.5]),
                f"{np.median(step_plans[:, 4]) / trace.holder_counts[sensor_index]:.0%}",
                f"{len(members) / len(steps):.0f}",
                format_quantiles(members[:, 4], [0.5, 1], 0),
                f"{np.mean(members[:, 5] >= 0):.0%}",
                f"{steps[:, 4].sum() / len(members):.0%}",
            )


def list_score_rows(score_sets: Mapping[int, ScoreSet], round_numbers: Iterable[int]) -> Iterator[Row]:
    for round_number in round_numbers:
        scores = score_sets[round_number]
        if means := scores.compute_means():
            group_gaps = (group.compute_conclusive_gap_closed() for group in scores.split_groups().values())
            worst_gap = min((gap for gap in group_gaps if gap is not None), default=None)
            gaps = ("" if gap is None else f"{gap:.0%}" for gap in (scores.compute_gap_closed(), worst_gap))
            yield round_number, len(scores.nodes), *(f"{means[system]:.1f}" for system in SYSTEMS), *gaps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="+", metavar="SHARD")
    parser.add_argument("--references", type=Path, metavar="FILE", help="A file of `sheafmesh references`.")
    parser.add_argument("--end-round", type=int, help="Default: that of the target, the deadline's, or the last.")
    arguments = parser.parse_args()
    run = Run(arguments.directories)
    if arguments.references:
        references = read_reference_file(arguments.references, run.deployment).get_references()
    else:
        references = train_references(run.deployment)
    trace, score_sets = Trace(run, arguments.directories), build_score_sets(run, references)
    target_round, scenario = find_rounds_to_target(run, score_sets), run.scenario
    end_round = arguments.end_round or target_round or scenario.expect.deadline_round or scenario.round_count
    end_seconds, run_seconds = end_round * trace.round_seconds, scenario.round_count * trace.round_seconds
    phases = [phase for phase in list_phases(trace, score_sets, end_seconds) if len(phase.seconds)]

    target = f"{target_round * trace.round_seconds:g} s" if target_round else f"not reached in {run_seconds:g} s"
    main_rows = ("**Time to the target**", f"**{target}**"), *list_main_rows(trace, phases, end_seconds)
    print_table((f"until round {end_round}", ""), main_rows)
    print_table(("phase", "how its slowest tenth differed from the others"), list_tail_rows(trace, phases))
    log_header = (
        "sensor",
        "holders",
        "steps that most holders got; all entries",
        "seconds between steps: median, greatest",
    )
    print_table(
        (*log_header, "contributors: least, median, greatest", "bytes of a step"), list_log_rows(trace, end_seconds)
    )
    cohort_header = "sensor", "slot, s", "surveyed", "members of a step", "their hops: median, greatest"
    print_table((*cohort_header, "trained in time", "counted"), list_cohort_rows(trace, end_seconds))
    score_header = "round", "scored nodes", *SYSTEMS, "gap closed", "in the worst group"
    print_table(score_header, list_score_rows(score_sets, run.schedule.periodic_rounds))


if __name__ == "__main__":
    main()
