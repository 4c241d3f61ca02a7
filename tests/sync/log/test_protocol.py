import dataclasses

import pytest

from sheafmesh.node.definition import get_layouts
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from sheafmesh.sync.log import chain
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryFields
from sheafmesh.sync.log.order import BranchOrder
from sheafmesh.sync.outer import Replica
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import (
    UNLIMITED_SAMPLE_COUNT,
    count_events,
    count_served_encoders,
    create_line,
    cut_link,
    get_encoder_statuses,
    is_agreed,
    run_round,
)


def test_every_holder_counts_once_in_each_entry(contributor_counts):
    simulation = create_line(["camera"] * 6, sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 12)
    assert contributor_counts[-4:] == [6] * 4
    assert is_agreed(simulation)


def test_holders_agree_across_nodes_without_the_sensor():
    simulation = create_line(["camera", *["radar"] * 12, "camera"])
    run_round(simulation, 10)
    assert is_agreed(simulation)
    assert get_encoder_statuses(simulation)[0].trained_index >= 8


def test_neighbour_replaces_a_dead_sequencer_within_two_rounds():
    simulation = create_line(["camera"] * 5, "geometric")
    run_round(simulation, 8)
    before = get_encoder_statuses(simulation)[0]
    next(host for host in simulation.hosts.values() if host.id == before.sequencer).kill_process()
    run_round(simulation, 10)
    assert is_agreed(simulation)
    for status in get_encoder_statuses(simulation).values():
        assert status.sequencer != before.sequencer
        assert status.trained_index == before.trained_index + 2


@pytest.mark.parametrize("partition_rounds", [8, 70])
@pytest.mark.parametrize(("cut_index", "rich_index"), [(1, 6), (4, 0)])
def test_richer_side_keeps_its_branch_after_a_heal(partition_rounds, cut_index, rich_index):
    simulation = create_line(["camera"] * 7)
    run_round(simulation, 6)
    cut_link(simulation, cut_index, cut_index + 1)
    run_round(simulation, 6 + partition_rounds + 8)
    assert len({status.sequencer for status in get_encoder_statuses(simulation).values()}) == 2
    switch_count = simulation.hosts[rich_index].get_status().counters.get("branch_switches", 0)
    simulation.blocked_links.clear()
    run_round(simulation, 6 + partition_rounds + 16)
    assert is_agreed(simulation)
    assert count_served_encoders(simulation) == 1
    assert simulation.hosts[rich_index].get_status().counters.get("branch_switches", 0) == switch_count


def test_short_outage_far_from_the_sequencer_causes_no_election():
    simulation = create_line(["camera"] * 9)
    run_round(simulation, 10)
    end_index = max((0, 8), key=lambda index: get_encoder_statuses(simulation)[index].depth)
    election_count = count_events(simulation, "elections")
    cut_link(simulation, end_index, 1 if end_index == 0 else 7)
    run_round(simulation, 13)
    assert not get_encoder_statuses(simulation)[end_index].is_in_sync
    simulation.blocked_links.clear()
    run_round(simulation, 16)
    assert count_events(simulation, "elections") == election_count
    assert is_agreed(simulation)


def test_wiped_node_fetches_a_snapshot_through_relays_and_says_that_it_is_behind():
    simulation = create_line(
        ["camera", "camera", "camera", "radar", "radar", "radar", "camera"], parameter_count=24_000
    )
    run_round(simulation, 25)
    simulation.hosts[6].replace_disk()
    simulation.hosts[6].start_process()
    run_round(simulation, 26)
    assert simulation.hosts[6].get_status().is_catching_up
    run_round(simulation, 34)
    assert is_agreed(simulation)


def test_replica_that_drifts_is_detected_and_repaired(monkeypatch):
    simulation = create_line(["camera"] * 4, sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 8)
    apply_entry, calls = chain.apply_entry, []

    def corrupt_third_result(*arguments) -> Replica:
        calls.append(apply_entry(*arguments))
        return dataclasses.replace(calls[-1], weights=calls[-1].weights + 0.01) if len(calls) == 3 else calls[-1]

    monkeypatch.setattr(chain, "apply_entry", corrupt_third_result)
    run_round(simulation, 24)
    assert count_events(simulation, "replica_drifts") > 0
    assert is_agreed(simulation)


def test_hub_that_cannot_serve_every_leaf_makes_entries_shrink():
    simulation = create_line(
        ["camera+lidar+radar+position"] * 9, "star", parameter_count=24_000, sample_count=UNLIMITED_SAMPLE_COUNT
    )
    run_round(simulation, 40)
    for sensor in ("camera", "lidar", "radar", "position"):
        statuses = get_encoder_statuses(simulation, sensor).values()
        assert min(status.trained_index for status in statuses) >= max(status.trained_index for status in statuses) - 3
        assert len({status.sequencer for status in statuses}) == 1


def test_holders_that_boot_long_before_the_epoch_do_not_all_run_for_election():
    simulation = create_line(["camera"] * 30, "geometric")
    simulation.run_until(-1.4)
    for host in simulation.hosts.values():
        host.kill_process()
        host.clock_offset_seconds = -40
        host.start_process()
    simulation.run_until(8.99)
    assert count_events(simulation, "elections") <= 10
    assert is_agreed(simulation)


