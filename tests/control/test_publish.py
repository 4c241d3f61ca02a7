"""`publish`, `rollout` and `status --mesh` on real processes."""

import http.client
import importlib
import json
import shutil
import threading
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch

from sheafmesh.config import Peer, format_toml, load_fleet_definition, load_node_config, read_toml
from sheafmesh.config.overlay import read_overlay_state
from sheafmesh.control.manifest import FleetManifest, sign_manifest, verify_document
from sheafmesh.mesh.blobs import encode_blocks
from sheafmesh.mesh.identity import Authority
from sheafmesh.model.encoders import build_mlp_encoder
from sheafmesh.node.definition import compute_encoder_digest, list_earlier_definitions
from sheafmesh.node.limits import compute_healing_budget_bytes
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.control_client import ControlClient
from tests.runtime.support import find_free_address, wait_until

FACTORY = """
from torch import nn

def build_encoder(input_shape, embedding_size, **arguments):
    return nn.Sequential(nn.Flatten(), nn.Linear(6, 24), nn.ReLU(), nn.Linear(24, embedding_size))
"""


def get_digest(sensor):
    return compute_encoder_digest(load_fleet_definition(Path("fleet/fleet.toml")), sensor)


def test_change_reaches_running_stopped_and_wiped_nodes_while_they_answer(fleet):
    fleet.start_line(dict.fromkeys("abcd", "position"))
    process_ids = {node_id: fleet.processes[node_id].pid for node_id in "abc"}
    fleet.kill_node("d")
    client, outcomes, is_done = fleet.connect("b"), [], threading.Event()

    def send_predictions():
        while not is_done.wait(0.01):
            try:
                outcomes.append(client.predict("beam", {"position": [[0.5, 0.5]]})[0])
            except NodeRequestError as error:
                outcomes.append(error)

    (thread := threading.Thread(target=send_predictions)).start()
    try:
        fleet.edit_fleet(budget_bytes=40_000, settings={"sheaf": {"mode": "off"}})
        assert "Published manifest 1" in fleet.run_command("publish fleet --via a/node.toml")
        fleet.wait_for_manifest(1)
    finally:
        is_done.set()
        thread.join()
    assert [outcome for outcome in outcomes if not isinstance(outcome, int)] == []
    assert outcomes == sorted(outcomes)
    assert process_ids == {node_id: fleet.processes[node_id].pid for node_id in "abc"}
    fleet.kill_node("c")
    shutil.rmtree("c/data")
    shutil.rmtree("c/identity.key.published")
    for node_id in "cd":
        fleet.start_node(node_id)
    fleet.wait_for_manifest(1)
    assert [fleet.get_status(node_id)["budget_bytes"] for node_id in "abcd"] == [40_000] * 4
    assert load_node_config("d/node.toml").settings.sheaf.mode == "off"
    expected = {"node_count": 4, "manifest_versions": {"1": 4}}.items()
    wait_until(lambda: expected <= fleet.get_mesh_status("d").items())


def test_connections_stay_open_during_a_reload(fleet):
    fleet.start_line({"a": "position"})
    config = load_node_config("a/node.toml")
    tensor = {"name": "position", "shape": [1, 2], "datatype": "FP32", "data": [0.5, 0.5]}
    prediction_connection, status_connection = (http.client.HTTPConnection(config.http_address) for _ in range(2))

    def request_budget_bytes():
        prediction_connection.request("POST", "/v2/models/beam/infer", json.dumps({"inputs": [tensor]}))
        assert "outputs" in json.load(prediction_connection.getresponse())
        status_connection.request("GET", "/v1/status")
        return json.load(status_connection.getresponse())["budget_bytes"]

    with closing(prediction_connection), closing(status_connection):
        assert request_budget_bytes() != 40_000
        sockets = prediction_connection.sock, status_connection.sock
        fleet.edit_fleet(budget_bytes=40_000)
        fleet.run_command("publish fleet --via a/node.toml")
        fleet.wait_for_manifest(1)
        assert request_budget_bytes() == 40_000
        assert sockets == (prediction_connection.sock, status_connection.sock)


