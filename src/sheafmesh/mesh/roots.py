"""Tells a node with candidates whether its links lead to the rest of the mesh, or only to other such nodes.

A node's *root* is the lowest number within `MAX_HOPS`. A stationary node has the number 0, and a mobile one a
hash of its id. So a candidate that announces a lower root reaches a part of the mesh that this node does not. A node
that has neither candidates nor `is_mobile` announces nothing to its peers. They count it as 1, since it may travel too.
"""

import struct
from typing import NamedTuple

from sheafmesh.config import NodeConfig
from sheafmesh.mesh import wire
from sheafmesh.mesh.links import Link, LinkRole, LinkTable
from sheafmesh.mesh.refusals import RefusalError

# An unreachable root gains a hop in every round, so this is also the number of rounds for which it can outlast a link.
MAX_HOPS = 6
_MESSAGE = struct.Struct("!IB")
ROOT_FRAME_BYTES = wire.FRAME_HEADER_BYTES + _MESSAGE.size


class Root(NamedTuple):
    """A number, and the distance of the nearest node that has it."""

    number: int
    hops: int


class RootTable:
    """The roots that the other ends of the links have announced."""

    def __init__(self, config: NodeConfig, link_table: LinkTable) -> None:
        is_mobile = bool(config.candidates) if config.is_mobile is None else config.is_mobile
        self._own_root = Root(int.from_bytes(wire.compute_sender_tag(config.id)) if is_mobile else 0, 0)
        self._is_mobility_known = is_mobile or config.is_mobile is not None
        self._table = link_table
        self._roots: dict[str, Root] = {}

    def compute_root(self, now: float) -> Root:
        """Return this node's root."""
        roots = [
            self._roots.get(peer_id, Root(1, 1) if link.role is LinkRole.PEER else self._own_root)
            for peer_id, link in self._table.links.items()
            if self._table.is_up(link, now)
        ]
        return min([self._own_root, *roots])

    def has_lower_root(self, peer_id: str, now: float) -> bool:
        """Return whether `peer_id` has announced a lower root than any active link, also one that is still opening."""
        active_roots = [self._roots.get(active_id, self._own_root) for active_id in self._table.links]
        return self._roots.get(peer_id, self._own_root).number < min([self.compute_root(now), *active_roots]).number

    def is_announced(self, link: Link) -> bool:
        """Return whether the hellos on `link` carry the root."""
        return link.role is not LinkRole.PEER or self._is_mobility_known

    def encode_payload(self, now: float) -> bytes:
        """Return the payload of a ROOT frame."""
        return _MESSAGE.pack(*self.compute_root(now))

    def receive_payload(self, peer_id: str, payload: bytes) -> None:
        """Record the root of `peer_id`, or raise `RefusalError`."""
        if len(payload) != _MESSAGE.size:
            raise RefusalError("malformed", f"a root has {len(payload)} bytes, expected {_MESSAGE.size}")
        number, hops = _MESSAGE.unpack(payload)
        self._roots[peer_id] = Root(number, hops + 1) if hops < MAX_HOPS else self._own_root
