import random
from functools import reduce

import numpy as np

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.log.labels import LabelSummary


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
