import json
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import InputError, load_fleet_definition, load_node_config
from sheafmesh.node.limits import compute_healing_budget_bytes, verify_budget
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.runtime.keys import load_identity
from sheafmesh.runtime.tls import create_server_context
from sheafmesh.storage.reader import open_reader
from tests.runtime.support import NodeProcess, find_free_address, wait_until
from tests.support import create_samples

INVENTORY = """\
id,address,sensors,tasks,neighbours,beam_count,uplink_kbps
roof,127.0.0.1:7401,radar+position,beam+blockage,pole+bus,4,1500.5
pole,127.0.0.1:7402,position,beam,,4,
bus,127.0.0.1:7403,radar,blockage,pole,,
"""


def read_fleet_files():
    return {path: path.read_bytes() for path in Path("fleet").rglob("*") if path.is_file()}


def load_config(node_id):
    return load_node_config(f"fleet/nodes/{node_id}/node.toml")


def test_help_imports_no_heavy_library():
    script = "import sys, sheafmesh.cli; print({'torch', 'numpy', 'aiohttp', 'networkx'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "set()\n"


def test_init_never_replaces_an_authority(run_command):
    files = read_fleet_files()
    assert "already exists" in run_command("init fleet", 2)
    assert "expected NAME=SHAPE" in run_command("init other --sensor camera", 2)
    assert read_fleet_files() == files


def test_enroll_says_what_a_change_will_do_and_a_dry_run_writes_nothing(run_command):
    run_command("enroll fleet inventory.csv")
    assert "Nodes (" not in run_command("enroll fleet inventory.csv")
    definition = Path("fleet/fleet.toml")
    definition.write_text(
        definition.read_text().replace("[encoders.radar]", '[encoders.radar]\nnormalization = "none"')
    )
    Path("inventory.csv").write_text(INVENTORY.replace("7403,radar,blockage", "7403,radar+position,beam"))
    files = read_fleet_files()

    output = run_command("enroll fleet inventory.csv --dry-run")

    assert read_fleet_files() == files
    for start, node_ids in (
        ("The radar encoder is replaced", "roof, bus"),
        ("The new radar encoder is relayed", "pole"),
        ("Sensor position is added", "bus"),
        ("Task beam is added", "bus"),
        ("Task blockage is removed", "bus"),
    ):
        assert re.search(rf"{start}.*\n  Nodes \(\d\): {node_ids}\n", output), start


def test_enroll_refuses_a_budget_with_which_a_node_would_start_but_not_heal(run_command):
    run_command("enroll fleet inventory.csv")
    config, definition = load_config("roof"), Path("fleet/fleet.toml")
    minimum_bytes, text = compute_healing_budget_bytes(config, 2), definition.read_text()
    text = re.sub(r"(?m)^budget_bytes = .*\n", "", text)
    verify_budget(replace(config, fleet=replace(config.fleet, budget_bytes=minimum_bytes - 1)), 2)

    definition.write_text(f"budget_bytes = {minimum_bytes - 1}\n{text}")
    assert f"with 2 peers needs at least {minimum_bytes}" in run_command("enroll fleet inventory.csv", 2)
    definition.write_text(f"budget_bytes = {minimum_bytes}\n{text}")
    run_command("enroll fleet inventory.csv")


def test_enroll_revokes_in_a_fleet_that_an_earlier_release_enrolled_with_a_smaller_budget(run_command, monkeypatch):
    run_command("enroll fleet inventory.csv")
    budget_bytes, definition = compute_healing_budget_bytes(load_config("roof"), 1) - 1, Path("fleet/fleet.toml")
    text = re.sub(r"(?m)^budget_bytes = .*\n", "", definition.read_text())
    definition.write_text(f"budget_bytes = {budget_bytes}\n{text}")
    with monkeypatch.context() as context:
        context.setattr("sheafmesh.node.limits.verify_healing_budget", lambda config: None)
        run_command("enroll fleet inventory.csv")

    run_command("enroll fleet inventory.csv --reissue pole")
    run_command("enroll fleet inventory.csv --revoke bus")

    assert [peer.id for peer in load_config("roof").peers] == ["pole"]
    Path("inventory.csv").write_text(INVENTORY + "mast,127.0.0.1:7404,position,beam,roof,4,\n")
    assert "'roof' with 2 peers needs at least" in run_command("enroll fleet inventory.csv", 2)


