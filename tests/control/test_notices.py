"""Notices reach the whole mesh and expire, and removed links stay only until their replacements have been up."""

import random
from types import SimpleNamespace

import pytest

from sheafmesh.config import load_node_config
from sheafmesh.control.manifest import FleetManifest, FleetRevision, LinkRemoval, sign_manifest
from sheafmesh.control.notices import LIFETIME_ROUNDS, MAX_ORIGIN_COUNT, NoticeTable
from sheafmesh.runtime.daemon.fallback_links import FallbackLinks
from sheafmesh.runtime.daemon.published_files import PublishedFiles
from sheafmesh.runtime.fleet.link_removals import MAX_REMOVAL_COUNT
from tests.mesh.network import Network
from tests.mesh.support import AUTHORITY

KEY = b"link"


def test_notice_crosses_more_hops_than_its_lifetime_has_rounds_and_then_expires():
    network, node_ids = Network(), [f"n{index}" for index in range(int(LIFETIME_ROUNDS) + 4)]
    content = FleetManifest(stable=FleetRevision(table={}, logs={}), link_removals=(LinkRemoval(KEY, {}, ()),))
    for index, node_id in enumerate(node_ids):
        network.start_node(node_id, [*node_ids[:index][-1:], *node_ids[index + 1 :][:1]])
        network.nodes[node_id].control.add_manifest(sign_manifest(content, 1, AUTHORITY), network.now)
    network.run_rounds(4)

    def list_origin_counts():
        return {node.control.count_notice_origins(KEY, network.now) for node in network.nodes.values()}

    for _ in range(int(LIFETIME_ROUNDS) + 4):
        network.nodes["n0"].control.raise_notice(KEY, network.now)
        network.run_rounds(1)
        assert list_origin_counts() == {1}
    network.run_rounds(LIFETIME_ROUNDS + 2)
    assert list_origin_counts() == {0}


@pytest.mark.parametrize("origin_count", [1, 2, 5])
@pytest.mark.parametrize("seed", range(3))
def test_notice_lasts_while_it_is_raised_and_no_longer_despite_losses_and_restarts(origin_count, seed):
    """Eight nodes in a ring exchange their entries in each round. Each has a clock of its own."""

    def create_table(index):
        table = NoticeTable(str(index))
        table.set_keys([KEY])
        return table

    rng, tables, end_round = random.Random(seed), list(map(create_table, range(8))), 60
    for round_number in range(end_round + 2 * int(LIFETIME_ROUNDS)):
        times = [round_number + 1000.0 * index for index in range(8)]
        for index in range(origin_count) if round_number < end_round else ():
            tables[index].raise_notice(KEY, times[index])
        if round_number >= end_round:
            index = rng.randrange(8)
            tables[index] = create_table(index)
        for index, table in enumerate(tables):
            for other in ((index - 1) % 8, (index + 1) % 8):
                if rng.random() > 0.2:
                    tables[other].receive_entries(table.encode_entries(times[index]), times[other])
        counts = {table.count_origins(KEY, time) for table, time in zip(tables, times, strict=True)}
        if 12 <= round_number < end_round:
            assert counts == {min(origin_count, MAX_ORIGIN_COUNT)}
        elif round_number >= end_round + LIFETIME_ROUNDS:
            assert counts == {0}


def test_entries_with_unknown_keys_and_incomplete_ones_are_skipped():
    sender, receiver = NoticeTable("a"), NoticeTable("b")
    sender.set_keys([KEY])
    sender.raise_notice(KEY, 0)
    data = sender.encode_entries(0)

    assert not receiver.receive_entries(data, 0)
    receiver.set_keys([KEY])
    assert not receiver.receive_entries(data[:-1], 0)
    assert receiver.receive_entries(data, 0)


def publish_neighbours(fleet, options="", **neighbours):
    """Return the removed links of the manifest, and those that they require."""
    for node_id, value in neighbours.items():
        fleet.set_row(node_id, neighbours=value)
    fleet.enroll_nodes()
    fleet.publish_fleet(options)
    removals = fleet.get_manifest().decode_content().link_removals
    removed = {"".join(sorted((i, peer_id))) for item in removals for i in item.peers for peer_id in item.peers[i]}
    return removed, {"".join(link) for item in removals for link in item.required_links}


