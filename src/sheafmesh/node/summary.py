"""A node's own part of the fleet's summary."""

from collections.abc import Iterator
from functools import cache
from importlib.metadata import version

from sheafmesh.config import NodeConfig
from sheafmesh.control.summary import MAX_LISTED_COUNT, SCORE_BIN_COUNT, FleetSummary, RankedNode, name_encoder
from sheafmesh.node.lateness import MAX_LATE_FRACTION
from sheafmesh.node.status import NodeStatus

# What a node can tell of itself, from the most severe to the least.
OWN_PROBLEMS = (
    "quarantined",
    "not ready",
    "manifest rejected",
    "cut off",
    "late",
    "behind",
    "scoring badly",
    "better alone",
)
MAX_SCORE_DEFICIT_POINTS = 20.0
_MAX_DETAIL_LENGTH = 100


def find_own_problems(status: NodeStatus) -> Iterator[tuple[str, str]]:
    """Yield members of `OWN_PROBLEMS`, in that order, with their details."""
    if faults := [f"{sensor}: {item.quarantine}" for sensor, item in status.faults.items() if item.quarantine]:
        yield "quarantined", ", ".join(faults)
    if not status.is_ready:
        yield "not ready", "catching up" if status.is_catching_up else "no model yet"
    elif status.unavailable_tasks:
        yield "not ready", "a task has no model"
    if status.manifest.state == "rejected":
        yield "manifest rejected", status.manifest.detail or ""
    if status.links and not any(link.is_up for link in status.links):
        yield "cut off", "alone"
    if status.late_round_fraction > MAX_LATE_FRACTION:
        yield "late", f"in {status.late_round_fraction:.0%} of its recent rounds"
    if sensors := [sensor for sensor, encoder in status.encoders.items() if not encoder.is_in_sync]:
        yield "behind", "+".join(sensors)
    if (drop := status.live_score_drop or 0) > MAX_SCORE_DEFICIT_POINTS:
        yield "scoring badly", f"its live score dropped by {drop:.0f} points"
    if (gain := status.mesh_gain) and gain.points < -gain.margin:
        yield "better alone", f"by {-gain.points:.0f} points"


def summarize_status(status: NodeStatus, config: NodeConfig) -> FleetSummary:
    """Return the summary of one node. A healthy one without a live score is not listed among the worst."""
    problems = dict(find_own_problems(status))
    score = None if status.live_score is None else min(100, max(0, round(status.live_score)))
    encoders = [_name_served_encoder(status, sensor) for sensor in status.sensors if status.is_ready]
    worst_nodes = [] if score is None else [RankedNode(len(OWN_PROBLEMS), score, status.id, "")]
    if problem := next(iter(problems), None):
        description = f"{problem}: {problems[problem]:.{_MAX_DETAIL_LENGTH}}"
        worst_nodes = [RankedNode(OWN_PROBLEMS.index(problem), score, status.id, description)]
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
