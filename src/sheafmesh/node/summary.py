"""A node's own part of the fleet's summary."""

from functools import cache
from importlib.metadata import version

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.control.figures import summarize_results
from sheafmesh.control.node_states import encode_state
from sheafmesh.control.summary import (
    MAX_SET_NAME_LENGTH,
    MAX_SITE_COUNT,
    SCORE_BIN_COUNT,
    FleetSummary,
    RankedNode,
    name_encoder,
)
from sheafmesh.node.problems import PROBLEMS, explain_low_score, get_score_and_margin, list_node_problems
from sheafmesh.node.status import NodeStatus

_MAX_DETAIL_LENGTH = 100


def summarize_status(status: NodeStatus, config: NodeConfig) -> FleetSummary:
    """Return the summary of one node. A healthy one without a score is not listed among the worst."""
    body = msgspec.to_builtins(status)
    problems, reason = list_node_problems(body), (explain_low_score(body) or "")[:_MAX_DETAIL_LENGTH]
    any_score = round(estimate[0]) if (estimate := get_score_and_margin(body)) else None
    score = _round_score(status.live_score)
    encoders = dict(_describe_encoder(status, sensor) for sensor in status.sensors if status.is_ready)
    encoder_points = {name: points for name, points in encoders.items() if points is not None}
    rank = min(map(PROBLEMS.index, problems), default=len(PROBLEMS))
    worst_nodes = [] if any_score is None else [RankedNode(rank, any_score, status.id, "", reason)]
    if problem := next(iter(problems), None):
        description = f"{problem}: {problems[problem]:.{_MAX_DETAIL_LENGTH}}"
        worst_nodes = [RankedNode(rank, any_score, status.id, description, reason)]
    configured_ids = {peer.id for peer in config.peers}
    down_ids = sorted(link.peer_id for link in status.links if link.peer_id in configured_ids and not link.is_up)
    nodes = summarize_results(not problems, body["results"])
    return FleetSummary(
        node_count=1,
        problems=dict.fromkeys(problems or ["healthy"], 1),
        releases={_get_release(): 1},
        manifest_versions={str(status.manifest.applied_version): 1},
        encoders=dict.fromkeys(encoders, 1),
        scored_encoders=dict.fromkeys(encoder_points, 1),
        encoder_points=encoder_points,
        score_bins={} if score is None else {str(min(score * SCORE_BIN_COUNT // 100, SCORE_BIN_COUNT - 1)): 1},
        worst_nodes=tuple(worst_nodes),
        quarantined_ids=(status.id,) if "quarantined" in problems else (),
        unreachable_ids=tuple(down_ids[:MAX_SITE_COUNT]),
        groups={(config.group or "")[:MAX_SET_NAME_LENGTH]: nodes},
        areas={config.area[:MAX_SET_NAME_LENGTH]: nodes} if config.area else {},
        node_states=encode_state(status.id, rank, any_score, status.mesh_gain.points if status.mesh_gain else None),
    )


def _describe_encoder(status: NodeStatus, sensor: str) -> tuple[str, int | None]:
    """Return the encoder's key and score. In a rollout or under a pin, the live score is that of other encoders."""
    if status.pinned_round is not None:
        return f"{sensor} pinned", _round_score(status.live_score)
    name = name_encoder(sensor, status.encoder_digests[sensor])
    if status.rollout and sensor in status.rollout.sensors:
        return f"{name} in rollout", _round_score(status.rollout.score)
    return name, _round_score(status.live_score)


def _round_score(score: float | None) -> int | None:
    return None if score is None else min(100, max(0, round(score)))


@cache
def _get_release() -> str:
    return version("sheafmesh")
