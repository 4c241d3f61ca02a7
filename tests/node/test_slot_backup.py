"""The shared encoders of a small node's earlier models outlive its data directory."""

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
from msgspec.structs import replace

from sheafmesh.mixture.selection import Source
from sheafmesh.model.encoders import build_mlp_encoder
from sheafmesh.model.kernel_head import STEPPED_KEY_PREFIX
from sheafmesh.node import encoder_history, frozen_model, slots
from sheafmesh.node.frozen_model import FrozenModel
from sheafmesh.node.slot_backup import decode_backup, encode_backup
from sheafmesh.runtime.daemon.slot_file import SlotFile
from sheafmesh.storage.types import SampleSelection
from tests.node.test_readiness import wait_until_ready, wipe_hosts
from tests.node.test_slots import FULL_ROUND, ROW_COUNT, create_pair, get_members, render_samples
from tests.sync.log.support import run_round

pytestmark = pytest.mark.usefixtures("prior_weights")


@pytest.fixture
def simulation(trained_pair, prior_weights):
    return trained_pair


@pytest.mark.parametrize("is_log_kept", [True, False])
def test_first_model_after_a_wipe_has_the_members_of_the_log_that_it_follows(simulation, is_log_kept):
    encoders = [dict(member.encoders) for member in get_members(simulation)]
    assert len(encoders) == 2

    wait_until_ready(simulation, wipe_hosts(simulation, [0] if is_log_kept else [0, 1]), 12)

    np.testing.assert_equal([dict(item.encoders) for item in get_members(simulation)], encoders if is_log_kept else [])


def get_stepped_weights(model):
    return np.concatenate([model.private[STEPPED_KEY_PREFIX + sensor] for sensor in sorted(model.encoders)], dtype="f4")


def measure_rebuilding_errors(simulation):
    """Wipe the small node. Return each member's and the current model's error, relative to the length of its steps."""
    run_round(simulation, FULL_ROUND)
    host = simulation.hosts[0]
    lost_models = [*get_members(simulation), host.node.served.model]
    host.kill_process()
    host.start_process()
    run_round(simulation, FULL_ROUND + 2)

    wait_until_ready(simulation, wipe_hosts(simulation, [0]), 12)

    ratios = []
    for lost, model in zip(lost_models, [*get_members(simulation), host.node.served.model], strict=True):
        shared_weights = np.concatenate([lost.encoders[sensor] for sensor in sorted(lost.encoders)])
        error = np.linalg.norm(get_stepped_weights(model) - get_stepped_weights(lost))
        ratios.append(error / np.linalg.norm(get_stepped_weights(lost) - shared_weights))
    return ratios


def test_wiped_node_rebuilds_the_stepped_weights_of_its_members_and_its_current_model():
    # The ratios are about 0.2, 0.2 and 0.45. The first is 0.75 without a history, and all are 0.9 for new averages.
    assert np.less(measure_rebuilding_errors(create_pair()), (0.45, 0.45, 0.7)).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/wipe-loses-stepped-weights.md")
def test_wiped_node_rebuilds_the_stepped_weights_of_a_member_without_a_history(monkeypatch):
    """Release 0.5.0 stores no history."""
    monkeypatch.setattr(encoder_history, "MAX_PARAMETER_COUNT", 0)

    assert measure_rebuilding_errors(create_pair())[0] < 0.45


def test_wiped_node_with_large_encoders_rebuilds_the_stepped_weights_of_its_first_member():
    simulation = create_pair()
    fleet = simulation.deployment.fleet
    radar = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1000]})
    simulation.deployment.fleet = replace(fleet, encoders=fleet.encoders | {"radar": radar})

    # The ratio is about 0.3, and 0.8 without a history. Whether the later averages start anew depends on rounding.
    assert measure_rebuilding_errors(simulation)[0] < 0.45
    assert len(get_stepped_weights(simulation.hosts[0].node.served.model)) > 250_000


def test_members_without_an_encoder_history_return_after_a_wipe(monkeypatch):
    monkeypatch.setattr(encoder_history, "MAX_PARAMETER_COUNT", 0)
    simulation = create_pair()
    run_round(simulation, FULL_ROUND)
    assert [item.model.encoder_history for item in decode_backup(simulation.hosts[0].slot_backup)] == [(), ()]

    wait_until_ready(simulation, wipe_hosts(simulation, [0]), 12)

    assert len(get_members(simulation)) == 2


