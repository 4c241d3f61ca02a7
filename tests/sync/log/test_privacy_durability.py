"""No fault lets a holder release more than its lifetime privacy budget."""

from unittest import mock

import pytest

from sheafmesh.sync.log.sums import Accumulator
from sheafmesh.sync.privacy import PARAMETERS, compute_budget
from tests.sync.log.support import UNLIMITED_SAMPLE_COUNT, cut_link, is_agreed, run_round
from tests.sync.log.test_privacy_budget import create_fleet

SAMPLE_COUNT = 34


def get_chain(host):
    return host.node.log_engine._holders["camera"]._follower.chain


@pytest.fixture
def released_snrs(monkeypatch):
    """The SNR of each contribution of the holder with a budget. The other one always has the largest SNR."""
    snrs, add_part = [], Accumulator.add_part

    def record_part(self, part):
        if part.encoded is None and part.snr < PARAMETERS.max_snr:
            snrs.append(part.snr)
        add_part(self, part)

    monkeypatch.setattr(Accumulator, "add_part", record_part)
    return snrs


@pytest.fixture
def exposure_limit(released_snrs):
    """The sum of the SNRs without a fault, plus the least charge by which another order may exceed it."""
    create_fleet(UNLIMITED_SAMPLE_COUNT, SAMPLE_COUNT).run_until(24)
    total = sum(released_snrs)
    released_snrs.clear()
    assert 0 < total < compute_budget(SAMPLE_COUNT)
    return total + PARAMETERS.min_charge


@pytest.mark.parametrize("fault", ["failed commits", "wipe", "restore"])
def test_restart_after_a_disk_fault_does_not_renew_the_budget(fault, released_snrs, exposure_limit):
    simulation = create_fleet(UNLIMITED_SAMPLE_COUNT, SAMPLE_COUNT)
    host = simulation.hosts[1]
    simulation.run_until(2.9)
    image = host.store.copy_image()
    for end_time in (14.9, 26.9):
        simulation.run_until(end_time - 9)
        host.is_disk_full = fault == "failed commits"
        simulation.run_until(end_time)
        host.kill_process()
        host.is_disk_full = False
        if fault != "failed commits":
            host.replace_disk(image if fault == "restore" else None)
        host.start_process()
    simulation.run_until(40)

    assert 0 < sum(released_snrs) <= exposure_limit


def test_crashes_before_the_commit_of_each_contribution_do_not_bypass_the_budget(released_snrs, exposure_limit):
    simulation = create_fleet(UNLIMITED_SAMPLE_COUNT, SAMPLE_COUNT)
    host, earlier_count, finish_commit = simulation.hosts[1], 0, simulation.hosts[1]._finish_commit

    def finish_commit_until_contribution(*arguments):
        if len(released_snrs) == earlier_count:
            finish_commit(*arguments)

    with mock.patch.object(host, "_finish_commit", finish_commit_until_contribution):
        for step in range(1, 400):
            simulation.run_until(step / 20)
            if len(released_snrs) > earlier_count:
                earlier_count = len(released_snrs)
                host.kill_process(loses_unsynced_writes=True)
                host.start_process()
    simulation.run_until(40)

    assert earlier_count >= 4
    assert sum(released_snrs) <= exposure_limit


def test_wiped_holder_contributes_samples_that_it_has_never_exposed(released_snrs, exposure_limit):
    simulation = create_fleet(UNLIMITED_SAMPLE_COUNT, SAMPLE_COUNT)
    host = simulation.hosts[1]
    simulation.run_until(24)
    batch = simulation.hosts[0].store.load_samples().select_rows(slice(SAMPLE_COUNT))
    released_snrs.clear()
    with mock.patch.object(host, "_ingest_samples"):
        host.replace_disk()
        host.store.add_samples(list(map(str, range(SAMPLE_COUNT))), batch)
        host.start_process()
        simulation.run_until(48)

    assert sum(released_snrs) > exposure_limit / 2


