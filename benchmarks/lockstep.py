"""The log engine's optimizer with no network: the roofline for time to target, and the harness for tuning it.

A scenario's nodes run the production `Trainer`, `FactorCodec` and outer optimizer in lockstep. Sums travel up a
shortest-path tree and are requantised wherever two meet. Sections cross each link once a round. The scenario's faults
are ignored, except those that change samples. The output is one JSON line with the mean scores by round.

    python benchmarks/lockstep.py scenarios/district.toml --seed 1 --constant sync.plan.PARAMETERS.step_size=0.6
"""

import argparse
import ast
import json
import math
import pkgutil
import time
from collections import defaultdict, deque
from collections.abc import Collection
from dataclasses import dataclass, replace
from pathlib import Path

import networkx as nx
import numpy as np
import torch

from sheafmesh.allocator import configure_allocator
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.model.state import EncoderUpdate, LogEvidence, ModelState, TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.node.engines import STALKS
from sheafmesh.node.learner import SHEAF_BUDGET_SHARE
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.sync import cohort, denoising, outer, privacy
from sheafmesh.sync.feedback import ErrorFeedback
from sheafmesh.sync.freshness import FreshnessTracker
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.lowrank import Factor, FactorCodec
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import Progress
from sheafmesh.sync.snapshot import decode_snapshot, encode_snapshot
from sheafmesh.testbed import scoring
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import load_scenario

UNCOMPRESSED_BYTES = 10**9
SCORE_NAMES = ("points", "beam", "blockage", "top_1")


@dataclass
class PartialSum:
    factor: Factor
    weight: int
    contributor_count: int = 1

    def add(self, other: "PartialSum | None") -> "PartialSum":
        if other is None:
            return self
        contributor_count = self.contributor_count + other.contributor_count
        return PartialSum(
            self.factor + other.factor,
            self.weight + other.weight,
            contributor_count,
        )


