"""A node's end of the sheaf: its links, and one stalk for each of the fleet's tasks.

A round is `start_round`, the `HeadCoupler` methods (called by the trainer), `build_messages` and `encode_state`, all on
the worker thread.
"""

import hashlib
import zlib
from collections.abc import Callable, Hashable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from sheafmesh.config import NodeConfig
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES, SHEAF_ROUND_BYTES
from sheafmesh.model.heads import HeadFit
from sheafmesh.sheaf.fragments import FRAGMENT_OVERHEAD_BYTES, FragmentLink
from sheafmesh.sheaf.messages import (
    Projection,
    decode_message,
    decode_stored_projections,
    encode_message,
    encode_projection,
    is_encodable,
)
from sheafmesh.sheaf.parameters import PARAMETERS
from sheafmesh.sheaf.pull import Prior, pull_head
from sheafmesh.sheaf.stalks import Stalk, StalkContext
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.stalk import Matrix

MESSAGE_OVERHEAD_BYTES = PAYLOAD_OVERHEAD_BYTES + SHEAF_ROUND_BYTES
_COUNT_BYTES = 2  # What the number of its projections can add to an empty message.

StalkFactory = Callable[[StalkContext], Stalk]


class _State(Struct, kw_only=True):
    """`sections` is a message with the stalks' state.

    Only release 0.1.0 stored `links`. Their projections are in another space, but their effect is in the stored beam
    head. That head is therefore the prior for `migration_round_count` more rounds in which a message arrives.
    """

    sections: bytes = encode_message([])
    links: dict[str, dict[str, Any]] = {}
    migration_round_count: int = 0


def validate_message(payload: bytes) -> None:
    """Raise `ValueError` if `payload` is not a well-formed sheaf message with finite, bounded values."""
    decode_message(payload)


def derive_link_seed(link_secret: bytes) -> int:
    """Return a seed that both ends of a link share. It does not reveal the secret."""
    return int.from_bytes(hashlib.blake2b(link_secret, digest_size=8, person=b"sheaf").digest())


