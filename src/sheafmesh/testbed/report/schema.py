"""The content of `report.json`. `docs/testing/reports.md` defines each field."""

import math
from typing import Any

import msgspec
from msgspec import Struct

from sheafmesh.testbed.checkers.reconvergence import HealOutcome
from sheafmesh.testbed.report.expectations import ExpectationOutcome
from sheafmesh.testbed.report.measurements import Latency, RoundTraffic

# JSON has no literal for infinity, but parsers with IEEE 754 numbers read this one as infinity.
JSON_INFINITY = msgspec.Raw(b"1e999")


class CurvePoint(Struct, frozen=True, kw_only=True):
    """A scored round. `score` is the mesh's, and `disagreement` that of the worst encoder.

    `unscored_node_count` counts the nodes that every mean omits, because they were down or not ready.
    """

    round: int
    score: float | None
    disagreement: float | None
    local: float | None
    central: float | None
    gap_closed: float | None
    worst_decile_harm: float | None
    group_gap_closed: dict[str, float | None]
    group_scores: dict[str, float | None]
    mesh_metrics: dict[str, float]
    unscored_node_count: int
    is_exempt: bool = msgspec.field(name="is_excused")


class GroupResult(Struct, frozen=True, kw_only=True):
    """One group at the last round."""

    node_count: int
    scored_node_count: int
    score: dict[str, float] | None
    gap_closed: float | None
    latency: Latency | None


class ViolationExample(Struct, frozen=True, kw_only=True):
    """One instance of a violation. `node` is None if it concerns the fleet."""

    round: int
    node: str | None
    detail: str


class Report(Struct, frozen=True, kw_only=True):
    """The verdict and the figures of a run."""

    passed: bool
    failures: list[str]
    notes: list[str]
    name: str
    mode: str
    seed: int
    overrides: tuple[str, ...]
    speed: float
    node_count: int
    process_count: int
    round_count: int
    round_seconds: float
    parameter_count: int
    budget_bytes: int
    file_budget_bytes: int
    score: dict[str, float | None]
    gap_closed: float | None
    worst_decile_harm: float | None
    central_worst_decile_harm: float | None
    rounds_to_target: int | None
    rounds_to_adamw_target: int | None
    target_score: float | None
    rounds_to_score: int | None
    max_round_bytes: int
    max_round_file_bytes: int
    p99_ms: float | None
    p999_ms: float | None
    load_delay: Latency | None
    memory_mib_per_node: float | None
    cpu_seconds_per_round: float | None
    disk_bytes_per_round: float | None
    late_round_share: float | None
    election_count: int
    branch_switch_count: int
    violations: dict[str, int]
    violation_examples: dict[str, list[ViolationExample]]
    coverage: dict[str, int]
    expectations: list[ExpectationOutcome]
    heals: list[HealOutcome]
    metrics: dict[str, dict[str, float]]
    groups: dict[str, GroupResult]
    counters: dict[str, int]
    refusals: dict[str, int]
    reference_rounds: list[int]
    curve: list[CurvePoint]
    disagreement_by_round: dict[int, dict[str, float]]
    traffic: list[RoundTraffic]


def encode_json(value: object) -> bytes:
    """Return compact JSON in which infinity stays distinct from null, which means not measured."""
    return msgspec.json.encode(_replace_infinity(msgspec.to_builtins(value)))


def _replace_infinity(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _replace_infinity(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_replace_infinity(item) for item in value]
    return JSON_INFINITY if value == math.inf else value