def test_manifest_names_each_removed_link_until_it_is_restored(offline_fleet):
    fleet = offline_fleet
    assert publish_neighbours(fleet, d="c") == (set(), set())
    assert publish_neighbours(fleet, d="a+c") == (set(), set())
    for _ in range(2):
        assert publish_neighbours(fleet, c="") == ({"bc"}, {"ab", "ad", "cd"})
    assert publish_neighbours(fleet, d="b+c") == ({"ad", "bc"}, {"ab", "bd", "cd"})
    assert publish_neighbours(fleet, c="b") == ({"ad"}, {"ab", "bd"})


def test_intended_split_and_retired_node_leave_no_link(offline_fleet):
    fleet = offline_fleet
    assert publish_neighbours(fleet, c="a") == ({"bc"}, {"ab", "ac"})
    assert publish_neighbours(fleet, "--allow-split", c="") == (set(), set())
    del fleet.rows["b"]
    assert publish_neighbours(fleet, c="a") == (set(), set())


def test_outage_of_a_link_that_has_been_up_raises_no_notice_after_a_restart(offline_fleet):
    fleet, raised_keys, live_ids = offline_fleet, [], []
    fleet.install_nodes()
    publish_neighbours(fleet, c="a")
    control = SimpleNamespace(
        link_removals=fleet.get_manifest().decode_content().link_removals,
        list_live_peer_ids=lambda _: live_ids,
        raise_notice=lambda key, _: raised_keys.append(key),
    )

    for live_ids[:] in ([], ["a"], []):
        FallbackLinks("c", control, PublishedFiles(load_node_config("c/node.toml"))).check_required_links(True, 0)
        assert raised_keys == [control.link_removals[0].key]


def get_removals(fleet):
    return fleet.get_manifest().decode_content().link_removals


def test_repeated_removal_needs_its_replacing_link_to_be_up_again(offline_fleet):
    fleet, raised_keys, live_ids = offline_fleet, [], []
    fleet.install_nodes()
    control = SimpleNamespace(
        list_live_peer_ids=lambda _: live_ids, raise_notice=lambda key, _: raised_keys.append(key)
    )
    links = FallbackLinks("c", control, PublishedFiles(load_node_config("c/node.toml")))

    for live_ids[:] in (["a"], []):
        publish_neighbours(fleet, c="a+b")
        publish_neighbours(fleet, c="a")
        control.link_removals = get_removals(fleet)
        links.check_required_links(True, 0)

    assert raised_keys == [control.link_removals[0].key]


@pytest.mark.parametrize("is_pending", [False, True])
def test_only_a_pending_removal_outlasts_the_limit_of_later_ones(offline_fleet, is_pending):
    fleet, other_ids = offline_fleet, [chr(ord("e") + index) for index in range(MAX_REMOVAL_COUNT)]
    publish_neighbours(fleet, c="a", **dict.fromkeys(other_ids, "a+b"))
    (first,) = get_removals(fleet)
    fleet.client.pending_removal_keys = [first.key] if is_pending else []

    for node_id in other_ids:
        publish_neighbours(fleet, **{node_id: "a"})

    assert get_removals(fleet)[:-MAX_REMOVAL_COUNT] == ((first,) if is_pending else ())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/kept-link-ends-too-early.md")
def test_removed_link_stays_although_its_manifest_has_no_room_for_it(offline_fleet, monkeypatch):
    monkeypatch.setattr(FleetManifest, "is_oversized", lambda manifest: bool(manifest.link_removals))

    assert publish_neighbours(offline_fleet, c="a") == ({"bc"}, {"ab", "ac"})


@pytest.mark.parametrize("is_later", [False, True])
def test_removed_link_has_the_published_ports_of_its_ends(offline_fleet, is_later):
    fleet = offline_fleet
    if is_later:
        publish_neighbours(fleet, c="a")
    fleet.set_row("c", neighbours="a")
    fleet.rows = {node_id: row.replace(":73", ":83") for node_id, row in fleet.rows.items()}

    publish_neighbours(fleet)

    assert [item.peers for item in get_removals(fleet)] == [
        {"b": {"c": "127.0.0.1:8399"}, "c": {"b": "127.0.0.1:8398"}}
    ]
