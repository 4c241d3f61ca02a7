"""The summary that `report`, `simulate`, `cluster` and `demo` print."""

from pathlib import Path

from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

from sheafmesh.testbed.report.schema import Report
from sheafmesh.testbed.report.scores import ADAMW_CENTRAL, SYSTEMS

MAX_LISTED_GROUP_COUNT = 12
SUMMARY_METRICS = ("points", "top_1", "top_3", "power_loss_db", "rmse")


def print_summary(report: Report, output_directory: Path) -> None:
    """Print the scores, the main figures, each failure and the verdict."""
    console = Console(markup=False, emoji=False, highlight=False)
    mode = "simulated" if report.mode == "simulate" else f"{report.process_count:,} processes"
    title = f"{report.name}: {report.node_count:,} nodes ({mode}), {report.round_count} rounds, seed {report.seed}"
    console.print(f"\n{title}", style="bold")
    console.print(_build_score_table(report))
    console.print(_build_metric_table(report))
    figures = Table.grid(padding=(0, 2))
    for label, value in _list_figures(report):
        figures.add_row(Text(f"  {label}", "dim"), value)
    console.print(figures, "")
    for note in [*report.notes, *(row.message for row in report.expectations if row.message not in report.failures)]:
        console.print(f"  {note}", style="dim", soft_wrap=True)
    for failure in report.failures:
        console.print(f"  {failure}", style="red", soft_wrap=True)
    verdict = Text("PASSED", "bold green") if report.passed else Text(f"FAILED with seed {report.seed}", "bold red")
    console.print(verdict, f" {output_directory / 'report.html'}", soft_wrap=True)


def _build_score_table(report: Report) -> Table:
    table = Table("score", box=box.SIMPLE_HEAD)
    for heading in (*SYSTEMS, "gap closed"):
        table.add_column(heading, justify="right")
    points = [_format_number(report.score[system], ".1f") for system in SYSTEMS]
    table.add_row("fleet", *points, _format_number(report.gap_closed, ".0%"), style="bold")
    if 1 < len(report.groups) <= MAX_LISTED_GROUP_COUNT:
        for name, group in report.groups.items():
            points = [_format_number((group.score or {}).get(system), ".1f") for system in SYSTEMS]
            table.add_row(name, *points, _format_number(group.gap_closed, ".0%"))
    return table


def _build_metric_table(report: Report) -> Table:
    """The fleet's main metrics under the mesh and each trainer's references."""
    names = [name for name in report.metrics if name.rpartition(".")[2] in SUMMARY_METRICS]
    systems = [
        system for system in report.metrics.get("points", ()) if system not in ("local", "central", ADAMW_CENTRAL)
    ]
    table = Table("metric", box=box.SIMPLE_HEAD)
    for system in systems:
        table.add_column(system.replace("_", " "), justify="right")
    for name in names:
        table.add_row(name, *(_format_number(report.metrics[name].get(system), ".1f") for system in systems))
    return table


def _list_figures(report: Report) -> list[tuple[str, str]]:
    violations = ", ".join(f"{kind} {count:,}" for kind, count in report.violations.items() if count)
    figures = [
        ("rounds to 90% of the gap", str(report.rounds_to_target or "not reached")),
        ("the same, against AdamW alone", str(report.rounds_to_adamw_target or "not reached")),
        ("worst tenth of the nodes", _describe_harm(report.worst_decile_harm)),
        ("final disagreement", _format_number(report.curve[-1].disagreement, ".3f")),
        ("most bytes in a round", f"{report.max_round_bytes:,} of {report.budget_bytes:,}"),
    ]
    if report.max_round_file_bytes:
        figures.append(("the same, of files", f"{report.max_round_file_bytes:,} of {report.file_budget_bytes:,}"))
    if report.target_score is not None:
        figures.insert(2, (f"rounds to {report.target_score:g} points", str(report.rounds_to_score or "not reached")))
    for heal in report.heals:
        outcome = "no agreement" if heal.heal_rounds is None else f"agreement after {heal.heal_rounds} rounds"
        figures.append((f"{heal.kind} until round {heal.round}", f"{outcome} (bound {heal.bound_rounds or 'none'})"))
    if report.p99_ms is not None:
        figures.append(("prediction latency", f"p99 {report.p99_ms:.1f} ms, p99.9 {report.p999_ms:.1f} ms"))
    if (delay := report.load_delay) is not None:
        figures.append(("load generator's delay", f"p99 {delay.p99_ms:.1f} ms, p99.9 {delay.p999_ms:.1f} ms"))
    if report.memory_mib_per_node is not None:
        cpu, disk = (
            _format_number(report.cpu_seconds_per_round, ".3f"),
            _format_number(report.disk_bytes_per_round, ",.0f"),
        )
        figures.append(("per node", f"{report.memory_mib_per_node:.0f} MiB; a round: {cpu} CPU s, {disk} B written"))
    return [*figures, ("violations", violations or f"none of {len(report.violations)} kinds")]


def _describe_harm(points: float | None) -> str:
    return "-" if points is None else f"{abs(points):.1f} points {'below' if points > 0 else 'above'} local"


def _format_number(value: float | None, specification: str) -> str:
    return "-" if value is None else format(value, specification)
