"""A running node's side of `sheafmesh models revert`. Everything here runs on the node's event loop."""

from typing import Annotated

from msgspec import Meta

from sheafmesh.config import InputError, Section
from sheafmesh.node.core import Node
from sheafmesh.sync.log.engine import LogEngine
from sheafmesh.sync.log.entry import Count, EntryId
from sheafmesh.sync.log.messages import RevertOrder


class RevertRequest(Section, frozen=True, kw_only=True):
    """The body of `POST /v1/models/revert`. `signature` covers `encode_revert_claim`."""

    sensor: str
    order_round: Count
    entry_id: EntryId
    signature: Annotated[str, Meta(pattern=r"^[0-9a-f]{128}\Z")]


def list_restore_points(node: Node) -> dict[str, object]:
    """Return the body of `GET /v1/models/restore-points`."""
    return {"encoders": _get_log_engine(node).describe_restore_points()}


def add_revert_order(node: Node, request: RevertRequest) -> None:
    """Let `node` spread the order, or raise `InputError` with nothing changed."""
    engine = _get_log_engine(node)
    logs = engine.describe_restore_points()
    if request.sensor not in logs:
        raise InputError(f"sensor = {request.sensor!r:.100}: the node holds only the encoders {sorted(logs)}")
    log = logs[request.sensor]
    if (point := next((point for point in log.points if point.entry_id == request.entry_id), None)) is None:
        raise InputError(f"entry_id = {list(request.entry_id)}: the node has no such restore point")
    order = RevertOrder(
        log.log_id, request.order_round, request.entry_id, bytes.fromhex(request.signature), point.round
    )
    try:
        engine.add_revert_order(order)
    except ValueError as error:
        raise InputError(str(error)) from error


def _get_log_engine(node: Node) -> LogEngine:
    if node.log_engine is None:
        raise InputError('the node has no restore points, since its settings.encoder.sync is not "log"')
    return node.log_engine
