import msgspec

from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.manifest import EncoderManifest
from sheafmesh.node.manifests import MANIFESTS_RECORD
from tests.node.lone_node import LONE_CONFIG, LoneNode, change_encoder


def test_checkpoint_has_the_manifests_and_a_start_names_what_has_changed(caplog):
    lone = LoneNode()
    lone.run_rounds(2)
    record = lone.store.load_checkpoint().records[MANIFESTS_RECORD]
    assert msgspec.msgpack.decode(record, type=dict[str, EncoderManifest]) == {
        sensor: get_prototype(LONE_CONFIG.fleet, sensor).manifest for sensor in LONE_CONFIG.sensors
    }
    lone.restart_node(LONE_CONFIG)
    assert "differs in" not in caplog.text

    lone.restart_node(change_encoder(LONE_CONFIG, "radar", normalization="none"))

    assert [message for message in caplog.messages if "differs in" in message] == [
        f"node {LONE_CONFIG.id} has a new radar encoder, which differs in scaling"
    ]
