"""Connects the manifest's distribution, the survey and the queries for histories to a node's transport."""

from collections.abc import Callable, Collection
from contextlib import suppress
from math import inf

from sheafmesh.config import InputError, NodeConfig, Peer
from sheafmesh.control.distribution import ManifestDistributor, get_notice_entries
from sheafmesh.control.fragments import compute_max_message_bytes
from sheafmesh.control.history_queries import HistoryQueries, HistoryRequest
from sheafmesh.control.manifest import LinkRemoval, SignedManifest, get_log_notice_key
from sheafmesh.control.notices import NoticeTable
from sheafmesh.control.port import Lane
from sheafmesh.control.summary import FleetSummary
from sheafmesh.control.survey import Survey, compute_interval_rounds
from sheafmesh.mesh.blobs import BlobStore
from sheafmesh.mesh.budget import BudgetWindow, Priority
from sheafmesh.mesh.clock import MeshClock
from sheafmesh.mesh.transport import Transport
from sheafmesh.mesh.wire import MAX_DATAGRAM_BYTES, PAYLOAD_OVERHEAD_BYTES, Frame, FrameType

# The most that manifests, surveys and histories take from training, whatever the peers send.
URGENT_BUDGET_FRACTION = 0.4
# A node that has just begun to send has no links, and its neighbours may be reloading the same manifest.
_SURVEY_DELAY_ROUNDS = 3.0
CONTROL_FRAME_TYPES = (FrameType.MANIFEST, FrameType.BLOB, FrameType.SURVEY, FrameType.HISTORY)


