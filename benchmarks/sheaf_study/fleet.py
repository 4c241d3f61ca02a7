"""A lockstep fleet: the product's `Sheaf` and head fits on cached features, with lossless links.

Encoder training ignores the coupled heads, so the encoders can be trained once, on the pooled samples. Each checkpoint
of that training is a stage, with the samples and the bus positions of the matching round.
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field

import numpy as np
import torch
from msgspec.structs import replace

from sheafmesh.config import NodeConfig, Settings, SheafSettings
from sheafmesh.model.fitting import fit_heads
from sheafmesh.model.fusion import FUSION_KEY
from sheafmesh.model.heads import HeadFit, convert_outputs, scale_features
from sheafmesh.model.metrics import compute_points
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.node.learner import SHEAF_BUDGET_SHARE
from sheafmesh.sheaf.coupling import Sheaf, derive_link_seed
from sheafmesh.sheaf.messages import decode_message
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.pooled import CHECKPOINT_COUNT, train_pooled
from sheafmesh.testbed.scenario import Scenario
from sheafmesh.testbed.scoring import render_test_samples
from sheafmesh.testbed.sites import SiteParameters

DECAY_EPOCHS = 5.0
ROUNDS_PER_STAGE = 4
PROBE_COUNT = 500


@dataclass
class Stage:
    """One node under one encoder checkpoint. `probe_features` are those of unlabelled scenes from its site."""

    fits: dict[str, HeadFit]
    probe_features: dict[str, np.ndarray]
    neighbors: list[int]


@dataclass
class StudyNode:
    """One node. The test features are those of the last stage."""

    config: NodeConfig
    site: SiteParameters
    stages: list[Stage] = field(default_factory=list)
    test_features: dict[str, np.ndarray] = field(default_factory=dict)
    test_labels: Mapping[str, np.ndarray] = field(default_factory=dict)

    @property
    def label_count(self) -> int:
        return max(len(fit.features) for fit in self.stages[-1].fits.values())

    def score_head(self, task: str, head: np.ndarray) -> float:
        outputs = torch.from_numpy(self.test_features[task] @ head.T.astype(np.float32))
        return compute_points(task, convert_outputs(task, outputs).numpy(), self.test_labels[task])


@dataclass(frozen=True)
class SentProjection:
    """A stage's last projection on one link, and the map that produced it."""

    stage_index: int
    sending_map: np.ndarray
    values: np.ndarray


Fleet = dict[int, StudyNode]
# By (sender, task), then receiver.
History = dict[tuple[int, str], dict[int, list[SentProjection]]]


def build_fleet(scenario: Scenario, round_number: int, excluded_tasks: Collection[tuple[str, ...]] = ()) -> Fleet:
    """Train encoders on the samples of `round_number`, without the nodes whose task set is in `excluded_tasks`."""
    deployment = Deployment(scenario)
    source = deployment.samples
    fleet = {
        node.index: StudyNode(deployment.build_node_config(node.index), source.get_site(node.index, round_number))
        for node in deployment.city.nodes
        if node.tasks not in excluded_tasks
    }
    configs = [node.config for node in fleet.values()]
    batches = [source.render_training_samples(index, round_number) for index in fleet]
    probes = {index: source.render_validation_samples(index, round_number, PROBE_COUNT) for index in fleet}
    for stage_count, pooled in enumerate(train_pooled(configs, batches, DECAY_EPOCHS, scenario.seed), 1):
        stage_round = round_number * stage_count // CHECKPOINT_COUNT
        for position, (index, node) in enumerate(fleet.items()):
            samples = source.render_training_samples(index, stage_round)
            model = pooled.fit_node_model(position, node.config, samples)
            fits = fit_heads(node.config, model.encoders, model.private[FUSION_KEY], samples)
            neighbors = [other for other in deployment.city.get_neighbors(index, stage_round) if other in fleet]
            node.stages.append(Stage(fits, _compute_features(node.config, model, probes[index].inputs), neighbors))
            if stage_count == CHECKPOINT_COUNT:
                test_samples = render_test_samples(node.config, node.site, scenario.seed)
                node.test_features = _compute_features(node.config, model, test_samples.inputs)
                node.test_labels = test_samples.labels
    return fleet


def _compute_features(config: NodeConfig, model: ModelState, inputs: Mapping[str, np.ndarray]) -> dict[str, np.ndarray]:
    features = Predictor(config).compute_features(model, inputs)
    return {task: scale_features(task, features).numpy() for task in config.tasks}


def couple_fleet(
    fleet: Fleet,
    mode: str,
    is_linked: Callable[[NodeConfig, NodeConfig], bool] = lambda first, second: True,
    history: History | None = None,
) -> dict[int, dict[str, float]]:
    """Run all stages over the links that `is_linked` keeps, fill `history`, and return each node's points by task."""
    settings = Settings(sheaf=SheafSettings(mode=mode))
    sheaves = {index: Sheaf(replace(node.config, settings=settings), None) for index, node in fleet.items()}
    messages: dict[int, dict[str, bytes]] = {index: {} for index in fleet}
    for round_number in range(CHECKPOINT_COUNT * ROUNDS_PER_STAGE):
        stage_index, stage_round = divmod(round_number, ROUNDS_PER_STAGE)
        previous_messages, messages, heads = messages, {}, {}
        for index, node in fleet.items():
            stage, sheaf = node.stages[stage_index], sheaves[index]
            neighbors = [other for other in stage.neighbors if is_linked(node.config, fleet[other].config)]
            secrets = {str(other): f"{node.config.fleet.seed} {sorted((index, other))}".encode() for other in neighbors}
            received = {
                str(other): payload for other in neighbors if (payload := previous_messages[other].get(str(index)))
            }
            sheaf.start_round(round_number, secrets, received)
            heads[index] = sheaf.couple_heads(stage.fits)
            budget_bytes = int(SHEAF_BUDGET_SHARE * node.config.fleet.budget_bytes)
            messages[index] = sheaf.build_messages(ModelState({}, heads[index]), budget_bytes)
            if history is not None and stage_round == ROUNDS_PER_STAGE - 1:
                _record_messages(history, index, stage_index, sheaf, secrets, messages[index])
    return {
        index: {task: node.score_head(task, head) for task, head in heads[index].items()}
        for index, node in fleet.items()
    }


def _record_messages(
    history: History, index: int, stage_index: int, sheaf: Sheaf, secrets: dict[str, bytes], messages: dict[str, bytes]
) -> None:
    for peer_id, payload in messages.items():
        for task, projection in decode_message(payload).projections.items():
            if projection.relay_count == 0:
                sending_map = sheaf.stalks[task].get_sending_map(derive_link_seed(secrets[peer_id]))
                link_history = history.setdefault((index, task), {}).setdefault(int(peer_id), [])
                link_history.append(SentProjection(stage_index, sending_map, projection.values))
