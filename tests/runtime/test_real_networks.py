"""Node processes on loopback whose addresses, neighbours and keys change."""

import json
import socket
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.config import Peer, load_fleet_definition, load_node_config
from sheafmesh.runtime.fleet.enrollment import create_fleet, enroll_nodes
from sheafmesh.runtime.fleet.inventory import read_inventory
from tests.runtime.support import NodeProcess, build_config, find_free_address, wait_until

FLEET_FIELDS = {
    "name": "city",
    "epoch_unix_seconds": time.time(),
    "round_seconds": 0.25,
    "encoders": {"position": {"input_shape": [2]}},
}


def build_pair(tmp_path):
    first, second = build_config(tmp_path / "a"), build_config(tmp_path / "b", id="node-b")
    return replace(first, peers=(get_peer(second),)), replace(second, peers=(get_peer(first),))


def get_peer(config):
    return Peer(id=config.id, address=config.listen_address)


def get_live_links(node):
    return {link["peer_id"]: link["address"] for link in node.client.get_status()["links"] if link["is_up"]}


def test_link_follows_a_peer_that_restarts_at_another_address(tmp_path):
    first_config, second_config = build_pair(tmp_path)
    with NodeProcess(first_config) as first:
        for address in (second_config.listen_address, find_free_address()):
            with NodeProcess(replace(second_config, listen_address=address)) as second:
                wait_until(lambda address=address: get_live_links(first) == {"node-b": address})
                wait_until(lambda: get_live_links(second) == {"node-a": first_config.listen_address})


def test_ipv4_node_is_linked_to_a_dual_stack_node_that_it_knows_by_an_ipv6_address(tmp_path):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the machine has no IPv6 loopback")
    first_config, second_config = build_pair(tmp_path)
    ipv4_address = second_config.listen_address
    first_config = replace(first_config, peers=(Peer(id="node-b", address=ipv4_address.replace("127.0.0.1", "[::1]")),))
    second_config = replace(second_config, listen_address=ipv4_address.replace("127.0.0.1", "[::]"))
    with NodeProcess(first_config) as first, NodeProcess(second_config) as second:
        wait_until(lambda: get_live_links(first) == {"node-b": ipv4_address})
        wait_until(lambda: get_live_links(second) == {"node-a": first_config.listen_address})


def test_bus_replaces_a_candidate_that_stops(tmp_path):
    configs = [build_config(tmp_path / name, id=name) for name in ("pole-1", "pole-2")]
    candidates = tuple(map(get_peer, configs))
    bus_config = build_config(tmp_path / "bus", id="bus", candidates=candidates, max_candidate_links=1)
    with NodeProcess(bus_config) as bus:
        for config in configs:
            with NodeProcess(config) as pole:
                wait_until(lambda config=config: get_live_links(bus) == {config.id: config.listen_address})
                wait_until(lambda: get_live_links(pole) == {"bus": bus_config.listen_address})


def test_bus_gets_the_encoders_through_a_discovered_link(tmp_path):
    pole_config = build_config(tmp_path / "pole", id="pole")
    bus_config = build_config(tmp_path / "bus", id="bus", candidates=(get_peer(pole_config),))
    with NodeProcess(pole_config) as pole, NodeProcess(bus_config) as bus:
        wait_until(lambda: get_live_links(pole))
        pole.train_model()

        def has_trained_encoder():
            encoder = bus.client.get_status()["encoders"]["position"]
            return encoder["is_in_sync"] and encoder["entry_index"] >= 5

        wait_until(has_trained_encoder)


def enroll_triangle(directory, **options):
    """Return the configurations of nodes a, b and c, which are all linked."""
    path = directory / "inventory.csv"
    if not path.exists():
        create_fleet(directory, FLEET_FIELDS)
        rows = [f"{name},{find_free_address()},position,beam,{peer},9000" for name, peer in ("ab", "bc", "ca")]
        path.write_text("\n".join(["id,address,sensors,tasks,neighbours,uplink_kbps", *rows]))
    enroll_nodes(directory, read_inventory(path, load_fleet_definition(directory / "fleet.toml")), **options)
    return [load_node_config(directory / "nodes" / name / "node.toml") for name in "abc"]


