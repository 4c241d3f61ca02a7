import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.config import Peer
from sheafmesh.mesh import wire
from sheafmesh.mesh.identity import Authority, Identity
from sheafmesh.mesh.links import ReplayWindow
from sheafmesh.mesh.refusals import RefusalError
from tests.mesh.support import connect_tables, create_identity, create_table, seal_packet

FRAMES = [(wire.FrameType.SYNC, b"entry payload"), (wire.FrameType.SHEAF, b"projection")]
IPV6_MINIMUM_MTU_BYTES = 1280
QUICK = settings(derandomize=True, max_examples=200, deadline=None)


def create_pair():
    first, second = create_table("a", "b"), create_table("b", "a")
    connect_tables(first, second)
    return first, second


def get_refusal_reason(table, data):
    with pytest.raises(RefusalError) as refusal:
        table.open_datagram(data, 0.0)
    return refusal.value.reason


def test_frames_arrive_encrypted_and_once():
    first, second = create_pair()
    data = seal_packet(first, FRAMES, time=7.25)
    delivery = second.open_datagram(data, 0.0)
    assert (delivery.is_current, delivery.packet.frames, delivery.packet.time) == (True, FRAMES, 7.25)
    assert b"entry payload" not in data
    assert get_refusal_reason(second, data) == "duplicate"


def test_largest_payload_fits_one_datagram():
    first, _ = create_pair()
    assert (
        len(seal_packet(first, [(wire.FrameType.SHEAF, bytes(wire.SHEAF_ROUND_BYTES + wire.MAX_PAYLOAD_BYTES))]))
        <= wire.MAX_DATAGRAM_BYTES
        <= IPV6_MINIMUM_MTU_BYTES - wire.IPV6_UDP_HEADER_BYTES
    )


def test_every_truncation_and_bit_flip_is_refused_and_harms_nothing():
    first, second = create_pair()
    data = seal_packet(first, FRAMES)
    for length in range(len(data)):
        get_refusal_reason(second, data[:length])
    for bit in range(8 * len(data)):
        get_refusal_reason(second, (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))
    assert second.open_datagram(data, 0.0).packet.frames == FRAMES


@QUICK
@given(st.integers(0, 20), st.binary(max_size=1300))
def test_random_bytes_after_a_valid_prefix_are_refused(prefix_length, suffix):
    first, second = create_pair()
    get_refusal_reason(second, seal_packet(first, FRAMES)[:prefix_length] + suffix)
    assert second.is_up(second.links["a"], 0.0)


@pytest.mark.parametrize(
    ("sender_fields", "receiver_fields", "expected_reason"),
    [
        ({"authority": Authority(bytes(32))}, {}, "certificate"),
        ({"digest": b"digest-2"}, {}, "fleet_mismatch"),
        ({}, {"revoked_keys": (create_identity("a").public_key,)}, "revoked"),
    ],
)
def test_foreign_peer_is_refused(sender_fields, receiver_fields, expected_reason):
    sender, receiver = create_table("a", "b", **sender_fields), create_table("b", "a", **receiver_fields)
    assert get_refusal_reason(receiver, seal_packet(sender)) == expected_reason
    assert receiver.links["a"].keys is None


def test_other_protocol_version_and_unknown_peer_are_refused():
    first, second = create_pair()
    # The shortest datagram of version 1 is shorter than any of this version.
    with pytest.raises(RefusalError, match="peer 'a': protocol version is 1, expected 6") as refusal:
        second.open_datagram(b"\x01" + seal_packet(first, FRAMES)[1:44], 0.0)
    assert refusal.value.reason == "protocol_version"
    assert get_refusal_reason(second, seal_packet(create_table("c", "b"))) == "unknown_peer"


def test_datagram_reflected_to_its_sender_is_refused():
    first, _ = create_pair()
    data = seal_packet(first, FRAMES)
    assert get_refusal_reason(first, data[:2] + wire.compute_sender_tag("b") + data[6:]) == "authentication"


def test_datagram_for_an_earlier_boot_is_not_current():
    first, _ = create_pair()
    delayed = seal_packet(first, FRAMES)
    rebooted = create_table("b", "a", boot_number=2)
    connect_tables(first, rebooted, time=1.0)
    assert not rebooted.open_datagram(delayed, 0.0).is_current
    assert rebooted.open_datagram(seal_packet(first, FRAMES, time=1.0), 0.0).is_current


def test_datagram_from_an_earlier_boot_does_not_displace_the_link():
    first, second = create_pair()
    delayed = seal_packet(first, FRAMES)
    rebooted = create_table("a", "b", boot_number=2)
    connect_tables(rebooted, second, time=1.0)
    assert get_refusal_reason(second, delayed) == "old_incarnation"
    assert rebooted.open_datagram(seal_packet(second, FRAMES, time=1.0), 0.0).is_current


@QUICK
@given(st.lists(st.integers(0, 10_000) | st.integers(0, 30)))
def test_replay_window_admits_no_counter_twice_and_every_new_highest(counters):
    window, admitted = ReplayWindow(), []
    for counter in counters:
        is_highest = counter > max(admitted, default=-1)
        if window.admit_counter(counter):
            admitted.append(counter)
        else:
            assert not is_highest
    assert len(admitted) == len(set(admitted))


@pytest.mark.parametrize("peer_ids", [["a"], ["c", "c"]])
def test_invalid_peer_list_changes_nothing(peer_ids):
    first, _ = create_pair()
    with pytest.raises(ValueError, match=repr(peer_ids[0])):
        first.set_peers([Peer(id=peer_id, address="127.0.0.1:1") for peer_id in peer_ids])
    assert first.is_up(first.links["b"], 0.0)


def test_identity_file_round_trip():
    identity = create_identity("a")
    assert Identity.from_bytes(identity.to_bytes()) == identity
    with pytest.raises(ValueError, match="not a version 1"):
        Identity.from_bytes(identity.to_bytes()[1:])


def test_both_ends_of_a_simultaneously_opened_link_reply_once_after_it_is_established():
    tables = create_table("a", "b"), create_table("b", "a")
    established_replies = []
    for _ in range(5):
        datagrams = [seal_packet(table) for table in tables]
        for table, datagram in zip(tables, datagrams[::-1], strict=True):
            delivery = table.open_datagram(datagram, 0.0)
            if delivery.needs_reply and table.links[delivery.peer_id].is_established:
                established_replies.append(delivery.peer_id)
    assert sorted(established_replies) == ["a", "b"]


@pytest.mark.parametrize("unknown_type", [0, 15])
def test_unknown_frame_type_is_skipped(unknown_type):
    first, second = create_pair()
    data = seal_packet(first, [FRAMES[0], (unknown_type, b"from a later release"), FRAMES[1]])
    assert second.open_datagram(data, 0.0).packet.frames == FRAMES