def test_enroll_writes_symmetric_links_and_private_keys(run_command):
    run_command("enroll fleet inventory.csv")
    assert [peer.id for peer in load_config("pole").peers] == ["bus", "roof"]
    assert (load_config("roof").uplink_kbps, load_config("bus").tasks) == (1500.5, ("blockage",))
    assert [path.stat().st_mode & 0o777 for path in Path("fleet").rglob("*.key")] == [0o600] * 4


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + INVENTORY.replace("\n", "\r\n"),
        INVENTORY.replace(",", ";").replace("1500.5", "1500,5"),
        INVENTORY.replace(",", "\t"),
        INVENTORY.replace(",", " , "),
        "Sites, north district\n\n" + INVENTORY.replace("\n", "\n,,,\n"),
        INVENTORY.replace("id,address", "Node ID,ADDRESS").replace("neighbours", "Neighbors"),
        INVENTORY.replace("radar+position", '"Position, RADAR"').replace("pole+bus", "Pole bus"),
        INVENTORY.replace("\n", ",notes\n"),
        INVENTORY.replace("1500.5", "1\xa0500.5"),
    ],
    ids=["excel", "semicolons", "tabs", "spaces", "title", "headings", "lists", "extra-column", "thousands"],
)
def test_inventory_as_users_save_it_gives_the_same_files(run_command, text):
    run_command("enroll fleet inventory.csv")
    expected = read_fleet_files()
    for path in Path("fleet").rglob("node.toml"):
        path.unlink()
    Path("inventory.csv").write_text(text, encoding="utf-8")
    run_command("enroll fleet inventory.csv")
    path = Path("fleet/baselines.json")  # It also records that the files were lost.
    path.write_bytes(path.read_bytes().replace(b', "is_recreated": true', b""))
    assert read_fleet_files() == expected


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ("radar,blockage", "sonar,blockage", "line 4: sensors: 'sonar' is not one of radar, position"),
        ("pole+bus", "pole+tram", "line 2: neighbours: 'tram'"),
        ("bus,127", "ROOF,127", "line 4: id 'ROOF' is already on line 2"),
        ("bus,127", "../bus,127", "line 4: id = '../bus'"),
        (":7403", ":7401", "line 4: address '127.0.0.1:7401' is already on line 2"),
        (":7403", ":70000", "line 4: address = '127.0.0.1:70000'"),
        ("127.0.0.1:7403", "127.0.0.010", "line 4: address = '127.0.0.010:7400'"),
        ("127.0.0.1:7403", "[::1]:7403", "line 2: neighbours: 'bus' at [::1]:7403 cannot be linked to 127.0.0.1:7401"),
        ("1500.5", "1.500", "line 2: uplink_kbps = '1.500' is ambiguous"),
        ("1500.5", "n/a", "line 2: uplink_kbps = 'n/a': expected a positive number"),
        ("1500.5", "2", "node roof (line 2): uplink_kbps is 2"),
        ("pole+bus", "pole,bus", "line 2: more cells than headings"),
        ("tasks,", "jobs,", "0 columns for 'tasks'"),
    ],
)
def test_bad_inventory_is_named_and_writes_nothing(run_command, old_text, new_text, expected_message):
    files = read_fleet_files()
    Path("inventory.csv").write_text(INVENTORY.replace(old_text, new_text))
    assert expected_message in run_command("enroll fleet inventory.csv", 2)
    assert read_fleet_files() == files


def test_enroll_keeps_shared_antenna_peer_ids_and_notes_ineffective_entries(run_command):
    Path("inventory.csv").write_text(INVENTORY + "mast,127.0.0.1:7404,position,beam,pole,4,\n")
    run_command("enroll fleet inventory.csv")
    expected_ids = {"roof": ("pole", "Pole", "bus", "mast"), "pole": ("roof",)}
    for node_id, peer_ids in expected_ids.items():
        path = Path(f"fleet/nodes/{node_id}/node.toml")
        path.write_text(f"shared_antenna_peer_ids = {json.dumps(peer_ids)}\n{path.read_text()}")
    assert run_command("enroll fleet inventory.csv", returns_stderr=True).splitlines() == [
        "note: node roof: shared_antenna_peer_ids: 'Pole' is not enrolled",
        "note: node roof: shared_antenna_peer_ids: 'bus' has beam_count 32, not 4",
        "note: node roof: shared_antenna_peer_ids: 'mast' does not list 'roof' in its own",
    ]
    assert {node_id: load_config(node_id).shared_antenna_peer_ids for node_id in expected_ids} == expected_ids


