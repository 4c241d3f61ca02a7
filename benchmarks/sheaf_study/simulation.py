"""Runs of whole nodes on the simulator, with encoder agreement, lossy links and restarts."""

import math
import multiprocessing
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple
from unittest import mock

import numpy as np
import torch

from sheafmesh.config import NodeConfig
from sheafmesh.model.heads import HeadCoupler, fit_task_head
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState, TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.node.core import JobResult, Node
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import Scenario
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.simulation import Simulation


class SentMessage(NamedTuple):
    round: int
    peer_id: str
    payload: bytes


@dataclass
class StudyNode:
    """A node's models after some rounds and at the end of a run, and every sheaf message that it built."""

    config: NodeConfig
    area: str
    neighbors: list[int]
    models: dict[int, ModelState]
    samples: SampleBatch
    test_samples: SampleBatch
    messages: list[SentMessage]

    @property
    def model(self) -> ModelState:
        return self.models[max(self.models)]

    def score_model(self, model: ModelState | None = None) -> dict[str, float]:
        """Return the test metrics of `model`, by default the served one."""
        return vars(score_model(self.config, model or self.model, self.test_samples))

    def fit_uncoupled_head(self, name: str) -> np.ndarray:
        task = get_tasks(self.config)[name]
        return fit_task_head(task, self.compute_features(self.samples), self.samples.labels[name]).head

    def compute_features(self, samples: SampleBatch, model: ModelState | None = None) -> torch.Tensor:
        return Predictor(self.config).compute_features(model or self.model, samples.inputs)

    def fit_uncoupled_model(self, coupler: HeadCoupler | None = None) -> ModelState:
        """Return the model that `sheaf.mode=off` serves on the same encoders, so a difference has no training noise."""
        trainer, model = Trainer(self.config, 0), self.model
        trainer.add_samples(self.samples)
        return trainer.train_round(model.encoders, model.private, coupler, TrainingPlan(is_frozen=True)).model


def simulate_fleet(
    scenario: Scenario, overrides: Sequence[str] = (), kept_rounds: Collection[int] = (), first_sheaf_round: int = 0
) -> tuple[Deployment, dict[int, StudyNode]]:
    """Run `scenario`, and return its nodes that have heads by index. The sheaf has no links before its first round."""
    deployment, last_round = Deployment(scenario, overrides), scenario.round_count - 1
    messages, models = defaultdict(list), defaultdict(dict)
    finish_job, start_round = Node.finish_job, Sheaf.start_round

    def record_job(node: Node, result: JobResult, now: float) -> None:
        node_id = node._config.id
        messages[node_id].extend(SentMessage(result.round, *item) for item in result.projections.items())
        if result.training.model.private:
            kept_round = min(number for number in (*kept_rounds, math.inf) if number >= result.round)
            models[node_id][min(kept_round, last_round)] = result.training.model
        finish_job(node, result, now)

    def delay_links(sheaf: Sheaf, round_number: int, link_secrets: dict, *arguments: object) -> None:
        start_round(sheaf, round_number, link_secrets if round_number >= first_sheaf_round else {}, *arguments)

    with mock.patch.object(Node, "finish_job", record_job), mock.patch.object(Sheaf, "start_round", delay_links):
        Simulation(deployment).run_until(scenario.round_count)
    nodes = {}
    for node in deployment.city.nodes:
        if node.id in models:
            config = deployment.build_node_config(node.index)
            nodes[node.index] = StudyNode(
                config,
                "+".join(node.group.areas),
                list(deployment.city.get_neighbors(node.index, last_round)),
                models[node.id],
                deployment.samples.render_training_samples(node.index, last_round),
                deployment.samples.get_evaluation(config, last_round).render_test_samples(),
                messages[node.id],
            )
    return deployment, nodes


def run_jobs(function: Callable, jobs: Iterable[tuple], worker_count: int) -> list:
    """Return `function(*job)` for each job, from single-threaded worker processes."""
    torch.set_num_threads(1)
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as pool:
        return [future.result() for future in [pool.submit(function, *job) for job in jobs]]


def print_table(title: str, columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print a Markdown table, with floats rounded to one decimal."""
    lines = [columns, ["---"] * len(columns)]
    lines += [[f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row] for row in rows]
    print(f"{title}\n", *(f"| {' | '.join(cells)} |" for cells in lines), "", sep="\n", flush=True)
