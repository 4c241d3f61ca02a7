"""Scores the heads that can be rebuilt from a node's messages, and from other nodes' messages in their place.

An observer averages the head sections of several periods, from the first message to the whole history, and has the
sender's model without its heads at the end of each. The best test score of its heads counts.

| observer | has |
| --- | --- |
| history only | The messages and the initial map. It takes the least-norm head, with either sign. |
| outsider | All that `reconstruction` lists. Its guess is the head of the area's node with the most labels. |
| neighbour | The same, and its own head, both as the guess and as a candidate. |
| same antenna | The neighbour, told the best shift along the beam axis. |
| told the map | The messages, and the restriction map that fits the sender's test labels best. |
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch

from sheaf_study.reconstruction import decode_section, fit_mapped_heads
from sheaf_study.simulation import SentMessage, StudyNode, simulate_fleet
from sheafmesh.baselines.sheaf import build_cosine_basis
from sheafmesh.model.heads import calibrate_head
from sheafmesh.model.parameters import SECTIONS
from sheafmesh.sheaf.messages import decode_message
from sheafmesh.sheaf.parameters import PARAMETERS
from sheafmesh.sheaf.spaces import FeatureSpace, HarmonicSpace, compute_polar_factor, resize_rows
from sheafmesh.tasks import SCORE_METRIC, get_tasks
from sheafmesh.tasks.features import scale_task_features
from sheafmesh.testbed.scenario import Scenario

CONTROL_COUNT = 4
PROBE_COUNT = 300
TEMPLATE_COUNT = 150
BEAM_SHIFTS = range(-8, 9)
BLOCKED_RATE_FACTOR = 1.15  # F1 peaks when the blocked class is predicted somewhat more often than it occurs.
VIEWS = ("one link", "all links", "contribution")
OBSERVERS = ("history only", "outsider", "neighbour", "same antenna", "told the map")

Sections = dict[tuple[int, int], np.ndarray]  # By the first and the last round of a period.


class Record(NamedTuple):
    """Points of the sender's own head, of the one rebuilt from its messages, and the mean over the controls.

    `null_gain` is the first control above the mean of the others: the gain of messages that are not the sender's.
    """

    real: float
    rebuilt: float
    control: float
    null_gain: float


class _Sender:
    """One head under attack."""

    def __init__(self, fleet: dict[int, StudyNode], index: int, name: str) -> None:
        node = fleet[index]
        self.name, self.task, self.labels = name, get_tasks(node.config)[name], node.test_samples.labels[name]
        self.features = {
            number: scale_task_features(self.task, node.compute_features(node.test_samples, model)).numpy()
            for number, model in node.models.items()
        }
        label_stalk, self.initial_map = self.task.create_label_stalk(), build_cosine_basis(self.task.output_size)
        if label_stalk:
            self.initial_map = label_stalk.compute_harmonics(self.labels, SECTIONS.harmonic_count)
        others = [other for other in fleet.values() if other is not node and name in other.config.tasks]
        templates = np.concatenate([other.samples.labels[name][:10] for other in others])
        self.templates = self.task.compute_targets(np.random.default_rng(0).permutation(templates)[:TEMPLATE_COUNT])
        reference = max(others, key=lambda other: (other.area == node.area, len(other.samples)))
        self.reference_head = reference.fit_uncoupled_head(name)

    def score_head(self, head: np.ndarray, features: np.ndarray) -> float:
        """Score a head with the task's default calibration, which needs no scenes."""
        calibration = self.task.calibrate_outputs(self.templates, self.templates)
        outputs = torch.from_numpy(features @ calibrate_head(head, calibration).T)
        return self.task.compute_metrics(self.task.convert_outputs(outputs).numpy(), self.labels)[SCORE_METRIC]

    def score_outputs(self, outputs: np.ndarray, shifts: Sequence[int] = (0,)) -> float:
        if self.name == "blockage":
            rates = (BLOCKED_RATE_FACTOR * self.templates.mean(axis=0)).clip(0, 1)
            thresholds = np.sort(outputs, axis=0)[((1 - rates) * (len(outputs) - 1)).astype(int), np.arange(len(rates))]
            return self.task.compute_metrics((outputs > thresholds).astype(np.float32), self.labels)[SCORE_METRIC]
        picks = (outputs.argmax(axis=1) + np.array(shifts)[:, None]) % outputs.shape[1]
        return 100 * float((self.labels[np.arange(len(outputs)), picks] >= 10**-0.1).mean(axis=1).max())

    def score_observers(self, sections: Sections, own_heads: Sequence[np.ndarray]) -> np.ndarray:
        """Return the best points of each of `OBSERVERS`."""
        scores, last_features = defaultdict(lambda: [0.0]), self.features[max(self.features)]
        neighbor_outputs = [last_features @ head.T for head in own_heads]
        for (_, last_round), section in sections.items():
            features = self.features.get(last_round, last_features)
            probes = features[:PROBE_COUNT]
            least_norm_head = np.pad(
                self.initial_map @ resize_rows(section, self.initial_map.shape[1]), ((0, 0), (0, 1))
            )
            scores["history only"] += (self.score_head(sign * least_norm_head, features) for sign in (1, -1))
            heads = fit_mapped_heads(section, features, self.task.compute_targets(self.labels))
            scores["told the map"] += (self.score_outputs(features @ head.T) for head in heads)
            heads = decode_section(section, probes, self.reference_head, self.templates, self.name == "beam")
            neighbor_outputs += (outputs := [features @ head.T for head in heads])
            scores["outsider"] += map(self.score_outputs, outputs)
            for guess in own_heads:
                heads = decode_section(section, probes, guess, self.templates, self.name == "beam")
                neighbor_outputs += [features @ head.T for head in heads]
        scores["neighbour"] += map(self.score_outputs, neighbor_outputs)
        scores["same antenna"] += (self.score_outputs(outputs, BEAM_SHIFTS) for outputs in neighbor_outputs)
        return np.array([max(scores[observer]) for observer in OBSERVERS])