class ControlPlane:
    """Implements `ControlPort`. Its own methods take monotonic seconds, as `Node` does.

    `link_removals` and `replaced_digests` are those of the latest manifest, and name the notices.
    """

    def __init__(
        self,
        config: NodeConfig,
        transport: Transport,
        clock: MeshClock,
        store: BlobStore,
        summarize_node: Callable[[float], FleetSummary],
    ) -> None:
        self._transport = transport
        self._clock = clock
        self._round_seconds = config.fleet.round_seconds
        urgent_bytes = max(int(URGENT_BUDGET_FRACTION * config.fleet.budget_bytes), 2 * MAX_DATAGRAM_BYTES)
        self._urgent_window = BudgetWindow(urgent_bytes, self._round_seconds)
        self._now = -inf
        self._node_id, self.public_key = config.id, transport.link_table.public_key
        self._linked_manifest: SignedManifest | None = None
        self.link_removals: tuple[LinkRemoval, ...] = ()
        self.replaced_digests: tuple[str, ...] = ()
        self._notices = NoticeTable(config.id)
        self.distributor = ManifestDistributor(
            config.fleet.authority_key, self, store, config.fleet.file_budget_bytes or config.fleet.budget_bytes
        )
        max_message_bytes = compute_max_message_bytes(urgent_bytes)
        self._survey = Survey(
            config.id,
            self,
            lambda: summarize_node(self._now),
            lambda: clock.get_time(self._now),
            transport.silent_until / self._round_seconds,
            max_message_bytes,
            compute_interval_rounds(config.fleet.budget_bytes),
        )
        self.history = HistoryQueries(config.id, self, lambda: clock.get_time(self._now), max_message_bytes)

    def get_mesh_time(self, now: float) -> float:
        return self._clock.get_time(now)

    def get_timer(self) -> float:
        """Return when `handle_timer` next has work."""
        rounds = min(self.distributor.timer, self.distributor.transfer.timer, self._survey.timer, self.history.timer)
        return rounds * self._round_seconds + 1e-6  # The division in `_advance_time` may round down.

    def handle_timer(self, now: float) -> None:
        time = self._advance_time(now)
        if time >= self.distributor.timer:
            self.distributor.handle_timer(time)
        if time >= self._survey.timer:
            self._survey.handle_timer(time)
        if time >= self.history.timer:
            self.history.handle_timer(time)
        if time >= self.distributor.transfer.timer:
            self.distributor.transfer.handle_timer(time)

    def receive_frame(self, peer_id: str, frame: Frame, now: float) -> None:
        """Handle a frame of `CONTROL_FRAME_TYPES`, or raise `ValueError`."""
        handler = {
            FrameType.MANIFEST: self.distributor.receive_payload,
            FrameType.BLOB: self.distributor.transfer.receive_payload,
            FrameType.SURVEY: self._survey.receive_payload,
            FrameType.HISTORY: self.history.receive_payload,
        }[frame[0]]
        handler(peer_id, frame[1], time := self._advance_time(now))
        self._read_new_manifest()
        if frame[0] is FrameType.MANIFEST and self._notices.receive_entries(get_notice_entries(frame[1]), time):
            self._send_notices(set(self.get_live_peers()) - {peer_id})

    def get_hello_payloads(self) -> dict[FrameType, bytes]:
        """Return what each hello carries. The payloads are empty without a manifest."""
        return {FrameType.MANIFEST: self._encode_announcement()}

    def raise_notice(self, key: bytes, now: float) -> None:
        """Tell all nodes of a condition that the manifest names. Repeat the call while that lasts."""
        if self._notices.raise_notice(key, self._advance_time(now)):
            self._send_notices(self.get_live_peers())

    def count_notice_origins(self, key: bytes, now: float) -> int:
        """Return how many nodes raise a notice, up to `MAX_ORIGIN_COUNT`."""
        return self._notices.count_origins(key, self._advance_time(now))

    def add_manifest(self, manifest: SignedManifest, now: float) -> bool:
        """Adopt and announce `manifest` if it is the latest. Return whether it was."""
        is_latest = self.distributor.add_manifest(manifest, self._advance_time(now))
        self._read_new_manifest()
        return is_latest

    def has_live_peers(self, now: float) -> bool:
        return bool(self._transport.get_live_peers(now))

    def list_live_peer_ids(self, now: float) -> list[str]:
        return self._transport.get_live_peers(now)

    def list_reached_peers(self, now: float) -> list[Peer]:
        """Return the peers whose links are up at their configured addresses, and not at addresses that they follow."""
        links = (self._transport.link_table.links[peer_id] for peer_id in self._transport.get_live_peers(now))
        return [link.peer for link in links if link.path.address == link.path.configured_address]

    def validate_peer_addresses(self, peer_ids: Collection[str]) -> list[Peer]:
        """Probe the configured addresses of `peer_ids`. Return the peers that have not answered there yet."""
        links = filter(None, map(self._transport.link_table.links.get, peer_ids))
        peers = [link.peer for link in links if not link.path.is_configured_address_validated]
        self._transport.unvalidated_peer_ids = {peer.id for peer in peers}
        return peers

    def has_lagging_peers(self, now: float) -> bool:
        """Return whether a live peer has yet to confirm this node's manifest."""
        self._advance_time(now)
        return bool(self.distributor.list_lagging_peers())

    def request_summary(self, now: float) -> tuple[FleetSummary, float] | None:
        """Start or follow a survey. Return the latest summary and its age in rounds, if there is one."""
        time = self._advance_time(now)
        if now >= self._transport.silent_until + _SURVEY_DELAY_ROUNDS * self._round_seconds:
            self._survey.request_summary(time)
        return (result.summary, max(0.0, time - result.start_time)) if (result := self._survey.result) else None

    def request_history(self, node_id: str, since: int, until: int, now: float) -> HistoryRequest | None:
        """Return the result of `HistoryQueries.start_request`."""
        return self.history.start_request(node_id, since, until, self._advance_time(now))

    def get_live_peers(self) -> list[str]:
        return self._transport.get_live_peers(self._now)

    def send_payload(self, peer_id: str, frame_type: FrameType, payload: bytes, lane: Lane = Lane.URGENT) -> None:
        frame, expiry_time = (frame_type, payload), self._clock.get_time(self._now) + 1
        if lane is Lane.FILES:
            self._transport.send_file_frame(peer_id, frame, expiry_time, self._now)
        elif (byte_count := PAYLOAD_OVERHEAD_BYTES + len(payload)) <= self._urgent_window.get_free_bytes(
            Priority.CONTROL
        ):
            self._urgent_window.charge_bytes(byte_count)
            self._urgent_window.advance_time(self._now)
            self._transport.send_frame(peer_id, frame, Priority.CONTROL, expiry_time, self._now)

    def get_send_time(self, lane: Lane, payload_bytes: int) -> float:
        if lane is Lane.FILES:
            seconds = self._transport.file_outbox.get_send_time(Priority.BULK, payload_bytes, self._now)
        else:
            seconds = max(
                self._urgent_window.get_release_time(Priority.BULK, PAYLOAD_OVERHEAD_BYTES + payload_bytes),
                self._transport.outbox.get_send_time(Priority.CONTROL, payload_bytes, self._now),
            )
        return seconds / self._round_seconds

    def _encode_announcement(self) -> bytes:
        return self.distributor.encode_version() + self._notices.encode_entries(self._now / self._round_seconds)

    def _send_notices(self, peer_ids: Collection[str]) -> None:
        for peer_id in sorted(peer_ids):
            self.send_payload(peer_id, FrameType.MANIFEST, self._encode_announcement())

    def _read_new_manifest(self) -> None:
        """A peer that only the manifest links to this node refuses all but link requests until it has that."""
        if (manifest := self.distributor.manifest) is not None and manifest is not self._linked_manifest:
            self._linked_manifest = manifest
            with suppress(InputError):  # The node reports that it cannot apply the manifest.
                content = manifest.decode_content()
                self._transport.discovery.relinked_ids = content.list_relinked_ids(self._node_id)
                self.link_removals, self.replaced_digests = content.link_removals, tuple(content.index_replaced_logs())
                log_keys = map(get_log_notice_key, self.replaced_digests)
                self._notices.set_keys([*(removal.key for removal in self.link_removals), *log_keys])

    def _advance_time(self, now: float) -> float:
        self._now = now
        self._urgent_window.advance_time(now)
        return now / self._round_seconds
