"""A projection that exceeds a round's budget reaches every neighbour in fragments."""

import zlib

import pytest

from sheafmesh.sheaf.coupling import MESSAGE_OVERHEAD_BYTES
from sheafmesh.sheaf.messages import Fragment, decode_message, encode_message
from tests.sheaf.support import SheafNode


@pytest.mark.parametrize("budget_bytes", [250, 500, 700])
@pytest.mark.usefixtures("single_site_quorum")
def test_each_neighbour_gets_a_section_within_the_budget_although_a_fragment_is_lost(budget_bytes):
    sender, receivers, pulled_ids = (
        SheafNode(embedding_size=48),
        {peer_id: SheafNode(12, embedding_size=48) for peer_id in "abc"},
        set(),
    )
    for round_number in range(50):
        messages = sender.run_round(round_number, receivers, budget_bytes=budget_bytes)
        assert sum(len(payload) + MESSAGE_OVERHEAD_BYTES for payload in messages.values()) <= budget_bytes
        for peer_id, receiver in receivers.items():
            is_delivered = peer_id in messages and round_number != 4
            receiver.run_round(round_number, ["sender"], {"sender": messages[peer_id]} if is_delivered else {})
            if receiver.sheaf.get_link_weights()["sender"] > 0:
                pulled_ids.add(peer_id)
    assert pulled_ids == set(receivers)


def test_fragments_of_an_invalid_projection_are_dropped():
    node, fragment = SheafNode(12), Fragment(zlib.crc32(b"\x95\x01"), 0, b"\x95\x01")
    node.run_round(0, ["sender"], {"sender": encode_message([], fragment=fragment)})
    assert node.sheaf.get_link_weights() == {"sender": 0}


@pytest.mark.parametrize("budget_bytes", [560, 630, 700])
@pytest.mark.usefixtures("single_site_quorum")
def test_eight_neighbours_get_equally_many_fragments(budget_bytes):
    sender, counts = SheafNode(embedding_size=48), dict.fromkeys("abcdefgh", 0)
    for round_number in range(64):
        for peer_id, payload in sender.run_round(round_number, counts, budget_bytes=budget_bytes).items():
            counts[peer_id] += decode_message(payload).fragment is not None
    assert min(counts.values()) >= max(4, max(counts.values()) - 2)
