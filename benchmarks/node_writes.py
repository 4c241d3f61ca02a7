"""Bytes that a node with four small sensors and two tasks writes, idle and under a stream of labels.

python -m benchmarks.node_writes [--labels-per-second 10 --rows-per-request 10] [--rounds 200]

Two nodes run in the simulator. The first one's commits, its state file and its samples also go to a real store on the
disk of TMPDIR. Saved models are not included; `ArchiveLimits` bounds them.
"""

import argparse
import tempfile
from collections import Counter

import numpy as np
import psutil
import torch
from msgspec.structs import replace

from sheafmesh.node.core import Node
from sheafmesh.runtime.daemon.record_file import RecordFile
from sheafmesh.storage.disk import DiskStore
from sheafmesh.testbed.simulator.simulation import create_simulation

ROUND_SECONDS, ROUNDS_PER_DAY, REPORT_INTERVAL_ROUNDS = 10, 8640, 32


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--labels-per-second", type=float, default=0)
    parser.add_argument("--rows-per-request", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=192)
    parser.add_argument("--seed", type=int, default=0)
    arguments, totals, changed_bytes, records = parser.parse_args(), Counter(), Counter(), {}
    torch.set_num_threads(1)
    group = {
        "name": "roof",
        "node_count": 2,
        "sensor_sets": ["camera+lidar+radar+position"],
        "task_sets": ["beam+blockage"],
        "sample_count_range": [1000, 1000],
        "sample_rate_per_round": arguments.labels_per_second * ROUND_SECONDS,
    }
    simulation = create_simulation(
        parameter_count=100_000, round_count=arguments.rounds, seed=arguments.seed, group=[group]
    )
    host, directory = simulation.hosts[0], tempfile.TemporaryDirectory()
    config = replace(simulation.deployment.build_node_config(0), data_directory=f"{directory.name}/data")
    store, record_file = DiskStore(config), RecordFile(config)

    def measure_write(kind, write, *values):
        start_bytes = psutil.Process().io_counters().write_bytes
        write(*values)
        totals[kind] += psutil.Process().io_counters().write_bytes - start_bytes

    def write_commit(commit, *values, original=host.store.write_commit):
        measure_write("commits", store.write_commit, commit)
        for key, value in commit.records.items():
            changed_bytes[key.rstrip("0123456789")] += len(value or b"") * (records.get(key) != value)
        records.update(commit.records)
        return original(commit, *values)

    def add_samples(sample_ids, batch, *values, original=host.store.add_samples, **options):
        for start in range(0, len(batch), arguments.rows_per_request):
            rows = np.arange(len(batch))[start : start + arguments.rows_per_request]
            measure_write("samples", store.add_samples, [sample_ids[row] for row in rows], batch.select_rows(rows))
        return original(sample_ids, batch, *values, **options)

    def create_external_record(node, unix_time, original=Node.create_external_record):
        record = original(node, unix_time)
        if node is host.node:
            measure_write("state file", record_file.write_record, record)
        return record

    host.store.write_commit, host.store.add_samples = write_commit, add_samples
    Node.create_external_record = create_external_record
    for last_round in range(REPORT_INTERVAL_ROUNDS, arguments.rounds + 1, REPORT_INTERVAL_ROUNDS):
        simulation.run_until(last_round)
        rates = {kind: round(size * ROUNDS_PER_DAY / REPORT_INTERVAL_ROUNDS / 1e9, 2) for kind, size in totals.items()}
        largest = {key[-24:]: size // REPORT_INTERVAL_ROUNDS for key, size in changed_bytes.most_common(12)}
        print(f"to round {last_round}: GB a day {rates}; changed bytes per round {largest}", flush=True)
        totals.clear()
        changed_bytes.clear()
    store.close()


if __name__ == "__main__":
    main()
