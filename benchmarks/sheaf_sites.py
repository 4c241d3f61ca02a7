"""Print what the sheaf gains between real DeepSense 6G sites, with whole nodes on the simulator.

    python benchmarks/sheaf_sites.py codebooks DIRECTORY    # scenarioN_*.npy: positions and 64 powers
    python benchmarks/sheaf_sites.py sensors DIRECTORY      # scenarioN.npz: boxes, masks, positions and a beam of 32

Each site in turn has few labels, drawn at random from its training rows, and the others have all theirs. `codebooks`
tests on a third of the drives, with each site's beams in the recorded order, cyclically shifted or permuted. `sensors`
tests on the last rows, and the other sites lack the tested sensor. `off` is the same node without the sheaf, on the
same encoders, and `linear` the same with its linear head alone. Scores are top-1 accuracy in percent.
"""

import argparse
import itertools
import os
import shutil
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
from datasets.__main__ import list_deepsense_sites, select_rows
from sheaf_study.simulation import print_table, run_jobs, simulate_fleet

from sheafmesh.model.code_head import CODE_KEY_PREFIX
from sheafmesh.model.kernel_head import KERNEL_KEY_PREFIX
from sheafmesh.model.state import ModelState
from sheafmesh.testbed import deepsense
from sheafmesh.testbed.scenario import parse_scenario

DATASETS_DIRECTORY = Path(__file__).parent / "datasets"
ROUND_COUNT = 15
NONLINEAR_PREFIXES = (CODE_KEY_PREFIX, KERNEL_KEY_PREFIX)
SENSOR_LABEL_COUNT = 20
OTHER_SENSORS = {"box": "position", "position": "box", "mask": "position"}
CODEBOOKS = {
    "recorded": lambda rng, count: np.arange(count),
    "shifted": lambda rng, count: np.roll(np.arange(count), rng.integers(count)),
    "permuted": lambda rng, count: rng.permutation(count),
}

Arrays = dict[str, np.ndarray]


def score_poor_site(model: str, sites: dict[str, tuple[Arrays, Arrays]], sensors: list[str], seed: int) -> list[float]:
    """Return the linear, uncoupled and coupled top-1 of the site "poor". `sensors` are its and the other sites'."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "model.toml").write_text(model)
        shutil.copy(DATASETS_DIRECTORY / "recording_encoders.py", directory)
        for site, splits in sites.items():
            (directory / "sites" / site).mkdir(parents=True)
            for split, arrays in zip(("train", "test"), splits, strict=True):
                np.savez(directory / "sites" / site / f"{split}.npz", **arrays)
        groups = [
            {"name": group, "node_count": count, "sites": [f"{group}*"], "sensor_sets": [sensor]}
            for group, count, sensor in zip(("poor", "rich"), (1, len(sites) - 1), sensors, strict=True)
        ]
        keys = {"seed": seed, "dataset": name, "round_count": ROUND_COUNT, "mean_degree": 2, "group": groups}
        node = simulate_fleet(parse_scenario(keys))[1][0]
        uncoupled = node.fit_uncoupled_model()
        private = {key: array for key, array in uncoupled.private.items() if not key.startswith(NONLINEAR_PREFIXES)}
        return [node.score_model(item)["top_1"] for item in (ModelState(uncoupled.encoders, private), uncoupled, None)]


def measure_codebook(directory: Path, codebook: str, label_count: int, poor_number: int, seed: int) -> list[float]:
    sites = {}
    for number in deepsense.find_scenario_numbers(directory):
        site = deepsense.load_site(directory, number)
        order = CODEBOOKS[codebook](np.random.default_rng([seed, number]), site.powers.shape[1])
        arrays = {"position": site.positions_m, "beam": site.powers[:, order]}
        if number == poor_number:
            rng = np.random.default_rng(seed)
            drives = rng.permutation(np.unique(site.drive_ids))
            is_test = np.isin(site.drive_ids, drives[: max(len(drives) // 3, 1)])
            rows = rng.permutation(np.flatnonzero(~is_test))[:label_count]
            sites["poor"] = select_rows(arrays, rows), select_rows(arrays, is_test)
        else:
            sites[f"rich-{number}"] = arrays, select_rows(arrays, slice(1))
    return score_poor_site("[encoders.position]\ninput_shape = [2]\n[tasks.beam]\n", sites, ["position"] * 2, seed)


def measure_sensor(directory: Path, sensor: str, poor_name: str, seed: int) -> list[float]:
    sites = {}
    for name, train, test in list_deepsense_sites(directory):
        if name == poor_name:
            rows = np.random.default_rng(seed).permutation(len(train["beam"]))[:SENSOR_LABEL_COUNT]
            sites["poor"] = select_rows(train, rows), test
        else:
            sites[f"rich-{name}"] = train, test
    model = (DATASETS_DIRECTORY / "deepsense-sites" / "model.toml").read_text()
    return score_poor_site(model, sites, [sensor, OTHER_SENSORS[sensor]], seed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("table", choices=["codebooks", "sensors"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(101, 113))
    parser.add_argument("--codebooks", nargs="+", choices=CODEBOOKS, default=CODEBOOKS)
    parser.add_argument("--label-counts", type=int, nargs="+", default=[10, 20, 40])
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    if options.table == "codebooks":
        measure, columns, axes = measure_codebook, ["codebooks", "labels"], [options.codebooks, options.label_counts]
        sites = deepsense.find_scenario_numbers(options.directory)
    else:
        measure, columns, axes = measure_sensor, ["sensor"], [OTHER_SENSORS]
        sites = [path.stem for path in sorted(options.directory.glob("scenario*.npz"))]
    jobs, results = list(itertools.product([options.directory], *axes, sites, options.seeds)), defaultdict(list)
    for job, scores in zip(jobs, run_jobs(measure, jobs, options.workers), strict=True):
        results[job[1:-2]].append(scores)
    rows = []
    for key, scores in results.items():
        linear, off, mesh = np.reshape(scores, (len(sites), -1, 3)).mean(axis=1).T
        site_gains = ", ".join(f"{gain:+.1f}" for gain in mesh - off)
        rows.append([*key, linear.mean(), off.mean(), mesh.mean(), f"{np.mean(mesh - off):+.1f}", site_gains])
    print_table("Top-1 of the site with few labels", [*columns, "linear", "off", "mesh", "gain", "by site"], rows)


if __name__ == "__main__":
    main()
