import random
from itertools import combinations

import pytest

from sheafmesh.sync.log.deletions import Deletion
from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.ledger import Credit, Ledger
from sheafmesh.sync.log.order import BranchOrder, HeadSummary
from sheafmesh.sync.log.sums import is_on_branch
from tests.sync.log.ledger_fleet import LedgerFleet

LABEL_COUNTS = (0, 20, 450, 2000, 8000)


@pytest.mark.parametrize("seed", range(10))
def test_heads_of_different_terms_are_totally_ordered_under_any_records(seed):
    generator, order = random.Random(seed), BranchOrder()

    def draw_record(holder_id):
        return Deletion(holder_id, generator.randrange(9), *generator.choices(LABEL_COUNTS, k=2))

    def draw_head(term_id):
        holder_ids = generator.randrange(2), *generator.sample(range(2, 6), generator.randrange(4))
        pool, *named = (Credit(draw_record(item), *generator.choices(LABEL_COUNTS, k=2)) for item in holder_ids)
        support, term, entry_round = generator.choices(range(9), k=3)
        return HeadSummary(
            generator.choice([0, 0, 5, 7]), Ledger(pool, tuple(named)), support, term, term_id, entry_round
        )

    order.deletions.add_records(draw_record(generator.randrange(6)) for _ in range(seed))
    for lesser, greater in combinations(sorted(map(draw_head, range(40)), key=order.compute_key), 2):
        assert order.is_preferred(greater, lesser)
        assert not order.is_preferred(lesser, greater)


@pytest.mark.parametrize("holder_count", [1, 20], ids=["named", "pooled"])
def test_head_from_before_a_deletion_loses_once_the_record_is_known(holder_count):
    fleet = LedgerFleet()
    fleet.run_steps(60, *[(800, 0)] * holder_count)
    backup = fleet.tip
    fleet.run_steps(20, *[(50, 800)] * holder_count)
    assert LedgerFleet().compute_key(backup) > LedgerFleet().compute_key(fleet.tip)
    assert fleet.compute_key(backup) < fleet.compute_key(fleet.tip)


def test_previous_term_of_another_log_is_not_on_the_branch():
    own, foreign = (Entry.create(EntryFields(index=4, term=1, term_nonce=nonce)) for nonce in (1, 2))
    head = Entry.create(EntryFields(index=6, term=2, term_start_index=5, previous_term_id=own.term_id))
    assert (is_on_branch(own, head), is_on_branch(foreign, head)) == (True, False)
