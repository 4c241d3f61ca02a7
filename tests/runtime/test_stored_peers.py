"""A list from `PUT /v1/peers` never prevents a start, and never returns once it has ended."""

import itertools

import pytest
from msgspec.structs import replace

from sheafmesh.config import Peer
from sheafmesh.mesh.wire import compute_sender_tag
from sheafmesh.runtime.client import NodeRequestError
from tests.runtime.support import NodeProcess, build_config, find_free_address


def create_peers(*peer_ids):
    address = find_free_address()
    return tuple(Peer(id=peer_id, address=address) for peer_id in peer_ids)


def find_colliding_ids():
    ids_by_tag = {}
    for peer_id in map("peer-{}".format, itertools.count()):
        if (other_id := ids_by_tag.setdefault(compute_sender_tag(peer_id), peer_id)) != peer_id:
            break
    return other_id, peer_id


def list_peers_after_restart(node, **fields):
    node.kill_process()
    node.config = replace(node.config, **fields)
    node.start_process()
    return [link["peer_id"] for link in node.client.get_status()["links"]]


def test_list_with_equal_sender_tags_is_refused_and_not_stored(tmp_path):
    with NodeProcess(build_config(tmp_path)) as node:
        with pytest.raises(NodeRequestError, match=r"400.*same hash"):
            node.client.set_peers(create_peers(*find_colliding_ids()))

        assert list_peers_after_restart(node) == []


def test_list_that_exceeds_a_lowered_budget_gives_way_to_the_configured_peers(tmp_path):
    with NodeProcess(build_config(tmp_path, peers=create_peers("b"))) as node:
        node.client.set_peers(create_peers(*(f"peer-{index}" for index in range(20))))

        assert list_peers_after_restart(node, fleet=replace(node.config.fleet, budget_bytes=5000)) == ["b"]


def test_ended_list_does_not_return_with_the_earlier_configured_peers(tmp_path):
    configured_peers = create_peers("b")
    with NodeProcess(build_config(tmp_path, peers=configured_peers)) as node:
        node.client.set_peers(())
        assert list_peers_after_restart(node) == []
        assert list_peers_after_restart(node, peers=create_peers("b", "c")) == ["b", "c"]

        assert list_peers_after_restart(node, peers=configured_peers) == ["b"]
