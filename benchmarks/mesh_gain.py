"""Compares the gain that nodes report with the true one, from a second fleet that has the same samples and no links.

Both fleets are simulated. In each round, the models that they serve predict the samples that arrive next. The true
gain is the difference on those rows, from the round in which a node's baseline was trained.

Samples arrive late in a round, so that the next job of either fleet has them. At the round's start, they would reach
every linked node, whose job waits for entries, but miss the job of some unlinked ones (journal/operator-results.md).

    python -m benchmarks.mesh_gain SCENARIO --round-count 120
"""

import argparse
import json
from collections import defaultdict
from functools import reduce
from pathlib import Path

import msgspec
import numpy as np
import torch

from sheafmesh.control.figures import GAIN_SIGNS, describe_results, merge_node_sets, summarize_results
from sheafmesh.model.predictor import Predictor
from sheafmesh.serving.outcomes import BeamSetReplay
from sheafmesh.tasks import SCORE_METRIC, get_tasks
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.simulator.simulation import Simulation

SAMPLE_DELAY_ROUNDS = 0.9


class UnlinkedDeployment(Deployment):
    def build_peers(self, index, time, get_address):
        return ()


def predict_streams(deployment, round_count):
    """Return the last statuses, each node's first compared round, and by node and task each round's predictions."""
    simulation = Simulation(deployment, sample_delay_rounds=SAMPLE_DELAY_ROUNDS)
    streams, first_rounds = defaultdict(lambda: defaultdict(dict)), {}
    predictors = [Predictor(deployment.build_node_config(index)) for index in simulation.hosts]
    for round_number in range(1, round_count):
        simulation.run_until(round_number + SAMPLE_DELAY_ROUNDS - 0.01)
        for index, host in simulation.hosts.items():
            batch = deployment.samples.render_round_samples(index, round_number)
            if host.node and host.node.served and len(batch):
                if host.get_status().results.baseline.value.endswith("trained"):
                    first_rounds.setdefault(index, round_number)
                for task, values in predictors[index].predict_tasks(host.node.served.model, batch.inputs).items():
                    streams[index][task][round_number] = values, batch.labels[task]
    return {index: host.get_status() for index, host in simulation.hosts.items()}, first_rounds, streams


def compute_figures(config, stream, rounds):
    figures = defaultdict(list)
    for name, task in get_tasks(config).items():
        predictions, labels = map(np.concatenate, zip(*(stream[name][number] for number in rounds), strict=True))
        figures[SCORE_METRIC].append(task.compute_metrics(predictions, labels).get(SCORE_METRIC, np.nan))
        if isinstance(task, BeamTask):
            for figure, values in BeamSetReplay(task.layout).replay_rows(predictions, labels).items():
                figures[figure] += values.tolist()
    return {figure: np.ma.masked_invalid(values).mean() for figure, values in figures.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=120)
    parser.add_argument("--list-nodes", dest="lists_nodes", action="store_true", help="print each node's figures too")
    options = parser.parse_args()
    torch.set_num_threads(1)
    scenario = load_scenario(options.scenario, options.seed)
    scenario = msgspec.structs.replace(scenario, round_count=options.round_count, restart_rate_per_hour=0.0)
    statuses, first_rounds, linked = predict_streams(deployment := Deployment(scenario), options.round_count)
    _, _, unlinked = predict_streams(UnlinkedDeployment(scenario), options.round_count)
    rows, node_sets = defaultdict(list), []
    for index, first_round in sorted(first_rounds.items()):
        config, results = deployment.build_node_config(index), statuses[index].results
        streams = [stream[task].keys() for stream in (linked[index], unlinked[index]) for task in config.tasks]
        rounds = sorted(number for number in reduce(set.intersection, map(set, streams)) if number >= first_round)
        mesh, alone = (compute_figures(config, item[index], rounds) for item in (linked, unlinked))
        node_sets.append(summarize_results(True, msgspec.to_builtins(results)))
        for figure, gain in results.gain.items():
            true_gain = GAIN_SIGNS[figure] * (mesh[figure] - alone[figure])
            rows[figure].append((true_gain, gain.mean, gain.margin))
            if options.lists_nodes:
                print(
                    figure,
                    config.id,
                    statuses[index].sample_count,
                    gain.row_count,
                    *np.round([alone[figure], *rows[figure][-1]], 2),
                )
    for figure, gain in describe_results(reduce(merge_node_sets, node_sets))["gain"].items():
        true_gains, gains, margins = np.array(rows[figure], float).T
        errors = gains - true_gains
        summary = {
            "true_mean": true_gains.mean(),
            **gain,
            "rms_node_error": np.sqrt(np.mean(errors**2)),
            "median_node_margin": np.median(margins),
            "covered_node_count": np.sum(np.abs(errors) <= margins),
        }
        print(json.dumps({"figure": figure, **{key: round(float(value), 3) for key, value in summary.items()}}))


if __name__ == "__main__":
    main()
