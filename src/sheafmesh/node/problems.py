"""What the body of one node's `GET /v1/status` shows to be wrong with it."""

from collections.abc import Iterator, Mapping
from typing import Any

from sheafmesh.node.lateness import MAX_LATE_FRACTION

# From the most severe to the least. Only a poll of several nodes finds "down" and "no answer".
PROBLEMS = (
    *("quarantined", "down", "not ready", "cut off", "manifest rejected", "late"),
    *("suspect", "behind", "sensor fault", "antenna moved?", "scoring badly", "shifted", "better alone", "no answer"),
)
MAX_SCORE_DEFICIT_POINTS = 20.0
# A lower score gets a reason. Below the second limit, that is the number of labels.
MAX_EXPLAINED_SCORE = 80.0
MIN_SUFFICIENT_SAMPLE_COUNT = 100
_SCORE_PROBLEMS = ("sensor fault", "scoring badly")  # With these, any score gets one.

Status = Mapping[str, Any]


def find_own_problems(status: Status) -> Iterator[tuple[str, str]]:
    """Yield members of `PROBLEMS` with their details. An earlier release's status lacks some fields."""
    faults = status.get("faults", {}).items()
    if quarantines := [f"{sensor}: {item['quarantine']}" for sensor, item in faults if item["quarantine"]]:
        yield "quarantined", ", ".join(quarantines)
    if not status["is_ready"]:
        yield "not ready", "catching up" if status.get("is_catching_up") else "no model yet"
    elif status.get("unavailable_tasks"):
        yield "not ready", "a task has no model"
    if (manifest := status.get("manifest")) and manifest["state"] == "rejected":
        yield "manifest rejected", manifest["detail"]
    if (late_fraction := status.get("late_round_fraction", 0)) > MAX_LATE_FRACTION:
        yield "late", f"in {late_fraction:.0%} of its recent rounds"
    if sensors := [sensor for sensor, item in faults if item["is_disputed"]]:
        yield "suspect", f"no other holder computes its {'+'.join(sensors)} weights"
    if sensors := [sensor for sensor, item in faults if item.get("unapplied_order_round")]:
        yield "suspect", f"its {'+'.join(sensors)} log has not applied the ordered revert"
    rollout_sensors = (status.get("rollout") or {}).get("sensors", ())  # Their replaced encoders serve by design.
    if sensors := [
        sensor
        for sensor, encoder in status["encoders"].items()
        if (encoder.get("is_behind") if sensor in rollout_sensors else not encoder["is_in_sync"])
    ]:
        yield "behind", "+".join(sensors)
    if sensor_faults := status.get("sensor_faults"):
        yield "sensor fault", "; ".join(_describe_sensor_fault(*item) for item in sensor_faults.items())
    if move := (status.get("site") or {}).get("suspected_move"):
        yield "antenna moved?", f"labels are {move['shift']:+} beams off; if so, run `sheafmesh site antenna-moved`"
    if (drop := status.get("live_score_drop") or 0) > MAX_SCORE_DEFICIT_POINTS:
        yield "scoring badly", f"its live score dropped by {drop:.0f} points"
    if status.get("has_input_shift"):
        yield "shifted", "its newest readings are unlike those that it has learned"
    is_baseline_frozen = status.get("results", {}).get("baseline") == "pretrained"  # Alone, it would fine-tune too.
    if (gain := status.get("mesh_gain")) and gain["points"] < -gain["margin"] and not is_baseline_frozen:
        yield "better alone", f"by {-gain['points']:.0f} points"


def list_node_problems(status: Status) -> dict[str, str]:
    """Return what a node can see in itself, by severity. It is cut off if it has links, of which none is up."""
    is_cut_off = bool(status["links"]) and not any(link["is_up"] for link in status["links"])
    return sort_problems(dict([*find_own_problems(status), *[("cut off", "alone")] * is_cut_off]))


def explain_low_score(status: Status) -> str | None:
    """Return the likely cause of a node's low score, or None if it has none. A problem precedes a lack of data."""
    problems, estimate = dict(find_own_problems(status)), get_score_and_margin(status)
    is_low = estimate is not None and estimate[0] < MAX_EXPLAINED_SCORE
    if not is_low and problems.keys().isdisjoint(_SCORE_PROBLEMS):
        return None
    for name in ("sensor fault", "antenna moved?", "shifted"):
        if name in problems:
            return problems[name]
    if "scoring badly" in problems:
        return "its new labels contradict the earlier ones; check its antenna and the source of its labels"
    if "better alone" in problems:
        return f"a model trained alone is better {problems['better alone']}"
    if "behind" in problems:
        return f"its {problems['behind']} encoder lacks the fleet's latest updates"
    gain = status.get("mesh_gain")
    is_gain_significant = gain is not None and gain["points"] > gain["margin"]
    suffix = f"; the mesh adds {gain['points']:.0f} points" if gain and is_gain_significant else ""
    if status["sample_count"] < MIN_SUFFICIENT_SAMPLE_COUNT:
        return f"it has only {status['sample_count']} labels{suffix}"
    if estimate is None or sum(estimate) >= MAX_EXPLAINED_SCORE:  # Within its margin, the score may not be low.
        return None
    return f"{'+'.join(status['sensors'])} may not explain its {status['sample_count']:,} labels{suffix}"


def _describe_sensor_fault(sensor: str, fault: Mapping[str, Any]) -> str:
    if fault["kind"] == "silent":
        return f"{sensor} has had no reading for {fault['row_count']:,} labels"
    return f"{sensor} is stuck: one reading for {fault['row_count']:,} changing labels"


def sort_problems(problems: Mapping[str, str]) -> dict[str, str]:
    """Return `problems` in the order of `PROBLEMS`."""
    return {name: problems[name] for name in PROBLEMS if name in problems}


def get_score_and_margin(status: Status) -> tuple[float, float] | None:
    """Return the live score, or the held-out score of a node without recent labels."""
    name = "held_out_score" if status.get("live_score") is None else "live_score"
    return None if status[name] is None else (status[name], status.get(f"{name}_margin") or 0.0)
