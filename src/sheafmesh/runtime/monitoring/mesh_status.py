"""The body of `GET /v1/mesh`, and its Prometheus metrics."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from prometheus_client import CollectorRegistry, Metric, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from sheafmesh.control.figures import SECTIONS, NodeSet, describe_results
from sheafmesh.control.manifest import SignedManifest
from sheafmesh.control.node_states import MAX_STATE_COUNT, decode_states, select_worst_states
from sheafmesh.control.summary import (
    MAX_LISTED_COUNT,
    SCORE_BIN_COUNT,
    FleetSummary,
    RankedNode,
    name_encoder,
    select_worst_nodes,
    sum_node_sets,
)
from sheafmesh.node.problems import PROBLEMS


def describe_summary(summary: FleetSummary, age_rounds: float, round_seconds: float) -> dict[str, Any]:
    """Return the JSON object. docs/operations/monitoring.md explains its fields."""
    encoders = {}
    for name, node_count in sorted(summary.encoders.items()):
        scored_count = summary.scored_encoders.get(name, 0)
        live_score = summary.encoder_points.get(name, 0) / scored_count if scored_count else None
        encoders[name] = {"node_count": node_count, "scored_node_count": scored_count, "live_score": live_score}
    problems = dict(sorted(summary.problems.items()))
    return {
        "node_count": summary.node_count,
        "healthy_count": problems.pop("healthy", 0),
        "problems": problems,
        "releases": dict(sorted(summary.releases.items())),
        "manifest_versions": dict(sorted(summary.manifest_versions.items())),
        "encoders": encoders,
        "live_score_histogram": [summary.score_bins.get(str(index), 0) for index in range(SCORE_BIN_COUNT)],
        "results": describe_results(sum_node_sets(summary.groups)),
        "groups": {name: _describe_node_set(nodes) for name, nodes in sorted(summary.groups.items()) if name},
        "areas": {name: _describe_node_set(nodes) for name, nodes in sorted(summary.areas.items())},
        "worst_nodes": list(map(_describe_node, select_worst_nodes(summary.worst_nodes, MAX_LISTED_COUNT))),
        "ranked_nodes": list(map(_describe_node, summary.worst_nodes)),
        "node_states": {
            state.tag.hex(): (PROBLEMS[state.rank] if state.rank < len(PROBLEMS) else None, state.score, state.gain)
            for state in decode_states(select_worst_states(summary.node_states, MAX_STATE_COUNT))
        },
        "quarantined_ids": summary.quarantined_ids,
        "unreachable_ids": summary.unreachable_ids,
        "age_rounds": round(age_rounds, 2),
        "age_seconds": round(age_rounds * round_seconds, 1),
    }


def _describe_node_set(nodes: NodeSet) -> dict[str, Any]:
    return {"node_count": nodes.node_count, "healthy_count": nodes.healthy_count, "results": describe_results(nodes)}


def _describe_node(node: RankedNode) -> dict[str, Any]:
    return {"id": node.id, "score": node.score, "problem": node.problem or None, "reason": node.reason or None}


def describe_rollout(signed: SignedManifest | None, mesh: dict[str, Any]) -> dict[str, Any]:
    """Return the body of `GET /v1/mesh`, reduced to the manifest's rollout. Each encoder gets a `role`."""
    manifest, version = (signed.decode_content(), signed.header.version) if signed else (None, 0)
    roles: dict[str, str] = {}
    sensors = None
    if manifest:
        new_logs = manifest.canary.list_new_logs(manifest.stable) if manifest.canary else {}
        for role, logs in (("stable", manifest.stable.logs), ("canary", new_logs)):
            roles |= {name_encoder(sensor, log.digest): role for sensor, log in logs.items()}
        sensors = new_logs.keys() or None
    return {
        "version": version,
        "groups": manifest.canary_groups if manifest else (),
        "group_node_count": len(manifest.canary_ids) if manifest else 0,
        "node_count": mesh["node_count"],
        "applied_node_count": mesh["manifest_versions"].get(str(version), 0),
        "rejecting_node_count": mesh["problems"].get("manifest rejected", 0),
        "encoders": {
            name: {"role": roles.get(name, "changing" if name.endswith(" in rollout") else "other"), **item}
            for name, item in mesh["encoders"].items()
            if sensors is None or name.split()[0] in sensors
        },
        "age_rounds": mesh["age_rounds"],
    }


class _MeshCollector(Collector):
    def __init__(self, status: dict[str, Any]) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status, bin_width = self._status, 100 // SCORE_BIN_COUNT
        yield GaugeMetricFamily("sheafmesh_mesh_nodes", "Nodes that the summary reached.", status["node_count"])
        yield GaugeMetricFamily("sheafmesh_mesh_healthy_nodes", "Nodes without a problem.", status["healthy_count"])
        yield GaugeMetricFamily("sheafmesh_mesh_summary_age_seconds", "Age of the summary.", status["age_seconds"])
        encoders = status["encoders"].items()
        bins = {str(index * bin_width): count for index, count in enumerate(status["live_score_histogram"])}
        for name, description, label, values in (
            ("problem_nodes", "Nodes with the problem.", "problem", status["problems"]),
            ("release_nodes", "Nodes that run the release.", "release", status["releases"]),
            ("manifest_nodes", "Nodes that have applied the manifest.", "version", status["manifest_versions"]),
            ("encoder_nodes", "Nodes that serve the encoder.", "encoder", {k: v["node_count"] for k, v in encoders}),
            ("encoder_live_score", "Mean live score.", "encoder", {k: v["live_score"] for k, v in encoders}),
            ("live_score_nodes", f"Nodes with a live score within {bin_width} points from `min`.", "min", bins),
            ("quarantined", "1 for a quarantined node.", "node", dict.fromkeys(status["quarantined_ids"], 1)),
            ("unreachable", "1 for a peer whose link is down.", "node", dict.fromkeys(status["unreachable_ids"], 1)),
        ):
            family = GaugeMetricFamily(f"sheafmesh_mesh_{name}", description, labels=[label])
            for key, value in values.items():
                if value is not None:
                    family.add_metric([key], value)
            yield family
        node_sets = {("", ""): status} | {(name, ""): item for name, item in status["groups"].items()}
        node_sets |= {("", name): item for name, item in status["areas"].items()}
        results: dict[tuple[str, ...], Any] = {labels: item["results"] for labels, item in node_sets.items()}
        yield from list_result_metrics("sheafmesh_mesh_result", ["group", "area"], results)


def list_result_metrics(
    name: str, label_names: Sequence[str], results: Mapping[tuple[str, ...], Mapping[str, Any]]
) -> list[Metric]:
    """Return the families of the means and of the margins in `results`, whose keys are the values of `label_names`."""
    label_names = [*label_names, "section", "figure"]
    means = GaugeMetricFamily(name, "A figure as served, alone, or as the gain over that.", labels=label_names)
    margins = GaugeMetricFamily(f"{name}_margin", "Its 95% margin of error.", labels=label_names)
    for labels, sections in results.items():
        for section in SECTIONS:
            for figure, estimate in sections[section].items():
                means.add_metric([*labels, section, figure], estimate["mean"])
                margins.add_metric([*labels, section, figure], estimate["margin"])
    return [means, margins]


def render_mesh_metrics(status: dict[str, Any] | None) -> bytes:
    """Return the body of `GET /v1/mesh/metrics`. It is empty before the first summary."""
    registry = CollectorRegistry()
    if status is not None:
        registry.register(_MeshCollector(status))
    return generate_latest(registry)
