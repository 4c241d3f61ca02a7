"""What the control plane needs from a node's transport. Times are monotonic, in rounds."""

from enum import Enum, auto
from typing import Protocol

from sheafmesh.mesh.wire import FrameType


class Lane(Enum):
    """URGENT precedes the traffic of training. FILES has `file_budget_bytes`, or else what training leaves."""

    URGENT = auto()
    FILES = auto()


class ControlPort(Protocol):
    """Delivery is unreliable and unordered, and a payload arrives at most once."""

    def get_live_peers(self) -> list[str]:
        """Return the ids of the peers whose links are up."""

    def send_payload(self, peer_id: str, frame_type: FrameType, payload: bytes, lane: Lane = Lane.URGENT) -> None:
        """Queue a payload."""

    def get_send_time(self, lane: Lane, payload_bytes: int) -> float:
        """Return when the budget and the uplink let a further payload leave."""
