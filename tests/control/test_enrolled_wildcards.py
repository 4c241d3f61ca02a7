"""`enroll` changes the address family of an enrolled node only for a new host, since that costs manifest bytes."""

import shutil
from pathlib import Path

import pytest

from sheafmesh.config import read_toml
from sheafmesh.runtime.fleet.inventory import InventoryNode

NODE_IDS = "def"


def set_host_row(fleet, node_id, address, neighbours=""):
    fleet.rows[node_id] = f"{node_id},{address},position,beam,{neighbours},,,"


def list_listen_addresses():
    return [read_toml(Path("fleet/nodes", node_id, "node.toml"))["listen_address"] for node_id in NODE_IDS]


@pytest.fixture
def fleet(offline_fleet, monkeypatch):
    """Nodes d, e and f have host names, and the IPv4 wildcards of release 0.5.0."""
    for node_id, neighbours in zip(NODE_IDS, ("", "d", "e"), strict=True):
        set_host_row(offline_fleet, node_id, f"{node_id}.invalid:7400", neighbours)
    with monkeypatch.context() as patch:
        patch.setattr(InventoryNode, "may_be_ipv6", InventoryNode.is_ipv6)
        offline_fleet.enroll_nodes()
    offline_fleet.install_nodes()
    return offline_fleet


@pytest.mark.parametrize("are_files_lost", [False, True])
def test_unchanged_inventory_with_host_names_publishes_no_node_ids(fleet, are_files_lost):
    for node_id in NODE_IDS if are_files_lost else ():
        shutil.rmtree(Path("fleet/nodes", node_id))
    fleet.enroll_nodes()
    fleet.publish_fleet()

    assert list_listen_addresses() == ["0.0.0.0:7400"] * 3
    assert not any("listen_address" in keys for keys in fleet.get_manifest().decode_content().nodes.values())


@pytest.mark.parametrize(
    ("node_id", "address", "neighbours", "expected"),
    [
        ("g", "g.invalid:7400", "f", ["0.0.0.0:7400", "0.0.0.0:7400", "[::]:7400"]),
        ("f", "g.invalid:7400", "e", ["0.0.0.0:7400", "[::]:7400", "[::]:7400"]),
        ("f", "[2001:db8::1]:7400", "e", ["0.0.0.0:7400", "[::]:7400", "[::]:7400"]),
        ("f", "f.invalid:7401", "e", ["0.0.0.0:7400", "0.0.0.0:7400", "0.0.0.0:7401"]),
    ],
)
def test_only_a_new_host_changes_the_wildcard(fleet, node_id, address, neighbours, expected):
    set_host_row(fleet, node_id, address, neighbours)
    for _ in range(2):
        fleet.enroll_nodes()
        assert list_listen_addresses() == expected


def test_ipv6_wildcard_of_the_operator_outlasts_enroll(fleet):
    fleet.edit_node("d", listen_address="[::]:7400")
    fleet.enroll_nodes()
    assert list_listen_addresses() == ["[::]:7400", "0.0.0.0:7400", "0.0.0.0:7400"]
