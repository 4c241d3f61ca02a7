"""A quick set of fault schedules, and a planted bug for each check that the search adds to the report's checkers."""

import dataclasses
import itertools
import math
from functools import partial

import pytest

from sheafmesh.config import FleetDefinition
from sheafmesh.node import core
from sheafmesh.node.core import Node
from sheafmesh.node.readiness import Readiness
from sheafmesh.node.rounds import RoundCounter
from sheafmesh.sync.log import chain
from sheafmesh.sync.log.holder import Holder
from sheafmesh.sync.log.relay import Relay
from sheafmesh.sync.log.sums import Accumulator
from sheafmesh.testbed import deployment
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator import fault_schedule, fault_search
from sheafmesh.testbed.simulator.fault_schedule import draw_scenario
from sheafmesh.testbed.simulator.fault_search import run_seed, run_seed_with_early_delay
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT

# The last six cover skipped rounds, a clock that steps back at a sequencer, clocks before the epoch, a sequencer on a
# bus, and an expired head that neighbours still announce.
LOG_SEEDS = (0, 1, 2, 3, 4, 5, 173, 4043, 6449, 6712, 1244, 9059)


def is_single_modality_pair(scenario):
    has_brief_events = all(event.round_range[1] < 12 for event in scenario.events)
    is_one_sensor = len({group.sensor_sets for group in scenario.groups}) == 1
    sends_sums = scenario.groups[0].sample_count_range[0] > 400
    return scenario.node_count == 2 and sends_sums and is_one_sensor and has_brief_events


def list_failure_kinds():
    seed = next(seed for seed in itertools.count() if is_single_modality_pair(draw_scenario(seed)))
    return {failure.partition(":")[0] for failure in run_seed(seed, "log", has_operations=False).failures}


def create_event(kind, first_round, last_round, **keys):
    return {"kind": kind, "round_range": [first_round, last_round], "targets": ["a"], **keys}


@pytest.fixture
def run_events(monkeypatch):
    """Return a function that lists the failures and limits of two nodes under the given events alone."""

    def run_with_events(*events):
        group = {"node_count": 1, "sensor_sets": ["radar"], "packet_loss": 0, "sample_count_range": [500, 500]}
        groups = [group | {"name": name} for name in "ab"]
        keys = {"round_count": 44, "parameter_count": MIN_PARAMETER_COUNT, "group": groups, "event": list(events)}
        monkeypatch.setattr(fault_search, "draw_scenario", lambda seed: parse_scenario(keys))
        monkeypatch.setattr(fault_search, "inject_faults", lambda simulation, scenario: [])
        result = run_seed(0, "log", has_operations=False)
        limits = {name for name in result.coverage if name.startswith("limit.")}
        return limits | {failure.partition(":")[0] for failure in result.failures}

    return run_with_events


@pytest.mark.parametrize(
    ("engine", "seed"), [*itertools.product(["log"], LOG_SEEDS), ("gossip", 6), ("gossip", 7), ("none", 1217)]
)
def test_fault_schedule_breaks_no_promise(monkeypatch, engine, seed):
    monkeypatch.setattr(fault_schedule, "SAMPLE_COUNT_RANGES", ((8, 24),))  # The workload under which seeds failed.
    # Even seeds first failed with privacy off, under which these small holders send sums.
    for overrides in [[], ["encoder.privacy=off"]] if seed % 2 == 0 else [[]]:
        result = run_seed(seed, engine, overrides, has_operations=False)
        assert not result.failures, result.format_failures()
        assert result.coverage["served_rounds"] > 0


def test_fault_schedule_with_enough_labels_for_projections_breaks_no_promise():
    assert draw_scenario(2).groups[0].sample_count_range == (24, 96)
    result = run_seed(2, "log", has_operations=False)
    assert not result.failures, result.format_failures()


@pytest.mark.parametrize("seed", [25321, 27120, 33946])
def test_fault_schedule_with_a_lost_disk_and_a_wrong_clock_breaks_no_promise(seed):
    result = run_seed(seed, "log")
    assert not result.failures, result.format_failures()


@pytest.mark.parametrize("seed", [0, 1, 3, 42, 219, 492, 579, 700165, 700348, 700534])
def test_fault_schedule_with_operations_breaks_no_promise(seed):
    """The seeds from 42 on once failed `answers`."""
    result = run_seed(seed, "log")
    assert not result.failures, result.format_failures()


def test_wiped_holder_converges_with_a_quarantined_one():
    result = run_seed(143, "log")
    assert not result.failures, result.format_failures()


def test_errors_on_rows_that_the_encoder_has_not_memorised_are_no_rotation():
    result = run_seed(90482, "log")
    assert not result.failures, result.format_failures()


@pytest.mark.parametrize("seed", [90517, 995])
def test_fault_schedule_of_an_open_bug_breaks_no_promise(seed):
    result = run_seed(seed, "log")
    assert not result.failures, result.format_failures()


@pytest.mark.parametrize(
    "seed",
    [52065, 52353, 900279],
    ids=["interrupted_commit_before_a_full_disk", "flag_between_timers", "fragmented_sum"],
)
def test_checkers_accept_what_the_promises_allow(seed):
    result = run_seed(seed, "log")
    assert not result.failures, result.format_failures()


def test_refusal_after_a_restart_on_a_full_disk_is_found(run_events, monkeypatch):
    events = create_event("full_disk", 7, 16), create_event("power_cut", 8, 8)
    assert run_events(*events) == set()
    monkeypatch.setattr(Readiness, "may_serve_stored_model", lambda *_: False)
    assert run_events(*events) == {"availability"}