def test_added_node_is_linked_and_a_stopped_one_is_named(fleet):
    fleet.start_line(dict.fromkeys("ab", "position"))
    fleet.add_row("new", neighbours="b")
    fleet.enroll_nodes()
    fleet.deploy_node("new")
    fleet.run_command("publish fleet --via a/node.toml")
    wait_until(lambda: fleet.get_mesh_status("a")["node_count"] == 3)
    assert "new" in [
        node["id"] for node in fleet.get_mesh_status("a")["worst_nodes"] if "not ready" in str(node["problem"])
    ]
    fleet.kill_node("new")
    wait_until(lambda: fleet.get_mesh_status("a")["unreachable_ids"] == ["new"])
    assert "links down to  new" in fleet.run_command("status a/node.toml --mesh")
    del fleet.rows["new"]
    fleet.enroll_nodes()
    fleet.run_command("publish fleet --via b/node.toml")
    fleet.wait_for_manifest(2)
    assert [link["peer_id"] for link in fleet.get_status("b")["links"]] == ["a"]


def test_forged_older_and_oversized_manifests_are_refused(fleet):
    fleet.start_line({"a": "position"})
    documents = []
    for _ in range(2):
        fleet.run_command("publish fleet --via a/node.toml")
        documents.append(Path("fleet/published.manifest").read_bytes())
    client = ControlClient(fleet.connect("a"))
    manifest = verify_document(documents[1], fleet.connect("a").config.fleet.authority_key).decode_content()
    for document, message in (
        (documents[0], "409: manifest 1 is older than 2"),
        (sign_manifest(manifest, 3, Authority.generate()).encode_document(), "400: .* did not sign"),
        (documents[1][:-1] + bytes([documents[1][-1] ^ 1]), "400: .* does not have the signed hash"),
        (documents[1] + bytes(2**18), "413: "),
    ):
        with pytest.raises(NodeRequestError, match=message):
            client.put_document(document)
    fleet.wait_for_manifest(2)
    fleet.edit_fleet(round_seconds=2.0)
    assert "round_seconds = 2.0 cannot be published" in fleet.run_command("publish fleet --via a/node.toml", 2)
    fleet.edit_fleet(round_seconds=0.5, budget_bytes=100)
    assert "node a: budget_bytes is 100" in fleet.run_command("publish fleet --via a/node.toml", 2)
    fleet.edit_fleet(budget_bytes=32_000, settings={"encoder": {"sync": "gossip"}})
    assert "settings.encoder.sync cannot be published" in fleet.run_command("publish fleet --via a/node.toml", 2)
    fleet.edit_fleet(settings={})
    fleet.run_command("enroll fleet inventory.csv --revoke a")
    assert "node a is revoked" in fleet.run_command("publish fleet --via a/node.toml", 2)
    assert client.get_document() == documents[1]
    with pytest.raises(ValueError, match="compressed manifest exceed the limit"):
        nodes = {"a": {"peers": np.random.default_rng(0).bytes(2**18)}}
        sign_manifest(FleetManifest(stable=manifest.stable, nodes=nodes), 3, Authority.generate())


def test_first_publication_of_an_earlier_fleet_has_its_edited_keys(fleet):
    fleet.start_line({"a": "position"})
    Path("fleet/baselines.json").unlink()
    path = Path("fleet/nodes/a/node.toml")
    path.write_text(path.read_text() + "\n[settings.storage]\nsample_limit_bytes = 5000000\n")
    fleet.run_command("publish fleet --via a/node.toml")
    fleet.wait_for_manifest(1)
    assert load_node_config("a/node.toml").settings.storage.sample_limit_bytes == 5_000_000


def test_change_that_cuts_a_node_off_reverts(fleet):
    fleet.start_line(dict.fromkeys("ab", "position"))
    path = Path("fleet/nodes/b/node.toml")
    address = load_node_config(path).listen_address
    text = path.read_text().replace(f'listen_address = "{address}"', f'listen_address = "{find_free_address()}"')
    path.write_text(text.replace(load_node_config("a/node.toml").listen_address, find_free_address()))
    fleet.run_command("publish fleet --via a/node.toml")
    fleet.wait_for_manifest(1, "b", "rejected")
    assert "no link was up" in fleet.get_status("b")["manifest"]["detail"]
    wait_until(lambda: fleet.get_mesh_status("a")["problems"].get("manifest rejected") == 1)