def test_revocation_reaches_a_stopped_node_survives_a_crash_and_admits_a_reissued_key(tmp_path):
    with ExitStack() as stack:
        first, second, revoked = (stack.enter_context(NodeProcess(config)) for config in enroll_triangle(tmp_path))
        wait_until(lambda: len(get_live_links(revoked)) == 2)
        second.kill_process()
        enroll_triangle(tmp_path, revoked_ids=["c"])
        body = (tmp_path / "revocations.json").read_bytes()
        for added_count in (1, 0):
            status, answer = first.send_request("POST", "/v1/revocations", body)
            assert (status, json.loads(answer)) == (
                200,
                {"added_count": added_count, "revoked_count": 1, "is_durable": True},
            )
        assert "c" not in get_live_links(first)
        first.kill_process()
        first.start_process()
        second.start_process()
        wait_until(lambda: Path(second.config.data_directory, "revocations.json").exists())
        first.kill_process()
        second.kill_process()
        second.start_process()
        assert second.send_request("GET", "/v1/revocations") == (200, body)
        wait_until(lambda: second.client.get_status()["refusals"].get("revoked"))
        assert get_live_links(second) == {}
        revoked.kill_process()
        enroll_triangle(tmp_path, reissued_ids=["c"])
        revoked.start_process()
        wait_until(lambda: "c" in get_live_links(second))


def test_bad_revocations_are_refused_and_a_failed_write_is_repeated(tmp_path):
    config = enroll_triangle(tmp_path)[0]
    enroll_triangle(tmp_path, revoked_ids=["b", "c"])
    body = (tmp_path / "revocations.json").read_bytes()
    document = json.loads(body)
    document["revocations"][1]["public_key"] = "00" * 32
    path = Path(config.data_directory, "revocations.json")
    with NodeProcess(config) as node:
        for bad_body, message in ((json.dumps(document), b"did not sign"), (b"\xff", b"expected"), (b"{}", b"missing")):
            status, answer = node.send_request("POST", "/v1/revocations", bad_body)
            assert (status, message in answer) == (400, True)
        assert node.send_request("POST", "/v1/revocations", body.ljust(2**20 + 1))[0] == 413
        assert json.loads(node.send_request("GET", "/v1/revocations")[1]) == {"revocations": []}
        path.with_suffix(".new").mkdir()
        assert node.send_request("POST", "/v1/revocations", body)[0] == 202
        path.with_suffix(".new").rmdir()
        wait_until(path.exists)
        node.kill_process()
        assert path.read_bytes() == body
        path.write_bytes(body[:50])
        node.start_process()


@pytest.mark.parametrize("lost_copy", ["data/revocations.json", "identity.revocations.json"])
def test_revocation_survives_the_loss_of_either_copy_and_restores_it(tmp_path, lost_copy):
    config = enroll_triangle(tmp_path)[0]
    enroll_triangle(tmp_path, revoked_ids=["c"])
    body, path = (tmp_path / "revocations.json").read_bytes(), tmp_path / "nodes" / config.id / lost_copy
    with NodeProcess(config) as node:
        assert node.send_request("POST", "/v1/revocations", body)[0] == 200
        node.kill_process()
        path.unlink()
        node.start_process()
        assert node.send_request("GET", "/v1/revocations") == (200, body)
        wait_until(path.exists)


def test_bus_without_a_link_has_a_link_series_that_is_down(tmp_path):
    config = build_config(tmp_path, candidates=(Peer(id="absent", address=find_free_address()),))
    with NodeProcess(config) as node:
        assert b'sheafmesh_link_up{peer=""} 0.0' in node.send_request("GET", "/metrics")[1]


def test_host_without_its_guests_reports_a_link_that_is_down(tmp_path):
    with NodeProcess(build_config(tmp_path, max_guest_links=4)) as node:
        assert b'sheafmesh_link_up{peer=""} 0.0' in node.send_request("GET", "/metrics")[1]
