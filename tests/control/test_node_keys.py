"""A node's published keys depend only on its id and the latest manifest."""

import errno
import math
import random
import shutil
import uuid
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
import safetensors.torch
from msgspec.structs import replace

from sheafmesh.config import format_toml, load_node_config, read_toml
from sheafmesh.config.loading import load_with_overlay
from sheafmesh.config.overlay import OverlayState, get_overlay_path
from sheafmesh.control.manifest import (
    MAX_CONTENT_BYTES,
    FleetManifest,
    compute_node_tag,
    group_node_keys,
    sign_manifest,
)
from sheafmesh.mesh.blobs import store_content
from sheafmesh.mesh.identity import Authority
from sheafmesh.model.encoders import build_mlp_encoder
from sheafmesh.node.limits import compute_healing_budget_bytes
from sheafmesh.runtime.daemon.overlay_trials import MAX_TRIAL_START_COUNT, OverlayTrials
from sheafmesh.runtime.daemon.published_files import PublishedFiles
from sheafmesh.runtime.fleet.enrollment import MANIFEST_FILENAME, load_authority
from sheafmesh.runtime.fleet.revisions import PUBLISHED_NODE_KEYS, list_node_keys

EVICTING = {"storage": {"sample_overflow": "evict_oldest", "sample_limit_bytes": 2**20}}
LARGE = {"storage": {"sample_limit_bytes": 2**30}}


def list_peer_ids(config):
    return [peer.id for peer in config.peers]


def create_trials(node_id):
    path = Path(node_id, "node.toml").absolute()
    return OverlayTrials(load_node_config(path), path)


@pytest.mark.parametrize(
    "keys",
    [{"settings": EVICTING}, {"uplink_kbps": 90.0}, {"adapters": {"position": {"input_shape": [4]}}}],
    ids=lambda keys: next(iter(keys)),
)
def test_key_with_which_a_node_was_installed_can_be_removed(offline_fleet, keys):
    fleet, (key,) = offline_fleet, keys
    fleet.edit_node("b", **keys)
    fleet.install_nodes()
    fleet.edit_node("b", **{key: None})

    fleet.publish_fleet()

    assert getattr(fleet.get_config("b"), key) == getattr(fleet.get_config("a"), key)


def test_inventory_can_return_to_its_first_values(offline_fleet):
    fleet = offline_fleet
    fleet.set_row("c", "radar", "a+b")
    fleet.enroll_nodes()
    fleet.install_nodes()
    fleet.set_row("c", neighbours="b")
    fleet.enroll_nodes()

    fleet.publish_fleet()

    assert (fleet.get_config("c").sensors, list_peer_ids(fleet.get_config("c"))) == (("position",), ["b"])
    assert list_peer_ids(fleet.get_config("a")) == ["b"]


def mark_open_bug(value, filename):
    return pytest.param(
        value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/{filename}")
    )


@pytest.mark.parametrize("is_large", [False, mark_open_bug(True, "bugs/unseen-edit-stays-in-force.md")])
def test_link_with_which_a_node_was_installed_can_be_removed(offline_fleet, is_large, monkeypatch):
    if is_large:
        monkeypatch.setattr("sheafmesh.runtime.fleet.node_keys.MAX_LINK_BYTES", 0)
    fleet, peers = offline_fleet, read_toml(Path("fleet/nodes/c/node.toml"))["peers"]
    fleet.edit_node("c", peers=[*peers, {"id": "a", "address": "127.0.0.1:7397"}])
    fleet.install_nodes()
    fleet.edit_node("c", peers=peers)

    fleet.publish_fleet()

    assert list_peer_ids(fleet.get_config("c")) == ["b"]


