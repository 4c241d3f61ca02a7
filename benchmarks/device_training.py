"""Real nodes on several devices train one whole ResNet-18, on frames from DeepSense scenario 5 scaled to 224 px.

    python -m benchmarks.device_training DEEPSENSE5_CAMERA_DIRECTORY cuda cuda cpu/4

Each further argument is a node's `compute.device`, with its `compute.thread_count` after a slash. The nodes form a
line. It prints one JSON line for each, and exits with status 1 unless their stored encoders are identical.
"""

import argparse
import hashlib
import json
import os
import socket
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil
import tomli_w

from benchmarks.pretrained_encoder import (
    BEAM_COUNT,
    ROUND_SECONDS,
    SPLITS,
    add_backbone,
    load_samples,
    run_command,
    score_predictions,
)
from sheafmesh.config import load_node_config
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.node.checkpoint import restore_encoders
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.runtime.client import NodeRequestError, connect_node

FRAMES_PER_NODE, TEST_FRAME_COUNT, BUDGET_BYTES = 300, 96, 128_000
WAIT_ROUNDS = 30


def create_fleet(directory, options, compute_settings=(), round_seconds=ROUND_SECONDS):
    """Return each node's `node.toml`."""
    size = options.image_size
    fleet_options = "--budget-bytes", BUDGET_BYTES, "--round-seconds", round_seconds
    run_command("init", directory, f"--sensor=camera={size}x{size}x3", *fleet_options)
    add_backbone(directory, options.weights, [""])
    rows = ["id,address,sensors,tasks,neighbours,beam_count,uplink_kbps"]
    for index in range(len(options.nodes)):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            neighbour = f"node{index - 1}" if index else ""
            rows.append(f"node{index},127.0.0.1:{probe.getsockname()[1]},camera,beam,{neighbour},{BEAM_COUNT},2000")
    (directory / "inventory.csv").write_text("\n".join(rows))
    run_command("enroll", directory, directory / "inventory.csv")
    paths = [directory / "nodes" / f"node{index}" / "node.toml" for index in range(len(options.nodes))]
    images, powers = load_samples(options.data_directory, 0, FRAMES_PER_NODE * len(paths), size)
    for index, (path, node) in enumerate(zip(paths, options.nodes, strict=True)):
        device, _, thread_count = node.partition("/")
        settings = {"compute": {"device": device, "thread_count": int(thread_count or 1), **dict(compute_settings)}}
        path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | {"settings": settings}))
        samples_path = directory / f"samples{index}.npz"
        np.savez(samples_path, camera=images[index :: len(paths)], beam=powers[index :: len(paths)])
        run_command("ingest", path, samples_path)
    return paths


def wait_for_statuses(clients, is_expected, timeout_seconds=WAIT_ROUNDS * ROUND_SECONDS):
    deadline, statuses = time.monotonic() + timeout_seconds, None
    while time.monotonic() < deadline:
        with suppress(NodeRequestError):
            if is_expected(statuses := [client.get_status() for client in clients]):
                return statuses
        time.sleep(0.2)
    sys.exit(f"timeout after {timeout_seconds} s: {statuses}")


def has_common_entry(statuses):
    return len({(status["round"], status["encoders"]["camera"]["entry_hash"]) for status in statuses}) == 1


def hash_stored_encoder(path):
    config = load_node_config(path)
    with open_store_reader(config) as reader:
        weights = restore_encoders(config, compute_encoder_digests(config.fleet), reader.load_checkpoint().records)
    return hashlib.sha256(weights["camera"]).hexdigest()[:16]


def measure_fleet(paths, options):
    """Return the result of each node. Its CPU time and counters cover the rounds between the two scores."""
    images, powers = load_samples(options.data_directory, SPLITS["test"], TEST_FRAME_COUNT, options.image_size)
    clients = [connect_node(path) for path in paths]

    def score_nodes():
        return [score_predictions(client.predict("beam", {"camera": images})[1], powers) for client in clients]

    with ExitStack() as stack:
        command = [sys.executable, "-m", "sheafmesh", "node"]
        processes = [stack.enter_context(psutil.Popen([*command, path])) for path in paths]
        stack.callback(lambda: [process.terminate() for process in processes])

        def list_cpu_seconds():
            trees = [[process, *process.children(recursive=True)] for process in processes]
            return np.array([sum(sum(item.cpu_times()[:2]) for item in tree) for tree in trees])

        wait_for_statuses(clients, lambda statuses: all(status["is_ready"] for status in statuses))
        first_scores = score_nodes()
        first_statuses, start_seconds = [client.get_status() for client in clients], list_cpu_seconds()
        time.sleep(options.round_count * ROUND_SECONDS)
        statuses, cpu_seconds = [client.get_status() for client in clients], list_cpu_seconds() - start_seconds
        scores = score_nodes()
        wait_for_statuses(clients, has_common_entry)
    return [
        {
            "node": options.nodes[index],
            "scores": [first_scores[index], scores[index]],
            "cpu_seconds_per_round": round(cpu_seconds[index] / options.round_count, 2),
            "counters": {
                name: count - first_statuses[index]["counters"].get(name, 0)
                for name, count in status["counters"].items()
            },
            "served_sources": status["served_sources"],
            "entry_index": status["encoders"]["camera"]["entry_index"],
            "encoder_hash": hash_stored_encoder(paths[index]),
        }
        for index, status in enumerate(statuses)
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("nodes", nargs="+")
    parser.add_argument("--round-count", type=int, default=30)
    parser.add_argument("--image-size", type=int, default=224)
    parser.add_argument("--weights", type=Path, help="the backbone's safetensors file, in place of the download")
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    with tempfile.TemporaryDirectory() as name:
        results = measure_fleet(create_fleet(Path(name), options), options)
    print("\n".join(map(json.dumps, results)))
    has_drifted = any(result["counters"].get("replica_drifts") for result in results)
    sys.exit(has_drifted or len({result["encoder_hash"] for result in results}) > 1)


if __name__ == "__main__":
    main()
