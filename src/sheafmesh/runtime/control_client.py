"""The client side of the routes through which one node operates the fleet."""

import base64
import logging
from typing import Any

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.control.manifest import FleetRevision
from sheafmesh.mesh.blobs import encode_blocks
from sheafmesh.runtime.client import NodeClient

# 142 kB, which arrive within the timeout of a request down to 40 kbps.
BLOCKS_PER_REQUEST = 128

_logger = logging.getLogger(__name__)


class ControlClient:
    """Its methods raise `NodeRequestError`."""

    def __init__(self, client: NodeClient) -> None:
        self._client = client

    @property
    def config(self) -> NodeConfig:
        """The configuration with which the client was created."""
        assert self._client.config is not None
        return self._client.config

    def get_mesh_status(self) -> Any:
        """Return the parsed body of `GET /v1/mesh`."""
        return self._client.request_json("GET", "/v1/mesh")

    def is_cut_off(self) -> bool:
        """Return whether the node has links, of which none is up."""
        links = self._client.get_status()["links"]
        return bool(links) and not any(link["is_up"] for link in links)

    def get_document(self) -> bytes | None:
        """Return the node's latest manifest, which is not verified."""
        document = self._client.request_json("GET", "/v1/manifest")["document"]
        return base64.b64decode(document) if document else None

    def get_public_key(self) -> str | None:
        """Return the key with which the node runs. Release 0.5.0 does not report it."""
        key: str | None = self._client.request_json("GET", "/v1/manifest").get("public_key")
        return key

    def list_incomplete_file_ids(self) -> list[str]:
        """Return the files of the node's manifest of which it lacks blocks."""
        files = self._client.request_json("GET", "/v1/manifest")["files"]
        return [file_id for file_id, item in files.items() if item["stored_block_count"] < item["block_count"]]

    def list_pending_removal_keys(self) -> list[bytes] | None:
        """Return the keys of the link removals that may have a notice, or None for release 0.5.0, which hears none."""
        keys = self._client.request_json("GET", "/v1/manifest").get("pending_link_removals")
        return None if keys is None else [bytes.fromhex(key) for key in keys]

    def get_revision(self, has_files: bool) -> FleetRevision:
        """Return the fleet definition that the node runs. For `has_files`, it must have all the weights files."""
        path = f"/v1/manifest/revision?files={str(has_files).lower()}"
        return msgspec.convert(self._client.request_json("GET", path), FleetRevision)

    def put_document(self, document: bytes) -> None:
        self._client.request_json("PUT", "/v1/manifest", document)

    def put_file(self, content: bytes) -> None:
        """Send what the node lacks of a file that its manifest names."""
        info, blocks = encode_blocks(content)
        progress = self._client.request_json("GET", "/v1/manifest")["files"].get(info.id.hex(), {})
        for start in range(progress.get("stored_block_count", 0), len(blocks), BLOCKS_PER_REQUEST):
            path = f"/v1/manifest/files/{info.id.hex()}?first_block={start}"
            self._client.request_json("PUT", path, b"".join(blocks[start : start + BLOCKS_PER_REQUEST]))

    def post_revocations(self, content: bytes) -> None:
        """Send the content of `revocations.json`. A node that has not stored it would forget it at a restart."""
        if not self._client.request_json("POST", "/v1/revocations", content).get("is_durable", True):
            _logger.warning(
                "%s enforces the revocations, but stores them only once its disk has room; repeat this through "
                "another node if it has no link",
                self._client.url,
            )
