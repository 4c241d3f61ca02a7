"""Scores a simulated mesh on the same samples in different units and formats.

    python -m benchmarks.reading_formats deepsense scaled degrees utm --seeds 101 102 103 --data DIRECTORY

`deepsense` has 12 nodes at four recorded sites, and `city` 40 synthetic ones, of which 36 have 2 to 20 samples.
`points` and `sequences` have 8 nodes with readings of variable length. It prints mean scores, per group of nodes.
"""

import argparse
import itertools
import os
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import tomli_w
import torch

from sheafmesh.data import frames
from sheafmesh.testbed import deepsense, scenes
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import Simulation

ROUND_COUNT = 60
DEGREES = np.array([33.4197, -111.9286])
METRES_PER_DEGREE = deepsense.METRES_PER_DEGREE * np.array([1, np.cos(np.radians(DEGREES[0]))])
TEST_ROW_COUNT = 1000


def create_deepsense_sites(format_name, rng, data_directory):
    """`scaled` is centred and scaled on all of a site's training rows, which no single node has.

    `station` is what a user can do by hand: the offset from the base station, in units of 20 m.
    """
    for number in deepsense.find_scenario_numbers(data_directory):
        site = deepsense.load_site(data_directory, number)
        training_rows, *test_rows = site.split_rows("drive", rng)
        metres, has_fix = site.positions_m, rng.random((len(site.powers), 1)) > 0.05
        centred = metres - metres[training_rows].mean(axis=0)
        scaled, degrees = centred / centred[training_rows].std(), DEGREES + metres / METRES_PER_DEGREE
        is_training = np.isin(np.arange(len(metres)), training_rows)[:, None]
        position = {
            "scaled": scaled,
            "station": metres / 20,
            "degrees": degrees,
            "utm": metres[:, ::-1] + (413_700, 3_698_200),
            "mixed": np.stack([degrees[:, 0], 1000 * metres[:, 1]], axis=1),
            "outliers": degrees * (has_fix | ~is_training),
            "one-site-wrong": scaled * (1000 if number == 1 else 1),
        }[format_name]
        yield {"position": position, "beam": site.powers}, training_rows, np.concatenate(test_rows)


def create_city_sites(format_name, rng, data_directory):
    convert_readings = {
        "scaled": lambda sensor, values: values,
        "dbm": lambda sensor, values: 10 * values - 70,
        "uint8": lambda sensor, values: (100 + 40 * values).clip(0, 255).astype(np.uint8),
        "mixed": lambda sensor, values: (
            values * [1, 5e-5, 5e3, 36] + [0, 33.4, 0, 0] if sensor == "position" else 1e-9 * values
        ),
    }[format_name]
    seed = int(rng.integers(2**31))
    for index, site in enumerate(
        scenes.draw_sites(seed, "area", rng.random((40, 2)), 0.03, 1, list(map(str, range(40))))
    ):
        row_count = 1000 if index < 4 else 20
        batch = scenes.render_samples(site, ("camera", "position"), ("beam",), row_count + TEST_ROW_COUNT, rng)
        inputs = {sensor: convert_readings(sensor, values) for sensor, values in batch.inputs.items()}
        yield {**inputs, **batch.labels}, slice(row_count), slice(row_count, None)


def create_variable_length_sites(format_name, rng, is_ordered):
    """A vehicle's bearing selects the beam: from its lidar returns among clutter, or from a track that ends at it."""
    for _ in range(8):
        row_count, max_length = 200 + TEST_ROW_COUNT, 48
        vehicles = rng.uniform((-20, 10), (20, 20), (row_count, 1, 2))
        lengths, steps = rng.integers(12, max_length, (row_count, 1, 1)), np.arange(max_length)[:, None]
        if is_ordered:
            points = vehicles + rng.normal(0, 0.2, (row_count, 1, 2)) * (steps - lengths + 1)
            points += rng.normal(0, 0.3, points.shape)
        else:
            returns = np.dstack(
                [vehicles + rng.normal(0, 1, (row_count, max_length, 2)), np.full((row_count, max_length), 1.5)]
            )
            clutter = rng.uniform((-25, 5, 0), (25, 25, 0.5), returns.shape)
            points = np.where(rng.random((row_count, max_length, 1)) < 0.4, returns, clutter)
        points = {"scaled": (points - points.mean((0, 1))) / points.std((0, 1)), "metres": points}[format_name]
        sines = vehicles[:, 0, :1] / np.linalg.norm(vehicles, axis=2)
        powers = np.sinc(4 * (sines - np.linspace(-0.95, 0.95, 32))) ** 2
        yield {"points": np.where(steps < lengths, points, np.nan), "beam": powers}, slice(200), slice(200, None)


