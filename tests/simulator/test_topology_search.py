import pytest

from sheafmesh.testbed.simulator.topology_search import run_seed


@pytest.mark.parametrize("seed", [0, 2, 5, 9])
def test_topology_schedule_breaks_no_invariant(seed):
    result = run_seed(seed)
    assert not result.failures, result.format_failures()
