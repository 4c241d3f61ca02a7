"""Up to release 0.3.0, a deletion moved the held-out blocks onto rows that had trained."""

import dataclasses

import pytest
from msgspec.structs import replace

from sheafmesh.model.state import ModelState
from sheafmesh.storage import schema
from sheafmesh.storage.disk import DiskStore
from tests import support
from tests.model.test_validation import Learner, create_samples
from tests.storage.test_deletion import delete_as_format_version_2


@pytest.mark.parametrize(("row_count", "deleted_count"), [(350, 3), (2000, 10)])
def test_only_rows_that_were_always_held_out_are_scored(row_count, deleted_count):
    samples = create_samples(row_count, 0)
    learner = Learner(samples)
    held_out_rows = set(learner.train_rounds(1).scored_rows["kind"].numbers)
    private = {key: learner.model.private[key] for key in ("kind", "fusion", "drift/arrivals")}
    learner.model = ModelState(learner.encoders, private)
    remaining = samples.select_rows(slice(deleted_count, None))

    for _ in range(2):
        learner.restart_trainer(dataclasses.replace(remaining, is_replacement=True, withdrawn_count=deleted_count))
        scored_rows = set(learner.train_rounds(1).scored_rows["kind"].numbers + deleted_count)

        assert scored_rows <= held_out_rows
        assert len(scored_rows) >= len(held_out_rows) / 3


def test_migration_counts_the_deletions_of_format_version_2(tmp_path):
    config = replace(support.CONFIG, data_directory=str(tmp_path))
    with DiskStore(config) as store:
        store.add_samples(*support.create_samples(20))
        delete_as_format_version_2(store, tmp_path / schema.DATABASE_FILENAME, 5)

    with DiskStore(config) as store:
        assert store.manifest.withdrawn_sample_count == store.manifest.fitted_withdrawn_count == 5
