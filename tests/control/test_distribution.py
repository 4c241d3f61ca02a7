import random

import networkx as nx
import pytest

from sheafmesh.control.manifest import FleetManifest, FleetRevision, sign_manifest
from sheafmesh.mesh.blobs import BLOCK_CONTENT_BYTES, Blob, MemoryBlobStore, encode_blocks, store_content
from sheafmesh.mesh.identity import Authority
from sheafmesh.mesh.wire import FrameType
from tests.control.network import Member, Network
from tests.support import AUTHORITY

CONTENT = random.Random(0).randbytes(160 * BLOCK_CONTENT_BYTES + 5)
INFO = encode_blocks(CONTENT)[0]


def publish(network, node_id, version, table=None, has_file=False, authority=AUTHORITY):
    member = network.members[node_id]
    files = {"camera": store_content(CONTENT, member.store)} if has_file else {}
    signed = sign_manifest(
        FleetManifest(stable=FleetRevision(table=table or {}, logs={}, files=files)), version, authority
    )
    member.distributor.add_manifest(signed, network.time)
    return signed


def read_file(member):
    return b"".join(member.distributor.transfer.get_blob(INFO).iterate_content())


@pytest.mark.parametrize("size_bytes", [0, 1, BLOCK_CONTENT_BYTES, BLOCK_CONTENT_BYTES + 1])
def test_blob_holds_its_content(size_bytes):
    store = MemoryBlobStore()
    blob = Blob(store_content(CONTENT[:size_bytes], store), store)
    assert blob.is_complete and b"".join(blob.iterate_content()) == CONTENT[:size_bytes]


def test_damaged_block_ends_the_verified_prefix():
    store = MemoryBlobStore()
    store.write_block(store_content(CONTENT, store).id, 4, bytes(100))
    assert Blob(INFO, store).stored_count == 4


@pytest.mark.parametrize("seed", range(3))
def test_manifest_and_file_reach_every_node_despite_loss(seed):
    network = Network(nx.connected_watts_strogatz_graph(15, 4, 0.1, seed=seed), 0.2, seed)
    signed = publish(network, "0", 1, {"large": CONTENT[:30_000]}, has_file=True)
    network.run_rounds(60)
    assert all(member.distributor.manifest == signed for member in network.members.values())
    assert all(read_file(member) == CONTENT for member in network.members.values())


def test_sides_of_a_partition_agree_on_one_of_two_equal_versions():
    network = Network(nx.path_graph(6))
    network.blocked_directions = {("2", "3"), ("3", "2")}
    manifests = [publish(network, node_id, 1, {"side": node_id}) for node_id in "05"]
    network.run_rounds(3)
    network.blocked_directions = set()
    network.run_rounds(3)
    assert {member.distributor.manifest for member in network.members.values()} == {max(manifests)}


def test_wiped_node_gets_the_manifest_and_a_restarted_one_only_its_missing_blocks():
    network = Network(nx.path_graph(2))
    signed = publish(network, "0", 1, has_file=True)
    network.run_rounds(3)
    store = network.members["1"].store
    store.write_block(INFO.id, 144, b"")
    network.members["1"], sent_bytes = Member(network, "1", store), network.sent_bytes[FrameType.BLOB]
    network.run_rounds(4)
    assert network.members["1"].distributor.manifest == signed
    assert read_file(network.members["1"]) == CONTENT
    assert network.sent_bytes[FrameType.BLOB] - sent_bytes < 1.1 * 16 * BLOCK_CONTENT_BYTES


def test_older_and_forged_manifests_do_not_spread():
    network = Network(nx.path_graph(3))
    signed = publish(network, "0", 2)
    network.run_rounds(1)
    publish(network, "1", 1)
    publish(network, "2", 3, authority=Authority.generate())
    network.run_rounds(3)
    assert [network.members[node_id].distributor.manifest for node_id in "01"] == [signed, signed]
    assert set(network.refusals) == {"this fleet's authority_key did not sign the manifest"}


def test_source_of_damaged_chunks_is_replaced():
    network = Network(nx.Graph([(0, 2), (1, 2)]))
    for node_id in "01":
        publish(network, node_id, 1, has_file=True)

    def damage_chunks(sender, frame_type, payload):
        return payload[:-1] + bytes([payload[-1] ^ 1]) if len(payload) > 1000 and sender == "0" else payload

    network.alter_payload, network.blocked_directions = damage_chunks, {("1", "2")}
    network.run_rounds(3)
    assert "does not have the signed hash" in network.refusals[0]
    network.blocked_directions = set()
    network.run_rounds(5)
    assert read_file(network.members["2"]) == CONTENT
