"""Plan a synthetic city, and print the plan's predictions above the simulated protocol's figures.

    python -m benchmarks.planned_cities streets 500 --seed 11 --large-model -- --rounds 16
    python -m benchmarks.planned_cities square 400 --seed 14 -- --rounds 45 --partition south-west 12 23

The arguments after `--` go to `benchmarks.log_protocol`. `entry_seconds` predicts the middle figure of `lag_seconds`.
`return_seconds` predicts `slot_seconds` less the job and the slot's margin, which are 0.5 s, or 2.3 s for the large
model. `--nearest` replaces the plan by a spanning tree and the shortest pairs in range, at 6 links a site.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace
from scipy.cluster.hierarchy import DisjointSet

from benchmarks.city_inventories import SHAPES, format_inventory
from sheafmesh.planning.fleet_model import create_assumed_fleet
from sheafmesh.planning.graphs import LinkGraph
from sheafmesh.planning.outputs import format_scenario
from sheafmesh.planning.planner import REQUIRED_COLUMNS, plan_links
from sheafmesh.planning.report import build_report
from sheafmesh.runtime.fleet.inventory import read_inventory

NEAREST_MEAN_DEGREE = 6


def link_nearest_sites(sites):
    pairs = [
        (distance_m, site, int(other))
        for site in range(len(sites))
        for other, distance_m in zip(*sites.find_in_range(site), strict=True)
        if site < other
    ]
    links, components = [(site, other) for _, site, other in sorted(pairs)], DisjointSet(range(len(sites)))
    tree_links = {link for link in links if components.merge(*link)}
    further_count = NEAREST_MEAN_DEGREE * len(sites) // 2 - len(tree_links)
    return LinkGraph(len(sites), [*tree_links, *[link for link in links if link not in tree_links][:further_count]])


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("site_count", type=int)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--range-m", type=float, default=250)
    parser.add_argument("--rooftop-ratio", type=int, default=0)
    parser.add_argument("--large-model", action="store_true", help="5M parameters and 160,000 bytes per round")
    parser.add_argument("--nearest", action="store_true")
    separator_index = [*sys.argv, "--"].index("--")
    return parser.parse_args(sys.argv[1:separator_index]), sys.argv[separator_index + 1 :]


def main():
    options, protocol_arguments = parse_arguments()
    parameter_count, budget_bytes = (5_000_000, 160_000) if options.large_model else (100_000, 32_000)
    with tempfile.TemporaryDirectory() as directory:
        inventory_path, scenario_path = Path(directory, "sites.csv"), Path(directory, "scenario.toml")
        inventory_path.write_text(
            format_inventory(options.shape, options.site_count, options.seed, options.range_m, options.rooftop_ratio)
        )
        inventory = read_inventory(inventory_path, None, REQUIRED_COLUMNS)
        fleet = create_assumed_fleet(list(inventory.nodes.values()), parameter_count)
        plan = plan_links(inventory, replace(fleet, budget_bytes=budget_bytes), max_link_count=8)
        graph = link_nearest_sites(plan.sites) if options.nearest else plan.graph
        report = build_report(plan.sites, plan.model, graph, suggestion_count=0)
        print("predicted", f"links {report.link_count}", report.depth, report.heal, flush=True)
        for name, sensor in report.sensors.items():
            print(f"predicted {name:8} entry_seconds {sensor.entry_seconds} return_seconds {sensor.return_seconds}")
        sys.stdout.flush()
        scenario_path.write_text(format_scenario(plan.sites, plan.model, graph, parameter_count))
        command = [sys.executable, "-m", "benchmarks.log_protocol", scenario_path, "--engine-only", "--privacy"]
        subprocess.run([*command, "--seed", str(options.seed), *protocol_arguments], check=True)


if __name__ == "__main__":
    main()
