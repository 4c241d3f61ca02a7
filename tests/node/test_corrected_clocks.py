"""Two neighbours exchange updates under a fast time, and then restart with the fleet's."""

from collections import defaultdict

import pytest

from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.node.ledger import UpdateLedger
from sheafmesh.node.rounds import _SKIP_INTERVAL_ROUNDS
from sheafmesh.testbed.record.monitors import OrderingMonitor
from sheafmesh.testbed.simulator.observer import Observer
from tests.sync.log import support
from tests.sync.log.conftest import random_updates  # noqa: F401
from tests.sync.log.support import create_line, cut_link, get_encoder_statuses, run_round


class UpdateRecorder(Observer):
    def __init__(self):
        self.updates = defaultdict(list)

    def observe_commit(self, host, time, commit):
        self.updates[host.index] += [(time, update) for update in commit.applied_updates]


def create_corrected_pair(clock_error_rounds, isolated_round_count=0, **keys):
    """Return a line of six whose last two nodes have just restarted, after 12 rounds together with fast clocks."""
    simulation = create_line(["radar"] * 6, **keys)
    run_round(simulation, 8)
    cut_link(simulation, 3, 4)
    restart_pair(simulation, clock_error_rounds)
    run_round(simulation, 20)
    cut_link(simulation, 4, 5)
    run_round(simulation, 20 + isolated_round_count)
    simulation.blocked_links -= {(3, 4), (4, 3)}
    restart_pair(simulation, 0)
    if isolated_round_count:  # The pair's durable rounds would confirm each other before the fleet answers.
        run_round(simulation, 23 + isolated_round_count)
    simulation.blocked_links.clear()
    return simulation


def restart_pair(simulation, clock_error_rounds):
    for host in (simulation.hosts[4], simulation.hosts[5]):
        host.kill_process()
        host.clock_offset_seconds = clock_error_rounds * simulation.deployment.fleet.round_seconds
        host.start_process()


def test_pair_that_restarts_with_the_fleets_time_refuses_no_update():
    simulation = create_corrected_pair(1000, sample_count=0)
    run_round(simulation, 40)

    assert [status.holder_count for status in get_encoder_statuses(simulation, "radar").values()] == [6] * 6
    assert not any(host.get_status().refusals.get("order") for host in simulation.hosts.values())


@pytest.mark.usefixtures("random_updates")
@pytest.mark.parametrize(
    ("clock_error_rounds", "isolated_round_count"),
    [(4, 0), (1000, 0), (1000, 24)],
    ids=["until mesh time has caught up", "with marks", "after the marks were dropped"],
)
def test_corrected_pair_applies_updates_in_the_order_of_their_senders_rounds(clock_error_rounds, isolated_round_count):
    recorder = UpdateRecorder()
    simulation = create_corrected_pair(clock_error_rounds, isolated_round_count, observer=recorder)
    run_round(simulation, 60 + isolated_round_count)

    assert simulation.hosts[0].get_status().round == 60 + isolated_round_count
    monitor = OrderingMonitor(simulation.deployment.fleet.max_stale_rounds)
    assert not [item for _, update in recorder.updates[4] for item in monitor.check_update(4, update)]
    sender = simulation.hosts[5]
    sums = [
        (time, update.update_round)
        for time, update in recorder.updates[4]
        if (update.peer_id, update.stream) == (sender.id, "sum-0/radar") and time > 29 + isolated_round_count
    ]
    assert len(sums) >= 24
    assert 0 <= sender.get_status().round - sums[-1][1] <= 3


def test_neighbors_that_were_fast_only_while_alone_get_no_marks_ahead_of_mesh_time():
    recorder = UpdateRecorder()
    simulation = create_line(["radar"] * 4, sample_count=0, observer=recorder)
    run_round(simulation, 8)
    cut_link(simulation, 1, 2)
    cut_link(simulation, 2, 3)
    for end_round, clock_errors in ((14, (100, 1000)), (40, (0, 0))):
        for index, error_rounds in zip((2, 3), clock_errors, strict=True):
            host = simulation.hosts[index]
            host.kill_process()
            host.clock_offset_seconds = error_rounds * simulation.deployment.fleet.round_seconds
            host.start_process()
        run_round(simulation, end_round)
        simulation.blocked_links.clear()

    assert 0 < simulation.hosts[2].get_status().round_lead < simulation.hosts[3].get_status().round_lead
    assert 35 <= max(update.update_round for _, update in recorder.updates[2]) <= 41


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/corrected-clocks-refuse-updates.md")
def test_corrected_node_refuses_no_update_of_a_reinstalled_neighbor():
    simulation = create_corrected_pair(1000, sample_count=0)
    host = simulation.hosts[5]
    host.replace_disk()
    host.external_record = None
    host.start_process()
    run_round(simulation, 40)

    assert not simulation.hosts[4].get_status().refusals.get("order")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/corrected-clocks-refuse-updates.md")
def test_corrected_pair_refuses_no_update_under_gossip(monkeypatch):
    create_simulation = support.create_simulation
    monkeypatch.setattr(
        support, "create_simulation", lambda _, **keys: create_simulation(["encoder.sync=gossip"], **keys)
    )
    simulation = create_corrected_pair(1000, sample_count=100)
    run_round(simulation, 40)

    assert not any(host.get_status().refusals.get("order") for host in simulation.hosts.values())


@pytest.mark.parametrize("current_round", [40, 98, 99, 100])
def test_no_update_of_a_lower_round_is_admitted_after_the_time_has_gone_back(current_round):
    ledger = UpdateLedger(4, None)
    ledger.admit_update("a", "sheaf", 100, 100)
    restarted = UpdateLedger(4, ledger.encode_marks(100))

    with pytest.raises(RefusalError, match="is not after round 100"):
        restarted.admit_update("a", "sheaf", current_round, current_round)


def test_round_lead_admits_no_update_twice_out_of_order_or_stale():
    ledger = UpdateLedger(4, None)
    ledger.admit_update("a", "sheaf", 100, 100)
    ledger.set_lead_end_round("a", 41 + _SKIP_INTERVAL_ROUNDS * 60)
    ledger.admit_update("a", "sheaf", 41, 41)
    ledger.set_lead_end_round("a", 41 + _SKIP_INTERVAL_ROUNDS * 70)

    for update_round, reason in ((41, "order"), (40, "order"), (36, "stale"), (43, "stale")):
        with pytest.raises(RefusalError) as error:
            ledger.admit_update("a", "sheaf", update_round, 41)
        assert error.value.reason == reason
    assert [update.update_round for update in ledger.take_updates()] == [100, 101]


def test_round_lead_of_a_lone_fast_peer_moves_no_mark_ahead_of_mesh_time():
    ledger = UpdateLedger(4, None)
    ledger.set_lead_end_round("a", 8000)
    for round_number in (40, 41):
        ledger.admit_update("a", "sheaf", round_number, round_number)
    with pytest.raises(RefusalError, match="is not after round 41"):
        ledger.admit_update("a", "sheaf", 41, 41)
