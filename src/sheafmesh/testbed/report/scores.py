"""The scores of the mesh and of the two references at each scored round."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from sheafmesh.testbed.checkers.run import Run

SYSTEMS = ("mesh", "local", "central")
ADAMW_CENTRAL = "adamw_central"  # `central` as releases up to 0.4.0 trained it.
MIN_CONCLUSIVE_GAP_POINTS = 5.0
WORST_FRACTION = 0.1

Metrics = Mapping[str, float]
# By round, then node index, then "local", "central" or one trainer's reference, such as "plain_local".
References = Mapping[int, Mapping[int, Mapping[str, Metrics]]]


@dataclass(frozen=True)
class ScoredNode:
    """One node's metrics under `SYSTEMS` and each trainer. `weight` is the number of nodes that it represents."""

    index: int
    group: str
    weight: float
    metrics: Mapping[str, Metrics]


@dataclass(frozen=True)
class ScoreSet:
    """Some nodes at one round. A node that is down or not ready is left out of all three systems' means."""

    nodes: Sequence[ScoredNode]

    def compute_means(self, metric: str = "points", systems: Sequence[str] = SYSTEMS) -> dict[str, float] | None:
        """Return each system's weighted mean over the nodes that have the metric, or None if none has."""
        nodes = [node for node in self.nodes if all(metric in node.metrics.get(system, ()) for system in systems)]
        if not nodes:
            return None
        values = [[node.metrics[system][metric] for system in systems] for node in nodes]
        means = np.average(values, axis=0, weights=[node.weight for node in nodes])
        return dict(zip(systems, means.tolist(), strict=True))

    def compute_detailed_means(self) -> dict[str, dict[str, float]]:
        """Return the means of every metric, for `SYSTEMS` and for each trainer's references."""
        systems = list(dict.fromkeys([*SYSTEMS, *(system for node in self.nodes for system in node.metrics)]))
        names = dict.fromkeys(name for node in self.nodes for name in node.metrics["mesh"])
        return {name: means for name in names if (means := self.compute_means(name, systems))}

    def compute_gap_points(self) -> float:
        """Return central - local."""
        means = self.compute_means()
        return means["central"] - means["local"] if means else 0.0

    def compute_gap_closed(self) -> float | None:
        """Return (mesh - local) / (central - local), or None unless central beats local."""
        means, gap_points = self.compute_means(), self.compute_gap_points()
        return (means["mesh"] - means["local"]) / gap_points if means and gap_points > 0 else None

    def compute_conclusive_gap_closed(self) -> float | None:
        """Return the gap closed, or None if the gap is too small for the ratio to mean anything."""
        return self.compute_gap_closed() if self.compute_gap_points() >= MIN_CONCLUSIVE_GAP_POINTS else None

    def compute_worst_decile_harm(self, system: str = "mesh") -> float | None:
        """Return the mean of local - `system` over the tenth of the nodes, rounded up, where it is largest."""
        if not self.nodes:
            return None
        harms = np.array([node.metrics["local"]["points"] - node.metrics[system]["points"] for node in self.nodes])
        order = np.argsort(-harms)
        weights = np.array([node.weight for node in self.nodes])[order]
        worst_weight = math.ceil(round(WORST_FRACTION * weights.sum(), 6))
        return float(np.average(harms[order], weights=np.diff(weights.cumsum().clip(max=worst_weight), prepend=0)))

    def replace_central(self, name: str) -> "ScoreSet":
        """Return the nodes that have the reference `name`, with it as their `central`."""
        nodes = (node for node in self.nodes if name in node.metrics)
        return ScoreSet([replace(node, metrics={**node.metrics, "central": node.metrics[name]}) for node in nodes])

    def split_groups(self) -> dict[str, "ScoreSet"]:
        """Return the nodes of each group."""
        groups = dict.fromkeys(node.group for node in self.nodes)
        return {group: ScoreSet([node for node in self.nodes if node.group == group]) for group in groups}


def build_score_sets(run: Run, references: References) -> dict[int, ScoreSet]:
    """Return the fleet's scores at each scored round, with no nodes if none was scored."""
    mesh_metrics: defaultdict[int, dict[int, Metrics]] = defaultdict(dict)
    for score in run.observations.scores:
        mesh_metrics[score.round][score.node] = score.metrics
    return {
        round_number: ScoreSet(
            [
                ScoredNode(
                    index,
                    run.deployment.city.nodes[index].group.name,
                    run.schedule.scored_weights[index],
                    {"mesh": metrics, **_interpolate_references(references, index, round_number)},
                )
                for index, metrics in mesh_metrics[round_number].items()
            ]
        )
        for round_number in run.schedule.scored_rounds
    }


def _interpolate_references(references: References, index: int, round_number: int) -> dict[str, Metrics]:
    before = max((number for number in references if number <= round_number), default=min(references))
    after = min(number for number in references if number >= round_number)
    share = (round_number - before) / (after - before) if after > before else 0.0
    return {
        system: {
            name: value + share * (references[after][index][system].get(name, value) - value)
            for name, value in first.items()
        }
        for system, first in references[before][index].items()
    }
