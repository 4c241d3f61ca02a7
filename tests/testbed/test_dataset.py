"""Scenarios on recordings, with sensors, tasks and factories that the testbed has never heard of."""

import json
import sys

import numpy as np
import pytest
import safetensors.torch
import tomli_w
import torch
from typer.testing import CliRunner

from sheafmesh.cli import app
from sheafmesh.config import InputError
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import load_scenario
from tests.cluster.harness import TIMEOUT_SECONDS, start_cluster

ROW_COUNT = 200
FACTORIES = """
from torch import nn

def build_encoder(input_shape, embedding_size):
    return nn.Sequential(nn.Flatten(), nn.Linear(input_shape[0] * input_shape[1], embedding_size), nn.Tanh())

class PointEncoder(nn.Module):
    def __init__(self, input_shape, embedding_size):
        super().__init__()
        self.linear = nn.Linear(input_shape[1], embedding_size)

    def forward(self, points):
        return self.linear(points.nanmean(dim=1))
"""
MODEL = {
    "embedding_size": 8,
    "encoders": {
        "Thermal": {"input_shape": [4, 4], "factory": "site_factories:build_encoder"},
        "wind": {"input_shape": [2], "arguments": {"hidden_sizes": [16]}},
    },
    "tasks": {"weather": {"factory": "classification", "arguments": {"classes": ["dry", "wet"]}}, "beam": {}},
}
GROUP = {"name": "masts", "node_count": 3}


def draw_arrays(row_count, seed):
    """`wind` holds the row number, and the labels follow from `Thermal`."""
    thermal = np.random.default_rng(seed).integers(4, size=(row_count, 4, 4), dtype=np.uint8)
    return {
        "Thermal": thermal,
        "wind": np.stack([np.arange(row_count) / 256, np.ones(row_count)], axis=1),
        "weather": np.where(thermal[:, 0, 0] > 1, "wet", "dry"),
        "beam": np.eye(4)[thermal[:, 1, 1]] + 0.01,
    }


@pytest.fixture
def write_scenario(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(sys, "path", list(sys.path))
    monkeypatch.delitem(sys.modules, "site_factories", raising=False)
    for seed, name in enumerate(("east", "west")):
        (directory := tmp_path / "recordings" / "sites" / name).mkdir(parents=True)
        np.savez(directory / "train.npz", **draw_arrays(ROW_COUNT, seed))
        np.savez(directory / "test.npz", **draw_arrays(100, 10 + seed))
    (tmp_path / "recordings" / "site_factories.py").write_text(FACTORIES)

    def write_scenario(model=MODEL, **keys):
        (tmp_path / "recordings" / "model.toml").write_text(tomli_w.dumps(model))
        path = tmp_path / "scenario.toml"
        path.write_text(tomli_w.dumps({"dataset": "recordings", "round_count": 10, "group": [GROUP]} | keys))
        return path

    return write_scenario


def list_row_numbers(batch):
    return np.rint(256 * batch.inputs["wind"][:, 0]).astype(int).tolist()


def test_nodes_take_the_next_site_and_their_own_rows_in_recorded_order(write_scenario):
    group = GROUP | {"sites": ["west", "e*"], "sample_count_range": [20, 20], "sample_rate_per_round": 2}
    deployment = Deployment(load_scenario(write_scenario(group=[group])))

    assert [node.recording.name for node in deployment.city.nodes] == ["west", "east", "west"]
    first, _, third = (list_row_numbers(deployment.samples.render_training_samples(index, 9)) for index in range(3))
    assert len(first) > 20 == len(deployment.samples.render_round_samples(0, 0))
    assert first + third == list(range(len(first) + len(third)))


def test_by_default_nodes_share_all_rows_sensors_and_tasks_of_their_site(write_scenario):
    deployment = Deployment(load_scenario(write_scenario(group=[GROUP, {"name": "roofs", "node_count": 1}])))

    assert [node.recording.name for node in deployment.city.nodes] == ["east", "west", "east", "west"]
    assert [node.initial_sample_count for node in deployment.city.nodes] == [ROW_COUNT // 2] * 4
    config = deployment.build_node_config(0)
    assert (config.sensors, config.tasks, config.beam_count) == (("Thermal", "wind"), ("beam", "weather"), 4)
    assert deployment.samples.render_round_samples(0, 0).labels["beam"].max(axis=1).tolist() == [1] * (ROW_COUNT // 2)


def test_bad_labels_and_a_dead_integer_sensor(write_scenario):
    events = [{"kind": kind, "round_range": [2, 9], "targets": ["masts"]} for kind in ("bad_labels", "dead_sensor")]
    group = GROUP | {"node_count": 2, "sample_rate_per_round": 3}
    samples = Deployment(load_scenario(write_scenario(group=[group], event=events))).samples
    initial = samples.render_round_samples(0, 0)

    assert np.mean(initial.labels["beam"].argmax(axis=1) == initial.inputs["Thermal"][:, 1, 1]) < 0.4
    is_dead = np.isnan(samples.render_training_samples(0, 9).inputs["Thermal"]).all(axis=(1, 2))
    assert is_dead.tolist() == [row >= samples.get_sample_count(0, 1) for row in range(samples.get_sample_count(0, 9))]


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"dataset": "absent"}, "absent/model.toml: No such file"),
        ({"parameter_count": 5000}, "parameter_count = 5000 describes the synthetic city"),
        ({"event": [{"kind": "drift", "round_range": [1, 2], "targets": ["masts"]}]}, "'drift' needs the synthetic"),
        ({"group": [GROUP | {"sites": ["north*"]}]}, "sites contains 'north\\*', which matches no directory"),
        ({"group": [GROUP | {"sensor_sets": ["camera"]}]}, "sensor_sets contains 'camera'; .* of Thermal, wind"),
        ({"group": [GROUP | {"task_sets": ["blockage"]}]}, "task_sets contains 'blockage'"),
        ({"group": [GROUP | {"sample_count_range": [101, 101]}]}, "east/train.npz has 200 rows, but .* need 202"),
        ({"group": [GROUP | {"sample_rate_per_round": 30}]}, "for sample_rate_per_round"),
        ({"model": MODEL | {"budget_bytes": 1}}, "the key 'budget_bytes' is not one of"),
        ({"model": MODEL | {"encoders": MODEL["encoders"] | {"wind": {"input_shape": [3]}}}}, "train.npz: wind: "),
        (
            {"model": MODEL | {"encoders": MODEL["encoders"] | {"wind": {"input_shape": [2], "factory": "no:such"}}}},
            "model.toml: encoders.wind.factory 'no:such'",
        ),
    ],
)
def test_what_a_recording_cannot_honour_is_an_error(write_scenario, keys, message):
    with pytest.raises(InputError, match=message):
        Deployment(load_scenario(write_scenario(**keys)))


