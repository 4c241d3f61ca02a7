"""`benchmarks.lockstep` for a city: only the cohort trains, and only a sample of the nodes fits heads.

    python -m benchmarks.city_lockstep scenarios/city-12000-streams.toml --seed 1 --step-count 20 --rounds 30

Members run the production local optimizer, privacy account, codec and outer optimizer. The other holders only report
to the survey, from their sample counts and with the reliability of their latest turn. Scored nodes train their fusion
and fit the production heads once, without neighbours or a `local` model. The output is one JSON line. With
`--references`, it has the product's `local` and `central` on the same nodes in place of the mesh.
"""

import argparse
import json
import math
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import networkx as nx
import numpy as np
import torch

from benchmarks import lockstep
from sheafmesh.allocator import configure_allocator
from sheafmesh.config import EncoderDefinition, NodeConfig
from sheafmesh.data import noise_floor
from sheafmesh.model.fitting import compute_task_features, create_initial_fusion
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.head_trainer import MIN_RELIABILITY, RELIABLE_EXPLAINED_VARIANCE
from sheafmesh.model.heads import fit_task_head
from sheafmesh.model.reservoir import RequestReservoir
from sheafmesh.model.rows import SensorRows, TrainingSet
from sheafmesh.model.state import EncoderUpdate, LogEvidence, TrainingPlan
from sheafmesh.model.steps import LocalOptimizer, scale_step_count
from sheafmesh.model.trainer import Trainer
from sheafmesh.node.engines import STALKS
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.tasks import get_tasks
from sheafmesh.testbed import scoring
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.references import ReferenceNode, compute_references
from sheafmesh.testbed.samples import concatenate_batches
from sheafmesh.testbed.scenario import load_scenario

HELD_OUT_INTERVAL = 10
# A new row's error over that of a row on which the encoders have trained.
NOVELTY_RATIO = 1.1
# A real node steps its fusion in every round. The scored ones take those of the last rounds on the final encoders.
FUSION_STEP_COUNT = 100
NO_DELTA = np.zeros(1, np.float32)


@dataclass
class CityNode:
    """What a node keeps between its turns."""

    config: NodeConfig
    fusion: FloatArray
    samples: SampleBatch | None = None
    surveyed_count: int = 0
    reliability: float = 0.5
    trained_fraction: float = 1 - 1 / HELD_OUT_INTERVAL


def find_min_row_count(encoder: EncoderDefinition) -> int:
    """Return the number of distinct readings below which a holder has no privacy budget, since they may be repeats."""
    readings = np.random.default_rng(0).random((2, math.prod(encoder.input_shape)))
    return noise_floor.PARAMETERS.min_row_count if noise_floor.may_hide_repeats(readings, len(readings)) else 0


def create_training_set(config: NodeConfig, samples: SampleBatch) -> TrainingSet:
    """Return the set of all `samples` but the held-out ones."""
    sensors = {sensor: SensorRows(config, sensor, samples, {}) for sensor in config.sensors}
    rows = np.flatnonzero(np.arange(1, len(samples) + 1) % HELD_OUT_INTERVAL)
    return TrainingSet(config, sensors, samples.labels, rows)


def finish_steps(optimizer: LocalOptimizer) -> None:
    while optimizer.take_step() is not None:
        pass


