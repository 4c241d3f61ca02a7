"""Bytes written to the disk and time taken per transaction, for the record sizes of a four-sensor node.

python benchmarks/storage_writes.py [DIRECTORY_ON_THE_DISK_TO_MEASURE]
"""

import os
import sys
import tempfile
import time

import numpy as np
import psutil

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.types import AppliedUpdate, Commit, SampleBatch

TRANSACTION_COUNT = 400
RETAINED_ENTRY_COUNT = 50


def write_round(store, round_number, rewritten_bytes, entry_bytes):
    records = {"private": os.urandom(rewritten_bytes)}
    for sensor_index in range(4):
        records[f"encoder/{sensor_index}/{round_number}"] = os.urandom(entry_bytes)
        records[f"encoder/{sensor_index}/{round_number - RETAINED_ENTRY_COUNT}"] = None
    store.write_commit(
        Commit(round_number, records, (AppliedUpdate("peer", "sheaf", round_number, round_number),) * 12)
    )


def write_sample(store, index):
    rng = np.random.default_rng(index)
    batch = SampleBatch({"camera": rng.random((1, 748), np.float32)}, {"beam": rng.random((1, 32), np.float32)})
    store.add_samples([str(index)], batch)


def measure_writes(name, write_transaction, *arguments):
    with tempfile.TemporaryDirectory(dir=sys.argv[1] if len(sys.argv) > 1 else None) as directory:
        fleet = FleetDefinition(name="fleet", authority_key="", epoch_unix_seconds=0, encoders={})
        with DiskStore(NodeConfig(id="node", fleet=fleet, sensors=(), tasks=(), data_directory=directory)) as store:
            start_bytes, start_time = psutil.Process().io_counters().write_bytes, time.perf_counter()
            for index in range(TRANSACTION_COUNT):
                write_transaction(store, index, *arguments)
            kilobytes = (psutil.Process().io_counters().write_bytes - start_bytes) / 1000 / TRANSACTION_COUNT
            milliseconds = 1000 * (time.perf_counter() - start_time) / TRANSACTION_COUNT
    print(f"{name}: {kilobytes:.0f} kB and {milliseconds:.1f} ms per transaction")


if __name__ == "__main__":
    measure_writes("commit of 13 kB", write_round, 9000, 1000)
    measure_writes("commit of 30 kB", write_round, 22_800, 1800)
    measure_writes("one sample of 3 kB", write_sample)
