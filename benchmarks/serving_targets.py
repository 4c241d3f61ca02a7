"""Latency, throughput and the gap after a kill, on a training node with two neighbours. It needs a C compiler.

    python benchmarks/serving_targets.py --node-cores 0 1 --generator-core 2 --neighbor-core 3
    python benchmarks/serving_targets.py ... --baseline-python OLD/.venv/bin/python --repeat-count 3

Each run builds its own fleet with one installation, and prints a JSON line for each phase. Latency counts from when a
request was due, and is infinite without a 200. Every answer is compared with PyTorch's for its round's checkpoint.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import product
from pathlib import Path

import numpy as np
import psutil
from latency_study.nodes import create_nodes

from sheafmesh.runtime.client import encode_inference_request
from sheafmesh.storage.reader import open_reader
from sheafmesh.testbed.cluster.request_pool import encode_http_request
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

# The label count, the shape of the only sensor's images if any, and the request rates.
CASES = {"small": (80, None, [1000]), "large": (2000, None, [5000, 15000]), "camera": (300, (45, 80, 3), [100])}
KILL_PHASE_RATE_HZ = 100
TOLERANCE = 1e-4
OUTCOME_DTYPE = np.dtype(
    [
        *((name, "f8") for name in ("due_time", "send_time", "end_time")),
        *((name, "i8") for name in ("status", "round", "request_index")),
        ("tail", "<f4", 64),
    ]
)


class LoadGenerator:
    """Sends single rows of `inputs`."""

    def __init__(self, directory, inputs, options):
        self._directory, self._options, self._row_count = directory, options, len(next(iter(inputs.values())))
        source_path = Path(__file__).with_name("latency_study") / "generator.c"
        subprocess.run(["cc", "-O2", source_path, "-o", directory / "generator", "-lm"], check=True)
        rows = ({name: array[[index]] for name, array in inputs.items()} for index in range(self._row_count))
        requests = (encode_http_request("/v2/models/beam/infer", *encode_inference_request(row)) for row in rows)
        (directory / "requests").write_bytes(b"".join(requests))

    def send_requests(self, address, rate_hz, duration_seconds, poll=lambda: None):
        """Return the outcomes, and call `poll` twice a second meanwhile."""
        command = ["taskset", "-c", self._options.generator_core, "./generator", address.rpartition(":")[2], "requests"]
        command += [self._row_count, rate_hz, duration_seconds, self._options.seed]
        with (self._directory / "outcomes").open("wb") as file:
            process = subprocess.Popen(list(map(str, command)), stdout=file, cwd=self._directory)
        while process.poll() is None:
            poll()
            time.sleep(0.5)
        poll()
        return np.fromfile(self._directory / "outcomes", OUTCOME_DTYPE)


def summarize_outcomes(outcomes, scores_by_round):
    answers = outcomes[outcomes["status"] == 200]
    latencies = np.where(outcomes["status"] == 200, outcomes["end_time"] - outcomes["due_time"], np.inf)
    quantiles = (1000 * np.quantile(latencies, [0.5, 0.99, 0.999], method="higher")).round(2).tolist()
    checked_count = wrong_count = 0
    for round_number, scores in scores_by_round.items():
        part = answers[answers["round"] == round_number]
        errors = np.abs(part["tail"][:, -scores.shape[1] :] - scores[part["request_index"]]).max(axis=1)
        checked_count, wrong_count = checked_count + len(part), wrong_count + int(np.sum(~(errors <= TOLERANCE)))
    return dict(zip(("p50_ms", "p99_ms", "p999_ms"), quantiles, strict=True)) | {
        "p99_send_delay_ms": round(1000 * np.quantile(outcomes["send_time"] - outcomes["due_time"], 0.99), 2),
        "gap_seconds": round(np.diff(np.sort([*answers["end_time"], *outcomes["due_time"][[0, -1]]])).max(), 3),
        "answered_hz": round(len(answers) / (outcomes["end_time"].max() - outcomes["due_time"][0])),
        "failed_count": len(outcomes) - len(answers),
        "checked_count": checked_count,
        "unchecked_count": len(answers) - checked_count,
        "wrong_count": wrong_count,
    }


def list_processes(node):
    return [process := psutil.Process(node.process.pid), *process.children()]


def kill_process(node, role):
    """Kill the process that has the `role`. A node of one process is started again at once."""
    if children := [item for item in list_processes(node) if item.name() == f"sheaf-{role}"]:
        children[0].kill()
    else:
        node.restart_process(is_wiped=False)


def measure_case(name, options, resources):
    """Yield each phase's fields and outcomes, and at last the expected scores by round."""
    from sheafmesh.model.predictor import Predictor
    from sheafmesh.node.checkpoint import restore_model

    sample_count, image_shape, rates = CASES[name]
    directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
    nodes, inputs = create_nodes(directory, options, sample_count, image_shape)
    os.sched_setaffinity(0, [options.neighbor_core])
    for node in reversed(nodes):
        node.cores = options.node_cores if node is nodes[0] else [options.neighbor_core]
        node.start_process()
        resources.callback(node.kill_process)
    generator, checkpoints, kills = LoadGenerator(directory, inputs, options), {}, []
    node.wait_until_ready()
    reader = resources.enter_context(open_reader(node.config.data_directory))

    def poll_node():
        if reader.load_manifest().round not in checkpoints:
            checkpoint = reader.load_checkpoint()
            checkpoints[checkpoint.round] = checkpoint
        if kills and time.monotonic() > start_time + 2:
            kill_process(node, kills.pop())

    generator.send_requests(node.config.http_address, rates[0], 3 * options.round_seconds, poll_node)
    phases = [*product(options.rates or rates, [None]), *product([KILL_PHASE_RATE_HZ], options.kill)]
    for rate_hz, role in phases:
        node.wait_until_ready()
        kills[:], start_time = [role] * bool(role), time.monotonic()
        start_seconds = {process: sum(process.cpu_times()[:2]) for process in list_processes(node)}
        outcomes = generator.send_requests(node.config.http_address, rate_hz, options.phase_seconds, poll_node)
        processes = list_processes(node)
        usage = {
            "cpu_seconds": [round(sum(item.cpu_times()[:2]) - start_seconds.get(item, 0), 2) for item in processes],
            "pss_mib": sum(process.memory_full_info().pss for process in processes) // 2**20,
        }
        yield {"rate_hz": rate_hz, "killed": role} | usage, outcomes
    if options.triton_directory and options.label == "current":
        from latency_study.triton_server import run_triton

        model = restore_model(node.config, checkpoints[round_number := max(checkpoints)])
        # The node trains on the same cores.
        with run_triton(options, directory, node.config, model, round_number, inputs) as address:
            generator.send_requests(address, rates[0], 1)
            for rate_hz in options.triton_rates or options.rates or rates:
                outcomes = generator.send_requests(address, rate_hz, options.phase_seconds)
                yield {"version": "triton", "rate_hz": rate_hz}, outcomes
    for process in nodes:
        process.kill_process()
    models = {number: restore_model(node.config, checkpoint) for number, checkpoint in checkpoints.items()}
    yield {number: Predictor(node.config).predict(model, "beam", inputs) for number, model in models.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--node-cores", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--generator-core", type=int, default=2)
    parser.add_argument("--neighbor-core", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--rates", type=int, nargs="+", help="default: those of each case's target")
    parser.add_argument("--kill", nargs="*", choices=["server", "trainer"], default=[], help="one phase for each")
    parser.add_argument("--round-seconds", type=float, default=3.0)
    parser.add_argument("--phase-seconds", type=float, default=15.0)
    parser.add_argument("--baseline-python", help="the interpreter of another installation, which runs alternately")
    parser.add_argument("--triton-directory", type=Path, help="of `pip install --target DIR nvidia-pytriton`")
    parser.add_argument("--triton-rates", type=int, nargs="+", help="default: those of the node")
    parser.add_argument("--triton-instance-count", type=int, default=2)
    parser.add_argument("--triton-thread-count", type=int, default=4, help="of its HTTP server")
    parser.add_argument("--repeat-count", type=int, default=1)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--label", help=argparse.SUPPRESS)
    parser.set_defaults(parameter_count=100_000, core_count=2, set=[])
    options = parser.parse_args()
    if options.label:
        with ExitStack() as resources:
            *phases, scores_by_round = measure_case(options.cases[0], options, resources)
        for fields, outcomes in phases:
            labels = {"version": options.label, "case": options.cases[0], "seed": options.seed}
            print(json.dumps(labels | fields | summarize_outcomes(outcomes, scores_by_round)), flush=True)
        return
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    interpreters = {"current": sys.executable, "baseline": options.baseline_python}
    for index, name, label in product(range(options.repeat_count), options.cases, interpreters):
        if interpreters[label]:
            arguments = ["--label", label, "--cases", name, "--seed", str(options.seed + index)]
            subprocess.run([interpreters[label], *sys.argv, *arguments], check=True)


if __name__ == "__main__":
    main()
