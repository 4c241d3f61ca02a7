"""Print the limits of one real node that has a neighbour, rounds of 10 s and a full store.

    python -m benchmarks.node_limits --node-cores 0 1 --other-cores 2
    python -m benchmarks.node_limits --node-cores 0 1 --other-cores 2 --baseline-python OLD/.venv/bin/python

Each case starts a new fleet on the disk of TMPDIR. With a baseline, the two installations take turns, and a cell has
the range over the repeats. The exit status is 1 if an acknowledged label is missing. The cases `backbone` and `wipe`
need `--data-directory`.
"""

import argparse
import asyncio
import json
import subprocess
import sys
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.node_limits.fleet import (
    STORED_ROW_COUNT,
    Workload,
    read_job_seconds,
    read_memory_bytes,
    read_totals,
    run_fleet,
)
from benchmarks.node_limits.load import RadioLoad
from benchmarks.node_limits.volume import mount_volume, read_device_bytes
from sheafmesh.config.schema import ComputeSettings

SECONDS_PER_DAY = 86_400
WARM_UP_SECONDS = 10
MAX_ROW_COUNT, MAX_FRAME_COUNT = 100_000, 2_000  # Beyond these, the rows repeat.
MEMORY_INTERVAL_SECONDS = 0.5
KILL_DELAY_SECONDS = 5
TURNOVER_RATE_HZ = 300


