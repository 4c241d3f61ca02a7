"""A fleet manifest: the configuration that the authority publishes, and its signed encoding.

    document    header | content
    header      version (4) | blob id of the content (16) | length of the content (4) | signature (64)
    content     zlib of the MessagePack of a `FleetManifest`, whose unknown fields are skipped

Manifests are ordered by their headers' bytes, so two with one version have an order too.
"""

import hashlib
import struct
import zlib
from collections.abc import Mapping
from functools import partial
from typing import Any, NamedTuple

import msgspec

from sheafmesh.config import InputError
from sheafmesh.config.encoder_history import EncoderHistory
from sheafmesh.config.schema import RelayedLog
from sheafmesh.config.site_changes import SiteChange
from sheafmesh.control.notices import NOTICE_KEY_BYTES
from sheafmesh.mesh.blobs import HASH_BYTES, BlobInfo, encode_blocks
from sheafmesh.mesh.identity import SIGNATURE_BYTES, Authority, is_manifest_signed

MAX_CONTENT_BYTES = 256 * 2**10
MAX_DECOMPRESSED_BYTES = 16 * 2**20
MAX_FILE_BYTES = 2**30
MAX_FILE_COUNT = 32
# Two of 12,000 ids have the same tag in one fleet of 4 million.
_NODE_TAG_BYTES = 6
_COMPRESSION_LEVEL = 9

_CLAIM = struct.Struct(f"!I{HASH_BYTES}sI")
HEADER_BYTES = _CLAIM.size + SIGNATURE_BYTES


