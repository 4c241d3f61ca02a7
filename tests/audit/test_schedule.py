"""The schedule applies its next fault only after an agreement that `check_reconvergence` counts."""

from pathlib import Path

import pytest

from audit.clients import Target
from audit.schedule import do_holders_agree

HEAL_TIME = 10.0


def create_holder(*reports):
    """Return a target that has reported each (time, `entry_hash`, `trained_hash`) of `reports` in sync."""
    target = Target("node", Path(), "", None)
    for report_time, entry_hash, trained_hash in reports:
        encoders = {"camera": {"is_in_sync": True, "entry_hash": entry_hash, "trained_hash": trained_hash}}
        target.update_status({"time": report_time, "reply": {"encoders": encoders}})
    return target


@pytest.mark.parametrize(
    ("reports", "is_expected"),
    [
        ([(9, "a", "b"), (13, "b", "c")], True),
        ([(9, "b", "b"), (13, "b", "c")], False),  # It served the entry before the heal.
        ([(9, "a", "c"), (13, "b", "c")], False),
        ([(9, "a", "b"), (13, "x", "c")], False),
        ([(9, "a", "b"), (13, "b", "x")], False),
        ([(9, "a", "b"), (11, "b", "c")], False),  # The status is outdated.
    ],
)
def test_holders_agree_only_on_one_entry_that_is_new_since_the_heal(reports, is_expected):
    targets = [create_holder((9, "a", "b"), (13, "b", "c")), create_holder(*reports)]
    assert do_holders_agree(targets, HEAL_TIME, min_status_time=12) == is_expected
