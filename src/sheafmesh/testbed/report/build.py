"""Assembles the report of a run and writes its two files."""

from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np

from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.budget import sum_sent_bytes
from sheafmesh.testbed.checkers.reconvergence import compute_disagreements, evaluate_heals
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.plan import ActionKind
from sheafmesh.testbed.record.format import Finding, decode_nodes
from sheafmesh.testbed.report.expectations import evaluate_expectations, find_rounds_to_score, find_rounds_to_target
from sheafmesh.testbed.report.measurements import (
    Latency,
    compute_ratio,
    list_totals,
    measure_group_latency,
    measure_load_delay,
    measure_traffic,
)
from sheafmesh.testbed.report.page import render_page
from sheafmesh.testbed.report.reference_file import read_reference_file
from sheafmesh.testbed.report.reference_rounds import train_references
from sheafmesh.testbed.report.schema import CurvePoint, GroupResult, Report, ViolationExample, encode_json
from sheafmesh.testbed.report.scores import ADAMW_CENTRAL, SYSTEMS, References, ScoreSet, build_score_sets

MAX_EXAMPLE_COUNT = 20


def write_report(
    directories: Sequence[Path],
    output_directory: Path,
    report_progress: Callable[[float], None] = lambda fraction: None,
    target_score: float | None = None,
    references_path: Path | None = None,
) -> Report:
    """Merge the shards in `directories`, and write `report.json` and `report.html` to `output_directory`."""
    run = Run(directories)
    file = read_reference_file(references_path, run.deployment) if references_path else None
    references = file.get_references() if file else train_references(run.deployment, report_progress)
    report = build_report(run, references, target_score)
    if file:
        report.notes.append(file.describe_origin(run.deployment))
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "report.json").write_bytes(msgspec.json.format(encode_json(report)) + b"\n")
    page = render_page(run, report, build_score_sets(run, references))
    (output_directory / "report.html").write_text(page, encoding="utf-8")
    return report


def build_report(run: Run, references: References, target_score: float | None = None) -> Report:
    """Check the promises and the expectations, and collect the figures."""
    scenario, totals = run.scenario, run.observations.totals
    score_sets, disagreements = build_score_sets(run, references), compute_disagreements(run)
    last_scores = score_sets[scenario.round_count]
    latencies, traffic, counters = measure_group_latency(run), measure_traffic(run), list_totals(run, "counter.")
    violations = find_violations(run)
    examples = {kind: _list_examples(run, findings) for kind, findings in violations.items() if findings}
    expectations = evaluate_expectations(run, score_sets, disagreements, latencies)
    failures = [
        *_list_record_failures(run),
        *(_describe_violation(kind, len(violations[kind]), listed[0]) for kind, listed in examples.items()),
        *(outcome.message for outcome in expectations if outcome.verdict in ("failed", "inconclusive")),
    ]
    node_count = len(run.up_intervals)
    return Report(
        passed=not failures,
        failures=failures,
        notes=_list_notes(run, references),
        name=run.manifest.name,
        mode=run.manifest.mode,
        seed=scenario.seed,
        overrides=run.manifest.overrides,
        speed=run.manifest.speed,
        node_count=node_count,
        process_count=node_count if run.manifest.mode == "cluster" else round(totals.get("simulator_processes", 1)),
        round_count=scenario.round_count,
        round_seconds=scenario.round_seconds,
        parameter_count=scenario.parameter_count,
        budget_bytes=scenario.budget_bytes,
        file_budget_bytes=scenario.file_budget_bytes or 0,
        score=dict.fromkeys(SYSTEMS) | (last_scores.compute_means() or {}),
        gap_closed=last_scores.compute_gap_closed(),
        worst_decile_harm=last_scores.compute_worst_decile_harm(),
        central_worst_decile_harm=last_scores.compute_worst_decile_harm("central"),
        rounds_to_target=find_rounds_to_target(run, score_sets),
        rounds_to_adamw_target=find_rounds_to_target(
            run, {number: scores.replace_central(ADAMW_CENTRAL) for number, scores in score_sets.items()}
        ),
        target_score=target_score,
        rounds_to_score=None if target_score is None else find_rounds_to_score(score_sets, target_score),
        max_round_bytes=max((row.max_bytes for row in traffic), default=0),
        max_round_file_bytes=int(sum_sent_bytes(run, "file_sent")[1].max(initial=0)),
        p99_ms=max((row.p99_ms for row in latencies.values() if row.p99_ms is not None), default=None),
        p999_ms=max((row.p999_ms for row in latencies.values() if row.p999_ms is not None), default=None),
        load_delay=measure_load_delay(run),
        memory_mib_per_node=compute_ratio(run, "pss_bytes", "pss_readings", 2**20),
        cpu_seconds_per_round=compute_ratio(run, "cpu_seconds", "resource_rounds"),
        disk_bytes_per_round=compute_ratio(run, "written_bytes", "resource_rounds"),
        late_round_share=compute_ratio(run, "counter.late_rounds", "counter.trained_rounds"),
        election_count=counters.get("elections", 0),
        branch_switch_count=counters.get("branch_switches", 0),
        violations={kind: len(findings) for kind, findings in violations.items()},
        violation_examples=examples,
        coverage=_measure_coverage(run),
        expectations=expectations,
        heals=evaluate_heals(run),
        metrics=last_scores.compute_detailed_means(),
        groups=_build_groups(run, last_scores, latencies),
        counters=counters,
        refusals=list_totals(run, "refusal."),
        reference_rounds=sorted(references),
        curve=[_build_curve_point(run, number, scores, disagreements) for number, scores in score_sets.items()],
        disagreement_by_round=disagreements,
        traffic=traffic,
    )


