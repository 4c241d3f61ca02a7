"""A fleet directory and its installed nodes, without processes. The commands reach a node that is held in memory."""

import shutil
from pathlib import Path

import safetensors.torch

from sheafmesh.config import format_toml, load_node_config, read_toml
from sheafmesh.config.loading import load_with_overlay
from sheafmesh.control.manifest import FleetManifest, sign_manifest, verify_document
from sheafmesh.mesh.blobs import encode_blocks
from sheafmesh.model.encoders import build_mlp_encoder
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.fleet.enrollment import MANIFEST_FILENAME, load_authority
from sheafmesh.runtime.fleet.revisions import build_overlay, describe_revision
from sheafmesh.runtime.fleet.revocations import decode_revocations
from tests.control.fleet import RunningFleet


class MemoryControlClient:
    """`failure` is "request" or "reply": the part of the next `put_document` that is lost."""

    def __init__(self, config):
        self.config, self.document, self.failure, self.revoked_keys = config, None, None, set()
        self.public_key, self.files, self.pending_removal_keys = None, set(), []

    def is_cut_off(self):
        return False

    def get_document(self):
        return self.document

    def get_public_key(self):
        return self.public_key

    def list_pending_removal_keys(self):
        return self.pending_removal_keys

    def put_file(self, content):
        self.files.add(encode_blocks(content)[0])

    def list_incomplete_file_ids(self):
        manifest = verify_document(self.document, self.config.fleet.authority_key).decode_content()
        return [info.id.hex() for info in manifest.list_files() if info not in self.files]

    def get_revision(self, has_files):
        return describe_revision(self.config.fleet, has_files)

    def put_document(self, document):
        failure, self.failure = self.failure, None
        if failure != "request":
            self.document = document
        if failure:
            raise NodeRequestError(f"the {failure} was lost")

    def post_revocations(self, content):
        self.revoked_keys |= {key.hex() for key, _ in decode_revocations(content)}


class OfflineFleet(RunningFleet):
    """Nodes a, b and c are linked in a line, and b is in the group `test`."""

    def __init__(self, monkeypatch, capsys):
        super().__init__(monkeypatch, capsys)
        monkeypatch.setattr("sheafmesh.cli.publish._connect_node", lambda *_: self.client)
        monkeypatch.setattr("sheafmesh.runtime.fleet.http_addresses._request_node_id", lambda *_: None)
        self.set_row("a")
        self.set_row("b", neighbours="a", group="test")
        self.set_row("c", neighbours="b")
        self.enroll_nodes()
        self.client = MemoryControlClient(load_node_config("fleet/nodes/a/node.toml"))

    def set_row(self, node_id, sensors="position", neighbours="", group="", tasks="beam"):
        self.rows[node_id] = f"{node_id},127.0.0.1:{7300 + ord(node_id)},{sensors},{tasks},{neighbours},{group},,"

    def edit_node(self, node_id, **values):
        """A value of None removes its key."""
        path = Path("fleet/nodes", node_id, "node.toml")
        path.write_text(format_toml(read_toml(path) | values))

    def set_hidden_size(self, hidden_size, sensor="position"):
        self.edit_encoder(sensor, arguments={"hidden_sizes": [hidden_size]})

    def set_weights_file(self, hidden_size):
        module, filename = build_mlp_encoder((2,), 48, hidden_sizes=[hidden_size]), f"{hidden_size}.safetensors"
        if not (path := Path("fleet", filename)).exists():
            safetensors.torch.save_file(module.state_dict(), path)
        self.edit_encoder("position", arguments={"hidden_sizes": [hidden_size]}, pretrained_weights=filename)

    def install_nodes(self, node_ids="abc"):
        for node_id in node_ids:
            shutil.copytree(Path("fleet/nodes", node_id), node_id, dirs_exist_ok=True)

    def publish_fleet(self, options="", expected_status=0):
        return self.run_command(f"publish fleet --via a/node.toml {options}", expected_status)

    def end_canary(self, command, expected_status=0):
        return self.run_command(f"rollout {command} fleet --via a/node.toml", expected_status)

    def get_manifest(self):
        return verify_document(self.client.document, self.client.config.fleet.authority_key)

    def remove_histories(self):
        """Replace the latest manifest with the one that release 0.5.0 would have signed."""
        signed, directory = self.get_manifest(), Path("fleet")
        content = signed.decode_content()
        manifest = FleetManifest(stable=content.stable, nodes=content.nodes, is_promoted=bool(content.promoted_digests))
        authority = load_authority(directory, self.client.config.fleet)
        self.client.document = sign_manifest(manifest, signed.header.version, authority).encode_document()
        (directory / MANIFEST_FILENAME).write_bytes(self.client.document)

    def get_overlay(self, node_id):
        return build_overlay(self.get_manifest(), load_with_overlay(Path(node_id, "node.toml"), None))[0]

    def get_config(self, node_id):
        """Return the configuration of an installed node that has applied only the latest manifest."""
        return load_with_overlay(Path(node_id, "node.toml"), self.get_overlay(node_id))
