import random

import msgspec
import pytest
from msgspec.structs import replace

from sheafmesh.sync.log.deletions import MAX_HOLDER_COUNT, MAX_RECORDS_PER_HOLDER, Deletion, DeletionSet
from sheafmesh.sync.log.ledger import Credit, Ledger
from sheafmesh.sync.progress import UNITS, Progress
from tests.sync.log.ledger_fleet import LedgerFleet


def test_ledger_of_12000_holders_names_only_the_large_one():
    fleet = LedgerFleet()
    fleet.run_steps(2, *[(1, 0)] * 11_999, (8000, 0))
    assert [credit.present_count for credit in fleet.tip.ledger.credits] == [11_999, 8000]


def test_survey_ledger_and_records_stay_bounded_while_thousands_of_12000_holders_delete():
    generator, fleet, holders = random.Random(0), LedgerFleet(), [(30, 0)] * 12_000
    fleet.tip = replace(fleet.tip, progress=Progress(100, 600 * UNITS), ledger=Ledger(Credit(label_count=360_000)))
    for step_index in range(7):
        for index in generator.sample(range(12_000), 2000 if step_index else 0):
            holders[index] = 30, sum(holders[index])
        holders[step_index] = 200_000, holders[step_index][1]
        survey = fleet.survey_holders(*holders)
        fleet.append_entry(survey, survey.holder_weight)
        assert len(msgspec.msgpack.encode(survey)) <= 200
        assert len(msgspec.msgpack.encode(fleet.tip.ledger)) <= 150
    assert fleet.tip.progress.retraining_round
    assert 0 < len(fleet.order.deletions.list_records()) <= 2 * MAX_RECORDS_PER_HOLDER


@pytest.mark.parametrize("seed", range(3))
def test_ledger_stays_bounded_through_arrivals_evictions_deletions_and_absences(seed):
    generator, fleet, holders = random.Random(seed), LedgerFleet(), [(100, 0)] * 12
    for _ in range(200):
        index = generator.randrange(len(holders))
        label_count, withdrawn_count = holders[index]
        withdrawn_count += generator.choice([0, label_count // 10, label_count])
        holders[index] = generator.choice([0, 30, 500, 8000]), withdrawn_count
        fleet.run_steps(generator.randint(1, 10), *holders[: generator.randint(1, 12)])
        ledger = fleet.tip.ledger
        assert len(msgspec.msgpack.encode(ledger)) <= 150
        assert min(credit.label_count for credit in ledger.credits) >= 0
        assert ledger.label_count <= fleet.tip.progress.evidence
        assert not ledger.list_unapplied(fleet.order.deletions)


def test_evictions_and_absences_lower_no_credit():
    fleet = LedgerFleet()
    for holders in ([(3000, 0), (2000, 0)], [(300, 0), (2000, 0)], [(300, 0)]):
        progress = fleet.run_steps(50, *holders)
        assert (fleet.tip.ledger.label_count, progress.retraining_round) == (int(progress.evidence), 0)


def test_deletion_set_is_bounded_and_keeps_a_large_deletion_before_many_small_ones():
    deletions, large = DeletionSet(), Deletion(1, 1, 0, 3000)
    deletions.add_records(Deletion(holder_id, 5, 0, 10) for holder_id in range(2, 200))
    deletions.add_records([large, *(Deletion(1, 10 * index, 50 * index, 3000 + index) for index in range(1, 50))])
    assert len(deletions.list_records()) == MAX_HOLDER_COUNT - 1 + MAX_RECORDS_PER_HOLDER
    assert large in deletions.list_records()
    assert not deletions.add_records([large, Deletion(1, 20, 100, 3002)])
