"""The measured node, whose store is full, and its neighbour, as real processes on loopback."""

import os
import tempfile
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil

from benchmarks.latency_study.nodes import SENSORS, TASKS, NodeProcess, find_free_port
from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig, Peer, Settings, apply_overrides
from sheafmesh.mesh.identity import Authority
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed import scenes

PARAMETER_COUNT, BEAM_COUNT, FRAME_SHAPE = 100_000, 32, (224, 224, 3)
# More than the buffer holds, so that the first rounds already cost what later ones do.
STORED_ROW_COUNT, STORED_FRAME_COUNT, NEIGHBOR_ROW_COUNT = 12_000, 600, 100


class Workload:
    """Four sensors of 3.1 kB together and two tasks, or with `has_frames` a camera of 151 kB."""

    def __init__(self, seed, has_frames=False):
        self.has_frames, self._rng = has_frames, np.random.default_rng(seed)
        self._sites = scenes.draw_sites(seed, "area", self._rng.random((2, 2)), 0.03, 1, ["0", "1"])

    def draw_samples(self, row_count, site_index=0):
        if not self.has_frames:
            return scenes.render_samples(self._sites[site_index], SENSORS, TASKS, row_count, self._rng)
        frames = self._rng.integers(0, 128, (row_count, *FRAME_SHAPE), np.uint8)
        beams = self._rng.uniform(0, BEAM_COUNT - 1, (row_count, 1))
        for frame, column in zip(frames, (6 * beams[:, 0]).astype(int), strict=True):
            frame[90:130, column : column + 24] = 255
        powers = np.exp(-np.square((np.arange(BEAM_COUNT) - beams) / 3), dtype=np.float32) + 1e-3
        return SampleBatch({"camera": frames}, {"beam": powers / powers.max(axis=1, keepdims=True)})


@contextmanager
def run_fleet(workload, node_cores, other_cores, node_settings=(), node_directory=None):
    """Yield the measured `NodeProcess` once it serves. `node_settings` are as for `--set`.

    Its files are in `node_directory`, by default in TMPDIR.
    """
    authority, frame_encoders = Authority.generate(), {"camera": EncoderDefinition(input_shape=FRAME_SHAPE)}
    fleet = FleetDefinition(
        name="limits",
        authority_key=authority.public_key,
        epoch_unix_seconds=time.time(),
        budget_bytes=32_000,
        encoders=frame_encoders if workload.has_frames else scenes.build_encoder_definitions(PARAMETER_COUNT),
    )
    peers = [Peer(id=f"node-{index}", address=f"127.0.0.1:{find_free_port()}") for index in range(2)]
    row_counts = STORED_FRAME_COUNT if workload.has_frames else STORED_ROW_COUNT, NEIGHBOR_ROW_COUNT
    with tempfile.TemporaryDirectory() as directory, ExitStack() as cleanup:
        nodes = []
        for index, (peer, cores) in enumerate(zip(peers, (node_cores, other_cores), strict=True)):
            samples = workload.draw_samples(row_counts[index], index)
            limit = f"storage.sample_limit_bytes={samples.count_bytes()}"
            config = NodeConfig(
                id=peer.id,
                fleet=fleet,
                sensors=tuple(samples.inputs),
                tasks=tuple(samples.labels),
                peers=(peers[1 - index],),
                listen_address=peer.address,
                http_address=peer.address,
                data_directory=str(
                    Path(node_directory if node_directory and not index else directory, peer.id, "data")
                ),
                settings=apply_overrides(Settings(), ["storage.sample_overflow=evict_oldest", limit, *node_settings]),
            )
            nodes.append(node := NodeProcess(config, authority.issue_identity(peer.id), samples, cores))
            node.start_process()
            cleanup.callback(node.kill_process)
        os.sched_setaffinity(0, other_cores)
        nodes[0].wait_until_ready()
        yield nodes[0]


def list_processes(node):
    supervisor = psutil.Process(node.process.pid)
    return [supervisor, *supervisor.children()]


def read_totals(node):
    """Return the CPU seconds of the server and of the trainer, and the bytes that all processes have written."""
    processes = {process.name(): process for process in list_processes(node)}
    cpu_seconds = [sum(processes[f"sheaf-{role}"].cpu_times()[:2]) for role in ("server", "trainer")]
    return np.array([*cpu_seconds, sum(process.io_counters().write_bytes for process in processes.values())])


def read_job_seconds(node):
    """Return the CPU seconds of the trainer's threads that run below the supervisor's priority, which are the job's."""
    (trainer,) = (process for process in list_processes(node) if process.name() == "sheaf-trainer")
    threads = (item for item in trainer.threads() if os.getpriority(os.PRIO_PROCESS, item.id) > os.nice(0))
    return sum(item.user_time + item.system_time for item in threads)


def read_memory_bytes(node):
    """Return the processes' PSS, with the trainer's mapped files counted whole, as on a machine with one node."""
    total_bytes = 0
    with suppress(OSError, LookupError, psutil.Error):  # An ending process has no sizes.
        for process in list_processes(node):
            lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()[1:]
            sizes = {name: 1024 * int(value) for name, value, _ in map(str.split, lines)}
            total_bytes += sizes["Pss_Anon:"] + sizes["Pss_Shmem:"]
            # The rest of the RSS would count a buffered frame once more for each array that maps it.
            status = Path(f"/proc/{process.pid}/status").read_text()
            total_bytes += 1024 * int(status.partition("RssFile:")[2].split()[0]) * (process.name() == "sheaf-trainer")
    return total_bytes