class FleetRevision(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A `fleet.toml` without `revoked_keys` and `pretrained_weights`. Each sensor has its log, and may have a file."""

    table: dict[str, Any]
    logs: dict[str, RelayedLog]
    files: dict[str, BlobInfo] = {}

    def __eq__(self, other: object) -> bool:
        """Compare the encodings, since an argument that is `nan` differs from itself."""
        encode = partial(msgspec.msgpack.encode, order="sorted")
        return isinstance(other, FleetRevision) and encode(self) == encode(other)

    def __ne__(self, other: object) -> bool:
        return not self == other

    def list_new_logs(self, other: "FleetRevision") -> dict[str, RelayedLog]:
        """Return the logs that `other` lacks, by sensor."""
        return {sensor: log for sensor, log in self.logs.items() if log != other.logs.get(sensor)}


class NodeGroup(msgspec.Struct, frozen=True, array_like=True):
    """The keys of `node.toml` that some nodes have in common, and the concatenated tags of their ids."""

    keys: dict[str, Any]
    tags: bytes


def compute_node_tag(node_id: str) -> bytes:
    """Return the hash that names a node in a `NodeGroup`, where 12,000 long ids would not fit."""
    return hashlib.blake2b(node_id.encode(), digest_size=_NODE_TAG_BYTES).digest()


def group_node_keys(keys_by_tag: Mapping[bytes, dict[str, Any]]) -> tuple[NodeGroup, ...]:
    """Return one group for each distinct value of `keys_by_tag`."""
    tags_by_content: dict[bytes, list[bytes]] = {}
    for tag, keys in keys_by_tag.items():
        tags_by_content.setdefault(msgspec.msgpack.encode(keys), []).append(tag)
    return tuple(NodeGroup(keys_by_tag[tags[0]], b"".join(tags)) for _, tags in sorted(tags_by_content.items()))


class LinkRemoval(msgspec.Struct, frozen=True, array_like=True):
    """The links that one manifest has removed, and the `required_links` that connect their ends instead.

    `peers` has the removed entries of each node, as addresses by id. An end of a required link that has not seen it up
    raises the notice `key`, during which the nodes keep those peers.
    """

    key: bytes
    peers: dict[str, dict[str, str]]
    required_links: tuple[tuple[str, str], ...]

    def list_required_ids(self, node_id: str) -> list[str]:
        """Return the other ends of the node's required links."""
        return [link[link[0] == node_id] for link in self.required_links if node_id in link]


class PublishedSiteChange(msgspec.Struct, frozen=True, array_like=True):
    """A change of the sites of the nodes with the concatenated `tags`, or without any, of all nodes."""

    change: SiteChange
    tags: bytes = b""

    def applies_to(self, node_id: str) -> bool:
        tags = (self.tags[start : start + _NODE_TAG_BYTES] for start in range(0, len(self.tags), _NODE_TAG_BYTES))
        return not self.tags or compute_node_tag(node_id) in tags


def get_log_notice_key(digest: str) -> bytes:
    """Return the key of the notice that a holder still runs the replaced log `digest`."""
    return hashlib.blake2b(digest.encode(), digest_size=NOTICE_KEY_BYTES).digest()


class FleetManifest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`canary_ids`, the nodes of `canary_groups`, run `canary`, and all others `stable`.

    `node_groups` has each node's published keys, in a large fleet without links. `nodes` overrides them with those
    changed since a node's enrolment, where None removes a key. `stable_keys` override those for a node
    that runs `stable` beside a canary, and an abort keeps them. `default_keys` only add to a node's own `node.toml`.

    `histories` and `canary_histories` are by sensor, and end with the encoders of their revisions. A rollout to
    `promoted_digests` ends whatever it scores, except for a node's `expired_promotions`. `aborted_digests` are those of
    aborted canaries. A manifest without `histories` is from an earlier release, which reads only `is_promoted`.
    `replaced` has the latest earlier stable revisions with
    other encoders, oldest first, which a node with an empty disk needs while other nodes still serve one.
    """

    stable: FleetRevision
    canary: FleetRevision | None = None
    canary_groups: tuple[str, ...] = ()
    canary_ids: tuple[str, ...] = ()
    nodes: dict[str, dict[str, Any]] = {}
    is_promoted: bool = False
    aborted_digests: tuple[str, ...] = ()
    node_groups: tuple[NodeGroup, ...] = ()
    stable_keys: dict[str, dict[str, Any]] = {}
    histories: dict[str, EncoderHistory] = {}
    canary_histories: dict[str, EncoderHistory] = {}
    promoted_digests: tuple[str, ...] = ()
    expired_promotions: dict[str, tuple[str, ...]] = {}
    replaced: tuple[FleetRevision, ...] = ()
    default_keys: dict[str, dict[str, Any]] = {}
    link_removals: tuple[LinkRemoval, ...] = ()
    site_changes: tuple[PublishedSiteChange, ...] = ()

    def list_site_changes(self, node_id: str) -> list[SiteChange]:
        """Return the changes that are declared for a node."""
        return [item.change for item in self.site_changes if item.applies_to(node_id)]

    def index_node_groups(self) -> dict[bytes, dict[str, Any]]:
        """Return the keys of `node_groups` by tag."""
        return {
            group.tags[start : start + _NODE_TAG_BYTES]: group.keys
            for group in self.node_groups
            for start in range(0, len(group.tags), _NODE_TAG_BYTES)
        }

    def list_relinked_ids(self, node_id: str) -> set[str]:
        """Return the nodes whose `peers` have changed since their enrolment, and have or have had `node_id`."""
        peer_lists = {other_id: keys.get("peers") or () for other_id, keys in self.nodes.items()}
        ids = {other_id for other_id, peers in peer_lists.items() if any(peer["id"] == node_id for peer in peers)}
        return ids.union(*(removal.peers.get(node_id, ()) for removal in self.link_removals))

    def index_replaced_logs(self) -> dict[str, tuple[str, RelayedLog]]:
        """Return, by digest, the sensor and the log of each encoder that only the `replaced` revisions have."""
        digests = {log.digest for revision in self.list_revisions() for log in revision.logs.values()}
        items = (item for revision in self.replaced for item in revision.logs.items())
        return {log.digest: (sensor, log) for sensor, log in items if log.digest not in digests}

    def list_promoted_digests(self) -> tuple[str, ...]:
        """Return `promoted_digests`. An earlier release promoted all of `stable`."""
        if self.histories or not self.is_promoted:
            return self.promoted_digests
        return tuple(log.digest for log in self.stable.logs.values())

    def is_oversized(self) -> bool:
        """Return whether the compressed content exceeds `MAX_CONTENT_BYTES`."""
        return len(zlib.compress(msgspec.msgpack.encode(self), _COMPRESSION_LEVEL)) > MAX_CONTENT_BYTES

    def list_revisions(self) -> list[FleetRevision]:
        return [self.stable] if self.canary is None else [self.stable, self.canary]

    def get_revision(self, node_id: str) -> FleetRevision:
        """Return the revision that a node runs."""
        return self.canary if self.canary and node_id in self.canary_ids else self.stable

    def check_not_aborted(self, logs: dict[str, RelayedLog]) -> None:
        """Raise `InputError` if one of `logs`, by sensor, is that of the aborted canary."""
        for sensor, log in logs.items():
            if log.digest in self.aborted_digests:
                raise InputError(
                    f"encoders.{sensor} is that of the aborted rollout; restore its definition in fleet.toml, "
                    "or publish it with --group"
                )

    def list_files(self) -> list[BlobInfo]:
        return list(dict.fromkeys(info for revision in self.list_revisions() for info in revision.files.values()))

    def list_distributed_files(self) -> list[BlobInfo]:
        """Return `list_files`, and as many files of the latest `replaced` revisions as the limit allows.

        No node needs that of a withdrawn encoder.
        """
        replaced = [
            info
            for revision in reversed(self.replaced)
            for sensor, info in revision.files.items()
            if revision.logs[sensor].digest not in self.histories.get(sensor, EncoderHistory()).withdrawn
        ]
        return list(dict.fromkeys([*self.list_files(), *replaced]))[:MAX_FILE_COUNT]


class ManifestHeader(NamedTuple):
    """The signed part of a manifest."""

    version: int
    blob: BlobInfo
    signature: bytes

    def encode_bytes(self) -> bytes:
        return _CLAIM.pack(self.version, *self.blob) + self.signature

    def encode_id(self) -> str:
        """Return a name that no other manifest has."""
        return f"{self.version}-{self.blob.id.hex()}"


class SignedManifest(NamedTuple):
    """A manifest whose signature and content have been verified."""

    header: ManifestHeader
    content: bytes

    def encode_document(self) -> bytes:
        return self.header.encode_bytes() + self.content

    def decode_content(self) -> FleetManifest:
        """Raise `InputError` if this release cannot read the content."""
        decompressor = zlib.decompressobj()
        try:
            data = decompressor.decompress(self.content, MAX_DECOMPRESSED_BYTES)
            return msgspec.msgpack.decode(data, type=FleetManifest)
        except (zlib.error, msgspec.DecodeError) as error:
            raise InputError(f"the content of manifest {self.header.version} is unreadable: {error}") from error


def sign_manifest(manifest: FleetManifest, version: int, authority: Authority) -> SignedManifest:
    """Raise `InputError` if the manifest exceeds a limit."""
    data = msgspec.msgpack.encode(manifest)
    content = zlib.compress(data, _COMPRESSION_LEVEL)
    for name, value, limit in (
        ("bytes of the compressed manifest", len(content), MAX_CONTENT_BYTES),
        ("bytes of the manifest", len(data), MAX_DECOMPRESSED_BYTES),
        ("weights files", len(manifest.list_files()), MAX_FILE_COUNT),
        *(("bytes of a weights file", info.size_bytes, MAX_FILE_BYTES) for info in manifest.list_files()),
    ):
        if value > limit:
            raise InputError(f"{value} {name} exceed the limit of {limit}")
    info, _ = encode_blocks(content)
    return SignedManifest(ManifestHeader(version, info, authority.sign_manifest(_CLAIM.pack(version, *info))), content)


def verify_header(data: bytes, authority_key: str) -> ManifestHeader:
    """Parse the start of `data`. Raise `InputError` for a forged or an oversized manifest."""
    if len(data) < HEADER_BYTES:
        raise InputError(f"a manifest of {len(data)} bytes is shorter than its header of {HEADER_BYTES} bytes")
    version, blob_id, size_bytes = _CLAIM.unpack_from(data)
    signature = data[_CLAIM.size : HEADER_BYTES]
    if not is_manifest_signed(authority_key, data[: _CLAIM.size], signature):
        raise InputError("this fleet's authority_key did not sign the manifest")
    if size_bytes > MAX_CONTENT_BYTES:
        raise InputError(f"manifest {version} has {size_bytes} bytes, above the limit of {MAX_CONTENT_BYTES}")
    return ManifestHeader(version, BlobInfo(blob_id, size_bytes), signature)


def verify_document(document: bytes, authority_key: str) -> SignedManifest:
    """Parse a document. Raise `InputError` if it is forged, oversized or incomplete."""
    header, content = verify_header(document, authority_key), document[HEADER_BYTES:]
    if len(content) != header.blob.size_bytes or encode_blocks(content)[0] != header.blob:
        raise InputError(f"the content of manifest {header.version} does not have the signed hash")
    return SignedManifest(header, content)
