"""Promise 5: the ready nodes of a group never score much below what the same nodes scored before.

Each node keeps one test set for the whole run, so a score changes only if the model or the site does.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.plan import ActionKind
from sheafmesh.testbed.record.format import Finding, NodeScore

MAX_LOSS_POINTS = 2.0
BASELINE_SCORE_COUNT = 3
# The time in which a node learns that a link works again: one exchange of hellos, and one retry.
LINK_DETECTION_ROUNDS = 2
SILENT_ROUNDS = 1


class Regression(NamedTuple):
    """At `round`, `node_count` nodes scored `loss_points` below their mean of the scores up to `baseline_round`."""

    round: int
    baseline_round: int
    loss_points: float
    node_count: int


def find_regressions(
    points: Mapping[int, Mapping[int, float]],
    weights: Mapping[int, float] | None = None,
    reset_rounds: Mapping[int, Iterable[int]] | None = None,
    max_loss_points: float = MAX_LOSS_POINTS,
) -> list[Regression]:
    """Return the regressions of one group, from `points[round][node]` of its ready, non-exempt nodes.

    A node's baseline at round t is the mean of its last `BASELINE_SCORE_COUNT` scores up to t. The loss at round r is
    the largest, over t < r, of the mean of (baseline at t - score at r) over the nodes that are scored at r. All nodes
    use the same t, so the maximum does not accumulate each node's fluctuations. `weights` default to 1. From each of
    its `reset_rounds` on, a node is not compared with its scores from before that round.
    """
    rounds = sorted(points)
    nodes = sorted({node for scores in points.values() for node in scores})
    scores = np.array([[points[number].get(node, math.nan) for node in nodes] for number in rounds], float)
    node_weights = np.array([weights[node] if weights else 1.0 for node in nodes])
    baselines = np.full_like(scores, math.nan)
    histories: list[list[float]] = [[] for _ in nodes]
    regressions = []
    for row, round_number in enumerate(rounds):
        for column, node in enumerate(nodes):
            if row and any(rounds[row - 1] < reset <= round_number for reset in (reset_rounds or {}).get(node, ())):
                baselines[:row, column], histories[column] = math.nan, []
        losses = baselines[:row] - scores[row]
        is_compared = np.isfinite(losses).any(axis=0)
        if is_compared.any():
            mean_losses = np.nan_to_num(losses) @ node_weights / node_weights[is_compared].sum()
            if (loss_points := float(mean_losses.max())) > max_loss_points:
                baseline_round = rounds[int(mean_losses.argmax())]
                regressions.append(Regression(round_number, baseline_round, loss_points, int(is_compared.sum())))
        for column, history in enumerate(histories):
            if math.isfinite(scores[row, column]):
                history.append(scores[row, column])
            if len(history) >= BASELINE_SCORE_COUNT:
                baselines[row, column] = sum(history[-BASELINE_SCORE_COUNT:]) / BASELINE_SCORE_COUNT
    return regressions


def check_regression(run: Run) -> Iterator[Finding]:
    """Find each group and periodic round in which the ready nodes are over `MAX_LOSS_POINTS` below their best."""
    for group_name, regression in list_group_regressions(run):
        detail = (
            f"{regression.node_count} ready nodes of group {group_name} score {regression.loss_points:.1f} points "
            f"below their mean of the {BASELINE_SCORE_COUNT} scored rounds up to {regression.baseline_round}"
        )
        yield Finding("regression", regression.round, -1, detail)


def list_group_regressions(run: Run) -> Iterator[tuple[str, Regression]]:
    """Yield the group's name with each regression that `check_regression` reports."""
    periodic_rounds = set(run.schedule.periodic_rounds)
    scores, reset_rounds = select_scores(run, (s for s in run.observations.scores if s.round in periodic_rounds))
    points: defaultdict[str, defaultdict[int, dict[int, float]]] = defaultdict(lambda: defaultdict(dict))
    for score in scores:
        points[run.deployment.city.nodes[score.node].group.name][score.round][score.node] = score.metrics["points"]
    for group_name, group_points in points.items():
        for regression in find_regressions(group_points, run.schedule.scored_weights, reset_rounds):
            yield group_name, regression


