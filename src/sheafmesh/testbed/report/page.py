"""`report.html`: one offline file that holds its style, its scripts and its data."""

from collections.abc import Mapping

from sheafmesh.pages.rendering import assemble_page
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.report.city_map import build_city_map
from sheafmesh.testbed.report.measurements import measure_round_latency
from sheafmesh.testbed.report.schema import Report, encode_json
from sheafmesh.testbed.report.scores import ScoredNode, ScoreSet

SCRIPT_NAMES = ("city.js", "colors.js", "map.js", "nodes.js", "page.js")


def render_page(run: Run, report: Report, score_sets: Mapping[int, ScoreSet]) -> str:
    """Return the page. Users' text enters it only as JSON, and the scripts insert it only as text nodes."""
    data = {
        "report": report,
        "map": build_city_map(run, score_sets),
        "score_curve": _build_score_curve(score_sets),
        "latency_by_round": measure_round_latency(run),
        "events": run.scenario.events,
        "expect": run.scenario.expect,
        "probed_rounds": sorted(run.schedule.probed_rounds),
        "disagreement_threshold": run.deployment.fleet.disagreement_threshold,
    }
    return assemble_page(__package__, SCRIPT_NAMES, data=encode_json(data).decode().replace("<", "\\u003c"))


def _build_score_curve(score_sets: Mapping[int, ScoreSet]) -> list[dict[str, float]]:
    """Return each round's means, in which a node that has stopped serving keeps its last scores.

    Otherwise the loss of weak nodes would raise the curve.
    """
    last_scores: dict[int, ScoredNode] = {}
    curve = []
    for round_number, scores in score_sets.items():
        last_scores |= {node.index: node for node in scores.nodes}
        curve.append({"round": round_number, **(ScoreSet(list(last_scores.values())).compute_means() or {})})
    return curve
