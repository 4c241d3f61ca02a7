"""Scores the answers of a random fault schedule: every ready node, in every round, on its fixed test set.

These fleets have tiny models and as few as 8 labels a node, and each node is a group of its own. One such node varies
by more than the 2 points of promise 5 without any fault. Its limit here is larger by the difference that its own labels
cannot resolve: two standard errors of a score on them. `long_search.py` applies the plain 2 points.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from sheafmesh.testbed.checkers.regression import BASELINE_SCORE_COUNT, MAX_LOSS_POINTS, find_regressions, select_scores
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.plan import Interval
from sheafmesh.testbed.record.format import Finding
from sheafmesh.testbed.simulator.operation_schedule import Operations

CORRECTION_RECOVERY_ROUNDS = 10
# Fewer labels do not raise the limit further: it is at most 22 points for beams, and 52 for an F1 score.
MIN_LABEL_COUNTS = {"beam": 25, "blockage": 4}


def check_answers(
    run: Run, operations: Operations, acknowledgement_times: Mapping[str, Sequence[float]]
) -> Iterator[Finding]:
    """Find each node and round with a score over the node's limit below its best mean of three rounds.

    A promotion may cost any number of points, so later scores are compared only with each other.
    """
    scores, reset_rounds = select_scores(run, run.observations.scores)
    for node in operations.rollout.promotion_times if operations.rollout else ():
        times = acknowledgement_times.get("finished promotion", ())
        reset_rounds[node] = [*reset_rounds.get(node, ()), *map(math.ceil, times)]
    points: defaultdict[int, dict[int, dict[int, float]]] = defaultdict(dict)
    for score in scores:
        intervals = _list_exempt_intervals(score.node, operations, acknowledgement_times)
        if not any(start <= score.round <= end for start, end in intervals):
            points[score.node][score.round] = {score.node: score.metrics["points"]}
    for node, node_points in points.items():
        for regression in find_regressions(node_points, None, reset_rounds, compute_loss_limit(run, node)):
            detail = (
                f"scores {regression.loss_points:.1f} points below its mean of the {BASELINE_SCORE_COUNT} scored "
                f"rounds up to {regression.baseline_round}"
            )
            yield Finding("answers", regression.round, node, detail)


def compute_loss_limit(run: Run, node: int) -> float:
    """Return the points that `node` may lose, as a mean over its tasks. An F1 score rests on the blocked samples."""
    batch = run.deployment.samples.render_round_samples(node, 0)
    counts = {"beam": len(batch)} if "beam" in batch.labels else {}
    if "blockage" in batch.labels:
        counts["blockage"] = int((batch.labels["blockage"] == 1).any(axis=1).sum())
    errors = [100 / math.sqrt(max(count, MIN_LABEL_COUNTS[task])) for task, count in counts.items()]
    return MAX_LOSS_POINTS + sum(errors) / len(errors)


def _list_exempt_intervals(
    node: int, operations: Operations, acknowledgement_times: Mapping[str, Sequence[float]]
) -> Iterator[Interval]:
    """Yield when the node serves what the operator told it to: a pinned or promoted model, or wrong labels."""

    def get_end_time(name: str) -> float:
        return max(acknowledgement_times.get(name, ()), default=math.inf)

    if (pin := operations.pin) and pin.node == node:
        yield pin.start_time, get_end_time("unpin")
    if (correction := operations.correction) and correction.node == node:
        yield correction.start_time, get_end_time("correction") + CORRECTION_RECOVERY_ROUNDS
    if (rollout := operations.rollout) and node in rollout.promotion_times:
        yield rollout.promotion_times[node], get_end_time("finished promotion")
