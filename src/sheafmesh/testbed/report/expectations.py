"""The conditions of a scenario's `[expect]` table."""

from collections.abc import Callable, Mapping
from typing import Literal

from msgspec import Struct

from sheafmesh.testbed.checkers.precision import format_against_limit
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.report.measurements import Latency, measure_load_delay
from sheafmesh.testbed.report.scores import MIN_CONCLUSIVE_GAP_POINTS, ScoreSet

TARGET_GAP_CLOSED = 0.9
MAX_SKIPPED_REQUEST_FRACTION = 0.001

# For each key of `[expect]`: the condition as a sentence, the format of its limit and its values, and their
# least precision.
_CONDITION_TEXTS = {
    "min_gap_closed": ("The mesh must close at least {} of the gap from local to central training", "{:.{digits}%}", 1),
    "min_group_gap_closed": ("Every group must close at least {} of its gap to central training", "{:.{digits}%}", 1),
    "max_worst_decile_harm": (
        "The worst tenth of the nodes may score at most {} below local training",
        "{:.{digits}g} points",
        3,
    ),
    "max_disagreement": ("Copies of an encoder may disagree by at most {}", "{:.{digits}g}", 3),
    "max_p99_ms": ("The p99 prediction latency may be at most {}", "{:.{digits}g} ms", 3),
}

Verdict = Literal["passed", "failed", "inconclusive", "not judged"]
# A value to compare with the limit, or None if it is inconclusive, and where it was measured or why it was not.
Measurement = tuple[float | None, str]


class ExpectationOutcome(Struct, frozen=True):
    """`value` is the worst one among the evaluated rounds and groups. An inconclusive condition fails the run."""

    key: str
    limit: float
    value: float | None
    verdict: Verdict
    message: str


def evaluate_expectations(
    run: Run,
    score_sets: Mapping[int, ScoreSet],
    disagreements: Mapping[int, Mapping[str, float]],
    latencies: Mapping[str, Latency],
) -> list[ExpectationOutcome]:
    """Return the outcome of each condition that the scenario sets."""
    expect = run.scenario.expect
    deadline_round = run.scenario.round_count if expect.deadline_round is None else expect.deadline_round
    evaluated_sets = {
        number: scores for number, scores in _select_judged_scores(run, score_sets).items() if number >= deadline_round
    }

    def measure_rounds(measure: Callable[[ScoreSet], Measurement]) -> list[Measurement]:
        measurements = {
            number: measure(scores) if scores.nodes else (None, "no node was scored")
            for number, scores in evaluated_sets.items()
        }
        return [(value, f"round {number}: {text}") for number, (value, text) in measurements.items()]

    def list_judged_groups(number: int) -> set[str]:
        indices = run.schedule.scored_weights.keys() - run.schedule.find_exempt_nodes(number)
        return {run.deployment.city.nodes[index].group.name for index in indices}

    unscored_groups: list[Measurement] = [
        (None, f"round {number}: no node of group {name} was scored")
        for number, scores in evaluated_sets.items()
        for name in sorted(list_judged_groups(number) - scores.split_groups().keys())
    ]
    is_timed = run.manifest.mode == "cluster" and run.manifest.speed == 1
    all_exempt = "every scored round from the deadline on is exempt"
    conditions = (
        ("min_gap_closed", measure_rounds(_measure_gap), all_exempt),
        ("min_group_gap_closed", measure_rounds(_measure_group_gap) + unscored_groups, all_exempt),
        ("max_worst_decile_harm", measure_rounds(_measure_harm), all_exempt),
        ("max_disagreement", _measure_disagreement(run, disagreements), ""),
        ("max_p99_ms", _measure_latency(run, latencies) if is_timed else [], "it needs a cluster at speed 1"),
    )
    return [
        _evaluate_condition(key, limit, measurements, skip_reason)
        for key, measurements, skip_reason in conditions
        if (limit := getattr(expect, key)) is not None
    ]


def find_rounds_to_target(run: Run, score_sets: Mapping[int, ScoreSet]) -> int | None:
    """Return the first scored round from which the gap closed stays at the target, exempt nodes aside."""
    first_round, judged_sets = None, _select_judged_scores(run, score_sets)
    for round_number in sorted(score_sets, reverse=True):
        gap_closed = judged_sets.get(round_number, score_sets[round_number]).compute_gap_closed()
        if gap_closed is not None and gap_closed >= TARGET_GAP_CLOSED:
            first_round = round_number
        elif round_number in judged_sets:
            break
    return first_round


