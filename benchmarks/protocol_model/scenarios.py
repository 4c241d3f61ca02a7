"""A scenario file with the changes of the command line."""

from unittest import mock

import msgspec
from msgspec.structs import replace

from sheafmesh.sync.log.builder import EntryBuilder
from sheafmesh.sync.log.catchup import CatchUp
from sheafmesh.testbed.scenario import Event, load_scenario

LARGE_MODEL_KEYS = {"parameter_count": 5_000_000, "budget_bytes": 160_000}


def build_scenario(options):
    """Return the scenario with the node count, model, job times and faults of `options`, and no expectations."""
    scenario = load_scenario(options.scenario, options.seed)
    changes = {"expect": type(scenario.expect)(), "round_count": options.rounds or scenario.round_count}
    if options.node_count:
        scale = options.node_count / scenario.node_count
        changes["groups"] = tuple(
            replace(group, node_count=max(1, round(scale * group.node_count))) for group in scenario.groups
        )
    if options.large_model:
        changes |= LARGE_MODEL_KEYS
    if options.job_seconds:
        changes["job_seconds_range"] = tuple(options.job_seconds)
    events = []
    if options.partition:
        events.append(_create_event("partition", *options.partition))
    if options.power_cut:
        *arguments, fraction = options.power_cut
        events.append(_create_event("power_cut", *arguments, fraction=float(fraction)))
    events = events or [event for event in scenario.events if event.end_time <= changes["round_count"]]
    return replace(scenario, events=tuple(events), **changes)


def require_snapshots(stack, index):
    """Make entry `index` a snapshot entry, and forbid a replay across it, as after a partition of over 100 rounds."""
    is_snapshot_due, choose_plan = EntryBuilder._is_snapshot_due, CatchUp._choose_plan

    def is_forced_snapshot_due(builder, parent, *arguments):
        return parent.index + 1 == index or is_snapshot_due(builder, parent, *arguments)

    def choose_later_plan(catch_up, head):
        if head.index > index and not catch_up.chain.tip.is_in_term_of(head):
            catch_up._min_start_index = max(index, catch_up._min_start_index)
        return choose_plan(catch_up, head)

    stack.enter_context(mock.patch.object(EntryBuilder, "_is_snapshot_due", is_forced_snapshot_due))
    stack.enter_context(mock.patch.object(CatchUp, "_choose_plan", choose_later_plan))


def _create_event(kind, area, first_round, last_round, **keys):
    keys |= {"kind": kind, "round_range": [int(first_round), int(last_round)], "targets": [area]}
    return msgspec.convert(keys, Event)
