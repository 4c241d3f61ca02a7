"""Prediction latency of one real node, open loop and timed from when each request was due.

    python benchmarks/prediction_latency.py --parameter-count 100000
    python benchmarks/prediction_latency.py --parameter-count 5000000 --saturation-rates 1000 2000 4000
    python benchmarks/prediction_latency.py --no-faults --client encoded --saturation-rates 10000 20000

The measured node holds all four sensors and both tasks, trains on 2,000 samples and has two neighbours, each its own
`sheafmesh node` process. A request is one row of all four sensors. An error counts as infinite latency, except a
429 in a saturation phase. Answers are compared with the model that the checkpoint of their `model_version` holds.

A wiped node fetches a snapshot only if the log is long, which takes `--first-phase-rounds 135`.
"""

import argparse
import math
import multiprocessing
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from latency_study.client import SENDERS, run_client
from latency_study.nodes import create_nodes

from sheafmesh.storage.reader import open_reader

CLIENT_START_SECONDS = 5
# Of a long first phase, which only ages the log, this many rounds are checked. All other phases are checked whole.
FIRST_PHASE_CHECKED_ROUNDS = 8


def count_wrong_answers(config, checkpoints, inputs, outcomes, round_stride):
    """Return how many answers differ from the durable model of their round, and how many were checked."""
    from sheafmesh.model.predictor import Predictor
    from sheafmesh.node.checkpoint import restore_model

    rounds = sorted({item.round for item in outcomes if item.status == 200})
    expected = {round_number: [] for round_number in rounds[::round_stride]}
    for checkpoint in checkpoints:
        if checkpoint.round in expected:
            model = restore_model(config, checkpoint)
            expected[checkpoint.round].append(Predictor(config).predict(model, "beam", inputs))
    are_wrong = [
        not any(np.abs(item.values - values[item.input_index]).max() <= 1e-4 for values in expected[item.round])
        for item in outcomes
        if item.round in expected
    ]
    return sum(are_wrong), len(are_wrong)


def measure_phase(name, node, inputs, rate_hz, round_count, options, pool, action=None, round_stride=1):
    """Print one table row. `action` runs one second into the phase."""
    client_count = math.ceil(rate_hz / SENDERS[options.client].max_rate_hz)
    duration_seconds = round_count * options.round_seconds
    start_time = time.monotonic() + CLIENT_START_SECONDS
    arguments = (node.config.http_address, inputs, rate_hz / client_count, start_time, duration_seconds)
    futures = [
        pool.submit(run_client, options.client, *arguments, [options.seed, index]) for index in range(client_count)
    ]
    first_status, checkpoints, is_last_poll = node.client.get_status(), {}, False
    with open_reader(node.config.data_directory) as reader:
        while not is_last_poll:
            is_last_poll = all(future.done() for future in futures)
            if (commit_count := reader.load_manifest().commit_count) not in checkpoints:
                checkpoints[commit_count] = reader.load_checkpoint()
            if action is not None and time.monotonic() > start_time + 1:
                action()
                action = None
            time.sleep(0.1)
    last_status = node.client.get_status()
    outcomes = [outcome for future in futures for outcome in future.result()]
    latencies = [
        1000 * item.latency_seconds if item.status == 200 else math.inf
        for item in outcomes
        if item.status != 429 or rate_hz == options.rate_hz
    ]
    refusal_latencies = [1000 * item.latency_seconds for item in outcomes if item.status in (429, 503)]
    errors = Counter(item.status for item in outcomes if item.status != 200)
    elapsed_seconds = max(item.due_time + item.latency_seconds for item in outcomes) - start_time
    trained, late = (
        last_status["counters"].get(key, 0) - first_status["counters"].get(key, 0)
        for key in ("trained_rounds", "late_rounds")
    )
    cells = [
        name,
        rate_hz,
        round((len(outcomes) - errors.total()) / elapsed_seconds),
        *(f"{value:.1f}" for value in np.quantile(latencies, [0.5, 0.99, 0.999, 1], method="higher")),
        f"{1000 * np.quantile([item.send_delay_seconds for item in outcomes], 0.99):.1f}",
        f"{dict(errors)}, p50 and p99 {np.quantile(refusal_latencies, [0.5, 0.99]).round()} ms"
        if refusal_latencies
        else errors.total(),
        "{} of {}".format(*count_wrong_answers(node.config, checkpoints.values(), inputs, outcomes, round_stride)),
        f"{trained} ({late} late)",
    ]
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def describe_catch_up(node):
    status = node.client.get_status()
    in_sync_count = sum(encoder["is_in_sync"] for encoder in status["encoders"].values())
    snapshot_count = status["counters"].get("snapshot_downloads", 0)
    return f"{node.config.id} fetched {snapshot_count} snapshots, and {in_sync_count} of its encoders are in sync."