def publish_peers(fleet, node_id, peers):
    path = Path("fleet/nodes", node_id, "node.toml")
    path.write_text(format_toml(read_toml(path) | {"peers": peers}))
    fleet.run_command("publish fleet --via a/node.toml --allow-split")


def test_only_an_accepted_trial_of_other_peers_ends_the_list_of_put_peers(fleet):
    def list_peer_ids():
        return [link["peer_id"] for link in fleet.get_status("b")["links"]]

    fleet.start_line(dict.fromkeys("ab", "position"))
    peers, absent_peer = load_node_config("b/node.toml").peers, Peer(id="absent", address=find_free_address())
    fleet.connect("b").set_peers([*peers, absent_peer])

    publish_peers(fleet, "b", [Peer(id="wrong", address=find_free_address())])
    fleet.wait_for_manifest(1, "b", "rejected")
    wait_until(lambda: "absent" in list_peer_ids())

    for version, published in enumerate(([*peers, Peer(id="other", address=find_free_address())], peers), 2):
        publish_peers(fleet, "b", published)
        fleet.wait_for_manifest(version, "b")
        assert "absent" not in list_peer_ids()


def test_wrong_addresses_that_split_the_mesh_are_reverted(fleet):
    fleet.start_line(dict.fromkeys("abcd", "position"))
    for node_id, other_id in ("bc", "cb"):
        path = Path("fleet/nodes", node_id, "node.toml")
        address = load_node_config(f"{other_id}/node.toml").listen_address
        path.write_text(path.read_text().replace(address, find_free_address()))

    fleet.run_command("publish fleet --via a/node.toml")

    def is_reverted(node_id):
        manifest = fleet.get_status(node_id)["manifest"]
        return manifest["state"] == "rejected" and "no answer came from" in manifest["detail"]

    # The second node to reload may find the link down. One correct address keeps the mesh connected.
    wait_until(lambda: any(map(is_reverted, "bc")))


def list_live_peer_ids(fleet, node_id):
    return sorted(link["peer_id"] for link in fleet.get_status(node_id)["links"] if link["is_up"])


def set_links(fleet, links, dead_link=""):
    """Write `links` to the files of the nodes a to d. Both ends of `dead_link` get a wrong address."""
    for node_id in "abcd":
        peers, path = [], Path("fleet/nodes", node_id, "node.toml")
        for link in (link for link in links if node_id in link):
            peer_id = link.replace(node_id, "")
            address = load_node_config(f"{peer_id}/node.toml").listen_address
            peers.append(Peer(id=peer_id, address=find_free_address() if link == dead_link else address))
        path.write_text(format_toml(read_toml(path) | {"peers": peers}))


@pytest.mark.parametrize("new_link", ["bd", "ad"])
def test_only_link_between_two_parts_stays_until_the_one_that_replaces_it_works(fleet, new_link):
    fleet.start_line(dict.fromkeys("abcd", "position"))
    set_links(fleet, ["ab", "cd", new_link], dead_link=new_link)

    fleet.run_command("publish fleet --via a/node.toml")

    fleet.wait_for_manifest(1)
    wait_until(lambda: "keeps its removed link to c" in (fleet.get_status("b")["manifest"]["detail"] or ""))
    wait_until(lambda: fleet.get_mesh_status("a")["node_count"] == 4)
    assert [peer.id for peer in load_node_config("c/node.toml").peers] == ["d"]
    client = ControlClient(fleet.connect("a"))
    (removal,) = (
        verify_document(client.get_document(), client.config.fleet.authority_key).decode_content().link_removals
    )
    wait_until(lambda: client.list_pending_removal_keys() == [removal.key])

    set_links(fleet, ["ab", "cd", new_link])
    fleet.run_command("publish fleet --via a/node.toml")
    fleet.wait_for_manifest(2)
    wait_until(lambda: fleet.is_linked("d") and list_live_peer_ids(fleet, "c") == ["d"])
    wait_until(lambda: [fleet.get_status(node_id)["manifest"]["detail"] for node_id in "bc"] == [None, None])


