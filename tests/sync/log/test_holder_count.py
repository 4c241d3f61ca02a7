from tests.sync.log.support import create_line, get_encoder_statuses, run_round


def test_holder_count_falls_to_the_number_of_remaining_holders():
    simulation = create_line(["camera"] * 3, sample_count=0)
    run_round(simulation, 10)
    assert get_encoder_statuses(simulation)[0].holder_count == 3
    simulation.hosts[2].kill_process()
    run_round(simulation, 25)
    assert get_encoder_statuses(simulation)[0].holder_count == 2