def measure_fault_phases(node, neighbor, inputs, options, pool):
    """Print the rows of the crash and catch-up phases, and return the restart times and the catch-ups' results."""

    def measure_fault_phase(name, round_count, action=None):
        measure_phase(name, node, inputs, options.rate_hz, round_count, options, pool, action)

    catch_up_rounds = options.catch_up_rounds or options.phase_rounds
    measure_fault_phase("neighbour's crash", options.phase_rounds, lambda: neighbor.restart_process(is_wiped=False))
    measure_fault_phase(
        "a wiped neighbour's catch-up", catch_up_rounds, lambda: neighbor.restart_process(is_wiped=True)
    )
    neighbor.wait_until_ready()
    sentences = [describe_catch_up(neighbor)]
    node.restart_process(is_wiped=False)
    restart_seconds = node.wait_until_ready()
    node.restart_process(is_wiped=True)
    wipe_seconds = node.wait_until_ready()
    measure_fault_phase("own catch-up after a wipe", catch_up_rounds)
    sentences += [
        describe_catch_up(node),
        f"From process start to serving: {restart_seconds:.1f} s after SIGKILL, {wipe_seconds:.1f} s if wiped.",
    ]
    return "\n".join(sentences)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parameter-count", type=int, default=100_000)
    parser.add_argument("--rate-hz", type=int, default=500)
    parser.add_argument("--saturation-rates", type=int, nargs="*", default=[], help="further rates, one phase each")
    parser.add_argument("--client", choices=SENDERS, default="triton")
    parser.add_argument("--round-seconds", type=float, default=10.0)
    parser.add_argument("--phase-rounds", type=int, default=3)
    parser.add_argument("--first-phase-rounds", type=int, help="default: --phase-rounds")
    parser.add_argument("--catch-up-rounds", type=int, help="default: --phase-rounds")
    parser.add_argument("--core-count", type=int, default=2, help="cores to which the measured node is pinned")
    parser.add_argument("--no-faults", action="store_true", help="skip the crash and catch-up phases")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def main():
    options = parse_options()
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        (node, neighbor, other_neighbor), inputs = create_nodes(directory, options)
        pool = resources.enter_context(ProcessPoolExecutor(16, multiprocessing.get_context("spawn")))
        for process in (node, neighbor, other_neighbor):
            process.start_process()
            resources.callback(process.kill_process)
        node.wait_until_ready()
        time.sleep(2 * options.round_seconds)  # Links come up one round after a start.
        print("| phase | offered/s | answered/s | p50 ms | p99 ms | p99.9 ms | max ms ", end="")
        print("| client's p99 send delay, ms | errors | wrong answers | trained rounds |\n" + "| --- " * 11 + "|")
        round_count = options.first_phase_rounds or options.phase_rounds
        stride = math.ceil(round_count / FIRST_PHASE_CHECKED_ROUNDS)
        measure_phase(
            "training and checkpoints", node, inputs, options.rate_hz, round_count, options, pool, round_stride=stride
        )
        summary = "" if options.no_faults else measure_fault_phases(node, neighbor, inputs, options, pool)
        for rate_hz in options.saturation_rates:
            measure_phase("saturation", node, inputs, rate_hz, options.phase_rounds, options, pool)
        print(f"\n{summary}")


if __name__ == "__main__":
    main()
