import select
import socket
from contextlib import closing

import pytest

from sheafmesh.runtime.daemon.udp import DatagramSocket


@pytest.mark.parametrize("wildcard", ["0.0.0.0", "[::]"])
@pytest.mark.parametrize(("timeout_seconds", "expected_host"), [(3600, "127.0.0.9"), (0, "127.0.0.1")])
def test_reply_leaves_from_the_address_that_the_peer_used_until_the_timeout(wildcard, timeout_seconds, expected_host):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("0.0.0.0", 0))
        port = probe.getsockname()[1]
    node = DatagramSocket(f"{wildcard}:{port}", timeout_seconds)
    with closing(node), socket.socket(type=socket.SOCK_DGRAM) as peer:
        peer.settimeout(30)
        peer.bind(("127.0.0.1", 0))
        peer.sendto(b"request", ("127.0.0.9", port))
        select.select([node], [], [], 30)
        [(_, peer_address)] = node.read_datagrams()
        node.send_datagram(b"reply", peer_address)
        assert peer.recvfrom(100) == (b"reply", (expected_host, port))
