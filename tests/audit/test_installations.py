"""The fleets of `python -m audit shard` and `rollout`."""

import networkx as nx
import numpy as np
import pytest

from audit.recordings import load_installation
from audit.samples import INITIAL_BATCH_INDEX
from audit.shard import describe_fleet


def compute_diameter(installation):
    peer_ids = {node_id: list(filter(None, row[2].split("+"))) for node_id, row in installation.inventory.items()}
    return nx.diameter(nx.Graph(peer_ids))


@pytest.fixture
def dataset_directory(tmp_path):
    (tmp_path / "model.toml").write_text("[encoders.camera]\ninput_shape = [3]\n[encoders.position]\ninput_shape = [2]")
    generator = np.random.default_rng(0)
    for index in range(10):
        (directory := tmp_path / "sites" / f"site-{index}").mkdir(parents=True)
        for split, row_count in (("train", 6), ("test", 4)):
            frames = generator.integers(256, size=(row_count, 3), dtype=np.uint8)
            np.savez(directory / f"{split}.npz", camera=frames, beam=generator.random((row_count, 5)))
    return tmp_path


@pytest.mark.parametrize("host_count", [2, 3, 5])
def test_fleet_on_several_machines_has_the_diameter_that_its_bound_assumes(host_count):
    installation = describe_fleet(host_count)
    assert compute_diameter(installation) == installation.diameter_hops


def test_recorded_node_is_scored_on_its_test_file_and_gets_labels_only_from_its_training_file(dataset_directory):
    installation = load_installation(dataset_directory, "camera", seed=1)
    source, site_directory = installation.sources["camera-3"], dataset_directory / "sites" / "site-3"

    assert (compute_diameter(installation), installation.beam_count) == (installation.diameter_hops, 5)
    with np.load(site_directory / "train.npz") as train, np.load(site_directory / "test.npz") as test:
        np.testing.assert_array_equal(source.create_batch(INITIAL_BATCH_INDEX)["beam"], train["beam"])
        np.testing.assert_array_equal(source.create_test_set()["beam"], test["beam"].argmax(axis=1))
    assert set(source.create_batch(INITIAL_BATCH_INDEX + 1)["beam"]) == {-1}
