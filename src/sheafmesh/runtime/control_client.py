"""The client side of the routes through which one node operates the fleet."""

import base64
import logging
from math import ceil
from typing import Any
from urllib.parse import urlencode

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.control.manifest import FleetRevision
from sheafmesh.mesh.blobs import encode_blocks
from sheafmesh.mesh.identity import MANIFEST_FORMAT
from sheafmesh.runtime.client import NodeClient, NodeRequestError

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

    def get_history(self, node_id: str | None, since: float, until: float | None, max_row_count: int) -> Any:
        """Return the parsed body of `GET /v1/history` for the node `node_id`, or for the client's own."""
        query = {"node": node_id, "since": int(since), "until": until and ceil(until), "max_row_count": max_row_count}
        given = {name: value for name, value in query.items() if value is not None}
        return self._client.request_json("GET", f"/v1/history?{urlencode(given)}")

    def is_cut_off(self) -> bool:
        """Return whether the node has links, of which none is up."""
        links = self._client.get_status()["links"]
        return bool(links) and not any(link["is_up"] for link in links)

    def get_document(self) -> bytes | None:
        """Return the node's latest manifest, which is not verified."""
        document = self._get_manifest_state()["document"]
        return base64.b64decode(document) if document else None

    def get_public_key(self) -> str:
        """Return the key with which the node runs."""
        return str(self._get_manifest_state()["public_key"])

    def list_incomplete_file_ids(self) -> list[str]:
        """Return the files of the node's manifest of which it lacks blocks."""
        files = self._get_manifest_state()["files"]
        return [file_id for file_id, item in files.items() if item["stored_block_count"] < item["block_count"]]

    def list_pending_removal_keys(self) -> list[bytes]:
        """Return the keys of the link removals that may have a notice."""
        return [bytes.fromhex(key) for key in self._get_manifest_state()["pending_link_removals"]]

    def get_revision(self, has_files: bool) -> FleetRevision:
        """Return the fleet definition that the node runs. For `has_files`, it must have all the weights files."""
        path = f"/v1/manifest/revision?files={str(has_files).lower()}"
        return msgspec.convert(self._client.request_json("GET", path), FleetRevision)

    def put_document(self, document: bytes) -> None:
        self._client.request_json("PUT", "/v1/manifest", document)

    def put_file(self, content: bytes) -> None:
        """Send what the node lacks of a file that its manifest names."""
        info, blocks = encode_blocks(content)
        progress = self._get_manifest_state()["files"].get(info.id.hex(), {})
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

    def _get_manifest_state(self) -> Any:
        """Return the parsed body of `GET /v1/manifest`, from a node that accepts this release's manifests."""
        state = self._client.request_json("GET", "/v1/manifest")
        if (node_format := state.get("manifest_format", 1)) != MANIFEST_FORMAT:
            raise NodeRequestError(
                f"--via: node {self.config.id} runs a release with manifest format {node_format}, and this command "
                f"has format {MANIFEST_FORMAT}; use a node that runs this command's release"
            )
        return state