class EncoderLog:
    """One sensor's replica, and the tree that sums its contributions."""

    def __init__(self, deployment: Deployment, sensor: str, graph: nx.Graph, options: argparse.Namespace) -> None:
        self.options = options
        self.codec = FactorCodec(get_encoder_layout(deployment.fleet, sensor))
        self.replica = outer.Replica.create(create_initial_weights(deployment.fleet, sensor))
        self.pretrained_fraction = outer.compute_pretrained_fraction(self.replica.weights)
        self.entry_bytes = options.entry_bytes or UNCOMPRESSED_BYTES
        self.rng = np.random.default_rng([options.seed, len(sensor)])
        holders = [node.index for node in deployment.city.nodes if sensor in node.sensors]
        self.feedback: dict[int, ErrorFeedback] = {}
        self.previous_feedback: dict[int, ErrorFeedback] = {}
        nodes, tasks = deployment.city.nodes, deployment.fleet.tasks
        self.candidates = {
            index: cohort.Candidate(cohort.choose_task_index(str(index), nodes[index].tasks, tasks))
            for index in holders
        }
        self.rule, self.survey = cohort.CohortRule(), cohort.CohortSummary()
        self.surveys: deque[cohort.CohortSummary] = deque()
        self.survey_lag, self.expected_cohort = 0, cohort.ExpectedCohort(0, 0)
        input_shape = deployment.fleet.encoders[sensor].input_shape
        self.filters = {index: denoising.NoiseFilter(self.codec, input_shape) for index in holders}
        self.accounts = {index: privacy.PrivacyAccount() for index in holders}
        self.freshness = {index: FreshnessTracker(sensor, {}) for index in holders}
        candidates = self.rng.permutation(holders)[:16].tolist()
        self.root = min(candidates, key=lambda index: nx.eccentricity(graph, index))
        self.parents = dict(nx.bfs_predecessors(graph, self.root))
        self.depths = nx.single_source_shortest_path_length(graph, self.root)
        holder_depths = [self.depths[index] for index in holders]
        self.hop_loss = 1 - (1 - options.lost_fraction) ** (1 / max(np.mean(holder_depths), 1))
        self.late_depth = np.quantile(holder_depths, 1 - options.late_fraction)
        self.late_sum: PartialSum | None = None
        self.snapshot = b""
        self.progress, self.labels = Progress(), LabelSummary()
        self.derive_basis(b"", 0, Progress())

    def derive_basis(self, encoded_factor: bytes, index: int, parent_progress: Progress) -> None:
        """Choose the folding and the basis that follow entry `index`."""
        if not self.options.no_folding:
            self.progress = outer.plan_folding(
                self.codec, parent_progress, self.progress, self.entry_bytes, self.pretrained_fraction
            )
        self.basis = self.codec.derive_basis(encoded_factor, index, self.entry_bytes, self.progress.group_count)

    def survey_holder(self, index: int, update: EncoderUpdate) -> float:
        """Add the holder to the survey, and return the SNR of its contribution, or 0 if it is not in the cohort."""
        account, hop_count = self.accounts[index], 0 if self.rule.holder_count else self.depths[index]
        budget = math.inf if self.options.no_privacy else account.record_samples(update)
        level = cohort.compute_level(update.trained_fraction * update.label_count, budget)
        candidate = self.candidates[index] = self.candidates[index].record_level(level)
        probability = cohort.compute_probability(self.rule, candidate, hop_count)
        spending_fraction = cohort.compute_spending_fraction(probability, self.rule)
        snr = math.inf if self.options.no_privacy else account.compute_snr(update, self.basis, spending_fraction)
        weight = cohort.compute_member_weight(update, snr)
        self.survey = self.survey.merge(cohort.summarize_holder(candidate, probability, weight))
        freshness = self.freshness[index].record_update(update)
        summary = LabelSummary.from_update(update, snr, account.exposure > 0, freshness=freshness)
        self.labels = self.labels.merge(summary)
        return snr if cohort.is_member(probability, str(index), self.basis.index) else 0.0

    def build_contribution(self, index: int, update: EncoderUpdate) -> PartialSum | None:
        """Return the holder's factor, if it is in the cohort and its privacy budget allows one."""
        snr = self.survey_holder(index, update)
        return self.project_update(index, update, snr) if snr else None

    def project_update(self, index: int, update: EncoderUpdate, snr: float) -> PartialSum:
        """Charge a member's account, and return its factor with the noise for `snr`."""
        self.accounts[index].charge_contribution(snr, self.basis)
        feedback = self.feedback[index] = self.previous_feedback.get(index) or ErrorFeedback(self.codec)
        feedback.compute_residual()
        weight_factor = cohort.get_weight_factor(self.rule, self.candidates[index].task_index)
        update = cohort.scale_weight(privacy.discount_weight(update, snr), weight_factor)
        delta, weight = outer.weigh_update(feedback.add_residual(update, self.basis))
        factor = privacy.add_noise(self.codec.project(delta, self.basis), snr, self.codec, self.basis, self.rng)
        factor = self.filters[index].filter_factor(factor, snr, self.basis, self.rng)
        return PartialSum(factor, weight)

    def choose_rule(self) -> None:
        """End a survey. The next entry's rule comes from the one that is `survey_lag` entries older."""
        self.surveys.append(self.survey)
        if len(self.surveys) > self.survey_lag:
            survey = self.surveys.popleft()
            self.rule = cohort.choose_rule(survey, self.rule)
            self.expected_cohort = cohort.estimate_cohort(survey, self.rule)
        self.survey = cohort.CohortSummary()
        self.previous_feedback, self.feedback = self.feedback, {}

    def append_entry(self, contributions: dict[int, PartialSum], late_indices: Collection[int] = ()) -> None:
        """Sum the round's contributions. Those of `late_indices` or beyond `late_depth` count in the next entry."""
        late = {
            index: value
            for index, value in contributions.items()
            if index in late_indices or self.depths[index] > self.late_depth
        }
        total = self.sum_along_tree({index: value for index, value in contributions.items() if index not in late})
        total = total.add(self.late_sum) if total else self.late_sum
        self.late_sum = self.sum_along_tree(late)
        codec, basis, index, encoded = self.codec, self.basis, self.basis.index + 1, b""
        parent_progress = self.progress
        self.progress = self.labels.advance_progress(self.progress, total.weight if total else 0)
        self.labels = LabelSummary()
        self.choose_rule()
        if total:
            plan = compute_step_plan(self.progress, weight=total.weight)
            encoded = outer.build_entry_factor(codec, total.factor, total.weight, basis, plan, self.pretrained_fraction)
        self.replica = outer.apply_entry(self.replica, codec, encoded, basis, self.progress)
        if index % self.options.snapshot_interval == 0:
            self.snapshot = encode_snapshot(self.replica, codec.layout, self.snapshot)
            self.replica = decode_snapshot(self.snapshot, codec.layout)
        self.derive_basis(encoded, index, parent_progress)
        if self.late_sum:
            self.late_sum.factor = codec.reproject(self.late_sum.factor, basis, self.basis)

    def sum_along_tree(self, sums: dict[int, PartialSum]) -> PartialSum | None:
        sums, changed = dict(sums), set(sums)
        for index, parent in reversed(self.parents.items()):
            if index not in sums or self.rng.random() < self.hop_loss:
                continue
            partial = sums[index]
            if index in changed and self.options.entry_bytes:
                encoded = self.codec.encode_sum(partial.factor, self.basis, partial.contributor_count)
                partial.factor = self.codec.decode_sum(encoded, self.basis, partial.weight)
            if parent in sums:
                changed.add(parent)
            sums[parent] = partial.add(sums.get(parent))
        return sums.get(self.root)