@pytest.mark.parametrize("seed", range(6))
def test_every_installed_copy_of_a_node_gets_the_keys_of_the_directory(offline_fleet, seed):
    """Node c is installed again after each random edit, which no command need have seen. A command may fail once."""
    fleet, rng, paths = offline_fleet, random.Random(seed), []
    for step_index in range(12):
        match rng.choice(["inventory", "settings", "peers", "guests"]):
            case "inventory":
                fleet.set_row("c", rng.choice(["position", "radar", "position+radar"]), rng.choice(["a", "b", "a+b"]))
                fleet.enroll_nodes()
            case "settings":
                fleet.edit_node("c", settings=rng.choice([None, EVICTING, LARGE]))
            case "peers":
                fleet.edit_node("c", peers=[{"id": i, "address": f"127.0.0.1:{rng.randint(7000, 7002)}"} for i in "ab"])
            case "guests":
                fleet.edit_node("c", max_guest_links=rng.choice([None, 0, 2]))
        paths.append(shutil.copytree(Path("fleet/nodes/c"), Path(f"c{step_index}")))
        if step_index % 4 == 3:
            fleet.client.failure = rng.choice(["request", "reply"])
            fleet.publish_fleet(expected_status=1)
            fleet.publish_fleet()
            expected = load_node_config("fleet/nodes/c/node.toml")
            for config in map(fleet.get_config, paths):
                assert all(getattr(config, key) == getattr(expected, key) for key in PUBLISHED_NODE_KEYS)


def test_links_change_and_return_after_a_fleet_has_outgrown_their_limit(offline_fleet, monkeypatch):
    fleet = offline_fleet
    fleet.install_nodes()
    fleet.publish_fleet()
    monkeypatch.setattr("sheafmesh.runtime.fleet.node_keys.MAX_LINK_BYTES", 0)

    for neighbours, expected_ids in (("a+b", ["a", "b"]), ("b", ["b"])):
        fleet.set_row("c", neighbours=neighbours)
        fleet.enroll_nodes()
        fleet.publish_fleet()
        assert sorted(list_peer_ids(fleet.get_config("c"))) == expected_ids
        assert not any("peers" in group.keys for group in fleet.get_manifest().decode_content().node_groups)


def test_publish_refuses_the_budget_that_enroll_refuses(offline_fleet):
    fleet = offline_fleet
    fleet.install_nodes()
    minimum_bytes = compute_healing_budget_bytes(load_node_config("b/node.toml"), 2)
    fleet.edit_fleet(budget_bytes=minimum_bytes - 1)

    assert f"needs at least {minimum_bytes}" in fleet.publish_fleet(expected_status=2)
    fleet.edit_fleet(budget_bytes=minimum_bytes)
    fleet.publish_fleet()


def test_directory_has_the_http_address_of_a_node_whose_port_is_published(offline_fleet):
    fleet = offline_fleet
    fleet.install_nodes()
    fleet.publish_fleet()
    fleet.rows["c"] = fleet.rows["c"].replace(":7399", ":7500")
    fleet.enroll_nodes()

    fleet.publish_fleet()

    assert load_node_config("fleet/nodes/c/node.toml").http_address == fleet.get_config("c").http_address


def test_new_node_cannot_default_to_the_http_address_that_a_moved_node_keeps(offline_fleet):
    fleet = offline_fleet
    fleet.install_nodes()
    fleet.publish_fleet()
    fleet.set_row("d", neighbours="b")
    fleet.rows["c"], fleet.rows["d"] = (
        fleet.rows["c"].replace(":7399", ":7500"),
        fleet.rows["d"].replace("7400", "7399"),
    )

    with pytest.raises(AssertionError, match=r"node c keeps 127\.0\.0\.1:7399"):
        fleet.enroll_nodes()

    assert not Path("fleet/nodes/d").exists()
    fleet.rows["d"] = fleet.rows["d"].replace("127.0.0.1", "127.0.0.2")
    fleet.enroll_nodes()


def test_publish_asks_each_replaced_default_once_and_no_address_of_the_operator(offline_fleet, monkeypatch):
    fleet, addresses = offline_fleet, []
    monkeypatch.setattr(
        "sheafmesh.runtime.fleet.http_addresses._request_node_id", lambda config: addresses.append(config.http_address)
    )
    fleet.edit_node("c", http_address="127.0.0.1:8000")
    for port in (7400, 7401):
        fleet.rows = {i: f"{i},127.0.0.{ord(i)}:{port},{row.split(',', 2)[2]}" for i, row in fleet.rows.items()}
        fleet.enroll_nodes()

    fleet.publish_fleet()

    assert sorted(addresses) == ["127.0.0.1:7397", "127.0.0.1:7398", "127.0.0.1:7400"]


