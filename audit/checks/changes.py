"""An acknowledged pin, unpin or promotion holds through kills and rollouts."""

import math

import numpy as np

from audit.checks.answers import SIGNATURE_TOLERANCE
from audit.checks.availability import select_operations
from audit.checks.result import Result
from audit.history import History, Record
from audit.samples import QUERY_ROW_COUNT


def _list_changes(history: History, name: str, node_id: str | None = None) -> list[Record]:
    return [change for change in history.get_records("change", node_id) if change["name"] == name]


def check_pin(history: History) -> Result:
    """From a pin's acknowledgement to the first request to unpin, the answers are constant. Later, none is pinned."""
    result = Result()
    for pin in _list_changes(history, "pin"):
        node_id, unpins = pin["node"], _list_changes(history, "unpin", pin["node"])
        for change in (pin, *unpins):
            message = f"{history.format_location(change)}: {change['name']} got {change['status']} {change['reply']}"
            result.add_observation(change["status"] == 200, message)
        interval = (pin["end_time"], min((unpin["first_time"] for unpin in unpins), default=math.inf))
        expected_signatures: dict[str, list[float]] = {}
        for answer in select_operations(history.get_replies("predict", node_id), interval):
            if len(answer["rows"]) == QUERY_ROW_COUNT:
                signatures = answer["reply"]["signatures"]
                error = np.abs(
                    np.subtract(signatures, expected_signatures.setdefault(answer["task"], signatures))
                ).max()
                message = f"{history.format_location(answer)}: differs from the pinned model by {error:.4f}"
                result.add_observation(error <= SIGNATURE_TOLERANCE, message)
        for unpin in unpins:
            for status in select_operations(history.get_replies("status", node_id), (unpin["end_time"], math.inf)):
                message = f"{history.format_location(status)}: is pinned after an acknowledged unpin"
                result.add_observation(status["reply"].get("pinned_round") is None, message)
    return result


def check_promotion(history: History) -> Result:
    """A node that acknowledged a promotion and was killed has no rollout at the end."""
    result = Result()
    for promotion in _list_changes(history, "promotion"):
        rollout = history.get_replies("status", promotion["node"])[-1]["reply"].get("rollout")
        result.add_observation(
            promotion["status"] in (200, 409) and rollout is None,
            f"{history.format_location(promotion)}: got {promotion['status']}, and the last rollout is {rollout}",
        )
    return result
