"""A node with an empty or outdated disk answers only after it has caught up with the peers that it can reach."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.selection import Source
from sheafmesh.node import checkpoint
from sheafmesh.node.readiness import READINESS
from sheafmesh.storage.types import Commit
from tests.sync.log.support import UNLIMITED_SAMPLE_COUNT, block_downloads, create_line, cut_link

STEP_ROUNDS = 0.05
HOUR_SECONDS = 3600
TIMEOUT_ROUNDS = READINESS.timeout_rounds


def get_entry_index(host):
    return host.get_status().encoders["radar"].trained_index


def list_served_models(simulation, host, end_time):
    """Run until `end_time`, and return the host's served model after each step."""
    models = []
    while simulation.time < end_time:
        simulation.run_until(simulation.time + STEP_ROUNDS)
        models.append(host.node.served)
    return models


def wait_until_ready(simulation, hosts, timeout_rounds):
    """Return the entry index with which each of `hosts` became ready."""
    deadline, indices = simulation.time + timeout_rounds, {}
    while len(indices) < len(hosts):
        assert simulation.time < deadline
        simulation.run_until(simulation.time + STEP_ROUNDS)
        for host in hosts:
            if host.node.served:
                indices.setdefault(host.index, get_entry_index(host))
    return list(indices.values())


def wipe_hosts(simulation, indices):
    hosts = [simulation.hosts[index] for index in indices]
    for host in hosts:
        host.replace_disk()
        host.start_process()
    return hosts


@pytest.mark.parametrize("is_wiped", [True, False], ids=["empty disks", "old disks"])
@pytest.mark.parametrize("sensor_sets", [["radar"] * 2, ["radar"] * 5, ["radar", "camera", "camera", "radar"]])
def test_nodes_on_replaced_disks_become_ready_at_the_head_of_the_log(sensor_sets, is_wiped):
    simulation = create_line(sensor_sets)
    simulation.run_until(4)
    images = {index: host.store.copy_image() for index, host in simulation.hosts.items()}
    simulation.run_until(20)
    first, *others = simulation.hosts.values()
    entry_index = get_entry_index(first)
    for host in others:
        host.replace_disk(None if is_wiped else images[host.index])
        host.start_process()
    assert others[-1].get_status().is_catching_up
    holders = [host for host in others if "radar" in host.config.sensors]
    assert min(wait_until_ready(simulation, holders, 13)) >= entry_index
    assert all(host.node.served.is_in_sync for host in holders)


def test_wiped_node_commits_one_round_on_the_fetched_encoder_before_it_serves():
    simulation = create_line(["radar"] * 2)
    simulation.run_until(20.99)
    transmit_datagram = block_downloads(simulation)
    (host,) = wipe_hosts(simulation, [1])
    simulation.run_until(25.99)
    simulation.links.transmit_datagram = transmit_datagram
    while get_entry_index(host) < 20:
        assert simulation.time < 35
        simulation.run_until(simulation.time + 1)

    assert host.node.served is None
    wait_until_ready(simulation, [host], 1)


def test_outdated_node_that_cannot_finish_its_catch_up_serves_its_own_encoders_at_the_bound():
    simulation = create_line(["radar"] * 2)
    simulation.run_until(10)
    host = simulation.hosts[1]
    host.kill_process()
    simulation.run_until(30)
    block_downloads(simulation)
    host.start_process()
    assert not any(list_served_models(simulation, host, 32 + TIMEOUT_ROUNDS))
    wait_until_ready(simulation, [host], 5)


def test_node_keeps_waiting_while_its_neighbour_cannot_finish_its_catch_up():
    simulation = create_line(["radar"] * 3)
    simulation.run_until(20)
    transmit_datagram = block_downloads(simulation)
    hosts = wipe_hosts(simulation, [1, 2])
    assert not any(list_served_models(simulation, hosts[1], 40))
    simulation.links.transmit_datagram = transmit_datagram
    assert min(wait_until_ready(simulation, hosts, 13)) >= 20