def _list_record_failures(run: Run) -> list[str]:
    """A checker finds nothing in what was not recorded, so an incomplete record cannot pass."""
    failures = []
    if run.record.missing_shards:
        failures.append(f"shards {run.record.missing_shards} of {run.manifest.shard_count} are missing")
    if run.record.unfinished_shards:
        failures.append(f"shards {run.record.unfinished_shards} did not finish the run")
    planned = {action.node_index for action in run.deployment.plan.actions if action.kind == ActionKind.START}
    if absent := sorted(planned - set(run.up_intervals)):
        failures.append(f"{len(absent)} nodes never started, among them {run.deployment.node_ids[absent[0]]}")
    if count := round(run.observations.totals.get("emulator_overflowed_datagrams", 0)):
        failures.append(f"the emulator's socket buffers overflowed: {count} datagrams escaped the budget check")
    last_round = run.scenario.round_count
    observations = run.observations
    if last_round not in {probe.round for probe in observations.probes} | {
        score.round for score in observations.scores
    }:
        failures.append(f"no model was observed at round {last_round}: the run did not finish, or no node served")
    return failures


def _list_notes(run: Run, references: References) -> list[str]:
    notes = []
    if run.record.interrupted_parts:
        notes.append(f"{len(run.record.interrupted_parts)} recorders were interrupted; each lost up to one round")
    if count := round(run.observations.totals.get("late_checkpoints", 0)):
        notes.append(f"the machine was overloaded: {count} checkpoints were replaced before they were read")
    if count := round(run.observations.totals.get("skipped_requests", 0)):
        notes.append(f"the machine was overloaded: the load generator skipped {count} overdue requests")
    if any(weight != 1 for weight in run.schedule.scored_weights.values()):
        notes.append(f"scores come from a stratified sample of {len(run.schedule.scored_weights)} nodes")
    if len(references) > 1:
        notes.append(f"the references are exact at rounds {sorted(references)} and interpolated between them")
    return notes


def _list_examples(run: Run, findings: Sequence[Finding]) -> list[ViolationExample]:
    return [
        ViolationExample(
            round=finding.round,
            node=run.deployment.node_ids[finding.node] if finding.node >= 0 else None,
            detail=finding.detail,
        )
        for finding in findings[:MAX_EXAMPLE_COUNT]
    ]


def _describe_violation(kind: str, count: int, first: ViolationExample) -> str:
    subject = f"{first.node} " if first.node else ""
    violations = f"{count} {kind} violation{'s' * (count != 1)}"
    return f"The run had {violations}. The first was in round {first.round}: {subject}{first.detail}."


def _measure_coverage(run: Run) -> dict[str, int]:
    """Return the size of each checker's input."""
    totals = run.observations.totals

    def count_node_rounds(name: str) -> int:
        return len(np.unique(run.tables[name][:, 0] * run.scenario.node_count + run.tables[name][:, 1]))

    return {
        "sending_node_rounds": count_node_rounds("sent"),
        "applied_updates": round(totals.get("applied_updates", 0)),
        "searched_datagrams": round(totals.get("searched_datagrams", 0)),
        "reporting_node_rounds": count_node_rounds("reported"),
        "inspected_disks": len(run.observations.disks),
        "acknowledged_samples": int((run.tables["acknowledged"][:, 3] - run.tables["acknowledged"][:, 2]).sum()),
        "judged_requests": int(run.evaluated_requests[:, 3].sum()),
        "probed_copies": sum(len(decode_nodes(copy.nodes)) for copy in run.observations.copies),
        "ready_scores": len(run.observations.scores),
        "restarts": sum(event.kind == "start" for event in run.observations.process_events) - len(run.up_intervals),
    }


def _build_groups(run: Run, scores: ScoreSet, latencies: Mapping[str, Latency]) -> dict[str, GroupResult]:
    group_scores = scores.split_groups()
    results = {}
    for group in run.scenario.groups:
        members = group_scores.get(group.name, ScoreSet([]))
        results[group.name] = GroupResult(
            node_count=group.node_count,
            scored_node_count=len(members.nodes),
            score=members.compute_means(),
            gap_closed=members.compute_conclusive_gap_closed(),
            latency=latencies.get(group.name),
        )
    return results


def _build_curve_point(
    run: Run, round_number: int, scores: ScoreSet, disagreements: Mapping[int, Mapping[str, float]]
) -> CurvePoint:
    means, groups = scores.compute_means() or {}, scores.split_groups()
    return CurvePoint(
        round=round_number,
        score=means.get("mesh"),
        disagreement=max(disagreements.get(round_number, {}).values(), default=None),
        local=means.get("local"),
        central=means.get("central"),
        gap_closed=scores.compute_gap_closed(),
        worst_decile_harm=scores.compute_worst_decile_harm(),
        group_gap_closed={name: group.compute_conclusive_gap_closed() for name, group in groups.items()},
        group_scores={name: (group.compute_means() or {}).get("mesh") for name, group in groups.items()},
        mesh_metrics={name: values["mesh"] for name, values in scores.compute_detailed_means().items()},
        unscored_node_count=round(sum(run.schedule.scored_weights.values()) - sum(n.weight for n in scores.nodes)),
        is_exempt=run.schedule.is_exempt(round_number),
    )
