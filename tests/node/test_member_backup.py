"""The shared encoders of a small node's earlier models outlive its data directory."""

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from sheafmesh.node.checkpoint import MEMBERS_RECORD
from sheafmesh.runtime.daemon.member_file import read_member_backup, write_member_backup
from sheafmesh.storage.types import Commit, SampleSelection
from tests.node.test_ensemble import FULL_ROUND, ROW_COUNT, create_pair, get_members, render_samples
from tests.node.test_readiness import wait_until_ready, wipe_hosts
from tests.sync.log.support import run_round


@pytest.fixture
def simulation():
    simulation = create_pair()
    run_round(simulation, FULL_ROUND)
    return simulation


@pytest.mark.parametrize("is_log_kept", [True, False])
def test_first_model_after_a_wipe_has_the_members_of_the_log_that_it_follows(simulation, is_log_kept):
    encoders = [dict(member.encoders) for member in get_members(simulation)]
    assert len(encoders) == 2

    wait_until_ready(simulation, wipe_hosts(simulation, [0] if is_log_kept else [0, 1]), 12)

    np.testing.assert_equal([dict(item.encoders) for item in get_members(simulation)], encoders if is_log_kept else [])


def test_file_has_no_private_arrays_and_its_faults_are_only_logged(simulation, tmp_path, caplog):
    host, path = simulation.hosts[0], tmp_path / "identity.key.models"
    config = replace(host.config, identity_file=str(tmp_path / "identity.key"))
    commit = Commit(FULL_ROUND, host.store.load_checkpoint().records, ())

    write_member_backup(config, commit)
    write_member_backup(config, Commit(FULL_ROUND + 1, {}, ()))
    assert [safetensors.numpy.load(member.model.private) for member in read_member_backup(config)] == [{}, {}]
    content = path.read_bytes()
    write_member_backup(config, Commit(FULL_ROUND + 2, {MEMBERS_RECORD: None}, ()))
    assert read_member_backup(config) == [] and not caplog.messages

    for damaged in (b"", content[:-1], content[:1000] + bytes(8) + content[1008:]):
        path.write_bytes(damaged)
        assert read_member_backup(config) == []
    write_member_backup(replace(config, identity_file=str(tmp_path / "missing/identity.key")), commit)
    assert len(caplog.messages) == 4


def test_members_do_not_return_after_a_deletion_on_a_stopped_node(simulation):
    host = simulation.hosts[0]
    host.kill_process()
    host.store.delete_samples(SampleSelection(ids=host.store.load_sample_ids()))
    host.start_process()
    run_round(simulation, FULL_ROUND + 3)

    host.store_samples(range(1000, 1000 + ROW_COUNT), render_samples(simulation).select_rows(slice(ROW_COUNT)))
    run_round(simulation, FULL_ROUND + 6)

    assert host.node.served and host.get_status().earlier_models == ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a member from the node's own log replaces the backup")
def test_members_return_to_a_wiped_node_that_starts_cut_off():
    heal_round = FULL_ROUND + 20
    simulation = create_pair(
        event=[{"kind": "partition", "round_range": [FULL_ROUND, heal_round], "targets": ["small"]}]
    )
    run_round(simulation, FULL_ROUND)
    expected = [model.round for model in simulation.hosts[0].get_status().earlier_models]

    (host,) = wipe_hosts(simulation, [0])
    run_round(simulation, heal_round + 15)

    assert [model.round for model in host.get_status().earlier_models] == expected