class Fleet:
    """The trainers, models and logs of a scenario."""

    def __init__(self, options: argparse.Namespace, log_type: type[EncoderLog] = EncoderLog) -> None:
        self.deployment = deployment = Deployment(
            load_scenario(options.scenario, options.seed), [f"sheaf.mode={options.sheaf_mode}"]
        )
        nodes = deployment.city.nodes
        graph = nx.Graph({node.index: deployment.city.get_neighbors(node.index, 0) for node in nodes})
        self.configs = [deployment.build_node_config(node.index) for node in nodes]
        self.trainers = [Trainer(config, options.seed << 20 | index) for index, config in enumerate(self.configs)]
        self.models = [ModelState({}, {}) for _ in nodes]
        sensors = sorted({sensor for node in nodes for sensor in node.sensors})
        self.logs = {sensor: log_type(deployment, sensor, graph, options) for sensor in sensors}
        honest = [node.index for node in nodes if node.index not in deployment.samples.bad_label_nodes]
        self.scored = honest[:: max(len(honest) // options.scored_node_count, 1)]
        self.training_seconds = 0.0
        self.neighbors = {index: list(map(str, graph[index])) for index in graph}
        self.sheaves = [
            Sheaf(config, STALKS[options.sheaf_mode], None, index, {}, trainer.count_scenes)
            for index, (config, trainer) in enumerate(zip(self.configs, self.trainers, strict=True))
        ]
        self.inboxes: dict[str, dict[str, bytes]] = defaultdict(dict)

    def run_round(self, round_number: int) -> None:
        inboxes, self.inboxes = self.inboxes, defaultdict(dict)
        contributions: dict[str, dict[int, PartialSum]] = defaultdict(dict)
        for index, (config, trainer) in enumerate(zip(self.configs, self.trainers, strict=True)):
            if self.deployment.samples.get_sample_range(index, round_number):
                trainer.add_samples(self.deployment.samples.render_round_samples(index, round_number))
            served = {sensor: self.logs[sensor].replica.served_weights for sensor in config.sensors}
            trained = {sensor: self.logs[sensor].replica.weights for sensor in config.sensors}
            step_count = max(
                compute_step_plan(self.logs[sensor].progress).local_step_count for sensor in config.sensors
            )
            start_seconds = time.process_time()
            evidence = {name: LogEvidence(self.logs[name].progress.evidence, math.inf) for name in config.sensors}
            plan = TrainingPlan(trained, step_count, has_outer_optimizer=True, evidence=evidence)
            full_sensors = frozenset(name for name in config.sensors if self.logs[name].rule.is_cohort_full)
            group_counts = {name: self.logs[name].progress.group_count for name in config.sensors}
            plan = replace(plan, full_cohort_sensors=full_sensors, group_counts=group_counts)
            sheaf = self.sheaves[index]
            sheaf.start_round(round_number, dict.fromkeys(self.neighbors[index], b""), inboxes[str(index)])
            result = trainer.train_round(served, self.models[index].private, sheaf, plan)
            sheaf_bytes = int(SHEAF_BUDGET_SHARE * config.fleet.budget_bytes)
            for peer_id, payload in sheaf.build_messages(sheaf_bytes).items():
                self.inboxes[peer_id][str(index)] = payload
            self.training_seconds += time.process_time() - start_seconds
            self.models[index] = result.model
            for sensor, update in result.updates.items():
                if contribution := self.logs[sensor].build_contribution(index, update):
                    contributions[sensor][index] = contribution
        for sensor, log in self.logs.items():
            log.append_entry(contributions[sensor])

    def score_nodes(self, round_number: int, sample_count: int) -> dict[str, float]:
        """Return the means of `SCORE_NAMES` on the test rows, over the nodes that have them."""
        scores = []
        for index in self.scored:
            evaluation = self.deployment.samples.get_evaluation(self.configs[index], round_number)
            samples = evaluation.render_test_samples().select_rows(slice(sample_count))
            scores.append(vars(scoring.score_model(self.configs[index], self.models[index], samples)))
        values = {name: [score[name] for score in scores if name in score] for name in SCORE_NAMES}
        return {name: round(float(np.mean(items)), 2) for name, items in values.items() if items}


def build_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, nargs="+", default=[10, 20, 30, 50, 100], help="rounds to score")
    parser.add_argument("--entry-bytes", type=int, default=1020, help="0 sends whole matrices")
    parser.add_argument("--lost-fraction", type=float, default=0.15, help="contributions lost, in whole subtrees")
    parser.add_argument("--late-fraction", type=float, default=0.2, help="deepest holders that are one round late")
    parser.add_argument("--snapshot-interval", type=int, default=64)
    parser.add_argument("--scored-node-count", type=int, default=100)
    parser.add_argument("--scored-sample-count", type=int, default=500)
    parser.add_argument("--sheaf-mode", choices=list(STALKS), default="procrustes")
    parser.add_argument("--no-privacy", action="store_true", help="as with encoder.privacy=off")
    parser.add_argument("--no-folding", action="store_true", help="never fold the updates of wide layers")
    parser.add_argument("--constant", "-c", action="append", default=[], metavar="MODULE.NAME=VALUE")
    return parser


def parse_options() -> argparse.Namespace:
    return build_parser(__doc__).parse_args()


def override_constant(assignment: str) -> None:
    path, value = assignment.split("=", 1)
    owner_path, name = path.rsplit(".", 1)
    owner = pkgutil.resolve_name(f"sheafmesh.{owner_path}")
    if not hasattr(owner, name):
        raise SystemExit(f"--constant {assignment}: sheafmesh.{owner_path} has no {name}")
    vars(owner)[name] = ast.literal_eval(value)  # The owner is a module or a frozen parameter object.


def main() -> None:
    options = parse_options()
    configure_allocator()
    torch.set_num_threads(1)
    for assignment in options.constant:
        override_constant(assignment)
    fleet, curve = Fleet(options), {}
    for round_number in range(max(options.rounds) + 1):
        fleet.run_round(round_number)
        if round_number in options.rounds:
            curve[round_number] = fleet.score_nodes(round_number, options.scored_sample_count)
    training_ms = round(1000 * fleet.training_seconds / len(fleet.trainers) / (round_number + 1), 2)
    result = {"curve": curve, "training_ms": training_ms}
    print(json.dumps(result))


if __name__ == "__main__":
    main()
