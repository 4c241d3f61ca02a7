"""A fleet that release 0.4.0 enrolled and trained passes the checks of release 0.1.0. Never regenerate its archive."""

import pytest

from tests.compatibility.test_release_0_1_0 import (
    test_only_samples_that_never_trained_stay_held_out,
    test_repeated_ingest_adds_nothing,
    test_rows_with_a_new_task_are_the_samples_of_that_release,
    test_samples_and_model_are_unchanged,
    test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy,
)

__all__ = [
    "test_only_samples_that_never_trained_stay_held_out",
    "test_repeated_ingest_adds_nothing",
    "test_rows_with_a_new_task_are_the_samples_of_that_release",
    "test_samples_and_model_are_unchanged",
    "test_upgraded_fleet_and_a_wiped_node_keep_their_accuracy",
]


@pytest.fixture
def release():
    return "0.4.0"
