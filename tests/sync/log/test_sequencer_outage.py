import pytest

from tests.sync.log.radar_fleet import create_star, store_site_samples
from tests.sync.log.support import cut_link, get_relay, run_round


def test_sequencer_without_most_labels_takes_no_step_until_the_longest_timeout():
    simulation = create_star(2)
    run_round(simulation, 5)
    follower, sequencer = sorted(range(2), key=lambda index: get_relay(simulation, index, "radar").state.is_collecting)
    store_site_samples(simulation.hosts[sequencer], 450)
    store_site_samples(simulation.hosts[follower], 1000)
    run_round(simulation, 12)
    cut_link(simulation, 0, 1)

    step_counts = []
    for round_number in (13, 24, 28):
        run_round(simulation, round_number)
        step_counts.append(get_relay(simulation, sequencer, "radar").state.position.head.fields.progress.step_count)

    assert step_counts == [step_counts[0], step_counts[0], step_counts[0] + 4]


@pytest.mark.parametrize("outage_rounds", [3, 2])
def test_leaf_hands_its_role_over_after_an_outage_for_which_the_others_have_waited(outage_rounds):
    simulation = create_star(3)
    hub, main, leaf = simulation.hosts.values()
    simulation.run_until(0.9)
    hub.kill_process()
    main.kill_process()
    run_round(simulation, 3)
    hub.start_process()
    for round_number in (9, 30):  # The first outage raises the hub's timeout.
        run_round(simulation, round_number)
        assert get_relay(simulation, leaf.index, "radar").state.is_collecting
        cut_link(simulation, hub.index, leaf.index)
        run_round(simulation, round_number + outage_rounds)
        simulation.blocked_links.clear()
        run_round(simulation, round_number + 10)
        if main.node is None:
            main.start_process()
            store_site_samples(main, 1000)
            store_site_samples(leaf, 450)

    assert get_relay(simulation, leaf.index, "radar").state.position.head.fields.sequencer in (hub.id, main.id)


def test_empty_entries_of_an_outage_add_no_evidence():
    simulation = create_star(2)
    run_round(simulation, 8)
    follower, sequencer = sorted(range(2), key=lambda index: get_relay(simulation, index, "radar").state.is_collecting)
    store_site_samples(simulation.hosts[sequencer], 900)
    store_site_samples(simulation.hosts[follower], 1200)
    run_round(simulation, 12)
    cut_link(simulation, 0, 1)

    states = []
    for round_number in (13, 22):
        run_round(simulation, round_number)
        progress = get_relay(simulation, sequencer, "radar").state.position.head.fields.progress
        states.append((progress.step_count, progress.evidence))
    term_id = get_relay(simulation, follower, "radar").state.position.head.term_id
    simulation.blocked_links.clear()
    run_round(simulation, 26)

    assert states[0] == states[1]
    assert get_relay(simulation, sequencer, "radar").state.position.head.term_id == term_id
