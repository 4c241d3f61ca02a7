"""All holders serve an entry from the same later round, through faults. Updates are random, so every step counts."""

import dataclasses
from itertools import pairwise
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.node.checkpoint import restore_encoders
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.sync import outer
from sheafmesh.sync.log.activation import get_activation_round, schedule_activation
from sheafmesh.sync.log.contributor import Contributor
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryChecks, EntryFields
from sheafmesh.sync.log.parameters import CATCH_UP
from sheafmesh.sync.progress import UNITS, Progress
from tests.sync.log.support import (
    count_events,
    create_line,
    cut_link,
    find_sequencer_index,
    get_encoder_statuses,
    get_log_weights,
    get_relay,
    run_round,
)
from tests.sync.log.test_revert_orders import create_order

pytestmark = pytest.mark.usefixtures("random_updates")

# The figures of docs/guarantees.md.
MIN_DELAY_ROUNDS, MAX_DELAY_ROUNDS, PERIOD_ROUNDS = 11, 13, 3
UNDELAYED_STEP_COUNT = 26
SMALLEST_BOUND_ROUNDS = 13
MATURE_ROUND = 62  # The served entry then has the full delay.
MATURE_PROGRESS = Progress(100, 20 * UNITS)


def create_mature_fleet(holder_count=3, round_number=MATURE_ROUND, **keys):
    """Return a line of holders, and the index of an end of it that is not the sequencer."""
    simulation = create_line(["camera"] * holder_count, **keys)
    run_round(simulation, round_number)
    return simulation, 0 if find_sequencer_index(simulation) else holder_count - 1


def isolate_holder(simulation, index):
    for other_index in simulation.hosts.keys() - {index}:
        cut_link(simulation, index, other_index)


def set_job_rounds(simulation, index, job_rounds):
    """Give one holder's jobs that duration."""
    slow_rng = simulation.hosts[index]._rng
    simulation.timing = Mock(
        draw_job_times=lambda time, rng: (time, time + (job_rounds if rng is slow_rng else 0.05)),
        draw_commit_time=lambda time, _: time,
    )


def list_committed_hosts(simulation):
    return [host for host in simulation.hosts.values() if host.node and host.node._committed_result]


def count_copies(simulation):
    return len({get_log_weights(host).tobytes() for host in list_committed_hosts(simulation)})


def list_unequal_rounds(simulation, round_count):
    """Return the offsets of the rounds that end with several copies. Each disk must restore its node's copy."""
    first_round, offsets = round(simulation.time), []
    for offset in range(round_count):
        run_round(simulation, first_round + offset)
        for host in list_committed_hosts(simulation):
            digests, records = compute_encoder_digests(host.config.fleet), host.store.load_checkpoint().records
            assert np.array_equal(restore_encoders(host.config, digests, records)["camera"], get_log_weights(host))
        offsets += [offset] * (count_copies(simulation) > 1)
    return offsets


def append_entries(parent, count, step_rounds=1, **changes):
    """Return `count` entries after the fields `parent`, `step_rounds` apart. By default they are steps of 3 holders."""
    entries = []
    for _ in range(count):
        step = {"index": parent.index + 1, "round": parent.round + step_rounds, "factor": b"step", "holder_count": 3}
        parent = schedule_activation(parent, replace(parent, **step | changes), is_snapshot_awaited=False)
        entries.append(Entry.create(parent))
    return entries


def list_delays(entries):
    return [entry.fields.activation_delay for entry in entries]


def create_mature_fields():
    return append_entries(GENESIS.fields, 60, progress=MATURE_PROGRESS)[-1].fields


def test_delay_grows_from_zero_and_activations_keep_their_order():
    entries = append_entries(GENESIS.fields, 90)
    delayed_rounds = [get_activation_round(entry) for entry in entries if entry.fields.activation_delay]
    assert not any(list_delays(entries[:UNDELAYED_STEP_COUNT]))
    assert set(list_delays(entries[50:])) == set(range(MIN_DELAY_ROUNDS, MAX_DELAY_ROUNDS + 1))
    assert all(0 <= later - earlier <= PERIOD_ROUNDS for earlier, later in pairwise(delayed_rounds))
    assert all(number % PERIOD_ROUNDS == 0 for number in delayed_rounds)


@pytest.mark.parametrize("step_rounds", [2, 3])
def test_log_with_slow_steps_gets_its_delay_in_the_same_rounds(step_rounds):
    entries = append_entries(GENESIS.fields, 30, step_rounds)
    assert not any(list_delays(entry for entry in entries if entry.fields.round <= UNDELAYED_STEP_COUNT))
    assert min(list_delays(entry for entry in entries if entry.fields.round >= 45)) >= MIN_DELAY_ROUNDS


@pytest.mark.parametrize("changes", [{"factor": b""}, {"holder_count": 1}], ids=["without_labels", "lone_holder"])
def test_log_stays_young_until_several_holders_train_it(changes):
    entries = append_entries(GENESIS.fields, 100, **changes)
    entries += append_entries(entries[-1].fields, UNDELAYED_STEP_COUNT)
    assert not any(list_delays(entries))