@pytest.mark.parametrize("has_rollout", [False, True])
def test_members_return_after_a_wipe_that_has_deleted_the_copy_of_their_pretrained_weights(tmp_path, has_rollout):
    simulation = create_pair()
    deployment, copy_path, path = simulation.deployment, tmp_path / "copy.safetensors", tmp_path / "radar.safetensors"
    fleet, radar, host = deployment.fleet, deployment.fleet.encoders["radar"], simulation.hosts[0]
    module = build_mlp_encoder(radar.input_shape, fleet.embedding_size, **radar.arguments)
    for item in (copy_path, path):
        safetensors.torch.save_file(module.state_dict(), item)

    def change_radar(**fields):
        return replace(fleet, encoders=fleet.encoders | {"radar": replace(radar, **fields)})

    deployment.fleet = change_radar(pretrained_weights=str(copy_path))
    run_round(simulation, FULL_ROUND)
    expected, build_config = [slot.slot.round for slot in decode_backup(host.slot_backup)], deployment.build_node_config
    deployment.fleet = earlier = change_radar(pretrained_weights=str(path))
    if has_rollout:
        deployment.fleet = change_radar(arguments={"hidden_sizes": [1]})
        deployment.build_node_config = lambda *items: replace(build_config(*items), earlier_fleets=(earlier,))
        for item in simulation.hosts.values():
            item.restart_process()
        run_round(simulation, FULL_ROUND + 3)
    copy_path.unlink()

    wait_until_ready(simulation, wipe_hosts(simulation, [0]), 30)

    assert bool(host.get_status().rollout) == has_rollout
    assert {slot.round for slot in host.node._selector.selection.slots.values()} & set(expected)


def test_member_that_cannot_be_built_is_dropped_after_a_wipe(simulation, monkeypatch, caplog):
    def break_factory(saved, _):
        definition = saved.model.definition
        encoders = {name: replace(item, factory="deleted_module:build") for name, item in definition.encoders.items()}
        return saved._replace(model=replace(saved.model, definition=replace(definition, encoders=encoders)))

    monkeypatch.setattr(slots, "relocate_weights", break_factory)

    wait_until_ready(simulation, wipe_hosts(simulation, [0]), 12)

    assert get_members(simulation) == []
    assert sum("drops its snapshot" in message for message in caplog.messages) == 2


def test_file_has_no_private_arrays_and_its_faults_are_only_logged(simulation, tmp_path, caplog):
    host, path = simulation.hosts[0], tmp_path / "identity.key.models"
    config = replace(host.config, identity_file=str(tmp_path / "identity.key"))
    record, slot_file = host.slot_backup, SlotFile(config)

    slot_file.write_backup(record)
    inode = path.stat().st_ino
    slot_file.write_backup(record)
    assert path.stat().st_ino == inode
    assert [safetensors.numpy.load(member.model.private) for member in slot_file.read_slots()] == [{}, {}]
    content = path.read_bytes()
    slot_file.write_backup(encode_backup({}, {}))
    assert slot_file.read_slots() == [] and not caplog.messages

    for damaged in (b"", content[:-1], content[:1000] + bytes(8) + content[1008:]):
        path.write_bytes(damaged)
        assert slot_file.read_slots() == []
    failing_file = SlotFile(replace(config, identity_file=str(tmp_path / "missing/identity.key")))
    for _ in range(2):
        failing_file.write_backup(record)
    assert len(caplog.messages) == 4
    (tmp_path / "missing").mkdir()
    failing_file.write_backup(record)
    assert len(failing_file.read_slots()) == 2


def test_members_do_not_return_after_a_deletion_on_a_stopped_node(simulation):
    host = simulation.hosts[0]
    host.kill_process()
    host.store.delete_samples(SampleSelection(ids=host.store.load_sample_ids()))
    host.start_process()
    run_round(simulation, FULL_ROUND + 3)

    host.store_samples(range(1000, 1000 + ROW_COUNT), render_samples(simulation).select_rows(slice(ROW_COUNT)))
    run_round(simulation, FULL_ROUND + 6)

    assert host.node.served and host.get_status().earlier_models == ()


def list_member_rounds(host):
    return [model.round for model in host.get_status().earlier_models]


def delete_samples(host, row_count):
    host.edit_samples(lambda store: store.delete_samples(SampleSelection(ids=store.load_sample_ids()[:row_count])))


