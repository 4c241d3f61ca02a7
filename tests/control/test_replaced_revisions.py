"""A manifest gives a reinstalled node the definitions that other nodes may still serve."""

import asyncio
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from sheafmesh.config import load_node_config
from sheafmesh.config.loading import get_served_digests_path
from sheafmesh.control.distribution import ManifestDistributor
from sheafmesh.mesh.blobs import Blob, store_content
from sheafmesh.node.checkpoint import list_replaced_definitions
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.runtime.daemon.manifest_agent import ManifestAgent
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
from sheafmesh.runtime.fleet.revisions import build_overlay
from tests.control.offline_fleet import OfflineFleet


@pytest.fixture
def fleet(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    fleet = OfflineFleet(monkeypatch, capsys)
    fleet.install_nodes()
    return fleet


def list_replaced_digests(config):
    definitions = list_replaced_definitions(config, compute_encoder_digests(config.fleet))[0]
    return [item.digests["position"] for item in definitions]


def get_digest(config):
    return compute_encoder_digests(config.fleet)["position"]


@pytest.mark.parametrize("options", ["", "--group test"])
def test_node_without_earlier_files_reloads_with_the_replaced_definition(fleet, options):
    expected = [get_digest(fleet.client.config)]
    fleet.set_hidden_size(1)
    fleet.publish_fleet(options)
    path = Path("b/node.toml")
    Path("b/fleet.toml").write_text(Path("fleet/fleet.toml").read_text())
    running, revision = load_node_config(path), fleet.get_manifest().decode_content().get_revision("b")
    assert not running.earlier_fleets

    assert list_replaced_digests(fleet.get_config("b")) == expected
    trials, overlay = OverlayTrials(running, path), fleet.get_overlay("b")
    assert trials.verify_overlay(overlay, revision, running)
    assert not trials.verify_overlay(overlay, revision, fleet.get_config("b"))


def test_manifest_offers_each_replaced_encoder_and_no_withdrawn_one(fleet):
    digests = [get_digest(fleet.client.config)]
    for hidden_size in (2, 3):
        fleet.set_hidden_size(hidden_size)
        fleet.publish_fleet()
        digests.append(get_digest(fleet.get_config("a")))
    assert list_replaced_digests(fleet.get_config("a")) == [digests[1], digests[0]]

    fleet.set_hidden_size(2)
    fleet.publish_fleet()

    assert list_replaced_digests(fleet.get_config("a")) == [digests[0]]


def test_file_of_a_withdrawn_encoder_is_not_distributed(fleet):
    file_counts = []
    for hidden_size in (8, 4, 8):
        fleet.set_weights_file(hidden_size)
        fleet.publish_fleet()
        file_counts.append(len(fleet.get_manifest().decode_content().list_distributed_files()))

    assert file_counts == [1, 2, 1]


def receive_manifest(fleet, config, trials, monkeypatch, free_bytes):
    """Let an agent without a running node take its first step toward the latest manifest. Return its distributor."""
    distributor = ManifestDistributor(config.fleet.authority_key, SimpleNamespace(get_live_peers=list), trials.files, 1)
    distributor.add_manifest(fleet.get_manifest(), 0.0)
    control = SimpleNamespace(distributor=distributor, has_live_peers=lambda _: True, has_lagging_peers=lambda _: True)
    control.link_removals = control.replaced_digests = ()
    agent = ManifestAgent(SimpleNamespace(node=SimpleNamespace(control=control), config=config), trials)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))
    asyncio.run(agent.poll_manifest())
    return distributor


def apply_weights_files(fleet, hidden_sizes):
    """Publish a file for each of `hidden_sizes`, which node b applies. Return its trials."""
    trials = OverlayTrials(load_node_config(path := Path("b/node.toml")), path)
    for hidden_size in hidden_sizes:
        fleet.set_weights_file(hidden_size)
        fleet.publish_fleet()
        info = store_content(Path(f"fleet/{hidden_size}.safetensors").read_bytes(), trials.files)
        trials.files.write_weights_file(Blob(info, trials.files))
        trials.begin_trial(overlay := fleet.get_overlay("b"), False)
        trials.accept_overlay(overlay)
    return trials


def test_holder_without_space_keeps_at_most_four_replaced_weights_files(fleet, monkeypatch):
    trials = apply_weights_files(fleet, range(2, 8))
    fleet.set_weights_file(8)
    fleet.publish_fleet()

    receive_manifest(fleet, load_node_config("b/node.toml"), trials, monkeypatch, 256)

    assert len(list(Path("b").rglob("*.safetensors"))) <= 1 + 4


@pytest.mark.parametrize(("free_bytes", "expected_sizes"), [(256, {3, 9}), (2**30, {3, 5, 6, 7, 8, 9})])
def test_holder_keeps_the_weights_file_that_it_has_last_served(fleet, monkeypatch, free_bytes, expected_sizes):
    """The encoders of hidden sizes 2 and 3 have won their rollouts, and no later one has."""
    digests = []
    for hidden_size in (2, 3):
        apply_weights_files(fleet, [hidden_size])
        digests.append(get_digest(fleet.get_config("b")))
    get_served_digests_path(Path("b/identity.key")).write_text("\n".join(digests))
    trials = apply_weights_files(fleet, range(4, 10))
    fleet.set_weights_file(10)
    fleet.publish_fleet()

    receive_manifest(fleet, load_node_config("b/node.toml"), trials, monkeypatch, free_bytes)

    contents = {path.read_bytes() for path in Path("b").rglob("*.safetensors")}
    assert {size for size in range(2, 10) if Path(f"fleet/{size}.safetensors").read_bytes() in contents} == (
        expected_sizes
    )
    assert digests[1] in list_replaced_digests(load_node_config("b/node.toml"))


@pytest.mark.parametrize("has_space", [True, False])
def test_replaced_files_yield_their_space_to_a_present_one(fleet, monkeypatch, has_space):
    for hidden_size in (8, 4, 2):
        fleet.set_weights_file(hidden_size)
        fleet.publish_fleet()
    config = load_node_config(path := Path("b/node.toml"))
    trials = OverlayTrials(config, path)
    for filename in ("8.safetensors", "4.safetensors"):
        store_content(Path("fleet", filename).read_bytes(), trials.files)
    free_bytes = 2**30 if has_space else Path("fleet/2.safetensors").stat().st_size

    distributor = receive_manifest(fleet, config, trials, monkeypatch, free_bytes)

    assert len(list(Path("b").rglob("*.blocks"))) == (3 if has_space else 1)  # One is the manifest's content.
    assert distributor.files[0] == fleet.get_manifest().decode_content().stable.files["position"]


@pytest.mark.parametrize("sensor", ["radar", "position"])
def test_relay_keeps_the_log_that_holders_run_while_their_files_are_incomplete(fleet, sensor):
    fleet.set_row("b", sensor, "a")
    fleet.enroll_nodes()
    for hidden_size in (8, 4):
        fleet.set_weights_file(hidden_size)
        fleet.publish_fleet()
    signed, base = fleet.get_manifest(), load_node_config("b/node.toml")
    files = signed.decode_content().list_distributed_files()

    for incomplete_files, is_relayed in ((files, True), ((), False)):
        relayed_logs = build_overlay(signed, base, incomplete_files)[0].fleet["relayed_logs"]
        assert (get_digest(fleet.client.config) in {log["digest"] for log in relayed_logs.values()}) == is_relayed
