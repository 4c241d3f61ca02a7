"""Compare a node without peers with five nearest neighbours, on the raw GPS positions of DeepSense 6G.

    python benchmarks/lone_node.py DIRECTORY    # scenarioN_*.npy

Both train on the first one, three or half of a scenario's drives, and are tested on the second half. The node gets
degrees and applies its own updates. The neighbours are found in metres, and their mean powers pick the beam.
"""

import argparse
import itertools
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree
from sheaf_study.simulation import print_table, run_jobs

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed import deepsense
from sheafmesh.testbed.scoring import score_model, score_predictions

ROUND_COUNT = 30
NEIGHBOR_COUNT = 5
STATION_DEGREES = np.array([33.42, -111.93])  # Near the recordings' base stations.


def score_split(directory: Path, number: int, drive_count: int | None, seed: int) -> list[float]:
    """Return the top-1 and the score of the node, and then of the neighbours. No `drive_count` means half."""
    site = deepsense.load_site(directory, number)
    drives = np.unique(site.drive_ids)
    is_training = np.isin(site.drive_ids, drives[: drive_count or len(drives) // 2])
    is_test = np.isin(site.drive_ids, drives[len(drives) // 2 :])
    metres_per_degree = deepsense.METRES_PER_DEGREE * np.array([1, np.cos(np.radians(STATION_DEGREES[0]))])
    samples = SampleBatch({"position": STATION_DEGREES + site.positions_m / metres_per_degree}, {"beam": site.powers})
    encoders = {"position": EncoderDefinition(input_shape=(2,))}
    fleet = FleetDefinition(name="deepsense", authority_key="", epoch_unix_seconds=0, seed=seed, encoders=encoders)
    config = NodeConfig(id="node", fleet=fleet, sensors=("position",), tasks=("beam",), beam_count=site.powers.shape[1])
    trainer, weights, private = Trainer(config, seed), create_initial_weights(fleet, "position"), {}
    trainer.add_samples(samples.select_rows(is_training))
    for _ in range(ROUND_COUNT):
        result = trainer.train_round({"position": weights}, private, None)
        weights, private = weights + result.updates["position"].delta, result.model.private
    test = samples.select_rows(is_test)
    nearest = KDTree(site.positions_m[is_training]).query(site.positions_m[is_test], NEIGHBOR_COUNT)[1]
    baseline = score_predictions(config, {"beam": site.powers[is_training][nearest].mean(axis=1)}, test.labels)
    node = score_model(config, result.model, test)
    return [node.top_1, node.beam, baseline.top_1, baseline.beam]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[201, 202, 203])
    parser.add_argument("--workers", type=int, default=1)
    options = parser.parse_args()
    splits = list(itertools.product(deepsense.find_scenario_numbers(options.directory), (1, 3, None)))
    jobs = [(options.directory, *split, seed) for split in splits for seed in options.seeds]
    scores = np.reshape(run_jobs(score_split, jobs, options.workers), (len(splits), -1, 4))
    gains = scores[..., :2] - scores[..., 2:]
    rows = [[n, count or "half", *scores[i].mean(axis=0), *gains[i].min(axis=0)] for i, (n, count) in enumerate(splits)]
    columns = ["top-1", "score", "neighbours' top-1", "their score", "least gain in top-1", "in score"]
    rows.append(["all", "", *scores.mean(axis=(0, 1)), *gains.min(axis=(0, 1))])
    print_table("A lone node", ["scenario", "drives", *columns], rows)


if __name__ == "__main__":
    main()