@pytest.mark.parametrize("wiped_count", [1, 2, 4])
def test_wiped_nodes_behind_a_partition_serve_after_the_timeout_and_catch_up_after_the_heal(wiped_count):
    simulation = create_line(["radar"] * (1 + wiped_count))
    simulation.run_until(30)
    cut_link(simulation, 0, 1)
    hosts = wipe_hosts(simulation, range(1, 1 + wiped_count))
    last = hosts[-1]
    assert not any(list_served_models(simulation, last, 30 + TIMEOUT_ROUNDS - 0.1))
    wait_until_ready(simulation, hosts, 1.2)
    assert all(served and not served.is_in_sync for served in list_served_models(simulation, last, 42))
    last.restart_process()
    simulation.run_until(44)
    assert all(served and not served.is_in_sync for served in list_served_models(simulation, last, 50))
    simulation.blocked_links = set()
    simulation.run_until(51.9)
    while not (last.node.served and last.node.served.is_in_sync):
        assert simulation.time < 63
        assert last.node.served is None or get_entry_index(last) >= 40
        simulation.run_until(simulation.time + STEP_ROUNDS)


@pytest.mark.parametrize("downtime_rounds", [1, 3])
def test_wiped_sequencer_waits_for_a_holder_that_has_not_elected_another(downtime_rounds):
    simulation = create_line(["radar", "radar", "camera", "radar"])
    simulation.run_until(16)
    simulation.hosts[2].restart_process()  # The relay's cache then lacks the log's first entries.
    simulation.run_until(22)
    assert simulation.hosts[3].get_status().encoders["radar"].sequencer == simulation.hosts[1].id
    entry_index = get_entry_index(simulation.hosts[3])
    for index in (0, 1):
        simulation.hosts[index].kill_process()
    simulation.run_until(22 + downtime_rounds)
    assert min(wait_until_ready(simulation, wipe_hosts(simulation, [0, 1]), 13)) >= entry_index


def test_wiped_holder_is_not_in_sync_with_a_neighbour_that_lacks_its_sensor():
    simulation = create_line(["radar", "camera", "radar"])
    simulation.run_until(10)
    simulation.hosts[1].restart_process()  # Otherwise its cache would restore the whole log.
    simulation.run_until(20)
    simulation.hosts[0].kill_process()
    (host,) = wipe_hosts(simulation, [2])
    served_models = list(filter(None, list_served_models(simulation, host, 45)))
    assert served_models
    assert not any(served.is_in_sync for served in served_models)


def test_wiped_node_does_not_wait_for_a_holder_behind_a_one_way_link():
    simulation = create_line(["radar", "camera", "radar"])
    simulation.run_until(20)
    simulation.blocked_links = {(1, 0)}
    simulation.run_until(30)
    simulation.hosts[1].restart_process()  # Otherwise its cache would restore the whole log.
    (host,) = wipe_hosts(simulation, [2])
    wait_until_ready(simulation, [host], TIMEOUT_ROUNDS + 1.2)
    assert not any(served.is_in_sync for served in list_served_models(simulation, host, 55))


def test_wiped_node_does_not_wait_for_verified_holders_that_its_relay_only_hears():
    simulation = create_line(["radar", "radar", "camera", "radar"])
    simulation.run_until(10)
    simulation.hosts[2].restart_process()  # Its cache then lacks the log's first entries.
    simulation.run_until(20)
    simulation.blocked_links = {(2, 1)}
    simulation.run_until(30)
    (host,) = wipe_hosts(simulation, [3])
    wait_until_ready(simulation, [host], TIMEOUT_ROUNDS + 2.2)
    assert not any(served.is_in_sync for served in list_served_models(simulation, host, 48))


def test_wiped_node_follows_a_holder_that_hears_a_greater_branch_over_a_one_way_link():
    simulation = create_line(["position"] * 4)
    simulation.run_until(2)
    simulation.hosts[3].kill_process()
    simulation.blocked_links = {(2, 1)}
    simulation.run_until(14)
    (host,) = wipe_hosts(simulation, [3])
    entry_index = simulation.hosts[2].get_status().encoders["position"].trained_index
    assert list_served_models(simulation, host, 14 + TIMEOUT_ROUNDS + 1.2)[-1]
    assert host.get_status().encoders["position"].trained_index >= entry_index


def test_wiped_pair_stops_serving_as_soon_as_a_holder_returns_from_a_long_outage():
    simulation = create_line(["radar"] * 3)
    simulation.run_until(30)
    simulation.hosts[0].kill_process()
    hosts = wipe_hosts(simulation, [1, 2])
    simulation.run_until(45)
    assert all(host.node.served for host in hosts)
    simulation.hosts[0].start_process()
    simulation.run_until(46.3)
    assert not any(host.node.served for host in hosts)
    assert min(wait_until_ready(simulation, hosts, 13)) >= 30


