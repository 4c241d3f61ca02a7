"""A running and a stopped node compare a file without ids as a whole, however many requests it takes."""

import io
import json
import shutil
from contextlib import nullcontext

import numpy as np
import pytest
from typer.testing import CliRunner

from sheafmesh.cli import app, ingest
from sheafmesh.runtime import client as client_module
from sheafmesh.runtime.client import NodeClient, NodeRequestError, SampleSelection
from sheafmesh.runtime.ingestion import open_node
from tests.runtime.support import NodeProcess, build_config
from tests.storage.old_formats import validate_old_samples


def create_rows(numbers):
    numbers = np.array(numbers)
    return {"position": np.c_[numbers, numbers] / 7, "beam": numbers % 4}


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(client_module, "MAX_SAMPLE_ROWS", 7)
    return build_config(tmp_path, sensors=("position",), tasks=("beam",))


@pytest.mark.parametrize("is_running", [False, True])
def test_ingest_refuses_an_ambiguous_file_whole_and_names_the_option(config, tmp_path, monkeypatch, is_running):
    def ingest_file(name, numbers, *options):
        lines = [f"{number},{number / 7},0,{number % 4}\n" for number in numbers]
        (path := tmp_path / f"{name}.csv").write_text("".join(["frame,position_x,position_y,beam\n", *lines]))
        result = CliRunner().invoke(app, ["ingest", "node.toml", str(path), *options], catch_exceptions=False)
        assert result.exit_code == (0 if result.output.startswith("Stored") else 2)
        return result.output

    monkeypatch.setattr(ingest, "load_node_config", lambda _: config)
    with NodeProcess(config) if is_running else nullcontext():
        for name, numbers, options, expected in [
            ("log", range(20), "", "Stored 20 "),
            ("log", range(30), "", "Stored 10 "),
            ("log", range(15, 40), "", "--first-row-index"),
            ("log", range(15, 40), "--first-row-index 14", "has or had other readings"),
            ("log", range(15, 40), "--first-row-index 15", "Stored 10 "),
            ("log", [*range(100, 109), 3], "", "pass --source NAME"),
            ("log", range(100, 109), "--source sunday", "Stored 9 "),
            ("log", range(100, 109), "--source sunday", "9 were already there"),
            ("log", range(600, 604), "", "Stored 4 "),
            ("renamed", range(100, 110), "", "if the file is that recording"),
            ("earlier", range(500, 505), "--skip-rows 3", "Stored 2 "),
            ("earlier", range(500, 506), "", "Stored 1 "),
            ("other", [*range(200, 220), 3], "", "row 20: its readings equal"),
            ("other", [*range(200, 220), 3], "--equal-rows skip", "Stored 20 "),
            ("other", range(20), "--equal-rows store --source monday", "Stored 20 "),
            ("moved", range(21), "--equal-rows store --source monday", "Stored 1 "),
            ("moved", range(300, 330), "--source monday", "with a new name"),
            ("ids", range(400, 410), "--id-column frame", "Stored 10 "),
            ("ids", range(412, 400, -2), "--id-column frame", "Stored 2 "),
        ]:
            assert expected in ingest_file(name, numbers, *options.split()), (name, numbers, options)


def test_only_the_first_part_of_a_file_is_checked_for_a_miscounted_index(config):
    with NodeProcess(config) as node:
        assert node.client.ingest(create_rows([*range(5)] * 3), source="laps")["added_count"] == 15
        node.client.ingest(create_rows(range(10, 17)), source="log")
        assert node.client.ingest(create_rows([*range(10, 17)] * 2), source="log")["added_count"] == 7
        node.client.ingest(create_rows(range(20, 30)), source="rolling")
        with pytest.raises(NodeRequestError, match="at a lower index than 10"):
            node.client.ingest(create_rows(range(27, 50)), source="rolling", first_row_index=10)


