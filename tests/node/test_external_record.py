"""The external record keeps round numbers over a lost data directory, and tells an intact disk from an old copy."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.node.external_record import CommitHistory, HostTime
from sheafmesh.node.ledger import MARKS_RECORD, select_marks
from sheafmesh.sync.log import chain
from sheafmesh.testbed.simulator.host import CrashPoint
from tests.node.test_readiness import HOUR_SECONDS, TIMEOUT_ROUNDS, list_served_models, wait_until_ready
from tests.sync.log.support import block_downloads, create_line, cut_link


def stop_second_node(downtime_rounds):
    """Return a pair, its second host after a stop, and a copy of that host's disk from 6 rounds before the stop."""
    simulation = create_line(["radar"] * 2)
    host = simulation.hosts[1]
    simulation.run_until(4.8)
    image = host.store.copy_image()
    simulation.run_until(10.8)
    assert host.node.served.round == 10
    host.kill_process()
    cut_link(simulation, 0, 1)
    simulation.run_until(10.8 + downtime_rounds)
    return simulation, host, image


@pytest.mark.parametrize("is_wiped", [True, False], ids=["wiped", "restored"])
@pytest.mark.parametrize("clock_offset_seconds", [-HOUR_SECONDS, -75])
def test_round_does_not_decrease_after_a_lost_disk_and_a_slow_clock(is_wiped, clock_offset_seconds):
    simulation, host, image = stop_second_node(1)
    host.replace_disk(None if is_wiped else image)
    host.clock_offset_seconds = clock_offset_seconds
    host.start_process()
    assert min(served.round for served in list_served_models(simulation, host, 20) if served) > 10


def test_node_that_is_restored_within_a_round_does_not_reuse_its_number():
    simulation = create_line(["radar"])
    host = simulation.hosts[0]
    simulation.run_until(4.8)
    image = host.store.copy_image()
    simulation.run_until(6.8)
    host.replace_disk(image)
    host.start_process()
    wait_until_ready(simulation, [host], 0.15)
    assert host.node.served.round == 7


def test_node_that_restarts_at_once_with_a_corrected_clock_is_ready_within_a_round():
    simulation = create_line(["radar"] * 2)
    host = simulation.hosts[1]
    simulation.run_until(5)
    host.clock_offset_seconds = -HOUR_SECONDS
    simulation.run_until(10.8)
    host.kill_process()
    host.clock_offset_seconds = 0
    host.start_process()
    assert any(list_served_models(simulation, host, 11.8))


@pytest.mark.parametrize("is_reboot", [False, True])
def test_node_that_was_down_catches_up_first_although_its_clock_was_set_back_by_as_much(is_reboot):
    simulation = create_line(["radar"] * 2)
    host = simulation.hosts[1]
    simulation.run_until(10.8)
    host.kill_process(loses_unsynced_writes=is_reboot)
    simulation.run_until(40.8)
    # After a reboot only the wall clock shows the downtime, so there it stays right.
    host.clock_offset_seconds = 0 if is_reboot else -30 * host.config.fleet.round_seconds
    host.start_process()
    assert not any(list_served_models(simulation, host, 41.7))


def rejoin_after_fast_commits():
    """Return a pair at round 30, and the last round that its second host committed alone with a fast clock."""
    simulation = create_line(["radar"] * 2)
    other, host = simulation.hosts[0], simulation.hosts[1]
    simulation.run_until(3)
    other.kill_process()
    host.clock_offset_seconds = HOUR_SECONDS
    host.restart_process()
    simulation.run_until(12)
    fast_round = host.node.served.round
    host.kill_process()
    host.clock_offset_seconds = 0
    host.start_process()
    other.start_process()
    simulation.run_until(30.9)
    return other, host, fast_round


def test_fork_loser_follows_the_winning_log_after_the_heal():
    other, host, _ = rejoin_after_fast_commits()
    loser, winner = (item.get_status().encoders["radar"] for item in (other, host))

    assert loser.is_in_sync and loser.entry_hash == winner.entry_hash
    assert other.node.served.is_in_sync == all(item.source == "shared" for item in other.node.served.earlier_models)


def test_round_that_a_lone_node_committed_with_a_fast_clock_does_not_spread():
    other, host, fast_round = rejoin_after_fast_commits()
    assert other.node.served.round == 30 < fast_round < host.node.served.round
    assert other.get_status().encoders["radar"].is_in_sync and host.node.served.is_in_sync
    assert other.node.served.sources[0] == "shared"  # It has lost a fork, and keeps its branch while that is better.


