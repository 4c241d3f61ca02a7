"""Show that a node's memory and database stay flat over 5,000 simulated rounds, also next to a dead neighbour."""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import contextlib
import itertools
import math
import multiprocessing
import sqlite3
import sys

import msgspec
import psutil

from sheafmesh.testbed.simulator.host import Host
from sheafmesh.testbed.simulator.memory import create_leak_simulation, measure_node_bytes

ROUND_COUNT = 5000
PERIOD_ROUNDS = 1000
SAMPLE_INTERVAL_ROUNDS = 23
WARM_UP_PERIODS = 2
MAX_GROWTH_RATIO = 1.05
MAX_HISTORY_COMMIT_COUNT = 1024


def measure_database(host: Host) -> tuple[int, int]:
    """Return the database's used bytes without its table of applied updates, and that table's percentage of its limit.

    The table's size follows the node's position in the trees of sums, so it is checked by its limit, not by its
    trend: one update per link, stream and retained commit, with a stream for the sheaf and one for each encoder.
    """
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.deserialize(host.store.copy_image())
        rows = connection.execute("SELECT * FROM applied_updates").fetchall()
        connection.executescript("DROP TABLE applied_updates; VACUUM")
        used_bytes = len(connection.serialize())
    update_count = sum(len(msgspec.msgpack.decode(row[-1])) for row in rows)
    stream_count = len(host.get_status().links) * (1 + len(host.config.fleet.encoders))
    return used_bytes, math.ceil(100 * max(len(rows), update_count / stream_count) / MAX_HISTORY_COMMIT_COUNT)


def measure_periods(engine: str, has_dead_neighbor: bool) -> dict[str, list[int]]:
    """Return each period's peak KiB: of a node's objects, of its database, and of the whole process.

    `history` is the peak percentage from `measure_database`.
    """
    simulation = create_leak_simulation(engine, has_dead_neighbor)
    peaks = {name: [0] * (ROUND_COUNT // PERIOD_ROUNDS) for name in ("node", "database", "process", "history")}
    for round_number in range(0, ROUND_COUNT, SAMPLE_INTERVAL_ROUNDS):
        simulation.run_until(round_number)
        hosts = [host for host in simulation.hosts.values() if host.node]
        database_bytes, history_percentages = zip(*map(measure_database, hosts), strict=True)
        sizes = {
            "node": max(measure_node_bytes(host.node) for host in hosts) // 1024,
            "database": max(database_bytes) // 1024,
            "process": psutil.Process().memory_info().rss // 1024,
            "history": max(history_percentages),
        }
        period = round_number // PERIOD_ROUNDS
        for name, size in sizes.items():
            peaks[name][period] = max(peaks[name][period], size)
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
        is_flat &= max(peaks.pop("history")) <= 100
        is_flat &= all(values[-1] <= MAX_GROWTH_RATIO * max(values[:WARM_UP_PERIODS]) for values in peaks.values())
    print("flat" if is_flat else "GROWING")
    return 0 if is_flat else 1


if __name__ == "__main__":
    sys.exit(main())
