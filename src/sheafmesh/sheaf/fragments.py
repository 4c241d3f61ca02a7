"""Sends a projection over several rounds, if it is larger than the sheaf's part of one round's budget."""

import zlib

from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.sheaf.messages import Fragment, encode_message

FRAGMENT_OVERHEAD_BYTES = 12


class FragmentLink:
    """One link's unfinished projection in each direction. A lost fragment loses its projection."""

    def __init__(self) -> None:
        self._outgoing = self._incoming = b""
        self._offset = 0

    @property
    def is_sending(self) -> bool:
        """Whether a projection has been sent in part."""
        return self._offset < len(self._outgoing)

    def take_fragment(self, encoded_projection: bytes, max_bytes: int) -> Fragment:
        """Return the next fragment of the unfinished projection, or else the first of `encoded_projection`."""
        if not self.is_sending:
            self._outgoing, self._offset = encoded_projection, 0
        offset, self._offset = self._offset, self._offset + max_bytes - FRAGMENT_OVERHEAD_BYTES
        return Fragment(zlib.crc32(self._outgoing), offset, self._outgoing[offset : self._offset])

    def add_fragment(self, fragment: Fragment) -> bytes:
        """Return a message with the projection that `fragment` completes, or with none."""
        self._incoming = (self._incoming[: fragment.offset] + fragment.data)[:MAX_PAYLOAD_BYTES]
        return encode_message([self._incoming] if zlib.crc32(self._incoming) == fragment.checksum else [])