def test_both_ends_of_a_link_between_address_families_listen_on_both(run_command):
    text = INVENTORY.replace("127.0.0.1:7403", "[2001:db8::1]:7403").replace("127.0.0.1", "192.0.2.1")
    Path("inventory.csv").write_text(text.replace("pole+bus", "pole"))
    assert "route in both families: bus - pole" in run_command("enroll fleet inventory.csv", returns_stderr=True)
    addresses = [load_config(node_id).listen_address for node_id in ("roof", "pole", "bus")]
    assert addresses == ["0.0.0.0:7401", "[::]:7402", "[::]:7403"]


def test_candidates_go_only_to_the_node_that_names_them(run_command):
    rows = [f"{name},0.0.0.0,radar,beam,,,,Pole+roof+pole" for name in ("tram", "ferry")]
    text = INVENTORY.replace("uplink_kbps", "uplink_kbps,candidates") + "\n".join(rows)
    Path("inventory.csv").write_text(text)
    assert not run_command("enroll fleet inventory.csv", returns_stderr=True)
    assert [peer.address for peer in load_config("tram").candidates] == ["127.0.0.1:7402", "127.0.0.1:7401"]
    assert (load_config("tram").peers, load_config("pole").candidates, len(load_config("pole").peers)) == ((), (), 2)
    run_command("enroll fleet inventory.csv --revoke roof")
    assert [peer.id for peer in load_config("ferry").candidates] == ["pole"]
    Path("inventory.csv").write_text(text + "+mast")
    assert "line 6: candidates: 'mast' is not the id of another row" in run_command("enroll fleet inventory.csv", 2)


def test_host_whose_only_neighbour_is_revoked_is_told_to_expect_guests(run_command):
    rows = ["mast,127.0.0.1:7410,position,beam,pole,,,", "tram,0.0.0.0,position,beam,,,,mast"]
    Path("inventory.csv").write_text(INVENTORY.replace("uplink_kbps", "uplink_kbps,candidates") + "\n".join(rows))
    run_command("enroll fleet inventory.csv")
    run_command("enroll fleet inventory.csv --revoke pole")
    assert load_config("mast").max_guest_links == 4


def test_node_whose_only_links_are_guests_is_told_to_expect_them(run_command):
    rows = ["mast,127.0.0.1:7410,position,beam,,,,", "tram,0.0.0.0,position,beam,,,,mast"]
    text = INVENTORY.replace("uplink_kbps", "uplink_kbps,candidates") + "\n".join(rows)
    Path("inventory.csv").write_text(text)
    assert not run_command("enroll fleet inventory.csv", returns_stderr=True)
    assert [load_config(name).max_guest_links for name in ("mast", "tram", "pole")] == [4, None, None]


def test_revocation_lasts_until_a_reissue_and_edits_are_kept(run_command):
    run_command("enroll fleet inventory.csv")
    old_key = load_identity("fleet/nodes/bus/identity.key").public_key
    with Path("fleet/nodes/roof/node.toml").open("a") as file:
        file.write('[settings.sheaf]\nmode = "off"\n')
    for options in ("--revoke bus", ""):
        run_command(f"enroll fleet inventory.csv {options}")
        assert [peer.id for peer in load_config("roof").peers] == ["pole"]
    run_command("enroll fleet inventory.csv --reissue bus")
    config = load_config("roof")
    assert (config.fleet.revoked_keys, len(config.peers), config.settings.sheaf.mode) == ((old_key,), 2, "off")
    assert load_identity("fleet/nodes/bus/identity.key").public_key != old_key
    assert "'tram' has no key" in run_command("enroll fleet inventory.csv --revoke tram", 2)


def test_enroll_creates_a_token_for_a_non_loopback_api(run_command):
    Path("inventory.csv").write_text(
        "id,address,sensors,tasks,neighbours,http_address\na,127.0.0.1,radar,beam,,0.0.0.0:80"
    )
    run_command("enroll fleet inventory.csv")
    assert Path(load_config("a").token_file).stat().st_mode & 0o777 == 0o600


def test_ingest_validates_all_files_first_and_keeps_equal_rows(run_command):
    run_command("enroll fleet inventory.csv")
    np.save("position.npy", np.zeros((3, 2)))
    np.save("beam.npy", [1, 1, 2])
    np.savez("bad.npz", position=np.zeros((3, 2)), beam=[0, 1, 9])
    command_line = "ingest fleet/nodes/pole/node.toml position.npy beam.npy"
    assert "bad.npz: beam: row 2: got 9" in run_command(f"{command_line} bad.npz", 2)
    assert "missing.npz" in run_command(f"{command_line} missing.npz", 2)
    assert "Stored 3 samples" in run_command(command_line)
    assert "3 were already there" in run_command(command_line)
    with open_reader(load_config("pole").data_directory) as reader:
        assert reader.load_samples().labels["beam"].argmax(axis=1).tolist() == [1, 1, 2]