@pytest.mark.parametrize(("reached_ids", "expected_ids"), [("ac", ("a", "c")), ("a", ()), ("", ())])
def test_trial_requires_the_readdressed_peers_that_the_node_reaches(offline_fleet, reached_ids, expected_ids):
    """The node reaches both peers before its first trial, and `reached_ids` after the revert."""
    fleet = offline_fleet
    fleet.install_nodes()
    fleet.rows = {node_id: row.replace(":73", ":75") for node_id, row in fleet.rows.items()}
    fleet.enroll_nodes()
    fleet.publish_fleet()
    trials, peers = create_trials("b"), load_node_config("b/node.toml").peers
    trials.begin_trial(fleet.get_overlay("b"), True, peers)
    assert trials.state.trial.readdressed_peer_ids == ("a", "c")
    trials.revert_trial("no answer came")

    trials.begin_trial(fleet.get_overlay("b"), True, [peer for peer in peers if peer.id in reached_ids])

    assert trials.state.trial.readdressed_peer_ids == expected_ids


def test_node_that_is_newer_than_the_manifest_keeps_its_own_keys(offline_fleet):
    fleet = offline_fleet
    fleet.publish_fleet()
    fleet.set_row("d", neighbours="c")
    fleet.enroll_nodes()
    fleet.edit_node("d", settings=LARGE)
    fleet.install_nodes("d")

    assert fleet.get_config("d").settings.storage.sample_limit_bytes == 2**30


@pytest.mark.parametrize("is_enrolled_again", [False, True])
@pytest.mark.parametrize("is_published", [False, True])
def test_directory_without_the_nodes_files_changes_no_key(offline_fleet, is_published, is_enrolled_again):
    fleet = offline_fleet
    fleet.edit_node("b", settings=EVICTING if is_published else LARGE)
    fleet.install_nodes()
    if is_published:
        fleet.edit_node("b", settings=LARGE)
        fleet.publish_fleet()
        Path("fleet/published.manifest").unlink()
    shutil.rmtree("fleet/nodes")
    if is_enrolled_again:
        fleet.enroll_nodes()

    for _ in range(2):
        fleet.publish_fleet()
        assert fleet.get_config("b").settings.storage.sample_limit_bytes == 2**30


@pytest.mark.parametrize("has_manifest", [False, True])
def test_older_copy_of_the_directory_undoes_no_key_and_no_added_node(offline_fleet, has_manifest):
    fleet = offline_fleet
    fleet.install_nodes()
    if has_manifest:
        fleet.publish_fleet()
    shutil.copytree("fleet", "backup")
    fleet.set_row("d", neighbours="c")
    fleet.enroll_nodes()
    fleet.install_nodes("d")
    for node_id in "bd":
        fleet.edit_node(node_id, settings=LARGE)
    fleet.publish_fleet()
    shutil.rmtree("fleet")
    shutil.move("backup", "fleet")

    for _ in range(2):
        fleet.publish_fleet()
        assert [fleet.get_config(i).settings.storage.sample_limit_bytes for i in "bd"] == [2**30] * 2
        assert list_peer_ids(fleet.get_config("c")) == ["b", "d"]


def test_older_copy_of_the_directory_does_not_roll_back_an_encoder(offline_fleet):
    fleet = offline_fleet
    fleet.publish_fleet()
    shutil.copytree("fleet", "backup")
    fleet.set_hidden_size(24)
    fleet.publish_fleet()
    shutil.rmtree("fleet")
    shutil.move("backup", "fleet")

    assert "is older than the fleet's manifest" in fleet.publish_fleet(expected_status=2)


def restore_copy_from_before(fleet, change_fleet):
    """Publish `change_fleet`'s edits, and restore the directory from before those."""
    shutil.copytree("fleet", "backup")
    change_fleet()
    fleet.publish_fleet()
    shutil.rmtree("fleet")
    shutil.move("backup", "fleet")


