"""The accounting of released sums in the invariant `double_count`, on a scripted sequence of messages."""

from unittest.mock import Mock

import pytest

from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import Chunk, Release
from sheafmesh.testbed.simulator import log_invariants
from sheafmesh.testbed.simulator.log_invariants import CREDIT_SLACK_ROUNDS, LogInvariants

LEAF, RELAY, PARENT = range(3)
LOG_ID, WEIGHT, MAX_STALE_ROUNDS = 7, 31, 4
EXPIRED_TIME = MAX_STALE_ROUNDS + CREDIT_SLACK_ROUNDS + 5


@pytest.fixture
def invariants(monkeypatch):
    """The leaf has trained an update of `WEIGHT`, and sent it to the relay at time 0 under grant 1."""
    monkeypatch.setattr(log_invariants, "decode_sum_body", lambda _: Mock(factors=Mock(weight=WEIGHT)))
    monkeypatch.setattr(log_invariants, "weigh_update", lambda _: (None, WEIGHT))
    deployment = Mock(node_ids=["leaf", "relay", "parent"], scenario=Mock(max_stale_rounds=MAX_STALE_ROUNDS))
    observer = LogInvariants(deployment, [])
    observer._sensors[LOG_ID] = "radar"
    observer._list_messages = lambda sender, receiver, message: [(0.0, message)]
    observer.observe_updates(Mock(index=LEAF), 0, Mock(updates={"radar": None}, entry_hashes={"radar": "entry"}))
    send_sum(observer, LEAF, RELAY, grant_id=1, time=0)
    return observer


def send_sum(invariants, sender, receiver, grant_id, time):
    chunk = Mock(Chunk, modality=LOG_ID, key=(Kind.SUM, grant_id), chunk_index=0, chunk_count=1, data=b"sum")
    invariants.observe_datagram(sender, receiver, chunk, time, is_delivered=True)


def release_sum(invariants, time):
    invariants.observe_datagram(RELAY, LEAF, Release(LOG_ID, 1), time, is_delivered=True)


def test_released_sum_may_be_sent_to_another_neighbor(invariants):
    release_sum(invariants, time=1)
    send_sum(invariants, LEAF, PARENT, grant_id=2, time=1)
    assert invariants.failures == []


def test_relay_may_release_an_expired_sum_but_the_leaf_may_not_send_it_again(invariants):
    release_sum(invariants, EXPIRED_TIME)
    assert invariants.failures == []
    send_sum(invariants, LEAF, PARENT, grant_id=2, time=EXPIRED_TIME)
    assert len(invariants.failures) == 1
    assert f"leaf passed on {WEIGHT} more" in invariants.failures[0]


@pytest.mark.parametrize("release_time", [1, EXPIRED_TIME])
def test_release_of_a_forwarded_sum_is_found(invariants, release_time):
    send_sum(invariants, RELAY, PARENT, grant_id=2, time=0.5)
    assert invariants.failures == []
    release_sum(invariants, release_time)
    assert len(invariants.failures) == 1
    assert f"relay passed on {WEIGHT} more" in invariants.failures[0]
