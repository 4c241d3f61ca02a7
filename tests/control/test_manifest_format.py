"""Release 0.5.1 would misread this release's manifests, so it must refuse them. Its own stay valid."""

from pathlib import Path
from types import SimpleNamespace

import pytest
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey

from sheafmesh.control.manifest import HEADER_BYTES, verify_document
from sheafmesh.mesh.identity import SIGNATURE_BYTES
from sheafmesh.runtime.control_client import ControlClient
from sheafmesh.runtime.fleet.enrollment import load_authority

FIRST_PREFIX = b"sheafmesh-manifest-1"
CLAIM_BYTES = HEADER_BYTES - SIGNATURE_BYTES


@pytest.fixture
def fleet(offline_fleet):
    offline_fleet.install_nodes()
    return offline_fleet


def load_signing_key(fleet):
    return SigningKey(load_authority(Path("fleet"), fleet.client.config.fleet).seed)


def test_signature_is_invalid_under_the_prefix_of_the_first_format(fleet):
    fleet.publish_fleet()
    claim, signature = fleet.client.document[:CLAIM_BYTES], fleet.client.document[CLAIM_BYTES:HEADER_BYTES]

    with pytest.raises(BadSignatureError):
        load_signing_key(fleet).verify_key.verify(FIRST_PREFIX + claim, signature)


def test_manifest_of_the_first_format_is_read_and_continued(fleet):
    fleet.publish_fleet()
    claim, content = fleet.client.document[:CLAIM_BYTES], fleet.client.document[HEADER_BYTES:]
    fleet.client.document = claim + load_signing_key(fleet).sign(FIRST_PREFIX + claim).signature + content
    Path("fleet/published.manifest").write_bytes(fleet.client.document)
    assert verify_document(fleet.client.document, fleet.client.config.fleet.authority_key).content == content

    fleet.edit_fleet(budget_bytes=40_000)

    assert "Published manifest 2" in fleet.publish_fleet()


def test_publish_through_a_node_of_the_first_format_signs_nothing(fleet):
    state = {"document": None, "public_key": "", "pending_link_removals": [], "files": {}}
    fleet.client = ControlClient(SimpleNamespace(config=fleet.client.config, request_json=lambda *_: state))

    assert "node a runs a release with manifest format 1" in fleet.publish_fleet(expected_status=1)
    assert not list(Path("fleet").glob("*.manifest"))