@pytest.mark.parametrize("is_published_first", [False, True])
def test_older_inventory_undoes_no_published_sensor_and_no_link(offline_fleet, is_published_first):
    def change_inventory():
        fleet.set_row("b", "position+radar", "a")
        fleet.set_row("d", neighbours="c")
        fleet.enroll_nodes()

    fleet, rows = offline_fleet, dict(offline_fleet.rows)
    fleet.install_nodes()
    fleet.publish_fleet()
    restore_copy_from_before(fleet, change_inventory)
    fleet.rows = rows
    if is_published_first:
        fleet.publish_fleet()
    fleet.set_row("e", neighbours="c")

    for _ in range(2):
        fleet.enroll_nodes()
        fleet.publish_fleet()
        assert sorted(fleet.get_config("b").sensors) == ["position", "radar"]
        assert sorted(list_peer_ids(fleet.get_config("c"))) == ["b", "d", "e"]
    assert "The inventory lacks the published sensors" in fleet.run_command("enroll fleet inventory.csv")

    for sensors in ("position+radar", "position"):
        fleet.set_row("b", sensors, "a")
        fleet.enroll_nodes()
    fleet.publish_fleet()
    assert fleet.get_config("b").sensors == ("position",)


@pytest.mark.parametrize("old_settings", [None, EVICTING])
@pytest.mark.parametrize("options", ["", "--group test"])
def test_edited_older_copy_of_the_directory_undoes_no_setting_of_the_fleet(offline_fleet, old_settings, options):
    fleet, edit = offline_fleet, {"sheaf": {"mode": "off"}}
    fleet.edit_fleet(settings=old_settings or {})
    fleet.publish_fleet()
    restore_copy_from_before(fleet, lambda: fleet.edit_fleet(settings=LARGE))

    fleet.edit_fleet(settings=(old_settings or {}) | edit)
    assert "changes to settings in fleet.toml" in fleet.publish_fleet(options, expected_status=2)

    fleet.edit_fleet(settings=LARGE | edit)
    fleet.publish_fleet(options)


def test_abort_from_an_older_copy_of_the_directory_leaves_it_older(offline_fleet):
    fleet = offline_fleet
    fleet.publish_fleet()
    shutil.copytree("fleet", "backup")
    fleet.edit_fleet(settings=LARGE)
    fleet.publish_fleet()
    fleet.set_hidden_size(24)
    fleet.publish_fleet("--group test")
    shutil.rmtree("fleet")
    shutil.move("backup", "fleet")
    fleet.end_canary("abort")

    assert "changes to settings in fleet.toml" in fleet.publish_fleet(expected_status=2)
    for settings in (LARGE, {}):
        fleet.edit_fleet(settings=settings)
        fleet.publish_fleet()


@pytest.mark.parametrize("old_settings", [None, EVICTING])
def test_edited_older_copy_of_a_nodes_file_keeps_both_changes(offline_fleet, old_settings):
    fleet = offline_fleet
    fleet.edit_node("b", settings=old_settings)
    fleet.install_nodes()
    fleet.publish_fleet()
    restore_copy_from_before(fleet, lambda: fleet.edit_node("b", settings=LARGE))
    fleet.edit_node("b", settings=(old_settings or {}) | {"sheaf": {"mode": "off"}})

    fleet.publish_fleet()

    assert fleet.get_overlay("b").node["settings"] == LARGE | {"sheaf": {"mode": "off"}}


def test_edit_of_a_recreated_file_keeps_the_other_published_settings(offline_fleet):
    fleet, edit = offline_fleet, {"sheaf": {"mode": "off"}}
    fleet.install_nodes()
    fleet.edit_node("b", settings=LARGE)
    fleet.publish_fleet()
    Path("fleet/nodes/b/node.toml").unlink()
    fleet.enroll_nodes()

    for expected in (LARGE | edit, edit):
        fleet.edit_node("b", settings=edit)
        fleet.publish_fleet()
        assert fleet.get_overlay("b").node["settings"] == expected


@pytest.mark.parametrize("has_baselines", [False, True])
def test_node_of_an_earlier_release_keeps_its_own_files_keys_until_they_are_published(offline_fleet, has_baselines):
    fleet, path = offline_fleet, Path("fleet/baselines.json")
    fleet.install_nodes()
    Path("b/node.toml").write_text(format_toml(read_toml(Path("b/node.toml")) | {"settings": LARGE}))
    path.write_text(path.read_text().replace(', "has_all_keys": true', ""))
    if not has_baselines:
        path.unlink()

    for settings, expected_limit in ((None, 2**30), (None, 2**30), (EVICTING, 2**20), (None, 2**28)):
        fleet.edit_node("b", settings=settings)
        fleet.enroll_nodes()
        fleet.publish_fleet()
        assert fleet.get_config("b").settings.storage.sample_limit_bytes == expected_limit


