"""The operator's side of `sheafmesh models revert`: choose a restore point, sign the order, and await its effect."""

import time
from collections.abc import Mapping, Sequence
from typing import Any

from sheafmesh.config import InputError
from sheafmesh.mesh.identity import Authority, encode_revert_claim
from sheafmesh.runtime.client import NodeClient

_POLL_INTERVAL_SECONDS = 0.25

JsonObject = Mapping[str, Any]


def choose_restore_points(logs: JsonObject, sensors: Sequence[str], max_round: int) -> dict[str, JsonObject]:
    """Return the latest restore point up to `max_round` for each of `sensors`, or for all of the node's `logs`."""
    if unknown_sensors := sorted(set(sensors) - logs.keys()):
        raise InputError(f"--sensor {unknown_sensors[0]}: the node holds only the encoders {', '.join(logs)}")
    chosen = {}
    for sensor in sensors or logs:
        points = logs[sensor]["points"]
        if not (earlier_points := [point for point in points if point["round"] <= max_round]):
            detail = f"its oldest is of round {points[0]['round']}" if points else "it has none yet"
            raise InputError(f"--round {max_round}: the {sensor} encoder has no restore point that old; {detail}")
        chosen[sensor] = earlier_points[-1]
    return chosen


def send_revert_order(client: NodeClient, authority: Authority, sensor: str, point: JsonObject) -> int:
    """Sign an order to restore `point`, hand it to the node, and return the order's round."""
    log = client.list_restore_points()[sensor]
    order_round = int(log["next_order_round"])
    signature = authority.sign_revert(encode_revert_claim(log["log_id"], order_round, point["entry_id"]))
    client.add_revert_order(sensor, order_round, point["entry_id"], signature)
    return order_round


def wait_until_reverted(client: NodeClient, order_rounds: Mapping[str, int], timeout_seconds: float) -> list[str]:
    """Wait until the node's weights follow each sensor's order, and return the sensors for which they do not."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        logs = client.list_restore_points()
        pending = [sensor for sensor, number in order_rounds.items() if logs[sensor]["applied_order_round"] < number]
        if not pending or time.monotonic() >= deadline:
            return pending
        time.sleep(_POLL_INTERVAL_SECONDS)
