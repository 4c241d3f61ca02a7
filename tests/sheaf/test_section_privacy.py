"""A node's sections come only from rows with enough distinct scenes."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.reading_privacy.__main__ import MAX_GAIN
from benchmarks.reading_privacy.capture import Case
from benchmarks.reading_privacy.review import score_estimates
from benchmarks.reading_privacy.scoring import AttackResults
from benchmarks.reading_privacy.sections import invert_sections
from benchmarks.reading_privacy.situations import SITUATIONS, prepare_small_readings, record_leaf
from sheafmesh.sheaf import stalks
from sheafmesh.sheaf.parameters import PARAMETERS
from sheafmesh.storage.types import SampleBatch
from tests.sheaf.support import TEST_ANGLES, SheafNode, compute_features, run_fleet


def list_contributed_row_counts(scene_indices, monkeypatch):
    """Run a leaf on a noisy frame of each of `scene_indices`. Return its contributed row counts, and its messages."""
    case, row_counts, pull_head = Case("radar", 300, seed=1, round_count=8, hub_sample_count=0), set(), stalks.pull_head
    monkeypatch.setattr(stalks, "pull_head", lambda *arguments: row_counts.add(arguments[2]) or pull_head(*arguments))
    empty = prepare_small_readings(case)
    frames = empty.stored.select_rows(np.array(scene_indices))
    noise = np.random.default_rng(0).normal(0, 0.02, frames.inputs["radar"].shape)
    transcript = record_leaf(case, empty, SampleBatch({"radar": frames.inputs["radar"] + noise}, frames.labels))
    return row_counts - {0}, transcript.sections


@pytest.mark.parametrize(
    ("scene_indices", "expected"),
    [
        ([0, 1, 2] * 40, set()),
        (list(range(20)) * 10, set()),
        ([0, 1, 2] * 80 + list(range(3, 53)), set()),
        (list(range(50)) + [50] * 30, {50}),
        (list(range(100)), {97}),
    ],
    ids=["3 scenes", "20 scenes", "only the newest rows vary", "a batch of one scene", "distinct rows"],
)
@pytest.mark.usefixtures("single_site_quorum")
def test_repeats_of_a_scene_count_once(scene_indices, expected, monkeypatch):
    row_counts, messages = list_contributed_row_counts(scene_indices, monkeypatch)

    assert row_counts == expected
    assert bool(messages) == bool(expected)


def measure_gain(situation, sample_count):
    transcript = SITUATIONS[situation](Case("radar", sample_count, seed=1, round_count=60, hub_sample_count=0))
    results = score_estimates(transcript, invert_sections(transcript, 200), AttackResults({}, 0.5))
    return max(stored - control for stored, control in results.cosines.values())


@pytest.mark.usefixtures("single_site_quorum")
def test_attack_recovers_static_scenes_that_count_as_rows_but_not_the_fewest_distinct_rows(monkeypatch):
    assert measure_gain("small-readings", PARAMETERS.min_contribution_rows) < MAX_GAIN

    monkeypatch.setattr(stalks, "PARAMETERS", replace(PARAMETERS, min_scene_count=0, min_batch_scene_count=0))
    assert measure_gain("small-static-scenes", 3) > 2 * MAX_GAIN


def test_sections_do_not_give_a_neighbour_the_head_of_the_only_contributor():
    sender, neighbour = SheafNode(), SheafNode(6, seed=5)
    run_fleet([sender, neighbour], round_count=60)
    features, powers = compute_features(TEST_ANGLES), sender.compute_targets("beam", TEST_ANGLES)

    real, rebuilt = (
        powers[np.arange(len(powers)), (features @ node.heads["beam"].T).argmax(axis=1)].mean()
        for node in (sender, neighbour)
    )

    assert rebuilt < real - 0.15
