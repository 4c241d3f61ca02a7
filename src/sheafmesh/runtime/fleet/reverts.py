"""The operator's side of `sheafmesh models revert`: choose a restore point, sign the order, and await its effect."""

import time
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from sheafmesh.config import InputError
from sheafmesh.mesh.identity import Authority, encode_revert_claim
from sheafmesh.runtime.client import NodeClient

_POLL_INTERVAL_SECONDS = 0.25

JsonObject = Mapping[str, Any]


class SentOrder(NamedTuple):
    """An order's round, and the entry index of its restore point."""

    round: int
    point_index: int


class RevertFailures(NamedTuple):
    """The sensors whose order is not applied yet, and those for which another order has restored a later point."""

    pending: list[str]
    superseded: list[str]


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


def send_revert_order(client: NodeClient, authority: Authority, sensor: str, point: JsonObject) -> SentOrder:
    """Sign an order to restore `point`, and hand it to the node."""
    log = client.list_restore_points()[sensor]
    order_round = int(log["next_order_round"])
    signature = authority.sign_revert(encode_revert_claim(log["log_id"], order_round, point["entry_id"]))
    client.add_revert_order(sensor, order_round, point["entry_id"], signature)
    return SentOrder(order_round, point["entry_id"][2])


def wait_until_reverted(client: NodeClient, orders: Mapping[str, SentOrder], timeout_seconds: float) -> RevertFailures:
    """Wait until the node's weights follow each sensor's order, or another of that round or a later one."""
    deadline, failures = time.monotonic() + timeout_seconds, RevertFailures(list(orders), [])
    while True:
        logs = client.list_restore_points()
        for sensor in [name for name in failures.pending if logs[name]["applied_order_round"] >= orders[name].round]:
            failures.pending.remove(sensor)
            if logs[sensor]["restored_index"] > orders[sensor].point_index:
                failures.superseded.append(sensor)
        if not failures.pending or time.monotonic() >= deadline:
            return failures
        time.sleep(_POLL_INTERVAL_SECONDS)
