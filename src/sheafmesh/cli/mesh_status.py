"""The output of `sheafmesh status --mesh` and `sheafmesh rollout status`."""

from collections.abc import Mapping, Sequence
from typing import Any


def format_mesh_status(status: Mapping[str, Any]) -> str:
    """Return the body of `GET /v1/mesh` as text."""
    if "error" in status:
        return f"error: {status['error']}"
    histogram = status["live_score_histogram"]
    bin_width = 100 // len(histogram)
    bins = {f"{index * bin_width}-{(index + 1) * bin_width}": count for index, count in enumerate(histogram) if count}
    problems = "".join(f", {count:,} {problem}" for problem, count in status["problems"].items())
    summary = [
        ("age", f"{status['age_rounds']:.1f} rounds"),
        ("releases", _format_counts(status["releases"])),
        ("manifests", _format_counts(status["manifest_versions"])),
        ("live scores", _format_counts(bins)),
        ("quarantined", ", ".join(status["quarantined_ids"]) or "none"),
        ("links down to", ", ".join(status["unreachable_ids"]) or "none"),
    ]
    worst = [(node["id"], _format_score(node["score"]), node["problem"] or "") for node in status["worst_nodes"]]
    sections = [
        f"{status['node_count']:,} nodes: {status['healthy_count']:,} healthy{problems}",
        format_columns(summary),
        format_columns([("served encoder", "nodes", "live score"), *_list_encoder_rows(status["encoders"])]),
        *([format_columns([("worst nodes", "score", "problem"), *worst])] if worst else []),
    ]
    return "\n\n".join(sections)


def format_rollout(rollout: Mapping[str, Any]) -> str:
    """Return the result of `describe_rollout` as text."""
    heading = "No rollout to a group is open."
    if rollout["groups"]:
        heading = f"Rollout to {', '.join(rollout['groups'])}, with {rollout['group_node_count']:,} nodes."
    progress = f"{rollout['applied_node_count']:,} of {rollout['node_count']:,} nodes run manifest {rollout['version']}"
    if rollout["rejecting_node_count"]:
        progress += f"; {rollout['rejecting_node_count']:,} rejected it (`status --mesh` says why)"
    encoders = rollout["encoders"]
    rows = [(item["role"], *row) for item, row in zip(encoders.values(), _list_encoder_rows(encoders), strict=True)]
    return f"{heading} {progress}.\n\n" + format_columns([("role", "served encoder", "nodes", "live score"), *rows])


def format_columns(rows: Sequence[Sequence[str]]) -> str:
    """Return `rows` with their cells aligned."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def _list_encoder_rows(encoders: Mapping[str, Mapping[str, Any]]) -> list[tuple[str, str, str]]:
    return [
        (name, f"{item['node_count']:,}", f"{_format_score(item['live_score'])} on {item['scored_node_count']:,} nodes")
        for name, item in encoders.items()
    ]


def _format_counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{name} ({count:,})" for name, count in counts.items()) or "none"


def _format_score(score: float | None) -> str:
    return "-" if score is None else f"{score:.1f}"
