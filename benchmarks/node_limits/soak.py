"""Run the radio's loop on one real node under a memory limit, through kills and power cuts, and check every label.

    unshare --mount python -m benchmarks.node_limits.soak --node-cores 0 1 --other-cores 2

It needs root, for a volume whose power it can cut. Without `unshare`, another program's new mount namespace can copy
that volume, which then stays shut down after a cut. Each interval of the first third and the last sixth has one fault.
The others show whether the memory is level. Like the kernel, a monitor kills the trainer if the node exceeds the limit.
The exit status is 1 if that happens, or if an acknowledged label is missing or wrong.
"""

import argparse
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import uvloop

from benchmarks.node_limits.fleet import STORED_ROW_COUNT, Workload, list_processes, read_memory_bytes, run_fleet
from benchmarks.node_limits.load import SWEEP_SIZE, RadioLoad
from benchmarks.node_limits.volume import mount_volume
from sheafmesh.runtime.daemon.recovery_file import RecoveryFile
from sheafmesh.storage.files import sync_path
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleSelection

FAULTS = ("power cut", "trainer", "power cut", "server", "supervisor")
CONNECTION_COUNT = 32
MEMORY_INTERVAL_SECONDS = 0.2
RESET_PEAK_COMMAND = "5"  # For clear_refs, by proc(5).
LABEL_TOLERANCE = 0.005  # The client rounds its powers to 0.01 dB.


class MemoryMonitor(threading.Thread):
    """`samples_bytes` has every measurement. Each includes the peaks since the one before."""

    def __init__(self, node, limit_bytes):
        super().__init__(daemon=True)
        self._node, self._limit_bytes = node, limit_bytes
        self.samples_bytes, self.kill_count = [], 0

    def run(self):
        while True:
            size_bytes = read_memory_bytes(self._node) + take_peak_excess_bytes(self._node)
            self.samples_bytes.append(size_bytes)
            if size_bytes > self._limit_bytes:
                self.kill_count += 1
                kill_child(self._node, "trainer")
            time.sleep(MEMORY_INTERVAL_SECONDS)


def take_peak_excess_bytes(node):
    """Return by how much the kernel's peak RSS of the processes exceeds their present RSS, and reset those peaks."""
    excess_kib = 0
    with suppress(OSError, KeyError, psutil.Error):
        for process in list_processes(node):
            lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
            Path(f"/proc/{process.pid}/clear_refs").write_text(RESET_PEAK_COMMAND)
            sizes = {line.split()[0]: int(line.split()[1]) for line in lines if line.startswith("Vm")}
            excess_kib += sizes["VmHWM:"] - sizes["VmRSS:"]
    return 1024 * excess_kib


def kill_child(node, role):
    with suppress(psutil.Error):
        for process in list_processes(node):
            if process.name() == f"sheaf-{role}":
                process.kill()


def inject_fault(node, volume, fault, delay_seconds):
    time.sleep(delay_seconds)
    if fault == "supervisor":
        node.restart_process(is_wiped=False)
    elif fault == "power cut":
        processes = list_processes(node)
        volume.cut_power()
        for process in processes:
            with suppress(psutil.Error):
                process.kill()
        node.process.wait()
        psutil.wait_procs(processes[1:], timeout=5)
        RecoveryFile(node.config).remove_file()  # Shared memory ends with the power.
        volume.unmount_image()
        volume.mount_image()
        node.start_process()
    else:
        kill_child(node, fault)