@pytest.mark.parametrize("is_upgraded", [True, False])
def test_upgraded_node_without_a_baseline_keeps_its_own_value_until_the_directory_changes(offline_fleet, is_upgraded):
    fleet = offline_fleet
    fleet.edit_node("b", settings=EVICTING)
    fleet.install_nodes()
    Path("b/node.toml").write_text(format_toml(read_toml(Path("b/node.toml")) | {"settings": LARGE}))
    Path("fleet/baselines.json").unlink()
    if is_upgraded:
        fleet.run_command("upgrade fleet")

    for settings, expected_limit in ((EVICTING, 2**30), (None, 2**28)):
        fleet.edit_node("b", settings=settings)
        fleet.publish_fleet()
        assert fleet.get_config("b").settings.storage.sample_limit_bytes == expected_limit


@pytest.mark.parametrize("is_enrolled_again", [False, True])
def test_first_manifest_without_a_baseline_adds_the_values_that_a_nodes_own_file_lacks(
    offline_fleet, is_enrolled_again, caplog
):
    fleet, path = offline_fleet, Path("b/node.toml")
    fleet.install_nodes()
    path.write_text(format_toml(read_toml(path) | {"settings": LARGE, "uplink_kbps": 900.0}))
    Path("fleet/baselines.json").unlink()
    fleet.edit_node("b", settings=EVICTING, uplink_kbps=800.0, max_guest_links=1)
    if is_enrolled_again:
        fleet.enroll_nodes()

    for _ in range(2):
        fleet.publish_fleet()
        config = fleet.get_config("b")
        storage = config.settings.storage
        assert (storage.sample_limit_bytes, storage.sample_overflow) == (2**30, "evict_oldest")
        assert (config.uplink_kbps, config.max_guest_links) == (900.0, 1)
    assert caplog.text.count("its own node.toml for group, max_guest_links, settings, uplink_kbps") == 1

    for uplink_kbps in (700.0, 800.0):
        fleet.edit_node("b", uplink_kbps=uplink_kbps)
        fleet.publish_fleet()
        assert fleet.get_config("b").uplink_kbps == uplink_kbps


def test_file_that_exceeds_the_free_space_leaves_room_for_a_manifest(offline_fleet, monkeypatch):
    def get_disk_usage(path):
        return SimpleNamespace(free=volume_bytes - sum(item.stat().st_size for item in Path("b").rglob("*.blocks")))

    offline_fleet.install_nodes()
    volume_bytes, files = 2**21, PublishedFiles(load_node_config("b/node.toml"))
    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)

    with pytest.raises(OSError, match="too little"):
        store_content(bytes(2 * volume_bytes), files)

    assert get_disk_usage("b").free > 0.45 * volume_bytes
    store_content(bytes(MAX_CONTENT_BYTES), files)


def test_keys_of_12000_nodes_with_long_ids_and_different_uplinks_fit(offline_fleet):
    offline_fleet.publish_fleet()
    rng, stable = random.Random(0), offline_fleet.get_manifest().decode_content().stable
    tables = {
        str(uuid.UUID(int=rng.getrandbits(128))): {
            "sensors": rng.sample(["camera", "lidar", "radar", "position"], rng.randint(1, 4)),
            "tasks": rng.sample(["beam", "blockage"], rng.randint(1, 2)),
            "beam_count": rng.choice([16, 32, 64]),
            "uplink_kbps": float(rng.randint(200, 2000)),
        }
        for _ in range(12_000)
    }
    groups = group_node_keys({compute_node_tag(node_id): table for node_id, table in tables.items()})

    signed = sign_manifest(FleetManifest(stable=stable, node_groups=groups), 1, Authority.generate())

    keys = list_node_keys(signed.decode_content(), tables)
    assert all(table.items() <= keys[node_id].items() for node_id, table in tables.items())


