"""The production node against the attacks of `benchmarks/reading_privacy`."""

from dataclasses import replace

import pytest

from benchmarks.reading_privacy import capture
from benchmarks.reading_privacy.capture import Case, capture_transcript
from benchmarks.reading_privacy.scoring import run_attacks


@pytest.fixture(autouse=True)
def use_small_sample_sets(monkeypatch):
    monkeypatch.setattr(capture, "PUBLIC_SAMPLE_COUNT", 1500)
    monkeypatch.setattr(capture, "CONTROL_SAMPLE_COUNT", 500)


def compute_gains(case, iteration_count):
    cosines = run_attacks(capture_transcript(case), iteration_count).cosines
    return {attack: stored - control for attack, (stored, control) in cosines.items()}


def test_the_attacks_reconstruct_readings_without_the_defence():
    gains = compute_gains(Case("radar", 30, seed=1, round_count=30, privacy="off"), iteration_count=400)
    assert min(gains["ica"], gains["inversion"]) > 0.15


def test_the_attacks_gain_little_with_the_defence():
    assert max(compute_gains(Case("radar", 30, seed=1, round_count=30), iteration_count=400).values()) < 0.1


def test_copies_of_few_samples_release_nothing():
    assert not capture_transcript(Case("radar", 5, seed=1, round_count=6, copy_count=100)).observations


def test_restarts_do_not_renew_the_budget():
    case = Case("radar", 28, seed=1, round_count=40, hub_sample_count=30)
    uninterrupted, restarted = (capture_transcript(replace(case, restart_interval=rounds)) for rounds in (0, 6))
    assert 0 < len(restarted.observations) <= len(uninterrupted.observations) < 15
