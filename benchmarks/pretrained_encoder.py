"""One real node with ResNet-18 on 400 frames of 96 px from DeepSense scenario 5, against plain PyTorch.

    python -m benchmarks.pretrained_encoder DEEPSENSE5_CAMERA_DIRECTORY frozen|fine-tuned|plain --seed 101

Each run lasts `--round-count` rounds of 10 s, and prints one JSON line. `plain` fine-tunes the same encoder and a
linear head with AdamW and cross-entropy, on one core, for as long. The frames are spread over the training split.
"""

import argparse
import json
import math
import os
import resource
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import safetensors.torch
import torch
from torch import nn

from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.tasks.beam.task import BeamTask

EXAMPLE_DIRECTORY = Path(__file__).parents[1] / "examples" / "pretrained_backbone"
sys.path.insert(0, str(EXAMPLE_DIRECTORY))
from add_backbone import WEIGHTS_FILENAME, add_backbone  # noqa: E402
from resnet_encoder import build_encoder  # noqa: E402

FRAME_COUNT, IMAGE_SIZE, BEAM_COUNT, EMBEDDING_SIZE = 400, 96, 64, 48
ROUND_SECONDS, BUDGET_BYTES = 10, 128_000
SCORE_COUNT = 5
PLAIN_BATCH_ROWS = 32
SPLITS = {"validation": 1, "test": 2}


def load_samples(directory, split, row_count=None, image_size=IMAGE_SIZE):
    data = np.load(directory / "data.npz")
    rows = np.flatnonzero(data["split"] == split)
    rows = rows[np.linspace(0, len(rows) - 1, row_count or len(rows)).astype(int)]
    planes = torch.tensor(data["image"][rows]).movedim(3, 1)
    return nn.functional.interpolate(planes, image_size, mode="bilinear").movedim(1, 3).numpy(), data["power"][rows]


def score_predictions(scores, powers):
    metrics = BeamTask(beam_count=BEAM_COUNT).compute_metrics(scores, powers)
    return {name: round(metrics[name], 1) for name in ("score", "top_1")}


def run_command(*arguments):
    subprocess.run([sys.executable, "-m", "sheafmesh", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def measure_node(directory, training, test, options):
    """Return the scores over time, the CPU time of a round without requests, the peak memory and the time to stop."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    inventory_path, samples_path = directory / "inventory.csv", directory / "samples.npz"
    inventory_path.write_text(
        f"id,address,sensors,tasks,neighbours,beam_count\nnode,{address},camera,beam,,{BEAM_COUNT}"
    )
    np.savez(samples_path, camera=training[0], beam=training[1])
    config_path = directory / "nodes" / "node" / "node.toml"
    run_command("enroll", directory, inventory_path)
    run_command("ingest", config_path, samples_path)
    client, curve, cpu_seconds = NodeClient(f"http://{address}"), [], 0.0
    with psutil.Popen([sys.executable, "-m", "sheafmesh", "node", config_path]) as process:
        try:
            while not curve and process.poll() is None:
                time.sleep(0.5)
                with suppress(NodeRequestError):
                    curve.append(score_predictions(client.predict("beam", {"camera": test[0]})[1], test[1]))
            for _ in range(SCORE_COUNT):
                cpu_seconds -= sum(process.cpu_times()[:2])
                time.sleep(options.round_count * ROUND_SECONDS / SCORE_COUNT)
                cpu_seconds += sum(process.cpu_times()[:2])
                curve.append(score_predictions(client.predict("beam", {"camera": test[0]})[1], test[1]))
            late_round_count = client.get_status()["counters"].get("late_rounds", 0)
        finally:
            stop_time = time.monotonic()
            process.terminate()
    return {
        "curve": curve,
        "cpu_seconds_per_round": round(cpu_seconds / options.round_count, 2),
        "late_round_count": late_round_count,
        "peak_mib": resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024,
        "stop_seconds": round(time.monotonic() - stop_time, 1),
    }


def measure_plain(directory, training, test, options):
    """Return the scores over CPU time, under a cosine schedule."""
    encoder = build_encoder(training[0].shape[1:], EMBEDDING_SIZE, [""])
    encoder.load_state_dict(safetensors.torch.load_file(directory / WEIGHTS_FILENAME))
    model = nn.Sequential(encoder[0], nn.Linear(encoder[1].in_features, BEAM_COUNT))
    optimizer = torch.optim.AdamW(model.parameters(), weight_decay=0.05)
    images, beams = torch.tensor(training[0]), torch.tensor(training[1]).argmax(dim=1)
    progress, curve = 0.0, []
    for score_index in range(SCORE_COUNT):
        model.train()
        while progress < (score_index + 1) / SCORE_COUNT:
            start_seconds, rows = time.process_time(), torch.randperm(len(images))[:PLAIN_BATCH_ROWS]
            optimizer.param_groups[0]["lr"] = options.learning_rate * (1 + math.cos(math.pi * progress)) / 2
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(images[rows]), beams[rows]).backward()
            optimizer.step()
            progress += (time.process_time() - start_seconds) / (options.round_count * ROUND_SECONDS)
        with torch.no_grad():
            curve.append(score_predictions(model.eval()(torch.tensor(test[0])).numpy(), test[1]))
    return {"curve": curve, "learning_rate": options.learning_rate}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("system", choices=["frozen", "fine-tuned", "plain"])
    parser.add_argument("--seed", type=int, default=101, help="seeds the projection, and the batches of plain")
    parser.add_argument("--round-count", type=int, default=40)
    parser.add_argument("--split", choices=SPLITS, default="test")
    parser.add_argument("--learning-rate", type=float, default=1e-3, help="of plain")
    parser.add_argument("--weights", type=Path, help="the backbone's safetensors file, in place of the download")
    options = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(options.seed)
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    training = load_samples(options.data_directory, 0, FRAME_COUNT)
    test = load_samples(options.data_directory, SPLITS[options.split])
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        run_command("init", directory, f"--sensor=camera={IMAGE_SIZE}x{IMAGE_SIZE}x3", "--budget-bytes", BUDGET_BYTES)
        add_backbone(directory, options.weights, [] if options.system == "frozen" else [""])
        result = (measure_plain if options.system == "plain" else measure_node)(directory, training, test, options)
    print(json.dumps({"system": options.system, "seed": options.seed, **result}))


if __name__ == "__main__":
    main()