def test_node_that_is_cut_off_reports_each_removal_as_pending(fleet):
    fleet.start_line(dict.fromkeys("abc", "position"))
    fleet.rows["c"] = fleet.rows["c"].replace(",b,", ",a,")
    fleet.enroll_nodes()
    fleet.run_command("publish fleet --via a/node.toml")
    fleet.wait_for_manifest(1)
    client = ControlClient(fleet.connect("a"))
    manifest = verify_document(client.get_document(), client.config.fleet.authority_key).decode_content()
    wait_until(lambda: client.list_pending_removal_keys() == [])

    for node_id in "bc":
        fleet.kill_node(node_id)

    wait_until(lambda: client.list_pending_removal_keys() == [manifest.link_removals[0].key])


def test_correct_new_addresses_are_applied_also_beside_a_node_that_is_down(fleet):
    fleet.start_line(dict.fromkeys("abc", "position"))
    fleet.kill_node("c")
    wait_until(lambda: not fleet.is_linked("b"))
    for previous_id, node_id in ("ab", "bc"):
        fleet.add_row(node_id, neighbours=previous_id)
    fleet.enroll_nodes()

    fleet.run_command("publish fleet --via a/node.toml")

    fleet.wait_for_manifest(1, "ab")


@pytest.mark.parametrize("is_copied", [False, True])
def test_first_manifest_leaves_the_directory_with_the_http_address_of_a_node_whose_port_changes(fleet, is_copied):
    fleet.start_line({"a": "position"})
    for _ in range(2):
        fleet.add_row("a")
        fleet.enroll_nodes()
    if is_copied:
        fleet.kill_node("a")
        shutil.copy("fleet/nodes/a/node.toml", "a")
        fleet.start_node("a")
        wait_until(lambda: fleet.get_status("a"))

    fleet.run_command("publish fleet --via fleet/nodes/a/node.toml")

    fleet.wait_for_manifest(1)
    fleet.enroll_nodes()
    enrolled, running = load_node_config("fleet/nodes/a/node.toml"), load_node_config("a/node.toml")
    assert (enrolled.http_address, enrolled.listen_address) == (running.http_address, running.listen_address)


def test_reinstalled_node_gets_the_weights_file_of_a_replaced_encoder(fleet):
    def publish_weights(hidden_size, version):
        module, filename = build_mlp_encoder((2,), 48, hidden_sizes=[hidden_size]), f"{hidden_size}.safetensors"
        safetensors.torch.save_file(module.state_dict(), Path("fleet", filename))
        fleet.edit_encoder("position", arguments={"hidden_sizes": [hidden_size]}, pretrained_weights=filename)
        fleet.run_command("publish fleet --via a/node.toml")
        fleet.wait_for_manifest(version)

    def list_replaced_arguments():
        definitions = list_earlier_definitions(load_node_config("b/node.toml"))
        return [item.encoders["position"].arguments for item in definitions]

    fleet.start_line(dict.fromkeys("ab", "position"))
    publish_weights(8, 1)
    publish_weights(1, 2)
    fleet.kill_node("b")
    shutil.rmtree("b")

    fleet.deploy_node("b")

    fleet.wait_for_manifest(2, "b")
    wait_until(lambda: {"hidden_sizes": [8]} in list_replaced_arguments())


def test_address_that_cannot_be_bound_reverts(fleet):
    fleet.start_line(dict.fromkeys("ab", "position"))
    path = Path("fleet/nodes/b/node.toml")
    address, used_address = (load_node_config(f"{node_id}/node.toml").listen_address for node_id in "ba")
    path.write_text(path.read_text().replace(f'listen_address = "{address}"', f'listen_address = "{used_address}"'))
    fleet.run_command("publish fleet --via a/node.toml")
    fleet.wait_for_manifest(1, "b", "rejected")
    assert used_address in fleet.get_status("b")["manifest"]["detail"]
    wait_until(lambda: fleet.is_linked("b") and fleet.get_status("b")["is_ready"])


