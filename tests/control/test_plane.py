"""The control plane inside whole nodes, with their links and budgets."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config.tables import convert_to_table
from sheafmesh.control.manifest import FleetManifest, FleetRevision, sign_manifest
from sheafmesh.mesh import wire
from sheafmesh.mesh.blobs import store_content
from tests.mesh.network import FLEET, STEP_SECONDS, Network, list_peers
from tests.mesh.support import AUTHORITY


@pytest.mark.parametrize("file_budget_bytes", [None, 60_000])
def test_files_keep_to_their_budget_and_all_else_to_the_other(file_budget_bytes):
    network, fleet = Network(), replace(FLEET, file_budget_bytes=file_budget_bytes)
    network.start_node("hub", "abc", fleet=fleet)
    for node_id in "abc":
        network.start_node(node_id, ["hub"], fleet=fleet)
    network.run_rounds(4)
    control = network.nodes["hub"].control
    info = store_content(random.Random(0).randbytes(100_000), control.distributor._store)
    revision = FleetRevision(table={"large": random.Random(1).randbytes(20_000)}, logs={}, files={"camera": info})
    control.add_manifest(sign_manifest(FleetManifest(stable=revision), 1, AUTHORITY), network.now)
    step_bytes = np.zeros((round(25 / STEP_SECONDS), 2))
    for row in step_bytes:
        network.history.clear()
        network.run_rounds(STEP_SECONDS)
        for data in (data for sender, data, _ in network.history if sender == "hub"):
            row[int(wire.parse_header(data).is_file)] += len(data) + wire.IP_UDP_HEADER_BYTES
    round_bytes = np.lib.stride_tricks.sliding_window_view(step_bytes, round(1 / STEP_SECONDS), axis=0).sum(axis=2)
    assert (round_bytes.max(axis=0) <= [fleet.budget_bytes, file_budget_bytes or 0]).all()
    assert round_bytes[:, 1].max() >= 0.8 * (file_budget_bytes or 0)
    assert all(network.nodes[node_id].control.distributor.transfer.get_blob(info).is_complete for node_id in "abc")


def test_node_that_has_just_booted_reports_no_fleet_of_one():
    network, node_counts = Network(), set()
    network.start_node("b", ["a"])
    network.run_rounds(3)
    network.start_node("a", ["b"])
    for _ in range(16):
        if result := network.nodes["a"].control.request_summary(network.now):
            node_counts.add(result[0].node_count)
        network.run_rounds(0.5)
    assert node_counts == {2}


def sign_links(peer_ids_by_node, version=1):
    nodes = {i: {"peers": convert_to_table(list_peers(peer_ids))} for i, peer_ids in peer_ids_by_node.items()}
    return sign_manifest(FleetManifest(stable=FleetRevision(table={}, logs={}), nodes=nodes), version, AUTHORITY)


@pytest.mark.parametrize("was_linked", [False, True])
def test_manifest_reaches_a_peer_that_only_the_manifest_links_to_the_node(was_linked):
    network, manifest = Network(), sign_links({"leaf": ["roof"]})
    network.start_node("roof", ["leaf"])
    if was_linked:  # The peer is then installed again from its first files.
        network.start_node("leaf", ["roof"])
        network.run_rounds(3)
    network.start_node("leaf", ["relay"])
    network.nodes["roof"].control.add_manifest(manifest, network.now)

    network.run_rounds(10)

    assert network.nodes["leaf"].control.distributor.manifest == manifest


def test_manifest_reaches_a_relinked_peer_that_accepts_no_guests():
    network, manifest = Network(), sign_links({"leaf": ["roof"]})
    network.start_node("roof", ["leaf"])
    network.start_node("leaf", ["relay"], max_guest_links=0)
    network.nodes["roof"].control.add_manifest(manifest, network.now)

    network.run_rounds(10)

    assert network.nodes["leaf"].control.distributor.manifest == manifest


def test_peer_that_the_operator_has_removed_does_not_relink_to_a_node_without_guests():
    network = Network()
    network.start_node("roof", ["leaf"])
    network.start_node("leaf", ["roof"], max_guest_links=0)
    network.nodes["roof"].control.add_manifest(sign_links({"leaf": ["roof"]}), network.now)
    network.run_rounds(3)

    network.nodes["leaf"].set_peers([], network.now)
    network.run_rounds(10)

    assert not network.get_live_links("leaf")


@pytest.mark.parametrize("is_retired", [False, True])
def test_relinking_guest_of_a_node_without_guests_stays_only_while_the_manifest_lists_it(is_retired):
    network, is_linked = Network(), []
    network.start_node("roof", ["leaf"])
    network.start_node("leaf", ["relay"], max_guest_links=0)
    network.nodes["roof"].control.add_manifest(sign_links({"leaf": ["roof"]}), network.now)
    network.nodes["leaf"].control.add_manifest(
        sign_links({"leaf": ["relay" if is_retired else "roof"]}, 2), network.now
    )
    network.run_rounds(25)

    for _ in range(15):
        network.run_rounds(1)
        is_linked.append(bool(network.get_live_links("leaf")))

    assert any(is_linked) != is_retired


def test_peer_that_the_manifest_does_not_link_to_the_node_stays_unlinked():
    network = Network()
    network.start_node("retired", ["roof"])
    network.start_node("roof", ["relay"])
    network.nodes["retired"].control.add_manifest(sign_links({"roof": ["relay"]}), network.now)

    network.run_rounds(10)

    assert not network.get_live_links("roof")


def test_node_that_restarts_during_a_survey_counts_once():
    network, peer_ids = Network(), {"a": "bc", "b": "ac", "c": "ab"}
    for node_id in peer_ids:
        network.start_node(node_id, peer_ids[node_id])
    network.run_rounds(6)
    network.nodes["a"].control.request_summary(network.now)  # The next survey waits for as many nodes.
    network.run_rounds(5.6)
    network.blocked_pairs = {frozenset("ac"), frozenset("bc")}
    network.nodes["a"].control.request_summary(network.now)
    network.run_rounds(0.6)
    network.start_node("b", peer_ids["b"])
    network.blocked_pairs = {frozenset("ac")}
    network.run_rounds(1.2)
    network.blocked_pairs = set()

    network.run_rounds(6)

    assert network.nodes["a"].control.request_summary(network.now)[0].node_count == 3
