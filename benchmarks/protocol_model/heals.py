"""Partitions of a scaled scenario, and the time until the holders agree again.

A holder *agrees* if it serves one of the last `MAX_LAG` + 1 entries of the branch that most holders serve.
"""

import tomllib
from collections import Counter
from unittest import mock

from sheafmesh.sync.log.builder import EntryBuilder
from sheafmesh.sync.log.catchup import CatchUp
from sheafmesh.testbed.scenario import parse_scenario

MAX_LAG = 3


def build_scenario(options):
    """Return the scenario with the node count, model and partition of the command line."""
    keys = tomllib.loads(options.scenario.read_text()) | {"seed": options.seed, "expect": {}}
    if options.node_count:
        scale = options.node_count / sum(group["node_count"] for group in keys["group"])
        for group in keys["group"]:
            group["node_count"] = round(scale * group["node_count"])
    if options.large_model:
        keys |= {"parameter_count": 5_000_000, "budget_bytes": 160_000}
    if options.partition:
        area, first_round, last_round = options.partition
        keys["event"] = [{"kind": "partition", "round_range": [int(first_round), int(last_round)], "targets": [area]}]
    return parse_scenario(keys)


def require_snapshots(stack, index):
    """Make entry `index` a snapshot entry, and forbid a replay across it, as after a partition of over 100 rounds."""
    is_snapshot_due, choose_plan = EntryBuilder.is_snapshot_due, CatchUp._choose_plan

    def is_forced_snapshot_due(builder, parent, *arguments):
        return parent.index + 1 == index or is_snapshot_due(builder, parent, *arguments)

    def choose_later_plan(catch_up, head):
        if head.index > index and not catch_up.chain.tip.is_in_term_of(head):
            catch_up._min_start_index = max(index, catch_up._min_start_index)
        return choose_plan(catch_up, head)

    stack.enter_context(mock.patch.object(EntryBuilder, "is_snapshot_due", is_forced_snapshot_due))
    stack.enter_context(mock.patch.object(CatchUp, "_choose_plan", choose_later_plan))


def count_agreeing_holders(holder_counts, parents):
    """`holder_counts` is by sensor and served entry hash, and `parents` has each entry's parent."""
    best = Counter()
    for sensor, entry_hash in holder_counts:
        hashes = [entry_hash]
        while len(hashes) <= MAX_LAG and hashes[-1] in parents:
            hashes.append(parents[hashes[-1]])
        best[sensor] = max(best[sensor], sum(holder_counts.get((sensor, item), 0) for item in hashes))
    return best.total()