def test_holder_that_becomes_lone_activates_nothing_early():
    parent = create_mature_fields()
    entries = append_entries(parent, MIN_DELAY_ROUNDS, holder_count=1)
    assert min(map(get_activation_round, entries)) >= parent.round + parent.activation_delay
    assert not any(list_delays(append_entries(parent, 40, holder_count=1)[30:]))


@pytest.mark.parametrize(
    ("changes", "is_undelayed"),
    [({"retraining_round": 60}, True), ({"step_count": 6}, True), ({"step_count": 9}, False)],
    ids=["retraining", "large_join", "small_join"],
)
def test_retraining_and_large_join_are_served_at_once_for_some_steps(changes, is_undelayed):
    delays = list_delays(append_entries(create_mature_fields(), 30, progress=replace(MATURE_PROGRESS, **changes)))
    assert (max(delays[:10]) == 0) == is_undelayed
    assert min(delays[20:]) >= MIN_DELAY_ROUNDS


def test_revert_is_served_at_once_and_does_not_shorten_later_delays():
    progress, checks = replace(MATURE_PROGRESS, step_count=4), EntryChecks(restored_index=4)
    (revert,) = append_entries(create_mature_fields(), 1, progress=progress, checks=checks)
    (following,) = append_entries(revert.fields, 1, checks=EntryChecks())
    assert revert.fields.activation_delay == 0 < MIN_DELAY_ROUNDS <= following.fields.activation_delay


def test_entry_with_an_unbounded_delay_is_refused():
    with pytest.raises(ValueError, match="Expected `int` <= 13"):
        Entry.decode(Entry.create(EntryFields(index=1, activation_delay=MAX_DELAY_ROUNDS + 1)).data)


@pytest.mark.parametrize("round_number", [MATURE_ROUND, CATCH_UP.max_snapshot_interval + 4], ids=["across", "after"])
def test_holder_that_misses_entries_for_less_than_the_delay_serves_the_same_weights(round_number):
    """The outage causes a fork, and a periodic snapshot is not active yet."""
    simulation, index = create_mature_fleet(round_number=round_number - 3)
    old_weights = get_log_weights(simulation.hosts[index])
    isolate_holder(simulation, index)
    assert list_unequal_rounds(simulation, MIN_DELAY_ROUNDS - 2) == []
    simulation.blocked_links.clear()
    assert list_unequal_rounds(simulation, MAX_DELAY_ROUNDS + 2) == []
    assert count_events(simulation, "branch_switches")
    assert not np.array_equal(old_weights, get_log_weights(simulation.hosts[index]))


def test_holder_that_is_cut_off_for_longer_agrees_within_the_bound():
    simulation, index = create_mature_fleet()
    isolate_holder(simulation, index)
    assert min(list_unequal_rounds(simulation, 25)) >= MIN_DELAY_ROUNDS
    simulation.blocked_links.clear()
    assert max(list_unequal_rounds(simulation, 20)) < SMALLEST_BOUND_ROUNDS - 1


@pytest.mark.parametrize(("wipe_round", "max_rounds"), [(50, 7), (CATCH_UP.max_snapshot_interval - 2, 10)])
def test_wiped_holder_does_not_wait_the_whole_delay_for_its_snapshot(wipe_round, max_rounds):
    """The first holder requests a snapshot. The second takes a periodic one that is not active yet."""
    simulation, index = create_mature_fleet(round_number=wipe_round)
    simulation.hosts[index].replace_disk()
    simulation.hosts[index].start_process()
    assert max(list_unequal_rounds(simulation, 18)) <= max_rounds
    assert count_events(simulation, "snapshot_downloads")


def test_restarted_holder_serves_the_same_weights_at_the_end_of_each_round():
    """The starts cover each round of the period, early and late in it, and the wait for a periodic snapshot."""
    simulation, index = create_mature_fleet()
    host = simulation.hosts[index]
    set_job_rounds(simulation, index, 0.2)
    for round_number, phase in zip(range(MATURE_ROUND + 2, 90, 4), [0.1] * 3 + [0.9] * 3, strict=False):
        simulation.run_until(round_number - 0.005)
        host.kill_process()
        simulation.run_until(round_number + phase)
        host.start_process()
        run_round(simulation, round_number)
        assert list_unequal_rounds(simulation, 2) == []
        assert host.node._committed_result


@pytest.mark.parametrize("outage_rounds", [0, 4], ids=["linked", "cut_off"])
def test_holder_that_boots_with_a_fast_clock_activates_nothing_early(outage_rounds):
    """The holder that is cut off commits future round numbers, so it later skips some rounds."""
    simulation, index = create_mature_fleet()
    host = simulation.hosts[index]
    host.kill_process()
    host.clock_offset_seconds = 3600
    host.start_process()
    if outage_rounds:
        isolate_holder(simulation, index)
        run_round(simulation, MATURE_ROUND + outage_rounds)
        statuses = get_encoder_statuses(simulation)
        assert host.node._committed_result
        assert statuses[index].entry_index <= statuses[1].entry_index
        simulation.blocked_links.clear()
        run_round(simulation, MATURE_ROUND + outage_rounds + 2)
    assert list_unequal_rounds(simulation, 2 * MAX_DELAY_ROUNDS) == []
    assert host.node._committed_result


