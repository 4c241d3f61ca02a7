"""Show that a node's memory and database stay flat over 5,000 simulated rounds, also next to a dead neighbour."""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import contextlib
import itertools
import multiprocessing
import sqlite3
import sys

import psutil

from sheafmesh.testbed.simulator.memory import create_leak_simulation, measure_node_bytes

ROUND_COUNT = 5000
PERIOD_ROUNDS = 1000
SAMPLE_INTERVAL_ROUNDS = 23
# The store retains 1,024 commits' applied updates, so its size follows the update rate a period later.
WARM_UP_PERIODS = {"node": 2, "database": 3, "process": 2}
MAX_GROWTH_RATIO = 1.05


def count_used_bytes(image: bytes) -> int:
    """Return a database's size after VACUUM, which removes free pages and fragmentation."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.deserialize(image)
        connection.execute("VACUUM")
        return len(connection.serialize())


def measure_periods(engine: str, has_dead_neighbor: bool) -> dict[str, list[int]]:
    """Return each period's peak KiB: of a node's objects, of its database, and of the whole process."""
    simulation = create_leak_simulation(engine, has_dead_neighbor)
    peaks = {name: [0] * (ROUND_COUNT // PERIOD_ROUNDS) for name in ("node", "database", "process")}
    for round_number in range(0, ROUND_COUNT, SAMPLE_INTERVAL_ROUNDS):
        simulation.run_until(round_number)
        hosts = [host for host in simulation.hosts.values() if host.node]
        sizes = {
            "node": max(measure_node_bytes(host.node) for host in hosts),
            "database": max(count_used_bytes(host.store.copy_image()) for host in hosts),
            "process": psutil.Process().memory_info().rss,
        }
        period = round_number // PERIOD_ROUNDS
        for name, size_bytes in sizes.items():
            peaks[name][period] = max(peaks[name][period], size_bytes // 1024)
    return peaks


def main() -> int:
    cases = list(itertools.product(("log", "gossip"), (False, True)))
    with multiprocessing.get_context("fork").Pool(len(cases)) as pool:
        results = pool.starmap(measure_periods, cases, chunksize=1)
    is_flat = True
    for (engine, has_dead_neighbor), peaks in zip(cases, results, strict=True):
        print(
            f"{engine}, {'dead' if has_dead_neighbor else 'live'} neighbour; peak KiB per {PERIOD_ROUNDS} rounds:",
            peaks,
        )
        is_flat &= all(
            values[-1] <= MAX_GROWTH_RATIO * max(values[: WARM_UP_PERIODS[name]]) for name, values in peaks.items()
        )
    print("flat" if is_flat else "GROWING")
    return 0 if is_flat else 1


if __name__ == "__main__":
    sys.exit(main())