class City:
    """The nodes and logs of a scenario."""

    def __init__(self, options: argparse.Namespace) -> None:
        scenario = load_scenario(options.scenario, options.seed)
        scenario = msgspec.structs.replace(
            scenario, parameter_count=options.parameter_count or scenario.parameter_count
        )
        self.options, self.deployment = options, Deployment(scenario)
        city = self.deployment.city
        graph = nx.Graph({node.index: city.get_neighbors(node.index, 0) for node in city.nodes})
        configs = [self.deployment.build_node_config(node.index) for node in city.nodes]
        self.nodes = [CityNode(config, create_initial_fusion(config)) for config in configs]
        sensors = sorted({sensor for config in configs for sensor in config.sensors})
        self.logs = {sensor: lockstep.EncoderLog(self.deployment, sensor, graph, options) for sensor in sensors}
        for log in self.logs.values():
            log.hop_loss, log.late_depth, log.survey_lag = 0.0, math.inf, options.survey_lag
        self.min_row_counts = {name: find_min_row_count(self.deployment.fleet.encoders[name]) for name in sensors}
        self.rng = np.random.default_rng(options.seed)
        self.scored_indices = np.linspace(0, len(configs) - 1, options.scored_node_count + 2, dtype=int)[1:-1].tolist()
        self.step_records: list[dict[str, float]] = []

    def get_samples(self, index: int, round_number: int) -> SampleBatch:
        """Return as many samples of the node's site as have arrived. One draw for all new ones is much faster."""
        node, source = self.nodes[index], self.deployment.samples
        if new_count := source.get_sample_count(index, round_number) - len(node.samples or ()):
            batch = source.render_validation_samples(index, round_number, new_count)
            node.samples = concatenate_batches([node.samples, batch]) if node.samples else batch
        return node.samples

    def run_step(self, round_number: int) -> None:
        """Survey all holders, train the members, and append an entry to each log."""
        contributions: dict[str, dict[int, lockstep.PartialSum]] = defaultdict(dict)
        for index, node in enumerate(self.nodes):
            count = self.deployment.samples.get_sample_count(index, round_number)
            novelty = NOVELTY_RATIO * (1 - (node.surveyed_count or count) / count)
            node.surveyed_count = count
            report = EncoderUpdate(NO_DELTA, count, node.reliability, 0, node.trained_fraction, novelty=novelty)
            snrs = {}
            for sensor in node.config.sensors:
                has_budget = count >= self.min_row_counts[sensor]
                sensor_report = report if has_budget else replace(report, trained_fraction=0.0)
                snrs[sensor] = self.logs[sensor].survey_holder(index, sensor_report)
            if any(snrs.values()):
                for sensor, delta in self.train_member(index, round_number).items():
                    if snrs[sensor]:
                        update = replace(report, delta=delta, reliability=node.reliability)
                        contributions[sensor][index] = self.logs[sensor].project_update(index, update, snrs[sensor])
        records = [self.append_entry(log, contributions[sensor]) for sensor, log in self.logs.items()]
        self.step_records.append({key: round(float(np.mean([item[key] for item in records])), 2) for key in records[0]})

    def append_entry(self, log: lockstep.EncoderLog, sums: dict[int, lockstep.PartialSum]) -> dict[str, float]:
        """Lose some of `sums` and delay others by one entry. Return the step's figures."""
        draws, options = {index: self.rng.random() for index in sums}, self.options
        record = {"members": len(sums), "expected_members": log.expected_cohort.member_count}
        record |= {"weight": sum(item.weight for item in sums.values()), "expected_weight": log.expected_cohort.weight}
        late_indices = {index for index in sums if draws[index] > 1 - options.late_fraction}
        log.append_entry({index: sums[index] for index in sums if draws[index] >= options.lost_fraction}, late_indices)
        return record | {"freshness": log.progress.freshness, "training_fraction": log.progress.training_fraction}

    def train_member(self, index: int, round_number: int) -> dict[str, FloatArray]:
        """Return the node's deltas, and renew its reliability."""
        node, samples = self.nodes[index], self.get_samples(index, round_number)
        config, logs = node.config, {sensor: self.logs[sensor] for sensor in node.config.sensors}
        training_set = replace(
            create_training_set(config, samples),
            has_section=self.options.sheaf_mode == "procrustes",
            full_cohort_sensors=frozenset(sensor for sensor, log in logs.items() if log.rule.is_cohort_full),
            group_counts={sensor: log.progress.group_count for sensor, log in logs.items()},
        )
        step_count = max(compute_step_plan(log.progress).local_step_count for log in logs.values())
        optimizer = LocalOptimizer(self.rng, RequestReservoir(config))
        weights = {sensor: log.replica.weights for sensor, log in logs.items()}
        optimizer.start_round(
            weights, node.fusion, training_set, scale_step_count(step_count, len(training_set.indices))
        )
        finish_steps(optimizer)
        node.fusion, errors = optimizer.fusion, np.zeros(2)
        served = {sensor: log.replica.served_weights for sensor, log in logs.items()}
        for name, features in compute_task_features(config, served, node.fusion, samples, training_set.sensors).items():
            labels = samples.labels[name][features.rows]
            errors += fit_task_head(get_tasks(config)[name], features.values, labels).compute_errors()
        node.reliability = float(np.clip((1 - errors[0] / errors[1]) / RELIABLE_EXPLAINED_VARIANCE, MIN_RELIABILITY, 1))
        node.trained_fraction = training_set.compute_trained_fraction(config.sensors[0])
        return optimizer.take_deltas()

    def score_node(self, index: int, encoders: dict[str, FloatArray], round_number: int) -> dict[str, float]:
        """Return the node's metrics in round `round_number`, given the served `encoders` of all sensors."""
        config, fusion, source = self.nodes[index].config, self.nodes[index].fusion, self.deployment.samples
        samples = source.render_training_samples(index, round_number - 1)
        encoders = {sensor: encoders[sensor] for sensor in config.sensors}
        if len(encoders) > 1:
            optimizer = LocalOptimizer(np.random.default_rng(index), RequestReservoir(config))
            training_set = create_training_set(config, samples)
            optimizer.start_round(encoders, fusion, training_set, FUSION_STEP_COUNT, fixed_sensors=config.sensors)
            finish_steps(optimizer)
            fusion = optimizer.fusion
        trainer, sheaf = Trainer(config, index), Sheaf(config, STALKS[self.options.sheaf_mode], None, index, {})
        trainer.add_samples(samples)
        sheaf.start_round(round_number, {}, {})
        evidence = {name: LogEvidence(self.logs[name].progress.evidence, math.inf) for name in config.sensors}
        plan = TrainingPlan(is_frozen=True, evidence=evidence)
        model = trainer.train_round(encoders, {FUSION_KEY: fusion}, sheaf, plan).model
        test = source.get_evaluation(config, round_number).render_test_samples()
        return vars(scoring.score_model(config, model, test.select_rows(slice(self.options.scored_sample_count))))

    def summarize_scores(self, scores: Sequence[Mapping[str, float]]) -> dict[str, float]:
        """Return the mean points of the scored nodes' `scores`, also by task, area and sensor set."""
        points: dict[str, list[float]] = defaultdict(list)
        for index, metrics in zip(self.scored_indices, scores, strict=True):
            config = self.nodes[index].config
            points[self.deployment.city.nodes[index].area].append(metrics["points"])
            points["+".join(config.sensors)].append(metrics["points"])
            for name in ("points", *config.tasks):
                points[name].append(metrics[name])
        return {name: round(float(np.mean(values)), 2) for name, values in sorted(points.items())}

    def score_references(self, round_number: int) -> dict[str, dict[str, float]]:
        """Train `local` and `central` on the samples of round `round_number`, and summarize each."""
        source = self.deployment.samples
        nodes = [
            ReferenceNode(
                node.config,
                source.render_training_samples(index, round_number - 1),
                source.get_evaluation(node.config, round_number),
                is_scored=index in self.scored_indices,
            )
            for index, node in enumerate(self.nodes)
        ]
        (metrics,) = compute_references([nodes], self.options.seed, process_count=1, plain_fleet_count=0)
        scored = [metrics[self.nodes[index].config.id] for index in self.scored_indices]
        return {name: self.summarize_scores([item[name] for item in scored]) for name in scored[0]}