@pytest.mark.parametrize("event", [None, "restart", "wipe", "deletion"])
def test_members_return_to_a_wiped_node_that_starts_cut_off(event):
    heal_round = FULL_ROUND + 20
    simulation = create_pair(
        event=[{"kind": "partition", "round_range": [FULL_ROUND, heal_round], "targets": ["small"]}]
    )
    run_round(simulation, FULL_ROUND)
    expected = list_member_rounds(simulation.hosts[0])

    (host,) = wipe_hosts(simulation, [0])
    run_round(simulation, heal_round - 4)
    assert min(list_member_rounds(host)) > FULL_ROUND
    if event == "restart":
        host.restart_process()
    elif event == "wipe":
        wipe_hosts(simulation, [0])
    elif event == "deletion":
        delete_samples(host, ROW_COUNT // 2)
    run_round(simulation, heal_round)
    history, local_rounds = [], []
    for round_number in range(heal_round + 1, heal_round + 16):
        run_round(simulation, round_number)
        history.append(list_member_rounds(host))
        local_rounds += [host.node.served.round] if Source.LOCAL in host.get_status().served_sources else []

    if event == "deletion":
        assert min(history[-1]) > FULL_ROUND
        return
    assert expected in history
    # If the node leaves LOCAL after their return, that model takes the slot of one member.
    replacements = [[kept, last] for kept in expected for last in local_rounds[-1:]]
    assert all(rounds in [expected, *replacements] for rounds in history[history.index(expected) :])


def test_backup_of_a_lost_log_is_replaced(simulation):
    host, _ = wipe_hosts(simulation, [0, 1])
    run_round(simulation, 2 * FULL_ROUND + 8)
    expected = list_member_rounds(host)
    assert min(expected) > FULL_ROUND

    wait_until_ready(simulation, wipe_hosts(simulation, [0]), 12)

    assert list_member_rounds(host) == expected


def test_stale_backup_does_not_return_dropped_members_at_a_restart(simulation):
    host = simulation.hosts[0]
    stale_backup = host.slot_backup
    delete_samples(host, ROW_COUNT // 2)
    run_round(simulation, FULL_ROUND + 1)
    assert list_member_rounds(host) == []

    host.restart_process()
    host.slot_backup = stale_backup
    run_round(simulation, FULL_ROUND + 5)

    assert host.node.served and list_member_rounds(host) == []
    assert decode_backup(host.slot_backup) == []


def test_restored_disk_gets_the_member_that_it_lacks():
    simulation = create_pair()
    run_round(simulation, 9)
    host = simulation.hosts[0]
    image, (first_round,) = host.store.copy_image(), list_member_rounds(host)
    run_round(simulation, FULL_ROUND)
    expected = list_member_rounds(host)
    assert len(expected) == 2 and first_round in expected

    host.replace_disk(image)
    host.start_process()
    run_round(simulation, FULL_ROUND + 15)

    assert list_member_rounds(host) == expected


@pytest.mark.parametrize("is_restarted", [False, True])
def test_members_stay_and_train_on_samples_that_return_in_two_parts(simulation, monkeypatch, is_restarted):
    host, samples = simulation.hosts[0], simulation.deployment.samples.render_round_samples(0, 0)
    expected, first_count = list_member_rounds(host), ROW_COUNT // 3
    monkeypatch.setattr(host, "_ingest_samples", lambda node: None)
    wipe_hosts(simulation, [0])
    host.store_samples(range(first_count), samples.select_rows(slice(first_count)))
    run_round(simulation, FULL_ROUND + 12)
    assert list_member_rounds(host) == expected
    first_weights = get_members(simulation)[0].private["stepped/radar"]

    host.store_samples(range(first_count, ROW_COUNT), samples.select_rows(slice(first_count, None)))
    if is_restarted:
        host.restart_process()
    run_round(simulation, FULL_ROUND + 16)

    assert list_member_rounds(host) == expected
    assert not np.array_equal(get_members(simulation)[0].private["stepped/radar"], first_weights)


@pytest.mark.parametrize("is_large", [False, True])
def test_late_job_skips_the_replay_only_on_a_large_node(simulation, monkeypatch, is_large):
    def replay_late(model, shared, *arguments, replay_steps=FrozenModel.replay_steps):
        replay_steps(model, shared._replace(is_late=lambda: True), *arguments)
        skip_flags.append(model.needs_replay)

    skip_flags = []
    monkeypatch.setattr(FrozenModel, "replay_steps", replay_late)
    if is_large:
        monkeypatch.setattr(frozen_model, "MEMORISED_LABEL_COUNT", ROW_COUNT // 2)

    wait_until_ready(simulation, wipe_hosts(simulation, [0]), 12)

    assert set(skip_flags) == {is_large}
    assert [len(get_stepped_weights(member)) > 0 for member in get_members(simulation)] == [True, True]