def count_bad_labels(node, samples, stored_rows):
    """Return how many of `stored_rows`, by sample id, are missing or have other readings or powers than were sent."""
    with open_reader(node.config.data_directory, node.config) as reader:
        stored_ids = stored_rows.keys() & reader.load_sample_ids()
        sample_ids, stored = reader.export_samples(SampleSelection(ids=list(stored_ids)))
    if not sample_ids:
        return len(stored_rows)
    expected = samples.select_rows([stored_rows[sample_id] for sample_id in sample_ids])
    is_measured = ~np.isnan(stored.labels["beam"])
    powers = np.where(is_measured, expected.labels["beam"].clip(min=1e-4), 0)
    errors = np.nanmax(np.abs(stored.labels["beam"] - powers / powers.max(axis=1, keepdims=True)), axis=1)
    is_right = (errors < LABEL_TOLERANCE) & (is_measured.sum(axis=1) >= SWEEP_SIZE)
    for sensor, readings in expected.inputs.items():
        is_right &= (stored.inputs[sensor] == readings).reshape(len(readings), -1).all(axis=1)
    return len(stored_rows) - int(is_right.sum())


def run_soak(node, volume, workload, options):
    """Print a line for each interval, and return the totals."""
    monitor, totals, rng = MemoryMonitor(node, options.memory_limit_mib * 2**20), Counter(), random.Random(options.seed)
    monitor.start()
    interval_count, executor = round(60 * options.minutes / options.interval_seconds), ThreadPoolExecutor(1)
    for index in range(interval_count):
        fault = None if 1 / 3 <= index / interval_count < 5 / 6 else FAULTS[totals["faults"] % len(FAULTS)]
        samples = workload.draw_samples(round(options.rate * options.interval_seconds) + 1)
        load, sample_index = RadioLoad(node.config.http_address, samples, CONNECTION_COUNT), len(monitor.samples_bytes)
        delay_seconds = rng.uniform(0.1, 0.6) * options.interval_seconds
        injection = executor.submit(inject_fault, node, volume, fault, delay_seconds) if fault else None
        uvloop.run(load.send_requests(options.rate, options.interval_seconds))
        if injection:
            injection.result()
            totals.update(["faults", fault])
        node.wait_until_ready()
        bad_count = count_bad_labels(node, samples, load.stored_rows)
        totals.update({"acknowledged labels": len(load.stored_rows), "missing or wrong labels": bad_count})
        memory_mib = np.array(monitor.samples_bytes[sample_index:]) / 2**20
        late_count = node.client.get_status()["counters"].get("late_rounds", 0)
        cells = (
            index,
            fault or "",
            len(load.stored_rows),
            bad_count,
            late_count,
            np.median(memory_mib),
            memory_mib.max(),
        )
        print("| {} | {} | {} | {} | {} | {:.0f} | {:.0f} |".format(*cells), flush=True)
    totals["kills for memory"] = monitor.kill_count
    return totals


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--node-cores", type=int, nargs="+", required=True)
    parser.add_argument("--other-cores", type=int, nargs="+", required=True, help="of the client and the neighbour")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--rate", type=float, default=100, help="predictions a second, each with its feedback")
    parser.add_argument("--interval-seconds", type=float, default=60)
    parser.add_argument("--memory-limit-mib", type=int, default=1024)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.rate * options.interval_seconds > 0.9 * STORED_ROW_COUNT:
        parser.error(f"an interval's labels must fit in the store, which holds about {STORED_ROW_COUNT}")
    workload, settings = Workload(options.seed), [f"compute.memory_limit_bytes={options.memory_limit_mib * 2**20}"]
    with (
        mount_volume() as volume,
        run_fleet(workload, options.node_cores, options.other_cores, settings, volume.directory) as node,
    ):
        for path in (*volume.directory.rglob("*"), volume.directory):  # The node's installation.
            if "data" not in path.relative_to(volume.directory).parts:
                sync_path(path)
        print(
            "| interval | fault | acknowledged | missing or wrong | late rounds since the start | median MiB | peak |"
        )
        print(f"{'| --- ' * 7}|")
        totals = run_soak(node, volume, workload, options)
    print(dict(totals))
    sys.exit(bool(totals["missing or wrong labels"] or totals["kills for memory"] or not totals["acknowledged labels"]))


if __name__ == "__main__":
    main()
