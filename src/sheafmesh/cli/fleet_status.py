"""The output of `sheafmesh status --fleet`."""

import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

from sheafmesh.cli.mesh_status import format_columns
from sheafmesh.node.problems import PROBLEMS

if TYPE_CHECKING:
    from sheafmesh.runtime.monitoring.health import NodeHealth


def format_fleet_table(nodes: Sequence["NodeHealth"], row_limit: int) -> str:
    """Return a summary and the first `row_limit` of `nodes`, or all if it is 0. Rich needs seconds for 12,000 rows."""
    counts = Counter(problem for node in nodes for problem in node.problems or [_describe_health(node)])
    summary = ", ".join(
        f"{counts[name]:,} {name}" for name in ("healthy", "without a score", *PROBLEMS) if counts[name]
    )
    rows = [
        ("node", "round", "score", "mesh gain", "links up", "model", "problems"),
        *map(_format_row, nodes[: row_limit or None]),
    ]
    lines = [format_columns(rows)]
    if (omitted_count := len(nodes) - len(rows) + 1) > 0:
        lines.append(f"... and {omitted_count:,} more; --limit 0 shows all")
    heading = [f"{len(nodes):,} nodes: {summary}"]
    if gains := [node.mesh_gain["points"] for node in nodes if node.mesh_gain]:
        heading.append(f"Mean gain over training alone: {statistics.mean(gains):+.1f} points on {len(gains):,} nodes")
    return "\n".join([*heading, "", *lines])


def format_gain(gain: Mapping[str, float] | None) -> str:
    """Return a status's `mesh_gain` with its margin."""
    return "-" if gain is None else f"{gain['points']:+.1f} +/-{gain['margin']:.0f}"


def _describe_health(node: "NodeHealth") -> str:
    """Nothing is known about the answers of a node without a score, so it does not count as healthy."""
    return "without a score" if node.score is None else "healthy"


def _format_row(node: "NodeHealth") -> tuple[str, ...]:
    return (
        node.id,
        "-" if node.round is None else str(node.round),
        "-" if node.score is None else f"{node.score:.1f}",
        format_gain(node.mesh_gain),
        "-" if node.link_count is None else f"{node.up_link_count} of {node.link_count}",
        node.model or "-",
        "; ".join(f"{name} ({detail})" for name, detail in node.problems.items()),
    )
