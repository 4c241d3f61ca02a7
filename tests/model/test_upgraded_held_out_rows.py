"""After an upgrade, no row that trained before a deletion under an earlier release may be scored."""

import dataclasses

import pytest

from sheafmesh.model.state import ModelState
from tests.model.test_validation import Learner, create_samples

TRAINED_ROWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="trained rows only widen the margin")


@pytest.mark.parametrize(("row_count", "deleted_count"), [pytest.param(350, 3, marks=TRAINED_ROWS), (2000, 10)])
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