def find_rounds_to_score(score_sets: Mapping[int, ScoreSet], target_score: float) -> int | None:
    """Return the first scored round from which the fleet's score stays at or above `target_score`."""
    first_round = None
    for round_number in sorted(score_sets, reverse=True):
        means = score_sets[round_number].compute_means()
        if means is None or means["mesh"] < target_score:
            break
        first_round = round_number
    return first_round


def _select_judged_scores(run: Run, score_sets: Mapping[int, ScoreSet]) -> dict[int, ScoreSet]:
    """Return the scores without the exempt nodes. Omit a round if that leaves too small a gap to judge."""
    judged_sets = {}
    for number, scores in score_sets.items():
        exempt_nodes = run.schedule.find_exempt_nodes(number)
        judged = ScoreSet([node for node in scores.nodes if node.index not in exempt_nodes])
        if not exempt_nodes or judged.compute_gap_points() >= MIN_CONCLUSIVE_GAP_POINTS:
            judged_sets[number] = judged
    return judged_sets


def _evaluate_condition(
    key: str, limit: float, measurements: list[Measurement], skip_reason: str
) -> ExpectationOutcome:
    sentence, value_format, digit_count = _CONDITION_TEXTS[key]
    condition = f"{sentence.format(value_format.format(limit, digits=digit_count))} ({key})"
    if not measurements:
        return ExpectationOutcome(key, limit, None, "not judged", f"{condition}. It is not judged: {skip_reason}.")
    sign = -1 if key.startswith("min_") else 1
    conclusive = [(value, text) for value, text in measurements if value is not None]
    value, text = max(conclusive, key=lambda measurement: sign * measurement[0], default=(None, ""))
    has_failed = value is not None and sign * value > sign * limit
    if not has_failed and (reason := next((text for other, text in measurements if other is None), None)):
        return ExpectationOutcome(key, limit, value, "inconclusive", f"{condition}. It is inconclusive: {reason}.")
    assert value is not None
    worst = format_against_limit(value, limit, value_format, digit_count)
    message = f"{condition}. The worst value was {worst} ({text})."
    return ExpectationOutcome(key, limit, value, "failed" if has_failed else "passed", message)


def _measure_gap(scores: ScoreSet) -> Measurement:
    gap_points = scores.compute_gap_points()
    if gap_points < MIN_CONCLUSIVE_GAP_POINTS:
        return None, f"central beats local by {gap_points:.1f} points, under {MIN_CONCLUSIVE_GAP_POINTS:g}"
    return scores.compute_gap_closed(), f"the gap is {gap_points:.1f} points"


def _measure_group_gap(scores: ScoreSet) -> Measurement:
    if (fleet_measurement := _measure_gap(scores))[0] is None:
        return fleet_measurement
    # The fleet's gap is a weighted mean of the groups', so at least one group is conclusive.
    gaps = {name: group.compute_conclusive_gap_closed() for name, group in scores.split_groups().items()}
    return min((gap_closed, f"group {name}") for name, gap_closed in gaps.items() if gap_closed is not None)


def _measure_harm(scores: ScoreSet) -> Measurement:
    return scores.compute_worst_decile_harm(), f"{len(scores.nodes)} nodes scored"


def _measure_disagreement(run: Run, disagreements: Mapping[int, Mapping[str, float]]) -> list[Measurement]:
    rounds = {heal.first_evaluated_round for heal in run.schedule.heals if heal.first_evaluated_round is not None}
    measurements: list[Measurement] = []
    for number in sorted(rounds | {run.scenario.round_count}):
        values = disagreements.get(number, {})
        measurements += [(value, f"round {number}: {sensor} encoder") for sensor, value in values.items()]
        if not values:
            measurements.append((None, f"round {number}: no encoder was probed"))
    return measurements


def _measure_latency(run: Run, latencies: Mapping[str, Latency]) -> list[Measurement]:
    delay = measure_load_delay(run)
    if delay and delay.failure_count > MAX_SKIPPED_REQUEST_FRACTION * delay.request_count:
        return [(None, f"the load generator skipped {delay.failure_count} of {delay.request_count} requests")]
    suffix = f"; the load generator's own p99 delay is {delay.p99_ms:.2g} ms" if delay else ""
    measurements: list[Measurement] = [(latency.p99_ms, f"group {name}{suffix}") for name, latency in latencies.items()]
    return measurements or [(None, "no request was due at a running node")]