CASES = {
    "deepsense": (
        create_deepsense_sites,
        [
            {"name": "first-site", "node_count": 3, "sites": ["00"], "sample_count_range": [50, 280]},
            {"name": "other-sites", "node_count": 9, "sites": ["0[1-3]"], "sample_count_range": [50, 280]},
        ],
    ),
    "city": (
        create_city_sites,
        [
            {"name": "rich", "node_count": 4, "sites": ["0[0-3]"]},
            {"name": "poor", "node_count": 36, "sites": ["0[4-9]", "[1-3]?"], "sample_count_range": [2, 20]},
        ],
    ),
    "points": (lambda name, rng, _: create_variable_length_sites(name, rng, False), [{"name": "all", "node_count": 8}]),
    "sequences": (
        lambda name, rng, _: create_variable_length_sites(name, rng, True),
        [{"name": "all", "node_count": 8}],
    ),
}


def write_dataset(directory, case, format_name, seed, normalization, data_directory):
    create_sites, groups = CASES[case]
    for index, (arrays, *splits) in enumerate(create_sites(format_name, np.random.default_rng(seed), data_directory)):
        (site_directory := directory / "sites" / f"{index:02}").mkdir(parents=True)
        for name, rows in zip(("train", "test"), splits, strict=True):
            np.savez(site_directory / name, **{key: array[rows] for key, array in arrays.items()})
    encoders = {
        sensor: {"input_shape": [-1, array.shape[2]] if sensor == "points" else array.shape[1:]}
        | {"normalization": "none" if normalization == "none" else "auto"}
        for sensor, array in arrays.items()
        if sensor != "beam"
    }
    (directory / "model.toml").write_text(tomli_w.dumps({"encoders": encoders, "tasks": {"beam": {}}}))
    scenario = {"dataset": ".", "seed": seed, "round_count": ROUND_COUNT, "mean_degree": 4, "group": groups}
    (directory / "scenario.toml").write_text(tomli_w.dumps(scenario))


def measure_scores(case, format_name, seed, normalization, data_directory):
    """Return the mean score and top-1 of each group and of all nodes."""
    torch.set_num_threads(1)

    def build_own_frame(statistics, is_rounded, is_rescaled):
        return statistics.build_frame(is_rounded)

    choose_frame = build_own_frame if normalization == "per-feature" else frames.choose_frame
    with tempfile.TemporaryDirectory() as directory, mock.patch.object(frames, "choose_frame", choose_frame):
        write_dataset(Path(directory), case, format_name, seed, normalization, data_directory)
        deployment = Deployment(load_scenario(Path(directory, "scenario.toml")))
        simulation, scores = Simulation(deployment), defaultdict(list)
        simulation.run_until(ROUND_COUNT)
        for index, host in simulation.hosts.items():
            samples = deployment.samples.get_evaluation(host.config, ROUND_COUNT).render_test_samples()
            result = score_model(host.config, host.node.served.model, samples)
            for name in {deployment.city.nodes[index].group.name, "all"}:
                scores[name].append((result.points, result.top_1))
    return {name: np.mean(scores[name], axis=0) for name in sorted(scores)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("formats", nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--normalization", choices=["auto", "none", "per-feature"], default="auto")
    parser.add_argument("--data", type=Path, help="The directory of the DeepSense files.")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = defaultdict(list)
        for name, seed in itertools.product(arguments.formats, arguments.seeds):
            futures[name].append(
                executor.submit(measure_scores, arguments.case, name, seed, arguments.normalization, arguments.data)
            )
        for name, runs in futures.items():
            results = [future.result() for future in runs]
            means = {group: np.mean([result[group] for result in results], axis=0) for group in results[0]}
            cells = [f"{group} {score:.1f} (top-1 {top_1:.1f})" for group, (score, top_1) in means.items()]
            by_seed = " ".join(f"{result['all'][0]:.1f}" for result in results)
            print(
                f"{arguments.case} {name} {arguments.normalization}: {', '.join(cells)}; by seed {by_seed}", flush=True
            )


if __name__ == "__main__":
    main()
