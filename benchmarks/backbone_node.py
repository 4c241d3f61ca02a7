"""The memory, the commits and the latency of a real node that fine-tunes ResNet-18 with one peer.

    python -m benchmarks.backbone_node DEEPSENSE5_CAMERA_DIRECTORY --memory-limit-mib 1024 --round-count 60

The node has the first two of this process's cores, and its peer the last. The client asks for one frame every two
seconds. It then times a plain PyTorch pass of that frame on the node's cores, so that both meet the same load.
With `--reload`, a published change then makes the node reload, and the requests continue for six rounds.
"""

import argparse
import json
import os
import sys
import tempfile
import threading
import time
import tomllib
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import psutil
import tomli_w
import torch

from benchmarks.device_training import TEST_FRAME_COUNT, create_fleet, wait_for_statuses
from benchmarks.pretrained_encoder import (
    EMBEDDING_SIZE,
    ROUND_SECONDS,
    SPLITS,
    build_encoder,
    load_samples,
    run_command,
    score_predictions,
)
from sheafmesh.config.schema import ComputeSettings
from sheafmesh.runtime.client import connect_node

REQUEST_INTERVAL_SECONDS, MEMORY_INTERVAL_SECONDS, PSS_INTERVAL_SECONDS = 2.0, 0.02, 2.0
IMAGE_SIZE, RELOAD_ROUND_COUNT = 224, 6


@contextmanager
def run_node(path, cores):
    """Yield the node's supervisor. This process moves to `cores` too."""
    os.sched_setaffinity(0, cores)
    with psutil.Popen([sys.executable, "-m", "sheafmesh", "node", path]) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_kibibytes(process, filename, names):
    lines = Path(f"/proc/{process.pid}/{filename}").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith(names))


def sample_memory(supervisor, peaks, is_stopped):
    """Keep in `peaks` the MiB that the kernel cannot reclaim, and those with the trainer's mapped libraries."""
    children = {child.name(): child for child in supervisor.children()}
    trainer, others = children["sheaf-trainer"], (supervisor, children["sheaf-server"])
    next_time = 0.0
    while not is_stopped.wait(MEMORY_INTERVAL_SECONDS):
        # The trainer's RSS includes the pages that it shares with the others, whose PSS counts them again.
        # Successive arrays of the buffer map the same frames, which only the PSS counts once.
        if time.monotonic() >= next_time:
            next_time = time.monotonic() + PSS_INTERVAL_SECONDS
            slow_size = read_kibibytes(trainer, "smaps_rollup", ("Pss_Shmem",))
            slow_size += sum(read_kibibytes(item, "smaps_rollup", ("Pss_Anon", "Pss_Shmem")) for item in others)
        size = slow_size + read_kibibytes(trainer, "status", ("RssAnon",))
        total = size + read_kibibytes(trainer, "status", ("RssFile",))
        peaks[:] = np.maximum(peaks, [size / 1024, total / 1024])


def measure_duration_ms(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return 1000 * (time.monotonic() - start_time)


def reload_node(path, client, frame):
    """Publish another byte budget, and return once the node has answered under it for `RELOAD_ROUND_COUNT` rounds."""
    fleet_path = path.parents[2] / "fleet.toml"
    fleet = tomllib.loads(fleet_path.read_text())
    fleet_path.write_text(tomli_w.dumps(fleet | {"budget_bytes": fleet["budget_bytes"] + 1000}))
    run_command("publish", fleet_path.parent, "--via", path)
    wait_for_statuses([client], lambda statuses: statuses[0]["manifest"]["applied_version"])
    end_time = time.monotonic() + RELOAD_ROUND_COUNT * ROUND_SECONDS
    while time.monotonic() < end_time:
        client.predict("beam", {"camera": frame})
        time.sleep(REQUEST_INTERVAL_SECONDS)


def measure_node(paths, options):
    images, powers = load_samples(options.data_directory, SPLITS["test"], TEST_FRAME_COUNT, IMAGE_SIZE)
    encoder, client = build_encoder(images.shape[1:], EMBEDDING_SIZE).eval(), connect_node(paths[0])
    peaks, durations, rounds = np.zeros(2), [], {}
    with run_node(paths[1], options.other_cores), run_node(paths[0], options.node_cores) as node, ExitStack() as stack:
        wait_for_statuses([client], lambda _: True)
        stack.callback((is_stopped := threading.Event()).set)
        threading.Thread(target=sample_memory, args=(node, peaks, is_stopped), daemon=True).start()
        wait_for_statuses([client], lambda statuses: statuses[0]["is_ready"])
        scores = [score_predictions(client.predict("beam", {"camera": images})[1], powers)]
        end_time = time.monotonic() + options.round_count * ROUND_SECONDS
        while time.monotonic() < end_time:
            frame = images[len(durations) % len(images)][None]
            node_ms = measure_duration_ms(client.predict, "beam", {"camera": frame})
            durations.append((node_ms, measure_duration_ms(encoder, torch.tensor(frame))))
            for _ in range(4):
                rounds.setdefault((status := client.get_status())["round"], time.monotonic())
                time.sleep(REQUEST_INTERVAL_SECONDS / 4)
        scores.append(score_predictions(client.predict("beam", {"camera": images})[1], powers))
        training_peaks, peaks[:] = peaks.copy(), 0
        if options.reload:
            reload_node(paths[0], client, frame)
    peak_names = "unreclaimable", "with_libraries"
    return {
        "peak_mib": dict(zip(peak_names, training_peaks.round().tolist(), strict=True)),
        "reload_peak_mib": dict(zip(peak_names, peaks.round().tolist(), strict=True)) if options.reload else None,
        "p50_ms": dict(zip(("node", "plain"), np.median(durations, axis=0).round(1).tolist(), strict=True)),
        "largest_round_step": int(np.diff(sorted(rounds)).max()),
        "longest_commit_gap_rounds": round(np.diff([*rounds.values(), end_time]).max() / ROUND_SECONDS, 1),
        "scores": scores,
        "served_sources": status["served_sources"],
        "entry_indices": [status["encoders"]["camera"].get(name) for name in ("entry_index", "trained_index")],
        "counters": status["counters"],
    }


@contextmanager
def create_pair(options, image_size, round_seconds=ROUND_SECONDS):
    """Yield the `node.toml` of two new holders. An earlier release has no memory limit."""
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    has_limit = options.memory_limit_mib and "memory_limit_bytes" in ComputeSettings.__struct_fields__
    settings = {"memory_limit_bytes": options.memory_limit_mib * 2**20} if has_limit else {}
    fleet_options = argparse.Namespace(**vars(options), nodes=["cpu", "cpu"], image_size=image_size)
    with tempfile.TemporaryDirectory() as name:
        yield create_fleet(Path(name), fleet_options, settings, round_seconds)


def measure_backbone(options):
    torch.set_num_threads(1)
    with create_pair(options, IMAGE_SIZE) as paths, torch.no_grad():
        return measure_node(paths, options)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--memory-limit-mib", type=int)
    parser.add_argument("--round-count", type=int, default=60)
    parser.add_argument("--weights", type=Path, help="the backbone's safetensors file, in place of the download")
    parser.add_argument("--reload", action="store_true", help="also measure the memory in a reload")
    cores = sorted(os.sched_getaffinity(0))
    parser.set_defaults(node_cores=cores[:2], other_cores=cores[-1:])
    print(json.dumps(measure_backbone(parser.parse_args())))


if __name__ == "__main__":
    main()