def test_intact_node_that_starts_cut_off_commits_and_answers_in_every_round():
    simulation, host, _ = stop_second_node(19.2)
    host.start_process()
    wait_until_ready(simulation, [host], 1.6)
    for round_number in range(31, 42):
        assert all(list_served_models(simulation, host, round_number + 0.9))
        assert (host.node.served.round, host.node.served.is_in_sync) == (round_number, False)


def test_restored_node_that_starts_cut_off_waits_for_the_timeout_even_after_another_restart():
    simulation, host, image = stop_second_node(19.2)
    host.replace_disk(image)
    host.start_process()
    simulation.run_until(33)
    host.kill_process()
    host.start_process()
    assert not any(list_served_models(simulation, host, 32.9 + TIMEOUT_ROUNDS))


def test_cut_off_node_catches_up_first_if_it_reaches_a_later_log_before_the_timeout():
    simulation, host, _ = stop_second_node(19.2)
    host.start_process()
    wait_until_ready(simulation, [host], 2)
    simulation.blocked_links = set()
    block_downloads(simulation)
    simulation.run_until(33)
    assert not any(list_served_models(simulation, host, 38))


@pytest.mark.parametrize("node_count", [1, 2])
def test_cut_off_nodes_keep_serving_if_they_reach_a_later_log_after_the_timeout(node_count):
    simulation = create_line(["radar"] * (1 + node_count))
    _, *hosts = simulation.hosts.values()
    simulation.run_until(4.8)
    for host in hosts:
        host.kill_process()
    cut_link(simulation, 0, 1)
    simulation.run_until(16.1)
    for host in hosts:
        host.start_process()
    simulation.run_until(16.1 + TIMEOUT_ROUNDS)
    simulation.blocked_links = set()
    assert all(list_served_models(simulation, hosts[0], 28))
    assert hosts[0].get_status().encoders["radar"].is_in_sync


def test_outdated_nodes_that_reach_the_fleet_only_through_each_other_catch_up_first():
    simulation = create_line(["radar"] * 5, sample_count=48)
    _, *hosts = simulation.hosts.values()
    simulation.run_until(4.8)
    for host in hosts:
        host.kill_process()
    simulation.run_until(30)
    entry_index = simulation.hosts[0].get_status().encoders["radar"].trained_index
    for host in hosts:
        host.start_process()
    assert min(wait_until_ready(simulation, hosts, 12)) >= entry_index


@pytest.mark.parametrize(("downtime_rounds", "is_current"), [(1, True), (30, False)])
def test_disk_age_is_known_while_mesh_time_leads_every_wall_clock(downtime_rounds, is_current):
    simulation = create_line(["radar"] * 3)
    hosts = [simulation.hosts[1], simulation.hosts[2]]
    simulation.run_until(5)
    for host in hosts:
        host.clock_offset_seconds = -HOUR_SECONDS
    simulation.run_until(10.8)
    for host in hosts:
        host.kill_process()
    cut_link(simulation, 0, 1)
    simulation.run_until(10.8 + downtime_rounds)
    for host in hosts:
        host.start_process()
    simulation.run_until(simulation.time + 0.2)
    assert {served is not None for served in list_served_models(simulation, hosts[1], simulation.time + 5)} == {
        is_current
    }


@pytest.mark.parametrize("change", [{"round_seconds": 20}, {"epoch_unix_seconds": 50}])
def test_marks_of_another_time_base_are_dropped(change):
    _, host, _ = stop_second_node(0)
    records = host.store.load_checkpoint().records
    assert select_marks(host.config.fleet, records) == records[MARKS_RECORD]
    assert select_marks(replace(host.config.fleet, **change), records) is None


def restart_with_new_encoder(simulation, host):
    deployment = simulation.deployment
    deployment.fleet = replace(deployment.fleet, seed=deployment.fleet.seed + 1)
    host.start_process()


def test_restart_into_a_rollout_trains_during_its_first_round():
    simulation, host, _ = stop_second_node(1.25)
    simulation.timing = Mock(draw_job_times=lambda time, _: (time, time + 1.5), draw_commit_time=lambda time, _: time)
    restart_with_new_encoder(simulation, host)
    simulation.run_until(13.6)
    status = host.get_status()
    assert status.rollout
    assert (status.round, status.counters.get("commits")) == (13, 1)


def test_cut_off_node_in_a_rollout_answers_after_a_second_restart():
    simulation, host, _ = stop_second_node(19.2)
    restart_with_new_encoder(simulation, host)
    simulation.run_until(34.1)
    host.kill_process()
    host.start_process()
    wait_until_ready(simulation, [host], 1)


