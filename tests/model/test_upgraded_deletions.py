"""Up to release 0.3.0, a deletion moved the held-out blocks onto rows that had trained."""

import dataclasses

import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store
from sheafmesh.model.state import ModelState
from sheafmesh.storage import schema
from tests import support
from tests.model.test_validation import CHANCE_SCORE, Learner, create_samples
from tests.storage.test_deletion import delete_as_format_version_2


def upgrade_after_deletion(samples, deleted_count, round_count):
    """Return the results of the upgrade's first round and of one after a restart."""
    learner = Learner(samples)
    learner.train_rounds(round_count)
    private = {key: learner.model.private[key] for key in ("kind", "fusion", "drift/arrivals")}
    learner.model, results = ModelState(learner.encoders, private), []
    remaining = samples.select_rows(slice(deleted_count, None))
    for _ in range(2):
        learner.restart_trainer(dataclasses.replace(remaining, is_replacement=True, withdrawn_count=deleted_count))
        results.append(learner.train_rounds(1))
    return results


def test_margin_covers_the_held_out_rows_that_have_trained():
    for result in upgrade_after_deletion(create_samples(350, 0, signal=0.0), 10, round_count=20):
        score = result.task_scores["kind"]
        assert score.metrics["score"] - score.margin < CHANCE_SCORE < score.metrics["score"] - 30


@pytest.mark.parametrize(("deleted_count", "max_margin"), [(0, 8), (80, 30)])
def test_large_node_keeps_the_rows_on_which_it_compares_its_candidates(deleted_count, max_margin):
    for result in upgrade_after_deletion(create_samples(2000, 0), deleted_count, round_count=1):
        assert "kind" in result.task_scores
        assert result.task_scores["kind"].row_count >= 144
        assert result.task_scores["kind"].margin < max_margin


def test_migration_counts_the_deletions_of_format_version_2(tmp_path):
    config = replace(support.CONFIG, data_directory=str(tmp_path))
    with open_store(config) as store:
        store.add_samples(*support.create_samples(20))
        delete_as_format_version_2(store, tmp_path / schema.DATABASE_FILENAME, 5)

    with open_store(config) as store:
        assert store.manifest.withdrawn_sample_count == store.manifest.fitted_withdrawn_count == 5
