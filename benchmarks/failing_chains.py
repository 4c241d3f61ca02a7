"""Heal a fork across a line of relays whose links fail, and compare the time with the reconvergence bound.

    python -m benchmarks.failing_chains --first-seed 0 --seed-count 60 --workers 4

The line has three holders, the relays and two holders. Nodes run the log engine without training. A heal is *late* if
the two ends have had no common entry by the bound. It is *impossible* if no data can even cross the line once in
that time, after the round of silence that follows the relays' boot. A *round trip* is the least time for a request
to reach the first node, and for the next round's snapshot to return, if links have no latency and no byte limit.
"""

import argparse
import contextlib
import logging
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from math import floor
from statistics import mean
from typing import NamedTuple
from unittest import mock

from benchmarks.protocol_model.host import EngineHost
from benchmarks.protocol_model.numerics import replace_numerics
from benchmarks.protocol_model.recording import EventCounter
from sheafmesh.testbed.links import LinkDirection
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.simulator.simulation import create_simulation

CUT_ROUND, HEAL_ROUND = 10, 35
MAX_HEAL_ROUNDS = 150


class Chain(NamedTuple):
    relay_count: int
    outage_fraction: float
    mean_outage_seconds: float


class Heal(NamedTuple):
    seed: int
    heal_rounds: int
    bound_rounds: int
    least_rounds: float
    round_trip_rounds: float


CHAINS = (Chain(2, 0.25, 20), Chain(3, 0.2, 40), Chain(5, 0.25, 20))


def create_chain(chain, seed, event_kind, **keys):
    holders = {"sensor_sets": ["camera"], "sample_count_range": [420, 420]}
    relays = holders | {"sensor_sets": ["radar"], "outage_fraction": chain.outage_fraction}
    relays["mean_outage_seconds"] = chain.mean_outage_seconds
    groups = [
        group | {"name": name, "node_count": node_count}
        for name, node_count, group in (("near", 3, holders), ("relay", chain.relay_count, relays), ("far", 2, holders))
    ]
    event = {"kind": event_kind, "round_range": [CUT_ROUND, HEAL_ROUND], "targets": ["relay"]}
    keys |= {"group": groups, "topologies": {"main-area": "line"}, "seed": seed, "round_count": 300, "event": [event]}
    return create_simulation(["encoder.privacy=off"], EventCounter(), **keys)


def compute_crossing_time(city, path, start_time):
    """Return when data that leaves the first node of `path` at `start_time` is at its last, without any latency."""
    time = start_time
    for first, second in pairwise(path):
        directions = LinkDirection(city, first, second), LinkDirection(city, second, first)
        while True:
            for direction in directions:
                direction.advance_state(time)
            if all(direction.is_up for direction in directions):
                break
            time = max(direction.switch_time for direction in directions if not direction.is_up)
    return time


def measure_heal(chain, event_kind, keys, seed):
    with contextlib.ExitStack() as stack:
        replace_numerics(stack)
        stack.enter_context(mock.patch("sheafmesh.testbed.simulator.simulation.Host", EngineHost))
        simulation = create_chain(chain, seed, event_kind, **keys)
        (heal,), (near, *_, far) = Schedule(simulation.deployment).heals, simulation.hosts.values()
        heal_time, near_hashes, far_hashes = heal.event.end_time, set(), set()
        for heal_rounds in range(MAX_HEAL_ROUNDS):
            simulation.run_until(heal_time + heal_rounds)
            near_hashes.add(near.engine.get_status()["camera"].trained_hash)
            far_hashes.add(far.engine.get_status()["camera"].trained_hash)
            if near_hashes & far_hashes:
                break
    city, start_time = simulation.deployment.city, heal_time + (event_kind == "power_cut")
    path = range(len(city.nodes))
    crossing_time = compute_crossing_time(city, path, start_time)
    return_time = compute_crossing_time(city, path, floor(compute_crossing_time(city, path[::-1], start_time)) + 1)
    return Heal(seed, heal_rounds, heal.bound_rounds, crossing_time - heal_time, return_time - heal_time)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=30)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--event", choices=("power_cut", "partition"), default="power_cut", help="of the relays")
    parser.add_argument("--parameter-count", type=int, help="by default that of the smallest model")
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    keys = {"parameter_count": arguments.parameter_count} if arguments.parameter_count else {}
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ProcessPoolExecutor(arguments.workers) as pool:
        for chain in CHAINS:
            heals = list(pool.map(partial(measure_heal, chain, arguments.event, keys), seeds))
            late_heals = [heal for heal in heals if heal.heal_rounds > heal.bound_rounds]
            print(
                f"{chain}: mean heal {mean(heal.heal_rounds for heal in heals):.1f}",
                f"bound {mean(heal.bound_rounds for heal in heals):.1f}",
                f"one crossing {mean(heal.least_rounds for heal in heals):.1f}",
                f"round trip {mean(heal.round_trip_rounds for heal in heals):.1f}",
                f"late {len(late_heals)} of {len(heals)}",
                f"impossible {sum(heal.least_rounds > heal.bound_rounds for heal in heals)}",
                flush=True,
            )
            for heal in late_heals:
                least_rounds = f"{heal.least_rounds:.1f} / {heal.round_trip_rounds:.1f}"
                print(f"    seed {heal.seed}: {heal.heal_rounds} / {heal.bound_rounds} / {least_rounds}")


if __name__ == "__main__":
    main()