@pytest.mark.parametrize("job_rounds", [0.5, 1.5, 10])
def test_restarted_node_answers_within_a_round_whatever_its_first_job_takes(job_rounds):
    simulation, host, _ = stop_second_node(1.25)
    simulation.timing = Mock(
        draw_job_times=lambda time, _: (time, time + job_rounds), draw_commit_time=lambda time, _: time
    )
    host.start_process()
    wait_until_ready(simulation, [host], 1)


def test_stored_model_and_a_slow_first_job_share_one_replay_without_restore_points(monkeypatch):
    simulation, host, _ = stop_second_node(1.25)
    simulation.hosts[0].kill_process()
    simulation.timing = Mock(draw_job_times=lambda time, _: (time, time + 2), draw_commit_time=lambda time, _: time)
    monkeypatch.setattr(chain, "apply_entry", apply_entry := Mock(wraps=chain.apply_entry))
    monkeypatch.setattr(chain, "encode_snapshot", encode_snapshot := Mock(wraps=chain.encode_snapshot))

    host.start_process()
    wait_until_ready(simulation, [host], 0.5)
    simulation.run_until(simulation.time + 1.4)

    factors = [call.args[2] for call in apply_entry.call_args_list]
    assert len(factors) == len(set(factors)) > 3
    encode_snapshot.assert_not_called()


def restart_inside_commit(job_rounds, commit_rounds=0):
    simulation = create_line(["radar"] * 2)
    host = simulation.hosts[1]
    simulation.run_until(9.95)
    stored = host.node.served
    host.arm_crash(CrashPoint.BEFORE_WRITE)
    while host.crash_point:
        simulation.run_until(simulation.time + 0.01)
    host.kill_process()
    simulation.timing = Mock(
        draw_job_times=lambda time, _: (time, time + job_rounds), draw_commit_time=lambda time, _: time + commit_rounds
    )
    host.start_process()
    return simulation, host, stored


def test_node_that_was_killed_inside_a_commit_answers_within_a_round_despite_a_slow_job():
    simulation, host, stored = restart_inside_commit(job_rounds=3)
    for _ in range(2):
        wait_until_ready(simulation, [host], 1)
        served = host.node.served
        assert served.round == host.store.load_checkpoint().round > stored.round + 1
        assert np.array_equal(served.model.encoders["radar"], stored.model.encoders["radar"])
        assert all(np.array_equal(served.model.private[key], array) for key, array in stored.model.private.items())
        host.kill_process()
        host.start_process()


@pytest.mark.parametrize("is_disk_full", [False, True])
@pytest.mark.parametrize("job_rounds", [0.7, 0.9, 1.5])
def test_first_job_is_committed_if_it_ends_during_or_after_the_commit_of_the_stored_model(job_rounds, is_disk_full):
    simulation, host, _ = restart_inside_commit(job_rounds, commit_rounds=0.2)
    host.is_disk_full = is_disk_full
    simulation.run_until(simulation.time + 0.85)
    assert host.get_status().is_ready != is_disk_full
    host.is_disk_full = False
    simulation.run_until(20)
    status = host.get_status()
    assert status.is_ready
    assert status.counters["commits"] >= 2
    assert status.round_lead == 0


def test_delay_before_the_record_does_not_count_as_a_clock_that_was_set_back():
    simulation = create_line(["radar"] * 2)
    host = simulation.hosts[1]
    simulation.run_until(4.5)
    now = host.read_clock() + 5 * simulation.deployment.fleet.round_seconds
    record = host.node.create_external_record(1000.0, now)
    history = CommitHistory(host.config, host.store.load_checkpoint(), record, b"", 1001.0, HostTime("0", now + 1))
    assert history.is_disk_latest and history.first_unused_round == host.node.served.round + 1


REBOOT_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/restored-machine-reports-older-round.md"
)


@pytest.mark.parametrize("is_rebooted", [False, pytest.param(True, marks=REBOOT_XFAIL)])
def test_round_does_not_decrease_after_a_restore_of_the_whole_machine_and_its_clock(is_rebooted):
    simulation = create_line(["radar"] * 2)
    host = simulation.hosts[1]
    simulation.run_until(4.5)
    image, external_record = host.store.copy_image(), host.external_record
    simulation.run_until(25)
    last_round = host.node.served.round
    cut_link(simulation, 0, 1)
    host.replace_disk(image)
    host._power_loss_count -= not is_rebooted  # It is the host's boot id, and `replace_disk` has raised it.
    host.external_record = external_record
    host.clock_offset_seconds = -20 * simulation.deployment.fleet.round_seconds
    host.start_process()
    assert min(served.round for served in list_served_models(simulation, host, 33) if served) >= last_round
