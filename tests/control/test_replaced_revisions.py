"""A manifest gives a reinstalled node the definitions that other nodes may still serve."""

from pathlib import Path

import pytest

from sheafmesh.config import load_node_config
from sheafmesh.node.checkpoint import list_replaced_definitions
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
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
