"""Promise 5: no ready node, and no group of them, scores over 2 points below its own best earlier level."""

import math
from collections import defaultdict

import numpy as np

from audit.checks.result import Result
from audit.history import History

MAX_DROP_POINTS = 2.0
BASELINE_ROUND_OFFSETS = (0, 5, 10)  # A report's baseline is the mean of three scored rounds, which are 5 apart.


def _get_scores(history: History, node_id: str) -> dict[int, float]:
    """Return the node's mean score over its tasks, for each round in which it answered. The lowest answer counts.

    An `exemption` covers a node that the audit gave wrong labels, or told to serve a worse encoder.
    """
    scores: dict[int, float] = {}
    exemptions = history.get_records("exemption", node_id)
    for record in history.get_replies("score", node_id):
        if any(item["time"] < record["end_time"] and record["time"] < item["end_time"] for item in exemptions):
            continue
        round_number, score = record["reply"]["round"], float(np.mean(list(record["reply"]["scores"].values())))
        scores[round_number] = min(score, scores.get(round_number, math.inf))
    return scores


def _compute_drops(scores: dict[int, float]) -> dict[int, float]:
    """Return, for each round that follows a baseline, how far its score is below the best earlier baseline."""
    drops, best_baseline = {}, -math.inf
    for round_number, score in sorted(scores.items()):
        if best_baseline > -math.inf:
            drops[round_number] = best_baseline - score
        baseline_rounds = [round_number - offset for offset in BASELINE_ROUND_OFFSETS]
        if all(number in scores for number in baseline_rounds):
            best_baseline = max(best_baseline, float(np.mean([scores[number] for number in baseline_rounds])))
    return drops


def _check_drops(history: History, groups: dict[str, list[str]]) -> Result:
    result = Result()
    for name, node_ids in groups.items():
        round_drops = defaultdict(list)
        for node_id in node_ids:
            for round_number, drop in _compute_drops(_get_scores(history, node_id)).items():
                round_drops[round_number].append(drop)
        mean_drops = {round_number: np.mean(drops) for round_number, drops in sorted(round_drops.items())}
        for round_number, drop in mean_drops.items():
            result.add_observation(drop <= MAX_DROP_POINTS, f"{name} at round {round_number}: {drop:.1f} points lower")
        if mean_drops:
            result.notes.append(f"{name}: at most {max(mean_drops.values()):.1f} points lower")
    return result


def check_node_regression(history: History) -> Result:
    """Every answer counts, also the first one after a restart, a restore or a wipe."""
    return _check_drops(history, {node_id: [node_id] for node_id in history.nodes})


def check_group_regression(history: History) -> Result:
    """A group is the nodes whose ids are equal up to the first hyphen."""
    groups = defaultdict(list)
    for node_id in history.nodes:
        groups[node_id.partition("-")[0]].append(node_id)
    return _check_drops(history, groups)