class Sheaf:
    """Implements `HeadCoupler`. `state` is the result of an earlier `encode_state`, or None.

    `private` is the model that was stored with it. Without `create_stalk`, nothing is sent or applied.
    `count_scenes` is each task's `StalkContext.count_scenes`. Without it, all rows count as distinct.
    """

    def __init__(
        self,
        config: NodeConfig,
        create_stalk: StalkFactory | None,
        state: bytes | None,
        seed: int,
        private: Mapping[str, FloatArray],
        count_scenes: Callable[[str, slice], float] | None = None,
    ) -> None:
        restored = msgspec.msgpack.decode(state, type=_State) if state and create_stalk else _State()
        stored, rng = decode_stored_projections(restored.sections), np.random.default_rng(seed)
        self._stalks: dict[str, Stalk] = {}
        self._create_stalk, self._contexts = create_stalk, list[StalkContext]()
        if create_stalk:
            tasks = get_tasks(config)
            for name in config.fleet.tasks:
                context = StalkContext(name, config.fleet.embedding_size, None, rng, _select_task(stored, name))
                context = context._replace(site_tag=zlib.crc32(config.id.encode()) % 2**16)
                if task := tasks.get(name):
                    peer_ids = config.shared_antenna_peer_ids if task.depends_on_antenna else ()
                    context = context._replace(label_stalk=task.create_label_stalk(), antenna_peer_ids=peer_ids)
                if count_scenes:
                    context = context._replace(count_scenes=partial(count_scenes, name))
                self._stalks[name] = create_stalk(context)
                self._contexts.append(context)
        self._max_stale_rounds = config.fleet.max_stale_rounds
        self._stored_beam_head = private.get("beam")
        self._migration_round_count = restored.migration_round_count
        if any(link.get("payload") for link in restored.links.values()):
            self._migration_round_count = PARAMETERS.migration_round_count
        self._round = 0
        self._log_nonces: Mapping[int, int] = {}
        self._fragment_links: dict[str, FragmentLink] = {}
        self.label_sections: dict[str, Matrix | None] = {}  # The latest results of `couple_labels`.
        self._sent_rounds: dict[str, dict[Hashable, int]] = {}  # By peer and `Projection.key`. None is any message.

    def remove_head_sections(self) -> None:
        """Call it before `start_round` if the encoders have moved to a distant branch."""
        if self._create_stalk:
            for context in self._contexts:
                state = _select_labels(self._stalks[context.task].get_state())
                self._stalks[context.task] = self._create_stalk(context._replace(state=state))

    def start_round(
        self,
        round_number: int,
        link_secrets: Mapping[str, bytes],
        received: Mapping[str, bytes],
        is_serving: bool = True,
        log_nonces: Mapping[int, int] | None = None,
    ) -> None:
        """Take the current links and their new, validated payloads.

        A node that is not serving only relays, because its heads may rest on encoders that are still catching up.
        A peer's head sections are ignored if it serves another log than one of `log_nonces`, by log id.
        """
        if not self._stalks:
            return
        links = self._fragment_links if round_number - self._round <= self._max_stale_rounds else {}
        self._fragment_links = {peer_id: links.get(peer_id) or FragmentLink() for peer_id in link_secrets}
        self._round, self._log_nonces = round_number, log_nonces or {}
        self._sent_rounds = {peer_id: self._sent_rounds.get(peer_id, {}) for peer_id in link_secrets}
        messages = {peer_id: decode_message(received[peer_id]) for peer_id in link_secrets if peer_id in received}
        for peer_id, (projections, fragment, peer_nonces) in messages.items():
            if fragment:
                with suppress(ValueError):  # `validate_message` cannot check a part of a projection.
                    payload = self._fragment_links[peer_id].add_fragment(fragment)
                    projections.extend(decode_message(payload).projections)
            if any(self._log_nonces.get(log_id, nonce) != nonce for log_id, nonce in peer_nonces.items()):
                projections[:] = _select_labels(projections)
        self._migration_round_count = max(self._migration_round_count - bool(messages), 0)
        seeds = {peer_id: derive_link_seed(secret) for peer_id, secret in link_secrets.items() if is_serving}
        for name, stalk in self._stalks.items():
            stalk.start_round(seeds, {peer: _select_task(item.projections, name) for peer, item in messages.items()})

    def couple_head(self, task: str, fit: HeadFit, labels: FloatArray) -> FloatArray:
        if task not in self._stalks or not np.isfinite(fit.head).all():
            return fit.head
        head, stored = self._stalks[task].couple_head(fit, labels), self._stored_beam_head
        if task == "beam" and self._migration_round_count and stored is not None and stored.shape == head.shape:
            prior = Prior(
                PARAMETERS.migration_strength * np.eye(head.shape[1]), lambda *_: stored.astype(np.float64), 1.0
            )
            head = pull_head(fit, prior, 0).head
        return head.astype(np.float32)

    def couple_labels(self, task: str, labels: FloatArray) -> Matrix | None:
        self.label_sections[task] = self._stalks[task].couple_labels(labels) if task in self._stalks else None
        return self.label_sections[task]

    def build_messages(self, budget_bytes: int) -> dict[str, bytes]:
        """Return payloads that fit in `budget_bytes`. Links, and a link's spaces, are served least recent first.

        A projection that exceeds the whole budget takes the link's turns until it has been sent in fragments.
        """
        messages: dict[str, bytes] = {}
        encodings = {}  # By identity, since links share projections. Each value keeps its projection alive.
        framing_bytes = len(encode_message([], log_nonces=self._log_nonces)) + _COUNT_BYTES
        max_bytes = min(budget_bytes - MESSAGE_OVERHEAD_BYTES, MAX_PAYLOAD_BYTES) - framing_bytes
        for peer_id, sent_rounds in sorted(self._sent_rounds.items(), key=lambda item: item[1].get(None, -1)):
            projections = [item for stalk in self._stalks.values() for item in stalk.get_projections(peer_id)]
            parts: dict[Hashable, bytes] = {}
            free_bytes, fragment = max_bytes, None
            for item in sorted(projections, key=lambda item: sent_rounds.get(item.key, -1)):
                if id(item) not in encodings:
                    encodings[id(item)] = (item, encode_projection(item) if is_encodable(item) else b"")
                if 0 < len(part := encodings[id(item)][1]) <= free_bytes:
                    parts[item.key], free_bytes = part, free_bytes - len(part)
                elif len(part) > max_bytes > FRAGMENT_OVERHEAD_BYTES and not parts:
                    if messages:
                        return messages  # A fragment needs the whole budget, so this link keeps its turn.
                    fragment = self._fragment_links[peer_id].take_fragment(part, max_bytes)
                    if not self._fragment_links[peer_id].is_sending:
                        sent_rounds[item.key] = self._round
                    break
            payload = encode_message(parts.values(), fragment, self._log_nonces)
            if (budget_bytes := budget_bytes - len(payload) - MESSAGE_OVERHEAD_BYTES) < 0:
                break
            messages[peer_id] = payload
            sent_rounds |= dict.fromkeys([None, *parts], self._round)
        return messages

    def get_link_weights(self) -> dict[str, float]:
        """Return each link's largest weight over the tasks in this round, from 0 to 1."""
        weights = [stalk.get_link_weights() for stalk in self._stalks.values()]
        return {peer_id: max(item.get(peer_id, 0.0) for item in weights) for peer_id in self._sent_rounds}

    def encode_state(self) -> bytes:
        """Serialise the sections."""
        sections = [item for stalk in self._stalks.values() for item in stalk.get_state() if is_encodable(item)]
        state = _State(
            sections=encode_message(map(encode_projection, sections)),
            migration_round_count=self._migration_round_count,
        )
        return msgspec.msgpack.encode(state)


def _select_labels(projections: Iterable[Projection]) -> list[Projection]:
    """Return the sections that do not depend on the encoders."""
    return [item for item in projections if item.space == "labels"]


def _select_task(projections: list[Projection], task: str) -> list[Projection]:
    return [item for item in projections if item.task == task]
