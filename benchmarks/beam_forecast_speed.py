"""Times each interface of a real node whose beam task has horizons and powers, beside the plain task.

    python -m benchmarks.beam_forecast_speed

The node has one sensor of 4 x 8 measured powers and 2,000 synthetic labels, a tenth of whose horizons are missing.
Request times are medians of sequential calls on loopback, and include the Python client's own time.
"""

import itertools
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import psutil
import tritonclient.grpc as triton

from sheafmesh.runtime.client import NodeRequestError, connect_node

CASES = ((64, 0), (64, 3), (256, 8))  # Beams and horizons.
ROW_COUNT, BATCH_ROW_COUNT = 2000, 1024
ROUND_SECONDS, SETTLING_ROUND_COUNT, MEASURED_ROUND_COUNT = 4, 5, 4
ADDRESS, GRPC_ADDRESS = "127.0.76.1:7400", "127.0.76.1:7401"
COMMAND = [sys.executable, "-m", "sheafmesh"]


def draw_samples(beam_count, horizon_count, seed):
    """Return the readings and the powers in dBm of vehicles that cross the beams at a steady speed."""
    rng = np.random.default_rng(seed)
    angles, speeds = rng.uniform((0.2, -0.02), (0.8, 0.02), (ROW_COUNT, 2)).T[..., None, None]

    def measure_powers(steps, count):
        offsets = np.linspace(0, 1, count) - angles - speeds * steps[:, None]
        return (-60 - 100 * np.abs(offsets).clip(max=0.3) + rng.normal(0, 0.5, offsets.shape)).astype(np.float32)

    powers = measure_powers(np.arange(1, max(horizon_count, 1) + 1), beam_count)
    powers[:, 1:][rng.random(powers[:, 1:].shape[:2]) < 0.1] = np.nan
    return measure_powers(np.arange(-3, 1), 8), powers if horizon_count else powers[:, 0]


def run_command(*arguments):
    """Return the command's duration in seconds."""
    start_time = time.perf_counter()
    subprocess.run([*COMMAND, *map(str, arguments)], check=True, capture_output=True)
    return time.perf_counter() - start_time


def measure_median_ms(function, call_count):
    durations = []
    for index in range(call_count):
        start_time = time.perf_counter()
        function(index)
        durations.append(1e3 * (time.perf_counter() - start_time))
    return statistics.median(durations)


def create_node_config(directory, beam_count, horizon_count):
    task = (
        f"beam(horizons_seconds={list(range(1, horizon_count + 1))},predicts_powers=true)" if horizon_count else "beam"
    )
    run_command("init", directory / "fleet", "--sensor=set_b=4x8", f"--task={task}", f"--round-seconds={ROUND_SECONDS}")
    (directory / "sites.csv").write_text(
        f"id,address,http_address,sensors,tasks,neighbours,beam_count\na,{ADDRESS},{ADDRESS},set_b,beam,,{beam_count}\n"
    )
    run_command("enroll", directory / "fleet", directory / "sites.csv")
    path = directory / "fleet" / "nodes" / "a" / "node.toml"
    path.write_text(f'grpc_address = "{GRPC_ADDRESS}"\n{path.read_text()}')
    return path


def measure_requests(client, readings, powers):
    has_powers, request_ids = powers.ndim == 3, (f"{number:06}" for number in itertools.count())
    names = ["scores", "beam_set", "sweep_beams", *["powers_db"] * has_powers]

    def advise_rows(rows, request_id=None):
        client.advise_beams("beam", {"set_b": readings[rows]}, request_id, includes_powers=has_powers)

    def send_feedback(index):
        advise_rows([index], request_id := next(request_ids))
        client.send_feedback(request_id, {"beam": powers[[index]]})

    with closing(triton.InferenceServerClient(GRPC_ADDRESS)) as grpc_client:

        def call_grpc(index):
            tensor = triton.InferInput("set_b", (1, 4, 8), "FP32").set_data_from_numpy(readings[[index]])
            grpc_client.infer("beam", [tensor], outputs=list(map(triton.InferRequestedOutput, names)))

        return {
            "predict, ms": measure_median_ms(lambda index: client.predict("beam", {"set_b": readings[[index]]}), 1000),
            "advise_beams, ms": measure_median_ms(lambda index: advise_rows([index]), 1000),
            "advice over gRPC, ms": measure_median_ms(call_grpc, 500),
            f"advice for {BATCH_ROW_COUNT} rows, ms": measure_median_ms(
                lambda _: advise_rows(slice(BATCH_ROW_COUNT)), 9
            ),
            "advice and feedback, ms": measure_median_ms(send_feedback, 100),
        }


def measure_rounds(process, client, readings, powers):
    """Return the CPU seconds of a round with 10 new labels, and the memory after them."""
    processes = process.children(recursive=True)
    start_seconds = sum(sum(item.cpu_times()[:2]) for item in processes)
    for rows in np.arange(ROW_COUNT - 10 * MEASURED_ROUND_COUNT, ROW_COUNT).reshape(-1, 10):
        client.ingest({"id": rows, "set_b": readings[rows], "beam": powers[rows]})
        time.sleep(ROUND_SECONDS)
    cpu_seconds = sum(sum(item.cpu_times()[:2]) for item in processes) - start_seconds
    pss_bytes = sum(item.memory_full_info().pss for item in (process, *processes))
    return {"a round, CPU s": cpu_seconds / MEASURED_ROUND_COUNT, "PSS, MiB": pss_bytes / 2**20}


def wait_for_commits(process, client, commit_count):
    while process.poll() is None:
        with suppress(NodeRequestError):
            if client.get_status()["counters"].get("commits", 0) >= commit_count:
                return
        time.sleep(0.5)
    raise RuntimeError(f"the node exited with {process.returncode}")


def measure_case(directory, beam_count, horizon_count):
    path = create_node_config(directory, beam_count, horizon_count)
    np.savez(
        directory / "samples.npz",
        **dict(zip(("set_b", "beam"), draw_samples(beam_count, horizon_count, 0), strict=True)),
    )
    figures = {"ingest, s": run_command("ingest", path, directory / "samples.npz")}
    process, client = psutil.Popen([*COMMAND, "node", str(path)], stderr=subprocess.DEVNULL), connect_node(path)
    try:
        wait_for_commits(process, client, SETTLING_ROUND_COUNT)
        readings, powers = draw_samples(beam_count, horizon_count, 1)
        figures["score"] = client.evaluate({"set_b": readings, "beam": powers})["beam"]["score"]
        figures |= measure_rounds(process, client, readings, powers) | measure_requests(client, readings, powers)
    finally:
        process.terminate()
        process.wait()
    return figures | {"export to ONNX, s": run_command("export", path, "--output", directory / "model.onnx")}


def main():
    columns = []
    for case in CASES:
        with tempfile.TemporaryDirectory() as directory:
            columns.append(measure_case(Path(directory), *case))
    print(f"| beams, horizons | {' | '.join(f'{beams}, {horizons}' for beams, horizons in CASES)} |")
    print("| --- " * (len(CASES) + 1) + "|")
    for name in columns[0]:
        print(f"| {name} | {' | '.join(f'{figures[name]:.3g}' for figures in columns)} |")


if __name__ == "__main__":
    main()
