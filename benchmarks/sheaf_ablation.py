"""Print the sheaf's ablation tables in Markdown: gains by mode, across tasks, harm, and head privacy.

Usage: OMP_NUM_THREADS=1 python benchmarks/sheaf_ablation.py [--seeds 104 105 106] [--workers N] [--lockstep-only]

All runs use scenarios/district.toml and its byte budget. The first three tables come from the lockstep fleet of
`sheaf_study.fleet`; the last repeats the main comparison on the simulator.
"""

import argparse
import multiprocessing
import os
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from sheaf_study.fleet import build_fleet, couple_fleet
from sheaf_study.privacy import measure_privacy
from sheaf_study.simulation import simulate_fleet

from sheafmesh.config import NodeConfig
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import Scenario, load_scenario

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "district.toml"
SITES = {"similar": {}, "mismatched": {"yaw_noise_rad": 0.1, "codebook_count": 3}}
TASKS = ("beam", "blockage")
ROUND_COUNT = 100
FEW_LABELS, MANY_LABELS = 50, 250
PRIVACY_MARGIN_POINTS = 15
VARIANTS: dict[str, tuple[str, Callable[[NodeConfig, NodeConfig], bool]]] = {
    "procrustes": ("procrustes", lambda first, second: True),
    "frozen": ("frozen", lambda first, second: True),
    "gradient": ("gradient", lambda first, second: True),
    "procrustes, links with no common sensor": ("procrustes", lambda a, b: not set(a.sensors) & set(b.sensors)),
    "procrustes, links with a common task": ("procrustes", lambda a, b: bool(set(a.tasks) & set(b.tasks))),
}
GAIN_COLUMNS = (
    "under 50 labels",
    "their beam heads",
    "their blockage heads",
    "50 to 249",
    "250 or more",
    "all",
    "worst tenth",
)

# Table rows by their leading cells. Each holds one record per node or link, over all seeds.
Rows = dict[tuple[str, ...], list]


class Gain(NamedTuple):
    """One node's points above the same node's with the sheaf off."""

    seed: int
    label_count: int
    task_points: dict[str, float]


def load_district(seed: int, sites: str) -> Scenario:
    return replace(load_scenario(SCENARIO_PATH, seed), round_count=ROUND_COUNT, **SITES[sites])


def measure_modes(seed: int, sites: str) -> dict[str, Rows]:
    fleet = build_fleet(load_district(seed, sites), ROUND_COUNT - 1)
    uncoupled, gains = couple_fleet(fleet, "off"), {}
    for name, (mode, is_linked) in VARIANTS.items():
        gains[sites, name] = [
            Gain(seed, fleet[index].label_count, {task: points[task] - uncoupled[index][task] for task in points})
            for index, points in couple_fleet(fleet, mode, is_linked).items()
        ]
    return {"gains": gains, "privacy": {(sites, *key): rows for key, rows in measure_privacy(fleet).items()}}


def measure_tasks(seed: int) -> dict[str, Rows]:
    """Return each node's points without the other task's nodes, with their samples only, and with their links too."""
    scenario = load_district(seed, "similar")
    scenario = replace(scenario, groups=tuple(replace(group, task_sets=TASKS) for group in scenario.groups))
    fleet, rows = build_fleet(scenario, ROUND_COUNT - 1), {}
    same_task = couple_fleet(fleet, "procrustes", lambda first, second: first.tasks == second.tasks)
    all_links = couple_fleet(fleet, "procrustes")
    for task, other_task in (TASKS, TASKS[::-1]):
        alone = couple_fleet(build_fleet(scenario, ROUND_COUNT - 1, [(other_task,)]), "procrustes")
        rows[(f"{task}-only",)] = [(alone[i][task], same_task[i][task], all_links[i][task]) for i in alone]
    return {"tasks": rows}


def measure_simulated(seed: int, sites: str) -> dict[str, Rows]:
    """Return the gains, and each mode's (score, gap closed, worst-decile harm against training alone)."""
    scenario, metrics, summaries, gains = load_district(seed, sites), {}, {}, []
    for mode in ("off", "procrustes"):
        scores = simulate_fleet(scenario, mode)
        metrics[mode] = {node.index: node.metrics["mesh"] for node in scores.nodes}
        summary = (scores.compute_means()["mesh"], scores.compute_gap_closed(), scores.compute_worst_decile_harm())
        summaries[sites, mode] = [summary]
    samples = Deployment(scenario).samples
    for index in sorted(metrics["off"].keys() & metrics["procrustes"].keys()):
        off, coupled = metrics["off"][index], metrics["procrustes"][index]
        task_points = {task: coupled[task] - off[task] for task in TASKS if task in off}
        gains.append(Gain(seed, samples.get_sample_count(index, ROUND_COUNT - 1), task_points))
    return {"simulated gains": {(sites, "procrustes"): gains}, "summaries": summaries}


