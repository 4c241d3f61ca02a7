import numpy as np
import pytest

from tests.sync.log.support import block_downloads, create_line, get_log_weights, run_round


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a holder serves an entry that its neighbour may lack")
def test_copies_that_have_agreed_stay_equal_if_one_entry_is_delayed():
    simulation = create_line(["camera"] * 2)
    run_round(simulation, 8)
    block_downloads(simulation, 0)
    block_downloads(simulation, 1)
    run_round(simulation, 9)
    assert np.array_equal(*map(get_log_weights, simulation.hosts.values()))
