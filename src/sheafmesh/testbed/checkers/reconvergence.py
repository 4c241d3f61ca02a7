"""Promise 4, second half: after a heal, the copies of each encoder agree again within the computed bound."""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import Literal

import numpy as np
from msgspec import Struct

from sheafmesh.testbed.checkers.precision import format_against_limit
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.record.format import Finding, ProbeSummary
from sheafmesh.testbed.record.probes import compute_disagreement
from sheafmesh.testbed.record.schedule import HEALING_KINDS, Heal

# Nodes that start at a heal have no copy in the probes before this, so agreement until then says nothing of them.
RESTART_ROUNDS = 2
_INTERRUPTING_KINDS = (*HEALING_KINDS, "pause", "full_disk")
# The targets of the other interrupting events are not probed.
_CUTTING_KINDS = ("partition", "one_way")

HealVerdict = Literal["passed", "failed", "not judged"]


class HealOutcome(Struct, frozen=True, kw_only=True):
    """`heal_rounds` counts from the heal to the probe by which all nodes were seen ready and in agreement.

    `bound_ratio` is `bound_rounds` over `least_rounds`, the time that the links and the budget allow.
    """

    kind: str
    round: int
    diameter_hops: int | None
    bound_rounds: int | None
    least_rounds: float | None
    bound_ratio: float | None
    heal_rounds: int | None
    disagreement_at_bound: float | None
    verdict: HealVerdict
    reason: str


def compute_disagreements(run: Run) -> dict[int, dict[str, float]]:
    """Return the disagreement of each encoder in each probed round, in round order."""
    summaries: defaultdict[tuple[int, str], list[ProbeSummary]] = defaultdict(list)
    for summary in run.observations.probes:
        summaries[summary.round, summary.sensor].append(summary)
    disagreements: dict[int, dict[str, float]] = {}
    for (round_number, sensor), parts in summaries.items():
        disagreements.setdefault(round_number, {})[sensor] = compute_disagreement(parts)
    return disagreements


def evaluate_heals(run: Run) -> list[HealOutcome]:
    """Return the outcome of each heal."""
    disagreements = compute_disagreements(run)
    return [_evaluate_heal(run, heal, disagreements) for heal in run.schedule.heals]


def check_reconvergence(run: Run) -> Iterable[Finding]:
    """Find each heal after which an encoder's disagreement is above the threshold when the bound has passed."""
    for outcome in evaluate_heals(run):
        if outcome.verdict == "failed":
            yield Finding("reconvergence", outcome.round, -1, f"after the {outcome.kind}, {outcome.reason}")


def _find_agreed_round(run: Run, heal: Heal, worst: dict[int, float]) -> int | None:
    """Return the first round by which consecutive probes in agreement have included every node of the heal.

    Those are the event's targets and the nodes that ran when it ended. A node that is down or not ready is not probed.
    One that stays down is not waited for, if one of the targets has been seen.
    """
    event, city = heal.event, run.deployment.city
    is_cut = event.kind in _CUTTING_KINDS
    rounds = [number for number in worst if number >= event.end_time + (0 if is_cut else RESTART_ROUNDS)]
    nodes = [
        node
        for node in run.up_intervals
        if city.is_target(event, node, event.end_time) or run.is_up(node, event.end_time)
    ]
    is_probed = np.array([run.is_serving(node, np.array(rounds, float), 0.0) for node in nodes], bool)
    last_round = run.scenario.round_count
    is_target = np.array([city.is_target(event, node, event.end_time) for node in nodes], bool)
    stop_times = np.array(
        [max((end for start, end in run.up_intervals[node] if start < last_round), default=0) for node in nodes]
    )
    is_seen = np.zeros(len(nodes), bool)
    for number, column in zip(rounds, is_probed.reshape(len(nodes), len(rounds)).T, strict=True):
        if worst[number] > run.deployment.fleet.disagreement_threshold:
            is_seen[:] = False
        elif not run.observations.totals.get(f"unready_nodes.{number}"):
            is_seen |= column
            if is_seen.all() or ((is_seen | (stop_times <= number)).all() and is_seen[is_target].any()):
                return number
    return None


