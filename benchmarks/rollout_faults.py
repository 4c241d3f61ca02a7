"""The accuracy of a simulated fleet through a rollout that meets a partition, a wipe and two restores.

After `TRAINING_ROUNDS`, one node a round restarts with another `seed`, which replaces every encoder. The output is one
JSON line: the ready nodes' mean change of the metric from their own values before the rollout, in every fifth round.

    python benchmarks/rollout_faults.py DATASET/scenario.toml --seed 201
"""

import argparse
import json
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import torch
from msgspec.structs import replace

from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import Simulation

BACKUP_ROUND = 6
TRAINING_ROUNDS = 50
PARTITION_ROUNDS = range(56, 76)
WIPE_ROUND = 64
RESTORE_ROUNDS = (70, 125)
ROUND_COUNT = 160
CUT_OFF_NODE_COUNT = 3


class RolloutRun:
    """The fleet and its faults. The last nodes are cut off, node 0 is wiped, and nodes 1 and 2 are restored."""

    def __init__(self, scenario_path: Path, seed: int) -> None:
        scenario = replace(load_scenario(scenario_path, seed), round_count=ROUND_COUNT + 1)
        self.simulation = Simulation(Deployment(scenario, ()))
        self.hosts = list(self.simulation.hosts.values())
        self._changed_indices: set[int] = set()
        self._images: list[bytes] = []
        deployment = self.simulation.deployment
        build_config = deployment.build_node_config

        def build_changed_config(index, *arguments):
            config = build_config(index, *arguments)
            return replace(
                config, fleet=replace(config.fleet, seed=config.fleet.seed + (index in self._changed_indices))
            )

        deployment.build_node_config = build_changed_config
        configs = [host.config for host in self.hosts]
        self._test_sets = [deployment.samples.get_evaluation(config, 0).render_test_samples() for config in configs]

    def run_round(self, round_number: int) -> None:
        if round_number == BACKUP_ROUND:
            self._images = [host.store.copy_image() for host in self.hosts]
        if 0 <= (index := round_number - TRAINING_ROUNDS) < len(self.hosts):
            self._changed_indices.add(index)
            self.hosts[index].config = self.simulation.deployment.build_node_config(index)
            self.hosts[index].kill_process()
        if round_number == WIPE_ROUND:
            self.hosts[0].replace_disk()
        if round_number in RESTORE_ROUNDS:
            index = 1 + RESTORE_ROUNDS.index(round_number)
            self.hosts[index].replace_disk(self._images[index])
        for host in self.hosts if round_number >= TRAINING_ROUNDS else ():
            host.start_process()
        is_cut_off = {host.index: host in self.hosts[-CUT_OFF_NODE_COUNT:] for host in self.hosts}
        pairs = {(a, b) for a in is_cut_off for b in is_cut_off if is_cut_off[a] != is_cut_off[b]}
        self.simulation.blocked_links = pairs if round_number in PARTITION_ROUNDS else set()
        self.simulation.run_until(round_number + 0.99)

    def score_nodes(self, metric: str) -> np.ndarray:
        """Return NaN for a node that is not ready."""
        values = np.full(len(self.hosts), np.nan)
        for host, samples in zip(self.hosts, self._test_sets, strict=True):
            if served := host.node.served:
                values[host.index] = getattr(score_model(host.config, served.model, samples), metric)
        return values


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=201)
    parser.add_argument("--metric", default="top_1")
    options = parser.parse_args()
    torch.set_num_threads(1)
    run, changes, refusals, switch_rounds = RolloutRun(options.scenario, options.seed), {}, Counter(), {}
    for round_number in range(TRAINING_ROUNDS):
        run.run_round(round_number)
    before = run.score_nodes(options.metric)
    for round_number in range(TRAINING_ROUNDS, ROUND_COUNT + 1):
        run.run_round(round_number)
        refusals.update(host.index for host in run.hosts if not host.node.served)
        for host in run.hosts[: round_number - TRAINING_ROUNDS + 1]:
            if host.node.served and not host.get_status().rollout:
                switch_rounds.setdefault(host.index, round_number)
        if round_number % 5 == 0:
            changes[round_number] = run.score_nodes(options.metric) - before
    means = {round_number: round(float(np.nanmean(values)), 1) for round_number, values in changes.items()}
    figures = {
        "seed": options.seed,
        "before": round(float(before.mean()), 1),
        "worst_mean_change": min(means.values()),
        "worst_node_changes": np.nanmin([*changes.values()], axis=0).round(1).tolist(),
        "refused_round_counts": refusals,
        "switch_rounds": switch_rounds,
        "last_rollouts": [msgspec.to_builtins(host.get_status().rollout) for host in run.hosts[-2:]],
        "mean_changes": [*means.values()],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