def test_only_holders_need_the_factory_and_a_missing_one_is_reported(fleet, monkeypatch):
    fleet.start_line({"a": "radar", "relay": "position", "c": "radar"})
    for directory in ("a", "."):
        Path(directory, "published_encoder.py").write_text(FACTORY)
    monkeypatch.syspath_prepend(Path.cwd())
    fleet.edit_encoder("radar", factory="published_encoder:build_encoder")
    fleet.run_command("publish fleet --via relay/node.toml")
    fleet.wait_for_manifest(1, ["a", "relay"])
    fleet.wait_for_manifest(1, "c", "rejected")
    status = fleet.get_status("c")
    assert status["is_ready"] and "published_encoder" in status["manifest"]["detail"]
    Path("c/published_encoder.py").write_text(FACTORY)
    fleet.wait_for_manifest(1)
    assert {fleet.get_status(node_id)["encoder_digests"]["radar"] for node_id in fleet.processes} == {
        get_digest("radar")
    }
    wait_until(lambda: fleet.get_status("c")["encoders"]["radar"]["holder_count"] == 2)


def test_node_that_applies_its_new_link_before_its_neighbours_keeps_the_manifest(fleet, monkeypatch):
    fleet.start_line({"roof": "radar", "relay": "radar", "leaf": "position"})
    Path("late_encoder.py").write_text(FACTORY)
    monkeypatch.syspath_prepend(Path.cwd())
    fleet.edit_encoder("radar", factory="late_encoder:build_encoder")
    fleet.rows["leaf"] = fleet.rows["leaf"].replace(",relay,", ",roof,")
    fleet.enroll_nodes()

    fleet.run_command("publish fleet --via roof/node.toml")

    fleet.wait_for_manifest(1, ["roof", "relay"], "rejected")
    fleet.wait_for_manifest(1, ["leaf"])
    for node_id in ("roof", "relay"):
        shutil.copy("late_encoder.py", node_id)
    fleet.wait_for_manifest(1)
    wait_until(lambda: fleet.is_linked("leaf"))


def test_enrolled_relay_starts_without_the_factory_and_the_weights(fleet, monkeypatch):
    Path("enrolled_encoder.py").write_text(FACTORY)
    monkeypatch.syspath_prepend(Path.cwd())
    module = importlib.import_module("enrolled_encoder").build_encoder((2, 3), 48)
    safetensors.torch.save_file(module.state_dict(), "fleet/weights.safetensors")
    fleet.edit_encoder("radar", factory="enrolled_encoder:build_encoder", pretrained_weights="weights.safetensors")
    fleet.add_row("relay")
    fleet.enroll_nodes()
    shutil.copytree("fleet/nodes/relay", "relay", ignore=shutil.ignore_patterns("*.safetensors"))
    Path("enrolled_encoder.py").unlink()
    fleet.start_node("relay")
    assert wait_until(lambda: fleet.get_status("relay"))["encoder_digests"]["radar"] == get_digest("radar")
    fleet.run_command("publish fleet --via relay/node.toml")
    fleet.wait_for_manifest(1)
    path = Path("fleet/nodes/relay/fleet.toml")
    assert load_node_config(path.with_name("node.toml")).fleet.relayed_logs.keys() == {"radar"}
    path.write_text(path.read_text().replace("enrolled_encoder:", "edited_encoder:"))
    assert load_node_config(path.with_name("node.toml")).fleet.relayed_logs is None


def test_weights_file_spreads_by_hash_and_resumes_after_a_kill(fleet):
    fleet.start_line({"a": "position", "b": "position", "c": "radar"})
    arguments = {"hidden_sizes": [256, 256]}
    safetensors.torch.save_file(build_mlp_encoder((2, 3), 48, **arguments).state_dict(), "fleet/radar.safetensors")
    fleet.edit_encoder("radar", arguments=arguments, pretrained_weights="radar.safetensors")
    fleet.edit_fleet(file_budget_bytes=60_000)
    fleet.run_command("publish fleet --via a/node.toml")
    wait_until(lambda: (fleet.get_status("c")["manifest"]["detail"] or "0")[0] != "0")
    fleet.kill_node("c")
    fleet.start_node("c")
    fleet.wait_for_manifest(1)
    published_path = Path(load_node_config("c/node.toml").fleet.encoders["radar"].pretrained_weights)
    assert published_path.read_bytes() == Path("fleet/radar.safetensors").read_bytes()
    assert fleet.get_status("c")["encoder_digests"]["radar"] == get_digest("radar")


