"""A relay whose heads exceed its budget still sends backlog. The uploader and the outbox run without training."""

from collections import Counter
from types import SimpleNamespace

import pytest

from sheafmesh.mesh import wire
from sheafmesh.mesh.outbox import Item, Outbox
from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import Request
from sheafmesh.sync.log.upload import Upload, Uploader
from tests.mesh.test_outbox import seal_frames

BUDGET_BYTES = 32_000
ROUND_COUNT = 10
TICKS_PER_ROUND = 50
OBJECT_KEY = (Kind.ENTRY, 1, 1)


class OutboxPort:
    """The part of `SyncPort` that an uploader uses, with rounds of one second. It counts the bytes for each peer."""

    def __init__(self):
        self.outbox = Outbox(BUDGET_BYTES, 1.0, 1e6)
        self.time = 0.0
        self.sent_bytes = Counter()

    def get_send_time(self, priority, payload_bytes):
        return self.outbox.get_send_time(priority, payload_bytes, self.time, is_log_traffic=True)

    def send_payload(self, peer_id, payload, priority, expiry_time):
        self.outbox.enqueue_item(Item(peer_id, [(wire.FrameType.SYNC, payload)], expiry_time), priority)
        self.flush_outbox()

    def flush_outbox(self):
        for data, peer_id in self.outbox.take_datagrams(self.time, seal_frames):
            self.sent_bytes[peer_id] += len(data)


def create_upload(is_head):
    """Return an open request for an object that the budget of the whole test cannot carry."""
    blob = Blob.split_data(bytes(2 * ROUND_COUNT * BUDGET_BYTES))
    store = SimpleNamespace(get_blob=lambda key: blob, find_entry=lambda key: None, snapshot_bytes=0)
    admitted_key = OBJECT_KEY if is_head else None
    return Upload(store, Request(1, ()), pending={OBJECT_KEY: -1}, credit_bytes=1e9, admitted_key=admitted_key)


@pytest.mark.parametrize("head_count", [1, 4])
def test_backlog_gets_three_tenths_of_the_budget_while_heads_wait_for_it(head_count):
    port = OutboxPort()
    uploader = Uploader(Channel(port, BUDGET_BYTES), 0)
    uploads = {f"current-{index}": create_upload(is_head=True) for index in range(head_count)}
    uploader.uploads[1], uploader.timer = uploads | {"lagging": create_upload(is_head=False)}, 0.0
    for tick in range((1 + ROUND_COUNT) * TICKS_PER_ROUND):
        if tick == TICKS_PER_ROUND:  # The first round's heads have filled the window before the backlog has waited.
            port.sent_bytes.clear()
        port.time = tick / TICKS_PER_ROUND
        port.flush_outbox()
        uploader.send_chunks(port.time)

    assert port.sent_bytes["lagging"] >= 0.3 * ROUND_COUNT * BUDGET_BYTES
    assert sum(port.sent_bytes[peer_id] for peer_id in uploads) >= 0.5 * ROUND_COUNT * BUDGET_BYTES
