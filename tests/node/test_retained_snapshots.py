"""A node with a lost or outdated disk fetches the encoder that a rollout replaces, in the simulator."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.mixture.selection import Source
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import compute_encoder_digests, get_log_ids
from sheafmesh.node.stored_logs import StoredLogs, decode_log_snapshot
from sheafmesh.sync.log.contributor import get_private_log_key
from sheafmesh.sync.records import get_engine_key
from sheafmesh.testbed.scoring import score_model
from tests.node.rollout_fleet import Fleet
from tests.node.test_replaced_logs import keep_first_definition, wipe_node
from tests.sync.log.test_forks import compute_distance

MAX_LOSS_POINTS = 2
MAX_SMALL_LOSS_POINTS = 5  # For the node with 12 labels, which loses 9 to 23 by training alone.


def roll_out_narrow_encoder(fleet):
    for host in fleet.hosts:
        fleet.restart_node(host, radar=replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]}))
    return fleet


def measure_points(fleet, host):
    samples = fleet.simulation.deployment.samples.get_evaluation(host.config, 0).render_test_samples()
    return score_model(host.config, host.node.served.model, samples).points


def measure_distance(*hosts):
    return compute_distance(*(host.node.served.model.encoders["radar"] for host in hosts))


def test_wiped_nodes_behind_lossy_links_score_as_before_also_after_a_restart():
    fleet = roll_out_narrow_encoder(keep_first_definition(Fleet(packet_loss=0.1)))
    large, small = wiped = fleet.hosts[2:]
    min_points = np.array([measure_points(fleet, host) for host in wiped]) - (MAX_LOSS_POINTS, MAX_SMALL_LOSS_POINTS)

    large.replace_disk()
    large.start_process()
    assert set(wipe_node(fleet, small)) == {(), (Source.RETAINED,)}
    assert all([measure_points(fleet, host) for host in wiped] >= min_points)

    weights = small.node.served.model.encoders["radar"]
    small.kill_process()
    small.start_process()
    assert fleet.list_served_sources(small, 6)[-1] == (Source.RETAINED,)
    np.testing.assert_array_equal(small.node.served.model.encoders["radar"], weights)


def test_snapshot_crosses_nodes_that_lack_the_log_and_the_transfer_ends(trained_fleet):
    fleet = roll_out_narrow_encoder(keep_first_definition(trained_fleet))
    source, *relays, wiped = fleet.hosts
    for host in relays:
        host.node._stored_logs.apply_changes(dict.fromkeys(host.store.load_checkpoint().records))

    wipe_node(fleet, wiped)

    assert measure_distance(wiped, source) < 0.25
    assert not any(host.get_status().refusals.get("invalid_payload") for host in fleet.hosts)
    fleet.list_served_sources(wiped, 10)
    assert all(host.node._snapshots.timer == np.inf for host in fleet.hosts)


def test_disk_from_the_first_rounds_takes_the_retained_weights_of_its_neighbours(monkeypatch):
    monkeypatch.setattr("tests.node.rollout_fleet.TRAINED_ROUND", 3)
    fleet = Fleet()
    host = fleet.hosts[2]
    image = host.store.copy_image()
    fleet.run_rounds(27)
    points = measure_points(roll_out_narrow_encoder(fleet), host)

    host.replace_disk(image)
    host.start_process()

    assert set(fleet.list_served_sources(host, 16)) == {(), (Source.RETAINED,)}
    assert measure_distance(host, fleet.hosts[1]) < 0.25
    assert measure_points(fleet, host) >= points - MAX_LOSS_POINTS
    fleet.run_rounds(2)


def test_disk_from_the_first_rounds_also_replaces_an_encoder_that_the_rollout_leaves_unchanged(monkeypatch):
    monkeypatch.setattr("tests.node.rollout_fleet.TRAINED_ROUND", 3)
    fleet = Fleet(sensor_sets=["position+radar"])
    host = fleet.hosts[2]
    image = host.store.copy_image()
    fleet.run_rounds(27)
    roll_out_narrow_encoder(fleet)

    host.replace_disk(image)
    host.start_process()
    assert any(fleet.list_served_sources(host, 1)[0] for _ in range(20))

    assert host.node.served.sources == (Source.RETAINED,)
    assert compute_distance(*(item.node.served.model.encoders["position"] for item in fleet.hosts[1:3])) < 0.25


@pytest.mark.parametrize("is_private", [False, True])
def test_snapshot_has_neither_local_weights_nor_a_private_log(start_node, is_private):
    lone = start_node("local")
    config, stored = lone.config, lone.store.load_checkpoint()
    digests = compute_encoder_digests(config.fleet)
    logs, log_id = StoredLogs(config, digests, stored.records), get_log_ids(digests)["radar"]
    logs.apply_changes({get_engine_key(digests, get_private_log_key("radar")): b"1" * is_private})

    snapshot = logs.prepare_snapshots([log_id])()[log_id]

    assert (snapshot is None) == is_private
    if snapshot:
        weights = decode_log_snapshot(config, "radar", snapshot)[0]
        assert compute_distance(weights, checkpoint.get_initial_weights(config)["radar"]) < 0.1
        assert compute_distance(weights, checkpoint.restore_model(config, stored).encoders["radar"]) > 0.25
        with pytest.raises(ValueError, match="matrices"):
            decode_log_snapshot(config, "radar", snapshot._replace(data=msgspec.msgpack.encode((b"\x90", []))))