def test_restart_during_a_catch_up_does_not_make_the_disk_current():
    simulation = create_line(["radar"] * 3)
    simulation.run_until(20)
    cut_link(simulation, 0, 1)
    _, host = wipe_hosts(simulation, [1, 2])
    simulation.run_until(23)
    assert host.get_status().round == 22
    host.kill_process()
    host.start_process()
    assert not any(list_served_models(simulation, host, 26))


@pytest.mark.parametrize("has_record", [True, False], ids=["present release", "checkpoint without the record"])
def test_plain_restart_answers_within_a_round_without_hearing_a_peer(has_record):
    simulation = create_line(["radar"] * 2)
    simulation.run_until(10.5)
    host = simulation.hosts[1]
    cut_link(simulation, 0, 1)
    host.kill_process()
    if not has_record:
        host.store.write_commit(Commit(10, {checkpoint.READINESS_RECORD: None}, ()))
    simulation.run_until(12.5)
    host.start_process()
    wait_until_ready(simulation, [host], 0.2)


@pytest.mark.parametrize("is_wiped", [True, False], ids=["new fleet", "power cut"])
def test_fleet_that_starts_together_is_in_sync_before_the_timeout(is_wiped):
    simulation = create_line(["radar"] * 4)
    simulation.run_until(10)
    hosts = list(simulation.hosts.values())
    for host in hosts:
        host.replace_disk() if is_wiped else host.kill_process()
    simulation.run_until(100)
    for host in hosts:
        host.start_process()
    wait_until_ready(simulation, hosts, 4.2 if is_wiped else 3)
    simulation.run_until(104.2)
    assert all(host.node.served.is_in_sync for host in hosts)


def test_fleet_that_restarts_without_one_node_is_in_sync_after_the_timeout():
    simulation = create_line(["radar"] * 3)
    simulation.run_until(10)
    for host in simulation.hosts.values():
        host.kill_process()
    simulation.run_until(100)
    hosts = [simulation.hosts[0], simulation.hosts[1]]
    for host in hosts:
        host.start_process()
    wait_until_ready(simulation, hosts, 3)
    models = list_served_models(simulation, hosts[0], 100 + TIMEOUT_ROUNDS - 0.1)
    assert all(model and not model.is_in_sync for model in models)
    assert all(list_served_models(simulation, hosts[1], 100 + TIMEOUT_ROUNDS + 1.2))
    assert all(host.node.served.is_in_sync for host in hosts)


def test_node_that_was_down_before_a_blackout_fetches_the_later_entries_before_it_serves():
    simulation = create_line(["radar"] * 3)
    first, second, absent = simulation.hosts.values()
    simulation.run_until(6)
    absent.kill_process()
    simulation.run_until(25)
    entry_index = get_entry_index(second)
    for host in (first, second):
        host.kill_process()
    simulation.run_until(100)
    for host in (second, absent):
        host.start_process()
    assert wait_until_ready(simulation, [absent], TIMEOUT_ROUNDS + 3)[0] >= entry_index


@pytest.mark.parametrize("phase", [0.0, 0.3, 0.55, 0.7])
@pytest.mark.parametrize("clock_offset_seconds", [-1.7e9, -180, HOUR_SECONDS])
def test_wiped_node_with_a_wrong_clock_reports_only_its_neighbours_round(clock_offset_seconds, phase):
    simulation = create_line(["radar"] * 2)
    simulation.run_until(20 + phase)
    simulation.hosts[1].clock_offset_seconds = clock_offset_seconds
    last_index = max(map(get_entry_index, simulation.hosts.values()))
    (host,) = wipe_hosts(simulation, [1])
    while host.node.served is None:
        assert simulation.time < 30
        assert host.get_status().round in (None, int(simulation.time) - 1, int(simulation.time))
        simulation.run_until(simulation.time + STEP_ROUNDS)
    assert get_entry_index(host) >= last_index >= 19