def test_simulate_scores_the_mesh_and_all_references_with_the_tasks_metrics(write_scenario, tmp_path):
    path = write_scenario(group=[GROUP | {"sensor_sets": ["thermal"]}], round_count=15)

    result = CliRunner().invoke(
        app,
        ["simulate", str(path), "--output", str(tmp_path / "run")],
        catch_exceptions=False,
    )

    assert result.exit_code == 0, result.output
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert {"beam", "top_1", "weather", "weather.balanced_accuracy"} <= report["metrics"].keys()
    assert min(report["metrics"]["weather"].values()) > 75
    assert min(report["metrics"]["beam"].values()) > 40, report["metrics"]["beam"]
    points = report["metrics"]["points"]
    assert report["score"]["local"] == max(points["product_local"], points["plain_local"])
    assert points["adamw_central"] == max(points["product_central"], points["plain_central"])
    assert report["score"]["central"] == max(points["adamw_central"], points["lossless_central"])
    assert report["coverage"]["searched_datagrams"] > 0


def test_cluster_runs_point_clouds_complex_radar_an_adapter_and_pretrained_weights(write_scenario, tmp_path):
    directory = tmp_path / "recordings"
    for seed, path in enumerate(sorted(directory.glob("sites/*/*.npz"))):
        rng, arrays, is_east = np.random.default_rng(seed), draw_arrays(40, seed), path.parent.name == "east"
        cloud = rng.normal(size=(40, 5 + seed, 3))
        cloud[::2, 3:] = np.nan
        thermal = arrays["Thermal"].repeat(2, axis=2) if is_east else arrays["Thermal"]
        radar = rng.normal(size=(40, 6)) + 1j * rng.normal(size=(40, 6))
        np.savez(path, Thermal=thermal, cloud=cloud, radar=radar, range=100.0 + arrays["Thermal"][:, 0, 0])
    (directory / "sites" / "east" / "site.toml").write_text("adapters.Thermal.input_shape = [4, 8]")
    torch.manual_seed(0)
    safetensors.torch.save_file({"1.weight": torch.randn(8, 16) / 8, "1.bias": torch.zeros(8)}, directory / "weights")
    encoders = {
        "Thermal": MODEL["encoders"]["Thermal"] | {"pretrained_weights": "weights"},
        "cloud": {"input_shape": [-1, 3], "factory": "site_factories:PointEncoder"},
        "radar": {"input_shape": [6, 2]},
    }
    model = {"embedding_size": 8, "encoders": encoders, "tasks": {"range": {"factory": "regression"}}}
    path = write_scenario(
        model, round_count=8, round_seconds=2, group=[GROUP | {"node_count": 2, "request_rate_hz": 5}]
    )

    with start_cluster(path, tmp_path / "run") as launcher:
        assert launcher.wait(TIMEOUT_SECONDS) in (0, 1)

    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert report["metrics"]["range.rmse"].keys() >= {"mesh", "product_central", "plain_central"}
    assert max(report["metrics"]["range.rmse"].values()) < 3
    assert report["disagreement_by_round"]["8"].keys() == encoders.keys()
    latency = report["groups"]["masts"]["latency"]
    assert latency["failure_count"] < latency["request_count"] / 2
