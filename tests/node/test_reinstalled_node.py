"""A node without `fleet.earlier-*.toml` whose neighbours reject a rollout's encoder."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.selection import Source
from sheafmesh.node import peer_definitions
from sheafmesh.node.definition import compute_encoder_digests, describe_model, get_log_ids
from tests.control.offline_fleet import OfflineFleet
from tests.node.lone_node import LONE_CONFIG, change_encoder


@pytest.mark.parametrize(
    "has_custom_factory",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/reinstalled-node-never-answers.md"
            ),
        ),
    ],
)
def test_reinstalled_node_answers_during_an_unpublished_rollout_to_a_worse_encoder(
    trained_fleet, has_custom_factory, request
):
    if has_custom_factory:
        request.getfixturevalue("no_peer_definitions")
    fleet = trained_fleet
    reinstalled, narrow = fleet.hosts[0], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    parameter_count = len(reinstalled.node.served.model.encoders["radar"])
    for host in fleet.hosts:
        fleet.change_encoders(host, radar=narrow)
    fleet.run_rounds(5)

    reinstalled.replace_disk()
    reinstalled.start_process()

    assert set(fleet.list_served_sources(reinstalled, 40)) == {(), (Source.RETAINED,)}
    fleet.change_encoders(reinstalled, radar=narrow)
    assert fleet.list_served_sources(reinstalled, 10)[-1] == (Source.RETAINED,)
    assert len(reinstalled.node.served.model.encoders["radar"]) == parameter_count


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"factory": "os:system"}, "expected a built-in factory"),
        ({"pretrained_weights": "weights.safetensors"}, "no pretrained_weights"),
        ({"input_shape": (2**20,)}, "input_shape"),
        ({"arguments": {"hidden_sizes": [2**20, 2**20]}}, "parameters exceed the limit"),
        ({"arguments": {"hidden_sizes": [1] * 5000}}, "bytes exceed the limit"),
        ({"arguments": {"width": 3}}, "width"),
        ({"arguments": {"hidden_sizes": [3]}}, "not the log ids"),
    ],
)
def test_invalid_definition_from_a_peer_is_refused(fields, message, monkeypatch):
    definition = describe_model(LONE_CONFIG, compute_encoder_digests(LONE_CONFIG.fleet))
    log_id = get_log_ids(definition.digests)["radar"]
    with monkeypatch.context() as patch:
        patch.setattr(peer_definitions, "_is_built_in", lambda _: True)
        encoders = change_encoder(LONE_CONFIG, "radar", **fields).fleet.encoders
        answer = peer_definitions.encode_definition(replace(definition, encoders=encoders), "radar")

    with pytest.raises(ValueError, match=message):
        peer_definitions.decode_definitions(
            LONE_CONFIG, {"radar": log_id}, {peer_definitions.get_definition_id(log_id): answer}
        )


def test_manifest_offers_a_replaced_encoder_that_had_another_weights_file(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    fleet = OfflineFleet(monkeypatch, capsys)
    fleet.install_nodes()
    for hidden_size in (8, 1):
        fleet.set_weights_file(hidden_size)
        fleet.publish_fleet()

    offered_arguments = [
        table["encoders"]["position"].get("arguments") for table in fleet.get_overlay("b").earlier_fleets
    ]

    assert {"hidden_sizes": [8]} in offered_arguments
