from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.mesh import wire
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.outbox import Item, Outbox

BUDGET_BYTES = 6000
ROUND_SECONDS = 10.0


def seal_frames(peer_id, frames, has_introduction):
    return bytes(wire.ENVELOPE_BYTES + Item(peer_id, frames, 0, has_introduction).byte_count), peer_id


def enqueue_frame(outbox, peer_id, byte_count, priority, expiry=1e9):
    outbox.enqueue_item(Item(peer_id, [(wire.FrameType.SYNC, bytes(byte_count))], expiry), priority)


@settings(derandomize=True, max_examples=150, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.floats(0, 2),
            st.sampled_from([0, 0, 0, 3.0, 11.0]),
            st.lists(st.tuples(st.sampled_from("ab"), st.integers(1, 1130), st.sampled_from(Priority)), max_size=8),
        ),
        min_size=10,
        max_size=40,
    )
)
def test_no_interval_of_one_round_exceeds_the_budget_however_late_the_sends_are(steps):
    outbox, now, sends = Outbox(BUDGET_BYTES, ROUND_SECONDS, 1e6), 0.0, []
    for idle_seconds, send_delay_seconds, items in steps:
        now += idle_seconds
        for item in items:
            enqueue_frame(outbox, *item)
        datagrams = outbox.take_datagrams(now, seal_frames)
        now += send_delay_seconds
        assert all(len(data) <= wire.MAX_DATAGRAM_BYTES for data, _ in datagrams)
        sends += [(now, len(data) + wire.IP_UDP_HEADER_BYTES) for data, _ in datagrams]
    for start, _ in sends:
        assert sum(size for time, size in sends if start <= time < start + ROUND_SECONDS) <= BUDGET_BYTES


def test_urgent_frames_go_first_and_frames_for_one_peer_share_a_datagram():
    outbox = Outbox(BUDGET_BYTES, ROUND_SECONDS, 1e6)
    enqueue_frame(outbox, "bulk", 100, Priority.BULK)
    for peer_id in ("first", "second", "first"):
        enqueue_frame(outbox, peer_id, 100, Priority.CONTROL)
    assert [address for _, address in outbox.take_datagrams(0, seal_frames)] == ["first", "second", "bulk"]


def test_blocked_frame_is_sent_at_the_timer_unless_it_has_expired():
    outbox = Outbox(BUDGET_BYTES, ROUND_SECONDS, 1e6)
    for index in range(5):
        enqueue_frame(outbox, f"peer-{index}", 1100, Priority.CONTROL)
    assert len(outbox.take_datagrams(0, seal_frames)) == 5
    enqueue_frame(outbox, "expired", 1100, Priority.CONTROL, expiry=5)
    enqueue_frame(outbox, "waiting", 1100, Priority.CONTROL)
    assert outbox.take_datagrams(0, seal_frames) == outbox.take_datagrams(outbox.timer, seal_frames) == []
    assert ROUND_SECONDS <= outbox.timer < 1.01 * ROUND_SECONDS
    assert [address for _, address in outbox.take_datagrams(outbox.timer, seal_frames)] == ["waiting"]


def test_sends_are_paced_to_the_uplink():
    outbox = Outbox(100_000, ROUND_SECONDS, uplink_kbps=80)
    for index in range(20):
        enqueue_frame(outbox, f"peer-{index}", 926, Priority.ENTRY)
    now, sent_count = 0.0, 0
    while now < 1:
        sent_count += len(outbox.take_datagrams(now, seal_frames))
        now = outbox.timer
    assert sent_count == 11


def test_projection_shares_another_datagram_or_leaves_just_before_its_expiry():
    outbox = Outbox(BUDGET_BYTES, ROUND_SECONDS, 1e6)
    enqueue_frame(outbox, "a", 400, Priority.SHEAF, expiry=8)
    enqueue_frame(outbox, "b", 400, Priority.SHEAF, expiry=8)
    assert outbox.take_datagrams(0, seal_frames) == []
    enqueue_frame(outbox, "a", 50, Priority.CONTROL)
    assert [(len(data) > 450, address) for data, address in outbox.take_datagrams(1, seal_frames)] == [(True, "a")]
    assert [address for _, address in outbox.take_datagrams(outbox.timer, seal_frames)] == ["b"]


