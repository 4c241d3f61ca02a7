"""`publish` and `rollout` validate alike, drop nothing, and can be repeated after a failure."""

import math
from pathlib import Path

import pytest

from sheafmesh.config import load_fleet_definition, read_toml
from sheafmesh.control.manifest import FleetManifest, sign_manifest
from sheafmesh.node.definition import compute_encoder_digest
from sheafmesh.runtime.fleet.enrollment import load_authority, read_registry


@pytest.fixture
def fleet(offline_fleet):
    offline_fleet.install_nodes()
    return offline_fleet


def get_hidden_sizes(fleet):
    return [fleet.get_config(i).fleet.encoders["position"].arguments["hidden_sizes"][0] for i in "abc"]


def start_canary(fleet, hidden_size=24, expected_status=0):
    fleet.set_hidden_size(hidden_size)
    fleet.publish_fleet("--group test", expected_status)


def convert_to_earlier_release(fleet):
    """Keep only the fields that release 0.5.0 wrote at first."""
    signed, definition = fleet.get_manifest(), load_fleet_definition(Path("fleet/fleet.toml"))
    names = ("stable", "canary", "canary_groups", "canary_ids", "nodes", "aborted_digests")
    content = signed.decode_content()
    fields = {name: getattr(content, name) for name in names}
    manifest = FleetManifest(**fields, is_promoted=bool(content.promoted_digests))
    authority = load_authority(Path("fleet"), definition)
    fleet.client.document = sign_manifest(manifest, signed.header.version, authority).encode_document()
    Path("fleet/published.manifest").write_bytes(fleet.client.document)


@pytest.mark.parametrize("is_earlier_release", [False, True])
@pytest.mark.parametrize(
    ("sensors", "tasks"), [("position+lidar", "beam"), ("lidar", "beam"), ("position", "blockage")]
)
def test_abort_removes_the_sensors_and_tasks_of_the_canary(fleet, sensors, tasks, is_earlier_release):
    table = read_toml(Path("fleet/fleet.toml"))
    fleet.edit_fleet(encoders=table["encoders"] | {"lidar": {"input_shape": [8]}}, tasks={"beam": {}, "blockage": {}})
    fleet.set_row("b", sensors, "a", "test", tasks)
    fleet.enroll_nodes()
    fleet.edit_node("b", adapters={"lidar": {"input_shape": [4]}} if "lidar" in sensors else None)
    start_canary(fleet)
    start_canary(fleet, 32)
    if is_earlier_release:
        convert_to_earlier_release(fleet)

    fleet.end_canary("abort")

    config = fleet.get_config("b")
    assert (config.sensors, config.tasks, config.adapters) == (("position",), ("beam",), {})
    assert get_hidden_sizes(fleet) == [16] * 3


def list_adapter_arguments(fleet):
    return [item.arguments if (item := fleet.get_config(i).adapters.get("position")) else None for i in "abc"]


@pytest.mark.parametrize("failure", [None, "reply"])
@pytest.mark.parametrize("command", ["abort", "promote"])
def test_adapter_for_a_canarys_input_shape_applies_only_with_that_shape(fleet, command, failure):
    """Node c has had an adapter before."""
    old, new = {"axes": [1, 0]}, {"axes": [0]}
    fleet.edit_node("c", adapters={"position": {"input_shape": [1, 2], "arguments": old}})
    fleet.publish_fleet()
    fleet.edit_encoder("position", input_shape=[4])
    for node_id in "abc":
        fleet.edit_node(node_id, adapters={"position": {"input_shape": [2], "arguments": new}})
    for hidden_size in (24, 32):
        start_canary(fleet, hidden_size)
        assert list_adapter_arguments(fleet) == [None, new, old]

    if failure:
        fleet.client.failure = failure
        fleet.end_canary(command, 1)
    fleet.end_canary(command)

    expected = [None, None, old] if command == "abort" else [new] * 3
    assert list_adapter_arguments(fleet) == expected
    if command == "abort":
        fleet.edit_encoder("position", input_shape=[2], arguments={"hidden_sizes": [16]})
    fleet.publish_fleet()
    assert list_adapter_arguments(fleet) == expected