def parse_options() -> argparse.Namespace:
    parser = lockstep.build_parser(__doc__)
    parser.add_argument("--step-count", type=int, default=20, help="steps that are spread evenly over the rounds")
    parser.add_argument("--survey-lag", type=int, default=1, help="further entries that a survey takes")
    parser.add_argument("--parameter-count", type=int, help="replaces the scenario's")
    parser.add_argument("--weights", type=Path, help="a .npz file for the final served and trained weights")
    parser.add_argument("--references", action="store_true", help="train the references of `--rounds`, not the mesh")
    defaults = {"rounds": [30], "entry_bytes": 800, "lost_fraction": 0.2, "late_fraction": 0.0}
    parser.set_defaults(**defaults, scored_node_count=120, scored_sample_count=1000)
    return parser.parse_args()


def main() -> None:
    options, start_seconds = parse_options(), time.process_time()
    configure_allocator()
    torch.set_num_threads(1)
    for assignment in options.constant:
        lockstep.override_constant(assignment)
    torch.manual_seed(options.seed)
    city, curve, round_count = City(options), {}, max(options.rounds)
    if options.references:
        print(json.dumps({"curve": {number: city.score_references(number) for number in options.rounds}}))
        return
    step_rounds = (np.arange(options.step_count) * round_count // options.step_count).tolist()
    for round_number in range(round_count):
        for _ in range(step_rounds.count(round_number)):
            city.run_step(round_number)
        served = {sensor: log.replica.served_weights for sensor, log in city.logs.items()}
        if round_number + 1 in options.rounds:
            scores = [city.score_node(index, served, round_number + 1) for index in city.scored_indices]
            curve[round_number + 1] = city.summarize_scores(scores)
    if options.weights:
        np.savez(
            options.weights, **served, **{f"trained/{name}": log.replica.weights for name, log in city.logs.items()}
        )
    print(
        json.dumps({"curve": curve, "seconds": round(time.process_time() - start_seconds), "steps": city.step_records})
    )


if __name__ == "__main__":
    main()
