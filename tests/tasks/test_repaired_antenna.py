"""A site that changes and later changes back."""

import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.drift.reports import RotationPrior
from tests.model.support import build_config, create_encoders
from tests.tasks.test_beam_powers import TASK, create_powers

CONFIG = build_config(("position",), ("beam",), position=EncoderDefinition(input_shape=(2,)))


def create_samples(row_count, turn_rad, rng):
    """Return the relative powers of a linear array with 16 elements."""
    points = rng.uniform((-1, 0.5), (1, 1), (row_count, 2))
    offsets = np.sin(np.arctan2(points[:, :1], points[:, 1:] + 0.5) + turn_rad) - (np.arange(32) + 0.5) / 16 + 1
    powers = np.abs(np.exp(1j * np.pi * offsets[..., None] * np.arange(16)).mean(axis=-1)) ** 2 + 0.003
    powers *= rng.lognormal(0, 0.07, powers.shape)
    return SampleBatch({"position": points}, {"beam": (powers / powers.max(axis=1, keepdims=True)).astype(np.float32)})


def list_phase_scores(phases, seed, config=CONFIG):
    """Return the percentage of picks within 1 dB after each (row count, turn) of `phases` has trained for 9 rounds."""
    rng, trainer, encoders, private, scores = (
        np.random.default_rng(seed),
        Trainer(config, 0),
        create_encoders(config),
        {},
        [],
    )
    for row_count, turn_rad in phases:
        trainer.add_samples(create_samples(row_count, turn_rad, rng))
        for _ in range(9):
            result = trainer.train_round(encoders, private, None)
            encoders, private = (
                {"position": encoders["position"] + result.updates["position"].delta},
                result.model.private,
            )
        samples = create_samples(400, turn_rad, rng)
        picks = Predictor(config).predict(result.model, "beam", samples.inputs).argmax(axis=1)
        scores.append(round(100 * np.mean(samples.labels["beam"][np.arange(400), picks] > 0.79)))
    return scores


@pytest.mark.parametrize("seed", [1, 2])
def test_antenna_that_is_turned_back_keeps_its_score(seed):
    assert min(list_phase_scores([(400, 0), (100, 0.25), (40, 0), (20, 0), (20, 0)], seed)) > 85


@pytest.mark.parametrize("newest_count", [0, 10, 40])
def test_change_of_another_kind_is_not_corrected_once_it_has_been_undone(newest_count):
    corrected_fraction = measure_correction(-1, [(-1, 1, 500, 0), (-1, 1, 100, 1), (-1, 1, newest_count, 0)])

    assert corrected_fraction == 0 if newest_count else corrected_fraction > 0.7


def measure_correction(edge, phases, has_sketches=False):
    """Return the fraction of the old labels beyond `edge` whose best beam has moved by over 2. None before it may.

    A phase is a range of positions, a row count and whether an obstacle reflects the paths beyond `edge`.
    """
    rng = np.random.default_rng(0)
    positions = np.concatenate([rng.uniform(*phase[:3]) for phase in phases])
    features = np.exp(-np.square(positions[:, None] - np.linspace(-1, 1, 8)) / 0.1).astype(np.float32)
    is_reflected = np.concatenate([np.full(count, change) for *_, count, change in phases]) * (positions > edge)
    labels = create_powers(rng.normal(np.where(is_reflected, 6 - 4 * positions, 21 + 8 * positions), 0.2))
    sketches = positions[:, None].astype(np.float32) if has_sketches else None
    history = LabelHistory(features, labels, np.zeros(len(labels), np.bool_), sketches)
    corrected = TASK.correct_labels(history, RotationPrior()).labels
    has_moved = np.abs(corrected.argmax(axis=1) - labels.argmax(axis=1))[:500] > 2
    assert not has_moved[positions[:500] < edge - 0.15].any()
    return has_moved[positions[:500] > edge].mean()


def test_rows_from_the_unchanged_part_of_a_site_cancel_no_correction():
    assert measure_correction(0, [(-1, 1, 600, 0), (-1, 1, 150, 1), (-1, 0, 60, 1)]) > 0.7


def test_rows_from_the_whole_site_cancel_the_correction_for_a_removed_small_obstacle():
    assert measure_correction(0.7, [(-1, 1, 1200, 0), (0.7, 1, 100, 1), (-1, 1, 100, 0), (-1, 0.5, 40, 0)]) == 0


def test_rows_from_the_strip_beside_an_obstacle_cancel_no_correction():
    assert measure_correction(0.9, [(-1, 1, 600, 0), (0.9, 1, 150, 1), (0.8, 0.9, 30, 1)]) > 0.7


def test_readings_show_that_rows_lie_beside_an_obstacle():
    assert measure_correction(0.9, [(-1, 1, 600, 0), (0.9, 1, 150, 1), (0.8, 0.9, 30, 1)], has_sketches=True) > 0.7


@pytest.mark.parametrize("newest_phases", [[(0.6, 0.62, 30, 0)], [(0.3, 1, 10, 0), (0.2, 0.3, 20, 0)]])
def test_rows_from_a_part_of_a_removed_obstacle_cancel_its_correction(newest_phases):
    assert measure_correction(0.3, [(-1, 1, 600, 0), (-1, 1, 200, 1), *newest_phases], has_sketches=True) == 0


@pytest.mark.parametrize("newest_phases", [[(0.8, 0.9, 20, 0)], [(0.7, 1, 10, 0), (0.6, 0.7, 20, 0)]])
def test_rows_from_a_part_of_a_removed_small_obstacle_cancel_its_correction(newest_phases):
    assert measure_correction(0.7, [(-1, 1, 600, 0), (0.7, 1, 150, 1), *newest_phases], has_sketches=True) == 0


def test_further_rows_from_one_spot_of_a_removed_obstacle_restore_no_correction():
    assert measure_correction(0.3, [(-1, 1, 600, 0), (-1, 1, 200, 1), (0.6, 0.62, 100, 0)], has_sketches=True) == 0
