import random
from functools import reduce

import msgspec
import numpy as np
from msgspec.structs import astuple, replace

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.deletion_tracker import DeletionTracker
from sheafmesh.sync.log.deletions import Deletion, DeletionSet
from sheafmesh.sync.log.entry import GENESIS
from sheafmesh.sync.log.labels import DeletedLabels, LabelSummary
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


def test_deletion_counts_once_in_a_survey_that_has_its_holder_twice():
    large, small, other = map(summarize_deletion, ("large", "small", "other"), (600, 30, 600))

    twice, distinct = (small.merge(large).merge(summary).deleted for summary in (large, other))

    assert (twice.weight, twice.label_count) == (21, 630)
    assert (distinct.weight, distinct.label_count) == (41, 1230)


def test_smaller_deletion_counts_once_in_subtrees_with_different_largest_holders():
    large, other, small = map(summarize_deletion, ("large", "other", "small"), (600, 500, 300))

    twice, once = large.merge(small).merge(other.merge(small)), large.merge(other).merge(small)

    assert twice.deleted == once.deleted
    assert once.deleted.label_count == 1400


def test_deletions_that_an_earlier_release_reports_without_parts_are_added():
    large, small = map(summarize_deletion, ("large", "small"), (600, 30))
    earlier = msgspec.msgpack.decode(msgspec.msgpack.encode(astuple(large.deleted)[:5]), type=DeletedLabels)

    assert earlier.merge(small.deleted).label_count == earlier.merge(small.deleted).merge(earlier).label_count == 630


def test_holder_that_reports_before_and_after_its_deletion_counts_once():
    late, current = (
        replace(summarize_holder(count, fingerprint=count), reports=(Credit(deletion, 0, count),))
        for count, deletion in ((400, Deletion(70_000)), (110, Deletion(70_000, 20, 110, 290)))
    )
    survey = merge_along_random_tree([late, current, summarize_holder(50, fingerprint=1)])
    assert survey.label_count == 160
    assert Ledger().record_survey(survey.reports, survey.label_count, 1).pool.present_count == 50