def test_relay_passes_on_the_replaced_log_until_its_neighbours_have_the_weights_file(fleet):
    def list_relayed_digests():
        return [log.digest for log in (load_node_config("relay/node.toml").fleet.relayed_logs or {}).values()]

    fleet.start_line({"a": "radar", "relay": "position"})
    replaced_digest = get_digest("radar")
    fleet.kill_node("a")
    Path("a/identity.key.published").mkdir(exist_ok=True)
    safetensors.torch.save_file(build_mlp_encoder((2, 3), 48, [16]).state_dict(), "fleet/radar.safetensors")
    fleet.edit_encoder("radar", pretrained_weights="radar.safetensors")
    info = encode_blocks(Path("fleet/radar.safetensors").read_bytes())[0]
    (obstacle := Path("a/identity.key.published", f"{info.id.hex()}.blocks")).mkdir()  # The holder can store no block.
    fleet.start_node("a")
    wait_until(lambda: fleet.is_linked("relay"))

    fleet.run_command("publish fleet --via relay/node.toml")

    wait_until(lambda: replaced_digest in list_relayed_digests() and get_digest("radar") in list_relayed_digests())
    obstacle.rmdir()
    fleet.wait_for_manifest(1, "a")
    wait_until(lambda: replaced_digest not in list_relayed_digests())


def publish_weights_file(fleet):
    safetensors.torch.save_file(build_mlp_encoder((2, 3), 48, [16]).state_dict(), "fleet/radar.safetensors")
    fleet.edit_encoder("radar", pretrained_weights="radar.safetensors")
    fleet.run_command("publish fleet --via a/node.toml")


def test_node_whose_budget_lacks_room_for_the_replaced_log_applies_a_weights_manifest(fleet):
    fleet.edit_fleet(encoders={"radar": read_toml(Path("fleet/fleet.toml"))["encoders"]["radar"]})
    fleet.add_row("a", "radar")
    fleet.enroll_nodes()
    budget_bytes = compute_healing_budget_bytes(load_node_config("fleet/nodes/a/node.toml"), 0)
    fleet.edit_fleet(budget_bytes=budget_bytes)
    fleet.start_line({"a": "radar"})

    publish_weights_file(fleet)

    fleet.wait_for_manifest(1)
    assert fleet.get_status("a")["encoder_digests"]["radar"] == get_digest("radar")


def test_relay_passes_on_the_log_of_holders_that_reject_a_weights_manifest(fleet, monkeypatch):
    fleet.start_line({"b": "radar", "a": "position", "c": "radar"})
    replaced_digest = get_digest("radar")
    Path("absent_encoder.py").write_text("from sheafmesh.model.encoders import build_mlp_encoder")
    monkeypatch.syspath_prepend(Path.cwd())
    fleet.edit_encoder("radar", factory="absent_encoder:build_mlp_encoder", normalization="auto")

    publish_weights_file(fleet)
    fleet.wait_for_manifest(1, "bc", "rejected")
    fleet.wait_for_manifest(1, "a")
    wait_until(lambda: not read_overlay_state("a/identity.key").applied.awaited_file_ids)

    wait_until(lambda: f"radar@{replaced_digest}" in load_node_config("a/node.toml").fleet.relayed_logs)


