"""A node's own part of the fleet's summary."""

from functools import cache
from importlib.metadata import version

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.control.summary import MAX_LISTED_COUNT, SCORE_BIN_COUNT, FleetSummary, RankedNode, name_encoder
from sheafmesh.node.problems import PROBLEMS, find_own_problems, get_score_and_margin, sort_problems
from sheafmesh.node.status import NodeStatus

_MAX_DETAIL_LENGTH = 100


def summarize_status(status: NodeStatus, config: NodeConfig) -> FleetSummary:
    """Return the summary of one node. A healthy one without a score is not listed among the worst."""
    body = msgspec.to_builtins(status)
    is_cut_off = bool(status.links) and not any(link.is_up for link in status.links)
    problems = sort_problems(dict([*find_own_problems(body), *[("cut off", "alone")] * is_cut_off]))
    any_score = round(estimate[0]) if (estimate := get_score_and_margin(body)) else None
    score = None if status.live_score is None else min(100, max(0, round(status.live_score)))
    encoders = [_name_served_encoder(status, sensor) for sensor in status.sensors if status.is_ready]
    worst_nodes = [] if any_score is None else [RankedNode(len(PROBLEMS), any_score, status.id, "")]
    if problem := next(iter(problems), None):
        description = f"{problem}: {problems[problem]:.{_MAX_DETAIL_LENGTH}}"
        worst_nodes = [RankedNode(PROBLEMS.index(problem), any_score, status.id, description)]
    configured_ids = {peer.id for peer in config.peers}
    down_ids = sorted(link.peer_id for link in status.links if link.peer_id in configured_ids and not link.is_up)
    return FleetSummary(
        node_count=1,
        problems=dict.fromkeys(problems or ["healthy"], 1),
        releases={_get_release(): 1},
        manifest_versions={str(status.manifest.applied_version): 1},
        encoders=dict.fromkeys(encoders, 1),
        scored_encoders={} if score is None else dict.fromkeys(encoders, 1),
        encoder_points={} if score is None else dict.fromkeys(encoders, score),
        score_bins={} if score is None else {str(min(score * SCORE_BIN_COUNT // 100, SCORE_BIN_COUNT - 1)): 1},
        worst_nodes=tuple(worst_nodes),
        quarantined_ids=(status.id,) if "quarantined" in problems else (),
        unreachable_ids=tuple(down_ids[:MAX_LISTED_COUNT]),
    )


def _name_served_encoder(status: NodeStatus, sensor: str) -> str:
    """In a rollout or under a pin, the node's definition is not what it serves."""
    if status.pinned_round is not None:
        return f"{sensor} pinned"
    suffix = " in rollout" if status.rollout and sensor in status.rollout.sensors else ""
    return name_encoder(sensor, status.encoder_digests[sensor]) + suffix


@cache
def _get_release() -> str:
    return version("sheafmesh")