def test_empty_cell_in_corrections_of_several_tasks_removes_no_label(run_command):
    run_command("enroll fleet inventory.csv")
    config, blockage = "fleet/nodes/roof/node.toml", f'"{[1] * 8}"'
    Path("a.csv").write_text(f"id,position_0,position_1,beam,blockage\na,1,2,0,{blockage}\nb,3,4,1,{blockage}\n")
    Path("labels.csv").write_text(f"id,beam,blockage\na,2,{blockage}\nb,3,\n")
    run_command(f"ingest {config} a.csv")
    listing = run_command(f"samples list {config}")

    assert "blockage: row 1 has no label" in run_command(f"samples relabel {config} labels.csv", 2)
    assert run_command(f"samples list {config}") == listing


def test_samples_are_listed_relabelled_exported_and_deleted(run_command):
    run_command("enroll fleet inventory.csv")
    config = "fleet/nodes/pole/node.toml"
    Path("a.csv").write_text("id,lat,lon,beam\na,33.4197001,-111,0\nb,33.5,-112,1\nc,1e13,0,1\n")
    Path("labels.csv").write_text("id;beam\nb;3\n")
    ingest_command = f"ingest {config} a.csv --columns position=lat,lon"
    assert "1 rows do not train" in run_command(ingest_command, returns_stderr=True)
    assert "of 3 of 3 samples" in run_command(f"samples relabel {config} --since 1h --label beam=2")
    assert "of 1 of 1 samples" in run_command(f"samples relabel {config} labels.csv")
    assert re.search(r"\nb\t2\S+\tposition\tbeam=0,0,0,1\n", run_command(f"samples list {config}"))
    assert "3 rows were skipped" in run_command(ingest_command, returns_stderr=True)
    run_command(f"samples export {config} --id a --id b --output saved.npz")
    assert np.load("saved.npz")["position"].tolist() == [[33.4197001, -111], [33.5, -112]]

    assert "either --all" in run_command(f"samples delete {config}", 2)
    assert "'x'" in run_command(f"samples delete {config} --id a --id x", 2)
    assert "since = '2025'" in run_command(f"samples delete {config} --since 2025", 2)
    assert "Deleted 0" in run_command(f"samples delete {config} --until 2020-01-01T00:00Z")
    assert "Deleted 3" in run_command(f"samples delete {config} --all")
    assert "Stored 0" in run_command(f"ingest {config} saved.npz")
    assert "Stored 2" in run_command(f"ingest {config} saved.npz --restore-deleted")
    samples = json.loads(run_command(f"samples list {config} --json"))["samples"]
    assert [sample["labels"] for sample in samples] == [{"beam": [0, 0, 1, 0]}, {"beam": [0, 0, 0, 1]}]


def test_init_takes_a_variable_length(run_command):
    run_command("init other --sensor lidar=Nx3")
    assert load_fleet_definition(Path("other/fleet.toml")).encoders["lidar"].input_shape == (-1, 3)


def test_corrupt_database_stops_the_node_and_is_left_as_it_is(run_command):
    run_command("enroll fleet inventory.csv")
    path = Path("fleet/nodes/pole/data/node.sqlite")
    path.parent.mkdir()
    path.write_bytes(b"damaged" * 1000)
    # The command forks, which a test process with threads must not do.
    arguments = [sys.executable, "-m", "sheafmesh", "node", "fleet/nodes/pole/node.toml"]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 2
    assert "node.sqlite is corrupt" in result.stderr
    assert path.read_bytes() == b"damaged" * 1000


