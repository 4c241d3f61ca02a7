"""The output of `sheafmesh status --mesh` and `sheafmesh rollout status`."""

from collections.abc import Mapping, Sequence
from typing import Any

from sheafmesh.control.figures import GAIN_SIGNS, SECTIONS

# The label and the digits after the point, by figure.
_FIGURES = {
    "score": ("score", 1),
    "power_loss_db": ("power loss, dB", 2),
    "measured_beam_count": ("beams measured", 1),
    "beam_set_size": ("beams in a set", 1),
    "coverage": ("coverage, %", 1),
}
# The section and the figure of each column for groups and areas, by heading.
_SET_COLUMNS = {
    "score": ("served", "score"),
    "gain": ("gain", "score"),
    "loss, dB": ("served", "power_loss_db"),
    "gain, dB": ("gain", "power_loss_db"),
    "beams in a set": ("served", "beam_set_size"),
    "coverage, %": ("served", "coverage"),
}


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
    worst = [(node["id"], _format_score(node["score"]), _describe_cause(node)) for node in status["worst_nodes"]]
    sections = [
        f"{status['node_count']:,} nodes: {status['healthy_count']:,} healthy{problems}",
        format_results(status["results"]),
        _format_node_sets("group", status["groups"]),
        _format_node_sets("area", status["areas"]),
        format_columns(summary),
        format_columns([("served encoder", "nodes", "live score"), *_list_encoder_rows(status["encoders"])]),
        *([format_columns([("worst nodes", "score", "problem or cause"), *worst])] if worst else []),
    ]
    return "\n\n".join(filter(None, sections))


def format_results(results: Mapping[str, Any] | None) -> str:
    """Return the `results` of a node or of the fleet as a table with 95% margins, or nothing if it has no figure."""
    rows = [
        (label, _format_estimate(results, "served", figure, has_count=True), *_format_comparison(results, figure))
        for figure, (label, _) in _FIGURES.items()
        if results and any(figure in results[section] for section in SECTIONS)
    ]
    return format_columns([("result", "now", "compared: mesh", "alone", "gain"), *rows]) if rows else ""


def _format_comparison(results: Mapping[str, Any], figure: str) -> tuple[str, str, str]:
    """The comparison covers a longer time than the served figure, so its own mean for the mesh is shown too."""
    if not ((alone := results["alone"].get(figure)) and (gain := results["gain"].get(figure))):
        return "-", "-", "-"
    mesh_mean, digits = alone["mean"] + GAIN_SIGNS[figure] * gain["mean"], _FIGURES[figure][1]
    return f"{mesh_mean:.{digits}f}", f"{alone['mean']:.{digits}f}", _format_estimate(results, "gain", figure, True)


def _format_node_sets(heading: str, sets: Mapping[str, Mapping[str, Any]]) -> str:
    rows = [
        (
            name,
            f"{nodes['healthy_count']:,} of {nodes['node_count']:,}",
            *(_format_estimate(nodes["results"], *column) for column in _SET_COLUMNS.values()),
        )
        for name, nodes in sets.items()
    ]
    return format_columns([(heading, "healthy", *_SET_COLUMNS), *rows]) if rows else ""


def _format_estimate(results: Mapping[str, Any], section: str, figure: str, has_count: bool = False) -> str:
    if (estimate := results[section].get(figure)) is None:
        return "-"
    digits, sign = _FIGURES[figure][1], "+" if section == "gain" else ""
    count = f" on {estimate['node_count']:,} nodes" if has_count and "node_count" in estimate else ""
    return f"{estimate['mean']:{sign}.{digits}f} +/-{estimate['margin']:.{digits}f}{count}"


def _describe_cause(node: Mapping[str, Any]) -> str:
    problem, reason = node["problem"] or "", node["reason"] or ""
    return problem if reason in problem else "; ".join(filter(None, (problem, reason)))


def escape_text(text: str) -> str:
    """Return another node's `text` without the control characters that a terminal would execute."""
    return "".join(item if item.isprintable() else ascii(item)[1:-1] for item in text)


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
    rows = [list(map(escape_text, row)) for row in rows]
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