class Phase:
    """One period of load on a running node, and what the node spent in it."""

    def __init__(
        self, node, workload, rate_hz, duration_seconds, feedback_connection_count=0, run_action=None, other_tasks=()
    ):
        max_row_count = MAX_FRAME_COUNT if workload.has_frames else MAX_ROW_COUNT
        samples = workload.draw_samples(min(round(rate_hz * duration_seconds) + 1, max_row_count))
        self.load = RadioLoad(node.config.http_address, samples, feedback_connection_count, other_tasks)
        self.peak_memory_bytes = 0
        initial_totals, initial_counters = read_totals(node), node.client.get_status()["counters"]
        uvloop.run(self._apply_load(node, rate_hz, duration_seconds, run_action))
        node.wait_until_ready()
        self.server_seconds, self.trainer_seconds, self.written_bytes = read_totals(node) - initial_totals
        counters = node.client.get_status()["counters"]
        self.late_round_count = counters.get("late_rounds", 0) - initial_counters.get("late_rounds", 0)
        self.round_count = duration_seconds / node.config.fleet.round_seconds
        self._verify_labels(node)

    async def _apply_load(self, node, rate_hz, duration_seconds, run_action):
        async def sample_memory():
            while True:
                self.peak_memory_bytes = max(self.peak_memory_bytes, await asyncio.to_thread(read_memory_bytes, node))
                await asyncio.sleep(MEMORY_INTERVAL_SECONDS)

        task = asyncio.create_task(run_action() if run_action else sample_memory())
        await self.load.send_requests(rate_hz, duration_seconds)
        task.cancel()

    def _verify_labels(self, node):
        """The newest acknowledged samples cannot have been evicted."""
        stored_ids = {sample["id"] for sample in node.client.list_samples()}
        expected_ids = list(self.load.stored_rows)[-(len(stored_ids) // 2) :]
        if missing_ids := set(expected_ids) - stored_ids:
            sys.exit(f"{len(missing_ids)} acknowledged samples are missing, such as {min(missing_ids)}")


def measure_feedback(node, workload, options):
    # Until the logs have their sequencers, a job starts late in its round.
    Phase(node, workload, options.feedback_rate, 3 * WARM_UP_SECONDS, options.connection_count)
    job_seconds = [read_job_seconds(node)]
    phase = Phase(node, workload, options.feedback_rate, options.seconds, options.connection_count)
    job_seconds.append(read_job_seconds(node))
    for duration_seconds in (WARM_UP_SECONDS, options.seconds):
        Phase(node, workload, 10, duration_seconds, options.connection_count)
        job_seconds.append(read_job_seconds(node))
    record, (fast_seconds, _, slow_seconds) = phase.load.feedback.record, np.diff(job_seconds) / phase.round_count
    return {
        f"Feedback stored a second, of {options.feedback_rate}": record.statuses[200] / options.seconds,
        "Late rounds meanwhile": phase.late_round_count,
        "Its median latency, ms": 1000 * float(np.median(record.latencies_seconds)),
        "CPU seconds a round, server": phase.server_seconds / phase.round_count,
        "CPU seconds a round, trainer": phase.trainer_seconds / phase.round_count,
        "CPU seconds of a round's job": fast_seconds,
        "The same at 10 labels a second": slow_seconds,
        f"Peak MiB at {options.feedback_rate} labels a second": phase.peak_memory_bytes / 2**20,
    }


def measure_advice(node, workload, options):
    Phase(node, workload, options.advice_rate / 10, 2 * WARM_UP_SECONDS)
    phase = Phase(node, workload, options.advice_rate, options.seconds / 2, run_action=_do_nothing)
    record = phase.load.advice.record
    return {
        f"`advise_beams` a second, of {options.advice_rate}": record.statuses[200] / (options.seconds / 2),
        "Its p50, ms": record.compute_latency_ms(0.5),
        "Its p99, ms": record.compute_latency_ms(0.99),
        "Server CPU for each, microseconds": 1e6 * phase.server_seconds / record.statuses[200],
    }


def measure_writes(node, workload, options):
    """Measure the steady state, in which feedback for both tasks has replaced the ingested samples."""
    run_phase = partial(
        Phase, node, workload, feedback_connection_count=options.connection_count, other_tasks=["blockage"]
    )
    stored_count = 0
    while stored_count < options.turnover_count * STORED_ROW_COUNT:
        stored_count += len(run_phase(TURNOVER_RATE_HZ, WARM_UP_SECONDS).load.stored_rows)
    run_phase(10, options.write_warm_up_seconds)
    initial_bytes = read_device_bytes(node) if options.own_volume else 0
    sizes = {"GB written a day at 10 labels a second": run_phase(10, options.write_seconds).written_bytes}
    if options.own_volume:
        sizes["The same at the device, with the file system's journal"] = read_device_bytes(node) - initial_bytes
    return {row: size_bytes / options.write_seconds * SECONDS_PER_DAY / 1e9 for row, size_bytes in sizes.items()}


def measure_frames(node, workload, options):
    phases = {
        rate_hz: Phase(node, workload, rate_hz, options.seconds, options.connection_count) for rate_hz in (10, 100)
    }
    memory = {f"MiB at {rate_hz} frames a second": phase.peak_memory_bytes / 2**20 for rate_hz, phase in phases.items()}
    return memory | {"Frames stored a second, of 100": len(phases[100].load.stored_rows) / options.seconds}


def measure_restart(node, workload, options):
    async def restart_supervisor():
        await asyncio.sleep(KILL_DELAY_SECONDS)
        node.restart_process(is_wiped=False)

    Phase(node, workload, 100, 2 * WARM_UP_SECONDS)
    phase = Phase(node, workload, 100, options.seconds / 2, run_action=restart_supervisor)
    times = phase.load.advice.record.answer_times
    gaps = np.diff([*times, max(times[-1], times[0] + options.seconds / 2)])
    return {"Gap in answers after a kill of the supervisor, s": float(gaps.max())}


async def _do_nothing():
    """Reading a process's memory would stall it."""


CASES = {
    "feedback": measure_feedback,
    "advice": measure_advice,
    "writes": measure_writes,
    "frames": measure_frames,
    "restart": measure_restart,
}

BACKBONE_CASES = "backbone", "wipe"


def run_case(name, options):
    if name in BACKBONE_CASES:
        from benchmarks.node_limits import backbone  # PyTorch would slow the other cases' client.

        return backbone.measure_wipe(options) if name == "wipe" else backbone.measure_fine_tuning(options)
    workload = Workload(options.seed, has_frames=name == "frames")
    # An earlier release has no such setting.
    has_limit = options.memory_limit_mib and "memory_limit_bytes" in ComputeSettings.__struct_fields__
    settings = [f"compute.memory_limit_bytes={options.memory_limit_mib * 2**20}"] if has_limit else []
    with (
        mount_volume() if options.own_volume and name == "writes" else nullcontext() as volume,
        run_fleet(workload, options.node_cores, options.other_cores, settings, volume and volume.directory) as node,
    ):
        return CASES[name](node, workload, options)


def format_range(values):
    texts = [f"{value:,.0f}" if value >= 100 else f"{value:.3g}" for value in (min(values), max(values))]
    return " to ".join(dict.fromkeys(texts))


def print_table(options):
    pythons = ({"baseline": options.baseline_python} if options.baseline_python else {}) | {"now": sys.executable}
    print(f"| | {' | '.join(pythons)} |\n{'| --- ' * (1 + len(pythons))}|")
    for name in options.cases:
        results = {label: [] for label in pythons}
        for repeat_index in range(options.repeat_count):
            for label, python in pythons.items():
                arguments = [*sys.argv[1:], "--run-case", name, "--seed", str(options.seed + repeat_index)]
                output = subprocess.run([python, "-m", __package__, *arguments], stdout=subprocess.PIPE, check=True)
                results[label].append(json.loads(output.stdout))
        for row in results["now"][0]:
            cells = [format_range([run[row] for run in runs]) for runs in results.values()]
            print(f"| {row} | {' | '.join(cells)} |", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--node-cores", type=int, nargs="+", required=True)
    parser.add_argument("--other-cores", type=int, nargs="+", required=True, help="of the client and the neighbour")
    parser.add_argument("--baseline-python", help="the interpreter of another installation")
    parser.add_argument("--cases", nargs="+", choices=[*CASES, *BACKBONE_CASES], help="by default all possible")
    parser.add_argument("--data-directory", type=Path, help="of DeepSense scenario 5's camera frames")
    parser.add_argument("--weights", type=Path, help="the backbone's safetensors file, in place of the download")
    parser.add_argument("--round-count", type=int, default=30, help="of the backbone case")
    parser.add_argument("--feedback-rate", type=int, default=1000)
    parser.add_argument(
        "--connection-count", type=int, default=32, help="for feedback, with one request each at a time"
    )
    parser.add_argument("--advice-rate", type=int, default=5000)
    parser.add_argument("--seconds", type=float, default=60, help="of the feedback case; the others are in proportion")
    parser.add_argument("--write-warm-up-seconds", type=float, default=240, help="the heads settle in about 25 rounds")
    parser.add_argument("--write-seconds", type=float, default=480, help="the heads are renewed about every 40 rounds")
    parser.add_argument("--own-volume", action="store_true", help="also count the writes at a loop device; needs root")
    parser.add_argument("--turnover-count", type=float, default=1.25, help="of the store, before the writes count")
    parser.add_argument("--memory-limit-mib", type=int, default=1024, help="the node's setting; 0 is its default")
    parser.add_argument("--repeat-count", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--run-case", choices=[*CASES, *BACKBONE_CASES], help="run it in this process, and print JSON")
    parser.set_defaults(reload=False)
    options = parser.parse_args()
    options.cases = options.cases or [*CASES, *(BACKBONE_CASES if options.data_directory else ())]
    if not options.data_directory and {options.run_case, *options.cases} & {*BACKBONE_CASES}:
        parser.error(f"the cases {' and '.join(BACKBONE_CASES)} need --data-directory")
    if options.run_case:
        print(json.dumps(run_case(options.run_case, options)))
    else:
        print_table(options)


if __name__ == "__main__":
    main()