def test_distant_holders_that_reject_a_manifest_share_their_log_until_they_apply_it(fleet, monkeypatch):
    def list_relaying_ids():
        logs = {node_id: load_node_config(f"{node_id}/node.toml").fleet.relayed_logs.values() for node_id in "bc"}
        return [node_id for node_id in logs if replaced_digest in [log.digest for log in logs[node_id]]]

    fleet.start_line({"a": "radar", "b": "position", "c": "position", "d": "radar"})
    replaced_digest = get_digest("radar")
    Path("distant_encoder.py").write_text(FACTORY)
    monkeypatch.syspath_prepend(Path.cwd())
    fleet.edit_encoder("radar", factory="distant_encoder:build_encoder")

    fleet.run_command("publish fleet --via b/node.toml")

    fleet.wait_for_manifest(1, "ad", "rejected")
    fleet.wait_for_manifest(1, "bc")
    wait_until(lambda: list_relaying_ids() == ["b", "c"])
    fleet.wait_for_manifest(1, "bc")
    wait_until(lambda: len({fleet.get_status(node_id)["encoders"]["radar"]["sequencer"] for node_id in "ad"}) == 1)
    for node_id in "ad":
        shutil.copy("distant_encoder.py", node_id)
    fleet.wait_for_manifest(1, "ad")
    wait_until(lambda: not list_relaying_ids())


@pytest.mark.parametrize("command", ["abort", "promote"])
def test_canary_runs_beside_the_stable_log_until_it_ends(fleet, command):
    fleet.start_line(dict.fromkeys("abcd", "position"), canary_ids="bd")
    stable_digest = get_digest("position")
    fleet.edit_encoder("position", arguments={"hidden_sizes": [32]})
    assert "the enrolled groups are canary" in fleet.run_command("publish fleet --via a/node.toml --group x", 2)
    fleet.run_command("publish fleet --via a/node.toml --group Canary")
    fleet.wait_for_manifest(1)

    def get_sequencers(node_ids):
        return {fleet.get_status(node_id)["encoders"]["position"]["sequencer"] for node_id in node_ids}

    # Each pair is linked only through a node of the other.
    wait_until(lambda: get_sequencers("ac") in ({"a"}, {"c"}) and get_sequencers("bd") in ({"b"}, {"d"}))
    digests = [fleet.get_status(node_id)["encoder_digests"]["position"] for node_id in "abcd"]
    assert digests == [stable_digest, get_digest("position")] * 2

    def count_roles():
        encoders = json.loads(fleet.run_command("rollout status fleet --via c/node.toml --json"))["encoders"].values()
        return {encoder["role"]: encoder["node_count"] for encoder in encoders}

    wait_until(lambda: count_roles() in ({"stable": 2, "canary": 2}, {"stable": 2, "changing": 2}))
    assert "a rollout is open" in fleet.run_command("publish fleet --via a/node.toml", 2)
    fleet.run_command(f"rollout {command} fleet --via d/node.toml")
    fleet.wait_for_manifest(2)
    wait_until(lambda: count_roles() == {"stable": 4})
    expected_digest = stable_digest if command == "abort" else get_digest("position")
    assert {fleet.get_status(node_id)["encoder_digests"]["position"] for node_id in "abcd"} == {expected_digest}
    if command == "abort":
        assert "of the aborted rollout" in fleet.run_command("publish fleet --via a/node.toml", 2)
        assert "of the aborted rollout" in fleet.run_command("enroll fleet inventory.csv", 2)
        enrolled_fleet = load_fleet_definition(Path("fleet/nodes/a/fleet.toml"))
        assert compute_encoder_digest(enrolled_fleet, "position") == stable_digest
    assert "no rollout to a group is open" in fleet.run_command("rollout abort fleet --via a/node.toml", 2)


def test_feedback_and_its_calibration_outlast_a_change(fleet):
    fleet.start_line({"a": "position"})
    client, inputs = fleet.connect("a"), {"position": np.random.default_rng(0).random((30, 2))}
    picks = [client.advise_beams("beam", inputs, request_id).scores.argmax(axis=1) for request_id in "xy"]
    client.send_feedback("x", {"beam": picks[0]})
    fleet.edit_fleet(budget_bytes=40_000)
    fleet.run_command("publish fleet --via a/node.toml")
    fleet.wait_for_manifest(1)
    assert wait_until(lambda: client.advise_beams("beam", inputs)).beam_set.sum() == 30
    assert wait_until(lambda: client.send_feedback("y", {"beam": picks[1]}))["added_count"] == 30
