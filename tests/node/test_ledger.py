import pytest

from sheafmesh.mesh.refusals import RefusalError
from sheafmesh.node.ledger import UpdateLedger


@pytest.mark.parametrize(
    ("update_round", "expected_reason"), [(20, "order"), (19, "order"), (16, "stale"), (23, "stale")]
)
def test_marks_survive_a_restart(update_round, expected_reason):
    ledger = UpdateLedger(4, None)
    ledger.admit_update("a", "sheaf", 20, 20)
    restarted = UpdateLedger(4, ledger.encode_marks(20))
    with pytest.raises(RefusalError) as refusal:
        restarted.admit_update("a", "sheaf", update_round, 21)
    assert refusal.value.reason == expected_reason
    assert restarted.take_updates() == ()


def test_streams_and_peers_have_separate_marks_and_a_failed_commit_keeps_the_order():
    ledger = UpdateLedger(4, None)
    ledger.admit_update("a", "sheaf", 20, 20)
    failed_updates = ledger.take_updates()
    ledger.admit_update("b", "sheaf", 16, 20)
    ledger.admit_update("a", "sum-0/radar", 19, 20)
    ledger.requeue_updates(failed_updates)
    assert [update.update_round for update in ledger.take_updates()] == [20, 16, 19]


def test_marks_of_departed_peers_are_dropped():
    ledger = UpdateLedger(4, None)
    ledger.admit_update("a", "sheaf", 20, 20)
    assert ledger.encode_marks(100) == UpdateLedger(4, None).encode_marks(100)