def test_log_without_a_delay_does_not_advance_the_switch_of_another_log():
    """The lidar's log has one holder, so its entries have no delay."""
    simulation = create_line(["camera", "camera", "camera+lidar"])
    for time in np.arange(MATURE_ROUND + 1, MATURE_ROUND + 5, 0.1):
        simulation.run_until(time)
        assert count_copies(simulation) == 1
    lidar_status = get_encoder_statuses(simulation, "lidar")[2]
    assert lidar_status.entry_index == lidar_status.trained_index


def test_holders_switch_together_and_report_the_entry_that_they_serve():
    simulation, index = create_mature_fleet()
    set_job_rounds(simulation, index, 0.5)
    weights_by_hash = {}
    for time in np.arange(MATURE_ROUND + 1, MATURE_ROUND + 10, 0.1):
        simulation.run_until(time)
        assert count_copies(simulation) == 1
        status, weights = get_encoder_statuses(simulation)[index], get_log_weights(simulation.hosts[index])
        assert np.array_equal(weights_by_hash.setdefault(status.entry_hash, weights), weights)
        assert status.trained_index >= status.entry_index + MIN_DELAY_ROUNDS - 1
    assert len(weights_by_hash) > 3


@pytest.mark.parametrize("job_rounds", [0.95, 1.4, 2.2, 3])
def test_holder_whose_jobs_take_up_to_three_rounds_serves_the_same_weights(job_rounds):
    simulation, index = create_mature_fleet(round_number=MATURE_ROUND - 10)
    set_job_rounds(simulation, index, job_rounds)
    run_round(simulation, MATURE_ROUND + 2)
    assert list_unequal_rounds(simulation, 15) == []


def test_dead_holder_does_not_stop_the_served_weights():
    simulation, index = create_mature_fleet()
    simulation.hosts[index].kill_process()
    copies = set()
    for offset in range(0, 8 * PERIOD_ROUNDS, PERIOD_ROUNDS):
        run_round(simulation, MATURE_ROUND + offset)
        copies.add(get_log_weights(simulation.hosts[1]).tobytes())
    assert len(copies) == 8


def test_withdrawal_of_samples_ends_the_wait_for_the_other_holders():
    simulation, index = create_mature_fleet()
    activation_round = MATURE_ROUND + 1
    simulation.run_until(activation_round + 0.4)
    assert {host.get_status().round for host in simulation.hosts.values()} == {MATURE_ROUND}
    batch = simulation.deployment.samples.render_validation_samples(index, 0, 8)
    simulation.hosts[index].send_request(lambda node: node.add_samples(dataclasses.replace(batch, is_replacement=True)))
    simulation.run_until(activation_round + 0.5)
    assert simulation.hosts[index].get_status().round == activation_round


def test_holder_without_pending_steps_keeps_one_replica(monkeypatch):
    simulation, index = create_mature_fleet()
    weights = get_relay(simulation, index)._participant._weights
    assert weights.served.replay.replica is not weights.trained.replica
    monkeypatch.setattr(Contributor, "is_idle", lambda *_: True)
    run_round(simulation, MATURE_ROUND + 2 * MAX_DELAY_ROUNDS)
    assert weights.served.pending_entries
    assert weights.served.replay.replica is weights.trained.replica


def test_revert_takes_effect_at_once_at_every_holder():
    simulation, index = create_mature_fleet()
    order = create_order(simulation, index)
    simulation.hosts[index].node.log_engine.add_revert_order(order)
    assert list_unequal_rounds(simulation, 4) == []
    chain = get_relay(simulation, index)._participant._weights.trained_chain
    assert chain.base.fields.checks.restored_index == order.entry_id[2]
    assert {status.entry_hash for status in get_encoder_statuses(simulation).values()} == {chain.base.hash.hex()}


def test_transient_fault_in_the_replay_of_the_served_entry_is_repaired(monkeypatch):
    simulation, index = create_mature_fleet()
    weights = get_relay(simulation, index)._participant._weights
    compute_served_state, expand_factor, errors = weights.compute_served_state, outer.expand_factor, [0.1]

    def expand_wrongly_once(*arguments):
        return expand_factor(*arguments) + np.float32(errors.pop() if errors else 0)

    def compute_with_fault(*arguments):
        with monkeypatch.context() as context:
            context.setattr(outer, "expand_factor", expand_wrongly_once)
            return compute_served_state(*arguments)

    weights.compute_served_state = compute_with_fault
    assert list_unequal_rounds(simulation, 2 * PERIOD_ROUNDS) == []
    assert not errors
