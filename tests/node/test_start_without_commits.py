"""A node whose commits fail from its start serves its stored model, unless that may be an old one."""

import numpy as np
import pytest

from sheafmesh.node.external_record import CommitHistory
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import Checkpoint
from tests.node.test_core import create_pair
from tests.support import CONFIG


def restart_with_full_disk(downtime_rounds, is_cut_off, is_old_copy=False):
    """Return the simulation, and the model that its first node served before the restart."""
    simulation = create_pair()
    host, peer = simulation.hosts.values()
    simulation.run_until(10.99)
    image = host.store.copy_image()
    simulation.run_until(11.99)
    served = host.node.served
    for stopped in (host, peer)[: 1 + is_cut_off]:
        stopped.kill_process()
    host.store, host.is_disk_full = MemoryStore(image) if is_old_copy else host.store, True
    simulation.run_until(12 + downtime_rounds)
    host.start_process()
    simulation.run_until(22 + downtime_rounds)
    return simulation, served


@pytest.mark.parametrize(("downtime_rounds", "is_cut_off"), [(1, False), (1, True), (20, True)])
def test_stored_model_serves_until_a_commit_succeeds(downtime_rounds, is_cut_off):
    simulation, expected = restart_with_full_disk(downtime_rounds, is_cut_off)
    host = simulation.hosts[0]
    assert host.node.served is not None
    assert (host.node.served.round, host.get_status().round, host.node.served.is_in_sync) == (11, 11, False)
    np.testing.assert_array_equal(host.node.served.model.encoders["radar"], expected.model.encoders["radar"])
    host.is_disk_full = False
    simulation.run_until(24.99 + downtime_rounds)
    assert host.node.served.round == 24 + downtime_rounds


@pytest.mark.parametrize("arguments", [(20, False), (1, True, True)], ids=["peer is ahead", "old copy"])
def test_stored_model_that_may_be_outdated_does_not_serve(arguments):
    assert restart_with_full_disk(*arguments)[0].hosts[0].node.served is None


@pytest.mark.parametrize("is_old_copy", [False, True])
def test_failed_commit_does_not_make_the_next_start_doubt_its_disk(is_old_copy):
    history = CommitHistory(CONFIG, None, None, bytes(8), 0.0)
    checkpoints = []
    for round_number in range(2):
        checkpoints.append(Checkpoint(round_number, history.begin_commit()))
        record = history.create_record(round_number, True, 0.0)
        history.finish_commit()
    history = CommitHistory(CONFIG, checkpoint := checkpoints[not is_old_copy], record, b"1" * 8, 0.0)
    history.begin_commit()
    record = history.create_failure_record(history.create_record(2, True, 0.0))
    assert CommitHistory(CONFIG, checkpoint, record, b"2" * 8, 0.0).is_disk_latest != is_old_copy


def test_status_is_not_in_sync_while_commits_fail():
    simulation, flags = create_pair(), []
    for round_number, is_disk_full in ((8, False), (11, True), (14, False)):
        simulation.hosts[0].is_disk_full = is_disk_full
        simulation.run_until(round_number)
        flags.append(simulation.hosts[0].get_status().encoders["radar"].is_in_sync)
    assert flags == [True, False, True]