def test_entries_that_exceed_the_budget_leave_a_projection_its_bytes():
    outbox = Outbox(BUDGET_BYTES, ROUND_SECONDS, 1e6)
    enqueue_frame(outbox, "projection", 800, Priority.SHEAF, expiry=8)
    for index in range(40):
        enqueue_frame(outbox, f"peer-{index}", 200, Priority.ENTRY)
    assert 10 < len(outbox.take_datagrams(0, seal_frames)) < 40
    assert [address for _, address in outbox.take_datagrams(outbox.timer, seal_frames)] == ["projection"]


def test_sums_do_not_starve_an_entry_that_waits_for_the_budget():
    outbox, entry_count = Outbox(BUDGET_BYTES, ROUND_SECONDS, 1e6), 0
    for tick in range(400):
        now = tick * ROUND_SECONDS / 100
        if tick >= 100 and outbox.get_send_time(Priority.ENTRY, 1000, now) <= now:
            enqueue_frame(outbox, "child", 1000, Priority.ENTRY)
            entry_count += 1
        if tick % 2:
            enqueue_frame(outbox, "parent", 100, Priority.UPDATE, expiry=now + 1)
        outbox.take_datagrams(now, seal_frames)
    assert entry_count >= 3


def test_entries_and_backlog_do_not_starve_a_sum():
    outbox, sum_count = Outbox(BUDGET_BYTES, ROUND_SECONDS, 1e6), 0
    for tick in range(600):
        now = tick * ROUND_SECONDS / 100
        for priority in (Priority.ENTRY, Priority.BULK, *[Priority.UPDATE] * (tick >= 200)):
            byte_count = 1000 if priority is Priority.UPDATE else 300
            if outbox.get_send_time(priority, byte_count, now, is_log_traffic=True) <= now:
                enqueue_frame(outbox, priority.name, byte_count, priority)
                sum_count += priority is Priority.UPDATE
                outbox.take_datagrams(now, seal_frames)
    assert sum_count >= 2


def create_full_outbox(priority):
    outbox = Outbox(32_000, 10.0, 1000.0)
    outbox.window.charge_bytes(30_000, priority)
    return outbox


def test_backlog_that_no_longer_waits_keeps_only_its_least_share():
    outbox = create_full_outbox(Priority.BULK)
    outbox.get_send_time(Priority.BULK, 1000, 0.0, is_log_traffic=True)
    outbox.get_send_time(Priority.BULK, 1000, 9.0, is_log_traffic=True)

    assert outbox.get_free_bytes(Priority.ENTRY, 11.0) < 0.6 * 32_000
    assert 0.8 * 32_000 < outbox.get_free_bytes(Priority.ENTRY, 17.0) < 0.9 * 32_000


def test_spare_bytes_delay_a_sum_but_are_not_reserved():
    outbox = create_full_outbox(Priority.ENTRY)
    assert outbox.get_send_time(Priority.UPDATE, 1000, 0.0) <= 0.0
    assert outbox.get_send_time(Priority.UPDATE, 1000, 0.0, spare_bytes=20_000) > 10.0

    assert outbox.get_free_bytes(Priority.ENTRY, 11.0) > 0.8 * 32_000


def test_frames_of_different_classes_share_a_datagram_and_each_class_is_charged_for_its_own():
    outbox = Outbox(BUDGET_BYTES, ROUND_SECONDS, 1e6)
    enqueue_frame(outbox, "parent", 900, Priority.UPDATE)
    enqueue_frame(outbox, "parent", 30, Priority.CONTROL)
    ((data, _),) = outbox.take_datagrams(0, seal_frames)
    assert outbox.window.get_used_bytes(Priority.UPDATE) == 900 + wire.FRAME_HEADER_BYTES
    assert outbox.window.used_bytes == len(data) + wire.IP_UDP_HEADER_BYTES


def test_backlog_does_not_exceed_its_share_by_joining_a_control_datagram():
    outbox = create_full_outbox(Priority.ENTRY)
    enqueue_frame(outbox, "child", 900, Priority.BULK)
    enqueue_frame(outbox, "child", 30, Priority.CONTROL)
    assert [len(data) < 100 for data, _ in outbox.take_datagrams(0, seal_frames)] == [True]
