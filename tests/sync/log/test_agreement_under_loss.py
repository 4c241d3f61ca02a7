from unittest.mock import Mock

import numpy as np
import pytest

from sheafmesh.mesh import outbox
from sheafmesh.model.predictor import encode_readings
from sheafmesh.storage.types import SampleSelection
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import Announcement, Chunk
from sheafmesh.testbed.record.probes import compute_disagreement, render_probes, summarize_outputs
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import (
    block_downloads,
    count_events,
    create_line,
    cut_link,
    find_sequencer_index,
    get_encoder_statuses,
    get_log_weights,
    get_relay,
    is_agreed,
    run_round,
)

BOUND_ROUND = 24


def create_healed_stream():
    """Return two holders with arriving labels, at the bound of a partition that has healed."""
    group = {"name": "n", "node_count": 2, "sensor_sets": ["camera"], "packet_loss": 0}
    group |= {"sample_count_range": [20, 20], "sample_rate_per_round": 5}
    simulation = create_simulation(group=[group])
    run_round(simulation, 3)
    cut_link(simulation, 0, 1)
    run_round(simulation, 5)
    simulation.blocked_links.clear()
    run_round(simulation, BOUND_ROUND)
    assert is_agreed(simulation)
    return simulation


def measure_disagreement(simulation):
    """Return the checker's value if each holder is a group."""
    (inputs,), fleet = render_probes(simulation.deployment, "camera"), simulation.deployment.fleet
    holders = (simulation.hosts[index] for index in get_encoder_statuses(simulation))
    outputs = (encode_readings(fleet, "camera", get_log_weights(host), inputs) for host in holders)
    return compute_disagreement([summarize_outputs(0, "", str(i), [item], 2) for i, item in enumerate(outputs)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each entry is served at once")
@pytest.mark.parametrize("outage_round_count", [1, 20], ids=["delayed_entry", "fork"])
def test_copies_that_have_agreed_stay_within_the_threshold_during_and_after_an_outage(outage_round_count):
    simulation, values = create_healed_stream(), []
    old_weights = get_log_weights(simulation.hosts[0])
    cut_link(simulation, 0, 1)
    for offset in range(1, outage_round_count + 11):
        run_round(simulation, BOUND_ROUND + offset)
        values.append(measure_disagreement(simulation))
        if offset == outage_round_count:
            simulation.blocked_links.clear()
    assert values[0] > 0
    assert max(values) < simulation.deployment.fleet.disagreement_threshold
    assert is_agreed(simulation)
    assert not np.array_equal(old_weights, get_log_weights(simulation.hosts[0]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each entry is served at once")
def test_copies_stay_within_the_threshold_while_one_holders_jobs_take_three_rounds():
    simulation, values = create_healed_stream(), []
    slow_rng = simulation.hosts[1 - find_sequencer_index(simulation)]._rng
    simulation.timing = Mock(
        draw_job_times=lambda time, rng: (time, time + (3 if rng is slow_rng else 0.05)),
        draw_commit_time=lambda time, _: time,
    )
    for offset in range(1, 13):
        run_round(simulation, BOUND_ROUND + offset)
        values.append(measure_disagreement(simulation))
    assert 0 < max(values) < simulation.deployment.fleet.disagreement_threshold


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each entry is served at once")
def test_holder_behind_links_that_fail_in_turn_is_awaited_in_a_later_outage():
    group = {"name": "n", "node_count": 4, "sensor_sets": ["camera", "radar", "radar", "camera"], "packet_loss": 0}
    group |= {"sample_count_range": [20, 20], "sample_rate_per_round": 5}
    simulation = create_simulation(group=[group], topologies={"main-area": "line"})
    run_round(simulation, 20)
    path = [3, 2, 1, 0] if find_sequencer_index(simulation) else [0, 1, 2, 3]
    for round_number in range(21, 57):
        simulation.blocked_links = {(path[3], path[2]) if round_number // 2 % 2 else (path[1], path[0])}
        run_round(simulation, round_number)

    cut_link(simulation, path[2], path[3])
    run_round(simulation, 64)

    assert measure_disagreement(simulation) < simulation.deployment.fleet.disagreement_threshold


def create_young_log():
    simulation = create_line(["camera"] * 2)
    run_round(simulation, 4)
    return simulation


def create_retraining_log():
    simulation = create_line(["camera"] * 2)
    run_round(simulation, 24)
    host = simulation.hosts[find_sequencer_index(simulation)]
    host.edit_samples(lambda store: store.delete_samples(SampleSelection(ids=store.load_sample_ids()[:300])))
    run_round(simulation, 27)
    return simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-copies-disagree-at-bound.md")
@pytest.mark.parametrize("create_fleet", [create_young_log, create_retraining_log])
def test_copies_that_have_agreed_stay_within_the_threshold_if_a_holder_misses_unlimited_entries(create_fleet):
    simulation = create_fleet()
    if not is_agreed(simulation):
        pytest.fail(f"the copies differ before the outage, at time {simulation.time}")

    cut_link(simulation, 0, 1)

    for _ in range(10):
        simulation.run_until(simulation.time + 1)
        assert measure_disagreement(simulation) < simulation.deployment.fleet.disagreement_threshold


def drop_next_chunk(monkeypatch, chunk_index):
    """Lose one chunk of the next entry, and its announcement if that is the first chunk."""
    send_message = Channel.send_message

    def filter_message(channel, peer_id, message, *arguments):
        if isinstance(message, Chunk) and (message.key[0], message.chunk_index) == (Kind.ENTRY, chunk_index):
            monkeypatch.setattr(Channel, "send_message", send_message)
        elif chunk_index or not isinstance(message, Announcement):
            send_message(channel, peer_id, message, *arguments)

    monkeypatch.setattr(Channel, "send_message", filter_message)


@pytest.mark.usefixtures("random_updates")
def test_holder_that_cannot_fetch_an_announced_entry_does_not_fork_in_that_round(monkeypatch):
    simulation = create_line(["camera"] * 2)
    run_round(simulation, 8)
    root_index, election_count = find_sequencer_index(simulation), count_events(simulation, "elections")
    simulation.blocked_links.add((1 - root_index, root_index))
    block_downloads(simulation, root_index)
    monkeypatch.setattr(outbox, "_COALESCE_SEARCH_LENGTH", 0)  # Lets the announcements pass.
    run_round(simulation, 9)
    assert count_events(simulation, "elections") == election_count


@pytest.mark.usefixtures("random_updates")
@pytest.mark.parametrize("chunk_index", [0, 1])
def test_lost_part_of_a_push_is_fetched_at_once(monkeypatch, chunk_index):
    simulation = create_line(["camera"] * 2, parameter_count=24_000)
    run_round(simulation, 8)
    drop_next_chunk(monkeypatch, chunk_index)
    simulation.run_until(9.1)
    assert len({get_relay(simulation, index).state.position.head.hash for index in range(2)}) == 1