def test_enrolled_node_is_fed_watched_and_exported(run_command):
    import torch

    from sheafmesh.model.onnx_export.verification import onnxruntime  # With its telemetry off.

    inventory = INVENTORY
    for port in (7401, 7402, 7403):
        inventory = inventory.replace(f"127.0.0.1:{port}", find_free_address())
    Path("inventory.csv").write_text(inventory)
    run_command("enroll fleet inventory.csv")
    path, batch = "fleet/nodes/roof/node.toml", create_samples(50)[1]
    np.savez("samples.npz", **batch.inputs, **batch.labels)
    assert "no answer from" in run_command(f"status {path}", 1)
    with NodeProcess(load_config("roof")) as node:
        assert "no trained model" in run_command(f"export {path}", 2)
        assert f"Stored 50 samples in {node.client.url}" in run_command(f"ingest {path} samples.npz")
        np.savez("radar.npz", radar=batch.inputs["radar"], blockage=batch.labels["blockage"])
        assert "is node 'roof'" in run_command(f"ingest fleet/nodes/bus/node.toml radar.npz --url {node.client.url}", 2)
        node.wait_until_ready()
        assert json.loads(run_command(f"status {node.client.url} --json"))["sample_count"] == 50
        assert "roof (radar+position; beam+blockage)" in run_command(f"status {path}")
        assert "no such model is saved" in run_command(f"models pin {path} --round 999999", 2)
        assert "Pinned the model of round" in run_command(f"models pin {path}")
        assert "is pinned" in run_command(f"models list {path}")
        run_command(f"models unpin {path}")
        assert "no rollout" in run_command(f"models promote {path}", 1)

        def predict_from_last_round():
            round_number, values = node.client.predict("beam", batch.inputs)
            node.kill_process()
            with open_reader(node.config.data_directory) as reader:
                if reader.load_manifest().round == round_number:
                    return [values]
            node.start_process()
            return None

        (expected,) = wait_until(predict_from_last_round)
    run_command(f"export {path} --output model.pt2")
    outputs = torch.export.load("model.pt2").module()({name: torch.tensor(x) for name, x in batch.inputs.items()})
    np.testing.assert_allclose(outputs["beam"], expected, atol=1e-4)
    run_command(f"export {path} --output model.ONNX --input-dtype radar=float32")
    inputs = {"radar": batch.inputs["radar"].astype(np.float32), "position": batch.inputs["position"].astype(float)}
    np.testing.assert_allclose(onnxruntime.InferenceSession("model.ONNX").run(["beam"], inputs)[0], expected, atol=1e-3)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--input-dtype radar=uint8", "--input-dtype 'radar=uint8' needs --format onnx"),
        ("--format onnx --input-dtype radar=int4", "--input-dtype 'radar=int4': expected SENSOR=DTYPE"),
        ("--format onnx --input-dtype camera=uint8", "with a sensor of radar, position"),
        ("--format onnx", "--format onnx needs sheafmesh's extra 'onnx'"),
    ],
)
def test_export_names_a_bad_option_or_the_missing_extra(run_command, monkeypatch, options, message):
    run_command("enroll fleet inventory.csv")
    monkeypatch.delitem(sys.modules, "sheafmesh.model.onnx_export.writer", raising=False)
    monkeypatch.setitem(sys.modules, "onnxscript", None)

    assert message in run_command(f"export fleet/nodes/roof/node.toml {options}", 2)


def test_enroll_issues_certificates_with_which_a_node_serves_tls(run_command):
    address = find_free_address()
    inventory = re.sub(r"127.0.0.1:740[13]", lambda _: find_free_address(), INVENTORY)
    Path("inventory.csv").write_text(inventory.replace("127.0.0.1:7402", address))
    run_command("enroll fleet inventory.csv --tls")
    files = read_fleet_files()
    run_command("enroll fleet inventory.csv")
    assert read_fleet_files() == files
    run_command("init other --sensor radar=2x3 --sensor position=2")
    run_command("enroll other inventory.csv --tls")
    with NodeProcess(load_config("pole")):
        assert "pole" in run_command("status fleet/nodes/pole/node.toml")
        assert "pole" in run_command(f"status https://{address} --ca-file fleet/ca.crt")
        nodes = {node["id"]: node["problems"] for node in json.loads(run_command("status --fleet fleet --json"))}
        assert "down" in nodes["roof"] and nodes["pole"]["cut off"] == "alone"
        assert run_command("status --fleet fleet").startswith("3 nodes: 2 down, 1 not ready, 1 cut off")
        assert "certificate verify failed" in run_command(f"status https://{address} --ca-file other/ca.crt", 1)
        assert "no answer" in run_command(f"status http://{address}", 1)
        with pytest.raises(NodeRequestError, match="certificate verify failed"):
            create_client(load_config("roof"), address).get_status()
    Path("fleet/nodes/pole/tls.crt").write_bytes(files[Path("fleet/nodes/roof/tls.crt")])
    with pytest.raises(InputError, match=r"tls\.certificate_file .* its unencrypted key"):
        create_server_context(load_config("pole"))
