"""Frames cross a path that silently drops large datagrams."""

import random

import pytest

from sheafmesh.mesh import wire
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.mtu import MIN_DATAGRAM_BYTES, PathMtu
from sheafmesh.mesh.refusals import RefusalError
from tests.mesh.network import Network


class LinkedPair(Network):
    def __init__(self):
        super().__init__()
        self.start_node("a", ["b"])
        self.start_node("b", ["a"])
        self.run_rounds(4)
        self.generator, self.payloads, self.transport = random.Random(0), [], self.nodes["a"]._transport
        self.mtu = self.transport.link_table.links["b"].mtu
        self.nodes["b"]._frame_handlers[wire.FrameType.SNAPSHOT] = lambda _, payload, __: self.payloads.append(payload)

    def send_payloads(self, sizes=(wire.MAX_PAYLOAD_BYTES, 700, 400, 400)):
        """Run a round, and return whether each payload has arrived exactly once."""
        self.payloads.clear()
        for payload in (expected := [self.generator.randbytes(size) for size in sizes]):
            self.transport.send_frame("b", (wire.FrameType.SNAPSHOT, payload), Priority.UPDATE, self.now + 1, self.now)
        self.run_rounds(1)
        return sorted(self.payloads) == sorted(expected)


@pytest.mark.parametrize("max_datagram_bytes", [MIN_DATAGRAM_BYTES, 700, 1096, 1172])
def test_limit_follows_the_path_down_and_up(max_datagram_bytes):
    pair = LinkedPair()
    pair.max_datagram_bytes = max_datagram_bytes
    deliveries = [pair.send_payloads() for _ in range(40)]
    assert not deliveries[0]
    assert all(deliveries[4:])
    assert pair.mtu.max_datagram_bytes <= max_datagram_bytes

    pair.max_datagram_bytes = wire.MAX_DATAGRAM_BYTES

    assert all(pair.send_payloads() for _ in range(18))
    assert pair.mtu.max_datagram_bytes == wire.MAX_DATAGRAM_BYTES


def test_random_loss_rarely_lowers_the_limit():
    pair, limited_round_count = LinkedPair(), 0
    pair.draw_delays = lambda: [0.0] * (pair.generator.random() > 0.2)
    for _ in range(300):
        pair.send_payloads([wire.MAX_PAYLOAD_BYTES])
        limited_round_count += pair.mtu.max_datagram_bytes < wire.MAX_DATAGRAM_BYTES
    assert limited_round_count < 15


def test_smaller_probe_lets_the_largest_frame_take_two_fragments():
    sender = PathMtu(MIN_DATAGRAM_BYTES)
    probe_bytes = len(sender.take_probes()[-1][1]) + wire.ENVELOPE_BYTES + wire.FRAME_HEADER_BYTES
    sender.receive_report(PathMtu(largest_received_bytes=probe_bytes).take_report(), 0.0)
    assert len(sender.split_frame((wire.FrameType.SHEAF, bytes(wire.MAX_PAYLOAD_BYTES + wire.SHEAF_ROUND_BYTES)))) == 2


def test_interleaved_fragments_are_reassembled_in_any_order():
    generator, receiver = random.Random(0), PathMtu()
    frames = [(wire.FrameType.SYNC, generator.randbytes(size)) for size in range(500, 1130, 37)]
    fragments = [part for frame in frames for _, part in PathMtu(MIN_DATAGRAM_BYTES).split_frame(frame)]
    generator.shuffle(fragments)
    assert sorted(filter(None, map(receiver.receive_fragment, fragments))) == sorted(frames)


@pytest.mark.parametrize("fragment", [b"", bytes(4) + b"\1\2\2data", bytes(4) + b"\1\0\1data", bytes(7)])
def test_invalid_fragment_is_refused(fragment):
    with pytest.raises(RefusalError, match="fragment"):
        PathMtu().receive_fragment(fragment)