@pytest.mark.parametrize("failure", [None, "request", "reply"])
def test_canary_that_returns_to_the_stable_input_shape_ends_the_adapters_of_the_replaced_one(fleet, failure):
    """Node c gets another adapter together with the second canary."""
    edited = {"axes": [1, 0]}
    fleet.edit_encoder("position", input_shape=[4])
    for node_id in "abc":
        fleet.edit_node(node_id, adapters={"position": {"input_shape": [2], "arguments": {"axes": [0]}}})
    start_canary(fleet)
    fleet.edit_encoder("position", input_shape=[2])
    fleet.edit_node("c", adapters={"position": {"input_shape": [1, 2], "arguments": edited}})

    if failure:
        fleet.client.failure = failure
        start_canary(fleet, 32, expected_status=1)
    start_canary(fleet, 32)

    assert list_adapter_arguments(fleet) == [None, None, edited]


def test_installed_adapter_from_another_shape_outlasts_a_first_canary(fleet):
    for node_id in "ab":
        fleet.edit_node(node_id, adapters={"position": {"input_shape": [3]}})
    fleet.edit_encoder("position", input_shape=[4])
    start_canary(fleet)

    fleet.end_canary("abort")

    assert list_adapter_arguments(fleet) == [{}, {}, None]


def test_canary_whose_upload_has_failed_is_not_promoted(fleet):
    fleet.set_weights_file(8)
    fleet.publish_fleet("--group test")
    fleet.client.files.clear()

    assert "lacks a part of the canary's position weights file" in fleet.end_canary("promote", 2)
    fleet.publish_fleet("--group test")
    fleet.end_canary("promote")


def test_node_that_runs_with_a_reissued_key_is_no_entry_point(fleet):
    fleet.client.public_key = read_registry(Path("fleet")).issued_keys["a"]
    fleet.run_command("enroll fleet inventory.csv --reissue a")

    assert "node a still runs with a revoked key" in fleet.publish_fleet(expected_status=2)
    assert not fleet.client.revoked_keys
    fleet.client.public_key = read_registry(Path("fleet")).issued_keys["a"]
    fleet.publish_fleet()


def test_promotion_that_other_nodes_would_reject_is_refused(fleet):
    fleet.set_row("c", "radar", "b")
    fleet.enroll_nodes()
    fleet.edit_fleet(encoders={"position": read_toml(Path("fleet/fleet.toml"))["encoders"]["position"]})
    start_canary(fleet)

    assert "node c: sensors: 'radar'" in fleet.end_canary("promote", 2)


@pytest.mark.parametrize("failure", ["request", "reply"])
@pytest.mark.parametrize(("command", "expected_size"), [("abort", 16), ("promote", 24)])
def test_failed_end_of_a_canary_can_be_repeated(fleet, command, expected_size, failure):
    start_canary(fleet)
    for _ in range(2):
        fleet.client.failure = failure
        fleet.end_canary(command, 1)

    fleet.end_canary(command)

    assert get_hidden_sizes(fleet) == [expected_size] * 3
    assert "no rollout to a group is open" in fleet.end_canary(command, 2)


def test_failed_promotion_can_be_aborted(fleet):
    start_canary(fleet)
    fleet.client.failure = "request"
    fleet.end_canary("promote", 1)

    fleet.end_canary("abort")

    assert get_hidden_sizes(fleet) == [16] * 3 and fleet.get_manifest().header.version == 3


def test_promotion_spreads_no_canary_whose_publication_failed(fleet):
    start_canary(fleet)
    fleet.client.failure = "request"
    start_canary(fleet, 1, expected_status=1)

    fleet.end_canary("promote")

    assert get_hidden_sizes(fleet) == [24] * 3


def test_promotion_through_a_node_that_shows_another_canary_is_refused(fleet):
    start_canary(fleet)
    document = fleet.client.document
    start_canary(fleet, 1)
    fleet.client.document = document

    assert "lacks the canary of manifest 2" in fleet.end_canary("promote", 2)


def test_abort_withdraws_a_canary_that_only_another_node_has_received(fleet):
    start_canary(fleet)
    fleet.client.failure = "request"
    start_canary(fleet, 1, expected_status=1)
    digest = compute_encoder_digest(load_fleet_definition(Path("fleet/fleet.toml")), "position")

    fleet.end_canary("abort")

    assert digest in fleet.get_config("b").encoder_histories["position"].withdrawn