def select_scores(run: Run, scores: Iterable[NodeScore]) -> tuple[list[NodeScore], dict[int, list[int]]]:
    """Return the `scores` that no data change or lost disk exempts, and the `reset_rounds` of `find_regressions`."""
    data_changes, disk_losses = _list_data_changes(run), _DiskLosses(run)
    selected = [
        score
        for score in scores
        if not any(start < score.round < end for start, end in data_changes.get(score.node, ()))
        and not disk_losses.is_exempt(score.node, score.round)
    ]
    return selected, {node: [end for _, end in intervals] for node, intervals in data_changes.items()}


def _list_data_changes(run: Run) -> dict[int, list[tuple[int, int]]]:
    """Return each node's open intervals of changed data with their recovery. `bad_labels` is never scored."""
    intervals = defaultdict(list)
    for event_index, event in enumerate(run.scenario.events):
        if event.kind in ("drift", "dead_sensor", "input_shift"):
            for node in run.schedule.list_affected_nodes(event_index):
                for rounds in run.schedule.list_exempt_rounds(event):
                    intervals[node].append((rounds.start - (event.kind == "input_shift"), rounds.stop))
    return intervals


class _DiskLosses:
    """Decides whether a node whose disk was erased or restored can get its encoders back from the mesh."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._links = run.links
        self._loss_times: defaultdict[int, list[float]] = defaultdict(list)
        for action in run.deployment.plan.actions:
            if action.kind in (ActionKind.WIPE, ActionKind.RESTORE_DISK):
                self._loss_times[action.node_index].append(action.time)

    def is_exempt(self, node: int, round_number: int) -> bool:
        """Return whether the node lost its disk and could not recover at some time in the last rounds."""
        loss_time = self._get_loss_time(node, round_number)
        times = np.linspace(round_number - LINK_DETECTION_ROUNDS, round_number, 2 * LINK_DETECTION_ROUNDS + 1).tolist()
        sensors = self._run.deployment.city.nodes[node].sensors
        return loss_time > -math.inf and any(
            time > loss_time and self._run.is_up(node, time) and not self._can_recover(node, sensors, loss_time, time)
            for time in times
        )

    def _can_recover(self, node: int, sensors: Iterable[str], loss_time: float, time: float) -> bool:
        city, links = self._run.deployment.city, self._links
        missing_sensors, reached, queue = set(sensors), {node}, [node]
        for current in queue:
            for peer in set(city.get_neighbors(current, time)) - reached:
                is_two_way = links.is_reachable(current, peer, time) and links.is_reachable(peer, current, time)
                if is_two_way and self._run.is_up(peer, time):
                    reached.add(peer)
                    queue.append(peer)
                    for sensor in missing_sensors.intersection(city.nodes[peer].sensors):
                        if self._may_have_encoder(peer, sensor, loss_time, time):
                            missing_sensors.remove(sensor)
            if not missing_sensors:
                return True
        return False

    def _may_have_encoder(self, peer: int, sensor: str, loss_time: float, time: float) -> bool:
        """A peer with a new disk has the encoder of `sensor` only if it could fetch it after `SILENT_ROUNDS`."""
        start_time, peer_loss_time = self._get_disk_start_time(peer, time), self._get_loss_time(peer, time)
        if start_time >= loss_time or peer_loss_time == -math.inf:
            return start_time < loss_time
        times = np.arange(start_time + SILENT_ROUNDS, time, 0.5).tolist()
        return any(
            self._run.is_up(peer, item) and self._can_recover(peer, [sensor], peer_loss_time, item) for item in times
        )

    def _get_loss_time(self, node: int, time: float) -> float:
        return max((loss for loss in self._loss_times.get(node, ()) if loss <= time), default=-math.inf)

    def _get_disk_start_time(self, node: int, time: float) -> float:
        """Return when the node first ran with the disk that it has at `time`."""
        loss_time = self._get_loss_time(node, time)
        return min((start for start, _ in self._run.up_intervals[node] if start > loss_time), default=math.inf)