def test_files_and_manifests_with_the_obsolete_is_fleet_large_still_open(offline_fleet):
    fleet, directory = offline_fleet, Path("fleet")
    for node_id in "abc":
        fleet.edit_node(node_id, is_fleet_large=True)
    fleet.install_nodes()
    fleet.publish_fleet()
    signed, keys = fleet.get_manifest(), {"is_fleet_large": True}
    content = replace(signed.decode_content(), nodes={"a": keys})
    authority = load_authority(directory, fleet.client.config.fleet)
    fleet.client.document = sign_manifest(content, signed.header.version, authority).encode_document()
    (directory / MANIFEST_FILENAME).write_bytes(fleet.client.document)

    assert fleet.get_config("a").id == "a"
    assert load_with_overlay(Path("b/node.toml"), replace(fleet.get_overlay("b"), node=keys)).id == "b"
    fleet.enroll_nodes()
    fleet.publish_fleet()
    assert "is_fleet_large" not in read_toml(directory / "nodes/a/node.toml")
    assert not fleet.get_manifest().decode_content().nodes


def enroll_line(fleet, rng, port=7400, sensors="position"):
    """Enroll 120 further nodes, whose ids and addresses do not compress."""
    previous_id = "c"
    for _ in range(120):
        node_id, host = f"{rng.getrandbits(128):x}", ".".join(str(rng.randrange(1, 255)) for _ in range(3))
        fleet.rows[node_id] = f"{node_id},127.{host}:{port},{sensors},beam,{previous_id},,,"
        previous_id = node_id
    fleet.enroll_nodes()
    return node_id


@pytest.mark.parametrize("change", ["corrected port", "sensor", "port"])
def test_manifest_at_its_limit_omits_only_the_keys_that_the_nodes_have_without_it(offline_fleet, change, monkeypatch):
    monkeypatch.setattr("sheafmesh.runtime.fleet.node_keys.MAX_LINK_BYTES", 0)
    fleet, last_id = offline_fleet, enroll_line(offline_fleet, random.Random(0))
    fleet.install_nodes(["b", last_id])
    fleet.edit_node("b", settings=LARGE)
    fleet.publish_fleet()
    monkeypatch.setattr("sheafmesh.control.manifest.MAX_CONTENT_BYTES", len(fleet.get_manifest().content) + 1000)
    if change != "sensor":
        enroll_line(fleet, random.Random(0), port=7401)
    if change == "port":
        assert "exceed the limit" in fleet.publish_fleet(expected_status=2)
    enroll_line(fleet, random.Random(0), sensors="radar" if change == "sensor" else "position")

    for _ in range(2):
        fleet.publish_fleet()
        expected, config = load_node_config(f"fleet/nodes/{last_id}/node.toml"), fleet.get_config(last_id)
        assert all(getattr(config, key) == getattr(expected, key) for key in PUBLISHED_NODE_KEYS)
        assert fleet.get_overlay("b").node["settings"] == LARGE


def test_change_of_links_that_fits_only_without_its_removed_links_is_published(offline_fleet, monkeypatch, caplog):
    fleet = offline_fleet
    fleet.publish_fleet()
    fleet.set_row("c", neighbours="a")
    fleet.enroll_nodes()
    monkeypatch.setattr(FleetManifest, "is_oversized", lambda manifest: bool(manifest.link_removals))

    fleet.publish_fleet()

    assert not fleet.get_manifest().decode_content().link_removals
    assert "no room for the links that it removes" in caplog.text


def test_new_node_on_a_retired_nodes_machine_ignores_that_overlay(offline_fleet):
    fleet = offline_fleet
    fleet.install_nodes()
    fleet.edit_node("c", settings={"encoder": {"privacy": "off"}})
    fleet.publish_fleet()
    create_trials("c").accept_overlay(fleet.get_overlay("c"))
    assert load_node_config("c/node.toml").settings.encoder.privacy == "off"
    fleet.set_row("d", neighbours="a")
    fleet.enroll_nodes()

    shutil.copytree("fleet/nodes/d", "c", dirs_exist_ok=True)

    assert load_node_config("c/node.toml").settings.encoder.privacy == "budget"
    assert create_trials("c").state.applied is None


def test_infinite_argument_outlasts_a_restart(offline_fleet):
    fleet, adapter = offline_fleet, {"input_shape": [4], "arguments": {"limits": [math.inf, -math.inf]}}
    fleet.install_nodes()
    fleet.edit_node("b", adapters={"position": adapter})
    fleet.publish_fleet()

    create_trials("b").accept_overlay(fleet.get_overlay("b"))

    assert load_node_config("b/node.toml").adapters["position"].arguments == adapter["arguments"]
    assert read_toml(Path("fleet/nodes/b/node.toml"))["adapters"] == {"position": adapter}


