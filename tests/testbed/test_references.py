from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.testbed import references, scenes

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
    return [
        references.ReferenceNode(
            NodeConfig(id=node_id, fleet=fleet, sensors=sensors, tasks=TASKS),
            scenes.render_samples(site, sensors, TASKS, sample_count, rng),
            site,
            is_scored=node_id == "node-0",
        )
        for node_id, site, sample_count in zip(node_ids, sites, sample_counts, strict=True)
    ]


@pytest.mark.parametrize("sensor", scenes.INPUT_SHAPES)
def test_each_sensor_alone_is_informative_and_central_beats_local(sensor):
    scores = references.compute_references(build_nodes((sensor,), [50, 500, 500, 500]), seed=0, process_count=2)

    assert list(scores) == ["node-0"]
    local, central = scores["node-0"].local, scores["node-0"].central
    assert central.beam > 65
    assert central.blockage > 65
    assert central.points > local.points + 5


def test_cache_is_used_only_for_equal_samples_and_sites(monkeypatch):
    (node,) = build_nodes(("position",), [20])
    expected = references.compute_references([node], 0, 1)
    monkeypatch.setattr(references, "_train_references", lambda *_: {})

    assert references.compute_references([node], 0, 1) == expected != {}
    assert references.compute_references([replace(node, site=replace(node.site, yaw_rad=1.0))], 0, 1) == {}
    node.samples.labels["beam"][0] = 1
    assert references.compute_references([node], 0, 1) == {}


def test_corrupt_cache_file_is_recomputed_with_the_same_result():
    nodes = build_nodes(("position",), [20])
    expected = references.compute_references(nodes, 0, 1)
    (path,) = references.get_cache_directory().iterdir()
    path.write_text("{")

    assert references.compute_references(nodes, 0, 2) == expected


def test_node_without_samples_scores_as_a_constant():
    scores = references.compute_references(build_nodes(("position",), [0, 20]), 0, 1)["node-0"]

    assert scores.local == scores.central
    assert scores.local.blockage == 0
