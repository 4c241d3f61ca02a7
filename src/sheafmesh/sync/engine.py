"""The interface between a node and its encoder agreement engine."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from enum import StrEnum
from typing import Protocol

from msgspec import Struct

from sheafmesh.config import NodeConfig
from sheafmesh.mesh.blobs import BlobStore
from sheafmesh.mesh.budget import Priority
from sheafmesh.model.state import EncoderLayout, EncoderUpdate, TrainingPlan
from sheafmesh.storage.types import FloatArray


class SyncPort(Protocol):
    """The node's services to an engine. Times are mesh times: fractional rounds since the fleet epoch."""

    def has_peers(self) -> bool:
        """Return whether any peer is configured, live or not."""

    def count_peers(self) -> int:
        """Return the number of configured peers, live or not."""

    def get_live_peers(self) -> list[str]:
        """Return the peers that were heard in the last few rounds and that know this incarnation."""

    def send_payload(self, peer_id: str, payload: bytes, priority: Priority, expiry_time: float) -> None:
        """Queue at most `MAX_PAYLOAD_BYTES` for one unreliable delivery; drop it if still queued at `expiry_time`."""

    def get_send_time(self, priority: Priority, payload_bytes: int, spare_bytes: int = 0) -> float:
        """Return when the budget and the uplink let a further payload leave. It is infinite if that is not known.

        A payload that has to wait reserves its bytes. `spare_bytes` must be free too, but are not reserved.
        """

    def get_free_bytes(self, priority: Priority) -> int:
        """Return how much of the budget `priority` can use now, after what is already queued ahead of it."""

    def set_projection_fraction(self, fraction: float) -> None:
        """Send only `fraction` of each round's projections, rounded up, and leave the others' bytes to the engine."""

    def admit_update(self, peer_id: str, stream: str, update_round: int) -> bool:
        """Return whether an update is fresh and above the stream's high-water mark, and if so record it as applied."""

    def count_event(self, name: str) -> None:
        """Increment a counter of the node's status."""


@dataclass(frozen=True)
class SyncContext:
    """An engine's constructor argument. `layouts` covers the fleet's sensors, `initial_weights` the node's.

    Both seeds change at each start. Peers can compute `random_seed`, but not `secret_seed`. `log_ids` names the
    version of each of the fleet's encoders on the wire.
    """

    config: NodeConfig
    layouts: Mapping[str, EncoderLayout]
    initial_weights: Mapping[str, FloatArray]
    records: Mapping[str, bytes]
    random_seed: int
    port: SyncPort
    secret_seed: int
    log_ids: Mapping[str, int] = field(default_factory=dict)
    snapshot_store: BlobStore | None = None  # Keeps a download's blocks across restarts.


class Fault(StrEnum):
    """The check that a node's own results have failed. docs/design/fault-detection.md describes each."""

    WRONG_WEIGHTS = "wrong_weights"
    WRONG_STEP = "wrong_step"
    WRONG_SUM = "wrong_sum"
    HARMFUL_UPDATE = "harmful_update"
    OUT_OF_RANGE = "out_of_range"
    OPPOSED_SUM = "opposed_sum"


class FaultStatus(Struct, frozen=True, kw_only=True):
    """What the checks of one log have found at a node, which may hold the sensor or only relay."""

    quarantine: Fault | None = None  # Why the node has stopped working on the log.
    refused_peers: tuple[str, ...] = ()  # The neighbours whose sums or surveys it has recently refused.
    is_disputed: bool = False  # It is one of the holders, which compute different weights of which none has a majority.
    unapplied_order_round: int | None = None  # Of an operator's revert that its branch should have applied by now.


class EncoderStatus(Struct, frozen=True, kw_only=True):
    """The agreement state of one encoder. The log fields are None under other engines."""

    is_in_sync: bool
    sequencer: str | None = None
    term: int | None = None
    entry_index: int | None = None  # Of the served entry.
    entry_hash: str | None = None
    trained_index: int | None = None  # Of the newest entry that a job has trained from. It is served later.
    trained_hash: str | None = None
    needs_snapshot: bool = False  # The node catches up from a snapshot, or serves one that the others do not yet.
    snapshot_fraction: float | None = None  # Of the blocks of a snapshot that the node is downloading.
    is_private: bool = False  # The node follows the log, but serves other weights. The node sets this field.
    depth: int | None = None
    holder_count: int | None = None  # The recent mean on the branch that the node follows.
    head_index: int | None = None  # Of a recent head, if the node has every entry from the trained one up to it.
    is_behind: bool = False  # The node follows a head for which it lacks entries.


class SyncEngine(Protocol):
    """A sans-I/O engine. Methods run on the event loop unless stated, also during training, and must not block.

    A round is `start_training`, then the returned function and the trainer on the worker thread, then
    `finish_training`, then a commit of `take_records`, after which the node serves that function's weights.
    """

    def __init__(self, context: SyncContext, time: float) -> None: ...

    @staticmethod
    def restore_weights(
        records: Mapping[str, bytes], layouts: Mapping[str, EncoderLayout], initial_weights: Mapping[str, FloatArray]
    ) -> dict[str, FloatArray]:
        """Return the weights that were served when `records` were committed."""

    @staticmethod
    def get_minimum_budget_bytes(layouts: Mapping[str, EncoderLayout]) -> int:
        """Return the bytes per round that a relay of every encoder needs."""

    def get_beacon(self, peer_id: str) -> bytes:
        """Return the state that accompanies each round's hello to a peer; it is empty or a valid payload."""

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        """Process a payload or a beacon. Raise `ValueError`, with no state changed, to refuse it."""

    def get_timer(self) -> float:
        """Return the mesh time of the next `handle_timer` call, or infinity."""

    def handle_timer(self, time: float) -> None:
        """Run what is due. Also called when the clock steps, which is backward only before the first exchange."""

    def get_training_time(self, round_number: int) -> float:
        """Return the mesh time, below `round_number + 0.9`, at which to start that round's training."""

    def start_training(self, time: float, is_resumed: bool = False) -> Callable[[], Mapping[str, FloatArray]]:
        """Return a function for the worker thread that gives the weights to serve after this round.

        A round that `is_resumed` is the engine's first input, and its weights equal the result of `restore_weights`.
        """

    def get_training_plan(self) -> TrainingPlan:
        """Return how to train in this round. Runs on the worker thread."""

    def finish_training(self, updates: Mapping[str, EncoderUpdate], time: float) -> None:
        """Take the round's local updates. A sensor without usable samples has none."""

    def take_records(self) -> dict[str, bytes | None]:
        """Return the changed durable records, from which `restore_weights` computes the served weights."""

    def confirm_records(self) -> None:
        """Note that all results of `take_records` are durable."""

    def get_status(self) -> dict[str, EncoderStatus]:
        """Return the state of each encoder that the node holds."""