@pytest.mark.parametrize(("cut_rounds", "is_interrupted"), [(2, True), (8, False)])
def test_disk_that_is_restored_with_its_clock_is_found_to_be_outdated_until_the_timeout(cut_rounds, is_interrupted):
    simulation = create_line(["radar"] * 2)
    simulation.run_until(4.5)
    host = simulation.hosts[1]
    image, external_record = host.store.copy_image(), host.external_record
    simulation.run_until(25)
    cut_link(simulation, 0, 1)
    host.replace_disk(image)
    host.external_record = external_record  # The whole machine is restored.
    host.clock_offset_seconds = -20 * simulation.deployment.fleet.round_seconds
    host.start_process()
    simulation.run_until(25 + cut_rounds)
    simulation.blocked_links = set()
    served_models = list_served_models(simulation, host, 46)
    assert served_models[0]
    assert (None in served_models) == is_interrupted
    # The answer's own flag stays false while the disk's lost branch has a weight, which has no time limit.
    assert host.get_status().encoders["radar"].is_in_sync
    assert get_entry_index(host) >= get_entry_index(simulation.hosts[0]) - 1
    assert served_models[-1].round == 46 and Source.SHARED in served_models[-1].sources
    assert served_models[-1].is_in_sync == (served_models[-1].sources == (Source.SHARED,))


def test_isolated_empty_node_with_a_clock_long_before_the_epoch_answers_after_the_timeout():
    simulation = create_line(["radar"] * 2)
    simulation.run_until(12)
    cut_link(simulation, 0, 1)
    simulation.hosts[1].clock_offset_seconds = -HOUR_SECONDS
    (host,) = wipe_hosts(simulation, [1])
    wait_until_ready(simulation, [host], TIMEOUT_ROUNDS + 0.2)
    assert not host.node.served.is_in_sync
    simulation.blocked_links = set()
    simulation.run_until(30.99)
    assert (host.node.served.round, host.node.served.is_in_sync) == (30, True)


def test_samples_that_arrive_during_the_first_job_are_fitted_before_the_node_is_ready():
    simulation = create_line(["radar"] * 2)
    simulation.run_until(5.5)
    host = simulation.hosts[1]
    host.kill_process()
    simulation.run_until(6.5)
    host.start_process()
    host.node.add_samples(simulation.deployment.samples.render_validation_samples(1, 0, 300))
    wait_until_ready(simulation, [host], 0.2)
    counters = host.get_status().counters
    assert (host.node.served.round, counters["trained_rounds"], counters["commits"]) == (6, 2, 1)


def test_wiped_node_commits_every_round_while_its_samples_are_supplied_again():
    simulation = create_line(["radar"] * 2)
    simulation.run_until(20.5)
    (host,) = wipe_hosts(simulation, [1])
    batch, sample_counts = simulation.deployment.samples.render_validation_samples(1, 0, 1), [UNLIMITED_SAMPLE_COUNT]
    run_round = host.node._learner.run_round

    def supply_samples_during_job(job):
        if simulation.time < 27:
            sample_counts.append(2 * sample_counts[-1])
            host.node.add_samples(batch, sample_counts[-1])
        return run_round(job)

    host.node._learner.run_round = supply_samples_during_job
    for round_number in range(23, 27):
        simulation.run_until(round_number + 0.99)
        assert (host.get_status().round, host.node.served) == (round_number, None)
    wait_until_ready(simulation, [host], 1)


def discover_links(simulation, index, **fields):
    """Restart a node with its neighbours as candidates, and with the configuration `fields`."""
    deployment, host = simulation.deployment, simulation.hosts[index]
    build_config = deployment.build_node_config

    def build_changed_config(node_index, *arguments):
        config = build_config(node_index, *arguments)
        return (
            replace(config, **({"peers": (), "candidates": config.peers} | fields)) if node_index == index else config
        )

    deployment.build_node_config = build_changed_config
    host.kill_process()
    host.start_process()


def test_wiped_nodes_that_reach_only_each_other_as_candidates_are_not_in_sync():
    simulation = create_line(["radar"] * 4)
    for index in (2, 3):
        discover_links(simulation, index)
    simulation.run_until(20)
    simulation.hosts[1].kill_process()

    hosts = wipe_hosts(simulation, (2, 3))
    models = list_served_models(simulation, hosts[1], 40)
    assert models[-1] is not None
    assert not any(model and model.is_in_sync for model in [*models, hosts[0].node.served])

    simulation.hosts[1].start_process()
    simulation.run_until(60)
    assert all(host.node.served.is_in_sync for host in hosts)


def test_wiped_node_that_expects_guests_catches_up_with_them():
    simulation = create_line(["radar"] * 2)
    discover_links(simulation, 0)
    discover_links(simulation, 1, candidates=(), max_guest_links=4)
    simulation.run_until(25)
    entry_index = get_entry_index(simulation.hosts[0])

    assert wait_until_ready(simulation, wipe_hosts(simulation, [1]), 13)[0] >= entry_index