@pytest.mark.parametrize("is_running", [False, True])
def test_export_with_digest_ids_is_stored_although_a_deleted_sample_has_its_readings(config, is_running):
    sample_ids, batch = validate_old_samples(config, create_rows([1] * 6))
    with NodeProcess(config) if is_running else nullcontext(), open_node(config) as node:
        node.add_samples(sample_ids[:1], batch.select_rows([0]))
        node.delete_samples(SampleSelection())

        assert node.add_samples(sample_ids, batch)["added_count"] == 5


def test_clients_and_requests_follow_the_same_rules(config):
    with NodeProcess(config) as node:

        def post_rows(query, arrays):
            np.savez(body := io.BytesIO(), **arrays)
            status, answer = node.send_request("POST", f"/v1/samples?{query}", body.getvalue())[:2]
            return json.loads(answer)["added_count"] if status == 200 else f"status {status}"

        clients = NodeClient(node.client.url, config=config), NodeClient(node.client.url)
        assert [client.ingest(create_rows(range(20)))["added_count"] for client in clients] == [20, 0]
        assert post_rows("derive_ids=true", create_rows(range(25))) == 5
        clients[0].delete_samples(SampleSelection())
        for client in clients:
            assert client.ingest(create_rows(range(25)))["previously_deleted_count"] == 25
            with pytest.raises(NodeRequestError, match=r"row 16: .* --equal-rows=skip") as caught:
                client.ingest(create_rows(range(40, 0, -1)))
            assert (caught.value.status, client.list_samples()) == (409, [])
        assert clients[1].ingest(create_rows(range(25)), source="day 2", equal_rows="store")["added_count"] == 25
        assert post_rows("source=day+2&first_row_index=24", create_rows([24, 50])) == 1
        assert post_rows("source=day+2", create_rows([60])) == "status 409"
        for query in ("", "equal_rows=store", "source=", "source=a&first_row_index=-1", "source=a&skip_rows=x"):
            assert post_rows(query, create_rows([60])) == "status 400"
        assert post_rows("source=a", create_rows([60]) | {"id": [1]}) == "status 400"


@pytest.mark.parametrize("is_running", [False, True])
def test_further_npy_file_extends_the_samples_of_its_source(tmp_path, monkeypatch, is_running):
    def ingest_files(*names):
        paths = [f"{tmp_path}/{name}.npy" for name in names]
        return CliRunner().invoke(app, ["ingest", "node.toml", *paths]).output

    config = build_config(tmp_path, sensors=("position",))
    monkeypatch.setattr(ingest, "load_node_config", lambda _: config)
    for name, array in (create_rows(range(10)) | {"blockage": np.ones((10, 8))}).items():
        np.save(tmp_path / f"{name}.npy", array)

    with NodeProcess(config) if is_running else nullcontext():
        assert "Stored 10 " in ingest_files("position", "blockage")
        assert "10 stored samples gained" in ingest_files("position", "blockage", "beam")
        assert "10 were already there" in ingest_files("position", "blockage", "beam")
        np.save(tmp_path / "position.npy", create_rows(range(10))["position"][::-1])
        assert "is a sorted or filtered copy" in ingest_files("position", "blockage", "beam")


def test_client_of_release_0_4_0_is_refused_before_it_sends_rows(config):
    with NodeProcess(config) as node:
        status, body = node.send_request("GET", "/v1/samples/hashes", b"{}")

    assert status == 410
    assert b"upgrade the client" in body


def test_file_of_several_requests_continues_its_export_after_a_wipe(config):
    with NodeProcess(config) as node:
        node.client.ingest(create_rows(range(20)), source="log")
        sample_ids = [sample["id"] for sample in node.client.list_samples()]
    shutil.rmtree(config.data_directory)
    with NodeProcess(config) as node:
        node.client.ingest({"id": sample_ids, **create_rows(range(20))})
        assert node.client.ingest(create_rows(range(25)), source="log")["sample_count"] == 25