@pytest.mark.parametrize("loss_round", [8.9, 24.9])
@pytest.mark.parametrize("fault", ["reinstall", "restore"])
def test_loss_of_the_whole_machine_does_not_renew_the_budget(fault, loss_round, released_snrs, exposure_limit):
    simulation = create_fleet(UNLIMITED_SAMPLE_COUNT, SAMPLE_COUNT)
    neighbor, host = simulation.hosts[0], simulation.hosts[1]
    simulation.run_until(2.9)
    image, external_record = (host.store.copy_image(), host.external_record) if fault == "restore" else (None, None)
    simulation.run_until(loss_round)
    host.replace_disk(image)
    host.external_record = external_record
    simulation.run_until(loss_round + 2)
    neighbor.kill_process()
    neighbor.start_process()
    host.start_process()
    simulation.run_until(loss_round + 24)

    assert exposure_limit / 2 < sum(released_snrs) <= exposure_limit


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("fault", ["reinstall", "restore", "restart"])
def test_updates_without_a_neighbor_leave_only_if_no_record_is_lost(fault, restarts, released_snrs, exposure_limit):
    simulation = create_fleet(10, SAMPLE_COUNT)  # The neighbour sends no update, so it would adopt the other's branch.
    neighbor, host = simulation.hosts[0], simulation.hosts[1]
    simulation.run_until(2.9)
    image, external_record = (host.store.copy_image(), host.external_record) if fault == "restore" else (None, None)
    simulation.run_until(6.9)
    neighbor.kill_process()
    host.kill_process()
    if fault != "restart":
        host.replace_disk(image)
        host.external_record = external_record
    first_count = len(released_snrs)
    host.start_process()
    simulation.run_until(30.9)
    if restarts:
        host.kill_process()
        host.start_process()
    simulation.run_until(34.9)
    offline_count, offline_tip = len(released_snrs), get_chain(host).tip
    assert 0 < first_count < offline_count
    assert (sum(released_snrs) > exposure_limit) == (fault != "restart")

    neighbor.start_process()
    was_adopted = False
    for round_number in range(36, 56):
        run_round(simulation, round_number)
        was_adopted |= get_chain(neighbor).has_ancestor(offline_tip.id)

    assert is_agreed(simulation)
    assert was_adopted == (fault == "restart")
    assert sum(released_snrs[:first_count] + released_snrs[offline_count:]) <= exposure_limit


@pytest.mark.parametrize(
    ("fault", "delay_rounds"), [("reinstall", 1), ("restore", 1), ("restart", 1), ("restart", 100)]
)
def test_updates_without_a_neighbor_wait_for_the_report_of_a_second_one(fault, delay_rounds):
    simulation = create_fleet(10, SAMPLE_COUNT, 10)  # The neighbours send no update.
    wiped_neighbor, host, informed_neighbor = simulation.hosts.values()
    simulation.run_until(2.9)
    image, external_record = (host.store.copy_image(), host.external_record) if fault == "restore" else (None, None)
    simulation.run_until(6.9)
    cut_link(simulation, 0, 1)
    cut_link(simulation, 1, 2)
    wiped_neighbor.replace_disk()
    wiped_neighbor.start_process()
    host.kill_process()
    if fault != "restart":
        host.replace_disk(image)
        host.external_record = external_record
    host.start_process()
    simulation.run_until(24.9)
    offline_tip = get_chain(host).tip
    assert host.node.log_engine._holders["camera"].ledger.has_unverified_charges

    simulation.blocked_links -= {(0, 1), (1, 0)}
    was_adopted = False
    for round_number in range(25, 45):
        run_round(simulation, round_number)
        if round_number + 1 == 25 + delay_rounds:
            assert host.node._reports.get_recent_reports(simulation.time).keys() == {wiped_neighbor.id}
            simulation.blocked_links.clear()
        was_adopted |= any(get_chain(item).has_ancestor(offline_tip.id) for item in (wiped_neighbor, informed_neighbor))

    assert was_adopted == (fault == "restart")
    assert get_chain(wiped_neighbor).tip == get_chain(host).tip


def test_holder_that_starts_isolated_joins_the_log_although_each_contact_is_short():
    simulation = create_fleet(10, SAMPLE_COUNT, 10)
    host = simulation.hosts[1]
    cut_link(simulation, 1, 2)
    for round_number in range(24):
        simulation.blocked_links -= {(0, 1), (1, 0)}
        if round_number < 12 or round_number % 6 >= 2:
            cut_link(simulation, 0, 1)
        run_round(simulation, round_number)
        if round_number == 11:
            assert host.node.log_engine._holders["camera"].ledger.has_unverified_charges

    assert not host.node.log_engine._holders["camera"].ledger.has_unverified_charges
    assert get_chain(simulation.hosts[0]).tip.fields.progress.step_count > 0  # Only that holder sends updates.


def test_restore_of_a_private_log_does_not_renew_the_budget(released_snrs, exposure_limit):
    simulation = create_fleet(UNLIMITED_SAMPLE_COUNT, SAMPLE_COUNT)
    neighbor, host = simulation.hosts[0], simulation.hosts[1]
    with mock.patch.object(host._deployment, "build_peers", return_value=()):
        simulation.run_until(4.9)
    image = host.store.copy_image()
    assert host.node.log_engine._holders["camera"].is_log_private
    neighbor.update_peers()
    host.update_peers()
    simulation.run_until(30)
    neighbor.replace_disk()  # It then lacks the total.
    host.replace_disk(image)
    neighbor.start_process()
    host.start_process()
    simulation.run_until(60)

    assert 0 < sum(released_snrs) <= exposure_limit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/cut-off-reinstall-renews-budget.md")
def test_reinstalled_node_whose_neighbor_lacks_its_total_spends_no_second_budget(released_snrs, exposure_limit):
    simulation = create_fleet(UNLIMITED_SAMPLE_COUNT, SAMPLE_COUNT)
    simulation.run_until(12.9)
    for host in simulation.hosts.values():
        host.replace_disk()
        host.external_record = None
    for host in simulation.hosts.values():
        host.start_process()
    simulation.run_until(40)

    assert sum(released_snrs) <= exposure_limit