def test_encoder_of_each_aborted_canary_is_refused(fleet):
    for hidden_size in (24, 32):
        start_canary(fleet, hidden_size)
        fleet.end_canary("abort")
    fleet.set_hidden_size(24)

    assert "of the aborted rollout" in fleet.publish_fleet(expected_status=2)


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_promotion_covers_no_sensor_that_a_node_gains_later(fleet, is_earlier_release):
    fleet.set_hidden_size(24, "radar")
    start_canary(fleet)
    fleet.end_canary("promote")
    if is_earlier_release:
        convert_to_earlier_release(fleet)
    fleet.set_row("c", "position+radar", "b")
    fleet.enroll_nodes()

    for _ in range(2):
        fleet.publish_fleet()
        assert [fleet.get_overlay(node_id).promoted_sensors for node_id in "ac"] == [("position",), ()]


@pytest.mark.parametrize("changes_encoder", [False, True])
def test_promotion_covers_only_the_encoders_of_its_canary(fleet, changes_encoder):
    fleet.set_row("c", "position+radar", "b")
    fleet.enroll_nodes()
    fleet.set_hidden_size(1, "radar")
    fleet.publish_fleet()
    fleet.edit_fleet(budget_bytes=40_000)
    start_canary(fleet, 24 if changes_encoder else 16)

    fleet.end_canary("promote")

    assert fleet.get_overlay("c").promoted_sensors == ("position",) * changes_encoder


def test_promotion_outlasts_other_changes_until_its_encoder_is_withdrawn(fleet):
    start_canary(fleet)
    fleet.end_canary("promote")
    fleet.set_hidden_size(24, "radar")
    fleet.publish_fleet()
    start_canary(fleet, 32)
    fleet.end_canary("abort")
    assert fleet.get_overlay("a").promoted_sensors == ("position",)

    for hidden_size in (16, 24):
        fleet.set_hidden_size(hidden_size)
        fleet.publish_fleet()

    assert not fleet.get_overlay("a").is_promoted


@pytest.mark.parametrize("is_refused", [False, True])
def test_key_in_revoked_keys_is_revoked_whether_or_not_the_manifest_is_valid(fleet, is_refused):
    key = read_registry(Path("fleet")).issued_keys["c"]
    fleet.edit_fleet(revoked_keys=[key], budget_bytes=100 if is_refused else 40_000)

    fleet.publish_fleet(expected_status=2 * is_refused)

    assert fleet.client.revoked_keys == {key}


@pytest.mark.parametrize("change", ["link", "relay"])
def test_change_that_splits_the_mesh_is_refused_unless_it_is_allowed(fleet, change):
    fleet.set_row("c")
    if change == "relay":
        del fleet.rows["b"]
    fleet.enroll_nodes()

    assert "no links would connect a and c" in fleet.publish_fleet(expected_status=2)
    fleet.publish_fleet("--allow-split")
    fleet.publish_fleet()


def test_moved_link_and_retired_leaf_split_nothing(fleet):
    fleet.set_row("c", neighbours="a")
    del fleet.rows["b"]
    fleet.enroll_nodes()

    fleet.publish_fleet()

    assert [peer.id for peer in fleet.get_config("c").peers] == ["a"]


def test_directory_without_its_manifest_signs_nothing_through_a_cut_off_node(fleet):
    fleet.publish_fleet()
    fleet.client.is_cut_off = lambda: True
    fleet.publish_fleet()
    Path("fleet/published.manifest").unlink()

    assert "latest manifest is unknown" in fleet.publish_fleet(expected_status=2)


def test_canary_with_a_nan_argument_can_be_promoted_after_a_failure(fleet):
    fleet.edit_fleet(tasks={"beam": {}, "site": {"factory": "site:build_task", "arguments": {"fill": math.nan}}})
    start_canary(fleet)
    fleet.client.failure = "reply"
    fleet.end_canary("promote", 1)

    fleet.end_canary("promote")

    assert get_hidden_sizes(fleet) == [24] * 3