def format_gains(gains: list[Gain]) -> list[str]:
    seeds, counts = np.array([gain[:2] for gain in gains]).T
    points = np.array([np.mean(list(gain.task_points.values())) for gain in gains])
    is_few = counts < FEW_LABELS
    seed_means = [points[is_few & (seeds == seed)].mean() for seed in np.unique(seeds)]
    few_gains = [gain.task_points for gain in gains if gain.label_count < FEW_LABELS]
    means = [
        *(np.mean([gain[task] for gain in few_gains if task in gain]) for task in TASKS),
        points[~is_few & (counts < MANY_LABELS)].mean(),
        points[counts >= MANY_LABELS].mean(),
        points.mean(),
        np.sort(points)[: len(points) // 10].mean(),
    ]
    first_cell = f"{points[is_few].mean():+.1f} ({min(seed_means):+.1f} to {max(seed_means):+.1f})"
    return [first_cell, *(f"{mean:+.2f}" for mean in means)]


def format_tasks(records: list[tuple[float, float, float]]) -> list[str]:
    alone, same_task, all_links = np.mean(records, axis=0)
    return [f"{alone:.1f}", f"{all_links - alone:+.2f}", f"{same_task - alone:+.2f}", f"{all_links - same_task:+.2f}"]


def format_privacy(records: list[tuple[float, float]]) -> list[str]:
    real, rebuilt = np.array(records).T
    margins = real - rebuilt
    cells = [f"{value:.1f}" for value in (real.mean(), rebuilt.mean(), margins.mean(), margins.min())]
    return [*cells, f"{np.count_nonzero(margins < PRIVACY_MARGIN_POINTS)} of {len(margins)}"]


def format_summaries(records: list[tuple[float, float, float]]) -> list[str]:
    scores, gaps, harms = np.array(records).T
    return [f"{scores.mean():.1f}", f"{gaps.mean():.3f}", f"{harms.max():.1f}"]


def print_table(title: str, columns: Iterable[str], rows: Rows, format_cells: Callable[[list], list[str]]) -> None:
    header = list(columns)
    lines = [header, ["---"] * len(header), *([*key, *format_cells(records)] for key, records in rows.items())]
    print(f"{title}\n", *(f"| {' | '.join(cells)} |" for cells in lines), "", sep="\n", flush=True)


def measure_tables(seeds: Sequence[int], worker_count: int, is_lockstep_only: bool) -> dict[str, Rows]:
    tables: dict[str, Rows] = defaultdict(lambda: defaultdict(list))
    measurements = [measure_modes] if is_lockstep_only else [measure_simulated, measure_modes]
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as pool:
        jobs = [pool.submit(measure, seed, sites) for measure in measurements for sites in SITES for seed in seeds]
        jobs += [pool.submit(measure_tasks, seed) for seed in seeds]
        for job in jobs:
            for name, rows in job.result().items():
                for key, records in rows.items():
                    tables[name][key] += records
    return tables


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[104, 105, 106])
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--lockstep-only", action="store_true", help="skip the simulator's runs")
    arguments = parser.parse_args()
    torch.set_num_threads(1)

    tables = measure_tables(arguments.seeds, arguments.workers, arguments.lockstep_only)
    print_table("Points above sheaf.mode=off", ("sites", "mode", *GAIN_COLUMNS), tables["gains"], format_gains)
    columns = ("nodes", "without the other task", "gain with it", "through encoders", "through the sheaf")
    print_table("Across tasks", columns, tables["tasks"], format_tasks)
    columns = ("sites", "head", "from", "observer", "real", "rebuilt", "mean margin", "least margin", "margin under 15")
    print_table("Rebuilt heads", columns, dict(sorted(tables["privacy"].items())), format_privacy)
    if not arguments.lockstep_only:
        gains, summaries = tables["simulated gains"], tables["summaries"]
        print_table("Simulator: points above sheaf.mode=off", ("sites", "mode", *GAIN_COLUMNS), gains, format_gains)
        columns = ("sites", "mode", "score", "gap closed", "worst_decile_harm, worst seed")
        print_table("Simulator: against the references", columns, summaries, format_summaries)


if __name__ == "__main__":
    main()