@pytest.mark.parametrize("start_count", [0, MAX_TRIAL_START_COUNT])
def test_full_disk_in_a_trial_prevents_no_start(offline_fleet, monkeypatch, start_count):
    def raise_disk_full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    offline_fleet.install_nodes()
    offline_fleet.publish_fleet()
    trials = create_trials("b")
    trials.begin_trial(offline_fleet.get_overlay("b"), had_links=True)
    for _ in range(start_count):
        trials.count_process_start()
    monkeypatch.setattr(PublishedFiles, "write_state", raise_disk_full)
    trials = create_trials("b")

    is_reverted = trials.count_process_start()

    assert is_reverted == (trials.state.applied is None) == (start_count == MAX_TRIAL_START_COUNT)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_retired_node_keeps_its_published_keys(offline_fleet, is_revoked):
    fleet = offline_fleet
    fleet.install_nodes()
    fleet.edit_node("c", settings=LARGE)
    fleet.publish_fleet()
    del fleet.rows["c"]
    fleet.enroll_nodes()
    fleet.run_command("enroll fleet inventory.csv" + " --revoke c" * is_revoked)

    fleet.publish_fleet()

    assert fleet.get_config("c").settings.storage.sample_limit_bytes == 2**30


def store_earlier_overlay(fleet, node_id):
    """Write the manifest and its overlay as an earlier release did."""
    trials = create_trials(node_id)
    trials.files.write_manifest(fleet.get_manifest())
    state = OverlayState(applied=replace(fleet.get_overlay(node_id), node_id=None))
    get_overlay_path(f"{node_id}/identity.key").write_bytes(msgspec.json.encode(state))


def test_start_restores_an_infinite_argument_that_an_earlier_release_has_lost(offline_fleet):
    fleet, arguments = offline_fleet, {"limit": math.inf}
    fleet.install_nodes()
    fleet.edit_node("b", adapters={"position": {"input_shape": [4], "arguments": arguments}})
    fleet.publish_fleet()
    store_earlier_overlay(fleet, "b")

    assert create_trials("b").count_process_start()

    assert load_node_config("b/node.toml").adapters["position"].arguments == arguments


def test_start_replaces_an_earlier_releases_overlay_of_another_node(offline_fleet):
    fleet = offline_fleet
    fleet.install_nodes()
    fleet.edit_node("c", settings={"encoder": {"privacy": "off"}})
    fleet.publish_fleet()
    store_earlier_overlay(fleet, "c")
    shutil.copytree("fleet/nodes/a", "c", dirs_exist_ok=True)

    assert create_trials("c").count_process_start()

    assert load_node_config("c/node.toml").settings.encoder.privacy == "budget"


def test_start_writes_a_damaged_weights_file_again(offline_fleet):
    fleet, content = offline_fleet, safetensors.torch.save(build_mlp_encoder((2,), 48, hidden_sizes=[16]).state_dict())
    fleet.install_nodes()
    Path("fleet/weights.safetensors").write_bytes(content)
    fleet.edit_encoder("position", pretrained_weights="weights.safetensors")
    trials = create_trials("b")
    fleet.client.put_file = lambda content: store_content(content, trials.files)
    fleet.publish_fleet()
    trials.files.write_manifest(fleet.get_manifest())
    trials.accept_overlay(fleet.get_overlay("b"))
    path = Path(load_node_config("b/node.toml").fleet.encoders["position"].pretrained_weights)
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))

    create_trials("b").count_process_start()

    assert path.read_bytes() == content


def test_keys_that_an_earlier_release_has_skipped_get_one_trial(offline_fleet):
    offline_fleet.install_nodes()
    offline_fleet.publish_fleet()
    store_earlier_overlay(offline_fleet, "b")
    trials = create_trials("b")
    earlier_overlay = trials.state.applied
    assert trials.count_process_start()

    trials.revert_trial("the node failed")

    assert not create_trials("b").count_process_start()
    assert create_trials("b").state.applied == earlier_overlay
