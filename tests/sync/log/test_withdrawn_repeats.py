"""The repeats of a scene are one label for the log, also when they are deleted or relabelled."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.storage.types import SampleBatch
from sheafmesh.sync.log.deletion_tracker import DeletionTracker
from sheafmesh.sync.log.deletions import DeletionSet
from sheafmesh.sync.log.entry import GENESIS
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.ledger import Credit, Ledger
from tests.sync.log.radar_fleet import create_samples, create_star

SITE_ROWS, PARKED_ROWS = slice(1000), slice(1000, None)


def count_deleted_labels(noise, rows, is_relabelled, repeat_count=3000):
    """Return what a restarted holder reports after it has withdrawn `rows` of a site and a parked vehicle."""
    samples = create_samples(1001, 0, 0).select_rows(np.minimum(np.arange(1000 + repeat_count), 1000))
    readings, labels = samples.inputs["radar"].copy(), samples.labels["beam"]
    readings[PARKED_ROWS] += noise * np.random.default_rng(1).normal(size=(repeat_count, 32))
    changed = labels.copy()
    changed[rows] = np.roll(labels[rows], 1, axis=1)
    kept = np.arange(len(labels)) if is_relabelled else np.delete(np.arange(len(labels)), rows)
    batches = (
        SampleBatch({"radar": readings}, {"beam": labels}),
        SampleBatch({"radar": readings[kept]}, {"beam": changed[kept]}),
    )
    config, records = create_star(2).deployment.build_node_config(0), {}
    tip = replace(GENESIS.fields, ledger=Ledger(Credit(label_count=10_000)))
    for batch, withdrawn_count in zip(batches, (0, len(labels[rows])), strict=True):
        (buffer := SampleBuffer(config)).add_samples(batch)
        update = EncoderUpdate(
            np.zeros(1, np.float32),
            buffer.count_distinct_samples("radar"),
            withdrawn_count=withdrawn_count,
            readings=buffer.get_reading_set("radar"),
        )
        tracker = DeletionTracker("radar", "roof", records, DeletionSet())
        summary = tracker.record_update(update, LabelSummary.from_update(update), tip, False, 1)
        records |= tracker.take_records()
    return summary.deleted.label_count if summary.deleted else 0


@pytest.mark.parametrize("is_relabelled", [False, True], ids=["deleted", "relabelled"])
@pytest.mark.parametrize(("noise", "repeat_count"), [(0, 3000), (0.05, 3000), (0.05, 12_000)])
def test_withdrawn_repeats_of_a_scene_count_as_few_labels(noise, repeat_count, is_relabelled):
    assert count_deleted_labels(noise, PARKED_ROWS, is_relabelled, repeat_count) < 60


@pytest.mark.parametrize("is_relabelled", [False, True], ids=["deleted", "relabelled"])
@pytest.mark.parametrize("row_count", [300, 1000])
def test_withdrawn_rows_beside_repeats_count_in_full(row_count, is_relabelled):
    assert count_deleted_labels(0.05, slice(row_count), is_relabelled) == pytest.approx(row_count, rel=0.1)
