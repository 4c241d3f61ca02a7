"""Release 0.3.0 leaves the external record as it is, so after a return to it the record is older than the disk."""

import pytest

from sheafmesh.node.external_record import CommitHistory
from sheafmesh.storage.types import Checkpoint
from tests.support import CONFIG


@pytest.mark.parametrize(("disk_round", "expected_age_rounds"), [(120, None), (95, 26)])
def test_record_dates_only_a_disk_that_is_not_later(disk_round, expected_age_rounds):
    first = CommitHistory(CONFIG, Checkpoint(95, {}), None, bytes(8), 0)
    first.begin_commit()
    first.records["budget"] = b"spent"
    record = first.create_record(100, has_model=True, unix_time=0)

    second = CommitHistory(CONFIG, Checkpoint(disk_round, {}), record, bytes(8), 21 * CONFIG.fleet.round_seconds)

    assert second.min_disk_age_rounds == expected_age_rounds
    assert (second.records, second.first_unused_round, second.is_disk_latest) == (first.records, 101, False)
