"""Trains a CNN on two local nodes with different beam counts, exports one node's model and loads it with PyTorch.

python examples/small_cnn/run.py OUTPUT_DIRECTORY
"""

import argparse
import os
import socket
import subprocess
import sys
import time
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import safetensors.torch
import tomli_w
import torch
from camera_encoder import build_encoder

from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.testbed.scenes import INPUT_SHAPES, draw_sites, render_samples

BEAM_COUNTS = {"north": 32, "south": 16}
SAMPLE_COUNT = 400
ROUND_COUNT = 30
ROUND_SECONDS = 0.25
TIMEOUT_SECONDS = 120
COMMAND = (sys.executable, "-m", "sheafmesh")
# Every process that builds the encoder must be able to import its factory.
ENVIRONMENT = {**os.environ, "PYTHONPATH": os.pathsep.join([str(Path(__file__).resolve().parent), *sys.path[1:]])}


def run_command(*arguments: object) -> None:
    print("$ sheafmesh", *arguments, flush=True)
    subprocess.run([*COMMAND, *map(str, arguments)], env=ENVIRONMENT, check=True)


def create_fleet(directory: Path) -> None:
    """Create the fleet, and name the CNN and its starting weights in `fleet.toml`."""
    shape = INPUT_SHAPES["camera"]
    run_command("init", directory, "--sensor", "camera=" + "x".join(map(str, shape)), "--round-seconds", ROUND_SECONDS)
    fleet = tomllib.loads((directory / "fleet.toml").read_text())
    # A random state dictionary stands in for your pretrained one.
    torch.manual_seed(0)
    state = build_encoder(shape, fleet["embedding_size"], channel_count=12).state_dict()
    safetensors.torch.save_file(state, directory / "camera.safetensors")
    fleet["encoders"]["camera"] |= {
        "factory": "camera_encoder:build_encoder",
        "arguments": {"channel_count": 12},
        "pretrained_weights": "camera.safetensors",
    }
    (directory / "fleet.toml").write_text(tomli_w.dumps(fleet))


def enroll_nodes(directory: Path) -> dict[str, str]:
    """Enroll two linked nodes on free loopback ports, and return their addresses."""
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        addresses = {"north": f"127.0.0.1:{first.getsockname()[1]}", "south": f"127.0.0.1:{second.getsockname()[1]}"}
    (directory / "inventory.csv").write_text(
        "id,address,sensors,tasks,neighbours,beam_count,uplink_kbps\n"
        f"north,{addresses['north']},camera,beam,south,{BEAM_COUNTS['north']},20000\n"
        f"south,{addresses['south']},camera,beam,north,{BEAM_COUNTS['south']},20000\n"
    )
    run_command("enroll", directory, directory / "inventory.csv")
    return addresses


def render_data(node_id: str, row_count: int, seed: int) -> tuple[np.ndarray, np.ndarray]:
    """Return synthetic images and the index of each one's best beam, in place of your recordings."""
    (site,) = draw_sites(0, "street", [(0.5, 0.5)], 0.03, 1, [node_id])
    samples = render_samples(site, ["camera"], ["beam"], row_count, np.random.default_rng(seed))
    powers = samples.labels["beam"]
    return samples.inputs["camera"], powers[:, :: powers.shape[1] // BEAM_COUNTS[node_id]].argmax(axis=1)


def wait_for_training(client: NodeClient) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(NodeRequestError):
            if client.get_status()["counters"].get("trained_rounds", 0) >= ROUND_COUNT:
                return
        time.sleep(ROUND_SECONDS)
    raise TimeoutError(f"{client.url} did not train for {ROUND_COUNT} rounds within {TIMEOUT_SECONDS} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    directory = parser.parse_args().output_directory
    create_fleet(directory)
    addresses = enroll_nodes(directory)
    config_paths = {node_id: directory / "nodes" / node_id / "node.toml" for node_id in addresses}
    for seed, (node_id, config_path) in enumerate(config_paths.items()):
        images, beam_indices = render_data(node_id, SAMPLE_COUNT, seed)
        np.savez(directory / f"{node_id}.npz", camera=images, beam=beam_indices)
        run_command("ingest", config_path, directory / f"{node_id}.npz")
    with ExitStack() as processes:
        for config_path in config_paths.values():
            print("$ sheafmesh node", config_path, "&", flush=True)
            process = processes.enter_context(subprocess.Popen([*COMMAND, "node", config_path], env=ENVIRONMENT))
            processes.callback(process.terminate)
        for node_id, address in addresses.items():
            client = NodeClient(f"http://{address}")
            wait_for_training(client)
            images, beam_indices = render_data(node_id, 1000, seed=99)
            _, scores = client.predict("beam", {"camera": images})
            print(f"{node_id}: top-1 {np.mean(scores.argmax(axis=1) == beam_indices):.0%} of {scores.shape[1]} beams")

    run_command("export", config_paths["north"], "--output", directory / "north.pt2")
    model = torch.export.load(directory / "north.pt2").module()
    images, beam_indices = render_data("north", 1000, seed=99)
    scores = model({"camera": torch.from_numpy(images)})["beam"].numpy()
    print(f"exported: top-1 {np.mean(scores.argmax(axis=1) == beam_indices):.0%} of {scores.shape[1]} beams")


if __name__ == "__main__":
    main()
