import random
from functools import reduce

import numpy as np
from msgspec.structs import replace

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.deletion_tracker import DeletionTracker
from sheafmesh.sync.log.deletions import DeletionSet
from sheafmesh.sync.log.entry import GENESIS
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.ledger import Credit, Ledger


def summarize_holder(label_count, fingerprint, reliability=1.0):
    return LabelSummary.from_update(EncoderUpdate(np.zeros(1, np.float32), label_count, reliability, fingerprint))


def merge_along_random_tree(summaries):
    generator, summaries = random.Random(0), list(summaries)
    while len(summaries) > 1:
        generator.shuffle(summaries)
        summaries.append(summaries.pop().merge(summaries.pop()))
    return summaries[0]


def test_distinct_and_unknown_sample_sets_add_up_exactly():
    summaries = [summarize_holder(10 * index, fingerprint=index % 2 * index) for index in range(1, 101)]
    assert merge_along_random_tree(summaries).label_count == 50_500


def test_one_file_on_many_holders_counts_once():
    summaries = [summarize_holder(500, fingerprint=7)] * 50 + [summarize_holder(30, 100 + index) for index in range(50)]
    summary = merge_along_random_tree(summaries)
    assert (summary.label_count, summary.holder_weight) == (500 + 50 * 30, 22 + 50 * 5)


def test_unpredictable_labels_count_less():
    summaries = [summarize_holder(1000, 1, reliability=0.05), summarize_holder(100, 2)]
    assert reduce(LabelSummary.merge, summaries).label_count == 150


def test_spent_holder_counts_as_evidence_but_not_as_present():
    update = EncoderUpdate(np.zeros(1, np.float32), 49)
    assert LabelSummary.from_update(update, snr=0, has_contributed=True) == LabelSummary(49, 0, 7)
    assert LabelSummary.from_update(update, snr=0) == LabelSummary(0, 0, 7)


def summarize_deletion(node_id, deleted_count):
    tracker = DeletionTracker("radar", node_id, {}, DeletionSet())
    tip = replace(GENESIS.fields, ledger=Ledger(Credit(label_count=10_000)))
    for count in (0, deleted_count):
        update = EncoderUpdate(np.zeros(1, np.float32), 900 - count, withdrawn_count=count)
        summary = tracker.record_update(update, LabelSummary.from_update(update), tip, False, 1)
    return summary


def test_deletions_of_distinct_holders_are_added():
    deleted = reduce(LabelSummary.merge, map(summarize_deletion, ("large", "small", "other"), (600, 30, 600))).deleted

    assert (deleted.weight, deleted.label_count) == (41, 1230)
