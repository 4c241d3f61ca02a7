"""A quick set of fault schedules, and a planted bug for each check that the search adds to the report's checkers."""

import dataclasses
import itertools

import pytest

from sheafmesh.node.core import Node
from sheafmesh.sync.log import chain
from sheafmesh.sync.log.relay import Relay
from sheafmesh.sync.log.sums import Accumulator
from sheafmesh.testbed.simulator.fault_schedule import draw_scenario
from sheafmesh.testbed.simulator.fault_search import run_seed


def is_single_modality_pair(scenario):
    has_brief_events = all(event.round_range[1] < 12 for event in scenario.events)
    is_one_sensor = len({group.sensor_sets for group in scenario.groups}) == 1
    return scenario.node_count == 2 and is_one_sensor and has_brief_events


def list_failure_kinds():
    seed = next(seed for seed in itertools.count() if is_single_modality_pair(draw_scenario(seed)))
    return {failure.partition(":")[0] for failure in run_seed(seed, "log").failures}


@pytest.mark.parametrize(("engine", "seed"), [*itertools.product(["log"], range(6)), ("gossip", 6), ("gossip", 7)])
def test_fault_schedule_breaks_no_promise(engine, seed):
    result = run_seed(seed, engine)
    assert not result.failures, result.format_failures()
    assert result.coverage["served_rounds"] > 0


def test_contribution_that_is_added_twice_is_found(monkeypatch):
    add_part = Accumulator.add
    monkeypatch.setattr(Accumulator, "add", lambda accumulator, part: [add_part(accumulator, part) for _ in range(2)])
    assert "double_count" in list_failure_kinds()


def test_replica_that_differs_in_one_bit_is_found(monkeypatch):
    apply_entry, call_counter = chain.apply_entry, itertools.count()

    def apply_entry_inexactly(*arguments):
        replica = apply_entry(*arguments)
        weights = replica.served_weights.copy()
        weights.view("<u4")[0] ^= next(call_counter) % 2
        return dataclasses.replace(replica, served_weights=weights)

    monkeypatch.setattr(chain, "apply_entry", apply_entry_inexactly)
    assert "replica" in list_failure_kinds()


def test_holders_that_keep_separate_sequencers_are_found(monkeypatch):
    monkeypatch.setattr(Relay, "receive", lambda *arguments: None)
    assert "convergence" in list_failure_kinds()


def test_commit_that_omits_the_encoders_is_found(monkeypatch):
    take_commit = Node.take_commit

    def take_partial_commit(node, now):
        commit = take_commit(node, now)
        records = {key: value for key, value in commit.records.items() if "/" not in key} if commit else None
        return commit and dataclasses.replace(commit, records=records)

    monkeypatch.setattr(Node, "take_commit", take_partial_commit)
    assert "durability" in list_failure_kinds()
