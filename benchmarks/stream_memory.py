"""Print the memory and the database size of a node that receives labels for a simulated day, with small limits."""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

from benchmarks.memory_growth import measure_database
from sheafmesh.testbed.simulator.memory import measure_node_bytes
from sheafmesh.testbed.simulator.simulation import create_simulation

ROUND_COUNT = 8_640
PERIOD_ROUNDS = 720
SETTINGS = [
    "storage.sample_overflow=evict_oldest",
    "storage.sample_limit_bytes=100000",
    "storage.buffer_limit_bytes=25000",
]


def main() -> None:
    group = {"name": "n", "node_count": 2, "sensor_sets": ["position"], "task_sets": ["beam"]}
    group |= {"sample_count_range": [20, 20], "sample_rate_per_round": 0.5}
    simulation = create_simulation(SETTINGS, group=[group], round_count=ROUND_COUNT)
    for round_number in range(PERIOD_ROUNDS, ROUND_COUNT + 1, PERIOD_ROUNDS):
        simulation.run_until(round_number)
        host = simulation.hosts[0]
        manifest = host.store.load_manifest()
        print(
            f"round {round_number}: node {measure_node_bytes(host.node) // 1024} KiB, "
            f"database {measure_database(host)[0] // 1024} KiB, {manifest.sample_count} stored samples, "
            f"{manifest.evicted_sample_count} evicted",
            flush=True,
        )


if __name__ == "__main__":
    main()
