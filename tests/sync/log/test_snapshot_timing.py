"""A fleet behind failing links rounds its weights while all holders can follow."""

import random
from unittest.mock import Mock

import pytest

from sheafmesh.sync.log.builder import EntryBuilder
from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.order import BranchOrder
from sheafmesh.sync.progress import Progress


@pytest.mark.parametrize(
    ("index", "mean_lag", "stored_weight", "is_snapshot"),
    [(50, 100, 200, True), (50, 100, 120, False), (50, 0, 200, False), (20, 100, 200, False), (63, 100, 120, True)],
)
def test_periodic_snapshot_is_taken_early_at_a_complete_survey(index, mean_lag, stored_weight, is_snapshot):
    store = Mock(codec=Mock(minimum_bytes=100), snapshot_bytes=1000, order=BranchOrder())
    builder = EntryBuilder("a", store, random.Random(0), 8000, 0.0)
    head = Entry.create(EntryFields(index=index, mean_lag=mean_lag, progress=Progress(known_stored_weight=200)))
    statistics = SubtreeStatistics(labels=LabelSummary(stored_weight=stored_weight))
    assert builder.build_entry(head, None, False, None, statistics, index).is_snapshot == is_snapshot
