import pytest

from tests.sync.log.support import create_line, find_sequencer_index, get_encoder_statuses, run_round


def test_holder_count_falls_to_the_number_of_remaining_holders():
    simulation = create_line(["camera"] * 3, sample_count=0)
    run_round(simulation, 10)
    assert get_encoder_statuses(simulation)[0].holder_count == 3
    simulation.hosts[2].kill_process()
    run_round(simulation, 25)
    assert get_encoder_statuses(simulation)[0].holder_count == 2


@pytest.mark.usefixtures("random_updates")
def test_replaced_sequencer_does_not_pass_on_the_surveys_that_it_collected():
    simulation = create_line(["camera"] * 8)
    run_round(simulation, 12)
    holder = simulation.hosts[find_sequencer_index(simulation)].node._engine._holders["camera"]
    holder._sequencer._replaced_until = 30  # As after a voted revert.
    term, holder_counts = get_encoder_statuses(simulation)[0].term, []
    for round_number in range(13, 26):
        run_round(simulation, round_number)
        holder_counts += [status.holder_count for status in get_encoder_statuses(simulation).values()]

    assert get_encoder_statuses(simulation)[0].term > term
    assert max(holder_counts) == 8
