"""Two neighbours exchange updates under a fast time, and then restart with the fleet's."""

import pytest

from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.node.ledger import UpdateLedger
from tests.sync.log.support import create_line, cut_link, get_encoder_statuses, run_round


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-corrected-clocks-refuse-updates.md")
def test_pair_that_restarts_with_the_fleets_time_refuses_no_update():
    simulation = create_line(["radar"] * 6, sample_count=0)
    run_round(simulation, 8)
    cut_link(simulation, 3, 4)
    for clock_error_rounds, end_round in ((1000, 20), (0, 40)):
        for host in (simulation.hosts[4], simulation.hosts[5]):
            host.kill_process()
            host.clock_offset_seconds = clock_error_rounds * simulation.deployment.fleet.round_seconds
            host.start_process()
        run_round(simulation, end_round)
        simulation.blocked_links.clear()

    assert [status.holder_count for status in get_encoder_statuses(simulation, "radar").values()] == [6] * 6
    assert not any(host.get_status().refusals.get("order") for host in simulation.hosts.values())


@pytest.mark.parametrize("current_round", [40, 98, 99, 100])
def test_no_update_of_a_lower_round_is_admitted_after_the_time_has_gone_back(current_round):
    ledger = UpdateLedger(4, None)
    ledger.admit_update("a", "sheaf", 100, 100)
    restarted = UpdateLedger(4, ledger.encode_marks(100))

    with pytest.raises(RefusalError, match="is not after round 100"):
        restarted.admit_update("a", "sheaf", current_round, current_round)
