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

MATURE_ROUND = 62  # The served entry then has the full delay.
MIN_DELAY_ROUNDS = 11


def create_stream(sensor_sets):
    """Return a line of nodes with arriving labels."""
    group = {"name": "n", "node_count": len(sensor_sets), "sensor_sets": sensor_sets, "packet_loss": 0}
    group |= {"sample_count_range": [20, 20], "sample_rate_per_round": 2, "task_sets": ["beam"]}
    return create_simulation(group=[group], topologies={"main-area": "line"})


def measure_disagreement(simulation):
    """Return the checker's value if each holder is a group."""
    (inputs,), fleet = render_probes(simulation.deployment, "camera"), simulation.deployment.fleet
    holders = (simulation.hosts[index] for index in get_encoder_statuses(simulation))
    outputs = (encode_readings(fleet, "camera", get_log_weights(host), inputs) for host in holders)
    return compute_disagreement([summarize_outputs(0, "", str(i), [item], 2) for i, item in enumerate(outputs)])


def test_copies_of_a_label_stream_are_equal_for_the_delay_of_an_outage_and_again_after_it():
    """test_activation.py has the other faults, without training."""
    simulation, values = create_stream(["camera"] * 2), []
    run_round(simulation, MATURE_ROUND)
    cut_link(simulation, 0, 1)
    for offset in range(1, 25):
        run_round(simulation, MATURE_ROUND + offset)
        values.append(measure_disagreement(simulation))
        if offset == 18:
            simulation.blocked_links.clear()
    assert max(values[:MIN_DELAY_ROUNDS]) < 1e-6
    assert max(values) > simulation.deployment.fleet.disagreement_threshold
    assert is_agreed(simulation)


@pytest.mark.usefixtures("random_updates")
def test_holder_behind_links_that_fail_in_turn_serves_the_same_weights_in_a_later_outage():
    simulation = create_stream(["camera", "radar", "radar", "camera"])
    run_round(simulation, MATURE_ROUND - 10)
    path = [3, 2, 1, 0] if find_sequencer_index(simulation) else [0, 1, 2, 3]
    for round_number in range(MATURE_ROUND - 9, MATURE_ROUND + 27):
        simulation.blocked_links = {(path[3], path[2]) if round_number // 2 % 2 else (path[1], path[0])}
        run_round(simulation, round_number)

    cut_link(simulation, path[2], path[3])
    run_round(simulation, MATURE_ROUND + 34)

    assert np.array_equal(*(get_log_weights(simulation.hosts[index]) for index in (0, 3)))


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/copies-disagree-at-bound.md")
@pytest.mark.parametrize("create_fleet", [create_young_log, create_retraining_log])
def test_copies_that_have_agreed_stay_within_the_threshold_if_a_holder_misses_undelayed_entries(create_fleet):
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
