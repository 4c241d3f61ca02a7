"""Keeps the links that a manifest has removed, while a link that replaces them has never been up anywhere."""

import logging

from sheafmesh.config import Peer
from sheafmesh.control.plane import ControlPlane
from sheafmesh.runtime.daemon.published_files import PublishedFiles

logger = logging.getLogger(__name__)


class FallbackLinks:
    """A required link that has been up is recorded, so that its later outage restores no removed link."""

    def __init__(self, node_id: str, control: ControlPlane, files: PublishedFiles) -> None:
        self._node_id, self._control, self._files = node_id, control, files
        self._confirmed_links = files.read_confirmed_links()

    def check_required_links(self, is_overdue: bool, now: float) -> None:
        """Record the node's required links that are up. If they are `is_overdue`, raise the notices of the others."""
        confirmed, live_ids = set(), self._control.list_live_peer_ids(now)
        for removal in self._control.link_removals:
            for peer_id in removal.list_required_ids(self._node_id):
                if (name := f"{removal.key.hex()}:{peer_id}") in self._confirmed_links or peer_id in live_ids:
                    confirmed.add(name)
                elif is_overdue:
                    self._control.raise_notice(removal.key, now)
        if confirmed - self._confirmed_links:
            self._confirmed_links = confirmed
            try:
                self._files.write_confirmed_links(confirmed)
            except OSError as error:
                logger.warning("the links that have been up are checked again after the next start: %s", error)

    def list_peers(self, now: float) -> tuple[Peer, ...]:
        """Return the removed peers that the node must keep."""
        addresses: dict[str, str] = {}
        for removal in self._control.link_removals:
            if self._control.count_notice_origins(removal.key, now):
                addresses |= removal.peers.get(self._node_id, {})
        return tuple(Peer(id=peer_id, address=address) for peer_id, address in addresses.items())
