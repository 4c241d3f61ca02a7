"""A node without `fleet.earlier-*.toml` whose neighbours reject a rollout's encoder."""

from pathlib import Path

import pytest
import safetensors.torch
from msgspec.structs import replace

from sheafmesh.model.encoders import build_mlp_encoder
from tests.control.offline_fleet import OfflineFleet
from tests.node.test_rollout import Fleet

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-reinstalled-node-never-answers.md"
)


def test_reinstalled_node_answers_during_an_unpublished_rollout_to_a_worse_encoder():
    fleet = Fleet()
    reinstalled, narrow = fleet.hosts[0], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    for host in fleet.hosts:
        fleet.change_encoders(host, radar=narrow)
    fleet.run_rounds(5)

    reinstalled.replace_disk()
    reinstalled.start_process()

    assert any(fleet.list_served_sources(reinstalled, 40))


def test_manifest_offers_a_replaced_encoder_that_had_another_weights_file(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    fleet = OfflineFleet(monkeypatch, capsys)
    fleet.install_nodes()
    fleet.client.put_file = lambda content: None
    for hidden_size in (8, 1):
        module, filename = build_mlp_encoder((2,), 48, hidden_sizes=[hidden_size]), f"{hidden_size}.safetensors"
        safetensors.torch.save_file(module.state_dict(), Path("fleet", filename))
        fleet.edit_encoder("position", arguments={"hidden_sizes": [hidden_size]}, pretrained_weights=filename)
        fleet.publish_fleet()

    offered_arguments = [
        table["encoders"]["position"].get("arguments") for table in fleet.get_overlay("b").earlier_fleets
    ]

    assert {"hidden_sizes": [8]} in offered_arguments