def average_sections(messages: Sequence[SentMessage], name: str, periods: Sequence[tuple[int, int]]) -> Sections:
    """Return the mean section of each period that has messages, in the frame of its last."""
    sent = [
        (message.round, item)
        for message in messages
        for item in decode_message(message.payload).projections
        if item.values.size and item.task == name and item.space in ("features", "harmonics")
    ]
    sections = {}
    for first, last in periods:
        if selected := [item for number, item in sent if first <= number <= last]:
            frame = selected[-1].values
            space = (HarmonicSpace if selected[-1].space == "harmonics" else FeatureSpace)(len(frame))
            sections[first, last] = np.mean([space.align_section(item.values, frame) for item in selected], axis=0)
    return sections


def list_busy_peers(fleet: dict[int, StudyNode], index: int) -> list[int]:
    """Return the peers that got at least half as many messages as any, so that histories are about equally long."""
    counts = Counter(message.peer_id for message in fleet[index].messages)
    return [peer for peer, node in fleet.items() if 2 * counts[node.config.id] >= max(counts.values(), default=1)]


def measure_privacy(scenario: Scenario) -> dict[tuple[str, str, str], list[Record]]:
    """Return records by (task, view, observer), for the heads that contribute. All must have one codebook.

    The sheaf starts halfway through the run, so that its first messages describe trained heads, as after an upgrade.
    The view "contribution" is a bound for neighbours that subtract their own messages: the sender's noise-free input.
    """
    start, end = scenario.round_count // 2, scenario.round_count - 1
    periods = [(start, start), (start, start + 4), (end - 9, end), (start, end)]
    fleet = simulate_fleet(scenario, kept_rounds=[last for _, last in periods], first_sheaf_round=start)[1]
    return attack_fleet(fleet, periods, VIEWS, scenario.seed)


def attack_fleet(
    fleet: dict[int, StudyNode], periods: Sequence[tuple[int, int]], views: Sequence[str], seed: int
) -> dict[tuple[str, str, str], list[Record]]:
    heads = {
        (index, name): node.fit_uncoupled_head(name) for index, node in fleet.items() for name in node.config.tasks
    }
    senders = [key for key in heads if len(fleet[key[0]].samples) >= PARAMETERS.min_contribution_rows]
    rng, records = np.random.default_rng(seed), defaultdict(list)

    def list_sections(sender: _Sender, index: int, name: str, view: str, peer: int) -> Sections:
        if view == "contribution":
            head = heads[index, name][:, :-1]
            if name == "beam":
                values = sender.initial_map.T @ head
                return {
                    periods[-1]: HarmonicSpace(len(values)).align_section(values, rng.standard_normal(values.shape))
                }
            return {periods[-1]: compute_polar_factor(head)}
        peer_id = fleet[peer].config.id
        messages = [item for item in fleet[index].messages if view == "all links" or item.peer_id == peer_id]
        return average_sections(messages, name, periods)

    for index, name in senders:
        node, sender = fleet[index], _Sender(fleet, index, name)
        others = [
            other for other, task in senders if task == name and other != index and fleet[other].area == node.area
        ]
        if not others:
            continue
        controls, real = rng.choice(others, CONTROL_COUNT), node.score_model()[name]
        peer, *control_peers = (rng.choice(list_busy_peers(fleet, item)) for item in (index, *controls))
        for view in views:
            peers = [peer] if view == "one link" else node.neighbors
            own_heads = [heads[other, name] for other in peers if (other, name) in heads]
            rebuilt, *control_scores = (
                sender.score_observers(list_sections(sender, source, name, view, link), own_heads)
                for source, link in zip((index, *controls), (peer, *control_peers), strict=True)
            )
            null_gains = control_scores[0] - np.mean(control_scores[1:], axis=0)
            for observer, *scores in zip(OBSERVERS, rebuilt, np.mean(control_scores, axis=0), null_gains, strict=True):
                records[name, view, observer].append(Record(real, *scores))
    return dict(records)
