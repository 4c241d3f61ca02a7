"""The cases of two real nodes that fine-tune ResNet-18 on the camera frames of DeepSense scenario 5."""

import shutil
import time

from benchmarks.backbone_node import create_pair, measure_backbone, run_node
from benchmarks.device_training import wait_for_statuses
from benchmarks.pretrained_encoder import run_command
from sheafmesh.runtime.client import connect_node

# The snapshot's size does not depend on the frames, and small ones allow short rounds.
WIPE_IMAGE_SIZE, WIPE_ROUND_SECONDS = 32, 3
WIPE_ENTRY_COUNT = 70  # A shorter log is fetched entry by entry.
WIPE_TIMEOUT_SECONDS = 900


def measure_fine_tuning(options):
    result = measure_backbone(options)
    return {
        "Fine-tuning ResNet-18: peak MiB": result["peak_mib"]["unreclaimable"],
        "The same with the libraries": result["peak_mib"]["with_libraries"],
        "p50 of one frame, ms": result["p50_ms"]["node"],
        "The same in plain passes": result["p50_ms"]["node"] / result["p50_ms"]["plain"],
        "Longest time without a commit, rounds": result["longest_commit_gap_rounds"],
    }


def measure_wipe(options):
    """Both nodes restart, as after a power cut. One has lost its disk, and gets its samples again."""

    def wait_for_status(path, is_expected):
        wait_for_statuses([connect_node(path)], lambda statuses: is_expected(statuses[0]), WIPE_TIMEOUT_SECONDS)

    with create_pair(options, WIPE_IMAGE_SIZE, WIPE_ROUND_SECONDS) as (path, peer_path):
        with run_node(peer_path, options.other_cores), run_node(path, options.node_cores):
            wait_for_status(path, lambda status: status["encoders"]["camera"]["entry_index"] >= WIPE_ENTRY_COUNT)
        with run_node(peer_path, options.other_cores):
            wait_for_status(peer_path, lambda status: status["is_ready"])
            shutil.rmtree(path.with_name("data"))
            run_command("ingest", path, path.parents[2] / "samples0.npz")
            with run_node(path, options.node_cores):
                wait_for_status(path, lambda _: True)
                start_time = time.monotonic()
                wait_for_status(path, lambda status: status["is_ready"])
                return {"503 after the loss of its disk, rounds": (time.monotonic() - start_time) / WIPE_ROUND_SECONDS}
