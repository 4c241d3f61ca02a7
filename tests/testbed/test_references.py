from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.testbed import pooled, references, scenes
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.reference_cache import get_cache_directory
from sheafmesh.testbed.report import reference_rounds
from sheafmesh.testbed.report.reference_rounds import train_references
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.synthetic_samples import SyntheticEvaluation

TASKS = ("beam", "blockage")


@pytest.fixture(autouse=True)
def use_temporary_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))


def build_nodes(sensors, sample_counts):
    """Return nodes of which only the first is scored."""
    rng = np.random.default_rng(0)
    encoders = scenes.build_encoder_definitions(100_000)
    fleet = FleetDefinition(name="test", authority_key="", epoch_unix_seconds=0, encoders=encoders)
    node_ids = [f"node-{index}" for index in range(len(sample_counts))]
    sites = scenes.draw_sites(0, "area", rng.random((len(node_ids), 2)), 0.03, 1, node_ids)
    configs = [NodeConfig(id=node_id, fleet=fleet, sensors=sensors, tasks=TASKS) for node_id in node_ids]
    return [
        references.ReferenceNode(
            config,
            scenes.render_samples(site, sensors, TASKS, sample_count, rng),
            SyntheticEvaluation(config, site, 0),
            is_scored=config.id == "node-0",
        )
        for config, site, sample_count in zip(configs, sites, sample_counts, strict=True)
    ]


def compute_scores(nodes, process_count=2, **keys):
    (scores,) = references.compute_references([nodes], 0, process_count, **keys)
    assert list(scores) == ["node-0"]
    return scores["node-0"]


@pytest.mark.parametrize("sensor", scenes.INPUT_SHAPES)
def test_each_sensor_alone_is_informative_and_central_beats_local(sensor):
    scores = compute_scores(build_nodes((sensor,), [50, 500, 500, 500]))

    assert scores["product_central"]["beam"] > 65
    assert scores["product_central"]["blockage"] > 65
    assert scores["product_central"]["points"] > scores["product_local"]["points"] + 5
    assert scores["plain_central"]["points"] > scores["plain_local"]["points"] > 35


def test_cache_is_used_only_for_equal_samples_and_sites():
    def is_trained(node):
        fractions = []
        compute_scores([node], report_progress=fractions.append)
        assert fractions == sorted(fractions) and fractions[-1:] in ([], [1])
        return bool(fractions)

    (node,) = build_nodes(("position",), [20])
    assert is_trained(node)
    assert not is_trained(replace(node))
    assert is_trained(
        replace(node, evaluation=replace(node.evaluation, site=replace(node.evaluation.site, yaw_rad=1.0)))
    )
    node.samples.labels["beam"][0] = 1
    assert is_trained(replace(node))


def test_corrupt_cache_files_are_recomputed_with_the_same_result():
    nodes = build_nodes(("position",), [20])
    expected = compute_scores(nodes, 1)
    for path in get_cache_directory().iterdir():
        path.write_text("{")

    assert compute_scores(nodes, 2) == expected


def test_node_without_samples_scores_as_a_constant():
    scores = compute_scores(build_nodes(("position",), [0, 20]))

    assert scores["product_local"] == scores["product_central"] == scores["plain_local"]
    assert scores["product_local"]["blockage"] == 0


@pytest.mark.parametrize(
    ("plain_points", "expected_points", "is_plain_in_all_rounds"), [(50, 60, False), (57, 60, True), (70, 70, True)]
)
def test_the_better_trainer_counts_and_a_weak_plain_one_is_trained_once(
    monkeypatch, plain_points, expected_points, is_plain_in_all_rounds
):
    def run_jobs(jobs, process_count, report_progress):
        points = {"plain": plain_points, "product": 60, "lossless": 55}
        return {
            key: {node.config.id: {"points": points[job.trainer]} for node in job.nodes} for key, job in jobs.items()
        }

    monkeypatch.setattr(references, "_run_jobs", run_jobs)
    group = {"name": "a", "node_count": 2, "sample_rate_per_round": 20}
    results = train_references(
        Deployment(parse_scenario({"round_count": 20, "parameter_count": 2000, "group": [group]}))
    )

    assert {nodes[0][system]["points"] for nodes in results.values() for system in ("local", "central")} == {
        expected_points
    }
    assert ("plain_local" in results[1][0], "plain_local" in results[20][0]) == (is_plain_in_all_rounds, True)


def test_mesh_optimizer_trains_only_the_central_reference_of_a_small_fleet(monkeypatch):
    nodes = build_nodes(("position",), [20, 300, 300])
    scores = compute_scores(nodes)
    assert scores["lossless_central"]["points"] > scores["product_local"]["points"] + 5
    assert "lossless_local" not in scores
    monkeypatch.setattr(references, "MAX_LOSSLESS_NODES", 2)
    assert "lossless_central" not in compute_scores(nodes)


def test_threads_and_optimizer_blocks_do_not_change_the_central_weights(monkeypatch):
    nodes = build_nodes(("radar", "position"), [40, 40])
    monkeypatch.setattr(pooled, "MAX_STEP_COUNT", 5)

    def train_weights(min_threaded_parameter_count, block_size):
        monkeypatch.setattr(pooled, "MIN_THREADED_PARAMETER_COUNT", min_threaded_parameter_count)
        monkeypatch.setattr(pooled, "OPTIMIZER_BLOCK_SIZE", block_size)
        *_, model = pooled.train_pooled([node.config for node in nodes], [node.samples for node in nodes], 10, 0)
        return np.concatenate(list(model.encoders.values()))

    np.testing.assert_array_equal(train_weights(0, 1024), train_weights(10**9, 10**9))


def test_several_processes_render_the_same_samples_as_one(monkeypatch):
    group = {"name": "a", "node_count": 4, "sample_rate_per_round": 2, "sensor_sets": ["position"]}
    deployment = Deployment(parse_scenario({"round_count": 3, "parameter_count": 2000, "group": [group]}))
    expected = [deployment.samples.render_training_samples(index, 2) for index in (0, 2, 3)]
    monkeypatch.setattr(reference_rounds, "MIN_RENDERED_NODES_PER_PROCESS", 1)
    monkeypatch.setattr(reference_rounds.os, "sched_getaffinity", lambda _: {0, 1})

    for batch, expected_batch in zip(
        reference_rounds.render_fleet_samples(deployment, [0, 2, 3]), expected, strict=True
    ):
        np.testing.assert_equal((batch.inputs, batch.labels), (expected_batch.inputs, expected_batch.labels))
