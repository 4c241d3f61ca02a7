"""A node's end of the sheaf: it pulls the heads toward the neighbours' projections and builds its own."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec
import numpy as np
from scipy.optimize import nnls

from sheafmesh.config import NodeConfig, Task
from sheafmesh.model.heads import HeadFit
from sheafmesh.model.state import ModelState
from sheafmesh.sheaf.maps import Matrix, derive_initial_map, update_map
from sheafmesh.sheaf.messages import Projection, decode_message, encode_message, is_encodable
from sheafmesh.storage.types import FloatArray

DATAGRAM_OVERHEAD_BYTES = 75
MAX_ROW_COUNT = 4
MAX_CODE_COUNT = 500
WEIGHT_SHRINKAGE_LABELS = 4.0


def validate_message(payload: bytes) -> None:
    """Raise `ValueError` if `payload` is not a well-formed sheaf message with finite, bounded values."""
    decode_message(payload)


@dataclass
class _Link:
    secret: bytes
    projections: dict[Task, Projection] = field(default_factory=dict)
    maps: dict[str, Matrix] = field(default_factory=dict)
    received_round: int = 0
    sent_round: int = -1
    weight: float = 0.0


class Sheaf:
    """Used only on the worker thread: `start_round`, `couple_heads` (by the trainer), then `build_messages`."""

    def __init__(self, config: NodeConfig, state: bytes | None) -> None:
        self._config = config
        self._mode = config.settings.sheaf.mode
        self._links: dict[str, _Link] = {}
        self._label_counts: dict[str, int] = {}
        self._round = 0

    def start_round(self, round_number: int, link_secrets: Mapping[str, bytes], received: Mapping[str, bytes]) -> None:
        """Keep exactly the links of `link_secrets`, and take their new payloads."""
        self._round = round_number
        self._links = {peer: self._links.get(peer) or _Link(secret) for peer, secret in link_secrets.items()}
        for peer_id, link in self._links.items():
            if peer_id in received:
                link.projections, link.received_round = decode_message(received[peer_id]), round_number
            elif round_number - link.received_round > self._config.fleet.max_stale_rounds:
                link.projections = {}

    def couple_heads(self, fits: Mapping[str, HeadFit]) -> Mapping[str, FloatArray]:
        """Return each task's head after the pull."""
        self._label_counts = {task: len(fit.features) for task, fit in fits.items()}
        if self._mode == "off":
            return {task: fit.head for task, fit in fits.items()}
        return {task: self._couple_head(task, fits[task]) for task in self._config.tasks if task in fits}

    def _couple_head(self, task: Task, fit: HeadFit) -> FloatArray:
        head = fit.head.astype(np.float64)
        links, pulls, columns = [], [], []
        for link in self._links.values():
            projection = link.projections.get(task)
            if projection is None or (projection.output_count, projection.values.shape[1]) != head.shape:
                continue
            values = projection.values
            current = link.maps.get(task, derive_initial_map(link.secret, task, len(values), len(head)))
            if len(current) != len(values):
                continue
            if self._mode == "procrustes":
                link.maps[task] = current = update_map(current, head, (values + current @ head) / 2)
            links.append(link)
            pulls.append(current.T @ (values - current @ head))
            columns.append(
                ((fit.features[-256:] @ values.T - fit.held_out_outputs[-256:] @ current.T) @ current).ravel()
            )
        if not links:
            return fit.head
        design = np.stack(columns, axis=1)
        shrinkage = np.sqrt(WEIGHT_SHRINKAGE_LABELS / len(fit.features)) * np.diag(np.linalg.norm(design, axis=0))
        errors = np.concatenate([(fit.targets - fit.held_out_outputs)[-256:].ravel(), np.zeros(len(links))])
        weights = np.minimum(nnls(np.concatenate([design, shrinkage]), errors)[0], 1.0)
        for link, weight in zip(links, weights, strict=True):
            link.weight = float(weight)
        return (head + np.tensordot(weights, np.stack(pulls), 1)).astype(np.float32)

    def build_messages(self, model: ModelState, budget_bytes: int) -> dict[str, bytes]:
        """Return payloads for as many links as fit in `budget_bytes`, least recently served first."""
        messages: dict[str, bytes] = {}
        if self._mode == "off":
            return messages
        for peer_id, link in sorted(self._links.items(), key=lambda item: (item[1].sent_round, item[0])):
            projections = []
            for task in self._config.tasks:
                head = model.private.get(task)
                if head is None or not self._label_counts.get(task):
                    continue
                row_count = min(len(head) // 8, MAX_ROW_COUNT, MAX_CODE_COUNT // head.shape[1])
                if row_count == 0:
                    continue
                values = derive_initial_map(link.secret, task, row_count, len(head)) @ head
                if is_encodable(values):
                    projections.append(Projection(task, len(head), self._label_counts[task], values))
            payload = encode_message(projections)
            if projections and len(payload) + DATAGRAM_OVERHEAD_BYTES <= budget_bytes:
                budget_bytes -= len(payload) + DATAGRAM_OVERHEAD_BYTES
                messages[peer_id], link.sent_round = payload, self._round
        return messages

    def encode_state(self) -> bytes:
        """Serialise the durable state."""
        return msgspec.msgpack.encode(self.get_link_weights())

    def get_link_weights(self) -> dict[str, float]:
        """Return each link's learned weight, from 0 to 1."""
        return {peer_id: link.weight for peer_id, link in self._links.items()}