def _find_restarted_bound(run: Run, heal: Heal, worst: dict[int, float]) -> tuple[int, float] | None:
    """Return the first conclusive probe after the running nodes have been connected for a whole bound.

    Each later fault restarts the bound. The search ends at the next heal, which has a verdict of its own.
    """
    city, threshold = run.deployment.city, run.deployment.fleet.disagreement_threshold
    heal_round, agreed_round = heal.event.end_time, _find_agreed_round(run, heal, worst) or math.inf
    events = [item for item in run.scenario.events if item.kind in _INTERRUPTING_KINDS and item.end_time > heal_round]
    next_heal_round = min((event.end_time for event in events if event.kind in HEALING_KINDS), default=math.inf)
    times = {max(time, heal_round) for event in events for time in (event.start_time, event.end_time)}
    for start, stop in pairwise([*sorted(times), run.scenario.round_count]):
        active_events = [event for event in events if event.start_time <= start < event.end_time]
        if start >= next_heal_round or any(event.kind in _CUTTING_KINDS for event in active_events):
            continue
        targets = (n for n in range(len(city.nodes)) if any(city.is_target(event, n, start) for event in active_events))
        middle, plan = (start + stop) / 2, run.deployment.plan
        absent_nodes = [node for node in targets if not run.is_up(node, middle) or plan.is_disk_full(node, middle)]
        bound_round = start + (run.schedule.build_heal(heal.event, start, absent_nodes).bound_rounds or math.inf)
        for number, value in worst.items():
            if bound_round <= number <= stop and (value > threshold or number >= agreed_round):
                return number, value
    return None


def _describe_probe(round_number: int, values: dict[str, float], threshold: float) -> str:
    sensor = max(values, key=values.__getitem__)
    value = format_against_limit(values[sensor], threshold, "{:.{digits}f}", 3)
    return f"the {sensor} encoder's disagreement is {value} in round {round_number}; the threshold is {threshold}"


def _evaluate_heal(run: Run, heal: Heal, disagreements: dict[int, dict[str, float]]) -> HealOutcome:
    worst = {round_number: max(values.values()) for round_number, values in disagreements.items()}
    threshold, heal_round = run.deployment.fleet.disagreement_threshold, heal.event.end_time
    agreed_round = _find_agreed_round(run, heal, worst)
    bound_round = heal_round + (heal.bound_rounds or 0)
    # The bound holds for a fleet that stays connected. A later cut has a heal and a bound of its own.
    next_cut_round = min(
        (
            event.start_time
            for event in run.scenario.events
            if event.kind in _INTERRUPTING_KINDS and event.end_time > heal_round
        ),
        default=math.inf,
    )
    # The first conclusive probe from the bound on counts. Agreement is inconclusive while a healed node is missing.
    number = next(
        (
            number
            for number, value in worst.items()
            if bound_round <= number <= next_cut_round
            and (value > threshold or (agreed_round is not None and number >= agreed_round))
        ),
        None,
    )
    verdict: HealVerdict = "not judged"
    value = None
    if heal.bound_rounds is None:
        reason = "the links do not connect the whole fleet"
    elif number is not None:
        value = worst[number]
        verdict = "passed" if value <= threshold else "failed"
        probe = _describe_probe(number, disagreements[number], threshold)
        reason = f"at the bound of {heal.bound_rounds} rounds, {probe}"
    elif agreed_round is not None and agreed_round <= min(next_cut_round, bound_round):
        verdict, reason = "passed", "the copies agreed before the bound"
    elif restarted := _find_restarted_bound(run, heal, worst):
        number, value = restarted
        verdict = "passed" if value <= threshold else "failed"
        reason = f"at the restarted bound, {_describe_probe(number, disagreements[number], threshold)}"
    elif next_cut_round < heal_round:
        reason = "an earlier fault still lasted at the heal"
    else:
        reason = "another cut began before the bound" if next_cut_round < bound_round else "the run ended first"
    return HealOutcome(
        kind=heal.event.kind,
        round=heal_round,
        diameter_hops=heal.diameter_hops,
        bound_rounds=heal.bound_rounds,
        least_rounds=heal.least_rounds,
        bound_ratio=heal.bound_rounds / heal.least_rounds if heal.bound_rounds and heal.least_rounds else None,
        heal_rounds=None if agreed_round is None else agreed_round - heal_round,
        disagreement_at_bound=value,
        verdict=verdict,
        reason=reason,
    )