def test_node_whose_links_are_all_down_is_not_in_sync_on_its_own_branch():
    simulation = create_line(["camera"] * 3)
    run_round(simulation, 5)
    cut_link(simulation, 0, 1)
    run_round(simulation, 15)
    status = get_encoder_statuses(simulation)[0]
    assert (status.sequencer, status.is_in_sync) == (simulation.hosts[0].id, False)


def test_node_behind_a_flapping_link_stops_forking():
    simulation = create_line(["camera"] * 9)
    run_round(simulation, 10)
    end_index = max((0, 8), key=lambda index: get_encoder_statuses(simulation)[index].depth)
    election_counts = [count_events(simulation, "elections")]
    for start_round in (10, 22, 34):
        cut_link(simulation, end_index, 1 if end_index == 0 else 7)
        run_round(simulation, start_round + 8)
        simulation.blocked_links.clear()
        run_round(simulation, start_round + 12)
        election_counts.append(count_events(simulation, "elections"))
    assert election_counts[1:] == [election_counts[0] + 1] * 3
    assert is_agreed(simulation)


def test_updates_from_before_the_first_entry_count_in_the_second(contributor_counts):
    simulation = create_line(["camera"] * 4)
    run_round(simulation, 1)
    assert contributor_counts[-1] == 4
    assert get_encoder_statuses(simulation)[0].trained_index == 2


def test_oldest_new_log_wins_and_an_established_one_wins_by_weight():
    def get_order(origin, support):
        return BranchOrder().compute_key(Entry.create(EntryFields(origin=origin, support=support)).summary)

    assert (
        get_order(GENESIS.fields.origin, 0)
        < get_order(900, 500)
        < get_order(100, 5)
        < get_order(0, 5)
        < get_order(0, 500)
    )


def test_node_whose_peers_are_removed_continues_its_log_out_of_sync():
    simulation = create_line(["camera"] * 2)
    run_round(simulation, 5)
    cut_link(simulation, 0, 1)
    simulation.hosts[0].node.set_peers([], simulation.time * simulation.deployment.scenario.round_seconds)
    run_round(simulation, 15)
    statuses = get_encoder_statuses(simulation)
    assert [status.is_in_sync for status in statuses.values()] == [False, False]
    assert statuses[0].sequencer == simulation.hosts[0].id
    assert simulation.hosts[0].node._engine.get_status()["camera"].is_in_sync


def test_lost_announcement_on_a_line_is_repaired_before_the_next_hello():
    simulation = create_line(["camera", "radar", "camera"], sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 12)
    sequencer_index, other_index = sorted((0, 2), key=lambda index: get_encoder_statuses(simulation)[index].depth)
    simulation.blocked_links.add((sequencer_index, 1))
    simulation.run_until(13.01)
    simulation.blocked_links.clear()
    simulation.run_until(13.4)
    statuses = get_encoder_statuses(simulation)
    assert statuses[other_index].trained_index == statuses[sequencer_index].trained_index


def test_node_with_several_peers_polls_for_a_late_entry():
    simulation = create_line(["radar", "camera", "camera", "radar"], sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 12)
    cut_link(simulation, 1, 2)
    simulation.run_until(13.01)
    simulation.blocked_links.clear()
    simulation.run_until(13.25)
    assert len({status.trained_index for status in get_encoder_statuses(simulation).values()}) == 1


def test_holder_that_missed_one_entry_serves_the_next_in_its_round():
    simulation = create_line(["camera", "camera"], sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 12)
    cut_link(simulation, 0, 1)
    run_round(simulation, 13)
    simulation.blocked_links.clear()
    run_round(simulation, 14)
    assert len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation).values()}) == 1


def test_holder_with_the_most_labels_starts_the_log():
    groups = [
        {"name": name, "node_count": node_count, "sensor_sets": ["camera"], "sample_count_range": [label_count] * 2}
        for name, node_count, label_count in (("poor", 12, 30), ("rich", 1, 1000))
    ]
    simulation = create_simulation(group=groups)
    run_round(simulation, 2)
    assert {status.sequencer for status in get_encoder_statuses(simulation).values()} == {"rich-0"}


def test_hub_with_spare_budget_serves_all_its_leaves_early_in_the_round():
    simulation = create_line(["camera"] * 8, "star", sample_count=UNLIMITED_SAMPLE_COUNT)
    for round_number in range(12, 18):
        simulation.run_until(round_number + 0.25)
        heads = {host.node._engine._holders["camera"]._state.position.head.hash for host in simulation.hosts.values()}
        assert len(heads) == 1


@pytest.mark.parametrize("far_sensors", [["camera"], ["radar", "camera", "camera"]])
def test_side_that_cannot_send_elects_within_the_bound_although_it_gets_pushes(far_sensors):
    simulation = create_line(["camera"] * 5 + far_sensors, sample_count=UNLIMITED_SAMPLE_COUNT)
    far_indices = range(5, 5 + len(far_sensors))
    run_round(simulation, 10)
    # An outage gives the far side its longest timeout and a standing request.
    cut_link(simulation, 4, 5)
    run_round(simulation, 13)
    simulation.blocked_links.clear()
    run_round(simulation, 17)
    simulation.blocked_links.add((5, 4))
    run_round(simulation, 22)
    assert len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation).values()}) == 1
    fleet = simulation.deployment.fleet
    simulation.run_until(18 + compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), len(simulation.hosts)))
    statuses = [status for index, status in get_encoder_statuses(simulation).items() if index in far_indices]
    assert len({status.sequencer for status in statuses}) == 1
    assert statuses[0].sequencer in {simulation.hosts[index].id for index in far_indices}
