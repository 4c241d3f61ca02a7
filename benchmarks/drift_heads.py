"""Score how nodes follow a drift on fixed encoders, with no network, between no correction and an oracle.

    python -m benchmarks.drift_heads --seeds 101 102 103

The encoders are `central`'s from before the drift of scenarios/drift.toml. Each case changes the event, the label rate
of all nodes but the rooftops, or the codebooks. `undeclared` has only the local experts, and `declared` every move.
`oracle` labels a node's scenes again at its present site, except for the obstacle, if the node has a new label.
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import argparse
import multiprocessing
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from msgspec import structs

from benchmarks.task_study.changes import remove_experts
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.pooled import train_pooled
from sheafmesh.testbed.references import CENTRAL_DECAY_EPOCHS, align_samples
from sheafmesh.testbed.samples import concatenate_batches
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.scenes import render_samples
from sheafmesh.testbed.scoring import render_test_samples, score_model
from sheafmesh.testbed.seeding import derive_rng

SCENARIO_PATH = Path(__file__).parent.parent / "scenarios" / "drift.toml"
METHODS = ("uncorrected", "undeclared", "declared", "oracle")


class Case(NamedTuple):
    fraction: float
    sample_rate: float
    round_range: tuple[int, int] = (100, 109)
    scored_round: int = 170
    codebook_count: int = 1


CASES = {
    "no drift, 0.05 labels a round": Case(0.0, 0.05),
    "fraction 0.2, 0.1 labels a round": Case(0.2, 0.1),
    "fraction 0.5, 0.05 labels a round": Case(0.5, 0.05),
    "fraction 1, 0.05 labels a round, 3 codebooks": Case(1.0, 0.05, codebook_count=3),
    "fraction 1, 2 labels a round": Case(1.0, 2.0, (40, 49), 110),
    "fraction 1 over 61 rounds, 0.5 labels a round, 20 rounds later": Case(1.0, 0.5, (30, 90), 110),
}


def build_source(scenario, case):
    groups = tuple(
        structs.replace(group, sample_rate_per_round=case.sample_rate if group.sample_rate_per_round else 0.0)
        for group in scenario.groups
    )
    event = structs.replace(scenario.events[0], fraction=case.fraction, round_range=case.round_range)
    changed = structs.replace(scenario, groups=groups, events=(event,), codebook_count=case.codebook_count)
    return Deployment(changed).samples


def render_oracle_labels(source, config, index, scored_round, seed):
    site, batches = source.get_site(index, scored_round), []
    for number in range(scored_round):
        if count := len(source.get_sample_range(index, number)):
            oracle_site = replace(site, obstacle_bearing=source.get_site(index, number).obstacle_bearing)
            batches.append(
                render_samples(oracle_site, (), config.tasks, count, derive_rng(seed, "training", index, number))
            )
    return concatenate_batches(batches).labels


def score_node(pooled, source, config, index, case, seed):
    """Return the node's scores under each of `METHODS`."""
    samples = source.render_training_samples(index, case.scored_round - 1)
    model, moves = pooled.fit_node_model(index, config, samples), source.list_moves(index, case.scored_round, False)
    pre_drift_count = source.get_pre_drift_sample_count(index, case.scored_round)
    batches = [align_samples(config, pooled.encoders, model.private[FUSION_KEY], samples, moves)]
    has_new_label = len(samples) > pre_drift_count
    labels = render_oracle_labels(source, config, index, case.scored_round, seed) if has_new_label else samples.labels
    batches.append(replace(samples, labels=labels))
    test_samples = render_test_samples(config, source.get_site(index, case.scored_round), seed)
    models = [remove_experts(model), model, *(pooled.fit_node_model(index, config, batch) for batch in batches)]
    return [score_model(config, item, test_samples) for item in models]


def score_seed(seed):
    torch.set_num_threads(1)
    deployment = Deployment(scenario := load_scenario(SCENARIO_PATH, seed))
    configs = [deployment.build_node_config(index) for index in range(scenario.node_count)]
    last_round = scenario.events[0].start_time - 1
    batches = [deployment.samples.render_training_samples(index, last_round) for index in range(len(configs))]
    *_, pooled = train_pooled(configs, batches, CENTRAL_DECAY_EPOCHS[0], seed)
    points = defaultdict(list)
    for name, case in CASES.items():
        source = build_source(scenario, case)
        for index, config in enumerate(configs):
            if "beam" in config.tasks:
                points[name].append([scores.beam for scores in score_node(pooled, source, config, index, case, seed)])
    return points


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    seeds = parser.parse_args().seeds
    with multiprocessing.get_context("fork").Pool(len(seeds)) as pool:
        results = pool.map(score_seed, seeds)
    print(f"| case | {' | '.join(METHODS)} |\n|" + " --- |" * (len(METHODS) + 1))
    for name in CASES:
        means = np.concatenate([points[name] for points in results]).mean(axis=0)
        print(f"| {name} |", " | ".join(f"{mean:.1f}" for mean in means), "|")


if __name__ == "__main__":
    main()