def test_old_copy_on_a_full_disk_must_refuse_since_its_answers_are_a_rollback(run_events, monkeypatch):
    events = create_event("restore_disk", 7, 8), create_event("full_disk", 9, 16)
    assert run_events(*events) == set()
    serve_stored_model = Node._serve_stored_model

    def serve_old_copy(node, now):
        node._history.is_disk_latest = True
        serve_stored_model(node, now)

    monkeypatch.setattr(Node, "_serve_stored_model", serve_old_copy)
    assert "rollback" in run_events(*events)


def test_refusal_with_a_restored_copy_of_the_last_round_on_a_full_disk_is_found(run_events, monkeypatch):
    monkeypatch.setattr(Readiness, "may_serve_stored_model", lambda *_: False)
    assert "availability" in run_events(create_event("restore_disk", 7, 8), create_event("full_disk", 7, 16))


def test_refusal_with_an_old_copy_after_space_is_freed_is_found(run_events, monkeypatch):
    def refuse_for_some_rounds(node):
        return not 13 <= node._clock.get_time(node._exchange.now) < 16

    monkeypatch.setattr(Node, "_may_serve", refuse_for_some_rounds)
    assert "availability" in run_events(create_event("restore_disk", 7, 8), create_event("full_disk", 9, 12))


def test_node_with_a_full_disk_does_not_fail_the_heal_of_the_others(run_events):
    """The invariant `convergence` presumes that all faults end by round 24."""
    events = create_event("partition", 4, 8), create_event("full_disk", 6, 44, targets=["b"])
    assert run_events(*events) <= {"convergence"}


def test_contribution_that_is_added_twice_is_found(monkeypatch):
    add_part = Accumulator.add_part
    monkeypatch.setattr(
        Accumulator, "add_part", lambda accumulator, part: [add_part(accumulator, part) for _ in range(2)]
    )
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
    monkeypatch.setattr(Relay, "receive_message", lambda *arguments: None)
    assert "convergence" in list_failure_kinds()


def test_commit_that_omits_the_encoders_is_found(monkeypatch):
    take_commit = Node.take_commit

    def take_partial_commit(node, now):
        commit = take_commit(node, now)
        records = {key: value for key, value in commit.records.items() if "encoder/" not in key} if commit else None
        return commit and dataclasses.replace(commit, records=records)

    monkeypatch.setattr(Node, "take_commit", take_partial_commit)
    assert "durability" in list_failure_kinds()


def test_second_model_under_one_round_number_is_found(run_events, monkeypatch):
    events = (create_event("partition", 3, 14), create_event("clock_step", 5, 5, factor=3600))
    assert run_events(*events) == set()
    record_commit = RoundCounter.record_commit

    def leave_number_unused(counter, number, _):
        record_commit(counter, number, False)
        counter._durable_mesh_round = None  # A later mesh round would take the next number, even without a model.

    monkeypatch.setattr(RoundCounter, "record_commit", leave_number_unused)
    assert run_events(*events) == {"version"}


@pytest.mark.parametrize("lifetime_rounds", [3.0, math.inf])
def test_old_model_that_is_marked_as_in_sync_is_found(run_events, monkeypatch, lifetime_rounds):
    monkeypatch.setattr(core, "_IN_SYNC_LIFETIME_ROUNDS", lifetime_rounds)
    assert run_events(create_event("full_disk", 8, 14)) == {"sync_flag"}


def test_slow_heal_before_a_later_fault_is_found(run_events, monkeypatch):
    receive = Relay.receive_message

    def receive_from_round_19(relay, peer_id, message, time):
        if time >= 19:
            receive(relay, peer_id, message, time)

    monkeypatch.setattr(Relay, "receive_message", receive_from_round_19)
    assert run_events(create_event("partition", 0, 2), create_event("pause", 21, 22)) == {
        "convergence",
        "reconvergence",
    }


def test_rollback_after_a_wipe_and_a_wrong_clock_is_found(run_events, monkeypatch):
    events = (
        create_event("partition", 3, 13),
        create_event("clock_step", 5, 5, factor=3600),
        create_event("wipe", 15, 16),
    )
    assert run_events(*events) == set()
    finish_commit = Node.finish_commit

    def serve_round_388_as_386(node, now):
        finish_commit(node, now)
        if node.served and node.served.round == 388 and node._config.id == "a-0":
            node.served = dataclasses.replace(node.served, round=386)

    monkeypatch.setattr(Node, "finish_commit", serve_round_388_as_386)
    assert "rollback" in run_events(*events)


def test_holder_that_stays_one_entry_behind_is_found(run_events, monkeypatch):
    start_replay, previous_chains = Holder.start_replay, {}

    def replay_previous_chain(holder, serving_round):
        chain = holder._follower.chain
        previous_chain, previous_chains[holder] = previous_chains.get(holder), chain
        if holder._node_id == "a-0" and holder._state.position.arrival_time >= 12:
            holder._follower.chain = previous_chain
        compute_weights, holder._follower.chain = start_replay(holder, serving_round), chain
        return compute_weights

    # One entry moves a trained encoder by less than the default threshold.
    monkeypatch.setattr(deployment, "FleetDefinition", partial(FleetDefinition, disagreement_threshold=1e-4))
    assert run_events(create_event("partition", 2, 4)) == set()
    monkeypatch.setattr(Holder, "start_replay", replay_previous_chain)
    assert run_events(create_event("partition", 2, 4)) == {"reconvergence"}


@pytest.mark.parametrize("seed", [72004, 72006])
def test_fault_schedule_among_delayed_entries_breaks_no_promise(seed):
    assert run_seed_with_early_delay(seed, engine="log").failures == []
